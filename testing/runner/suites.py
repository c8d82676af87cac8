"""Every test, its tier, and what it needs to have been built.

A run has three phases. Builds come first, since compilers slow real processes through the caches and the disk, however
low their priority. The wiretap comes last: it looks for leaks of a millisecond or less, which it would miss beside work
that fills the other cores.
"""

import os
import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cases
from cores import with_processes
from jobs import Job
from machine import Machine
from rust import SEEDS, SIMULATION, WIRETAP, WITH_PROCESSES, Built

BUILDS, TESTS, LISTENING = "builds", "tests", "the wiretap"
PAGE = Path("web/room/dist").resolve()
# The gate runs every file of the browsers' tests in Chromium, and these in Firefox too. The long tier has the rest.
FIREFOX_IN_THE_GATE = {"api", "loading", "privacy", "reading"}
# The gate tries the first seeds of each family of the simulation, and the long tier all.
ONE_SEED_IN = 5


def shell(script: str) -> list[str]:
    return ["bash", "-euo", "pipefail", "-c", script]


def side_by_side(*steps: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(steps)) as pool:
        for future in [pool.submit(step) for step in steps]:
            future.result()


class Tier:
    """What both tiers do. A build that fails keeps only the tests that need it from running."""

    def __init__(self, machine: Machine, target: Path, chosen: str) -> None:
        self._machine = machine
        self._target = target
        self._chosen = chosen
        # A script that is not told of the page builds it anew, and so takes it from under the browsers.
        self._page = {"LANTERNFOLD_PAGE": str(PAGE)}
        self._rust = Built("", target, self._page)
        self._tests: list[Job] = []
        self._of_the_wiretap: list[Job] = []

    def run(self) -> None:
        side_by_side(self._install, self._build_rust, self._build_the_page, self._wait_for_lint)
        built = {outcome.job.name for outcome in self._machine.outcomes if outcome.passed}
        if "build" in built:
            self._prepare(has_page="build of the page" in built)
            self._run(TESTS, self._tests)
            self._run(LISTENING, self._of_the_wiretap)

    def _prepare(self, has_page: bool) -> None:
        """Lists the tier's tests, and builds what only they need."""
        raise NotImplementedError

    def _wants(self, name: str) -> bool:
        return bool(re.search(self._chosen, name))

    def _run(self, phase: str, jobs: Iterable[Job]) -> None:
        self._machine.run(phase, *(job for job in jobs if self._wants(job.name)))

    def _build(self, name: str, script: str, niceness: int = 10) -> bool:
        return self._machine.run(BUILDS, Job(name, shell(script), niceness=niceness))

    def _install(self) -> None:
        self._build("installing", "scripts/install", niceness=0)

    def _wait_for_lint(self) -> None:
        """`.ci/run` lints beside the builds, and that takes compilers too."""
        if process := os.environ.get("BESIDE_THE_BUILDS"):
            self._build("waiting for lint", f"tail --pid={int(process)} --follow /dev/null")

    def _build_rust(self) -> None:
        tests = "--locked --workspace --tests"
        # Tests in one package run the programs of another, and Python loads a library.
        script = f"""
            cargo build {tests} --bins --lib
            cargo metadata --locked --format-version=1 >{self._target}/cargo.json
            cargo nextest list {tests} --list-type=binaries-only --message-format=json >{self._target}/binaries.json
            python/tests/install
        """
        self._build("build", script)

    def _build_the_page(self) -> None:
        # Its steps follow each other and have few threads, so they would end last unless they went first.
        page = "npm --prefix testing/browser ci --include=dev --no-audit --no-fund --loglevel=error; scripts/page build"
        if self._build("build of the page", page, niceness=0):
            self._build("build of the reader's tests", "web/reader/run-tests --no-run", niceness=0)
            self._build("build of the reader's package", "npm --prefix web run build --workspace reader", niceness=0)

    def _in_browser(self, browser: str, is_chosen: Callable[[str], bool]) -> Iterator[Job]:
        for file in Path("testing/browser").glob("*.test.js"):
            uses_one = re.search(r"support/(suite|browser)\.js", file.read_text())
            if (uses_one or browser == "chromium") and is_chosen(file.name.removesuffix(".test.js")):
                environment = {"BROWSERS": browser, **self._page}
                yield with_processes(f"{browser} {file.name}", ["testing/browser/run", file.name], environment)


