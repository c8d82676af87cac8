"""What a job is, and the record of how long each took."""

import csv
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str | Path]
    # How many cores it may run on. With none it only computes, and uses whatever is idle.
    cores: int = 0
    # No other job runs on its cores.
    is_quiet: bool = False
    # Among those that use what is idle, the nicer gives way.
    niceness: int = 10
    # It runs beside tests that meet a clock, so it gets only idle time, and keeps off the cores of quiet jobs.
    is_filler: bool = False
    # Its temporary folder is in memory, if the machine has room there.
    is_in_memory: bool = False
    environment: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Times:
    seconds: float
    processor_seconds: float


@dataclass(frozen=True)
class Entry:
    """A line of the record."""

    job: Job
    phase: str
    start: float
    times: Times


def read_record(path: Path) -> list[Entry]:
    with path.open() as file:
        return [
            Entry(
                Job(row["job"], [], int(row["cores"]), row["quiet"] == "yes"),
                row["phase"],
                float(row["start"]),
                Times(float(row["seconds"]), float(row["processor seconds"])),
            )
            for row in csv.DictReader(file, delimiter="\t")
        ]


def write_record(path: Path, entries: Iterable[Entry]) -> None:
    with path.open("w") as file:
        rows = csv.writer(file, delimiter="\t", lineterminator="\n")
        rows.writerow(["job", "phase", "cores", "quiet", "start", "seconds", "processor seconds"])
        for one in sorted(entries, key=lambda entry: entry.job.name):
            times = map(round, (one.start, one.times.seconds, one.times.processor_seconds))
            rows.writerow([one.job.name, one.phase, one.job.cores, "yes" if one.job.is_quiet else "no", *times])
