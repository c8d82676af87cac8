//! Lateness that is nobody's failure: a slow line, or a reader that is held up. And a relay that is late on purpose.

use std::collections::BTreeSet;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Class, Client, Options};
use lanternfold_protocol::messages::{GetStatus, Request, State};
use lanternfold_protocol::timing::REFUSAL_DUE;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Health, Link, Network, Peer, Refusal};
use lanternfold_scheme::Settings;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, advance, sleep, sleep_until, timeout};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::tenant::replace_root;

const SECOND: Duration = Duration::from_secs(1);
const PACKET: usize = 1400;

/// A reader's line, on which the replies take turns packet by packet.
pub struct Line {
    network: Arc<dyn Network>,
    bytes_a_second: AtomicU64,
    wire: tokio::sync::Mutex<()>,
    received: AtomicU64,
    pub requests: Mutex<Vec<Request>>,
    /// Whether the first relay keeps back the end of each fold.
    is_cheated: AtomicBool,
    /// Which replies the first relay replaces by filler, at how many bytes a second, and for how long. The line stays free.
    drip: Mutex<Option<(&'static str, u64, Duration)>>,
    /// So many such calls are first answered honestly.
    spared: AtomicU64,
}

struct OverLine(Arc<Line>);
struct LinkOverLine(Arc<Line>, Arc<dyn Link>, String);

impl Network for OverLine {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        Arc::new(LinkOverLine(self.0.clone(), self.0.network.link(node), node.address.clone()))
    }

    fn received_bytes(&self) -> Option<u64> {
        Some(self.0.received.load(Relaxed))
    }
}

#[async_trait::async_trait]
impl Link for LinkOverLine {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let (Self(line, link, address), kind) = (self, decode::<Request>(&request)?);
        let is_endless = line.is_cheated.load(Relaxed) && address == "relay-0" && matches!(kind, Request::Retrieve(_));
        let drip = line.drip.lock().filter(|&(name, ..)| address == "relay-0" && name == kind.name());
        // It does say that it has a long roster.
        let drip = drip.filter(|_| !matches!(&kind, Request::GetRoster(wanted) if wanted.if_short));
        let drip = drip.filter(|_| line.spared.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err());
        line.requests.lock().push(kind);
        if let Some((_, bytes_a_second, span)) = drip {
            // A second's worth comes at once.
            line.received.fetch_add(bytes_a_second, Relaxed);
            for _ in 0..span.as_millis() / 100 {
                sleep(SECOND / 10).await;
                line.received.fetch_add(bytes_a_second / 10, Relaxed);
            }
            return pending().await;
        }
        let reply = link.call(request).await?;
        for packet in
            reply.chunks(PACKET).cycle().take(if is_endless { usize::MAX } else { reply.len().div_ceil(PACKET) })
        {
            let _turn = line.wire.lock().await;
            sleep(SECOND.mul_f64(packet.len() as f64 / line.bytes_a_second.load(Relaxed) as f64)).await;
            line.received.fetch_add(packet.len() as u64, Relaxed);
        }
        Ok(reply)
    }

    fn health(&self) -> Health {
        self.1.health()
    }
}

pub fn reader_on_a_line(load: &Load, kilobits: u64) -> (Client, Arc<Line>) {
    device_on_a_line(load, Role::Reader, kilobits)
}

fn device_on_a_line(load: &Load, role: Role, kilobits: u64) -> (Client, Arc<Line>) {
    let (profile, network) = load.library.network_of(role);
    let (wire, received, requests, is_cheated, drip, spared) = Default::default();
    let line = Arc::new(Line {
        network,
        bytes_a_second: (kilobits * 125).into(),
        wire,
        received,
        requests,
        is_cheated,
        drip,
        spared,
    });
    let options = Options { home: 0, ..Options::default() };
    (load.library.open_at_home(&profile, options, Arc::new(OverLine(line.clone()))), line)
}

pub fn full_slots(relays: usize) -> Shape {
    let (lanes, axes, slot_bytes) = (3, 2, 256 << 10);
    let settings = Settings { servers: 10, seats: 4, colluders: 1, silent: 2, lanes, axes, slot_bytes };
    Shape { scheme: settings.try_into().unwrap(), relays, documents: 4, long_documents: true, ..Shape::small() }
}

