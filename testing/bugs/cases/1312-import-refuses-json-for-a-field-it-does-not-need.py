"""JSON records have their text in `text`, and their layout as a list in `content`. control: that list is in `layout`."""

import json

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

library = Up(*PILOT)
record = {"name": "a.txt", "text": "Affirmed.", "layout" if CONTROL else "content": [{"type": "paragraph"}]}
done = library.writer("import", write("records.jsonl", json.dumps(record) + "\n"))
verdict(library.get("a.txt") == b"Affirmed.", "the record's text is stored", done)
