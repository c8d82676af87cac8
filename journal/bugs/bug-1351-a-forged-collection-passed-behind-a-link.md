# Bug 1351: `put --details` took a forged collection whose folder was a link

**Fixed.** Found by a review of the backups, made within the project, on real processes. Somebody who could write to a backup changed a collection's document, index and hash, moved its folder, and left a link.

**Cause.** The export's own `index.jsonl.sha256` was looked for only above where the link led.

**Fix.** It is also looked for above the path as it was named.

**Test.** The case 1351.

**Cost.** Since that file covers a collection's index, whoever edits such an index must change its hash there too. The guide and the changelog now say so.

**Limit.** A command that is run from inside the moved folder names no path through the export, and checks only the collection's own hash.
