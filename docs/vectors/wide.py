"""Long documents in wide rows, and the ranges of a long retrieval, as docs/protocol.md has them."""

import hmac
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from primitives import blake3, chosen, keystream, le32, listed, option, sha256, string, uint
from scheme import ceiling, combine, cut, round_up, xor
from sealing import tag


@dataclass
class Lodger:
    name: str
    stored: bytes
    ranges: list[bytes]
    seat: bytes = b""

    def key(self) -> int:
        return int.from_bytes(tag(self.name)[:8], "little") | 1

    def digest(self) -> bytes:
        return sha256(b"".join(map(blake3, self.ranges)))

    def stub(self) -> bytes:
        return le32(len(self.stored)) + self.digest()


class WideRow:
    def __init__(self, scheme: Any, lodgers: list[Lodger], added: int, nth: int) -> None:
        self.lodgers, self.id = lodgers, uint(added, nth)
        self.short_id = (added << 20) + nth + 1
        self.slots, self.is_shared = max(len(one.ranges) for one in lodgers), len(lodgers) > 1
        shared = [[b"".join(one.ranges[at : at + 1]) for one in lodgers] for at in range(self.slots)]
        width = round_up(ceiling(scheme.slot_bytes, scheme.lanes), 64)
        self.stripes = []
        for ranges in shared if self.is_shared else cut(lodgers[0].ranges, scheme.seats):
            seats = [seat.ljust(width * scheme.lanes, b"\0") for seat in ranges + [b""] * (scheme.seats - len(ranges))]
            self.stripes.append([scheme.piece(seats, share) for share in range(scheme.servers)])

    def encode(self) -> bytes:
        """A reader does nothing with the roots, so they are of nothing that exists."""
        lodgers = listed(
            uint(one.key(), len(one.stored), len(one.ranges)) + one.digest() + one.seat for one in self.lodgers
        )
        return lodgers + listed(sha256(self.id + uint(at)) for at in range(len(self.stripes))) + option(None)

    def indexed(self) -> bytes:
        return (
            self.id
            + uint(self.slots, len(self.lodgers))
            + listed(one.key().to_bytes(8, "little") for one in self.lodgers)
        )


def fetch_ranges(
    scheme: Any, library: Any, label: str, name: str, slots: int, steps: list[list[int]]
) -> dict[str, object]:
    """One set of queries, and the replies to each range."""
    shared, own = (
        [row for row in library.wide if row.is_shared == kind and row.slots <= slots] for kind in (True, False)
    )
    counts, places = (len(shared), len(own)), []
    for rows in (shared, own):
        found = (
            (at, seat, one) for at, row in enumerate(rows) for seat, one in enumerate(row.lodgers) if one.name == name
        )
        places.append(next(found, (len(rows), 0, None)))
    (shared_row, seat, sharer), (own_row, _, owner) = places
    targets = [(shared_row * scheme.seats + seat, counts[0] + 1)]
    targets += [(own_row * scheme.seats + first, counts[1] + 1) for first in range(0, scheme.seats, scheme.lanes)]

    runs = scheme.seats + scheme.lanes * (scheme.axes * scheme.colluders + scheme.axes - 1)
    noises = [chosen(f"{label} noise {at}", runs * scheme.side(rows)) for at, (_, rows) in enumerate(targets)]
    aims = [scheme.aim(slot, rows, noise) for (slot, rows), noise in zip(targets, noises, strict=True)]
    seeds = [chosen(f"{label} seed {share}", 16) for share in range(scheme.servers)]
    queries = [
        [
            scheme.finish(rows, scheme.prepare(rows, noise, share), aim, share)
            for (_, rows), noise, aim in zip(targets, noises, aims, strict=True)
        ]
        for share in range(scheme.servers)
    ]

    def total(number: int, share: int, width: int) -> bytes:
        nothing = [b""] * scheme.lanes
        of_shared = [row.stripes[number][share] if number < row.slots else nothing for row in shared]
        of_own = [row.stripes[number // scheme.seats][share] if number < row.slots else nothing for row in own]
        by_point = cut(b"".join(queries[share][1:]), scheme.axes * scheme.side(counts[1] + 1))
        turned = b"".join(by_point[(number + lane) % scheme.seats] for lane in range(scheme.lanes))
        return combine([1, 1], [scheme.sum(queries[share][0], of_shared, width), scheme.sum(turned, of_own, width)])

    def reply(number: int) -> bytes:
        span = uint(2, (slots.bit_length() - 1) // 2, *counts, number) + uint(0)  # And the usual axes.
        aimed = sha256(library.id() + span + b"".join(aims))

        def nonce(share: int, width: int) -> bytes:
            return chosen(f"{label} nonce {number} {share} {width}", 12)

        def mask(share: int, width: int) -> bytes:
            return keystream(
                hmac.digest(seeds[share], aimed, "sha256"), width, nonce(share, width), scheme.answer_bytes
            )

        def each(of: Callable[[int, int], bytes]) -> list[list[bytes]]:
            return [
                [of(share, width) for share in step] for step, width in zip(steps, scheme.widths(steps), strict=True)
            ]

        plain = scheme.fold(steps, each(lambda share, width: total(number, share, width)))
        expected = b"".join(lodger.ranges[number : number + 1]) if (lodger := sharer or owner) else b""
        assert scheme.collect(scheme.unfold(steps, plain, number if owner else seat)) == expected.ljust(
            scheme.padded_bytes, b"\0"
        )
        whose = (
            listed(uint(share) + one for share, one in zip(*pair, strict=True))
            for pair in zip(steps, each(nonce), strict=True)
        )
        return listed(whose) + string(xor(plain, scheme.fold(steps, each(mask))))

    return {
        "rows": counts,
        "noises": noises,
        "mask_seeds": seeds,
        "aim": b"".join(aims),
        "replies": list(map(reply, range(slots))),
    }
