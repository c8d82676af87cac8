"""Holds a record against the promises. It excuses nothing: there is no grace after a fault."""
import bisect
import collections
import itertools
import json
import re
import statistics

from bulk_checks import check_imports, check_pace, check_searches
from common import INF, LONGEST_WAIT, SEALED, signers
from endurance import check_growth
from story_checks import check_conditions, check_stories, check_waking

CHECKS = {
    "exact": "an answer is not what the name held at the snapshot",
    "explicit": "an operation ended in something other than an answer or a documented error",
    "visible": "a read missed a write that was acknowledged before it began",
    "never-older": "a device went back behind what it had seen",
    "kept": "an acknowledged write is not in the library's history at the end",
    "quorum": "a write was acknowledged while 7 servers were down throughout",
    "on-disk": "at its acknowledgment, a write's piece was on fewer than 34 disks",
    "refused-vanish": "a refused write was applied",
    "at-most-once": "a write was applied twice",
    "log": "the log has a write that nobody made, or contradicts a receipt or the order of events",
    "receipt": "a receipt is wrong about whether the name existed",
    "export": "an export is not exactly one snapshot, or is an old one",
    "false-alarm": "verification failed, though nobody lied",
    "completes": "a read failed with at most 6 down, the same ones for 5 s",
    "completes-after-change": "a read failed with at most 6 down at every moment, within 5 s of others being down",
    "completes-without-relay": "the TypeScript reader failed with at most 6 servers down, for want of a relay",
    "completes-without-librarian": "a device that lacked the newest keys failed, for want of a librarian",
    "recovers": "a read failed with at most 6 down, over 3 s after the end of an outage",
    "writes-complete": "a write failed though a librarian (or two of three) and 34 had been up for 5 s",
    "writes-complete-after-change": "a write failed though those were up at every moment",
    "two-sign": "a write was acknowledged while only one of three or more librarians was up",
    "conditional": "a write replaced another version than its condition named, or was turned down though that held",
    "synced": "after `sync` a name did not hold its file, or what a colleague wrote meanwhile was gone",
    "moved": "a move failed, or a document was not exactly under one of its two names, or not under the new one afterwards",
    "backed-up": "adding a night to a backup, checking it or restoring it failed",
    "dealt": "with --hands, no search went by hands",
    "given-up": "`give-up` found a loss, though every disk was back and intact",
    "wakes": "a read of a device that had been paused waited as long again",
    "refused": "a read was answered over 2 s into an outage",
    "told": "a read that began over 2 s into an outage was not told of one",
    "prompt": "an operation waited over 5 s in an outage (a write without its librarian 17 s), or over 30 s",
    "alive": "a node or a reader ended by itself, or panicked",
    "heals": "a node was not ready in time, or the library did not work, after the faults had ended",
    "status": "`status` or `doctor` did not exit with 4 over 2 s into an outage, or exited with 0 while no read worked",
    "false-outage": "`status` or `doctor` exited with 4 though 34, a librarian and a relay were up throughout",
    "revoked": "a reader still read after a revocation that the tenant had reason to believe in force",
    "interrupted": "an export that was killed has part of its index",
    "restored": "a restore failed, or did not bring back the earlier version",
    "purged": "a purged document was retrieved, restored or exported",
    "paging": "paging through the catalog repeated a document, or skipped one that stayed",
    "searched": "a search missed a document that was indexed, or listed a deleted or another one",
    "members-only": "somebody who is no member of a collection, or no longer one, was not turned away",
    "resealed": "`reseal` failed though a librarian and 34 were up, or it changed a document",
    "workers": "adding or removing workers failed",
    "creep": "in a long run, a node took more and more disk or memory",
    "sigterm": "a node did not exit with 0 within 4 s of SIGTERM",
}
ANSWERS = ("ok", "not_found", "long")
NOT_APPLIED = ("refused", "not_authorised", "changed", "exists")


def is_sealed(name):
    return name.rpartition(":")[2].startswith(SEALED)


