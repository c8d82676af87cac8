# A second reading of the code

This reading was made within the project, at `226c370`, by someone who had not seen the code or [the first reading](a-first-reading.md). They read the
README's opening, and then followed a retrieval, a search of the text and a write from ARCHITECTURE.md alone, opening the linked Rust.
They did not read the TypeScript, the scan's kernel or most of the mathematics. The mendings are `66a206b` and `49728dc`.

## What was in the way

| Where | The trouble | What was done |
| --- | --- | --- |
| The guide's first link | `Device::get_all_as` and its file were gone. `Device::get_blocks` was gone too, `Opener::open_folds` had moved, and only tests call `Location::open`. | Mended meanwhile by `fddf72a`. |
| The search | Comments numbered six steps "as ARCHITECTURE.md does", and the guide had four sentences and no steps. **This was the worst stumble.** It never said what an indexer is. | `fddf72a` gave it a section. The indexer is now part of the idea. |
| Which retrieval the steps are of | They are those of an "open" reader, which was not explained. `lanternfold get`, the first thing that one tries, takes another way. | The guide says so, and says "following", as the code does. |
| A retrieval, step 6 | It gave 37 servers as the most, and a healthy library asks 38. | It names the spare. |
| A retrieval, step 7 | It added the aim first. The code does that last, after the queue. `Server::answer` was 40 lines without a break. | The guide has the code's order, and the function has paragraphs. |
| A second attempt | It was said to repeat steps 3 to 5. In the code it pins first, and so takes two round trips. | Corrected. |
| A write, step 7 | "Every pin that begins later finds the write" read as if the write were then visible, which made step 8 seem needless. The head is signed before the check for a rival, not after, though it is sent only after. | Both steps are rewritten, and the words *published* and *settled* stand side by side. |
| The librarian's names | `Librarian::commit` only queued. `acknowledge` ran a second before the acknowledgment, which looked like a breach of the fourth promise. A swap was "settled" in another sense than a snapshot. | They are `enqueue` and `hand_out_receipts`, and a swap is *decided*. |
| "Only three traits" | The simulation also replaces `Scan`, and a reader's folder goes through none. | Corrected. |
| Words | *Set*, *pad*, *parked*, *attempt* and *sibling* were used and not explained. | Each is explained. |
| The README's opening | It left the limits of 4 and 6 until the promises, used *reader*, *pinned* and *the page* unexplained, and said that all servers are asked. | Mended. |

A script checked about 790 relative links and their anchors, in all 98 Markdown files, and that each linked function is in its file. Only the guide's were wrong. `scripts/links` now does that with every test run.
`Committer::turn`, `handover.rs` and the table of cases in `gather/answers/plan.rs` could be read at once.

## What is left

- **Some words still have several meanings.** *Index* is a section of the catalog and the index of the text, and the guide now says which it means.
  *Part* is a slot's worth of a long document, a section of the catalog (`ReadersPart`), one of a retrieval's sets (`Order::part`) and, in `text`, what is elsewhere a generation.
  To *open* is to start a client, to unseal a query and to decode a reply. *Turn* and *width* are as the first reading left them.
- **`Retrieval::pin_first` is the hardest code on the path.** It runs a pin, one of two short cuts and a request for keys side by side, around a lock that is only tried. Every
  `lanternfold get` goes through it. It was not reshaped.
- A reader's retrieval still reaches `Relay::gather` by way of `probes`, and `Committer::stage` is 80 lines that seat, archive and code at once.
