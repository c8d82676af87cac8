# Bug 1066: an expired credential's keys open later documents

**Open.** Found by a review of the guide to disasters, made within the project. With her old keys in a visitor's profile, a former member read what was written to her collection 65 s after her expiry.
Losing a group at the provider was the same.

**The cause.** Only the root key can begin a generation, and it is offline. No node even knows of the expiry, since `issue` needs none.

**The attempt** is commit `885b5970`, which was taken back. A titled collection got a second tree of keys, with a leaf for each minute, and each record was sealed under its minute too.
A profile had the minutes up to the end of its credential, which is at most 26 keys. The case passed. Titles, the log and everybody's documents stayed as they were.

| Tried or considered | Outcome |
| --- | --- |
| Minutes only in profiles and replies | `members_read_their_collections_after_a_removal_while_no_librarian_runs` failed. Spares now have them too, once for each collection. Once for each member would have left room for 280 memberships |
| Librarians begin generations by the clock (not built) | Every device would need a librarian each minute |
| Rosters that are signed ahead for each expiry (not built) | Each would be a rival of the tenant's next, and nobody knows when a group will be lost |

**Why it was taken back.** It changes what is stored for good, and a check of it, made within the project, found three regressions. Each looks mendable:

- Records were dated from the first start, so going back left them unreadable. They should be dated only once a roster of the new release is in force.
- One write under a fast clock left an archived version that no admin could open, and `export` called it damaged. The minute needs a bound, such as the servers' clocks.
- A renewal that the earlier release had issued kept the old credential's minutes. The device should compare them with its credential's expiry.

**A second look** was at the design alone, and nothing was built. The first and the third need only the changes above. Three things stood in the way:

- Servers tell a librarian no time, so the bound needs a new message. Any slack in it still keeps an acknowledged document from a page whose token ends within that slack.
- A long document's stub then differs each minute, so the same bytes get a second row. The librarian would have to find the earlier stub among the versions.
- No check in the roster covers the minutes. One stolen librarian could hand out false ones, where today a device passes over false keys.

**No proof that it cannot be fixed.** With keys that change only by roster it cannot: what seals a later document follows from the roster in force, she holds that key, and only the root key signs another. But the attempt shows that keys by the clock
close it without the root key. So it stays open for their price, which is a new stored format and the three faults above.

**What would close it.** Any fix must seal later documents under a key that she lacks, so that key must change with time, and members must get it from somebody. That leaves two kinds of design. Neither is built.

| Who hands out the later keys | What it takes | What it costs |
| --- | --- | --- |
| The root key, ahead of time, as in the attempt | The three mends above. A period of a day in place of a minute would make a fast clock and a second row rare, but would not remove them | A new stored format. Her keys outlast her credential by up to one period. A lost group is covered only as far as her last token |
| Librarians, when asked | That they may begin a generation, which two of them sign, and give it only to a credential that is valid | Devices cannot read new documents while no librarian runs. They can today |

The case `1066-expired-keys-open-later-documents` shows the bug, and must. It issues a longer credential if the machine is too slow for a short one. `1066-two-tabs-lose-a-group` shows that an unaltered page lets go.
