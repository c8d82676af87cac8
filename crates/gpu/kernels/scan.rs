//! The three kernels. Each works on one lane, and `src/layout.rs` explains tiles, pages, bands and slots.
//!
//! The threads of a team take turns within a tile, so that neighbouring threads touch neighbouring memory. No branch
//! depends on a coefficient.

// The card's compiler wants plain loops over indices, and has no `div_ceil`.
#![allow(clippy::needless_range_loop, clippy::manual_div_ceil, clippy::too_many_arguments)]

use cubecl_core as cubecl;
use cubecl_core::prelude::*;

use super::planes::{Four, PLANES, all_planes, stored_planes, transpose, weigh};
use crate::geometry::{AHEAD, PAGE, TEAM, TEAMS_IN_A_BLOCK, TILE, size};

const WORDS_IN_A_TILE: usize = TILE / 4;
const FOURS_IN_A_TILE: usize = TILE / 16;
const FOURS_OF_PLANES: usize = PLANES / 4;

/// Cuts plain tiles into planes, and puts each in its place. A block is one team, and takes one tile.
#[cube]
pub fn store(plain: &Array<u32>, places: &Array<u32>, tiles: &mut Array<Four>) {
    let (tile, thread) = (CUBE_POS_X as usize, UNIT_POS_X as usize);
    let mut bits = Array::<u32>::new(8usize);
    #[unroll]
    for word in 0..8usize {
        bits[word] = plain[tile * WORDS_IN_A_TILE + word * TEAM + thread];
    }
    transpose(&mut bits);
    let place = places[tile] as usize;
    #[unroll]
    for half in 0..2usize {
        tiles[place * FOURS_IN_A_TILE + half * TEAM + thread] = stored_planes(&bits, half);
    }
}

/// Writes each query's sum over each page into `parts`. A team takes one page for one pack of queries.
///
/// Teams that differ only in their pack are neighbours, so all but the first find the page in a cache.
#[cube]
pub fn scan(
    sizes: &Array<u32>,
    all_selectors: &Array<Four>,
    page_lengths: &Array<u32>,
    labels: &Array<u32>,
    stripes: &Array<u32>,
    coefficients: &Array<u32>,
    tiles: &Array<Four>,
    parts: &mut Array<u32>,
    #[comptime] pack: usize,
) {
    let (pages, queries) = (sizes[size::PAGES] as usize, sizes[size::QUERIES] as usize);
    let (team_in_block, thread) = (UNIT_POS_X as usize / TEAM, UNIT_POS_X as usize % TEAM);
    let team = CUBE_POS_X as usize * TEAMS_IN_A_BLOCK + team_in_block;
    let packs = (queries + (pack - 1)) / pack;
    let (page, first_query) = (team / packs, team % packs * pack);

    let mut selectors = SharedMemory::<Four>::new(256 * FOURS_OF_PLANES);
    for at in range_stepped(UNIT_POS_X as usize, 256 * FOURS_OF_PLANES, TEAMS_IN_A_BLOCK * TEAM) {
        selectors[at] = all_selectors[at];
    }
    // For each tile of each team's page, a word with the coefficient of each query of the pack.
    let mut packed = SharedMemory::<u32>::new(TEAMS_IN_A_BLOCK * PAGE + AHEAD);
    #[unroll]
    for round in 0..PAGE / TEAM {
        let tile = round * TEAM + thread;
        let slot = labels[min(page, pages - 1) * PAGE + tile] as usize;
        packed[team_in_block * PAGE + tile] = look_up(sizes, stripes, coefficients, slot, first_query, pack);
    }
    sync_cube();

    if page < pages {
        let zero = sizes[size::ZERO];
        let mut tile_at = page * PAGE * FOURS_IN_A_TILE + thread;
        let mut packed_at = team_in_block * PAGE;
        let end = packed_at + page_lengths[page] as usize;

        // Every index into these arrays is known at compile time, or they would not stay in registers.
        let mut totals = zeros::<u32>(pack * PLANES);
        let mut loaded = zeros::<Four>(2 * AHEAD);
        let mut loaded_packed = zeros::<u32>(AHEAD);

        // Each round multiplies the tiles that the one before loaded, and the first multiplies zeros. Given a first
        // round that only loads, NVIDIA's compiler moves every load back to where its value is used.
        while packed_at <= end {
            #[unroll]
            for i in 0..AHEAD {
                let planes = all_planes(loaded[2 * i], loaded[2 * i + 1], zero);
                let own = loaded_packed[i];
                loaded_packed[i] = packed[packed_at + i];
                multiply(&mut totals, &planes, own, &selectors, pack);
                loaded[2 * i] = tiles[tile_at + i * FOURS_IN_A_TILE];
                loaded[2 * i + 1] = tiles[tile_at + (i * FOURS_IN_A_TILE + TEAM)];
            }
            tile_at += AHEAD * FOURS_IN_A_TILE;
            packed_at += AHEAD;
        }

        #[unroll]
        for i in 0..pack {
            if first_query + i < queries {
                let words = weigh(&totals, i * PLANES);
                #[unroll]
                for word in 0..8usize {
                    parts[(page * queries + first_query + i) * WORDS_IN_A_TILE + word * TEAM + thread] = words[word];
                }
            }
        }
    }
}

