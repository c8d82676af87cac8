//! Keeping the library within its servers' memory. Each holds its whole shard there, so without a limit one writer could
//! end all 40 together, and again at every start.

use std::collections::BTreeMap;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Catalog;
use lanternfold_protocol::trust::{PublicKey, Roster};

use crate::Subject;
use crate::seating::Edit;
use crate::text_index::IndexWrite;

/// What a server needs apart from its shard, by docs/capacity.md.
const OTHER_NEEDS_BYTES: u64 = 1 << 30;

/// How large a shard is, and how large it may become.
pub struct Room {
    shard_bytes: u64,
    most_bytes: u64,
}

impl Room {
    /// `memories` has what servers say that they have, in KiB. The smallest of a cell do not count, up to as many as may be
    /// down, and so neither do liars.
    pub fn new(roster: &Roster, catalog: &Catalog, memories: &BTreeMap<PublicKey, u64>) -> Self {
        let scheme = roster.scheme;
        let of_cells = roster.cells.iter().filter_map(|cell| {
            let mut known: Vec<u64> = cell.servers.iter().filter_map(|node| memories.get(&node.key).copied()).collect();
            known.sort_unstable();
            known.get(scheme.silent.max(scheme.colluders)).copied()
        });
        let memory = of_cells.min().unwrap_or(u64::MAX).saturating_mul(1 << 10);
        let widths: u64 = catalog.stripes().iter().flatten().map(|stripe| u64::from(stripe.width)).sum();
        // A library that is sized by the guide, with a quarter more than its shard, is never refused.
        Self {
            shard_bytes: widths * scheme.lanes as u64,
            most_bytes: (memory - OTHER_NEEDS_BYTES.min(memory / 2)) / 5 * 4,
        }
    }

    /// Deleting and undoing go on, and so does the index of the text for a while, which must drop what was deleted.
    pub fn check(&self, subject: &Subject) -> Result<(), Refusal> {
        let most_bytes = match subject {
            Subject::Document { edit: Edit::Put(_), .. } => self.most_bytes,
            Subject::Index(IndexWrite::Store { .. }) => self.most_bytes / 8 * 9,
            _ => u64::MAX,
        };
        let why = "the library fills its servers' memory; delete documents, or have the operators add memory";
        if self.shard_bytes < most_bytes { Ok(()) } else { Err(Refusal::Unavailable(why.into())) }
    }
}
