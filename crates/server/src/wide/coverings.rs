//! Which stripes each range takes in, remembered for as long as the wide rows stay as they are. No I/O.
//!
//! Working that out is a walk over all rows under the inventory's lock, and every long read of a class asks the same.

use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::ranges::Range;
use lanternfold_scheme::Scheme;

use crate::inventory::Inventory;
use crate::scan::Needed;

/// Those of the classes of 4 and 16 slots, and as many for larger ones.
const MOST: usize = 40;

#[derive(Default)]
pub struct Coverings {
    /// The rows' [version](super::Leases::version) that they are of.
    version: u64,
    /// The one that was used last comes last.
    known: Vec<(Range, Arc<[Needed]>)>,
}

impl Inventory {
    /// As [`Self::stripes_of_range`]. A piece that has been lost since it was remembered is missed when it is read.
    pub fn covering(
        &mut self,
        scheme: &Scheme,
        snapshot: SnapshotId,
        range: Range,
    ) -> Option<Result<Arc<[Needed]>, Refusal>> {
        let is_ours = self.applied()?.number >= snapshot.number && self.manifest(snapshot).is_some();
        let Some(version) = self.leases.version(snapshot.number).filter(|_| is_ours) else {
            return Some(self.stripes_of_range(scheme, snapshot, range)?.map(Arc::from));
        };
        if std::mem::replace(&mut self.coverings.version, version) != version {
            self.coverings.known.clear();
        }
        let needed = match self.coverings.known.iter().position(|(known, _)| *known == range) {
            Some(at) => self.coverings.known.remove(at).1,
            None => match self.stripes_of_range(scheme, snapshot, range)? {
                Ok(needed) => needed.into(),
                Err(refusal) => return Some(Err(refusal)),
            },
        };
        let known = &mut self.coverings.known;
        known.drain(..known.len().saturating_sub(MOST - 1));
        known.push((range, needed.clone()));
        Some(Ok(needed))
    }
}
