//! What a server keeps of a snapshot.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::{
    Archive, History, Manifest, Part, Receipt, Section, SnapshotId, Stripe, TextIndex, WideRows, WriteId,
};
use crate::trust::encoding::{Malformed, decode};

/// Writes remembered for their retries: several seconds even of a bulk import.
const RECEIPTS_KEPT: usize = 4096;

/// All of a snapshot but its names. It is what a server needs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    pub(super) id: SnapshotId,
    pub(super) stripes: Vec<Option<Stripe>>,
    /// The latest writes, oldest first.
    pub(super) receipts: VecDeque<(WriteId, Receipt)>,
    /// No write committed after this snapshot is missing from `receipts`.
    pub(super) forgotten: u64,
    pub(super) text_index: TextIndex,
    pub(super) wide: WideRows,
    pub(super) archive: Archive,
    pub(super) history: History,
}

/// Two histories disagree, which only a lost register or a stolen librarian's key can bring about.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("two different snapshots have the number {0}; tell the library's tenant")]
pub struct Fork(pub u64);

impl Summary {
    /// Every stripe by its number, with `None` for one that is empty.
    pub fn stripes(&self) -> &[Option<Stripe>] {
        &self.stripes
    }

    /// The log and the earlier versions.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Where the long documents lie.
    pub fn wide(&self) -> &WideRows {
        &self.wide
    }

    /// The hashes of its manifest and of all before it.
    pub fn history(&self) -> &History {
        &self.history
    }

    pub(super) fn weigh(&mut self) {
        self.archive.wide_bytes = self.wide.kept_bytes();
    }
}

impl Part for Summary {
    const SECTIONS: &[Section] = &[Section::Summary];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        let mut summary: Self = decode(&sections[0])?;
        summary.weigh();
        Ok(summary)
    }

    fn id(&self) -> SnapshotId {
        self.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        manifest.follows(self.id)?;
        let Self { id, stripes, receipts, forgotten, text_index, wide, archive, history } = self;
        history.apply(manifest)?;
        wide.apply(manifest);
        archive.apply(&manifest.archive);
        if let Some(new) = &manifest.text_index {
            text_index.clone_from(new);
        }
        *id = manifest.id();
        stripes.resize(manifest.stripe_count as usize, None);
        for (number, version) in &manifest.stripes {
            if let Some(stripe) = stripes.get_mut(*number as usize) {
                stripe.clone_from(version);
            }
        }
        receipts
            .extend(manifest.writes.iter().map(|&(write, existed)| (write, Receipt { snapshot: id.number, existed })));
        for (_, receipt) in receipts.drain(..receipts.len().saturating_sub(RECEIPTS_KEPT)) {
            *forgotten = receipt.snapshot;
        }
        if !(manifest.wide.dropped.is_empty() && manifest.wide.added.is_empty()) {
            self.weigh();
        }
        Ok(())
    }
}
