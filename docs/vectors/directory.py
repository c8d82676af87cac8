"""The directory, as docs/catalog-formats.md lays it out: its buckets, how they split, and its root."""

from dataclasses import astuple, dataclass

from primitives import listed, sha256, string, uint
from scheme import Scheme, ceiling, round_up

HEIGHT = 18
LARGE_FROM = 600_000


@dataclass
class Bucket:
    lowest: int
    highest: int
    facts: dict[tuple[int, int], int]

    def encode(self) -> bytes:
        entries = (
            key.to_bytes(8, "little") + (kind << 30 | value).to_bytes(4, "little")
            for (key, kind), value in sorted(self.facts.items())
        )
        return self.lowest.to_bytes(8, "little") + self.highest.to_bytes(8, "little") + b"".join(entries)


class Directory:
    def __init__(self, scheme: Scheme) -> None:
        self.scheme, self.buckets = scheme, [Bucket(0, 2**64 - 1, {})]
        self.bucket_bytes = scheme.lanes * round_up(
            ceiling(min(max(scheme.slot_bytes // 32, 256), 8192), scheme.lanes), 64
        )

    def hold(self, facts: dict[tuple[int, int], int]) -> None:
        """Moves on to a snapshot with these facts, by key and kind."""
        most = (self.bucket_bytes - 16) // 12
        for bucket in list(self.buckets):
            bucket.facts = {at: value for at, value in facts.items() if bucket.lowest <= at[0] <= bucket.highest}
            for left in range(ceiling(len(bucket.facts), most * 3 // 4) if len(bucket.facts) > most else 1, 1, -1):
                keys = sorted(key for key, _ in bucket.facts)
                above = keys[len(keys) // left]
                zeros = (above ^ max(key for key in keys if key < above)).bit_length() - 1
                upper = Bucket(above >> zeros << zeros, bucket.highest, {})
                upper.facts = {at: bucket.facts.pop(at) for at in list(bucket.facts) if at[0] >= above}
                bucket.highest, bucket = upper.lowest - 1, upper
                self.buckets.append(upper)

    def root(self) -> bytes:
        leaves, seats = (
            [sha256(bucket.encode().ljust(self.bucket_bytes, b"\0")) for bucket in self.buckets],
            self.scheme.seats,
        )
        level = [
            sha256(b"".join(leaves[at : at + seats]).ljust(32 * seats, b"\0")) for at in range(0, len(leaves), seats)
        ]
        for _ in range(HEIGHT):
            level = [sha256(b"".join(level[at : at + 2]).ljust(64, b"\0")) for at in range(0, len(level), 2)]
        return level[0]

    def fences(self, first: int) -> bytes:
        return listed(uint(int(f"{bucket.lowest:064b}"[::-1], 2)) for bucket in self.buckets[first:])

    def guide(self) -> bytes:
        return self.root() + self.fences(0) + uint(0, self.scheme.seats, self.scheme.block_width)

    def changes(self, facts: dict[tuple[int, int], int]) -> bytes:
        """What the manifest of a commit says that leads to these facts."""
        before = len(self.buckets)
        self.hold(facts)
        return self.root() + uint(ceiling(len(self.buckets), self.scheme.seats)) + self.fences(before)

    def section(self) -> bytes:
        names = sum(kind == 1 for bucket in self.buckets for _, kind in bucket.facts)
        return uint(*astuple(self.scheme), LARGE_FROM, names, 0) + listed(
            string(bucket.encode()) for bucket in self.buckets
        )
