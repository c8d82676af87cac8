//! The kind of library that a seed gets.

use lanternfold_scheme::{Scheme, Settings};

use crate::dice;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub scheme: Scheme,
    pub replicas: usize,
    pub librarians: usize,
    pub relays: usize,
    /// How many documents it begins with.
    pub documents: usize,
    pub long_documents: bool,
}

impl Shape {
    /// Three in ten are the real [40, 24] code. In the smaller ones, as in that, a retrieval needs every server that
    /// is not allowed to be silent, and their runs cost a fraction as much.
    pub fn draw() -> Self {
        let (servers, seats, colluders, silent) = match dice::below(10) {
            0..3 => (40, 24, 4, 6),
            3..5 => (16, 8, 2, 3),
            _ => (10, 4, 1, 2),
        };
        let several = |rarity| 1 + usize::from(dice::one_in(rarity));
        let (slices, replicas) = if servers == 10 { (several(3), several(2)) } else { (several(10), several(8)) };
        let axes = dice::within(1..=2);
        let lanes = servers - silent - (seats + axes * colluders - 1);
        // The larger slot is the least that gives stripes of two widths.
        let slot_bytes = dice::pick(&[100, 320 * lanes * slices]);
        let settings = Settings { servers, seats, colluders, silent, lanes, axes, slices, slot_bytes };
        Self {
            scheme: settings.try_into().expect("the settings are valid"),
            replicas,
            librarians: dice::within(2..=3),
            relays: dice::within(0..=2),
            documents: dice::pick(&[0, seats, 5 * seats]),
            long_documents: false,
        }
    }

    /// One cell of ten servers, of which two may be out.
    pub fn small() -> Self {
        let (lanes, axes, slices, slot_bytes) = (3, 2, 1, 100);
        let settings = Settings { servers: 10, seats: 4, colluders: 1, silent: 2, lanes, axes, slices, slot_bytes };
        let scheme = settings.try_into().expect("the settings are valid");
        Self { scheme, replicas: 1, librarians: 2, relays: 0, documents: 8, long_documents: false }
    }
}
