//! Each target gives its input to every decoder of its sort, and uses whatever comes out.

use std::hint::black_box;

use bytes::Bytes;
use futures::executor::block_on;
use lanternfold_client::state::split_record;
use lanternfold_net::transport::frame::{Frame, Kind};
use lanternfold_node::genesis::Genesis;
use lanternfold_node::settings::{NodeKeys, NodeSettings};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    Blob, Catalog, Commit, Contents, Head, Index, Limits, Listing, Manifest, Name, NewRun, Opened, Packed, Part,
    ReadersPart, RecordSealer, SealedCatalog, SealedListing, Section, Summary,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Digest, OpeningKey, Profile, Role, Roster, Signed};
use lanternfold_server::store::{File, parse_head, parse_piece};
use lanternfold_testbed::generated::Generated;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::intruders::RECORDING;
use crate::library::{DOCUMENTS, FOUNDING};

pub fn frames() -> Vec<Vec<u8>> {
    let stream = |message| {
        let mut bytes = Vec::new();
        let frames = [Frame::new(Kind::Call, 1, message), Frame::new(Kind::Cancel, 1, "")];
        frames.iter().for_each(|frame| block_on(frame.write(&mut bytes)).unwrap());
        bytes
    };
    messages().into_iter().map(stream).collect()
}

pub fn frame(input: &[u8]) {
    let (mut rest, mut again) = (input, Vec::new());
    while let Ok(frame) = block_on(Frame::read(&mut rest, 4 << 20)) {
        block_on(frame.write(&mut again)).unwrap();
    }
    assert!(input.starts_with(&again));
}

pub fn messages() -> Vec<Vec<u8>> {
    let exchanged = RECORDING.iter().flat_map(|exchange| [exchange.request.to_vec(), exchange.outcome[1..].to_vec()]);
    let refusals = [Refusal::Denied("no".into()), Refusal::Expired(FOUNDING.genesis.head.into())];
    let hello = encode(&Some(&FOUNDING.profile.credential));
    exchanged.chain(refusals.iter().map(encode)).chain([hello]).collect()
}

/// All that is decoded before its sender has proved anything about it.
pub fn message(input: &[u8]) {
    macro_rules! replies {
        ($($call:ty),*) => { $(round_trip::<<$call as Call>::Reply>(input);)* };
    }
    replies!(GetStatus, GetRoster, OfferRoster, GetManifests, GetBlob, Attest, Ask, GetPiece, Write, Pin, Retrieve);
    replies!(GetCatchUp, GetOutline, GetAncestry, Certify, CallRoll);
    round_trip::<Refusal>(input);
    round_trip::<Request>(input);
    round_trip::<Option<Signed<Credential>>>(input);
    _ = Request::decode_from(Role::Reader, &input.to_vec().into());
}

pub fn files() -> Vec<Vec<u8>> {
    let mut files: Vec<Vec<u8>> = FOUNDING.disks[0].values().map(|file| file.to_vec()).collect();
    for (name, compressed) in &FOUNDING.disks[0] {
        if let Some(File::Blob(_, digest)) = File::parse(name) {
            files.push(Blob { digest, compressed: compressed.clone() }.open().unwrap());
        }
    }
    let staged = RECORDING.iter().filter_map(|exchange| match decode(&exchange.request) {
        Ok(Request::Stage(stage)) => Some(stage.manifest.to_vec()),
        _ => None,
    });
    let record = b"\x09\0\0\0\x26\x39\xf4\xcb123456789".to_vec();
    let binary = [encode(&FOUNDING.roster), encode(&FOUNDING.profile.roster), encode(&FOUNDING.genesis), record];
    let packed = Packed::new(Limits { slot_bytes: 4096 }, "So ordered. ".repeat(99).into()).unwrap();
    let unsealed = [&packed.length().to_le_bytes()[..], &[1, 0, 1, 0], packed.stored()].concat();
    let table =
        b"\x01\x01\x03\x02\x01\x01\x01\x01\x01\0\0\0\x01\0\0\0\x02\0\0\0\0\0\0\0\0a\xff\x10\xff\xff\xff\xff\xff"
            .to_vec();
    files.into_iter().chain(staged).chain(binary).chain([unsealed, table]).collect()
}

