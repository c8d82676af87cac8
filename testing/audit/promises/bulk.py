"""Writers of many documents at once: `import` and `sync`. Each repeats its command until it succeeds."""

import json
import signal
import subprocess
import time
from typing import Any

from clients import Command, Load
from common import PROGRAM, note, now, sha
from corpus import name_of, text_of


def attempt(load: Load, words: list[Any], killed_after: float | None = None, **facts: Any) -> bool:
    """It has a credential of its own, since it may use up all of that one's rate."""
    library, start = load.library, now()
    command = [PROGRAM, *words, "--profile", library.home / "writer.toml", "--state", library.work / words[0]]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            message = process.communicate(timeout=killed_after)[1]
        except subprocess.TimeoutExpired:
            message = ""
            process.kill()
    outcome = (Command.CODES | {-signal.SIGKILL: "reader killed"}).get(process.returncode, f"exit {process.returncode}")
    note(op=words[0], device=words[0], start=start, end=now(), outcome=outcome, message=message[-300:], **facts)
    return bool(outcome == "ok")


class Importer:
    def __init__(self, load: Load) -> None:
        self.load, self.acknowledged, self.sent = load, 0, 0

    def add(self, count: int, killed_after: float | None = None) -> None:
        file, numbers = self.load.library.work / "records.jsonl", range(self.sent, self.sent + count)
        with open(file, "w") as records:
            records.writelines(json.dumps({"name": name_of(n), "text": text_of(n).decode()}) + "\n" for n in numbers)
        line = note(imported=[numbers.start, numbers.stop], start=now(), end=now(), outcome="unknown_outcome")
        self.sent = numbers.stop
        for patience in [killed_after] + [None] * 5:
            if attempt(self.load, ["import", file], patience, records=count):
                line.update(end=now(), outcome="ok")
                self.acknowledged = numbers.stop
                self.load.witness({"outcome": "ok", "name": name_of(numbers[-1])})
                return
            time.sleep(1)

    def choose(self) -> int:
        """A few are far busier than the rest. Others are the newest, or on their way."""
        lots, done = self.load.lots, self.acknowledged
        busy = int(done ** lots.random()) * 7919 % max(1, done)
        return int(
            lots.choices([busy, max(0, done - lots.randint(1, 50)), lots.randint(done, self.sent)], [6, 2, 2])[0]
        )


class Syncer:
    """Adds, replaces and removes files, and has the library follow."""

    def __init__(self, load: Load) -> None:
        self.load, self.folder = load, load.library.work / "synced"
        self.pending: list[dict[str, Any]] = []
        self.folder.mkdir()
        load.repeat("writers", 3, self.sync)

    def change(self, number: int) -> dict[str, Any]:
        load, file, name = self.load, self.folder / f"{number}.txt", f"synced/{number}.txt"
        line = {"device": "sync", "name": name, "slots": 1, "start": now(), "end": now(), "outcome": "unknown_outcome"}
        if number and file.exists() and load.lots.random() < 0.4:
            file.unlink()
            line |= {"op": "delete"}
        else:
            file.write_bytes(body := load.body(name, load.lots.randint(16, 3000), compresses=True))
            line |= {"op": "put", "sha": sha(body), "bytes": len(body)}
        noted: dict[str, Any] = note(**line, part_of="sync")
        return noted

    def sync(self) -> None:
        self.pending = self.pending or [self.change(n) for n in {0, *self.load.lots.sample(range(30), 5)}]
        if attempt(self.load, ["sync", self.folder, "--prefix", "synced", "--delete-most"]):
            lines, self.pending = self.pending, []
            for line in lines:
                line.update(end=now(), outcome="ok")
            self.load.witness(lines[-1])
