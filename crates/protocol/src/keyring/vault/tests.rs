use itertools::Itertools;

use super::*;
use crate::keyring::{Member, NoKey, Right, Unopened};
use crate::trust::{Charter, Node, Role};

const EVERYBODY: CollectionId = CollectionId::EVERYBODY;
const A: CollectionId = CollectionId(1);
const ROOT: u8 = 0;
const LIBRARIANS: [u8; 2] = [1, 2];
const RECOVERY: [u8; 3] = [3, 4, 5];
const ADA: u8 = 6;
const BEN: u8 = 7;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

/// With the collections A and B, and Ada and Ben in the first.
fn founded() -> Roster {
    let librarians = LIBRARIANS.map(|seed| Node { address: "host:1".into(), key: key(seed).public() }).into();
    let mut roster = Roster { version: 1, librarians, ..Roster::default() };
    let recovery = Recovery { keys: RECOVERY.map(|seed| key(seed).public()).into(), threshold: 2 };
    let charter = Charter { root: key(ROOT).public(), after: 0, recovery };
    roster.charters = roster.charters.then(&key(99).public(), charter, &[key(99)]).unwrap();
    let mut vault = Vault::founding(&key(ROOT));
    for (title, member) in [("A", ADA), ("B", BEN)] {
        vault.collections.create(title).unwrap();
        vault.collections.add(A, Member::Key(key(member).public()), Right::Read).unwrap();
    }
    vault.lock(&mut roster, &key(ROOT), &[]).unwrap();
    roster
}

fn then(old: &Roster, change: impl FnOnce(&mut Roster, &mut Vault)) -> Roster {
    let (mut roster, mut vault) = (Roster { version: old.version + 1, ..old.clone() }, open(old));
    change(&mut roster, &mut vault);
    vault.lock(&mut roster, &key(ROOT), &[ADA, BEN].map(|seed| key(seed).public())).unwrap();
    roster
}

fn revoking(old: &Roster, seed: u8) -> Roster {
    then(old, |roster, _| _ = roster.revoked.insert(key(seed).public()))
}

fn open(roster: &Roster) -> Vault {
    roster.keys.open(&key(ROOT)).unwrap()
}

fn ring(roster: &Roster, seed: u8) -> Keyring {
    open(roster).keyring_of(&Claimant { key: key(seed).public(), role: Role::Reader, groups: Vec::new() })
}

/// What `ring` makes of something that was written under `roster`.
fn reading(ring: &Keyring, roster: &Roster, collection: CollectionId) -> Result<(), Unopened> {
    let sealed = open(roster).keyring().sealer(collection).unwrap().seal("record", b"", b"a brief");
    ring.open(collection, "record", b"", &sealed).map(drop)
}

#[test]
fn a_removed_member_opens_nothing_later_and_the_others_everything() {
    let first = founded();
    let second = then(&first, |_, vault| assert!(vault.collections.remove(A, &Member::Key(key(ADA).public()))));
    assert_eq!(reading(&ring(&first, ADA), &first, A), Ok(()));
    assert_eq!(reading(&ring(&first, ADA), &second, A), Err(NoKey::Behind.into()));
    assert_eq!(reading(&ring(&second, ADA), &second, A), Err(NoKey::NotAMember.into()));
    assert_eq!([&first, &second].map(|roster| reading(&ring(&second, BEN), roster, A)), [Ok(()); 2]);
}

#[test]
fn a_roster_that_changes_no_member_sends_nobody_to_a_librarian() {
    let added = Node { address: "host:2".into(), key: key(50).public() };
    let second = then(&founded(), |roster, _| roster.librarians.push(added));
    assert_eq!(second.keys.edition, 1);
    assert_eq!(reading(second.keys.open(&key(50)).unwrap().keyring(), &founded(), A), Ok(()));
}

#[test]
fn only_credentials_that_still_count_have_a_spare() {
    let (first, second) = (founded(), revoking(&founded(), ADA));
    assert!(second.keys.with_spare(&ring(&first, ADA), &key(ADA)).is_none());
    let bens = second.keys.with_spare(&ring(&first, BEN), &key(BEN)).unwrap();
    assert_eq!([reading(&bens, &second, EVERYBODY), reading(&bens, &first, A)], [Ok(()); 2]);
}

