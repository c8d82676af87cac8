use bytes::Bytes;
use lanternfold_protocol::trust::encoding::{FORMAT, OtherFormat, decode, decode_sharing, encode, shared_list};
use lanternfold_protocol::trust::*;
use lanternfold_scheme::{Query, Scheme};
use serde::{Deserialize, Serialize};

fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn tenant() -> SigningKey {
    key(200)
}

fn roster() -> Roster {
    let node = |seed| Node { address: format!("node-{seed}:7400"), key: key(seed).public() };
    let share = |seed| Share::run_by(format!("operator {seed}"));
    Roster {
        name: "Quillmarsh".into(),
        version: 1,
        test: false,
        long_documents: false,
        settling_ms: 0,
        keeping: Default::default(),
        scheme: Scheme::default(),
        shares: (0..40).map(share).collect(),
        servers: (0..40).map(node).collect(),
        relays: vec![node(40)],
        librarians: vec![node(41)],
        revoked: Default::default(),
        endorsement: None,
        charters: Default::default(),
        kept_credentials: Default::default(),
        is_draft: false,
        epochs: Vec::new(),
        keeps_checking: false,
        annex: Default::default(),
        keys: Default::default(),
        web: Default::default(),
    }
}

fn opening_key(seed: u8) -> OpeningKey {
    OpeningKey::from_seed(&[seed; 32])
}

fn credential() -> Credential {
    let key = key(100).public();
    Credential {
        standing: 0,
        charters: Default::default(),
        holder: "Ada".into(),
        key,
        role: Role::Writer,
        expires_unix_seconds: 300,
        retrievals_per_second: 2,
    }
}

fn profile() -> Profile {
    let (credential, roster) = (Signed::new(&credential(), &tenant()), Signed::new(&roster(), &tenant()));
    Profile {
        library: tenant().public(),
        secret_key: key(100),
        generated: None,
        credential,
        roster,
        keys: Default::default(),
    }
}

#[test]
fn a_signed_statement_opens_for_its_signer_alone_and_not_with_any_byte_changed() {
    let bytes = encode(&Signed::new(&credential(), &tenant()));
    let opens = |bytes: &[u8], signer: SigningKey| {
        decode::<Signed<Credential>>(bytes).is_ok_and(|signed| signed.open(&signer.public()).is_ok())
    };
    assert!(opens(&bytes, tenant()) && !opens(&bytes, key(100)));
    assert!(!opens(&[&bytes[..], &[0]].concat(), tenant()));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(!opens(&changed, tenant()), "byte {at}");
    }
}

#[test]
fn a_signature_for_one_purpose_does_not_pass_for_another() {
    #[derive(Serialize, Deserialize)]
    struct Lookalike(Credential);
    impl Statement for Lookalike {
        const PURPOSE: &'static str = "something else";
    }
    let passed_off: Signed<Credential> = decode(&encode(&Signed::new(&Lookalike(credential()), &tenant()))).unwrap();
    assert!(passed_off.open(&tenant().public()).is_err());
}

#[test]
fn a_roster_in_another_format_is_told_from_a_forged_one() {
    #[derive(Serialize, Deserialize)]
    struct Later(u8);
    impl Statement for Later {
        const PURPOSE: &'static str = "lanternfold roster 9";
    }
    let later: Signed<Roster> = decode(&encode(&Signed::new(&Later(0), &tenant()))).unwrap();
    assert_eq!(later.other_format(&tenant().public()), Some(OtherFormat(9)));
    assert_eq!(later.other_format(&key(100).public()), None);
    assert_eq!(Roster::PURPOSE, format!("lanternfold roster {FORMAT}"));
}

#[test]
fn a_query_opens_only_for_its_share_in_its_context_and_undamaged() {
    let seal = || opening_key(1).public().seal(b"context", &Query::from(vec![7; 50])).0;
    let sealed = seal();
    assert_eq!(opening_key(1).open(b"context", &sealed).unwrap().0.as_bytes(), [7; 50]);
    assert_ne!(sealed, seal());
    assert!(opening_key(2).open(b"context", &sealed).is_err() && opening_key(1).open(b"other", &sealed).is_err());
    for at in 0..sealed.len() {
        let mut changed = sealed.to_vec();
        changed[at] ^= 1;
        assert!(opening_key(1).open(b"context", &changed).is_err());
        assert!(opening_key(1).open(b"context", &sealed[..at]).is_err());
    }
}

#[test]
fn every_made_key_is_sound() {
    assert!((0..50).all(|seed| key(seed).public().is_sound()));
}

