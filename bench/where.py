"""Where the time goes in steady runs: the wait beside its limit, the phases, the cores, and why the last were last.

Runs of one build with the same settings are its turns, and are counted together.
"""

import collections
import math
import statistics
from collections.abc import Iterator
from typing import NamedTuple

from rows import READS, Row, grouped, percentile, spread, table, waits_of
from traces import OTHER_KINDS, PHASES, RANKS

Cells = list[object]
# Reads that begin so long before servers fall silent, and so long after, count as caught by that.
BEFORE_PAUSE_S, AFTER_PAUSE_S = 1, 5
# A generator is starved if the slowest 1% of its reads began later than this, or its host took this share of its cores.
STARVED_LAG_MS, STARVED_STOLEN = 20, 0.25
CAUSES = {
    "scan": "the last server's scan",
    "waiting": "its wait for the snapshot or a place",
    "wire": "its wire",
    "wire, for all": "the wire, for all servers alike",
    "asked late": "asking it late",
    "second round trip": "a second round trip",
    "queue": "the relay's queue",
}


class Stretch(NamedTuple):
    """The same seconds of each of one build's turns."""

    label: str
    name: str
    runs: list[Row]
    begin: float
    end: float
    paused: int
    is_steady: bool
    kept: dict[str, dict[tuple[str, ...], list[Row]]]

    def rows(self, part: str) -> list[Row]:
        rows = (row for run in self.runs for row in self.kept[part][run["name"],])
        # A machine's rows are running totals, so the one at the end counts too.
        return [row for row in rows if self.begin <= float(row["second"]) < self.end + (part == "machines")]

    def reads(self) -> list[Row]:
        return [row for row in self.rows("waits") if row["op"] in READS]

    def rates(self) -> dict[tuple[str, int], Row]:
        """What each machine spent in a second, by run and machine."""
        rates = {}
        for (run, host), (first, *_, last) in grouped(self.rows("machines"), "run", "host").items():
            seconds = float(last["second"]) - float(first["second"])
            totals = [key for key in first if key.endswith(("_s", "_bytes"))]
            rates[run, int(host)] = first | {key: (float(last[key]) - float(first[key])) / seconds for key in totals}
        return rates

    def servers(self) -> dict[tuple[str, int], Row]:
        """The machines with servers that were running."""
        servers = ((run["name"], server) for run in self.runs for server in run["servers"])
        return {(name, server["host"]): server for name, server in servers if max(server["shares"]) >= self.paused}

    def retrievals(self) -> dict[tuple[str, ...], list[Row]]:
        """By what they cover, or where a trace does not say that, by the size of their sums."""
        rows = self.rows("retrievals")
        return grouped(rows, "kind" if rows and "kind" in rows[0] else "sum_bytes")


def fault_of(run: Row) -> str:
    return next((fault for fault in ["paused", "slowed", "wiped"] if run.get(fault)), "")


def stretches(runs: list[Row], kept: dict[str, list[Row]]) -> Iterator[Stretch]:
    by_run = {part: grouped(rows, "run") for part, rows in kept.items()}
    steady = [run for run in runs if not run["steps"] and not run["log_bytes"]]
    labelled = [run | {"label": " ".join([run["build"], run["kind"], *run["changes"]])} for run in steady]
    for (label,), turns in grouped(labelled, "label").items():
        warm, at, end, paused = (turns[0][key] for key in ["warm_up", "pause_at", "seconds", "paused"])
        fault = fault_of(turns[0])
        spans = [(f"the first {warm} s", 0, warm, 0, False)]
        spans.append(("healthy", warm, at - BEFORE_PAUSE_S if fault else end, 0, True))
        if fault:
            struck = f"{turns[0][fault]} {fault}"
            onset = f"as {paused} fall silent" if paused else f"as {turns[0][fault]} are {fault}"
            spans.append((onset, at - BEFORE_PAUSE_S, at + AFTER_PAUSE_S, paused, False))
            spans.append((struck, at + AFTER_PAUSE_S, end, paused, True))
        for name, begin, until, down, is_steady in spans:
            if max(begin, 0) < min(until, end):
                yield Stretch(label, name, turns, max(begin, 0), min(until, end), down, is_steady, by_run)


