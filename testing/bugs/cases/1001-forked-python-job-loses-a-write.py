"""A Python program looks at the library, closes its client, and then runs each job in a forked process with a client
of its own, as python/README.md asks. A job that repeats an earlier job's write gets a receipt, and nothing is
written. With `control` the program does not look at the library before it forks."""

import subprocess

from harness.local import Up
from harness.scene import CONTROL, PYTHON, need, verdict

JOBS = """
import multiprocessing, sys
from lanternfold import Client

def job(action, *arguments):
    with Client("library/writer.toml", "state-python") as library:
        print(f"{action}{arguments}: {getattr(library, action)(*arguments)}", flush=True)

def run(*arguments):
    process = multiprocessing.get_context("fork").Process(target=job, args=arguments)
    process.start()
    process.join()
    assert process.exitcode == 0

if sys.argv[1] == "look":
    with Client("library/writer.toml", "state-python") as library:
        library.names()
for status in (b"hearing on Monday", b"hearing is off", b"hearing on Monday"):
    run("put", "calendar.txt", status)
for copy in (b"filed by mistake", b"filed by mistake again"):
    run("put", "sealed.txt", copy)
    run("delete", "sealed.txt")
"""


library = Up()
ran = subprocess.run([PYTHON, "-c", JOBS, "no" if CONTROL else "look"], timeout=150)
need(ran.returncode == 0, "a job failed")
got, expected = [library.get("calendar.txt"), library.get("sealed.txt")], [b"hearing on Monday", None]
verdict(got == expected, f"what the last receipts were for, {expected}", str(got))
