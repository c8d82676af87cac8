"""A program ignores SIGCHLD, as servers do to be rid of their children. It puts a sound PDF and a damaged one with the Python
package, and then with the command, which inherits that. control: it leaves the signal alone."""

import signal
import subprocess

from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, PYTHON, verdict, write

PROGRAM = """
from lanternfold import Client
with Client("library/writer.toml", state="state") as library:
    for name in ("sound.pdf", "damaged.pdf"):
        library.put(f"python/{name}", open(f"in/{name}", "rb").read())
"""


def ignore():
    signal.signal(signal.SIGCHLD, signal.SIG_DFL if CONTROL else signal.SIG_IGN)


library = Up()
write("in/sound.pdf", pdf([typed("The judgment is affirmed.")]))
write("in/damaged.pdf", "%PDF-1.4\nnothing more")
said = subprocess.run([PYTHON, "-c", PROGRAM], preexec_fn=ignore, capture_output=True, text=True).stderr[-300:]
done = library.writer("put", "in", preexec_fn=ignore)
verdict(len(library.names()) == 4 and done.code == 0, "four documents", f"{library.names()}; {said}; {done}")
