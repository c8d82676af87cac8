"""The long mode: what the nodes take of disk and memory, and whether that creeps."""
import contextlib
import os
import statistics

from common import note, now, sleep

SPARED = 10  # the first servers are never restarted in a long run, since a restart would hide what creeps
NAMES = 400  # new documents take these names in turn, so that the library itself stops growing


def sample(library):
    def memory(node):
        return int(open(f"/proc/{node.process.pid}/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    def disk(node, archive=False):
        size = 0
        for file in node.data.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                size += file.stat().st_size * (file.name.startswith("volume-") == archive)
        return size

    while True:
        sizes = {}
        for role, nodes in ("server", library.servers[:SPARED]), ("relay", library.relays), ("librarian", library.librarians):
            with contextlib.suppress(AttributeError, OSError):  # at the end they are killed too
                sizes |= {f"{role} memory": max(map(memory, nodes)), f"{role} disk": max(map(disk, nodes))}
        note(at=now(), sizes=sizes, archive=max(disk(node, archive=True) for node in library.servers[:SPARED]))
        sleep(5)


def check_growth(lines, bad, figures):
    """The last quarter of the run may take a twentieth more than the second, and 1 MB. The archive is meant to grow, as docs/undoing.md says."""
    end = next((line["at"] for line in lines if line.get("episode") == "the end"), 0)
    samples = [line for line in lines if "sizes" in line and line["at"] < end]
    if len(samples) < 4:
        return
    quarters = [samples[len(samples) * i // 4:len(samples) * (i + 1) // 4] for i in range(4)]
    for what in samples[0]["sizes"]:
        medians = [statistics.median(line["sizes"][what] for line in quarter) for quarter in quarters]
        figures[f"{what} in each quarter, KB"] = [round(median / 1000) for median in medians]
        if medians[3] > 1.05 * medians[1] + 1e6:
            bad("creep", {"at": end, "what": what, "medians": medians})
    allowed = sum(line.get("bytes", 0) + 64000 for line in lines if line.get("op") in ("put", "delete")) / 24
    figures["a server's archive at the end, and its limit, KB"] = [round(samples[-1]["archive"] / 1000), round(allowed / 1000)]
    if samples[-1]["archive"] > allowed:
        bad("creep", {"at": end, "what": "archive"})
