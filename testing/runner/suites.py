"""Every test, what it needs to have been built, and how many cores it gets."""

import json
import re
import subprocess
import tomllib
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from machine import Job, Machine

WIRETAP = "binary_id(=lanternfold-trial::privacy) | binary_id(=lanternfold-trial::discretion)"
SIMULATION = "package(=lanternfold-simulation) | package(=lanternfold-fuzzing)"
WITH_PROCESSES = f"kind(test) & rdeps(=lanternfold-testbed) & not ({SIMULATION})"

# The first pattern that a test's name matches says how many cores its library gets. A node starts a thread for each.
CORES = [
    # These time a reader to a fraction of a millisecond, with a core for each of 4 readers and 4 taps.
    (r"(hangs_up_after_its|hang_up_after_the)_last_byte", 12),
    (r"four_servers_and_the_relay", 12),
    (r"within_one_class", 8),
    (r"trial::(privacy|discretion) ", 4),
    # A dozen small libraries at a time.
    (r" mistakes::no_slip", 6),
    # These put a library under a steady load, and then allow no refusal.
    (r" space::| upgrade::every_operator| changes::machines_are_replaced| disasters::what_a_thief", 4),
    (r"trial::processes |^(chromium|firefox|bug) ", 3),
    (r"", 2),
]


def cores_for(name: str) -> int:
    return next(cores for pattern, cores in CORES if re.search(pattern, name))


def shell(script: str) -> list[str]:
    return ["bash", "-euo", "pipefail", "-c", script]


def side_by_side(*steps: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(steps)) as pool:
        for future in [pool.submit(step) for step in steps]:
            future.result()


@dataclass(frozen=True)
class Built:
    """Rust's test programs, as `cargo nextest list` has described them. Running these never waits for Cargo's lock."""

    label: str
    folder: Path
    environment: Mapping[str, str]

    def nextest(self, verb: str, selection: str, *more: str) -> list[str]:
        described = [f"--{kind}-metadata={self.folder}/{kind}.json" for kind in ("binaries", "cargo")]
        return ["cargo", "nextest", verb, *described, "-E", selection, *more]

    def each(self, selection: str, *more: str) -> list[Job]:
        """A job for each test."""
        listed = subprocess.check_output(self.nextest("list", selection, "--message-format=json", *more))
        return [
            Job(
                name := f"{self.label}{binary} {test}",
                self.nextest("run", f"binary_id(={binary}) & test(={test})", "--no-capture", *more),
                cores=cores_for(name),
                environment=self.environment,
            )
            for binary, suite in json.loads(listed)["rust-suites"].items()
            for test, case in suite["testcases"].items()
            if case["filter-match"]["status"] == "matches"
        ]


