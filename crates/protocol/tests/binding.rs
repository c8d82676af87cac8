//! Finding a name in the index, and verifying what its slot holds.

use std::collections::BTreeMap;

use lanternfold_protocol::catalog::*;
use lanternfold_scheme::{Scheme, Settings, Slot};
use proptest::collection::vec;
use proptest::prelude::*;

const NAMES: usize = 30;

fn scheme() -> Scheme {
    Settings { seats: 6, lanes: 3, slot_bytes: 3000, ..Settings::default() }.try_into().unwrap()
}

fn name(number: usize) -> Name {
    Name::new(&format!("ruling {number}")).unwrap()
}

/// One snapshot, in which no document moves unless it is written.
#[derive(Clone, Default)]
struct Library {
    id: SnapshotId,
    documents: BTreeMap<usize, (Slot, Vec<u8>)>,
}

impl Library {
    fn stripe_count(&self) -> usize {
        self.documents.values().map(|(slot, _)| scheme().stripe_and_seat(*slot).0 + 1).max().unwrap_or(0)
    }

    /// A stripe, and the bytes of its seats.
    fn stripe(&self, number: usize) -> Option<(Stripe, Vec<Vec<u8>>)> {
        let scheme = scheme();
        let seated = |seat| {
            let (&at, (_, bytes)) = self.documents.iter().find(|(_, (slot, _))| *slot == scheme.slot(number, seat))?;
            Some(Seated::new(&scheme, name(at).key(), bytes.clone().into()))
        };
        let documents: Vec<_> = (0..scheme.seats).map(seated).collect();
        let width = scheme.stripe_width(documents.iter().flatten().map(|one| one.bytes.len()).max()?) as u32;
        let (digest, seats) = Seated::lay_out(&scheme, width, &documents);
        Some((Stripe { width, digest, root: Default::default() }, seats))
    }

    /// What a retrieval of `slot` unfolds to.
    fn decoded(&self, slot: Slot) -> Vec<u8> {
        let (scheme, (stripe, seat)) = (scheme(), scheme().stripe_and_seat(slot));
        let mut all = vec![0; scheme.padded_bytes()];
        if let Some((stripe, seats)) = self.stripe(stripe) {
            let parts = all.chunks_mut(scheme.answer_bytes()).zip(seats[seat].chunks(stripe.width as usize));
            parts.for_each(|(lane, part)| lane[..part.len()].copy_from_slice(part));
        }
        all
    }

    /// Each write is a name, and a length or a delete.
    fn commit(&mut self, writes: &[(usize, Option<usize>)]) -> Manifest {
        let before = self.clone();
        for &(at, length) in writes {
            self.documents.remove(&at);
            let free = (0..).map(Slot).find(|free| self.documents.values().all(|(slot, _)| slot != free)).unwrap();
            self.documents.extend(length.map(|length| (at, (free, vec![self.id.number as u8 + 1; length]))));
        }
        let changed = || (0..NAMES).filter(|at| self.documents.get(at) != before.documents.get(at));
        let entry = |at| {
            self.documents.get(&at).map(|(slot, bytes)| Entry {
                slot: *slot,
                length: bytes.len() as u32,
                is_text: false,
            })
        };
        let version = |library: &Self, number| library.stripe(number).map(|(stripe, _)| stripe);
        let stripes = (0..NAMES).filter(|&number| version(self, number) != version(&before, number));
        let manifest = Manifest::new(Commit {
            number: self.id.number + 1,
            parent: self.id.manifest,
            stripe_count: self.stripe_count() as u32,
            names: changed().map(|at| (name(at), entry(at))).collect(),
            vacated: changed().filter_map(|at| Some(before.documents.get(&at)?.0)).collect(),
            stripes: stripes.map(|number| (number as u32, version(self, number))).collect(),
            ..Commit::default()
        });
        self.id = manifest.id();
        manifest
    }
}

