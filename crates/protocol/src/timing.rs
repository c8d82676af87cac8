//! The time limits that must agree with one another across the roles, and the relations between them.
//!
//! Each relation is checked when this crate is compiled, so a limit cannot be changed without those that rest on it.
//! A pause or a limit that concerns one module alone stays in that module.
//! The reader in `web/reader` has its own copies of the limits for readers and writers, which must be kept equal.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// `fit!(A + B, within C)` fails to compile unless those times, one after another, take no longer than `C`.
macro_rules! fit {
    ($first:ident $(+ $more:ident)*, within $limit:ident) => {
        const _: () = assert!($first.as_nanos() $(+ $more.as_nanos())* <= $limit.as_nanos());
    };
}

// What the library promises.

/// A retrieval or a write that cannot be carried out is refused within this time.
pub const REFUSAL_DUE: Duration = ms(5000);
/// A retrieval that fails because too few servers are up is refused within this time.
pub const OUTAGE_REFUSAL_DUE: Duration = ms(2000);

// Connections.

/// A node that owes a reply shows a sign of life this often.
pub const BEAT: Duration = ms(100);
/// A connection that owes a reply and is silent for this long is given up.
pub const LINK_PATIENCE: Duration = ms(2000);
/// TCP sends a lost SYN again after this long, and then ever more rarely.
const SYN_RETRY: Duration = ms(1000);
/// A connection that has not opened by now is started over, which finds a healed network sooner than waiting would.
pub const CONNECT_LIMIT: Duration = ms(1500);
/// A link that was lost long ago gets this long to show that its node is back, before an outage is declared.
pub const SECOND_CHANCE: Duration = ms(1400);
/// How long a request may take to arrive at a node: a whole document's worth at 5 KB a second.
pub const BODY_LIMIT: Duration = ms(60_000);
/// How long a reply, or one batch of frames, may take to leave a node.
pub const SEND_LIMIT: Duration = ms(30_000);
/// How long calls under way may take to finish when a node stops.
pub const DRAIN_LIMIT: Duration = ms(4000);

// One lost SYN fails neither a connection nor a node's second chance.
fit!(SYN_RETRY + BEAT, within CONNECT_LIMIT);
fit!(SYN_RETRY + BEAT, within SECOND_CHANCE);
fit!(CONNECT_LIMIT, within LINK_PATIENCE);

// A retrieval, at the reader.

/// A reader gives up on a retrieval after this long, unless its options say otherwise.
pub const READER_DEADLINE: Duration = ms(4400);
/// The longest that a reader without a relay waits for spare answers, once it has enough to decode.
pub const SPARES_LIMIT: Duration = ms(400);
/// A relay that owes a reply and sends nothing at all for this long is taken to be in trouble.
pub const RELAY_SILENCE: Duration = ms(800);
/// An attempt that has pinned is late after this long. A second one doubles the scans, so it must stay rare.
pub const ATTEMPT_LATE: Duration = ms(1500);
/// After catching up for longer than this, a reader pins again.
pub const LONG_CATCH_UP: Duration = ms(4000);
/// How long a reader takes to check a relay's word that too few servers are up.
pub const OUTAGE_CHECK_LIMIT: Duration = ms(400);
/// A relay's status may be this old, and so speak of an outage that ended before the retrieval began.
pub const AGE_OF_A_STATUS: Duration = ms(1200);

fit!(READER_DEADLINE + SPARES_LIMIT, within REFUSAL_DUE);
// A live relay is never taken for a silent one, and a silent one is left before its connection is.
fit!(BEAT + BEAT, within RELAY_SILENCE);
fit!(RELAY_SILENCE, within LINK_PATIENCE);
// The relay finds the outage, and then the reader checks it.
fit!(SECOND_CHANCE + OUTAGE_CHECK_LIMIT, within OUTAGE_REFUSAL_DUE);
// By then the other relays' statuses are newer than the retrieval, so they can confirm it.
fit!(AGE_OF_A_STATUS, within SECOND_CHANCE);

// Following. Only speed rests on these, except for the lifetime of a pin.

