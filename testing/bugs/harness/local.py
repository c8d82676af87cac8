"""Libraries that `up` makes."""

import json
import os

from .nodes import Nodes
from .programs import Person, end, spawn
from .scene import NEW, PORT, need, read, text_of, wait_for, write

# Options for a case in which the number of servers plays no part.
PILOT = ("--servers", 10)


class Up:
    """One that `up` also runs. It has no indexer."""

    def __init__(self, *options, home="library", port=PORT, program=NEW, may_fail=False):
        self.home, self.program, log = home, program, write(f"{home}.log", "")
        self.process = spawn([program, "up", "--dir", home, "--port", port, "--no-indexer", *options], log)
        wait_for(lambda: b"ready:" in read(log) or self.process.poll() is not None, 150, 0.1)
        self.said = text_of(log)
        self.is_ready = "ready:" in self.said
        need(self.is_ready or may_fail, f"up said: {self.said}")
        self.admin, self.writer, self.reader = map(self.person, ("admin", "writer", "reader"))

    def person(self, role):
        return Person(f"{self.home}/{role}.toml", f"{self.home}.{role}", self.program)

    def listed(self):
        return json.loads(read(f"{self.home}/nodes.json"))

    def follow(self):
        return spawn(self.admin.on("indexer").words("index", "--follow"), "indexer.log")

    def get(self, name):
        """What a plain reader gets: its bytes, or None."""
        done = self.reader("get", "--", name)
        need(done.code in (0, 3), done)
        return None if done.code else done.data

    def names(self, *prefix):
        return self.reader.must("ls", *prefix).out.splitlines()

    def close(self):
        end(self.process)


class Apart(Nodes, Up):
    """One whose nodes are then run singly."""

    def __init__(self, *options, begin=True):
        Nodes.__init__(self)
        Up.__init__(self, *options)
        self.nodes = {os.path.basename(os.path.dirname(node["settings"])): node for node in self.listed()}
        self.close()
        self.servers, self.librarians, self.relays = (
            [name for name, node in self.nodes.items() if node["role"] == role]
            for role in ("server", "librarian", "relay")
        )
        if begin:
            self.begin()

    def begin(self):
        self.start(*self.nodes)
        self.wait(*self.servers, *self.librarians, *self.relays)

    def folder(self, node):
        return os.path.dirname(self.nodes[node]["settings"])

    def data(self, node):
        return self.nodes[node]["data"]
