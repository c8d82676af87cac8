"""Scenarios in which nodes and readers meet files that they cannot read, and must not destroy them."""
import hashlib
import os
import re
import subprocess
from time import sleep

from library import Library
from record import PROGRAM, Command


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def restore(files):
    for file, data in files.items():
        file.write_bytes(data)


def begin(record, folder):
    library = Library(record, folder)
    device = Command("device", library.profile, folder)
    record.call(device, "put", "ruling", os.urandom(5000))
    record.call(device, "get", "ruling")
    return library, device


def other_formats(record, folder):
    """A server's folder, the register and a reader's state are made to look as a later release would leave them."""
    library, device = begin(record, folder)

    def stops(who, data, words, numbers=(4, 5)):
        before = contents(data)
        try:
            ran = subprocess.run(words, capture_output=True, text=True, timeout=10)
        except subprocess.TimeoutExpired:
            ran = subprocess.CompletedProcess(words, 0, stderr="it kept running")
        both = all(re.search(rf"(format|reads|uses|only) {number}\b", ran.stderr) for number in numbers)
        record.claim(f"{who} stops at a newer format, and names both", ran.returncode and both, ran.stderr[-400:])
        record.claim(f"{who} changes nothing in a newer format", before == contents(data))

    library.kill(servers=[0], librarians=[0])
    server, librarian = library.pick(servers=[0], librarians=[0])
    originals = contents(server["data"]) | contents(librarian["data"])
    for file, data in originals.items():
        if file.name.startswith("head-"):
            file.write_bytes(b"\6" + hashlib.sha256(b"\6" + data[33:]).digest() + data[33:])
        elif file.name.startswith("piece-"):
            file.write_bytes(b"\6" + data[1:])
        elif file.name == "register":
            line = data.rsplit(b" ", 1)[0].replace(b"register-4", b"register-5")
            file.write_bytes(line + b" " + hashlib.sha256(line).hexdigest()[:16].encode() + b"\n")
    stops("a server", server["data"], server["command"], (5, 6))
    stops("a librarian", librarian["data"], librarian["command"])
    stops("`recover-register`", librarian["data"], [PROGRAM, "recover-register", librarian["command"][-1]])
    restore(originals)
    library.start(servers=[0], librarians=[0])

    state = device.folder / "state"
    (mark,) = state.glob("*/format-4")
    mark.rename(mark.with_name("format-5"))
    stops("a reader", state, [PROGRAM, "get", "ruling", "--profile", device.profile, "--state", state])
    mark.with_name("format-5").rename(mark)
    sleep(4)
    record.call(device, "put", "ruling", os.urandom(5000))
    record.call(device, "get", "ruling")


def damaged_everywhere(record, folder):
    """The same trouble strikes every disk, so no copy can be made. Undoing it must bring the library back."""
    library, device = begin(record, folder)
    servers = library.everyone["servers"]
    strays = {node["data"] / "notes.txt": b"not the server's" for node in library.pick(servers=servers)}
    restore(strays)
    destroyed = []
    for pattern in "piece-*", "manifest-*", "checkpoint-*", "head-*":
        library.kill(**library.everyone)
        with library.fault("spoil", {"servers": servers}):
            originals = library.flip(pattern, servers=servers)
        damaged = {file: file.read_bytes() for file in originals}
        library.start(wait=False, **library.everyone)
        sleep(9)
        record.call(device, "get", "ruling")
        for node in library.nodes.values():  # a node may stop at what it cannot read
            if node["process"].poll() is not None:
                node["process"] = None
        library.kill(**library.everyone)
        lost = [file for file in damaged if not file.exists() or file.read_bytes() not in (damaged[file], originals[file])]
        record.claim(f"no damaged {pattern} is destroyed", damaged and not lost, f"{len(lost)} of {len(damaged)}: {lost[:2]}")
        destroyed += lost
        restore(originals)
        library.start(**library.everyone)
        library.heal("mend", servers=servers)
    record.claim("files with unknown names are left alone", all(file.exists() for file in strays))

    library.kill(librarians=[0])
    (librarian,) = library.pick(librarians=[0])
    (librarian["data"] / "register").write_bytes(b"scribble")
    subprocess.run([PROGRAM, "recover-register", librarian["command"][-1]], capture_output=True)
    record.claim("`recover-register` keeps the damaged value", b"scribble" in contents(librarian["data"]).values())
    library.start(librarians=[0])
    sleep(14)
    # They were all put back, and the servers have since dropped again what the newest snapshot does not need.
    record.claim("nothing that the newest snapshot needs is destroyed", not any(file.exists() for file in destroyed))
    record.call(device, "get", "ruling")
    record.call(device, "put", "ruling", b"after")
