"""A Word complaint has paragraphs 1 to 4, and (a) and (b) under the second. Those two start afresh, so they have a
list of their own, which restarts every level. The paragraphs after them stay in that list. Control: they go back to
the first."""

import re

from harness.browser import Web
from harness.documents import docx, text_run
from harness.local import PILOT, Up
from harness.scene import CONTROL, conclude


def level(at, form, label):
    return f'<w:lvl w:ilvl="{at}"><w:start w:val="1"/><w:numFmt w:val="{form}"/><w:lvlText w:val="{label}"/></w:lvl>'


restarts = "".join(f'<w:lvlOverride w:ilvl="{at}"><w:startOverride w:val="1"/></w:lvlOverride>' for at in (0, 1))
numbering = (
    f'<w:abstractNum w:abstractNumId="0">{level(0, "decimal", "%1.")}{level(1, "lowerLetter", "(%2)")}</w:abstractNum>'
    f'<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num><w:num w:numId="2"><w:abstractNumId w:val="0"/>{restarts}</w:num>'
)
later = 1 if CONTROL else 2
paragraphs = [
    (1, 0, "Tenancy began."),
    (1, 0, "Defects were:"),
    (2, 1, "damp;"),
    (2, 1, "mice."),
    (later, 0, "Repairs never came."),
    (later, 0, "She left."),
]
body = "".join(
    f'<w:p><w:pPr><w:numPr><w:ilvl w:val="{at}"/><w:numId w:val="{own}"/></w:numPr></w:pPr>{text_run(text)}</w:p>'
    for own, at, text in paragraphs
)
library = Up(*PILOT)
library.writer.store("complaint.docx", docx(body, numbering))
text, notice = Web().sheet(library, "complaint.docx")
is_right = (
    re.search(r"3\. Repairs never came\. 4\. She left", text) or notice and not re.search(r"\d\. (Repairs|She)", text)
)
conclude(not is_right, f"expected paragraphs 1 to 4; got {text!r}, notice {notice!r}")