#[test]
fn no_second_try_begins_while_the_first_is_filling_a_slow_line() {
    for (relays, class, slots, kilobits) in
        [(1, Class::Plain, 1, 600), (3, Class::Plain, 1, 500), (1, Class::Sixteen, 1 + 16, 5000)]
    {
        holds_once(full_slots(relays), async |load| {
            let (reader, line) = reader_on_a_line(load, kilobits);
            reader.get_as(&load.name(0), class).await.unwrap();
            let is_query = |request: &&Request| matches!(request, Request::Retrieve(_) | Request::Ask(_));
            assert_eq!(line.requests.lock().iter().filter(is_query).count(), slots, "at {kilobits} kbit/s");
        });
    }
}

/// The roster then has over 600 KB.
async fn replace_the_root_of_many_credentials(load: &Load) {
    crate::tenant::have_issued(&load.library, 19_000);
    replace_root(&load.library, false).await;
    sleep(3 * SECOND).await;
}

/// Bug 802.
#[test]
fn a_long_roster_comes_once_over_a_slow_line_and_the_first_read_or_write_completes() {
    for relays in [0, 2] {
        holds_once(Shape { relays, ..Shape::small() }, async |load| {
            let [(reader, one), (writer, other)] =
                [Role::Reader, Role::Writer].map(|role| device_on_a_line(load, role, 1000));
            replace_the_root_of_many_credentials(load).await;
            let began = Instant::now();
            reader.get(&load.name(0)).await.unwrap();
            let read = began.elapsed();
            writer.put(load.name(0), vec![7]).await.unwrap();
            println!("with {relays} relays the read took {read:?}, and the write {:?}", began.elapsed() - read);
            sleep(20 * SECOND).await;
            assert_eq!(writer.members().roster.version, load.library.roster().version);
            let received = [one, other].map(|line| line.received.load(Relaxed));
            assert!(received.iter().all(|bytes| (608_000..2 * 608_000).contains(bytes)), "{received:?}");
        });
    }
}

fn read_beside_a_relay_that_drips_a_long_roster(bytes_a_second: u64) {
    holds_once(Shape { relays: 2, ..Shape::small() }, async |load| {
        let (reader, line) = reader_on_a_line(load, 1000);
        replace_the_root_of_many_credentials(load).await;
        *line.drip.lock() = Some(("GetRoster", bytes_a_second, 600 * SECOND));
        reader.get(&load.name(0)).await.expect("the roster was kept from the device");
    });
}

#[test]
fn a_relay_that_drips_a_long_roster_does_not_keep_it_from_the_device() {
    read_beside_a_relay_that_drips_a_long_roster(1000);
}

#[test]
#[should_panic(expected = "the roster was kept from the device")]
fn known_bug_1763_nor_does_one_that_sends_filler_at_the_pace_of_the_slowest_line() {
    read_beside_a_relay_that_drips_a_long_roster(17_000);
}

#[test]
fn a_relay_that_poses_as_a_slow_line_is_waited_for_only_until_a_fold_should_have_come() {
    holds_once(full_slots(2), async |load| {
        let (reader, line) = reader_on_a_line(load, 600);
        line.is_cheated.store(true, Relaxed);
        let speed_up = async {
            while line.requests.lock().iter().filter(|request| matches!(request, Request::Retrieve(_))).count() < 2 {
                sleep(SECOND / 100).await;
            }
            line.bytes_a_second.store(10 << 20, Relaxed);
        };
        let name = load.name(0);
        let read = timeout(7 * SECOND, async { tokio::join!(biased; reader.get(&name), speed_up).0 });
        read.await.expect("the second relay was not asked in time").unwrap();
    });
}

