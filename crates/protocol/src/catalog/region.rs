//! Which stripes a query covers, and the number that it knows each of them by.
//!
//! A stripe's own number says where it is stored. Names, hints, repair and exports go by that. A query covers one
//! [`Region`], and goes by the stripe's *place* there, so its length and its scan follow from that region alone.
//!
//! The librarian chooses the places, and each manifest says what it changes. Everybody else only applies that, and so agrees
//! on the numbering of a snapshot whichever checkpoint they began with.

use serde::{Deserialize, Serialize};

use crate::catalog::select::Mask;
use crate::trust::encoding::at_most;

/// Stripes are moved to lower places while more than one place in so many is free.
const TOLERATED: usize = 8;
/// In one commit, for each region. A server's scan takes a moved piece in anew, as it does one that was written.
const MOST_MOVES: usize = 64;
/// Twice the stripes that a commit can write. Only what a thief has left takes more, and later commits see to the rest.
const MOST_CHANGES: usize = 8192;

/// Stripes that are numbered and scanned by themselves. Every peer sees which region a query is for, so that must never follow
/// from what the reader wants of it.
///
/// Manifests store a region's position here, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Region {
    /// Documents of one slot, and the stubs of longer ones.
    Documents,
    /// The blocks of the index of the text, apart from those that are dealt.
    Blocks,
    /// The blocks of a large index's lists, which are dealt into [`Hands`](super::Hands).
    Dealt,
}

/// The stripe at each place of each region, at one snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// By region. Any that are left out have no places.
    regions: Vec<Vec<Option<u32>>>,
}

/// What a commit does to the [`Numbering`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placing {
    /// How many places each region has afterwards. Any that are left out have none.
    #[serde(deserialize_with = "at_most::<{ Region::ALL.len() }, _, _>")]
    sizes: Vec<u32>,
    /// A place in a region, and the stripe that is there afterwards, if any. They take effect in order.
    #[serde(deserialize_with = "at_most::<MOST_CHANGES, _, _>")]
    changes: Vec<(Region, u32, Option<u32>)>,
}

impl Region {
    /// In their stored order.
    pub const ALL: [Self; 3] = [Self::Documents, Self::Blocks, Self::Dealt];

    /// Shortens a list by region to its stored form, which has the last only if that is in use. So a library in which nothing
    /// is dealt keeps the bytes, and the hashes, that it had before there was such a region.
    fn trim<T: Default + PartialEq>(by_region: &mut Vec<T>) {
        if by_region.get(Self::Dealt as usize) == Some(&T::default()) {
            by_region.pop();
        }
    }
}

impl Numbering {
    /// That of a library in which no commit has had a [`Placing`], from the region of each stripe that is not empty.
    /// Stripes of blocks are in their order, and any other has its own number.
    pub(super) fn original(regions: &[Option<Region>]) -> Self {
        let stripes = || (0..).zip(regions).map(|(stripe, &region)| (stripe, region == Some(Region::Blocks)));
        let documents = stripes().map(|(stripe, has_blocks)| (!has_blocks).then_some(stripe));
        let blocks = stripes().filter(|&(_, has_blocks)| has_blocks).map(|(stripe, _)| Some(stripe));
        Self { regions: vec![documents.collect(), blocks.collect()] }
    }

    /// That of a library which begins with stripes in these regions. Each region has its own in their order.
    pub(super) fn founding(regions: &[Option<Region>]) -> Self {
        let places = |region| (0..).zip(regions).filter(|it| *it.1 == Some(region)).map(|it| Some(it.0)).collect();
        let mut regions = Region::ALL.map(places).into();
        Region::trim(&mut regions);
        Self { regions }
    }

    /// The stripe at each place of a region. A free place counts as an empty stripe.
    pub fn of(&self, region: Region) -> &[Option<u32>] {
        self.regions.get(region as usize).map_or(&[], Vec::as_slice)
    }