/// An open reader asks its relay for news this often.
pub const NEWS_PAUSE: Duration = ms(500);
/// A relay that has such readers asks a server for its head this often.
pub const RELAY_NEWS_PAUSE: Duration = ms(100);
/// What the messages of a piece of news and of a pin are expected to take, on their way between servers and a reader.
const NEWS_IN_TRANSIT: Duration = ms(400);
/// How long a write waits before it is acknowledged, unless the tenant chooses otherwise.
pub const USUAL_SETTLING: Duration = ms(1000);
/// The most that a tenant may choose.
pub const LONGEST_SETTLING: Duration = ms(5000);
/// A reader sends a query beside its pin only this long after an earlier pin. So this is how long a relay can keep it
/// from hearing of a roster that replaces stolen keys.
pub const PIN_LIFETIME: Duration = ms(300_000);
/// A relay drops prepared queries that their reader has not asked after for this long.
pub const PARKING_LIFETIME: Duration = ms(20_000);

// A reader that follows has heard of a write by the time it is settled.
fit!(RELAY_NEWS_PAUSE + NEWS_PAUSE + NEWS_IN_TRANSIT, within USUAL_SETTLING);
fit!(LONGEST_SETTLING + PUBLISH_LIMIT, within WRITER_PATIENCE_IN_DOUBT);

// Sealing keys.

/// A share offers a new key this often, and erases each within twice this time of its making.
pub const KEY_PERIOD: Duration = ms(3_600_000);
/// A reader makes its prepared queries anew after this long.
pub const PREPARED_LIFETIME: Duration = ms(3_000_000);

// A key that was still offered at a reader's last pin outlasts the queries that it then seals to it.
fit!(PIN_LIFETIME + PREPARED_LIFETIME + PARKING_LIFETIME, within KEY_PERIOD);

// A retrieval, at a relay.

/// A queue, at a relay or at a server, holds no more than can be done in this time. A burst of twice the capacity for 2 s
/// takes less.
pub const QUEUE_WAIT: Duration = ms(3200);
/// Under overload a relay lets in so many retrievals that each spends about this long with the servers.
pub const RELAY_ROUND: Duration = ms(750);
/// A relay gives a retrieval no longer than this, however much time its reader says is left.
pub const RELAY_RETRIEVAL_LIMIT: Duration = ms(5000);
/// How long a relay takes at most to fetch manifests for a reader.
pub const RELAY_MANIFEST_LIMIT: Duration = ms(2500);
/// A relay asks its servers for their status this often, and gives them as long to reply.
pub const RELAY_WATCH_PAUSE: Duration = ms(500);
/// A node that takes longer to give its status is shown as down.
pub const SURVEY_LIMIT: Duration = ms(1200);

// A retrieval at the end of a full queue has a round to spare.
fit!(QUEUE_WAIT + RELAY_ROUND, within READER_DEADLINE);
// A relay never gives up before its reader does.
fit!(READER_DEADLINE, within RELAY_RETRIEVAL_LIMIT);
// A relay that cannot fetch manifests leaves the reader time for another.
fit!(RELAY_MANIFEST_LIMIT + ATTEMPT_LATE, within READER_DEADLINE);
// A status is one round old when it is set, and stays for the next round.
fit!(RELAY_WATCH_PAUSE + RELAY_WATCH_PAUSE, within AGE_OF_A_STATUS);
fit!(SURVEY_LIMIT, within READER_DEADLINE);

// A retrieval, at a server.

/// On a slow machine the batch is kept small enough for a turn of the scan to take about this long.
pub const SERVER_ROUND: Duration = ms(1200);
/// The longest that a request waits for a server to catch up with the snapshot that it names.
pub const SERVER_CATCH_UP_WAIT: Duration = ms(3000);
/// How long a server keeps an answer's other sums, in case the relay asks for them.
pub const SUMS_LIFETIME: Duration = ms(4000);
/// How long a server keeps a snapshot after the next has come.
pub const RETENTION: Duration = ms(8000);

fit!(QUEUE_WAIT + SERVER_ROUND, within READER_DEADLINE);
fit!(SERVER_CATCH_UP_WAIT, within READER_DEADLINE);
// The first server to answer still has its sums when the last one does.
fit!(QUEUE_WAIT, within SUMS_LIFETIME);
// A server that stops answers the queries that it has let in.
fit!(QUEUE_WAIT, within DRAIN_LIMIT);
// A pinned snapshot outlasts a retrieval of one slot, and leaves as long for the queries as catching up may take.
fit!(READER_DEADLINE + SPARES_LIMIT, within RETENTION);
fit!(LONG_CATCH_UP + LONG_CATCH_UP, within RETENTION);