/// At that pace the folds of a long retrieval would be awaited for longer than the deadline ever waits.
#[test]
fn a_relay_that_poses_as_a_slow_line_cannot_use_up_a_long_retrieval() {
    // The stub and the first range are each asked for alone, and the other ranges together.
    let alone = [Class::Four, Class::Sixteen].into_iter().flat_map(|class| [(class, 0, 1), (class, 1, 1)]);
    for (class, spared, at_once) in alone.chain([(Class::Four, 2, 3), (Class::Sixteen, 2, 8)]) {
        for seconds in [10, 60] {
            holds_once(full_slots(2), async |load| {
                let (reader, line) = reader_on_a_line(load, 50_000);
                *line.drip.lock() = Some(("Retrieve", 56_000 / at_once, seconds * SECOND));
                line.spared.store(spared, Relaxed);
                let started = Instant::now();
                reader.get_as(&load.name(0), class).await.unwrap();
                assert!(started.elapsed() > 5 * SECOND, "the first relay was meant to be taken for a slow line");
            });
        }
    }
}

#[test]
fn a_relay_that_drips_a_download_at_the_pace_of_a_slow_line_cannot_use_up_the_deadline() {
    for (relays, held) in [(1, "GetOutline"), (2, "GetOutline"), (2, "GetBlob")] {
        for tenths in (20..70).step_by(5) {
            holds_once(Shape { relays, ..Shape::small() }, async |load| {
                let (reader, line) = reader_on_a_line(load, 50_000);
                *line.drip.lock() = Some((held, 17_000, SECOND * tenths / 10));
                // A turn of the scan takes a second.
                load.library.servers().iter().for_each(|server| server.state.lock().time_for_a_query = SECOND / 8);
                let read = reader.get(&load.name(0)).await;
                read.unwrap_or_else(|error| panic!("{held} for {tenths} tenths, with {relays} relays: {error}"));
            });
        }
    }
}

#[test]
fn a_relay_that_says_that_all_is_well_does_not_put_off_the_refusal_in_an_outage() {
    for (relays, hostile) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)] {
        holds_once(Shape { relays, ..Shape::small() }, async |load| {
            let (library, name) = (&load.library, load.name(0));
            let reader = library.client(Role::Reader, Options { home: 0, ..Options::default() });
            let first_status = Arc::new(tokio::sync::OnceCell::new());
            library.machine(&format!("relay-{hostile}")).misbehave(move |honest, request| {
                let first_status = first_status.clone();
                async move {
                    match request {
                        Request::GetStatus(_) => first_status.get_or_init(|| honest.handle(request)).await.clone(),
                        Request::Retrieve(_) => pending().await,
                        _ => honest.handle(request).await,
                    }
                }
            });
            reader.get(&name).await.unwrap();
            let relay = Peer::new(library.roster().relays[hostile].clone(), library.network_of(Role::Reader).1);
            assert_eq!(relay.call(GetStatus).await.unwrap().state, State::Ready);
            pause_too_many_servers(load).await;
            for _ in 0..relays {
                let started = Instant::now();
                assert!(reader.get(&name).await.is_err() && started.elapsed() <= REFUSAL_DUE);
            }
        });
    }
}

async fn pause_too_many_servers(load: &Load) {
    let library = &load.library;
    library.servers()[..=library.shape.scheme.silent].iter().for_each(|it| inject(library, it, MachineFault::Pause));
    sleep(3 * SECOND).await;
}

/// The first relay says that all is well, and sends filler for `at_once` folds, from `after` on.
fn is_refused_in_time_beside_a_posing_relay(relays: usize, class: Class, at_once: u64, after: Duration, due: Duration) {
    holds_once(full_slots(relays), async |load| {
        let (library, (reader, line)) = (&load.library, reader_on_a_line(load, 50_000));
        let relay = Peer::new(library.roster().relays[0].clone(), library.network_of(Role::Reader).1);
        sleep(2 * SECOND).await;
        let first_status = Arc::new(tokio::sync::OnceCell::new());
        library.machine("relay-0").misbehave(move |honest, request| {
            let first_status = first_status.clone();
            async move {
                match request {
                    Request::GetStatus(_) => first_status.get_or_init(|| honest.handle(request)).await.clone(),
                    Request::Retrieve(_) => pending().await,
                    _ => honest.handle(request).await,
                }
            }
        });
        assert_eq!(relay.call(GetStatus).await.unwrap().state, State::Ready);
        *line.drip.lock() = after.is_zero().then_some(("Retrieve", 56_000 / at_once, 60 * SECOND));
        pause_too_many_servers(load).await;
        let (started, name) = (Instant::now(), load.name(0));
        let late_filler = async {
            sleep(if after.is_zero() { 60 * SECOND } else { after }).await;
            loop {
                line.received.fetch_add(5600, Relaxed);
                sleep(SECOND / 10).await;
            }
        };
        tokio::select! {
            biased;
            read = reader.get_as(&name, class) => assert!(read.is_err()),
            () = late_filler => {}
        }
        let took = started.elapsed();
        assert!(took <= due, "the refusal came after {took:?}, with filler after {after:?}");
    });
}

