"""Which tests keep their libraries in memory, so that the one disk has fewer syncs to wait for.

No test of real processes cuts the power, so a sync only takes time. But that time is a part of any test that meets a clock,
or disturbs something while it runs. Those stay on the disk, and so do those that look at file systems.
"""

import functools
import os
import re
from dataclasses import replace
from pathlib import Path

from jobs import Job

MEMORY = Path("/dev/shm")
LEAST_ROOM = 16 << 30
NEEDS_THE_DISK = re.compile(
    r"kill|signal|\bSIG|pause|spawn|popen|thread|sleep|elapsed|join!|select!|(?<![a-z])race|follower|slow|dead|limit"
    r"|mount|/dev/shm|/tmp|LD_PRELOAD|chattr|cargo|demo",
    re.IGNORECASE,
)


def in_memory_if_fit(job: Job, source: str) -> Job:
    return replace(job, is_in_memory=bool(source) and not job.is_quiet and not NEEDS_THE_DISK.search(source))


@functools.cache
def folder_in_memory() -> Path | None:
    """`None` unless it has room for a whole pool of libraries, and may hold the programs that tests write."""
    if not os.access(MEMORY, os.W_OK):
        return None
    space = os.statvfs(MEMORY)
    return MEMORY if space.f_bavail * space.f_frsize >= LEAST_ROOM and not space.f_flag & os.ST_NOEXEC else None
