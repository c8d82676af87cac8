"""Scenarios for the first promise. The auditor is every relay and 4 servers at once, and takes the servers' sealing keys from their memory."""
import contextlib
import functools
import itertools
import math
import os
import random
import re
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from disks import LANES, SEATS, TIMES, add, over
from faults import SETTLE, shuffled
from keys import HOUR, Hurried
from library import Library
from links import GET_NEWS, PIN, PREPARE, RETRIEVE, Fields
from record import CHROMIUM, SLOT, Command, Page, Room, Script, now, together
from tap import Tap, mac

ASK = 6
TARGETS = ["empty", "full", "missing"]


def memory(node):
    """All that a process can write to, by address."""
    process, regions = Path(f"/proc/{node['process'].pid}"), {}
    with open(process / "mem", "rb", buffering=0) as file:
        for begin, end in re.findall(r"^(\w+)-(\w+) rw", (process / "maps").read_text(), re.M):
            with contextlib.suppress(OSError):
                regions[int(begin, 16)] = os.pread(file.fileno(), int(end, 16) - int(begin, 16), int(begin, 16))
    return regions


def around(regions, public):
    """Yields the memory beside each copy of a public key, and then what that points to."""
    near = [region[max(found.start() - 256, 0) & ~7:found.end() + 256] for region in regions.values() for found in re.finditer(re.escape(public), region)]
    yield from near
    pointers = {int.from_bytes(one[at:at + 8], "little") for one in near for at in range(0, len(one), 8)}
    yield from (region[at - begin:at - begin + 96] for at in pointers for begin, region in regions.items() if 0 <= at - begin < len(region))


class Coalition:
    def __init__(self, library, shares):
        self.library, self.shares, self.secrets = library, shares, {}
        self.key = bytes.fromhex(tomllib.loads(library.profile.read_text())["library"])

    def secret(self, share, public):
        if public not in self.secrets:
            guesses = (one[at:at + 32] for one in around(memory(*self.library.pick(servers=[share])), public) for at in range(len(one) - 31))
            self.secrets[public] = next(guess for guess in guesses if len(set(guess)) > 20 and public
                                        == X25519PrivateKey.from_private_bytes(guess).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw))
        return self.secrets[public]

    def unseal(self, share, sealed):
        """RFC 9180, in base mode. Returns the prepared query, without the seed."""
        def extract(suite, salt, label, material):
            return mac(salt, b"HPKE-v1" + suite + label + material)

        def expand(suite, secret, label, info, length):
            return mac(secret, length.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info + b"\1")[:length]

        public, ephemeral, kem, suite = sealed[:32], sealed[32:64], b"KEM\0\x20", b"HPKE\0\x20\0\1\0\1"
        agreed = X25519PrivateKey.from_private_bytes(self.secret(share, public)).exchange(X25519PublicKey.from_public_bytes(ephemeral))
        shared = expand(kem, extract(kem, b"", b"eae_prk", agreed), b"shared_secret", ephemeral + public, 32)
        context = b"\0" + extract(suite, b"", b"psk_id_hash", b"") + extract(suite, b"", b"info_hash", b"lanternfold query 3" + self.key + bytes([share]))
        secret = extract(suite, shared, b"secret", b"")
        return AESGCM(expand(suite, secret, b"key", context, 16)).decrypt(expand(suite, secret, b"base_nonce", context, 12), sealed[64:], b"")[16:]

    def attempts(self, tap):
        """Each aim that the tap saw, with its time and the queries of this coalition's shares that went with it."""
        parked, found = {}, {}
        for at, node, what in list(tap.seen):
            request = Fields(what)
            kind = request.uint() if isinstance(what, bytes) else None
            if kind == PREPARE:
                name = request.take(16)
                parked[name] = {share: request.bytes() for share in range(request.uint())}
            elif kind in (RETRIEVE, ASK):
                request.head()
                if kind == ASK:
                    sealed = {node["index"]: request.bytes()}
                else:
                    sealed = parked[request.take(16)] if request.uint() else {share: request.bytes() for share in range(request.uint())}
                queries = found.setdefault(request.bytes(), (at, {}))[1]
                queries.update({share: self.unseal(share, sealed[share]) for share in self.shares if sealed.get(share)})
        return [(at, aim, queries) for aim, (at, queries) in found.items()]


