"""Runs every test, or those whose names match a pattern, and prints what the failed ones said. `scripts/test` calls this."""

import csv
import os
import shutil
import signal
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from machine import Machine, Outcome
from suites import Suites

# The last recorded run, which says what to begin first. A run leaves its own in the folder of logs.
RECORD = Path("bench/results/test-times.tsv")
LINES_SHOWN = 150


def read_record() -> dict[str, float]:
    with RECORD.open() as file:
        return {row["job"]: float(row["seconds"]) for row in csv.DictReader(file, delimiter="\t")}


def write_record(path: Path, outcomes: Sequence[Outcome]) -> None:
    with path.open("w") as file:
        rows = csv.writer(file, delimiter="\t", lineterminator="\n")
        rows.writerow(["job", "cores", "start", "seconds", "processor seconds"])
        for one in sorted(outcomes, key=lambda outcome: outcome.job.name):
            rows.writerow([one.job.name, one.job.cores, *map(round, (one.start, one.seconds, one.processor_seconds))])


def main(chosen: str = "") -> int:
    target = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
    logs = target / "test-logs"
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    print(f"Each job's output goes to {logs}", flush=True)

    began, machine = time.monotonic(), Machine(logs, read_record())
    for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, lambda *_: machine.stop())
    Suites(machine, target, chosen).run()
    if machine.is_stopped:
        return 1

    write_record(logs / RECORD.name, machine.outcomes)
    failed = [outcome for outcome in machine.outcomes if not outcome.passed]
    for outcome in failed:
        lines = outcome.log.read_text(errors="replace").splitlines()
        print(f"\n== {outcome.job.name}, from the end of {outcome.log}", *lines[-LINES_SHOWN:], sep="\n")
    print(*(f"Failed: {outcome.job.name}" for outcome in failed), sep="\n")
    print(f"That took {(time.monotonic() - began) / 60:.1f} minutes on {len(machine.cores.all)} cores.")
    print(f"{len(machine.outcomes) - len(failed)} passed, {len(failed)} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
