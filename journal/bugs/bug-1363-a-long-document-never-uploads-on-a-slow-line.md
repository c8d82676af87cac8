# Bug 1363: under about 870 kbit/s up, a document of over 6 MB can never be stored

**Partly fixed.** Found by a review of the core, made within the project. At 750 kbit/s, `put` of 7 MB sends for 60 s, and says that no librarian can be reached.

**Cause.** A request's body has a fixed `BODY_LIMIT`, though its bytes keep coming. That was sized for one slot, and a chunk has 24. Behind it lie the writer's own limit of 120 s, and with three librarians a stamp's 100 s. The case `1363-…` shows it.

**Fix.** A body has time by its length, at nodes and fronts, and the writer's limit leaves the upload out. A caller who trickles holds its own allowance of memory for longer.

**What is left,** as `known_bug_1363_…` shows. With three librarians a document of 4 MB, which travels in its write, outlasts its stamp under about 330 kbit/s.
