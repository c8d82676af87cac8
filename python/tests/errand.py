"""One read or search, as `lanternfold-trial transcripts` asks for it. Its planted leak is to ask again for what it did
not find."""

import contextlib
import os
import sys

from lanternfold import Client, LongDocument, NotFound

profile, state, verb, subject, *slots = sys.argv[1:]


def outcome(library: Client) -> int | None:
    if verb == "search":
        return int(library.search_text(subject).total)
    with contextlib.suppress(NotFound, LongDocument):
        return len(library.get(subject, long=None if slots == ["1"] else int(slots[0])))
    return None


with Client(profile, state) as client:
    print(found := outcome(client))
    if os.environ["LANTERNFOLD_PLANT"] and not found:
        outcome(client)
