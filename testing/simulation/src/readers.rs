//! What a reader sends and when, seen from a tap on its own links.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use lanternfold_client::{Client, Options};
use lanternfold_planted as planted;
use lanternfold_protocol::messages::{Call, Pin, PinRound, Request};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Health, Link, Network, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::load::{Load, Person};
use crate::regressions::holds;
use crate::run::run;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_relay_whose_pins_stay_under_an_older_roster_is_left() {
    for relays in [1, 2] {
        holds(Shape { relays, ..Shape::small() }, async |load| {
            let client = tapped(load, false, |node, request, reply| match request {
                Request::Pin(_) if node.address == "relay-0" => async {
                    let mut round: PinRound = decode(&reply.await?)?;
                    round.pinned.attestations.iter_mut().for_each(|(_, attestation)| attestation.roster = 0);
                    Pin::reply(Ok(round))
                }
                .boxed(),
                _ => reply,
            });
            load.get(&Person { number: 100, client }, load.name(0)).await;
        });
    }
}

/// Its pin is then behind what the device has seen, as it is in a library that has gone back to a backup.
#[test]
fn a_refresh_is_not_refused_if_the_device_sees_a_later_snapshot_while_its_pin_is_under_way() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (is_first, later_is_seen) = (AtomicBool::new(true), Arc::new(Notify::new()));
        let awaited = later_is_seen.clone();
        let reader = tapped(load, false, move |_, request, reply| match request {
            Request::Pin(_) if is_first.swap(false, Relaxed) => {
                let awaited = awaited.clone();
                reply.then(async move |round| awaited.notified().map(|()| round).await).boxed()
            }
            _ => reply,
        });
        let see_a_later_one = async {
            sleep(SECOND / 10).await;
            let writer = load.person(Role::Writer);
            let write = load.write(&writer, load.name(0), true);
            let look = sleep(SECOND).then(|()| reader.refresh()).inspect(|_| later_is_seen.notify_one());
            tokio::join!(biased; write, look).1.unwrap()
        };
        let (refreshed, later) = tokio::join!(biased; reader.refresh_listing(), see_a_later_one);
        assert_eq!(refreshed.unwrap(), later);
    });
}

#[test]
fn several_names_all_start_before_any_is_answered() {
    let calls = get_all(4, false, None).calls;
    let queries: Vec<_> = calls.iter().filter(|call| call.is_query).map(|call| call.begins).collect();
    assert_eq!(queries, [[true; 4], [false; 4]].concat());
}

// These two go by the real clock, which a busy machine can only push further past their limits.

#[test]
#[ignore = "needs the planted build"]
fn several_names_are_all_looked_up_before_the_first_message() {
    let visit = get_all(2, false, Some(planted::SLOW_LOOKUP));
    assert!(visit.calls[0].at - visit.began >= 2 * 2 * SECOND);
}

#[test]
#[ignore = "needs the planted build"]
fn none_of_several_names_is_decoded_before_the_last_message() {
    for direct in [false, true] {
        let visit = get_all(2, direct, Some(planted::SLOW_DECODING));
        assert!(visit.ended >= visit.calls.last().unwrap().at + 2 * SECOND / 2, "direct: {direct}");
    }
}

struct Visit {
    began: std::time::Instant,
    calls: Vec<Edge>,
    ended: std::time::Instant,
}

/// The beginning of a call, or its end by a reply or a cancellation.
struct Edge {
    at: std::time::Instant,
    is_query: bool,
    begins: bool,
}

/// Asks for one name `count` times at once. The answers come one by one, and one server's never do.
fn get_all(count: usize, direct: bool, plant: Option<&'static str>) -> Visit {
    struct Open(Arc<Mutex<Vec<Edge>>>, bool);
    impl Open {
        fn note(&self, begins: bool) {
            self.0.lock().push(Edge { at: std::time::Instant::now(), is_query: self.1, begins });
        }
    }
    impl Drop for Open {
        fn drop(&mut self) {
            self.note(false);
        }
    }

    let mut visit = None;
    let story = async |load: &Load| {
        let calls = Arc::new(Mutex::new(Vec::new()));
        let notes = calls.clone();
        let client = tapped(load, direct, move |node, request, reply| {
            let open = Open(notes.clone(), matches!(request, Request::Retrieve(_) | Request::Ask(_)));
            open.note(true);
            let delay = match open.1 {
                true if node.address == "server-0" => 60 * SECOND,
                true => SECOND / 10 + SECOND / 100 * notes.lock().len() as u32,
                false => Duration::ZERO,
            };
            sleep(delay).then(|()| reply).inspect(|_| drop(open)).boxed()
        });
        sleep(SECOND).await;
        client.refresh().await.unwrap();
        calls.lock().clear();

        let bug = plant.map(planted::plant);
        let began = std::time::Instant::now();
        assert!(
            client
                .get_all(&vec![load.name(0); count], lanternfold_client::Class::Plain)
                .await
                .iter()
                .all(Result::is_ok)
        );
        let ended = std::time::Instant::now();
        drop(bug);
        visit = Some(Visit { began, calls: std::mem::take(&mut calls.lock()), ended });
    };
    let report = run(0, || Shape { relays: 1, ..Shape::small() }, story);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    visit.unwrap()
}

pub type Reply = BoxFuture<'static, Result<Bytes, Refusal>>;
type Hook = Arc<dyn Fn(&Node, Request, Reply) -> Reply + Send + Sync>;

/// A reader that prefers the first relay, and whose every call goes through `hook`.
pub fn tapped(
    load: &Load,
    direct: bool,
    hook: impl Fn(&Node, Request, Reply) -> Reply + Send + Sync + 'static,
) -> Client {
    tapped_with(load, Options { direct, home: 0, ..Options::default() }, hook)
}

pub fn tapped_with(
    load: &Load,
    options: Options,
    hook: impl Fn(&Node, Request, Reply) -> Reply + Send + Sync + 'static,
) -> Client {
    let (profile, network) = load.library.network_of(Role::Reader);
    load.library.open_at_home(&profile, options, Arc::new(Taps(network, Arc::new(hook))))
}

pub struct Taps(pub Arc<dyn Network>, pub Hook);

struct Tap {
    node: Node,
    link: Arc<dyn Link>,
    hook: Hook,
}

impl Network for Taps {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        Arc::new(Tap { node: node.clone(), link: self.0.link(node), hook: self.1.clone() })
    }
}

#[async_trait::async_trait]
impl Link for Tap {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let link = self.link.clone();
        (self.hook)(&self.node, decode(&request)?, async move { link.call(request).await }.boxed()).await
    }

    fn health(&self) -> Health {
        self.link.health()
    }
}