def generators(run: Row, kept: dict[str, dict[tuple[str, ...], list[Row]]]) -> Iterator[Row]:
    whole = Stretch("", "", [run], 0, run["seconds"], 0, False, kept)
    rates = whole.rates()
    for (host, group), reads in grouped(whole.reads(), "host", "group").items():
        rate = rates.get((run["name"], int(host)), {"cores": 1, "stolen_s": math.nan, "idle_s": math.nan})
        stolen, idle = (rate[key] / int(rate["cores"]) for key in ["stolen_s", "idle_s"])
        lag = percentile([float(read["lag_ms"]) for read in reads], 99)
        job = next(job for job in run["jobs"] if job["host"] == int(host))
        late = f"{job['late_packets'] / job['packets']:.1%}" if job["packets"] else ""
        is_starved = lag > STARVED_LAG_MS or stolen > STARVED_STOLEN
        cells = [run["name"], host, group, spread(waits_of(reads)), lag, f"{idle:.0%}", f"{stolen:.0%}", late]
        yield {"key": (run["name"], host), "is_starved": is_starved, "cells": [*cells, "**starved**" * is_starved]}


def wait_rows(every: list[Stretch], starved: set[tuple[str, str]]) -> Iterator[Cells]:
    firsts: dict[tuple[str, str, str], list[float]] = {}
    for stretch in every:
        reads, relays = stretch.reads(), [rate for rate in stretch.rates().values() if rate["role"] == "relays"]
        carried = sum(rate["received_bytes"] for rate in relays) * (stretch.end - stretch.begin)
        for (group,), own in sorted(grouped(reads, "group").items()):
            waits, by_run = waits_of(own), grouped(own, "run")
            first = firsts.setdefault((stretch.runs[0]["kind"], stretch.name, group), waits)
            ratios = " / ".join(f"{percentile(waits, at) / percentile(first, at):.2f}" for at in (50, 99))
            fed = waits_of(read for read in own if (read["run"], read["host"]) not in starved)
            yield [
                *[stretch.name, group, stretch.label, len(waits), waits.count(math.inf), f"**{spread(waits)}**"],
                ", ".join(f"{spread(waits_of(turn))} ({len(turn)})" for turn in by_run.values()),
                "" if first is waits else ratios,
                spread(fed) if len(fed) < len(waits) else "",
                f"{carried / len(reads) / 1e6:.1f}",
            ]


def limit_rows(stretch: Stretch) -> Iterator[Cells]:
    servers, waits = stretch.servers().values(), grouped(stretch.rows("waits"), "group", "op")
    round_trip = percentile([server["round_trip_ms"] for server in servers], 50)
    passes = [server["pass_ms"] for server in servers]
    one_pass = percentile(passes, 90 if stretch.paused else 50)
    for (group,), times in grouped(stretch.rows("times"), "group").items():
        if not waits.get((group, "get")):
            continue
        downloads = [waits_of(rows) for (of, op), rows in waits.items() if of == group and op.startswith("download")]
        line = min((wait for some in downloads for wait in some), default=math.nan)
        parts = [line, round_trip, one_pass, min(float(row["opening_ms"]) for row in times)]
        own = waits_of(waits[group, "get"])
        over = " / ".join(f"{percentile(own, at) / sum(parts):.1f}" for at in (50, 99))
        yield [stretch.name, group, stretch.label, *parts, f"**{sum(parts):.0f}**", spread(own), over]


def phase_rows(stretch: Stretch) -> Iterator[Cells]:
    for (size,), rows in stretch.retrievals().items():
        for phase, words in PHASES.items():
            ranks = ([float(row[key]) for row in rows if row[key]] for key in (f"{phase}_{rank}" for rank in RANKS))
            yield [stretch.name, stretch.label, size, words, *map(spread, ranks)]


def relay_rows(stretch: Stretch) -> Iterator[Cells]:
    for (size,), rows in stretch.retrievals().items():
        times = (spread([float(row[key]) for row in rows]) for key in ["queued", "enough"])
        means = (f"{statistics.fmean(int(row[key]) for row in rows):.1f}" for key in ["asked", "answered", "sums"])
        again = statistics.fmean(int(row["asked_again"]) for row in rows)
        rows.sort(key=lambda row: float(row["queued"]) + float(row["enough"]))
        causes = collections.Counter(row["lost_to"] for row in rows[-math.ceil(len(rows) / 100) :])
        lost = "; ".join(f"{CAUSES[cause]}: {count}" for cause, count in causes.most_common())
        yield [stretch.name, stretch.label, size, len(rows), *times, *means, f"{again:.0%}", lost]


def cores(rate: Row) -> list[float]:
    nodes, scan = rate["nodes_cpu_s"], rate["scan_cpu_s"]
    others = int(rate["cores"]) - rate["idle_s"] - rate["stolen_s"] - nodes
    return [scan, nodes - scan, others, rate["stolen_s"], rate["idle_s"], rate["disk_s"]]


