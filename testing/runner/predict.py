#!/usr/bin/env python3
"""Plays a record of the tests' times through the packing, and says how long each phase would take.

    testing/runner/predict.py bench/results/test-times.tsv [CORES]

It takes every job to last as long as it did, so it knows nothing of how jobs slow each other.
"""

import heapq
import sys
from collections.abc import Sequence
from pathlib import Path

from jobs import Entry, read_record
from packing import Packing


def play(entries: Sequence[Entry], cores: int) -> tuple[float, int]:
    """The seconds that these take, and the most that run at once."""
    record = {entry.job.name: entry.times for entry in entries}
    placed = {entry.job.name: entry.job for entry in entries if entry.job.cores}
    packing, now, most = Packing(range(cores), placed.values(), record), 0.0, 0
    ends: list[tuple[float, str]] = []
    while True:
        for job, _ in packing.start_what_fits():
            heapq.heappush(ends, (now + record[job.name].seconds, job.name))
        most = max(most, len(ends))
        if not ends:
            break
        now, name = heapq.heappop(ends)
        packing.end(placed[name])
    # The others use what is idle.
    longest = max(times.seconds for times in record.values())
    return max(now, longest, sum(times.processor_seconds for times in record.values()) / cores), most


def main(record: str, cores: str = "32") -> None:
    entries, total = sorted(read_record(Path(record)), key=lambda entry: entry.start), 0.0
    for phase in dict.fromkeys(entry.phase for entry in entries):
        own = [entry for entry in entries if entry.phase == phase]
        seconds, most = play(own, int(cores))
        busy = sum(entry.times.processor_seconds for entry in own) / seconds / int(cores)
        print(f"{seconds / 60:5.1f} minutes, {busy:4.0%} busy, {len(own):3} jobs, {most:2} placed at once: {phase}")
        total += seconds
    print(f"{total / 60:5.1f} minutes in all")


if __name__ == "__main__":
    main(*sys.argv[1:])
