# Bug 1525: a repeated `restore --writer` left long documents under a leaver's key

**Fixed.** Found by a test of the operator's tools, made within the project. The command was interrupted after its restores. Its repeat exited with 0, and a removed member's keys opened the documents.

**Cause.** It sealed afresh only the names that this very run had put back.

**Fix.** It looks at every name that the writer touched. Those under the newest keys are passed over, as before.

**Test.** The case 1525.
