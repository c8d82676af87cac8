//! The time limits that must agree with one another across the roles, and the relations between them.
//!
//! Each relation is checked when this crate is compiled, so a limit cannot be changed without those that rest on it.
//! A pause or a limit that concerns one module alone stays in that module. `scripts/limits` keeps their number down, and
//! copies those that the reader in `web/reader` needs.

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

/// With too few servers up, a write is refused within this time, and so is a retrieval that has an honest route.
pub const REFUSAL_DUE: Duration = ms(5000);
/// Such a retrieval is refused within this time if all its routes are honest and near.
pub const OUTAGE_REFUSAL_DUE: Duration = ms(2000);

/// Bytes a second. On such a line an operation still completes.
pub const SLOWEST_LINE: u64 = 16 << 10;

/// How long a line needs for so many bytes.
pub fn time_for(bytes: u64, bytes_a_second: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_a_second as f64)
}

// How long a call takes if all is well. Whoever has waited longer asks another node too, or does without.

/// A small call to one of the quickest nodes.
pub const QUICK_CALL: Duration = ms(25);
/// A small call to a node that may be far away.
pub const USUAL_CALL: Duration = ms(200);
/// A call that brings up to a megabyte.
pub const LARGE_CALL: Duration = ms(500);

// Pauses.

/// Between looks at something that cannot wake its watcher, such as a link's health.
pub const POLL_PAUSE: Duration = ms(25);
/// Before trying again after a connection was refused or reset.
pub const REDIAL_PAUSE: Duration = ms(50);
/// Before trying again after any other failure that may pass.
pub const RETRY_PAUSE: Duration = ms(100);
/// Between rounds of the work that nobody waits for.
pub const CHORE_PAUSE: Duration = ms(1000);
/// Whoever watches other nodes asks for their status this often. So a status counts for as long, and a changed one shows.
pub const WATCH_PAUSE: Duration = ms(1000);

// Connections.

/// A node that owes a reply shows a sign of life this often.
pub const BEAT: Duration = ms(100);
/// A connection that owes a reply and is silent for this long is given up.
pub const LINK_PATIENCE: Duration = ms(2000);
/// TCP sends a lost SYN again after this long, and then ever more rarely.
const SYN_RETRY: Duration = ms(1000);
/// How long a connection may take to open. It is then started over, which finds a healed network sooner than waiting would.
/// A node that was lost long ago gets as long to show that it is back, before an outage is declared.
pub const CONNECT_LIMIT: Duration = ms(1400);
/// How long a node attends to someone whom it has not admitted.
pub const STRANGER_LIMIT: Duration = ms(5000);
/// How long a request of one slot may take to arrive at a node, at 5 KB a second.
const BODY_LIMIT: Duration = ms(60_000);
/// How long one batch of frames may take to leave, and how far a reply may fall behind the slowest line.
pub const SEND_LIMIT: Duration = ms(30_000);
/// How long a program waits for its connections to close. An address lookup that hangs is not worth waiting out.
pub const CLOSING_LIMIT: Duration = ms(500);

/// How long a request of so many bytes may take to arrive. Several may share the slowest line.
pub fn body_limit(bytes: usize) -> Duration {
    BODY_LIMIT.max(time_for(bytes as u64, SLOWEST_LINE / 3))
}

// One lost SYN does not fail a connection.
fit!(SYN_RETRY + BEAT, within CONNECT_LIMIT);
fit!(CONNECT_LIMIT, within LINK_PATIENCE);

/// How long an operator's or a tenant's command waits for a node to reply, or to be ready.
pub const NODE_PATIENCE: Duration = ms(5000);

// A retrieval, at the reader.

/// A reader gives up after this long without the bytes that are due, unless its options say otherwise. That leaves each of
/// five relays and the servers a turn.
pub const READ_PATIENCE: Duration = ms(20_000);
/// No node works on a call for a query for longer, or keeps its sums. The reader then tries another route, with fresh queries.
/// Only a range of a long class goes on, if it is sent again.
/// A writer has by then stopped looking for a librarian that hears from the servers.
pub const QUERY_LIFETIME: Duration = ms(4400);
/// A relay that owes a reply and sends nothing at all for this long is taken to be in trouble.
pub const RELAY_SILENCE: Duration = ms(800);
/// An attempt that has pinned is late after this long. A second one doubles the scans, so it must stay rare.
pub const ATTEMPT_LATE: Duration = ms(1500);
/// After catching up for longer than this, a reader pins again.
pub const LONG_CATCH_UP: Duration = ms(4000);
/// How long near nodes take to confirm a relay's word that too few servers are up.
pub const OUTAGE_CHECK_LIMIT: Duration = ms(400);
/// Word of an outage ends a retrieval after this long, unless some route has shown that enough servers are there.
pub const ROLL_CALL_LIMIT: Duration = ms(2500);

