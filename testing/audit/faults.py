"""Scenarios in which nodes fail under load. Each gets a record and an empty folder."""
import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
from time import sleep

from check import GRACE
from library import DOCUMENTS, Library
from record import PROGRAM, SLOT, Command, Load, digest, now

SETTLE = GRACE + 1  # after this, what was undone excuses nothing


@contextlib.contextmanager
def loaded(record, folder, options=(), kind=Library, **shape):
    library = kind(record, folder, options=[*options, "--long-documents"], **shape)
    load = Load(record, library.profile, folder, DOCUMENTS, long=True)
    sleep(SETTLE)
    yield library, load
    sleep(SETTLE)
    load.finish()
    library.kill(**library.everyone)


def shuffled():
    return random.sample(range(40), 40)


def six_down(record, folder):
    with loaded(record, folder) as (library, _):
        for do, undo in (library.kill, library.start), (library.pause, library.resume), (library.cut, library.heal):
            six = shuffled()[:6]
            do(servers=six)
            sleep(7)
            undo(servers=six)
            sleep(SETTLE)
        six = shuffled()[:6]
        library.strand(servers=six)
        sleep(8)
        library.heal("mend", servers=six)


def seventh(record, folder):
    with loaded(record, folder) as (library, _):
        order = shuffled()
        library.kill(servers=order[:2])
        library.pause(servers=order[2:4])
        library.cut(servers=order[4:6])
        for do, undo in (library.kill, library.start), (library.pause, library.resume), (library.cut, library.heal):
            sleep(3)
            do(servers=order[6:7])
            sleep(8)
            undo(servers=order[6:7])
            sleep(SETTLE)


def several_names(record, folder):
    with loaded(record, folder) as (library, load):
        load.add_readers_of_several()
        order = shuffled()
        library.kill(servers=order[:3])
        library.cut(servers=order[3:6])
        sleep(6)
        library.pause(servers=order[6:7])
        sleep(12)
        library.resume(servers=order[6:7])


def moving_outage(record, folder):
    """The 6 that missed the writes return, and at once 6 that have them go."""
    with loaded(record, folder) as (library, _):
        order = shuffled()
        ways = [(library.kill, library.start), (library.cut, library.heal), (library.pause, library.resume)] * 2
        for turn, (do, undo) in enumerate(ways):
            six = order[6 * turn:6 * turn + 6]
            do(servers=six)
            sleep(SETTLE + 3)
            undo(servers=six)


def long_outage(record, folder):
    """TCP backs off far, and 3 of the 6 restart unseen. When they return, they are needed at once."""
    with loaded(record, folder) as (library, _):
        order = shuffled()
        library.cut(servers=order[:6])
        library.kill(servers=order[:3])
        library.start(wait=False, servers=order[:3])
        sleep(60)
        library.heal(servers=order[:6])
        library.cut(servers=order[34:])
        sleep(SETTLE + 4)


def scattered_damage(record, folder):
    """While everything is off, bits flip on all 40 disks, though in no piece on more than a few."""
    with loaded(record, folder) as (library, _):
        library.kill(**library.everyone)
        for server in range(40):
            library.flip(f"piece-{server % 16:x}*", servers=[server])
        for pattern in "head-*", "manifest-*", "checkpoint-*":
            library.flip(pattern, servers=shuffled()[:6])
        library.start(**library.everyone)
        library.kill(servers=shuffled()[:6])
        sleep(4)


def bad_disks(record, folder):
    """After each repair, 6 other servers go, so that readers need the repaired ones."""
    with loaded(record, folder) as (library, _):
        order = shuffled()
        library.back_up(servers=order[:6])

        def flip(**who):
            library.kill(**who)
            library.flip("*", **who)

        for spoil, servers in (library.wipe, order[6:12]), (library.roll_back, order[:6]), (flip, order[12:18]):
            sleep(2)
            spoil(servers=servers)
            library.start(servers=servers)
            library.kill(servers=order[34:])
            sleep(SETTLE + 2)
            library.start(servers=order[34:])
        library.wipe(servers=order[:16])
        library.start(servers=order[:16])
        flipped = library.flip("piece-*", servers=order[20:26])

        def damaged(file):
            with contextlib.suppress(FileNotFoundError):
                return file.read_bytes() != flipped[file]

        deadline = now() + 40
        while any(map(damaged, flipped)) and now() < deadline:
            sleep(1)
        left = sum(bool(damaged(file)) for file in flipped)
        record.claim("a running server mends its disk", not left, f"{left} of {len(flipped)} damaged after 40 s")


def relay_and_readers(record, folder):
    with loaded(record, folder) as (library, load):
        for do, undo in (library.kill, library.start), (library.pause, library.resume), (library.cut, library.heal):
            six = shuffled()[:6]
            do(relays=[0], servers=six)
            sleep(8)
            undo(relays=[0], servers=six)
            sleep(SETTLE)
        for room in load.rooms:
            room.close()
            room.open()
            sleep(1)


