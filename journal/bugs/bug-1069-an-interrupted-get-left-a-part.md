# Bug 1069: Ctrl-C in `get -o` left a hidden part of the document, which `sync` then published

**Fixed.** Found by a review of the clients, made within the project.

**Cause.** The document was written under a temporary name, and a signal runs no destructor.

**Fix.** On Linux the file has no name until it is whole and on the disk, which also holds for a kill or a power cut. A new file then gets its own name at once: a first fix went by a draft's, and the case caught that window in one run. Elsewhere, and for the instant before it replaces another file, a draft may still be left, and folders' uploads now leave that out as litter.

**Tests.** `a_document_has_no_name_while_it_is_written`, `output_that_cannot_be_written_neither_stops_it_nor_hides_a_failure_and_no_name_steers_the_terminal` and `interrupted-get-leaves-a-hidden-copy.py`.

**Cost.** None.
