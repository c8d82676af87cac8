"""A case's settings, its files, and its verdict."""

import atexit
import os
import runpy
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

# Cases change their network and their mounts.
if "CASE_IS_ISOLATED" not in os.environ:
    sys.exit("Start a case with testing/bugs/run.")

NEW, OLD, PYTHON = (os.environ.get(name) for name in ("LANTERNFOLD", "LANTERNFOLD_OLD", "PYTHON"))
REPO, WORK, PORT = os.environ["REPO"], os.getcwd(), 12000
CONTROL = "control" in sys.argv[1:]


def conclude(is_bug, line):
    print(" ".join(f"{'BUG' if is_bug else 'Right'}. {line}".split()), flush=True)
    sys.exit(1 if is_bug else 0)


def verdict(is_right, expected, got):
    conclude(not is_right, f"Expected: {expected}. Got: {got}.")


def no_scene(why):
    print("The scene could not be set:", *str(why).split(), flush=True)
    sys.exit(2)


def missed_the_moment(why):
    """For a scene that must win a race with the product, and has lost it."""
    print("The moment was missed:", *str(why).split(), flush=True)
    sys.exit(3)


def need(holds, why):
    if not holds:
        no_scene(why)


def retell(case, *words):
    """Runs another case with these words added."""
    sys.argv += words
    runpy.run_path(str(Path(sys.argv[0]).with_name(f"{case}.py")))


def wait_for(test, seconds, pause=0.5):
    """Repeats `test` until its outcome is true, and returns the last."""
    deadline = time.monotonic() + seconds
    while not (outcome := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return outcome


def write(path, content):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def read(path):
    return Path(path).read_bytes()


def text_of(path):
    return read(path).decode(errors="replace")


def edit(path, old, new):
    need(old in text_of(path), f"{path} lacks {old}")
    write(path, text_of(path).replace(old, new))


def put_back(copy, folder):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def _unexpected(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    print(f"The scene could not be set: {error[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = _unexpected
signal.signal(signal.SIGTERM, lambda *_: no_scene("it was told to end"))
