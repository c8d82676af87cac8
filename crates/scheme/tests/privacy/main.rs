//! Promise 1 in the algebra, against the production code: what a coalition receives, and what it can provoke.

mod coalitions;
#[path = "../common/mod.rs"]
mod common;
mod liars;
mod retrieval;
mod work;

use lanternfold_field::mul;
use lanternfold_scheme::{Scheme, Settings};

const STRIPES: usize = 5;

/// The plain query vector, and the one sent as two factors with the lanes that a library is likely to have.
fn schemes() -> [Scheme; 4] {
    [(7, 1), (3, 2), (6, 2), (9, 2)]
        .map(|(lanes, axes)| Settings { lanes, axes, slot_bytes: 400, ..Settings::default() }.try_into().unwrap())
}

/// The points are public, so a coalition works them out for itself.
fn alpha(share: usize) -> u8 {
    24 + share as u8
}

fn beta(seat: usize, lane: usize) -> u8 {
    ((seat + lane) % 24) as u8
}

/// Π (x − p).
fn vanishing(x: u8, points: impl IntoIterator<Item = u8>) -> u8 {
    points.into_iter().fold(1, |product, point| mul(product, x ^ point))
}
