import contextlib
import io
import os
import tempfile
import unittest
from pathlib import Path

from machine import Job, Machine

CORES = len(os.sched_getaffinity(0))


class Scheduling(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def test_the_longest_goes_first_and_a_failure_stops_no_other(self):
        machine = Machine(self.folder, {"short": 1, "long": 500})
        jobs = [Job("short", ["true"], CORES), Job("new", ["true"], CORES), Job("long", ["false"], CORES)]
        self.assertFalse(machine.run(*jobs))
        outcomes = sorted(machine.outcomes, key=lambda outcome: outcome.start)
        self.assertEqual([(o.job.name, o.passed) for o in outcomes], [("long", False), ("new", True), ("short", True)])

    def test_no_two_jobs_hold_one_core(self):
        holds = f'core=$(taskset -pc $$ | cut -d: -f2); mkdir "{self.folder}/$core"; sleep 0.05; rmdir "{self.folder}/$core"'
        jobs = [Job(str(number), ["sh", "-ec", holds], cores=1) for number in range(3 * CORES)]
        self.assertTrue(Machine(self.folder, {}).run(*jobs))

    def test_a_job_that_asks_for_more_cores_than_there_are_gets_all(self):
        machine = Machine(self.folder, {})
        self.assertTrue(machine.run(Job("greedy", ["nproc"], cores=CORES + 1)))
        self.assertEqual(int(machine.outcomes[0].log.read_text()), CORES)

    def test_a_job_that_is_killed_or_has_no_program_has_failed(self):
        machine = Machine(self.folder, {})
        self.assertFalse(machine.run(Job("killed", ["sh", "-c", "kill -9 $$"])))
        self.assertFalse(machine.run(Job("absent", [self.folder / "no such program"], cores=1)))


if __name__ == "__main__":
    unittest.main()
