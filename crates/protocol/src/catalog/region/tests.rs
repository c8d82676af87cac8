//! Seeded histories of stripes that come and go, against a model that knows only which of them are in which region.

use std::collections::BTreeMap;

use lanternfold_scheme::Scheme;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::catalog::{
    Catalog, Commit, Index, Manifest, NameKey, Part, ReadersPart, Sizing, SnapshotId, Stripe, Whereabouts,
};
use crate::trust::Digest;

/// The region of each stripe that is not empty.
type Model = BTreeMap<u32, Region>;

/// Who makes a commit.
#[derive(Clone, Copy, PartialEq)]
enum Author {
    /// A librarian that knew no regions.
    Earlier,
    Librarian,
    Thief,
    ThiefWhoDeals,
}

struct Library {
    scheme: Scheme,
    rng: SmallRng,
    model: Model,
    index: Index,
    /// Of each snapshot, as it was while that was the newest.
    past: Vec<(SnapshotId, Numbering)>,
}

impl Library {
    fn new(seed: u64) -> Self {
        let scheme = Scheme::default();
        let index = Index::of(&Catalog::empty(Default::default()).with_directory(Sizing::usual(scheme)));
        Self { scheme, rng: SmallRng::seed_from_u64(seed), model: Model::new(), index, past: Vec::new() }
    }

    fn numbering(&self) -> Numbering {
        Numbering::clone(&self.index.numbering_at(self.index.id()).unwrap().unwrap())
    }

    /// Empties up to so many stripes of a region, and begins as many new ones where the librarian would.
    fn draw(&mut self, region: Region, emptied: usize, begun: usize) -> BTreeMap<u32, Option<Region>> {
        let own = Vec::from_iter(self.model.iter().filter(|(_, own)| **own == region).map(|(&stripe, _)| stripe));
        let emptied = (0..emptied.min(own.len())).map(|_| (own[self.rng.random_range(0..own.len())], None));
        let mut written = BTreeMap::from_iter(emptied);
        let empty = (0..).filter(|stripe| !self.model.contains_key(stripe) || written.contains_key(stripe));
        written.extend(Vec::from_iter(empty.take(begun).map(|stripe| (stripe, Some(region)))));
        written
    }

    fn commit(&mut self, author: Author, written: BTreeMap<u32, Option<Region>>) -> Manifest {
        for (&stripe, &region) in &written {
            _ = if let Some(region) = region { self.model.insert(stripe, region) } else { self.model.remove(&stripe) };
        }
        let dealt = Vec::from_iter(written.iter().filter(|it| *it.1 == Some(Region::Dealt)).map(|it| *it.0));
        let widths = [256, self.scheme.for_blocks().unwrap().answer_bytes() as u32];
        let width = |region| widths[usize::from(region != Region::Documents)];
        let stripe = |region| Stripe { width: width(region), digest: Digest([1; 32]), root: Digest([2; 32]) };
        let mut commit = Commit {
            number: self.index.id().number + 1,
            parent: self.index.id().manifest,
            stripe_count: self.model.last_key_value().map_or(0, |(last, _)| last + 1),
            stripes: written.into_iter().map(|(number, region)| (number, region.map(stripe))).collect(),
            ..Commit::default()
        };
        match author {
            Author::Earlier => commit.block_stripe_count = self.stripes_of(Region::Blocks).len() as u32,
            Author::Librarian => commit.placing = self.index.placing_for(&commit, &dealt),
            Author::Thief | Author::ThiefWhoDeals => {
                let regions = if matches!(author, Author::Thief) { 2 } else { Region::ALL.len() };
                let mut any = || self.rng.random_range(0..2 * commit.stripe_count + 2);
                let change = |_| (Region::ALL[any() as usize % regions], any(), Some(any()).filter(|it| it % 5 > 0));
                let changes = (0..30).map(change).collect();
                commit.placing = Some(Placing { changes, sizes: (0..regions).map(|_| any()).collect() });
            }
        }
        let manifest = Manifest::parse(Manifest::new(commit).bytes().clone()).unwrap();
        self.index.apply(&manifest).unwrap();
        self.past.push((manifest.id(), self.numbering()));
        manifest
    }

    fn stripes_of(&self, region: Region) -> Vec<u32> {
        self.model.iter().filter(|(_, own)| **own == region).map(|(&stripe, _)| stripe).collect()
    }

