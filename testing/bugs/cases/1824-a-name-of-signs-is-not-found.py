"""A large library has a document whose name has no word in it. "An exact name always finds its document."
control: the name has a word."""

from harness.clients import names, search, store
from harness.local import Up
from harness.scene import CONTROL, verdict

name = "§§ notes" if CONTROL else "§§"
library = Up("--large-from", 0)
store(library.writer, [{"name": f"case-{number}"} for number in range(40)])
store(library.writer, [{"name": name}])
library.admin.must("index")
found = names(search(library.reader, name))
verdict(name in found, f"{name} on the first page", found)
