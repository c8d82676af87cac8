//! What a query may count on while it is on the scan.

use std::convert::Infallible;
use std::sync::mpsc::{Receiver, Sender, channel};

use super::Slot;

/// Which pieces are packed, and where. Their slots stay as they are for as long as this lasts.
pub(crate) struct Table {
    /// For each slot, its stripe, or a number that no stripe has. A query has a coefficient for each, and no pack beyond
    /// them is used by any query for as long as this lasts.
    pub stripes: Vec<u32>,
    /// For each stripe, the identity of its piece in a pack, or zero.
    pub pieces: Vec<usize>,
    _in_use: Sender<Infallible>,
}

/// Tells when a table is gone.
pub(super) struct Use(Receiver<Infallible>);

impl Table {
    /// Takes the slot, stripe and identity of each piece.
    pub(super) fn new(slots: usize, members: impl Iterator<Item = (Slot, usize, usize)>) -> (Self, Use) {
        let (mut stripes, mut pieces) = (vec![u32::MAX; slots], Vec::with_capacity(slots));
        for (slot, stripe, piece) in members {
            stripes[slot] = stripe as u32;
            pieces.resize(pieces.len().max(stripe + 1), 0);
            pieces[stripe] = piece;
        }
        let (_in_use, ended) = channel();
        (Self { stripes, pieces, _in_use }, Use(ended))
    }
}

impl Use {
    pub fn wait_for_its_end(self) {
        _ = self.0.recv();
    }
}
