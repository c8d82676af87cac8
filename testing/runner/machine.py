"""Runs jobs side by side, and divides the processor's cores between them.

A job that meets a real clock gets cores of its own, and the longest such job goes first. Jobs that only compute share
every core.
"""

import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

# A job that the record does not know is taken to last this long.
UNKNOWN_SECONDS = 60.0


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str | Path]
    # How many cores it has to itself. With none, it uses what is idle.
    cores: int = 0
    # Among those that use what is idle, it gives way to the others too, since nothing waits for it.
    is_last: bool = False
    environment: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Outcome:
    job: Job
    passed: bool
    start: float
    seconds: float
    processor_seconds: float
    log: Path


class Cores:
    """Lends cores in order of urgency. Nobody passes the most urgent, or a job that needs many would never get them."""

    def __init__(self, cores: Sequence[int]) -> None:
        self.all = sorted(cores)
        self._free = set(cores)
        self._waiting: list[tuple[float, str]] = []
        self._changed = threading.Condition()

    def join_queue(self, name: str, urgency: float) -> None:
        with self._changed:
            self._waiting.append((urgency, name))

    def take(self, name: str, count: int) -> list[int]:
        count = min(count, len(self.all))
        with self._changed:
            self._changed.wait_for(lambda: max(self._waiting)[1] == name and len(self._free) >= count)
            self._waiting.remove(max(self._waiting))
            taken = sorted(self._free)[:count]
            self._free.difference_update(taken)
            self._changed.notify_all()
            return taken

    def give_back(self, cores: Sequence[int]) -> None:
        with self._changed:
            self._free.update(cores)
            self._changed.notify_all()


class Machine:
    def __init__(self, logs: Path, expected_seconds: Mapping[str, float]) -> None:
        self.cores = Cores(list(os.sched_getaffinity(0)))
        self.outcomes: list[Outcome] = []
        self._logs = logs
        self._expected_seconds = expected_seconds
        self._began = time.monotonic()
        self._groups: set[int] = set()
        self.is_stopped = False
        self._lock = threading.Lock()

    def run(self, *jobs: Job) -> bool:
        """Returns when all have ended, with whether all passed."""
        for job in jobs:
            if job.cores:
                self.cores.join_queue(job.name, self._expected_seconds.get(job.name, UNKNOWN_SECONDS))
        threads = [threading.Thread(target=self._run_one, args=(job,), daemon=True) for job in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        passed = {outcome.job.name for outcome in self.outcomes if outcome.passed}
        return all(job.name in passed for job in jobs)

    def stop(self) -> None:
        """Ends every job. Each leads a process group, which a terminal's Ctrl-C does not reach."""
        with self._lock:
            self.is_stopped = True
            for group in self._groups:
                os.killpg(group, signal.SIGTERM)

    def _run_one(self, job: Job) -> None:
        held = self.cores.take(job.name, job.cores) if job.cores else []
        if held:
            placed = ["taskset", "--cpu-list", ",".join(map(str, held))]
        else:
            placed = ["chrt", "--idle", "0"] if job.is_last else ["nice", "-n", "15"]
        try:
            outcome = self._execute(job, placed)
        finally:
            self.cores.give_back(held)
        with self._lock:
            self.outcomes.append(outcome)
            if self.is_stopped:
                return
            verdict = "passed" if outcome.passed else "FAILED"
            print(
                f"{outcome.start + outcome.seconds:5.0f} s: {verdict} in {outcome.seconds:3.0f} s: {job.name}",
                flush=True,
            )

    def _execute(self, job: Job, placed: Sequence[str]) -> Outcome:
        log, start = self._logs / re.sub(r"[^\w.-]+", "_", job.name)[:200], time.monotonic()
        with log.open("wb") as output, self._lock:
            if self.is_stopped:
                return Outcome(job, False, start - self._began, 0, 0, log)
            process = subprocess.Popen(
                [*placed, *job.command],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **job.environment},
                process_group=0,
            )
            self._groups.add(process.pid)
        # It is reaped only once it is off the list, so that `stop` never signals a number that has been given to another.
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        with self._lock:
            self._groups.remove(process.pid)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.monotonic() - start
        return Outcome(job, process.returncode == 0, start - self._began, seconds, usage.ru_utime + usage.ru_stime, log)