#[test]
fn a_relay_that_poses_as_a_slow_line_does_not_put_off_the_refusal_in_an_outage() {
    for (relays, class, at_once) in [(2, Class::Plain, 1), (3, Class::Plain, 1), (2, Class::Sixteen, 8)] {
        for halves in 0..9 {
            is_refused_in_time_beside_a_posing_relay(relays, class, at_once, SECOND * halves / 2, REFUSAL_DUE);
        }
    }
}

/// No honest relay can tell of the outage. Filler for one fold gains 7 s, and then the reader turns to the servers.
#[test]
fn the_only_relay_puts_it_off_by_no_more_than_the_time_of_one_fold() {
    is_refused_in_time_beside_a_posing_relay(1, Class::Plain, 1, Duration::ZERO, 7 * SECOND + REFUSAL_DUE);
}

#[test]
#[should_panic(expected = "the refusal came after")]
fn known_bug_222_the_only_relay_does_not_put_it_off_at_all() {
    is_refused_in_time_beside_a_posing_relay(1, Class::Plain, 1, Duration::ZERO, REFUSAL_DUE);
}

#[test]
fn a_relay_that_falsely_reports_an_outage_spoils_no_read_on_a_slow_line() {
    holds_once(full_slots(2), async |load| {
        let (library, (reader, line)) = (&load.library, reader_on_a_line(load, 420));
        let relay = Peer::new(library.roster().relays[1].clone(), library.network_of(Role::Reader).1);
        let last_status = Arc::new(tokio::sync::OnceCell::new());
        pause_too_many_servers(load).await;
        library.machine("relay-1").misbehave(move |honest, request| {
            let last_status = last_status.clone();
            async move {
                match request {
                    Request::GetStatus(_) => last_status.get_or_init(|| honest.handle(request)).await.clone(),
                    _ => pending().await,
                }
            }
        });
        assert_eq!(relay.call(GetStatus).await.unwrap().state, State::Blocked);
        library.servers()[0].set_paused(false);
        sleep(3 * SECOND).await;
        let started = Instant::now();
        reader.get(&load.name(0)).await.unwrap();
        assert!(started.elapsed() > REFUSAL_DUE, "the line was meant to take longer than a refusal may");
        let is_roll_call = |request: &Request| matches!(request, Request::CallRoll(_));
        assert!(line.requests.lock().iter().any(is_roll_call), "the roll was meant to be called");
    });
}

#[test]
fn a_long_read_and_eight_plain_ones_complete_at_a_megabit_with_no_query_sent_twice() {
    for (reads, class, slots) in [(1, Class::Sixteen, 1 + 16), (8, Class::Plain, 8)] {
        holds_once(full_slots(2), async |load| {
            let ((reader, line), name) = (reader_on_a_line(load, 1000), load.name(0));
            for read in join_all((0..reads).map(|_| reader.get_as(&name, class))).await {
                read.unwrap();
            }
            let is_query = |request: &&Request| matches!(request, Request::Retrieve(_) | Request::Ask(_));
            assert_eq!(line.requests.lock().iter().filter(is_query).count(), slots);
        });
    }
}

#[test]
fn several_reads_at_once_complete_on_a_slow_line() {
    holds_once(full_slots(2), async |load| {
        let ((reader, _), name) = (reader_on_a_line(load, 600), load.name(0));
        let reads = join_all((0..3).map(|_| reader.get(&name))).await;
        assert!(reads.iter().all(Result::is_ok), "a read on a shared line was refused");
    });
}

