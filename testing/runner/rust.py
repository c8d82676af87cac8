"""Rust's tests as jobs."""

import json
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from cores import with_processes
from jobs import Job

WIRETAP = "binary_id(=lanternfold-trial::privacy) | binary_id(=lanternfold-trial::discretion)"
SIMULATION = "package(=lanternfold-simulation) | package(=lanternfold-fuzzing)"
SEEDS = "package(=lanternfold-simulation) & test(/^seeds::/)"
WITH_PROCESSES = f"kind(test) & rdeps(=lanternfold-testbed) & not ({SIMULATION})"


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
            with_processes(
                f"{self.label}{binary} {test}",
                self.nextest("run", f"binary_id(={binary}) & test(={test})", "--no-capture", *more),
                self.environment,
            )
            for binary, suite in json.loads(listed)["rust-suites"].items()
            for test, case in suite["testcases"].items()
            if case["filter-match"]["status"] == "matches"
        ]
