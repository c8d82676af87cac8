"""An order in RTF has two of a form's boxes, and only the second is ticked. Control: the boxes are typed as letters."""

import re

from harness.browser import Web
from harness.local import PILOT, Up
from harness.scene import CONTROL, conclude


def box(is_ticked):
    if CONTROL:
        return r"\u9746?" if is_ticked else r"\u9744?"
    field = r"{\field{\*\fldinst FORMCHECKBOX {\*\formfield{\fftype1\ffres%d{\*\ffname Box}\ffdefres0}}}{\fldrslt}}"
    return field % is_ticked


library = Up(*PILOT)
library.writer.store(
    "order.rtf", (rf"{{\rtf1\ansi\pard The motion is {box(False)} granted {box(True)} denied.\par}}").encode()
)
text, notice = Web().sheet(library, "order.rtf")
is_right = re.search(r"☐ ?granted [☒☑] ?denied", text) or notice
conclude(not is_right, f"expected '☐ granted ☒ denied', or a notice; got {text!r}, notice {notice!r}")
