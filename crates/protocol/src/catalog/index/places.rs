//! The index's part in [regions](Region): it holds their numbering, for readers, servers and librarians alike.

use std::sync::Arc;

use lanternfold_scheme::{Scheme, Slot};

use super::{Bound, Index};
use crate::catalog::seat::empty_digest;
use crate::catalog::select::Mask;
use crate::catalog::{
    Commit, Fork, Hands, Location, NameKey, Numbering, Placing, Region, SnapshotId, TextIndex, Whereabouts,
};

impl Index {
    /// That of the snapshot `pinned`. `None` as for [`Self::find`].
    pub fn numbering_at(&self, pinned: SnapshotId) -> Result<Option<Arc<Numbering>>, Fork> {
        let Some((first, count)) = self.way_back(pinned)? else { return Ok(None) };
        let original = || Numbering::original(&self.regions_of(&self.stripes_before(first, count))).into();
        Ok(Some(self.numbering_before(first).unwrap_or_else(original)))
    }

    /// The index of the snapshot `pinned`, as if one region were all of the library and its places were the stripes' numbers.
    /// Nothing here is secret.
    pub fn of_region(&self, scheme: &Scheme, region: Region, pinned: SnapshotId) -> Result<Option<Self>, Fork> {
        Ok(self.without_wide_rows_at(pinned)?.map(|all| all.of_places(scheme, all.newest_numbering().of(region))))
    }

    /// The index of the snapshot `pinned`, in which to [find what each hand fetches](Self::find_for_hands). It shares its keys.
    pub fn of_hands(&self, pinned: SnapshotId) -> Result<Option<Self>, Fork> {
        self.without_wide_rows_at(pinned)
    }

    /// The sizes of the regions of blocks at the newest snapshot.
    pub fn hands(&self) -> Hands {
        let numbering = self.newest_numbering();
        Hands { dealt: numbering.of(Region::Dealt).len(), common: numbering.of(Region::Blocks).len() }
    }

    /// In an index [of hands](Self::of_hands): for each hand, where its query is aimed, and which of the `wanted` that fetches.
    /// The first matter most. A hand that can fetch none of those that are left gets the empty stripe, and a number past theirs.
    /// It takes the same time for all names.
    pub fn find_for_hands(&self, scheme: &Scheme, wanted: &[NameKey; Hands::COUNT]) -> [(Location, u32); Hands::COUNT] {
        let (hands, numbering) = (self.hands(), self.newest_numbering());
        let (slots, mut places) = (self.keys.find_all(wanted.map(|name| name.short())), [0; Hands::COUNT]);
        let found: [Location; Hands::COUNT] = std::array::from_fn(|nth| {
            let slot = slots[nth].wrapping_sub(1);
            let (stripe, seat) = scheme.stripe_and_seat(Slot(slot));
            let [dealt, common] =
                [Region::Dealt, Region::Blocks].map(|region| numbering.place_of(region, stripe as u32));
            places[nth] = Mask::of(dealt < hands.dealt as u32).word(dealt, hands.dealt as u32 + common);
            // A name counts as absent unless its stripe has a place in one of the two.
            let is_there = Mask::of(places[nth] < (hands.dealt + hands.common) as u32);
            let whereabouts = Whereabouts { slot: is_there.word(slot, u32::MAX), ..Whereabouts::NOWHERE };
            let found = self.find_by(scheme, &wanted[nth], whereabouts, self.id).ok().flatten();
            let slot = scheme.slot(hands.position(places[nth]) as usize, is_there.word(seat as u32, 0) as usize);
            Location { slot, ..found.expect("it covers its own snapshot").location }
        });
        let idle = Location { slot: scheme.slot(hands.stripes(), 0), digest: empty_digest(scheme), ..found[0] };
        let pick = |nth| (0..).zip(found).fold(idle, |own, (at, other)| Location::select(at == nth, other, own));
        hands.assign(&places).map(|nth| (pick(nth), nth))
    }

