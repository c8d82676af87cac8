//! Where every name lies, in a form that a reader can consult privately without holding it.
//!
//! Each node derives the directory from the manifests, so it costs nothing on the wire and no server can lack a part of
//! it. Its entries are sorted into [buckets](bucket). One that overflows is split, and the new part takes the next number,
//! so no choice of names can overfill it, and nothing is ever rehashed. As many buckets as there are seats make a stripe,
//! which a server [codes for itself](coded). A reader has only the [`Guide`].

mod bucket;
mod coded;
mod guide;
mod pass;
mod updates;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lanternfold_scheme::{Scheme, Slot};
use serde::{Deserialize, Serialize};

use self::bucket::{Bucket, Fact};
pub use self::coded::CodedDirectory;
pub use self::guide::{DirectoryChanges, Guide, Whereabouts};
pub use self::pass::BucketQueries;
use self::updates::Update;
pub use self::updates::{Tally, Updates};
use crate::catalog::wide::RowChanges;
use crate::catalog::{
    Brief, CheckpointId, Commit, Fork, Manifest, Move, Part, RowId, Section, SnapshotId, Stripe, WideRow,
};
use crate::trust::Digest;
use crate::trust::encoding::{Malformed, decode, encode};

/// The directory at one snapshot. Copies share the buckets that they have in common.
#[derive(Clone)]
pub struct Directory {
    id: SnapshotId,
    sizing: Sizing,
    names: u64,
    is_large: bool,
    stripes: Vec<Arc<Buckets>>,
    /// Each bucket's lowest key and its number, by key.
    order: Arc<Vec<(u64, u32)>>,
}

/// What a library's genesis fixes about its directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sizing {
    /// The library's.
    pub scheme: Scheme,
    /// Once it has had so many names, a library is *large* for good: devices hold none of them, and look each one up.
    pub large_from: u64,
}

/// Those of one stripe, by seat.
#[derive(Clone, Default)]
struct Buckets {
    seats: Vec<Arc<Bucket>>,
    digest: OnceLock<Digest>,
}

impl Sizing {
    /// An index of so many names is 5 MB.
    pub const USUAL_LARGE_FROM: u64 = 600_000;

    /// That of every library outside tests.
    pub fn usual(scheme: Scheme) -> Self {
        Self::new(scheme, None)
    }

    /// A test can have a library be large with fewer names.
    pub fn new(scheme: Scheme, large_from: Option<u64>) -> Self {
        Self { scheme, large_from: large_from.unwrap_or(Self::USUAL_LARGE_FROM) }
    }
}

impl Directory {
    /// Of snapshot 0, which has these short keys in these slots, and these wide rows.
    pub fn founding<'a>(
        sizing: Sizing,
        slots: impl Iterator<Item = (u64, Slot)>,
        rows: impl Iterator<Item = (RowId, &'a Arc<WideRow>)>,
    ) -> Self {
        let mut entries = Vec::from_iter(slots.map(|(key, slot)| (key, Fact::slot(slot))));
        let names = entries.len() as u64;
        entries.extend(berths(rows));
        entries.sort_unstable();
        entries.dedup_by_key(|(key, fact)| (*key, fact.kind()));
        let buckets = Bucket::holding(&sizing.scheme, 0..=u64::MAX, &entries);
        Self::of(SnapshotId::default(), sizing, names, names >= sizing.large_from, buckets)
    }

    fn of(id: SnapshotId, sizing: Sizing, names: u64, is_large: bool, buckets: Vec<Bucket>) -> Self {
        let mut order = Vec::from_iter(buckets.iter().map(|bucket| *bucket.keys().start()).zip(0..));
        order.sort_unstable();
        let mut directory = Self { id, sizing, names, is_large, stripes: Vec::new(), order: order.into() };
        buckets.into_iter().enumerate().for_each(|(number, bucket)| directory.set(number, bucket));
        directory
    }

    /// How many names it has, those of blocks too.
    pub fn names(&self) -> u64 {
        self.names
    }

    /// See [`Sizing::large_from`].
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// The slot of the name with this short key. The time that this takes depends on the key.
    pub fn get(&self, key: u64) -> Option<Slot> {
        let mut entries = self.bucket(self.number_of(key)).entries();
        entries.find_map(|(other, fact)| fact.to_slot().filter(|_| other == key))
    }

