//! Finding a name in the index, and verifying what its slot holds.

use std::collections::BTreeMap;

use lanternfold_protocol::catalog::Move;
use lanternfold_protocol::catalog::*;
use lanternfold_scheme::{Scheme, Settings, Slot};
use proptest::collection::vec;
use proptest::prelude::*;

const NAMES: usize = 30;
const FULL: usize = 3008;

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

    fn seated(&self, slot: Slot) -> Vec<Seated> {
        let own = self.documents.iter().filter(|(_, (other, _))| *other == slot);
        own.map(|(&at, (_, bytes))| Seated { name: NameKey::of(name(at).as_str()), bytes: bytes.clone().into() })
            .collect()
    }

    /// A stripe, and the lanes of its seats.
    fn stripe(&self, number: usize) -> Option<(Stripe, Vec<Vec<u8>>)> {
        let scheme = scheme();
        let documents = Vec::from_iter((0..scheme.seats).map(|seat| self.seated(scheme.slot(number, seat))));
        documents.iter().any(|seat| !seat.is_empty()).then(|| {
            let (stripe, pieces) = lay_out(&documents, &Seats::default()).encode(&scheme, Default::default(), 0);
            let lanes = scheme.extract(&enough(&pieces), &vec![scheme.capacity(stripe.width); scheme.seats]);
            (stripe, lanes)
        })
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
            let free = (0..).map(Slot).find(|&slot| fill(&self.seated(slot)) + length.unwrap_or(0) <= FULL).unwrap();
            self.documents.extend(length.map(|length| (at, (free, vec![self.id.number as u8 + 1; length]))));
        }
        let changed = || (0..NAMES).filter(|at| self.documents.get(at) != before.documents.get(at));
        let slot = |library: &Self, at| Some(library.documents.get(&at)?.0);
        let moved = |at| Move {
            key: NameKey::of(name(at).as_str()).short(),
            from: slot(&before, at),
            to: slot(self, at),
            is_redescribed: false,
        };
        let version = |library: &Self, number| library.stripe(number).map(|(stripe, _)| stripe);
        let stripes = (0..NAMES).filter(|&number| version(self, number) != version(&before, number));
        let manifest = Manifest::new(Commit {
            number: self.id.number + 1,
            parent: self.id.manifest,
            stripe_count: self.stripe_count() as u32,
            moves: changed().map(moved).collect(),
            stripes: stripes.map(|number| (number as u32, version(self, number))).collect(),
            ..Commit::default()
        });
        self.id = manifest.id();
        manifest
    }
}

fn fill(seat: &[Seated]) -> usize {
    seat.iter().map(|one| Scheme::RECORD_BYTES + one.bytes.len()).sum()
}

fn lay_out(documents: &[Vec<Seated>], before: &Seats) -> Seats {
    let width = scheme().width_for(documents.iter().map(|seat| fill(seat)).max().unwrap());
    Seats::lay_out(&scheme(), width as u32, documents, before)
}

fn enough(pieces: &[Piece]) -> Vec<(usize, &[u8])> {
    pieces.iter().map(|piece| &piece.data[..]).enumerate().take(scheme().seats).collect()
}

/// Lays `documents` out over `seats`, checks that patches make the new pieces of the old, and returns their columns.
fn patch(seats: &mut Seats, documents: &[Vec<Seated>]) -> usize {
    let (scheme, new) = (scheme(), lay_out(documents, seats));
    let [(old_stripe, old), (stripe, pieces)] = [&*seats, &new].map(|it| it.encode(&scheme, Default::default(), 0));
    let difference =
        Difference { base: old_stripe.root, width: stripe.width, columns: new.changed_columns(&scheme, seats) };
    for (old, piece) in old.iter().zip(&pieces) {
        assert!(Patch::new(&scheme, piece, &difference).apply(&scheme, &old.data).unwrap() == *piece);
    }
    *seats = Seats::decode(&scheme, &stripe, &enough(&pieces)).unwrap();
    assert_eq!(seats.documents().count(), documents.concat().len());
    assert!(
        documents.iter().enumerate().all(|(at, seat)| seat.iter().all(|it| seats.get(at, it.name).unwrap() == *it))
    );
    difference.changed()
}

/// A library after one commit, and its index.
fn library_of(writes: &[(usize, Option<usize>)]) -> (Library, Index) {
    let (mut library, mut index) = (Library::default(), Index::default());
    index.apply(&library.commit(writes)).unwrap();
    (library, index)
}

