"""The algebra of docs/protocol.md, written for clarity. It shares no code with the Rust crates, and takes secrets lightly."""

from dataclasses import dataclass
from functools import reduce
from math import isqrt


def _times(a, b):
    return 0 if b == 0 else (a if b & 1 else 0) ^ _times(a << 1 ^ (0x11B if a & 0x80 else 0), b >> 1)


MUL = [bytes(_times(a, b) for b in range(256)) for a in range(256)]
INV = [0] + [MUL[a].index(1) for a in range(1, 256)]


def product(factors):
    return reduce(lambda a, b: MUL[a][b], factors, 1)


def xor(*rows: bytes) -> bytes:
    """The sum of rows of bytes. A short row counts as padded with zeros."""
    total = reduce(lambda total, row: total ^ int.from_bytes(row, "little"), rows, 0)
    return total.to_bytes(max(map(len, rows)), "little")


def combine(weights, rows) -> bytes:
    return xor(*(row.translate(MUL[weight]) for weight, row in zip(weights, rows, strict=True)))


def evaluate(coefficients, x):
    return combine([product([x] * degree) for degree in range(len(coefficients))], coefficients)


def interpolate(points, rows, x):
    """The value at x of the polynomial of least degree that has these values at these points."""
    return combine([product(MUL[x ^ q][INV[p ^ q]] for q in points if q != p) for p in points], rows)


def solve(matrix, rows):
    """Gaussian elimination."""
    size = len(matrix)
    both = [bytes(left) + right for left, right in zip(matrix, rows, strict=True)]
    for at in range(size):
        pivot = next(row for row in range(at, size) if both[row][at])
        both[at], both[pivot] = both[pivot], both[at]
        one = both[at].translate(MUL[INV[both[at][at]]])
        both = [one if i == at else combine([1, row[at]], [row, one]) for i, row in enumerate(both)]
    return [row[size:] for row in both]


def ceiling(number: int, divisor: int) -> int:
    return -(-number // divisor)


def round_up(number: int, step: int) -> int:
    return ceiling(number, step) * step


def cut(data, size: int) -> list:
    return [data[at : at + size] for at in range(0, len(data), size)]


@dataclass
class Scheme:
    servers: int
    seats: int
    colluders: int
    silent: int
    lanes: int
    axes: int
    slot_bytes: int

    def __post_init__(self):
        self.interference = self.seats + self.axes * self.colluders - 1
        self.pin_quorum = max(self.servers - self.interference + self.colluders, self.servers // 2 + 1)
        self.levels = (self.seats - 1).bit_length()
        self.binding_bytes = 32 * self.levels + 36
        self.answer_bytes = round_up(ceiling(self.binding_bytes + 40 + self.slot_bytes, self.lanes), 64)
        self.padded_bytes = self.answer_bytes * self.lanes
        widest = self.answer_bytes // 4 // 64 * 64
        self.block_width = widest if widest % 256 else widest - 64

    def alpha(self, share):
        return self.seats + share

    def beta(self, seat, lane):
        return (seat + lane) % self.seats

    def width(self, record_bytes):
        return min(round_up(ceiling(32 * self.levels + record_bytes, self.lanes), 256), self.answer_bytes)

    def side(self, stripes):
        return stripes if self.axes == 1 else isqrt(stripes - 1) + 1

    def piece(self, seats, share):
        """One share's lanes of a stripe, from the bytes of each of its seats."""

        def lane_of(lane):
            runs = [b"".join(cut(seat, 64)[lane :: self.lanes]) for seat in seats]
            return interpolate([self.beta(seat, lane) for seat in range(self.seats)], runs, self.alpha(share))

        return [lane_of(lane) for lane in range(self.lanes)]

    def noise(self, stripes, noise):
        """The pad of each seat, and for each lane the coefficients of a polynomial for each axis."""
        rows = iter(cut(noise, self.side(stripes)))
        pads = [next(rows) for _ in range(self.seats)]
        axes = [[[next(rows) for _ in range(self.colluders + axis)] for _ in range(self.lanes)] for axis in range(self.axes)]
        assert next(rows, None) is None
        return pads, axes

    def poles(self, share, lane, rows):
        return combine([INV[self.alpha(share) ^ self.beta(seat, lane)] for seat in range(self.seats)], rows)

    def prepare(self, stripes, noise, share):
        (pads, axes), query = self.noise(stripes, noise), b""
        for lane in range(self.lanes):
            first, *second = (evaluate(polynomials[lane], self.alpha(share)) for polynomials in axes)
            query += xor(first, self.poles(share, lane, pads)) + b"".join(second)
        return query

    def aim(self, slot, stripes, noise):
        (pads, axes), (stripe, seat), side = self.noise(stripes, noise), divmod(slot, self.seats), self.side(stripes)
        units = [bytes(at == digit for at in range(side)) for digit in ([stripe] if self.axes == 1 else divmod(stripe, side))]
        aim = b"".join(xor(pad, units[0]) if at == seat else pad for at, pad in enumerate(pads))
        for lane in range(self.lanes if self.axes == 2 else 0):
            aim += xor(evaluate(axes[1][lane], self.beta(seat, lane)), units[1])
        return aim

    def finish(self, stripes, prepared, aim, share):
        rows = cut(aim, self.side(stripes))
        seats, lanes = rows[: self.seats], rows[self.seats :] or [b""] * self.lanes
        return xor(prepared, b"".join(self.poles(share, lane, seats) + lanes[lane] for lane in range(self.lanes)))

    def sum(self, query, shard, width):
        """A server's sum over its first `width` lanes. The query spans one stripe more than the shard has."""
        side, total = self.side(len(shard) + 1), bytes(self.answer_bytes)
        for lane in range(width):
            factors = cut(query, side)[lane * self.axes :][: self.axes]
            for stripe, piece in enumerate(shard):
                digits = [stripe] if self.axes == 1 else divmod(stripe, side)
                coefficient = product(factor[digit] for factor, digit in zip(factors, digits))
                total = combine([1, coefficient], [total, piece[lane]])
        return total

    def checks(self, shares):
        points = [self.alpha(share) for share in shares]
        first = [INV[product(p ^ q for q in points if q != p)] for p in points]
        count = len(shares) - self.interference
        return [[product([weight] + [p] * power) for weight, p in zip(first, points)] for power in range(count)]

    def widths(self, steps):
        """The width of the sums in each step."""
        settled = [len(shares) - self.interference for shares in steps]
        assert sum(settled) == self.lanes
        return [self.lanes - sum(settled[:at]) for at in range(len(steps))]

    def fold(self, steps, sums):
        return b"".join(combine(check, own) for shares, own in zip(steps, sums) for check in self.checks(shares))

    def unfold(self, steps, fold, slot):
        def weight(shares, check, lane):
            poles = [bytes([INV[self.alpha(share) ^ self.beta(slot % self.seats, lane)]]) for share in shares]
            return combine(check, poles)[0]

        matrix = [
            [weight(shares, check, lane) if lane < width else 0 for lane in range(self.lanes)]
            for shares, width in zip(steps, self.widths(steps))
            for check in self.checks(shares)
        ]
        return b"".join(solve(matrix, cut(fold, self.answer_bytes)))

    def collect(self, lanes):
        return b"".join(b"".join(hands) for hands in zip(*(cut(lane, 64) for lane in cut(lanes, self.answer_bytes))))
