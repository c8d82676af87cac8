"""The Node package gets long documents with `orText` and several slots. One's text is short, and the other's is long too.
Each must come whole. With `control` the texts are asked for by their own names. With `large` the library is."""

import hashlib
import os
import sys

from harness.clients import in_node
from harness.local import Up
from harness.scene import CONTROL, verdict

READER = """
const { createHash } = await import("node:crypto");
const digest = ({ bytes, outcome }) => (bytes ? createHash("sha256").update(bytes).digest("hex") : outcome);
const get = (name) => reader.get(name, { slots: 4, orText: true }).then(digest, ({ message }) => message);
console.log(JSON.stringify(await Promise.all(words.map(get))));
"""
library, texts = (
    Up("--long-documents", *["--large-from", 0] * ("large" in sys.argv)),
    {"brief": os.urandom(2000), "record": os.urandom(600_000)},
)
for name, text in texts.items():
    library.writer.store(name, os.urandom(700_000))
    library.writer.store(f"{name}.txt", text)
got = in_node(library.reader, READER, *(name + ".txt" * CONTROL for name in texts))
verdict(got == [hashlib.sha256(text).hexdigest() for text in texts.values()], "both texts", got)
