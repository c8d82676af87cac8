"""What lies between two processes: delays, narrow lines, taps and name servers."""

import contextlib
import queue
import random
import socket
import statistics
import struct
import subprocess
import threading
import time

from .programs import must, run
from .scene import PORT, edit, need, wait_for, write

SLOW_GROUP = 4242


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Line:
    """Passes TCP from a port to the one 200 above, unread. Its settings can be changed while it runs.

    `events` has (time, kind, bytes), where the kind is "up", "down" or "close".
    """

    def __init__(self, port):
        self.delay_up = self.delay_down = self.connecting = 0
        self.bytes_a_second, self.is_dark, self.events = None, False, []
        in_background(self._accept, socket.create_server(("127.0.0.1", port)), port + 200)

    @classmethod
    def before(cls, node, key="address"):
        """For one of the addresses of a node that `up` has made, before it starts."""
        port = int(node[key].rpartition(":")[2])
        edit(node["settings"], f'listen = "{node[key]}"', f'listen = "127.0.0.1:{port + 200}"')
        return cls(port)

    def gap_ms(self, awaited, visit):
        """From the last large reply of a visit to the first event of the `awaited` kind after it."""

        def gaps():
            # The reply to an open reader's own call may pass after it has left.
            replies = [at for at, kind, length in self.events if kind == "down" and length > 8000]
            ends = [at for at, kind, _ in self.events if kind == awaited]
            return [min(later) - replied for replied in replies if (later := [at for at in ends if at > replied])]

        def gaps_of_a_visit():
            self.events.clear()
            visit()
            time.sleep(0.05)
            return wait_for(gaps, 5, 0.01)

        return 1000 * wait_for(gaps_of_a_visit, 60)[-1]

    def _accept(self, listener, onward):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", onward))
            except OSError:
                near.close()
                continue
            for source, sink, kind in (near, far, "up"), (far, near, "down"):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_background(self._take, source, under_way := queue.Queue(1 if self.bytes_a_second else 0), kind)
                in_background(self._deliver, under_way, sink)

    def _take(self, source, under_way, kind):
        connected = time.monotonic() + self.connecting
        with contextlib.suppress(OSError):
            while data := source.recv(4096 if self.bytes_a_second else 1 << 20):
                self.events.append((now := time.monotonic(), kind, len(data)))
                under_way.put((max(now, connected) + (self.delay_up if kind == "up" else self.delay_down), data))
        if kind == "up":
            self.events.append((time.monotonic(), "close", 0))
        under_way.put(None)

    def _deliver(self, under_way, sink):
        free = 0
        with contextlib.suppress(OSError):
            for due, data in iter(under_way.get, None):
                if self.bytes_a_second:
                    due = free = max(free, due - 0.05) + len(data) / self.bytes_a_second
                time.sleep(max(0, due - time.monotonic()))
                if self.is_dark:
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def compare(measure, one, other, rounds):
    """Measures both in each round, in an order drawn by lot. Returns how often `one` gave more, and the two medians."""
    values = {one: [], other: []}
    for _ in range(rounds):
        for which in random.sample([one, other], 2):
            values[which].append(measure(which))
    for name, own in values.items():
        print(name, *(f"{value:.1f}" for value in sorted(own)))
    return sum(a > b for a, b in zip(*values.values(), strict=True)), *map(statistics.median, values.values())


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def slow_sending(megabits):
    """Limits all that the processes of SLOW_GROUP send."""
    shell(f"""ip link set lo mtu 9000
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate {megabits}mbit burst 128k quantum 60000
        tc qdisc add dev lo parent 1:1 bfifo limit {megabits * 50000}
        nft add table inet slow
        nft add chain inet slow out '{{ type filter hook output priority 0; }}'
        nft add rule inet slow out meta skgid {SLOW_GROUP} meta priority set 1:1""")


def slow_calls(kilobits, queue_bytes=64_000, loses_connections=False):
    """Limits the calls that SLOW_GROUP makes to nodes, each way, with a real line's packets and queue."""
    if not loses_connections:
        # This queue is the sender's own. Unlike a router's, its drops make Linux give a connection up without a word.
        shell("echo 255 >/proc/sys/net/ipv4/tcp_retries2")
    shell(f"""ip link set lo mtu 1500 gso_max_segs 1
        tc qdisc add dev lo root handle 1: htb
        nft add table ip line
        nft add chain ip line out '{{ type filter hook output priority 10; }}'
        nft add rule ip line out meta skgid {SLOW_GROUP} tcp dport {PORT}-{PORT + 99} ct mark set 1""")
    for way, direction in enumerate(["original", "reply"], 1):
        shell(f"""tc class add dev lo parent 1: classid 1:{way} htb rate {kilobits}kbit
            tc qdisc add dev lo parent 1:{way} bfifo limit {queue_bytes}
            nft add rule ip line out ct mark 1 ct direction {direction} meta priority set 1:{way}""")


def until_sent(more):
    """Waits until the line of `slow_calls` has carried so many more bytes to the nodes."""

    def sent():
        return int(
            run("-s", "class", "show", "dev", "lo", "classid", "1:1", program="tc").out.split("Sent ")[1].split()[0]
        )

    goal = sent() + more
    need(wait_for(lambda: sent() > goal, 60, 0.05), "the upload stopped early")


class Resolvers:
    """Two name servers, with the system's usual time limits. Every name is 127.0.0.1.

    The first one ignores as many questions as `to_lose` says. Each look-up asks two.
    """

    ADDRESSES = ("127.0.0.53", "127.0.0.54")

    def __init__(self):
        self.silent_names, self.silent_servers, self.to_lose = set(), set(), 0
        self.names_lost_by_the_first = set()
        write("resolv.conf", "".join(f"nameserver {address}\n" for address in self.ADDRESSES) + "search .\n")
        must(run("--bind", "resolv.conf", "/etc/resolv.conf", program="mount"))
        for address in self.ADDRESSES:
            port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            port.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE, so that no burst is dropped
            port.bind((address, 53))
            in_background(self._serve, port, address)

    def _serve(self, port, address):
        while True:
            query, asker = port.recvfrom(512)
            end = query.index(0, 12) + 5
            host, is_for_ipv4 = query[13 : 13 + query[12]].decode(), query[end - 3] == 1
            if address == self.ADDRESSES[0] and (self.to_lose or host in self.names_lost_by_the_first):
                self.to_lose = max(0, self.to_lose - 1)
            elif address not in self.silent_servers and host not in self.silent_names:
                record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 300, 4, 127, 0, 0, 1) if is_for_ipv4 else b""
                port.sendto(
                    query[:2] + struct.pack(">5H", 0x8180, 1, is_for_ipv4, 0, 0) + query[12:end] + record, asker
                )
