"""The release before held "Peña.txt" in two spellings, as from a Mac and from Windows. Its export is added to a
library of this release with the documented command. Nothing at all is imported. control: only one spelling was
stored."""

import unicodedata

from harness.local import Up
from harness.programs import must
from harness.scene import CONTROL, OLD, verdict, write

old = Up(program=OLD, home="old")
must(old.writer("put", write("other.txt", "Another ruling.")))
for form in ["NFD"] if CONTROL else ["NFD", "NFC"]:
    must(old.writer("put", write("upload", form), "--name", unicodedata.normalize(form, "Peña.txt")))
must(old.admin("export", "backup"))
old.close()

new = Up(home="new")
put = new.writer("put", "backup/documents", "--details", "backup/index.jsonl")
got = new.reader("get", "other.txt")
verdict(
    got.data == b"Another ruling."
    and not put.code
    and [new.get("Peña.txt"), new.get("Peña (2).txt")] == [b"NFC", b"NFD"],
    "all three documents, one of them under another name",
    f"put gives [{put}]; get other.txt exits with {got.code}",
)
