"""The checks of conditional writes, of devices that wake, and of what a story left behind."""

import bisect
import collections

from bulk_checks import Bad, Line

REMEMBERED = 32_768  # a condition may be turned down once it is this many writes old


def check_conditions(
    ops: list[Line], versions: dict[str, list[Line]], commits: list[int], bad: Bad, figures: collections.Counter[str]
) -> None:
    """`versions` are each name's in the log, and `commits` has the snapshot of each of its entries."""
    for op in (op for op in ops if "seen" in op or "if_free" in op):
        figures[f"conditional writes that ended as {op['outcome']}"] += 1
        if "applied" in op and op["replaced"] != op.get("over"):
            bad("conditional", op)
        begun = [version for version in versions.get(op["name"], []) if version["start"] < op["end"]]
        if op["outcome"] == "exists" and not any("sha" in version for version in begun):
            bad("conditional", op)
        if op["outcome"] == "changed" and "seen" in op:
            is_old = len(commits) - bisect.bisect(commits, op["seen"]) > REMEMBERED
            if not is_old and not any(version["replaced"] == op["over"] for version in begun):
                bad("conditional", op)


def check_waking(lines: list[Line], bad: Bad, figures: collections.Counter[str]) -> None:
    """The other checks require these reads to complete. This one, that the pause is not served a second time."""
    reads = [line for line in lines if line.get("op") == "get"]
    pauses = [line for line in lines if "asleep" in line]
    for pause in pauses:
        figures["pauses of a device"] += 1
        device, woke, length = pause["asleep"], pause["end"], pause["end"] - pause["start"]
        later = [other for other in pauses if other["asleep"] == device and other["start"] >= woke]
        for op in (op for op in reads if op["device"] == device and op["start"] < woke + 1):
            # A device that is paused again cannot end its read meanwhile.
            asleep = sum(max(0, min(other["end"], op["end"]) - other["start"]) for other in later)
            if op["end"] - asleep > woke + length:
                bad("wakes", op)


def check_stories(lines: list[Line], bad: Bad, figures: collections.Counter[str]) -> None:
    """Such a line names its check, and has what the story's teller `expected` and what it `got`."""
    for line in (line for line in lines if "story" in line):
        figures[f"stories for {line['story']}"] += 1
        if line["got"] != line["expected"]:
            bad(line["story"], line)