    /// Each region has its own stripes, each of them once, and no other's.
    fn check_regions(&self) {
        for region in Region::ALL {
            let mut placed = Vec::from_iter(self.numbering().of(region).iter().flatten().copied());
            placed.retain(|stripe| self.model.contains_key(stripe));
            placed.sort();
            assert_eq!(placed, self.stripes_of(region));
        }
    }

    /// A reader with this index aims where a server has the stripe, at a snapshot that the index may have left behind.
    fn check_reader(&mut self, index: &Index, (id, numbering): &(SnapshotId, Numbering)) {
        let posted = Index::parse(&[index.at(*id).unwrap().unwrap().to_bytes().into()]).unwrap();
        let places = numbering.of(Region::Documents);
        for index in [index, &posted] {
            assert_eq!(*index.numbering_at(*id).unwrap().unwrap(), *numbering);
            assert_eq!(index.stripes_at(*id).unwrap(), Some(places.len()));
            let find = |slot| {
                let whereabouts = Whereabouts { slot, ..Whereabouts::NOWHERE };
                let found = index.find_by(&self.scheme, &NameKey(Digest::default()), whereabouts, *id);
                self.scheme.stripe_and_seat(found.unwrap().unwrap().location.slot)
            };
            assert_eq!(find(Whereabouts::NOWHERE.slot), (places.len(), 0));
            for (place, stripe) in places.iter().enumerate().filter_map(|(place, it)| Some((place, (*it)? as usize))) {
                let seat = self.rng.random_range(0..self.scheme.seats);
                assert_eq!(find(self.scheme.slot(stripe, seat).0), (place, seat));
            }
        }
    }

    /// Returns how many commits it took.
    fn settle(&mut self) -> usize {
        let mut commits = 0;
        while self.index.has_stripes_to_place() {
            self.commit(Author::Librarian, BTreeMap::new());
            commits += 1;
            assert!(commits < 100, "closing up comes to no end");
        }
        for region in Region::ALL {
            assert!(7 * self.numbering().of(region).len() <= 8 * self.stripes_of(region).len());
        }
        commits
    }
}

#[test]
fn all_agree_on_every_place_wherever_they_began_and_a_region_changes_only_with_its_own_stripes() {
    for seed in 0..40 {
        let mut library = Library::new(seed);
        let (upgraded_at, mut device) = (library.rng.random_range(0..30), library.index.clone());
        for number in 0..80 {
            let author = if number < upgraded_at { Author::Earlier } else { Author::Librarian };
            let (before, was_settled) = (library.numbering(), !library.index.has_stripes_to_place());
            let had_blocks = !before.of(Region::Blocks).is_empty();
            let region = Region::ALL[library.rng.random_range(0..2)];
            let [emptied, begun] = [(); 2].map(|()| library.rng.random_range(0..12));
            let written = library.draw(region, emptied, begun);
            let manifest = library.commit(author, written);

            library.check_regions();
            let after = library.numbering();
            assert_eq!(Region::ALL.map(|it| manifest.size_of(it)), Region::ALL.map(|it| after.of(it).len()));
            if author == Author::Librarian && was_settled && had_blocks {
                let other = Region::ALL[1 - region as usize];
                assert_eq!(before.of(other), after.of(other));
                let mut places = before.of(region).iter().zip(after.of(region));
                assert!(emptied > 0 || places.all(|(old, new)| old.is_none() || old == new));
            }

            device.apply(&manifest).unwrap();
            assert_eq!(device.to_bytes(), library.index.to_bytes());
            if library.rng.random_bool(0.2) {
                device = Index::parse(&[device.to_stored().into()]).unwrap();
            }
            library.check_reader(&device, &(manifest.id(), after));
            let earlier = library.past[library.rng.random_range(0..=number)].clone();
            library.check_reader(&library.index.clone(), &earlier);
        }
    }
}

#[test]
fn documents_that_were_stored_after_an_index_move_down_a_few_at_a_time() {
    let mut library = Library::new(0);
    for (region, stripes) in [(Region::Documents, 100), (Region::Blocks, 700), (Region::Documents, 200)] {
        let written = library.draw(region, 0, stripes);
        library.commit(Author::Earlier, written);
    }
    assert_eq!(library.numbering().of(Region::Documents).len(), 1000);
    assert_eq!(library.settle(), 200usize.div_ceil(MOST_MOVES));
    library.check_regions();
    assert_eq!(library.numbering().of(Region::Documents).len(), 300);
}

