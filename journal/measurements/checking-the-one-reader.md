# Checking the one reader

This is a review made within the project, by reading. Its author wrote none of the changes, and built and ran nothing. It covered `4d0bcc67` to `0c5c235d`: the reader as
[WebAssembly](../decisions/one-reader.md), [retries](../decisions/retries-without-a-deadline.md), librarians as a last resort, [marks](../decisions/provable-history.md), the viewer's worker,
and the tests that were deleted or changed with them.

It found nothing that leaves a reader and depends on the name or on how decoding went, no pad that is aimed twice, and no retry without an end.
It did not read the compiled module, the Rust of the viewer or the verifier of proofs, and it timed nothing.

## What was checked

| Question | Why the answer is no |
| --- | --- |
| Can one retrieval's aim time another's opening? | The secret half takes one step at a time, with its pause |
| Does the mark move by the outcome? | It moves beside the queries, before any answer is opened. The same goes for calls to the store of `open` |
| Does a miss bring a refresh? | The page refreshes by the clock, by news, before it follows a link, for a newer index of the text, and at a person's request or write |
| Is a set of queries used twice? | Each attempt, and each slot that is asked for again, takes its own. An order is used up by its aim |
| Does a hedge or a roll call follow from a secret? | The machine's events are the clock, the class, refusals and counts of bytes |
| Can a PDF make the page fetch something? | The viewer's worker is replaced from bytes that are held, and its module imports only its memory |

## What was found

| Finding | Now |
| --- | --- |
| **`isText` could describe other bytes.** Every aim overwrote one flag, but a late first attempt may beat its hedge. If a write came between their snapshots, a PDF's text passed for the PDF, or the reverse. The TypeScript reader asked the set that was answered | Fixed in `4d74aaea`, and tested in `hedging.test.ts` |
| **Long reads on a slow device lost a protection.** The old page sealed all sets beforehand, and let a plain read go ahead of long ones. Now such a read starts afresh when a write lands early in it, and may end in an error | Open (bug 244). The tests of it were deleted |
| **Any later epoch turns a fork into a loss that can be accepted,** even a routine revocation that drops nothing of the device's mark. The person is still told | Deliberate, since the library may pass the mark's number before the tenant finds out |
| **The listing's catch-up had every open page pin every 5 s** while writes or failures went on. By arithmetic that is 12,000 pins a second for 60,000 pages, against 200 | The gaps now double, up to one round. All pages still pin within seconds of the first write after a calm |
| The store of `open` had no time limit, and two of its uses lie outside a read's cap | 15 s. The browser's own storage still has none there |
| `orText` with several slots replaced only the first | That combination is now refused. At `4d0bcc67` it worked |
| The pause for opening was fitted to TypeScript | Not measured for WebAssembly (bug 360) |

Of the new requests, only the one for a proof has both a wiretap test and a planted leak. The roll call has a simulated test that its calls are the same for any name.
The status that a slow read asks for, a read through a librarian, the listing's catch-up and the store of `open` have neither.

## The tests that were replaced

| Test | Verdict |
| --- | --- |
| The checker of histories, and the audit | Unchanged: a read in an outage ends within 5 s |
| The simulation's limit for every read, 5 s before | Meets the promise, but is looser than it need be. Any node that is out, even a librarian, now allows 21 s |
| Single stories of the 4.4 s deadline, and bug 222 | As strict as the stated cap allows |
| Rollbacks and forks | Kept or stricter, and the recorded forks still run. Lost: a forged head in a page, and with it the only test that a listing from before a revocation gives no details |
| The page's privacy test allows `nodes/store` | Sound. Those calls stay on the device, and carry only marks and rosters |
| "The secret half has no way out" | It had come to read only the TypeScript. It now reads the binding too |
| Browser tests stop the refresh clock | Fair to the old tests, but no test of traffic runs with the catch-up that is shipped |
| Swelling PDFs, now in Node | Stricter on memory. Bombs and nested patterns still run in browsers. The hidden tab's test no longer tries the time limit |
| Whose opinion is quoted | Stricter, since what is unknown is marked. Fewer forms of caption are tried |
| Export | Fair. An export from copies now needs a librarian, which is a loss that is stated. The bound on its rounds lost its unit test |
| The folder's lock, old formats, a librarian's rights, and drafts for a new cell | Fair. What they tested is gone or was changed on purpose |
| A librarian is shown no reader's token | Fair to bug 55. Lost: the case in which every relay refuses the pin as busy |
| The TypeScript reader's own files | Most tested code that is gone, or have their like in Rust. Lost: the slow and starved devices, a reply that came while the thread stood still, and `settle` within 17 s |
| A file's encoding | Changed, and not equal: UTF-8 with stray bytes of another encoding gave way to UTF-16 |
| Recovery from a forged head | It adds `declare-loss` to the guide's recipe, so it no longer runs that as printed |
| 23 expected failures in Rust | All became ordinary tests. Those of forks in bug 493 and of bug 522 were merged into new ones, 621's was rewritten, and 222's asserts the new cap |
