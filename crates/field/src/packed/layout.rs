//! Rows to and from a block.
//!
//! A tile goes by [stored plane](STORED), then by eight rows, then by column. Bit `r` of a byte belongs to row `r` of
//! the eight. These are plain loops over words, which the compiler turns into vector instructions.

use super::{COLUMNS, ROWS};
use crate::identity::{STORED, UNSTORED};
use crate::unroll::{add_some, each};

/// A tile's width of bytes.
type Line = [u8; COLUMNS];
/// Sets of eight rows in a block.
pub const EIGHTS: usize = ROWS / 8;
const WORDS: usize = COLUMNS / 8;
/// The lowest bit of each byte.
const LOW: u64 = u64::from_ne_bytes([1; 8]);

/// The block starts at column `first` of the rows.
#[inline(always)]
pub fn write_block(block: &mut [u8], rows: &[&[u8]], first: usize) {
    for eight in 0..EIGHTS {
        for (at, tile) in (first..).step_by(COLUMNS).zip(block.as_chunks_mut().0.as_chunks_mut::<ROWS>().0) {
            let mut lines = [[0; COLUMNS]; 8];
            each!(R < 8 { lines[R] = padded(rows.get(8 * eight + R).copied().unwrap_or_default(), at) });
            for w in 0..WORDS {
                let mut words = [0; 8];
                each!(R < 8 { words[R] = word(&lines[R], w) });
                let planes = change_basis(transpose(words), STORED);
                each!(P < 8 { set_word(&mut tile[P * EIGHTS + eight], w, planes[P]) });
            }
        }
    }
}

#[inline(always)]
pub fn write_row(block: &mut [u8], nth: usize, row: &[u8]) {
    let (eight, bit) = (nth / 8, nth % 8);
    for (at, tile) in (0..).step_by(COLUMNS).zip(block.as_chunks_mut().0.as_chunks_mut::<ROWS>().0) {
        let line = padded(row, at);
        for w in 0..WORDS {
            let mut bits = [0; 8];
            each!(B < 8 { bits[B] = (word(&line, w) >> B & LOW) << bit });
            let planes = change_basis(bits, STORED);
            each!(P < 8 {
                let line = &mut tile[P * EIGHTS + eight];
                set_word(line, w, word(line, w) & !(LOW << bit) | planes[P]);
            });
        }
    }
}

/// Leaves alone what lies beyond the block's width.
#[inline(always)]
pub fn read_row(block: &[u8], nth: usize, row: &mut [u8]) {
    for (part, tile) in row.chunks_mut(COLUMNS).zip(block.as_chunks().0.as_chunks().0) {
        let mut line = [0; COLUMNS];
        for w in 0..WORDS {
            let (bits, mut bytes) = (bits(tile, nth / 8, w), 0);
            each!(B < 8 { bytes |= (bits[B] >> (nth % 8) & LOW) << B });
            set_word(&mut line, w, bytes);
        }
        put(part, &line);
    }
}

/// Leaves alone what lies beyond the block's width.
#[inline(always)]
pub fn read_block(block: &[u8], rows: &mut [&mut [u8]]) {
    for (at, tile) in (0..).step_by(COLUMNS).zip(block.as_chunks().0.as_chunks().0) {
        for (eight, rows) in rows.chunks_mut(8).enumerate() {
            let mut lines = [[0; COLUMNS]; 8];
            for w in 0..WORDS {
                let words = transpose(bits(tile, eight, w));
                each!(R < 8 { set_word(&mut lines[R], w, words[R]) });
            }
            for (row, line) in rows.iter_mut().zip(&lines) {
                put(row.get_mut(at..).unwrap_or_default(), line);
            }
        }
    }
}

/// One word of eight rows, as the planes of single bits.
#[inline(always)]
fn bits(tile: &[Line; ROWS], eight: usize, w: usize) -> [u64; 8] {
    let mut planes = [0; 8];
    each!(P < 8 { planes[P] = word(&tile[P * EIGHTS + eight], w) });
    change_basis(planes, UNSTORED)
}

/// New plane `p` is the sum of the old ones in `masks[p]`.
#[inline(always)]
fn change_basis(old: [u64; 8], masks: [u8; 8]) -> [u64; 8] {
    let mut new = [0; 8];
    each!(P < 8 { new[P] = add_some(0, old, masks[P], |a, b| a ^ b) });
    new
}

/// Swaps the number of a bit in its byte with the number of a word among eight.
#[inline(always)]
fn transpose(mut words: [u64; 8]) -> [u64; 8] {
    each!(S in [0 1 2] {
        let (step, low) = (1 << S, LOW * [0x55, 0x33, 0x0F][S]);
        each!(R < 8 {
            if !(R / step).is_multiple_of(2) {
                let differing = (words[R ^ step] >> step ^ words[R]) & low;
                words[R ^ step] ^= differing << step;
                words[R] ^= differing;
            }
        });
    });
    words
}

#[inline(always)]
fn word(line: &Line, w: usize) -> u64 {
    u64::from_ne_bytes(line.as_chunks().0[w])
}

#[inline(always)]
fn set_word(line: &mut Line, w: usize, word: u64) {
    line.as_chunks_mut().0[w] = word.to_ne_bytes();
}

/// The columns of `row` from `at`, padded with zeros.
#[inline(always)]
fn padded(row: &[u8], at: usize) -> Line {
    let rest = row.get(at..).unwrap_or_default();
    if let Some(&line) = rest.first_chunk() {
        return line;
    }
    let mut line = [0; COLUMNS];
    line[..rest.len()].copy_from_slice(rest);
    line
}

/// Copies as much of `line` as fits.
#[inline(always)]
fn put(rest: &mut [u8], line: &Line) {
    match rest.first_chunk_mut() {
        Some(whole) => *whole = *line,
        None => rest.copy_from_slice(&line[..rest.len()]),
    }
}
