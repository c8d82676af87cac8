"""Scenarios in which one relay of three is in trouble. That excuses nothing: every read must complete."""
import contextlib
import signal
import threading
from collections import Counter
from time import sleep

from faults import loaded, shuffled
from library import GROUPS
from record import Room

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


def full_relay(record, folder):
    """A reader who can reach one relay alone asks far more of it than it can do, while it is short of processor."""
    with loaded(record, folder, options=THREE) as (library, load):
        for relay, node in enumerate(library.pick(relays=range(3)) * GROUPS):
            heard, enough = Counter(), threading.Event()
            with library.dropping([f"out meta skgid 30000 tcp dport 7000-7999 tcp dport != {node['port']}"]):
                rooms = [Room(f"glutton-{relay}-{i}", library.profile, folder, group=30000) for i in range(6)]

                def gorge(room):
                    heard.update(one.get("message", "") for one in room.several(["doc-000001"] * 16))

                with slow(library, relay, rest=0.2):
                    known = len(load.threads)
                    for room in rooms * 8:
                        load.repeat(gorge, room, 0.1, until=enough)
                    sleep(8)
                    enough.set()
                for thread in load.threads[known:]:
                    thread.join()
                for room in rooms:
                    room.close()
            record.claim("the relay was full", any("overloaded" in message for message in heard), heard.most_common(4))
