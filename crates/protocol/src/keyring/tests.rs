use proptest::prelude::*;

use super::*;

const A: CollectionId = CollectionId(1);
const B: CollectionId = CollectionId(2);

fn ring_at(later_eras: &[u32], newest: u32) -> Keyring {
    let later_eras = Vec::from_iter(later_eras.iter().copied().filter(|&start| start <= newest).map(Generation));
    let secrets = Vec::from_iter((0..=later_eras.len()).map(|era| Key::from([era as u8; 32])));
    Keyring::derive(0, &secrets, &Generations { later_eras, newest: Generation(newest) }, [(A, "A")].into_iter())
}

#[test]
fn sealed_bytes_open_only_as_what_they_were_sealed_for() {
    let ring = Keyring::from_seed([1; 32], &["A", "B"]);
    let sealed = ring.sealer(A).unwrap().seal("record", b"tag", b"a brief");
    assert_eq!(sealed.len(), 7 + Keyring::OVERHEAD);
    assert_eq!(ring.open(A, "record", b"tag", &sealed).unwrap(), b"a brief");
    for (collection, purpose, context) in [(B, "record", "tag"), (A, "recor", "dtag"), (A, "record", "other")] {
        assert_eq!(ring.open(collection, purpose, context.as_bytes(), &sealed), Err(Unopened::Damaged));
    }
    assert_eq!(ring.open(CollectionId::NONE, "record", b"tag", &sealed), Err(NoKey::NotAMember.into()));
    for at in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[at] ^= 1;
        assert!([&altered, &sealed[..at]].iter().all(|bytes| ring.open(A, "record", b"tag", bytes).is_err()));
    }
}

#[test]
fn what_is_sealed_under_the_key_that_stands_in_does_not_open() {
    let forged = Sealer::new(Generation(0), Key::default()).seal("record", b"", b"forged");
    assert_eq!(Keyring::default().open(A, "record", b"", &forged), Err(NoKey::NotAMember.into()));
}

#[test]
fn one_context_gives_one_stream_only_to_the_same_plain_text_and_salt() {
    let sealer = Keyring::from_seed([1; 32], &["A"]).sealer(A).unwrap();
    let start = |salt: &[u8], last| sealer.seal_salted("record", b"", salt, &[0, 0, 0, 0, last])[16..20].to_vec();
    assert_eq!(start(b"", 0), start(b"", 0));
    assert!(start(b"", 0) != start(b"", 1) && start(b"", 0) != start(b"salt", 0));
}

#[test]
fn a_name_has_another_tag_in_each_collection_and_library_and_keeps_it_through_generations() {
    let name = Name::new("brief").unwrap().within(A);
    let [one, other] = [1, 2].map(|seed| Keyring::from_seed([seed; 32], &["A", "B"]));
    assert!(one.tag(&name) != other.tag(&name) && one.tag(&name) != one.tag(&name.within(B)));
    assert!(ring_at(&[], 0).tag(&name) == ring_at(&[5], 9).tag(&name));
}

#[test]
fn a_name_keeps_its_collection_in_every_encoding() {
    let name = Name::new("brief.pdf").unwrap().within(CollectionId(4096));
    assert_eq!(crate::trust::encoding::decode(&crate::trust::encoding::encode(&name)), Ok(name.clone()));
    assert_eq!(serde_json::from_str::<Name>(&serde_json::to_string(&name).unwrap()).unwrap(), name);
    assert_eq!(Name::stored(&name.to_stored()), Ok(name.clone()));
    assert_eq!(name.of_text().and_then(|text| text.of_pdf()), Some(name.clone()));
    assert!(Name::new(&name.to_stored()).is_err());
    for odd in ["\x030000a", "\x039999a", "\x03+001a", "\x03000Aa", "\x030001", "\x03000é"] {
        assert!(Name::stored(odd).is_err());
    }
}

proptest! {
    #[test]
    fn a_ring_opens_every_generation_up_to_its_own_and_no_later_one(
        eras in prop::collection::btree_set(1..70u32, 0..4),
        sealed_in in 0..70u32,
        newest in prop_oneof![0..70u32, 1_000_000..32_000_000u32],
    ) {
        let eras = Vec::from_iter(eras);
        let sealed = ring_at(&eras, sealed_in).sealer(A).unwrap().seal("record", b"", b"a brief");
        let expected = if sealed_in <= newest { Ok(b"a brief".to_vec()) } else { Err(NoKey::Behind.into()) };
        prop_assert_eq!(ring_at(&eras, newest).open(A, "record", b"", &sealed), expected);
    }
}
