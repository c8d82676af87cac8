"""How the hosts of a benchmark wait for one another, and compare their clocks.

Every host has the same steps on its own command line. It tells the keeper which one it has finished, and hears back when
all have. Only names of hosts and steps, and times, ever pass between them.
"""

import collections
import contextlib
import json
import socket
import sys
import threading
import time

PORT = 7399


class Keeper:
    """Answers the hosts, from threads of one of them."""

    def __init__(self, hosts: set[str], patience_s: float) -> None:
        self.hosts, self.patience_s = hosts, patience_s
        self.arrived: dict[str, set[str]] = collections.defaultdict(set)
        self.moments: dict[str, float] = {}
        self.gone: list[str] = []
        self.changed = threading.Condition()
        listener, teller = socket.create_server(("", PORT), backlog=len(hosts)), socket.socket(type=socket.SOCK_DGRAM)
        teller.bind(("", PORT))
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()
        threading.Thread(target=self.tell_time, args=[teller], daemon=True).start()

    def accept(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self.attend, args=[listener.accept()[0]], daemon=True).start()

    def attend(self, connection: socket.socket) -> None:
        host = ""
        with contextlib.suppress(OSError), connection, connection.makefile(errors="replace") as lines:
            if (host := lines.readline().strip()) in self.hosts:
                for step in lines:
                    connection.sendall(json.dumps(self.wait(host, step.strip())).encode() + b"\n")
        with self.changed:
            self.gone += {host} & self.hosts
            self.changed.notify_all()

    def wait(self, host: str, step: str) -> float | str:
        """When the last host finished the step, or why one never will."""
        with self.changed:
            self.arrived[step].add(host)
            if self.arrived[step] == self.hosts:
                self.moments[step] = time.time()
                self.changed.notify_all()
            self.changed.wait_for(lambda: step in self.moments or self.gone, self.patience_s)
            if step in self.moments:
                return self.moments[step]
            missing = sorted(self.hosts - self.arrived[step])
            return (
                f"{self.gone[0]} gave up first, and no word came from {len(missing)}: {' '.join(missing[:6])}"
                if self.gone
                else f"no word came in time from {len(missing)}: {' '.join(missing[:6])}"
            )

    def tell_time(self, teller: socket.socket) -> None:
        while True:
            asker = teller.recvfrom(1)[1]
            teller.sendto(repr(time.time()).encode(), asker)

    def see_off(self) -> None:
        with self.changed:
            self.changed.wait_for(lambda: set(self.gone) == self.hosts, 10)


class Meeting:
    """One host's connection to the keeper. A host that leaves early ends the others' waiting."""

    def __init__(self, host: str, hosts: set[str], keeper: str, patience_s: float) -> None:
        self.address, deadline = (socket.gethostbyname(keeper), PORT), time.monotonic() + patience_s
        self.keeper = Keeper(hosts, patience_s) if host == keeper else None
        while True:
            try:
                self.connection = socket.create_connection(self.address, timeout=2)
                break
            except OSError as error:
                if time.monotonic() > deadline:
                    sys.exit(f"{keeper} does not answer: {error}")
                time.sleep(0.2)
        self.connection.settimeout(2 * patience_s)
        self.connection.sendall(f"{host}\n".encode())
        self.replies = self.connection.makefile()

    def after(self, step: str) -> float:
        """Waits until every host has finished this step, and returns that moment by the keeper's clock."""
        try:
            self.connection.sendall(f"{step}\n".encode())
            reply = json.loads(self.replies.readline())
        except (OSError, ValueError):
            reply = "the keeper is gone"
        if isinstance(reply, str):
            sys.exit(f"waiting for {step!r}: {reply}")
        return float(reply)

    def compare_clocks(self) -> tuple[float, float]:
        """The shortest round trip to the keeper, and how far this clock is ahead of that one, in milliseconds."""
        readings = []
        for _ in range(20):
            with socket.socket(type=socket.SOCK_DGRAM) as asker, contextlib.suppress(OSError):
                asker.settimeout(0.5)
                asked = time.time()
                asker.sendto(b"?", self.address)
                theirs, answered = float(asker.recv(64)), time.time()
                readings.append((answered - asked, (asked + answered) / 2 - theirs))
        if not readings:
            sys.exit("the keeper does not tell the time")
        round_trip, ahead = min(readings)
        return round(round_trip * 1e3, 2), round(ahead * 1e3, 2)

    def close(self) -> None:
        self.replies.close()
        self.connection.close()
        if self.keeper:
            self.keeper.see_off()
