"""Runs jobs side by side, on the cores that the packing gives them."""

import contextlib
import os
import queue
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from fillers import move_fillers
from jobs import Entry, Job, Times
from memory import folder_in_memory
from packing import Packing


@dataclass(frozen=True)
class Outcome(Entry):
    passed: bool
    log: Path


def _confined_to(cores: Iterable[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


class Machine:
    def __init__(self, logs: Path, record: Mapping[str, Times]) -> None:
        self.cores = sorted(os.sched_getaffinity(0))
        self.outcomes: list[Outcome] = []
        self._logs = logs
        self._record = record
        self._began = time.monotonic()
        self._groups: dict[int, Job] = {}
        self.is_stopped = False
        self._lock = threading.Lock()

    def run(self, phase: str, *jobs: Job) -> bool:
        """Returns when all have ended, with whether all passed. Calls may overlap if their jobs ask for no cores."""
        packing = Packing(self.cores, (job for job in jobs if job.cores), self._record)
        ended: queue.SimpleQueue[Outcome] = queue.SimpleQueue()

        def start(job: Job, placed: Sequence[str]) -> None:
            threading.Thread(target=lambda: ended.put(self._execute(job, phase, placed)), daemon=True).start()

        first, filled = packing.start_what_fits(), packing.cores_to_fill()
        for job, cores in first:
            start(job, _confined_to(cores))
        for job in jobs:
            if not job.cores:
                filling = [*_confined_to(filled), "chrt", "--idle", "0"]
                start(job, filling if job.is_filler else ["nice", "-n", str(job.niceness)])
        passed = True
        for _ in jobs:
            outcome = ended.get()
            if outcome.job.cores:
                packing.end(outcome.job)
            self._report(outcome)
            passed &= outcome.passed
            fitting = packing.start_what_fits()
            if filled != (filled := packing.cores_to_fill()):
                self._move_fillers(filled)
            for job, cores in fitting:
                start(job, _confined_to(cores))
        return passed

    def stop(self) -> None:
        """Ends every job. Each leads a process group, which a terminal's Ctrl-C does not reach."""
        with self._lock:
            self.is_stopped = True
            for group in self._groups:
                os.killpg(group, signal.SIGTERM)

    def _move_fillers(self, cores: set[int]) -> None:
        with self._lock:
            if leaders := {group for group, job in self._groups.items() if job.is_filler}:
                move_fillers(leaders, cores)

    def _report(self, outcome: Outcome) -> None:
        self.outcomes.append(outcome)
        if not self.is_stopped:
            verdict, seconds = "passed" if outcome.passed else "FAILED", outcome.times.seconds
            print(f"{outcome.start + seconds:5.0f} s: {verdict} in {seconds:3.0f} s: {outcome.job.name}", flush=True)

    def _execute(self, job: Job, phase: str, placed: Sequence[str]) -> Outcome:
        log, start = self._logs / re.sub(r"[^\w.-]+", "_", job.name)[:200], time.monotonic()
        try:
            with contextlib.ExitStack() as cleanup:
                environment = dict(job.environment)
                if job.is_in_memory and (memory := folder_in_memory()):
                    own = tempfile.TemporaryDirectory(dir=memory, prefix="", ignore_cleanup_errors=True)
                    environment["TMPDIR"] = cleanup.enter_context(own)
                    # As /tmp, since some tests run a node as another user.
                    os.chmod(environment["TMPDIR"], 0o1777)
                passed, processor_seconds = self._run_to_its_end(job, placed, environment, log)
        except OSError as error:
            # Such as a full disk, or no process to be had. The run must not wait for this job for ever.
            print(f"{job.name} could not be run: {error}", flush=True)
            passed, processor_seconds = False, 0
        times = Times(time.monotonic() - start, processor_seconds)
        return Outcome(job, phase, start - self._began, times, passed, log)

    def _run_to_its_end(
        self, job: Job, placed: Sequence[str], environment: Mapping[str, str], log: Path
    ) -> tuple[bool, float]:
        with log.open("wb") as output, self._lock:
            if self.is_stopped:
                return False, 0
            process = subprocess.Popen(
                [*placed, *job.command],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **environment},
                process_group=0,
            )
            self._groups[process.pid] = job
        # It is reaped only once it is off the list, so that `stop` never signals a number that has been given to another.
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        with self._lock:
            del self._groups[process.pid]
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        return process.returncode == 0, usage.ru_utime + usage.ru_stime
