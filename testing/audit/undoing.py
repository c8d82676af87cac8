"""Scenarios in which an admin restores and purges under load, as docs/undoing.md says."""
import contextlib
import itertools
import os
import random
import threading
from collections import defaultdict
from pathlib import Path
from time import sleep

from cryptography.hazmat.primitives.ciphers import Cipher
from cryptography.hazmat.primitives.ciphers.algorithms import ChaCha20

from disks import Keyring, decoded
from faults import SETTLE, loaded, shuffled
from record import EXITS, SLOT, Command, digest, now, together
from tenancy import Founded

BODY_OF_A_STUB, KEY_IN_A_STUB = 96, slice(44, 76)


class Admin(Command):
    def call(self, op, name, options, _=1):
        ran = self.run(op, name, *options or [])
        return {"outcome": EXITS.get(ran.returncode, f"exit {ran.returncode}"), "message": (ran.stdout + ran.stderr)[-300:]}

    def log(self, *words):
        ran = self.run("log", *words)
        if ran.returncode:
            raise RuntimeError(f"log: {ran.returncode} {ran.stderr}")
        return [line.split("\t") for line in ran.stdout.splitlines()]


def issue(library, name, role, kind=Command):
    library.run("tenant", "issue", name, "--role", role, "--rate", 200, "-o", library.folder / f"{name}.toml")
    return kind(name, library.folder / f"{name}.toml", library.folder)


def six_at_a_time(library, seconds=8):
    """The 6 that missed the writes return, and soon 6 that have them go."""
    order = shuffled()
    for turn, (do, undo) in enumerate([(library.kill, library.start), (library.cut, library.heal), (library.pause, library.resume)]):
        six = order[6 * turn:6 * turn + 6]
        do(servers=six)
        sleep(seconds)
        undo(servers=six)
        sleep(SETTLE)


def on_the_disks(library, admin, markers, keys):
    """Says which files hold each marker once they are opened, and under `None` which hold one in the clear."""
    keyring, held, opened, ranges = Keyring(Path(admin.profile)), defaultdict(set), [], []
    for name, seats in decoded([node["data"] for node in library.pick(servers=range(40))]):
        if any(marker in seat for marker in markers for seat in seats):
            held[None].add(name)
        opened += [(name, body) for body in keyring.contents(name, seats)]
        ranges += [(name, seat) for seat in seats]
    # A long version begins with its marker, under a key that its stub has. Those of the purged ones were noted in time.
    keys = keys | {body[KEY_IN_A_STUB] for _, body in opened if len(body) == BODY_OF_A_STUB}
    starts = {Cipher(ChaCha20(key, bytes(16)), None).encryptor().update(marker): marker for key in keys for marker in markers}
    for name, body in opened + [(name, starts.get(seat[:12], b"")) for name, seat in ranges]:
        for marker in markers:
            if marker in body:
                held[marker].add(name if body != marker else "range of " + name)
    return held


def keys_of_long_documents(library, admin):
    """From the stubs that the archive holds now."""
    keyring, volumes = Keyring(Path(admin.profile)), decoded([node["data"] for node in library.pick(servers=range(40))], "volume-*")
    return {body[KEY_IN_A_STUB] for volume in volumes for body in keyring.contents(*volume) if len(body) == BODY_OF_A_STUB}


class Stories:
    """Each name is put, replaced, deleted and restored by one person, while everyone reads it. Every other one is then purged."""

    def __init__(self, library, load, admin):
        self.library, self.load, self.record, self.admin, self.keys = library, load, load.record, admin, set()
        self.serial, self.slots, self.told, self.ended = itertools.count(), {}, {}, threading.Event()
        self.marker = {"kept": os.urandom(12), "purged": os.urandom(12)}
        known = len(load.threads)
        for _ in range(3):
            load.repeat(self.tell, None, 0.2, until=self.ended)
            load.repeat(self.read, None, 0.3, until=self.ended)
        self.threads = load.threads[known:]

    def read(self, _):
        for name in random.sample(recent := list(self.slots)[-4:], bool(recent)):
            self.record.call(random.choice(self.load.devices), "get", name, slots=self.slots[name])

    def step(self, op, name, holds, options=None):
        if op in ("put", "delete"):
            line = self.record.call(random.choice(self.load.devices), op, name, holds, self.slots[name])
        else:
            line = self.record.call(self.admin, op, name, options, sha256=holds and digest(holds))
        self.record.call(random.choice(self.load.witnesses), "get", name, slots=self.slots[name], witness=True)
        if line["outcome"] == "not_found":
            self.record.claim("a displaced version can be restored", False, line)
        return line["outcome"] == "ok"

    def tell(self, _):
        number = next(self.serial)
        name, fate = f"story/{number}", ["purged", "kept"][number % 2]
        self.slots[name] = 4 if number % 3 == 2 else 1
        size = self.slots[name] * SLOT - 100
        first, second, third = (self.marker[fate] + os.urandom(size - 12) for _ in range(3))
        steps = ("put", first), ("put", second), ("restore", first), ("restore", first), ("delete", None), ("restore", first), ("put", third)
        if not all(self.step(op, name, holds) for op, holds in steps):
            return
        if not self.step("restore", name, second, ["--before", self.admin.log(name)[2][0]]):
            return
        if fate == "purged" and self.slots[name] > 1:
            self.keys |= keys_of_long_documents(self.library, self.admin)
        if self.step("purge" if fate == "purged" else "delete", name, None):
            self.told[name] = fate, second

    def end(self):
        # The sixth is the first that is long and kept.
        while len(self.slots) < 6 and all(thread.is_alive() for thread in self.threads):
            sleep(0.2)
        self.ended.set()
        for thread in self.threads:
            thread.join()


