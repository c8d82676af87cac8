"""A Word file has signs from Insert > Symbol: at least (Symbol), and an empty and a ticked box (Wingdings 2).
Control: they are typed as letters."""

import re

from harness.browser import Web
from harness.documents import docx, text_run
from harness.local import PILOT, Up
from harness.scene import CONTROL, conclude


def sign(font, code, letter):
    return text_run(letter) if CONTROL else f'<w:r><w:sym w:font="{font}" w:char="{code}"/></w:r>'


body = [
    text_run("Arrears "),
    sign("Symbol", "F0B3", "≥"),
    text_run(" 900: "),
    sign("Wingdings 2", "F0A3", "☐"),
    text_run(" yes "),
    sign("Wingdings 2", "F052", "☑"),
    text_run(" no"),
]
library = Up(*PILOT)
library.writer.store("form.docx", docx(f"<w:p>{''.join(body)}</w:p>"))
text, notice = Web().sheet(library, "form.docx")
is_right = re.search(r"≥ 900: [☐□] yes [☒☑] no", text) or notice
conclude(not is_right, f"expected 'Arrears ≥ 900: ☐ yes ☒ no', or a notice; got {text!r}, notice {notice!r}")
