"""Tests how the hosts of `caseworkers` wait for one another, and how its traces are joined."""

import json
import lzma
import socket
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meeting
import traces

HOSTS = ["localhost", "second", "third"]


class Meetings(unittest.TestCase):
    def meet(self, patience_s):
        with socket.create_server(("localhost", 0)) as probe:
            meeting.PORT = probe.getsockname()[1]
        hosts = [meeting.Meeting(host, set(HOSTS), HOSTS[0], patience_s) for host in HOSTS]
        for host in hosts:
            # Only the keeper's patience is under test.
            host.connection.settimeout(60)
            self.addCleanup(host.close)
        return hosts

    def test_all_go_on_together_once_the_last_has_finished(self):
        *early, last = hosts = self.meet(60)
        with ThreadPoolExecutor() as threads:
            for step in ["made", "open"]:
                waiting = [threads.submit(host.after, step) for host in early]
                while len(hosts[0].keeper.arrived[step]) < len(early):
                    time.sleep(0.01)
                self.assertFalse(any(host.done() for host in waiting))
                finished, moment = time.time(), last.after(step)
                self.assertGreaterEqual(moment, finished)
                self.assertEqual([host.result() for host in waiting], [moment, moment])

    def test_a_host_that_fails_is_named(self):
        first, second, _ = self.meet(60)
        second.close()
        self.assertRaisesRegex(SystemExit, "second gave up first", first.after, "made")

    def test_hosts_that_never_finish_are_named(self):
        first, *_ = self.meet(0.1)
        self.assertRaisesRegex(SystemExit, "in time from 2: second third", first.after, "made")


class Traces(unittest.TestCase):
    def test_a_query_among_workers_is_blamed_on_the_one_that_had_it_longest(self):
        steps = [["asked", 0, part, 2] for part in range(3)]
        steps += [["worked", 21_000, 0, 20_000], ["worked", 22_000, 2, 20_000], ["worked", 63_000, 1, 60_000]]
        row = traces.among_workers({"ticket": 1, "began": 5e6, "steps": [*steps, ["summed", 64_000]]}, 2)
        wanted = {"second": 3, "enough": 64, "last": 1, "lost_to": "scan", "scan_half": 20, "wire_last": 3}
        self.assertEqual({key: row[key] for key in wanted}, wanted)
        self.assertIsNone(traces.among_workers({"ticket": 1, "began": 5e6, "steps": steps}, 2))

    def test_a_retrieval_is_joined_by_its_ticket_and_blamed_on_the_slow_scan(self):
        def line(ticket, steps):
            steps = [[step, ms * 1000, *figures] for step, ms, *figures in steps]
            timeline = {"ticket": ticket, "began": 102_500_000, "lasted": 0, "steps": steps}
            return json.dumps(timeline) + "\n"

        # Ten servers answer, 40 ms away. The last scans for 300 ms, and an eleventh is not waited for.
        scans = [100] * 8 + [150, 300]
        relay = [["queued", 0, 7000], ["documents", 0], *(["asked", 0, share, 2] for share in range(11))]
        relay += [["answered", 42 + scan, share] for share, scan in enumerate(scans)]
        relay += [["enough", 343, 43776], ["answered", 900, 10]]
        files = {"relay-00": line(5, relay) + line(9, [["asked", 0, 0, 2], ["refused", 40, 0]]) + '{"ticket":13,"beg'}
        for share, scan in enumerate(scans):
            steps = [["found", 1], ["placed", 2], ["summed", 2 + scan]]
            files[f"server-{share:02}"] = line(5, steps) + line(9, steps[:2])
        with tempfile.TemporaryDirectory() as folder:
            for node, text in files.items():
                Path(folder, f"trace-{node}.jsonl.xz").write_bytes(lzma.compress(text.encode()))
            [row], seconds = traces.read(Path(folder).iterdir(), 100)

        phases = {phase: [row[f"{phase}_{rank}"] for rank in traces.RANKS] for phase in traces.PHASES}
        expected = {"waiting": [2, 2, 2], "scan": [100, 150, 300], "wire": [40, 40, 40], "answer": [142, 192, 342]}
        self.assertEqual(phases, expected)
        expected = {
            "second": 2.5,
            "kind": "plain read",
            "queued": 7,
            "enough": 343,
            "asked": 11,
            "answered": 10,
            "sums": 22,
        }
        expected |= {"asked_again": 0, "last": 9, "lost_to": "scan"}
        self.assertEqual({key: row[key] for key in expected}, expected)
        self.assertEqual(
            [(it["second"], it["queries"], it["scan"]) for it in seconds], [(2, 1, scan) for scan in scans]
        )


if __name__ == "__main__":
    unittest.main()
