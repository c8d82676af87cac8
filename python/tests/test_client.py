"""The installed package, against a library of real servers in the working folder."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lanternfold
from lanternfold import BadInput, Client, Details, Exists, LongDocument, NotAuthorised, NotFound

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ["LANTERNFOLD"]


def free_ports() -> int:
    """As the other suites do, this marks each block of 16 ports by holding the UDP port of its first number."""
    for first in range(10_000, 30_000, 96):
        with contextlib.ExitStack() as marks, contextlib.suppress(OSError):
            for port in range(first, first + 96):
                if port % 16 == 0:
                    marks.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            unittest.addModuleCleanup(marks.pop_all().close)
            return first
    raise OSError("there are not enough free ports")


def setUpModule() -> None:
    command = [
        PROGRAM,
        "up",
        "--dir",
        "library",
        "--port",
        str(free_ports()),
        "--collections=A",
        "--long-documents",
        "--no-indexer",
    ]
    up = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    unittest.addModuleCleanup(up.communicate)
    unittest.addModuleCleanup(up.terminate)
    assert up.stdout and up.stdout.readline().startswith("ready")


class Package(unittest.TestCase):
    def setUp(self) -> None:
        self.reader = self.enterContext(Client("library/reader.toml", state=Path("reader")))
        self.writer = self.enterContext(Client("library/writer.toml"))

    def test_what_is_put_comes_back_until_it_is_deleted(self) -> None:
        document = os.urandom(50_000)
        self.assertFalse(self.writer.put("a/Pen\u0303a", document).existed)
        self.assertEqual(self.reader.names("a/"), ["a/Peña"])
        with ThreadPoolExecutor() as threads:
            self.assertEqual(list(threads.map(self.reader.get, ["a/Peña"] * 2)), [document] * 2)
        found, missing = self.reader.get_all(["a/Peña", "absent"])
        self.assertEqual((found, type(missing)), (document, NotFound))
        self.writer.delete("a/Peña")
        self.assertRaises(NotFound, self.reader.get, "a/Peña")
        self.assertRaises(NotFound, self.writer.delete, "a/Peña")

    def test_a_long_document_takes_a_long_retrieval(self) -> None:
        document = os.urandom(300_000)
        (caution,) = self.writer.put("long", document).cautions
        self.assertIn("not shown or searched", caution)
        self.assertRaises(LongDocument, self.reader.get, "long")
        self.assertEqual(self.reader.get("long", long=4), document)

    def test_a_brief_is_found_by_its_details_its_text_and_what_it_cites(self) -> None:
        self.writer.put("brief.docx", (ROOT / "crates/formats/samples/brief.docx").read_bytes())
        self.writer.put("lafler.txt", b"A plea calls for counsel.")
        self.assertEqual(self.reader.search("cooper").total, 0)
        self.writer.describe("lafler.txt", Details(title="Lafler v. Cooper", citations=["566 U.S. 156"], date="2012"))
        self.assertEqual([hit.name for hit in self.reader.search("cooper", year=2012).documents], ["lafler.txt"])
        (hit,) = self.reader.search("10-210").documents
        self.assertEqual((hit.name, hit.title, "title" in hit.guessed), ("brief.docx", "Peña v. Tilden", True))

        subprocess.run([PROGRAM, "--profile", "library/admin.toml", "index"], check=True, stdout=subprocess.DEVNULL)
        with Client("library/reader.toml", "later") as reader:
            for page in reader.search_text('"constructive eviction"'), reader.cited_by("lafler.txt"):
                self.assertEqual([hit.name for hit in page.documents], ["brief.docx"])

    def test_a_collection_is_read_only_by_its_members(self) -> None:
        with Client("library/writer-A.toml", "member") as member:
            with member.collection("A") as scoped:
                scoped.put("privileged", b"Settle.")
            self.assertEqual(member.collection("A").names(), ["privileged"])
            (hit,) = member.collection("A").search("privileged").documents
            self.assertEqual(member.collection("A").get(hit.name), b"Settle.")
            self.assertRaisesRegex(BadInput, "everybody", member.put, "privileged", b"Settle.")
            self.assertRaisesRegex(BadInput, "everybody", member.delete, "privileged")
            self.assertRaises(NotFound, member.get, "privileged")
            member.collection(None).put("form", b"A form.")
            member.collection(None).delete("form")
        self.assertRaises(NotAuthorised, self.reader.collection("A").get, "privileged")

    def test_documents_are_moved_by_name_by_prefix_and_between_collections(self) -> None:
        with Client("library/writer-A.toml", "member") as member:
            own, everybodys = member.collection("A"), member.collection(None)
            for name in ["open/1", "open/2"]:
                own.put(name, name.encode())
            self.assertRaises(Exists, own.move, "open/1", "open/2")
            self.assertRaises(NotFound, own.move, "open/3", "open/4")
            self.assertRaisesRegex(BadInput, "everybody", own.move, "open/1", "shown", to=member)
            own.move("open/1", "open/3")
            own.move("open/", "closed/", to=everybodys)
            self.assertEqual(own.names("open/"), [])
        self.assertEqual(self.reader.get_all(["closed/3", "closed/2"]), [b"open/1", b"open/2"])

    def test_a_collection_is_never_passed_over_as_an_unknown_option(self) -> None:
        self.assertRaises(TypeError, Client, "library/writer-A.toml", collection="A")
        self.assertRaises(TypeError, self.writer.put, "a", b"a", collection="A")
        self.assertRaises(TypeError, self.writer.delete, "a", collection="A")
        self.assertRaises(TypeError, Details, collection="A")
        self.assertRaises(NotAuthorised, self.writer.collection("").put, "a", b"a")

    def test_mistakes_are_exceptions_that_say_what_is_wrong(self) -> None:
        self.assertRaisesRegex(BadInput, "absent.toml", Client, "absent.toml")
        self.assertRaisesRegex(BadInput, "empty", self.reader.get, "")
        self.assertRaisesRegex(BadInput, "slots", self.reader.get, "a", long=5)
        self.assertRaisesRegex(BadInput, "years", self.reader.search, "a", year="soon")
        self.assertRaisesRegex(BadInput, "title", self.writer.put, "a", b"a", Details(title="a" * 401))
        self.assertRaises(NotAuthorised, self.reader.put, "a", b"a")
        if (child := os.fork()) == 0:
            try:
                self.reader.get("a")
            finally:
                os._exit(sys.exc_info()[0] is not BadInput)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.reader.close()
        self.assertRaisesRegex(BadInput, "closed", self.reader.get, "a")

    def test_a_child_process_can_let_go_of_the_client_that_it_inherited(self) -> None:
        inherited = Client("library/reader.toml", "forked")
        self.assertRaises(NotFound, inherited.get, "absent")
        if (child := os.fork()) == 0:
            signal.alarm(120)
            del inherited
            os._exit(0)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertRaises(NotFound, inherited.get, "absent")

    def test_forked_jobs_that_repeat_a_write_each_make_it(self) -> None:
        with Client("library/writer.toml", "jobs") as parent:
            parent.names()
        for document in b"on Monday", b"off", b"on Monday":
            if (child := os.fork()) == 0:
                try:
                    signal.alarm(120)
                    Client("library/writer.toml", "jobs").put("calendar", document)
                finally:
                    os._exit(sys.exc_info()[0] is not None)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(self.reader.get("calendar"), b"on Monday")

    def test_the_state_stays_in_its_folder_when_the_program_changes_its_directory(self) -> None:
        os.mkdir("inbox")
        with Client("library/writer.toml", "relative") as writer, contextlib.chdir("inbox"):
            writer.put("order", b"vacated")
            self.assertEqual(os.listdir(), [])

    def test_the_example_of_the_readme_runs_and_the_package_has_type_hints(self) -> None:
        (example,) = re.findall(r"```python\n(.*?)```", (ROOT / "python/README.md").read_text(), re.DOTALL)
        printed = subprocess.check_output([sys.executable, "-c", example], cwd="library", text=True)
        self.assertEqual(printed, "moreau.txt Moreau v. Tilden\nThe judgment is reversed.\n")
        self.assertTrue(Path(lanternfold.__file__).with_name("py.typed").exists())

    def test_the_wiretap_sees_the_same_requests_for_every_target_and_catches_a_planted_retry(self) -> None:
        errand = [sys.executable, "-I", str(ROOT / "python/tests/errand.py")]
        subprocess.run([Path(PROGRAM).with_name("lanternfold-trial"), "transcripts", "--", *errand], check=True)


if __name__ == "__main__":
    unittest.main()
