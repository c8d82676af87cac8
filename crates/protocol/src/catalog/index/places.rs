//! The index's part in [regions](Region): it holds their numbering, for readers, servers and librarians alike.

use std::sync::Arc;

use lanternfold_scheme::Scheme;

use super::{Bound, Index};
use crate::catalog::{Commit, Fork, Numbering, Placing, Region, SnapshotId};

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
        let Some(all) = self.at(pinned)? else { return Ok(None) };
        let numbering = all.newest_numbering();
        let there =
            numbering.of(region).iter().map(|stripe| stripe.map(|it| it as usize).filter(|&it| it < all.stripes.len()));
        let stripes = there.clone().map(|stripe| stripe.map_or(Bound::default(), |it| all.stripes[it])).collect();
        let placed = there.enumerate().filter_map(|(place, stripe)| Some([place, stripe?]));
        let slots = placed.flat_map(|both| (0..scheme.seats).map(move |seat| both.map(|it| scheme.slot(it, seat).0)));
        let keys = slots.flat_map(|[new, old]| all.keys.in_slot(old).iter().map(move |&key| (new, key)));
        Ok(Some(Self { id: pinned, keys: keys.collect(), stripes, empty: self.empty.clone(), ..Self::default() }))
    }

    /// What a librarian gives a commit that follows the newest snapshot.
    pub(crate) fn placing_for(&self, commit: &Commit) -> Option<Placing> {
        let mut regions = self.regions_of(&self.stripes);
        regions.resize(commit.stripe_count as usize, None);
        for (number, stripe) in &commit.stripes {
            if let Some(region) = regions.get_mut(*number as usize) {
                *region = self.region_of(&Bound::of(stripe));
            }
        }
        let is_needed = self.numbering.is_some() || regions.contains(&Some(Region::Blocks));
        is_needed.then(|| self.newest_numbering().placing_for(regions))
    }

    pub(crate) fn has_stripes_to_place(&self) -> bool {
        let idle = Commit { stripe_count: self.stripes.len() as u32, ..Commit::default() };
        self.placing_for(&idle) != self.numbering.as_deref().map(Numbering::unchanged)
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

    /// The one that a stripe belongs in, unless it is empty.
    fn region_of(&self, stripe: &Bound) -> Option<Region> {
        let has_blocks = stripe.width == self.guide.stripes_of_blocks.1;
        (stripe.width > 0).then_some(if has_blocks { Region::Blocks } else { Region::Documents })
    }
}
