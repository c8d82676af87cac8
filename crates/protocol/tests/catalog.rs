//! The catalog against a plain map, and the formats that it is stored in.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternfold_protocol::catalog::Move;
use lanternfold_protocol::catalog::*;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};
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

fn empty() -> Catalog {
    Catalog::default()
}

/// Some of whose words are also in names.
fn details() -> impl Strategy<Value = Details> {
    let text = || "[ab/é𝄞 ]{0,9}";
    let date = option::of((1000..1003u16).prop_map(|year| Date::new(year, Some((1, 2))).unwrap()));
    (option::of(text()), vec(text(), 0..3), option::of(text()), option::of(text()), date).prop_map(
        |(title, citations, docket, court, date)| {
            Details::new(&Fields { title, citations, docket, court, date }).unwrap()
        },
    )
}

fn documents() -> impl Strategy<Value = (Entry, Details)> {
    (any::<u32>().prop_map(entry), details())
}

/// Few enough names that commits meet, and many that begin with one another.
fn names() -> impl Strategy<Value = Name> {
    "[ab/é𝄞]{1,4}".prop_map(|text| name(&text))
}

fn commits() -> impl Strategy<Value = Commit> {
    let names = btree_map(names(), option::of(documents()), 0..12);
    let stripes = btree_map(0..8u32, option::of(any::<u32>().prop_map(stripe)), 0..4);
    (names, stripes, 0..8u32, vec((any::<[u8; 16]>().prop_map(WriteId), any::<bool>()), 0..3)).prop_map(
        |(names, stripes, stripe_count, writes)| Commit {
            names: names.iter().map(|(name, new)| (name.clone(), new.as_ref().map(|(entry, _)| *entry))).collect(),
            details: names.into_values().map(|new| new.map(|(_, details)| details).unwrap_or_default()).collect(),
            stripes: stripes.into_iter().collect(),
            stripe_count,
            writes,
            ..Commit::default()
        },
    )
}

proptest! {
    #[test]
    fn a_catalog_is_a_map_however_often_it_is_checkpointed(
        founding in btree_map(names(), documents(), 0..30),
        history in vec((commits(), 0..3, names()), 0..20),
    ) {
        let mut replayed = Catalog::founding(founding.clone(), Vec::new());
        let mut listing: Listing = replayed.to_checkpoint().open().unwrap();
        let (mut compacted, mut model, mut stripes) = (replayed.clone(), founding, BTreeMap::new());
        for (commit, compact, probe) in history {
            let (model_before, listing_before) = (model.clone(), listing.clone());
            for ((name, entry), details) in commit.names.iter().cloned().zip(&commit.details) {
                model.remove(&name);
                model.extend(entry.map(|entry| (name, (entry, details.clone()))));
            }
            stripes.extend(commit.stripes.clone());
            stripes.retain(|&number, _| number < commit.stripe_count);
            let manifest = Manifest::parse(after(&replayed, commit).bytes().clone()).unwrap();
            replayed.apply(&manifest).unwrap();
            compacted.apply(&manifest).unwrap();
            listing.apply(&manifest).unwrap();
            match compact {
                0 => (compacted, listing) = (compacted.to_checkpoint().open().unwrap(), Listing::parse(&[listing.to_bytes().into()]).unwrap()),
                1 => (_, listing) = (compacted.compact(), listing.compacted()),
                _ => {}
            }

            for catalog in [&replayed, &compacted] {
                prop_assert!(catalog.iter().eq(model.iter().map(|(name, (entry, _))| (name.as_str(), *entry))));
                prop_assert!(model.keys().chain([&probe]).all(|name| catalog.get(name) == model.get(name).map(|one| one.0)));
                let expected = (0..manifest.stripe_count).map(|at| stripes.get(&at).cloned().flatten());
                prop_assert!(catalog.stripes().iter().cloned().eq(expected));
            }
            let seen = |listed: Listed| (listed.bytes, listed.details.owned());
            let due = |model: &BTreeMap<Name, (Entry, Details)>, name: &Name| {
                model.get(name).map(|(entry, details)| (entry.length, details.clone()))
            };
            let listed = listing.starting_with(probe.as_str()).map(|listed| (name(listed.name), Some(seen(listed))));
            let matching = model.keys().filter(|name| name.as_str().starts_with(probe.as_str()));
            prop_assert!(listed.eq(matching.map(|name| (name.clone(), due(&model, name)))));
            let changed = model.keys().chain(model_before.keys()).filter(|name| due(&model, name) != due(&model_before, name));
            let changed: BTreeMap<_, _> = changed.map(|name| (name.as_str(), due(&model, name))).collect();
            prop_assert!(listing.changes_since(&listing_before).map(|(name, now)| (name, now.map(seen))).eq(changed));

            // Servers build checkpoints for themselves, from whichever earlier one they happen to hold.
            prop_assert!(replayed.to_checkpoint() == compacted.to_checkpoint());
            prop_assert!(*replayed.to_checkpoint().section(Section::Listing) == listing.to_bytes());
        }
    }
}

