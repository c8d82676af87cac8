# A document keeps its identity

## The problem

A rename was a deletion and an upload. A review made within the project renamed a folder and purged a memo in it. The purge reported success, and the text was in the next export and could be restored.
[The guide](../../docs/moving.md) says what was built.

## What a move is

A record is sealed for its name, and lies beside that name's tag. So the commit reads it back and seals it anew, which both librarians can do alike.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where history lies | An identity in every entry and version. Retagging versions at each move. Joining names up in the log | The log. The first changes every stored format, and the second rewrites volumes at each move. Only admins use history, and they read the whole log anyway |
| The log's entry | One with two names. Two, side by side | Two. Conditional writes and the undoing of a thief go name by name, and needed few changes |
| A version under the old name | Keep one, as a deletion does. Keep none | None. With one, undoing would have needed no new code. But renaming 400,000 full documents would take 130 of the archive's 240 GB (worked out) |
| A prefix | One commit. A write for each document | A write for each. A commit has at most 512 names and 24 stripes. A prefix that the catalog resolves would need records that do not bind their names |
| A long document | Its writer sends it again. The commit codes it anew. Its row passes to the new name | The row passes on where it can, and otherwise the commit codes it. A writer cannot read it where long retrievals are off, and that it is the same would be only her word |
| Its serial | Keep it, so that the index of the text goes on finding it. Give a new one | A new one. `sync` tells a correction by a higher serial, and a large library's index has the names |

A row must not pass on if its stub is from an earlier generation. The new stub would look fresh, and sealing afresh would skip a key that a removed member has.

With no version kept, a thief's move is undone in two rounds. The new name is put back first, which keeps the document as a version, and the old name is then restored from that. Two documents that changed places take a round more.

## What a purge erases

Names are used again: `scan.pdf` is filed every morning. Purging each former name whole would erase other people's documents. So a commit can now purge one version by its entry. That goes in the list of purged tags, and changes no format.

| To find the same bytes | Why, or why not |
| --- | --- |
| A keyed hash in each entry of the catalog | The quickest. But stored documents have none, and it adds to every device's listing |
| **Read what has the same length** | Chosen. The log gives the lengths of most versions, so few volumes are read. In a library whose documents all have one length it reads everything, as making the index anew does |

A repeat must not succeed while copies remain, and by then the bytes are gone. Refusing to purge until the copies are settled would be simpler, but a sealing order would then wait on a slip that many matters share.
So the purge leaves marks of its name with each length and content. Writes are held against other marks, which are bound to their own collection, so no refusal confirms a guess at another's memo.

## What it costs

[`bench/moves`](../../bench/moves) ran once for each size, with ten servers and one librarian on three cores, in the dev profile. The documents' median was 3 KB. The machine's load was 260 to 360, so **trust the commits and not the seconds.**

| Documents | Uploading them | Moving the prefix | Moving it to a collection |
| --- | --- | --- | --- |
| 1,000 | 2.5 s, 4 commits | 1.7 s, 6 commits | 1.9 s, 5 commits |
| 10,000 | 9.5 s, 24 commits | 17.5 s, 42 commits | 12.2 s, 42 commits |

A move has two names, and a commit takes 512, so 40 commits are the least for 10,000. An earlier try at a load of 550 took 21 s to upload 1,000 and 60 s to move them, and could not upload 10,000.

## What went wrong

A client that has chosen a collection puts every name into it. So `purge --collection A --with-copies` sent the purge of a copy in B to A's document of that name. A test found it, and purging and restoring now use a client that has chosen none.

## What is left

- A very long document that must be coded anew goes in one commit. If the line cannot carry that within the limit for staging, the commit fails, with the writes beside it. Sending it ahead in chunks would mend that.
- Copies are the very same bytes. A long one is known by its stub's fingerprint, which for an upload in chunks is its writer's word. A purged PDF's text is not looked for.
- A text that was deleted by itself cannot be restored once its PDF has moved.
- After a declared loss, the purge of a name that other documents have had is reported and not repeated.
- A commit does not say of which name a single purged version was. So old copies yield a replaced version from before such a purge only if the commits show that it is still kept, and a purge among commits that are no longer known goes unseen. Nor are they searched under former names.
- A move reads at most 32 volumes to learn whether an earlier version lies in the document's row. In doubt the row stays for as long as that version does.
- A document's past is what the log joins up. So it takes in whatever `sync` paired by its bytes. The undoing of a thief does not follow other people's moves.
- The page moves one document at a time.
