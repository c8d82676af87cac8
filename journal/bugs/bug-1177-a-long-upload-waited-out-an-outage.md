# Bug 1177: a long upload waited 14 s in an outage

**Fixed.** Found by a review under load, made within the project.

**Cause.** Once some chunks were stored, each was tried again for 12 s, whatever the refusal.

**Fix.** When a librarian reports too few servers, the others are asked at once whether they hear enough, as for any write. The case `1177-…` is refused after 2 s.

**Cost.** An upload no longer survives an outage of a few seconds.
