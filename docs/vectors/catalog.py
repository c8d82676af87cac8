"""A library's contents as docs/protocol.md and docs/catalog-formats.md lay them out: seats, checkpoints and manifests."""

import re
from dataclasses import dataclass

from directory import Directory
from primitives import blake3, le32, listed, option, sha256, string, uint, zstd
from scheme import ceiling, cut
from sealing import encrypted, sealed, tag
from wide import Lodger, WideRow

FORMAT = b"\4"
NO_TEXT_INDEX = uint(0) + string(b"") + listed([])
GENERATION = (2, 0xC0FFEE)
WORD = re.compile(rb"[0-9A-Za-z\x80-\xff]+")


@dataclass
class Row:
    """A document, or the stub of a long one."""

    slot: int
    stored: bytes
    length: int
    is_text: bool
    details: str
    slots: int = 1

    def entry(self):
        return uint(self.slot, len(self.stored), self.length, self.slots, self.is_text)

    def record(self, name):
        return (2**31 + len(self.stored)).to_bytes(4, "big") + hash_of_name(name) + self.stored


DELETED = Row(0, b"", 0, False, "", 0)


def block_name(number):
    return "\x02{:016x}{:08x}{:08x}".format(*GENERATION, number)


def pack(scheme, name, document):
    """What a document's seat stores, and what a wide row does if it is long."""
    compressed = len(zstd(document)) < len(document)
    data = zstd(document) if compressed else document
    count = max(1, ceiling(max(len(data), ceiling(len(document), 4)), scheme.slot_bytes))
    header = le32(len(document)) + count.to_bytes(2, "little") + bytes([compressed, 0])
    if count == 1:
        return sealed("record", tag(name), header + data), None

    def lodge(stored):
        return Lodger(name, stored, cut(stored.ljust(count * scheme.slot_bytes, b"\0"), scheme.slot_bytes))

    plain = lodge(data).digest()
    key, stored = encrypted(name, plain, data)
    lodger = lodge(stored)
    lodger.seat = sealed("record", tag(name), header + lodger.stub() + key + plain[:20])
    return lodger.seat, lodger


def climb(scheme, seat, padded):
    node = sha256(padded[32 * scheme.levels :])
    for level, sibling in enumerate(cut(padded[: 32 * scheme.levels], 32)):
        node = sha256(sibling + node if seat >> level & 1 else node + sibling)
    return node


