"""Another holder of the root key adds a person to a collection. `replace-root --stolen` undoes that, and prints an
empty list of what it undoes. So the tenant does not learn who could read the collection. With `control` the other
roster changes `restore_days`, which is printed."""

import shutil

from harness.programs import must, run
from harness.rehearsal import RECOVERY, Rehearsal
from harness.scene import CONTROL, read, verdict, write

Rehearsal(10)
must(run("tenant", "collection", "create", "Housing"))
shutil.copytree("tenant", "second")
if CONTROL:
    write("second/library.toml", read("second/library.toml").replace(b"restore_days = 30", b"restore_days = 20"))
    must(run("tenant", "--dir", "second", "sign"))
    must(run("tenant", "--dir", "second", "publish"))
else:
    must(run("tenant", "--dir", "second", "collection", "add", "Housing", "clerk"))
done = must(run("tenant", "replace-root", "--stolen", *RECOVERY))
word = "restore_days" if CONTROL else "Housing"
verdict(word in done.out + done.err, f"a line about {word}", done.out)
