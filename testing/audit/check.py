#!/usr/bin/env python3
"""Holds a record, and the faults that were done meanwhile, against the promises. Exits with 1 if one was broken."""
import argparse
import bisect
import json
import math
import random
import re
import sys
from collections import Counter, defaultdict

INF = math.inf
GRACE = 5  # seconds that writes may take to resume
NOTICE, RECOVERY = 2, 3  # seconds until an outage is refused as one, and from its end until reads are not refused
STALL = 30  # the longest that any operation may take
PROMPT, IN_DOUBT = 5, 17  # the longest wait while too many are down, and that of a write that lost its librarian too
LEFT_OUT = 30  # seconds until a server that answers wrongly spoils no more reads
UNSURE = ("spoil", "sever", "lie")  # such a server may still do some of its work
UNDOES = {"start": ("kill", "wipe"), "resume": ("pause",), "heal": ("cut",), "calm": ("overload",), "mend": UNSURE}
ANSWERED = ("ok", "not_found", "long")
OUTAGE = re.compile(r"only \d+ of \d+|servers are available|too few")
EXPLICIT = ANSWERED + ("refused", "verification", "unknown_outcome", "closed")


class Outages:
    """When each node may have been down, and when it surely was. A fault takes effect between `at` and `done`."""

    def __init__(self, faults, slack):
        self.spans, begun = [], {}
        for fault in sorted(faults, key=lambda fault: fault["at"]):
            kind = fault["fault"]
            early, late = fault["at"] - slack, fault.get("done", fault["at"]) + slack
            nodes = [(role, i) for role in ("servers", "relays", "librarians") for i in fault.get(role, [])]
            for node in nodes or [("load", 0)]:
                if kind not in UNDOES:
                    span = {"node": node, "kind": kind, "may": [early, INF], "sure": [late, INF]}
                    self.spans.append(span)
                    begun.setdefault((node, kind), []).append(span)
                for undone in UNDOES.get(kind, ()):
                    for span in begun.pop((node, undone), []):
                        span["may"][1], span["sure"][1] = late, early

    def may(self, op):
        spans = (s for s in self.spans if s["kind"] != "sever" or not op["client"].endswith("-direct"))
        return {s["node"] for s in spans if s["may"][0] <= op["end"] and op["start"] <= s["may"][1]}

    def moments(self, op, before):
        """Who may have been down, at each moment that could be the worst, of the operation and of some seconds before it.
        Those seconds are the time to recover from too many being down at once. No single node is granted any."""
        first = op["start"] - before
        starts = {first} | {s["may"][0] for s in self.spans if first < s["may"][0] <= op["end"]}
        return [self.may(op | {"start": at, "end": at}) for at in starts]

    def spoiled(self, op):
        """Whether a disk was damaged or a server lied meanwhile."""
        return any(s["kind"] in ("spoil", "lie") and s["may"][0] <= op["end"] and op["start"] <= s["may"][1] for s in self.spans)

    def lying(self, op):
        """Whether a server had begun to lie so lately that it may still spoil the read."""
        return any(s["kind"] == "lie" and s["may"][0] <= op["end"] and op["start"] <= s["may"][0] + LEFT_OUT for s in self.spans)

    def surely(self, op):
        spans = (s for s in self.spans if s["kind"] not in UNSURE)
        return {s["node"] for s in spans if s["sure"][0] <= op["start"] and op["end"] <= s["sure"][1]}

    def stretches(self, op, seconds):
        """Who was surely down, for each stretch of that length within the operation that could be the worst."""
        starts = {op["start"]} | {s["sure"][0] for s in self.spans if s["sure"][0] > op["start"]}
        return (self.surely({"start": at, "end": at + seconds}) for at in starts if at + seconds < op["end"])


class Floor:
    """The highest snapshot among the operations that had ended by a given time."""

    def __init__(self, pairs):
        self.times, self.highest = [], [0]
        for time, snapshot in sorted(pairs):
            self.times.append(time)
            self.highest.append(max(self.highest[-1], snapshot))

    def at(self, time):
        return self.highest[bisect.bisect_left(self.times, time)]


def grouped(ops, key):
    groups = defaultdict(list)
    for op in ops:
        groups[op[key]].append(op)
    return groups.values()


def floor_of(ops):
    return Floor((op["end"], op["snapshot"]) for op in ops if "snapshot" in op)


