"""A collection's ruling is cited by one of the collection's documents and by one of everybody's. A search covers
both, so `--citing` must list both, or say that it left some out. In the control both citers are the collection's."""

from harness.clients import names, search
from harness.local import Up
from harness.scene import CONTROL, need, verdict, write

library, OWN = Up("--collections", "A"), ("--collection", "A")
writer, reader = library.person("writer-A"), library.person("reader-A")
write("own/ruling", "It is so ordered.\n")
writer.must("put", "own", "--details", write("list.csv", "name,title,citations\nruling,Poe v. Birch,2 U.S. 20\n"), *OWN)
writer.store("memo", "Our memo follows 2 U.S. 20.", *OWN)
writer.store("note", "We rely on 2 U.S. 20.", *(OWN if CONTROL else ["--everybody"]))
library.admin.must("index")
need("note" in names(search(reader, *OWN, "--text", "2 U.S. 20")), "the citer is not indexed")
found = sorted(names(search(reader, *OWN, "--citing", "ruling")))
verdict(found == ["memo", "note"], "both citers", found)
