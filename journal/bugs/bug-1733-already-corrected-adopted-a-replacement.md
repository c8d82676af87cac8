# Bug 1733: "Already corrected" adopted a colleague's replacement

**Fixed.** A review of the clients, made within the project, found this second way to [bug 1726](bug-1726-a-correction-adopted-a-replacement.md).

**Cause.** A refused correction whose details the library has counts as the person's own, as after a lost receipt. They may have come with a colleague's file.

**Fix.** It too vouches only for the details.

**Test.** The case `1733-…`.