def check_snapshots(ops):
    acknowledged = floor_of(op for op in ops if op["op"] != "get")
    for op in ops:
        if op.get("snapshot", INF) < acknowledged.at(op["start"]):
            yield "4: sees what was acknowledged", op
    for own in grouped(ops, "client"):
        seen = floor_of(own)
        for op in own:
            if op.get("snapshot", INF) < seen.at(op["start"]):
                yield "4: never an older snapshot", op


def check_name(ops, is_linearizable, seen):
    """Every read of one name must be explained by a write that nothing had surely replaced."""
    reads = [op for op in ops if op["op"] == "get" and op["outcome"] in ANSWERED]
    first_read, held, previous, gone = {}, {}, None, set()
    for read in sorted((r for r in reads if "sha256" in r), key=lambda r: r["snapshot"]):
        value = read["sha256"]
        first_read.setdefault(value, read["snapshot"])
        if held.setdefault(read["snapshot"], value) != value:
            yield "2: exact bytes", read
        elif value in gone:
            yield "a write applies at most once", read
        elif previous not in (None, value):
            gone.add(previous)
        previous = value
    if ops[0]["name"].startswith("doc-"):  # generated and never written: it must exist and never change
        yield from (("2: exact bytes", r) for r in reads if r.get("sha256", 0) != next(iter(first_read), None))
        return

    writes = [{"start": -INF, "end": -INF, "low": 0, "high": 0, "outcome": "ok"}]  # absent at first
    for op in ops:
        if op["op"] != "get":
            high = op.get("snapshot", first_read.get(op.get("sha256"), INF))
            writes.append({**op, "low": op.get("snapshot", 0), "high": high})
            if op["outcome"] not in ANSWERED:
                writes[-1]["end"] = INF
    by_value = defaultdict(list)
    for write in writes:
        by_value[write.get("sha256")].append(write)
    shown = Floor((r["end"], w["low"]) for r in reads if "sha256" in r for w in by_value[r["sha256"]])

    for read in reads:
        sources = by_value[read.get("sha256")]
        if read["outcome"] == "long":  # any document that needs more slots than were fetched explains it
            sources = [w for w in writes if w.get("slots", 1) > read["slots"]]
        sources = [w for w in sources if w["start"] < read["end"]]
        if sources and all(w["outcome"] == "refused" for w in sources):
            yield "a refused write never applies", read
            continue
        sources = [w for w in sources if w["outcome"] != "refused" and w["low"] <= read.get("snapshot", INF)]

        def replaced(by):
            low = max((w["low"] for w in by), default=-INF)
            start = max((w["start"] for w in by), default=-INF)
            return all(low > source["high"] or start > source["end"] for source in sources)

        if replaced([w for w in writes if w["high"] <= read.get("snapshot", -1)]):
            yield "2: exact bytes", read
        elif replaced([w for w in writes if w["end"] < read["start"]]):
            yield "4: sees what was acknowledged", read
        elif replaced([w for w in writes if w["high"] <= seen[read["client"]].at(read["start"])]):
            yield "4: never an older snapshot", read  # also of a "not found" that names none
        elif is_linearizable and all(source["high"] < shown.at(read["start"]) for source in sources):
            yield "one name's operations are linearizable", read


def check_story(ops):
    """One person changes this name, a step at a time, and each step says what the name then holds. A restore brings old bytes back,
    which `check_name` would forbid. A read may see only a step that had begun, and that no acknowledged step had followed."""
    steps = sorted((op for op in ops if op["op"] != "get" and op["outcome"] != "refused"), key=lambda op: op["start"])
    steps.insert(0, {"start": -INF})
    for read in (op for op in ops if op["op"] == "get" and op["outcome"] in ANSWERED):
        over = [i for i, step in enumerate(steps) if step.get("outcome") == "ok" and step["end"] < read["start"]]
        if read.get("sha256") not in [step.get("sha256") for step in steps[max(over, default=0):] if step["start"] < read["end"]]:
            yield "a read sees the last restore or purge", read


def check_searches(searches):
    """The recorder says which names a search must list, and which others it may."""
    for op in searches:
        if op["outcome"] == "ok" and not set(op["must"]) <= set(op["found"]) <= set(op["must"] + op["may"]):
            yield "a search lists the documents that have the word", op