class Highest:
    """The highest value among the events that had ended before a given time."""

    def __init__(self, events):
        events = sorted(events)
        self.times, self.values = [t for t, _ in events], list(itertools.accumulate((v for _, v in events), max))

    def before(self, time):
        at = bisect.bisect_left(self.times, time)
        return self.values[at - 1] if at else 0


def history_of(ops, log, bad):
    """Matches the log with the writes. No two puts of a name have one length. Returns each name's versions in order."""
    writes = [op for op in ops if op["op"] != "get"]
    puts = {(op["name"], op["bytes"]): op for op in writes if op["op"] == "put"}
    deletes, versions, removals = collections.defaultdict(list), collections.defaultdict(list), []
    for op in writes:
        op.pop("applied", None)
        if op["op"] == "delete":
            deletes[op["name"]].append(op)
    for entry in log:
        before = versions[entry["name"]][-1] if versions[entry["name"]] else {}
        if entry.get("by_admin") or entry["action"] == "reseal":  # a removal, and `reseal`, send each long document again
            if "sha" not in before or entry.get("bytes", before["bytes"]) != before["bytes"]:
                bad("resealed", entry)
            continue
        version = {"bytes": entry.get("bytes"), "snapshot": entry["snapshot"], "start": -INF, "existed": "sha" in before, "replaced": before.get("sha")}
        versions[entry["name"]].append(version)
        if entry["action"] == "delete":
            removals.append((entry, version))
        elif not (op := puts.get((entry["name"], entry.get("bytes")))):
            version["sha"] = "nobody's"
            bad("log", entry)
        else:
            if "applied" in op:
                bad("at-most-once", op)
            op.update(applied=entry["snapshot"], replaced=version["replaced"])
            version.update(sha=op["sha"], slots=op["slots"], start=op["start"])
            if op["outcome"] in NOT_APPLIED:
                bad("refused-vanish", op)
            if op.get("snapshot", op["applied"]) != op["applied"]:
                bad("log", op)
            if op.get("existed", version["existed"]) != version["existed"]:
                bad("receipt", op)
    acknowledged = Highest((op["end"], op.get("snapshot") or op.get("applied", 0)) for op in writes if op["outcome"] == "ok")
    seen = Highest((op["end"], op["snapshot"]) for op in ops if "snapshot" in op)
    for entry, version in removals:  # a receipt names its entry; the others go to deletes that may have made them
        free = [op for op in deletes[entry["name"]] if "applied" not in op]
        fitting = [op for op in free if op.get("snapshot") == entry["snapshot"] and op.get("existed", True) == version["existed"]]
        free = [op for op in free if "snapshot" not in op and seen.before(op["start"]) < entry["snapshot"]]
        fitting += [op for op in free if op["outcome"] == ("ok" if version["existed"] else "not_found")]
        fitting += [op for op in free if op["outcome"] not in ANSWERS + NOT_APPLIED]
        if fitting:
            fitting[0].update(applied=entry["snapshot"], replaced=version["replaced"])
            version["start"] = min(op["start"] for op in fitting)
        else:
            bad("refused-vanish" if any(op["outcome"] in NOT_APPLIED for op in free) else "log", entry)
    for op in writes:
        if op["outcome"] == "ok" and "applied" not in op and (op["op"] == "put" or op.get("existed", True)):
            bad("kept", op)
        elif op["op"] == "put" and op.get("applied", INF) <= acknowledged.before(op["start"]):
            bad("log", op)
    return versions


