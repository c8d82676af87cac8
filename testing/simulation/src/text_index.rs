//! The index of the documents' text: indexers that race and crash, and readers that must never see half an index.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lanternfold_client::{BlockNumber, Client, Error, Generation, Options, TextIndex};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Change, Packed, WriteId};
use lanternfold_protocol::messages::{Answer, Ask, Call, GetStatus, IndexChange, Request, Write, WriteIndex};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_scheme::Settings;
use tokio::time::{Instant, sleep, timeout};

use crate::faults::{Faults, MachineFault, inject};
use crate::load::Load;
use crate::regressions::holds;
use crate::report::{self, Report};
use crate::shape::Shape;
use crate::{dice, ending, run};

/// Longer than the librarian needs to erase what is unused.
pub const ERASING: Duration = Duration::from_secs(5);

/// With slots that are large enough for blocks, and still give documents only two widths.
pub fn with_room(shape: Shape) -> Shape {
    let slot_bytes = 440 * shape.scheme.lanes;
    Shape { scheme: Settings { slot_bytes, ..*shape.scheme }.try_into().expect("the settings are valid"), ..shape }
}

fn small() -> Shape {
    with_room(Shape { relays: 1, ..Shape::small() })
}

/// The header has one byte for each generation, from which all of that one's blocks follow.
fn block(client: &Client, mark: u8, number: u32) -> Vec<u8> {
    let pattern = Digest::of(&[mark, number as u8]).0;
    pattern.into_iter().cycle().take(client.members().roster.scheme.block_bytes() - number as usize % 3).collect()
}

async fn store(indexer: &Client, mark: u8, blocks: u32) -> Result<Generation, Error> {
    indexer
        .admin()
        .store_generation(
            WriteId(dice::array()),
            (0..blocks).map(|number| block(indexer, mark, number).into()).collect(),
        )
        .await
}

/// Switches to an index of one new generation, after the first of the old ones if that is kept.
pub async fn publish(indexer: &Client, blocks: u32, keeps_first: bool) -> Result<TextIndex, Error> {
    let (old, mark) = (indexer.steps().text_index().await?, dice::array::<1>()[0]);
    let kept = old.generations.len().min(usize::from(keeps_first));
    let generations = [&old.generations[..kept], &[store(indexer, mark, blocks).await?]].concat();
    indexer
        .admin()
        .switch_text_index(WriteId(dice::array()), &old, [&old.header[..kept], &[mark]].concat().into(), generations)
        .await
}

/// Fetches some blocks, of which a few are repeated or out of range, and checks them. Returns the index's number.
pub async fn search(reader: &Client) -> Result<u64, Error> {
    let index = reader.steps().text_index().await?;
    let draw = |_| BlockNumber { generation: dice::below(3), block: dice::below(dice::pick(&[4, 70])) as u32 };
    let numbers: Vec<_> = (0..dice::pick(&[0, 5, TextIndex::BLOCKS_IN_A_SEARCH])).map(draw).collect();
    let expected = numbers.iter().map(|number| match index.generations.get(number.generation) {
        Some(generation) if number.block < generation.blocks => {
            report::count("blocks fetched");
            block(reader, index.header[number.generation], number.block)
        }
        _ => Vec::new(),
    });
    if reader.steps().get_blocks(&index, &numbers).await? != expected.collect::<Vec<_>>() {
        report::violation(format!("WholeIndex: a search got other blocks than index {} has", index.switched));
    }
    Ok(index.switched)
}

async fn stored_blocks(client: &Client) -> usize {
    client.admin().catalog(None).await.expect("the library is up").blocks().count()
}

/// The usual load and faults, with two indexers and two searchers beside them.
pub fn at_random(seed: u64) -> Report {
    let shape = || with_room(if dice::one_in(2) { Shape::draw() } else { Shape::draw().followed_at_random() });
    run::run(seed, shape, async |load| {
        let (end, acknowledged) = (Instant::now() + dice::millis(12_000..=25_000), Cell::new(0));
        let indexers = join_all((0..2).map(|_| keep_indexing(load, end, &acknowledged)));
        let searchers = join_all((0..2).map(|_| keep_searching(load, end, &acknowledged)));
        tokio::join!(biased; load.run(end), indexers, searchers, Faults::run(load.library.clone(), end));

        // An empty index must leave no block behind, which the ending checks on every disk.
        let indexer = load.person(Role::Indexer).client;
        let search_and_empty = async || {
            publish(&indexer, 9, true).await?;
            search(&indexer).await?;
            indexer
                .admin()
                .switch_text_index(
                    WriteId(dice::array()),
                    &*indexer.steps().text_index().await?,
                    Bytes::new(),
                    Vec::new(),
                )
                .await
        };
        let until_done = async {
            while search_and_empty().await.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
        };
        if timeout(Duration::from_secs(60), until_done).await.is_err() {
            return report::violation("Healing: the index could not be replaced and searched".into());
        }
        sleep(ERASING).await;
        ending::heal(load).await;
    })
}

