// Written by scripts/limits. To change a value, change it in the Rust source and run that again.

// From crates/protocol/src/timing.rs.

// A node that owes a reply shows a sign of life this often.
export const BEAT_MS = 100;
// A connection that owes a reply and is silent for this long is given up.
export const LINK_PATIENCE_MS = 2000;
// An open reader asks its relay for news this often.
export const NEWS_PAUSE_MS = 500;

// From crates/protocol/src/catalog/details.rs.

// No more of the text is read.
export const HEADING_BYTES = 16 << 10;

// From crates/protocol/src/catalog/text_index.rs.

// A search fetches this many blocks, however few it needs.
export const BLOCKS_IN_A_SEARCH = 16;

// From crates/net/src/transport/dial.rs.

// The longest reply: a page of manifests that ends with a large one, or a fold of the largest slot.
export const LONGEST_REPLY_BYTES = 4 << 20;