#[test]
fn both_ends_derive_one_keystream_and_no_other_answer_meets_it() {
    let seal = || opening_key(1).public().seal(b"", &Query::from(vec![7]));
    let stream = |mask: &Mask, width, nonce| {
        let mut bytes = [0; 100];
        mask.apply(width, &[nonce; 12], &mut bytes);
        bytes
    };
    let ((sealed, seed), aimed) = (seal(), Digest::of(b"an aim"));
    let readers = seed.mask(&aimed);
    let own = stream(&opening_key(1).open(b"", &sealed).unwrap().1.mask(&aimed), 1, 0);
    assert_eq!(own, stream(&readers, 1, 0));
    assert_ne!(own, stream(&seed.mask(&Digest::of(b"another aim")), 1, 0));
    let others = [(2, 0), (1, 1)].map(|(width, nonce)| stream(&readers, width, nonce));
    assert!(!others.contains(&own) && ![stream(&seal().1.mask(&aimed), 1, 0), [0; 100]].contains(&own));
}

#[test]
fn one_operator_may_have_more_than_four_shares_only_in_a_test() {
    let concentrated = |shares: usize, test| {
        let mut roster = Roster { test, ..roster() };
        roster.shares[..shares].iter_mut().for_each(|share| share.operator = "Acme".into());
        roster
    };
    assert_eq!(roster().operators_of_several_shares().count(), 0);
    assert_eq!(concentrated(2, false).operators_of_several_shares().collect::<Vec<_>>(), [("Acme", 2)]);
    assert!(concentrated(4, false).validate().is_ok() && concentrated(40, true).validate().is_ok());
    assert!(matches!(concentrated(5, false).validate(), Err(RosterError::Concentrated { shares: 5, .. })));
}

#[test]
fn an_incomplete_roster_or_one_with_a_key_twice_is_refused() {
    let flaws: [fn(&mut Roster); 7] = [
        |roster| _ = roster.shares.pop(),
        |roster| _ = roster.servers.pop(),
        |roster| roster.servers.push(Node { address: "host:1".into(), key: SigningKey::generate().public() }),
        |roster| roster.servers.clear(),
        |roster| roster.librarians.clear(),
        |roster| roster.librarians[0].key = roster.servers[3].key,
        |roster| roster.relays[0].key = roster.librarians[0].key,
    ];
    for (at, flaw) in flaws.iter().enumerate() {
        let mut roster = roster();
        flaw(&mut roster);
        assert!(roster.validate().is_err(), "flaw {at}");
    }
}

#[test]
fn a_profile_is_refused_unless_all_of_its_parts_belong_together() {
    let parses = |profile: Profile| Profile::parse(profile.to_toml().as_bytes()).is_ok();
    assert!(parses(profile()));
    assert!(!parses(Profile { secret_key: key(101), ..profile() }));
    assert!(!parses(Profile { library: key(101).public(), ..profile() }));
    assert!(!parses(Profile { roster: Signed::new(&roster(), &key(0)), ..profile() }));
    assert!(!parses(Profile { credential: Signed::new(&credential(), &key(100)), ..profile() }));
}

#[test]
fn secret_keys_reach_neither_debug_strings_nor_errors() {
    let secret = "64".repeat(16);
    let text = profile().to_toml();
    assert!(text.contains(&secret));
    let error = Profile::parse(text.replace("secret_key = \"", "secret_key = \"x").as_bytes()).unwrap_err();
    let shown = format!("{error} {:?} {:?}", profile().secret_key, opening_key(100));
    assert!(!shown.contains("6464") && !shown.contains("100, 100"), "{shown}");
}

#[test]
fn the_format_of_a_credential_stays_as_it_is() {
    let fields = [&[0, 3][..], b"Ada", &key(100).public().0, &[1], &[0xac, 0x02], &[2]].concat();
    let signed = encode(&Signed::new(&credential(), &tenant()));
    let (statement, signature) = signed[1..].split_at(signed[0].into());
    assert_eq!(statement, fields);
    let verifier = aws_lc_rs::signature::UnparsedPublicKey::new(&aws_lc_rs::signature::ED25519, tenant().public().0);
    verifier.verify(&[&[24][..], b"lanternfold credential 2", &fields].concat(), signature).unwrap();
}

#[test]
fn shared_fields_point_into_their_message_and_are_copied_from_anything_else() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message {
        #[serde(deserialize_with = "shared_list::<3, _>")]
        bulk: Vec<Bytes>,
        kept: Bytes,
    }
    let message = Message { bulk: vec!["one".into(), Bytes::new(), "three".into()], kept: "four".into() };
    let bytes = Bytes::from(encode(&message));
    let is_inside = |field: &Bytes| bytes.as_ptr_range().contains(&field.as_ptr());
    let (sharing, copied): (Message, Message) = (decode_sharing(&bytes).unwrap(), decode(&bytes).unwrap());
    assert!(sharing == message && copied == message);
    assert!(is_inside(&sharing.bulk[0]) && is_inside(&sharing.bulk[2]));
    assert!(!is_inside(&sharing.kept) && !is_inside(&copied.bulk[0]));
    drop(sharing);
    assert!(bytes.is_unique());

    let too_many = Message { bulk: vec![Bytes::new(); 4], ..message };
    assert!(decode_sharing::<Message>(&encode(&too_many).into()).is_err());
}