    /// The place of a stripe, or the one after the last if it has none there. It takes the same time for every stripe.
    pub(super) fn place_of(&self, region: Region, stripe: u32) -> u32 {
        let (places, is_it) = (self.of(region), Mask::of_equal(stripe.into()));
        let pick =
            |found, (place, there): (u32, &Option<u32>)| is_it(there.map_or(u64::MAX, u64::from)).word(place, found);
        (0..).zip(places).fold(places.len() as u32, pick)
    }

    /// What changes nothing.
    pub(super) fn unchanged(&self) -> Placing {
        let mut sizes = Region::ALL.map(|region| self.of(region).len() as u32).into();
        Region::trim(&mut sizes);
        Placing { sizes, changes: Vec::new() }
    }

    /// Returns what undoes it. The placing may be a thief's, so a change beyond a region's end is passed over.
    pub(super) fn apply(&mut self, placing: &Placing) -> Placing {
        let mut undoing = self.unchanged();
        self.regions.resize(Region::ALL.len(), Vec::new());
        for (region, places) in Region::ALL.into_iter().zip(&mut self.regions) {
            let dropped = (0..).zip(places.iter()).skip(placing.size(region)).filter(|(_, stripe)| stripe.is_some());
            undoing.changes.extend(dropped.map(|(place, &stripe)| (region, place, stripe)));
            places.resize(placing.size(region), None);
        }
        for &(region, place, stripe) in &placing.changes {
            if let Some(there) = self.regions[region as usize].get_mut(place as usize) {
                undoing.changes.push((region, place, std::mem::replace(there, stripe)));
            }
        }
        Region::trim(&mut self.regions);
        undoing.changes.reverse();
        undoing
    }

    /// A librarian's placing for a commit, from the region of each stripe that is not empty afterwards.
    ///
    /// A stripe keeps its place, and a new one takes the lowest that is free. It goes by nothing but the stripes, so it also
    /// mends whatever a thief has done.
    pub(super) fn placing_for(&self, mut unplaced: Vec<Option<Region>>) -> Placing {
        let mut placing = Placing::default();
        for region in Region::ALL {
            let before = self.of(region);
            let mut claim = |&stripe: &u32| {
                unplaced.get_mut(stripe as usize).is_some_and(|own| own.take_if(|own| *own == region).is_some())
            };
            let mut after = Vec::from_iter(before.iter().map(|there| there.filter(&mut claim)));
            let mut new = (0..).zip(&unplaced).filter(|(_, own)| **own == Some(region)).map(|(stripe, _)| stripe);
            after.iter_mut().filter(|there| there.is_none()).for_each(|free| *free = new.next());
            after.extend(new.map(Some));
            close_up(&mut after);

            let is_changed =
                |&(place, stripe): &(u32, Option<u32>)| before.get(place as usize).copied().flatten() != stripe;
            let changed = (0..).zip(after.iter().copied()).filter(is_changed);
            placing.changes.extend(changed.map(|(place, stripe)| (region, place, stripe)));
            placing.sizes.push(after.len() as u32);
        }
        Region::trim(&mut placing.sizes);
        // To free a place can wait, since no document is the harder to find for that.
        placing.changes.sort_by_key(|(.., stripe)| stripe.is_none());
        placing.changes.truncate(MOST_CHANGES);
        placing
    }
}

impl Placing {
    /// How many places a region has afterwards.
    pub fn size(&self, region: Region) -> usize {
        self.sizes.get(region as usize).map_or(0, |&size| size as usize)
    }
}

/// Drops the free places at the end of a region. While too many others are free, the last stripe takes the lowest.
fn close_up(places: &mut Vec<Option<u32>>) {
    let trim =
        |places: &mut Vec<_>| places.truncate(places.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
    trim(places);
    let taken = places.iter().flatten().count();
    for free in Vec::from_iter((0..places.len()).filter(|&place| places[place].is_none()).take(MOST_MOVES)) {
        if (places.len() - taken) * TOLERATED <= places.len() {
            break;
        }
        places.swap_remove(free);
        trim(places);
    }
}

#[cfg(test)]
mod tests;
