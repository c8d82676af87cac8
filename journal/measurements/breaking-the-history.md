# Breaking the history

This is a review made within the project, by someone who wrote none of [cold starts](../decisions/cold-starts.md), [marks](../decisions/provable-history.md), [epochs](../decisions/epochs.md),
the [migration](../decisions/migration.md) or [holds and purges](../decisions/holding-a-snapshot.md). It read the code, and then followed the guides on 40 servers, a relay and a librarian as real processes.
Each story ran once, on two cores of a very busy machine, with builds from `a16ecf56` on. So the times are rough.

## What broke

The first three were found by reading and then reproduced. The fourth was met by running.

| Story | What happened | Cause | Fix |
| --- | --- | --- | --- |
| Servers and register come back from copies, and the librarian runs on | A new device got the replaced version with exit code 0, while the librarian said that the register was behind | It handed out the register's value unchecked. Servers used to ask librarians for their heads, and that had been deleted | A register that is behind what the librarian has signed counts as empty |
| Six servers are paused and miss a write. The rest come back from copies, and the register is lost | `recover-register` succeeded with no declared loss, and the replaced version was served | Five running servers passed for proof. That allows for liars, but not for those that missed the write | It takes eleven |
| A loss is declared. The newer disks turn up and are put back, and the tenant declares a loss again | No node took that roster, or the next. With the good disks back, writes stayed stopped | It endorsed a snapshot that the first epoch had given up, and later rosters inherit the endorsement | The command refuses before it signs, and `tenant publish` finishes once the right disks are back |
| A read while all servers wait for a librarian | It was refused after about two minutes, where 5 s are promised | The reader asked 40 servers again every 100 ms, and their refusals counted as progress | [No bytes count before a pin](../decisions/retries-without-a-deadline.md) |

The tests of cold starts had checked that such a read is refused, but not when. Each of the first three has a test now, and the first two stories were run again on real processes after their fixes.

## What held

- **A declared loss with six servers down.** A new device read on. One that had seen more exited with 5 until `accept-loss`. An empty server and three with the lost history became ready.
- **Servers and register restored together.** A device that had seen more was refused a read, an export and `accept-loss` until the tenant had declared the loss.
- **A migration from `4d0bcc67`** whose librarian was killed under three writers. All 15 of their acknowledged writes were listed, old devices read on, and a revoked key stayed out. Two runs made the same genesis and roster.
  Six servers switched late. Run as root, `migrate node` left the new files to the folder's owner.
- **A purge with six servers down,** started together with an import of 300 documents. No uncompressed file of a running node had the title, nor did the next export. An empty server, new devices and a blackout all worked afterwards.
- **An export** that was paused while 200 documents were replaced and 19 servers restarted ended as exactly the later snapshot. Under a limit on the size of files it failed, and wrote no index.
- **Seven older scripts** of stale answers and wrong details passed. Three of them ran out of time until the stall was fixed. The one with two cells was not run.

## What is left

- The tenant's `genesis` has the titles of all that was migrated. No purge reaches it, and the guide's last step does not delete it.
- `migrate node`, as root, leaves `before-migration` and the roster in it to root. Whoever goes back by the guide must give that roster to the node's user.
- If one of several librarians was restarted, its reading of a restored register still releases the servers, whatever the others know. This was only read.

Not tried: etcd, several librarians, slices and replicas, copies from retired or forked cells, a disk that is really full, stolen keys, and the page.
Reading the marks, the admission of heads and the retrieval showed nothing that depends on the name or on decoding. The verifier of proofs was not read, and no traffic was recorded.
