//! One bad relay must not decide the wait. The clock is simulated, so these limits do not depend on the machine.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::Options;
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::messages::{GetBlob, GetManifests, GetOutline, Request};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, Role};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::load::{Load, Person};
use crate::machine::Machine;
use crate::readers::tapped;
use crate::regressions::holds;
use crate::shape::Shape;

async fn connected_reader(load: &Load) -> Person {
    let reader = Person { number: 100, client: load.library.client(Role::Reader, Options::default()) };
    for _ in 0..3 {
        load.get(&reader, load.name(0)).await;
    }
    reader
}

fn retrievals_stay_quick_despite(trouble: impl Fn(&Load, &Machine)) {
    holds(Shape { relays: 3, ..Shape::small() }, async |load| {
        let (library, reader) = (&load.library, connected_reader(load).await);
        for relay in library.machines_of(&library.roster().relays) {
            trouble(load, &relay);
            let started = Instant::now();
            load.get(&reader, load.name(0)).await;
            assert!(started.elapsed() < Duration::from_millis(150), "{:?}", started.elapsed());
            relay.replug(|cable| cable.delay = 0);
            restore(library, &relay);
            sleep(Duration::from_secs(3)).await;
        }
    });
}

#[test]
fn a_slow_relay_is_overtaken() {
    retrievals_stay_quick_despite(|_, relay| relay.replug(|cable| cable.delay = 300));
}

#[test]
fn a_paused_relay_is_overtaken_long_before_it_counts_as_silent() {
    retrievals_stay_quick_despite(|load, relay| inject(&load.library, relay, MachineFault::Pause));
}

#[test]
fn what_a_full_relay_turns_away_another_takes() {
    holds(Shape { relays: 8, ..Shape::small() }, async |load| {
        let reader = connected_reader(load).await;
        // Each of so many relays lets in 16 at once. A refusal with nothing down fails the run.
        join_all((0..80).map(|_| load.get(&reader, load.name(0)))).await;
    });
}

#[test]
fn readers_go_around_a_relay_that_is_cut_off_from_the_servers_although_the_other_is_silent() {
    holds(Shape { relays: 2, ..Shape::small() }, async |load| {
        let (library, reader) = (&load.library, connected_reader(load).await);
        let relays = library.machines_of(&library.roster().relays);
        for (cut_off, silent) in [(&relays[0], &relays[1]), (&relays[1], &relays[0])] {
            inject(library, cut_off, MachineFault::CutFrom(&[Role::Server]));
            inject(library, silent, MachineFault::Mute);
            for _ in 0..3 {
                load.get(&reader, load.name(0)).await;
            }
            relays.iter().for_each(|relay| restore(library, relay));
            sleep(Duration::from_secs(3)).await;
        }
    });
}

/// A server reads only so many messages a second from a relay, and the other readers' queries wait behind them.
#[test]
fn asking_for_history_that_nobody_has_costs_the_servers_no_more_calls_than_retrieving() {
    const RATE: u32 = 10;
    let nonsense: [fn() -> Request; 3] = [
        || GetManifests { newest: SnapshotId { number: 5, manifest: Digest(dice::array()) }, above: 0 }.into(),
        || GetOutline(SnapshotId { number: 5, manifest: Digest(dice::array()) }).into(),
        || GetBlob { checkpoint: 0, digest: Digest(dice::array()) }.into(),
    ];
    for request in nonsense {
        holds(Shape { relays: 1, ..Shape::small() }, async |load| {
            let (library, relay) = (&load.library, load.library.machine("relay-0"));
            let link = library.network_at_rate(Role::Reader, RATE).1.link(&relay.node());
            let ask = async |turn: u32| {
                sleep(Duration::from_millis(5) * turn).await;
                _ = link.call(encode(&request()).into()).await;
            };
            let before = relay.state.lock().calls.count;
            // For ten seconds, which with the burst allow fifteen seconds' worth of retrievals.
            join_all((0..2000).map(ask)).await;
            let calls = relay.state.lock().calls.count - before - 2000;
            assert!(calls < 2 * 15 * RATE as usize * library.shape.scheme.servers, "{calls}");
        });
    }
}

