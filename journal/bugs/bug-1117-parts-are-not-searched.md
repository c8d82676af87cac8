# Bug 1117: whole parts of a file were not searched, and nothing said so

**Partly fixed.** A PDF's font that maps letters to another alphabet is noticed only in some cases.

A review of ordinary files, made within the project, found it. Charts, pictures, attached files, a mailbox's later messages, pages of outlines and the end of a cut-off PDF were neither searched nor listed.

**Cause.** A reader could pass over something without a trace, and an upload looked at four pages.

**Fix.** `Prose::unread` writes a mark at the place and flags the file. A PDF has `has_unread_parts`, and a page of outlines is a scan. An upload looks at all pages.
Mailboxes and RTF's older text boxes are read.

`Client::put_with` sees from its commit that a long PDF's text was not stored since the name is taken, so `import` and Python say that too.

**Tests.** `1117-import-hides-a-missing-text.py`, `crates/formats/src/tests/unread.rs`, and `a_pdf_says_when_there_is_more_to_it_than_its_pages_words`.

**Cost and limits.** A PDF of four pages or more is parsed a second time, in full, when it is uploaded.
Marking every picture would mark every letter with a seal, so one under five square inches is passed over in silence. So is one on a PDF's page that is full of words.
