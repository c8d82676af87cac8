#!/usr/bin/env python3
"""Hand-made records: what the checker must catch, beside the innocent record most like it."""
import unittest

from check import check

WRITES = "writes complete with a librarian and 34 up"
OVERLOAD = {"fault": "overload", "at": 10}


def kill(**who):
    return {"fault": "kill", "at": 10, **who}


def broken(op, outcome, *faults, message="only 33 of 40 servers are available"):
    """Two librarians. A write and a read succeed, then come the faults and one operation more."""
    put = {"op": "put", "client": "a", "name": "first", "outcome": "ok", "sha256": "a", "snapshot": 2, "start": 1, "end": 2}
    get = {**put, "op": "get", "start": 3, "end": 4}
    last = {"op": op, "client": "a", "name": "second", "outcome": outcome, "start": 20, "end": 21}
    last["message"] = message
    return [promise for promise, _ in check([{"shares": 40, "librarians": 2}, put, get, *faults, last])[0]]


class Excuses(unittest.TestCase):
    def test_a_write_must_succeed(self):
        self.assertEqual(broken("put", "refused", kill(servers=range(6))), [WRITES])
        self.assertEqual(broken("put", "refused", kill(servers=range(7))), [])

    def test_a_standby_librarian_that_is_out_excuses_no_write(self):
        self.assertEqual(broken("put", "unknown_outcome", kill(librarians=[1])), [WRITES])
        self.assertEqual(broken("put", "unknown_outcome", kill(librarians=[0, 1])), [])

    def test_overload_excuses_a_refusal_and_no_failed_verification(self):
        self.assertEqual(broken("get", "verification", OVERLOAD), ["3: completes with up to 6 down"])
        self.assertEqual(broken("put", "verification", OVERLOAD), [WRITES])
        self.assertEqual(broken("get", "refused", OVERLOAD, message="busy") + broken("put", "refused", OVERLOAD), [])

    def test_overload_excuses_no_word_of_an_outage(self):
        self.assertEqual(broken("get", "refused", OVERLOAD), ["an outage is reported only if there is one"])
        self.assertEqual(broken("get", "refused", OVERLOAD, kill(servers=range(7))), [])

    def test_six_that_keep_changing_excuse_nothing(self):
        moving = [{"fault": fault, "at": 10 + 2 * turn + late, "servers": range(6 * turn, 6 * turn + 6)}
                  for turn in range(6) for fault, late in (("pause", 0.01), ("resume", 2))]
        self.assertEqual(broken("get", "refused", *moving), ["3: completes with up to 6 down"])
        self.assertEqual(broken("get", "verification", *moving), ["3: completes with up to 6 down"])
        self.assertEqual(broken("put", "refused", *moving), [WRITES])

    def test_the_end_of_an_outage_excuses_a_refusal_for_3_s_and_no_failed_verification(self):
        def over_at(at, **more):
            return kill(servers=range(7)), {"fault": "start", "at": at, "servers": range(7), **more}

        self.assertEqual(broken("get", "refused", *over_at(17.5)), [])
        self.assertEqual(broken("get", "refused", *over_at(16.5)), ["recovers within 3 s"])
        # Nor has a node longer because nobody waited for it to start.
        self.assertEqual(broken("get", "refused", *over_at(16.5, starting=True)), ["recovers within 3 s"])
        self.assertEqual(broken("put", "refused", *over_at(14.5, starting=True)), [WRITES])
        self.assertEqual(broken("get", "verification", *over_at(17.5)), ["verification fails only if somebody lied"])

    def test_two_outages_of_six_excuse_a_slow_read_only_if_they_overlap(self):
        def back_at(at):
            return kill(servers=range(6)), {"fault": "start", "at": at, "servers": range(6)}, {**kill(servers=range(6, 12)), "at": 20.9}

        self.assertEqual(broken("get", "refused", *back_at(15.5)), ["3: completes with up to 6 down"])
        self.assertEqual(broken("get", "refused", *back_at(20.95)), [])

    def test_an_outage_excuses_a_refusal_and_no_failed_verification(self):
        self.assertEqual(broken("get", "verification", kill(servers=range(7))), ["3: refused with more than 6 down"])
        self.assertEqual(broken("get", "refused", kill(servers=range(7))), [])

    def test_a_wrong_clock_excuses_an_expired_pass_and_no_stall(self):
        ahead = {"at": 10, "front_ahead": {"get": True}, "device_behind": None}
        expired = {"op": "get", "client": "typescript", "name": "third", "outcome": "sign_in-expired", "start": 20}
        self.assertEqual(broken("get", "not_found", ahead, {**expired, "end": 21}), [])
        self.assertIn("3: never stalls", broken("get", "not_found", ahead, {**expired, "end": 60}))


