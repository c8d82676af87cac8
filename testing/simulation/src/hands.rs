//! An index whose lists are dealt into hands: what a round fetches, what it sends, and who can lie to it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use lanternfold_client::search::{Round, SearchRequest, is_dealt};
use lanternfold_client::{About, BlockNumber, Client, Error, Generation, Options, TextIndex};
use lanternfold_intake::indexer::{Goal, Indexer, PURGING, Settings};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_planted as planted;
use lanternfold_protocol::catalog::{GenerationId, Hands, WriteId};
use lanternfold_protocol::messages::{Answer, Ask, Call, GetStatus, Request};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::few_whole::move_the_outage_for_good;
use crate::machine::Machine;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::text_index::{ERASING, publish, with_room};
use crate::wide_rows::name;
use crate::wiretap::{Sighting, behind_a_steady_line};

const SECOND: Duration = Duration::from_secs(1);
/// So many of a generation's first blocks stand for records, and are not dealt.
const RECORDS: u32 = 5;

fn small() -> Shape {
    with_room(Shape { relays: 1, ..Shape::small() })
}

fn block(id: GenerationId, number: u32) -> Vec<u8> {
    format!("{id:?} {number}").into()
}

/// Switches to an index of one generation, with so many dealt blocks.
pub async fn deal(indexer: &Client, dealt: u32) -> TextIndex {
    let (admin, fresh) = (indexer.admin(), || WriteId(dice::array()));
    let id = GenerationId::of_write(indexer.refresh().await.unwrap(), fresh());
    for numbers in [0..RECORDS, RECORDS..RECORDS + dealt] {
        let blocks = numbers.clone().map(|number| block(id, number).into()).collect();
        admin.store_blocks(id, fresh(), numbers.start, blocks, numbers.start > 0).await.unwrap();
    }
    let (old, generation) = (indexer.steps().text_index().await.unwrap(), Generation { id, blocks: RECORDS + dealt });
    admin.switch_text_index(fresh(), &old, Bytes::from_static(&[0]), vec![generation]).await.unwrap()
}

pub async fn fetch(reader: &Client, numbers: &[u32], by_hands: bool) -> Result<Vec<bool>, Error> {
    let index = reader.steps().text_index().await?;
    let asked = Vec::from_iter(numbers.iter().map(|&block| BlockNumber { generation: 0, block }));
    let blocks = reader.steps().get_round(&index, Round::usual(index.switched, by_hands), &asked).await?;
    let has_come = |(bytes, &number): (Vec<u8>, &u32)| {
        assert!(bytes.is_empty() || bytes == block(index.generations[0].id, number), "block {number} is wrong");
        !bytes.is_empty()
    };
    Ok(blocks.into_iter().zip(numbers).map(has_come).collect())
}

/// Any two blocks can be had, and those that are not dealt always, also by a round that is not by hands.
async fn search(reader: &Client) -> Result<(), Error> {
    let count = reader.steps().text_index().await?.generations[0].blocks;
    let draw = |_| dice::below(dice::pick(&[RECORDS, count, count, count]) as usize) as u32;
    let numbers = Vec::from_iter((0..dice::pick(&[3, 9, Hands::COUNT])).map(draw));
    let came = fetch(reader, &numbers, true).await?;
    assert!((0..numbers.len()).all(|nth| came[nth] || nth >= 2 && numbers[nth] >= RECORDS), "{numbers:?}: {came:?}");
    assert!(!fetch(reader, &Vec::from_iter(0..RECORDS), false).await?.contains(&false));
    Ok(())
}

#[test]
fn blocks_are_right_while_stripes_change_their_regions_and_places_and_servers_restart() {
    holds(small(), async |load| {
        let (library, indexer) = (&load.library, load.person(Role::Indexer).client);
        let readers =
            [false, true].map(|direct| library.client(Role::Reader, Options { direct, ..Options::default() }));
        deal(&indexer, 50).await;
        for _ in 0..6 {
            match dice::below(3) {
                0 => _ = deal(&indexer, dice::within(1..=700) as u32).await,
                // Its blocks take free seats among dealt ones, and leave them again.
                1 => _ = publish(&indexer, dice::within(1..=9) as u32, true).await.unwrap(),
                _ => {
                    let restarted = dice::some(dice::pick(&[2, library.nodes().len()]), library.nodes());
                    restarted.iter().for_each(|node| inject(library, node, MachineFault::PowerLoss));
                    restarted.iter().for_each(|node| restore(library, node));
                    sleep(10 * SECOND).await;
                }
            }
            for reader in readers.iter().cycle().take(4) {
                search(reader).await.unwrap();
                sleep(dice::millis(0..=700)).await;
            }
        }
    });
}

