//! All that a retrieval needs of the catalog: a short hash of each name in each slot, and a digest for each stripe.
//!
//! Finding a name reads all of it and branches on none of it, so it takes the same time for every name, present or not.
//! In a large library it has the hashes of blocks alone, and a [`Guide`] for looking the other names up.

mod places;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lanternfold_scheme::{Scheme, Slot};

use crate::catalog::brief::KeyRuns;
use crate::catalog::checkpoint::{read_header, take, write_header};
use crate::catalog::keys::Keys;
use crate::catalog::seat::empty_digest;
use crate::catalog::select::Mask;
use crate::catalog::{
    Catalog, CheckpointId, Commit, Fork, GenerationId, Guide, Location, Manifest, Move, Name, NameKey, Numbering, Part,
    Placing, ReadersPart, Region, Section, SnapshotId, Stripe, Tally, TextIndex, Updates, Whereabouts, WideIndex,
};
use crate::trust::Digest;
use crate::trust::encoding::{Malformed, decode, encode_after};

/// Snapshots that can still be searched behind the newest, for devices that share an index and pinned earlier.
const STEPS_KEPT: usize = 1024;
/// No name has this key.
const NONE: u64 = 0;

/// The index at one snapshot, and at the few before it.
#[derive(Clone, Default)]
pub struct Index {
    id: SnapshotId,
    keys: Keys,
    stripes: Vec<Bound>,
    /// `None` until a commit has had a placing. It then follows from the stripes' widths.
    numbering: Option<Arc<Numbering>>,
    text_index: Arc<TextIndex>,
    wide: WideIndex,
    guide: Guide,
    /// That of the last commit that was applied. No checkpoint has one.
    tally: Option<Tally>,
    /// Oldest first.
    steps: VecDeque<Arc<Step>>,
    empty: OnceLock<Digest>,
}

/// What a reader needs of a stripe. The default stands for one with no documents.
#[derive(Clone, Copy, Default, PartialEq)]
struct Bound {
    width: u32,
    digest: Digest,
}

/// The way back over one commit.
struct Step {
    /// The snapshot before the commit, and how many stripes it had.
    from: (SnapshotId, usize),
    /// Each change of a slot: the key that left it and the key that came, of which one is [`NONE`].
    slots: Vec<(u32, u64, u64)>,
    /// The stripes that changed, as they were.
    stripes: Vec<(u32, Bound)>,
    /// What undoes its placing, if there was a numbering before it.
    placing: Option<Placing>,
    /// The directory's root before it, and how many buckets that had.
    directory: (Digest, usize),
    updates: Updates,
}

/// The outcome of looking for a name.
pub struct Found {
    /// Its slot goes by the stripe's place in the region. A name that is absent gets the empty place that follows the last.
    pub location: Location,
    /// How many places the region has.
    pub stripes: usize,
}

impl Index {
    pub(crate) fn of(catalog: &Catalog) -> Self {
        let stripes = catalog.stripes().iter().map(Bound::of).collect();
        let text_index = catalog.text_index().clone().into();
        let is_kept = |(name, _): &(Name, _)| !catalog.is_large() || GenerationId::of_block(name.as_str()).is_some();
        let keys = catalog
            .iter()
            .take_while(is_kept)
            .map(|(name, entry)| (entry.slot.0, catalog.keyring().tag(&name).short()));
        let keys = keys.filter(|&(slot, _)| may_exist(slot, catalog.stripes().len())).collect();
        let (mut wide, guide) = (WideIndex::of(catalog.wide()), catalog.directory().guide());
        if catalog.is_large() {
            wide.forget_names();
        }
        Self { id: catalog.id(), keys, stripes, text_index, wide, guide, ..Self::default() }
    }

    /// Whether the library is [large](crate::catalog::Sizing::large_from), so that [`Self::find`] finds only blocks.
    pub fn is_large(&self) -> bool {
        self.guide.is_large()
    }

    /// That of its newest snapshot, if the library is large.
    pub fn tally(&self) -> Option<Tally> {
        self.is_large().then(|| self.tally.unwrap_or(Tally::beginning_at(self.id.number)))
    }

