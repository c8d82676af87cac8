//! Attacks that succeeded in a hostile review. journal/measurements/hostile-review.md tells of each.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt};
use lanternfold_client::{Client, Error, Name, Options};
use lanternfold_net::gather::Gathered;
use lanternfold_protocol::Peer;
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, PublicKey, Role};
use lanternfold_scheme::{Scheme, Settings};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::faults::{MachineFault, inject};
use crate::hostile::Reply;
use crate::load::Load;
use crate::readers::tapped;
use crate::regressions::holds;
use crate::run::run;
use crate::shape::Shape;
use crate::spoilers::network_of_node;

const SECOND: Duration = Duration::from_secs(1);

pub fn real_code(slot_bytes: usize, relays: usize) -> Shape {
    let scheme = Settings { slot_bytes, ..Settings::default() }.try_into().unwrap();
    Shape { scheme, relays, librarians: 1, documents: 24, ..Shape::small() }
}

/// As [`holds`], once: for stories that are costly and leave little to chance.
#[inline]
pub fn holds_once(shape: Shape, story: impl AsyncFn(&Load)) {
    let report = run(0, || shape, async |load| sleep(SECOND).then(|()| story(load)).await);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

/// Has the only relay fold the most sums that it can, one step for each lane, with none wider than `widest` among them.
fn fold_narrowly(load: &Load, widest: usize) {
    async fn fold(scheme: Scheme, servers: Arc<[Peer]>, retrieve: Retrieve, widest: usize) -> Reply {
        let Retrieve { head, queries: Queries::Enclosed(sealed), aim, .. } = retrieve else {
            panic!("these readers send nothing ahead")
        };
        let ask = |share: usize| {
            servers[share].call(Ask::new(head, sealed[share].clone(), aim.clone(), 0, (1..=widest).collect()))
        };
        let mut gathered = Gathered::default();
        for (share, answer) in try_join_all((0..scheme.fewest_answers()).map(ask)).await?.into_iter().enumerate() {
            for width in 1..=scheme.lanes {
                let sum = answer.sums.0[widest.saturating_sub(width)].clone();
                gathered.insert(width, share, sum);
            }
        }
        Retrieve::reply(Ok(gathered.fold(&scheme).unwrap()))
    }

    let (library, scheme, network) = (&load.library, load.library.shape.scheme, network_of_node(load, "relay-0"));
    let servers: Arc<[Peer]> = library.servers().iter().map(|it| Peer::new(it.node(), network.clone())).collect();
    library.machine("relay-0").misbehave(move |honest, request| match request {
        Request::Retrieve(retrieve) => fold(scheme, servers.clone(), retrieve, widest).boxed(),
        request => honest.handle(request),
    });
}

/// The sum of the first few lanes is also the sum of all, if the rest are zeros. So were a reader to accept it as such,
/// the retrieval would verify for short and missing documents alone.
#[test]
fn a_relay_that_passes_narrow_sums_off_as_wider_ones_spoils_every_target() {
    holds_once(real_code(1300, 1), async |load| {
        let reader = load.library.client(Role::Reader, Options::default());
        let names: Vec<Name> = (0..=24).map(|index| load.name(index)).collect();
        let mut verified = Vec::new();
        for widest in 1..=load.library.shape.scheme.lanes {
            fold_narrowly(load, widest);
            let outcomes = reader.get_all(&names, lanternfold_client::Class::Plain).await;
            assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(_) | Err(Error::Verification(_)))));
            verified.push(outcomes.iter().flatten().count());
        }
        assert_eq!(verified, [0, 0, 0, 0, 0, 25], "of 24 documents and a missing one, by the widest sum that was true");
    });
}