#[test]
fn each_query_covers_a_twelfth_and_nearly_all_blocks_of_a_usual_question_come() {
    // With one axis, the length of an aim tells exactly how many stripes it covers.
    let scheme = lanternfold_scheme::Settings { axes: 1, ..*small().scheme }.try_into().unwrap();
    holds_once(Shape { scheme, has_workers: true, ..small() }, async |load| {
        const DEALT: usize = 2400;
        deal(&load.person(Role::Indexer).client, DEALT as u32).await;
        sleep(ERASING).await;
        load.library.servers()[0].misbehave(move |honest, request| {
            if let Request::Ask(Ask { span: span @ Span::Hands(_), aim, .. }) = &request {
                let most = DEALT.div_ceil(scheme.seats * 12) + 4;
                assert!(aim.len() <= span.lengths(&scheme, Ask::stripes(most))[1]);
            }
            honest.handle(request)
        });
        let (reader, mut missed) = (load.person(Role::Reader).client, 0);
        for _ in 0..30 {
            let numbers = Vec::from_iter((0..8).map(|_| dice::below(DEALT) as u32));
            missed += fetch(&reader, &numbers, true).await.unwrap().into_iter().filter(|came| !came).count();
        }
        assert!(missed <= 2, "{missed}");
        assert_eq!(fetch(&reader, &[99; 3], true).await.unwrap(), [true, true, false]);
    });
}

#[test]
fn hands_are_read_from_28_whole_servers() {
    holds_once(with_room(real_code(100, 1)), async |load| {
        deal(&load.person(Role::Indexer).client, 400).await;
        move_the_outage_for_good(load, false).await;
        search(&load.library.client(Role::Reader, Options::default())).await.unwrap();
    });
}

fn lie_to_one_set(liars: &[Arc<Machine>]) {
    for (liar, error) in liars.iter().zip(1..) {
        liar.misbehave(move |honest, request| {
            let lies = matches!(request, Request::Ask(Ask { span: Span::Hands(4), .. }));
            honest.handle(request).map(move |reply| {
                if !lies {
                    return reply;
                }
                let mut answer: Answer = decode(&reply?)?;
                answer.sums.0.iter_mut().for_each(|sum| sum.masked = sum.masked.iter().map(|it| it ^ error).collect());
                Ask::reply(Ok(answer))
            })
        });
    }
}

#[test]
fn a_relay_stops_saying_that_too_many_answers_are_wrong_though_nobody_searches_again() {
    holds_once(small(), async |load| {
        deal(&load.person(Role::Indexer).client, 100).await;
        let reader = load.person(Role::Reader).client;
        lie_to_one_set(&load.library.servers());
        let has_trouble = async || reader.members().relays[0].call(GetStatus).await.unwrap().trouble.is_some();
        for _ in 0..40 {
            fetch(&reader, &[], true).await.unwrap_err();
            sleep(SECOND / 2).await;
        }
        // So many that the relay no longer has a search to imitate.
        for _ in 0..100 {
            reader.get(&load.name(0)).await.unwrap();
            sleep(SECOND / 10).await;
        }
        assert!(has_trouble().await);
        load.library.servers().iter().for_each(|server| server.behave());
        sleep(10 * SECOND).await;
        assert!(!has_trouble().await);
    });
}

