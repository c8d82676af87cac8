# Bug 2122: a fork stalled Python's `put` of a PDF for as long as the child lived

**Fixed.** Found by a review of the clients, made within the project. Puts that were under way when a `multiprocessing.Pool` began took 62 s beside a pool of 60 s, and others took 2 s.

**Cause.** The process that reads PDFs read its input to the end. A child that is forked without `exec` holds the pipe's writing end, so no end came.

**Fix.** That process is told the document's length, and reads no further. It is told in its environment, so that either release can start the other during an upgrade.

**What is left.** A fork in the instant in which that process is started holds the pipe of its output, with the same effect.

**Test.** `a_pdf_is_read_although_its_pipe_is_held_open_as_by_a_fork`.

**Cost.** Not measured.