def slot_of(aim, queries):
    """What 5 servers can work out, by docs/protocol.md: the seat, and the stripe's two digits. The first lane is enough."""
    side = len(aim) // (SEATS + LANES)
    rows, factors = [aim[i * side:(i + 1) * side] for i in range(SEATS + 1)], {}
    for share, query in queries.items():
        point = SEATS + share
        first = add(query[:side], *(rows[seat].translate(TIMES[over(1, point ^ seat)]) for seat in range(SEATS)))
        factors[point] = first, add(query[side:2 * side], rows[SEATS])
    for seat in range(SEATS):
        terms = []
        for point, (first, second) in factors.items():
            weight = functools.reduce(lambda weight, other: TIMES[weight][over(seat ^ other, point ^ other)], set(factors) - {point}, 1)
            terms.append((first.translate(TIMES[point ^ seat]) + second).translate(TIMES[weight]))
        units = add(*terms)
        if sum(units[:side]) == sum(units[side:]) == 1:
            return seat, units.index(1), units.index(1, side) - side


def dimensions(views):
    """How many dimensions the views span, over GF(256). It is less than their length if some linear equation holds for all of them."""
    basis = {}
    for view in views[1:]:
        row = add(view, views[0])
        while (lead := len(row.lstrip(b"\0"))) in basis:
            row = add(row, basis[lead].translate(TIMES[row[-lead]]))
        if lead:
            basis[lead] = row.translate(TIMES[over(1, row[-lead])])
    return len(basis)


def unevenness(views):
    """In standard deviations: the most biased single bit, and the counts of all bytes. Chance passes 6.5 once in a million tries."""
    bits = max(abs(2 * sum(byte >> bit & 1 for byte in column) - len(views)) for column in zip(*views) for bit in range(8))
    counts, each = Counter(b"".join(views)), len(views) * len(views[0]) / 256
    squares = sum((counts[byte] - each) ** 2 / each for byte in range(256))
    return round(max(bits / math.sqrt(len(views)), abs(squares - 255) / math.sqrt(510)), 1)


def check_freshness(record, device, attempts):
    """Two fresh strings agree in one byte of 256. Under the same pads or noise they would agree in most."""
    def alike(one, other):
        return len(one) == len(other) and add(one, other).count(0) > len(one) / 4

    pairs = [(one, other) for i, one in enumerate(attempts) for other in attempts[i + 1:i + 9]]
    stale = sum(alike(aim, other_aim) or any(alike(queries[share], others[share]) for share in queries.keys() & others.keys())
                for (_, aim, queries), (_, other_aim, others) in pairs)
    record.claim("1: no attempt uses another's randomness", pairs and not stale, (device.name, stale, len(pairs)))


def watched(record, folder, shares, with_page=False):
    """A library, and each kind of reader behind a tap of its own on both relays and those servers."""
    library = Library(record, folder, options=["--relays", "2"])
    writer, taps = Command("writer", library.profile, folder), {}
    for name, length in ("empty", 0), ("full", SLOT):
        record.call(writer, "put", name, os.urandom(length))
    kinds = [("command", Command, {}), ("command-direct", Command, {"direct": True}), ("room", Room, {}), ("room-direct", Room, {"direct": True}),
             ("typescript", Script, {}), ("typescript-following", Script, {"following": True})] + [("opened", Room, {})] * with_page
    for number, (name, kind, options) in enumerate(kinds, 1):
        tap = Tap(library, library.pick(servers=shares, relays=[0, 1]), 32000 + number, 1000 * number)
        device = kind(name, library.profile, folder, group=32000 + number, **options)
        device = Page("page", device.address.geturl(), folder) if name == "opened" else device
        record.call(device, "get", "full")
        taps[device] = tap
    return library, taps


def coalition_bytes(record, folder, names=("command", "command-direct", "room", "room-direct")):
    """For each reader and target, the aim and 4 shares' queries must be uniform. That a fifth share gives the target away shows that
    the auditor has the real bytes. 6 other servers are down."""
    order = shuffled()
    library, taps = watched(record, folder, order[:5])
    coalition = Coalition(library, order[:5])
    library.kill(servers=order[34:])
    sleep(3)
    slots, figures = defaultdict(set), {}
    for device, tap in ((device, tap) for device, tap in taps.items() if device.name in names):
        _, aim, queries = coalition.attempts(tap)[0]
        length = len(aim) + 4 * len(queries[order[0]])
        for target in TARGETS:
            began = now()
            with ThreadPoolExecutor(6) as pool:
                list(pool.map(lambda _: record.call(device, "get", target), range(length + 60)))
            attempts = [(aim, queries) for at, aim, queries in coalition.attempts(tap) if at > began and len(queries) == 5]
            four, five = ([aim + b"".join(queries[share] for share in order[:count]) for aim, queries in attempts] for count in (4, 5))
            found = {"views": len(four), "bytes": length, "dimensions": dimensions(four), "unevenness": unevenness(four), "with a fifth": dimensions(five)}
            record.claim("1: what 4 servers and the relays see is uniform", found["dimensions"] == length and found["unevenness"] < 6.5, (device.name, target, found))
            record.claim("what 5 servers see is not", found["with a fifth"] < min(len(five) - 1, len(five[0])), (device.name, target, found))
            slots[target] |= {slot_of(*attempt) for attempt in attempts[:20]}
            figures[f"{device.name}, {target}"] = list(found.values())
        check_freshness(record, device, coalition.attempts(tap))
    named = [slot for own in slots.values() for slot in own]
    record.claim("5 servers can tell the target", len(set(named) - {None}) == len(named) == 3, dict(slots))
    record.add(figures={", ".join(found): figures})