/// No block is wanted, so every hand is idle, and must be verified all the same.
#[test]
fn a_server_that_lies_to_one_set_of_idle_hands_fails_the_round_and_is_left_out_by_the_relay() {
    let usual = lanternfold_scheme::Settings::default().try_into().expect("the usual settings are valid");
    holds_once(with_room(Shape { scheme: usual, ..small() }), async |load| {
        deal(&load.person(Role::Indexer).client, 400).await;
        let liars = &load.library.servers()[3..7];
        lie_to_one_set(liars);
        let (reader, mut spoiled) = (load.library.client(Role::Reader, Options::default()), Vec::new());
        for _ in 0..40 {
            spoiled.push(matches!(fetch(&reader, &[], true).await, Err(Error::Verification(_))));
            sleep(SECOND / 2).await;
        }
        assert!(spoiled[0] && !spoiled[20..].contains(&true), "{spoiled:?}");
        let caught = reader.members().relays[0].call(GetStatus).await.unwrap().liars;
        assert_eq!(BTreeSet::from_iter(caught), liars.iter().map(|liar| liar.key.public()).collect());
    });
}

/// What one device sends to an index that the real indexer has dealt: for few words, none that any text has, and so many
/// that some find no hand.
fn searches(large_from: Option<u64>) -> Vec<Vec<Sighting>> {
    const TEXTS: usize = 260;
    let (seen, cache) = (parking_lot::Mutex::new(Vec::new()), tempfile::tempdir().unwrap());
    let scheme = lanternfold_scheme::Settings { slot_bytes: 2400, ..*small().scheme }.try_into().unwrap();
    holds_once(Shape { scheme, documents: 0, large_from, ..small() }, async |load| {
        let [writer, admin] = [Role::Writer, Role::Admin].map(|role| load.person(role).client);
        let words = |text: usize| String::from_iter((0..250).map(|word| format!("t{text}w{word} ")));
        try_join_all((0..TEXTS).map(|text| writer.put(name(&format!("text {text}")), words(text)))).await.unwrap();
        let pdfs = Arc::new(Sandbox::new(Vec::new(), 1));
        let settings = Settings { pdfs, at_once: 1, purging: PURGING, ignores: Box::new(|_| false) };
        Indexer::new(admin, cache.path(), settings)
            .unwrap()
            .dealing_from(Hands::PILES)
            .update(Goal::Exact)
            .await
            .unwrap();
        assert!(is_dealt(&writer.steps().text_index().await.unwrap(), &writer.keyring()));
        sleep(60 * SECOND).await;

        let ((reader, tap), mut missed) = (behind_a_steady_line(load, SECOND / 2, false), 0);
        // Each misses a hand about three times in ten, by where the index happens to have its words.
        let many = (0..16).map(|word| String::from_iter((100..116).map(|text| format!("t{text}w{word} "))));
        for text in ["t1w1", "t7w7 t8w8", "\"t9w1 t9w2 t9w3\"", "zymurgy"].map(String::from).into_iter().chain(many) {
            let request = SearchRequest { text: text.clone(), ..SearchRequest::default() };
            let found = reader.search_text(About::Words, request).await.unwrap();
            // Each word is in one text. It is found, or the word is said to be left out.
            let searched = text.split_whitespace().filter(|word| !found.left_out.iter().any(|it| it == word));
            let of_word = |word: &str| Some(format!("text {}", word.split_once('t')?.1.split_once('w')?.0));
            let expected = BTreeSet::from_iter(searched.filter_map(of_word));
            assert_eq!((found.page.total, found.page.found), (expected.len(), expected.len()), "{text}");
            assert!(found.page.documents.iter().all(|hit| expected.contains(hit.name.as_str())));
            missed += found.left_out.len();
            // This shows when the search returned.
            reader.refresh().await.unwrap();
            seen.lock().push(tap.take());
        }
        assert!((1..=12).contains(&missed), "{missed}");
    });
    // The first search also fetched the catalog.
    seen.into_inner().split_off(1)
}

#[test]
fn a_search_sends_the_same_at_the_same_moments_whether_or_not_its_words_found_hands() {
    for large_from in [Some(0), None] {
        searches(large_from).windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
    }
}

#[test]
#[ignore = "needs the planted build"]
fn a_round_that_is_repeated_for_words_without_a_hand_is_caught() {
    let _bug = planted::plant(planted::MISSED_BLOCKS_AGAIN);
    assert!(searches(Some(0)).windows(2).any(|pair| pair[0] != pair[1]));
}