    /// What a reader holds of it.
    pub fn guide(&self) -> Guide {
        Guide::new(&self.sizing.scheme, &self.changes_since(0), self.is_large)
    }

    /// Fills in what follows from the rest of `commit`: the directory after it, and its brief. `stripes` are its parent's.
    pub fn complete(&self, commit: Commit, stripes: &[Option<Stripe>], outset: CheckpointId) -> Commit {
        let mut next = self.clone();
        next.take_in(&commit);
        let brief = next.is_large.then(|| self.brief_of(&commit, stripes, outset));
        Commit { directory: next.changes_since(self.order.len()), brief, ..commit }
    }

    fn brief_of(&self, commit: &Commit, stripes: &[Option<Stripe>], outset: CheckpointId) -> Brief {
        let scheme = &self.sizing.scheme;
        let (number, narrow) = (|slot| scheme.stripe_and_seat(slot).0, scheme.for_blocks().map(|it| it.answer_bytes()));
        let stripe_of = |moved: &Move| match moved.from {
            Some(from) => stripes.get(number(from))?.as_ref(),
            None => commit.stripes.iter().find(|new| Some(new.0 as usize) == moved.to.map(number))?.1.as_ref(),
        };
        let is_block = |moved: &Move| stripe_of(moved).is_some_and(|stripe| Some(stripe.width as usize) == narrow);
        let (blocks, documents): (Vec<_>, Vec<_>) = commit.moves.iter().copied().partition(is_block);
        let runs = |end: fn(&Move) -> Option<Slot>| blocks.iter().filter_map(|it| Some((end(it)?, it.key))).collect();

        let moved = documents.iter().filter(|moved| moved.from != moved.to);
        let updates = moved.map(|moved| Update { key: moved.key, fact: moved.to.map(Fact::slot) });
        let updates = updates.chain(berths(commit.new_rows()).map(|(key, fact)| Update { key, fact: Some(fact) }));
        let (blocks, rows) = ([runs(|it| it.from), runs(|it| it.to)], RowChanges::of(commit).without_names());
        Brief { outset, blocks, rows, updates: Updates::new(updates.collect()) }
    }

    /// Its section of a checkpoint.
    pub fn to_bytes(&self) -> Vec<u8> {
        let buckets = Vec::from_iter((0..self.order.len()).map(|number| self.bucket(number).bytes()));
        encode(&(self.id, self.sizing, self.names, self.is_large, buckets))
    }

    fn changes_since(&self, buckets: usize) -> DirectoryChanges {
        let fences = (buckets..self.order.len()).map(|number| (*self.bucket(number).keys().start()).into());
        let (root, stripes) = (self.tree()[Scheme::DIRECTORY_HEIGHT][0], self.stripes.len() as u32);
        DirectoryChanges { root, stripes, fences: fences.collect() }
    }

    fn take_in(&mut self, commit: &Commit) {
        // By bucket, key and kind of fact. A berth outlasts its name's moves, since a stub can move without its row.
        let mut changes = BTreeMap::<usize, BTreeMap<(u64, u32), Option<Fact>>>::new();
        let mut note = |key, kind, fact| _ = changes.entry(self.number_of(key)).or_default().insert((key, kind), fact);
        let redescribed = Fact::redescribed(commit.number);
        for one in &commit.moves {
            if one.is_redescribed && self.is_large {
                note(one.key, redescribed.kind(), Some(redescribed));
            }
            match one.to.map(Fact::slot) {
                Some(fact) => note(one.key, fact.kind(), Some(fact)),
                None => Fact::KINDS.into_iter().for_each(|kind| note(one.key, kind, None)),
            }
        }
        berths(commit.new_rows()).for_each(|(key, fact)| note(key, fact.kind(), Some(fact)));

        let names_in = |entries: &[(u64, Fact)]| entries.iter().filter_map(|(_, fact)| fact.to_slot()).count() as u64;
        for (number, changes) in changes {
            let mut entries = Vec::from_iter(self.bucket(number).entries());
            self.names = self.names.saturating_sub(names_in(&entries));
            for ((key, kind), fact) in changes {
                let found = entries.binary_search_by_key(&(key, kind), |(key, fact)| (*key, fact.kind()));
                entries.splice(found.map_or_else(|at| at..at, |at| at..at + 1), fact.map(|fact| (key, fact)));
            }
            self.names += names_in(&entries);
            let mut parts = Bucket::holding(&self.sizing.scheme, self.bucket(number).keys(), &entries).into_iter();
            self.set(number, parts.next().expect("even no entries have a bucket"));
            for part in parts {
                let (order, fence) = (Arc::make_mut(&mut self.order), *part.keys().start());
                let number = order.len();
                order.insert(order.partition_point(|&(other, _)| other < fence), (fence, number as u32));
                self.set(number, part);
            }
        }
        self.is_large |= commit.is_large() || self.names >= self.sizing.large_from;
    }

