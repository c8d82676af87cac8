//! Which rosters a node or a reader takes when the root key changes.

use std::sync::Arc;

use lanternfold_protocol::catalog::{Head, SnapshotId};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Charter, CharterError, Charters, Endorsement, Node, Recovery, Roster, SigningKey};
use lanternfold_protocol::{Link, Membership, Network};
use serde_json::Value;

struct Nowhere;

impl Network for Nowhere {
    fn link(&self, _: &Node) -> Arc<dyn Link> {
        unreachable!("nothing is sent")
    }
}

#[test]
fn rosters_are_taken_or_refused_as_in_the_known_answers() {
    let known: Value = serde_json::from_str(include_str!("../../../docs/vectors/roots.json")).unwrap();
    let library = known["library"].as_str().unwrap().parse().unwrap();
    for case in known["cases"].as_array().unwrap() {
        let roster = |name: &str| decode(&hex::decode(case[name].as_str().unwrap()).unwrap()).unwrap();
        let membership = Membership::new(library, roster("held"), Arc::new(Nowhere), |_| Ok(())).unwrap();
        _ = membership.offer(roster("offered"));
        let is_taken = encode(&membership.members().signed) == encode(&roster("offered"));
        assert_eq!(is_taken, case["is_taken"], "{}", case["about"]);
    }
}

#[test]
fn the_longest_chain_is_as_long_as_a_greeting_allows_for() {
    let (own, keys) = (SigningKey::generate(), [(); Recovery::MOST_KEYS].map(|()| SigningKey::generate()));
    let recovery = Recovery { keys: keys.iter().map(SigningKey::public).collect(), threshold: keys.len() };
    let (library, charter) = (own.public(), Charter { root: own.public(), after: u64::MAX, recovery });
    let mut charters = Charters::default().then(&library, charter.clone(), &[own]).unwrap();
    let too_few = charters.then(&library, charter.clone(), &keys[1..]);
    assert_eq!(too_few, Err(CharterError::TooFewKeys { needed: 5, given: 4 }));

    while let Ok(longer) = charters.then(&library, charter.clone(), &keys) {
        charters = longer;
    }
    assert_eq!((charters.era(), charters.verify(&library)), (31, Ok(library)));
    assert!(encode(&charters).len() <= Charters::MOST_BYTES);
}

#[test]
fn between_the_two_rosters_of_a_new_root_key_a_thiefs_roster_gains_no_other_head_any_standing() {
    const ERA: u64 = Charters::VERSIONS;
    let [own, librarian, liar] = [(); 3].map(|()| SigningKey::generate());
    let library = own.public();
    let recovery = Recovery { keys: vec![library], threshold: 1 };
    let charters = [0, 5, ERA + 5].into_iter().fold(Charters::default(), |charters, after| {
        let charter = Charter { root: SigningKey::generate().public(), after, recovery: recovery.clone() };
        charters.then(&library, charter, std::slice::from_ref(&own)).unwrap()
    });
    let head = |number, roster, key| Head::sign_for(&library, SnapshotId { number, ..Default::default() }, roster, key);
    let roster = Roster {
        charters,
        version: 2 * ERA + 1,
        librarians: vec![Node { key: librarian.public(), address: String::new() }],
        endorsement: Some(Endorsement { since: ERA + 2, head: head(7, ERA + 1, &own) }),
        ..Roster::default()
    };
    let is_valid = |head: Head| head.verify(&library, &roster).is_ok();

    assert!(is_valid(head(9, ERA + 6, &librarian)), "readers have no other head yet");
    assert!(!is_valid(head(9, 6, &librarian)), "an earlier theft stays undone");
    assert!(!is_valid(head(7, ERA + 6, &liar)));
}

#[test]
fn what_a_root_key_signed_stands_until_the_next_endorsement_however_many_keys_come_first() {
    const ERA: u64 = Charters::VERSIONS;
    let [own, first, second, third] = [(); 4].map(|()| SigningKey::generate());
    let library = own.public();
    let recovery = Recovery { keys: vec![library], threshold: 1 };
    let roots = [(&first, 0), (&second, 1), (&third, ERA + 1)];
    let charters = roots.into_iter().fold(Charters::default(), |charters, (root, after)| {
        let charter = Charter { root: root.public(), after, recovery: recovery.clone() };
        charters.then(&library, charter, std::slice::from_ref(&own)).unwrap()
    });
    let head = |number, key| Head::sign_for(&library, SnapshotId { number, ..Default::default() }, 1, key);
    let stands = |endorsed: Option<u64>| {
        let endorsement = endorsed.map(|since| Endorsement { since, head: head(7, &third) });
        let roster = Roster { charters: charters.clone(), version: 2 * ERA + 2, endorsement, ..Roster::default() };
        [&first, &second].map(|key| head(1, key).verify(&library, &roster).is_ok())
    };
    assert_eq!([None, Some(ERA + 2), Some(2 * ERA + 2)].map(stands), [[true, true], [false, true], [false, false]]);
}
