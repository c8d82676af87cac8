"""Decides which job starts next, and on which cores. It starts nothing and reads no clock.

A quiet job, or one that keeps its cores busy, has them to itself. The others share a pool, in which each is charged
for more than it was recorded to use. The machine is divided between the two kinds so that they end together, and in
each the largest job goes first.
"""

from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from jobs import Job, Times

# What a job that the record does not know is taken to need.
UNKNOWN = Times(seconds=40, processor_seconds=40)
# A job is charged this many times what it used, since it uses that in bursts.
HEADROOM = 1.6
# What it costs to start 40 servers, and each second to keep them. The record misses nodes that nobody waited for.
STARTING_SECONDS, IDLE_CORES = 4.0, 0.3
# This bounds the jobs in the pool, and with them the threads, the memory and the syncs that wait for one disk.
LEAST_CORES = 0.8


@dataclass(frozen=True)
class Claim:
    job: Job
    seconds: float
    cores: int
    # How many cores' worth of time it is charged. If that is all its cores, it has them to itself.
    charge: float

    @classmethod
    def of(cls, job: Job, times: Times, most_cores: int) -> "Claim":
        seconds, cores = max(times.seconds, 1), min(job.cores, most_cores)
        used = max(times.processor_seconds, STARTING_SECONDS + IDLE_CORES * seconds) / seconds
        return cls(job, seconds, cores, cores if job.is_quiet else min(cores, max(HEADROOM * used, LEAST_CORES)))

    @property
    def is_alone(self) -> bool:
        return self.charge == self.cores


class Packing:
    def __init__(self, cores: Sequence[int], jobs: Iterable[Job], record: Mapping[str, Times]) -> None:
        self._cores = sorted(cores)
        claims = [Claim.of(job, record.get(job.name, UNKNOWN), len(cores)) for job in jobs]
        claims.sort(key=lambda claim: (-claim.seconds * claim.charge, claim.job.name))
        self._alone = deque(claim for claim in claims if claim.is_alone)
        self._sharing = deque(claim for claim in claims if not claim.is_alone)
        self._running: dict[str, tuple[Claim, list[int]]] = {}

    def start_what_fits(self) -> list[tuple[Job, list[int]]]:
        """With nothing running, this starts something, unless nothing is left."""
        started = []
        for queue, place in (self._alone, self._place_alone), (self._sharing, self._place_in_pool):
            # Nobody passes the first, or a job that needs many cores would never get them.
            while queue and (cores := place(queue[0])):
                claim = queue.popleft()
                self._running[claim.job.name] = claim, cores
                started.append((claim.job, cores))
        return started

    def end(self, job: Job) -> None:
        del self._running[job.name]

    def cores_to_fill(self) -> set[int]:
        """Those that no quiet job holds. A process must have one, so it is the last if they hold all."""
        held = {core for claim, cores in self._running.values() if claim.job.is_quiet for core in cores}
        return set(self._cores) - held or {self._cores[-1]}

    def _loads(self) -> dict[int, float]:
        loads = dict.fromkeys(self._cores, 0.0)
        for claim, cores in self._running.values():
            for core in cores:
                loads[core] += claim.charge / claim.cores
        return loads

    def _cores_to_keep(self) -> int:
        """For jobs that run alone and have yet to start. Their kind's share goes by the work that waits on either side."""
        if not (self._alone and self._sharing):
            return len(self._cores) if self._alone else 0
        alone, sharing = (sum(one.charge * one.seconds for one in queue) for queue in (self._alone, self._sharing))
        share = round(len(self._cores) * alone / (alone + sharing))
        taken = held = sum(claim.cores for claim, _ in self._running.values() if claim.is_alone)
        # It is rounded to whole jobs, since a remainder would lie idle.
        for claim in self._alone:
            if taken and taken + claim.cores / 2 > share:
                break
            taken += claim.cores
        return taken - held

    def _divide(self, loads: Mapping[int, float]) -> tuple[list[int], list[int]]:
        """Of the cores that no job has to itself: those that are kept for one that will, and the pool."""
        held = {core for claim, cores in self._running.values() if claim.is_alone for core in cores}
        idle_first = sorted((core for core in self._cores if core not in held), key=lambda core: loads[core] > 0)
        kept = self._cores_to_keep()
        return idle_first[:kept], idle_first[kept:]

    def _place_alone(self, claim: Claim) -> list[int]:
        loads = self._loads()
        free = [core for core in self._divide(loads)[0] if not loads[core]]
        return free[: claim.cores] if len(free) >= claim.cores else []

    def _place_in_pool(self, claim: Claim) -> list[int]:
        loads = self._loads()
        _, pool = self._divide(loads)
        if len(pool) < claim.cores or sum(loads[core] for core in pool) + claim.charge > len(pool):
            return []
        return sorted(sorted(pool, key=lambda core: loads[core])[: claim.cores])
