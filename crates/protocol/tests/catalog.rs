//! The catalog against a plain map, and the formats that it is stored in.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::*;
use lanternfold_protocol::catalog::{Move, NewRun, Outcome, Runs, SealedListing, Sizing, Table};
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, SigningKey};
use lanternfold_scheme::{Scheme, Slot};
use proptest::collection::{btree_map, vec};
use proptest::option;
use proptest::prelude::*;

fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

fn entry(number: u32) -> Entry {
    Entry { slot: Slot(number), stored: number ^ 5, length: number / 2, slots: 1, is_text: number.is_multiple_of(3) }
}

fn stripe(number: u32) -> Stripe {
    Stripe { width: number, digest: Digest([0xee; 32]), root: Digest([number as u8; 32]) }
}

fn after(catalog: &Catalog, commit: Commit) -> Manifest {
    let Commit { history, number, parent, .. } = catalog.next_commit();
    Manifest::new(Commit { history, number, parent, ..commit })
}

fn keyring() -> Arc<Keyring> {
    Keyring::from_seed([0; 32], &["A"]).into()
}

fn reopened(catalog: &Catalog) -> Catalog {
    Catalog::open(catalog.to_checkpoint().open().unwrap(), keyring()).unwrap()
}

fn empty() -> Catalog {
    Catalog::empty(keyring())
}

/// Some of whose words are also in names.
fn details() -> impl Strategy<Value = Details> {
    let text = || "[ab/é𝄞 ]{0,9}";
    let date = option::of((1000..1003u16).prop_map(|year| Date::new(year, Some((1, 2))).unwrap()));
    (option::of(text()), vec(text(), 0..3), option::of(text()), option::of(text()), date).prop_map(
        |(title, citations, docket, court, date)| {
            Details::new(&Fields {
                custom: Vec::from_iter(docket.iter().map(|it: &String| it.replace(';', ""))),
                title,
                citations,
                docket,
                court,
                date,
            })
            .unwrap()
        },
    )
}

fn documents() -> impl Strategy<Value = (Entry, Details)> {
    (any::<u32>().prop_map(entry), details())
}

/// Few enough names that commits meet, and many that begin with one another.
fn names() -> impl Strategy<Value = Name> {
    ("[ab/é𝄞]{1,4}", 0..2u16).prop_map(|(text, collection)| name(&text).within(CollectionId(collection)))
}

fn commits() -> impl Strategy<Value = (BTreeMap<Name, Outcome>, Commit)> {
    let outcomes = (option::of(documents()), any::<bool>()).prop_map(|outcome| match outcome {
        (None, _) => Outcome::Deleted,
        (Some((entry, details)), true) => Outcome::Put(entry, details),
        (Some((entry, details)), false) => Outcome::Kept(entry, details),
    });
    let stripes = btree_map(0..8u32, option::of(any::<u32>().prop_map(stripe)), 0..4);
    let rest = (stripes, 0..8u32, vec((any::<[u8; 16]>().prop_map(WriteId), any::<bool>()), 0..3), 0..10).prop_map(
        |(stripes, stripe_count, writes, die)| Commit {
            stripes: stripes.into_iter().collect(),
            stripe_count,
            writes,
            archive: ArchiveChanges {
                purged: vec![NameTag::of_key(NameKey::of("a"), false); usize::from(die == 0)],
                ..Default::default()
            },
            ..Commit::default()
        },
    );
    (btree_map(names(), outcomes, 0..12), rest)
}

/// What servers keep of the names.
#[derive(Default)]
struct Kept {
    runs: Runs,
    blobs: BTreeMap<Digest, Vec<u8>>,
    log: Vec<Manifest>,
}

impl Kept {
    fn new(catalog: &Catalog) -> Self {
        let ((id, blobs), mut kept) = (catalog.to_checkpoint().to_blobs(), Self::default());
        kept.add(blobs);
        Self { runs: Contents::parse(&kept.blobs[&id.contents]).unwrap().runs, ..kept }
    }

