"""A reader pages through a search by name. Between two pages the library becomes large, whose results have another order. She must
be told to begin again, and then get each result once. control: the library stays small, and her pages go on."""

from harness.clients import all_pages, search, store
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up("--large-from", 1000 if CONTROL else 60)
store(library.writer, [{"name": f"ash-{n:02}.txt", "title": f"Ash v. Elm {n}"} for n in range(30)])
first = search(library.reader, "ash", "--limit", 10)
store(library.writer, [{"name": f"other-{n}"} for n in range(60)])
library.admin.must("index")
library.get("ash-00.txt")
second = library.reader("search", "--after", first["next"], "ash", "--limit", 10)
is_told = second.code == 2 and "begin the search again" in second.err
hits, _ = all_pages(library.reader, "ash", "--limit", 10, first=first if CONTROL else None)
listed = [hit["name"] for hit in hits]
verdict(is_told != CONTROL and len(listed) == len(set(listed)) == 30, "a refusal, and 30 results", (second, listed))
