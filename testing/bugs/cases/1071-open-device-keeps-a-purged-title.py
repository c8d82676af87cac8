"""A device stays open through a purge, and hears of it. Its state folder should then no longer yield the title. To
see, the files that it wrote from the purge on are set aside, and it is searched with the library stopped. In the
control the device is closed during the purge, and lists afterwards."""

import json
import time
from pathlib import Path

from harness.clients import room
from harness.local import Up
from harness.programs import end
from harness.scene import CONTROL, need, verdict, wait_for, write

library = Up()
write("in/sealed.txt", "Testimony.\n")
write("in/other.txt", "Affirmed.\n")
library.writer.must("put", "in", "--details", write("list.csv", "name,title\nsealed.txt,Marrowby v. Quince\n"))
api = room(library.reader)


def total():
    return api("GET", "other.txt")[0] != 200 or json.loads(api("GET", None, route="search", q="marrowby")[2]).get(
        "total"
    )


def stored():
    return {path for path in Path(library.reader.state).rglob("*") if path.is_file()}


need(wait_for(lambda: total() == 1, 15), "the device never had the title")
if CONTROL:
    end(api.process)
before = stored()
library.admin.must("purge", "sealed.txt")
if CONTROL:
    library.reader.must("ls")
else:
    need(wait_for(lambda: total() == 0, 15), "the device did not hear of the purge")
time.sleep(10)
end(api.process)
library.close()
for path in stored() - before:
    path.unlink()
found = library.reader("search", "marrowby", "--json")
verdict("Marrowby v. Quince" not in found.out, "no trace of the title on a device that has heard of the purge", found)