#[test]
fn a_device_that_takes_its_spare_lets_go_of_a_collection_that_it_has_left() {
    let first = founded();
    let second = then(&first, |_, vault| _ = vault.collections.remove(A, &Member::Key(key(ADA).public())));
    let holds = |person, role| second.keys.with_spare_of(&ring(&first, person), &key(person), role).unwrap().holds(A);
    assert_eq!([holds(ADA, Role::Reader), holds(BEN, Role::Reader), holds(ADA, Role::Indexer)], [false, true, true]);
}

#[test]
fn a_secret_that_comes_to_light_after_the_next_root_keys_first_is_put_before_that() {
    let (first, heir, start) = (founded(), key(60), Generation(1_000_000));
    let late = revoking(&first, LIBRARIANS[0]);
    let mut second = Roster { version: 1_000_001, ..first.clone() };
    open(&first).lock(&mut second, &heir, &[]).unwrap();
    let (mut third, mut vault) = (Roster { version: 1_000_002, ..second.clone() }, second.keys.open(&heir).unwrap());
    vault.absorb_before(start, first.keys.generation(), [open(&late)]);
    vault.renew();
    vault.lock(&mut third, &heir, &[]).unwrap();
    let all = third.keys.recover(&RECOVERY.map(key)).unwrap();
    assert_eq!([&first, &late].map(|roster| reading(all.keyring(), roster, A)), [Ok(()); 2]);
    let sealed = second.keys.open(&heir).unwrap().keyring().sealer(A).unwrap().seal("record", b"", b"a brief");
    assert!(all.keyring().open(A, "record", b"", &sealed).is_ok());
}

#[test]
fn a_revoked_librarian_cannot_derive_the_next_generation() {
    let (first, second) = (founded(), revoking(&founded(), LIBRARIANS[0]));
    assert!(second.keys.open(&key(LIBRARIANS[0])).is_err());
    let known = first.keys.open(&key(LIBRARIANS[0])).unwrap().secrets.remove(0);
    let guessed = Keyring::derive(2, &[known.clone(), known], &second.keys.generations, [].into_iter());
    assert_eq!(reading(&guessed, &first, EVERYBODY), Ok(()));
    assert_eq!(reading(&guessed, &second, EVERYBODY), Err(Unopened::Damaged));
    assert_eq!(reading(second.keys.open(&key(LIBRARIANS[1])).unwrap().keyring(), &second, A), Ok(()));
}

#[test]
fn it_takes_the_threshold_of_recovery_keys_to_open_every_era() {
    let (first, second) = (founded(), revoking(&founded(), LIBRARIANS[0]));
    let mut junk = second.clone();
    junk.keys.escrow = first.keys.escrow.clone();
    assert_eq!([&second, &junk].map(|roster| open(roster).is_recoverable(roster, &key(99).public())), [true, false]);
    for keys in RECOVERY.into_iter().chain([ROOT]).powerset() {
        let vault = second.keys.recover(&Vec::from_iter(keys.iter().copied().map(key)));
        assert_eq!(vault.is_ok(), keys.iter().filter(|&&seed| seed != ROOT).count() >= 2);
        assert!(vault.iter().all(|vault| [&first, &second].map(|it| reading(vault.keyring(), it, A)) == [Ok(()); 2]));
    }
}

#[test]
fn what_was_sealed_under_a_roster_that_is_undone_still_opens() {
    let first = founded();
    let thiefs = then(&revoking(&first, LIBRARIANS[0]), |_, vault| _ = vault.collections.create("C"));
    let mended = then(&Roster { version: 10, ..first }, |_, vault| {
        vault.absorb(open(&thiefs));
        vault.is_exposed = true;
    });
    assert_eq!(reading(open(&mended).keyring(), &thiefs, CollectionId(3)), Ok(()));
}