async fn keep_indexing(load: &Load, end: Instant, acknowledged: &Cell<u64>) {
    while Instant::now() < end {
        let (indexer, life) = (load.person(Role::Indexer).client, dice::millis(0..=dice::pick(&[300, 20_000])));
        match timeout(life, publish(&indexer, dice::within(1..=60) as u32, dice::one_in(2))).await {
            Ok(Ok(index)) => acknowledged.set(acknowledged.get().max(index.switched)),
            Ok(Err(Error::Superseded)) => report::count("indexers overtaken"),
            Ok(Err(_)) => {}
            Err(_) => report::count("indexers crashed"),
        }
        sleep(dice::millis(0..=3000)).await;
    }
}

async fn keep_searching(load: &Load, end: Instant, acknowledged: &Cell<u64>) {
    let reader = load.person(Role::Reader).client;
    while Instant::now() < end {
        let (due, began) = (acknowledged.get(), report::now());
        match search(&reader).await {
            Ok(used) if used < due => report::violation(format!("Visible: a search used index {used} after {due}")),
            Ok(_) => report::count("searches"),
            Err(Error::Verification(why)) => report::violation(format!("WholeIndex: nobody lied, but {why}")),
            // `Client::search_text` would begin again with the new index.
            Err(Error::Superseded) => {}
            Err(_) if load.library.outages.lock().excuse_read(began, report::now()) => {}
            Err(why) => report::violation(format!("Completion: a search failed with no outage to excuse it: {why}")),
        }
        sleep(dice::millis(0..=2000)).await;
    }
}

#[test]
fn blocks_come_back_relayed_and_direct_with_as_many_servers_down_as_may_be() {
    holds(small(), async |load| {
        let indexer = load.person(Role::Indexer).client;
        publish(&indexer, 60, false).await.unwrap();
        let index = publish(&indexer, 3, true).await.unwrap();
        load.library.servers()[..2].iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
        for direct in [false, true].repeat(6) {
            let reader = load.library.client(Role::Reader, Options { direct, ..Options::default() });
            assert_eq!(search(&reader).await.unwrap(), index.switched);
        }
    });
}

#[test]
fn a_server_that_lies_only_to_searches_is_corrected_without_a_relay_and_left_out_by_one() {
    let usual = Settings::default().try_into().expect("the usual settings are valid");
    holds(with_room(Shape { scheme: usual, ..small() }), async |load| {
        publish(&load.person(Role::Indexer).client, 60, false).await.unwrap();
        load.library.servers()[3].misbehave(async |honest, request| {
            let is_search = matches!(request, Request::Ask(Ask { span: Span::Blocks, .. }));
            let reply = honest.handle(request).await?;
            if !is_search {
                return Ok(reply);
            }
            let mut answer: Answer = decode(&reply)?;
            answer.sums.0.iter_mut().for_each(|sum| sum.masked = sum.masked.iter().map(|byte| byte ^ 1).collect());
            Ask::reply(Ok(answer))
        });
        let reader = |direct| load.library.client(Role::Reader, Options { direct, ..Options::default() });
        search(&reader(true)).await.unwrap();

        let (relayed, mut spoiled) = (reader(false), Vec::new());
        for _ in 0..40 {
            spoiled.push(matches!(search(&relayed).await, Err(Error::Verification(_))));
            sleep(Duration::from_millis(500)).await;
        }
        assert!(!spoiled[20..].contains(&true), "{spoiled:?}");
        // A probe may catch the liar before it has spoiled any search.
        let status = relayed.members().relays[0].call(GetStatus).await.unwrap();
        assert_eq!(status.liars, [load.library.servers()[3].key.public()]);
    });
}

#[test]
fn blocks_are_not_listed_and_those_of_a_replaced_index_are_erased() {
    holds(small(), async |load| {
        let admin = load.person(Role::Admin).client;
        let old = publish(&admin, 30, false).await.unwrap();
        publish(&admin, 7, false).await.unwrap();
        assert!(matches!(admin.steps().get_blocks(&old, &[]).await, Err(Error::Superseded)));
        sleep(ERASING).await;
        assert_eq!(stored_blocks(&admin).await, 7);
        admin.refresh_listing().await.unwrap();
        assert_eq!(admin.listing().unwrap().iter().count(), load.library.shape.documents);
    });
}

