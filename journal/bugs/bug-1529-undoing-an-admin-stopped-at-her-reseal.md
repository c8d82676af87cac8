# Bug 1529: undoing an admin's work stopped at her reseal

**Fixed.** Found by a check of the fix for [bug 1451](bug-1451-a-revocation-filled-the-archive.md), made within the project. No release had it. `restore --writer` called intact documents lost, and left restorable ones deleted.

**Cause.** It went back to the version before her first write, and a reseal may now have none.

**Fix.** It passes over a reseal that has no version.

**Cost.** A thief of an admin's key who forges a document of several chunks by such a reseal is not reported by that command. The log shows the reseal.

**Test.** The case 1529.
