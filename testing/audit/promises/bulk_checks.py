"""The checks of imports and searches."""

import collections
import itertools
from collections.abc import Callable
from typing import Any

from common import INF, LONGEST_WAIT, sha
from corpus import IMPORTED, name_of, text_of

Line = dict[str, Any]
Bad = Callable[[str, Line], None]
FEW_RECORDS = 2000


def check_pace(ops: list[Line], log: list[Line], bad: Bad) -> None:
    """An import has 30 s, like any operation. One of very many records may not go that long without storing any."""
    stored = sorted({entry["at"] for entry in log if entry["name"].startswith(IMPORTED)})
    for op in (op for op in ops if op["op"] == "import"):
        steps = [at for at in stored if op["start"] < at < op["end"]] if op["records"] > FEW_RECORDS else []
        if max(b - a for a, b in itertools.pairwise([op["start"], *steps, op["end"]])) > LONGEST_WAIT:
            bad("prompt", op)


def check_imports(lines: list[Line], log: list[Line], bad: Bad) -> list[Line]:
    """Holds each imported document against the log and the exports.

    Returns those that anybody asked for, as writes for the other checks, and takes the rest out of both.
    """
    asked = {line["name"] for line in lines if line.get("op") in ("get", "search")}
    exports = [line for line in lines if "export" in line]
    lengths = collections.defaultdict(list)
    for entry in log:
        if entry["name"].startswith(IMPORTED) and entry["name"] not in asked:
            lengths[entry["name"]].append(entry.get("bytes"))
    log[:] = [entry for entry in log if entry["name"] not in lengths]
    writes = []
    for line in (line for line in lines if "imported" in line):
        for number in range(*line["imported"]):
            name, text = name_of(number), text_of(number)
            write = line | {"op": "put", "device": "import", "name": name, "slots": 1, "part_of": "import"}
            write |= {"sha": sha(text), "bytes": len(text)}
            if name in asked:
                writes.append(write)
                continue
            logged = lengths.pop(name, [])
            if len(logged) > 1:
                bad("at-most-once", write)
            elif logged != [len(text)] and (logged or line["outcome"] == "ok"):
                bad("log" if logged else "kept", write)
            for export in exports:
                held = export["export"].pop(name, None)
                if held != write["sha"] and (held or line["outcome"] == "ok" and line["end"] < export["start"]):
                    bad("export", write)
    for name in lengths:
        bad("log", {"name": name})
    return writes


def check_searches(ops: list[Line], bad: Bad, figures: collections.Counter[str]) -> None:
    """Each is for a word that one document alone has, which is stored once and deleted at most once."""
    puts = {op["name"]: op for op in ops if op["op"] == "put"}
    deletes = {op["name"]: op for op in ops if op["op"] == "delete"}
    for op in (op for op in ops if op["op"] == "search" and op["outcome"] == "ok"):
        own, delete = [op["name"].rpartition(":")[2]], deletes.get(op["name"], {})
        is_indexed = puts.get(op["name"], {}).get("applied", INF) <= op["indexed"]
        if delete.get("outcome") == "ok" and delete["end"] < op["start"]:
            allowed: list[list[str]] = [[]]
        else:
            allowed = [own] if is_indexed and op["end"] < delete.get("start", INF) else [own, []]
        figures["searches that had to find their document"] += allowed == [own]
        if op["found"] not in allowed:
            bad("searched", op)
