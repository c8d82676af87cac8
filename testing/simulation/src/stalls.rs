//! An outage must end a read within 5 s, also behind a full line and beside a relay that comes and goes.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Cause, Class, Client, Error, Options};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::REFUSAL_DUE;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Health, LineClock, Link, Network, Priority, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::disk::Ailment;
use crate::faults::{MachineFault, inject, restore};
use crate::lateness::full_slots;
use crate::load::Load;
use crate::readers::tapped;
use crate::shape::Shape;
use crate::wide_rows::{name, put};

const SECOND: Duration = Duration::from_secs(1);
const PACKET: usize = 1400;

/// A slow line as the transport has it. Connections take turns on it, and on each a long reply waits for those before it.
struct Line {
    network: Arc<dyn Network>,
    bytes_a_second: u64,
    /// What each reply spends in the line's queue while that is full.
    queueing: Duration,
    wire: tokio::sync::Mutex<()>,
    clock: Arc<LineClock>,
    received: AtomicU64,
    /// The node that each link leads to.
    links: Mutex<Vec<String>>,
    /// When, by which link, what, and how many bytes.
    calls: Mutex<Vec<(Duration, usize, &'static str, usize)>>,
    began: Instant,
}

struct OverLine(Arc<Line>);

struct Connection {
    line: Arc<Line>,
    number: usize,
    link: Arc<dyn Link>,
    order: tokio::sync::Mutex<()>,
}

impl Network for OverLine {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        let (line, mut links) = (self.0.clone(), self.0.links.lock());
        links.push(node.address.clone());
        Arc::new(Connection { link: line.network.link(node), line, number: links.len(), order: Default::default() })
    }

    fn received_bytes(&self) -> Option<u64> {
        Some(self.0.received.load(Relaxed))
    }

    fn clock(&self) -> Arc<LineClock> {
        self.0.clock.clone()
    }
}

#[async_trait::async_trait]
impl Link for Connection {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let (line, kind) = (&self.line, decode::<Request>(&request)?.name());
        line.calls.lock().push((line.began.elapsed(), self.number, kind, request.len()));
        let (passes, reply) = (Priority::of(&request) == Priority::First, self.link.call(request).await);
        if matches!(reply, Err(Refusal::Broken | Refusal::Unreachable)) {
            while line.clock.is_full() {
                sleep(SECOND / 10).await;
            }
        }
        if line.clock.is_full() {
            sleep(line.queueing).await;
        }
        let _order = if passes { None } else { Some(self.order.lock().await) };
        let arrival = line.clock.begin_arrival();
        for packet in reply.iter().flat_map(|reply| reply.chunks(PACKET)) {
            let _turn = line.wire.lock().await;
            sleep(SECOND.mul_f64(packet.len() as f64 / line.bytes_a_second as f64)).await;
            line.received.fetch_add(packet.len() as u64, Relaxed);
            arrival.note(packet.len());
        }
        reply
    }

    /// No silence counts on a full line.
    fn health(&self) -> Health {
        let health = self.link.health();
        if self.line.clock.is_full() { Health { unheard: health.unheard, ..Health::default() } } else { health }
    }
}

fn reader_on_a_line(load: &Load, kilobits: u64, queueing: Duration) -> (Client, Arc<Line>) {
    let (profile, network) = load.library.network_of(Role::Reader);
    let (wire, clock, received, links, calls) = Default::default();
    let (bytes_a_second, began) = (kilobits * 125, Instant::now());
    let line = Arc::new(Line { network, bytes_a_second, queueing, wire, clock, received, links, calls, began });
    let options = Options { home: 0, ..Options::default() };
    (load.library.open_at_home(&profile, options, Arc::new(OverLine(line.clone()))), line)
}

fn strike(load: &Load, count: usize, fault: MachineFault) {
    load.library.servers()[..count].iter().for_each(|server| inject(&load.library, server, fault));
}

/// How long a long read goes on, once one server too many has been paused `after` its start.
async fn time_to_refuse(load: &Load, reader: &Client, wanted: &str, after: Duration) -> Duration {
    let pause = sleep(after).map(|()| strike(load, load.library.shape.scheme.silent + 1, MachineFault::Pause));
    let wanted = name(wanted);
    let (read, outage) = tokio::join!(biased; reader.get_as(&wanted, Class::SixtyFour), pause.map(|()| Instant::now()));
    assert!(matches!(read, Err(Error::Refused(Cause::Unavailable(_)))), "{:?}", read.err());
    outage.elapsed()
}

