# Bug 1157: one liar stopped direct reads of over 16 slots

**Fixed.** Found by a review of the read path, made within the project. `get --direct --long=64` failed its verification, and named nobody.

**Cause.** Each range's sums were folded to save memory, which threw the spare ones away.

**Fix.** They wait in a scratch file, still masked, and are corrected range by range within the pause. If that file cannot be written, the fold serves as before.

**Cost.** 3.5 MB of the temporary folder for each slot, and 50 ms more of the pause, which [adds up](bug-2181-a-direct-long-read-pauses-for-a-minute.md).

**Test.** The case `1157-…`.
