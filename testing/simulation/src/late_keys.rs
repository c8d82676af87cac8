//! A new reader has the key of every server that is up, and waits only so long for one that keeps its key back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_client::{Client, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Queries, Request, Retrieve};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject};
use crate::load::Load;
use crate::machine::Machine;
use crate::readers::tapped_with;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A reader that has yet to pin, and the shares that it has ever made an empty query for.
fn new_reader(load: &Load, direct: bool) -> (Client, Arc<Mutex<BTreeSet<usize>>>) {
    let (empty, servers) = (Arc::new(Mutex::new(BTreeSet::new())), load.library.roster().servers.clone());
    let (noted, options) = (empty.clone(), Options { direct, follow: false, ..Options::default() });
    let client = tapped_with(load, options, move |node, request, reply| {
        match request {
            Request::Retrieve(Retrieve { queries: Queries::Enclosed(sealed), .. }) => {
                noted.lock().extend((0..sealed.len()).filter(|&share| sealed[share].is_empty()));
            }
            Request::Ask(ask) if ask.sealed.is_empty() => {
                noted.lock().extend(servers.iter().position(|server| server.key == node.key));
            }
            _ => {}
        }
        reply
    });
    (client, empty)
}

/// It goes on showing signs of life.
fn hold_back_its_key(server: &Machine, pause: Duration) {
    server.misbehave(move |honest, request| async move {
        if matches!(request, Request::GetOffer(_) | Request::GetStatus(_)) {
            sleep(pause).await;
        }
        honest.handle(request).await
    });
}

async fn time_a_read(load: &Load, reader: &Client) -> Duration {
    let began = Instant::now();
    reader.get(&load.name(0)).await.unwrap();
    began.elapsed()
}

#[test]
fn a_first_pin_has_the_keys_of_servers_that_have_just_hung_up_on_the_relay() {
    holds_once(real_code(100, 1), async |load| {
        let servers = &load.library.servers();
        servers[..6].iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
        sleep(ms(3000)).await;
        // At every point between two of the relay's looks at its servers.
        for pause in (0..600).step_by(40) {
            servers[6..10].iter().for_each(|server| server.replug(|cable| cable.hangs_up_on_a_relay = true));
            sleep(ms(pause)).await;
            let (reader, empty) = new_reader(load, false);
            time_a_read(load, &reader).await;
            assert_eq!(*empty.lock(), (0..6).collect(), "after {pause} ms");
        }
    });
}

#[test]
fn a_new_reader_has_the_key_of_a_server_that_is_late_with_it() {
    for direct in [false, true] {
        holds_once(real_code(100, 1), async |load| {
            hold_back_its_key(&load.library.servers()[3], ms(700));
            let (reader, empty) = new_reader(load, direct);
            time_a_read(load, &reader).await;
            assert_eq!(*empty.lock(), BTreeSet::new(), "direct: {direct}");
        });
    }
}

#[test]
fn servers_that_never_give_their_keys_cost_a_reader_under_a_second_and_only_once() {
    for direct in [false, true] {
        holds_once(real_code(100, 1), async |load| {
            load.library.servers()[..4].iter().for_each(|server| hold_back_its_key(server, ms(60_000)));
            let reader = new_reader(load, direct).0;
            let (first, second) = (time_a_read(load, &reader).await, time_a_read(load, &reader).await);
            let usual = if direct { ms(350) } else { ms(150) };
            assert!(first < ms(1000) && second < usual, "direct: {direct}, {first:?} and then {second:?}");
        });
    }
}

#[test]
fn a_relay_does_not_wait_long_for_servers_that_are_out_or_that_refuse() {
    for fault in [Some(MachineFault::Kill), Some(MachineFault::Pause), None] {
        holds_once(real_code(100, 1), async |load| {
            for server in &load.library.servers()[..6] {
                match fault {
                    Some(fault) => inject(&load.library, server, fault),
                    None => server.misbehave(async |_, _| Err(Refusal::Behind)),
                }
            }
            let at_once = time_a_read(load, &new_reader(load, false).0).await;
            sleep(ms(3000)).await;
            let later = time_a_read(load, &new_reader(load, false).0).await;
            let usual = if fault.is_some() { ms(150) } else { ms(400) };
            assert!(at_once < ms(700) && later < usual, "{fault:?}: {at_once:?} and later {later:?}");
        });
    }
}
