# Bug 2144: an admin whose keys lacked a collection was told that the list of names cannot be opened

**Fixed.** Found by a test of the operator's tools, made within the project. A collection was made, and the librarian stopped. `export` then exited with 4, in the words that a thief's list gets.

**Cause.** The export took every page that did not open for a fault of the library.

**Fix.** If the device's keys are older than the roster's, a missing collection is reported as changed keys, with exit code 6.

**Test.** The case 2144.

**Cost.** Not measured.
