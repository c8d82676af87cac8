"""Thirty servers go back to copies. Since those, a filing was purged, and a redacted one was stored under its name and
then corrected. A ruling was only replaced. `export` and `give-up` must save the earlier ruling, and not the purged
filing. The control leaves the correction out."""

from pathlib import Path

from harness.programs import must
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

SEALED, EARLIER = "The witness lives at 4 Mill Lane.", "Affirmed."
library = Rehearsal(40)
library.put("filing", SEALED)
library.put("ruling", EARLIER)


def a_days_work():
    library.put("ruling", "Reversed.")
    must(library.admin("purge", "filing"))
    library.put("filing", "The witness lives at [redacted]")
    if not CONTROL:
        library.put("filing", "The witness lives at [redacted].")
    # This one ends the history that tells of the first.
    library.put("note", "A note.")
    must(library.admin("purge", "note"))


library.go_back(30, a_days_work)
fates = library.fates()
library.admin("export", "backup")
saved = {path.read_bytes() for path in Path("backup").rglob("*") if path.is_file()}
has_sealed, has_earlier = SEALED.encode() in saved, EARLIER.encode() in saved
verdict(
    has_earlier and not has_sealed and (fates.get("filing"), fates.get("ruling")) == ("lost", "older"),
    "the earlier ruling is saved, and the purged filing is not",
    f"give-up says {fates}; exported: the ruling {has_earlier}, the purged filing {has_sealed}",
)
