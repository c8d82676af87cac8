# Bug 830: a thief's list of names that does not open stops writes and lists

**Open.** With one or two librarians, a thief of one key can seal a commit's names under a generation that never comes, or name a checkpoint whose runs are junk. Documents can still be read by name.
`known_bug_830` in the simulation shows the first. The second was only read.

| Way out | Why it was not taken |
| --- | --- |
| Declare a loss, back to the last snapshot that opens | Servers cannot go back: they soon erase the pieces that later commits displaced |
| Refuse a generation that is later than its manifest's roster | It closes only the first way, and the thief would take the second |
| Let a librarian make the runs again from an earlier checkpoint and the log | The thief can name checkpoints until those are gone |
| Take what does not open for absent | The librarian would give those documents' seats away |

Such a thief can also purge everything, so only [three librarians](../../docs/librarians.md) or an export protect the documents.
