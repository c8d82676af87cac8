"""Run from the top of the tree."""

import subprocess
import unittest

import cases


class Tiers(unittest.TestCase):
    def test_every_case_and_variant_runs_in_one_tier_or_by_hand(self):
        jobs = [*cases.in_the_gate(), *cases.in_the_long_tier(False), *cases.in_the_long_tier(True)]
        run = [job.name.removeprefix("bug ").split(" --times")[0] for job in jobs if not job.name.endswith(" control")]
        files = [file.stem for file in (cases.BUGS / "cases").iterdir() if file.is_file()]
        variants = [f"{case} {word}" for case, words in cases.LISTS["variants"].items() for word in words]
        self.assertCountEqual(run + cases.LISTS["by_hand"], files + variants)

    def test_a_slow_case_names_a_test_that_exists_and_is_not_ignored(self):
        for case, test in cases.LISTS["long"].items():
            found = subprocess.run(
                ["git", "grep", "-h", "-B2", f"fn {test}(", "*.rs"], stdout=subprocess.PIPE, text=True
            )
            self.assertIn("test", found.stdout, case)
            self.assertNotIn("#[ignore", found.stdout, case)


if __name__ == "__main__":
    unittest.main()
