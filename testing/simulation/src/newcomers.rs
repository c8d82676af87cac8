//! What a device fetches before its first document, or after a long absence.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Client, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Blob, Contents, Section};
use lanternfold_protocol::messages::{GetBlob, Request};
use lanternfold_protocol::trust::{Digest, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::load::{Load, Person};
use crate::readers::{tapped, tapped_with};
use crate::regressions::holds;
use crate::shape::Shape;

/// Long beside anything else in the simulation, so that the time taken counts the round trips.
const ROUND_TRIP: Duration = Duration::from_millis(700);

fn with_a_relay() -> Shape {
    Shape { relays: 1, ..Shape::small() }
}

async fn commit(load: &Load, commits: usize) {
    let writer = load.person(Role::Writer);
    for index in 0..commits {
        load.write(&writer, load.name(index % 20), true).await;
    }
}

/// The contents of the newest checkpoint.
async fn contents(load: &Load) -> Contents {
    let id = load.library.truth.lock().newest().checkpoint;
    let wanted = GetBlob { checkpoint: id.number, digest: id.contents };
    let compressed = load.person(Role::Reader).client.members().servers[0].call(wanted).await.unwrap();
    Contents::parse(&Blob { digest: id.contents, compressed }.open().unwrap()).unwrap()
}

/// What a reader has been sent of the catalog.
#[derive(Default)]
struct Fetched {
    bytes: usize,
    blobs: Vec<Digest>,
}

fn metered(load: &Load) -> (Person, Arc<Mutex<Fetched>>) {
    let fetched = Arc::new(Mutex::new(Fetched::default()));
    let meter = fetched.clone();
    let client = tapped(load, false, move |_, request, reply| {
        let meter = meter.clone();
        match request {
            Request::GetBlob(wanted) => meter.lock().blobs.push(wanted.digest),
            Request::GetManifests(_) | Request::GetOutline(_) => {}
            _ => return reply,
        }
        reply.inspect(move |reply| meter.lock().bytes += reply.as_ref().map_or(0, |reply| reply.len())).boxed()
    });
    (Person { number: 100, client }, fetched)
}

#[test]
fn a_new_device_has_its_first_document_after_four_round_trips_on_an_open_connection() {
    holds(with_a_relay(), async |load| {
        commit(load, 180).await;
        // The relay's cache then holds the newest few manifests, but not those before them.
        let regular = load.person(Role::Reader);
        let newest = load.library.truth.lock().newest().id();
        let few = lanternfold_protocol::messages::GetManifests { newest, above: newest.number - 3 };
        regular.client.members().relays[0].call(few).await.unwrap();

        let starts = Arc::new(Mutex::new(Vec::new()));
        let notes = starts.clone();
        let client = tapped(load, false, move |node, _, reply| {
            // Slow relays are passed over for the servers, which here never answer.
            if node.address != "relay-0" {
                return std::future::pending().boxed();
            }
            notes.lock().push(Instant::now());
            reply.then(|reply| sleep(ROUND_TRIP).map(|()| reply)).boxed()
        });
        client.get(&load.name(0)).await.unwrap();
        let waits = starts.lock().windows(2).filter(|pair| pair[1] - pair[0] >= ROUND_TRIP).count();
        assert_eq!(1 + waits, 4, "pin, outline, blobs with manifests, query");
    });
}

#[test]
fn a_retrieval_fetches_the_index_alone_and_a_search_the_listing_alone() {
    holds(with_a_relay(), async |load| {
        let (contents, (reader, fetched)) = (contents(load).await, metered(load));
        load.get(&reader, load.name(0)).await;
        assert_eq!(std::mem::take(&mut fetched.lock().blobs), contents.blobs(Section::Index));
        assert!(reader.client.listing().is_none());
        reader.client.refresh_listing().await.unwrap();
        assert_eq!(fetched.lock().blobs, contents.blobs(Section::Listing));
    });
}

#[test]
fn a_reader_who_was_long_away_downloads_no_more_than_a_new_one() {
    holds(with_a_relay(), async |load| {
        let [(away, away_fetched), (new, new_fetched)] = [metered(load), metered(load)];
        away.client.refresh().await.unwrap();
        *away_fetched.lock() = Fetched::default();
        commit(load, 700).await;
        sleep(Duration::from_secs(3)).await;
        join_all([&away, &new].map(|reader| reader.client.refresh().map(Result::unwrap))).await;
        assert!((1..=new_fetched.lock().bytes).contains(&away_fetched.lock().bytes));
    });
}

#[test]
fn a_download_that_was_interrupted_goes_on_in_the_next_process_without_fetching_a_blob_again() {
    holds(with_a_relay(), async |load| {
        commit(load, 10).await;
        let folder = tempfile::tempdir().unwrap();
        let options = || Options { state: Some(folder.path().into()), home: 0, ..Options::default() };
        let interrupted: Client = tapped_with(load, options(), |_, request, reply| match request {
            Request::GetManifests(_) => sleep(Duration::from_millis(200)).map(|()| Err(Refusal::Broken)).boxed(),
            _ => reply,
        });
        assert!(interrupted.refresh().await.is_err() && interrupted.steps().snapshot().is_none());
        drop(interrupted);

        let client = tapped_with(load, options(), |_, request, reply| match request {
            Request::GetBlob(_) => std::future::ready(Err(Refusal::Missing)).boxed(),
            _ => reply,
        });
        client.get(&load.name(0)).await.unwrap();
        let state = std::fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
        assert!(state.join("index/checkpoint").exists() && state.join("index/blobs").read_dir().unwrap().count() == 0);
    });
}

#[test]
fn the_only_relay_cannot_drip_an_open_readers_first_retrieval_to_its_deadline() {
    holds(with_a_relay().followed(), async |load| {
        load.library.machine("relay-0").misbehave(|honest, request| match request {
            Request::Pin(_) => sleep(ROUND_TRIP).then(|()| honest.handle(request)).boxed(),
            Request::GetNews(_) | Request::GetStatus(_) => honest.handle(request),
            _ => std::future::pending().boxed(),
        });
        load.person(Role::Reader).client.get(&load.name(0)).await.unwrap();
    });
}

/// The server holds up each download for half a second, and meanwhile the writes have its checkpoint removed.
#[test]
fn a_hostile_server_cannot_make_a_newcomer_without_a_relay_miss_its_deadline() {
    holds(Shape::small(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        library.servers()[0].misbehave(|honest, request| match request {
            Request::GetOutline(_) | Request::GetBlob(_) | Request::GetManifests(_) => std::future::pending().boxed(),
            request => honest.handle(request),
        });
        let writing = async {
            for turn in 0_u32.. {
                join_all((0..130).map(|at| writer.put(load.name(at), turn.to_le_bytes().to_vec()))).await;
                sleep(Duration::from_millis(20)).await;
            }
        };
        let reading = async {
            sleep(Duration::from_secs(1)).await;
            for _ in 0..10 {
                let newcomer = library.client(Role::Reader, Options { direct: true, home: 0, ..Options::default() });
                let read = newcomer.get(&load.name(0)).await;
                assert!(read.is_ok(), "the newcomer was refused");
            }
        };
        tokio::select! { biased; () = reading => {} () = writing => {} }
    });
}
