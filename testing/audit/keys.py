"""Scenarios in which sealing keys change and the root key is replaced, under load. Neither excuses a read."""
import os
import shutil
import subprocess
from pathlib import Path
from time import sleep

from faults import SETTLE, loaded, shuffled
from library import Library
from record import PROGRAM, Room, Script
from tenancy import Founded
from undoing import issue, six_at_a_time

HOUR = 20  # seconds


class Hurried(Library):
    def make(self, *shape):
        nodes = super().make(*shape)
        for settings in (Path(node["settings"]) for node in nodes if node["role"] == "server"):
            settings.write_text(f"sealing_key_seconds = {HOUR}\n" + settings.read_text())
        return nodes


def keys_are_young(record, library):
    """It is the servers' own word. An age is given in whole seconds."""
    ages = [node["oldest_key_seconds"] for node in library.status() if node["role"] == "server" and node["state"] == "ready"]
    record.claim("no server holds a sealing key for over two periods", ages and max(ages) <= 2 * HOUR + 1, ages)


def changing_keys(record, folder):
    """Two followers sleep until their keys and the queries that they sent ahead are void. So do 6 servers, which are then needed."""
    with loaded(record, folder, kind=Hurried) as (library, _):
        sleepers = [Room("room-idle", library.profile, folder), Script("typescript-idle", library.profile, folder, following=True)]
        for device in sleepers:
            record.call(device, "get", "doc-000001")
        order = shuffled()
        library.pause(servers=order[:6])
        sleep(2 * HOUR + 5)
        library.resume(servers=order[:6])
        sleep(SETTLE)
        keys_are_young(record, library)
        library.kill(servers=order[6:12])
        for device in sleepers:
            record.call(device, "get", "doc-000001")
        sleep(HOUR)
        library.start(servers=order[6:12])
        sleep(SETTLE)
        six_at_a_time(library, 6)
        keys_are_young(record, library)


def replace_root(library, *options):
    library.run("tenant", "replace-root", *options, "tenant-recovery/1.toml", "tenant-recovery/3.toml")


def lost_root(record, folder):
    """The root key is replaced twice, each time while 6 servers miss it, and those are then needed. Writers go on too."""
    with loaded(record, folder, kind=Founded) as (library, _):
        sleeper, order = issue(library, "sleeper", "reader"), shuffled()
        record.call(sleeper, "get", "doc-000001")
        for turn, (do, undo) in enumerate([(library.cut, library.heal), (library.kill, library.start)]):
            do(servers=order[6 * turn:6 * turn + 6])
            sleep(3)
            replace_root(library)
            sleep(8)
            undo(servers=order[6 * turn:6 * turn + 6])
            sleep(SETTLE)
        library.kill(servers=order[12:18])
        for device in sleeper, issue(library, "newly-issued", "reader"):
            record.call(device, "get", "doc-000001")
        sleep(4)
        versions = {node["roster"] for node in library.status() if node["state"] == "ready"}
        record.claim("every node has the roster of the third root key", {version // 10**6 for version in versions} == {2}, versions)


def stolen_root(record, folder):
    """A thief lets itself in and publishes a roster. The tenant follows docs/disasters.md with 6 servers cut off.
    Writes are excused from the replacement until the register has been recovered."""
    with loaded(record, folder, kind=Founded) as (library, _):
        tenant, backup, loot, order = library.home / "tenant", folder / "backup", folder / "loot", shuffled()
        shutil.copytree(tenant, backup)
        thief = issue(library, "thief", "writer")
        library.set(settling_ms=500)
        library.run("tenant", "sign")
        library.run("tenant", "publish")
        devices = [thief, Room("thief-room", thief.profile, folder), Room("thief-direct", thief.profile, folder, direct=True)]
        before = [device.call("get", "doc-000001", None)["outcome"] for device in devices]
        library.cut(servers=order[:6])
        sleep(3)
        loot.mkdir()
        tenant.rename(loot / "tenant")
        backup.rename(tenant)
        with library.fault("spoil", {"librarians": [0, 1]}):
            pass
        replace_root(library, "--stolen")
        library.run("recover-register", "librarian-0")
        library.heal("mend", librarians=[0, 1])

        def tries():
            return [device.call(op, "doc-000001", os.urandom(9) if op == "put" else None)["outcome"] for device in devices for op in ("get", "put")]

        after = tries()
        library.heal(servers=order[:6])
        for words in ["revoke", "clerk"], ["publish"]:
            subprocess.run([PROGRAM, "tenant", *words], cwd=loot, capture_output=True, timeout=60)
        sleep(SETTLE)
        library.kill(servers=order[6:12])
        after += tries()
        record.claim("the thief's credential stops counting, on open connections too", set(before) == {"ok"} and "ok" not in after, (before, after))
        sleep(8)
