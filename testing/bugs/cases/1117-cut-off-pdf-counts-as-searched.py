"""A PDF is cut off and uploaded. Its first pages are indexed and the rest are not, so `is:scan` must list it. The
control uploads it whole."""

from harness.clients import finds
from harness.documents import pdf, typed
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict

library, lines = Up(*PILOT), ["The witness was sworn and then gave her evidence to the court."] * 12
whole = pdf([typed(*lines)] * 11 + [typed(*lines, "The marmalade is forfeit.")])
library.writer.store("opinion.pdf", whole if CONTROL else whole[: whole.index(b"\n16 0 obj")])
library.admin.must("index")
is_right = any(finds(library.reader, words, "opinion.pdf") for words in ("marmalade", "is:scan"))
verdict(is_right, "it is found by a word of its last page, or listed by is:scan", "that" if is_right else "neither")
