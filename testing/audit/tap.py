"""Poses as relays and servers towards one device, with their keys, and so sees in the clear all that they would.

Python's own TLS has no raw public keys, so this has as much of TLS 1.3 as docs/protocol.md uses. It verifies nothing."""
import contextlib
import hashlib
import hmac
import http.client
import http.server
import os
import socket
import struct
import threading
import tomllib
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from library import nft
from links import port_of
from record import now

ALPN, KEY_SHARE = 16, 51
RAW_KEYS = {19: b"\2", 20: b"\2"}
P_384, ED25519, CIPHER, TLS_1_3 = b"\0\x18", b"\x08\x07", b"\x13\x01", b"\3\4"
HELLO, CALL, CANCEL, REPLY, REFUSAL, BEGIN, PART = 0, 1, 2, 3, 4, 6, 7  # kinds of frame
REFUSED_AT_A_FRONT = 2
BUSY = b"\5"


def mac(key, data):
    return hmac.digest(key, data, "sha256")


def sized(width, data):
    return len(data).to_bytes(width, "big") + data


def expand(secret, label, context=b"", length=32):
    return mac(secret, length.to_bytes(2, "big") + sized(1, b"tls13 " + label) + sized(1, context) + b"\1")[:length]


def joined(extensions):
    return sized(2, b"".join(kind.to_bytes(2, "big") + sized(2, body) for kind, body in extensions.items()))


def split(extensions):
    found = {}
    while extensions:
        kind, length = struct.unpack(">HH", extensions[:4])
        found[kind], extensions = extensions[4:4 + length], extensions[4 + length:]
    return found


def in_background(act, *arguments):
    threading.Thread(target=act, args=arguments, daemon=True).start()


class Tls:
    """One end of a connection. `side` is b"c" for the caller and b"s" for the node."""

    def __init__(self, connection, side, key):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket, self.file, self.side, self.key = connection, connection.makefile("rb"), side, Ed25519PrivateKey.from_private_bytes(key)
        self.ephemeral, self.transcript, self.plain, self.ciphers, self.lock = ec.generate_private_key(ec.SECP384R1()), hashlib.sha256(), bytearray(), {}, threading.Lock()
        self.share = P_384 + sized(2, self.ephemeral.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint))

    def next_nonce(self, is_own):
        cipher, iv, count = self.ciphers[is_own]
        self.ciphers[is_own] = cipher, iv, count + 1
        return cipher, (iv ^ count).to_bytes(12, "big")

    def send(self, data, kind=b"\x17"):
        with self.lock:
            if not self.ciphers:
                return self.socket.sendall(kind + b"\3\3" + sized(2, data))
            for part in (data[at:at + 16384] + kind for at in range(0, len(data), 16384)):
                header, (cipher, nonce) = b"\x17\3\3" + (len(part) + 16).to_bytes(2, "big"), self.next_nonce(True)
                self.socket.sendall(header + cipher.encrypt(nonce, part, header))

    def read(self, count):
        while len(self.plain) < count:
            header = self.file.read(5)
            body = self.file.read(int.from_bytes(header[3:], "big"))
            if len(header) < 5 or len(body) < int.from_bytes(header[3:], "big"):
                raise ConnectionError
            if header[0] == 0x17:
                cipher, nonce = self.next_nonce(False)
                body = cipher.decrypt(nonce, body, header).rstrip(b"\0")
                header, body = body[-1:], body[:-1]
            if header[0] == 0x15:  # an alert
                raise ConnectionError
            self.plain += body * (header[0] != 0x14)
        data, self.plain = bytes(self.plain[:count]), self.plain[count:]
        return data

    def say(self, kind, body):
        self.transcript.update(message := bytes([kind]) + sized(3, body))
        self.send(message, b"\x16")

    def hear(self):
        header = self.read(4)
        self.transcript.update(header + (body := self.read(int.from_bytes(header[1:], "big"))))
        return body

    def advance(self, material, stage, transcript):
        self.secret = mac(expand(self.secret, b"derived", hashlib.sha256().digest()), material)
        self.traffic = {side == self.side: expand(self.secret, side + stage, transcript) for side in (b"c", b"s")}
        self.ciphers = {is_own: (AESGCM(expand(secret, b"key", length=16)), int.from_bytes(expand(secret, b"iv", length=12), "big"), 0)
                        for is_own, secret in self.traffic.items()}

    def agree(self, share):
        self.secret = mac(bytes(32), bytes(32))
        agreed = self.ephemeral.exchange(ec.ECDH(), ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP384R1(), share))
        self.advance(agreed, b" hs traffic", self.transcript.digest())

    def prove(self, role):
        self.say(11, b"\0" + sized(3, sized(3, self.key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)) + b"\0\0"))
        self.say(15, ED25519 + sized(2, self.key.sign(b" " * 64 + b"TLS 1.3, %s CertificateVerify\0" % role + self.transcript.digest())))
        self.say(20, mac(expand(self.traffic[True], b"finished"), self.transcript.digest()))

    def accept(self):
        """Returns the wire version that it chose, which is the caller's newest."""
        hello = self.hear()
        session = hello[34:35 + hello[34]]
        at = 34 + len(session)
        at += 2 + int.from_bytes(hello[at:at + 2], "big")
        offered = split(hello[at + 1 + hello[at] + 2:])
        version = offered[ALPN][3:3 + offered[ALPN][2]]
        self.say(2, b"\3\3" + os.urandom(32) + session + CIPHER + b"\0" + joined({43: TLS_1_3, KEY_SHARE: self.share}))
        self.agree(split(offered[KEY_SHARE][2:])[P_384[1]])
        self.say(8, joined({ALPN: sized(2, sized(1, version)), **RAW_KEYS}))
        self.say(13, b"\0" + joined({13: sized(2, ED25519)}))
        self.prove(b"server")
        transcript = self.transcript.digest()
        for _ in range(3):
            self.hear()
        self.advance(bytes(32), b" ap traffic", transcript)
        return version

    def connect(self, version):
        extensions = {43: sized(1, TLS_1_3), 10: sized(2, P_384), 13: sized(2, ED25519), KEY_SHARE: sized(2, self.share),
                      ALPN: sized(2, sized(1, version)), **{kind: sized(1, body) for kind, body in RAW_KEYS.items()}}
        self.say(1, b"\3\3" + os.urandom(32) + b"\0" + sized(2, CIPHER) + b"\1\0" + joined(extensions))
        self.agree(split(self.hear()[40:])[KEY_SHARE][4:])
        for _ in range(5):
            self.hear()
        transcript = self.transcript.digest()
        self.prove(b"client")
        self.advance(bytes(32), b" ap traffic", transcript)

    def frames(self, in_parts=CALL):
        """A message that comes in parts is given once it is whole, as a frame of the kind `in_parts`."""
        begun = {}
        with contextlib.suppress(OSError):
            while True:
                kind, call, length = struct.unpack("<BQI", self.read(13))
                if kind == BEGIN:
                    begun[call] = length, bytearray()
                elif kind != PART:
                    yield kind, call, self.read(length)
                else:
                    in_all, body = begun[call]
                    body += self.read(length)
                    if len(body) == in_all:
                        yield in_parts, call, bytes(begun.pop(call)[1])

    def send_frame(self, kind, call, body):
        with contextlib.suppress(OSError):
            self.send(struct.pack("<BQI", kind, call, len(body)) + body)

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)


