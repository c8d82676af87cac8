# Checking workers and rows

A review made within the project, apart from the code. It ran the [audit](../../testing/audit/README.md) for the first time since `4d0bcc67`, and read the changes to tests since `e5c198a7`.

## The recorder

| Commit | Seed | Librarians | Reads | Writes | Faults | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `6ba3c7f9` | 834037 | 3 | 3,421 | 543 | 274 | 28 writes failed, and 3 outages were reported, with two librarians down. All else was kept. |
| `8cf588a3` | 284512 | 3 | 10,189 | 1,604 | 578 | The same, for 20 writes and 3 reports. It ran for 420 s, and met 20 kinds of episode. |

The programs were optimised builds for development, on 4 cores, which were starved in the first run. From `8cf588a3` to `8118f911` the product changed only by moving one type to a file of its own.
Neither run had workers, which the recorder cannot start, or the page, or fewer than three librarians.

**With three librarians, P35 is broken.** It says that writes complete while one librarian is up, and now [two must sign](../../docs/librarians.md).
That is the price of surviving a stolen key, and it is documented. But the list is frozen, and counts a weakened promise as a broken one.
The first edit to the checker excused these cases, and was withdrawn for that reason. They now count under a check of their own, `writes-complete-alone`, so that they hide no other failed write.
No limit, seed or episode was changed, and the same record was judged again. The checker still noticed 25 of 25 falsified records.

The audit had fallen behind the formats: the manifest's fields, and the numbers of two requests. It counts a write's pieces on the disks only for short documents.

## Two loose ends in the first promise

Both ran at `6ba3c7f9`, on starved cores.

- **`coalition_patterns` flipped no bit in a reply under 10,000 bytes.** It now flips one in every reply to a query, and claims that it did. With slots of 4 KB, all 24 spoiled reads failed for each of 7 kinds of reader, and 986 visits showed no difference by target.
  That run did not reach its end. With 7 servers down the page said "This device is offline", since the scenario's network has only loopback, and the driver waited for other words until time ran out.
  The driver now tells the page that it is online. A person who uses a library on their own machine, with no network, would be misled in the same way.
  At `8cf588a3` the scenario then ran to its end and kept every claim, in 1,008 visits.
- **`wire_of_several` once differed by target** (p = 0.000005), in direct reads that were cut short. Each visit now keeps its calls, times, exit code and message. Three runs (270 visits) showed nothing, but none of their visits was cut short.
  So a new scenario, `wire_cut_short`, does that on purpose. In two runs 279 of 360 visits were refused, and the least p of 8 numbers was 0.27. Over all 29 comparisons it was 0.04, as chance would have it.
  The difference has not come back and **has no known cause**. Runs of this size would miss a small or rare one.

The other scenarios of `testing/audit/run` were not run.

## Tests that were replaced, loosened or deleted

These verdicts come from reading. No fault was planted to try them. Of 1,667 tests, 141 had lost their names by `6ba3c7f9`.
Unit tests of encodings, algebra and packing, and the deleted tests of `tenant publish`, `replicas.rs` and `growth.rs`, were judged by their names alone.

One fault was found. Deleting cells renumbered the requests, and the browser tests' proxy no longer knew news, prepared queries or certificates. It is mended. The review missed such numbers and bytes in three more browser tests, which are mended too. No change was seen to hide a fault of the product.

Four gaps were closed on the review's word, in `aadd34c1`. No test was left to show that a replaced server refuses to attest. Two of bug 10's stories would have passed if the thief had never got the write.
Nothing tried who may call `Witness`, or showed the checker that one librarian of three excuses nothing.

### Weaker

| Test | What it no longer shows | What is left |
| --- | --- | --- |
| `following.test.ts`, `text.test.js` | They ignore `Certify` altogether, also after a failed verification. | The wiretap's test of certificates, for a reader that does not follow |
| `following.test.js`, and the simulation's one round trip | `Certify` may come or not. The first forbids only a repeat. | The same |
| The two availability checkers | With three librarians, two that are down excuse a failed write. That follows the design, and is no wider. | `one_librarian_of_three_that_is_down_…` |
| `a_lost_replica_excuses_no_refusal_…`, deleted | It tested the checker's excuse for an outgoing roster, which remains. | Nothing |
| `growth.rs`, deleted | How many calls an idle or starting node makes. It compared numbers of cells. | Its two stories of refusals, in `rare.rs` |
| Bug 10's stories | They have three librarians, so nothing shows the bug that remains with fewer. | The guide's warning |
| Bug 705's expected failure, deleted | A direct reader that outlives all 40 servers is still refused. The guide says so. | The export's half |
| `servers_that_were_added_after_the_backup_…` | It now needs `--abandon-writes`, since the servers are replaced and not added. | The same assertion |
| Seating | Two stripes may be free, where it was one for each width. The bounds assume a seat for each document, so sharing gives them slack. | The tests of density |
| `servers_are_sent_the_new_documents_columns_…` | Its bounds rose from 250 to 360 KB, and from 750 to 800. | The stripe has 9 MB, so sending it whole still fails. |
| The wiretap's search for reused randomness | It compares only a query's first 64 bytes. | `reparked-set`, and whole aims |

### As strict, or stricter

