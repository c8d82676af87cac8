"""A Python program opens its client with state="state", changes its directory, and then writes and reads. Later the
whole library is put back to an older copy. At its next start the program must refuse that. With `control` it does
not change its directory."""

import os
import shutil
import subprocess

from harness.local import Up
from harness.scene import CONTROL, PYTHON, need, verdict, write

PROGRAM = """
import os, sys
from lanternfold import Client, Error
with Client("library/writer.toml", state="state") as library:
    if sys.argv[1:]:
        library.get("order.txt")
        os.chdir(sys.argv[1])
        library.put("order.txt", b"vacated")
    try:
        print(library.get("order.txt").decode())
    except Error as error:
        print(type(error).__name__)
"""


def program(*folder):
    ran = subprocess.run([PYTHON, "-c", PROGRAM, *folder], stdout=subprocess.PIPE, text=True, timeout=100)
    need(ran.returncode == 0, "the program failed")
    return ran.stdout.strip()


def restart(between):
    library.close()
    between()
    return Up()


library = Up()
write("inbox/order.txt", "in force")
library.writer.must("put", "inbox/order.txt")
library = restart(lambda: shutil.copytree("library", "copy"))
need(program("." if CONTROL else "inbox") == "vacated", "the program did not see its write")
print("the inbox now holds", sorted(os.listdir("inbox")))
library = restart(lambda: (shutil.rmtree("library"), os.rename("copy", "library")))
need(library.get("order.txt") == b"in force", "the older copy cannot be read by a new device")
got = program()
verdict(got != "in force", "a refusal, since this device has read 'vacated'", got)
