//! The last few [outsets](lanternfold_protocol::catalog::Brief::outset), from which a large library's newcomers start.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Blob, Checkpoint, Commit, Index, Manifest};
use lanternfold_protocol::messages::GetBlob;
use parking_lot::Mutex;

/// The older ones are for downloads that are under way.
const KEPT: usize = 8;

/// By the numbers of their snapshots.
#[derive(Default)]
pub struct Outsets(Mutex<BTreeMap<u64, Vec<Blob>>>);

impl Outsets {
    /// Takes in the `index` after `manifest`, on the way to the snapshot numbered `newest`.
    pub fn note(&self, manifest: &Manifest, index: &Index, newest: u64) {
        let is_wanted = manifest.makes_an_outset() && newest - manifest.number <= 2 * Commit::OUTSET_PERIOD;
        let new = is_wanted.then(|| (manifest.number, Checkpoint::of_index(index).to_blobs().1));
        let mut outsets = self.0.lock();
        outsets.retain(|number, _| (manifest.log_start()..manifest.number).contains(number));
        outsets.extend(new);
        if outsets.len() > KEPT {
            outsets.pop_first();
        }
    }

    pub fn blob(&self, wanted: &GetBlob) -> Option<Bytes> {
        let outsets = self.0.lock();
        let blob = outsets.get(&wanted.checkpoint)?.iter().find(|blob| blob.digest == wanted.digest)?;
        Some(blob.compressed.clone())
    }
}