/// A library after one commit, and its index.
fn library_of(writes: &[(usize, Option<usize>)]) -> (Library, Index) {
    let (mut library, mut index) = (Library::default(), Index::default());
    index.apply(&library.commit(writes)).unwrap();
    (library, index)
}

fn location(index: &Index, at: usize) -> Location {
    index.find(&scheme(), &name(at).key(), index.id()).unwrap().unwrap().location
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30))]

    #[test]
    fn an_index_finds_every_name_as_each_earlier_snapshot_had_it(
        commits in vec(vec((0..NAMES, proptest::option::weighted(0.6, 0..=3008usize)), 0..25), 1..8),
    ) {
        let (mut library, mut index, mut history) = (Library::default(), Index::default(), Vec::new());
        for writes in commits {
            history.push(library.clone());
            index.apply(&library.commit(&writes)).unwrap();
        }
        for then in history.iter().chain([&library]) {
            for at in 0..NAMES {
                let Found { location, stripes } = index.find(&scheme(), &name(at).key(), then.id).unwrap().unwrap();
                prop_assert_eq!(stripes, then.stripe_count());
                let expected = then.documents.get(&at).map(|(_, bytes)| bytes.clone());
                prop_assert!(location.open(&scheme(), &then.decoded(location.slot)).unwrap() == expected);
            }
        }
    }
}

#[test]
fn damage_to_any_decoded_byte_fails_for_empty_short_full_and_missing_documents() {
    for length in [Some(0), Some(100), Some(3008), None] {
        let (library, index) = library_of(&[(1, Some(5)), (0, length)]);
        let location = location(&index, 0);
        let mut decoded = library.decoded(location.slot);
        for at in 0..scheme().padded_bytes() {
            decoded[at] ^= 1;
            assert!(location.open(&scheme(), &decoded).is_err());
            decoded[at] ^= 1;
        }
        assert_eq!(location.open(&scheme(), &decoded).unwrap().map(|bytes| bytes.len()), length);
    }
}

#[test]
fn neither_a_neighbour_nor_an_earlier_version_nor_an_empty_seat_passes_for_a_document() {
    let (mut library, mut index) = library_of(&[(0, Some(10)), (1, Some(10))]);
    let earlier = library.decoded(Slot(0));
    index.apply(&library.commit(&[(0, Some(10))])).unwrap();
    let location = location(&index, 0);
    assert!(location.open(&scheme(), &library.decoded(Slot(0))).is_ok());
    for other in [earlier, library.decoded(Slot(1)), library.decoded(Slot(2))] {
        assert!(location.open(&scheme(), &other).is_err());
    }
}

#[test]
fn an_index_tells_a_snapshot_that_it_lacks_from_one_of_another_history() {
    let (library, index) = library_of(&[(0, Some(10))]);
    let find = |id| index.find(&scheme(), &name(0).key(), id).map(|found| found.is_some());
    assert_eq!(find(SnapshotId { number: 2, ..library.id }), Ok(false));
    assert_eq!(find(SnapshotId { number: 1, ..SnapshotId::default() }), Err(Fork(1)));
}

#[test]
fn a_stripe_reads_back_only_as_it_was_laid_out() {
    let (stripe, seats) = library_of(&[(0, Some(10)), (1, Some(0))]).0.stripe(0).unwrap();
    let documents = Seated::read_back(&scheme(), &stripe, seats.clone()).unwrap();
    assert!(documents.iter().map(|one| Some(one.as_ref()?.bytes.len())).take(3).eq([Some(10), Some(0), None]));
    let (mut damaged, mut left_over) = (seats.clone(), seats.clone());
    damaged[0][scheme().binding_bytes()] ^= 1;
    left_over[4].clone_from(&seats[0]);
    assert!([damaged, left_over].into_iter().all(|seats| Seated::read_back(&scheme(), &stripe, seats).is_err()));
}
