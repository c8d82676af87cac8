"""The rows that `caseworkers-tables` keeps, and what its tables have in common."""

import collections
import csv
import lzma
import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Row = dict[str, Any]
# Each is a file of rows.
PARTS = ["waits", "times", "machines", "retrievals", "scans"]
# The operations that a reader waits for. A `first` is a new device's first document.
READS = ["get", "get_long", "search", "first"]


def write_csv(path: Path, rows: list[Row]) -> None:
    with lzma.open(path, "wt", preset=3, newline="") as out:
        writer = csv.DictWriter(out, list(rows[0]) if rows else [])
        writer.writeheader()
        writer.writerows(rows)


def read_csv(path: Path) -> list[Row]:
    if not path.exists():
        return []
    with lzma.open(path, "rt") as rows:
        return list(csv.DictReader(rows))


def percentile(values: Sequence[float], percent: float) -> float:
    return sorted(values)[max(0, math.ceil(len(values) * percent / 100) - 1)] if values else math.nan


def spread(values: Sequence[float]) -> str:
    return f"{percentile(values, 50):.0f} / {percentile(values, 99):.0f}" if values else ""


def waits_of(rows: Iterable[Row], begin: float = 0, end: float = math.inf) -> list[float]:
    due = [row for row in rows if begin <= float(row["second"]) < end]
    return [float(row["wait_ms"]) if row["outcome"] == "ok" else math.inf for row in due]


def grouped(rows: Iterable[Row], *keys: str) -> dict[tuple[Any, ...], list[Row]]:
    groups = collections.defaultdict(list)
    for row in rows:
        groups[tuple(row[key] for key in keys)].append(row)
    return groups


def table(title: str, header: list[str], rows: Iterable[Sequence[object]]) -> None:
    if rows := list(rows):
        print(f"\n### {title}\n")
        for row in [header, ["---"] * len(header), *rows]:
            print("|", " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
