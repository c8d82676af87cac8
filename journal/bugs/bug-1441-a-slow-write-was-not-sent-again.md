# Bug 1441: a slow write whose librarian died was not sent to another

**Fixed.** Found by a review under load, made within the project. A put of 4 MB at 2 Mbit/s was left in doubt, with two of three librarians up.

**Cause.** The upload itself used up the writer's 12 s.

**Fix.** Up to three tries that break after over 5 s use up none of the time that their bytes may have needed. So such a write can take longer to fail. The case `1441-…` shows it.