fit!(QUERY_LIFETIME, within REFUSAL_DUE);
// A live relay is never taken for a silent one, and a silent one is left before its connection is.
fit!(BEAT + BEAT, within RELAY_SILENCE);
fit!(RELAY_SILENCE, within LINK_PATIENCE);
// The relay finds the outage, and then the reader checks it.
fit!(CONNECT_LIMIT + OUTAGE_CHECK_LIMIT, within OUTAGE_REFUSAL_DUE);
// If that relay keeps the outage to itself, the reader then asks the others.
fit!(OUTAGE_REFUSAL_DUE + USUAL_CALL + ROLL_CALL_LIMIT, within REFUSAL_DUE);
// Two relays hold an attempt at a time, until no honest one would. The last of five is late before the servers are asked.
fit!(REFUSAL_DUE + REFUSAL_DUE + ATTEMPT_LATE + QUERY_LIFETIME, within READ_PATIENCE);

// Following. Only speed rests on these, except for the lifetime of a pin.

/// An open reader asks its relay for news this often.
pub const NEWS_PAUSE: Duration = ms(500);
/// A relay that has such readers asks a server for its head this often.
pub const RELAY_NEWS_PAUSE: Duration = ms(100);
/// How long a write waits before it is acknowledged, unless the tenant chooses otherwise.
pub const USUAL_SETTLING: Duration = ms(1000);
/// The most that a tenant may choose.
pub const LONGEST_SETTLING: Duration = ms(5000);
/// A reader sends a query beside its pin only this long after an earlier pin. So this is how long a relay can keep it
/// from hearing of a roster that replaces stolen keys.
pub const PIN_LIFETIME: Duration = ms(300_000);
/// A client that has asked the servers for the roster does not ask again for this long. So after a revocation a writer may
/// believe the librarian for as long.
pub const ROSTER_LIFETIME: Duration = ms(10_000);
/// A relay drops prepared queries that their reader has not asked after for this long.
pub const PARKING_LIFETIME: Duration = ms(20_000);

// A reader that follows has heard of a write by the time it is settled.
fit!(RELAY_NEWS_PAUSE + USUAL_CALL + NEWS_PAUSE + USUAL_CALL, within USUAL_SETTLING);
fit!(LONGEST_SETTLING + STRAGGLER_LIMIT, within WRITER_PATIENCE_IN_DOUBT);

// Sealing keys.

/// A server offers a new key this often, and erases each within twice this time of its making.
pub const KEY_PERIOD: Duration = ms(3_600_000);

// A reader makes its prepared queries anew two pins' lifetimes before a period is over. The second is for their parking.
fit!(PARKING_LIFETIME, within PIN_LIFETIME);

// A retrieval, at a relay.

/// A query waits for a scan for no longer. A burst of twice the capacity for 2 s takes less. A queue that stands goes on
/// doing so for this long after it last shed anything.
pub const QUEUE_WAIT: Duration = ms(3000);
/// At a relay, the end of a burst may wait for this long.
pub const RELAY_WAIT: Duration = ms(3300);
/// Under overload a relay lets in so many retrievals that each spends about this long with the servers.
pub const RELAY_ROUND: Duration = ms(750);
/// A relay asks its servers for their status this often, and gives them as long to reply.
pub const RELAY_WATCH_PAUSE: Duration = ms(500);
/// A node that takes longer to give its status is shown as down.
pub const SURVEY_LIMIT: Duration = ms(1200);

// A retrieval at the end of a full queue has a round to spare.
fit!(QUEUE_WAIT, within RELAY_WAIT);
fit!(RELAY_WAIT + RELAY_ROUND + USUAL_CALL, within QUERY_LIFETIME);
// When a relay declares an outage, the others' statuses are newer than the retrieval, so they can confirm it. A status is
// one round old when it is set, and stays for the next round.
fit!(RELAY_WATCH_PAUSE + RELAY_WATCH_PAUSE + USUAL_CALL, within CONNECT_LIMIT);
fit!(SURVEY_LIMIT, within QUERY_LIFETIME);

// A retrieval, at a server.

/// On a slow machine the batch is kept small enough for a turn of the scan to take about this long.
pub const SERVER_ROUND: Duration = ms(1200);
/// The longest that a request waits for a node to learn what it needs, such as the snapshot that it names.
pub const CATCH_UP_WAIT: Duration = ms(3000);
/// How long a server keeps a snapshot after the next has come.
pub const RETENTION: Duration = ms(8000);
/// A server keeps the pieces of a snapshot that an export reads for this long after it was last asked to.
pub const HOLD_LIFETIME: Duration = ms(600_000);

