"""The cases of testing/bugs as jobs, and the tier of each."""

import re
import tomllib
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from cores import with_processes
from jobs import Job
from memory import in_memory_if_fit

BUGS = Path("testing/bugs")
LISTS = tomllib.loads((BUGS / "open.toml").read_text())
# A case that reads a clock or races with the product gets quiet cores.
TIMED = re.compile(
    r"missed_the_moment|\bcompare\(|\.seconds\b|monotonic|time\.time\(|perf_counter|(performance|Date)\.now"
)
# So often the long tier runs a case whose outcome depends on the machine's speed.
TIMES = 3


def in_the_gate() -> list[Job]:
    return [_job(case, *words) for case in _cases() for words in _ways(case) if not _is_long(case, *words)]


def in_the_long_tier(with_the_earlier_program: bool) -> Iterator[Job]:
    for case in (case for case in _cases() if _needs_the_earlier_program(case) == with_the_earlier_program):
        times = [f"--times={TIMES}"] * (case.stem in LISTS["by_timing"])
        yield from (_job(case, *words, *times) for words in _ways(case) if _is_long(case, *words))
        if re.search(r"\bCONTROL\b|[\"']control[\"']|try_files", case.read_text()):
            yield _job(case, "control")


def _cases() -> list[Path]:
    return [case for case in sorted((BUGS / "cases").iterdir()) if case.is_file() and case.stem not in LISTS["by_hand"]]


def _ways(case: Path) -> list[list[str]]:
    return [[], *([word] for word in LISTS["variants"].get(case.stem, []))]


def _needs_the_earlier_program(case: Path) -> bool:
    return bool(re.search(r"import .*\bOLD\b", case.read_text()))


def _is_long(case: Path, *words: str) -> bool:
    is_open = case.stem in LISTS["always"] + LISTS["by_timing"]
    return is_open or _needs_the_earlier_program(case) or " ".join([case.stem, *words]) in LISTS["long"]


def _job(case: Path, *words: str) -> Job:
    job = with_processes(" ".join(["bug", case.stem, *words]), [f"{BUGS}/run", f"^{case.name}$", *words], {})
    source = case.read_text()
    # One that retells another has that one's steps.
    return in_memory_if_fit(replace(job, is_quiet=bool(TIMED.search(source))), "" if "retell" in source else source)