def check_answers(ops, exports, versions, bad):
    absent = {"snapshot": 0, "start": -INF}
    acknowledged = Highest((op["end"], op.get("snapshot") or op.get("applied", 0)) for op in ops if op["op"] != "get" and op["outcome"] == "ok")

    def spans(name):
        """Each version that a snapshot could show, with its first snapshot and its last."""
        own = [absent] + versions.get(name, [])
        ends = [one["snapshot"] - 1 for one in own[1:]] + [INF]
        return [(one, one["snapshot"], last) for one, last in zip(own, ends) if one["snapshot"] <= last]

    spans = {name: spans(name) for name in {op["name"] for op in ops} | set(versions)}
    reads, devices = [op for op in ops if op["op"] == "get" and op["outcome"] in ANSWERS], collections.defaultdict(list)
    for op in reads:
        def fits(one):
            is_long = one.get("slots", 1) > op["slots"]
            return one["start"] < op["end"] and {"ok": one.get("sha") == op.get("sha") and not is_long, "not_found": "sha" not in one, "long": is_long}[op["outcome"]]

        # An answer that names no snapshot may be of any at which it was true.
        could = [(first, last) for one, first, last in spans[op["name"]] if fits(one) and first <= op.get("snapshot", first) <= last]
        if not could:
            bad("exact", op)
            continue
        op["least"], op["most"] = op.get("snapshot", could[0][0]), op.get("snapshot", could[-1][1])
        if op["most"] < acknowledged.before(op["start"]):
            bad("visible", op | {"acknowledged": acknowledged.before(op["start"])})
        devices[op["device"]].append(op)
    for own in devices.values():
        seen = Highest((op["end"], op["least"]) for op in own)
        for op in own:
            if op["most"] < seen.before(op["start"]):
                bad("never-older", op | {"had seen": seen.before(op["start"])})
    for export in exports:
        could = [(acknowledged.before(export["start"]), INF)]
        for name in set(spans) | set(export["export"]):
            own = [(a, b) for one, a, b in spans.get(name, []) if one.get("sha") == export["export"].get(name)]
            if not (could := [(max(a, c), min(b, d)) for a, b in could for c, d in own if max(a, c) <= min(b, d)]):
                bad("export", {"start": export["start"], "end": export["end"], "name": name})
                break
    return reads


def check_one_order(reads, bad):
    """Where writes do not settle, no two readers differ over a write."""
    for name, own in itertools.groupby(sorted((op for op in reads if "most" in op), key=lambda op: op["name"]), lambda op: op["name"]):
        own = list(own)
        seen = Highest((op["end"], op["least"]) for op in own)
        for op in own:
            if op["most"] < seen.before(op["start"]):
                bad("visible", op | {"another had seen": seen.before(op["start"])})


