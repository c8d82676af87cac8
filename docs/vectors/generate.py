#!/usr/bin/env python3
"""Writes the known answers beside this file. With --check it only says whether they are what it would write."""

import hmac
import json
import sys
from dataclasses import asdict
from pathlib import Path

sys.dont_write_bytecode = True

import roots
from catalog import GENERATION, Library, block_name, climb, front_of, hash_of, root_of
from primitives import Identity, chosen, keystream, listed, option, seal, sealing_key, sha256, string, uint, zstd
from scheme import Scheme, cut, xor
from sealing import SECRET
from wide import fetch_ranges

ROSTER_VERSION, UNTIL = 3, 4_102_444_800
GET_MANIFESTS, GET_BLOB, ASK, PIN, RETRIEVE, GET_OUTLINE, GET_ANCESTRY = map(uint, (3, 4, 6, 12, 13, 16, 30))
DOCUMENTS, BLOCKS = uint(0), uint(1)
USUAL_AXES = uint(0)
LAFLER, REPLACED, DELETED = "rulings/Lafler-v-Cooper.txt", "rulings/Lindqvist-v-Marsh.txt", "briefs/withdrawn.txt"
ADDED, LONG = "rulings/In-re-Müller.txt", "records/transcript.pdf"


def fill(scheme):
    """A checkpoint and three commits, with every kind of change among them."""
    library, full = Library(scheme), scheme.slot_bytes
    details = "Lafler v. Cooper\t2012-03-21\t10-209\tSupreme Court\t566 U.S. 156\t132 S. Ct. 1376"
    library.put(LAFLER, chosen(LAFLER, full), 2, scheme.seats - 1, details)
    library.put(REPLACED, b"A first draft.", 0, 0, "Marsh v. Lindqvist\t1998")
    library.put(DELETED, b"Filed in error.", 0, 1)
    library.put("empty", b"", 0, 1)
    library.add_wide_row(library.put(LONG, chosen(LONG, 2 * full + 100), 1, 1, "Transcript"))
    library.put(LONG + ".txt", b"The text of the transcript.", 3, 1, is_text=True)
    library.put("neighbour", chosen("neighbour", 300), 2, 0)
    library.found()
    library.commit(1, [])
    library.put(REPLACED, b"Wages are owed." + b" " * 2 * full + b"So ordered.", 3, 1, "Lindqvist v. Marsh\t1999")
    library.delete(DELETED)
    library.add_wide_row(*(library.put(f"scan {at}", chosen(f"scan {at}", (4 - at) * full - 9), 1, 2) for at in range(2)))
    library.commit(2, [(chosen("write 1", 16), True), (chosen("write 2", 16), True)])
    library.put(ADDED, "Asylum is granted to Müller.".encode(), 4, 4, "In re Müller\t\tA-17")
    library.put_block(0, chosen("block 0", scheme.block_width * scheme.lanes - scheme.binding_bytes), 5, 0)
    library.put_block(1, b"A short block.", 5, 3)
    library.put_block(2, chosen("block 2", 100), 6, 1)
    text_index = uint(3) + string(b"A header.") + listed([uint(*GENERATION, 3)])
    library.commit(ROSTER_VERSION, [(chosen("write 3", 16), False)], text_index)
    return library


