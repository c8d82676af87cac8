"""Starting and stopping single nodes."""

import os
import signal

from .programs import end, must, run, spawn
from .scene import NEW


class Nodes:
    def __init__(self, program=NEW):
        self.program, self.running = program, {}

    def folder(self, node):
        return node

    def data(self, node):
        return f"{node}/data"

    def files(self, node, prefix=""):
        return {name for name in os.listdir(self.data(node)) if name.startswith(prefix)}

    def do(self, *words, **options):
        return run(*words, program=self.program, **options)

    def start(self, *nodes, **options):
        for node in nodes:
            self.running[node] = spawn([self.program, "serve", self.folder(node)], f"{node}.log", **options)

    def send(self, how, *nodes):
        for node in nodes:
            self.running[node].send_signal(how)

    def stop(self, *nodes, how=signal.SIGTERM):
        self.send(how, *nodes)
        for node in nodes:
            end(self.running.pop(node), how)

    def kill(self, *nodes):
        self.stop(*nodes, how=signal.SIGKILL)

    def wait(self, *nodes):
        for node in nodes:
            must(self.do("node", "wait", self.folder(node), "--for", "90s"))
