"""Decodes the servers' disks by docs/protocol.md, and opens what is sealed there with an admin's keys."""

import base64
import contextlib
import functools
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3
from cryptography.exceptions import InvalidTag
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


def value_at(by_point: dict[int, bytes], at: int) -> bytes:
    points, terms = sorted(by_point)[:SEATS], []
    for point in points:
        weight = 1
        for other in set(points) - {point}:
            weight = TIMES[weight][over(at ^ other, point ^ other)]
        terms.append(by_point[point].translate(TIMES[weight]))
    return add(*terms)


def seats_of(by_point: dict[int, bytes], is_volume: bool) -> list[bytes]:
    values = [value_at(by_point, at) for at in range(SEATS)]
    width = len(values[0]) // LANES
    step = width if is_volume else 64
    dealt = [(lane, lane * width + column) for column in range(0, width, step) for lane in range(LANES)]
    return [b"".join(values[(seat + lane) % SEATS][at : at + step] for lane, at in dealt) for seat in range(SEATS)]


def decoded(folders: list[Path], pattern: str = "[pv]*e-*") -> Iterator[tuple[str, list[bytes]]]:
    """The file name and the seats of every stripe and volume of which 24 servers have a piece."""
    pieces: dict[str, dict[int, bytes]] = defaultdict(dict)
    for share, folder in enumerate(folders):
        for file in folder.glob(pattern):
            with contextlib.suppress(OSError, ValueError):  # it is being written or removed
                pieces[file.name][SEATS + share] = data_of(file.read_bytes())
    for name, by_point in pieces.items():
        if len(by_point) >= SEATS:
            yield name, seats_of(by_point, name.startswith("volume"))


def derive(key: bytes, label: bytes, context: bytes) -> bytes:
    return bytes(blake3(len(label).to_bytes(4, "little") + label + context, key=key).digest())


class Keyring:
    """An admin's, in a library whose keys have never changed."""

    def __init__(self, profile: Path) -> None:
        fields, self.leaves = Fields(base64.b64decode(tomllib.loads(profile.read_text())["keys"] + "==")), {}
        self.naming, _edition = {}, fields.uint()
        for _ in range(fields.uint()):
            collection, _title = fields.uint(), fields.take(fields.uint())
            self.naming[collection] = fields.take(32)
            assert fields.take(3) == b"\0\0\1", "the keys have changed"
            self.leaves[collection] = fields.take(32)

    def open(self, collection: int, purpose: bytes, context: bytes, sealed: bytes) -> bytes:
        key = derive(derive(self.leaves[collection], purpose, context), b"cipher", b"")
        return bytes(ChaCha20Poly1305(key).decrypt(sealed[4:16], sealed[16:], b""))

    def contents(self, name: str, seats: list[bytes]) -> Iterator[bytes]:
        """A stripe of a wide row has neither items nor records, and gives nothing."""
        for opening in [self.items(seats)] if name.startswith("volume") else map(self.records, seats):
            with contextlib.suppress(InvalidTag, ValueError, OverflowError):
                yield from opening

    def items(self, seats: list[bytes]) -> Iterator[bytes]:
        volume = Fields(b"".join(seats))
        for _ in range(volume.uint()):
            item = self.open(STAFF, b"archive", volume.uint().to_bytes(8, "little"), volume.take(volume.uint()))
            yield item
            with contextlib.suppress(InvalidTag, ValueError):  # it is a page of the log
                version = Fields(item)
                name, _details = version.take(version.uint()), version.take(version.uint())
                _length, _is_text, stored = version.uint(), version.take(1), version.take(version.uint())
                yield self.open(EVERYBODY, b"record", derive(self.naming[EVERYBODY], b"tag", name), stored)

    def records(self, seat: bytes) -> Iterator[bytes]:
        rest = seat[PATH_BYTES:]
        while rest := rest.lstrip(b"\0"):
            end = 36 + int.from_bytes(rest[:4]) % 2**31
            yield self.open(EVERYBODY, b"record", rest[4:36], rest[36:end])
            rest = rest[end:]
