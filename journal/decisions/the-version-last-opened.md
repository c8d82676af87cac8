# A change is held against the version last opened

**The problem.** The page's check began when a search under *Add or delete* showed a row. Two clerks who opened, edited and replaced one document both read "Replaced".
A review made within the project found that, and two ways in which the check began again unasked: the question about the collection, and **Back to the form**.

| Option | Why, or why not |
| --- | --- |
| Send the snapshot of the opening as `seen` | The simplest. But the librarian then learns that this name was what she retrieved at that snapshot. Not built. |
| Keep each opened name's version in the browser, hashed or not | Whatever can answer "did she open this?" for the page can for the next person too, who has the list of names. A sign-in leaves no secret to seal it with. Not built. |
| Keep the listing's last serial | Serials count by collection, so it would tell the collection. A large library has none on the device. Not built. |
| **In a visit, compare on the device. Between visits, keep one number** | Chosen: `writer/opened.ts`. |

In a visit the recent commits say whether anybody else wrote the name, and in a large library the index's fingerprint does. If neither can tell, the change is stopped.

Between visits only the snapshot of the first opening or Save is kept, and every replacement and deletion is sent as of that. The cost is a needless stop, once for each document that was changed since.
It comes even if she has opened the newest version meanwhile, because a request that differed in that case would tell the librarian so. An opening counts for its tab and a Save for a week:
clerks open documents all day, so counting those for a week would stop nearly every change of a recent upload.

**Wrong guesses.** At first **Replace it** skipped the earlier snapshot, and a change that the device had stopped was followed by the usual refresh. Each showed that this very document had been opened.
