# Bug 621: under `lanternfold open`, the page went back behind what the device had seen

**Closed** by [provable history](../decisions/provable-history.md): the page keeps its marks in the command's store, which has no lock. What follows is from before.

**Fixed, but for the last case below.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes.

**How it showed.** A device read a correction at snapshot 3, with `get` or in the page, and the library went back to a backup of snapshot 2.
At the next `lanternfold open`, the page showed the replaced document as verified.

**The causes.** The page has a new address at each start, and so remembers nothing. It was held only to the command's stored list of names, which `get`, `put` and `rm` do not move.
And its own calls passed through the command unread, so what it had seen since the command's last refresh was lost when that stopped.

**The fix.** `config.json` gives the page the device's newest head, as of each load, and the page's reader starts from that as from a head of its own.
The command stores the head of each pin, retrieval and proof of a write that it passes on, before the page gets the reply. None of them depends on a name, and the command never learns how decoding went.

**Tests.** The three of [`going-back.test.js`](../../testing/browser/going-back.test.js) in which the page does not go back failed without the fix.

**Cost.** The command checks the signatures of the page's pins too, and a reply that brings a new head waits for a write to the disk. We did not time that. `config.json` has the new `viaHead`.
If the head cannot be stored, the page is answered all the same, and the command's next refresh reports it.

## Two faults of that fix

A tester found both, on real processes. Each has a test in the same file, which failed without its fix.

**A suspended `get` that held the state folder stopped the page,** which blamed the servers. Each reply with a new head waited 15 s for the folder, and the page gives up after 4.4 s.
The command now stores one thing at a time, in the background, and a reply waits only until the store that is under way has taken 1 s.

**The command did not learn the rosters that the page learned.** After a librarian was replaced, and until its own refresh, it dropped that one's heads and could not pass the page's uploads on to it.
It now takes up each roster that it passes on, with the usual checks, and the page waits up to 0.5 s for that.

**Cost.** While the folder is held, or its disk takes over 1 s, the page sees heads that are not synced yet, so a power cut can lose them.
A pin that comes before the roster of its signer is not stored either, though the next pin or retrieval is.

## A page that stays open

**How it showed.** The command read a correction, the library went back, and a page that had been open all along showed the replaced version. Nor was any page told of a fork that the command had found, until the command's next refresh.
And a head that the page saw while the folder was held was lost if the command ended first.

**The fix.** Each of the command's responses has a header with what the device has seen as the call arrives: its newest head, the term of its newest manifest, and any snapshot that a longer history has left out.
The page raises its own head to that one with each pin, and holds every manifest that it takes to all three, much as two tabs do with one store. It makes no new request, and nothing in the header depends on a name.
It passes over a void head, and over the other two unless it and the command have heeded the same revocations.
The command also writes each new head of the page to the file `shown`, without waiting for the folder. Whoever next has the folder makes it the device's head.

**What we did not do.** The command could refuse retrievals from behind its head. But a long document's later slots are rightly behind it, and the page would not know what to catch up to.

**Tests.** The last two of [`rollback.test.ts`](../../web/reader/test/rollback.test.ts), and "nor behind what it has read while the state folder was held" in `going-back.test.js`, failed without the fix.

**Cost.** Five small files are read for each call of the page. An opening starts again, with a second scan, if the device has seen a commit whose news has not reached the page, which takes about half a second.

## A change of librarian while the folder is held

A tester found both, on real processes: the page read a correction while another process held the folder, `open` ended, the library went back, and `get` returned the replaced version.

**Fixed: `shown` was removed along with a void head,** though its own signer was not revoked. It is now removed only if it is void itself, at no cost.
`the_head_that_a_page_was_shown_outlasts_an_earlier_one_that_is_void` failed without the fix.

**Open: `shown` is not written for a librarian that the command has yet to hear of.** The command adopts no roster that it cannot store, so while the folder is held it cannot verify that librarian's heads.
`known_bug_621_a_new_librarians_head_that_a_page_sees_while_the_folder_is_held_is_kept` shows it. No fix has been tried. One would keep the page's roster beside `shown`, also without a turn, and judge by that.
