import random
import unittest

from jobs import Job, Times
from packing import LEAST_CORES, Claim, Packing


def draw(dice):
    jobs = [
        Job(str(number), [], dice.choice([1, 2, 2, 3, 3, 4, 6, 12]), is_quiet=dice.random() < 0.3)
        for number in range(dice.randrange(120))
    ]
    known = (job for job in jobs if dice.random() < 0.9)
    return jobs, {job.name: Times(dice.randrange(300), dice.randrange(300)) for job in known}


class Packed(unittest.TestCase):
    def test_every_job_runs_once_and_a_quiet_one_alone_in_whatever_order_they_end(self):
        for seed in range(300):
            dice = random.Random(seed)
            machine = dice.sample(range(64), dice.choice([1, 2, 3, 8, 32]))
            jobs, record = draw(dice)
            packing, running, started = Packing(machine, jobs, record), {}, []
            while True:
                for job, cores in packing.start_what_fits():
                    self.assertEqual(len(set(cores) & set(machine)), min(job.cores, len(machine)), seed)
                    for other, held in running.values():
                        self.assertFalse((job.is_quiet or other.is_quiet) and set(cores) & set(held), seed)
                    running[job.name] = job, cores
                    started.append(job.name)
                quiet = {core for job, cores in running.values() if job.is_quiet for core in cores}
                self.assertEqual(packing.cores_to_fill(), set(machine) - quiet or {max(machine)}, seed)
                self.assertLessEqual(len(running) * LEAST_CORES, len(machine), seed)
                if not running:
                    break
                packing.end(running.pop(dice.choice(list(running)))[0])
            self.assertCountEqual(started, [job.name for job in jobs], seed)

    def test_jobs_that_mostly_wait_share_cores_and_busy_ones_do_not(self):
        jobs = [Job(str(number), [], cores=3) for number in range(20)]
        for processor_seconds, at_once in (10, 7), (100, 3), (300, 2):
            record = {job.name: Times(100, processor_seconds) for job in jobs}
            self.assertEqual(len(Packing(range(6), jobs, record).start_what_fits()), at_once)

    def test_a_library_is_charged_even_if_its_nodes_time_was_not_recorded(self):
        self.assertGreater(Claim.of(Job("short", [], cores=3), Times(5, 0), most_cores=32).charge, 1.5)


if __name__ == "__main__":
    unittest.main()
