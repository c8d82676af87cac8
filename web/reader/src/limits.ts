// Written by scripts/limits. To change a value, change it in the Rust source and run that again.

// From crates/protocol/src/catalog/details.rs.

// No more of the text is read.
export const HEADING_BYTES = 16 << 10;

// From crates/protocol/src/catalog/text_index.rs.

// A search fetches this many blocks, however few it needs.
export const BLOCKS_IN_A_SEARCH = 16;

// From crates/protocol/src/queries.rs.

// The most names that `locate` takes.
export const RESULTS_LOCATED = 12;