/// A slot's coefficient in each query of a pack. It is zero if the query's snapshot lacks the slot's piece.
#[cube]
fn look_up(
    sizes: &Array<u32>,
    stripes: &Array<u32>,
    coefficients: &Array<u32>,
    slot: usize,
    first_query: usize,
    #[comptime] pack: usize,
) -> u32 {
    let (queries, slots) = (sizes[size::QUERIES] as usize, sizes[size::SLOTS] as usize);
    let length = sizes[size::COEFFICIENTS] as usize;
    let mut word = 0u32;
    #[unroll]
    for i in 0..pack {
        // The last pack may not be full.
        let query = min(first_query + i, queries - 1);
        let at = query * length + min(stripes[query * slots + slot] as usize, length - 1);
        let byte = (coefficients[at / 4] >> (at % 4 * 8) as u32) & 0xFF;
        word |= byte << comptime![8 * i as u32];
    }
    word
}

/// Adds one tile's products to the totals. Nearly all the time goes here.
#[cube]
fn multiply(
    totals: &mut Array<u32>,
    planes: &Array<u32>,
    packed: u32,
    selectors: &SharedMemory<Four>,
    #[comptime] pack: usize,
) {
    #[unroll]
    for four in 0..FOURS_OF_PLANES {
        #[unroll]
        for query in 0..pack {
            let coefficient = (packed >> comptime![8 * query as u32]) & 0xFF;
            let selector = selectors[coefficient as usize * FOURS_OF_PLANES + four];
            #[unroll]
            for i in 0..4usize {
                totals[query * PLANES + 4 * four + i] ^= planes[4 * four + i] & selector[i];
            }
        }
    }
}

/// Adds the parts of a band's pages into that band of a query's sum, which is one block's work.
///
/// `bands` has where each band's list of pages begins in it, then where the last ends, and then the lists. Atomic
/// additions in `scan` would be simpler, but CubeCL makes each of them acquire and release.
#[cube]
pub fn add_up(sizes: &Array<u32>, bands: &Array<u32>, parts: &Array<Four>, sums: &mut Array<Four>) {
    let (band, query, thread) = (CUBE_POS_X as usize, CUBE_POS_Y as usize, UNIT_POS_X as usize);
    let (queries, band_count) = (sizes[size::QUERIES] as usize, sizes[size::BANDS] as usize);
    let mut sum = Four::new(0u32);
    for at in bands[band] as usize..bands[band + 1] as usize {
        sum ^= parts[(bands[at] as usize * queries + query) * FOURS_IN_A_TILE + thread];
    }
    sums[(query * band_count + band) * FOURS_IN_A_TILE + thread] = sum;
}

#[cube]
fn zeros<T: CubePrimitive>(#[comptime] length: usize) -> Array<T> {
    let mut array = Array::<T>::new(length);
    #[unroll]
    for i in 0..length {
        array[i] = T::cast_from(0u32);
    }
    array
}