    /// Of an index that has one snapshot alone.
    fn of_places(&self, scheme: &Scheme, places: &[Option<u32>]) -> Self {
        let there = places.iter().map(|stripe| stripe.map(|it| it as usize).filter(|&it| it < self.stripes.len()));
        let stripes = there.clone().map(|stripe| stripe.map_or(Bound::default(), |it| self.stripes[it])).collect();
        let placed = there.enumerate().filter_map(|(place, stripe)| Some([place, stripe?]));
        let slots = placed.flat_map(|both| (0..scheme.seats).map(move |seat| both.map(|it| scheme.slot(it, seat).0)));
        let keys = slots.flat_map(|[new, old]| self.keys.in_slot(old).iter().map(move |&key| (new, key)));
        Self { id: self.id, keys: keys.collect(), stripes, empty: self.empty.clone(), ..Self::default() }
    }

    /// What a librarian gives a commit that follows the newest snapshot.
    /// A stripe of blocks is dealt if it is written as one of the `dealt`, and then until it is written again.
    pub(crate) fn placing_for(&self, commit: &Commit, dealt: &[u32]) -> Option<Placing> {
        let deal = |regions: &mut [Option<Region>], stripe: &u32| {
            if let Some(region @ Some(Region::Blocks)) = regions.get_mut(*stripe as usize) {
                *region = Some(Region::Dealt);
            }
        };
        let mut regions = self.regions_of(&self.stripes);
        regions.resize(commit.stripe_count as usize, None);
        let before = self.numbering.iter().flat_map(|numbering| numbering.of(Region::Dealt));
        before.flatten().for_each(|stripe| deal(&mut regions, stripe));
        for (number, stripe) in &commit.stripes {
            if let Some(region) = regions.get_mut(*number as usize) {
                *region = self.region_of(&Bound::of(stripe));
            }
        }
        let is_needed = self.numbering.is_some() || regions.contains(&Some(Region::Blocks));
        dealt.iter().for_each(|stripe| deal(&mut regions, stripe));
        is_needed.then(|| self.newest_numbering().placing_for(regions))
    }

    /// For snapshot 0 of a library that begins with an index of the text, whose stripes from `first_dealt` on are dealt.
    pub(crate) fn begin_with(&mut self, text_index: TextIndex, first_dealt: usize) {
        let mut regions = self.regions_of(&self.stripes);
        regions[first_dealt..].fill(Some(Region::Dealt));
        (self.text_index, self.numbering) = (text_index.into(), Some(Numbering::founding(&regions).into()));
    }

    pub(crate) fn has_stripes_to_place(&self) -> bool {
        let idle = Commit { stripe_count: self.stripes.len() as u32, ..Commit::default() };
        self.placing_for(&idle, &[]) != self.numbering.as_deref().map(Numbering::unchanged)
    }

    /// Applies a commit's placing, ahead of its stripes. Returns what undoes that, if there was a numbering before.
    pub(super) fn place(&mut self, commit: &Commit) -> Option<Placing> {
        let unchanged = self.numbering.as_deref().map(Numbering::unchanged);
        let Some(placing) = commit.placing.as_ref().filter(|&placing| Some(placing) != unchanged.as_ref()) else {
            return unchanged;
        };
        let numbering = self.numbering.take().unwrap_or_else(|| self.newest_numbering());
        let undoing = Arc::make_mut(self.numbering.insert(numbering)).apply(placing);
        unchanged.and(Some(undoing))
    }

    /// `None` if no commit before that step had a placing.
    pub(super) fn numbering_before(&self, step: usize) -> Option<Arc<Numbering>> {
        let mut numbering = self.numbering.clone()?;
        for step in self.steps.range(step..).rev() {
            let undoing = step.placing.as_ref()?;
            if *undoing != numbering.unchanged() {
                Arc::make_mut(&mut numbering).apply(undoing);
            }
        }
        Some(numbering)
    }

    fn newest_numbering(&self) -> Arc<Numbering> {
        self.numbering.clone().unwrap_or_else(|| Numbering::original(&self.regions_of(&self.stripes)).into())
    }

    fn regions_of(&self, stripes: &[Bound]) -> Vec<Option<Region>> {
        stripes.iter().map(|stripe| self.region_of(stripe)).collect()
    }

    /// The one that a stripe belongs in, unless it is empty or dealt.
    fn region_of(&self, stripe: &Bound) -> Option<Region> {
        let has_blocks = stripe.width == self.guide.stripes_of_blocks.1;
        (stripe.width > 0).then_some(if has_blocks { Region::Blocks } else { Region::Documents })
    }
}
