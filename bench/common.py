"""What the benchmarks share: a running library, and trials against it."""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent


def add_library_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkout", type=Path, default=ROOT, help="a checkout after `cargo build --release`")
    parser.add_argument("--dir", type=Path, help="keeps the generated library here, or resumes the one that is here")
    parser.add_argument("--documents", type=int, default=20_000)
    parser.add_argument("--sizes", choices=["full", "mixed"], default="full")
    parser.add_argument("--port", type=int, default=7400)


class Library:
    def __init__(self, checkout: Path, folder: Path) -> None:
        self.program = checkout / "target/release/lanternfold"
        self.folder = folder

    def trial(self, *arguments: object) -> list[Any]:
        """The lines that one trial prints, of which the last is its summary. A broken promise ends the benchmark."""
        command = [f"{self.program}-trial", "run", "--profile", self.folder / "writer.toml", *arguments]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stderr[-1000:])
        return [json.loads(line) for line in done.stdout.splitlines()]


@contextlib.contextmanager
def running(options: argparse.Namespace, *up_arguments: object) -> Iterator[Library]:
    with tempfile.TemporaryDirectory(prefix="lanternfold-bench-") as scratch:
        library = Library(options.checkout.resolve(), options.dir or Path(scratch))
        command = [library.program, "up", "--dir", library.folder, "--port", options.port]
        command += ["--documents", options.documents, "--sizes", options.sizes, *up_arguments]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as up:
            try:
                if not (up.stdout and up.stdout.readline().startswith("ready")):
                    sys.exit("the library did not start")
                yield library
            finally:
                up.terminate()


def print_row(*cells: object) -> None:
    """One line of CSV. A wait that fell on a refusal is left empty."""
    print(",".join("" if c is None else f"{c:.0f}" if isinstance(c, float) else str(c) for c in cells), flush=True)
