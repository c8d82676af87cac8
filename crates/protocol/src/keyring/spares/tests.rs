//! What the spares give away to a person who tries every key that she has on every part of them.

use super::*;
use crate::keyring::{Member, Right, Vault};
use crate::trust::Roster;

const EVERYBODY: CollectionId = CollectionId::EVERYBODY;
const AMPLE: usize = 1 << 20;

fn person(number: usize) -> SigningKey {
    SigningKey::from_seed([number as u8; 32])
}

/// Person `n` is in the collections `members[n]`, out of 100 whose titles have every length.
fn spares(generation: u8, members: &[Vec<u16>], room: usize) -> Spares {
    let titles = Vec::from_iter((0..100).map(|at| "x".repeat(1 + at % Collections::MOST_TITLE_BYTES)));
    let ring = Keyring::from_seed([9; 32], &Vec::from_iter(titles.iter().map(String::as_str)));
    let owners = members.iter().enumerate();
    let owners = owners.map(|(at, held)| (person(at).public(), held.iter().map(|&id| CollectionId(id)).collect()));
    Spares::new(&ring, &Key::from([generation; 32]), owners, room)
}

/// Adds to `keys` all that they and `owner` lead to, whatever the labels say. Returns the collections that open.
fn ransack(spares: &Spares, owner: &SigningKey, keys: &mut Vec<Key>) -> BTreeSet<u16> {
    keys.extend(spares.owners.iter().filter_map(|(_, wrapped)| wrapped.open(owner)).flatten());
    let derived = Vec::from_iter(keys.iter().flat_map(|key| (0..8).map(|number| nth(key, number))));
    keys.extend(derived);
    let locked = || spares.lockers.values().chain([&spares.everybodys]);
    let found = Vec::from_iter(keys.iter().flat_map(|key| locked().filter_map(|it| key.unlock::<Key>(it))));
    keys.extend(found);
    let packed = keys.iter().flat_map(|key| locked().filter_map(|it| key.unlock::<Packed>(it)));
    packed.map(|(id, ..)| u16::from_le_bytes(id)).collect()
}

/// All that a stranger can see, but for bytes that look random.
fn shape(spares: &Spares) -> (Vec<usize>, Vec<usize>) {
    let mut lengths = Vec::from_iter(spares.lockers.values().map(Bytes::len));
    lengths.sort();
    (spares.owners.iter().map(|owner| encode(owner).len()).collect(), lengths)
}

#[test]
fn a_persons_keys_open_her_own_collections_and_no_other() {
    let members = [vec![], vec![1], vec![1, 2, 64], vec![3]];
    let spares = spares(1, &members, AMPLE);
    for (at, held) in members.iter().enumerate() {
        let own = BTreeSet::from_iter(held.iter().copied().chain([EVERYBODY.0]));
        assert_eq!(ransack(&spares, &person(at), &mut Vec::new()), own);
        assert_eq!(BTreeSet::from_iter(spares.open(&person(at)).unwrap().0.keys().map(|id| id.0)), own);
    }
    assert!(ransack(&spares, &person(members.len()), &mut Vec::new()).is_empty());
}

#[test]
fn what_a_leaver_has_kept_opens_nothing_of_the_next_generation() {
    let mut kept = Vec::new();
    assert!(ransack(&spares(1, &[vec![1], vec![1]], AMPLE), &person(1), &mut kept).contains(&1));
    assert_eq!(ransack(&spares(2, &[vec![1], vec![]], AMPLE), &person(1), &mut kept.clone()), [EVERYBODY.0].into());
    assert!(ransack(&spares(2, &[vec![1]], AMPLE), &person(1), &mut kept).is_empty());
}

#[test]
fn nor_does_it_open_those_of_the_roster_that_removes_or_revokes_her() {
    let (root, ada) = (person(100), person(0));
    let then = |old: &Roster, change: &dyn Fn(&mut Roster, &mut Vault)| {
        let mut vault = old.keys.open(&root).unwrap_or_else(|_| Vault::founding(&root));
        let mut roster = Roster { version: old.version + 1, ..old.clone() };
        change(&mut roster, &mut vault);
        vault.lock(&mut roster, &root, &[ada.public(), person(1).public()]).unwrap();
        roster
    };
    let first = then(&Roster::default(), &|_, vault| {
        let id = vault.collections.create("A").unwrap();
        for at in 0..2 {
            vault.collections.add(id, Member::Key(person(at).public()), Right::Read).unwrap();
        }
    });
    let (second, mut kept) = (then(&first, &|_, vault| vault.turn()), Vec::new());
    assert!(ransack(&second.keys.spares, &ada, &mut kept).contains(&1));
    let removed = then(&second, &|_, vault| _ = vault.collections.remove(CollectionId(1), &Member::Key(ada.public())));
    assert_eq!(ransack(&removed.keys.spares, &ada, &mut kept.clone()), [EVERYBODY.0].into());
    let revoked = then(&second, &|roster, _| _ = roster.revoked.insert(ada.public()));
    assert!(ransack(&revoked.keys.spares, &ada, &mut kept).is_empty());
}

#[test]
fn the_lengths_tell_neither_who_is_in_a_collection_nor_how_long_its_title_is() {
    let nobody = shape(&spares(1, &[vec![], vec![]], AMPLE));
    for members in [[vec![1], vec![]], [vec![64], vec![64]], [vec![], Vec::from_iter(1..=64)]] {
        assert_eq!(shape(&spares(1, &members, AMPLE)), nobody, "{members:?}");
    }
}

#[test]
fn no_label_links_two_generations() {
    let [first, second] = [1, 2].map(|generation| spares(generation, &[vec![1, 2]], AMPLE));
    assert!(first.lockers.keys().all(|label| !second.lockers.contains_key(label)));
}

#[test]
fn a_member_of_as_many_as_may_be_gets_them_all_or_is_told_that_there_was_no_room() {
    let members = [Vec::from_iter(1..=Collections::MOST_HELD as u16)];
    let opened = |room| spares(1, &members, room).open(&person(0)).map(|(held, are_all)| (held.len(), are_all));
    assert_eq!([opened(AMPLE), opened(1000)], [Some((Collections::MOST_HELD + 1, true)), Some((1, false))]);
}