#[test]
fn relays_that_have_lost_their_way_to_some_servers_do_not_overrule_one_that_has_not() {
    for relays in [3, 5] {
        crate::regressions::holds(Shape { relays, ..Shape::small() }, async |load| {
            let library = &load.library;
            for relay in &library.machines_of(&library.roster().relays)[1..] {
                relay.replug(|cable| (cable.deaf_to, cable.island) = (vec![Role::Server], Some(1)));
            }
            library.servers()[3..].iter().for_each(|server| server.replug(|cable| cable.island = Some(1)));
            sleep(Duration::from_secs(4)).await;
            for _ in 0..5 {
                library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
            }
        });
    }
}

/// The third is late with every reply, or with all but its status, and shows signs of life.
#[test]
fn relays_that_have_lost_their_way_to_some_servers_do_not_overrule_a_slow_one() {
    for (status_ms, other_ms) in [(600, 600), (0, 900)] {
        crate::regressions::holds(Shape { relays: 3, ..Shape::small() }, async |load| {
            let (library, relays) = (&load.library, load.library.machines_of(&load.library.roster().relays));
            relays[0].misbehave(move |honest, request| async move {
                let late = if matches!(request, Request::GetStatus(_)) { status_ms } else { other_ms };
                sleep(Duration::from_millis(late)).await;
                honest.handle(request).await
            });
            for relay in &relays[1..] {
                relay.replug(|cable| (cable.deaf_to, cable.island) = (vec![Role::Server], Some(1)));
            }
            library.servers()[3..].iter().for_each(|server| server.replug(|cable| cable.island = Some(1)));
            sleep(Duration::from_secs(4)).await;
            for _ in 0..5 {
                let read = library.client(Role::Reader, Options::default()).get(&load.name(0)).await;
                assert!(read.is_ok(), "with a status {status_ms} ms late: {read:?}");
            }
        });
    }
}

/// The answers that a server sent before it went out are waiting for the relay. However many, they are no sign of life.
#[test]
fn a_relay_that_resumes_in_an_outage_refuses_at_once() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, relay, servers) = (&load.library, load.library.machine("relay-0"), &load.library.servers());
        let readers = join_all((0..30).map(|_| connected_reader(load))).await;
        let (name, millis) = (load.name(0), Duration::from_millis);
        for server in servers {
            server.misbehave(move |honest, request| async move {
                if matches!(request, Request::Ask(_)) {
                    sleep(millis(200)).await;
                }
                honest.handle(request).await
            });
        }
        let pause = async {
            sleep(millis(100)).await;
            inject(library, &relay, MachineFault::Pause);
            sleep(millis(500)).await;
        };
        tokio::join!(biased; join_all(readers.iter().map(|reader| reader.client.get(&name))), pause);
        servers.iter().for_each(|server| server.behave());
        servers[..=library.shape.scheme.silent].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        sleep(millis(3000)).await;
        restore(library, &relay);
        let read = library.client(Role::Reader, Options::default()).get(&name).await;
        assert!(read.is_err(), "a read was answered in an outage");
    });
}

/// As a page does, the reader reaches relays alone. The sound one is asked last, and each of its calls takes 1.2 s.
#[test]
fn nor_do_they_overrule_a_distant_one_for_a_reader_that_cannot_ask_the_servers() {
    holds(Shape { relays: 3, ..Shape::small() }, async |load| {
        let (library, relays) = (&load.library, load.library.machines_of(&load.library.roster().relays));
        for relay in &relays[..2] {
            relay.replug(|cable| (cable.deaf_to, cable.island) = (vec![Role::Server], Some(1)));
        }
        library.servers()[3..].iter().for_each(|server| server.replug(|cable| cable.island = Some(1)));
        sleep(Duration::from_secs(4)).await;
        let reader = tapped(load, false, |node, _, reply| match node.address.as_str() {
            "relay-2" => sleep(Duration::from_millis(1200)).then(|()| reply).boxed(),
            "relay-0" | "relay-1" => reply,
            _ => pending().boxed(),
        });
        reader.get(&load.name(0)).await.unwrap();
    });
}

#[test]
fn one_sound_relay_is_found_behind_four_that_hold_every_query() {
    holds(Shape { relays: 5, ..Shape::small() }, async |load| {
        let holders = Mutex::new(BTreeSet::new());
        let reader = tapped(load, false, move |node, request, reply| {
            let mut holders = holders.lock();
            if matches!(request, Request::Retrieve(_)) && holders.len() < 4 {
                holders.insert(node.address.clone());
            }
            let is_held = matches!(request, Request::Retrieve(_)) && holders.contains(&node.address);
            if is_held || node.address.starts_with("server") { pending().boxed() } else { reply }
        });
        reader.get(&load.name(0)).await.unwrap();
    });
}
