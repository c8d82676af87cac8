# Attacking the search

This is a review made within the project, apart from the code. It covered the search of the text, citations, Back and Forward, and expiring keys at `18e73e7`, in under half an
hour. It was mostly reading. It found no way to learn words or a name from the bytes sent, and none to have a pad aimed twice.

## What was found

All are in the TypeScript reader or the page. The first four have tests that failed before their fixes.

| Who | What they could do | What we had believed | Now |
| --- | --- | --- | --- |
| A relay, or any server | See that what was typed matched no name. Enter then moved the focus to **Search the text**, and the same key pressed it. | That it takes a second Enter. The test pressed it while results were still on their way, which mostly hid this; it failed once in Firefox. | That key goes no further. A second test waits for the empty list. |
| A relay | Learn whether a search verified. If it met a newer index, which a relay can wait for, the page fetched the listing after a success and not after a failure. | That it is public whether the listing is behind. It is, but the line that asked was skipped by an error. | The page catches up in either case. |
| A relay | Time the drawing of a document. A search ended that document's quiet, and took it away from one that was still on its way: calls left 1 ms into the drawing. | That any new retrieval replaces the document on the desk | Only an opening ends a quiet. A search waits, for up to 1.25 s, and so does its second try at a newer index. |
| A relay, on a platform that does not refuse an X25519 secret of zeros | Withhold every key, and open all 40 queries, which were then sealed to the key of zeros | That the HPKE library refuses that key. It leaves that to WebCrypto, whose standard requires it. We know of no platform that fails to, and the test fakes one. | The reader refuses that key itself. |
| A relay | Perhaps tell a long question from a short one, by a doubled pause | That choosing blocks takes 1 to 5 ms of its 10. The first time, before its code is compiled, one word took 4 to 7 ms and 1,000 characters 6 to 11 (Node, a made-up header of 11,000 steps, four runs each, a busy machine). | The pause is 50 ms. No test shows this. |

The test of the second first compared all of a search's calls, and failed when one page made one more request for manifests before its queries. The librarian erases the old index about a second
after a switch, which would explain that. It now compares them from the first query on, since nothing earlier can depend on an answer.

Back and Forward draw without a quiet, and a search can wait for the thread that draws. Neither was measured or changed, and [the threat model](../../docs/privacy-in-a-browser.md#who-can-time-a-page) now says so.

## Attacks that failed

These were read, and not played.

- **Two aims under one set of pads,** by old keys, different keys or the retry after an unknown key. Each try takes a new set, a search leaves the waiting set alone, and a lost set is sent again with the same aim.
- **Another share's key, or a sibling's secrets.** An offer is signed for its library and share, and only that share's servers are handed keys.
- **Damage aimed at one block,** or at those that only make up the number. All 16 are verified, and the masks depend on the span.
- **A hostile index that makes a reader fail for some words only.** A block that is out of range is fetched as an empty one, blocks are not expanded, and a damaged list ends where its bytes do.
- **The command's traffic.** It brings the listing up to date before it opens any block, and disconnects before it ranks.
- **Words or names on the disk.** The browser's history holds a number, no field is remembered, and the kept listing is the same for all readers.

The indexer's reading of documents was not reviewed, and reflowing and quoting only for what they send, which is nothing.
