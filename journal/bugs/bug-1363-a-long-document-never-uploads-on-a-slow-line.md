# Bug 1363: under about 870 kbit/s up, a document of over 6 MB can never be stored

**Open,** and no fix has been tried. Found by a review of the core, made within the project. At 750 kbit/s, `put` of 7 MB sends for 60 s, and says that no librarian can be reached.

**Cause.** A request's body has a fixed `BODY_LIMIT`, though its bytes keep coming. That was sized for one slot, and a chunk has 24. Behind it lie the writer's own limit of 120 s, and with three librarians a stamp's 100 s. The case `1363-…` shows it.
