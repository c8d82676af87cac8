"""A search misses what a file's own program shows, and nothing says that the file is partly read: a sign that Word
keeps as it does an emoji, numbers that a style sheet or a list's table makes, and words with a sign of no width in
them (bugs 1980 to 1982). A mail is found by words that it hides (bug 1984). The control writes each out plainly."""

import io
import zipfile

from harness.clients import names, search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict


def word(run: str) -> bytes:
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as package:
        package.writestr("_rels/.rels", '<Relationship Type="x/officeDocument" Target="document.xml"/>')
        package.writestr("document.xml", f"<document><body><p><r><t>Agreed </t>{run}</r></p></body></document>")
    return file.getvalue()


SIGN = '<AlternateContent><Choice Requires="w16se"><symEx char="20BB7"/></Choice><Fallback/></AlternateContent>'
SHEET = "<style>body{counter-reset:p 470} p::before{counter-increment:p;content:counter(p) '. '}</style><body>"
TABLE = r"{\*\listtable{\list{\listlevel\levelstartat472{\leveltext\'02\'00.;}}\listid5}}"
LIST = TABLE + r"{\*\listoverridetable{\listoverride\listid5\ls1}}\ls1 "
MAIL = "Subject: Notice\nContent-Type: multipart/alternative; boundary=b\n\n--b\n\nSealed.\n--b\nContent-Type: text/html\n\n"
# A file, its control, and a phrase that both show.
FILES = {
    "page": (SHEET + "<p>Rent is due.", "<p>471. Rent is due.", "471 Rent"),
    "rich": (r"{\rtf1" + LIST + r"Heat is off.\par}", r"{\rtf1 472. Heat is off.\par}", "472 Heat"),
    "pasted": ("A wrongful evic\u200btion.", "A wrongful eviction.", "wrongful eviction"),
    "word": (word(SIGN), word("<t>\U00020bb7</t>"), "Agreed \U00020bb7"),
}

library = Up(*PILOT)
for name, files in FILES.items():
    library.writer.store(name, files[bool(CONTROL)])
library.writer.store("mail", MAIL + ("<p>Open." if CONTROL else "<p hidden>Sealed.</p>") + "\n--b--\n")
library.admin.must("index")


def matches(words: str) -> list[str]:
    return [row["name"] for row in search(library.reader, "--text", words)["documents"] if not row.get("near")]


wrong = [name for name, (_, _, phrase) in FILES.items() if matches(f'"{phrase}"') != [name]]
wrong += matches("sealed") + [name for name in names(search(library.reader, "--text", "is:scan")) if name != "mail"]
verdict(not wrong, "each file found by what it shows, and by nothing else", wrong or "that")
