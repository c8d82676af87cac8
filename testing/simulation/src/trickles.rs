//! A relay whose line to its readers is thin costs no more than one that is paused, and a thin line of the reader's own
//! is not taken for one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use lanternfold_client::{Class, Client, Options};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Health, LineClock, Link, Network, PART_BYTES, Progress, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::lateness::full_slots;
use crate::load::Load;
use crate::wide_rows::name;
use crate::wiretap::{Sighting, Wiretap};

const SECOND: Duration = Duration::from_secs(1);
const OWN: &str = "the reader's own";

/// Its kilobits a second, and whose turn it is.
type Wire = (u64, Arc<tokio::sync::Mutex<()>>);

/// A reader's way to the nodes. A reply passes its node's wire, part by part, and then the reader's own.
struct Wires {
    network: Arc<dyn Network>,
    thin: Mutex<BTreeMap<String, Wire>>,
    clock: Arc<LineClock>,
    received: AtomicU64,
    spoils_folds: AtomicBool,
    /// How long the next query waits in its relay's queue.
    queueing: Mutex<Duration>,
    tap: Arc<Wiretap>,
}

struct OverWires(Arc<Wires>);
struct Connection(Arc<Wires>, Node, Arc<dyn Link>);

impl Network for OverWires {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        Arc::new(Connection(self.0.clone(), node.clone(), self.0.network.link(node)))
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
        self.call_watched(request, &Progress::default()).await
    }

    async fn call_watched(&self, request: Bytes, progress: &Progress) -> Result<Bytes, Refusal> {
        let (Self(wires, node, link), kind) = (self, decode::<Request>(&request)?);
        wires.tap.note(node, &kind);
        if let Request::Retrieve(_) = kind {
            let queueing = std::mem::take(&mut *wires.queueing.lock());
            OptionFuture::from((!queueing.is_zero()).then(|| sleep(queueing))).await;
        }
        let (mut reply, arrival) = (link.call(request).await?.to_vec(), wires.clock.begin_arrival());
        for part in reply.chunks(PART_BYTES) {
            for wire in [node.address.as_str(), OWN] {
                let Some((kilobits, turn)) = wires.thin.lock().get(wire).cloned() else { continue };
                let _turn = turn.lock().await;
                sleep(SECOND.mul_f64(part.len() as f64 / (125 * kilobits) as f64)).await;
            }
            wires.received.fetch_add(part.len() as u64, Relaxed);
            arrival.note(part.len());
            progress.note_received(part.len());
        }
        if let (Request::Retrieve(_), Some(last)) = (kind, reply.last_mut()) {
            *last ^= u8::from(wires.spoils_folds.load(Relaxed));
        }
        Ok(reply.into())
    }

    fn health(&self) -> Health {
        self.2.health()
    }
}

impl Wires {
    fn hold(&self, wire: &str, kilobits: u64) {
        self.thin.lock().insert(wire.into(), (kilobits, Arc::default()));
    }

    /// Since the last look at the tap.
    fn queries(&self) -> usize {
        self.tap.take().iter().filter(|call| matches!(call.kind, "Retrieve" | "Ask")).count()
    }
}

/// It has read once through each of three relays, on a line of 100 Mbit/s.
async fn reader(load: &Load) -> (Client, Arc<Wires>) {
    let (profile, network) = load.library.network_of(Role::Reader);
    let (thin, clock, received, spoils_folds, queueing) = Default::default();
    let wires = Arc::new(Wires { network, thin, clock, received, spoils_folds, queueing, tap: Wiretap::start() });
    let options = Options { home: 0, ..Options::default() };
    let reader = load.library.open_at_home(&profile, options, Arc::new(OverWires(wires.clone())));
    wires.hold(OWN, 100_000);
    for _ in 0..3 {
        reader.get(&load.name(0)).await.unwrap();
    }
    wires.tap.take();
    (reader, wires)
}

/// The longest wait of so many reads, which begin so far apart.
async fn longest_wait(load: &Load, reader: &Client, reads: u32, gap: Duration) -> Duration {
    let read = async |number| {
        sleep(gap * number).await;
        let began = Instant::now();
        reader.get(&load.name(0)).await.unwrap();
        began.elapsed()
    };
    join_all((0..reads).map(read)).await.into_iter().max().unwrap()
}

