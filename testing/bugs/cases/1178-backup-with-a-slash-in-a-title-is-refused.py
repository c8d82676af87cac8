"""`tenant collection create` takes the title "Housing/Eviction". `up --from` then refuses every export of that
library. control: the title has a hyphen."""

from harness.local import Up
from harness.programs import must, run
from harness.rehearsal import Rehearsal
from harness.scene import CONTROL, verdict

title = "Housing-Eviction" if CONTROL else "Housing/Eviction"
library = Rehearsal(10)
created = run("tenant", "collection", "create", title)
if created.code == 2:
    verdict(True, "a backup that can be brought up", "the title is refused from the start")
must(created)
must(run("tenant", "collection", "add", title, "clerk", "--write"))
library.put("advice", "Settle.", "--collection", title)
must(library.admin("export", "backup"))
library.stop(*library.all)

new = Up("--from", "backup", may_fail=True, home="new")
got = new.admin("get", "--collection", title, "advice") if new.is_ready else new.said
verdict(new.is_ready and got.data == b"Settle.", "a library with the export's document", got)
