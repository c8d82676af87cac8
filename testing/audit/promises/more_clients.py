"""Clients that a run may have besides: the page in a browser, devices behind a slow line, an admin, and one who pages through the catalog."""
import collections
import http.client
import json
import os
import queue
import shutil
import subprocess
import threading
from urllib.parse import urlencode

from clients import Command, Room, TypeScript
from common import MEMBERS, PATIENCE, PROGRAM, ROOT, SEALED, ask, note, now, run, sha, sleep
from network import slow_line


class Page:
    """The page in Chromium, under `lanternfold open`. It does one thing at a time, and a document's bytes are those that "Save" writes."""

    def __init__(self, library):
        self.name, self.room, self.replies = "typescript-page", Room("opened", library), queue.SimpleQueue()
        (folder := library.work / "browser").mkdir()
        settings = {"CHROMIUM": os.environ.get("CHROMIUM") or shutil.which("chromium"), "PATIENCE_MS": str(1000 * (PATIENCE - 5))}
        words = ["node", ROOT / "testing/audit/page.mjs", self.room.address.geturl(), folder]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | settings)
        assert self.process.stdout.readline().strip() == "open", "the page did not open"
        threading.Thread(target=lambda: [self.replies.put(json.loads(row)) for row in self.process.stdout], daemon=True).start()

    def do(self, op, name, body, slots):
        id = now()
        print(json.dumps({"id": id, "op": op, "name": name, "slots": slots}), file=self.process.stdin, flush=True)
        try:
            while (reply := self.replies.get(timeout=PATIENCE)).pop("id") != id:
                pass
        except queue.Empty:
            return {"outcome": "no end"}
        return reply | ({"sha": reply.pop("sha256")[:24]} if "sha256" in reply else {})


def keep_reading(load, device):
    """One read at a time. The device is not among those that others draw by lot."""
    def read():
        if load.lots.random() < 0.8:
            return load.read(device)
        load.get(device, load.lots.choice(load.long), 16)

    load.repeat("readers", 0.5, read)


def add_page(load):
    keep_reading(load, Page(load.library))


def add_slow_devices(load, kilobits):
    """Each of the two readers has a line of its own, which carries that much in each direction."""
    keep_reading(load, Room("room-slow", load.library, group=slow_line(1, kilobits)))
    if load.scripts:
        keep_reading(load, TypeScript("typescript-slow", load.library, False, group=slow_line(2, kilobits)))


def add_outsiders(load):
    """A writer of another collection can neither read nor write this one, and a member who only reads cannot write."""
    library = load.library
    outsider, reader = (Command(name, library, profile=library.home / f"{name}.toml") for name in ("writer-B", f"reader-{MEMBERS}"))

    def knock():
        device, op = load.lots.choice([(outsider, "get"), (outsider, "put"), (outsider, "delete"), (reader, "put")])
        result = device.do(op, load.lots.choice(load.private), b"uninvited", 1)
        note(counted_as=f"outsiders' requests that ended as {result['outcome']}", at=now())
        if result["outcome"] not in ("not_authorised", "refused"):
            note(broken="members-only", at=now(), who=device.name, tried=op, result=result)

    load.repeat("readers", 3, knock)


def add_pager(load):
    """Names that are never written again lie among those that come and go. Each listing must have them, and nothing twice."""
    staying, room = [f"new-{i}-stays" for i in range(0, 200, 5)], load.rooms[1]
    load.folder(load.commands[0], len(staying), staying)
    ask(room.address.netloc, "POST", room.address.path + "v1/refresh")

    def list_all():
        names, snapshots, query = [], set(), {"limit": 20}
        while query.get("after", "") is not None:
            try:
                status, _, data = ask(room.address.netloc, "GET", f"{room.address.path}v1/search?{urlencode(query)}")
            except (OSError, http.client.HTTPException):  # the room was killed
                return
            if status != 200:
                return
            page = json.loads(data)
            names += [document["name"] for document in page["documents"]]
            snapshots.add(page["snapshot"])
            query["after"] = page["next"]
            sleep(0.2)
        counts = collections.Counter(names)
        note(counted_as="listings" + " that spanned commits" * (len(snapshots) > 1), at=now())
        if wrong := [name for name in {*names, *staying} if counts[name] != 1]:
            note(broken="paging", at=now(), names=wrong[:10])

    load.repeat("readers", 1, list_all)


class Admin:
    """Has a name replaced, restores it, and purges it. A story that a refusal cuts short is dropped, but a purge is repeated until it succeeds."""

    def __init__(self, load):
        self.load, self.library, self.doomed = load, load.library, None
        load.repeat("writers", 1, self.tell)

    def command(self, *words):
        return run(PROGRAM, *words, "--profile", self.library.home / "admin.toml", "--state", self.library.work / "registrar", timeout=120)

    def tell(self):
        load, room = self.load, self.load.rooms[0]
        if not self.doomed:
            self.doomed, first = f"{SEALED}{next(load.serial)}", os.urandom(999)
            if all(room.do("put", self.doomed, body, 1)["outcome"] == "ok" for body in (first, os.urandom(888))):
                if (ran := self.command("restore", self.doomed)).returncode == 0:
                    note(counted_as="restores", at=now())
                    read = load.rooms[1].do("get", self.doomed, None, 1)
                    if read["outcome"] == "not_found" or read.get("sha", sha(first)) != sha(first):
                        note(broken="restored", at=now(), name=self.doomed, read=read)
                elif ran.returncode not in (4, 7):
                    note(broken="restored", at=now(), name=self.doomed, code=ran.returncode, message=ran.stderr[-300:])
        if (ran := self.command("purge", self.doomed)).returncode in (4, 7):
            return
        name, self.doomed = self.doomed, None
        if ran.returncode == 0:
            note(purged=name, counted_as="purges", at=now())
            if load.rooms[1].do("get", name, None, 1)["outcome"] == "ok" or self.command("restore", name).returncode == 0:
                note(broken="purged", at=now(), name=name)
        elif ran.returncode != 3:
            note(broken="explicit", at=now(), name=name, code=ran.returncode, message=ran.stderr[-300:])
