"""The documents that are imported. Each follows from its number, so a record need not hold them."""

import itertools
import random

IMPORTED = "imported/"
LETTERS = "bcdfghjkmp"
WORDS = ["".join(parts) for parts in itertools.product("bdfklmnprt", "aeiou", "bdfklmnprt", "aou", "kmp")]
_lots = random.Random(0)
SENTENCES = [
    " ".join(WORDS[int(len(WORDS) ** _lots.random()) - 1] for _ in range(_lots.randint(6, 20))) + ". "
    for _ in range(5000)
]


def name_of(number: int) -> str:
    return f"{IMPORTED}{number}"


def word_of(number: int) -> str:
    """A word that only this document has, and that stemming leaves alone."""
    return "zq" + "".join(LETTERS[int(digit)] for digit in f"{number:08}") + "x"


def text_of(number: int) -> bytes:
    """Mostly about a kilobyte, and at most 15."""
    lots = random.Random(number)
    sentences = lots.choices(SENTENCES, k=min(120, int(lots.lognormvariate(2.5, 0.9))))
    return f"{word_of(number)} {''.join(sentences)}".encode()
