"""Shows that the checker can fail: each change to a real record must be noticed as the promise that it breaks."""
import copy

from check import check


def doctorings(lines):
    """Yields a promise and lines that break it when they are added to the record."""
    ops = [line for line in lines if "op" in line]
    reads = [op for op in ops if op["op"] == "get" and op["outcome"] == "ok" and "hot" in op["name"] and "listed" not in op]
    last = max(reads, key=lambda op: op["start"])
    old = min((op for op in reads if op["name"] == last["name"]), key=lambda op: op["snapshot"])
    end = max(op["end"] for op in ops)
    top = max(op.get("snapshot", 0) for op in ops)
    later = {"start": end + 1, "end": end + 2, "client": "doctored", "name": "doctored"}
    put = {**later, "op": "put", "outcome": "ok", "sha256": "a", "snapshot": top + 1}
    get = {**put, "op": "get", "start": end + 3, "end": end + 4}
    failed = {**later, "op": "get", "outcome": "refused"}
    open_ended = {**later, "op": "put", "sha256": "a", "outcome": "unknown_outcome"}
    seven = {"fault": "kill", "at": end, "servers": list(range(7))}

    yield "2: exact bytes", [{**last, "sha256": "0" * 64}]
    yield "2: exact bytes", [{**last, "sha256": old["sha256"]}]
    yield "2: exact bytes", [{**old, "sha256": last["sha256"]}]
    yield "2: errors are explicit", [{**failed, "outcome": "exit -11"}]
    yield "3: completes with up to 6 down", [{**failed, "start": old["start"], "end": old["start"] + 0.01}]
    yield "3: never stalls", [seven, {**failed, "end": end + 40}]
    yield "3: refused promptly", [seven, {**seven, "fault": "start", "at": end + 8}, {**get, "start": end, "end": end + 9}]
    yield "3: completes with up to 6 down", [{**seven, "fault": "sever"}, {**failed, "client": "room-direct"}]
    yield "3: refused with more than 6 down", [seven, put, get]
    yield "4: acknowledged only with 34 servers", [seven, put]
    yield "4: pieces on 34 disks", [{"disks": 34, "synced": 33}]
    yield "4: sees what was acknowledged", [put, {**failed, "outcome": "not_found", "start": end + 3, "end": end + 4}]
    yield "4: sees what was acknowledged", [{**old, "start": end + 1, "end": end + 2}]
    yield "4: never an older snapshot", [put, {**get, "snapshot": top + 2}, {**get, "start": end + 5, "end": end + 6}]
    yield "a refused write never applies", [{**open_ended, "outcome": "refused"}, get]
    again = [{**get, "sha256": value, "snapshot": top + 1 + i} for i, value in enumerate("aba")]
    yield "a write applies at most once", [open_ended, {**open_ended, "sha256": "b"}, *again]
    absent = {**failed, "outcome": "not_found", "start": end + 5, "end": end + 6}
    at_once = {"shares": 40, "settling_ms": 0}
    yield "one name's operations are linearizable", [at_once, {**put, "end": end + 9}, get, absent]
    back = {**seven, "fault": "start", "at": end + 1}
    yield "recovers within 3 s", [seven, back, {**failed, "start": end + 4.5, "end": end + 4.6}]
    yield "an outage is reported as one", [seven, {**failed, "start": end + 3, "end": end + 4, "message": "overloaded"}]
    liar = {"fault": "lie", "at": end, "servers": [0]}
    yield "3: completes with up to 6 down", [liar, {**failed, "outcome": "verification", "start": end + 31, "end": end + 32}]
    yield "2: exact bytes", [put, {**failed, "outcome": "long", "slots": 1, "start": end + 3, "end": end + 4}]
    yield "2: exact bytes", [{**last, "listed": True, "sha256": old["sha256"]}]
    ahead = {"at": end - 9, "front_ahead": {"get": True}, "device_behind": None}
    expired = {**failed, "client": "typescript", "outcome": "sign_in-expired"}
    yield "3: completes with up to 6 down", [ahead, {**ahead, "at": end - 2, "front_ahead": {"get": False}}, expired]
    yield "3: completes with up to 6 down", [ahead, {**expired, "outcome": "refused"}]
    for client in "command", "typescript-following":  # a follower reads what a folder's file held before
        files = [op for op in ops if op["name"].endswith("folder/a") and op["outcome"] == "ok"]
        newest = max((op for op in files if op["client"] == client and op["op"] == "put"), key=lambda op: op["end"])
        stale = min((op for op in files if op["op"] == "get"), key=lambda op: op["end"])
        yield "4: sees what was acknowledged", [{**stale, "client": "doctored", "start": newest["end"] + 0.001, "end": end + 1}]
    yield "writes complete with a librarian and 34 up", [{**open_ended, "outcome": "refused"}]


def leaks(lines):
    """One byte more for one target."""
    lines = copy.deepcopy(lines)
    for line in lines:
        if line.get("target") == "missing":
            line["seen"]["sent"] += 1
    return lines


def noticed(loaded, wire):
    end = max(line["end"] for line in loaded if "op" in line)
    # Without the closing kill of every node, or the doctored outages would be of 40 servers and not of 7.
    loaded = [line for line in loaded if "fault" not in line or line["at"] < end]
    cases = [(promise, loaded, extra + loaded) for promise, extra in doctorings(loaded)]
    cases.append(("1: the wire is the same for every target", wire, leaks(wire)))

    def count(promise, lines):
        return sum(name == promise for name, _ in check(lines)[0])

    missed = [promise for promise, real, doctored in cases if count(promise, doctored) <= count(promise, real)]
    print(f"{'BROKEN' if missed else 'kept'}: the checker noticed {len(cases) - len(missed)} of {len(cases)} doctored records", *missed)
    return not missed