/// Bug 1446.
#[test]
fn an_outage_behind_the_folds_of_the_only_relay_is_refused_in_time_and_alike_for_every_name() {
    for (kilobits, tenths) in [(2000, 50), (1000, 83), (500, 126)] {
        let visits = ["long", "short", "absent"].map(|wanted| {
            let calls = Mutex::default();
            holds_once(full_slots(1), async |load| {
                let writer = load.person(Role::Writer).client;
                for (text, slots) in [("long", 2), ("short", 1)] {
                    put(&writer, text, slots).await;
                }
                let (reader, line) = reader_on_a_line(load, kilobits, SECOND / 10);
                let took = time_to_refuse(load, &reader, wanted, SECOND * tenths / 10).await;
                assert!(took <= REFUSAL_DUE, "the refusal came after {took:?} at {kilobits} kbit/s");
                *calls.lock() = line.calls.lock().clone();
            });
            calls.into_inner()
        });
        visits.windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
    }
}

#[test]
#[should_panic(expected = "the refusal came after")]
fn known_bug_1446_so_is_one_behind_the_sums_of_the_servers() {
    holds_once(full_slots(0), async |load| {
        let (reader, _) = reader_on_a_line(load, 1000, SECOND / 10);
        let took = time_to_refuse(load, &reader, "absent", 30 * SECOND).await;
        assert!(took <= REFUSAL_DUE, "the refusal came after {took:?}");
    });
}

#[test]
fn many_slow_reads_share_one_link_to_their_relay_and_no_server_sees_them() {
    holds_once(full_slots(1), async |load| {
        let ((reader, line), wanted) = (reader_on_a_line(load, 1000, SECOND / 2), load.name(0));
        for read in join_all((0..8).map(|_| reader.get(&wanted))).await {
            read.unwrap();
        }
        assert_eq!(*line.links.lock(), ["relay-0"]);
    });
}

/// Bug 1761. The relays call themselves blocked, and the proof that the servers are there is late.
#[test]
fn disks_that_take_no_writes_refuse_no_slow_read() {
    for relays in [2, 1] {
        holds_once(full_slots(relays), async |load| {
            let writer = load.person(Role::Writer).client;
            let document = put(&writer, "long", 2).await;
            strike(load, load.library.shape.scheme.silent + 1, MachineFault::Disk(Ailment::Full));
            assert!(writer.put(name("more"), vec![1]).await.is_err());
            sleep(2 * SECOND).await;
            let (reader, line) = reader_on_a_line(load, 400, 13 * SECOND / 5);
            assert!(reader.get_as(&name("long"), Class::Four).await.unwrap().bytes == Some(document));
            assert!(line.links.lock().iter().all(|node| node.starts_with("relay")), "servers saw the reader");
            let is_roll_call = |call: &&(_, _, &str, usize)| call.2 == "CallRoll";
            assert!(line.calls.lock().iter().filter(is_roll_call).count() > 0, "the relays were meant to be blocked");
        });
    }
}

/// The reads of bug 860's seeds, with `relay` as the fate of their only relay. Returns those that were refused late.
fn late_refusals(relay: impl AsyncFn(&Load, Duration)) -> Vec<(usize, u32, Duration)> {
    let late = Mutex::new(Vec::new());
    for (down, tenths) in [3, 6].into_iter().flat_map(|down| (0..=34).step_by(2).map(move |tenths| (down, tenths))) {
        holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
            let (reader, wanted) = (load.library.client(Role::Reader, Options::default()), load.name(0));
            reader.get(&wanted).await.unwrap();
            strike(load, down, MachineFault::Cut);
            let began = Instant::now();
            tokio::select! {
                biased;
                () = relay(load, SECOND * tenths / 10).then(|()| pending()) => {}
                // Narrower sums may still do.
                _ = reader.get(&wanted) => {}
            }
            late.lock().extend((began.elapsed() > REFUSAL_DUE).then(|| (down, tenths, began.elapsed())));
        });
    }
    late.into_inner()
}