#[test]
fn a_serial_is_kept_through_a_move_and_a_checkpoint_and_is_never_given_again() {
    let mut catalog = empty();
    let mut commit = |changes: &[(&str, Option<(u32, u32)>)]| {
        let entry = |(slot, length)| Entry { slot: Slot(slot), stored: 0, length, slots: 1, is_text: false };
        let names = changes.iter().map(|(text, new)| (name(text), new.map(entry))).collect();
        catalog.apply(&after(&catalog, Commit { names, ..Commit::default() })).unwrap();
        // What has been given must be remembered by a device that starts here too.
        let checkpoint = catalog.to_checkpoint();
        let sections = Vec::from_iter(Catalog::SECTIONS.iter().map(|&section| checkpoint.section(section).clone()));
        catalog = Catalog::parse(&sections).unwrap();
        Vec::from_iter(catalog.listing().iter().map(|listed| listed.serial))
    };
    assert_eq!(commit(&[("b", Some((0, 5))), ("c", Some((1, 5)))]), [1, 2]);
    assert_eq!(commit(&[("a", Some((2, 5))), ("b", Some((3, 5)))]), [3, 1, 2]);
    assert_eq!(commit(&[("a", None)]), [1, 2]);
    assert_eq!(commit(&[("a", Some((2, 5))), ("c", Some((1, 6)))]), [4, 1, 5]);
}

#[test]
fn a_manifest_of_another_history_is_a_fork_and_changes_nothing() {
    let (mut catalog, mut other) = (empty(), empty());
    catalog.apply(&after(&catalog, Commit::default())).unwrap();
    other.apply(&after(&other, Commit { roster: 9, ..Commit::default() })).unwrap();
    let before = catalog.to_checkpoint();
    let foreign = after(&other, Commit { names: vec![(name("a"), Some(entry(1)))], ..Commit::default() });
    assert_eq!(catalog.apply(&foreign), Err(Fork(1)));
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
    let catalog: Catalog = catalog.to_checkpoint().open().unwrap();
    for snapshot in 1..=20 {
        let whole = catalog.receipt(id(snapshot, 0)) == Some(Receipt { snapshot, existed: true });
        assert_eq!(catalog.remembers_writes_after(snapshot - 1), whole);
    }
    assert!(!catalog.remembers_writes_after(0) && catalog.remembers_writes_after(10));
}

#[test]
fn a_large_checkpoint_comes_back_from_its_blobs_and_a_damaged_blob_does_not_open() {
    let documents = (0..200_000).map(|at| (name(&format!("doc-{at}")), (entry(at), Details::default()))).collect();
    let checkpoint = Catalog::founding(documents, vec![stripe(1); 10_000]).to_checkpoint();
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
    let longest = Fields { title, docket, court, citations: vec!["x".repeat(64); 6], date: "2012-02-29".parse().ok() };
    let arrives = |line: &str| decode::<Details>(&encode(&line)).is_ok();
    assert_eq!(decode::<Details>(&encode(&Details::new(&longest).unwrap())).unwrap().view().fields(), longest);
    assert!(["", "a", "\t2012\t\t\tb"].into_iter().all(arrives));
    assert!(!["a\t", "a\n", "a\u{10}", "\t2013-02-29", "\t2012-2-9", &"x".repeat(401)].into_iter().any(arrives));
    assert!(["a\t?T", "a\t2012?TDR\t\t\tb\tc"].into_iter().all(arrives));
    assert!(!["a\t?", "\t?T", "a\t?x", "a\t2012?DT", "a\t?TT", "a\t?T?T"].into_iter().any(arrives));
}

