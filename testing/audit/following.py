"""Scenarios about readers who stay open: they send their query beside the pin, at a snapshot that may be too old."""
import functools
import glob
import os
import random
import re
import subprocess
import threading
from collections import Counter, defaultdict
from pathlib import Path
from time import sleep

from faults import SETTLE, loaded, shuffled
from library import SETTLING_MS, Library
from links import DECEIVED, DISTANT, ROUND_TRIP, LyingFront, long_line, port_of
from record import SLOT, Command, Room, Script, now, together


class Watch:
    """One more device. It reads what has just been acknowledged, one name at a time, so that no read brings it news for another."""

    def __init__(self, load, device, rest=0.8):
        self.load, self.device, self.lines, self.ended = load, device, [], threading.Event()
        load.repeat(self.write_and_read, device, rest, until=self.ended)
        self.thread = load.threads[-1]

    def write_and_read(self, device):
        record, name = self.load.record, random.choice(self.load.hot)
        record.call(self.load.rooms[0], "put", name, os.urandom(random.randint(16, SLOT)))
        self.lines.append(record.call(device, "get", name, witness=True))

    def end(self):
        self.ended.set()
        self.thread.join()
        self.device.process.kill()

    def quick(self, since=0):
        """Behind the long line, a read that took less than two round trips took one."""
        waits = [line["end"] - line["start"] for line in self.lines if line["outcome"] == "ok" and line["start"] > since]
        return sum(ROUND_TRIP <= wait < 2 * ROUND_TRIP for wait in waits), len(waits)


def end(record, watches):
    together(*(watch.end for watch in watches))
    record.add(figures={f"in one round trip, {watch.device.name}": "%d of %d" % watch.quick() for watch in watches})


def one_round_trip(record, folder):
    """Readers behind a long line, while servers go and the relays restart and so lose the queries that were sent ahead."""
    with loaded(record, folder, options=["--relays", "2"]) as (library, load):
        long_line(library.pick(relays=[0, 1]))
        followers = [Watch(load, Room("room-distant", library.profile, folder, group=DISTANT)),
                     Watch(load, Script("typescript-distant", library.profile, folder, following=True, group=DISTANT))]
        control = Watch(load, Script("typescript-not-following", library.profile, folder, group=DISTANT))
        order = shuffled()
        sleep(12)
        library.kill(servers=order[:3])
        library.pause(servers=order[3:6])
        six_down = now()
        sleep(12)
        for relay in 0, 1:
            library.kill(relays=[relay])
            library.start(relays=[relay])
            sleep(SETTLE)
        restarted = now()
        sleep(20)
        end(record, followers + [control])
        record.claim("a reader that does not follow takes two round trips", control.quick()[1] and not control.quick()[0])
        for watch in followers:
            counts = [watch.quick(since)[0] for since in (0, six_down, restarted)]
            record.claim("a follower takes one round trip if, and only if, writes settle", all(counts) if SETTLING_MS else not any(counts),
                         (watch.device.name, counts))