/// As the body of a record, and as what a thief of the keys has sealed in one.
fn record(input: &[u8]) {
    let (keyring, name) = (Keyring::from_seed([0; 32], &[]), DOCUMENTS.name(1));
    for seat in [input, &RecordSealer::new(&keyring, &name).unwrap().seal_plain(b"", input)] {
        _ = Opened::new(&keyring, Limits { slot_bytes: 4096 }, &name, seat).map(|opened| opened.unpack(Vec::new()));
    }
}

/// What servers and readers keep on disk, and what is decoded once a hash or a signature has vouched for it.
pub fn file(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    black_box((parse_head(input), parse_piece(input, &Digest::default(), 0), split_record(input)));
    _ = Blob { digest: Digest::default(), compressed: bytes.clone() }.open();
    _ = OpeningKey::from_seed(&[0; 32]).open(b"", input);
    record(input);
    round_trip::<Head>(input);
    round_trip::<Genesis>(input);
    round_trip::<Credential>(input);
    round_trip::<Signed<Roster>>(input);
    _ = decode::<Roster>(input).map(|roster| roster.validate());
    if let Ok(manifest) = Manifest::parse(bytes.clone()) {
        _ = Catalog::empty(Keyring::from_seed([0; 32], &[]).into()).apply(&manifest);
    }
    let sections = Section::ALL.map(|_| bytes.clone());
    black_box((
        Contents::parse(input).is_ok(),
        SealedCatalog::parse(&sections).is_ok(),
        Summary::parse(&sections).is_ok(),
    ));
    if let Ok(index) = Index::parse(&sections) {
        black_box((
            index.find(&Default::default(), &Keyring::default().tag(&DOCUMENTS.name(1)), index.id()).is_ok(),
            index.to_bytes(),
        ));
    }
    // As what a thief of the keys has sealed in a manifest.
    let keyring = Keyring::from_seed([0; 32], &[]);
    let padded = [&(2 * input.len() as u32).to_le_bytes(), input].concat();
    let sealed = keyring.sealer(Default::default()).unwrap().seal("listing", &[], &padded);
    let named = [&[0; 2][..], &(sealed.len() as u32).to_le_bytes(), &sealed].concat().into();
    let logged = Manifest::new(Commit { named, ..Commit::default() });
    let runs = SealedListing::parse(&sections).unwrap_or_default().then([&logged]);
    _ = NewRun::merge(Default::default(), &runs, &keyring);
    if let Ok(listing) = Listing::open(&runs, &keyring, Default::default()) {
        let fields = listing.starting_with("doc").map(|listed| listed.details.fields());
        black_box((listing.get(DOCUMENTS.name(1).as_str()), fields.count(), listing.update_from(None)));
    }
}

pub fn texts() -> Vec<Vec<u8>> {
    let Profile { library, secret_key, .. } = FOUNDING.profile.clone();
    let settings = format!("library = '{library}'\nlisten = '[::1]:1'\nkeys = 'k'\nroster = 'r'\ndata = 'd'");
    let keys = toml::to_string(&NodeKeys { signing: secret_key });
    let value = format!("lanternfold-register-4 7 {}", Digest::default());
    let register = format!("{value} {:.16}\n", Digest::of(value.as_bytes()));
    let texts = [FOUNDING.profile.to_toml(), settings, keys.unwrap(), register, DOCUMENTS.to_string()];
    texts.into_iter().chain(FOUNDING.disks[0].keys().cloned()).map(String::into_bytes).collect()
}

pub fn text(input: &[u8]) {
    _ = Profile::parse(input);
    _ = toml::from_slice::<NodeSettings>(input);
    _ = toml::from_slice::<NodeKeys>(input);
    black_box(lanternfold_librarian::register::from_text(input).ok());
    let text = String::from_utf8_lossy(input);
    _ = black_box((File::parse(&text), Name::new(&text), text.parse::<Generated>()));
}

/// Whatever decodes has an encoding that decodes to the same.
fn round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) {
    if let Ok(bytes) = decode::<T>(input).map(|value| encode(&value)) {
        assert!(decode::<T>(&bytes).is_ok_and(|value| encode(&value) == bytes));
    }
}
