import contextlib
import io
import os
import tempfile
import unittest
from pathlib import Path

from jobs import Job, Times, read_record, write_record
from machine import Machine
from memory import folder_in_memory

CORES = len(os.sched_getaffinity(0))


class Scheduling(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def test_the_longest_goes_first_and_a_failure_stops_no_other(self):
        machine = Machine(self.folder, {"short": Times(1, 1), "long": Times(500, 1)})
        jobs = [
            Job(name, [program], CORES, is_quiet=True)
            for name, program in [("short", "true"), ("new", "true"), ("long", "false")]
        ]
        self.assertFalse(machine.run("tests", *jobs))
        outcomes = sorted(machine.outcomes, key=lambda outcome: outcome.start)
        self.assertEqual([(o.job.name, o.passed) for o in outcomes], [("long", False), ("new", True), ("short", True)])

    def test_no_two_quiet_jobs_hold_one_core(self):
        holds = f'core=$(taskset -pc $$ | cut -d: -f2); mkdir "{self.folder}/$core"; sleep 0.05; rmdir "{self.folder}/$core"'
        jobs = [Job(str(number), ["sh", "-ec", holds], cores=1, is_quiet=True) for number in range(3 * CORES)]
        self.assertTrue(Machine(self.folder, {}).run("tests", *jobs))

    def test_a_job_that_asks_for_more_cores_than_there_are_gets_all(self):
        machine = Machine(self.folder, {})
        self.assertTrue(machine.run("tests", Job("greedy", ["nproc"], cores=CORES + 1)))
        self.assertEqual(int(machine.outcomes[0].log.read_text()), CORES)

    def test_a_filler_gets_only_idle_time(self):
        machine = Machine(self.folder, {})
        self.assertTrue(machine.run("tests", Job("filler", ["sh", "-c", "nproc; chrt -p $$"], is_filler=True)))
        self.assertRegex(machine.outcomes[0].log.read_text(), rf"^{CORES}\n.*SCHED_IDLE")

    @unittest.skipIf(CORES < 2, "it takes two cores")
    def test_what_a_filler_starts_leaves_the_cores_of_a_quiet_job_and_then_returns(self):
        def job(name, script, **more):
            return Job(name, ["timeout", "600", "sh", "-ec", f"cd {self.folder}; {script}"], **more)

        def until(condition):
            return f"until [ {condition} ]; do sleep 0.05; done"

        follows = f"touch began; {until('$(nproc) = 1')}; touch left; {until(f'$(nproc) = {CORES}')}"
        jobs = [
            job("filler", follows, is_filler=True),
            job("first", until("-e began"), cores=CORES),
            job("quiet", until("-e left"), cores=CORES - 1, is_quiet=True),
        ]
        self.assertTrue(Machine(self.folder, {"first": Times(500, 500 * CORES)}).run("tests", *jobs))

    @unittest.skipUnless(folder_in_memory(), "this machine has too little room in memory")
    def test_what_a_job_leaves_in_memory_is_removed(self):
        machine = Machine(self.folder, {})
        self.assertTrue(machine.run("tests", Job("untidy", ["mktemp"], cores=1, is_in_memory=True)))
        left = Path(machine.outcomes[0].log.read_text().strip())
        self.assertEqual((left.parent.parent, left.parent.exists()), (folder_in_memory(), False))

    def test_a_run_leaves_a_record_that_the_next_can_read(self):
        machine = Machine(self.folder, {})
        machine.run("tests", Job("a job", ["true"], cores=2, is_quiet=True))
        write_record(self.folder / "record", machine.outcomes)
        [entry] = read_record(self.folder / "record")
        self.assertEqual((entry.job, entry.phase), (Job("a job", [], cores=2, is_quiet=True), "tests"))

    def test_a_job_that_is_killed_or_has_no_program_has_failed(self):
        machine = Machine(self.folder, {})
        self.assertFalse(machine.run("tests", Job("killed", ["sh", "-c", "kill -9 $$"])))
        self.assertFalse(machine.run("tests", Job("absent", [self.folder / "no such program"], cores=1)))


if __name__ == "__main__":
    unittest.main()
