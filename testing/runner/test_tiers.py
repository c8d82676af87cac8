"""Run from the top of the tree."""

import subprocess
import unittest

import cases


class Tiers(unittest.TestCase):
    def test_every_case_runs_in_one_tier_or_by_hand(self):
        jobs = [*cases.in_the_gate(), *cases.in_the_long_tier(False), *cases.in_the_long_tier(True)]
        plain = [job.name.split()[1] for job in jobs if len(job.name.split()) == 2 or "--times" in job.name]
        files = [file.stem for file in (cases.BUGS / "cases").iterdir() if file.is_file()]
        self.assertCountEqual(plain + cases.LISTS["by_hand"], files)

    def test_a_slow_case_names_a_test_that_exists_and_is_not_ignored(self):
        for case, test in cases.LISTS["long"].items():
            found = subprocess.run(
                ["git", "grep", "-h", "-B2", f"fn {test}(", "*.rs"], stdout=subprocess.PIPE, text=True
            )
            self.assertIn("test", found.stdout, case)
            self.assertNotIn("#[ignore", found.stdout, case)


if __name__ == "__main__":
    unittest.main()
