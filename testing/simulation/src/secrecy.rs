//! All 40 servers and every relay together learn no name, detail, phrase or writer, and can confirm no guess at one.

mod evidence;

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use lanternfold_client::{Class, Client};
use lanternfold_protocol::catalog::{
    Coded, CommitAttempt, Details, EarlierDetails, Fields, Item, Piece, Seated, Seats, WideRow,
};
use lanternfold_protocol::keyring::Right;
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_server::store::{File, piece_file};
use tokio::time::sleep;

use self::evidence::Evidence;
use crate::attacks::{holds_once, real_code};
use crate::collections::people;
use crate::dice;
use crate::load::Load;
use crate::shape::Shape;
use crate::tenant::sign_and_publish;
use crate::wide_rows::name;

const SLOT_BYTES: usize = 16 << 10;

/// What must not show, each with what it is.
#[derive(Default)]
struct Secrets(Vec<(&'static str, Vec<u8>)>);

impl Secrets {
    /// A word that is found nowhere else.
    fn word(&mut self, kind: &'static str) -> String {
        let word = String::from_iter(dice::bytes(24).into_iter().map(|byte| char::from(b'a' + byte % 26)));
        // A table of names leaves out the start that one shares with the one before.
        self.0.push((kind, word[6..].into()));
        word
    }

    fn hashes(&mut self, kind: &'static str, plain: &[u8]) {
        // The index has 8 bytes of a hash, and changes the first.
        self.0.extend([Digest::of(plain).0, blake3::hash(plain).into()].map(|hash| (kind, hash[1..8].into())));
    }

    fn name(&mut self) -> String {
        let name = self.word("a name");
        self.hashes("a name's hash", name.as_bytes());
        name
    }

    /// Of about so many slots once it is stored.
    fn document(&mut self, slots: usize, is_compressible: bool) -> Vec<u8> {
        let phrase = self.word(if slots > 1 { "a long document" } else { "a short document" });
        let filler = vec![b' '; usize::from(is_compressible) * 1000];
        let document = [phrase.into_bytes(), filler, dice::bytes(slots * SLOT_BYTES - 2000)].concat();
        self.hashes("a document's hash", &document);
        let padded = |range: &[u8]| [range, &vec![0; SLOT_BYTES - range.len()]].concat();
        let ranges = document.chunks(SLOT_BYTES).flat_map(|range| *blake3::hash(&padded(range)).as_bytes());
        self.hashes("a document's hash", &Vec::from_iter(ranges));
        document
    }

    async fn put(&mut self, writer: &Client, text: &str, document: Vec<u8>) {
        let (title, docket) = (Some(self.word("a detail")), Some(self.word("a detail")));
        let details = Details::new(&Fields { title, docket, ..Fields::default() }).unwrap();
        let its_text = ready(Ok(Some(self.word("a long document's text"))));
        writer.put_with(name(text), document.into(), details, None, EarlierDetails::Clear, its_text).await.unwrap();
    }
}

/// Puts, reads, replaces, deletes, restores and purges documents of every size.
async fn plant(load: &Load, evidence: &mut Evidence) -> Secrets {
    let (library, mut secrets) = (&load.library, Secrets::default());
    let holder = library.add_machine(secrets.word("a writer"), Role::Writer).name.clone();
    let (profile, network) = library.enrol(holder, Role::Writer, 10_000);
    // Whoever they read through sees a person's credential, so this one only writes.
    let writer = library.open(&profile, Default::default(), network).everybodys();
    let (reader, admin) = (load.person(Role::Reader).client, load.person(Role::Admin).client);
    secrets.0.push(("a writer", profile.secret_key.public().0.into()));

    let titles = [secrets.word("a collection's title")];
    sign_and_publish(library, |tenant| tenant.create_collections(&titles)).await;
    sign_and_publish(library, |tenant| tenant.add_members(&titles, &people(profile.secret_key.public()), Right::Write))
        .await;
    let (brief, document) = (secrets.name(), secrets.document(1, true));
    secrets.put(&writer.collection(&titles[0]), &brief, document).await;
    assert!(admin.collection(&titles[0]).get(&name(&brief)).await.unwrap().bytes.is_some());
    evidence.collect(library);

    let mut names = Vec::new();
    for (slots, class) in [(1, Class::Plain), (3, Class::Four), (30, Class::SixtyFour)] {
        let text = secrets.name();
        for is_compressible in [false, true] {
            let document = secrets.document(slots, is_compressible);
            secrets.put(&writer, &text, document.clone()).await;
            assert!(reader.get_as(&name(&text), class).await.unwrap().bytes == Some(document));
            evidence.collect(library);
        }
        writer.delete(name(&text)).await.unwrap();
        let deletion = admin.admin().log().await.unwrap().0.end();
        admin.admin().restore(name(&text), Some(deletion.entries)).await.unwrap();
        secrets.0.push(("the log's hash", deletion.hash.0.into()));
        names.push(text);
    }
    // That brings on a checkpoint.
    admin.admin().purge(name(&names[1])).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    load.person(Role::Reader).client.refresh_listing().await.unwrap();
    evidence.collect(library);
    secrets
}

#[test]
fn nothing_that_was_planted_shows_on_any_disk_or_in_any_message() {
    holds_once(Shape { long_documents: true, librarians: 3, ..real_code(SLOT_BYTES, 2) }, async |load| {
        let (scheme, mut evidence) = (load.library.shape.scheme, Evidence::begin(&load.library));
        let secrets = plant(load, &mut evidence).await;
        assert!(evidence.decode(&scheme) > 20);

        let mut shown = BTreeMap::<_, std::collections::BTreeSet<_>>::new();
        for (kind, secret) in &secrets.0 {
            evidence.places_of(secret).into_iter().for_each(|place| _ = shown.entry(*kind).or_default().insert(place));
        }
        assert!(shown.is_empty(), "{shown:#?}");

        let records = evidence.records(&scheme);
        let has_a_pattern = |record: &&Vec<u8>| zstd::encode_all(&record[..], 3).unwrap().len() < record.len();
        assert_eq!(records.iter().filter(has_a_pattern).count(), 0);
        assert!(records.len() >= 10);
    });
}

#[test]
fn the_search_finds_what_is_only_compressed_and_coded() {
    holds_once(real_code(SLOT_BYTES, 0), async |load| {
        let (scheme, attempt) = (load.library.shape.scheme, CommitAttempt::default());
        let (mut secrets, mut evidence) = (Secrets::default(), Evidence::default());
        let mut frame = |bytes| {
            let letters = dice::bytes(bytes).into_iter().map(|byte| b'A' + byte % 58);
            // Without a checksum, a frame that is read in another layout now and then expands too.
            let mut compressor = zstd::bulk::Compressor::new(9).unwrap();
            compressor.include_checksum(true).unwrap();
            compressor.compress(&Vec::from_iter(letters.chain(secrets.word("").into_bytes()))).unwrap()
        };
        let seated = Seated { name: load.library.keyring().tag(&load.name(0)), bytes: frame(1000).into() };
        let seats = Seats::lay_out(&scheme, 256, &[vec![seated]], &Seats::default());
        let coded: [Vec<Piece>; 3] = [
            seats.encode(&scheme, attempt, 0).1,
            Coded::encode(&scheme, attempt, 0, &[Item { entry: 1, bytes: frame(SLOT_BYTES).into() }]).1,
            WideRow::encode(&scheme, attempt, 0, &Vec::from_iter(frame(3 * SLOT_BYTES).chunks(SLOT_BYTES))),
        ];
        for (share, piece) in coded.iter().flat_map(|pieces| pieces.iter().enumerate()) {
            evidence.add_file(share, &File::Piece(piece.label.root()).to_string(), piece_file(piece));
        }
        assert!(secrets.0.iter().all(|(_, secret)| evidence.places_of(secret).is_empty()));
        evidence.decode(&scheme);
        let places = Vec::from_iter(secrets.0.iter().flat_map(|(_, secret)| evidence.places_of(secret)));
        assert_eq!(places, ["a stripe, expanded", "a volume, expanded", "a wide row, expanded"]);
    });
}
