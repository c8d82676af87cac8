# Bug 1527: `give-up` put documents back under a leaver's keys

**Fixed.** Found by a test of the operator's tools, made within the project. Most disks went back to before a removal. What `give-up` then saved opened with the keys that she had kept.

**Cause.** A short document keeps its serial when it is sealed afresh, so its earlier seat counted as current, and was put back as it was.

**Fix.** The librarian seals afresh what it saves.

**Test.** The case 1527.
