"""How many cores a test of real processes may run on, and whether it must have them to itself."""

import re
from collections.abc import Mapping, Sequence

from jobs import Job

QUIET, SHARED = True, False
# The first pattern that a test's name matches decides. A node starts a thread for each core.
CORES = [
    # These time a reader to a fraction of a millisecond, with a core for each of 4 readers and 4 taps.
    (r"(hangs_up_after_its|hang_up_after_the)_last_byte", 12, QUIET),
    (r"four_servers_and_the_relay", 12, QUIET),
    (r"within_one_class", 8, QUIET),
    (r"trial::(privacy|discretion) ", 4, QUIET),
    # A dozen small libraries at a time.
    (r" mistakes::no_slip", 6, SHARED),
    # These put a library under a steady load, and then allow no refusal.
    (r" space::| upgrade::every_operator| changes::machines_are_replaced| disasters::what_a_thief", 4, QUIET),
    (r"trial::processes ", 3, QUIET),
    (r"trial::recovery ", 2, QUIET),
    # These compare a reader's traffic, which one late reply changes.
    (r"^(chromium|firefox) (traffic|text|following|timing|privacy|exactness)\.", 3, QUIET),
    (r"^node (privacy|faults|following|hedging|held-up|clocks|text|hints|blocks)$", 2, QUIET),
    (r"^(chromium|firefox|bug) ", 3, SHARED),
    (r"", 2, SHARED),
]


def with_processes(name: str, command: Sequence[str], environment: Mapping[str, str]) -> Job:
    cores, is_quiet = next((cores, is_quiet) for pattern, cores, is_quiet in CORES if re.search(pattern, name))
    return Job(name, command, cores, is_quiet, environment=environment)
