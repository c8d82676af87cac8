//! Answers queries for the blocks of the index of the text. They have circles of their own on the scan's threads, so that
//! a search never waits for a turn over all of the documents. Their pieces stay here even if workers scan those.

use std::sync::{Arc, Weak};

use futures::future::join_all;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Hands, Region, SnapshotId};
use lanternfold_protocol::queries::Span;
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;

use crate::LocalPiece;
use crate::inventory::Inventory;
use crate::scan::{PileScan, RegionScan, Scan, Scanner, Stored, View};

pub(crate) struct BlockScans {
    common: RegionScan<LocalPiece>,
    dealt: PileScan<LocalPiece>,
    piece_bytes: usize,
    /// For either region, the last view that was found to have only pieces of that length.
    checked: Mutex<[Weak<View<LocalPiece>>; 2]>,
}

/// The pieces that a set of queries covers.
pub(crate) struct Covered {
    /// All of them, for each query.
    pub whole: Arc<View<LocalPiece>>,
    /// A hand of them for each query, and the first query's hand.
    dealt: Option<(Arc<View<LocalPiece>>, usize)>,
}

impl Covered {
    /// As [`Inventory::view`]. `whole` is the region of `span`.
    pub fn new(inventory: &mut Inventory, id: SnapshotId, whole: Region, span: Span) -> Option<Result<Self, Refusal>> {
        let whole = inventory.view(id, whole);
        let dealt = match span {
            Span::Hands(set) => {
                inventory.view(id, Region::Dealt)?.map(|it| Some((it, usize::from(set) * span.slots())))
            }
            _ => Ok(None),
        };
        Some(whole?.and_then(|whole| Ok(Self { whole, dealt: dealt? })))
    }

    /// How many each query has coefficients for.
    pub fn stripes(&self) -> usize {
        let dealt = self.dealt.as_ref().map_or(0, |(view, _)| view.stripes());
        Hands { dealt, common: self.whole.stripes() }.stripes()
    }
}

impl BlockScans {
    pub fn new(scanner: &Scanner, scheme: Scheme) -> Self {
        let (lanes, width) = (scheme.lanes, scheme.for_blocks().unwrap_or(scheme).answer_bytes());
        let (common, dealt) = (RegionScan::new(scanner, lanes, width), PileScan::of_hands(scanner, lanes, width));
        Self { common, dealt, piece_bytes: lanes * width, checked: Mutex::default() }
    }

    /// Gives each scan its newest view. One whose region is not whole lets go of dropped pieces, if it `is_to_forget`.
    pub fn prepare(&self, inventory: &mut Inventory, is_to_forget: bool) {
        match inventory.newest_whole_view(Region::Blocks) {
            Some(view) => self.common.prepare(view),
            None if is_to_forget => self.common.forget_dropped(),
            None => {}
        }
        match inventory.newest_whole_view(Region::Dealt) {
            Some(view) => self.dealt.prepare(&view),
            None if is_to_forget => self.dealt.forget_dropped(),
            None => {}
        }
    }

    /// Only a thief places another piece there, and its bytes may have been left on disk.
    pub fn check(&self, covered: &Covered) -> Result<(), Refusal> {
        let views = [&covered.whole].into_iter().chain(covered.dealt.as_ref().map(|(view, _)| view));
        for (view, checked) in views.zip(&mut *self.checked.lock()) {
            if checked.as_ptr() != Arc::as_ptr(view) && view.pieces().any(|piece| piece.length() != self.piece_bytes) {
                return Err(Refusal::Unavailable("the index of the text has a stripe of the wrong width".into()));
            }
            *checked = Arc::downgrade(view);
        }
        Ok(())
    }

    /// For each query of a set, its lanes' totals. It must have passed its [check](Self::check).
    pub async fn answer(&self, covered: &Covered, queries: Vec<Vec<Vec<u8>>>) -> Vec<Vec<u8>> {
        let answer = async |(nth, lanes)| match &covered.dealt {
            Some((dealt, first)) if dealt.stripes() > 0 => {
                self.dealt.answer_hand(dealt, first + nth, (&self.common, covered.whole.clone()), lanes).await
            }
            _ => self.common.answer(covered.whole.clone(), lanes).await,
        };
        join_all(Vec::from_iter(queries.into_iter().enumerate().map(answer))).await
    }
}