class Tap:
    """Stands before these nodes for the devices of one group. `seen` gets a time, the node, and a request or what else happened.

    `meddle` is asked about each request, and may say "refuse", "spoil" or "stall"."""

    def __init__(self, library, nodes, group, shift):
        self.seen, self.flips, self.meddle = [], 0, lambda request: None
        self.caller = bytes.fromhex(tomllib.loads(library.profile.read_text())["secret_key"])
        ports = []
        for node in nodes:
            in_background(self.listen, node, socket.create_server(("127.0.0.1", node["port"] + shift)))
            ports.append(node["port"])
            if node.get("front"):
                ports.append(port_of(node["front"]))
                self.front(node, ports[-1], shift)
        rules = "".join(f"add rule ip taps out meta skgid {group} tcp dport {port} redirect to {port + shift}\n" for port in ports)
        nft("add table ip taps\nadd chain ip taps out { type nat hook output priority -100; }\n" + rules)

    def note(self, node, what):
        self.seen.append((now(), node, what))

    def spoiled(self, reply):
        """Flips one bit near the end of a sum or a fold, where a short document has only padding."""
        self.flips += 1
        return reply[:-200] + bytes([reply[-200] ^ 1]) + reply[-199:]

    def listen(self, node, listener):
        key = bytes.fromhex(tomllib.loads(Path(node["settings"]).with_name("keys.toml").read_text())["signing"])
        while True:
            in_background(self.carry, node, key, listener.accept()[0])

    def carry(self, node, key, connection):
        self.note(node, "connect")
        with contextlib.suppress(OSError), connection, socket.create_connection(("127.0.0.1", node["port"])) as onward:
            device, real, plans = Tls(connection, b"s", key), Tls(onward, b"c", self.caller), {}
            self.version = device.accept()
            real.connect(self.version)

            def reply():
                for kind, call, body in real.frames(REPLY):
                    plan = plans.pop(call, None) if kind == REPLY else None
                    if plan != "stall":
                        device.send_frame(kind, call, self.spoiled(body) if plan == "spoil" else body)
                device.close()

            in_background(reply)
            for kind, call, body in device.frames():
                if kind == HELLO:
                    self.hello = body
                if kind in (CALL, CANCEL):
                    self.note(node, body if kind == CALL else "cancel")
                plans[call] = self.meddle(body) if kind == CALL else None
                if plans[call] == "refuse":
                    device.send_frame(REFUSAL, call, BUSY)
                else:
                    real.send_frame(kind, call, body)
            real.close()
        self.note(node, "close")

    def front(self, node, port, shift):
        tap = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                request = body[int.from_bytes(body[:4], "little") + 8:]
                tap.note(node, request or "get")
                plan = tap.meddle(request) if request else None
                if plan == "stall":
                    return self.rfile.read(1)  # until the device hangs up
                status, reply = 200, b"\2\1\0\0\0" + BUSY
                if plan != "refuse":
                    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as onward:
                        onward.request(self.command, self.path, body or None)
                        response = onward.getresponse()
                        status, reply = response.status, response.read()
                self.send_response(status)
                self.send_header("Content-Length", str(len(reply)))
                self.end_headers()
                self.wfile.write(tap.spoiled(reply) if plan == "spoil" and status == 200 and reply.lstrip(b"\0")[0] != REFUSED_AT_A_FRONT else reply)

            do_GET = do_POST

            def handle(self):
                with contextlib.suppress(OSError):
                    super().handle()

            def finish(self):
                with contextlib.suppress(OSError):
                    super().finish()

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

        in_background(Server(("127.0.0.1", port + shift), Handler).serve_forever)
