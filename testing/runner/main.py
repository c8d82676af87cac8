"""Runs a tier of the tests, and prints what the failed ones said. `scripts/test` calls this."""

import argparse
import os
import shutil
import signal
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from jobs import read_record, write_record
from machine import Machine, Outcome
from suites import Gate, Long

LINES_SHOWN = 150
# A job's lines that begin so are shown even if it passes.
COUNTED = "Counted: "


def report(outcomes: Sequence[Outcome]) -> None:
    counts = []
    for outcome in outcomes:
        lines = outcome.log.read_text(errors="replace").splitlines() if outcome.log.exists() else []
        counts += [line for line in lines if line.startswith(COUNTED)]
        if not outcome.passed:
            print(f"\n== {outcome.job.name}, from the end of {outcome.log}", *lines[-LINES_SHOWN:], sep="\n")
    print(*sorted(counts), *(f"Failed: {one.job.name}" for one in outcomes if not one.passed), sep="\n")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test")
    parser.add_argument("--long", action="store_true")
    parser.add_argument("--only", default="", metavar="RE")
    options = parser.parse_args()

    target = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
    logs = target / "test-logs"
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    print(f"Each job's output goes to {logs}", flush=True)

    # The packing goes by the last run that was committed.
    record = Path("bench/results", "test-times-long.tsv" if options.long else "test-times.tsv")
    began, machine = time.monotonic(), Machine(logs, {entry.job.name: entry.times for entry in read_record(record)})
    for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, lambda *_: machine.stop())
    (Long if options.long else Gate)(machine, target, options.only).run()
    if machine.is_stopped:
        return 1

    # That of a whole run lies where the next run of a few jobs does not remove it.
    own_record = (logs if options.only else target) / record.name
    write_record(own_record, machine.outcomes)
    report(machine.outcomes)
    failed = sum(not outcome.passed for outcome in machine.outcomes)
    print(f"That took {(time.monotonic() - began) / 60:.1f} minutes on {len(machine.cores)} cores.")
    print(f"The jobs' times are in {own_record}")
    print(f"{len(machine.outcomes) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