| Test | Why |
| --- | --- |
| `openings.js` | `Certify` is moved to the front, and still compared. |
| `unspread-head.test.ts` | It counts certificates where it counted pins. Its title says "only with", which it does not try. `a_relay_that_drops_repeats_or_reuses_votes_…` does. |
| Bug 661's story | The device is now refused the head, which is the fix. The story withholds 15 votes for that. `certificates.rs` has the case in which they come. |
| `erasing.rs` | `GetVote` stands in for `OfferHead`, with the same assertions. |
| `account.test.js` | Signing out now waits for uploads by design. Both ways out are tested, and the screen is still cleared first. |
| `research.test.js` | A citation now needs its court to be linked, so the fixture has one. The assertions are the same. |
| `no_slip_in_exporting_…` | It stops 4 of 9 servers in place of 6, but no longer has a whole replica to export from. |
| `copies_from_before_a_roster_mislead_…` | The refusal is asserted as before. Only the healing from another replica went. |
| `a_retired_server_takes_no_later_snapshot_…` | Two servers in place of a cell. The librarian is stopped, and the rule is about peers. |
| `old_keys.rs` | Stricter: no query may be sealed to any leaked key, where five had to open. |
| The table in `gather/answers/plan.rs` | It states a policy, exactly, and the policy changed. Three rows expect other plans. One row's input went from 450 to 400 ms, so the old case is no longer stated. |
| The stories of a moving outage | Two empty 7 disks in place of 6, since 6 now cause no outage. The limits are the same. |
| `on_a_slow_line_one_set_is_sent_…` | The line's time goes by queries, and not by bytes. The read must still outlast the deadline, and complete. |
| `the_pause_that_hides_opening_grows_…` | The masks now come off before the pause. The story keeps the pause's length, and `known_answers.rs` asserts that their time puts it off, though not by how much. `unmask` reads no name or slot. |
| The upgrade's extra documents, and the planted wrong snapshot | Both restore what shared seats took from the setting. No assertion changed. |
| The wiretap's opening of queries | It passes over only those that are sealed to no key. They are still counted and measured. |
| `revoked-after-rollback.test.ts` | At `e5c198a7` it let a revocation pass for a loss, which was weaker. Now it demands the tenant's word, as does `going_back.rs`. |
| The upgrade test's librarian | It is upgraded to release the servers, and then put back, so the same refusals are asserted. |
| The simulated thief's librarian | Stricter: it lets the thief's servers serve. |
| The checkers of histories | Stricter: replicas no longer excuse anything. |
| The simulation's tenant | It runs the real commands in place of a copy. |
| The planted edits | All are kept, and three are new. |

### Open: a test that can fail by a race

`a_relay_that_withholds_a_newer_roster_…` failed once in a whole run, and is unchanged. By reading, it is no leak: a pin never goes on under a roster that five servers call old.
But the reader may get the new roster from a server, and its attempt at that relay then starts afresh and sends a query, which the test forbids. This was not reproduced.
A test as strict would require the relay to see `Pin` and then `GetRoster`, and never `Retrieve` straight after `GetRoster`.

### Rightly gone

With cells went the tests of adding, retiring and healing from a replica, of slices, of notices, and of pieces and keys that siblings passed on. Three tests of `old_keys.rs` stole keys by a request that no longer exists.

## What a reader sends, and what watches it

The wiretap compares the kind, size and order of every call, so it sees whatever its visits happen to cause. This table is about tests that cause a request on purpose.

| Request | Wiretap test | Planted leak |
| --- | --- | --- |
| `Ask`, `Retrieve`: plain, of one axis, and for a search; `Park` | Yes | Yes |
| `Pin`, `Attest`, `GetOffer`, `Prepare` | Yes | Only of the time until the query |
| `Certify`, `GetAncestry` | Through a relay, for a reader that does not follow | Yes |
| `GetSums` | Yes | Only a server's (`one-mask`) |
| `GetVote`, and `GetAncestry` without a relay | **No**: nothing asks whether they show how the last read ended | **No** |
| `GetNews` | In the browser's tests: its words while a person searches, and its pace while the page is held up. The comparisons of documents there leave it out. | **No** |
| `GetCatchUp`, `GetManifests`, `GetOutline`, `GetBlob` | Not for themselves | **No** |
| `GetRoster`, `GetStatus`, `GetSurvey` | **No** | **No** |

## Wide rows, which are not yet on main

- **Weaker:** the simulation's last look at the disks excused every wide row that was ever committed, for the sake of leases. So no seed would notice a purged long document that stays.
- **As strict:** `a_relay_that_poses_as_a_slow_line_cannot_use_up_a_long_retrieval` drips at the same total rate, at each of three stages. Its guard is 3 s in place of 5 for the stub alone. The test of stubs that are given up has more documents, to span commits.
  The counts of 1 + 16 retrievals, one retrieval against the rate, a writer's larger frame, and storing before the tenant allows fetching each follow the design.
- **Rightly gone:** four tests of long documents whose parts chained stripes together.
- Ranges have wiretap tests, but none with servers that are down, late or lying. Their planted leaks run only through a relay.
- The audit will need `Entry`'s new field in `read_manifest`, and a larger file in the scenario `commands`.
