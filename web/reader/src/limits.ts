// Written by scripts/limits. To change a value, change it in the Rust source and run that again.

// From crates/protocol/src/timing.rs.

// A small call to one of the quickest nodes.
export const QUICK_CALL_MS = 25;
// A small call to a node that may be far away.
export const USUAL_CALL_MS = 200;
// A call that brings up to a megabyte.
export const LARGE_CALL_MS = 500;
// Before trying again after any other failure that may pass.
export const RETRY_PAUSE_MS = 100;
// Whoever watches other nodes asks for their status this often. So a status counts for as long, and a changed one shows.
export const WATCH_PAUSE_MS = 1000;
// A node that owes a reply shows a sign of life this often.
export const BEAT_MS = 100;
// A connection that owes a reply and is silent for this long is given up.
export const LINK_PATIENCE_MS = 2000;
// How long a connection may take to open. It is then started over, which finds a healed network sooner than waiting would.
// A node that was lost long ago gets as long to show that it is back, before an outage is declared.
export const CONNECT_LIMIT_MS = 1400;
// A reader gives up on a retrieval after this long, unless its options say otherwise, so no node keeps its sums for longer,
// or waits longer for it before stopping. A writer has by then stopped looking for a librarian that hears from the servers.
export const CLIENT_DEADLINE_MS = 4400;
// A relay that owes a reply and sends nothing at all for this long is taken to be in trouble.
export const RELAY_SILENCE_MS = 800;
// An attempt that has pinned is late after this long. A second one doubles the scans, so it must stay rare.
export const ATTEMPT_LATE_MS = 1500;
// After catching up for longer than this, a reader pins again.
export const LONG_CATCH_UP_MS = 4000;
// How long a server keeps a snapshot after the next has come.
export const RETENTION_MS = 8000;
// How long a reader takes to check a relay's word that too few servers are up.
export const OUTAGE_CHECK_LIMIT_MS = 400;
// An open reader asks its relay for news this often.
export const NEWS_PAUSE_MS = 500;
// A reader sends a query beside its pin only this long after an earlier pin. So this is how long a relay can keep it
// from hearing of a roster that replaces stolen keys.
export const PIN_LIFETIME_MS = 300_000;
// A client that has asked the servers for the roster does not ask again for this long. So after a revocation a writer may
// believe the librarian for as long.
export const ROSTER_LIFETIME_MS = 10_000;
// A relay drops prepared queries that their reader has not asked after for this long.
export const PARKING_LIFETIME_MS = 20_000;
// A share offers a new key this often, and erases each within twice this time of its making.
export const KEY_PERIOD_MS = 3_600_000;
// A writer begins no new try after this long, unless an earlier one may have been applied.
export const WRITER_PATIENCE_MS = 2000;
// How long a writer waits for a librarian's status. Once one has turned the write down, this counts from its start.
export const WRITER_SHORT_PATIENCE_MS = 1500;
// How long a writer goes on trying to find out whether a write was applied, or to find the librarian that commits.
export const WRITER_PATIENCE_IN_DOUBT_MS = 12_000;
// How long a writer waits for a librarian that shows signs of life but does not finish. That includes the upload.
export const WRITER_CALL_LIMIT_MS = 120_000;

// From crates/protocol/src/messages.rs.

// A page ends with the first manifest that takes it past this.
export const PAGE_BYTES = 1 << 20;

// From crates/protocol/src/trust/encoding.rs.

// The format of what a whole library shares: its roster, its register and its catalog, which readers store too. Raise it
// with any change that the version before could not read. [`Versions`](crate::Versions) has what can change node by node.
export const FORMAT = 3;

// From crates/protocol/src/trust/charter.rs.

// The rosters that one root key can sign. Each key has the next so many versions, so however high a thief counts,
// the next key's first roster is higher.
export const VERSIONS_OF_AN_ERA = 1_000_000;

// From crates/protocol/src/catalog/checkpoint.rs.

