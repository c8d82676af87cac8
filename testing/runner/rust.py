"""Rust's tests as jobs."""

import json
import re
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from cores import with_processes
from jobs import Job
from memory import in_memory_if_fit

WIRETAP = "binary_id(=lanternfold-trial::privacy) | binary_id(=lanternfold-trial::discretion)"
SIMULATION = "package(=lanternfold-simulation) | package(=lanternfold-fuzzing)"
SEEDS = "package(=lanternfold-simulation) & test(/^seeds::/)"
WITH_PROCESSES = f"kind(test) & rdeps(=lanternfold-testbed) & not ({SIMULATION})"


def source_of(binary: str, test: str) -> str:
    """Of a test of the commands or of the operators' tools: its function, and those of its file that it leads to."""
    package, _, target = binary.partition("::")
    *modules, function = test.split("::")
    stem = Path("crates", package, "tests", target, *modules)
    file = next((file for file in (stem.with_suffix(".rs"), stem / "mod.rs") if file.exists()), None)
    if binary not in ("lanternfold::commands", "lanternfold::operators") or not file:
        return ""
    functions = re.finditer(r"^( *)(?:pub\S* )?(?:async )?fn (\w+).*?^\1}", file.read_text(), re.DOTALL | re.MULTILINE)
    bodies, source, wanted = {found[2]: found[0] for found in functions}, "", {function}
    while wanted := wanted & bodies.keys():
        source += "".join(bodies.pop(name) for name in wanted)
        wanted = set(re.findall(r"\w+", source))
    return source


@dataclass(frozen=True)
class Built:
    """Rust's test programs, as `cargo nextest list` has described them. Running these never waits for Cargo's lock."""

    label: str
    folder: Path
    environment: Mapping[str, str]

    def nextest(self, verb: str, selection: str, *more: str) -> list[str]:
        described = [f"--{kind}-metadata={self.folder}/{kind}.json" for kind in ("binaries", "cargo")]
        return ["cargo", "nextest", verb, *described, "-E", selection, *more]

    def each(self, selection: str, *more: str) -> list[Job]:
        """A job for each test."""
        listed = subprocess.check_output(self.nextest("list", selection, "--message-format=json", *more))
        return [
            in_memory_if_fit(
                with_processes(
                    f"{self.label}{binary} {test}",
                    self.nextest("run", f"binary_id(={binary}) & test(={test})", "--no-capture", *more),
                    self.environment,
                ),
                source_of(binary, test),
            )
            for binary, suite in json.loads(listed)["rust-suites"].items()
            for test, case in suite["testcases"].items()
            if case["filter-match"]["status"] == "matches"
        ]
