//! A snapshot's pieces as queries see them: one view for each [`Region`], in which a piece lies at its stripe's place.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_protocol::catalog::{Numbering, Region};
use lanternfold_protocol::trust::Digest;

use super::{Gaps, Inventory, LocalPiece};
use crate::scan::View;

/// Each snapshot looks for no more of the pieces that it lacks at a time, or every commit would cost as much as the backlog.
const AWAITED_AT_ONCE: usize = 1024;

/// One region at one snapshot.
#[derive(Default)]
pub struct RegionView {
    pub view: Arc<View<LocalPiece>>,
    /// A server that lacks much of another region would otherwise go through all of that for each query.
    lacking: Option<Awaited>,
}

/// Pieces of a region that may not have come.
struct Awaited {
    /// As of this count of [`Gaps::added`].
    added: u64,
    roots: BTreeSet<Digest>,
    is_all: bool,
}

/// By region.
pub type RegionViews = [RegionView; Region::ALL.len()];

impl RegionView {
    /// Those of a snapshot whose pieces are in `stripes`, by their own numbers. They share what they can with those `before`.
    pub fn all(stripes: &View<LocalPiece>, numbering: &Numbering, before: Option<&RegionViews>) -> RegionViews {
        Region::ALL.map(|region| {
            let pieces = numbering.of(region).iter().map(|&stripe| stripes.get(stripe? as usize));
            let before = before.map(|before| before[region as usize].view.clone()).unwrap_or_default();
            Self { view: before.changed_to(pieces), lacking: None }
        })
    }

    /// The roots of its pieces that have not come, up to so many.
    pub fn lacking(&mut self, gaps: &Gaps, most: usize) -> Vec<Digest> {
        if gaps.is_empty() {
            return Vec::new();
        }
        self.lacking.take_if(|awaited| awaited.added != gaps.added());
        let look = || {
            let roots = self.view.pieces().filter(|piece| !piece.has_come() && gaps.has(&piece.root));
            let roots = Vec::from_iter(roots.map(|piece| piece.root).take(AWAITED_AT_ONCE));
            Awaited { added: gaps.added(), is_all: roots.len() < AWAITED_AT_ONCE, roots: BTreeSet::from_iter(roots) }
        };
        let awaited = self.lacking.get_or_insert_with(look);
        let mut lacking = Vec::new();
        while let Some(root) = (lacking.len() < most).then(|| awaited.roots.pop_first()).flatten() {
            lacking.extend(gaps.has(&root).then_some(root));
        }
        awaited.roots.extend(&lacking);
        if lacking.len() < most && !awaited.is_all {
            *awaited = look();
            return awaited.roots.iter().copied().take(most).collect();
        }
        lacking
    }
}

impl Inventory {
    /// Gives every view the pieces that `local_pieces` now has under the same roots.
    pub(super) fn renew_views(&mut self) {
        let mut renewed = <[Arc<View<LocalPiece>>; 1 + Region::ALL.len()]>::default();
        for snapshot in &mut self.snapshots {
            let views = snapshot.regions.iter_mut().map(|region| &mut region.view).chain([&mut snapshot.view]);
            for (view, before) in views.zip(&mut renewed) {
                let pieces = (0..view.stripes()).map(|at| Some(&self.local_pieces[&view.get(at)?.root]));
                *before = before.clone().changed_to(pieces);
                *view = before.clone();
            }
        }
    }
}
