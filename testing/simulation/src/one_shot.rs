//! A command that makes one retrieval and ends takes four round trips, however long its device was away.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Client, Options};
use lanternfold_history::Outcome;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Name;
use lanternfold_protocol::messages::{Call, GetCatchUp, GetManifests, Request};
use lanternfold_protocol::timing::REFUSAL_DUE;
use lanternfold_protocol::trust::{Node, Role};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::load::{Load, Person};
use crate::readers::{Reply, tapped_with};
use crate::regressions::holds;
use crate::run::run;
use crate::shape::Shape;

/// TCP's handshake and TLS 1.3's. The hello and the first calls leave with the end of the second.
const TO_CONNECT: usize = 2;
const LINE: Duration = Duration::from_millis(30);

/// The folder that a device keeps between commands.
struct Device(TempDir);

impl Device {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    async fn up_to_date(load: &Load) -> Self {
        let device = Self::new();
        device.open(load, |_, _, reply| reply).refresh().await.unwrap();
        device
    }

    fn open(&self, load: &Load, conduct: impl Fn(&Node, Request, Reply) -> Reply + Send + Sync + 'static) -> Client {
        let options = Options { state: Some(self.0.path().into()), follow: false, home: 0, ..Options::default() };
        tapped_with(load, options, conduct)
    }

    /// The longest chain of calls of which each began after the one before had ended, and the handshakes.
    async fn round_trips_of_a_get(&self, load: &Load) -> usize {
        let longest = Arc::new(AtomicUsize::new(0));
        let chain = longest.clone();
        let client = self.open(load, move |_, _, reply| {
            let (chain, length) = (chain.clone(), chain.load(Relaxed) + 1);
            async move {
                let reply = reply.await;
                sleep(LINE).await;
                chain.fetch_max(length, Relaxed);
                reply
            }
            .boxed()
        });
        load.get(&Person { number: 100, client }, load.name(0)).await;
        TO_CONNECT + longest.load(Relaxed)
    }
}

fn shape(relays: usize) -> Shape {
    Shape { relays, ..Shape::small() }.followed()
}

/// A library this small makes a checkpoint every 128 commits, where one of 400,000 documents takes some 3,000.
async fn commit(load: &Load, commits: u32) {
    let writer = &load.person(Role::Writer);
    let write = async |turn: u32| {
        sleep(Duration::from_millis(100) * turn).await;
        load.write(writer, load.name(turn as usize % 20), true).await;
    };
    join_all((0..commits).map(write)).await;
}

#[test]
fn a_get_takes_four_round_trips_from_any_distance() {
    holds(shape(1), async |load| {
        let (long_away, new) = (Device::up_to_date(load).await, Device::new());
        commit(load, 400).await;
        let a_while_away = Device::up_to_date(load).await;
        commit(load, 300).await;
        let current = Device::up_to_date(load).await;

        let log_start = load.library.truth.lock().newest().log_start();
        assert!((2..400).contains(&log_start), "one needs a checkpoint, and the other only the log");
        let mut round_trips = Vec::new();
        for device in [current, a_while_away, long_away, new] {
            round_trips.push(device.round_trips_of_a_get(load).await);
        }
        assert_eq!(round_trips, [4; 4]);
    });
}