#[test]
fn the_next_commit_mends_any_placing_of_a_thief() {
    for seed in 0..40 {
        let mut library = Library::new(seed);
        for region in [Region::Documents, Region::Blocks].repeat(5) {
            let written = library.draw(region, 3, 9);
            library.commit(Author::Librarian, written);
            library.check_regions();
            library.commit(Author::Thief, BTreeMap::new());
            let index = &library.index;
            assert!(index.of_region(&library.scheme, region, index.id()).unwrap().is_some());
        }
        library.settle();
        library.check_regions();
        for (id, numbering) in &library.past {
            assert_eq!(*library.index.numbering_at(*id).unwrap().unwrap(), *numbering);
        }
    }
}

#[test]
fn a_stored_index_has_its_tally_with_a_numbering_and_without() {
    let mut library = Library::new(0);
    let tally = crate::catalog::Tally { since: 2, writes: 0 };
    for regions in [&[][..], &[Region::Blocks]] {
        for &region in regions {
            let written = library.draw(region, 0, 1);
            library.commit(Author::Librarian, written);
            library.commit(Author::Librarian, [(0, None)].into());
        }
        let stored = crate::trust::encoding::encode_after(library.index.to_bytes(), &tally);
        assert_eq!(Index::parse(&[stored.clone().into()]).unwrap().to_stored(), stored);
    }
}

#[test]
fn a_placing_ends_a_front_and_a_numbering_an_index_with_these_bytes() {
    let mut library = Library::new(0);
    let written = [(0, Some(Region::Blocks)), (1, Some(Region::Documents))];
    let manifest = library.commit(Author::Librarian, written.into());
    let [sizes, changes] = [&[2, 1, 1][..], &[2, 0, 0, 1, 1, 1, 0, 1, 0]];
    assert!(manifest.front().ends_with(&[&[1, 1], sizes, changes].concat()));
    assert!(library.index.to_bytes().ends_with(&[2, 1, 1, 1, 1, 1, 0]));
}

#[test]
fn a_stripe_is_dealt_as_it_was_last_written_and_after_a_thief_every_stripe_of_blocks_is_still_covered() {
    for seed in 0..40 {
        let (mut library, mut device) = (Library::new(seed), Library::new(seed).index);
        for number in 0..40 {
            let region = Region::ALL[library.rng.random_range(0..3)];
            let [emptied, begun] = [(); 2].map(|()| library.rng.random_range(0..12));
            let mut written = library.draw(region, emptied, begun);
            let rewritten = library.stripes_of(Region::ALL[1 + number % 2]).into_iter().take(2);
            written.extend(rewritten.map(|stripe| (stripe, Some(Region::ALL[2 - number % 2]))));
            let manifest = library.commit(Author::Librarian, written);
            library.check_regions();
            device.apply(&manifest).unwrap();
            device = Index::parse(&[device.to_stored().into()]).unwrap();
            assert_eq!(device.to_bytes(), library.index.to_bytes());
            let hands = device.of_hands(manifest.id()).unwrap().unwrap().hands();
            assert_eq!(hands.stripes(), crate::queries::Span::Hands(0).stripes(&manifest));
        }
        library.commit(Author::Thief, BTreeMap::new());
        library.commit(Author::Librarian, BTreeMap::new());
        library.model.values_mut().for_each(|region| *region = Region::Blocks.min(*region));
        library.check_regions();
        for (id, numbering) in &library.past {
            assert_eq!(*library.index.numbering_at(*id).unwrap().unwrap(), *numbering);
        }
    }
}

/// Which blocks are dealt is known from the placings alone, so that much of a thief's work stays.
#[test]
fn after_a_thief_who_deals_the_documents_are_mended_and_each_stripe_of_blocks_has_one_place() {
    for seed in 0..40 {
        let mut library = Library::new(seed);
        for region in Region::ALL.repeat(4) {
            library.commit(Author::ThiefWhoDeals, BTreeMap::new());
            assert!(library.index.of_hands(library.index.id()).unwrap().is_some());
            let written = library.draw(region, 3, 9);
            library.commit(Author::Librarian, written);
            let dealt = library.numbering().of(Region::Dealt).to_vec();
            for (stripe, region) in library.model.iter_mut().filter(|(_, region)| **region != Region::Documents) {
                *region = if dealt.contains(&Some(*stripe)) { Region::Dealt } else { Region::Blocks };
            }
            library.check_regions();
        }
        library.settle();
        library.check_regions();
        for (id, numbering) in &library.past {
            assert_eq!(*library.index.numbering_at(*id).unwrap().unwrap(), *numbering);
        }
    }
}