/// How long a server goes on answering from a wide row of so many ranges that a commit has dropped, for the retrievals that
/// were under way. Those go from the first range to the last, and have time to change their route a few times.
pub const fn lease(ranges: usize) -> Duration {
    QUERY_LIFETIME.saturating_mul(ranges as u32).saturating_add(READ_PATIENCE)
}

fit!(QUEUE_WAIT + SERVER_ROUND, within QUERY_LIFETIME);
fit!(CATCH_UP_WAIT, within QUERY_LIFETIME);
// A pinned snapshot outlasts a retrieval of one slot, and leaves as long for the queries as catching up may take.
fit!(QUERY_LIFETIME + ATTEMPT_LATE, within RETENTION);
fit!(LONG_CATCH_UP + LONG_CATCH_UP, within RETENTION);

// A write, at the writer.

/// A writer begins no new try after this long, unless an earlier one may have been applied.
pub const WRITER_PATIENCE: Duration = ms(2000);
/// How long a writer waits for a librarian's status. Once one has turned the write down, this counts from its start.
pub const WRITER_SHORT_PATIENCE: Duration = ms(1500);
/// How long a writer goes on trying to find out whether a write was applied, or to find the librarian that commits.
pub const WRITER_PATIENCE_IN_DOUBT: Duration = ms(12_000);
/// How long a writer waits for a librarian that shows signs of life but does not finish. The upload has its own time besides.
/// No librarian countersigns a write for longer than this after it gave the stamp in its warrant.
pub const WRITER_CALL_LIMIT: Duration = ms(120_000);

// The last librarian that is tried may wait for the register before it refuses.
fit!(WRITER_SHORT_PATIENCE + REGISTER_LIMIT, within REFUSAL_DUE);
fit!(WRITER_PATIENCE + REGISTER_LIMIT, within REFUSAL_DUE);
// When a librarian falls silent in mid-commit, the next has time to settle the write and publish it.
fit!(LINK_PATIENCE + REGISTER_LIMIT + STRAGGLER_LIMIT, within WRITER_PATIENCE_IN_DOUBT);

// A write, at a librarian and the servers.

/// How long a librarian waits for the register. That is enough for an election at etcd's default timing, which begins within
/// two seconds of a leader's death. After half of it, the librarian no longer says that it is ready.
pub const REGISTER_LIMIT: Duration = ms(3000);
/// A look at the register that a librarian can do without: as it starts, and after staging has failed.
pub const REGISTER_LOOK_LIMIT: Duration = ms(1000);
/// How long a server may hold up a commit, by being late with a piece or a head, or once half of the others have staged
/// and its disk has last synced something.
/// Also how long a call may hold up a node that is stopping, which is promised to take at most 4 s.
pub const STRAGGLER_LIMIT: Duration = ms(3500);
/// How long a librarian waits for a server that shows signs of life but does not finish staging.
pub const STAGING_CALL_LIMIT: Duration = ms(20_000);

/// The same for a commit that sends each server so many bytes. Its writers must still be waiting at the end.
pub fn staging_limit(bytes: usize) -> Duration {
    time_for(bytes as u64, SLOWEST_LINE).clamp(STAGING_CALL_LIMIT, BODY_LIMIT + STAGING_CALL_LIMIT)
}

// Staging fails, for servers that are gone or that stall, and the writers are still refused in time.
fit!(LINK_PATIENCE + REGISTER_LOOK_LIMIT, within REFUSAL_DUE);
fit!(STRAGGLER_LIMIT + REGISTER_LOOK_LIMIT, within REFUSAL_DUE);
// A writer may meet two silent librarians. It then asks all the others at once.
fit!(WRITER_SHORT_PATIENCE + WRITER_SHORT_PATIENCE + CONNECT_LIMIT + BEAT, within REFUSAL_DUE);
// Whoever is waited for gives up first, so that its own reason is the one that is reported.
fit!(CATCH_UP_WAIT, within STRAGGLER_LIMIT);
fit!(BODY_LIMIT + STAGING_CALL_LIMIT + REGISTER_LIMIT + STRAGGLER_LIMIT, within WRITER_CALL_LIMIT);
// When one librarian gives up on the servers, another's news of them is at least as fresh.
fit!(WATCH_PAUSE, within LINK_PATIENCE);
// When one gives up on the register, the others, who look as often, have found it late.
fit!(CHORE_PAUSE + RETRY_PAUSE + CHORE_PAUSE + RETRY_PAUSE, within REGISTER_LIMIT);
