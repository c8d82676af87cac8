//! In a large library a reader holds no names. It looks each one up, and what it then sends depends on nothing that it found.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{ready, try_join_all};
use futures::{FutureExt, TryFutureExt};
use lanternfold_client::{Client, Error, Name, Options};
use lanternfold_protocol::catalog::Manifest;
use lanternfold_protocol::messages::*;
use lanternfold_protocol::queries::{LookUp, Span};
use lanternfold_protocol::timing::NEWS_PAUSE;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::following::Reader;
use crate::load::Load;
use crate::readers::tapped_with;
use crate::regressions::holds;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);
const ROUND_TRIP: Duration = Duration::from_millis(30);
const LOOK_UP: Span = Span::Directory(LookUp::Document);

/// An open reader, and the sets of queries that it sends.
struct Watched {
    client: Client,
    sent: Arc<Mutex<Vec<(Instant, Span, usize)>>>,
    spoils_look_ups: Arc<AtomicBool>,
    /// Each `Prepare` and `Retrieve`.
    queries: Arc<Mutex<Vec<Request>>>,
}

impl Watched {
    async fn open(load: &Load) -> Self {
        let (sent, spoils_look_ups) = <(Arc<Mutex<Vec<_>>>, Arc<AtomicBool>)>::default();
        let (notes, spoils) = (sent.clone(), spoils_look_ups.clone());
        let queries = Arc::<Mutex<Vec<_>>>::default();
        let calls = queries.clone();
        let client = tapped_with(load, Options::default(), move |_, request, reply| {
            calls.lock().extend(matches!(request, Request::Prepare(_) | Request::Retrieve(_)).then(|| request.clone()));
            let Request::Retrieve(Retrieve { span, aim, .. }) = request else { return reply };
            notes.lock().push((Instant::now(), span, aim.len()));
            let damage = u8::from(matches!(span, Span::Directory(_)) && spoils.load(Relaxed));
            async move {
                sleep(ROUND_TRIP).await;
                let fold: Fold = decode(&reply.await?)?;
                let mut masked = fold.masked.to_vec();
                *masked.last_mut().unwrap() ^= damage;
                Ok(encode(&Fold { masked: masked.into(), ..fold }).into())
            }
            .boxed()
        });
        client.refresh().await.unwrap();
        Self { client, sent, spoils_look_ups, queries }
    }

    /// The call's sets of queries, each with whether the relay had it already.
    async fn parked<T>(&self, call: impl Future<Output = T>) -> (T, Vec<(Span, bool)>) {
        let (outcome, sent, _) = self.watch(call).await;
        let sets = Vec::from_iter(self.queries.lock().iter().filter_map(|request| match request {
            Request::Retrieve(Retrieve { span, queries, .. }) => Some((*span, matches!(queries, Queries::Parked(_)))),
            _ => None,
        }));
        (outcome, sets[sets.len() - sent.len()..].to_vec())
    }

    fn prepared(&self) -> Vec<Prepare> {
        let prepare = |request: &Request| if let Request::Prepare(it) = request { Some(it.clone()) } else { None };
        self.queries.lock().iter().filter_map(prepare).collect()
    }

    /// Also returns when each set left, with its span and its size, and last when the call returned.
    async fn watch<T>(&self, call: impl Future<Output = T>) -> (T, Vec<(Duration, Span, usize)>, Duration) {
        sleep(2 * SECOND).await;
        self.sent.lock().clear();
        let (began, outcome) = (Instant::now(), call.await);
        let sent = self.sent.lock().drain(..).map(|(at, span, bytes)| (at - began, span, bytes)).collect();
        (outcome, sent, began.elapsed())
    }

    async fn spans<T>(&self, call: impl Future<Output = T>) -> (T, Vec<Span>) {
        let (outcome, sent, _) = self.watch(call).await;
        (outcome, sent.into_iter().map(|(_, span, _)| span).collect())
    }
}

fn large_from(names: u64) -> Shape {
    Shape { relays: 1, documents: 200, large_from: Some(names), ..Shape::small() }.followed()
}

fn name(number: usize) -> Name {
    Name::new(&format!("new-{number}")).unwrap()
}

