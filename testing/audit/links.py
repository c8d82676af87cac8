#!/usr/bin/env python3
"""What can stand between a device and the relays: a long line, and a front that lies."""
import asyncio
import http.client
import http.server
import subprocess
import sys
import threading
from collections import Counter

from library import nft

ROUND_TRIP = 0.3  # seconds, on the long line
DISTANT, DECEIVED = 31000, 31001  # the groups of the devices that are behind each
SHIFT = 1000  # from a node's port to that of what stands before it
PIN, RETRIEVE, GET_NEWS, PREPARE = 12, 13, 18, 19


def port_of(address):
    return int(address.rsplit(":")[-1])


def divert(group, ports):
    rules = "".join(f"add rule ip links out meta skgid {group} tcp dport {port} redirect to {port + SHIFT}\n" for port in ports)
    nft("add table ip links\nadd chain ip links out { type nat hook output priority -100; }\n" + rules)


def long_line(nodes, group=DISTANT):
    ports = [port_of(node[key]) for node in nodes for key in ("address", "front") if node.get(key)]
    subprocess.Popen([sys.executable, __file__, *map(str, ports)], stdout=subprocess.PIPE).stdout.readline()
    divert(group, ports)


async def delay(ports):
    clock = asyncio.get_running_loop().time

    async def carry(source, sink):
        on_the_way = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await on_the_way.get()
                await asyncio.sleep(due - clock())
                if not data or sink.is_closing():
                    return sink.close()
                sink.write(data)

        delivery, data = asyncio.create_task(deliver()), True
        while data:
            try:
                data = await source.read(1 << 20)
            except OSError:
                data = b""
            on_the_way.put_nowait((clock() + ROUND_TRIP / 2, data))
        await delivery

    async def connect(source, sink):
        try:
            back, onward = await asyncio.open_connection("127.0.0.1", sink.get_extra_info("sockname")[1] - SHIFT)
        except OSError:
            return sink.close()
        await asyncio.gather(carry(source, onward), carry(back, sink))

    servers = [await asyncio.start_server(connect, "127.0.0.1", port + SHIFT) for port in ports]
    print("listening", flush=True)
    await servers[0].serve_forever()


class Fields:
    """Reads the encoding of docs/protocol.md."""

    def __init__(self, data) -> None:
        self.data, self.at = data, 0

    def take(self, count) -> bytes:
        self.at += count
        return self.data[self.at - count:self.at]

    def uint(self) -> int:
        number, shift = 0, 0
        while True:
            (byte,) = self.take(1)
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number

    def bytes(self):
        return self.take(self.uint())

    def head(self):
        """Returns the snapshot's number, and the whole head as it was encoded."""
        start, number = self.at, self.uint()
        self.take(32), self.uint(), self.take(32 + 64)
        return number, self.data[start:self.at]


class LyingFront:
    """Stands before a relay's front, for one TypeScript reader. It notes each `Retrieve`, and tells the lies that are in `lies`:

    no news   says that the head of the reader's last `Retrieve` is the newest
    lose      says that it keeps prepared queries, and drops them
    old pin   answers `Pin` with its reply to an earlier one"""

    def __init__(self, node):
        self.port, self.lies, self.told = port_of(node["front"]), set(), Counter()
        self.head, self.newest, self.pin, self.retrieves = (0, None), 0, None, []
        front = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

            def do_POST(self):
                status, reply = front.serve(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))))
                self.send_response(status)
                self.send_header("Content-Length", str(len(reply)))
                self.end_headers()
                self.wfile.write(reply)

            do_GET = do_POST

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *details):
                if not isinstance(sys.exception(), OSError):  # readers hang up on the calls that they cancel
                    super().handle_error(*details)

        threading.Thread(target=Server(("127.0.0.1", self.port + SHIFT), Handler).serve_forever, daemon=True).start()
        divert(DECEIVED, [self.port])

    def forward(self, method, path, body):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        try:
            connection.request(method, path, body or None)
            reply = connection.getresponse()
            return reply.status, reply.read()
        finally:
            connection.close()

    def lie(self, which, reply):
        self.told[which] += 1
        return 200, b"\1" + len(reply).to_bytes(4, "little") + reply

    def note(self, request):
        number, head = request.head()
        self.head = max(self.head, (number, head), key=lambda pair: pair[0])
        queries = request.take(16) if request.uint() else tuple(request.bytes() for _ in range(request.uint()))
        self.retrieves.append({"behind": number < self.newest, "queries": queries, "aim": request.bytes()})

    def serve(self, method, path, body):
        request = Fields(body[int.from_bytes(body[:4], "little") + 8:])
        kind = request.uint() if method == "POST" else None
        if kind == RETRIEVE:
            self.note(request)
        if kind == PREPARE and "lose" in self.lies:
            return self.lie("lose", b"\0")
        if kind == PIN and "old pin" in self.lies and self.pin:
            return self.lie("old pin", self.pin)
        status, response = self.forward(method, path, body)
        reply = response.lstrip(b"\0")
        if status == 200 and kind == PIN and reply[0] == 1:
            self.pin = reply[5:]
        if status == 200 and kind == GET_NEWS and reply[0] == 1:
            news = Fields(reply[5:])
            self.newest = max(self.newest, news.head()[0])
            for _ in range(news.uint()):
                news.bytes()
            roster, is_parked = reply[5 + news.at:-1], b"\1" if "lose" in self.lies else reply[-1:]
            if "no news" in self.lies and self.head[1]:
                return self.lie("no news", self.head[1] + b"\0" + roster + is_parked)
            response = response[:-1] + is_parked
        return status, response


if __name__ == "__main__":
    asyncio.run(delay([int(port) for port in sys.argv[1:]]))
