# Bug 720: a paused or killed reader of PDFs passes for a PDF without text

**Fixed.** Found by a tester on real processes, in a review made within the project, apart from the code.

**How it showed.** A `put` of a long PDF that was paused for 22 s stored it without its text, removed the `NAME.txt` that the library had, and exited with 0.
A following indexer that was paused so left the PDF unsearched until it was restarted.

**Cause.** The sandbox allowed 20 s by the clock, and gave every failure as "this PDF cannot be read": also a process that was killed, or could not be started.

**Fix.** Only the process's own end is a verdict on the PDF: an exit, or a signal that a document can cause, such as that for 20 s of processor time. Anything else is an error.
It is waited for 300 s, of which a pause counts as one. On an error, `put` and the local API write nothing of that document and say so. The indexer publishes the others, lists the PDF under `is:scan`,
fails the update, and reads the PDF again at the next, which for a following one is a minute later.

**Tests.** `a_reader_that_is_killed_…` and `a_pdf_is_read_although_…` in `access/pdfs.rs`, and `a_pdf_whose_reader_is_killed_…` in `commands/text.rs`.

**Cost.** On a busy machine a slow PDF may take longer than 20 s. One that the system kills every time, as where it has under 1 GiB to spare, cannot be uploaded there, and makes each `index` fail after it has published the rest.
In Rust, the text that `Client::put_with` takes is now an `io::Result`. No format or message changes.

**As before,** a long PDF that is damaged, locked or beyond the limits on processor time and memory is stored without a text.
`put` did not say so, and now names it, as it does a scan and a PDF whose text is too long for a slot. It still exits with 0 (`put_names_a_long_pdf_…` in `commands/long.rs`). The local API does not say so.
