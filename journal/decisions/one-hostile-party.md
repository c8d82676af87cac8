# What one damaged format, card, server or writer could do

## The problem

A review made within the project, apart from the code, found that `88e7430` stood up to crashes and partitions but not to
one clever party, nor to its own successor's files. Each case became a test that was seen to fail on `88e7430`, with
nothing added but the tests and the simulation's means of wrapping a node. The fixes are in `a8d4ced`. Times are simulated,
in a cell of 10 servers; they show who waits for whom, and are no measure of speed.

| Test (`testing/simulation/src`, unless a crate is named) | On `88e7430` |
| --- | --- |
| `files_that_no_server_can_read_stay_until_somebody_can` | The pieces were deleted |
| `a_folder_…_is_refused_untouched`, three cases | The server started and changed the folder |
| `register`: another format; a flipped bit | Read as empty, so recovery would write over it; nothing kept |
| `client`: another format; a damaged log | Opened; the log's end was cut off and lost |
| `a_sealing_key_of_low_order_counts_as_one_silent_share` | "verification failed" |
| `lanternfold`: a card with a key that no secret key has | Signed |
| `deploy`: a share that passes to another operator | Signed |
| `a_dripping_server_does_not_stall_…` a reader, a newcomer, a neighbour, a librarian | All four still waiting at the test's limit of 2 or 3 s |
| `one_server_can_neither_delay_nor_change_the_news_that_nobody_has_a_manifest` | Still waiting after 2 s |
| `a_server_that_floods_a_peer_is_slowed_down_and_the_others_are_not` | 40,000 pieces served in 1.2 s, the simulated link's limit |
| `a_writer_that_floods_the_librarian_does_not_keep_the_others_out` | Another's write not done after 2 s |

## What we had believed

**"A file that does not match its name is simply missing."** That is true of one server. We had seen that a file which
cannot be *opened* may have met the same trouble on every server, and kept those. We had not seen that the same holds for
one which cannot be *parsed*: the likeliest cause is our own next version, and that reaches all 40 at once. A unit test
even asserted the removal. Redundancy covers independent faults, and the program is the one thing that all servers share.

**"Every byte is checked against a hash, so any source will do."** A hash shows that a reply is true. It does not show that
the reply is as long or as prompt as it could be. We asked a second peer when one was late, but judged each request by itself, so a peer that
replied just before another would have been asked was chosen again for every page of manifests.

**"The tenant's signature makes the roster good."** The tenant signs what 40 operators wrote. And we passed the failure to
seal one query up with `?`, as if it were our own fault and not that share's.

**"Limits on memory are enough among nodes, and a writer is trusted anyway."** Memory limits what is held, not what is
sent. A writer is trusted with the documents, which is no reason to let it lock the others out.

## Choices

None of the alternatives here was built; each lost on an argument, not on a measurement.

**A damaged file is set aside under its own name.** Moving it elsewhere needs a rename in every `Disk`, and an operator who
then repairs the cause must move thousands of files back. Left in place, it is replaced atomically by the checked copy, and
a restart finds it if the cause goes away. One that nothing needs is removed only when the newest snapshot is whole on disk.

**The format is in the heads, under their checksum.** A separate marker would be one more file to lose, and its absence
could not be told from the first format. With the format inside the checksum, a flipped bit fails the check and another
format passes it. Heads can be lost too, so three pieces are sampled: if all begin with the same other format, the server
stops. Reading every piece before the first write would be surer, but would keep a server from its peers for the whole
load, and a piece that slips past the sample is set aside and not lost. The register's line had a checksum already. A
reader's folder has no file that is always there, so it is marked by a file's name.

**Whoever was asked goes to the back of the line.** Punishing short pages would punish honest servers that began from a
checkpoint, and would miss one that sends full pages slowly. Choosing the peer by the wanted hash needs no memory, but a
peer that is slow on purpose can end each page where the next hash leads back to itself. Taking turns needs no judgement of anyone. The
patience for a peer is half a second for each large reply that is sharing our link, so it shortens when only the slow one
is left. When all refuse, the reason given is the commonest: before, the last to speak could say `Fork`, and mark a server
as blocked.

**Keys are checked when the roster is signed, not whenever it is read.** If nodes refused such a roster, one that slipped
through would stop everything, which is the outage that we set out to prevent. A share that cannot be sealed to gets an
empty query, and `status` counts it as out.

**A server over its rate waits, and is not refused.** A refusal would fail an honest repair and cost a flood nothing. Repair
paces itself at 120 MB a second over 24 peers, so 16 MB a second from each, with 5 s of burst, is three times what it
needs. A share's own replicas copy whole shards from each other, and get 512 MB a second.

**A writer gets half the queue, and a full queue is waited for in line.** The limit alone was not enough: a write that is
taken back at once frees its sender's allowance but keeps its place until the next commit.

## What is left

Two writers together can still fill the queue. A node cannot make a flood's refusals free. A server that is already
running does not notice if another version writes into its folder, which the folder's lock prevents.
