"""Run from the top of the tree."""

import subprocess
import unittest

import cases
from jobs import Job
from memory import in_memory_if_fit
from rust import source_of


class Tiers(unittest.TestCase):
    def test_every_case_and_variant_runs_in_one_tier_or_by_hand(self):
        jobs = [*cases.in_the_gate(), *cases.in_the_long_tier(False), *cases.in_the_long_tier(True)]
        run = [job.name.removeprefix("bug ").split(" --times")[0] for job in jobs if not job.name.endswith(" control")]
        files = [file.stem for file in (cases.BUGS / "cases").iterdir() if file.is_file()]
        variants = [f"{case} {word}" for case, words in cases.LISTS["variants"].items() for word in words]
        self.assertCountEqual(run + cases.LISTS["by_hand"], files + variants)

    def test_only_a_test_that_is_known_to_disturb_nothing_lies_in_memory(self):
        def is_in_memory(binary, test, is_quiet=False):
            return in_memory_if_fit(Job(test, [], is_quiet=is_quiet), source_of(binary, test)).is_in_memory

        plain = "lanternfold::commands", "collections::a_members_write_must_name_a_collection_or_everybody"
        self.assertTrue(is_in_memory(*plain))
        self.assertFalse(is_in_memory(*plain, is_quiet=True))
        self.assertFalse(is_in_memory("lanternfold::commands", "collections::no_such_test"))
        racing = "lanternfold::commands", "syncing::what_comes_back_or_is_corrected_while_it_runs_is_not_deleted"
        self.assertTrue(source_of(*racing))
        self.assertFalse(is_in_memory(*racing))

    def test_a_slow_case_names_a_test_that_exists_and_is_not_ignored(self):
        for case, test in cases.LISTS["long"].items():
            found = subprocess.run(
                ["git", "grep", "-h", "-B2", f"fn {test}(", "*.rs"], stdout=subprocess.PIPE, text=True
            )
            self.assertIn("test", found.stdout, case)
            self.assertNotIn("#[ignore", found.stdout, case)


if __name__ == "__main__":
    unittest.main()
