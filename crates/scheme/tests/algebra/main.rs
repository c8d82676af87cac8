//! The scheme against known answers, and against what it promises for any library, target and set of servers.

#[path = "../common/mod.rs"]
mod common;
mod known_answers;
mod probes;
mod properties;
mod settings;

use lanternfold_field::mul;
use lanternfold_scheme::{Query, Scheme};

/// The sum of each width that a server holding `shard` can reply with, the narrowest first, worked out a byte at a time.
fn sums<'a>(scheme: &Scheme, query: &Query, shard: impl ExactSizeIterator<Item = &'a Vec<u8>>) -> Vec<Vec<u8>> {
    let coefficients = scheme.expand(query, shard.len()).unwrap();
    let mut lanes = vec![vec![0; scheme.answer_bytes()]; scheme.lanes];
    for (stripe, piece) in shard.enumerate() {
        for (lane, bytes) in piece.chunks_exact(piece.len() / scheme.lanes).enumerate() {
            lanes[lane].iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= mul(coefficients[lane][stripe], byte));
        }
    }
    let sums = scheme.sums(&lanes.concat(), (1..=scheme.lanes).collect());
    sums.chunks(scheme.answer_bytes()).rev().map(<[u8]>::to_vec).collect()
}

fn borrowed(documents: &[Vec<u8>]) -> Vec<&[u8]> {
    documents.iter().map(Vec::as_slice).collect()
}

/// These shares' pieces or answers, out of every share's.
fn of_shares<'a>(shares: &[usize], all: &'a [Vec<u8>]) -> Vec<(usize, &'a [u8])> {
    shares.iter().map(|&share| (share, &all[share][..])).collect()
}