def core_rows(stretch: Stretch) -> Iterator[Cells]:
    rates = stretch.rates()
    servers = [rates[key] for key in stretch.servers() if key in rates]
    others = grouped(rates.values(), "role")
    for role, some in [("servers", servers), *((role, others[role,]) for role in ["workers", "relays", "librarians"])]:
        if some:
            columns = zip(*map(cores, some), strict=True)
            cells = (f"{statistics.median(column):.2f} ({min(column):.1f} to {max(column):.1f})" for column in columns)
            yield [stretch.name, stretch.label, f"{role}, of {some[0]['cores']} cores", *cells]


def last_rows(stretch: Stretch) -> Iterator[Cells]:
    """For each turn, since machines change their speed: the typical server, and those that were last most often."""
    for run in stretch.runs:
        turn = stretch._replace(runs=[run])
        if not (retrievals := [row for row in turn.rows("retrievals") if row.get("kind") not in OTHER_KINDS]):
            continue
        rates, scans, figures = turn.rates(), grouped(turn.rows("scans"), "share"), {}
        for key, server in turn.servers().items():
            for share in (share for share in server["shares"] if scans[str(share),] and key in rates):
                own = scans[str(share),]
                scan = statistics.median(float(row["scan"]) for row in own for _ in range(int(row["queries"])))
                queries = sum(int(row["queries"]) for row in own)
                figures[share] = [scan, queries, server["pass_ms"], rates[key]["scan_cpu_s"], rates[key]["stolen_s"]]
        if not figures:
            continue
        typical = [statistics.median(column) for column in zip(*figures.values(), strict=True)]
        lasts = collections.Counter(int(row["last"]) for row in retrievals).most_common(4)
        named = [
            (share, f"{count / len(retrievals):.0%}", figures[share]) for share, count in lasts if share in figures
        ]
        for server_name, often, (scan, queries, one_pass, *spent) in [("the median", "", typical), *named]:
            work = f"{queries / typical[1]:.2f}"
            yield [stretch.name, run["name"], server_name, often, scan, work, one_pass, *(f"{it:.1f}" for it in spent)]


def show(runs: list[Row], kept: dict[str, list[Row]]) -> None:
    for run in runs:
        if run["gaps"]:
            print(f"\n**{run['name']} is void:** {'; '.join(run['gaps'][:5])}.")
    every = sorted(stretches(runs, kept), key=lambda stretch: (stretch.runs[0]["kind"], stretch.begin))
    steady = [stretch for stretch in every if stretch.is_steady]
    by_run = {part: grouped(rows, "run") for part, rows in kept.items()}
    sources = [generator for run in runs for generator in generators(run, by_run)]

    header = ["Servers", "Readers", "Build", "Reads", "Refused", "Wait", "In each turn (reads)", "Of the first build's"]
    header += ["Without starved generators", "MB a read"]
    starved = {generator["key"] for generator in sources if generator["is_starved"]}
    waits = sorted(wait_rows(every, starved), key=lambda cells: str(cells[1]))
    table("How long it took: median / p99, ms", header, waits)

    header = ["Servers", "Readers", "Build", "The quickest plain download on the line", "To the servers and back"]
    header += ["A plain read of the shard: the median machine, or with some down the 90th percentile"]
    header += ["The quickest decoding", "The limit", "The wait", "Times the limit"]
    table("The limit, ms", header, (row for stretch in steady for row in limit_rows(stretch)))

    header = ["Servers", "Build", "Kind", "Phase", "Half of the servers that answered", "90%", "The last"]
    table(
        "By phase: the typical retrieval / the slowest 1%, ms", header, (row for it in steady for row in phase_rows(it))
    )

    header = ["Servers", "Build", "Kind", "Traced", "Queued", "Then enough sums", "Servers asked", "Answered"]
    header += ["Sums asked for", "A second round trip", "The slowest 1% lost most to"]
    table("At the relay", header, (row for stretch in every for row in relay_rows(stretch)))

    header = ["Servers", "Build", "Machines", "Computing: the scan", "Sending: the nodes' other threads"]
    header += ["Sending: the system, and other programs", "Taken by the host", "Idle", "The disk was busy, of the time"]
    table("Cores: the median machine (and the range)", header, (row for it in steady for row in core_rows(it)))

    header = ["Servers", "Run", "Share", "Was last", "Its typical scan, ms", "Its queries, of the median's"]
    header += ["A plain read of its shard, ms", "Cores scanning", "Taken by the host"]
    table("Why the last were last", header, (row for stretch in steady for row in last_rows(stretch)))

    header = ["Run", "Machine", "Readers", "Their waits", "Lag, p99", "Idle", "Taken by the host", "Late packets", ""]
    table("Each generator", header, (generator["cells"] for generator in sources))
