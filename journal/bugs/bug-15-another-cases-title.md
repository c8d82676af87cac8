# Bug 15: one case's words under another's title, marked "Verified"

**Fixed.** The heading, Quote, Save and Cited by use the details that the document had in the snapshot that was read.

**The cause.** The index follows the news twice a second, and the listing is refreshed every five minutes. The page showed the bytes of the one with the details of the other.

**The fix.** The manifests that a reader applies already hold every changed name's details. The network half now tells the caller's thread of each, and
[`RecentCommits`](../../web/reader/src/recent.ts) works out a name's details at the retrieval's snapshot from those of any listing, older or newer. If they differ from what was clicked, the page says that the document has changed.
If commits are missing, as after a long sleep, it shows the name alone and says why. Nothing is sent.

**What we did not do.** Bringing the listing up to date before showing the document would have had the drawing wait for a refresh, which a relay can hold back until the quiet is over.

**Tests.** [`showing.test.js`](../../testing/browser/showing.test.js), seen to fail without the fix, and [`recent.test.ts`](../../web/reader/test/recent.test.ts) for every pair of snapshots and every gap. The first case passes.

**Cost.** A reader keeps the last 50,000 changes in memory. The list of results still shows the old title until its next refresh.

**Tried again.** A review made within the project, apart from the code, read the ways to the desk: links, citations, a search of the text, Back, and the original of a long PDF. They held, and nothing is sent. A revocation did not: see [bug 240](bug-240-a-thiefs-title-after-a-revocation.md).
