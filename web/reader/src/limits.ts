// Written by scripts/limits. To change a value, change it in the Rust source and run that again.

// From crates/protocol/src/timing.rs.

// A node that owes a reply shows a sign of life this often.
export const BEAT_MS = 100;
// A connection that owes a reply and is silent for this long is given up.
export const LINK_PATIENCE_MS = 2000;
// A reader gives up on a retrieval after this long, unless its options say otherwise.
export const READER_DEADLINE_MS = 4400;
// A relay that owes a reply and sends nothing at all for this long is taken to be in trouble.
export const RELAY_SILENCE_MS = 800;
// An attempt that has pinned is late after this long. A second one doubles the scans, so it must stay rare.
export const ATTEMPT_LATE_MS = 1500;
// After catching up for longer than this, a reader pins again.
export const LONG_CATCH_UP_MS = 4000;
// How long a reader takes to check a relay's word that too few servers are up.
export const OUTAGE_CHECK_LIMIT_MS = 400;
// A relay's status may be this old, and so speak of an outage that ended before the retrieval began.
export const AGE_OF_A_STATUS_MS = 1200;
// An open reader asks its relay for news this often.
export const NEWS_PAUSE_MS = 500;
// A reader sends a query beside its pin only this long after an earlier pin. So this is how long a relay can keep it
// from hearing of a roster that replaces stolen keys.
export const PIN_LIFETIME_MS = 300_000;
// A reader makes its prepared queries anew after this long.
export const PREPARED_LIFETIME_MS = 3_000_000;
// A writer begins no new try after this long, unless an earlier one may have been applied.
export const WRITER_PATIENCE_MS = 2000;
// How long a writer waits for a librarian's status. Once one has turned the write down, this counts from its start.
export const WRITER_SHORT_PATIENCE_MS = 1500;
// How long a writer goes on trying to find out whether a write was applied, or to find the librarian that commits.
export const WRITER_PATIENCE_IN_DOUBT_MS = 12_000;

// From crates/protocol/src/messages.rs.

// A page ends with the first manifest that takes it past this.
export const PAGE_BYTES = 1 << 20;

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

// From crates/protocol/src/catalog/text_index.rs.

// A search fetches this many blocks, however few it needs.
export const BLOCKS_IN_A_SEARCH = 16;

// From crates/scheme/src/settings.rs.

// A seat has this much room beyond the largest document, for saying how the document is stored.
export const HEADER_BYTES = 8;
// The blocks of a search index are so narrow that this many fit side by side in an answer.
export const BLOCKS_IN_AN_ANSWER = 4;

// From crates/net/src/transport/dial.rs.

// The longest reply: a page of manifests that ends with a large one, or a fold of the largest slot.
export const LONGEST_REPLY_BYTES = 4 << 20;

// From crates/client/src/state.rs.

export const HEADS_REMEMBERED = 256;

// From crates/client/src/network/failover.rs.

// Downloading the catalog does not count against the deadline while its bytes keep coming, up to this long.
export const LONGEST_DOWNLOAD_MS = 600 * 1000;
// How long a relay may go on sending an attempt back to its start.
export const AFRESH_LIMIT_MS = 1 * 1000;
// A long retrieval may pass the deadline while its slots keep coming, by up to this long.
export const LONGEST_OVERRUN_MS = 15 * 1000;
// A pin is cheap, so a second relay is asked early. A third is not asked before this.
export const SECOND_PIN_LATE_MS = 400;

// From crates/client/src/network/history.rs.

// The time that relays may spend on pages of history that are neither full nor the last.
export const SHORT_PAGES_LIMIT_MS = 1 * 1000;

// From crates/client/src/network/long.rs.

// A slot that is turned away is asked for again with fresh queries, so that the others' scans are not wasted. From then
// on slots are asked for at the credential's rate, and no closer together than this.
export const SHORTEST_GAP_MS = 100;
// A slot that is turned away when none has come for this long ends the attempt. The lowest rate is one a second.
export const STANDSTILL_MS = 1300;
// For so long each slot that comes keeps the attempt from being late. A relay that dawdles gains no more.
export const BENEFIT_OF_THE_DOUBT_MS = 4 * 1000;

// From crates/client/src/network/pin.rs.

// The wait for a newer roster that only so few servers speak of that they may all be lying.
export const UNCONFIRMED_ROSTER_PATIENCE_MS = 100;

// From crates/client/src/network/plan.rs.

export const MOST_RELAYS = 5;

// From crates/client/src/network/relays.rs.

// So many are taken in turn. With more, a reader would seldom find a connection open.
export const IN_TURN = 3;
// A pin is late after twice as long as quick ones take, and this more.
export const LATENESS_MS = 25;
// The first pin has a connection to open, over a link that we know nothing of.
export const FIRST_PATIENCE_MS = 250;
// A relay is slow if it takes this long, and three times as long as every other. Were a shorter wait enough, a relay
// that answers at once with rubbish could make the honest ones look slow.
export const SLOW_MS = 1 * 1000;

// From crates/client/src/network/retrieval.rs.

// Fetching up to this many commits is part of any retrieval. More is a download, which the deadline waits for.
export const SHORT_CATCH_UP = 32;

// From crates/client/src/network/second_opinion.rs.

export const ROSTER_LIMIT_MS = 500;

// From crates/client/src/network/upkeep.rs.

// After each failure in a row twice as many ticks go by, up to this many. A library that is down is not hammered.
export const LONGEST_BACK_OFF = 16;

// From crates/client/src/network/writer.rs.

// For asking the other librarians whether they could do better.
export const SEARCH_LIMIT_MS = 1 * 1000;
// For so long after a revocation a writer may still believe the librarian.
export const ROSTER_LIFETIME_MS = 10 * 1000;
