# Bug 1874: Windows text passed for a mixture with UTF-8

**Fixed.** Found by a check of the fix for [bug 1825](bug-1825-a-stray-byte-garbled-utf8.md), made within the project. It came with that fix, and no release had it. `IRMÃ»` was read as `IRMû`.

**Cause.** Those two letters have the bytes of one in UTF-8.

**Fix.** Such a letter counts only beside a small one.

**Test.** `stray_bytes_of_windows_text_…`.