class World:
    def __init__(self, scheme):
        self.scheme, self.shares, self.library = scheme, range(scheme.servers), fill(scheme)
        self.tenant, self.relay, self.librarian, self.reader = map(Identity, ["tenant", "relay", "librarian", "reader"])
        self.servers = [Identity(f"server {share}") for share in self.shares]
        self.opening_keys = [chosen(f"share {share}", 32) for share in self.shares]
        self.head = self.head_of(len(self.library.manifests), ROSTER_VERSION)

    def head_of(self, number, roster):
        head = uint(number) + hash_of(self.library.manifests[number - 1]) + uint(roster)
        return head + self.librarian.public + self.librarian.sign("lanternfold head 1", self.tenant.public + head)

    def roster(self, root=None, charters=listed([]), version=ROSTER_VERSION, is_draft=False):
        servers = (string(f"s{share}.example.org:7000") + one.public for share, one in enumerate(self.servers))

        roster = (
            charters
            + string("Known answers")
            + uint(version, False, *asdict(self.scheme).values(), True, 1000, 30 * 86_400, 240 * 10**9)
            + listed(string(f"operator {share}") + string("") for share in self.shares)
            + listed(servers)
            + listed([string("relay.example.org:7100") + self.relay.public])
            + listed([string("librarian.example.org:7200") + self.librarian.public])
            + listed([Identity("revoked").public])
            + option(None)
            + listed([])
            + uint(is_draft)
            + listed([self.relay.public + string("https://relay.example.org")])
            + option(None)
            + listed([])  # No epochs.
            + uint(0)  # It has never had three librarians.
            + bytes(43)  # No keys are locked into it.
        )
        return (root or self.tenant).signed("lanternfold roster 4", roster)

    def credential(self):
        return self.tenant.signed("lanternfold credential 2", listed([]) + string("Ada") + self.reader.public + uint(0, UNTIL, 20))

    def pass_(self):
        voucher = uint(0) + self.credential()
        signature = self.reader.sign("lanternfold pass 1", self.tenant.public + self.relay.public + voucher + uint(UNTIL))
        return voucher + self.reader.public + uint(UNTIL) + signature

    def offer(self, share, secret, signer=None, signed_share=None, nonce=chosen("nonce 1", 16)):
        """A share's number, and the offer of a sealing key by its server."""
        issue = sealing_key(secret) + chosen(f"series {share}", 8)
        offered = self.tenant.public + uint(signed_share or share) + issue + sha256(b"lanternfold offer" + nonce)[:16]
        signature = (signer or self.servers[share]).sign("lanternfold sealing key 2", offered)
        return uint(share) + issue + signature

    def bad_offers(self):
        secret = chosen("thief", 32)
        offers = {
            "signed by the relay": self.offer(1, secret, signer=self.relay),
            "signed by another share's server": self.offer(1, secret, signer=self.servers[2]),
            "signed for another share": self.offer(1, secret, signed_share=2),
            "signed for another pin": self.offer(1, secret, nonce=chosen("nonce 0", 16)),
            "from a status": self.offer(1, secret, nonce=bytes(16)),
            "for a share that does not exist": self.offer(self.scheme.servers, secret, signer=self.servers[0]),
        }
        return [{"about": about, "offer": offer} for about, offer in offers.items()]

    def pin(self):
        """Exactly a quorum, of which the first two lag by one commit. Snapshot 2 is the newest that is settled."""
        nonces = [chosen(f"nonce {at}", 16) for at in range(3)]
        challenge = sha256(b"".join(nonces))

        def attest(at, share):
            head = self.head_of(2, 2) if at < 2 else self.head
            rest = uint(2 if at < self.scheme.colluders + 2 else 1, ROSTER_VERSION) + uint(10 * share, share == 2)
            attested = self.tenant.public + challenge + head[:33] + rest
            return uint(share) + head + rest + self.servers[share].sign("lanternfold attestation 2", attested)

        attestations = listed(attest(*pair) for pair in enumerate(self.shares[1 : 1 + self.scheme.pin_quorum]))
        reply = listed(nonces) + attestations + listed(self.offer(*pair) for pair in enumerate(self.opening_keys))
        request = PIN + nonces[1] + listed(bytes(4) for _ in self.shares)
        return {"nonce": nonces[1], "request": request, "reply": reply, "challenge": challenge}

    def catching_up(self):
        """A newcomer's calls for the index, and the proof that a device which had seen the genesis would ask for."""
        library, index = self.library, self.library.sections[0]
        first, second, third = library.manifests
        calls = [
            (GET_OUTLINE + library.id(), string(library.manifests[-1]) + option(string(zstd(library.contents)))),
            (GET_BLOB + uint(0) + sha256(index), string(zstd(index))),
            (GET_MANIFESTS + library.id() + uint(0), listed(map(string, reversed(library.manifests)))),
            (GET_ANCESTRY + uint(1) + library.id(), sha256(front_of(third)) + root_of([first]) + listed([root_of([second])])),
        ]
        return [{"request": request, "reply": reply} for request, reply in calls]

    def fetch(self, label, names, steps, span=DOCUMENTS):
        """One set of queries, from the reader's randomness to the verified seats: one for a document, or four blocks."""
        scheme, library, rows = self.scheme, self.library, [self.library.rows.get(name) for name in names]
        covered = [stripe for stripe in library.stripes if stripe.has_blocks or span == DOCUMENTS]
        columns, stripes = scheme.answer_bytes if span == DOCUMENTS else scheme.block_width, len(covered) + 1

        def slot_of(row):
            stripe, seat = divmod(row.slot, scheme.seats)
            return covered.index(library.stripes[stripe]) * scheme.seats + seat

        slots = [slot_of(row) if row else len(covered) * scheme.seats for row in rows]
        length = (scheme.seats + scheme.lanes * (scheme.axes * scheme.colluders + scheme.axes - 1)) * scheme.side(stripes)
        noises = cut(chosen(f"{label} noise", len(slots) * length), length)
        ephemerals = [chosen(f"{label} ephemeral {share}", 32) for share in self.shares]
        seeds = [chosen(f"{label} seed {share}", 16) for share in self.shares]
        bundles = [[scheme.prepare(stripes, noise, share) for noise in noises] for share in self.shares]
        aims = [scheme.aim(slot, stripes, noise) for slot, noise in zip(slots, noises)]
        queries = [[scheme.finish(stripes, *pair, share) for pair in zip(bundles[share], aims)] for share in self.shares]
        prepared, aim = [b"".join(bundle) for bundle in bundles], b"".join(aims)
        masks = [hmac.digest(seed, sha256(library.id() + span + USUAL_AXES + aim), "sha256") for seed in seeds]

        def sealed(share):
            info = b"lanternfold query 3" + self.tenant.public + uint(share)
            key = sealing_key(self.opening_keys[share])
            return key + seal(ephemerals[share], key, info, seeds[share] + prepared[share])

        def nonce(share, width):
            return chosen(f"{label} nonce {share} {width}", 12)

        def mask(share, width):
            return keystream(masks[share], width, nonce(share, width), scheme.answer_bytes)

        def masked(share, width):
            shard = [stripe.pieces[share] for stripe in covered]
            side_by_side = b"".join(scheme.sum(query, shard, width)[:columns] for query in queries[share])
            return xor(side_by_side, mask(share, width))

        def each(of):
            return [[of(share, width) for share in step] for step, width in zip(steps, scheme.widths(steps))]

        fold = scheme.fold(steps, each(masked))
        whose = (listed(uint(share) + one for share, one in zip(*pair)) for pair in zip(steps, each(nonce)))
        unmasked = xor(fold, scheme.fold(steps, each(mask)))

        for position, (row, slot) in enumerate(zip(rows, slots)):
            own = [run[position * columns :][:columns] for run in cut(unmasked, scheme.answer_bytes)]
            lanes = scheme.unfold(steps, b"".join(run.ljust(scheme.answer_bytes, b"\0") for run in own), slot)
            if row:
                stripe = covered[slot // scheme.seats]
                padded = scheme.collect(lanes)
                assert climb(scheme, slot % scheme.seats, padded) == stripe.digest
                assert row.record(names[position]) in padded
            else:
                assert not any(lanes)

        share, reply = steps[0][0], listed(whose) + string(fold)
        widths = [width for step, width in zip(steps, scheme.widths(steps)) if share in step]
        ask = ASK + self.head + string(sealed(share)) + string(aim) + span + USUAL_AXES + uint(77, sum(1 << width - 1 for width in widths)) + listed([])
        sums = listed(nonce(share, width) + string(masked(share, width)) for width in widths)
        enclosed = uint(0) + listed(string(sealed(share)) for share in self.shares)
        return {
            "slot": slot,
            "stripes": stripes,
            "steps": steps,
            "noise": b"".join(noises),
            "ephemeral_secrets": ephemerals,
            "mask_seeds": seeds,
            "prepared": prepared,
            "aim": aim,
            "queries": [b"".join(bundle) for bundle in queries],
            "sealed": [sealed(share) for share in self.shares],
            "request": RETRIEVE + self.head + enclosed + string(aim) + span + USUAL_AXES + uint(4400),
            "ask": {"share": share, "request": ask, "reply": sums + chosen(f"{label} answer", 16) + uint(25, False, 30, 12)},
            "reply": reply,
            "unmasked": unmasked,
            "lanes": lanes,
            "damaged_reply": reply[:-1] + bytes([reply[-1] ^ 1]),
        }

    def steps(self, about, most_servers):
        """Each step takes as many servers as it can use, up to `most_servers`, and other ones than the step before."""
        steps, left = [], self.scheme.lanes
        while left:
            lanes = min(left, most_servers - self.scheme.interference)
            order = sorted(self.shares, key=lambda share: chosen(f"{about} {left} {share}", 4))
            steps.append(sorted(order[: self.scheme.interference + lanes]))
            left -= lanes
        return steps

    def search(self, numbers):
        """The first of a search's four sets."""
        names, rows = [block_name(number) for number in numbers], self.library.rows
        fetched = self.fetch("a search", names, self.steps("a search", self.scheme.servers - self.scheme.silent), BLOCKS)
        return {
            "numbers": numbers,
            "blocks": [rows[name].stored if name in rows else b"" for name in names],
            "set": {key: value for key, value in fetched.items() if key not in ("slot", "lanes", "damaged_reply")},
        }

    def retrieve(self, about, name, slots, most_servers):
        document, steps = self.library.documents.get(name), self.steps(about, most_servers)
        outcome = "missing" if document is None else "long" if self.library.rows[name].slots > slots else "found"
        return {
            "about": about,
            "name": name,
            "outcome": outcome,
            "document": document if outcome == "found" else None,
            "slots": [self.fetch(f"{about} 0", [name], steps)],
            "ranges": fetch_ranges(self.scheme, self.library, about, name, slots, steps) if slots > 1 else None,
        }

    def vectors(self):
        scheme, library = self.scheme, self.library
        usual, rows = scheme.servers - scheme.silent, library.rows
        return {
            "settings": asdict(scheme),
            "library": self.tenant.public,
            "secrets": {"library": SECRET, "tenant": self.tenant.secret, "reader": self.reader.secret, "opening_keys": self.opening_keys},
            "roster": self.roster(),
            "credential": self.credential(),
            "pass": {"node": self.relay.public, "until_unix_seconds": UNTIL, "bytes": self.pass_()},
            "pin": self.pin(),
            "bad_offers": self.bad_offers(),
            "head": self.head,
            "checkpoint": {
                "blobs": [{"digest": sha256(b), "compressed": zstd(b)} for b in [*library.sections, library.contents]],
                "index": library.sections[0],
                "listing": library.sections[1],
            },
            "manifests": library.manifests,
            "catching_up": self.catching_up(),
            "index": library.index(),
            "listing": library.listing(),
            "documents": [
                {
                    "name": name,
                    "bytes": len(document),
                    "parts": rows[name].slots,
                    "is_text": rows[name].is_text,
                    "details": rows[name].details,
                }
                for name, document in sorted(library.documents.items())
            ],
            "stripes": [
                {"width": one.width, "digest": one.digest, "seats": one.seats, "label": one.label}
                for one in library.stripes
            ],
            "retrievals": [
                self.retrieve("a full slot, with the silent servers down", LAFLER, 1, usual),
                self.retrieve("a replaced and compressed document, from the fewest servers", REPLACED, 1, scheme.interference + 1),
                self.retrieve("a document in a new stripe, with every server up", ADDED, 1, scheme.servers),
                self.retrieve("an empty document", "empty", 1, usual),
                self.retrieve("a deleted name", DELETED, 1, usual),
                self.retrieve("a plain retrieval of a long document", LONG, 1, usual),
                self.retrieve("a long retrieval", LONG, 4, usual),
                self.retrieve("a long retrieval from a shared row", "scan 1", 4, scheme.servers),
            ],
            "search": self.search([2, 0, 7, 1]),
        }


SETTINGS = {
    "standard": Scheme(servers=40, seats=24, colluders=4, silent=6, lanes=6, axes=2, slot_bytes=1700),
    "plain": Scheme(servers=10, seats=5, colluders=1, silent=2, lanes=3, axes=1, slot_bytes=1700),
}

if __name__ == "__main__":
    files = {name: World(scheme).vectors() for name, scheme in SETTINGS.items()}
    small = World(SETTINGS["plain"])
    files["roots"] = {"library": small.tenant.public, "cases": roots.cases(small.tenant, small.roster)}
    for name, vectors in files.items():
        path = Path(__file__).with_name(f"{name}.json")
        text = json.dumps(vectors, indent=1, default=bytes.hex) + "\n"
        if sys.argv[1:] != ["--check"]:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path} is not what {__file__} writes")