    /// For look-ups at the snapshot `pinned`. `None` as for [`Self::find`].
    pub fn guide_at(&self, pinned: SnapshotId) -> Result<Option<Guide>, Fork> {
        Ok(self.way_back(pinned)?.map(|(first, _)| self.guide_before(first)))
    }

    /// What has become of the names of snapshot `from` by snapshot `pinned`, if that is known for them all.
    pub fn updates(&self, from: SnapshotId, pinned: SnapshotId) -> Option<Updates> {
        let (first, end) = (self.way_back(from).ok()??.0, self.way_back(pinned).ok()??.0);
        Updates::joined((first <= end).then(|| self.steps.range(first..end))?.map(|step| &step.updates))
    }

    fn guide_before(&self, step: usize) -> Guide {
        self.steps.get(step).map_or_else(|| self.guide.clone(), |step| self.guide.back_at(step.directory))
    }

    /// How many stripes a plain query covers at the snapshot `pinned`, if [`Self::find`] can search that.
    pub fn stripes_at(&self, pinned: SnapshotId) -> Result<Option<usize>, Fork> {
        Ok(self.way_back(pinned)?.map(|(first, stripes)| {
            self.numbering_before(first).map_or(stripes, |numbering| numbering.of(Region::Documents).len())
        }))
    }

    /// The index of the documents' text at the newest snapshot, and at all since it was switched to.
    pub fn text_index(&self) -> &Arc<TextIndex> {
        &self.text_index
    }

    /// The wide rows, at every snapshot that [`Self::find`] can search.
    pub fn wide(&self) -> &WideIndex {
        &self.wide
    }

    /// About how long its section of a checkpoint is.
    pub fn stored_bytes(&self) -> usize {
        self.keys.len() * size_of::<u64>() + size_of_val(&self.stripes[..])
    }

    /// The first step after `pinned`, and how many stripes that snapshot has.
    fn way_back(&self, pinned: SnapshotId) -> Result<Option<(usize, usize)>, Fork> {
        let ahead = self.id.number.checked_sub(pinned.number);
        let Some(first) = ahead.and_then(|ahead| self.steps.len().checked_sub(ahead as usize)) else { return Ok(None) };
        let (id, stripes) = self.steps.get(first).map_or((self.id, self.stripes.len()), |step| step.from);
        if id == pinned { Ok(Some((first, stripes))) } else { Err(Fork(pinned.number)) }
    }

    /// Where `name` lies at the snapshot `pinned`. `None` if the index is behind that, or too far ahead of it.
    pub fn find(&self, scheme: &Scheme, name: &NameKey, pinned: SnapshotId) -> Result<Option<Found>, Fork> {
        let Some((first, _)) = self.way_back(pinned)? else { return Ok(None) };
        let (key, back) = (name.short(), self.steps.range(first..).rev());

        // One more than the slot, or 0.
        let mut found = self.keys.find(key);
        for &(slot, before, after) in back.flat_map(|step| step.slots.iter().rev()) {
            found = Mask::of(after == key).word(0, found);
            found = Mask::of(before == key).word(slot + 1, found);
        }
        let whereabouts = Whereabouts { slot: found.wrapping_sub(1), ..self.wide.whereabouts(name, pinned.number) };
        self.find_by(scheme, name, whereabouts, pinned)
    }

    /// The same for a name whose `whereabouts` at that snapshot have been looked up.
    pub fn find_by(
        &self,
        scheme: &Scheme,
        name: &NameKey,
        whereabouts: Whereabouts,
        pinned: SnapshotId,
    ) -> Result<Option<Found>, Fork> {
        let Some((first, stripes)) = self.way_back(pinned)? else { return Ok(None) };
        // Only a rogue librarian seats a document outside the library. It then counts as absent.
        let (found, absent) = (whereabouts.slot, scheme.slot(stripes, 0).0);
        let slot = Slot(Mask::of(found < absent).word(found, absent));

        let (number, seat) = scheme.stripe_and_seat(slot);
        let number = number as u32;
        let then = self.steps.range(first..).rev().flat_map(|step| step.stripes.iter().rev().copied());
        let empty = Bound { width: 0, digest: *self.empty.get_or_init(|| empty_digest(scheme)) };
        let versions = (0..).zip(self.stripes.iter().copied()).chain(then).chain([(stripes as u32, empty)]);
        let digest =
            versions.fold(Digest::default(), |own, (at, other)| Mask::of(at == number).digest(other.digest, own));
        // No seat verifies under zeros.
        let digest = Mask::of(whereabouts.is_forged).digest(Digest::default(), digest);
        let berth = (whereabouts.row, whereabouts.seat);
        // A stripe that a rogue has given no place is not fetched, and so fails its verification.
        let (place, stripes) = self.numbering_before(first).map_or((number, stripes), |numbering| {
            (numbering.place_of(Region::Documents, number), numbering.of(Region::Documents).len())
        });
        let slot = scheme.slot(place as usize, seat);
        Ok(Some(Found { location: Location { slot, name: *name, digest, berth }, stripes }))
    }

