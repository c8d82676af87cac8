//! How much lies in each seat of a stripe, and what more it can take.

use std::cmp::Reverse;

use lanternfold_scheme::Scheme;

use crate::catalog::{GenerationId, Name};

/// If a stripe is lost, one manifest must be able to list all of its names.
const MOST_NAMES: usize = 2048;
/// A name counts once for every so many of its bytes.
const NAME_BYTES: usize = 256;

/// The sizes of what one stripe holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filling {
    /// Bytes in each lane. It is enough for the fullest seat, and 0 if the stripe is empty.
    pub width: usize,
    fills: Vec<usize>,
    names: usize,
}

/// What one document or block takes of a stripe.
#[derive(Clone, Copy)]
pub struct Bulk {
    /// The length of its record.
    pub bytes: usize,
    /// A block has a seat to itself, in a stripe of blocks.
    pub is_block: bool,
    names: usize,
}

impl Bulk {
    /// Of so many `stored` bytes under this name.
    pub fn of(name: &Name, stored: usize) -> Self {
        Self::of_text(name.as_str(), stored)
    }

    /// The same from the name's text.
    pub fn of_text(name: &str, stored: usize) -> Self {
        let (is_block, names) = (GenerationId::of_block(name).is_some(), name.len());
        Self { bytes: Scheme::RECORD_BYTES + stored, is_block, names: names.div_ceil(NAME_BYTES).max(1) }
    }
}

impl Filling {
    /// Of an empty stripe.
    pub fn new(scheme: &Scheme) -> Self {
        Self { width: 0, fills: vec![0; scheme.seats], names: 0 }
    }

    /// Seats documents in new stripes, longest first, so that all but the last are level. Returns each stripe's width, and
    /// for each of its seats the positions in `bulks` of those that lie there.
    pub fn pack(scheme: &Scheme, bulks: &[Bulk]) -> Vec<(u32, Vec<Vec<usize>>)> {
        let mut order = Vec::from_iter(0..bulks.len());
        order.sort_by_key(|&at| Reverse(bulks[at].bytes));
        let (mut rest, mut stripes) = (order.into_iter().peekable(), Vec::new());
        while rest.peek().is_some() {
            let (mut filling, mut seats) = (Self::new(scheme), vec![Vec::new(); scheme.seats]);
            while let Some(at) = rest.next_if(|&at| filling.is_empty() || filling.can_take(scheme, bulks[at])) {
                seats[filling.seat(scheme, bulks[at])].push(at);
            }
            stripes.push((filling.width as u32, seats));
        }
        stripes
    }

    /// Whether its emptiest seat could take this, with the stripe as wide as one can be.
    pub fn can_take(&self, scheme: &Scheme, bulk: Bulk) -> bool {
        let fill = self.emptiest().1;
        let widest = if bulk.is_block { self.width * usize::from(fill == 0) } else { scheme.answer_bytes() };
        let fits = fill + bulk.bytes <= scheme.room(widest);
        fits && self.names + bulk.names <= MOST_NAMES && self.has_blocks(scheme) == bulk.is_block
    }

    /// Adds it to the emptiest seat, and returns that.
    pub fn seat(&mut self, scheme: &Scheme, bulk: Bulk) -> usize {
        if bulk.is_block && self.is_empty() {
            self.width = scheme.for_blocks().map_or(0, |narrow| narrow.answer_bytes());
        }
        let seat = self.emptiest().0;
        self.add(scheme, seat, bulk);
        seat
    }

    /// Adds it to this seat, and widens the stripe if need be.
    pub fn add(&mut self, scheme: &Scheme, seat: usize, bulk: Bulk) {
        self.fills[seat] += bulk.bytes;
        self.names += bulk.names;
        if self.fills[seat] > scheme.room(self.width) {
            self.width = scheme.width_for(self.fills[seat]);
        }
    }

    /// The stripe keeps its width until it is empty, so that what stays need not move.
    pub fn remove(&mut self, seat: usize, bulk: Bulk) {
        self.fills[seat] -= bulk.bytes;
        self.names -= bulk.names;
        self.width *= usize::from(!self.is_empty());
    }

    /// The first of the seats that hold least, and its bytes.
    pub fn emptiest(&self) -> (usize, usize) {
        self.fills.iter().copied().enumerate().min_by_key(|&(_, fill)| fill).expect("a stripe has seats")
    }

    /// The bytes of the records in each seat.
    pub fn fills(&self) -> &[usize] {
        &self.fills
    }

    /// The bytes of all its records.
    pub fn bytes(&self) -> usize {
        self.fills.iter().sum()
    }

    /// Whether it holds nothing.
    pub fn is_empty(&self) -> bool {
        self.names == 0
    }

    /// Whether it has at most `parts` in `whole` of the bytes, and of the names, that a stripe can have.
    pub fn is_within(&self, scheme: &Scheme, parts: usize, whole: usize) -> bool {
        let most_bytes = scheme.seats * scheme.room(scheme.answer_bytes());
        self.bytes() * whole <= most_bytes * parts && self.names * whole <= MOST_NAMES * parts
    }

    /// Whether it is a stripe of blocks.
    pub fn has_blocks(&self, scheme: &Scheme) -> bool {
        scheme.for_blocks().is_some_and(|narrow| narrow.answer_bytes() == self.width)
    }
}
