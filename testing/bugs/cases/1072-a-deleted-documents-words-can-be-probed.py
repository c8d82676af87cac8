"""A large library was indexed once, and no indexer follows it. A document is deleted. A writer stores a placeholder
under its name, and any reader's search then tells which words and phrases the deleted one had. In the control
`index` runs after the deletion."""

import time

from harness.clients import names, search, store
from harness.documents import fillers
from harness.local import Up
from harness.programs import Person, must
from harness.scene import CONTROL, verdict, write

library = Up("--large-from", 0)
store(
    library.writer,
    fillers(20, 30) + [{"name": "report.txt", "text": "The informant lives in the lighthouse at the harbour."}],
)
must(library.admin("index"))
must(library.writer("rm", "report.txt"))
if CONTROL:
    must(library.admin("index"))
time.sleep(10)
print("before the placeholder:", search(library.reader, "--text", "lighthouse"))
must(library.writer("put", write("report.txt", "placeholder")))
device = Person("library/reader.toml", "new-device")
found = {words: names(search(device, "--text", words)) for words in ("lighthouse", "windmill", '"informant lives"')}
verdict(not any(found.values()), "no search to tell the deleted document's words", found)