    fn number_of(&self, key: u64) -> usize {
        self.order[self.order.partition_point(|&(fence, _)| fence <= key) - 1].1 as usize
    }

    fn bucket(&self, number: usize) -> &Bucket {
        let (stripe, seat) = self.sizing.scheme.stripe_and_seat(Slot(number as u32));
        &self.stripes[stripe].seats[seat]
    }

    /// Replaces a bucket, or adds the next.
    fn set(&mut self, number: usize, bucket: Bucket) {
        let (stripe, seat) = self.sizing.scheme.stripe_and_seat(Slot(number as u32));
        self.stripes.resize_with(self.stripes.len().max(stripe + 1), Arc::default);
        let Buckets { seats, digest } = Arc::make_mut(&mut self.stripes[stripe]);
        seats.splice(seat..seats.len().min(seat + 1), [Arc::new(bucket)]);
        digest.take();
    }

    /// Each level of the hash tree over the stripes, up to the root. Only what has changed is hashed below that.
    fn tree(&self) -> Vec<Vec<Digest>> {
        let digest = |stripe: &Arc<Buckets>| *stripe.digest.get_or_init(|| joined(&stripe.leaves(&self.sizing.scheme)));
        let above = |level: &Vec<Digest>| {
            Some(level.chunks(2).map(|pair| joined(&[pair[0], pair.get(1).copied().unwrap_or_default()])).collect())
        };
        let levels = std::iter::successors(Some(self.stripes.iter().map(digest).collect()), above);
        levels.take(Scheme::DIRECTORY_HEIGHT + 1).collect()
    }
}

impl Default for Directory {
    fn default() -> Self {
        Self::founding(Sizing::usual(Scheme::default()), std::iter::empty(), std::iter::empty())
    }
}

impl Part for Directory {
    const SECTIONS: &[Section] = &[Section::Directory];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        let (id, sizing, names, is_large, buckets): (_, Sizing, _, _, Vec<Bytes>) = decode(&sections[0])?;
        let buckets = buckets.into_iter().map(|bytes| Bucket::parse(&sizing.scheme, bytes));
        let directory = Self::of(id, sizing, names, is_large, buckets.collect::<Result<_, _>>()?);
        if matches!(directory.order.first(), Some((0, _))) { Ok(directory) } else { Err(Malformed) }
    }

    fn id(&self) -> SnapshotId {
        self.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        manifest.follows(self.id)?;
        self.take_in(manifest);
        self.id = manifest.id();
        Ok(())
    }
}

impl Buckets {
    /// One for each seat. That of a free one is zeros.
    fn leaves(&self, scheme: &Scheme) -> Vec<Digest> {
        (0..scheme.seats).map(|seat| self.seats.get(seat).map_or(Digest::default(), |it| it.leaf(scheme))).collect()
    }
}

fn berths<'a>(rows: impl Iterator<Item = (RowId, &'a Arc<WideRow>)>) -> impl Iterator<Item = (u64, Fact)> {
    rows.filter(|(_, row)| row.kept_by.is_none()).flat_map(|(id, row)| {
        (0..)
            .zip(&row.lodgers)
            .flat_map(move |(seat, lodger)| Fact::berth(id.short(), seat).map(|fact| (lodger.key, fact)))
    })
}

fn joined(digests: &[Digest]) -> Digest {
    Digest::of_parts(digests.iter().map(|digest| &digest.0[..]))
}

#[cfg(test)]
mod tests;
