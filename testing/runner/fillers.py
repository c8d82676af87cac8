"""Keeps the jobs that fill idle time, and all that they start, on the cores that no quiet job holds."""

import contextlib
import os
from collections.abc import Collection, Iterator
from pathlib import Path


def move_fillers(leaders: Collection[int], cores: set[int]) -> None:
    # The second pass finds those that were started during the first, by one that had yet to be moved.
    for _ in range(2):
        for thread in _threads(leaders):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(thread, cores)


def _threads(leaders: Collection[int]) -> Iterator[int]:
    for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
        # It may have ended since.
        with contextlib.suppress(OSError):
            # The policy is inherited, and much quicker to learn than the parents.
            if os.sched_getscheduler(process) == os.SCHED_IDLE and _descends(process, leaders):
                yield from map(int, os.listdir(f"/proc/{process}/task"))


def _descends(process: int, leaders: Collection[int]) -> bool:
    while process and process not in leaders:
        process = int(Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return bool(process)
