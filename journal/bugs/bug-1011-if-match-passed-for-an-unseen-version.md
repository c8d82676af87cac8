# Bug 1011: `If-Match` overwrote a version that its sender never saw

**Fixed.** Found by reviews of the clients, made within the project, on real processes. A version was named by a snapshot's number alone, and that failed in four ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two PUTs of one name got the same ETag, and the loser's next PUT passed | Both lay in one commit | A commit takes one write of a name and its text, even one that changes nothing |
| A deleted PDF's text came back | The log has no entry for a text that goes with its PDF | A free `NAME.txt` counts as written if a write since has displaced a `NAME` that may have been long |
| An ETag from before a declared loss overwrote later work | Numbers are used again | `Seen` also names the history: a hash of the library's key and its epochs. The ETag has both |
| A number beyond the newest snapshot passed in Node | Only the API checked that | The librarian checks it |

Rust and Node programs name a version by its number, and must keep working. So the client notes in which history it met each number (`network/sightings.rs`), and a device that accepts a loss
stores how far it had seen. A number that may be a lost one is refused.

**Tests.** Two in `testing/simulation/src/conditions.rs`, and `a_write_that_was_decided_on_a_lost_snapshot_is_refused_once_its_number_has_come_again`.

**Cost.** Writes of one name take a commit each. An ETag from before this change, a loss or a new root key gives 412 once. Where no versions are kept, a conditional put of a new `NAME.txt` is refused if `NAME` was replaced since.

**Limit.** A bare number cannot be placed if it is carried across a loss to another device, or to a new process that has met the same number since. The ETag and Rust's `having_seen_exactly` have no such limit.
No fix is possible while a version is a number. A program that saw the lost snapshot 9 and one that saw the new snapshot 9 make the same call on the same device. The second must pass, as the documents of `28db192e` promise, and so the first does.
Nor can just the numbers that were used twice be refused: after a restore nobody knows how far the lost ones went. `known_bug_1011_…` shows the limit.

**Rejected.** Numbers that jump after a loss: the tree over the history needs them in a row. The epoch in a number's high bits: the command and the packages would show different numbers for one snapshot.