def seen_and_then_unseen(settling_ms, acknowledged, second="c"):
    """One reader sees a write, and then another does not."""
    put = {"op": "put", "client": "a", "name": "n", "outcome": "ok", "sha256": "a", "snapshot": 2, "start": 1, "end": acknowledged}
    seen = {**put, "op": "get", "client": "b", "start": 2, "end": 3}
    unseen = {"op": "get", "client": second, "name": "n", "outcome": "not_found", "start": 5, "end": 6}
    return [promise for promise, _ in check([{"shares": 40, "settling_ms": settling_ms}, put, seen, unseen])[0]]


class Settling(unittest.TestCase):
    def test_one_reader_that_has_seen_a_document_is_never_told_that_it_is_missing(self):
        self.assertEqual(seen_and_then_unseen(1000, acknowledged=9, second="b"), ["4: never an older snapshot"])

    def test_readers_may_differ_only_where_writes_settle_and_only_until_the_acknowledgment(self):
        self.assertEqual(seen_and_then_unseen(1000, acknowledged=9), [])
        self.assertEqual(seen_and_then_unseen(0, acknowledged=9), ["one name's operations are linearizable"])
        self.assertEqual(seen_and_then_unseen(1000, acknowledged=4), ["4: sees what was acknowledged"])


def after_steps(steps, **read):
    """Steps of one second each, 2 s apart from 10 s on, and then a read."""
    put = {"op": "put", "client": "a", "name": "first", "outcome": "ok", "sha256": "a", "snapshot": 2, "start": 1, "end": 2}
    line = {"client": "a", "name": "story/1", "outcome": "ok"}
    lines = [{**line, "op": op, "sha256": value, "start": 10 + 2 * i, "end": 11 + 2 * i} for i, (op, value) in enumerate(steps)]
    lines.append({**line, "op": "get", "start": 20, "end": 21, **read})
    return [promise for promise, _ in check([{"shares": 40}, put, {**put, "op": "get", "start": 3, "end": 4}, *lines])[0]]


class Undoing(unittest.TestCase):
    STALE = ["a read sees the last restore or purge"]
    RESTORED = [("put", "a"), ("put", "b"), ("restore", "a")]

    def test_what_a_restore_displaced_may_be_read_only_until_it_is_acknowledged(self):
        self.assertEqual(after_steps(self.RESTORED, sha256="a"), [])
        self.assertEqual(after_steps(self.RESTORED, sha256="b", start=14.5), [])
        self.assertEqual(after_steps(self.RESTORED, sha256="b", start=15.5), self.STALE)

    def test_a_purged_document_is_never_read_and_no_other_is_missing(self):
        purged = self.RESTORED + [("purge", None)]
        self.assertEqual(after_steps(purged, outcome="not_found"), [])
        self.assertEqual(after_steps(purged, sha256="a"), self.STALE)
        self.assertEqual(after_steps(purged, outcome="not_found", start=15.1, end=15.9), self.STALE)

    def test_a_search_may_neither_miss_a_document_nor_add_one(self):
        for found, is_wrong in (["a"], False), (["a", "b"], False), (["b"], True), (["a", "c"], True):
            self.assertEqual(bool(after_steps([], name="word", must=["a"], may=["b"], found=found)), is_wrong)


if __name__ == "__main__":
    unittest.main()
