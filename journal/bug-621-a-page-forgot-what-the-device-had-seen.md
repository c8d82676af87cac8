# Bug 621: under `lanternfold open`, the page went back behind what the device had seen

**Fixed,** but for a page that stays open. Found by a tester of the clients, in a review made within the project, apart from the code, on real processes.

**How it showed.** A device read a correction at snapshot 3, with `get` or in the page, and the library went back to a backup of snapshot 2.
At the next `lanternfold open`, the page showed the replaced document as verified.

**The causes.** The page has a new address at each start, and so remembers nothing. It was held only to the command's stored list of names, which `get`, `put` and `rm` do not move.
And its own calls passed through the command unread, so what it had seen since the command's last refresh was lost when that stopped.

**The fix.** `config.json` gives the page the device's newest head, as of each load, and the page's reader starts from that as from a head of its own.
The command stores the head of each pin, retrieval and proof of a write that it passes on, before the page gets the reply. None of them depends on a name, and the command never learns how decoding went.

**What we did not do.** A page that is open is not told of heads that other programs on the device see later. It would have to ask on the thread that draws, and what it then sent could show how long a document took.
So after a rollback it can show an older version than the command has read, unless it had seen that snapshot too. The last test of [`rollback.test.ts`](../web/reader/test/rollback.test.ts) shows that, and is expected to fail.

**Tests.** The three of [`going-back.test.js`](../testing/browser/going-back.test.js) in which the page does not go back failed without the fix.

**Cost.** The command checks the signatures of the page's pins too, and a reply that brings a new head waits for a write to the disk. We did not time that. `config.json` has the new `viaHead`.
If the head cannot be stored, the page is answered all the same, and the command's next refresh reports it.

## Two faults of that fix

A tester found both, on real processes. Each has a test in the same file, which failed without its fix.

**A suspended `get` that held the state folder stopped the page,** which blamed the servers. Each reply with a new head waited 15 s for the folder, and the page gives up after 4.4 s.
The command now stores one thing at a time, in the background, and a reply waits only until the store that is under way has taken 1 s.

**The command did not learn the rosters that the page learned.** After a librarian was replaced, and until its own refresh, it dropped that one's heads and could not pass the page's uploads on to it.
It now takes up each roster that it passes on, with the usual checks, and the page waits up to 0.5 s for that.

**Cost, and what is left.** While the folder is held, or its disk takes over 1 s, the page sees heads that are not stored yet. If the command ends then, or the folder stays held, a page that is loaded later is not held to them.
A pin that comes before the roster of its signer is not stored either, though the next pin or retrieval is.