#[test]
fn a_relay_that_comes_back_pins_and_is_cut_off_does_not_put_off_the_refusal() {
    let late = late_refusals(async |load, deaf_for| {
        let (library, relay) = (&load.library, load.library.machine("relay-0"));
        inject(library, &relay, MachineFault::Deaf);
        sleep(deaf_for).await;
        restore(library, &relay);
        sleep(SECOND / 2).await;
        inject(library, &relay, MachineFault::Cut);
    });
    assert_eq!(late, []);
}

#[test]
fn nor_does_one_that_pins_late_and_then_answers_nothing() {
    let late = late_refusals(async |load, delay| {
        load.library.machine("relay-0").misbehave(move |honest, request| async move {
            match request {
                Request::Pin(_) => sleep(delay).await,
                _ => pending().await,
            }
            honest.handle(request).await
        });
    });
    assert_eq!(late, []);
}

#[test]
#[should_panic(expected = "the refusal came after")]
fn known_bug_1764_a_read_is_refused_in_time_when_every_server_and_many_relays_are_silent() {
    for (relays, tenths) in (2..=6).flat_map(|relays| [0, 3, 7].map(|tenths| (relays, tenths))) {
        holds_once(Shape { relays, ..Shape::small() }, async |load| {
            let (library, wanted) = (&load.library, load.name(0));
            let reader = tapped(load, false, move |_, request, reply| {
                sleep(SECOND * tenths * u32::from(matches!(request, Request::Pin(_))) / 10).then(|()| reply).boxed()
            });
            reader.get(&wanted).await.unwrap();
            library.nodes().iter().for_each(|node| inject(library, node, MachineFault::Cut));
            let began = Instant::now();
            assert!(reader.get(&wanted).await.is_err());
            assert!(
                began.elapsed() <= REFUSAL_DUE,
                "the refusal came after {:?} with {relays} relays",
                began.elapsed()
            );
        });
    }
}

#[test]
fn but_it_completes_if_only_the_relays_are() {
    for (relays, silent) in [(3, 3), (5, 4), (5, 5), (6, 6)] {
        holds_once(Shape { relays, ..Shape::small() }, async |load| {
            let (library, reader, began) = (&load.library, tapped(load, false, |_, _, reply| reply), Instant::now());
            let victims = &library.machines_of(&library.roster().relays)[..silent];
            victims.iter().for_each(|relay| inject(library, relay, MachineFault::Cut));
            reader.get(&load.name(0)).await.unwrap();
            assert!(began.elapsed() <= REFUSAL_DUE, "{:?} with {silent} of {relays}", began.elapsed());
        });
    }
}

/// The reader is cut off from three servers, and its relay needs over 4 s for a fold and one for a pin.
#[test]
fn a_slow_relay_that_has_servers_enough_is_still_waited_for() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        strike(load, 3, MachineFault::CutFrom(&[Role::Reader]));
        load.library.machine("relay-0").misbehave(async |honest, request| {
            match request {
                Request::Pin(_) => sleep(SECOND).await,
                Request::Retrieve(_) => sleep(4 * SECOND + SECOND / 2).await,
                _ => {}
            }
            honest.handle(request).await
        });
        load.library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
    });
}

/// Two servers are down. A third runs, but has missed a commit and cannot fetch it.
#[test]
#[should_panic(expected = "reads ended late")]
fn known_bug_1765_a_read_is_refused_in_time_if_the_last_server_that_it_needs_cannot_catch_up() {
    let late = Mutex::new(Vec::new());
    for (relays, halves) in (0..3).flat_map(|relays| [0, 1, 6].map(|halves| (relays, halves))) {
        holds_once(Shape { relays, ..Shape::small() }.followed(), async |load| {
            let (library, wanted) = (&load.library, load.name(0));
            let reader = library.client(Role::Reader, Options::default());
            reader.get(&wanted).await.unwrap();
            inject(library, &library.servers()[2], MachineFault::CutFrom(&[Role::Librarian, Role::Server]));
            load.person(Role::Writer).client.put(load.name(1), vec![7]).await.unwrap();
            strike(load, 2, MachineFault::Cut);
            sleep(SECOND * halves / 2).await;
            let began = Instant::now();
            _ = reader.get(&wanted).await;
            late.lock().extend((began.elapsed() > REFUSAL_DUE).then(|| (relays, halves, began.elapsed())));
        });
    }
    assert_eq!(late.into_inner(), [], "reads ended late");
}