def coalition_bytes_of_typescript(record, folder):
    coalition_bytes(record, folder, names=["typescript"])


def coalition_bytes_of_follower(record, folder):
    coalition_bytes(record, folder, names=["typescript-following"])


def coalition_patterns(record, folder):
    """What each read makes the relays and 4 servers see, in counts, sizes and retries, while they refuse, stall and lie."""
    order = shuffled()
    library, taps = watched(record, folder, order[:4], with_page=bool(CHROMIUM))
    coalition, figures = Coalition(library, order[:4]), {}

    def visits(device, condition, meddling):
        tap, outcomes, aims = taps[device], Counter(), Counter()
        for target in random.sample(TARGETS * 8, 24):
            # A relay meddles once in each read, or with every query. The servers always do.
            retrieves = itertools.count()
            tap.meddle = lambda request: meddling if request[0] == ASK or request[0] == RETRIEVE and (not next(retrieves) or meddling == "spoil") else None
            known, began = len(tap.seen), now()
            # The auditor's own meddling may make a read fail, so those are no part of the record.
            outcome = (device.call("get", target, None) if meddling else record.call(device, "get", target))["outcome"]
            sleep(0.15)
            events = [(at, what) for at, _, what in tap.seen[known:] if what[0] != GET_NEWS]
            queries = [at for at, what in events if what[0] in (ASK, RETRIEVE)]
            seen = {name: sum(what == name for _, what in events) for name in ("connect", "close", "cancel")}
            seen.update(requests=sum(isinstance(what, bytes) for _, what in events), pins=sum(what[0] == PIN for _, what in events),
                        queries=len(queries), bytes=sum(len(what) for _, what in events if isinstance(what, bytes)), failed=outcome not in ("ok", "not_found"))
            seen["from the first query to the last event, ms"] = round(1000 * (events[-1][0] - queries[0])) if queries else 0
            record.add(condition=f"{condition}, {device.name}", target=target, seen=seen, at=began)
            outcomes["failed" if seen["failed"] else "answered"] += 1
            aims[len(queries)] += 1
        figures[f"{condition}, {device.name}"] = {**outcomes, "queries in a read": dict(aims)}
        if meddling == "spoil":
            record.claim("the auditor flipped bits", tap.flips >= 24, (device.name, tap.flips))
            record.claim("1: one flipped bit spoils every target", outcomes["failed"] == 24, (device.name, outcomes))
        elif meddling and not device.name.endswith("-direct"):
            record.claim("the meddling caused retries", max(aims) > 1, (device.name, condition, aims))

    for condition, meddling, down in [("all up", None, []), ("refused", "refuse", []), ("stalled", "stall", []), ("6 down", None, order[4:10]),
                                      ("6 down and spoiled", "spoil", []), ("7 down", None, order[10:11])]:
        library.kill(servers=down)
        sleep(3)
        together(*(functools.partial(visits, device, condition, meddling) for device in taps))
    for device, tap in taps.items():
        check_freshness(record, device, coalition.attempts(tap))
    record.add(figures={"reads": figures})


def erased_keys(record, folder):
    """The auditor takes 4 servers' sealing keys from their memory. Two periods later, they must be nowhere in it."""
    library, shares = Hurried(record, folder), shuffled()[:4]
    tap, coalition = Tap(library, library.pick(relays=[0]), 32000, 1000), Coalition(library, shares)
    room = Room("room", library.profile, folder, group=32000)
    record.call(room, "put", "first", b"first")
    for _ in range(20):
        record.call(room, "get", "first")
    coalition.attempts(tap)
    until = now() + 2 * HOUR + SETTLE
    while now() < until:
        record.call(room, "get", "first")
        sleep(0.1)
    # X25519 changes a key's first and last byte before it uses it.
    copies = sum(region.count(secret[1:31]) for node in library.pick(servers=shares) for region in memory(node).values() for secret in coalition.secrets.values())
    record.claim("a sealing key leaves its server's memory within two periods", len(coalition.secrets) >= 4 and not copies, f"{copies} copies of {len(coalition.secrets)} keys")
