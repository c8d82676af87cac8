"""An indexer that follows the library, and readers who search its text."""

import http.client
import json
import subprocess
from typing import Any
from urllib.parse import urlencode

from bulk import Importer
from clients import Command, Load
from common import MEMBERS, PATIENCE, PROGRAM, ask, note, now, run, sleep
from corpus import name_of, word_of


class Searchers:
    def __init__(self, load: Load, importer: Importer, pace: float, by_hands: bool) -> None:
        self.load, self.importer, self.library = load, importer, load.library
        self.story: dict[str, Any] = {}
        self.missed: set[int] = set()
        words = ["index", "--follow", "--profile", self.library.home / "admin.toml"]
        words += ["--dealt-from", "1", "--swept-from", "1"] * by_hands
        with open(self.library.work / "indexer.log", "a") as log:
            self.indexer = subprocess.Popen(
                [PROGRAM, *words, "--state", self.library.work / "indexer"], stdout=log, stderr=log
            )
        load.repeat("readers", pace, self.find_imported)
        load.repeat("writers", 2 * pace, self.find_own)

    def by_command(self, word: str, profile: str = f"reader-{MEMBERS}") -> dict[str, Any]:
        words = ["search", "--text", word, "--json"] + ["--collection", MEMBERS] * (profile != "reader")
        who = [
            "--profile",
            self.library.home / f"{profile}.toml",
            "--state",
            self.library.work / f"searching-{profile}",
        ]
        ran = run(PROGRAM, *words, *who, timeout=PATIENCE)
        if ran.returncode in (0, 3):
            return self.answer(ran.stdout)
        return {"outcome": Command.CODES.get(ran.returncode, f"exit {ran.returncode}"), "message": ran.stderr[-300:]}

    def by_room(self, word: str) -> dict[str, Any]:
        room = self.load.rooms[0]
        life, path = room.life, f"{room.address.path}v1/search/text?{urlencode({'q': word})}"
        try:
            status, _, data = ask(room.address.netloc, "GET", path)
        except (OSError, http.client.HTTPException) as error:
            return {"outcome": "reader killed" if life != room.life or life % 2 == 0 else f"no reply: {error!r}"}
        if status == 200:
            return self.answer(data)
        problem = json.loads(data)
        return {"outcome": problem["error"].replace("no_catalog", "refused"), "message": problem["message"]}

    @staticmethod
    def answer(data: str | bytes) -> dict[str, Any]:
        page = json.loads(data)
        found = [one["name"] for one in page["documents"]]
        return {"outcome": "ok", "indexed": page["indexed"] or 0, "unsearched": page["unsearched"], "found": found}

    def find_imported(self) -> None:
        if self.indexer.returncode is None and self.indexer.poll() is not None:
            note(broken="alive", at=now(), node="indexer", code=self.indexer.returncode)
        number, start = self.importer.choose(), now()
        device, search = self.load.lots.choice([("command", self.by_command), ("room-a", self.by_room)])
        line = note(op="search", device=device, name=name_of(number), start=start, **search(word_of(number)), end=now())
        if not line.get("found") and number < self.importer.sent:
            self.missed.add(number)

    def find_the_missed(self) -> None:
        """Once writes have ended, the indexer must catch up with every document that was sought too early."""
        deadline = now() + 2 * self.load.bulk_patience
        for number in sorted(self.missed):
            while self.by_room(word_of(number)).get("found") != [name_of(number)]:
                if now() > deadline:
                    note(broken="searched", at=now(), name=name_of(number), message="it was never found")
                    break
                sleep(2)
            else:
                note(counted_as="documents that were found later", at=now())

    def count_rounds(self) -> None:
        """The relays trace every fourth retrieval, and say what it covered."""
        traces = "".join(file.read_text() for file in self.library.home.glob("nodes/relay-*/trace.jsonl"))
        for kind in "documents", "directory", "range", "blocks", "hands":
            for _ in range(traces.count(f'["{kind}",')):
                note(counted_as=f"traced retrievals of {kind}", at=now())
        note(story="dealt", at=now(), expected=True, got='["hands",' in traces)

    def find_own(self) -> None:
        """A document is stored, found once it is indexed and only by those who may read it, deleted, and not found."""
        load, story = self.load, self.story
        if not story:
            word = word_of(10**7 + next(load.serial))
            name = load.lots.choice(["", f"{MEMBERS}:"]) + f"text-{word[-5:]}"
            if (line := load.call(load.rooms[1], "put", name, f"The ruling on {word} stands.".encode()))[
                "outcome"
            ] == "ok":
                story.update(word=word, name=name, snapshot=line["snapshot"])
            return
        word, name = story["word"], story["name"]
        line = note(op="search", device="command", name=name, start=now(), **self.by_command(word), end=now())
        if line.get("indexed", 0) >= story["snapshot"]:
            if ":" in name and self.by_command(word, "reader").get("found"):
                note(broken="members-only", at=now(), name=name, by="a search")
            load.call(load.rooms[1], "delete", name)
            note(op="search", device="command", name=name, start=now(), **self.by_command(word), end=now())
            note(counted_as="documents that were searched for after their deletion", at=now())
            story.clear()
