//! The documents and the blocks of the index lie in regions of their own, and neither's reads depend on the other.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use lanternfold_client::{Client, Options};
use lanternfold_protocol::catalog::Stripe;
use lanternfold_protocol::messages::{Ask, Request, Retrieve};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::trust::Role;
use lanternfold_scheme::Settings;
use lanternfold_server::store::File;
use tokio::time::{sleep, timeout};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::few_whole::move_the_outage_for_good;
use crate::load::Load;
use crate::readers::{tapped, tapped_with};
use crate::regressions::holds;
use crate::shape::Shape;
use crate::text_index::{ERASING, publish, search, with_room};
use crate::wide_rows::name;
use crate::wiretap::Wiretap;
use crate::{dice, workers};

const SECOND: Duration = Duration::from_secs(1);

/// What each name should read as.
type Model = BTreeMap<usize, Vec<u8>>;

/// With one axis, the length of an aim tells exactly how many stripes it covers.
fn small() -> Shape {
    let scheme = Settings { axes: 1, ..*Shape::small().scheme }.try_into().unwrap();
    with_room(Shape { scheme, relays: 1, documents: 0, ..Shape::small() })
}

/// Puts documents that each take a seat.
async fn put(writer: &Client, model: &mut Model, numbers: impl IntoIterator<Item = usize>) {
    let length = writer.members().roster.scheme.slot_bytes * 3 / 4;
    let new = Vec::from_iter(numbers.into_iter().map(|number| (number, dice::bytes(length))));
    try_join_all(new.iter().map(|(number, bytes)| writer.put(name(&number.to_string()), bytes.clone()))).await.unwrap();
    model.extend(new);
}

async fn delete(writer: &Client, model: &mut Model, numbers: Vec<usize>) {
    try_join_all(numbers.iter().map(|number| writer.delete(name(&number.to_string())))).await.unwrap();
    model.retain(|number, _| !numbers.contains(number));
}

async fn read(reader: &Client, model: &Model, number: usize) {
    let read = reader.get(&name(&number.to_string())).await.unwrap();
    assert!(read.bytes.as_ref() == model.get(&number), "document {number} is wrong");
}

/// Those of documents, and those of blocks.
async fn stripes(load: &Load) -> [Vec<Stripe>; 2] {
    let catalog = load.person(Role::Admin).client.admin().catalog(None).await.unwrap();
    let narrow = load.library.shape.scheme.for_blocks().unwrap().answer_bytes() as u32;
    catalog.stripes().iter().flatten().cloned().partition(|stripe| stripe.width != narrow).into()
}

/// A reader, and the length of its last aim at the documents and at the blocks.
fn measured(load: &Load, direct: bool) -> (Client, Arc<[AtomicUsize; 2]>) {
    let lengths = Arc::<[AtomicUsize; 2]>::default();
    let notes = lengths.clone();
    let reader = tapped(load, direct, move |_, request, reply| {
        if let Request::Ask(Ask { span, aim, .. }) | Request::Retrieve(Retrieve { span, aim, .. }) = request
            && let Some(region) = span.region()
        {
            notes[region as usize].store(aim.len(), Relaxed);
        }
        reply
    });
    (reader, lengths)
}