def stranded_relay(record, folder):
    """Every server is up and every reader can reach it, but one relay of two cannot."""
    with loaded(record, folder, options=["--relays", "2"]) as (library, _):
        for relays, servers in ([0], range(40)), ([1], shuffled()[:7]), ([0], shuffled()[:7]):
            library.sever(servers, relays=relays)
            sleep(8)
            library.heal("mend", relays=relays)
            sleep(3)
        # Cut off from every relay, these count as down: only a reader who reaches no relay asks the servers itself.
        for lost in shuffled()[:7], shuffled()[:6]:
            with library.fault("sever", {"servers": lost}):
                library.sever(lost, relays=[0, 1])
            sleep(6)
            library.heal("mend", relays=[0, 1], servers=lost)
            sleep(SETTLE)


def restless(record, folder):
    """A restart in turn, and then an outage of 6 that moves every second. The grace excuses much: see the figures."""
    with loaded(record, folder) as (library, _):
        for who in [{"servers": [i]} for i in shuffled()[:3]] + [{"relays": [0]}, {"librarians": [0]}]:
            library.kill(signal.SIGTERM, **who)
            library.start(**who)
        for do, undo in [(library.pause, library.resume)] * 10 + [(library.cut, library.heal)] * 10:
            six = shuffled()[:6]
            do(servers=six)
            sleep(1)
            undo(servers=six)


def bulk_import(record, folder):
    """6 servers and a reader sleep through an import. Then 10 of the 34 that hold it lose their disks."""
    with loaded(record, folder) as (library, _):
        order, sleeper = shuffled(), Command("sleeper", library.profile, folder)
        record.call(sleeper, "get", "doc-000000")
        library.kill(servers=order[:6])
        os.mkdir(f"{folder}/import")
        for i in range(3000):
            with open(f"{folder}/import/import-{i}", "wb") as file:
                file.write(body := os.urandom(random.randint(16, min(SLOT, 40_000))))
        line = {"op": "put", "client": "importer", "name": f"import-{i}", "sha256": digest(body), "start": now()}
        ran = Command("importer", library.profile, folder).run("put", f"{folder}/import")
        record.add(**line, end=now(), outcome="unknown_outcome" if ran.returncode else "ok")
        record.claim("an import works with 6 down", ran.returncode == 0, ran.stderr)
        library.wipe(servers=order[6:16])
        library.start(servers=order[:16])
        library.kill(servers=order[34:])
        sleep(SETTLE)
        record.call(sleeper, "get", line["name"])


