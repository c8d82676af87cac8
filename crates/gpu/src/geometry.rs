//! The sizes on which the kernels and the program must agree. Both include this file.

/// Threads that work on the same tiles and queries. They never communicate, so a card's own number need not match.
pub const TEAM: usize = 32;
/// Teams in a block of threads, which share one table of selectors.
pub const TEAMS_IN_A_BLOCK: usize = 4;
/// Bytes in a tile: 32 for each thread of a team.
pub const TILE: usize = 32 * TEAM;
/// Tiles in a page. Longer pages leave part of the card idle at the end of a pass, and shorter ones need more memory
/// for their sums.
pub const PAGE: usize = 256;
/// How many tiles a thread loads ahead. A lane's buffer has this many to spare at its end.
pub const AHEAD: usize = 4;
/// The most queries in a pack, which one thread multiplies at once. Each takes 24 of its registers.
pub const LARGEST_PACK: usize = 4;

/// Where each number is in the array `sizes` that kernels are given.
pub mod size {
    /// Pages in use.
    pub const PAGES: usize = 0;
    /// Bands in an answer's lane.
    pub const BANDS: usize = 1;
    /// Queries in the pass.
    pub const QUERIES: usize = 2;
    /// The length of each query's list of stripes by slot.
    pub const SLOTS: usize = 3;
    /// Bytes in each query's coefficients for one lane: a multiple of 4, and the last is zero.
    pub const COEFFICIENTS: usize = 4;
    /// A zero that the card's compiler cannot see.
    pub const ZERO: usize = 5;
    /// The length of the array.
    pub const COUNT: usize = 6;
}