async fn writes_switches_and_restarts(load: &Load) {
    const NAMES: usize = 60;
    let (library, scheme, mut model) = (&load.library, load.library.shape.scheme, Model::new());
    let [writer, indexer] = [Role::Writer, Role::Indexer].map(|role| load.person(role).client);
    let (reader, lengths) = measured(load, dice::one_in(3));
    publish(&indexer, 50, false).await.unwrap();
    for _ in 0..14 {
        let located = dice::below(NAMES);
        let hints = match reader.is_large() {
            true => reader.locate(&[name(&located.to_string())]).await.unwrap(),
            false => Vec::new(),
        };
        match dice::below(7) {
            0 | 1 => put(&writer, &mut model, dice::some(dice::within(1..=40), 0..NAMES)).await,
            2 => delete(&writer, &mut model, dice::some(dice::within(1..=50), 0..NAMES)).await,
            3 | 4 => _ = publish(&indexer, dice::within(1..=120) as u32, dice::one_in(3)).await.unwrap(),
            _ => {
                let nodes = library.nodes();
                let restarted = dice::some(dice::pick(&[2, nodes.len()]), nodes);
                restarted.iter().for_each(|node| inject(library, node, MachineFault::PowerLoss));
                restarted.iter().for_each(|node| restore(library, node));
                sleep(10 * SECOND).await;
            }
        }
        // Beside the commits that erase, tidy and close up.
        for _ in 0..4 {
            read(&reader, &model, dice::below(NAMES)).await;
            search(&reader).await.unwrap();
            sleep(dice::millis(0..=700)).await;
        }
        for hint in &hints {
            assert!(reader.get_by(hint).await.unwrap().bytes.as_ref() == model.get(&located));
        }
        sleep(ERASING).await;
        let (newcomer, own) = (load.person(Role::Reader).client, stripes(load).await.map(|own| own.len()));
        for reader in [&reader, &newcomer] {
            read(reader, &model, dice::below(NAMES)).await;
            search(reader).await.unwrap();
        }
        for (at, span) in [Span::Documents, Span::Blocks].into_iter().enumerate() {
            let [least, most] = [own[at], own[at] * 8 / 7].map(|it| span.lengths(&scheme, Ask::stripes(it))[1]);
            assert!((least..=most).contains(&lengths[at].load(Relaxed)), "{span:?}, with stripes {own:?}");
        }
    }
    for number in 0..NAMES {
        read(&reader, &model, number).await;
    }
}

#[test]
fn every_read_and_search_is_right_and_covers_its_own_stripes_alone() {
    holds(small(), writes_switches_and_restarts);
}

#[test]
fn so_it_is_for_open_readers_of_a_large_library_and_their_hints() {
    holds(Shape { large_from: Some(0), ..small().followed() }, writes_switches_and_restarts);
}

#[test]
fn queries_that_were_sent_ahead_outlast_the_making_and_the_switching_of_an_index() {
    holds(small().followed(), async |load| {
        let ([writer, indexer], mut model) =
            ([Role::Writer, Role::Indexer].map(|it| load.person(it).client), Model::new());
        put(&writer, &mut model, 0..20).await;
        let (tap, options) = (Wiretap::start(), Options { home: 0, ..Options::default() });
        let notes = tap.clone();
        let reader = tapped_with(load, options, move |node, request, reply| {
            if matches!(&request, Request::Prepare(prepare) if !prepare.sealed.is_empty()) {
                notes.note(node, &request);
            }
            reply
        });
        read(&reader, &model, 0).await;
        sleep(5 * SECOND).await;
        assert!(!tap.take().is_empty());
        for blocks in [100, 30] {
            publish(&indexer, blocks, false).await.unwrap();
            sleep(ERASING).await;
        }
        assert_eq!(tap.take(), []);
        let read = reader.get(&name("19")).await.unwrap();
        assert!(read.course.sent_ahead && read.bytes.as_ref() == model.get(&19));
    });
}

#[test]
fn what_a_plain_read_sends_follows_neither_from_the_index_nor_from_where_its_document_lies() {
    holds(small(), async |load| {
        let ([writer, indexer], mut model) =
            ([Role::Writer, Role::Indexer].map(|it| load.person(it).client), Model::new());
        put(&writer, &mut model, 0..8).await;
        publish(&indexer, 40, false).await.unwrap();
        put(&writer, &mut model, 8..16).await;
        let (tap, options) = (Wiretap::start(), Options { follow: false, home: 0, ..Options::default() });
        let notes = tap.clone();
        let reader = tapped_with(load, options, move |node, request, reply| {
            notes.note(node, &request);
            async { tokio::join!(biased; reply, sleep(SECOND / 10)).0 }.boxed()
        });
        let mut seen = Vec::new();
        for blocks in [4, 200] {
            publish(&indexer, blocks, false).await.unwrap();
            sleep(ERASING).await;
            reader.refresh().await.unwrap();
            // Stored before the index, stored after it, and absent.
            for number in [0, 15, 16] {
                tap.take();
                read(&reader, &model, number).await;
                seen.push(tap.take());
            }
        }
        assert!(seen[0].iter().any(|call| call.kind == "Retrieve"));
        seen.windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
    });
}