/// A reply that has been sent waits in the line's queue, and takes its turn there even if its call is taken back.
/// The line carries a fold in half a second, and all the servers' answers for one slot in under two.
fn a_read_follows_one_that_found_no_relay(class: Class) {
    holds_once(full_slots(1), async |load| {
        let (library, name, free_at) = (&load.library, load.name(0), Arc::new(Mutex::new(Instant::now())));
        let reader = crate::readers::tapped(load, false, move |_, _, reply| {
            let free_at = free_at.clone();
            async move {
                let reply = reply.await?;
                let arrival = Instant::now().max(*free_at.lock()) + SECOND.mul_f64(reply.len() as f64 / 500_000.0);
                *free_at.lock() = arrival;
                sleep_until(arrival).await;
                Ok(reply)
            }
            .boxed()
        });
        reader.get(&name).await.unwrap();
        let relay = library.machine("relay-0");
        inject(library, &relay, MachineFault::Kill);
        let restart = sleep(SECOND).map(|()| restore(library, &relay));
        _ = tokio::join!(biased; reader.get_as(&name, class), restart);
        assert!(reader.get(&name).await.is_ok(), "the line was still full of answers");
    });
}

#[test]
fn a_plain_read_that_found_no_relay_leaves_a_slow_line_free_for_the_next() {
    a_read_follows_one_that_found_no_relay(Class::Plain);
}

#[test]
fn a_long_read_that_found_no_relay_leaves_a_slow_line_free_for_the_next() {
    a_read_follows_one_that_found_no_relay(Class::Sixteen);
}

#[test]
fn a_download_that_fills_a_slow_line_is_not_asked_of_other_relays_too() {
    holds_once(Shape { relays: 3, documents: 4000, ..Shape::small() }, async |load| {
        let (reader, line) = reader_on_a_line(load, 400);
        reader.refresh().await.unwrap();
        let requests = line.requests.lock();
        let digest =
            |request: &Request| if let Request::GetBlob(wanted) = request { Some(wanted.digest) } else { None };
        let digests: Vec<_> = requests.iter().filter_map(digest).collect();
        assert!(line.received.load(Relaxed) > 50_000, "the catalog was meant to take seconds");
        assert_eq!(digests.len(), BTreeSet::from_iter(&digests).len());
    });
}

#[test]
fn a_reader_that_is_held_up_does_not_take_that_for_an_outage() {
    holds_once(Shape::small(), async |load| {
        let library = &load.library;
        for after in (1..40).map(Duration::from_millis) {
            let (profile, network) = library.network_of(Role::Reader);
            let machine = library.machine(&profile.credential.open(&profile.library).unwrap().holder);
            let (reader, name) = (library.open(&profile, Options::default(), network), load.name(0));
            let mut read = pin!(reader.get(&name));
            if timeout(after, &mut read).await.is_err() {
                machine.set_paused(true);
                advance(SECOND * 22 / 10).await;
                // Its links may well be the last to run again.
                let wake = sleep(SECOND / 20).map(|()| machine.set_paused(false));
                tokio::join!(biased; read, wake).0.unwrap_or_else(|error| panic!("held up after {after:?}: {error}"));
            }
        }
    });
}

/// As when overload leaves it no processor for a while.
#[test]
fn a_relay_that_is_held_up_does_not_take_that_for_an_outage() {
    holds_once(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, said) = (&load.library, Arc::new(Mutex::new(Vec::new())));
        let (relay, noted) = (library.machine("relay-0"), said.clone());
        relay.misbehave(move |honest, request| {
            let (noted, is_retrieval) = (noted.clone(), matches!(request, Request::Retrieve(_)));
            honest.handle(request).inspect(move |reply| noted.lock().extend(is_retrieval.then(|| reply.clone().err())))
        });
        for after in (1..40).map(Duration::from_millis) {
            sleep(5 * SECOND).await;
            let (reader, name) = (library.client(Role::Reader, Options::default()), load.name(0));
            let mut read = pin!(reader.get(&name));
            if timeout(after, &mut read).await.is_err() {
                relay.set_paused(true);
                advance(SECOND * 31 / 10).await;
                let wake = sleep(SECOND / 20).map(|()| relay.set_paused(false));
                _ = tokio::join!(biased; read, wake);
            }
        }
        let said = said.lock();
        let outages = said.iter().flatten().filter(|refusal| matches!(refusal, Refusal::Unavailable(_))).count();
        assert!(!said.is_empty() && outages == 0, "{said:?}");
    });
}

