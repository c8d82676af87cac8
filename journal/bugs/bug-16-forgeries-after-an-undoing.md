# Bug 16: `restore --writer` left forgeries, or gave the true PDF a forged text

**Fixed.** Each name is put back or reported, and a text returns only to the PDF that it was made from.

**How it showed.** The command exited with 0, and readers still got the thief's words.

**The causes.** Restores and corrections among the thief's writes hid the earlier ones; `1c2d224` had mended most of that. What was reported came from the plan and not from the result, so
a forgery that a clerk had uploaded again, and that the thief then deleted, came back in silence. And a `.txt` was undone apart from its PDF, to the text that the thief's own PDF had put there.

**The fix.** The command reads the log again when it has done, and reports from that. It fails if the thief has written meanwhile. A kept version's tag shows whether it is a text, and the log shows
which upload of the PDF it belongs to. If that is not the one that will stand, the name is only cleared of the thief's document. `restore NAME` refuses such a text.

**The tests** are `undoing_a_thief_gives_a_pdf_its_own_text_back` and `undoing_a_thief_reports_a_forgery_that_a_clerk_uploaded_again`, which fail with the program from before, and those of `client/src/log`.
The three first cases pass. The one that writes requests by hand needs one more byte in each, for `seen`.

**The cost.** `left` is also printed for a name that was put back, if the thief had written it before the version that returns.

**Tried again.** A review made within the project, apart from the code, read the plan against other orders of writes to a PDF and its text. It found no forgery that stays unreported, and by running, a true text that was not put back ([bug 230](bug-230-a-text-was-not-put-back.md)).