fn location(index: &Index, at: usize) -> Location {
    index.find(&scheme(), &NameKey::of(name(at).as_str()), index.id()).unwrap().unwrap().location
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30))]

    #[test]
    fn an_index_finds_every_name_as_each_earlier_snapshot_had_it(
        commits in vec(vec((0..NAMES, proptest::option::weighted(0.6, prop_oneof![0..=FULL, 0..300usize])), 0..25), 1..8),
    ) {
        let (mut library, mut index, mut history) = (Library::default(), Index::default(), Vec::new());
        for writes in commits {
            history.push(library.clone());
            index.apply(&library.commit(&writes)).unwrap();
        }
        for then in history.iter().chain([&library]) {
            let stored = Index::parse(&[index.at(then.id).unwrap().unwrap().to_bytes().into()]).unwrap();
            for at in 0..NAMES {
                let Found { location, stripes } = index.find(&scheme(), &NameKey::of(name(at).as_str()), then.id).unwrap().unwrap();
                prop_assert!(location == self::location(&stored, at));
                prop_assert_eq!(stripes, then.stripe_count());
                let expected = then.documents.get(&at).map(|(_, bytes)| bytes.clone());
                prop_assert!(location.open(&scheme(), &then.decoded(location.slot)).unwrap() == expected);
            }
        }
    }

    #[test]
    fn patches_make_the_new_pieces_however_a_stripe_changes(
        commits in vec(vec((0..3usize, 0..NAMES, proptest::option::weighted(0.6, vec(0..3u8, 0..900))), 0..12), 1..12),
    ) {
        let mut documents = vec![Vec::<Seated>::new(); 3];
        let mut seats = lay_out(&documents, &Seats::default());
        for writes in commits {
            for (seat, at, bytes) in writes {
                let (seat, name) = (&mut documents[seat], NameKey::of(name(at).as_str()));
                seat.retain(|one| one.name != name);
                let bytes = bytes.filter(|bytes| fill(seat) + bytes.len() <= FULL);
                seat.extend(bytes.map(|bytes| Seated { name, bytes: bytes.into() }));
            }
            patch(&mut seats, &documents);
        }
    }
}

#[test]
fn a_write_changes_only_the_columns_of_its_document_and_of_the_paths() {
    let document = |at| Seated { name: NameKey::of(name(at).as_str()), bytes: vec![7; 100].into() };
    let mut documents = vec![Vec::from_iter((0..20).map(document)); scheme().seats];
    let mut seats = lay_out(&documents, &Seats::default());
    // One leaves a gap, the next fills it, and the last finds none.
    for new in [None, Some(20), Some(21)] {
        match new {
            Some(at) => documents[2].push(document(at)),
            None => _ = documents[2].remove(5),
        }
        assert!(patch(&mut seats, &documents) <= 3 * Scheme::DEALT_BYTES);
    }
}

#[test]
fn damage_to_any_byte_of_a_free_seat_fails_too() {
    let (library, index) = library_of(&[(0, Some(10))]);
    let mut location = location(&index, 0);
    location.slot = Slot(3);
    assert_every_byte_counts(location, library.decoded(location.slot), None);
}

fn assert_every_byte_counts(location: Location, mut decoded: Vec<u8>, length: Option<usize>) {
    for at in 0..scheme().padded_bytes() {
        decoded[at] ^= 1;
        assert!(location.open(&scheme(), &decoded).is_err());
        decoded[at] ^= 1;
    }
    assert_eq!(location.open(&scheme(), &decoded).unwrap().map(|bytes| bytes.len()), length);
}

/// The empty one and the short one have a neighbour in their seat.
#[test]
fn damage_to_any_decoded_byte_fails_for_empty_short_full_and_missing_documents() {
    for length in [Some(0), Some(100), Some(3008), None] {
        let (library, index) = library_of(&[(1, Some(5)), (0, length)]);
        let location = location(&index, 0);
        assert_every_byte_counts(location, library.decoded(location.slot), length);
    }
}

#[test]
fn neither_a_neighbour_nor_an_earlier_version_nor_an_empty_seat_passes_for_a_document() {
    let (mut library, mut index) = library_of(&[(0, Some(10)), (1, Some(FULL))]);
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
    let find = |id| index.find(&scheme(), &NameKey::of(name(0).as_str()), id).map(|found| found.is_some());
    assert_eq!(find(SnapshotId { number: 2, ..library.id }), Ok(false));
    assert_eq!(find(SnapshotId { number: 1, ..SnapshotId::default() }), Err(Fork(1)));
}

#[test]
fn a_stripe_reads_back_only_as_it_was_laid_out() {
    let (stripe, seats) = library_of(&[(0, Some(10)), (1, Some(0))]).0.stripe(0).unwrap();
    let read_back = |seats: &[Vec<u8>]| {
        Seats::decode(
            &scheme(),
            &stripe,
            &enough(&Piece::encode(&scheme(), Default::default(), 0, stripe.width, seats)),
        )
    };
    let documents = read_back(&seats).unwrap();
    assert_eq!(
        [0, 1, 2].map(|at| Some(documents.get(0, NameKey::of(name(at).as_str()))?.bytes.len())),
        [Some(10), Some(0), None]
    );
    let (mut damaged, mut left_over) = (seats.clone(), seats.clone());
    damaged[0][scheme().binding_bytes()] ^= 1;
    left_over[4].clone_from(&seats[0]);
    assert!([damaged, left_over].into_iter().all(|seats| read_back(&seats).is_err()));
}