/// Every server runs and is full. When the reader runs again, it hears that from most, and from the rest a moment later.
#[test]
fn a_reader_that_is_held_up_as_servers_say_that_they_are_full_does_not_take_that_for_an_outage() {
    holds_once(Shape { relays: 0, ..Shape::small() }, async |load| {
        let (library, asked) = (&load.library, Arc::new(Notify::new()));
        let (profile, network) = library.network_of(Role::Reader);
        let machine = library.machine(&profile.credential.open(&profile.library).unwrap().holder);
        let (reader, name) = (library.open(&profile, Options::default(), network), load.name(0));
        reader.get(&name).await.unwrap();
        let servers = library.servers();
        for server in &servers {
            let asked = asked.clone();
            server.misbehave(move |honest, request| match request {
                Request::Ask(_) => {
                    asked.notify_one();
                    sleep(SECOND).map(|()| Err(Refusal::Busy)).boxed()
                }
                request => honest.handle(request),
            });
        }
        let hold_up = async {
            let heard_last = &servers[..=library.shape.scheme.silent];
            asked.notified().then(|()| sleep(SECOND / 2)).await;
            heard_last.iter().for_each(|server| server.set_paused(true));
            sleep(SECOND / 4).await;
            machine.set_paused(true);
            advance(SECOND * 22 / 10).await;
            sleep(SECOND / 20).await;
            machine.set_paused(false);
            sleep(SECOND / 5).await;
            heard_last.iter().for_each(|server| server.set_paused(false));
        };
        let error = tokio::join!(biased; reader.get(&name), hold_up).0.expect_err("every server is full").to_string();
        assert!(!error.contains("servers are available"), "overload was called an outage: {error}");
    });
}

/// They run, but to others they look just like servers that have stopped, of which a reader must be told within 2 s.
#[test]
fn servers_that_get_no_processor_for_some_seconds_are_not_taken_for_an_outage() {
    holds_once(Shape { relays: 0, ..Shape::small() }, async |load| {
        let (library, name) = (&load.library, load.name(0));
        let (reader, servers) = (library.client(Role::Reader, Options::default()), library.servers());
        let starve = |is_starved| servers.iter().for_each(|server| server.set_paused(is_starved));
        reader.get(&name).await.unwrap();
        starve(true);
        let read = tokio::join!(biased; reader.get(&name), sleep(3 * SECOND).map(|()| starve(false))).0;
        let told = read.err().map(|error| error.to_string()).unwrap_or_default();
        assert!(!told.contains("servers are available"), "overload was called an outage: {told}");
    });
}

/// Each step stays within its own limit. The servers are far away, and so need more than what those limits would leave.
#[test]
fn a_relay_that_is_nearly_late_at_every_step_leaves_time_for_the_servers() {
    for held in ["Retrieve", "GetOutline"] {
        holds(Shape { relays: 1, ..Shape::small() }, async |load| {
            load.library.machine("relay-0").misbehave(move |honest, request| async move {
                match request.name() {
                    "Pin" => sleep(SECOND * 14 / 10).await,
                    name if name == held => pending().await,
                    _ => {}
                }
                honest.handle(request).await
            });
            for server in &load.library.servers() {
                server.misbehave(async |honest, request| {
                    sleep(SECOND * if matches!(request, Request::Ask(_)) { 16 } else { 0 } / 10).await;
                    honest.handle(request).await
                });
            }
            load.library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
        });
    }
}

#[test]
fn a_relay_that_throttles_a_download_cannot_then_hold_the_next_pin_for_ever() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let has_refused = Arc::new(AtomicBool::new(false));
        load.library.machine("relay-0").misbehave(move |honest, request| {
            let is_outline = matches!(request, Request::GetOutline(_));
            let is_holding = has_refused.fetch_or(is_outline, Relaxed);
            async move {
                match (is_holding, is_outline) {
                    (true, _) => pending().await,
                    (_, true) => Err(Refusal::Throttled),
                    _ => honest.handle(request).await,
                }
            }
        });
        load.library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
    });
}