// The most that one blob holds before it is compressed.
export const BLOB_BYTES = 1 << 20;

// From crates/protocol/src/catalog/details.rs.

// No more of the text is read.
export const HEADING_BYTES = 16 << 10;
// The most citations of one document.
export const MOST_CITATIONS = 6;
// Of the whole line, which the limits above keep within this.
export const MOST_DETAILS_BYTES = 1024;

// From crates/protocol/src/catalog/manifest.rs.

// 25 million documents at 24 to a stripe.
export const MOST_STRIPES = 1 << 20;

// From crates/protocol/src/catalog/packing.rs.

// The most slots that one document may lie in.
export const MOST_PARTS = 16;
// One slot expands to at most this many slots' worth. It bounds the time that a reader must allow for expanding.
export const MOST_EXPANSION = 4;

// From crates/protocol/src/catalog/terms.rs.

// So many of the last terms are listed in a manifest.
export const TERMS_KEPT = 32;

// From crates/protocol/src/catalog/text_index.rs.

// A search fetches this many blocks, however few it needs.
export const BLOCKS_IN_A_SEARCH = 16;

// From crates/scheme/src/settings.rs.

// A seat has this much room beyond the largest document, for saying how the document is stored.
export const HEADER_BYTES = 8;
// The blocks of a search index are so narrow that this many fit side by side in an answer.
export const BLOCKS_IN_AN_ANSWER = 4;

// From crates/net/src/gather/peers.rs.

// Bytes a second, on the slowest line that we expect.
export const LEAST_RATE = 16 << 10;

// From crates/net/src/transport/dial.rs.

// The longest reply: a page of manifests that ends with a large one, or a fold of the largest slot.
export const LONGEST_REPLY_BYTES = 4 << 20;

// From crates/client/src/state.rs.

export const HEADS_REMEMBERED = 256;
// So many of the last replaced heads are kept at least, and the first.
export const REPLACED_KEPT = 1024;

// From crates/client/src/network/failover.rs.

// Downloading the catalog does not count against the deadline while its bytes keep coming, up to this long.
export const LONGEST_DOWNLOAD_MS = 600 * 1000;

// From crates/client/src/network/line.rs.

// A retrieval may pass the deadline while its slots keep coming, or its replies fill a slow line, by up to this long.
export const LONGEST_OVERRUN_MS = 15 * 1000;
// Bytes a second, on the slowest line that a fold is waited for on. A relay that poses as one gains some 6 s for each fold.
export const SLOWEST_LINE = 48 << 10;

// From crates/client/src/network/pin.rs.

// The wait for a newer roster that only so few servers speak of that they may all be lying.
export const UNCONFIRMED_ROSTER_PATIENCE_MS = 100;

// From crates/client/src/network/plan.rs.

export const MOST_RELAYS = 5;

// From crates/client/src/network/relays.rs.

// So many are taken in turn. With more, a reader would seldom find a connection open.
export const IN_TURN = 3;
// The first pin has a connection to open, over a link that we know nothing of.
export const FIRST_PATIENCE_MS = 250;
// A relay is slow if it takes this long, and three times as long as every other. Were a shorter wait enough, a relay
// that answers at once with rubbish could make the honest ones look slow.
export const SLOW_MS = 1 * 1000;
// An overloaded relay still serves some. One that has served none of so many, for so long, is not taken for overloaded.
export const MOST_UNSERVED = 5;
export const LONGEST_UNSERVED_MS = 10 * 1000;

// From crates/client/src/network/mirror.rs.

// Fetching up to this many commits is part of any retrieval. More is a download, which the deadline waits for.
export const SHORT_CATCH_UP = 32;

// From crates/client/src/network/roster.rs.

// How long asking for the roster may hold an operation up.
export const ROSTER_LIMIT_MS = 500;

// From crates/client/src/network/upkeep.rs.

// After each failure in a row twice as many ticks go by, up to this many. A library that is down is not hammered.
export const LONGEST_BACK_OFF = 16;