#[test]
fn a_retrieval_sends_the_same_whether_its_name_was_found_missing_or_forged() {
    holds(large_from(0), async |load| {
        let reader = Watched::open(load).await;
        let (found, sent, took) = reader.watch(reader.client.get(&load.name(0))).await;
        assert!(found.unwrap().bytes.is_some());
        assert!(matches!(sent[..], [(Duration::ZERO, LOOK_UP, _), (_, Span::Documents, _)]), "{sent:?}");
        // The network's own delays are drawn, so only the pause's lower bound can be seen here. The wiretap times it.
        assert!(sent[1].0 > ROUND_TRIP && took > 2 * ROUND_TRIP);
        let shapes =
            |sent: &[(Duration, Span, usize)]| Vec::from_iter(sent.iter().map(|&(_, span, bytes)| (span, bytes)));

        let (missing, again, _) = reader.watch(reader.client.get(&name(0))).await;
        assert!(missing.unwrap().bytes.is_none());
        assert_eq!(shapes(&again), shapes(&sent));

        reader.spoils_look_ups.store(true, Relaxed);
        for name in [load.name(0), name(0)] {
            let (forged, again, _) = reader.watch(reader.client.get(&name)).await;
            assert!(matches!(forged, Err(Error::Verification(_))), "{forged:?}");
            assert_eq!(shapes(&again), shapes(&sent));
        }
    });
}

const BOTH_AHEAD: [(Span, bool); 2] = [(LOOK_UP, true), (Span::Documents, true)];

#[test]
fn a_look_ups_queries_go_ahead_and_are_replaced_alike_whatever_it_found() {
    holds(large_from(0), async |load| {
        let reader = Watched::open(load).await;
        let reads =
            [(load.name(0), false), (name(0), false), (load.name(0), true), (name(0), true), (load.name(1), false)];
        for (done, (name, is_spoiled)) in reads.into_iter().enumerate() {
            reader.spoils_look_ups.store(is_spoiled, Relaxed);
            let (outcome, sets) = reader.parked(reader.client.get(&name)).await;
            assert_eq!((outcome.is_err(), &sets[..], reader.prepared().len()), (is_spoiled, &BOTH_AHEAD[..], done + 1));
        }
        let sets = BTreeSet::from_iter(reader.prepared().into_iter().map(|prepare| prepare.look_up));
        assert_eq!(sets.len(), 5, "none serves twice");
    });
}

#[test]
fn a_look_ups_queries_are_prepared_anew_when_the_directory_outgrows_them() {
    holds(large_from(201), async |load| {
        let (reader, writer) = (Watched::open(load).await, load.person(Role::Writer).client);
        assert_eq!(reader.parked(reader.client.get(&load.name(0))).await.1, [(Span::Documents, true)]);
        assert!(reader.prepared()[0].look_up.is_empty());
        let mut lengths = BTreeSet::new();
        for numbers in [0..2, 2..600] {
            sleep(2 * SECOND).await;
            put_many(&writer, numbers, 1).await;
            let (found, sets) = reader.parked(reader.client.get(&name(1))).await;
            assert_eq!((found.unwrap().bytes, &sets[..]), (Some(vec![1; 20]), &BOTH_AHEAD[..]));
            lengths.insert(reader.prepared().last().unwrap().look_up[0].len());
        }
        assert_eq!(lengths.len(), 2);
    });
}

#[test]
fn a_relay_that_has_lost_a_look_ups_queries_is_sent_the_same_with_the_same_aim() {
    holds(large_from(0), async |load| {
        let sent = Arc::new(Mutex::new(Vec::new()));
        let notes = sent.clone();
        let client = tapped_with(load, Options::default(), move |_, request, reply| {
            let Request::Retrieve(Retrieve { span: LOOK_UP, queries, aim, .. }) = request else { return reply };
            notes.lock().push(aim);
            if matches!(queries, Queries::Parked(_)) { ready(Err(Refusal::Missing)).boxed() } else { reply }
        });
        client.refresh().await.unwrap();
        sleep(2 * SECOND).await;
        let found = client.get(&load.name(0)).await.unwrap();
        assert!(found.bytes.is_some() && found.course.sent_ahead);
        assert!(matches!(&sent.lock()[..], [first, second] if first == second));
    });
}

/// A relay could answer one copy's look-up and spoil the other's. Their aims with one set would differ by the document's slot.
#[test]
fn a_reader_that_may_have_been_copied_during_its_look_up_aims_a_new_set() {
    holds(large_from(0), async |load| {
        let (calls, has_looked_up) = <(Arc<Mutex<Vec<_>>>, AtomicBool)>::default();
        let notes = calls.clone();
        let client = tapped_with(load, Options::default(), move |_, request, reply| {
            notes.lock().push(request.clone());
            match request {
                Request::Retrieve(Retrieve { span: LOOK_UP, .. }) => {
                    has_looked_up.store(true, Relaxed);
                    sleep(NEWS_PAUSE + ROUND_TRIP).then(|()| reply).boxed()
                }
                Request::GetNews(_) if has_looked_up.load(Relaxed) => ready(Err(Refusal::Broken)).boxed(),
                _ => reply,
            }
        });
        client.refresh().await.unwrap();
        sleep(2 * SECOND).await;
        assert!(client.get(&load.name(0)).await.unwrap().bytes.is_some());
        let (mut ahead, mut sets) = (Vec::new(), Vec::new());
        for call in calls.lock().drain(..) {
            match call {
                Request::Prepare(prepare) => ahead.push(prepare.sealed),
                Request::Retrieve(Retrieve { span, queries, .. }) => {
                    sets.push((span, matches!(queries, Queries::Enclosed(sealed) if !ahead.contains(&sealed))));
                }
                _ => {}
            }
        }
        assert_eq!(sets, [(LOOK_UP, false), (Span::Documents, true)], "whether each was new");
    });
}