def restore_and_purge(record, folder):
    """Servers and librarians fail meanwhile. Then everything is killed, 16 disks are lost, and the auditor decodes the disks."""
    with loaded(record, folder, kind=Founded) as (library, load):
        admin = issue(library, "registrar", "admin", Admin)
        stories = Stories(library, load, admin)
        six_at_a_time(library, 12)
        for librarian in 0, 1:
            library.kill(librarians=[librarian])
            sleep(2)
            library.start(librarians=[librarian])
            sleep(SETTLE)
        order = shuffled()
        library.kill(servers=order[:6])  # these sleep through the last purges
        stories.end()
        library.kill(**library.everyone)
        library.wipe(servers=order[6:16])
        library.start(**library.everyone)
        library.kill(servers=order[34:])
        sleep(SETTLE)

        def afterwards(name, fate, body):
            actions = [entry[4] for entry in admin.log(name)]
            wanted = ["put", "replace", "restore", "delete", "restore", "replace", "restore", "purge" if fate == "purged" else "delete"]
            record.claim("the log has each write once, in order", actions == wanted, (name, actions))
            if fate == "kept":
                return stories.step("restore", name, body)
            record.claim("a purged document cannot be restored", admin.call("restore", name, None)["outcome"] == "not_found", name)
            record.call(load.rooms[0], "get", name)

        told = list(stories.told.items())
        together(*(lambda part=part: [afterwards(name, *end) for name, end in told[part::3]] for part in range(3)))
        library.start(servers=order[34:])
        sleep(10)
    held = on_the_disks(library, admin, stories.marker.values(), stories.keys)
    record.claim("all disks together show no document without the keys", not held[None], held[None])
    record.claim("every story was told to its end", len(told) == len(stories.slots) > 1, (len(told), len(stories.slots)))
    record.claim("the auditor can decode stripes and volumes", {name[:5] for name in held[stories.marker["kept"]]} == {"piece", "volum", "range"}, held[stories.marker["kept"]])
    record.claim("no purged version can be decoded from the disks", not held[stories.marker["purged"]], held[stories.marker["purged"]])
    record.add(figures={"files that hold each kind of version": {fate: len(held[marker]) for fate, marker in stories.marker.items()}})


def stolen_writer(record, folder):
    """A thief replaces, deletes and adds. That is undone with 6 other servers down, by a command that is killed and run again."""
    with loaded(record, folder, kind=Founded) as (library, load):
        admin, thief = issue(library, "registrar", "admin", Admin), issue(library, "thief", "writer")
        names, order = [f"story/{i}" for i in range(24)], shuffled()
        bodies = {name: os.urandom(random.randint(16, SLOT)) for name in names[:18]}

        def each(act, names):
            return together(*(lambda part=part: [act(name) for name in names[part::6]] for part in range(6)))

        each(lambda name: record.call(load.rooms[0], "put", name, bodies[name]), names[:18])
        load.repeat(lambda _: record.call(random.choice(load.devices), "get", random.choice(names)), None, 0.1)
        library.cut(servers=order[:6])
        each(lambda name: record.call(thief, "put", name, os.urandom(99)), names[:12] + names[18:])
        each(lambda name: record.call(thief, "delete", name), names[6:18])
        library.run("tenant", "revoke", "thief")
        record.call(load.rooms[0], "put", names[0], os.urandom(99))  # somebody else's since, so it is left
        library.heal(servers=order[:6])
        sleep(SETTLE)
        library.kill(servers=order[6:12])
        words, start = ["restore", "--writer", "thief", "--since", "1h"], now()
        for seconds in 0.2, 0.5, 1:
            admin.interrupt(seconds, *words)
        ran = admin.run(*words)
        record.claim("undoing a theft ends well, and names what it left", not ran.returncode and "left" in ran.stdout, ran.stdout + ran.stderr)
        for name in names[1:]:
            record.add(op="restore", client=admin.name, name=name, sha256=name in bodies and digest(bodies[name]) or None,
                       start=start, end=now(), outcome="unknown_outcome" if ran.returncode else "ok")
        each(lambda name: load.witness(None, name), names)
