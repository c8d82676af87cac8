"""Scenarios in which one relay of three is in trouble. That excuses nothing: every read must complete."""
import contextlib
import itertools
import signal
import socket
import threading
from collections import Counter
from collections.abc import Iterator
from time import sleep

from faults import loaded, shuffled
from library import GROUPS
from links import RETRIEVE
from record import Command, Room
from tap import BUSY, CALL, HELLO, REFUSAL, REPLY, Tap, Tls, in_background

THREE = ["--relays", "3"]


@contextlib.contextmanager
def slow(library, relay, rest):
    """The relay runs for 20 ms at a time, so that it never falls silent for long."""
    (node,), enough = library.pick(relays=[relay]), threading.Event()

    def stutter():
        while not enough.wait(0.02):
            node["process"].send_signal(signal.SIGSTOP)
            sleep(rest)
            node["process"].send_signal(signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    with library.fault("spoil", {"relays": [relay]}):
        thread.start()
    yield
    with library.fault("mend", {"relays": [relay]}):
        enough.set()
        thread.join()


def troubled_relay(record, folder):
    """With 6 servers down. Each trouble visits all three relays, since readers stay with the one that they have."""
    with loaded(record, folder, options=THREE) as (library, load):
        load.add_readers_of_several()
        order = shuffled()
        library.kill(servers=order[:6])
        for relay in range(3):
            library.pause(relays=[relay])
            sleep(4)
            library.resume(relays=[relay])
        for relay in range(3):
            with slow(library, relay, rest=0.5):
                sleep(5)
        for relay, node in enumerate(library.pick(relays=range(3))):  # what it sends to readers is held to 2 Mbit/s
            with library.dropping([f"in tcp sport {node['ports']} limit rate over 250 kbytes/second"]):
                sleep(5)
        for relay, lost in enumerate([range(40), order[6:7], order[6:26]]):
            library.sever(lost, relays=[relay])
            sleep(5)
            library.heal("mend", relays=[relay])


@contextlib.contextmanager
def flood(tap: Tap, port: int) -> Iterator[Counter[bytes]]:
    """Sends a relay the last retrieval that the tap saw, 300 times a second, and counts its refusals.

    A real reader gives a slow relay up before that has turned it away. This one never does."""
    request = [what for _, _, what in tap.seen if what[0] == RETRIEVE][-1]
    line, enough = Tls(socket.create_connection(("127.0.0.1", port)), b"c", tap.caller), threading.Event()
    refusals: Counter[bytes] = Counter()

    def send() -> None:
        for call in itertools.count(1):
            if enough.wait(0.003):
                return
            line.send_frame(CALL, call, request)

    def listen() -> None:
        for kind, _, body in line.frames(REPLY):
            refusals[body[:1]] += kind == REFUSAL

    line.connect(tap.version)
    line.send_frame(HELLO, 0, tap.hello)
    in_background(send)
    in_background(listen)
    yield refusals
    enough.set()
    line.close()


def full_relay(record, folder):
    """A reader who can reach one relay alone asks far more of it than it can do, while it is short of processor."""
    with loaded(record, folder, options=THREE) as (library, load):
        tap = Tap(library, library.pick(relays=range(3)), 32000, 1000)
        model = Command("model", library.profile, folder, group=32000)
        for relay, node in enumerate(library.pick(relays=range(3)) * GROUPS):
            heard, enough = Counter(), threading.Event()
            with library.dropping([f"out meta skgid 30000 tcp dport 7000-7999 tcp dport != {node['port']}"]):
                rooms = [Room(f"glutton-{relay}-{i}", library.profile, folder, group=30000) for i in range(6)]

                def gorge(room):
                    heard.update(one.get("message", "") for one in room.several(["doc-000001"] * 16))

                record.call(model, "get", "doc-000001")
                with flood(tap, node["port"]) as refusals, slow(library, relay, rest=0.2):
                    known = len(load.threads)
                    for room in rooms * 8:
                        load.repeat(gorge, room, 0.1, until=enough)
                    sleep(8)
                    enough.set()
                for thread in load.threads[known:]:
                    thread.join()
                for room in rooms:
                    room.close()
            record.claim("the relay was full", refusals[BUSY], (+refusals, heard.most_common(2)))
