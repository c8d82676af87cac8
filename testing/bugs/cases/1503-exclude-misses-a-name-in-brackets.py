"""A folder is excluded by its exact name, which has square brackets. control: the brackets are round."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

sealed = "Doe v. Roe (sealed)" if CONTROL else "Doe v. Roe [sealed]"
library = Up(*PILOT)
write("matters/Ash v. Elm/order.txt", "Affirmed.")
write(f"matters/{sealed}/child.txt", "The child's name.")
said = library.writer("sync", "matters", "--exclude", sealed)
verdict(library.get(f"{sealed}/child.txt") is None, "it is left out, or the pattern is refused", said)
