"""A Node program reads file after file into one buffer that it shares with its workers, and calls `put` for each without waiting.
Each name must hold the bytes that it was given. control: the buffer is not shared."""

from harness.clients import in_node
from harness.local import Up
from harness.scene import CONTROL, verdict

library, letters = Up(), list("abcdefgh")
source = f"const bytes = new Uint8Array(new {'ArrayBuffer' if CONTROL else 'SharedArrayBuffer'}(1000));"
source += """const receipts = await Promise.all(words.map((letter) => reader.put(letter, bytes.fill(letter.charCodeAt(0)))));
console.log(receipts.length);"""
in_node(library.writer, source, *letters)
held = ["".join(sorted(set(library.reader.must("get", letter).out))) for letter in letters]
verdict(held == letters, letters, held)
