# What a folder may overwrite, and where a member's write goes

## The problem

A review made within the project lost or leaked documents by plain use. `sync` replaced a correction with the folder's old file, and a renamed folder lost its typed details.
An inner drive that was not mounted had its 200 documents deleted. A recycle bin was published, and so was a memo whose writer forgot `--collection`.

## Telling a correction

A name keeps its serial until its bytes change, so a device can tell by noting a serial for each name. The question was what to do with a name that it has no note of.

| Option | Why, or why not |
| --- | --- |
| Use the ledger of uploads, which is by serial | It has no names, so it cannot tell a corrected document from a stranger's when deleting. And `put` of a folder writes it too, so a correction from the same device would pass for the sync's own |
| Replace only what this device stored | The simplest, and it covers a lost state folder. But the first sync after an `import`, or on a new machine, would call every changed file a conflict, and `--delete` could clear nothing out |
| **Notes by name for each prefix, begun from the library as the first sync finds it** | Chosen. After that a missing note makes a conflict, so a torn file costs no correction |

At first a device's first sync, and the first after a declared loss, let the folder win. Only the log knows who wrote a name, and a writer cannot read it.
A review narrowed that in two ways. Typed details were part of what a first sync took as it found it, so a later edit of the file dropped them, also after an upgrade. A sync types none, so they now always count as a correction.
And `sync top/m --prefix m` overwrote what `sync top` had just called a conflict. A first sync now begins from the notes of the device's other prefixes.
An earlier release's ledger is read for its serials that are no longer listed: whatever is newer than the oldest of those, and not in it, counts as a correction.

That was still a loss by plain use, and so was a sync that stored again what somebody had deleted. So the second option won after all, with two things to soften it. A `put` of a folder leaves notes for that folder's first sync.
And what a first sync finds may still be deleted, though not replaced. A name that has a note and no document is a conflict, unless the sync itself took it away or has once seen it gone from both sides.
A new device has no notes, so its puts ask the librarian to refuse a name that has a kept version. The price: after an `import`, or on a new machine, changed files take one `--overwrite`.
A move leaves no version. So a new device published a memo again that had been moved into a collection, and with `--delete` it moved a renamed document back. For such a device's puts and moves the librarian now also looks for a move among the log's last 32,768 entries.
A mark in the catalog, as a purge leaves, would last for ever, but every device would download one for each move. Reading the whole log can take minutes, which a commit cannot wait for.
A first sync of 40,000 short files took the librarian 11.2 s of processor time, and 9.6 s with `--overwrite`, which asks nothing (one run each, on ten servers and a busy machine).

Each put also says which snapshot it was decided on, so a correction that comes during the run is safe. A librarian looks back over 32,768 writes, so the listing is renewed every 10,000.
Whether an unknown document has the file's bytes is asked of the librarian, by a put that no snapshot satisfies: the same bytes are left alone, and any others are refused.

Notes are appended as receipts come. That is also what lets a stopped run go on.

## Moves and drives

The ledger's hash had the name in it, which would have taken a hash for every pair of a gone and a new file. It is now of the bytes alone. A document that it lacks is retrieved, if it has typed details and a new file has its length.

A guard on every folder that loses all its files would stop each closing of a matter. A folder counts as a drive if it lay on another device at an earlier sync, or if it is there but bare, as a place for mounting is, and had over ten files.
A small drive that a device has never seen mounted is missed.

Leaving out every hidden folder would be a simpler rule than a list of recycle bins. But the worst of them are not hidden, and people's hidden folders would have dropped out of libraries.

## A member's writes

The librarian holds the rule, since it has the newest roster and every write passes through it. A write says whether it is everybody's only by omission, and a second librarian checks that too.
A refusal of a signed write would leave it in doubt, so the device asks first with `MayWrite`, as for a collection. That costs a round trip, unless its roster has no collection and the librarian has no later one.
If the library's very first collection is made while she writes without a pause, her write is stopped all the same, but three librarians leave it in doubt.

At first the device held the rule, and fetched the roster and its keys whenever a librarian's status had a later version. It missed a change of the last ten seconds, and could wait 92 s for a long roster.

Cost: none of this was timed. An unchanged folder takes one more small file of notes, and one look at each inner folder.
