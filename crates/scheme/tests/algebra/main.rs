//! The scheme against known answers, and against what it promises for any library, target and set of servers.

mod known_answers;
mod probes;
mod properties;
mod settings;

use lanternfold_field::mul;
use lanternfold_scheme::{Query, Scheme};

/// What a server holding `shard` replies, worked out a byte at a time.
fn answer<'a>(scheme: &Scheme, query: &Query, shard: impl ExactSizeIterator<Item = &'a Vec<u8>>) -> Vec<u8> {
    let coefficients = scheme.expand(query, shard.len()).unwrap();
    let mut answer = vec![0; scheme.answer_bytes()];
    for (stripe, piece) in shard.enumerate() {
        for (lane, bytes) in piece.chunks_exact(piece.len() / scheme.lanes).enumerate() {
            answer.iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= mul(coefficients[lane][stripe], byte));
        }
    }
    answer
}

fn borrowed(documents: &[Vec<u8>]) -> Vec<&[u8]> {
    documents.iter().map(Vec::as_slice).collect()
}

/// These shares' pieces or answers, out of every share's.
fn of_shares<'a>(shares: &[usize], all: &'a [Vec<u8>]) -> Vec<(usize, &'a [u8])> {
    shares.iter().map(|&share| (share, &all[share][..])).collect()
}
