"""An office files its debt cases as collections/2024-Okafor/documents/. No export is involved. When the last loose
note is filed into documents/, `sync --delete` takes the folder for an exported collection: it deletes the case's
documents from the library, stores nothing, and exits with 0. With `control` the folder is called debts/."""

import os

from harness.local import Up
from harness.scene import CONTROL, need, verdict, write

case = ("debts" if CONTROL else "collections") + "/2024-Okafor"
library = Up()
for name in ("housing/lease.txt", "housing/notice.txt", "housing/reply.txt", "housing/order.txt"):
    write(f"office/{name}", name)
for name in ("documents/summons.txt", "documents/answer.txt", "note.txt"):
    write(f"office/{case}/{name}", name)
library.writer.must("sync", "office", "--delete")
need(len(library.names(case)) == 3, "the case was not stored")

os.rename(f"office/{case}/note.txt", f"office/{case}/documents/note.txt")
synced = library.writer("sync", "office", "--delete")
held = library.names(case)
print("put of one file:", library.writer("put", f"office/{case}/documents/summons.txt"), library.get("summons.txt"))
print("import:", library.writer("import", f"office/{case}", "--prefix", "i/"), library.names("i/"))
verdict(len(held) == 3, "the case's three documents", f"{held}, after {synced}")
