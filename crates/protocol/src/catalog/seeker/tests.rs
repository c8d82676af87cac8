use std::cell::Cell;

use bytes::Bytes;
use lanternfold_scheme::Slot;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::catalog::table::Row;
use crate::catalog::{Details, Entry, Listed, NewRun, Part, SealedListing};

/// Three runs of three collections, of which the later replace and delete. Segments run from a few rows to several blobs.
struct Library {
    runs: Runs,
    blobs: BTreeMap<Digest, Vec<u8>>,
    sealed: SealedListing,
}

fn keyring() -> Keyring {
    Keyring::from_seed([1; 32], &["one", "two"])
}

fn library(rng: &mut StdRng) -> Library {
    let (mut runs, mut blobs, mut all) = (Runs::default(), BTreeMap::new(), Vec::new());
    let noise = |rng: &mut StdRng| String::from_iter((0..700).map(|_| char::from(rng.random_range(b'#'..=b'~'))));
    for (number, counts) in (1..).zip([[50_000, 6_000, 6_000], [6_000, 0, 900], [5, 5, 0]]) {
        let mut tables = Vec::new();
        for (collection, count) in (0..).map(CollectionId).zip(counts).filter(|&(_, count)| count > 0) {
            let names = std::collections::BTreeSet::from_iter((0..count).map(|_| rng.random_range(0..100_000)));
            let mut names = names.into_iter().peekable();
            while names.peek().is_some() {
                let mut table = Table::new(collection, number * 10 + u64::from(collection.0));
                for name in names.by_ref().take([3, 300, 1000, 4000][rng.random_range(0..4)]) {
                    let (name, details, slots) = (format!("{name:05}"), noise(rng), rng.random_bool(0.8).into());
                    let entry = Entry { slot: Slot(0), stored: 0, length: 1, slots, is_text: false };
                    table.push(Row { collection, name: &name, entry, details: Details(&details), serial: number });
                }
                tables.push(Ok(table));
            }
        }
        let id = SnapshotId { number, ..SnapshotId::default() };
        let run = NewRun::seal(runs, id, &keyring(), Generation(0), tables.into_iter()).unwrap();
        blobs.extend(run.sections[0].chunks(Blob::MAX_BYTES).map(|blob| (Digest::of(blob), blob.to_vec())));
        all.extend_from_slice(&run.sections[0]);
        runs = run.runs;
    }
    Library { runs, blobs, sealed: SealedListing::parse(&[Bytes::from(all)]).unwrap() }
}

#[tokio::test]
async fn a_prefix_has_what_the_whole_listing_has_there_for_a_member_of_any_collection_and_takes_few_blobs() {
    let rng = &mut StdRng::seed_from_u64(1);
    let library = library(rng);
    for collection in (0..3).map(CollectionId) {
        let whole = Listing::open(&library.sealed, &keyring(), collection).unwrap();
        let own = Arc::new(keyring().only(&[CollectionId::EVERYBODY, collection]));
        let mut prefixes = Vec::from(["", "!", "0", "00000", "9", "99999", "a"].map(String::from));
        let firsts = library.sealed.runs.iter().flat_map(|run| run.tables(&own, collection)).step_by(3);
        prefixes.extend(firsts.flat_map(|table| [5, 4].map(|length| table.as_ref().unwrap().name(0)[..length].into())));
        prefixes.extend((0..10).map(|_| format!("{:03}", rng.random_range(0..1000))));
        for prefix in prefixes {
            let fetched = Cell::new(0);
            let fetch = |digest| {
                fetched.set(fetched.get() + 1);
                std::future::ready(Ok(library.blobs[&digest].clone()))
            };
            let mut seeker = Seeker::new(&library.runs, own.clone(), fetch).unwrap();
            let found = seeker.under(collection, &prefix).await.unwrap();
            assert!(found.iter().eq(whole.starting_with(&prefix)), "{prefix:?} in {}", collection.0);
            assert_eq!((found.id(), found.last_serial()), (whole.id(), whole.last_serial()));
            let is_short = found.iter().map(|_: Listed| 1).sum::<usize>() < 100;
            assert!(!is_short || fetched.get() < library.blobs.len() * 3 / 4, "{} for {prefix:?}", fetched.get());
        }
    }

    let everybodys = Arc::new(keyring().only(&[CollectionId::EVERYBODY]));
    let fetch = |digest| std::future::ready(Ok(library.blobs[&digest].clone()));
    let outcome = Seeker::new(&library.runs, everybodys, fetch).unwrap().under(CollectionId(1), "0").await;
    assert!(matches!(outcome, Err(Unsought::Unopened(Unopened::NoKey(_)))));
}