    /// The index of the snapshot `pinned` alone, without that of the text. `None` as for [`Self::find`].
    pub fn at(&self, pinned: SnapshotId) -> Result<Option<Self>, Fork> {
        Ok(self.without_wide_rows_at(pinned)?.map(|rest| Self { wide: self.wide.at(pinned.number), ..rest }))
    }

    fn without_wide_rows_at(&self, pinned: SnapshotId) -> Result<Option<Self>, Fork> {
        let Some((first, count)) = self.way_back(pinned)? else { return Ok(None) };
        let mut keys = self.keys.clone();
        for step in self.steps.range(first..).rev() {
            for &(slot, left, came) in step.slots.iter().rev() {
                if left == NONE { keys.remove(slot, came) } else { keys.insert(slot, left) }
            }
        }
        Ok(Some(Self {
            id: pinned,
            keys,
            stripes: self.stripes_before(first, count),
            numbering: self.numbering_before(first),
            guide: self.guide_before(first),
            empty: self.empty.clone(),
            ..Self::default()
        }))
    }

    /// The `count` stripes that there were before a step.
    fn stripes_before(&self, step: usize, count: usize) -> Vec<Bound> {
        let mut stripes = self.stripes.clone();
        stripes.resize(count, Bound::default());
        let changes = self.steps.range(step..).rev().flat_map(|step| step.stripes.iter().rev());
        for &(number, before) in changes.filter(|change| (change.0 as usize) < count) {
            stripes[number as usize] = before;
        }
        stripes
    }

    fn keeps_keys_of(&self, slot: u32) -> bool {
        let (seats, width) = self.guide.stripes_of_blocks;
        let stripe = slot.checked_div(seats).and_then(|number| self.stripes.get(number as usize));
        if self.is_large() { stripe.is_some_and(|it| it.width == width) } else { may_exist(slot, self.stripes.len()) }
    }
}

/// Whether so many stripes could have this slot, with any number of seats.
fn may_exist(slot: u32, stripes: usize) -> bool {
    (slot as usize) / 256 < stripes
}

impl Part for Index {
    const SECTIONS: &[Section] = &[Section::Index];

    fn parse(sections: &[Bytes]) -> Result<Self, Malformed> {
        let bytes = &mut &sections[0][..];
        let (id, [count, words]) = read_header(bytes)?;
        let bound = |(&width, &digest)| Bound { width: u32::from_le_bytes(width), digest: Digest(digest) };
        let stripes = take(bytes, count)?.iter().zip(take(bytes, count)?).map(bound).collect();
        let words = take(bytes, words)?;
        let ((text_index, wide, guide, runs), rest): ((_, _, Guide, KeyRuns), _) =
            postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
        // Either may be left out. A tally is two numbers, and a numbering at least three.
        let (numbering, rest) = match rest.is_empty() || decode::<Tally>(rest).is_ok() {
            true => (None, rest),
            false => postcard::take_from_bytes(rest).map(|(it, rest)| (Some(it), rest)).map_err(|_| Malformed)?,
        };
        let tally = (!rest.is_empty()).then(|| decode(rest)).transpose()?;
        let blocks = runs.iter().filter(|&(slot, _)| may_exist(slot, count));
        let keys = if guide.is_large() { blocks.collect() } else { Keys::from_words(words) };
        Ok(Self { id, keys, stripes, numbering, text_index, wide, guide, tally, ..Self::default() })
    }