// A write, at the writer.

/// A writer begins no new try after this long, unless an earlier one may have been applied.
pub const WRITER_PATIENCE: Duration = ms(2000);
/// How long a writer waits for a librarian's status. Once one has turned the write down, this counts from its start.
pub const WRITER_SHORT_PATIENCE: Duration = ms(1500);
/// How long a writer goes on trying to find out whether a write was applied, or to find the librarian that commits.
pub const WRITER_PATIENCE_IN_DOUBT: Duration = ms(12_000);
/// How long a writer waits for a librarian that shows signs of life but does not finish.
pub const WRITER_CALL_LIMIT: Duration = ms(60_000);
/// By this time from its start, a writer has stopped looking for a librarian that hears from the servers.
pub const WRITER_SEARCH_DEADLINE: Duration = ms(4500);

fit!(WRITER_SEARCH_DEADLINE, within REFUSAL_DUE);
// The last librarian that is tried may wait for the register before it refuses.
fit!(WRITER_SHORT_PATIENCE + REGISTER_LIMIT, within REFUSAL_DUE);
fit!(WRITER_PATIENCE + REGISTER_LIMIT, within REFUSAL_DUE);
// When a librarian falls silent in mid-commit, the next has time to settle the write and publish it.
fit!(LINK_PATIENCE + REGISTER_LIMIT + PUBLISH_LIMIT, within WRITER_PATIENCE_IN_DOUBT);

// A write, at a librarian and the servers.

/// How long a librarian waits for the register.
pub const REGISTER_LIMIT: Duration = ms(3000);
/// A librarian that has waited this long for the register no longer says that it is ready.
pub const REGISTER_LATE: Duration = ms(1500);
/// How long an operation on etcd is retried. That is enough for an election at etcd's default timing, which begins
/// within two seconds of a leader's death.
pub const ETCD_LIMIT: Duration = ms(2900);
/// After staging has failed, how long a librarian takes to look whether another has committed meanwhile.
pub const REGISTER_RECHECK_LIMIT: Duration = ms(1000);
/// How long a librarian waits for the servers that a quorum still needs, once half have replied.
pub const COMMIT_STRAGGLER_LIMIT: Duration = ms(3500);
/// How long a librarian waits for a server that shows signs of life but does not finish staging.
pub const STAGING_CALL_LIMIT: Duration = ms(20_000);
/// The longest that a server waits for a piece that it copies from another replica of its share.
pub const STAGING_COPY_LIMIT: Duration = ms(6000);
/// How long a librarian waits for a server to store and apply a head.
pub const PUBLISH_LIMIT: Duration = ms(3500);
/// A librarian asks one cell's servers for their status this often, and when writers are about, all of them.
pub const LIBRARIAN_WATCH_PAUSE: Duration = ms(1000);

// Staging fails, for servers that are gone or that stall, and the writers are still refused in time.
fit!(LINK_PATIENCE + REGISTER_RECHECK_LIMIT, within REFUSAL_DUE);
fit!(COMMIT_STRAGGLER_LIMIT + REGISTER_RECHECK_LIMIT, within REFUSAL_DUE);
// A writer may meet two silent librarians, and the third then refuses for an outage that it already knows of.
fit!(WRITER_SHORT_PATIENCE + WRITER_SHORT_PATIENCE + SECOND_CHANCE + BEAT, within REFUSAL_DUE);
// Whoever is waited for gives up first, so that its own reason is the one that is reported.
fit!(ETCD_LIMIT, within REGISTER_LIMIT);
fit!(SERVER_CATCH_UP_WAIT, within PUBLISH_LIMIT);
fit!(STAGING_COPY_LIMIT, within STAGING_CALL_LIMIT);
fit!(STAGING_CALL_LIMIT + REGISTER_LIMIT + PUBLISH_LIMIT, within WRITER_CALL_LIMIT);
// When one librarian gives up on the servers, another's news of them is at least as fresh.
fit!(LIBRARIAN_WATCH_PAUSE, within LINK_PATIENCE);
// When one gives up on the register, the others, who look as often, have found it late.
fit!(LIBRARIAN_WATCH_PAUSE + REGISTER_LATE, within ETCD_LIMIT);