#[test]
fn a_get_takes_four_round_trips_though_the_log_is_longer_than_a_page() {
    let story = async |load: &Load| {
        for server in &load.library.servers() {
            server.misbehave(async |honest, request| match request {
                Request::Compact(_) => Err(Refusal::Busy),
                _ => honest.handle(request).await,
            });
        }
        sleep(Duration::from_secs(1)).await;
        let (device, writer) = (Device::up_to_date(load).await, load.person(Role::Writer));
        // The names alone pass a page.
        for batch in 0..GetManifests::PAGE_BYTES / (100 * 250) + 1 {
            let name = |number| Name::new(&format!("{batch:0125}{number:0125}")).unwrap();
            join_all((0..100).map(|number| load.write(&writer, name(number), true))).await;
        }
        assert_eq!(device.round_trips_of_a_get(load).await, 4);
    };
    let violations = run(0, || shape(1), story).violations;
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn names_that_are_asked_for_together_share_one_download() {
    holds(shape(1), async |load| {
        let device = Device::up_to_date(load).await;
        commit(load, 700).await;
        let client = device.open(load, |_, request, reply| match request {
            Request::GetCatchUp(_) => reply.then(|reply| sleep(LINE).map(|()| reply)).boxed(),
            Request::GetOutline(_) | Request::GetBlob(_) => panic!("a second download"),
            _ => reply,
        });
        assert!(
            client
                .get_all(&[load.name(0), load.name(1), load.name(2)], lanternfold_client::Class::Plain)
                .await
                .iter()
                .all(Result::is_ok)
        );
    });
}

#[test]
fn a_relay_sends_no_part_ahead_of_the_pin() {
    holds(shape(1), async |load| {
        // Its cache is then warm, and its servers much further away than its reader.
        Device::new().round_trips_of_a_get(load).await;
        load.library.servers().iter().for_each(|server| server.state.lock().cable.delay = 40);
        let replies = Arc::new(Mutex::new(Vec::new()));
        let notes = replies.clone();
        let device = Device::new();
        let client = device.open(load, move |node, request, reply| {
            let (notes, is_relay) = (notes.clone(), node.address == "relay-0");
            reply.inspect(move |_| notes.lock().extend(is_relay.then(|| request.name()))).boxed()
        });
        client.get(&load.name(0)).await.unwrap();
        assert_eq!(replies.lock()[..2], ["Pin", "GetCatchUp"]);
    });
}

#[derive(Clone, Copy, Debug)]
enum Spoiling {
    Withholds,
    Refuses,
    Damages,
    /// Gives an old head that is validly signed, with the true way there.
    Replays,
    /// Sends bytes for ever, at this many for each tenth of a second.
    Drips(u64),
}

#[test]
fn a_relay_that_spoils_any_part_costs_only_time() {
    use Spoiling::*;
    holds(shape(2), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        let relay = writer.client.members().relays[0].clone();
        commit(load, 40).await;
        for spoiling in [Withholds, Refuses, Damages, Replays, Drips(2000), Drips(1 << 20)] {
            for spoiled in [0, 1] {
                library.machine("relay-0").misbehave(async |honest, request| honest.handle(request).await);
                let old = GetCatchUp::reply(relay.call(GetCatchUp { after: 0, part: spoiled }).await);
                load.write(&writer, load.name(0), true).await;

                let (profile, network) = library.network_of(Role::Reader);
                let device = library.machine(&profile.credential.open(&profile.library).unwrap().holder);
                library.machine("relay-0").misbehave(move |honest, request| {
                    let (device, old) = (device.clone(), old.clone());
                    async move {
                        if !matches!(request, Request::GetCatchUp(GetCatchUp { part, .. }) if part == spoiled) {
                            return honest.handle(request).await;
                        }
                        match spoiling {
                            Withholds => pending().await,
                            Refuses => Err(Refusal::Busy),
                            Damages => {
                                let mut bytes = honest.handle(request).await?.to_vec();
                                *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
                                Ok(bytes.into())
                            }
                            Replays => old,
                            Drips(bytes) => loop {
                                sleep(Duration::from_millis(100)).await;
                                device.state.lock().reply_bytes_received += bytes;
                            },
                        }
                    }
                });
                let options = Options { follow: false, home: 0, ..Options::default() };
                let (client, began) = (library.open_at_home(&profile, options, network), Instant::now());
                let outcome = load.get(&Person { number: 100, client }, load.name(0)).await;
                assert!(matches!(outcome, Outcome::Read { .. }), "{spoiling:?} part {spoiled}");
                assert!(began.elapsed() < REFUSAL_DUE, "{spoiling:?} part {spoiled}: {:?}", began.elapsed());
            }
        }
    });
}
