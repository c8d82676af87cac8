"""Two tables with their columns in different orders are joined with `cat`, and imported. The first lacks its last line break,
as some spreadsheets save it. With the word `heading` it has one, and the second calls its text `opinion`.
No title may be stored as a text. control: the line break is there, and both say `text`."""

import sys

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

OTHER_HEADING = "heading" in sys.argv and not CONTROL
first = "name,title,text\r\nash,Ash v. Elm,Affirmed.\r\noak,Oak v. Fir,Reversed." + "\r\n" * (CONTROL or OTHER_HEADING)
second = (
    f"name,{'opinion' if OTHER_HEADING else 'text'},title\r\nyew,Dismissed.,Yew v. Box\r\nbay,Vacated.,Bay v. Fig\r\n"
)
library = Up(*PILOT)
said = library.writer("import", write("all.csv", first + second))
got = library.get("yew")
verdict(got in (b"Dismissed.", None), "yew has its text, or is refused", f"{got}, names {library.names()}, {said}")
