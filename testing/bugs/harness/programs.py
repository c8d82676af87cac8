"""Running the command and other programs. Whatever is started here ends with the case."""

import atexit
import contextlib
import os
import signal
import subprocess
import time
from collections import namedtuple

from .scene import NEW, no_scene, read, write

_children = []


class Done(namedtuple("Done", "code data err")):
    """How a command ended. It also has the `seconds` that it took."""

    @property
    def out(self):
        return self.data.decode(errors="replace")

    def __repr__(self):
        return f"exit {self.code}: {(self.out[:600] + self.err[-900:]).strip()}"


class Person:
    """The command with one profile, on one device."""

    def __init__(self, profile, state, program=NEW):
        self.profile, self.state, self.program = os.path.abspath(profile), os.path.abspath(state), program

    def __call__(self, *words, **options):
        return run(*self.words(*words)[1:], program=self.program, **options)

    def words(self, *words):
        return [self.program, "--profile", self.profile, "--state", self.state, *map(str, words)]

    def on(self, device):
        return Person(self.profile, f"state-{device}", self.program)

    def must(self, *words):
        """A step of the scene. It is repeated if the library says to try again."""
        for _ in range(8):
            if (done := self(*words)).code not in (4, 7):
                break
            time.sleep(1)
        return must(done)

    def put(self, name, content, *options):
        return self("put", write("upload", content), "--name", name, *options)

    def store(self, name, content, *options):
        return must(until(lambda: self.put(name, content, *options)))


def holder(name):
    """Whoever has the profile NAME.toml."""
    return Person(f"{name}.toml", f"state-{name}")


def run(*words, program=NEW, patience=170, **options):
    began, line = time.monotonic(), [program, *map(str, words)]
    try:
        ran = subprocess.run(line, capture_output=True, stdin=subprocess.DEVNULL, timeout=patience, **options)
        code = ran.returncode
    except subprocess.TimeoutExpired as late:
        ran, code = late, 124
    done = Done(code, ran.stdout or b"", (ran.stderr or b"").decode(errors="replace").strip())
    done.seconds = time.monotonic() - began
    return done


def must(done):
    return no_scene(done) if done.code else done


def do(*words):
    return must(run(*words))


def tenant(*words, folder="tenant"):
    return run("tenant", "--dir", folder, *words)


def until(action, seconds=30):
    """Repeats a command until it succeeds, and returns its last outcome."""
    deadline = time.monotonic() + seconds
    while (done := action()).code and time.monotonic() < deadline:
        time.sleep(0.5)
    return done


def spawn(command, log=None, **options):
    with open(log, "ab") if log else contextlib.nullcontext() as file:
        streams = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file}
        _children.append(process := subprocess.Popen([*map(str, command)], start_new_session=True, **streams | options))
    return process


def end(process, how=signal.SIGTERM):
    """Ends a process that was started here, with its whole group."""
    if process.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            if how != signal.SIGKILL:
                os.killpg(process.pid, signal.SIGCONT)
                process.send_signal(how)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(20)
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def open_files(process):
    """The paths that a process has open, with how far it has read each."""
    found, own = {}, f"/proc/{process.pid}"
    with contextlib.suppress(OSError):
        for number in os.listdir(f"{own}/fd"):
            with contextlib.suppress(OSError):
                found[os.readlink(f"{own}/fd/{number}")] = int(read(f"{own}/fdinfo/{number}").split()[1])
    return found


def connections_of(process):
    """Its lines from `ss`. With `-p` that would first read every file of every process, which can take seconds."""
    marks = {f"ino:{path[8:-1]}" for path in open_files(process) if path.startswith("socket:[")}
    lines = run("-HtneiO", "state", "established", program="ss").out.splitlines()
    return [line for line in lines if marks.intersection(line.split())]


def megabytes(process):
    return int(read(f"/proc/{process.pid}/statm").split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


@atexit.register
def _end_all():
    for process in _children:
        end(process, signal.SIGKILL)
