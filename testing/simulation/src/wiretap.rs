//! What a reader sends while it waits, to the byte and the instant. On real processes a busy machine would blur that.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lanternfold_client::search::SearchRequest;
use lanternfold_client::{About, Client, Error, Options};
use lanternfold_intake::indexer::{Goal, Indexer, PURGING, Settings};
use lanternfold_intake::pdf::Sandbox;
use lanternfold_planted as planted;
use lanternfold_protocol::messages::{Ask, Call, Fold, Request, Retrieve};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Node, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::load::Load;
use crate::readers::{Reply, tapped_with};
use crate::report;
use crate::run::run;
use crate::shape::Shape;
use crate::wide_rows::name;

const SECOND: Duration = Duration::from_secs(1);

/// All that can be compared of one call.
#[derive(Clone, Debug, PartialEq)]
pub struct Sighting {
    pub at: Duration,
    pub to: String,
    pub kind: &'static str,
    /// Without its ticket, whose encoding is as random in length as it is.
    pub bytes: usize,
    /// Tickets are numbered as they first appear. An urgent query has none.
    pub ticket: Option<usize>,
}

/// Notes one device's calls. A ticket that goes with two aims was not drawn anew, and fails the run.
pub struct Wiretap(Mutex<Notes>);

struct Notes {
    began: Instant,
    seen: Vec<Sighting>,
    tickets: Vec<(u32, Bytes)>,
}

impl Wiretap {
    pub fn start() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Notes { began: Instant::now(), seen: Vec::new(), tickets: Vec::new() })))
    }

    pub fn note(&self, node: &Node, request: &Request) {
        let Request::Ask(ask) = request else { return self.note_bytes(node, request.name(), encode(request).len()) };
        self.note_bytes(node, request.name(), encode(&Ask { ticket: 0, ..ask.clone() }).len());
        let Notes { seen, tickets, .. } = &mut *self.0.lock();
        if ask.ticket != 0 {
            let number = tickets.iter().position(|(ticket, _)| *ticket == ask.ticket).unwrap_or_else(|| {
                tickets.push((ask.ticket, ask.aim.clone()));
                tickets.len() - 1
            });
            if tickets[number].1 != ask.aim {
                report::violation("a ticket went with two aims".into());
            }
            seen.last_mut().expect("it has just been noted").ticket = Some(number);
        }
    }

    pub fn note_bytes(&self, node: &Node, kind: &'static str, bytes: usize) {
        let notes = &mut *self.0.lock();
        notes.seen.push(Sighting { at: notes.began.elapsed(), to: node.address.clone(), kind, bytes, ticket: None });
    }

    /// What it has seen since the last time. Its clock then starts again.
    pub fn take(&self) -> Vec<Sighting> {
        let notes = &mut *self.0.lock();
        notes.began = Instant::now();
        std::mem::take(&mut notes.seen)
    }
}

/// A reader whose every query is answered after just so long, and whose other calls after a tenth of a second.
pub fn behind_a_steady_line(load: &Load, answer_takes: Duration, is_spoiled: bool) -> (Client, Arc<Wiretap>) {
    let tap = Wiretap::start();
    let notes = tap.clone();
    let options = Options { follow: false, home: 0, ..Options::default() };
    let reader = tapped_with(load, options, move |node, request, reply: Reply| {
        notes.note(node, &request);
        let is_query = matches!(request, Request::Retrieve(_));
        let line = sleep(if is_query { answer_takes } else { SECOND / 10 });
        let carry = async move {
            let reply = tokio::join!(biased; reply, line).0?;
            if !(is_query && is_spoiled) {
                return Ok(reply);
            }
            let fold: Fold = decode(&reply)?;
            Retrieve::reply(Ok(Fold { masked: fold.masked.iter().map(|byte| byte ^ 1).collect(), ..fold }))
        };
        carry.boxed()
    });
    (reader, tap)
}