/// Their masks come off before it begins, which takes no simulated time.
#[test]
fn a_fold_of_the_most_sums_is_followed_by_the_whole_pause_that_hides_opening() {
    holds_once(real_code(100, 1), async |load| {
        let arrived = Arc::new(Mutex::new(Instant::now()));
        let note = arrived.clone();
        let reader = tapped(load, false, move |_, _, reply| {
            let note = note.clone();
            reply.inspect(move |_| *note.lock() = Instant::now()).boxed()
        });
        fold_narrowly(load, load.library.shape.scheme.lanes);
        reader.get(&load.name(0)).await.unwrap();
        // So small a slot gets 2.5 ms, and the clock goes in whole ones.
        assert_eq!(arrived.lock().elapsed(), Duration::from_millis(3));
    });
}

/// The pause is doubled until it is long enough. If it began before a wait that a peer ends, that peer could leave just
/// so much of it that the time of opening decides between two moments which are seconds apart.
#[test]
fn the_pause_that_hides_opening_begins_after_the_last_retrieval_even_if_that_one_failed() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let after_the_last = async |held: Duration| {
            let count = AtomicUsize::new(0);
            let reader = tapped(load, false, move |_, request, reply| match request {
                Request::Retrieve(_) if count.fetch_add(1, Relaxed) == 0 => sleep(held).then(|()| reply).boxed(),
                Request::Retrieve(_) | Request::Ask(_) => pending().boxed(),
                _ => reply,
            });
            // Downloading the index would put off the deadline.
            reader.refresh().await.unwrap();
            let started = Instant::now();
            assert_eq!(
                reader
                    .get_all(&[load.name(0), load.name(1)], lanternfold_client::Class::Plain)
                    .await
                    .iter()
                    .flatten()
                    .count(),
                1
            );
            started.elapsed() - Options::default().deadline
        };
        for held in [0, 300, 1100] {
            let pause = after_the_last(Duration::from_millis(held)).await;
            assert!((2..=5).contains(&pause.as_millis()), "{pause:?}");
        }
    });
}

/// Any reply used to count as progress, so a few small ones, well spaced, ran out the deadline.
#[test]
fn a_lone_relay_that_spaces_out_a_newcomers_download_is_left_in_time() {
    for gap in [20, 1900].map(Duration::from_millis) {
        holds(Shape { relays: 1, ..Shape::small() }, async |load| {
            load.library.machine("relay-0").misbehave(move |honest, request| async move {
                match request {
                    Request::GetOutline(_) => sleep(gap.max(SECOND / 2)).await,
                    Request::GetBlob(_) => sleep(gap).await,
                    Request::GetManifests(_) => pending().await,
                    _ => {}
                }
                honest.handle(request).await
            });
            load.write(&load.person(Role::Writer), load.name(1), true).await;
            load.library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
        });
    }
}

/// A reader hangs up on a reply of over 4 MiB, and once it has lost every relay it shows itself to the servers.
#[test]
fn a_server_cannot_swell_the_status_that_a_relay_gives_its_readers() {
    let words = Status { trouble: Some("x".repeat(4_000_000)), ..Status::default() };
    let accusations = Status { liars: vec![PublicKey([7; 32]); 125_000], ..Status::default() };
    for swollen in [words, accusations] {
        holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
            let reply = Bytes::from(encode(&swollen));
            load.library.machine("server-0").misbehave(move |_, _| std::future::ready(Ok(reply.clone())));
            let relay = Peer::new(load.library.machine("relay-0").node(), load.library.network_of(Role::Reader).1);
            let bytes = encode(&relay.call(GetSurvey).await.unwrap()).len();
            assert!(bytes < 20_000, "the survey has {bytes} bytes");
        });
    }
}

/// The relay would ask every server for each, under its own name and so at no rate.
#[test]
fn a_node_cannot_have_a_relay_search_the_servers_for_history() {
    holds_once(Shape { relays: 2, ..Shape::small() }, async |load| {
        let asked = Arc::new(AtomicUsize::new(0));
        for server in load.library.servers() {
            let asked = asked.clone();
            server.misbehave(move |honest, request| {
                asked.fetch_add(matches!(request, Request::GetBlob(_)).into(), Relaxed);
                honest.handle(request)
            });
        }
        for node in ["server-0", "relay-1"] {
            let relay = Peer::new(load.library.machine("relay-0").node(), network_of_node(load, node));
            join_all((0..40).map(|_| relay.call(GetBlob { checkpoint: 0, digest: Digest::default() }))).await;
        }
        assert_eq!(asked.load(Relaxed), 0);
    });
}

