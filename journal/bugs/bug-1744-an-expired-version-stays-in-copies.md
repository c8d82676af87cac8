# Bug 1744: an expired version stays whole in `data.before`

**Open.** Found by a test of the operator's tools, made within the project. `salvage` of the upgrade's copies gave a version whose time was up. The guide said that it was erased as by a purge, and now says what happens.

**Cause.** A server clears its copies only after a purge, as [bug 1070](bug-1070-a-purge-left-the-document-in-copies.md) chose. To do the same at each expiry would strip a busy library's copy within an hour of the upgrade.

**The attempt** is commit `1dbcd2a7`, which was taken back. A version that was kept before the copy was made took only its volume and its row with it. A later one lies in a stripe that a server cannot name, so its expiry cleared the copy as a purge does. The case passed in four variants.

**Why it was taken back.** It caused [bug 2039](bug-2039-giving-up-wiped-the-last-copy.md), a loss. Since [bug 2070](bug-2070-a-purge-erases-a-given-up-documents-last-copy.md) a server spares every copy that is older than a `give-up`. That is not enough to bring the attempt back:
where no versions are kept, the first replacement after an upgrade would clear the copy's catalog, before any loss had shown, and `salvage` could not read it.

**Test.** The case 1744 shows it.