#[test]
fn an_import_that_fills_every_commit_does_not_put_off_the_erasing() {
    // A second librarian would be idle, and might do it.
    holds(Shape { librarians: 1, ..small() }, async |load| {
        let indexer = load.person(Role::Indexer).client;
        let librarians = [(); 3].map(|()| load.person(Role::Writer).client.members().librarians[0].clone());
        publish(&indexer, 30, false).await.unwrap();
        // Straight to the librarian, since a client's own checks leave gaps between its writes.
        let keep_putting = async |lane: usize| {
            for number in 0.. {
                let (id, name) = (WriteId(dice::array()), format!("{lane} {number}").parse().unwrap());
                let (after, change) = (u64::MAX, Change::Put(Packed::verbatim(dice::bytes(8).into()).into()));
                librarians[lane % 3]
                    .call(Write {
                        id,
                        after,
                        name,
                        change,
                        is_provisional: true,
                        is_by_omission: false,
                        seen: None,
                        warrant: Default::default(),
                        by: Default::default(),
                    })
                    .await
                    .unwrap();
            }
        };
        load.library.servers().iter().for_each(|server| server.drive.slow_down(150));
        let replace = async {
            publish(&indexer, 7, false).await.unwrap();
            sleep(ERASING).await;
            assert_eq!(stored_blocks(&indexer).await, 7);
        };
        tokio::select! { biased; _ = join_all((0..600).map(keep_putting)) => {} () = replace => {} }
    });
}

#[test]
fn an_indexer_that_crashes_again_and_again_leaves_little_and_the_next_switch_leaves_nothing() {
    holds(small(), async |load| {
        let indexer = load.person(Role::Indexer).client;
        for _ in 0..9 {
            store(&indexer, 0, 10).await.unwrap();
        }
        sleep(ERASING).await;
        assert_eq!(stored_blocks(&indexer).await, 4 * 10);
        publish(&indexer, 3, false).await.unwrap();
        sleep(ERASING).await;
        assert_eq!(stored_blocks(&indexer).await, 3);
    });
}

#[test]
fn a_switch_changes_nothing_if_it_lacks_a_block_or_another_came_first() {
    holds(small(), async |load| {
        let (indexer, none) = (load.person(Role::Indexer).client, TextIndex::default());
        let stored = store(&indexer, 1, 5).await.unwrap();
        let switch = async |old, generation| {
            indexer.admin().switch_text_index(WriteId(dice::array()), old, vec![1].into(), vec![generation]).await
        };
        assert!(matches!(switch(&none, Generation { blocks: 6, ..stored }).await, Err(Error::Superseded)));
        let first = publish(&indexer, 5, false).await.unwrap();
        assert!(matches!(switch(&none, first.generations[0]).await, Err(Error::Superseded)));
        assert!(matches!(switch(&first, stored).await, Err(Error::Superseded)));
        assert_eq!(*indexer.steps().text_index().await.unwrap(), first);
    });
}

#[test]
fn no_writer_alters_the_index_and_no_indexer_a_document_or_a_block_in_use() {
    holds(small(), async |load| {
        let (writer, indexer) = (load.person(Role::Writer).client, load.person(Role::Indexer).client);
        let generation = publish(&indexer, 2, false).await.unwrap().generations[0].id;
        let librarian = |client: &Client| client.members().librarians[0].clone();
        let id = || WriteId(dice::array());
        let change = IndexChange::Store { generation, first: 0, blocks: vec![vec![0].into()], are_dealt: false };
        let overwrite = || WriteIndex { warrant: Default::default(), id: id(), after: 0, change: change.clone() };
        let delete = |name| Write {
            warrant: Default::default(),
            by: None,
            id: id(),
            after: 0,
            name,
            change: Change::Delete,
            is_provisional: false,
            is_by_omission: false,
            seen: None,
        };

        assert!(matches!(librarian(&writer).call(overwrite()).await, Err(Refusal::Denied(_))));
        assert_eq!(librarian(&writer).call(delete(generation.block(0))).await, Err(Refusal::Malformed));
        assert!(matches!(librarian(&indexer).call(delete(load.name(0))).await, Err(Refusal::Denied(_))));
        assert!(!librarian(&indexer).call(overwrite()).await.unwrap().existed);
    });
}
