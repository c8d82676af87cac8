//! A relay hides the reader from the servers, and is trusted with nothing.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lanternfold_client::{Error, Retrieved};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Fold, GetRoster, Pin, PinRound, Request, Retrieve};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_wiretap::{Bench, Event, Move, Post, Route, Stage, Visit, What};

use crate::with_stage;

/// A reader asks the servers itself only once its relay has been silent for longer than this.
const LEAST_SILENCE: Duration = Duration::from_millis(400);

#[test]
fn behind_a_relay_servers_do_not_learn_which_reader_asked() {
    with_stage(|stage| {
        let key = stage.reader.secret_key.public();
        let holder = stage.reader.credential.open(&stage.reader.library).unwrap().holder;
        let shows_reader = |event: &Event, nonces: &[[u8; 16]]| {
            let bytes = if let What::Hello(bytes) | What::Call(_, bytes) = &event.what { &bytes[..] } else { &[] };
            let mut marks = nonces.iter().map(|nonce| &nonce[..]).chain([&key.0[..], holder.as_bytes()]);
            event.caller == key || marks.any(|mark| bytes.windows(mark.len()).any(|window| window == mark))
        };
        for route in [Route::Relayed, Route::Direct] {
            // With 6 down, every other server must be asked.
            let bench = Bench::new(stage, route, 6).unwrap();
            let (mut queries, mut recognised) = (0, 0);
            for _ in 0..20 {
                let (events, _) = visit(stage, &bench, Move::pass);
                let nonce = |event: &Event| {
                    if let Request::Pin(Pin { nonce, .. }) = event.request()? { Some(*nonce) } else { None }
                };
                let nonces: Vec<_> = events.iter().filter_map(nonce).collect();
                for event in events.iter().filter(|event| event.post != Post::Relay) {
                    let fell_back = event.caller == key && event.at - events[0].at > LEAST_SILENCE;
                    queries += usize::from(event.is_query() && !fell_back);
                    recognised += usize::from(shows_reader(event, &nonces) && !fell_back);
                }
            }
            assert!(queries > 0);
            assert_eq!(recognised > 0, route == Route::Direct);
        }
    });
}

#[test]
fn a_relay_that_lies_replays_or_serves_an_old_head_causes_an_error_and_nothing_worse() {
    with_stage(|stage| {
        let bench = Bench::new(stage, Route::Relayed, 0).unwrap();
        let past = Arc::new(Past::record(stage, &bench));
        for &(name, lie) in LIES {
            // Acknowledged, and as yet unknown to the reader: going back to the past would break promise 4.
            let newest = stage.upload(&stage.names.first).unwrap();
            let past = past.clone();
            let (events, outcome) = visit(stage, &bench, move |request| lie(request, past.clone()));
            let fell_back = events
                .iter()
                .any(|event| event.post != Post::Relay && event.caller == stage.reader.secret_key.public());
            match outcome {
                Err(error) => assert!(matches!(error, Error::Verification(_) | Error::Refused(_)), "{name}: {error}"),
                Ok(retrieved) => assert!(fell_back && is_right(stage, &retrieved, newest), "{name} was believed"),
            }
            let retrievals = events.iter().filter(|event| event.post == Post::Relay && event.is_query()).count();
            assert!(retrievals <= 1 || name == "calls every snapshot expired", "{name} drew a second query");

            let later = (0..10).find_map(|_| visit(stage, &bench, Move::pass).1.ok());
            assert!(later.is_some_and(|retrieved| is_right(stage, &retrieved, newest)), "{name} did lasting harm");
        }
    });
}

/// Otherwise replacing keys that were stolen, or that a dismissed operator kept, would protect nobody behind this relay.
#[test]
fn a_relay_that_withholds_a_newer_roster_gets_no_query_sealed_to_the_old_keys() {
    with_stage(|stage| {
        let bench = Bench::new(stage, Route::Relayed, 0).unwrap();
        stage.renew_roster().unwrap();
        let (events, _) = visit(stage, &bench, |request| match request {
            Request::GetRoster(_) => Move::pass(GetRoster::newer_than(u64::MAX).into()),
            other => Move::pass(other),
        });
        assert!(!events.iter().any(Event::is_query));
        assert!((0..10).any(|_| visit(stage, &bench, Move::pass).1.is_ok()));
    });
}

type Lie = fn(Request, Arc<Past>) -> Move;

