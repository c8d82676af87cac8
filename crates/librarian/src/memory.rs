//! Keeping the library within its nodes' memory. Each server holds its whole shard there, with a tag for each name, and a
//! librarian the catalog. So without a limit one writer could end them all together, and again at every start.

use std::collections::BTreeMap;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Catalog;
use lanternfold_protocol::trust::{PublicKey, Roster};

use crate::seating::Edit;
use crate::subject::Subject;
use crate::text_index::IndexWrite;

/// What a server needs apart from its shard, by docs/capacity.md. Half of it is for the catalog.
const OTHER_NEEDS_BYTES: u64 = 1 << 30;
/// What a server holds for each name, while it builds a checkpoint.
const TAG_BYTES: u64 = 48;
/// A librarian has the names once in order, and once by their stripes.
const COPIES_OF_THE_CATALOG: u64 = 2;

/// How large a shard and the catalog are, and how large they may become.
pub struct Room {
    /// The shard and a quarter more, and what the catalog takes beyond its part of the other needs.
    of_servers: Use,
    /// The catalog, which may take three quarters of the memory.
    of_librarian: Use,
}

struct Use {
    bytes: u64,
    most_bytes: u64,
}

impl Room {
    /// `memories` has what servers say that they have, and what this `librarian` has, in KiB. The smallest servers do not
    /// count, up to as many as may be down, and so neither do liars.
    pub fn new(roster: &Roster, catalog: &Catalog, memories: &BTreeMap<PublicKey, u64>, librarian: &PublicKey) -> Self {
        let scheme = roster.scheme;
        let mut known: Vec<u64> = roster.servers.iter().filter_map(|node| memories.get(&node.key).copied()).collect();
        known.sort_unstable();
        let least = known.get(scheme.silent.max(scheme.colluders)).copied();
        let in_bytes = |kib: Option<u64>| kib.unwrap_or(u64::MAX).saturating_mul(1 << 10);
        let (memory, own_memory) = (in_bytes(least), in_bytes(memories.get(librarian).copied()));
        let widths: u64 = catalog.stripes().iter().flatten().map(|stripe| u64::from(stripe.width)).sum();
        let (shard_bytes, catalog_bytes) =
            (widths * scheme.lanes as u64, COPIES_OF_THE_CATALOG * catalog.listed_bytes());
        let other_needs = OTHER_NEEDS_BYTES.min(memory / 2);
        let excess = (TAG_BYTES * catalog.directory().names()).saturating_sub(other_needs / 2);
        // A library that is sized by the guide is never refused.
        Self {
            of_servers: Use { bytes: shard_bytes / 4 * 5 + excess, most_bytes: memory - other_needs },
            of_librarian: Use { bytes: catalog_bytes, most_bytes: own_memory / 4 * 3 },
        }
    }

    /// Deleting and undoing go on, and so does the index of the text for a while, which must drop what was deleted.
    pub fn check(&self, subject: &Subject) -> Result<(), Refusal> {
        let (eighths, fills_servers) = match subject {
            Subject::Document { edit: Edit::Put(_), .. } => (8, true),
            Subject::Document { edit: Edit::Describe(_) | Edit::Move(_), .. } => (8, false),
            Subject::Index(IndexWrite::Store { .. }) => (9, true),
            _ => return Ok(()),
        };
        let is_full = |it: &Use| it.bytes >= (it.most_bytes / 8).saturating_mul(eighths);
        let why = if fills_servers && is_full(&self.of_servers) {
            "the library fills its servers' memory; delete documents, or have the operators add memory"
        } else if is_full(&self.of_librarian) {
            "the library's names and details fill its librarian's memory; delete documents, or add memory"
        } else {
            return Ok(());
        };
        Err(Refusal::Unavailable(why.into()))
    }
}
