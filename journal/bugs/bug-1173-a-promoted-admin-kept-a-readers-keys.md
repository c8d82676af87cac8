# Bug 1173: a promoted admin kept a reader's keys

**Fixed.** Found by a review of the keys, made within the project. The keys turned between her grant and her accepting it, and she read something meanwhile. She was then in no collection.

**The cause.** A device took up its stored ring whenever that was of a later edition than the profile's, though a librarian had handed it out for the earlier role.

**The fix.** A stored ring counts only if it has what the profile's role is given. Otherwise the device asks a librarian, as a new one would. That also holds for an indexer, and for a former admin.

**The test** is the case 1173. The fix costs nothing.