class Suites:
    def __init__(self, machine: Machine, target: Path, chosen: str) -> None:
        self._machine = machine
        self._chosen = chosen
        # A script that is not told of the page builds it anew, and so takes it from under the browsers.
        self._page = {"LANTERNFOLD_PAGE": str(Path("web/room/dist").resolve())}
        self._rust = Built("", target, self._page)
        planted = target / "planted"
        self._planted = Built("planted ", planted, {"LANTERNFOLD": f"{planted}/target/debug/lanternfold"})
        self._with_a_clock: list[Job] = []
        self._on_a_quiet_machine: list[Job] = []

    def run(self) -> None:
        if self._build():
            builds = self._with_planted_bugs, self._with_the_card, self._with_the_release_build, self._with_the_wheel
            side_by_side(self._usual, *builds)
        # Compilers slow these through the caches and the disk, however low their priority.
        self._run(self._with_a_clock)
        # These look for leaks of a millisecond or less, which they would miss beside work that fills the other cores.
        self._run(self._on_a_quiet_machine)

    def _wants(self, name: str) -> bool:
        return bool(re.search(self._chosen, name))

    def _run(self, jobs: Iterable[Job]) -> None:
        self._machine.run(*(job for job in jobs if self._wants(job.name)))

    def _test(self, *jobs: Job) -> None:
        """Runs those that only compute, and keeps those that meet a real clock for later."""
        self._with_a_clock.extend([job for job in jobs if job.cores])
        self._run(job for job in jobs if not job.cores)

    def _build(self) -> bool:
        folder, tests = self._rust.folder, "--locked --workspace --tests"
        # Tests in one package run the programs of another.
        rust = f"""
            cargo build {tests} --bins
            cargo metadata --locked --format-version=1 >{folder}/cargo.json
            cargo nextest list {tests} --list-type=binaries-only --message-format=json >{folder}/binaries.json
        """
        page = """
            npm --prefix testing/browser ci --include=dev --no-audit --no-fund --loglevel=error
            scripts/page build
            web/reader/run-tests --no-run
            npm --prefix web run build --workspace reader
        """
        return self._machine.run(Job("build", shell(rust)), Job("build of the page", shell(page)))

    def _usual(self) -> None:
        rust = self._rust
        self._on_a_quiet_machine += rust.each(WIRETAP)
        self._test(
            Job("simulation", rust.nextest("run", SIMULATION, "--profile=idle"), is_last=True),
            Job("crates", rust.nextest("run", f"not ({WITH_PROCESSES} | {SIMULATION})"), cores=4),
            Job("examples in comments", ["cargo", "test", "--locked", "--workspace", "--doc", "--quiet"]),
            Job("the page is reproducible", ["scripts/page", "reproduce", "--built"]),
            Job("the page's parts", shell("npm --prefix web run check; npm --prefix web test --workspace room")),
            Job("known answers", ["docs/vectors/generate.py", "--check"]),
            Job("time limits", ["scripts/limits", "check"]),
            Job("the outside checker", ["python3", "testing/audit/test_check.py"]),
            Job("the recorder's checker", ["python3", "testing/audit/promises/test_checker.py"]),
            Job("the scripts", shell("testing/test_borrowing.py; python3 testing/runner/test_machine.py")),
            Job("a pilot, its pods and its dashboard", ["testing/deployment/run"], cores=2),
            *rust.each(f"({WITH_PROCESSES}) - ({WIRETAP})"),
            *self._in_node(),
            *self._in_browsers(),
        )

    def _in_node(self) -> Sequence[Job]:
        return [
            Job(name := f"node {test}", ["web/reader/run-tests", "--built", test], cores=cores_for(name))
            for file in Path("web/reader/test").glob("*.test.ts")
            for test in [file.name.removesuffix(".test.ts")]
        ]

    def _in_browsers(self) -> Sequence[Job]:
        def browsers(file: Path) -> list[str]:
            uses_one = re.search(r"support/(suite|browser)\.js", file.read_text())
            return ["chromium", "firefox"] if uses_one else ["chromium"]

        return [
            Job(
                name := f"{browser} {file.name}",
                ["testing/browser/run", file.name],
                cores=cores_for(name),
                environment={"BROWSERS": browser, **self._page},
            )
            for file in Path("testing/browser").glob("*.test.js")
            for browser in browsers(file)
        ]

    def _with_planted_bugs(self) -> None:
        if not (self._wants("planted ") or "planted" in self._chosen):
            return
        if self._machine.run(Job("build with planted bugs", ["scripts/planted", "describe"])):
            planted, marked = self._planted, (self._planted.folder / "marked").read_text()
            self._on_a_quiet_machine += planted.each(f"({marked}) & ({WIRETAP})", "--run-ignored=only")
            simulated = planted.nextest("run", f"({marked}) & ({SIMULATION})", "--run-ignored=only")
            self._test(
                Job("planted simulation", simulated, is_last=True),
                *planted.each(f"({marked}) - ({WIRETAP}) - ({SIMULATION})", "--run-ignored=only"),
            )

    def _with_the_card(self) -> None:
        test = Job("graphics card", ["testing/gpu/run"], cores=4)
        if self._wants(test.name) and self._machine.run(Job("build for a card", ["testing/gpu/run", "--no-run"])):
            self._test(test)

    def _with_the_wheel(self) -> None:
        tests = [Job("python", ["python/tests/run", "--built"], cores=2), *self._of_bugs()]
        build = Job("build of the wheel and the earlier program", ["testing/bugs/prepare"])
        if any(self._wants(test.name) for test in tests) and self._machine.run(build):
            self._test(*tests)

    def _of_bugs(self) -> Sequence[Job]:
        lists = tomllib.loads(Path("testing/bugs/open.toml").read_text())
        return [
            Job(
                name := " ".join(["bug", case.stem, *words]),
                ["testing/bugs/run", f"^{case.name}$", *words],
                cores=cores_for(name),
            )
            for case in Path("testing/bugs/cases").iterdir()
            if case.stem not in lists["by_hand"]
            for words in [[], *([word] for word in lists["variants"].get(case.stem, []))]
        ]

    def _with_the_release_build(self) -> None:
        # The compiler can add branches, so the instructions of decoding are also counted in the code that ships.
        build = """
            cargo build --locked --release -p lanternfold
            cargo test --locked --release --quiet -p lanternfold-scheme --test privacy work::
        """
        test = Job("package", ["testing/package/run"], cores=2, environment=self._page)
        if self._wants(test.name) and self._machine.run(Job("release build", shell(build))):
            self._test(test)