/// A relay that is paused in the middle of a read costs 0.8 s, and the read by the next.
#[test]
fn one_or_two_relays_that_trickle_cost_no_more_than_paused_ones() {
    let (seldom, often) = (2 * SECOND, SECOND / 15);
    for (trickling, kilobits, reads, gap) in
        [(1, 5000, 45, often), (1, 1000, 6, seldom), (2, 200, 6, seldom), (2, 1000, 30, often)]
    {
        holds_once(full_slots(3), async |load| {
            let (reader, wires) = reader(load).await;
            (0..trickling).for_each(|relay| wires.hold(&format!("relay-{relay}"), kilobits));
            let longest = longest_wait(load, &reader, reads, gap).await;
            println!("{trickling} at {kilobits} kbit/s, a read every {gap:?}: {longest:?}");
            assert!(longest < SECOND * trickling + SECOND / 10, "{longest:?} with {trickling} at {kilobits} kbit/s");
            assert!(wires.tap.take().iter().all(|call| call.to.starts_with("relay")), "servers saw the reader");
        });
    }
}

#[test]
fn a_long_read_leaves_a_relay_that_begins_to_trickle() {
    holds_once(full_slots(3), async |load| {
        let ((reader, wires), wanted, began) = (reader(load).await, load.name(0), Instant::now());
        let trickle = async {
            sleep(SECOND / 5).await;
            wires.hold("relay-0", 600);
        };
        tokio::join!(biased; reader.get_as(&wanted, Class::Sixteen), trickle).0.unwrap();
        assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
    });
}

#[test]
fn a_line_that_becomes_slow_draws_a_needless_query_for_each_other_relay_and_then_none() {
    holds_once(full_slots(3), async |load| {
        let (reader, wires) = reader(load).await;
        wires.hold(OWN, 600);
        longest_wait(load, &reader, 1, SECOND).await;
        assert_eq!(wires.queries(), 1 + 2);
        longest_wait(load, &reader, 4, 5 * SECOND).await;
        longest_wait(load, &reader, 6, Duration::ZERO).await;
        assert_eq!(wires.queries(), 4 + 6);
    });
}

#[test]
fn a_burst_that_fills_a_line_draws_none() {
    holds_once(full_slots(3), async |load| {
        let (reader, wires) = reader(load).await;
        wires.hold(OWN, 10_000);
        longest_wait(load, &reader, 3, SECOND).await;
        assert!(longest_wait(load, &reader, 12, Duration::ZERO).await > 2 * SECOND);
        assert_eq!(wires.queries(), 3 + 12);
    });
}

#[test]
fn nor_does_a_reply_that_has_waited_in_a_queue_and_then_comes_at_the_lines_rate() {
    holds_once(full_slots(3), async |load| {
        let (reader, wires) = reader(load).await;
        wires.hold(OWN, 10_000);
        longest_wait(load, &reader, 3, SECOND).await;
        for tenths in 8..=12 {
            *wires.queueing.lock() = SECOND * tenths / 10;
            longest_wait(load, &reader, 4, 3 * SECOND).await;
        }
        assert_eq!(wires.queries(), 3 + 5 * 4);
    });
}

#[test]
fn a_relay_that_trickles_is_left_by_the_same_calls_at_the_same_moments_however_the_read_ends() {
    let visits = [("doc-000000", false), ("missing", false), ("doc-000000", true)].map(|(wanted, is_spoiled)| {
        let seen = Mutex::<Vec<Sighting>>::default();
        holds_once(full_slots(3), async |load| {
            let (reader, wires) = reader(load).await;
            wires.hold("relay-0", 600);
            wires.spoils_folds.store(is_spoiled, Relaxed);
            for _ in 0..3 {
                assert_eq!(reader.get(&name(wanted)).await.is_err(), is_spoiled);
            }
            sleep(5 * SECOND).await;
            *seen.lock() = wires.tap.take();
        });
        seen.into_inner()
    });
    assert_eq!(visits[0].iter().filter(|call| call.kind == "Retrieve").count(), 3 + 1);
    visits.windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
}
