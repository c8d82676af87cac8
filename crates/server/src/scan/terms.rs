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
    /// The slots whose pieces are not the view's.
    foreign: Vec<usize>,
    /// The view's pieces that are not packed, by stripe.
    pub loose: Vec<Loose>,
}

pub(crate) struct Loose {
    /// The stripe, and the piece's identity.
    pub key: (usize, usize),
    pub bytes: Bytes,
}

/// One query's coefficients for those terms: lane after lane, those of the slots and then those of the loose pieces.
pub(crate) struct Factors {
    all: Vec<u8>,
    slots: usize,
    of_a_lane: usize,
}

impl<P: Scannable> Terms<P> {
    pub fn new(view: Arc<View<P>>, table: Arc<Table>) -> Self {
        let is_packed = |stripe: usize| identity(view.get(stripe)) == table.pieces.get(stripe).copied().unwrap_or(0);
        let foreign = (0..table.stripes.len()).filter(|&slot| !is_packed(table.stripes[slot] as usize)).collect();
        let others = (0..view.stripes()).filter(|&stripe| !is_packed(stripe));
        let loose = |stripe| {
            view.get(stripe).map(|piece| Loose { key: (stripe, identity(Some(piece))), bytes: piece.lanes().read() })
        };
        let loose = others.filter_map(loose).collect();
        Self { view, table, foreign, loose }
    }

    /// Each stripe's coefficient is at its `position` in each of so many `lanes`. Those that are missing are zeros.
    pub fn factors(&self, lanes: usize, given: &[Vec<u8>], position: impl Fn(usize) -> usize) -> Factors {
        let (slots, of_a_lane) = (self.table.stripes.len(), self.table.stripes.len() + self.loose.len());
        let mut all = vec![0; lanes * of_a_lane];
        for (own, given) in all.chunks_mut(of_a_lane.max(1)).zip(given) {
            let of = |stripe: usize| given.get(position(stripe)).copied().unwrap_or(0);
            own.iter_mut().zip(&self.table.stripes).for_each(|(factor, &stripe)| *factor = of(stripe as usize));
            own[slots..].iter_mut().zip(&self.loose).for_each(|(factor, loose)| *factor = of(loose.key.0));
            self.foreign.iter().for_each(|&slot| own[slot] = 0);
        }
        Factors { all, slots, of_a_lane }
    }
}

impl Factors {
    pub fn by_slot(&self, lane: usize) -> &[u8] {
        &self.all[lane * self.of_a_lane..][..self.slots]
    }

    pub fn of_loose(&self, lane: usize) -> &[u8] {
        &self.all[lane * self.of_a_lane..][self.slots..self.of_a_lane]
    }
}