#[test]
#[rustfmt::skip]
fn the_formats_of_manifests_and_checkpoints_stay_as_they_are() {
    let mut catalog = empty();
    let manifest = after(&catalog, Commit {
        attempt: CommitAttempt { author: 5, count: 6 },
        roster: 7,
        stripe_count: 1,
        names: vec![(name("a"), Some(entry(2))), (name("b"), None)],
        details: vec![Details::new(&Fields { title: Some("x a".into()), docket: Some("7".into()), ..Fields::default() }).unwrap()],
        moves: vec![Move { key: name("a").key().short(), from: Some(Slot(9)), to: Some(Slot(2)) }],
        documents: 1,
        longest_plain: 1,
        stripes: vec![(0, Some(stripe(0x55)))],
        writes: vec![(WriteId([0xdd; 16]), true)],
        text_index: Some(TextIndex { switched: 1, header: "h".into(), generations: vec![Generation { id: GenerationId { begun: 3, nonce: 4 }, blocks: 5 }] }),
        archive: ArchiveChanges {
            age_ms: 9,
            page: Some((1, Digest([0xee; 32]))),
            purged: vec![NameTag::of(&name("a"))],
            splices: vec![Splice {
                shelf: Shelf::Versions, at: 0, replaces: 0,
                with: Some(Coded { bytes: 8, root: Digest([0x55; 32]) }),
                added: vec![KeptVersion { entry: 1, tag: NameTag::of(&name("a")) }],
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
        "05 06 07",                            // attempt and roster
        "00", &zeros, "00 00 00",              // checkpoint, and those before it
        "01 00",                               // stripes, and how many of them hold blocks
        "01 01",                               // one document, and the longest plain one
        "01 00 01 55", &digest, &root,         // one stripe: its number, width, digest and root
        "01", text_index,                      // a switch to an index with a header and one generation
        "00 00",                               // no wide rows dropped or added
        &zeros, "00 00 00",                    // the directory's root, its stripes, no new bucket, and a small library
    ]);
    let back = bytes(&[
        "01 cb978112ca1bbdca 01 09 01 02",     // one key moves from slot 9 to slot 2
        "02 01 61 01 02 07 01 01 00",          // two names: "a" with its slot and lengths, of one slot, not a text,
        "01 62 00",                            // and "b" deleted
        "01 06 782061 09 09 37",               // the details of "a"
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
        "c50837052105450a0502d4bb314c7aa77b0b6a2bb2479c0a1a8901f9a1b87b64",  // the directory's root,
        "01 00", "00", "18 c055",              // one fence, a small library, and stripes of blocks
    ]));
    assert_eq!(checkpoint.section(Section::Listing), &bytes(&[
        "04 0100000000000000", &id, "01000000",                   // format, snapshot, names
        "03000000 04000000 01000000 02000000 01000000 01000000",  // the columns' sizes
        "01 00 00 00",                                            // lengths
        "01 00 00 00",                                            // numbers of slots
        "0100000000000000", "02 00 00 00 00 00 00 00",            // the last serial, and a step forward to it
        "00 61 ff", "78 20 10 ff", "ff", "37 ff", "ff", "ff",     // name, title, date, docket, court, citations
    ]));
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
    assert_eq!(checkpoint.section(Section::Slots), &bytes(&["02 00 00 00", "07 00 00 00"]));
}

#[test]
fn a_made_up_manifest_of_a_million_empty_items_is_not_parsed() {
    let parses = |items| {
        let commit = Commit { number: 1, details: vec![Details::default(); items], ..Commit::default() };
        Manifest::parse(Manifest::new(commit).bytes().clone()).is_ok()
    };
    assert!(parses(1000) && !parses(1 << 20));
}

#[test]
fn a_front_proves_its_snapshot_and_never_passes_for_the_whole_manifest() {
    let moves = vec![Move { key: 1, from: None, to: Some(Slot(2)) }; 1000];
    let whole = Manifest::new(Commit { number: 1, documents: 1000, moves, ..Commit::default() });
    let front = Manifest::parse_front_as(whole.id(), whole.front()).unwrap();
    assert!(whole.is_whole() && !front.is_whole() && front.bytes().len() < 200);
    assert_eq!((front.id(), front.documents), (whole.id(), 1000));
    assert!(Manifest::parse_as(whole.id(), whole.front()).is_err());
    for at in 0..whole.bytes().len() {
        let mut changed = whole.bytes().to_vec();
        changed[at] ^= 2;
        assert!(Manifest::parse_as(whole.id(), changed.into()).is_err(), "{at}");
    }
}