class Gate(Tier):
    """What every change must pass."""

    def _prepare(self, has_page: bool) -> None:
        rust, fewer = self._rust, {"ONE_SEED_IN": str(ONE_SEED_IN)}
        small = {
            "examples in comments": "cargo test --locked --workspace --doc --quiet",
            "the page's parts": "npm --prefix web test --workspace room",
            "the page's lints and types": "npm --prefix web run check",
            "known answers": "docs/vectors/generate.py --check",
            "time limits": "scripts/limits check",
            "the planted bugs' anchors": "scripts/planted check",
            "the outside checker": "python3 testing/audit/test_check.py",
            "the recorder's checker": "python3 testing/audit/promises/test_checker.py",
            "the scripts": "testing/test_borrowing.py; python3 -m unittest discover testing/runner",
            "the bench": "python3 bench/test_caseworkers.py",
            "a pilot, its pods and its dashboard": "testing/deployment/run",
            "python": "python/tests/run --installed",
        }
        self._of_the_wiretap += rust.each(WIRETAP)
        self._tests += [
            *(with_processes(name, shell(script), {}) for name, script in small.items()),
            Job("crates", rust.nextest("run", f"not ({WITH_PROCESSES} | {SIMULATION})"), cores=4, is_quiet=True),
            # Apart, so that the stories run beside the searches, and the longest of them does not begin last.
            *(
                Job(name, rust.nextest("run", selection, "--profile=idle"), is_filler=True, environment=fewer)
                for name, selection in [("simulation: seeds", SEEDS), ("simulation", f"({SIMULATION}) - ({SEEDS})")]
            ),
            *rust.each(f"({WITH_PROCESSES}) - ({WIRETAP})"),
            *cases.in_the_gate(),
        ]
        if has_page:
            self._tests += self._in_browser("chromium", lambda _: True)
            self._tests += self._in_browser("firefox", lambda name: name in FIREFOX_IN_THE_GATE)
            for file in Path("web/reader/test").glob("*.test.ts"):
                name = file.name.removesuffix(".test.ts")
                self._tests.append(with_processes(f"node {name}", ["web/reader/run-tests", "--built", name], {}))


class Long(Tier):
    """What need not hold up every change."""

    def _prepare(self, has_page: bool) -> None:
        if has_page:
            self._tests += self._in_browser("firefox", lambda name: name not in FIREFOX_IN_THE_GATE)
        self._tests += cases.in_the_long_tier(with_the_earlier_program=False)
        of_migration = cases.in_the_long_tier(with_the_earlier_program=True)
        release = {"LANTERNFOLD": f"{self._target}/release/lanternfold", **self._page}
        # The compiler can add branches, so the instructions of decoding are also counted in the code that ships.
        release_build = """
            cargo build --locked --release -p lanternfold
            cargo test --locked --release --quiet -p lanternfold-scheme --test privacy work::
        """
        only_computing = [
            Job("simulation: all seeds", self._rust.nextest("run", SEEDS, "--profile=idle"), niceness=19),
            Job("the page is reproducible", ["scripts/page", "reproduce", "--built"]),
            Job("other systems", ["scripts/other-systems"]),
        ]
        card = Job("graphics card", ["testing/gpu/run"], cores=4, is_quiet=True)
        wheel = with_processes("python's wheel", ["python/tests/run", "--built"], {})
        package = with_processes("package", ["testing/package/run"], release)
        side_by_side(
            lambda: self._run(BUILDS, only_computing),
            self._with_planted_bugs,
            lambda: self._after("build for a card", "testing/gpu/run --no-run", card),
            lambda: self._after("build of the wheel", "python/tests/run --no-run", wheel),
            lambda: self._after("release build", release_build, package),
            lambda: self._after("build of the earlier program", "testing/bugs/prepare", *of_migration),
        )

    def _after(self, build: str, script: str, *tests: Job) -> None:
        if any(self._wants(test.name) for test in tests) and self._build(build, script):
            self._tests.extend(tests)

    def _with_planted_bugs(self) -> None:
        if not (self._wants("planted ") or "planted" in self._chosen):
            return
        folder = self._target / "planted"
        if self._build("build with planted bugs", "scripts/planted describe"):
            planted = Built("planted ", folder, {"LANTERNFOLD": f"{folder}/target/debug/lanternfold"})
            marked, ignored = (folder / "marked").read_text(), "--run-ignored=only"
            self._of_the_wiretap.extend(planted.each(f"({marked}) & ({WIRETAP})", ignored))
            self._tests.extend(planted.each(f"({marked}) - ({WIRETAP}) - ({SIMULATION})", ignored))
            simulated = planted.nextest("run", f"({marked}) & ({SIMULATION})", ignored)
            self._run(BUILDS, [Job("planted simulation", simulated)])
