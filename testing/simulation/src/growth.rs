//! What a node does when there is nothing to do must not grow with the library.
//!
//! `cargo test -p lanternfold-simulation growth -- --ignored --nocapture` prints the counts for up to 2,000 servers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use lanternfold_protocol::Peer;
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::trust::Role;
use lanternfold_scheme::Settings;
use tokio::time::{Instant, sleep};

use crate::faults::{MachineFault, inject, restore};
use crate::library::Library;
use crate::load::Load;
use crate::regressions::holds;
use crate::run::run;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

/// The most that any node of one role did.
#[derive(Clone, Copy, Debug, Default)]
struct Work {
    /// Made and taken.
    calls_per_second: f64,
    /// The nodes that it called. Each costs both ends a connection.
    peers: usize,
}

/// So many `seconds` of an idle library with two relays for each cell.
fn idle_work(cell: Shape, replicas: usize, seconds: u32) -> BTreeMap<Role, Work> {
    let busiest = RefCell::new(BTreeMap::<Role, Work>::new());
    let story = async |load: &Load| {
        sleep(2 * SECOND).await;
        let nodes = load.library.nodes();
        nodes.iter().for_each(|node| node.state.lock().calls = Default::default());
        sleep(seconds * SECOND).await;
        for node in nodes {
            let (calls, mut busiest) = (&node.state.lock().calls, busiest.borrow_mut());
            let most = busiest.entry(node.role).or_default();
            most.calls_per_second = most.calls_per_second.max(calls.count as f64 / f64::from(seconds));
            most.peers = most.peers.max(calls.peers.len());
        }
    };
    let report = run(0, || Shape { replicas, relays: 2 * replicas, ..cell }, story);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    busiest.into_inner()
}

/// The [40, 24] code, with small documents.
fn usual_cell() -> Shape {
    let settings = Settings { slot_bytes: 100, ..Settings::default() };
    Shape { scheme: settings.try_into().expect("the settings are valid"), ..Shape::small() }
}

#[test]
fn an_idle_node_makes_at_most_twice_as_many_calls_among_320_servers_as_among_40() {
    let [one, eight] = [1, 8].map(|replicas| idle_work(usual_cell(), replicas, 20));
    for role in [Role::Server, Role::Relay, Role::Librarian] {
        assert!(eight[&role].calls_per_second <= 2.0 * one[&role].calls_per_second, "{role}: {one:?} {eight:?}");
    }
}

#[test]
fn an_idle_node_does_barely_more_among_50_cells_than_among_8() {
    let [eight, fifty] = [8, 50].map(|replicas| idle_work(Shape::small(), replicas, 20));
    for role in [Role::Server, Role::Relay, Role::Librarian] {
        assert!(fifty[&role].calls_per_second <= 1.2 * eight[&role].calls_per_second, "{role}: {eight:?} {fifty:?}");
    }
    // A librarian needs a connection to every server for its commits anyway.
    for role in [Role::Server, Role::Relay] {
        assert!(fifty[&role].peers <= eight[&role].peers + 2, "{role}: {eight:?} {fifty:?}");
    }
}

#[test]
fn a_server_that_starts_before_all_others_does_not_call_them_all() {
    holds(Shape { replicas: 16, ..Shape::small() }, async |load| {
        let servers = load.library.cells().concat();
        servers.iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
        servers[0].state.lock().calls = Default::default();
        restore(&load.library, &servers[0]);
        sleep(4 * SECOND).await;
        let called = servers[0].state.lock().calls.peers.len();
        assert!(called <= 5 * load.library.shape.scheme.servers, "it called {called} servers");
    });
}

/// An idle librarian looks at one cell at a time, so none of these may know of the outage when the writer comes.
#[test]
fn a_write_is_refused_in_time_when_one_cell_of_many_has_just_been_lost() {
    for silent_librarians in 0..3 {
        holds(Shape { replicas: 12, librarians: 4, ..Shape::small() }, async |load| {
            let library = &load.library;
            sleep(14 * SECOND).await;
            lose_three_servers_of_a_cell(library, 11);
            for librarian in &library.machines_of(&library.roster().librarians)[..silent_librarians] {
                inject(library, librarian, MachineFault::Cut);
            }
            let (writer, started) = (load.person(Role::Writer), Instant::now());
            assert!(writer.client.put(load.name(0), vec![1]).await.is_err());
            assert!(started.elapsed() < 5 * SECOND, "{:?} with {silent_librarians} silent", started.elapsed());
        });
    }
}

#[test]
fn a_standby_soon_sees_that_a_lost_cell_is_back() {
    holds(Shape { replicas: 12, ..Shape::small() }, async |load| {
        let library = &load.library;
        lose_three_servers_of_a_cell(library, 3);
        sleep(16 * SECOND).await;
        library.cells()[3].iter().for_each(|server| restore(library, server));
        inject(library, &library.machine("librarian-0"), MachineFault::CutFrom(&[Role::Server]));
        sleep(3 * SECOND).await;
        load.person(Role::Writer).client.put(load.name(0), vec![1]).await.unwrap();
    });
}

/// In the first outage the relay tries every replica as a stand-in, and finds each one short of servers.
#[test]
fn a_relay_turns_to_replicas_that_were_out_when_it_last_tried_them() {
    holds(Shape { replicas: 6, relays: 6, ..Shape::small() }, async |load| {
        let library = &load.library;
        (0..6).for_each(|cell| lose_three_servers_of_a_cell(library, cell));
        sleep(8 * SECOND).await;
        library.cells()[2..].concat().iter().for_each(|server| restore(library, server));
        sleep(8 * SECOND).await;
        let relay = Peer::new(library.machine("relay-0").node(), library.network_of(Role::Reader).1);
        assert_eq!(relay.call(GetStatus).await.unwrap().state, State::Ready);
    });
}

fn lose_three_servers_of_a_cell(library: &std::sync::Arc<Library>, cell: usize) {
    library.cells()[cell][..3].iter().for_each(|server| inject(library, server, MachineFault::Cut));
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn print_the_idle_work_of_the_usual_code() {
    println!("servers,role,calls_per_second,peers");
    for replicas in [1, 8, 50] {
        for (role, Work { calls_per_second, peers }) in idle_work(usual_cell(), replicas, 60) {
            println!("{},{role},{calls_per_second:.1},{peers}", 40 * replicas);
        }
    }
}