#[test]
fn nor_does_it_aim_a_set_of_one_axis_that_it_has_sent_before_that_look_up() {
    for is_copied in [false, true] {
        holds(large_from(0), async |load| {
            let (calls, has_looked_up) = <(Arc<Mutex<Vec<_>>>, AtomicBool)>::default();
            let notes = calls.clone();
            let client = tapped_with(load, Options::default(), move |_, request, reply| {
                notes.lock().push(request.clone());
                let has_parked = notes.lock().iter().any(|call| matches!(call, Request::Park(_)));
                match request {
                    Request::Retrieve(_) if !has_parked => ready(Err(Refusal::FewWhole)).boxed(),
                    Request::Retrieve(Retrieve { span: LOOK_UP, .. }) => {
                        has_looked_up.store(true, Relaxed);
                        sleep(NEWS_PAUSE + ROUND_TRIP).then(|()| reply).boxed()
                    }
                    Request::GetNews(_) if is_copied && has_looked_up.load(Relaxed) => {
                        ready(Err(Refusal::Broken)).boxed()
                    }
                    _ => reply,
                }
            });
            client.refresh().await.unwrap();
            sleep(2 * SECOND).await;
            assert!(client.get(&load.name(0)).await.unwrap().bytes.is_some());
            let (mut first, mut aimed) = (None, Vec::new());
            for call in calls.lock().drain(..) {
                match call {
                    Request::Park(Park { id, .. }) => _ = first.get_or_insert(id),
                    Request::Retrieve(Retrieve { span: Span::Documents, queries: Queries::Parked(id), .. }) => {
                        aimed.push(Some(id) == first)
                    }
                    _ => {}
                }
            }
            assert_eq!(aimed, [!is_copied], "whether each was the set from before the look-up");
        });
    }
}

/// A copy of a reader learns from this that the other has aimed them.
#[test]
fn a_relay_gives_a_look_ups_queries_out_once_and_then_says_that_it_lacks_the_set() {
    holds(large_from(0), async |load| {
        let library = &load.library;
        let relay = Peer::new(library.machine("relay-0").node(), library.network_at_rate(Role::Reader, 8).1);
        let (id, sealed) = ([1; 16], vec![bytes::Bytes::from(vec![1; 200]); library.shape.scheme.servers]);
        relay.call(Prepare { id, sealed: sealed.clone(), warm_up: false, look_up: sealed }).await.unwrap();
        let news = async || relay.call(GetNews { after: 1, parked: Some(id) }).await.unwrap();
        let News { head, is_parked, .. } = news().await;
        let lacks = async |span| {
            let (queries, aim, axes) = (Queries::Parked(id), Default::default(), Default::default());
            let outcome = relay
                .call(Retrieve { head, queries, aim, span, axes, time_left_ms: 4000, has_seen_quorum: false })
                .await;
            outcome.err() == Some(Refusal::Missing)
        };
        assert!(is_parked && !lacks(LOOK_UP).await);
        assert!(!news().await.is_parked && lacks(LOOK_UP).await);
        assert!(!lacks(Span::Documents).await && lacks(Span::Documents).await);
    });
}

#[test]
fn an_open_reader_reads_every_write_while_its_library_becomes_large() {
    holds(large_from(205), async |load| {
        let (reader, writer) = (Watched::open(load).await, load.person(Role::Writer).client);
        Reader::honest(load).await.assert_one_round_trip(load).await;
        for number in 0..10 {
            writer.put(name(number), vec![number as u8; 20]).await.unwrap();
            assert_eq!(reader.client.get(&name(number)).await.unwrap().bytes, Some(vec![number as u8; 20]));
            let (first, spans) = reader.spans(reader.client.get(&name(0))).await;
            assert_eq!(first.unwrap().bytes, Some(vec![0; 20]));
            assert_eq!((reader.client.is_large(), spans.len()), if number < 4 { (false, 1) } else { (true, 2) });
        }
    });
}

async fn put_many(writer: &Client, numbers: std::ops::Range<usize>, byte: u8) {
    let writer = &writer.importing();
    try_join_all(numbers.map(|number| writer.put(name(number), vec![byte; 20]))).await.unwrap();
}

