"""The package starts its PDF parser with the running interpreter, and an empty environment. If that interpreter
needs a variable to start, such as LD_LIBRARY_PATH, every PDF is called damaged, and a long one is stored without its
text. A launcher that fails without its variable stands in for such an interpreter. An exception passes. With
`control` it needs none."""

import os
import subprocess

from harness.documents import long_pdf
from harness.local import PILOT, Up
from harness.scene import CONTROL, PYTHON, WORK, verdict, write

PROGRAM = """
import os, sys
sys.executable = os.path.abspath("launcher")
from lanternfold import Client, Error
with Client("library/writer.toml", state="state") as library:
    try:
        print(library.put("ruling.pdf", open("ruling.pdf", "rb").read()).cautions)
    except Error as error:
        print(type(error).__name__)
"""
python, library = PYTHON, Up(*PILOT)
os.chmod(
    write(
        "launcher",
        f'#!/bin/sh\n[ -n "{"yes" if CONTROL else "$LD_LIBRARY_PATH"}" ] || exit 127\nexec "{python}" "$@"\n',
    ),
    0o755,
)
write("ruling.pdf", long_pdf())
said = subprocess.check_output([python, "-c", PROGRAM], text=True, env=dict(os.environ, LD_LIBRARY_PATH=WORK)).strip()
verdict(
    "damaged" not in said,
    "no word of damage for a sound PDF",
    f"{said}, and the library has {library.reader('ls').out.split()}",
)
