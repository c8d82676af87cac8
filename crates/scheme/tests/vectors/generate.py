#!/usr/bin/env python3
"""Writes the known answers beside this file, from an independent implementation of the scheme. Needs numpy.

    generate.py path/to/scheme.py
"""
import importlib.util
import json
import random
import sys
from pathlib import Path

import numpy as np

spec = importlib.util.spec_from_file_location("reference", sys.argv[1])
reference = sys.modules["reference"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(reference)

STRIPES, WIDTH = 5, 128
BESIDE_A_DOCUMENT = 204  # the bytes of a seat that bind and describe its document


def document(slot, seat_bytes):
    """Each slot's length and bytes follow from its number, so that the vectors need not hold the library."""
    state, out = slot + 1, []
    for _ in range(slot * 89 % (seat_bytes + 1)):
        state = (state * 1664525 + 1013904223) % 2**32
        out.append(state >> 24)
    return np.array(out, np.uint8)


def laid_out(document, lanes):
    """Cut into equal parts, rounded up to 64 bytes, each at the start of its lane."""
    part = -(-len(document) // (lanes * 64)) * 64
    out = np.zeros((lanes, WIDTH), np.uint8)
    for lane in range(lanes):
        own = document[lane * part :][:part]
        out[lane, : len(own)] = own
    return out.ravel()


def text(array):
    return array.tobytes().hex()


for lanes, axes, slot in [(7, 1, 70), (3, 2, 95)]:
    rng, scheme, seat_bytes = random.Random(slot), reference.Scheme(lanes=lanes, axes=axes), lanes * WIDTH
    library = np.array([laid_out(document(s, seat_bytes), lanes) for s in range(STRIPES * scheme.k)])
    shards = np.stack([scheme.encode(stripe) for stripe in library.reshape(STRIPES, scheme.k, -1)], axis=1)
    shape = (lanes, axes, scheme.t, scheme.side(STRIPES))
    noise = np.frombuffer(rng.randbytes(int(np.prod(shape))), np.uint8).reshape(shape)
    queries = scheme.query(slot, STRIPES, noise)
    answers = np.array([scheme.answer(query, shard) for query, shard in zip(queries, shards)])
    shares = rng.sample(range(scheme.n), scheme.needed)
    fold = scheme.fold(shares, answers[shares])
    vector = {
        "settings": {"lanes": lanes, "axes": axes, "slot_bytes": seat_bytes - BESIDE_A_DOCUMENT},
        "stripes": STRIPES,
        "slot": slot,
        "noise": text(noise),
        "shard_of_last_share": [text(piece) for piece in shards[-1]],
        "queries": [text(query) for query in queries],
        "answers": [text(answer) for answer in answers],
        "folded_shares": shares,
        "fold": text(fold),
        "unfolded": text(scheme.unfold(shares, fold, slot)),
    }
    path = Path(__file__).with_name(f"lanes-{lanes}-axes-{axes}.json")
    path.write_text(json.dumps(vector, indent=1) + "\n")
