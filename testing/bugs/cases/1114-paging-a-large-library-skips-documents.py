"""In a large library, `next` skips documents if results of an earlier page are deleted meanwhile. The control
deletes nothing."""

from harness.clients import all_pages, names, search, store
from harness.local import Up
from harness.scene import CONTROL, conclude

library = Up("--large-from", "0")
everything = {f"case-{n:02}" for n in range(30)}
store(
    library.writer,
    [
        {"name": name, "title": f"Moreau v. Tenant {name[-2:]}", "text": "The eviction is stayed."}
        for name in sorted(everything)
    ],
)
library.admin.must("index")

searches = {"by name": ["moreau"], "of the text": ["--text", "eviction"]}
first = {kind: search(library.reader, "--limit", "12", *words) for kind, words in searches.items()}
deleted = [] if CONTROL else [name for name in names(first["by name"]) if name in names(first["of the text"])][:5]
for name in deleted:
    library.writer.must("rm", name)
library.admin.must("index")  # A following indexer does this within seconds.

skipped = {}
for kind, words in searches.items():
    hits, last = all_pages(library.reader, "--limit", "12", *words, first=first[kind])
    skipped[kind] = sorted(everything - set(deleted) - {hit["name"] for hit in hits})
    print(
        f"search {kind}: {len(hits)} results; the last page has next={last['next']}, cut_short={last.get('cut_short', False)}; skipped {skipped[kind]}"
    )
expected = "Expected every document that was there throughout on some page"
if any(skipped.values()):
    conclude(
        True,
        f"{expected}; got {len(skipped['by name'])} skipped by name and {len(skipped['of the text'])} in the text, after {len(deleted)} deletions.",
    )
conclude(False, f"{expected}; got that.")
