use std::collections::BTreeMap;
use std::ops::Bound;

use itertools::{EitherOrBoth, Itertools};

use crate::checkpoint::Summary;
use crate::name::PART_MARK;
use crate::{Checkpoint, Entry, Manifest, Name, Receipt, SnapshotId, Stripe, WriteId};

/// Writes remembered for their retries: several seconds even of a bulk import.
const RECEIPTS_KEPT: usize = 4096;

/// A library at one snapshot: a checkpoint, and the changes since.
#[derive(Clone)]
pub struct Catalog {
    base: Checkpoint,
    changes: BTreeMap<Name, Option<Entry>>,
    summary: Summary,
}

/// A document as a person sees it listed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Document<'a> {
    pub name: &'a str,
    /// That of its first part.
    pub entry: Entry,
    /// The slots that it lies in.
    pub parts: usize,
}

/// Two histories disagree, which only a lost register or a stolen librarian's key can bring about.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("two different snapshots have the number {0}; tell the library's tenant")]
pub struct Fork(pub u64);

impl Catalog {
    pub fn new(base: Checkpoint) -> Self {
        Self { changes: BTreeMap::new(), summary: Summary::clone(&base.summary), base }
    }

    /// Snapshot 0, with which a library begins.
    pub fn founding(entries: BTreeMap<Name, Entry>, stripes: Vec<Stripe>) -> Checkpoint {
        let summary = Summary { stripes: stripes.into_iter().map(Some).collect(), ..Summary::default() };
        Checkpoint::build(&summary, entries.iter().map(|(name, entry)| (name.as_str(), *entry)))
    }

    pub fn id(&self) -> SnapshotId {
        self.summary.id
    }

    pub fn snapshot(&self) -> u64 {
        self.id().number
    }

    pub fn stripes(&self) -> &[Option<Stripe>] {
        &self.summary.stripes
    }

    pub fn get(&self, name: &Name) -> Option<Entry> {
        let at = self.base.position(name.as_str());
        let in_base = (at < self.base.len() && self.base.name(at) == name.as_str()).then(|| self.base.entry(at));
        self.changes.get(name).copied().unwrap_or(in_base)
    }

    /// The documents whose names start with `prefix`, in name order.
    pub fn documents<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = Document<'a>> {
        let is_part = |(name, _): &(&str, Entry)| name.as_bytes().iter().nth_back(1) == Some(&(PART_MARK as u8));
        self.starting_with(prefix).peekable().batching(move |entries| {
            let (name, entry) = entries.find(|entry| !is_part(entry))?;
            Some(Document { name, entry, parts: 1 + entries.peeking_take_while(is_part).count() })
        })
    }

    /// Every entry in name order, those of long documents' further parts too.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Entry)> {
        self.starting_with("")
    }

    /// The entries whose names start with `prefix`, in name order.
    pub fn starting_with<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, Entry)> {
        let base = (self.base.position(prefix)..self.base.len()).map(|at| (self.base.name(at), self.base.entry(at)));
        let changes = self.changes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        base.merge_join_by(changes, |(old, _), (new, _)| (*old).cmp(new.as_str()))
            .filter_map(|merged| match merged {
                EitherOrBoth::Left(unchanged) => Some(unchanged),
                EitherOrBoth::Right((name, entry)) | EitherOrBoth::Both(_, (name, entry)) => {
                    Some((name.as_str(), (*entry)?))
                }
            })
            .take_while(move |(name, _)| name.starts_with(prefix))
    }

    /// Moves on to the next snapshot.
    pub fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        if manifest.parent_id() != self.id() {
            return Err(Fork(self.snapshot()));
        }
        self.changes.extend(manifest.names.iter().cloned());
        let Summary { id, stripes, receipts, forgotten } = &mut self.summary;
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
        Ok(())
    }

    /// What became of a recent write.
    pub fn receipt(&self, write: WriteId) -> Option<Receipt> {
        self.summary.receipts.iter().find_map(|&(id, receipt)| (id == write).then_some(receipt))
    }

    /// Whether a write made after `snapshot` would still have its receipt, had it been applied.
    pub fn remembers_writes_after(&self, snapshot: u64) -> bool {
        snapshot >= self.summary.forgotten
    }

    pub fn to_checkpoint(&self) -> Checkpoint {
        Checkpoint::build(&self.summary, self.iter())
    }
}
