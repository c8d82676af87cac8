"""A text in Mac Roman has one accent. It must be found by that word, or else draw a caution or be listed by
`is:scan`. The control is the same text in Windows-1252."""

import re

from harness.clients import finds
from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict

library = Up(*PILOT)
done = library.writer.put("ruling.txt", "Martín v. Ash\r".encode("cp1252" if CONTROL else "mac_roman"))
if done.code == 2 or re.search("(?i)garbled|encoding|UTF-8|code page", done.err):
    verdict(True, "a refusal or a caution", done)
library.admin.must("index")
need(finds(library.reader, "Ash", "ruling.txt"), "the text is not indexed")
is_right = any(finds(library.reader, words, "ruling.txt") for words in ("Martín", "is:scan"))
verdict(is_right, "it is found by Martín, or listed by is:scan", "that" if is_right else f"neither, after {done}")
