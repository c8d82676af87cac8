"""Decodes the servers' disks by docs/protocol.md, and opens what is sealed there with an admin's keys."""

import base64
import contextlib
import functools
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from links import Fields

SEATS, LANES, EVERYBODY, STAFF = 24, 6, 0, 9999
PATH_BYTES, LABEL_BYTES = 5 * 32, 40 * 32  # a label has at least that many


def multiply(a: int, b: int) -> int:
    product = 0
    for bit in range(8):
        product ^= a * (b >> bit & 1)
        a = a << 1 ^ 0x11B * (a >> 7)
    return product


TIMES = [bytes(multiply(a, b) for b in range(256)) for a in range(256)]


def over(a: int, b: int) -> int:
    return TIMES[a][TIMES[b].index(1)]


def add(*rows: bytes) -> bytes:
    return functools.reduce(lambda total, row: total ^ int.from_bytes(row), rows, 0).to_bytes(len(rows[0]))


def data_of(piece: bytes) -> bytes:
    """It ends the file, after its length."""
    for at in range(LABEL_BYTES, len(piece)):
        fields = Fields(piece[at:])
        if fields.uint() == len(piece) - at - fields.at:
            return piece[at + fields.at :]
    raise ValueError("no piece")


def seat_of(by_point: dict[int, bytes], seat: int) -> bytes:
    points, terms = sorted(by_point)[:SEATS], []
    for point in points:
        weight = 1
        for other in set(points) - {point}:
            weight = TIMES[weight][over(seat ^ other, point ^ other)]
        terms.append(by_point[point].translate(TIMES[weight]))
    lanes = add(*terms)
    width = len(lanes) // LANES
    return b"".join(lanes[at : at + 64] for column in range(0, width, 64) for at in range(column, len(lanes), width))


def decoded(folders: list[Path], pattern: str = "[pv]*e-*") -> Iterator[tuple[str, list[bytes]]]:
    """The file name and the seats of every stripe and volume of which 24 servers have a piece."""
    pieces: dict[str, dict[int, bytes]] = defaultdict(dict)
    for share, folder in enumerate(folders):
        for file in folder.glob(pattern):
            with contextlib.suppress(OSError, ValueError):  # it is being written or removed
                pieces[file.name][SEATS + share] = data_of(file.read_bytes())
    for name, by_point in pieces.items():
        if len(by_point) >= SEATS:
            yield name, [seat_of(by_point, seat) for seat in range(SEATS)]


def derive(key: bytes, label: bytes, context: bytes) -> bytes:
    return bytes(blake3(len(label).to_bytes(4, "little") + label + context, key=key).digest())


class Keyring:
    """An admin's, in a library whose keys have never changed."""

    def __init__(self, profile: Path) -> None:
        fields, self.leaves = Fields(base64.b64decode(tomllib.loads(profile.read_text())["keys"] + "==")), {}
        fields.uint()
        for _ in range(fields.uint()):
            collection, _title, _naming = fields.uint(), fields.take(fields.uint()), fields.take(32)
            assert fields.take(3) == b"\0\0\1", "the keys have changed"
            self.leaves[collection] = fields.take(32)

    def open(self, collection: int, purpose: bytes, context: bytes, sealed: bytes) -> bytes:
        key = derive(derive(self.leaves[collection], purpose, context), b"cipher", b"")
        return bytes(ChaCha20Poly1305(key).decrypt(sealed[4:16], sealed[16:], b""))

    def items(self, seats: list[bytes]) -> Iterator[bytes]:
        volume = Fields(b"".join(seats))
        for _ in range(volume.uint()):
            yield self.open(STAFF, b"archive", volume.uint().to_bytes(8, "little"), volume.take(volume.uint()))

    def records(self, seat: bytes) -> Iterator[bytes]:
        """A seat of a wide row has none, and fails to open."""
        rest = seat[PATH_BYTES:]
        while rest := rest.lstrip(b"\0"):
            end = 36 + int.from_bytes(rest[:4]) % 2**31
            yield self.open(EVERYBODY, b"record", rest[4:36], rest[36:end])
            rest = rest[end:]
