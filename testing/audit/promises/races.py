"""Episodes in which something happens in the middle of a write, or just as nodes wake."""

import contextlib
import os
import signal
import subprocess
import threading
from pathlib import Path

from clients import Command
from common import MEMBERS, PATIENCE, PROGRAM, SEALED, note, now, run, sha, sleep
from episodes import Episodes
from nodes import Library


def is_reading(process: subprocess.Popen[str], folder: Path) -> bool:
    with contextlib.suppress(OSError):
        return any(link.readlink().is_relative_to(folder) for link in Path(f"/proc/{process.pid}/fd").iterdir())
    return False


def colleague(episodes: Episodes) -> None:
    """Between two runs of `sync`, two folders swap names, a file goes, and a colleague replaces a document.

    All have one length and one time. While the second run reads its folder, the colleague adds a document.
    """
    library, load, nodes = episodes.library, episodes.load, episodes._six() if episodes.lots.random() < 0.5 else []
    folder, other = library.work / f"{SEALED}{next(load.serial)}", load.commands[0]
    files = {name: os.urandom(50).hex().encode() for name in ("a/form", "b/form", "replaced", "removed")}
    for name, body in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(body)
        os.utime(folder / name, (1e9, 1e9))
    for number in range(3000):  # so that reading it takes a moment
        (folder / "matters" / str(number)).mkdir(parents=True)
    sleep(4)  # a file that is newer is read again in any case
    words = [
        PROGRAM,
        "sync",
        str(folder),
        "--prefix",
        folder.name,
        "--delete",
        "--everybody",
        "--profile",
        str(library.writer),
    ]
    words += ["--state", str(library.work / "colleague")]
    got: dict[str, object] = {"first run": run(*words, timeout=PATIENCE).returncode}
    for old, new in ("a", "c"), ("b", "a"), ("c", "b"):
        (folder / old).rename(folder / new)
    (folder / "removed").unlink()
    correction = os.urandom(100)
    got["replacing"] = other.do("put", f"{folder.name}/replaced", correction, 1)["outcome"]
    expected: dict[str, object] = {"first run": 0, "replacing": "ok", "second run": 4, "removed": "not_found"}
    expected |= {"a/form": sha(files["b/form"]), "b/form": sha(files["a/form"]), "replaced": sha(correction)}
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as sync:
        while sync.poll() is None and not is_reading(sync, folder / "matters"):
            pass
        sync.send_signal(signal.SIGSTOP)
        got["adding"] = other.do("put", f"{folder.name}/urgent", b"A colleague's motion", 1)["outcome"]
        expected |= {"adding": "ok", "urgent": sha(b"A colleague's motion")}
        sync.send_signal(signal.SIGCONT)
        message = sync.communicate(timeout=PATIENCE)[1]
    got["second run"] = sync.returncode
    for name in [*files, "urgent"]:
        read = other.do("get", f"{folder.name}/{name}", None, 1)
        got[name] = read.get("sha", read["outcome"])
    note(story="synced", at=now(), expected=expected, got=got, message=message[-300:])
    library.mend(nodes)


def wide_upload(episodes: Episodes) -> None:
    """Six are down, and a seventh goes during an upload of hundreds of slots. It is repeated once that one is back."""
    library, load, nodes = episodes.library, episodes.load, episodes._fail(episodes._some(6), Library.SILENT)
    (seventh, witness), device = episodes._some(2, nodes), Command("wide-uploader", library)
    before, length = set(witness.disk.glob("volume-*")), min(1000 * load.slot, 32 << 20)
    upload = threading.Thread(target=load.put, args=[device, "widest", length], daemon=True)
    upload.start()
    while upload.is_alive() and len(set(witness.disk.glob("volume-*")) - before) < 8:
        sleep(0.005)
    episodes._hold(episodes._fail([seventh], Library.SILENT), 7, 8)
    library.await_ready([seventh])
    upload.join()
    load.witness(load.put(device, "widest", length), 1024)
    library.mend(nodes)


def slept_through(episodes: Episodes) -> None:
    """Six are paused through two imports. They resume, and six others go at once."""
    library, sleepers = episodes.library, episodes._fail(episodes._some(6), ("pause",))
    for _ in range(2):
        episodes.importer.add(1500)
    library.mend(sleepers)
    nodes = episodes._fail(episodes._some(6, sleepers), Library.SILENT)
    episodes._all_read(episodes._acknowledged())
    episodes._hold(nodes, 3, 4)


def woken_librarians(episodes: Episodes) -> None:
    """They are paused while a member is removed, and resume a minute later, with six servers in a row down.

    What they then seal must not open with the keys that she has, and she gets no others.
    """
    library, load, who = episodes.library, episodes.load, episodes._person()
    episodes._tenant("collection", "add", MEMBERS, who).check_returncode()
    leaver = Command(f"{who}-device", library, profile=episodes.tenant / who)
    load.get(leaver, load.private[0])
    load.resting, load.rest_from = ("writers",), now()
    sleep(3)
    first, librarians = episodes.lots.randrange(40), episodes._fail(library.librarians, ("pause",))
    nodes = episodes._fail((library.servers * 2)[first : first + 6], ("kill",))
    episodes._tenant("collection", "remove", MEMBERS, who)
    sleep(60)
    library.mend(librarians)
    line = load.put(load.rooms[0], f"{MEMBERS}:after-{who}", 500)
    load.resting = ("writers", "readers")
    episodes._all_read(line)
    episodes._fail(librarians, ("kill",))
    if line["outcome"] == "ok":
        got = leaver.do("get", line["name"], None, 1)["outcome"]
        note(story="members-only", at=now(), who=who, expected="not_authorised", got=got)
    library.mend(librarians + nodes)
    library.await_ready(librarians)
    if (ran := episodes._tenant("publish")).returncode:
        note(broken="heals", at=now(), message=ran.stderr[-400:])


RACES = {story.__name__: story for story in (colleague, wide_upload, slept_through, woken_librarians)}