const LIES: &[(&str, Lie)] = &[
    ("flips one bit", |request, _| on_fold(request, |fold| fold.masked = flip_last(&fold.masked))),
    ("sends zeros", |request, _| on_fold(request, |fold| fold.masked = vec![0; fold.masked.len()].into())),
    ("cuts the fold short", |request, _| on_fold(request, |fold| fold.masked.truncate(100))),
    ("names a share twice", |request, _| on_fold(request, |fold| fold.steps[0].0[1] = fold.steps[0].0[0])),
    ("names a share that is not", |request, _| on_fold(request, |fold| fold.steps[0].0.last_mut().unwrap().0 = 232)),
    ("names too few shares", |request, _| on_fold(request, |fold| _ = fold.steps[0].0.pop())),
    ("changes a nonce", |request, _| on_fold(request, |fold| fold.steps[0].0[5].1[0] ^= 1)),
    ("replays a fold of the same document", |request, past| on_fold(request, move |fold| *fold = past.fold.clone())),
    ("replays a pin", |request, past| on_pin(request, move |round| *round = past.round.clone())),
    ("replays a pin with the new nonce", |request, past| {
        on_pin(request, move |round| round.pinned = past.round.pinned.clone())
    }),
    ("puts an old head under new signatures", |request, past| {
        on_pin(request, move |round| {
            round.pinned.attestations.iter_mut().for_each(|(_, one)| one.head = past.retrieve.head)
        })
    }),
    ("passes on too few attestations", |request, _| on_pin(request, |round| round.pinned.attestations.truncate(20))),
    ("repeats one attestation", |request, _| {
        on_pin(request, |round| round.pinned.attestations = vec![round.pinned.attestations[0].clone(); 25])
    }),
    ("has the queries answered from an old snapshot", |request, past| match request {
        Request::Retrieve(retrieve) => Move::pass(Retrieve { head: past.retrieve.head, ..retrieve }.into()),
        other => Move::pass(other),
    }),
    ("has old queries answered instead", |request, past| match request {
        Request::Retrieve(_) => Move::pass(past.retrieve.clone().into()),
        other => Move::pass(other),
    }),
    ("calls every snapshot expired", |request, past| match request {
        Request::Retrieve(_) => Move::Refuse(Refusal::Expired(Box::new(past.retrieve.head))),
        other => Move::pass(other),
    }),
    ("forges the catalog's changes", |request, _| match request {
        Request::GetManifests(_) => Move::edit(request, |reply| flip_last(&reply)),
        other => Move::pass(other),
    }),
    ("talks nonsense", |request, _| Move::edit(request, |_| Bytes::from_static(b"\xff\xff\xff"))),
];

/// What a relay kept of an honest retrieval.
struct Past {
    round: PinRound,
    retrieve: Retrieve,
    fold: Fold,
}

impl Past {
    fn record(stage: &Stage, bench: &Bench) -> Self {
        let attempt = |_| {
            let calls = Arc::new(Mutex::new(Vec::new()));
            let kept = calls.clone();
            let keep = move |request: Request| {
                let kept = kept.clone();
                Move::edit(request.clone(), move |reply| {
                    kept.lock().unwrap().push((request, reply.clone()));
                    reply
                })
            };
            visit(stage, bench, keep).1.ok()?;
            match &calls.lock().unwrap()[..] {
                [(Request::Pin(_), round), .., (Request::Retrieve(retrieve), fold)] => Some(Self {
                    round: decode(round).unwrap(),
                    retrieve: retrieve.clone(),
                    fold: decode(fold).unwrap(),
                }),
                _ => None,
            }
        };
        (0..10).find_map(attempt).expect("an honest relay serves")
    }
}

/// One retrieval, with honest servers and a relay that behaves as given.
fn visit(
    stage: &Stage,
    bench: &Bench,
    relay: impl Fn(Request) -> Move + Send + Sync + 'static,
) -> (Vec<Event>, Result<Retrieved, Error>) {
    let script = move |post, request, _| if post == Post::Relay { relay(request) } else { Move::pass(request) };
    let visit = bench.visit(std::slice::from_ref(&stage.names.first), Arc::new(script));
    let Visit { events, mut deliveries } = visit.unwrap();
    (events, deliveries.remove(0).and_then(|delivery| delivery.open()))
}

fn is_right(stage: &Stage, retrieved: &Retrieved, newest: u64) -> bool {
    retrieved.snapshot >= newest && retrieved.bytes.as_deref() == stage.document(&stage.names.first)
}

fn on_fold(request: Request, change: impl FnOnce(&mut Fold) + Send + 'static) -> Move {
    let Request::Retrieve(_) = request else { return Move::pass(request) };
    Move::edit(request, |reply| {
        let mut fold: Fold = decode(&reply).unwrap();
        change(&mut fold);
        encode(&fold).into()
    })
}

fn on_pin(request: Request, change: impl FnOnce(&mut PinRound) + Send + 'static) -> Move {
    let Request::Pin(_) = request else { return Move::pass(request) };
    Move::edit(request, |reply| {
        let mut round = decode(&reply).unwrap();
        change(&mut round);
        encode(&round).into()
    })
}

fn flip_last(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes.into()
}
