"""Joins the traces of a library's relays and servers, by ticket, into a row for each retrieval. Times are in milliseconds."""

import collections
import json
import lzma
import math
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from rows import Row, percentile

# What each server's answer went through, and of how many of a retrieval's servers a row has that.
PHASES = {
    "waiting": "Waiting for the snapshot, or a place in the scan",
    "scan": "The scan",
    "wire": "On the wire, there and back",
    "answer": "All of it, until the relay has the answer",
}
RANKS = {"half": 50, "most": 90, "last": 100}
# By the step that says what a retrieval covers.
KINDS = {
    "documents": "plain read",
    "directory": "look-up",
    "range": "range",
    "hands": "search, by hands",
    "blocks": "search, of blocks",
}
# One server's query among its workers, which then stand where servers do.
AMONG_WORKERS = "among a server's workers"
OTHER_KINDS = {*KINDS.values(), AMONG_WORKERS} - {KINDS["documents"]}


class Served(NamedTuple):
    """One query within a server."""

    waiting: float
    scan: float


def timelines(path: Path) -> Iterator[Row]:
    for line in lzma.decompress(path.read_bytes()).splitlines():
        # The last line may have been cut short.
        if line.endswith(b"]}"):
            yield json.loads(line)


def read(paths: Iterable[Path], zero: float) -> tuple[list[Row], list[Row]]:
    """From one run's `trace-ROLE-INDEX.jsonl.xz`: its retrievals, and each server's scans of documents in each second."""
    served, gatherings, placed, rows = {}, [], [], []
    scans: dict[tuple[int, int], list[float]] = collections.defaultdict(list)
    for path in paths:
        _, role, index = path.name.partition(".")[0].split("-")
        for timeline in timelines(path):
            if role != "server":
                gatherings.append(timeline)
            elif any(step == "asked" for step, *_ in timeline["steps"]):
                rows.append(among_workers(timeline, zero))
            elif "summed" in (at := {step: micros / 1e3 for step, micros in timeline["steps"]}):
                query = Served(at.get("placed", 0), at["summed"] - at.get("placed", 0))
                served[timeline["ticket"], int(index)] = query
                if "placed" in at:
                    placed.append((timeline["ticket"], int(index), timeline["began"], query.scan))
    others = {timeline["ticket"] for timeline in gatherings if kind_of(timeline) in OTHER_KINDS}
    for ticket, share, began, scan in placed:
        if ticket not in others:
            scans[share, math.floor(began / 1e6 - zero)].append(scan)
    rows += [retrieval(timeline, served, zero) for timeline in gatherings]
    seconds = [
        {"share": share, "second": second, "queries": len(times), "scan": round(percentile(times, 50))}
        for (share, second), times in sorted(scans.items())
    ]
    return sorted((row for row in rows if row), key=lambda row: row["second"]), seconds


def kind_of(timeline: Row) -> str:
    return next((KINDS[step] for step, *_ in timeline["steps"][:2] if step in KINDS), "")


def among_workers(timeline: Row, zero: float) -> Row | None:
    steps, served = [], {}
    for step, at, *figures in timeline["steps"]:
        if step == "worked":
            part, micros = figures
            served[timeline["ticket"], part] = Served(0, micros / 1e3)
            steps.append(["answered", at, part])
        else:
            steps.append(["enough", at, 0] if step == "summed" else [step, at, *figures])
    row = retrieval(timeline | {"steps": steps}, served, zero)
    return row and row | {"kind": AMONG_WORKERS}


def retrieval(timeline: Row, served: dict[tuple[int, int], Served], zero: float) -> Row | None:
    """`None` unless the relay got enough sums. Only the servers that had answered by then count."""
    steps: dict[str, list[list[Any]]] = collections.defaultdict(list)
    for step, micros, *figures in timeline["steps"]:
        if not steps["enough"]:
            steps[step].append([micros / 1e3, *figures])
    if not steps["enough"]:
        return None
    [[enough, sum_bytes]], queued = steps["enough"], sum(micros for _, micros in steps["queued"]) / 1e3
    # Each server's first call, and its first answer.
    asked = {share: at for at, share, _ in reversed(steps["asked"])}
    came = {share: at for at, share in reversed(steps["answered"])}
    inside = {share: served[timeline["ticket"], share] for share in came if (timeline["ticket"], share) in served}
    phases = {
        "waiting": {share: query.waiting for share, query in inside.items()},
        "scan": {share: query.scan for share, query in inside.items()},
        "wire": {share: came[share] - asked[share] - sum(query) for share, query in inside.items()},
        "answer": came,
    }
    ranked = {
        f"{phase}_{rank}": percentile(list(times.values()), percent)
        for phase, times in phases.items()
        for rank, percent in RANKS.items()
    }
    last = max(came, key=lambda share: came[share])
    losses = {"queue": queued, "asked late": asked[last], "second round trip": enough - came[last]}
    if last in inside:
        losses |= {phase: phases[phase][last] - ranked[f"{phase}_half"] for phase in ["waiting", "scan", "wire"]}
        # What held up all of the answers alike, beyond the quickest's way there and back.
        losses["wire, for all"] = ranked["wire_half"] - min(phases["wire"].values())
    return {
        "second": round(timeline["began"] / 1e6 - zero, 2),
        "kind": kind_of(timeline) or f"sums of {sum_bytes} bytes",
        "queued": round(queued),
        "enough": round(enough),
        "asked": len(asked),
        "answered": len(came),
        "sums": sum(sums for _, _, sums in steps["asked"]),
        "asked_again": int(len(steps["asked"]) > len(asked)),
        "last": last,
        "lost_to": max(losses, key=lambda cause: losses[cause]),
    } | {key: "" if math.isnan(value) else round(value) for key, value in ranked.items()}
