//! The terms of one query's sum: the slots of the packs, and the loose pieces that its view has besides.

use std::sync::Arc;

use bytes::Bytes;

use crate::scan::packing::Table;
use crate::scan::view::identity;
use crate::scan::{Scannable, View};

/// How a view differs from a table. Queries that have the same two share this.
pub(crate) struct Terms<P> {
    pub view: Arc<View<P>>,
    pub table: Arc<Table>,
    /// The stripes whose packed pieces are not the view's.
    foreign: Vec<usize>,
    /// The view's pieces that are not packed, by stripe.
    pub loose: Vec<Loose>,
}

pub(crate) struct Loose {
    /// The stripe, and the piece's identity.
    pub key: (usize, usize),
    pub bytes: Bytes,
}

/// One lane's coefficients for those terms.
pub(crate) struct Factors {
    pub by_slot: Vec<u8>,
    pub of_loose: Vec<u8>,
}

impl<P: Scannable> Terms<P> {
    pub fn new(view: Arc<View<P>>, table: Arc<Table>) -> Self {
        let (mut foreign, mut loose) = (Vec::new(), Vec::new());
        for stripe in 0..view.stripes().max(table.pieces.len()) {
            let (own, packed) = (view.get(stripe), table.pieces.get(stripe).copied().unwrap_or(0));
            if identity(own) != packed {
                foreign.extend((packed != 0).then_some(stripe));
                loose.extend(own.map(|piece| Loose { key: (stripe, identity(own)), bytes: piece.lanes().read() }));
            }
        }
        Self { view, table, foreign, loose }
    }

    /// Takes a coefficient for each stripe. Those that are missing are zeros.
    pub fn factors(&self, mut by_stripe: Vec<u8>) -> Factors {
        let of = |by_stripe: &[u8], stripe: usize| by_stripe.get(stripe).copied().unwrap_or(0);
        let of_loose = self.loose.iter().map(|loose| of(&by_stripe, loose.key.0)).collect();
        self.foreign.iter().for_each(|&stripe| by_stripe.get_mut(stripe).into_iter().for_each(|factor| *factor = 0));
        let by_slot = self.table.stripes.iter().map(|&stripe| of(&by_stripe, stripe as usize)).collect();
        Factors { by_slot, of_loose }
    }
}
