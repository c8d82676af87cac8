# One server for each share

**Decision.** A library has 40 servers, always. Cells, slices and replicas as cells, siblings and shared sealing keys are deleted. An operator who needs more
machines puts workers behind its own server, and nobody else knows. The last commit with cells is `bc51e224`, tagged `last-with-cells`.

## The problem, and how we knew

A library grew by cells of 40 servers, and every party had to know about them. Slices were fixed for life. A write needed 34 servers of every cell, so each
replica made writes more fragile: in [the widest run](../measurements/six-hundred-machines.md), losing one site stopped them. A review made within the project
traced about 50 of our bugs to cells and their rosters. Four were still open, and none had a cheap fix: [425](../bugs/bug-425-replicas-differ-over-a-write.md),
[705](../bugs/bug-705-a-direct-device-missed-a-new-cell.md), and halves of [547](../bugs/bug-547-a-cut-off-server-says-ready.md) and [761](../bugs/bug-761-a-listing-ran-ahead-of-a-read.md).

## The options

| Option | For | Against |
| --- | --- | --- |
| Keep cells beside workers | Nothing to migrate. Cells have reached 4,800 retrievals a second | Two ways to grow, and every later change to heads, rows or writes made for both |
| Allow only one cell, and keep the types | An edit of one line | Every list by slice and every rule stays, with no test that reaches it |
| **Delete them** | See below | All of a share's answers pass through one process. A library moves to new machines six servers at a time |

**The order.** The plan was to compare workers with cells first, and to delete afterwards. We deleted first, because this change touches 300 files and crossed all
other work. So the deletion was written before the comparison was known. That was made against a commit with cells, and ended before this was merged.

## What went

| Rule or mechanism | Why nothing needs it now |
| --- | --- |
| A root for each slice, a fold for each slice, the slice in labels, masks and a folder's mark | Each list had one element |
| `GetOpeningKeys`, wrapped keys, the tree of siblings, a key's lead time, `keys_since` | A secret key never leaves the process that made it. An offer counts while the roster lists its signer, which voids a replaced server's keys |
| A server with no key to offer, and asking it again | It makes the next in the same step that erases the last |
| `StageCopy`, `AwaitPiece`, a sibling's larger allowance | Each piece has one recipient |
| A cell's `since`, in pins, endorsements and `publish` | No quorum can consist of servers that commits did not wait for |
| Notices, holding back a roster that retires us, telling those retired with us | See below |
| `publish`'s proof that the other cell is no old copy, `Held::is_running` | There is no other cell |
| A sibling's word at a cold start, or against being cut off | Peers and the register are left |
| Relays' own replicas and stand-ins. Looking at one cell at a time, and at all when asked | Everyone watches the same 40 |

**Why notices could go.** They kept a whole retiring cell from attesting to an old head after commits had stopped waiting for it. Now one roster replaces at
most 6 servers, and must reach 34 of its own. So 28 of the old roster's have it, and 24 of those are honest. Any pin of 21 under the old roster includes 5 of them,
which is more than can lie, and the reader then insists on the newer roster. By induction it reaches the newest. That argument does not cover `--gone`, or a
`publish` that fell short. So we kept the list of servers that were never told, and the refusal at 17 of them.

**What stays for those who used it.** A new tenant's cards are still in `cards/cell-0`, since scripts copy them there. `status --json` still gives each server
`cell: 0`. `tenant init --slices 1` and `enrol --cell 0` are accepted, and other values say what to do. A librarian still makes a commit under each new roster.

**The migration** reads all slices, and founds the new library on one cell's servers. We first overlooked the others. A replica that nobody switches is a whole
library of the old format, and would go on serving old programs what has since been replaced. So `migrate node` takes the roster from such a server too.
A library that `up` made leaves the dropped servers' ports unused, so that its relays and its page keep their addresses.

## What it gained by itself

The Rust is 3,639 lines shorter, 1,543 of them in the crates' sources. There are three messages fewer, and one of those carried secret keys. There are 88 tests fewer.
We did not time the product for this change, since a library of one cell does the same work as before.

The simulation draws its libraries differently now, so all 2,330 seeds were new runs. One failed: seed 86 of the admins' family. A read was refused with "the servers have lost a snapshot" while
purges made checkpoints. On reading the code, a reader pinned again if its catalog's history had gone since the pin, but not if the proof of its head had.
Now it does for both (`a_reader_pins_again_if_the_proof_of_its_head_has_been_purged`). Without the fix that test gets the same refusal.
Other changes had moved the seed's timing by then, so the seed does not confirm that cause.

## The tests

**Kept, told with one server for each share.** A tenant's old backup meets servers that were all replaced, declared gone or a thief's; a relay or an export finds
the servers that replaced all that it knew; all 40 are replaced under load; a corrected draft; 17 untold servers; a roster known only to new servers; an
interrupted `publish`; copies from before a roster; a stolen server's key; keys that change with no answer to spare; a write while its servers are replaced;
giving up what a silent server may hold; and the refusals, standbys and new writers of `growth.rs` and `replicas.rs`, which are now in `rare.rs`.

Three of those conversions were wrong at first. One story ended by healing from the other replica, and lost that ending. The small library's export had passed
with 3 of 9 servers only because the other cell ran; it needs a pin's 5. And a replaced server rightly took a head from a librarian whose roster listed it
again, so that story now stops the librarian, and tests gossip alone.

| Deleted from | Stories | Why |
| --- | --- | --- |
| `publish/tests.rs`, `succession.rs`, `changes.rs`, `drafts.rs` | Retiring a cell for one that is new, waiting, unfilled or of old copies (bugs 475 and 512); endorsing on one cell's word; notices; a cell's id and `since` | No cell retires |
| `old_copies.rs` | A replica or a slice from old copies, and healing from the other; a replica added out of reach (731) | `cold_starts.rs` has each story that needs no second cell |
| `replicas.rs` | Pieces passed between siblings; relays that turn to other replicas; a new cell's first writes; 425 | No siblings |
| `regressions.rs` | Retiring replicas and their notices, and the checker's excuse for them; a new replica's short log (730); the sibling half of 547 | No replicas |
| `growth.rs`, with `bench/idle` and `bench/wide` | Idle work among 8 and 50 cells | The number of servers does not grow |
| `keys.rs`, `old_keys.rs`, `rare.rs` | Who may fetch a share's keys: siblings, newcomers, a thief of the root key, an operator who trades shares; keys made apart | No message carries a secret key |
| `liars.rs`, `lateness.rs`, `rare.rs`, `late_heads.rs` | A liar's honest replica; relays of other cells; a lost replica asked server by server; 761 between slices | No other cell |
| The trial's `cells.rs`, the history's lost cell, and the audit's `cells`, `replicas.py`, `keys_of_replicas` and `replica_acknowledgments` | Different losses in each cell | `outages.rs` and the audit's other scenarios have them for 40 servers |
