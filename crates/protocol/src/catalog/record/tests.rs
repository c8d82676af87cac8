use super::*;

const LIMITS: Limits = Limits { slot_bytes: 1000 };

fn keyring() -> Keyring {
    Keyring::from_seed([1; 32], &["A", "B"])
}

fn brief(collection: u16) -> Name {
    Name::new("brief").unwrap().within(CollectionId(collection))
}

fn pack(length: usize) -> Packed {
    let mut noise = vec![0; length];
    add_stream(&[2; 32], &mut noise);
    Packed::new(LIMITS, noise.into()).unwrap()
}

fn seal(salt: &[u8], packed: Packed) -> Sealed {
    RecordSealer::new(&keyring(), &brief(1)).unwrap().seal(LIMITS, salt, packed)
}

fn open(sealed: &Sealed) -> Opened {
    Opened::new(&keyring(), LIMITS, &brief(1), &sealed.seat).unwrap()
}

#[test]
fn a_record_opens_only_for_its_own_name_with_its_collections_key() {
    for Sealed { seat, .. } in [seal(b"", pack(10)), seal(b"", pack(3000))] {
        let refusal = |keyring, name| Opened::new(&keyring, LIMITS, &name, &seat).err();
        assert_eq!(refusal(keyring(), brief(1)), None);
        assert_eq!(refusal(Keyring::from_seed([1; 32], &[]), brief(1)), Some(NoKey::NotAMember.into()));
        assert_eq!(refusal(Keyring::from_seed([9; 32], &["A"]), brief(1)), Some(Unopened::Damaged));
        for other in [brief(0), brief(2), brief(1).of_text().unwrap()] {
            assert_eq!(refusal(keyring(), other), Some(Unopened::Damaged));
        }
    }
}

#[test]
fn two_long_documents_that_begin_alike_share_no_key_stream() {
    let starts = [pack(2000), pack(2001), pack(2000).encrypted(LIMITS), pack(2000).encrypted(LIMITS)]
        .map(|packed| seal(b"", packed).long.unwrap().1.slice(..16));
    let plain = pack(2000).stored.slice(..16);
    assert_eq!(std::collections::BTreeSet::from_iter(starts.iter().chain([&plain])).len(), 5);
}

#[test]
fn only_the_key_shows_that_a_document_was_put_again() {
    for make in [|| pack(10), || pack(3000).encrypted(LIMITS)] {
        let (one, again) = (seal(b"one", make()), seal(b"again", make()));
        assert_ne!(one.seat[4..16], again.seat[4..16]);
        assert!(open(&one).is_same_as(&open(&again)));
        let other = Packed::new(LIMITS, pack(one.length as usize + 1).stored.slice(1..)).unwrap();
        assert!(!open(&one).is_same_as(&open(&seal(b"one", other))));
    }
}