class Stripe:
    def __init__(self, scheme, number, rows, attempt):
        own = [(name, row) for name, row in rows.items() if row.slot // scheme.seats == number]
        self.has_blocks = any(name.startswith("\x02") for name, _ in own)
        # With gaps, such as deletions leave.
        records = [[row.record(name) for name, row in own if row.slot % scheme.seats == seat] for seat in range(scheme.seats)]
        bodies = [bytes(5).join(seat) for seat in records]
        self.width = scheme.block_width if self.has_blocks else scheme.width(max(map(len, bodies)))
        leaves = [sha256(body.ljust(scheme.padded_bytes - 32 * scheme.levels, b"\0")) for body in bodies]
        tree = [leaves + [bytes(32)] * ((1 << scheme.levels) - scheme.seats)]
        while len(tree[-1]) > 1:
            tree.append([sha256(b"".join(pair)) for pair in cut(tree[-1], 2)])
        self.digest = tree.pop()[0]

        self.seats = [b"".join(level[seat >> height ^ 1] for height, level in enumerate(tree)) + body for seat, body in enumerate(bodies)]
        seats = [seat.ljust(self.width * scheme.lanes, b"\0") for seat in self.seats]
        self.pieces = [scheme.piece(seats, share) for share in range(scheme.servers)]
        self.label = attempt + uint(number) + listed(blake3(b"".join(piece)) for piece in self.pieces)

    def encode(self):
        return uint(self.width) + self.digest + sha256(self.label)


def planes(numbers):
    return b"".join(le32(*numbers)[plane::4] for plane in range(4))


def columns(rows):
    cells, previous = [b""] * 6, b""
    for name, row in rows:
        shared = next((at for at, (a, b) in enumerate(zip(previous, name)) if a != b), min(len(previous), len(name)))
        cells[0] += bytes([min(shared, 255)]) + name[min(shared, 255) :] + b"\xff"
        previous, words = name, WORD.findall(name)

        def point(match):
            if match[0] not in words[:16]:
                return match[0]
            skipped = words.index(match[0])
            words[:] = words[skipped + 1 :] + words[: skipped + 1]
            return bytes([0x10 + skipped])

        for column, field in enumerate((row.details.encode().split(b"\t", 4) + [b""] * 5)[:5], 1):
            cells[column] += WORD.sub(point, field) + b"\xff"
    return cells


def segment(number, table, compresses):
    body = zstd(table) if compresses else table
    padded = le32(2 * len(body) + compresses) + body
    step = max(128, (1 << len(padded).bit_length() - 1) // 64)
    whole = sealed("listing", b"", padded.ljust(step * ceiling(len(padded), step), b"\0"), number.to_bytes(8, "little"))
    return bytes(2) + le32(len(whole)) + whole


def front_of(manifest):
    return manifest[: 37 + int.from_bytes(manifest[33:37], "little")]


def hash_of(manifest):
    return sha256(b"\2" + manifest[37:69] + sha256(front_of(manifest)))


def hash_of_name(name):
    whole = tag(name)
    if not name.startswith("\2"):
        return whole
    first = int.from_bytes(sha256(name[:-8].encode() + b"0" * 8)[:8], "little") | 1
    return ((first + 2 * int(name[-8:], 16)) % 2**64).to_bytes(8, "little") + whole[8:]


def key_of(name):
    return int.from_bytes(hash_of_name(name)[:8], "little") | 1


def root_of(manifests):
    """Of the tree of RFC 9162 over their hashes."""
    if len(manifests) < 2:
        return sha256(b"\0" + hash_of(manifests[0])) if manifests else bytes(32)
    left = 1 << (len(manifests) - 1).bit_length() - 1
    return sha256(b"\1" + root_of(manifests[:left]) + root_of(manifests[left:]))


class Library:
    """Begins at snapshot 0, with a checkpoint of it. Commits follow."""

    def __init__(self, scheme):
        self.scheme, self.rows, self.documents, self.stripes = scheme, {}, {}, []
        self.manifests, self.changed, self.vacated = [], [], {}
        self.text_index, self.wide, self.new_wide = NO_TEXT_INDEX, [], []
        self.serials, self.last_serial, self.logged = {}, 0, b""
        self.directory = Directory(scheme)

    def delete(self, name):
        self.vacated[name] = self.rows.pop(name)
        self.changed.append(name)
        del self.documents[name]

    def put(self, name, document, stripe, seat, details="", is_text=False):
        if name in self.rows:
            self.delete(name)
        self.documents[name] = document
        stored, lodger = pack(self.scheme, name, document)
        slots = len(lodger.ranges) if lodger else 1
        self.rows[name] = Row(stripe * self.scheme.seats + seat, stored, len(document), is_text, details, slots)
        self.changed.append(name)
        return lodger

    def add_wide_row(self, *lodgers):
        """Of what `put` has returned."""
        self.new_wide.append(WideRow(self.scheme, lodgers, len(self.manifests) + 1 if self.stripes else 0, len(self.new_wide)))
        self.wide.append(self.new_wide[-1])

    def longest_plain(self):
        """No commit here shortens it."""
        return uint(max(row.length for row in self.rows.values() if row.slots == 1))

    def put_block(self, number, block, stripe, seat):
        self.rows[block_name(number)] = Row(stripe * self.scheme.seats + seat, block, 0, False, "")
        self.changed.append(block_name(number))

    def id(self):
        return uint(len(self.manifests)) + (hash_of(self.manifests[-1]) if self.manifests else bytes(32))

    def header(self, *counts):
        return FORMAT + len(self.manifests).to_bytes(8, "little") + self.id()[-32:] + le32(*counts)

    def index(self):
        keys = []
        for slot in range(max(row.slot for row in self.rows.values()) + 1):
            own = (key_of(name) for name, row in self.rows.items() if row.slot == slot)
            *others, last = sorted(own, reverse=True) or [0]
            keys += [word.to_bytes(8, "little") for word in [*(key - 1 for key in others), last]]
        widths, digests = le32(*(one.width for one in self.stripes)), b"".join(one.digest for one in self.stripes)
        wide = listed(row.indexed() for row in self.wide) + self.longest_plain()
        return self.header(len(self.stripes), len(keys)) + widths + digests + b"".join(keys) + self.text_index + wide + self.directory.guide() + listed([])

    def facts(self):
        facts = {(key_of(name), 1): row.slot for name, row in self.rows.items()}
        for row in self.wide:
            for seat, one in enumerate(row.lodgers):
                facts[one.key(), 2], facts[one.key(), 3] = divmod(row.short_id << 8 | seat, 2**30)
        return facts

    def give_serials(self, names):
        """Blocks have none."""
        for name in names:
            self.serials.pop(name, None)
            if name in self.rows and name >= " ":
                self.serials[name] = self.last_serial = self.last_serial + 1

    def table(self, names):
        """Its part for the listing, and that for the slots."""
        rows = [self.rows.get(name, DELETED) for name in names]
        cells = columns(zip(map(str.encode, names), rows))
        lengths = planes([row.length | row.is_text << 31 for row in rows]) + planes([row.slots for row in rows])
        serials = [self.serials.get(name, 0) for name in names]
        steps = [2 * (new - old) if new >= old else 2 * (old - new) - 1 for old, new in zip([0] + serials, serials)]
        steps = planes([step % 2**32 for step in steps]) + planes([step >> 32 for step in steps])
        listing = uint(self.last_serial, len(rows), *map(len, cells)) + lengths + steps + b"".join(cells)
        return listing, planes([row.slot for row in rows]) + planes([len(row.stored) for row in rows])

    def listing(self):
        """As a device stores it: the checkpoint's run, and then each manifest's."""
        return self.sections[1] + self.logged

    def found(self):
        """Ends snapshot 0."""
        self.give_serials(sorted(self.rows))
        count = max(row.slot for row in self.rows.values()) // self.scheme.seats + 1
        self.stripes = [Stripe(self.scheme, number, self.rows, uint(0, 0)) for number in range(count)]
        summary = self.id() + listed(option(stripe.encode()) for stripe in self.stripes) + listed([]) + uint(0) + NO_TEXT_INDEX
        summary += listed(row.id + row.encode() for row in self.wide) + uint(0) + self.longest_plain()
        summary += uint(0, 0) + bytes(32) + listed([]) + listed([])  # An empty archive.
        summary += listed([]) + listed([])  # And no history.
        segments = [segment(0, part, True) for part in self.table(sorted(self.rows))]
        listing, slots = (self.header(2 * len(one)) + one for one in segments)
        self.directory.hold(self.facts())
        self.sections = [self.index(), listing, summary, slots, self.id() + self.directory.section()]
        self.contents = b"".join(listed([sha256(section)]) for section in [self.sections[0], summary, self.sections[4], listing, slots])
        self.contents += listed([uint(len(self.rows), 0, 0)])
        self.changed, self.new_wide = [], []

    def archive_changes(self, number, writes):
        """A reader only has to get past these, so their hashes are of nothing that exists."""
        if not writes:
            return uint(0) + option(None) + listed([]) + listed([])
        made_up = sha256(uint(number))
        coded = option(uint(300) + made_up)
        kept = [uint(number + at) + made_up[:16] for at, (_, existed) in enumerate(writes) if existed]
        splices = [uint(0, 0, number > 2) + coded + listed([])]
        splices += [uint(1, 0, 0) + coded + listed(kept)] if kept else []
        return uint(1000 * number) + option(uint(len(writes)) + made_up) + listed([made_up[16:]]) + listed(splices)

    def move(self, name):
        slots = (option(uint(rows[name].slot) if name in rows else None) for rows in (self.vacated, self.rows))
        details = {rows[name].details for rows in (self.vacated, self.rows) if name in rows}
        return key_of(name).to_bytes(8, "little") + b"".join(slots) + uint(len(details) > 1)

    def commit(self, roster, writes, text_index=None):
        """Ends a later snapshot. `writes` are pairs of an id and whether the name existed."""
        number, names = len(self.manifests) + 1, sorted(set(self.changed))
        self.give_serials(names)
        self.text_index = text_index or self.text_index
        attempt = uint(0x0123456789ABCDEF, number)
        slots = [row.slot for row in self.vacated.values()] + [self.rows[name].slot for name in names if name in self.rows]
        stripes = sorted({slot // self.scheme.seats for slot in slots})
        for at in stripes:
            self.stripes[at : at + 1] = [Stripe(self.scheme, at, self.rows, attempt)]
        front = (
            root_of(self.manifests)
            + uint(number)
            + self.id()[-32:]
            + uint(roster)
            + (uint(0) + sha256(self.contents))
            + uint(0, 0, 0)
            + uint(len(self.stripes), sum(stripe.has_blocks for stripe in self.stripes))
            + (uint(len(self.rows)) + self.longest_plain())
            + listed(uint(at) + option(self.stripes[at].encode()) for at in stripes)
            + option(text_index)
            + self.directory.changes(self.facts())
            + option(None)  # No brief, in a small library.
        )
        named = segment(number, b"".join(self.table(names)), False) if names else b""
        back = (
            attempt
            + (listed([]) + listed(row.encode() + uint(0) for row in self.new_wide))
            + listed(map(self.move, names))
            + string(named)
            + listed(write + uint(existed) for write, existed in writes)
            + self.archive_changes(number, writes)
            + listed([])  # No signatures, with one librarian.
        )
        self.manifests.append(FORMAT + sha256(back) + le32(len(front)) + front + back)
        self.logged += self.header(2 * len(named) + 1) + named
        self.changed, self.vacated, self.new_wide = [], {}, []
