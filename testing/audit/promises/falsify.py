"""Falsifies a real record in many ways, and requires the checker to notice each."""
import copy

from checker import check
from corpus import IMPORTED


def doctor(lines):
    """Each falsification must add a finding of the check that it is aimed at."""
    before = {name: len(cases) for name, cases in check(lines)[0].items()}
    troubles = [line for line in lines if "trouble" in line]

    def find(lines, calm=False, **fields):
        fitting = [op for op in lines if all(op.get(k) == v or v is ... and k in op for k, v in fields.items())]
        fitting = [op for op in fitting if not calm or not any(s["may"][0] < op["end"] + 1 and op["start"] < s["may"][1] + 6 for s in troubles)]
        return fitting[len(fitting) // 2]

    def log(lines):
        return find(lines, log=...)["log"]

    def entry_of(lines, op):
        return next(entry for entry in log(lines) if (entry["name"], entry.get("bytes")) == (op["name"], op["bytes"]))

    def read(lines, **fields):
        return find(lines, op="get", outcome="ok", name="hot-0", **fields)

    def put(lines, **fields):
        return find(lines, op="put", outcome="ok", snapshot=..., existed=..., **fields)

    def stale(lines, device):
        first = next(op for op in lines if op.get("op") == "get" and op["outcome"] == "ok" and op["name"] == "hot-0" and "/" not in op["device"])
        lines.append(first | {"device": device or first["device"], "start": lines[-1]["at"] + 1, "end": lines[-1]["at"] + 2})

    def seven_down(lines, op):
        for index in range(40):
            span = [op["start"] - 3, op["end"] + 10]
            lines += [{"trouble": 1, "kind": "kill", "role": "server", "index": index, "may": span, "sure": span}] * (index % 40 < 7)
        return op

    def slow(op):
        op.update(outcome="refused", end=op["start"] + 6)

    def alone(lines, op):
        """Two of three librarians are down."""
        lines[0]["librarians"], span = 3, [op["start"] - 1, op["end"] + 1]
        lines += [{"trouble": 1, "kind": "kill", "role": "librarian", "index": index, "may": span, "sure": span} for index in (0, 1)]

    def after_moving(lines, op):
        """Six have just resumed, and six others have gone."""
        for index in range(12):
            span = [op["start"] - 4, op["start"] - 0.2] if index < 6 else [op["start"] - 0.1, op["end"] + 1]
            lines.append({"trouble": 1, "kind": "pause", "role": "server", "index": index, "may": span, "sure": span})
        return op

    def woken(lines, op):
        lines.append({"asleep": op["device"], "start": op["start"] - 6, "end": op["start"]})
        op["end"] = op["start"] + 6.2

    def stalled_import(lines, records):
        op = find(lines, op="import")
        op.update(start=lines[0]["at"] - 100, end=lines[0]["at"] - 69, records=records)

    ways = [
        ("exact", "other bytes", lambda l: read(l).update(sha="0")),
        ("exact", "another name's document", lambda l: read(l).update(name="hot-1")),
        ("exact", "right bytes of another snapshot", lambda l: read(l).update(snapshot=1)),
        ("exact", "a long document cut short", lambda l: find(l, op="get", outcome="long").update(outcome="ok", sha="0")),
        ("visible", "a replaced version, on a new device", lambda l: stale(l, "somebody")),
        ("visible", "an acknowledged name that is not found", lambda l: l.append(
            {"op": "get", "device": "x", "name": "last", "slots": 1, "outcome": "not_found", "start": l[-1]["at"], "end": l[-1]["at"] + 1})),
        ("never-older", "a device goes back", lambda l: stale(l, None)),
        ("kept", "an acknowledged put leaves the history", lambda l: log(l).remove(entry_of(l, put(l)))),
        ("at-most-once", "a put is applied again", lambda l: log(l).append(entry_of(l, put(l)) | {"snapshot": 10**6})),
        ("refused-vanish", "a put that was applied is called refused", lambda l: put(l).update(outcome="refused")),
        ("log", "a receipt names another snapshot", lambda l: put(l).update(snapshot=1)),
        ("receipt", "a receipt denies the name", lambda l: (op := put(l)).update(existed=not op["existed"])),
        ("export", "an export lacks a document", lambda l: [line for line in l if "export" in line][-1]["export"].pop("last")),
        ("purged", "an export has a purged document", lambda l: [line for line in l if "export" in line][-1]["export"].update({find(l, purged=...)["purged"]: "0"})),
        ("on-disk", "33 disks", lambda l: (op := put(l, calm=True, disks=...)).update(disks=op["disks"][:33])),
        ("quorum", "an acknowledgment with 7 down", lambda l: seven_down(l, put(l, calm=True))),
        ("refused", "an answer with 7 down", lambda l: seven_down(l, read(l, calm=True))),
        ("told", "an outage called overload", lambda l: seven_down(l, read(l, calm=True)).update(outcome="refused", message="overloaded")),
        ("prompt", "a refusal after 6 s", lambda l: slow(seven_down(l, read(l, calm=True)))),
        ("completes", "a refusal with all up", lambda l: read(l, calm=True).update(outcome="refused")),
        ("writes-complete", "a lost write with all up", lambda l: put(l, calm=True).update(outcome="unknown_outcome")),
        ("false-alarm", "a failed verification", lambda l: read(l).update(outcome="verification")),
        ("status", "all is said to be well with 7 down", lambda l: seven_down(l, find(l, status=0))),
        ("false-outage", "an outage is reported with all up", lambda l: l.append({"status": 4, "start": l[0]["at"], "end": l[0]["at"]})),
        ("exact", "a collection's document in place of everybody's", lambda l: find(l, op="get", outcome="ok", name="A:long-0").update(name="long-0")),
        ("resealed", "a reseal brings back another version", lambda l: log(l).append({"name": "A:long-0", "by_admin": True, "bytes": 1, "snapshot": 10**6})),
        ("on-disk", "a piece on no disk", lambda l: put(l, calm=True, disks=...).update(disks=[])),
        ("prompt", "an import takes 31 s", lambda l: stalled_import(l, 100)),
        ("prompt", "a large import stores nothing for 31 s", lambda l: stalled_import(l, 10**5)),
        ("prompt", "a read takes 31 s with all up", lambda l: (op := read(l, calm=True)).update(end=op["start"] + 31)),
        ("two-sign", "one librarian of three acknowledges", lambda l: alone(l, put(l))),
        ("completes-after-change", "a refusal as the six move", lambda l: after_moving(l, read(l, calm=True)).update(outcome="refused")),
        ("writes-complete", "a write beside an import is refused", lambda l: l.append(find(l, op="import") | {"op": "sync", "outcome": "refused"})),
        ("wakes", "a paused reader stalls as long again", lambda l: woken(l, read(l))),
        ("conditional", "a write replaces a version that it never saw", lambda l: put(l, seen=...).update(over="0")),
        ("conditional", "a name that is taken is added", lambda l: find(l, op="put", name="hot-0", existed=True).update(if_free=True)),
        ("conditional", "a condition that holds is turned down", lambda l: l.append(
            (op := find(l, op="put", name="last")) | {"bytes": 1, "outcome": "changed", "seen": op["snapshot"], "over": op["sha"]})),
        ("refused-vanish", "a write that was applied is told that the name has changed", lambda l: put(l, seen=...).update(outcome="changed")),
        ("exact", "a document of over 16 slots has other bytes", lambda l: find(l, op="get", outcome="ok", slots=64).update(sha="0")),
        ("log", "a collection's document is published", lambda l: entry_of(l, op := put(l, name="A:long-0")).update(name=op["name"][2:] + "!")),
        ("explicit", "a crash", lambda l: read(l).update(outcome="exit 101")),
    ]
    asked = {line.get("name") for line in lines if "op" in line}
    unread = next((entry for entry in log(lines) if entry["name"].startswith(IMPORTED) and entry["name"] not in asked), None)
    if unread:
        ways += [
            ("kept", "an imported document leaves the history", lambda l: log(l).remove(unread)),
            ("at-most-once", "a document is imported twice", lambda l: log(l).append(unread)),
            ("export", "an export lacks an imported document", lambda l: [line for line in l if "export" in line][-1]["export"].pop(unread["name"])),
        ]
    if lines[0].get("search"):
        ways += [
            ("searched", "a search misses its document", lambda l: next(op for op in l if op.get("found")).update(found=[], indexed=10**9, unsearched=0)),
            ("searched", "it misses it, and counts some other", lambda l: next(op for op in l if op.get("found")).update(found=[], indexed=10**9, unsearched=1)),
            ("searched", "a search lists another document", lambda l: find(l, op="search", outcome="ok")["found"].append("other")),
        ]
    for story in sorted({line["story"] for line in lines if "story" in line}):
        ways.append((story, "its story ends otherwise", lambda l, story=story: l.append(find(l, story=story) | {"got": "something else"})))
    if any("sizes" in line for line in lines):
        ways.append(("creep", "a node rises evenly from 39 MB to 54", lambda l: [
            line["sizes"].update(other=39e6 + 15e6 * at / len(l)) for at, line in enumerate(l) if "sizes" in line]))
    missed = 0
    for name, what, falsify in ways:
        falsified = copy.deepcopy(lines)
        try:
            falsify(falsified)
        except (IndexError, StopIteration):
            print(f"MISSED, since the record has nothing to falsify: {what}")
            missed += 1
            continue
        noticed = len(check(falsified)[0].get(name, [])) > before.get(name, 0)
        missed += not noticed
        print(f"{'noticed' if noticed else 'MISSED'} by {name}: {what}")
    print(f"the checker noticed {len(ways) - missed} of {len(ways)} doctored records")
    return int(bool(missed))
