#!/usr/bin/env python3
"""Hand-made records at the edge of each check that was once looser, or is newer than the rest, and their innocent twins."""

import tempfile
import unittest
from pathlib import Path

from checker import check
from common import sha
from corpus import name_of, text_of
from pieces import holders


def broken(*lines, log=(), librarians=2):
    shape = {"at": 0, "relays": 2, "librarians": librarians, "settling_ms": 1000}
    return sorted(check([shape, *lines, {"log": list(log)}])[0])


def put(length, start, outcome="ok", **more):
    line = {"op": "put", "device": "room", "name": "a", "slots": 1, "sha": f"sha-{length}", "bytes": length}
    return line | {"start": start, "end": start + 1, "outcome": outcome} | more


def entry(length, snapshot, name="a", at=0):
    return {"action": "put", "name": name, "bytes": length, "snapshot": snapshot, "at": at}


def down(role, indices, start, end):
    span = {"trouble": 1, "kind": "pause", "role": role, "may": [start, end], "sure": [start, end]}
    return [span | {"index": index} for index in indices]


def get(start, end, outcome):
    return {"op": "get", "device": "room", "name": "b", "slots": 1, "start": start, "end": end, "outcome": outcome}


class Searches(unittest.TestCase):
    def test_a_miss_within_the_indexed_snapshot_is_caught_whatever_is_counted_as_unsearched(self):
        def miss(indexed):
            search = get(5, 6, "ok") | {"op": "search", "name": "a", "found": [], "indexed": indexed, "unsearched": 3}
            return broken(put(10, 0), search, log=[entry(10, 2)])

        self.assertEqual(miss(1), [])
        self.assertEqual(miss(2), ["searched"])


class Imports(unittest.TestCase):
    def took(self, seconds, records, stored_at):
        line = {"start": 0, "end": seconds, "outcome": "ok"}
        log = [entry(len(text_of(n)), 2 + n, name_of(n), at) for n, at in enumerate(stored_at)]
        command = line | {"op": "import", "device": "import", "records": records}
        return broken(command, line | {"imported": [0, len(log)]}, log=log)

    def test_an_import_has_thirty_seconds(self):
        self.assertEqual(self.took(29, 1500, [10, 20]), [])
        self.assertEqual(self.took(31, 1500, [10, 20]), ["prompt"])

    def test_a_large_one_has_them_from_one_commit_to_the_next(self):
        self.assertEqual(self.took(80, 10**5, [29, 58]), [])
        self.assertEqual(self.took(80, 10**5, [20, 51]), ["prompt"])


class Disks(unittest.TestCase):
    def test_a_piece_that_no_disk_has_leaves_no_holder(self):
        roots = [bytes([n]) * 32 for n in (1, 2)]
        stripes = b"".join(bytes([n, 1, 64]) + bytes(32) + root for n, root in enumerate(roots))
        manifest = bytes(69) + b"\x07" + bytes(32 + 2 + 32 + 7) + b"\x03\x09\x00" + stripes
        with tempfile.TemporaryDirectory() as scratch:
            disk = Path(scratch)
            (disk / f"manifest-7-{sha(manifest)}").write_bytes(manifest)
            (disk / f"piece-{roots[0].hex()}").touch()
            self.assertEqual(holders([disk], 7), [])
            (disk / f"piece-{roots[1].hex()}").touch()
            self.assertEqual(holders([disk], 7), [0])
        for disks, expected in (34, []), (0, ["on-disk"]):
            self.assertEqual(broken(put(10, 0, disks=list(range(disks)), counted=1), log=[entry(10, 2)]), expected)


class Memory(unittest.TestCase):
    def test_memory_that_rises_throughout_is_caught_and_memory_that_levels_off_is_not(self):
        def quarters(*megabytes):
            samples = [{"at": at, "sizes": {"memory": 1e6 * it}, "archive": 0} for at, it in enumerate(megabytes)]
            return broken(*samples, {"episode": "the end", "at": 9})

        self.assertEqual(quarters(39.1, 43.2, 45.8, 54.3), ["creep"])
        self.assertEqual(quarters(76.3, 88.4, 95.5, 104.6), ["creep"])
        self.assertEqual(quarters(44.4, 47.8, 50.3, 50.6), [])


class Librarians(unittest.TestCase):
    def test_two_of_three_must_write_and_one_must_not(self):
        def ends(outcome, out, librarians):
            log = [entry(10, 2)] * (outcome == "ok")
            return broken(put(10, 5, outcome), *down("librarian", range(out), 0, 9), log=log, librarians=librarians)

        self.assertEqual(ends("refused", 1, 2), ["writes-complete"])
        self.assertEqual(ends("refused", 1, 3), ["writes-complete"])
        self.assertEqual(ends("refused", 2, 3), [])
        self.assertEqual(ends("ok", 2, 3), ["two-sign"])
        deletion, log = put(10, 5, op="delete"), [entry(10, 2), entry(None, 3) | {"action": "delete"}]
        alone = down("librarian", range(2), 4, 9)
        self.assertEqual(broken(put(10, 0), deletion, *alone, log=log, librarians=3), ["two-sign"])


class Conditions(unittest.TestCase):
    def third(self, outcome, **condition):
        """Two writes share a commit, and another follows."""
        log = [entry(10, 2), entry(11, 2)] + [entry(12, 3)] * (outcome == "ok")
        return broken(put(10, 0), put(11, 0), put(12, 5, outcome, **condition), log=log)

    def test_a_write_replaces_only_the_version_that_it_names(self):
        self.assertEqual(self.third("ok", seen=2, over="sha-11"), [])
        self.assertEqual(self.third("ok", seen=2, over="sha-10"), ["conditional"])
        self.assertEqual(self.third("ok", if_free=True), ["conditional"])

    def test_a_write_is_turned_down_only_if_its_condition_fails(self):
        self.assertEqual(self.third("changed", seen=2, over="sha-10"), [])
        self.assertEqual(self.third("changed", seen=2, over="sha-11"), ["conditional"])
        self.assertEqual(self.third("exists", if_free=True), [])
        self.assertEqual(self.third("exists", if_free=True, name="free"), ["conditional"])


class Faults(unittest.TestCase):
    def test_six_that_resume_as_six_others_go_excuse_nothing(self):
        moving = down("server", range(6), 0, 100) + down("server", range(6, 12), 100.1, 200)
        self.assertEqual(broken(*moving, get(101, 102, "refused")), ["completes-after-change"])

    def test_a_device_that_wakes_does_not_wait_as_long_again(self):
        pause = {"asleep": "room", "start": 1, "end": 7}
        self.assertEqual(broken(pause, get(0, 8, "not_found")), [])
        self.assertEqual(broken(pause, get(7, 13.2, "not_found")), ["wakes"])

    def test_a_second_pause_of_that_device_excuses_its_own_length_and_no_more(self):
        first, second = {"asleep": "room", "start": 1, "end": 7}, {"asleep": "room", "start": 8.5, "end": 16.5}
        self.assertEqual(broken(first, second, get(7, 17, "not_found")), [])
        self.assertEqual(broken(first, second, get(7, 21.2, "not_found")), ["wakes"])
        self.assertEqual(broken(first, second | {"asleep": "other"}, get(7, 17, "not_found")), ["wakes"])

    def test_a_story_must_end_as_expected(self):
        story = {"story": "synced", "expected": {"urgent": "sha-1"}}
        self.assertEqual(broken(story | {"got": {"urgent": "sha-1"}}), [])
        self.assertEqual(broken(story | {"got": {"urgent": "not_found"}}), ["synced"])


if __name__ == "__main__":
    unittest.main()