    fn start(newest: &Manifest) -> (CheckpointId, u64) {
        let Some(brief) = &newest.brief else { return (newest.checkpoint, newest.log_start()) };
        let is_later = (newest.checkpoint.number + 1..newest.number).contains(&brief.outset.number);
        let start = if is_later { brief.outset } else { newest.checkpoint };
        (start, newest.log_start().max(start.number.saturating_sub(4 * Commit::OUTSET_PERIOD)))
    }

    fn id(&self) -> SnapshotId {
        self.id
    }

    fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        manifest.follows(self.id)?;
        let (from, count) = ((self.id, self.stripes.len()), manifest.stripe_count as usize);
        let (placing, mut stripes) = (self.place(manifest), Vec::new());
        self.stripes.resize(count.max(from.1), Bound::default());
        for (number, version) in &manifest.stripes {
            if let Some(bound) = self.stripes.get_mut(*number as usize) {
                stripes.push((*number, std::mem::replace(bound, Bound::of(version))));
            }
        }
        let (was_large, directory) = (self.is_large(), self.guide.apply(manifest));
        let [left, taken] = match &manifest.brief {
            Some(brief) => brief.blocks.each_ref().map(|runs| Vec::from_iter(runs.iter())),
            None => [|it: &Move| it.from, |it: &Move| it.to]
                .map(|end| manifest.moves.iter().filter_map(|moved| Some((end(moved)?.0, moved.key))).collect()),
        };
        let mut slots = Vec::new();
        for (slot, key) in left {
            if self.keys.in_slot(slot).contains(&key) {
                self.keys.remove(slot, key);
                slots.push((slot, key, NONE));
            }
        }
        if self.is_large() && !was_large {
            let (seats, width) = self.guide.stripes_of_blocks;
            // A stripe that had documents until this commit may have blocks now.
            let had_blocks = |slot| !stripes.iter().any(|&(at, old)| at == slot / seats && old.width != width);
            self.keys = self.keys.iter().filter(|&(slot, _)| self.keeps_keys_of(slot) && had_blocks(slot)).collect();
            self.wide.forget_names();
        }
        for (slot, key) in Vec::from_iter(taken.into_iter().filter(|&(slot, _)| self.keeps_keys_of(slot))) {
            self.keys.insert(slot, key);
            slots.push((slot, NONE, key));
        }
        self.stripes.truncate(count);
        (self.id, self.tally) = (manifest.id(), manifest.tally());
        self.wide.apply(manifest, manifest.number.saturating_sub(STEPS_KEPT as u64));
        if let Some(new) = &manifest.text_index {
            self.text_index = new.clone().into();
        }
        let updates = manifest.brief.as_ref().map(|brief| brief.updates.clone()).unwrap_or_default();
        self.steps.push_back(Arc::new(Step { from, slots, stripes, placing, directory, updates }));
        self.steps.drain(..self.steps.len().saturating_sub(STEPS_KEPT));
        Ok(())
    }
}

impl ReadersPart for Index {
    const NAME: &str = "index";
    const TAKES_FRONTS: bool = true;

    fn is_of_a_large_library(&self) -> bool {
        self.is_large()
    }

    fn to_bytes(&self) -> Vec<u8> {
        let (words, runs) = match self.is_large() {
            true => (Vec::new(), self.keys.iter().map(|(slot, key)| (Slot(slot), key)).collect()),
            false => (self.keys.to_words(), KeyRuns::default()),
        };
        let mut bytes = write_header(self.id, &[self.stripes.len(), words.len()]);
        bytes.extend(self.stripes.iter().flat_map(|stripe| stripe.width.to_le_bytes()));
        bytes.extend(self.stripes.iter().flat_map(|stripe| stripe.digest.0));
        bytes.extend(words.into_flattened());
        let bytes = encode_after(bytes, &(&self.text_index, self.wide.at(self.id.number), &self.guide, runs));
        self.numbering.iter().fold(bytes, encode_after)
    }

    fn to_stored(&self) -> Vec<u8> {
        self.tally.iter().fold(self.to_bytes(), encode_after)
    }
}

impl Bound {
    fn of(stripe: &Option<Stripe>) -> Self {
        stripe.as_ref().map_or(Self::default(), |stripe| Self { width: stripe.width, digest: stripe.digest })
    }
}