#[test]
fn a_result_opens_without_a_look_up_whatever_has_become_of_it() {
    holds(large_from(0), async |load| {
        let (reader, writer) = (Watched::open(load).await, load.person(Role::Writer).client);
        put_many(&writer, 0..4, 1).await;
        let (hints, spans) = reader.spans(reader.client.locate(&Vec::from_iter((0..5).map(name)))).await;
        assert_eq!(spans, [Span::Directory(LookUp::Results)]);
        let hints = hints.unwrap();
        assert_eq!(Vec::from_iter(hints.iter().map(|hint| hint.exists())), [true, true, true, true, false]);

        writer.put(name(1), Vec::from_iter(0..100)).await.unwrap();
        writer.delete(name(2)).await.unwrap();
        writer.delete(name(3)).await.unwrap();
        put_many(&writer, 10..20, 1).await;
        writer.put(name(3), vec![3; 20]).await.unwrap();
        let expected = [Some(vec![1; 20]), Some(Vec::from_iter(0..100)), None, Some(vec![3; 20]), None];
        for (hint, expected) in hints.iter().zip(expected) {
            let (found, spans) = reader.spans(reader.client.get_by(hint)).await;
            assert_eq!((found.unwrap().bytes, spans), (expected, vec![Span::Documents]));
        }

        writer.put(name(4), vec![4; 20]).await.unwrap();
        let (found, spans) = reader.spans(reader.client.get_by(&hints[4])).await;
        assert_eq!((found.unwrap().bytes, spans), (Some(vec![4; 20]), vec![Span::Documents]), "it has come since");

        // A device that has not seen those commits cannot vouch for any hint.
        for number in 20..40 {
            writer.put(name(number), "Later.").await.unwrap();
        }
        let newcomer = Watched::open(load).await;
        for (at, byte) in [(0, 1), (3, 3)] {
            let (found, spans) = newcomer.spans(newcomer.client.get_by(&hints[at])).await;
            assert_eq!((found.unwrap().bytes, spans), (Some(vec![byte; 20]), vec![LOOK_UP, Span::Documents]));
        }

        reader.spoils_look_ups.store(true, Relaxed);
        assert!(matches!(reader.client.locate(&[name(0)]).await, Err(Error::Verification(_))), "unused buckets count");
    });
}

#[test]
fn no_device_is_sent_the_back_of_a_manifest() {
    holds(large_from(0), async |load| {
        let (writer, fronts) = (load.person(Role::Writer).client, Arc::new(Mutex::new(0)));
        let device = |options| {
            let fronts = fronts.clone();
            tapped_with(load, options, move |_, request, reply| {
                let fronts = fronts.clone();
                let check = move |bytes: &bytes::Bytes| {
                    let Page(page) = match request {
                        Request::GetNews(_) => decode::<News>(bytes).unwrap().manifests,
                        Request::GetCatchUp(_) => decode::<CatchUp>(bytes).unwrap().manifests,
                        Request::GetFronts(_) | Request::GetManifests(_) => decode(bytes).unwrap(),
                        _ => return,
                    };
                    *fronts.lock() += page.len();
                    assert!(page.into_iter().all(|one| !Manifest::parse_for_the_index(None, one).unwrap().is_whole()));
                };
                reply.inspect_ok(check).boxed()
            })
        };
        let kinds = [(true, false), (false, false), (false, true)];
        let devices = || kinds.map(|(follow, direct)| device(Options { follow, direct, ..Options::default() }));
        let early = devices();
        for number in 0..40 {
            writer.put(name(number), vec![number as u8; 20]).await.unwrap();
            for device in early.iter().filter(|_| number % 13 == 0) {
                assert_eq!(device.get(&name(number)).await.unwrap().bytes, Some(vec![number as u8; 20]));
            }
        }
        drop(early);
        for newcomer in devices() {
            assert_eq!(newcomer.refresh_listing_unless_large().await.unwrap(), None);
            *fronts.lock() = 0;
            assert_eq!(newcomer.get(&name(39)).await.unwrap().bytes, Some(vec![39; 20]));
            assert!(*fronts.lock() <= 8, "it starts from the last outset");
        }
    });
}

#[test]
fn a_trickle_of_writes_has_only_as_many_commits_as_there_is_news() {
    holds(large_from(0), async |load| {
        let writer = &load.person(Role::Writer).client;
        let put = async |number| {
            sleep(SECOND / 10 * number).await;
            writer.put(name(number as usize), "Noted.").await.map(|receipt| receipt.snapshot)
        };
        let snapshots = BTreeSet::from_iter(try_join_all((0..50).map(put)).await.unwrap());
        assert!((8..=12).contains(&snapshots.len()), "{snapshots:?}");
    });
}