def check_progress(ops, statuses, troubles, shape, bad, figures):
    def worst(spans):
        return len({s["index"] for s in spans if s["role"] == "server"})

    def hopeless(spans):
        return worst(spans) > 6

    def none_left(spans, role):
        return len({s["index"] for s in spans if s["role"] == role}) == shape[role + "s"]

    def cannot_sign(spans):
        return shape["librarians"] - len({s["index"] for s in spans if s["role"] == "librarian"}) < signers(shape["librarians"])

    def maybe(spans, start, end):
        return [s for s in spans if s["may"][0] <= end and start <= s["may"][1]]

    def surely(spans, start, end):
        return [s for s in spans if s.get("sure") and s["sure"][0] <= start and end <= s["sure"][1]]

    def moments(spans, start, end):
        return [maybe(spans, at, at) for at in {start} | {s["may"][0] for s in spans if start < s["may"][0] <= end}]

    for line in statuses:
        start, end = line["start"], line["end"]
        # Reads that were under way around it, by readers that can do without a relay.
        around = [op for op in ops if op["op"] == "get" and op["start"] < end + 2 and start - 2 < op["end"] and not op["device"].startswith("typescript")]
        is_dead = len(around) >= 5 and all(op["outcome"] == "refused" for op in around)
        if line["status"] != 4 and hopeless(surely(troubles, start - 2, end)) or line["status"] == 0 and is_dead:
            bad("status", line)
        during = maybe(troubles, start, end)
        if line["status"] == 4 and worst(during) <= 6 and not cannot_sign(during) and not none_left(during, "relay"):
            bad("false-outage", line)
        figures[f"{line.get('command', 'status')} exited with {line['status']}"] += 1

    for op in ops:
        start, end, is_read = op["start"], op["end"], op["op"] in ("get", "search")
        near = maybe(troubles, start - 5, end)
        during, sure = maybe(near, start, end), surely(near, start, end)
        too_few = hopeless if is_read else lambda spans: worst(spans) > 6
        limit = 17 if not is_read and any(s["role"] == "librarian" for s in near) else 5
        if end - start > LONGEST_WAIT and op["op"] != "import" or end - start > limit and any(
                too_few(surely(near, at, at + limit)) for at in {start} | {s["sure"][0] for s in during if s.get("sure")} if start <= at < end - limit):
            bad("prompt", op)
        if op["outcome"] == "reader killed":
            continue
        if op["outcome"] == "not_authorised" and any(none_left(spans, "librarian") for spans in moments(near, start, end)):
            bad("completes-without-librarian", op)
            continue
        if op["outcome"] == "changed" and "seen" in op or op["outcome"] == "exists" and "if_free" in op:
            continue
        if op["outcome"] not in ANSWERS + ("refused", "verification") + ("unknown_outcome",) * (not is_read):
            bad("explicit", op)
        if op["outcome"] == "verification":
            bad("false-alarm", op)
        if op["outcome"] in ANSWERS:
            figures[f"{'reads answered' if is_read else 'writes acknowledged'} with 6 down"] += worst(sure) == 6
            if is_read and hopeless(surely(near, start - 2, end)):
                bad("refused", op)
            if not is_read and op["outcome"] == "ok" and worst(sure) > 6:
                bad("quorum", op)
            if op["op"] in ("put", "delete") and op["outcome"] == "ok" and cannot_sign(sure):
                bad("two-sign", op)
            if "disks" in op:
                figures["acknowledgments counted on the disks"] += 1
                # A piece that has been replaced for 8 s may be gone, and so may a disk that was destroyed meanwhile.
                lost = {s["index"] for s in troubles if s["kind"] in ("wipe", "old disk") and start <= s["sure"][0] and s["may"][0] <= op["counted"]}
                if op["counted"] - start < 8 and len(set(op["disks"]) | lost) < 34:
                    bad("on-disk", op)
            continue
        if is_read and hopeless(surely(near, start - 2, end)) and not re.search("servers are available|^unavailable", op.get("message", "")):
            if not (op["device"].startswith("typescript") and none_left(near, "relay")):
                bad("told", op)
        if any(worst(spans) > 6 for spans in moments(near, start, end)):
            figures[f"{'reads' if is_read else 'writes'} that failed with 7 or more down"] += 1
            continue
        ended = max((s["may"][1] for s in near if s["may"][1] <= start and worst(maybe(troubles, s["may"][1], s["may"][1])) > 6), default=None)
        op = op | {"down": sorted({f"{s['role']} {s['index']} {s['kind']}" for s in during})}
        op["since a node was back"] = round(min((start - s["may"][1] for s in near if s["may"][1] <= end), default=INF), 2)
        op["since an outage"] = ended and round(start - ended, 2)
        uses_front = op["device"].startswith("typescript")
        if not is_read:
            if any(map(cannot_sign, moments(near, start, end))):
                figures["writes that failed with too few librarians"] += 1
            else:
                bad("writes-complete" + "-after-change" * (worst(near) > 6 or cannot_sign(near)), op)
        elif uses_front and any(none_left(spans, "relay") for spans in moments(near, start, end)):
            bad("completes-without-relay", op)
        elif ended and start - ended > 3 and worst(maybe(near, start - 3, end)) <= 6:
            bad("recovers", op)
        else:
            bad("completes" + "-after-change" * (worst(near) > 6 or uses_front and none_left(near, "relay")), op)