def busy_neighbours(record, folder):
    """Reads of 256 slots and a flood of small uploads go on, while 6 servers return empty. None of that excuses a refusal."""
    with loaded(record, folder) as (library, load):
        device, body, six = Command("long-reader", library.profile, folder), os.urandom(16 * SLOT - 99), shuffled()[:6]
        record.call(device, "put", "audit/longest", body, 16)
        for _ in range(2):
            load.repeat(lambda reader: record.call(reader, "get", "audit/longest", slots=256), device, 0.1)
        os.mkdir(f"{folder}/flood")
        for i in range(3000):
            with open(f"{folder}/flood/flood-{i}", "wb") as file:
                file.write(os.urandom(min(SLOT // 2, 8000)))
        library.wipe(servers=six)
        library.start(wait=False, servers=six)
        ran = Command("importer", library.profile, folder).run("put", f"{folder}/flood")
        record.claim("an import works beside long reads and a rebuild", ran.returncode == 0, ran.stderr)
        sleep(10)


def strangers(record, folder):
    """Someone without a credential holds connections open to the relay and 7 servers, and sends noise down some."""
    with loaded(record, folder) as (library, _):
        held = []
        for _ in range(3):
            for node in library.pick(servers=range(7), relays=[0]) * 600:
                held.append(socket.socket())
                held[-1].setblocking(False)
                held[-1].connect_ex(("127.0.0.1", node["port"]))
            for connection in random.sample(held, 100):
                with contextlib.suppress(OSError):
                    connection.send(os.urandom(2000))
            sleep(4)
        for connection in held:
            connection.close()


def two_librarians(folder):
    """The options for them, and their etcd if it is installed."""
    options, etcd = ["--librarians", "2", "--relays", "2"], None
    if shutil.which("etcd"):
        etcd = subprocess.Popen(["etcd", "--data-dir", f"{folder}/etcd"], stderr=subprocess.DEVNULL)
        options += ["--etcd", "http://localhost:2379"]
        sleep(3)
    return options, etcd


def librarians(record, folder):
    """Two librarians are killed and paused in the middle of commits, and so is etcd if it is installed."""
    options, etcd = two_librarians(folder)
    with loaded(record, folder, options=options) as (library, _):
        for turn in range(8):
            library.kill(librarians=[turn % 2])
            sleep(random.uniform(0.2, 1))
            library.start(librarians=[turn % 2])
            sleep(random.uniform(0.2, 1))
        for who in [0], [1], [0, 1], [0], [1]:
            library.pause(librarians=who)
            sleep(random.uniform(3, 6))
            library.resume(librarians=who)
            sleep(1)
        if etcd:
            with library.fault("spoil", {"librarians": [0, 1]}):
                os.kill(etcd.pid, signal.SIGSTOP)
            sleep(6)
            with library.fault("mend", {"librarians": [0, 1]}):
                os.kill(etcd.pid, signal.SIGCONT)


def outage_and_librarians(record, folder):
    """7 servers are down while one librarian is silent, then both are, and then the register is. A write must still be refused promptly."""
    options, etcd = two_librarians(folder)
    with loaded(record, folder, options=options) as (library, _):
        seven = shuffled()[:7]
        library.cut(servers=seven)
        for who in [0], [1], [0, 1]:
            sleep(4)
            library.pause(librarians=who)
            sleep(9)
            library.resume(librarians=who)
        if etcd:
            sleep(SETTLE)
            etcd.send_signal(signal.SIGSTOP)
            with library.fault("spoil", {"librarians": [0, 1]}):
                pass
            sleep(10)
            with library.fault("mend", {"librarians": [0, 1]}):
                etcd.send_signal(signal.SIGCONT)
        library.heal(servers=seven)
        sleep(SETTLE)


def everything_killed(record, folder):
    with loaded(record, folder) as (library, _):
        for turn in range(4):
            order = shuffled()
            library.kill(**library.everyone)
            sleep(1)
            library.start(servers=order[6:], relays=[0], librarians=[0])
            sleep(SETTLE + 1 if turn % 2 else 2)
            library.start(servers=order[:6])
            sleep(1)


def old_servers(record, folder):
    """14 servers return with old disks while 6 others are down; then the register is restored from a backup."""
    with loaded(record, folder) as (library, load):
        order = shuffled()
        library.back_up(servers=order[:14], librarians=[0])
        sleep(4)
        library.kill(servers=order[34:])
        sleep(4)
        library.roll_back(servers=order[:14])
        library.start(servers=order[:14] + order[34:])
        sleep(SETTLE)
        library.roll_back(librarians=[0])
        with library.fault("spoil", {"librarians": [0]}):
            library.start(wait=False, librarians=[0])
        sleep(5)
        line = record.call(load.rooms[0], "put", "testing/audit/on-an-old-register", os.urandom(99))
        record.claim("writes stop on an old register", line["outcome"] != "ok", line)
        with library.fault("mend", {"librarians": [0]}) as (node,):
            ran = subprocess.run([PROGRAM, "recover-register", node["command"][-1]], capture_output=True, text=True)
        record.claim("`recover-register` works", ran.returncode == 0, ran.stderr)


def overload(record, folder):
    """600 readers who never rest, on a library that is confined to one processor."""
    with loaded(record, folder) as (library, load):
        def confine(processors):
            for node in library.nodes.values():
                for thread in os.listdir(f"/proc/{node['process'].pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), processors)

        everywhere, enough = os.sched_getaffinity(0), threading.Event()
        with library.fault("overload", {}):
            confine({random.choice(list(everywhere))})
        for i in range(600):
            load.repeat(load.read, load.rooms[i % 3], 0.1, until=enough)
        sleep(12)
        with library.fault("calm", {}):
            enough.set()
            confine(everywhere)
        sleep(SETTLE)


def whole_library_rolled_back(record, folder, unseen_writes=0):
    """Every disk goes back in time. Only a device that saw the newer snapshot can know, and it must never go along."""
    library = Library(record, folder)
    veteran, other = (Command(name, library.profile, folder) for name in ("veteran", "other"))
    stateful = {"servers": range(40), "librarians": [0]}
    record.call(veteran, "put", "ruling", b"first")
    library.back_up(**stateful)
    for i in range(3):
        record.call(veteran, "put", "ruling", b"newer %d" % i)
    record.call(veteran, "get", "ruling")
    with library.fault("spoil", {"servers": range(40)}):
        library.kill(relays=[0])
        library.roll_back(**stateful)
    library.start(**library.everyone)
    for i in range(unseen_writes):  # a second history, whose snapshots do not belong in the record
        record.claim("the restored library takes writes", other.call("put", f"fork-{i}", b"fork")["outcome"] == "ok")
    for veteran.direct in False, True, False:
        record.call(veteran, "get", "ruling")
    library.kill(relays=[0])
    library.wipe(**stateful)
    library.start(wait=False, **library.everyone)
    sleep(5)
    newcomer = Command("newcomer", library.profile, folder, forgetful=True)
    record.call(newcomer, "get", "ruling")
    record.call(newcomer, "put", "ruling", b"into a wiped library")
    record.call(newcomer, "get", "doc-000001")


def fork_as_long(record, folder):
    whole_library_rolled_back(record, folder, unseen_writes=3)


def fork_longer(record, folder):
    whole_library_rolled_back(record, folder, unseen_writes=6)