/// A query waits for a few pieces, and is turned away at once for many.
#[test]
fn servers_that_lack_only_one_region_answer_for_the_other() {
    for (lacking, count) in [(0, 8), (0, 160), (1, 8), (1, 160)] {
        holds_once(small(), async |load| {
            let ([writer, indexer], mut model) =
                ([Role::Writer, Role::Indexer].map(|it| load.person(it).client), Model::new());
            put(&writer, &mut model, 0..count).await;
            publish(&indexer, count as u32, false).await.unwrap();
            sleep(ERASING).await;
            let (library, lacked) = (&load.library, &stripes(load).await[lacking]);
            for server in library.servers() {
                server.misbehave(|honest, request| match request {
                    Request::GetPiece(_) | Request::Rebuild(_) => pending().boxed(),
                    request => honest.handle(request),
                });
            }
            for server in &library.servers()[..6] {
                inject(library, server, MachineFault::Kill);
                let mut files = server.drive.files();
                lacked.iter().for_each(|stripe| _ = files.remove(&File::Piece(stripe.root).to_string()).unwrap());
                server.drive.replace(files);
                restore(library, server);
            }
            sleep(5 * SECOND).await;
            for direct in [false, true] {
                let reader = library.client(Role::Reader, Options { direct, ..Options::default() });
                let (read, searched) = (reader.get(&name("1")).await, search(&reader).await);
                assert_eq!([read.is_err(), searched.is_err()], [lacking == 0, lacking == 1]);
                assert!(read.into_iter().all(|read| read.bytes.as_ref() == model.get(&1)));
            }
        });
    }
}

#[test]
fn both_regions_are_read_from_28_whole_servers() {
    holds_once(with_room(real_code(100, 1)), async |load| {
        let ([writer, indexer], mut model) =
            ([Role::Writer, Role::Indexer].map(|it| load.person(it).client), Model::new());
        publish(&indexer, 72, false).await.unwrap();
        put(&writer, &mut model, 0..60).await;
        move_the_outage_for_good(load, false).await;
        let reader = load.library.client(Role::Reader, Options::default());
        for number in [0, 59, 60] {
            read(&reader, &model, number).await;
        }
        search(&reader).await.unwrap();
    });
}

#[test]
fn workers_follow_the_documents_to_their_places() {
    holds(Shape { has_workers: true, ..small() }, async |load| {
        let ([writer, indexer], mut model) =
            ([Role::Writer, Role::Indexer].map(|it| load.person(it).client), Model::new());
        let (library, reader) = (&load.library, load.person(Role::Reader).client);
        publish(&indexer, 40, false).await.unwrap();
        for batch in 0..6 {
            put(&writer, &mut model, 8 * batch..8 * (batch + 1)).await;
        }
        // Too few are left to answer without them.
        for server in &library.servers()[..6] {
            workers::list(server, &workers::hire(library, server, 3), 2);
            timeout(120 * SECOND, workers::settled(server)).await.unwrap();
        }
        for round in 0..4 {
            delete(&writer, &mut model, Vec::from_iter(8 * round..8 * (round + 1))).await;
            publish(&indexer, 20, false).await.unwrap();
            for number in dice::some(8, 0..48) {
                read(&reader, &model, number).await;
                search(&reader).await.unwrap();
                sleep(SECOND / 2).await;
            }
        }
    });
}