#[test]
fn other_secrets_or_an_era_that_begins_in_the_past_continue_nothing() {
    let second = revoking(&founded(), ADA);
    let continues = |forge: fn(&mut Vault)| {
        let mut third = open(&revoking(&second, LIBRARIANS[0]));
        forge(&mut third);
        third.continues(&open(&second))
    };
    assert!(continues(|_| {}) && !continues(|vault| vault.secrets[0] = Key::default()));
    assert!(!continues(|vault| vault.locked.generations.later_eras[0] = Generation(2)));
}

#[test]
fn whoever_an_undone_roster_removed_stays_out() {
    let first = founded();
    let undone = then(&first, |_, vault| _ = vault.collections.remove(A, &Member::Key(key(ADA).public())));
    let mended = then(&Roster { version: 10, ..first }, |_, vault| vault.absorb(open(&undone)));
    assert_eq!([ADA, BEN].map(|person| ring(&mended, person).holds(A)), [false, true]);
}

#[test]
fn a_draft_that_is_set_aside_twice_still_removes_its_member_and_its_librarian_learns_no_later_key() {
    let first = founded();
    let mut draft = then(&first, |roster, vault| {
        roster.librarians.push(Node { address: "host:2".into(), key: key(50).public() });
        vault.collections.remove(A, &Member::Key(key(ADA).public()));
    });
    let known = draft.keys.open(&key(50)).unwrap().keyring_up_to(100);
    for _ in 0..2 {
        draft = then(&Roster { version: draft.version, ..first.clone() }, |_, vault| {
            vault.collections.repeat_removals(&open(&first).collections, &open(&draft).collections);
            vault.supersede(&draft.keys, &first.keys);
        });
        assert_eq!([ADA, BEN].map(|person| ring(&draft, person).holds(A)), [false, true]);
        assert_eq!([&first, &draft].map(|roster| reading(&known, roster, A)), [Ok(()), Err(Unopened::Damaged)]);
    }
}

#[test]
fn a_spoiled_list_of_collections_loses_no_key() {
    let mut spoiled = founded();
    spoiled.keys.collections = Bytes::new();
    assert_eq!(reading(spoiled.keys.recover(&RECOVERY.map(key)).unwrap().keyring(), &founded(), A), Ok(()));
}

#[test]
fn a_device_takes_no_false_key_title_or_edition() {
    let roster = founded();
    let check = |forge: fn(&mut Keyring)| {
        let mut ring = ring(&roster, ADA);
        forge(&mut ring);
        roster.keys.check(&roster.keys.pad(&ring)).is_some()
    };
    assert!(check(|_| {}));
    assert!(!check(|ring| ring.holdings.get_mut(&A).unwrap().naming = Key::default()));
    assert!(!check(|ring| ring.holdings.get_mut(&A).unwrap().title = "B".into()));
    assert!(!check(|ring| _ = ring.holdings.insert(CollectionId(2), ring.holdings[&A].clone())));
    assert!(!check(|ring| ring.edition += 1) && !check(|ring| ring.holdings.clear()));
}

#[test]
fn the_most_collections_fit_a_roster_and_a_ring_is_as_long_for_a_member_of_none_as_of_the_most() {
    let roster = then(&founded(), |_, Vault { collections, .. }| {
        let member = || Member::Key(key(50).public());
        for number in 3..=CollectionId::MOST {
            let id = collections.create(&Digest::of(&encode(&number)).to_string()).unwrap();
            collections.add(id, Member::Group(format!("{:.32}", Digest::of(&encode(&!number)))), Right::Write).unwrap();
            assert_eq!(collections.add(id, member(), Right::Read).is_ok(), number < 3 + Collections::MOST_HELD);
        }
        assert_eq!(collections.create("one more"), Err(CollectionError::TooMany));
    });
    let [most, none] = [50, 51].map(|seed| ring(&roster, seed));
    assert_eq!([&most, &none].map(|ring| ring.collections().count()), [Collections::MOST_HELD, 0]);
    assert_eq!(roster.keys.pad(&most).len(), roster.keys.pad(&none).len());
    assert!(encode(&roster).len() < 400_000);
}