def check(lines):
    lines, broken, figures = json.loads(json.dumps(lines)), collections.defaultdict(list), collections.Counter()
    shape, ops = lines[0], [line for line in lines if "op" in line]

    def bad(name, line):
        broken[name].append(line)

    for line in lines:
        if "broken" in line:
            bad(line["broken"], line)
        if "episode" in line:
            figures["episode: " + line["episode"]] += 1
        if "trouble" in line:
            figures[f"fault: {line['role']} {line['kind']}"] += 1
        if "revocation" in line:
            figures["revocations " + line["revocation"]] += 1
        if "counted_as" in line:
            figures[line["counted_as"]] += 1
        if "staged" in line:
            figures["commits that waited for the register"] += bool(line["staged"])
        if "interrupted" in line:
            figures["exports that were cut short"] += not line["whole"]
        if "op" in line:
            figures[f"{line['op']} {line['outcome']}"] += 1
            figures["by " + line["device"].split("/")[0]] += 1
            figures["reads and writes of over 16 slots"] += line.get("slots", 1) > 16
            figures["long retrievals"] += line["op"] == "get" and line["slots"] > 1
            figures["retrievals with a hint"] += "hinted" in line
    figures["documents imported"] = sum(len(range(*line["imported"])) for line in lines if "imported" in line and line["outcome"] == "ok")
    figures["exports"] = sum("export" in line for line in lines)
    figures["the recorder's longest stall, ms"] = round(1000 * max(line.get("stall", 0) for line in lines))
    figures["least idle second, % of the processors"] = min(line.get("idle", 100) for line in lines)
    for what in "idle", "stolen":
        figures[f"median second, % of the processors {what}"] = statistics.median([line[what] for line in lines if what in line] or [0])
    check_growth(lines, bad, figures)
    check_stories(lines, bad, figures)
    check_waking(lines, bad, figures)
    for export in (line for line in lines if "export" in line):
        if names := [line["purged"] for line in lines if line.get("purged") in export["export"] and line["at"] < export["start"]]:
            bad("purged", {"at": export["start"], "exported": names})
        export["export"] = {name: held for name, held in export["export"].items() if not is_sealed(name)}
    logs = [[entry for entry in line["log"] if not is_sealed(entry["name"])] for line in lines if "log" in line]
    if logs:
        commits = [entry["snapshot"] for entry in logs[0]]
        check_pace(ops, logs[0], bad)
        ops += check_imports(lines, logs[0], bad)
        plain = [op for op in ops if op["op"] in ("get", "put", "delete")]
        versions = history_of(plain, logs[0], bad)
        reads = check_answers(plain, [line for line in lines if "export" in line], versions, bad)
        check_conditions(plain, versions, commits, bad, figures)
        check_searches(ops, bad, figures)
        if shape["settling_ms"] == 0:
            check_one_order(reads, bad)
    else:
        bad("kept", {"why": "the log could not be read at the end, so no answer was checked"})
    check_progress([op for op in ops if "part_of" not in op], [line for line in lines if "status" in line and "broken" not in line], [line for line in lines if "trouble" in line], shape, bad, figures)
    return broken, figures


def verdict(lines, shown):
    broken, figures = check(lines)
    zero, episodes = lines[0]["at"], [line for line in lines if "episode" in line]
    print(json.dumps({name: count for name, count in sorted(figures.items()) if count}))
    for name, cases in broken.items():
        for case in cases:
            case["in"] = ([e["episode"] for e in episodes if e["at"] <= case.get("end", case.get("at", 0))] or ["-"])[-1]
        print(f"{len(cases)} x {name}: {CHECKS[name]}")
        print("   ", dict(collections.Counter(case["in"] for case in cases)), dict(collections.Counter(case.get("device", "-").split("/")[0] for case in cases)))
        for case in cases[:shown]:
            print("   ", {k: round(v - zero, 2) if k in ("start", "end", "at", "counted") else v for k, v in case.items() if k not in ("sha", "least", "most", "etag")})
    counts = {name: len(cases) for name, cases in broken.items()}
    reads = sum(line.get("op") in ("get", "search") for line in lines)
    what = f"{reads} reads, {sum('op' in line for line in lines) - reads} writes and {sum('trouble' in line for line in lines)} faults"
    print(f"seed {lines[0]['seed']}: " + (f"BROKEN {counts} in {what}" if counts else f"every promise was kept in {what}"))
    return int(bool(counts))
