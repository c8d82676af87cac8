"""Tries the files of ../files/cases.tsv. Its `command` stores one, with the prefix `ID/` if it imports.

Its `right` is alternatives joined by " OR ", the best first. Each is conditions joined by " & ":

    finds QUERY, misses QUERY   whether `search --text` lists the file, and not as a near miss
    scan                        `is:scan` lists it
    exit N, says PATTERN        the command's exit code, and what it prints apart from the file's name
    stored N, absent NAME       so many records are listed, or this one is not
    text NAME PATTERN           the record's stored text has this
    field NAME FIELD PATTERN    that is the whole detail, with "; " between citations
    guessed NAME FIELD          the detail is marked as a guess
    cites NAME OTHER            `search --citing OTHER` lists NAME, and not as a near miss
    shows PATTERN, notice       the page shows this, or says that a part is missing

A control must be right by the first alternative, and be no scan unless that asks for one.
"""

import csv
import functools
import re
import shlex
from pathlib import Path

from .browser import Web
from .clients import search
from .local import PILOT, Up
from .scene import CONTROL, verdict

FILES = Path(__file__).parent.parent / "files"


class Judge:
    def __init__(self, library):
        self.library, web = library, functools.cache(Web)
        self.listed = functools.cache(self._listed)
        self.shown = functools.cache(lambda name: web().sheet(library, name))

    def _listed(self, *words):
        return {row["name"]: row for row in search(self.library.writer, *words)["documents"] if row.get("near") is None}

    def faults(self, case, done):
        """What is wrong by the first alternative, or nothing if any holds."""
        alternatives = [one.split(" & ") for one in case["right"].split(" OR ")][: 1 if CONTROL else None]
        if CONTROL and "scan" not in alternatives[0] and self.check("scan", case, done)[0]:
            return ["`is:scan` lists it"]
        faults = []
        for conditions in alternatives:
            results = [(condition, *self.check(condition, case, done)) for condition in conditions]
            faults.append([f"wanted {condition}, got {seen}" for condition, holds, seen in results if not holds])
            if not faults[-1]:
                return []
        return faults[0]

    def check(self, condition, case, done):
        """Whether it holds, and what was seen."""
        verb, _, rest = condition.partition(" ")
        file, prefix = shlex.split(case["command"])[1], case["id"] + "/"
        match verb:
            case "finds" | "misses":
                is_found = any(name == file or name.startswith(prefix) for name in self.listed("--text", rest))
                return is_found == (verb == "finds"), "found" if is_found else "not found"
            case "scan":
                return file in self.listed("--text", "is:scan"), "not listed"
            case "exit":
                return done.code == int(rest), done.code
            case "says":
                said = " ".join(f"{done.err} {done.out}".replace(file, "").replace(prefix, "").split())
                return re.search(rest, said, re.I), repr(said[:200])
            case "stored":
                count = sum(name.startswith(prefix) for name in self.listed(""))
                return count == int(rest), count
            case "shows" | "notice":
                text, notice = self.shown(file)
                return re.search(rest, text) if verb == "shows" else notice, repr(text[:400])
        return self._check_record(verb, prefix, *rest.partition(" ")[::2])

    def _check_record(self, verb, prefix, name, rest):
        row = self.listed("").get(prefix + name)
        if verb == "absent" or row is None:
            return verb == "absent" and row is None, "stored" if row else "not stored"
        match verb:
            case "text":
                text = self.library.writer.must("get", prefix + name).out.replace("\r\n", "\n")
                return re.search(rest, text), repr(text[:80])
            case "cites":
                return prefix + name in self.listed("--citing", prefix + rest), "not listed"
            case "guessed":
                return rest in (row.get("guessed") or []), "not marked"
            case "field":
                field, _, pattern = rest.partition(" ")
                value = row.get(field) or ""
                value = "; ".join(value) if isinstance(value, list) else value
                return re.fullmatch(pattern, value), repr(value)
        raise ValueError(verb)


def try_files(kind):
    rows = csv.DictReader((FILES / "cases.tsv").read_text("utf-8").split("\n"), delimiter="\t", quoting=csv.QUOTE_NONE)
    library, stored = Up(*PILOT), []
    for case in (row for row in rows if row["kind"] == kind):
        words = shlex.split(case["command"])
        words += ["--prefix", case["id"] + "/"] * (words[0] == "import")
        stored.append((case, library.writer(*words, cwd=FILES / "control" if CONTROL else FILES)))
    library.admin.must("index")
    judge = Judge(library)
    wrong = {case["id"]: faults for case, done in stored if (faults := judge.faults(case, done))}
    verdict(stored and not wrong, f"all {len(stored)} files right", wrong or "that")
