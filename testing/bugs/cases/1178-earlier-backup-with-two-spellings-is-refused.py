"""The release before held "café.txt" in two spellings, as from a Mac and from Windows. Its export is added to a
library of this release with the documented command. Nothing at all is imported. control: only one spelling was
stored."""

import hashlib
import json
import unicodedata

from harness.earlier import unpack
from harness.local import Up
from harness.scene import CONTROL, text_of, verdict, write

NFC, NFD = (unicodedata.normalize(form, "café.txt") for form in ("NFC", "NFD"))
texts = {"last.txt": b"The last write.\n", NFD: b"Decomposed.\n"} | ({} if CONTROL else {NFC: b"Composed.\n"})
# The sample has the index of that program's export, and these are its lines for the three.
unpack("local")
index = "".join(line for line in text_of("said/index.jsonl").splitlines(True) if json.loads(line)["name"] in texts)
write("backup/index.jsonl", index)
write("backup/index.jsonl.sha256", f"{hashlib.sha256(index.encode()).hexdigest()}  index.jsonl\n")
for name, text in texts.items():
    write(f"backup/documents/{name}", text)

new = Up(home="new")
put = new.writer("put", "backup/documents", "--details", "backup/index.jsonl")
got = new.reader("get", "last.txt")
twins = [new.get("café.txt"), new.get("café (2).txt")]
verdict(
    got.data == texts["last.txt"]
    and not put.code
    and twins == ([texts[NFD], None] if CONTROL else [texts[NFC], texts[NFD]]),
    "all three documents, one of them under another name",
    f"put gives [{put}]; get last.txt exits with {got.code}",
)