def pass_has_expired(op, clocks):
    """Whether a TypeScript reader was told so, without a stall, when a clock explains it. A program notices a jump within 2 s."""
    if op["outcome"] != "sign_in-expired" or not op["client"].startswith("typescript") or op["end"] - op["start"] > STALL:
        return False
    before = [line for line in clocks if line["at"] <= op["end"]]
    in_force = [line for line in before if line["at"] <= op["start"] - 2][-1:] + [line for line in before if line["at"] > op["start"] - 2]
    kind = "get" if op["op"] == "get" else "write"
    return any(line["front_ahead"][kind] for line in in_force) or any(line["device_behind"] == op["client"] for line in before)


def check_progress(ops, outages, librarians, relays, figures):
    def down(nodes):
        return sum(role == "servers" for role, _ in nodes)

    def readable(nodes):
        return down(nodes) <= 6

    def no_front(op, nodes):  # the TypeScript reader and the page cannot turn to the servers
        return op["client"].startswith(("typescript", "page")) and all(("relays", i) in nodes for i in range(relays))

    def highest(name, figure):
        figures[name] = max(figures[name], round(figure, 1))

    for op in ops:
        wait, answered = op["end"] - op["start"], op["outcome"] in ANSWERED
        is_get = op["op"] == "get"
        moments, surely = outages.moments(op, RECOVERY if is_get else GRACE), outages.surely(op)
        may = set().union(*moments)
        in_doubt = not is_get and op["outcome"] != "refused" and "refused" not in op and any(role == "librarians" for role, _ in may)
        stretches = outages.stretches(op, IN_DOUBT if in_doubt else PROMPT)
        if wait > STALL:
            yield "3: never stalls", op
        elif any(down(nodes) > 6 for nodes in stretches):
            yield "3: refused promptly", op
        elif op["outcome"] not in EXPLICIT:
            yield "2: errors are explicit", op
        if not is_get:
            if op["outcome"] == "ok" and down(surely) > 6:
                yield "4: acknowledged only with 34 servers", op
            figures["writes acknowledged with 6 down"] += op["outcome"] == "ok" and down(surely) == 6
            able = all(readable(nodes) for nodes in moments) and any(("librarians", i) not in may for i in range(librarians))
            if ("load", 0) in may and op["outcome"] in ("refused", "unknown_outcome"):
                figures["writes that failed in overload"] += 1
            elif able and not answered and op["outcome"] != "closed":
                yield "writes complete with a librarian and 34 up", op
        elif not readable(surely):
            figures["reads refused with 7 or more down"] += not answered
            highest("their longest wait, s", wait)
            # Until the loss is noticed, narrower sums may still decode.
            noticed = not readable(outages.surely(op | {"start": op["start"] - NOTICE}))
            if (answered and noticed) or op["outcome"] == "verification":
                yield "3: refused with more than 6 down", op
            elif noticed and op["outcome"] == "refused" and not no_front(op, may) and not OUTAGE.search(op.get("message", "")):
                yield "an outage is reported as one", op
        elif answered:
            figures["reads completed with 6 down"] += down(surely) >= 6
        elif ("load", 0) in may and op["outcome"] == "refused":
            figures["reads refused in overload"] += 1
            if OUTAGE.search(op.get("message", "")) and all(map(readable, moments)):
                yield "an outage is reported only if there is one", op
        elif op["outcome"] == "verification" and outages.lying(op):
            figures["reads spoiled by a liar"] += 1
        elif op["outcome"] == "refused" and no_front(op, may):
            figures["reads refused for want of a front"] += 1
        elif op["outcome"] != "closed" and all(map(readable, moments)):
            was_out = not all(map(readable, outages.moments(op, GRACE)))
            yield "recovers within 3 s" if was_out else "3: completes with up to 6 down", op
        elif op["outcome"] == "verification" and not outages.spoiled(op):
            yield "verification fails only if somebody lied", op
        elif op["outcome"] != "closed" and all(map(readable, outages.moments(op, 0))):
            figures["reads refused in the 3 s after an outage"] += 1


def check_wire(visits):
    """A permutation test on the ranks of each number that a visit shows. False alarms: under 1 run in 1,000."""
    lots, rounds = random.Random(0), 100_000
    for same in grouped(visits, "condition"):
        labels = [visit["target"] for visit in same]
        members = [[i for i, label in enumerate(labels) if label == target] for target in set(labels)]
        for number in same[0]["seen"]:
            values = [visit["seen"][number] for visit in same]
            ranks = [sum((v > other) - (v < other) for other in values) for v in values]

            def spread():
                return sum(sum(ranks[i] for i in group) ** 2 / len(group) for group in members)

            observed, as_large = spread(), 0
            for _ in range(rounds):
                lots.shuffle(ranks)
                as_large += spread() >= observed - 1e-9
                if as_large:
                    break
            else:
                yield "1: the wire is the same for every target", {"condition": same[0]["condition"], "number": number}