/// A server hangs up on a request that is too long, which ends every reader's queries on that relay's connection.
#[test]
fn a_relay_passes_on_no_query_that_is_longer_than_any_library_needs() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, longest) = (&load.library, Arc::new(AtomicUsize::new(0)));
        let note = longest.clone();
        library.machine("server-0").misbehave(move |honest, request| {
            note.fetch_max(encode(&request).len(), Relaxed);
            honest.handle(request)
        });
        let relay = Peer::new(library.machine("relay-0").node(), library.network_of(Role::Writer).1);
        let head = relay.call(Pin::new([0; 16])).await.unwrap().pinned.newest().unwrap();
        let (short, long) = (Bytes::from(vec![1; 100]), Bytes::from(vec![1; 100_000]));
        for (query, aim) in [(long.clone(), short.clone()), (short, long)] {
            let queries = Queries::Enclosed(vec![query; library.shape.scheme.servers]);
            assert!(
                relay
                    .call(Retrieve {
                        head,
                        queries,
                        aim,
                        span: Default::default(),
                        axes: Default::default(),
                        time_left_ms: 4400,
                        has_seen_quorum: false
                    })
                    .await
                    .is_err()
            );
        }
        sleep(SECOND).await;
        assert!(longest.load(Relaxed) < 100_000);
    });
}

/// Eight queries are rubbish, so each retrieval waits for the one server that will not answer.
#[test]
fn a_reader_whose_retrievals_cannot_finish_does_not_keep_others_from_the_relay() {
    for is_down in [false, true] {
        holds_once(real_code(100, 8), async |load| {
            let (library, straggler) = (&load.library, load.library.machine("server-39"));
            if is_down {
                inject(library, &straggler, MachineFault::Kill);
            } else {
                straggler.misbehave(|honest, request| match request {
                    Request::Ask(_) => pending().boxed(),
                    request => honest.handle(request),
                });
            }
            let sent = Arc::new(Mutex::new(None));
            let note = sent.clone();
            let reader = tapped(load, false, move |_, request, reply| {
                if let Request::Retrieve(retrieve) = request {
                    note.lock().get_or_insert(retrieve);
                }
                reply
            });
            reader.get(&load.name(0)).await.unwrap();
            let mut stuck = sent.lock().take().unwrap();
            let Queries::Enclosed(sealed) = &mut stuck.queries else { panic!("these readers send nothing ahead") };
            sealed[..8].fill(vec![1; 100].into());

            let network = library.network_at_rate(Role::Reader, 10).1;
            let relays: Vec<_> =
                library.roster().relays.iter().map(|it| Peer::new(it.clone(), network.clone())).collect();
            let ticks = futures::stream::repeat(()).then(|()| sleep(SECOND / 10));
            let attack = ticks.for_each_concurrent(None, |()| {
                join_all(relays.iter().map(|relay| relay.call(stuck.clone()))).map(drop)
            });
            let waits =
                tokio::select! { biased; waits = read_steadily(load, &reader) => waits, () = attack => unreachable!() };
            let slow = waits.iter().filter(|wait| wait.is_none_or(|wait| wait > SECOND / 2)).count();
            let refused = waits.iter().filter(|wait| wait.is_none()).count();
            assert_eq!(slow, 0, "of {}, {refused} refused; the straggler is down: {is_down}", waits.len());
        });
    }
}

/// Two retrievals a second for 30 s. Returns how long each took, unless it was refused.
async fn read_steadily(load: &Load, reader: &Client) -> Vec<Option<Duration>> {
    let started = Instant::now();
    let read = async |number: u32| {
        let due = started + SECOND / 2 * number;
        sleep_until(due).await;
        reader.get(&load.name(0)).await.ok().map(|_| due.elapsed())
    };
    join_all((0..60).map(read)).await
}
