"""docs/collections.md says that `log` without --collection covers all collections. With a name it shows only
everybody's writes, and says nothing of that. With `control` the document is everybody's."""

from harness.programs import must, tenant
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, no_scene, verdict

library = Rehearsal()
must(tenant("collection", "create", "Housing"))
must(tenant("collection", "add", "Housing", "clerk", "--write"))
must(library.writer.put("advice.txt", "Settle.", *(("--everybody",) if CONTROL else ("--collection", "Housing"))))
if "advice.txt" not in must(library.admin("log")).out:
    no_scene("the whole log lacks the write")
must(library.writer.put("advice.txt", "Wait.", "--everybody"))
must(library.writer.put("other.txt", "Wait.", "--everybody"))
counts = [
    len(library.admin.must("log", "advice.txt", *chosen).out.splitlines())
    for chosen in ((), ("--collection", "Housing"))
]
verdict(
    counts == [2, 0 if CONTROL else 1], "both writes in `log advice.txt`, and only Housing's if that is chosen", counts
)
