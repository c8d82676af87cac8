# A first reading of the code

This reading was made within the project, at `2f77ee7`, by someone who had not seen the code. They started from ARCHITECTURE.md
alone, followed one relayed retrieval and one write through the Rust source, and then mended what had been in the way. The TypeScript
and the inside of the scan's kernel were not read.

## What was in the way

| Where | The trouble | What was done |
| --- | --- | --- |
| The guide's start | It began with a glossary, and never said how a query hides a document or why a scan is the cost. | It begins with the idea. |
| Its crates | Ten of those that it listed had become modules, `net` was missing, and so was `web/`. | The tables follow the tree. |
| Its paths | They left out folders, as in `gather/heads.rs`, so each had to be searched for. | Every step links to its file, and most name the function. |
| Its retrieval | It described an earlier design: 3 lanes, one answer from each of 34 servers, and hedges. The code has 6 lanes, sums of several widths and a second request for late servers. Neither "sum" nor "width" was explained, so the relay's main loop could not be read. **This was the worst stumble.** | Rewritten from the code, with a step for each party's turn. |
| Its write | It said nothing of the writer's id, and left out that a librarian first finishes the last commit. So `Committer::turn` seemed to swap and publish before it had staged. | Both are steps now. |
| From one process to the next | Nothing said how `peer.call` arrives at `Service::handle`. | A paragraph, "To follow a message". |
| `Relay::retrieve` | It calls a function that lies in `probes`, the last place to look for a reader's retrieval. The reason is sound: probes must take the very same path. | A comment says so. |
| `NetworkHalf::attempt`, `Server::answer` | The two functions that matter most had no comment. | They have one, and the first has numbered steps. |
| Private words | "Tidy", "row", "base", "stand-in", "at hand" and "opening" were used before, or without, being explained. | Each is explained where it is first met. |
| This journal | Its index gave titles that made sense only after reading the entry, and most entries that had been overtaken did not say so. | The index asks each entry's question, and such entries point on. |

The numbered steps of `Committer::turn` and of the writer's retries read in the protocol's order, and the split between the reader's two
halves was easy to confirm from `handover.rs`.

## What is left

- **Some words have two meanings.** A stripe's *width* is in bytes and a sum's in lanes. A *part* is a slot's worth of a long document, and
  in the trait `Part` a section of the catalog. A *turn* is once round the scan, and one go of the librarian's loop. There is a `Plan` each
  for a reader's routes, a relay's choice of servers and a commit. The guide and a comment warn of the first; none was renamed.
- **`Gathering` is the hardest code on the path.** Choosing servers, replacing them and asking for further sums share one state, and the
  file has 400 lines. It was explained and not reshaped.
- The new guide was written by the same person, so nobody has yet come to it fresh.