def check(lines, slack=0):
    """Returns the broken promises, each with the line that shows it, and some figures."""
    ops = [line for line in lines if "op" in line]
    shape = next(line for line in lines if "shares" in line)
    sent = [op for op in ops if "listed" not in op]  # an entry of the catalog is no retrieval
    figures = Counter(f"{op['op']} {op['outcome']}" for op in sent)
    broken = list(check_snapshots(ops))
    # Where writes settle, two readers may differ over a write until it is acknowledged.
    is_linearizable = not shape.get("settling_ms") and not any("settling_changes" in line for line in lines)
    seen = {own[0]["client"]: floor_of(own) for own in grouped(ops, "client")}
    for same in grouped([op for op in ops if "must" not in op], "name"):
        broken += check_story(same) if same[0]["name"].startswith("story/") else check_name(same, is_linearizable, seen)
    searches = [op for op in ops if "must" in op]
    broken += check_searches(searches)
    figures["searches among the gets"] = len(searches)
    outages = Outages([line for line in lines if "fault" in line], slack)
    clocks = [line for line in lines if "front_ahead" in line]
    owed = [op for op in sent if not pass_has_expired(op, clocks)]
    figures["refused for a pass that a wrong clock expired"] = len(sent) - len(owed)
    broken += check_progress(owed, outages, shape.get("librarians", 1), shape.get("relays", 1), figures)
    visits = [line for line in lines if "seen" in line]
    broken += check_wire(visits)
    counted = [line for line in lines if "disks" in line]
    broken += [("4: pieces on 34 disks", line) for line in counted if min(line["disks"], line["synced"]) < 34]
    claims = [line for line in lines if "claim" in line]
    broken += [(line["claim"], line) for line in claims if not line["held"]]
    if not (figures["get ok"] and figures["put ok"]):
        broken.append(("the record shows some work", {}))
    figures.update({"visits": len(visits), "uploads traced to disk": len(counted), "other claims": len(claims)})
    figures["titles checked"] = len(ops) - len(sent)
    figures["long retrievals"] = sum(op["op"] == "get" and op.get("slots", 1) > 1 for op in ops)
    figures["by the TypeScript reader"] = sum(op["client"].startswith("typescript") for op in ops)
    figures["by the page in a browser"] = sum(op["client"].startswith("page") for op in ops)
    figures["files of folders acknowledged"] = sum("in_folder" in op and op["outcome"] == "ok" for op in ops)
    figures["read at once by a follower"] = sum("witness" in op and op["outcome"] in ANSWERED for op in ops)
    figures["load average"] = round(shape.get("load_average", 0))
    if busy := sorted(line["busy_percent"] for line in lines if "busy_percent" in line and "machine" not in line):
        figures["processors busy, median and most, %"] = [busy[len(busy) // 2], busy[-1]]
    for line in lines:
        dict.update(figures, line.get("figures", {}))
    figures["reads among several"] = sum("among" in op for op in ops)
    figures["longest wait, s"] = round(max((op["end"] - op["start"] for op in ops), default=0), 1)
    figures["longest stall of the recorder, s"] = round(max(line.get("machine_stall", 0) for line in lines), 1)
    return broken, {name: figure for name, figure in sorted(figures.items()) if figure}


def load(*paths):
    return [json.loads(line) for path in paths for line in open(path) if line.strip()]


def report(title, lines, slack=0):
    broken, figures = check(lines, slack)
    zero = next(line["at"] for line in lines if "shares" in line)
    print(f"{'BROKEN' if broken else 'kept'}: {title} {json.dumps(figures)}")
    for promise, count in Counter(promise for promise, _ in broken).items():
        clients = Counter(line["client"].split("/")[0] for name, line in broken if name == promise and "client" in line)
        print(f"  {count} x {promise}", *[dict(clients)] * bool(clients))
        for line in [line for name, line in broken if name == promise][:4]:
            print("     ", {k: round(v - zero, 2) if k in ("start", "end", "at") else v for k, v in line.items()})
    sys.stdout.flush()
    return not broken


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="a record, and lists of faults")
    parser.add_argument("--slack", type=float, default=0, help="how wrong a fault's time may be, in seconds")
    given = parser.parse_args()
    sys.exit(not report(given.files[0], load(*given.files), given.slack))