    fn add(&mut self, blobs: Vec<Blob>) {
        self.blobs.extend(blobs.into_iter().map(|blob| (blob.digest, blob.open().unwrap())));
    }

    fn with_log(&self, digests: [Vec<Digest>; 2]) -> SealedListing {
        let [listing, slots] =
            digests.map(|all| Arc::new(Bytes::from_iter(all.iter().flat_map(|it| self.blobs[it].clone()))));
        SealedListing::new(listing, Some(slots)).unwrap().then(&self.log)
    }

    fn listing(&self) -> SealedListing {
        let mut contents = Contents::default();
        contents.runs = self.runs.clone();
        self.with_log([Section::Listing, Section::Slots].map(|section| contents.blobs(section).to_vec()))
    }

    fn make_a_checkpoint(&mut self) {
        let due = self.runs.take_due(self.log.iter());
        let run = NewRun::merge(self.runs.clone(), &self.with_log(due), &keyring()).unwrap();
        self.add(run.to_blobs());
        (self.runs, self.log) = (run.runs, Vec::new());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_catalog_is_a_map_however_often_it_is_checkpointed(
        founding in btree_map(names(), documents(), 0..400),
        history in vec((commits(), any::<bool>(), names()), 0..20),
    ) {
        let (keyring, mut replayed) = (keyring(), Catalog::founding(keyring(), founding.clone(), Vec::new()));
        let (mut kept, mut restarted, mut model, mut stripes) = (Kept::new(&replayed), replayed.clone(), founding, BTreeMap::new());
        for ((outcomes, commit), is_checkpointed, probe) in history {
            let (model_before, collection) = (model.clone(), probe.collection());
            let listing_before = Listing::open(&kept.listing(), &keyring, collection).unwrap();
            for (name, outcome) in outcomes.clone() {
                match outcome {
                    Outcome::Deleted => model.remove(&name),
                    Outcome::Put(entry, details) | Outcome::Overwritten(entry, details) | Outcome::Kept(entry, details) => model.insert(name, (entry, details)),
                };
            }
            stripes.extend(commit.stripes.clone());
            stripes.retain(|&number, _| number < commit.stripe_count);
            let Commit { moves, named, documents, .. } = restarted.commit_of(&outcomes).unwrap();
            prop_assert_eq!(documents as usize, model.len());
            prop_assert_eq!(&named, &replayed.commit_of(&outcomes).unwrap().named);
            let manifest = Manifest::parse(after(&replayed, Commit { moves, named, ..commit }).bytes().clone()).unwrap();
            replayed.apply(&manifest).unwrap();
            restarted.apply(&manifest).unwrap();
            let stripe_count = manifest.stripe_count;
            kept.log.push(manifest);
            if is_checkpointed {
                let has_purged = kept.log.iter().any(|manifest| !manifest.archive.purged.is_empty());
                kept.make_a_checkpoint();
                restarted = reopened(&restarted);
                let afresh = replayed.to_checkpoint().id();
                prop_assert!(!has_purged || replayed.public().to_checkpoint(kept.runs.clone()).id() == afresh, "the past shows");
            }

            for catalog in [&replayed, &restarted] {
                prop_assert!(catalog.iter().eq(model.iter().map(|(name, (entry, _))| (name.clone(), *entry))));
                prop_assert!(model.keys().chain([&probe]).all(|name| catalog.get(name) == model.get(name).map(|one| one.0)));
                let expected = (0..stripe_count).map(|at| stripes.get(&at).cloned().flatten());
                prop_assert!(catalog.stripes().iter().cloned().eq(expected));
            }
            let listing = listing_before.follow(&kept.listing(), &keyring, collection).unwrap();
            let pages: Vec<_> = kept.listing().pages(&keyring, collection).map(Result::unwrap).collect();
            let own = || model.iter().filter(|(name, _)| name.collection() == collection);
            prop_assert!(listing.iter().eq(replayed.listing_of(collection).iter()));
            prop_assert_eq!(listing.last_serial(), replayed.listing_of(collection).last_serial());
            prop_assert!(pages.iter().flat_map(Table::entries).eq(listing.iter().zip(own().map(|(_, (entry, _))| *entry))));
            prop_assert!(listing_before.updated(&listing.update_from(Some(&listing_before))).unwrap().iter().eq(listing.iter()));

            let seen = |listed: Listed| (listed.bytes, listed.is_text, listed.details.owned());
            let due = |model: &BTreeMap<Name, (Entry, Details)>, name: &Name| {
                model.get(name).map(|(entry, details)| (entry.length, entry.is_text, details.clone()))
            };
            let listed = listing.starting_with(probe.as_str()).map(|listed| (listed.name, Some(seen(listed))));
            let matching = own().filter(|(name, _)| name.as_str().starts_with(probe.as_str()));
            prop_assert!(listed.eq(matching.map(|(name, _)| (name.as_str(), due(&model, name)))));
            let differs = |name| matches!(outcomes[name], Outcome::Put(..)) || due(&model, name) != due(&model_before, name);
            let changed = outcomes.keys().filter(|&name| name.collection() == collection && differs(name));
            let changed = changed.map(|name| (name.as_str(), due(&model, name)));
            prop_assert!(listing.changes_since(&listing_before).map(|(name, now)| (name, now.map(seen))).eq(changed));

            // Servers build checkpoints for themselves, from whichever earlier one they happen to hold.
            prop_assert!(replayed.to_checkpoint() == restarted.to_checkpoint());
        }
    }
}

#[test]
fn a_checkpoint_after_a_few_changes_adds_only_a_small_run() {
    let documents = (0..10_000).map(|at| (name(&format!("doc-{at}")), (entry(at), Details::default()))).collect();
    let catalog = Catalog::founding(keyring(), documents, Vec::new());
    let mut kept = Kept::new(&catalog);
    let before = kept.blobs.clone();
    kept.log.push(Manifest::new(catalog.commit_of(&[(name("doc-7"), Outcome::Deleted)].into()).unwrap()));
    kept.make_a_checkpoint();
    let added = kept.runs.blobs().filter(|digest| !before.contains_key(digest));
    assert!(added.map(|digest| kept.blobs[&digest].len()).sum::<usize>() < 500);
    assert_eq!(Listing::open(&kept.listing(), &keyring(), CollectionId::EVERYBODY).unwrap().iter().count(), 9_999);
}

#[test]
fn names_whose_key_is_missing_are_an_error_and_a_manifest_s_damaged_ones_change_nothing() {
    let put = [(name("a").within(CollectionId(1)), Outcome::Put(entry(1), Details::default()))].into();
    let (commit, outsider) = (empty().commit_of(&put).unwrap(), Arc::new(Keyring::from_seed([0; 32], &[])));
    let (manifest, mut lacking) = (Manifest::new(commit.clone()), Catalog::empty(outsider.clone()));
    assert!(lacking.apply(&manifest).is_err() && lacking.snapshot() == 0);
    assert!(Listing::open(&SealedListing::of(&manifest), &outsider, CollectionId(1)).is_err());
    assert!(Listing::open(&SealedListing::of(&manifest), &outsider, CollectionId::EVERYBODY).is_ok());

    let (mut named, mut catalog, library) = (commit.named.to_vec(), empty(), SigningKey::generate().public());
    named[40] ^= 1;
    let damaged = Commit { named: named.into(), ..commit.clone() };
    assert_ne!(encode(&damaged.approval(&library)), encode(&commit.approval(&library)));
    catalog.apply(&Manifest::new(damaged)).unwrap();
    assert_eq!((catalog.snapshot(), catalog.names()), (1, 0));
}

#[test]
fn a_serial_is_kept_through_a_move_and_a_checkpoint_and_is_never_given_again() {
    let mut catalog = empty();
    let mut commit = |changes: &[(&str, &Outcome)]| {
        let outcomes = changes.iter().map(|&(text, outcome)| (name(text), outcome.clone())).collect();
        catalog.apply(&Manifest::new(catalog.commit_of(&outcomes).unwrap())).unwrap();
        // What has been given must be remembered by a librarian that starts here too.
        catalog = reopened(&catalog);
        Vec::from_iter(catalog.listing().iter().map(|listed| listed.serial))
    };
    let (put, moved) = (&Outcome::Put(entry(1), Details::default()), &Outcome::Kept(entry(2), Details::default()));
    assert_eq!(commit(&[("b", put), ("c", put)]), [1, 2]);
    assert_eq!(commit(&[("a", put), ("b", moved)]), [3, 1, 2]);
    assert_eq!(commit(&[("a", &Outcome::Deleted)]), [1, 2]);
    assert_eq!(commit(&[("a", put), ("c", put)]), [4, 1, 5]);
}

#[test]
fn a_manifest_of_another_history_is_a_fork_and_changes_nothing() {
    let (mut catalog, mut other) = (empty(), empty());
    catalog.apply(&after(&catalog, Commit::default())).unwrap();
    other.apply(&after(&other, Commit { roster: 9, ..Commit::default() })).unwrap();
    let before = catalog.to_checkpoint();
    let foreign =
        Manifest::new(other.commit_of(&[(name("a"), Outcome::Put(entry(1), Details::default()))].into()).unwrap());
    assert_eq!(catalog.apply(&foreign), Err(Fork(1).into()));
    assert_eq!(catalog.to_checkpoint(), before);
}

#[test]
fn a_catalog_never_claims_to_remember_a_write_that_it_has_forgotten() {
    let id = |snapshot: u64, at: u64| WriteId((u128::from(snapshot) << 64 | u128::from(at)).to_le_bytes());
    let mut catalog = empty();
    for snapshot in 1..=20 {
        let writes = (0..300).map(|at| (id(snapshot, at), at == 0)).collect();
        catalog.apply(&after(&catalog, Commit { writes, ..Commit::default() })).unwrap();
    }
    let catalog = reopened(&catalog);
    for snapshot in 1..=20 {
        let whole = catalog.receipt(id(snapshot, 0)) == Some(Receipt { snapshot, existed: true });
        assert_eq!(catalog.remembers_writes_after(snapshot - 1), whole);
    }
    assert!(!catalog.remembers_writes_after(0) && catalog.remembers_writes_after(10));
}

#[test]
fn a_large_checkpoint_comes_back_from_its_blobs_and_a_damaged_blob_does_not_open() {
    let documents = (0..200_000).map(|at| (name(&format!("doc-{at}")), (entry(at), Details::default()))).collect();
    let checkpoint = Catalog::founding(keyring(), documents, vec![stripe(1); 10_000])
        .with_directory(Sizing::usual(Default::default()))
        .to_checkpoint();
    let (id, blobs) = checkpoint.to_blobs();
    assert_eq!(id, checkpoint.id());
    let open = |&digest: &Digest| blobs.iter().find(|blob| blob.digest == digest).unwrap().open().unwrap();
    let contents = Contents::parse(&open(&id.contents)).unwrap();
    assert!(contents.blobs(Section::Index).len() > 1);
    for section in Section::ALL {
        assert!(contents.blobs(section).iter().flat_map(open).eq(checkpoint.section(section).iter().copied()));
    }
    assert!(Blob { digest: blobs[0].digest, compressed: blobs[1].compressed.clone() }.open().is_err());
}

#[test]
fn a_blob_that_swells_past_the_limit_does_not_open() {
    let plain = vec![0; Blob::MAX_BYTES + 1];
    let blob = Blob { digest: Digest::of(&plain), compressed: zstd::bulk::compress(&plain, 3).unwrap().into() };
    assert!(blob.open().is_err());
}

#[test]
fn a_blob_that_is_padded_does_not_open() {
    let padded = |length: u32| {
        let skipped = [&0x184d_2a50u32.to_le_bytes()[..], &length.to_le_bytes(), &vec![0; length as usize]].concat();
        Blob { digest: Digest::of(b"x"), compressed: [zstd::bulk::compress(b"x", 3).unwrap(), skipped].concat().into() }
    };
    assert!(padded(10).open().is_err() && padded(2 << 20).open().is_err());
}

/// A relay would keep it, and no page could open it.
#[test]
fn a_blob_in_a_frame_of_zstandard_0_7_does_not_open() {
    let old = vec![0x27, 0xb5, 0x2f, 0xfd, 0, 0, 0x40, 0, 1, b'x', 0xc0, 0, 0];
    for frames in [old.clone(), [zstd::bulk::compress(b"", 3).unwrap(), old].concat()] {
        assert!(Blob { digest: Digest::of(b"x"), compressed: frames.into() }.open().is_err());
    }
}

#[test]
fn a_piece_proves_its_share_and_its_stripe() {
    let (scheme, documents) = (
        Scheme::default(),
        [b"a ruling".to_vec(), b"a brief".to_vec()].into_iter().cycle().take(24).collect::<Vec<_>>(),
    );
    let encode = |number| Piece::encode(&scheme, CommitAttempt::default(), number, 64, &documents);
    let (pieces, root) = (encode(0), encode(0)[0].label.root());
    assert!(pieces.iter().enumerate().all(|(share, piece)| piece.is(&root, share)));
    assert!(!pieces[0].is(&root, 7) && !pieces[0].is(&root, usize::MAX) && !encode(1)[0].is(&root, 0));
    assert!(!Piece { data: pieces[0].data.slice(1..), ..pieces[0].clone() }.is(&root, 0));
}

#[test]
fn names_are_any_unicode_of_1_to_1024_bytes_without_control_characters() {
    assert!(["a", "../x", "Müller v. 東京 ⚖", &"é".repeat(512)].iter().all(|text| Name::new(text).is_ok()));
    assert_eq!(Name::new(""), Err(NameError::Empty));
    assert_eq!(Name::new(&"é".repeat(513)), Err(NameError::TooLong(1026)));
    assert!(["a\n", "\0", "\u{7f}", "\u{9b}"].iter().all(|text| Name::new(text) == Err(NameError::Control)));
}

#[test]
fn details_are_tidied_bounded_and_checked_again_when_they_arrive() {
    let title = |text: &str| Details::new(&Fields { title: Some(text.into()), ..Fields::default() });
    assert_eq!(title(" Lafler\tv.\n Cooper ").unwrap().view().title(), Some("Lafler v. Cooper"));
    assert_eq!(title(" "), Ok(Details::default()));
    assert_eq!(title("a\u{10}"), Err(DetailsError::Control("title")));
    assert_eq!(title(&"é".repeat(201)), Err(DetailsError::TooLong { field: "title", bytes: 402, limit: 400 }));
    let cited = |count| Details::new(&Fields { citations: vec!["1 U.S. 1".into(); count], ..Fields::default() });
    assert_eq!(cited(7), Err(DetailsError::TooManyCitations(7)));

    let [title, docket, court] = [400, 64, 128].map(|bytes| Some("x".repeat(bytes)));
    let longest = Fields {
        title,
        docket,
        court,
        citations: vec!["x".repeat(64); 6],
        date: "2012-02-29".parse().ok(),
        custom: vec!["x".repeat(80); 4],
    };
    let arrives = |line: &str| decode::<Details>(&encode(&line)).is_ok();
    assert_eq!(decode::<Details>(&encode(&Details::new(&longest).unwrap())).unwrap().view().fields(), longest);
    assert!(["", "a", "\t2012\t\t\tb"].into_iter().all(arrives));
    assert!(!["a\t", "a\n", "a\u{10}", "\t2013-02-29", "\t2012-2-9", &"x".repeat(401)].into_iter().any(arrives));
    assert!(["\t;Matter: 7", "a\t2012?T;b?D;c"].into_iter().all(arrives));
    assert!(!["\t;", "\t;a;;b", "\t; a", "\t;a;b;c;d;e"].into_iter().any(arrives));
    assert!(["a\t?T", "a\t2012?TDR\t\t\tb\tc"].into_iter().all(arrives));
    assert!(!["a\t?", "\t?T", "a\t?x", "a\t2012?DT", "a\t?TT", "a\t?T?T"].into_iter().any(arrives));
}

#[test]
#[rustfmt::skip]
fn the_formats_of_manifests_and_checkpoints_stay_as_they_are() {
    let mut catalog = empty();
    let details = Details::new(&Fields { title: Some("x a".into()), docket: Some("7".into()), ..Fields::default() }).unwrap();
    let named = catalog.commit_of(&[(name("a"), Outcome::Put(entry(2), details))].into()).unwrap().named;
    let manifest = after(&catalog, Commit {
        attempt: CommitAttempt { author: 5, count: 6 },
        roster: 7,
        stripe_count: 1,
        named: named.clone(),
        moves: vec![Move { key: NameKey::of("a").short(), from: Some(Slot(9)), to: Some(Slot(2)), is_redescribed: false }],
        documents: 1,
        longest_plain: 1,
        stripes: vec![(0, Some(stripe(0x55)))],
        writes: vec![(WriteId([0xdd; 16]), true)],
        text_index: Some(TextIndex { switched: 1, header: "h".into(), generations: vec![Generation { id: GenerationId { begun: 3, nonce: 4 }, blocks: 5 }] }),
        archive: ArchiveChanges {
            age_ms: 9,
            page: Some((1, Digest([0xee; 32]))),
            purged: vec![NameTag::of_key(NameKey::of("a"), false)],
            splices: vec![Splice {
                shelf: Shelf::Versions, at: 0, replaces: 0,
                with: Some(Coded { bytes: 8, root: Digest([0x55; 32]) }),
                added: vec![KeptVersion { entry: 1, tag: NameTag::of_key(NameKey::of("a"), false) }],
            }],
        },
        ..Commit::default()
    });
    let text_index = "01 01 68 01 03 04 05";
    let [zeros, digest, root] = ["00", "ee", "55"].map(|byte| byte.repeat(32));
    let (write, tag) = ("dd".repeat(16), "ca978112ca1bbdcafac231b39a23dc4d");
    let bytes = |fields: &[&str]| Bytes::from(hex::decode(fields.concat().replace(' ', "")).unwrap());
    let front = bytes(&[
        &zeros,                                // the root of no history
        "01", &zeros,                          // number and parent
        "07",                                  // roster
        "00", &zeros, "00 00 00",              // checkpoint, and those before it
        "01 00",                               // stripes, and how many of them hold blocks
        "01 01",                               // one document, and the longest plain one
        "01 00 01 55", &digest, &root,         // one stripe: its number, width, digest and root
        "01", text_index,                      // a switch to an index with a header and one generation
        &zeros, "00 00 00",                    // the directory's root, its stripes, no new bucket, and a small library
    ]);
    let back = bytes(&[
        "05 06",                               // attempt
        "00 00",                               // no wide rows dropped or added
        "01 cb978112ca1bbdca 01 09 01 02 00",  // one key moves from slot 9 to slot 2, and keeps its details
        "a601", &hex::encode(&named),          // its name, sealed
        "01", &write, "01",                    // one write, whose name existed
        "09", "01 01", &digest,                // the library's age, and a page of the log with one entry
        "01", tag,                             // one name purged
        "01 01 00 00", "01 08", &root,         // one splice, at the start of the versions: a volume of 8 bytes,
        "01 01", tag,                          // with the version that entry 1 displaced
        "00",                                  // no signatures
    ]);
    let length = (front.len() as u32).to_le_bytes();
    assert_eq!(manifest.front(), [&[4][..], &Digest::of(&back).0, &length, &front].concat());
    assert_eq!(*manifest.bytes(), [manifest.front(), back].concat());
    catalog.apply(&manifest).unwrap();
    let (checkpoint, id) = (catalog.to_checkpoint(), manifest.id().manifest.to_string());
    assert_eq!(checkpoint.section(Section::Index), &bytes(&[
        "04 0100000000000000", &id,            // format and snapshot
        "01000000 03000000",                   // stripes and slots
        "55000000", &digest,                   // widths, digests
        &"00".repeat(16), "cb978112ca1bbdca",  // two free slots, and SHA-256 of "a" with its lowest bit set
        text_index,
        "00 01",                               // no wide rows, and the longest plain document
        &zeros, "00 00",                       // the manifest's root of the directory, no fence, a small library,
        "00 00",                               // and the seats and width of stripes of blocks
        "00",                                  // no runs of blocks
    ]));
    let slots = bytes(&["02 00 00 00", "07 00 00 00"]);
    let listing = bytes(&[
        "01 01", "03 04 01 02 01 01",                             // the last serial, the rows, and the columns' sizes
        "01 00 00 00",                                            // lengths
        "01 00 00 00",                                            // numbers of slots
        "02 00 00 00 00 00 00 00",                                // a step forward to the serial
        "00 61 ff", "78 20 10 ff", "ff", "37 ff", "ff", "ff",     // name, title, date, docket, court, citations
    ]);
    let opened = |segment: &[u8]| {
        let sealed = segment.strip_prefix(&bytes(&["0000 a0000000"])[..]).unwrap();  // collection and length
        keyring().open(CollectionId::EVERYBODY, "listing", b"", sealed).unwrap()
    };
    assert_eq!(opened(&named), [&[2 * 44, 0, 0, 0], &listing[..], &slots, &[0; 80]].concat());
    for (section, plain) in [(Section::Listing, listing), (Section::Slots, slots)] {
        let header = bytes(&["04 0100000000000000", &id, "4c010000"]);  // format, snapshot, and twice the length
        let padded = opened(checkpoint.section(section).strip_prefix(&header[..]).unwrap());
        assert_eq!(zstd::decode_all(&padded[4..][..usize::from(padded[0] / 2)]).unwrap(), plain);
    }
    assert_eq!(checkpoint.section(Section::Summary), &bytes(&[
        "01", &id,                             // snapshot
        "01 01 55", &digest, &root,            // stripes
        "01", &write, "01 01 00",              // receipts, and none forgotten
        text_index,
        "00 00 01",                            // no wide rows, none dropped, and the longest plain document
        "09 01", &Digest::of(&bytes(&[&zeros, &digest])).to_string(),  // age, and the end of the log
        "00", "01 08", &root,                  // no volume of the log, and one of versions,
        "09 09 01 01", tag, "00",              // with its ages and its version, and nothing purged
        "00 01", &Digest::of(&bytes(&["00", &id])).to_string(),  // no tile of the history, and one leaf
    ]));
}

#[test]
fn a_made_up_manifest_of_a_million_empty_items_is_not_parsed() {
    let parses = |items| {
        let commit = Commit { number: 1, stripes: vec![(0, None); items], ..Commit::default() };
        Manifest::parse(Manifest::new(commit).bytes().clone()).is_ok()
    };
    assert!(parses(1000) && !parses(1_000_000));
}

#[test]
fn a_front_proves_its_snapshot_and_never_passes_for_the_whole_manifest() {
    let moves = vec![Move { key: 1, from: None, to: Some(Slot(2)), is_redescribed: false }; 1000];
    let small = Manifest::new(Commit { number: 1, documents: 1000, moves, ..Commit::default() });
    assert!(Manifest::parse_for_the_index(Some(small.id()), small.front()).is_err());
    let whole = Manifest::new(Commit { brief: Some(Default::default()), ..Commit::clone(&small) });
    let front = Manifest::parse_for_the_index(Some(whole.id()), whole.front()).unwrap();
    assert!(whole.is_whole() && !front.is_whole() && front.bytes().len() < 250);
    assert_eq!((front.id(), front.documents), (whole.id(), 1000));
    assert!(Manifest::parse_as(whole.id(), whole.front()).is_err());
    for at in 0..whole.bytes().len() {
        let mut changed = whole.bytes().to_vec();
        changed[at] ^= 2;
        assert!(Manifest::parse_as(whole.id(), changed.into()).is_err(), "{at}");
    }
}