def lying_front(record, folder):
    """The only relay tells a TypeScript follower that there is no news, loses its queries and replays pins."""
    with loaded(record, folder) as (library, load):
        front = LyingFront(*library.pick(relays=[0]))
        watch = Watch(load, Script("typescript-deceived", library.profile, folder, following=True, group=DECEIVED), rest=0.3)
        for lies in set(), {"no news"}, {"lose"}, {"no news", "lose"}:
            front.lies = lies
            if len(lies) == 2:
                library.kill(servers=shuffled()[:6])
            sleep(14 if lies else 4)
        watch.ended.set()
        watch.thread.join()
        front.lies, outcomes = {"no news", "old pin"}, []
        # Otherwise it would turn from the liar to the librarian, which relays as a last resort.
        with library.dropping([f"out meta skgid {DECEIVED} tcp dport {library.nodes['librarians', 0]['ports']}"]):
            for _ in range(3):  # these may only fail, so they are no part of the record
                record.call(load.rooms[0], "put", load.hot[0], os.urandom(99))
                outcomes.append(watch.device.call("get", load.hot[0], None)["outcome"])
        record.claim("a replayed pin admits nothing", set(outcomes) <= {"refused", "verification"}, outcomes)
        front.lies = set()
        record.call(watch.device, "get", load.hot[0])
        watch.end()
        aims = defaultdict(set)
        for retrieve in front.retrieves:
            aims[retrieve["queries"]].add(retrieve["aim"])
        record.claim("1: a set of queries is aimed once", aims and all(len(own) == 1 for own in aims.values()))
        behind = sum(retrieve["behind"] for retrieve in front.retrieves)
        record.claim("the lies were told, and believed", len(front.told) == 3 and behind or not SETTLING_MS, front.told)
        record.add(figures={"lies": front.told, "queries sent at an old snapshot": f"{behind} of {len(front.retrieves)}"})


def followers_and_fork(record, folder):
    """Every disk goes back in time and a longer history grows, while followers who saw the first stay open and ask for news."""
    library = Library(record, folder)
    writer, other = (Command(name, library.profile, folder) for name in ("writer", "other"))
    followers = [Room("room", library.profile, folder), Script("typescript-following", library.profile, folder, following=True)]
    stateful = {"servers": range(40), "librarians": [0]}
    record.call(writer, "put", "ruling", b"first")
    library.back_up(**stateful)
    for i in range(3):
        record.call(writer, "put", "ruling", b"newer %d" % i)
        for device in followers:
            record.call(device, "get", "ruling")
    with library.fault("spoil", {"servers": range(40)}):
        library.kill(relays=[0])
        library.roll_back(**stateful)
    library.start(**library.everyone)
    for i in range(6):  # the second history's snapshots do not belong in the record
        record.claim("the restored library takes writes", other.call("put", f"fork-{i}", b"fork")["outcome"] == "ok")
    for device in followers * 3:
        sleep(1)
        record.call(device, "get", "ruling")


def never_settled(record, folder):
    """The librarian stops after it has published a write, and before that has settled. The snapshot before it is then still
    admitted when the servers drop it. Each device last read that one, and reads again only after 10 s."""
    library = Library(record, folder)
    writer = Room("writer", library.profile, folder)
    devices = [Command("command", library.profile, folder), Command("command-direct", library.profile, folder, direct=True),
               Room("room", library.profile, folder), Room("room-direct", library.profile, folder, direct=True),
               Script("typescript", library.profile, folder), Script("typescript-following", library.profile, folder, following=True)]
    record.call(writer, "put", "ruling", b"first")
    for device in devices:
        record.call(device, "get", "ruling")
    write = threading.Thread(target=record.call, args=[writer, "put", "ruling", b"second"])
    write.start()
    sleep(0.6)
    library.pause(librarians=[0])
    sleep(10)
    together(*(functools.partial(record.call, device, "get", "ruling") for device in devices))
    library.resume(librarians=[0])
    write.join()


