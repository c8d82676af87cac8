"""docs/collections.md says that `log` without --collection covers all collections. With a name it shows only
everybody's writes, and says nothing of that. With `control` the document is everybody's."""

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, verdict

library = Rehearsal()
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(library.writer.put("advice.txt", "Settle.", *(() if CONTROL else ("--collection", "Housing"))))
if "advice.txt" not in must(library.admin("log")).out:
    no_scene("the whole log lacks the write")
ran = library.admin("log", "advice.txt")
is_silent = ran.code == 0 and "advice.txt" not in ran.out and "collection" not in ran.err
verdict(not is_silent, "the write in `log advice.txt`, or word that collections are left out", ran)
