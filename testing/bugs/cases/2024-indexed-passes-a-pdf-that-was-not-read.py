"""For a while the indexer cannot start the process that reads PDFs, since its program has been moved. A PDF is stored. Once `indexed`
has reached that write, a search must find it or count it as unsearched. control: the program stays."""

import json
import os
import shutil

from harness.clients import names, room, search, store
from harness.documents import pdf, typed
from harness.local import Up
from harness.programs import spawn
from harness.scene import CONTROL, NEW, WORK, need, verdict, wait_for

library = Up("--large-from", 0)
store(library.writer, [{"name": "brief.txt", "text": "The notice was void."}])
spawn([shutil.copy(NEW, f"{WORK}/program"), *library.admin.on("indexer").words("index", "--follow")[1:]], "indexer.log")
need(wait_for(lambda: "brief.txt" in library.reader("search", "--text", "void").out, 60), "it was not indexed")
if not CONTROL:
    os.rename("program", "moved")
ruling = pdf([typed("The eviction is quashed.", *["The landlord gave no notice to the tenant."] * 20)])
stored = json.loads(room(library.writer)("PUT", "ruling.pdf", ruling)[2])["snapshot"]
has_reached = wait_for(lambda: search(library.reader, "--text", "void")["indexed"] >= stored, 20)
page = search(library.reader, "--text", "quashed")
if not CONTROL:
    os.rename("moved", "program")
need(wait_for(lambda: names(search(library.reader, "--text", "quashed")), 90), "it was never read")
verdict(not has_reached or names(page) or page["unsearched"], f"the ruling, or `indexed` below {stored}", page)