def wall_clock(file, offset):
    """The environment of a program whose wall clock is wrong by what that file says."""
    file.write_text(offset)
    return {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": str(file),
            "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def wrong_clocks(record, folder):
    """Every node's wall clock is wrong and jumps, and so do two followers'. A third's timers run at a quarter of the true rate, so
    it takes news for fresh that is older than a write needs to settle. Only an expired pass is excused."""
    offsets = ["+0", "+7", "-7", "+600", "-600", "+5h", "-5h", "+30d", "-30d"]
    clocks = []

    def clock():
        clocks.append(folder / f"clock-{len(clocks)}")
        return wall_clock(clocks[-1], random.choice(offsets))

    class Mistimed(Library):
        def make(self, *shape):
            nodes = [node | {"environment": clock()} for node in super().make(*shape)]
            note_clocks()
            return nodes

    def note_clocks():
        """A pass lasts a day, so it has expired for a front that is a month ahead, or if it was made a month behind."""
        relay, librarian, device = (file.read_text() for file in (*clocks[40:42], clocks[-1]))
        record.add(at=now(), front_ahead={"get": relay == "+30d", "write": librarian == "+30d"},
                   device_behind="typescript-jumping" if len(clocks) > 43 and device == "-30d" else None)

    slow = folder / "slow_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", slow, Path(__file__).with_name("slow_clock.c")], check=True)
    with loaded(record, folder, kind=Mistimed) as (library, load):
        long_line(library.pick(relays=[0]))
        watches = [Watch(load, device) for device in [
            Room("room-slow", library.profile, folder, group=DISTANT, environment={"LD_PRELOAD": str(slow)}),
            Room("room-jumping", library.profile, folder, group=DISTANT, environment=clock()),
            Script("typescript-jumping", library.profile, folder, following=True, group=DISTANT, environment=clock())]]
        note_clocks()
        for turn in range(8):
            if turn == 4:
                library.kill(servers=shuffled()[:6])
            sleep(6)
            for file in clocks:
                (folder / "next").write_text(random.choice(offsets))
                (folder / "next").rename(file)
            note_clocks()
        end(record, watches)
        days = {day for log in folder.glob("server-*.log") for day in re.findall(r'"timestamp":"([\d-]+)', log.read_text())}
        record.claim("the servers' clocks were wrong", len(days) > 2, days)


SEND = re.compile(r"^([\d.]+) \w+\(\d+<TCP:\[[\d.]+:\d+->[\d.]+:(\d+)\]>.* = (\d+)$", re.M)


def wire_of_followers(record, folder):
    """What a follower of each kind sends to the relay in the 2 s from the start of a read, apart from sizes that it sends when idle."""
    library = Library(record, folder)
    room = Room("room", library.profile, folder)
    devices = [room, Script("typescript-following", library.profile, folder, following=True)]
    for name, length in ("empty", 0), ("full", SLOT):
        record.call(room, "put", name, os.urandom(length))
    (relay,) = library.pick(relays=[0])
    ports = {relay["port"], port_of(relay["front"])}

    def watch(device, condition):
        record.call(device, "get", "full")
        sleep(3)
        trace = folder / f"trace {device.name} {condition}"
        words = ["strace", "-ff", "-ttt", "-yy", "-s0", "-e", "trace=write,writev,sendto,sendmsg", "-o", trace]
        tracer = subprocess.Popen(words + [f"-p{device.process.pid}"], stderr=subprocess.PIPE)
        tracer.stderr.readline()
        sleep(3)
        reads = []
        for target in random.sample(["empty", "full", "missing"] * 10, 30):
            reads.append(record.call(device, "get", target))
            sleep(max(0, reads[-1]["start"] + 2 - now()))
        tracer.terminate()
        tracer.communicate()
        calls = [call for file in folder.glob(f"{trace.name}.*") for call in SEND.findall(file.read_text())]
        sends = [(float(at), int(length)) for at, port, length in calls if int(port) in ports]
        idle, totals = {length for at, length in sends if at < reads[0]["start"]}, Counter()
        for read in reads:
            lengths = [length for at, length in sends if 0 <= at - read["start"] < 2 and length not in idle]
            record.add(condition=f"{condition}, {device.name}", target=read["name"], seen={"sent": sum(lengths), "sends": len(lengths)})
            totals[sum(lengths)] += 1
        record.claim("the trace shows traffic", max(totals), totals)
        record.add(figures={f"bytes sent, {condition}, {device.name}": dict(totals.most_common(3))})

    for condition, down in ("all up", []), ("6 down", shuffled()[:6]):
        library.kill(servers=down)
        together(*(functools.partial(watch, device, condition) for device in devices))
