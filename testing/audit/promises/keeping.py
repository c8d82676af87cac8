"""Episodes in which documents are moved, or backed up and restored, while nodes fail."""

import os
import re
import shutil
import signal
import threading
from functools import partial
from pathlib import Path
from typing import Any

from clients import Command, exported, run_until
from common import MEMBERS, PROGRAM, SEALED, note, now, sha, sleep, together
from episodes import Episodes
from nodes import Library


def _held(device: Any, name: str, body: bytes, slot: int) -> str:
    """The hash of what it gets under that name, or else the outcome."""
    read = device.do("get", name, None, 64 if len(body) > slot else 1)
    return str(read.get("sha") or f"{read['outcome']} {read.get('message', '')}".strip())


def _move(episodes: Episodes, files: dict[str, bytes], old: str, new: str, flags: list[str]) -> None:
    """The command is killed and repeated. `old` and `new` are the prefixes as the record writes them."""
    library, load, lots = episodes.library, episodes.load, episodes.lots
    words = [PROGRAM, "mv", old.rpartition(":")[2], new.rpartition(":")[2], *flags]
    words += ["--profile", library.writer, "--state", library.work / "mover"]
    moved = threading.Event()

    def move(ends: list[float]) -> None:
        try:
            for seconds in ends:
                run_until((signal.SIGKILL, seconds), *words)
            ran = run_until(None, *words)
            note(story="moved", at=now(), expected=0, got=ran.returncode, message=ran.stderr[-300:])
        finally:
            moved.set()

    def follow(device: Any) -> None:
        """What has left its old name must be under the new one."""
        while not moved.is_set():
            name, body = load.lots.choice(list(files.items()))
            if (got := _held(device, old + name, body, load.slot)) == "not_found":
                got = _held(device, new + name, body, load.slot)
            note(story="moved", at=now(), device=device.name, name=name, expected=sha(body), got=got)

    def count(held: dict[str, str]) -> None:
        got = {name: [held[at + name] for at in (old, new) if at + name in held] for name in files}
        note(story="moved", at=now(), expected={}, got={n: own for n, own in got.items() if own != [sha(files[n])]})

    def look(device: Any) -> None:
        for name in "long", "wide", load.lots.choice(list(files)):
            got = [_held(device, at + name, files[name], load.slot) for at in (old, new)]
            note(story="moved", at=now(), device=device.name, expected=["not_found", sha(files[name])], got=got)

    acts: list[Any] = [partial(move, [lots.uniform(0.1, 1.2) for _ in range(2)]), lambda: load.export(count)]
    together(partial(load.guarded, act) for act in acts + [partial(follow, one) for one in lots.sample(load.open, 2)])
    together(partial(load.guarded, partial(look, device)) for device in lots.sample(load.devices, 3))


def moves(episodes: Episodes) -> None:
    """A prefix is renamed with six down, and moved into a collection with six others and perhaps a librarian down."""
    library, load, top = episodes.library, episodes.load, f"{SEALED}{next(episodes.load.serial)}"
    lengths = {f"short-{n}": episodes.lots.randint(16, load.slot // 4) for n in range(200)}
    files = {
        name: os.urandom(size) for name, size in (lengths | {"long": 3 * load.slot, "wide": 20 * load.slot}).items()
    }
    stored = load.commands[0].do("folder", None, {f"{top}/a/{name}": body for name, body in files.items()}, 1)
    note(story="moved", at=now(), expected="ok", got=stored["outcome"], message=stored.get("message"))
    nodes = episodes._six()
    _move(episodes, files, f"{top}/a/", f"{top}/b/", ["--everybody"])
    library.mend(nodes)
    library.await_ready(nodes)
    nodes = episodes._fail(episodes._some(6, nodes), Library.SILENT)
    nodes += episodes._fail(library.librarians[1:2] * episodes.lots.randrange(2), ("kill",))
    _move(episodes, files, f"{top}/b/", f"{MEMBERS}:{top}/b/", ["--everybody", "--to-collection", MEMBERS])
    outsider = Command("outsider", library, profile=library.home / "writer-B.toml")
    got = [_held(outsider, f"{at}{top}/b/long", files["long"], load.slot).split()[0] for at in ("", f"{MEMBERS}:")]
    note(story="members-only", at=now(), expected=["not_found", "not_authorised"], got=got)
    library.mend(nodes)


def backups(episodes: Episodes) -> None:
    """Two nights are killed and repeated, each with another six down. Restored, each must pass for an export of its time."""
    library, load = episodes.library, episodes.load
    vault, nights = library.work / f"vault-{next(load.serial)}", []
    # It opens the backup only if it was issued since the keys last changed.
    profile = vault.with_suffix(".toml")
    episodes._tenant("issue", profile.stem, "--role", "admin", "-o", profile).check_returncode()
    admin = [PROGRAM, "backup", vault, "--profile", profile, "--state", vault.with_suffix(".state")]

    def backup(*words: str | Path) -> str:
        ran = run_until(None, *admin, *words)
        note(story="backed-up", at=now(), words=str(words), expected=0, got=ran.returncode, message=ran.stderr[-400:])
        return str(ran.stdout)

    def restore(number: str, start: float, end: float) -> None:
        backup("--restore-to", out := library.work / "restored", "--night", number)
        note(export=exported(out), start=start, end=end, counted_as="nights that were restored")
        shutil.rmtree(out, ignore_errors=True)

    for _ in range(2):
        nodes = episodes._fail(episodes._some(6), Library.SILENT)
        run_until((signal.SIGKILL, episodes.lots.uniform(0, 1.5)), *admin)
        episodes._acknowledged()
        start = now()
        nights += [(number, start, now()) for number in re.findall(r"Added night (\d+)", backup())]
        library.mend(nodes)
        library.await_ready(nodes)
        sleep(1)
    backup("--check")
    for night in nights:
        restore(*night)
    start, said = now(), backup("--keep", "1")
    for number in re.findall(r"Added night (\d+)", said):
        restore(number, start, now())
    backup("--check")
    shutil.rmtree(vault)


KEEPING = {story.__name__: story for story in (moves, backups)}