/// Two reads that each take so long that the relays are asked for their status, and the silence after them. The dice
/// fall the same in every visit. Requests of the `leaky` kind leave later once a document has been found.
fn slow_reads(wanted: &'static str, is_spoiled: bool, leaky: Option<&'static str>) -> Vec<Sighting> {
    let mut seen = Vec::new();
    let shape = || Shape { relays: 3, ..Shape::small() };
    let report = run(1, shape, async |load| {
        sleep(SECOND).await;
        planted::HAS_FOUND.set(false);
        planted::LATE_AFTER_FINDING.set(leaky);
        let (reader, tap) = behind_a_steady_line(load, 4 * SECOND, is_spoiled);
        for _ in 0..2 {
            match reader.get(&name(wanted)).await {
                Ok(it) => assert!(!is_spoiled && it.bytes.is_some() == (wanted != "missing")),
                Err(error) => assert!(is_spoiled && matches!(error, Error::Verification(_)), "{error}"),
            }
        }
        sleep(10 * SECOND).await;
        seen = tap.take();
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    seen
}

#[test]
fn a_slow_read_asks_for_the_relays_status_at_the_same_moments_however_it_ends() {
    let expected = slow_reads("doc-000000", false, None);
    assert!(expected.iter().filter(|call| call.kind == "GetStatus").count() >= 2 * 3 * 2, "{expected:#?}");
    for (wanted, is_spoiled) in [("doc-000007", false), ("missing", false), ("doc-000000", true)] {
        assert_eq!(slow_reads(wanted, is_spoiled, None), expected);
    }
}

#[test]
#[ignore = "needs the planted build"]
fn a_status_that_is_asked_for_later_once_a_document_was_found_is_caught() {
    let [found, missing] = ["doc-000000", "missing"].map(|wanted| slow_reads(wanted, false, Some("GetStatus")));
    assert!(found != missing);
}

/// What one device sends to a large library for a rare word, a common one and one that no text has.
fn searches() -> Vec<Vec<Sighting>> {
    const TEXTS: usize = 8;
    let (mut seen, cache) = (Vec::new(), tempfile::tempdir().unwrap());
    let shape = || {
        let small = Shape { relays: 1, documents: 0, large_from: Some(0), ..Shape::small() };
        Shape {
            scheme: lanternfold_scheme::Settings { slot_bytes: 8192, ..*small.scheme }.try_into().unwrap(),
            ..small
        }
    };
    let report = run(1, shape, async |load| {
        sleep(SECOND).await;
        let [writer, admin] = [Role::Writer, Role::Admin].map(|role| load.person(role).client);
        for text in 0..TEXTS {
            let own = String::from_iter((0..500).map(|word| format!("t{text}w{word} ")));
            writer.put(name(&format!("text {text}")), own + "counsel").await.unwrap();
        }
        let pdfs = Arc::new(Sandbox::new(Vec::new(), 1));
        let settings = Settings { pdfs, at_once: 1, purging: PURGING, ignores: Box::new(|_| false) };
        Indexer::new(admin, cache.path(), settings).unwrap().update(Goal::Exact).await.unwrap();
        sleep(60 * SECOND).await;

        let (reader, tap) = behind_a_steady_line(load, SECOND / 2, false);
        for (text, total) in [("t1w1", 1), ("t7w7", 1), ("counsel", TEXTS), ("zymurgy", 0)] {
            let request = SearchRequest { text: text.into(), ..SearchRequest::default() };
            assert_eq!(reader.search_text(About::Words, request).await.unwrap().page.total, total);
            // This shows when the search returned.
            reader.refresh().await.unwrap();
            seen.push(tap.take());
        }
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    // The first search also fetched the catalog.
    seen.split_off(1)
}

#[test]
fn each_round_of_a_search_leaves_at_the_same_moment_for_any_word() {
    searches().windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
}

#[test]
#[ignore = "needs the planted build"]
fn a_round_of_records_that_leaves_a_millisecond_after_its_pause_is_caught() {
    let _bug = planted::plant(planted::RECORDS_AFTER_THE_PAUSE);
    assert!(searches().windows(2).any(|pair| pair[0] != pair[1]));
}
