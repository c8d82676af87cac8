//! Servers return with empty disks as six others go, so that 34 are up and fewer than 32 are whole.

use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Class, Client, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Ask, Request};
use lanternfold_protocol::queries::{Axes, Span};
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::readers::tapped;
use crate::rebuilding::withhold_help;
use crate::run::in_a_large_library;
use crate::shape::Shape;
use crate::wide_rows::{name, put};

const SECOND: Duration = Duration::from_secs(1);

fn with_a_backlog() -> Shape {
    Shape { documents: 24 * 2000, ..real_code(100, 1) }
}

pub fn with_relays(stripes: usize) -> Shape {
    Shape { documents: 24 * stripes, relays: 2, ..real_code(100, 1) }
}

fn move_the_outage(load: &Load, emptied: usize) {
    let (library, servers) = (&load.library, load.library.servers());
    servers[..emptied + 6].iter().for_each(|server| inject(library, server, MachineFault::Kill));
    for server in &servers[..emptied] {
        server.drive.replace(Default::default());
        server.replug(|cable| cable.delay = 40);
        restore(library, server);
    }
}

/// The same, and nobody gives them a piece.
pub async fn move_the_outage_for_good(load: &Load, are_full: bool) {
    withhold_pieces(load, are_full);
    move_the_outage(load, 6);
    sleep(5 * SECOND).await;
}

/// Whole servers also turn queries of one axis away if they `are_full`.
fn withhold_pieces(load: &Load, are_full: bool) {
    for server in load.library.servers() {
        server.misbehave(move |honest, request| match request {
            Request::GetPiece(_) => pending().boxed(),
            Request::Ask(Ask { axes: Axes::One, .. }) if are_full => ready(Err(Refusal::Busy)).boxed(),
            request => honest.handle(request),
        });
    }
}

/// Returns how long retrievals were refused.
async fn wait_after_an_outage_moves(load: &Load, emptied: usize) -> Duration {
    let reader = load.person(Role::Reader).client;
    reader.get(&load.name(0)).await.unwrap();
    move_the_outage(load, emptied);
    let started = Instant::now();
    let mut refused_until = started;
    while reader.get(&load.name(0)).await.is_err() {
        sleep(SECOND / 10).await;
        refused_until = Instant::now();
    }
    refused_until - started
}

fn reader(load: &Load, direct: bool) -> Client {
    load.library.client(Role::Reader, Options { direct, ..Options::default() })
}

/// Returns how long it took.
async fn read(load: &Load, reader: &Client, document: usize) -> Duration {
    let (generated, began) = (load.library.generated, Instant::now());
    let read = reader.get(&generated.name(document)).await.unwrap();
    assert!(read.bytes == Some(generated.document(&load.library.shape.scheme, document)));
    began.elapsed()
}

#[test]
fn retrievals_complete_at_once_when_an_outage_moves() {
    holds_once(with_a_backlog(), async |load| {
        assert!(wait_after_an_outage_moves(load, 6).await.is_zero(), "retrievals were refused");
    });
}

#[test]
fn new_devices_read_from_28_whole_servers_with_relays_that_have_restarted_and_no_librarian() {
    holds_once(with_relays(300), async |load| {
        let (library, roster) = (&load.library, load.library.roster());
        sleep(2 * SECOND).await;
        let [relays, librarians] = [&roster.relays, &roster.librarians].map(|nodes| library.machines_of(nodes));
        relays.iter().chain(&librarians).for_each(|node| inject(library, node, MachineFault::Kill));
        move_the_outage_for_good(load, false).await;
        relays.iter().for_each(|relay| restore(library, relay));
        for direct in [false, true] {
            let reader = reader(load, direct);
            for document in [0, 4001, 24 * 300 - 1] {
                assert!(read(load, &reader, document).await < 3 * SECOND);
            }
            assert!(reader.get(&"absent".parse().unwrap()).await.unwrap().bytes.is_none());
            let status = reader.tried_status().await.unwrap();
            assert_eq!((status.spare_failures, status.has_few_whole()), (-6, true));
        }

        // A seventh that is down is an outage, though the 28 are still there.
        inject(library, &library.servers()[0], MachineFault::Kill);
        sleep(3 * SECOND).await;
        for direct in [false, true] {
            let (began, refusal) = (Instant::now(), reader(load, direct).get(&load.name(0)).await.unwrap_err());
            assert!(refusal.to_string().contains("34 are needed") && began.elapsed() < 5 * SECOND, "{refusal}");
        }
    });
}

#[test]
fn long_documents_are_read_from_28_whole_servers_or_31() {
    // With few short documents the plain part waits for their pieces, and with many it is turned away.
    for (emptied, stripes) in [(3, 1), (6, 300)] {
        holds_once(Shape { long_documents: true, ..with_relays(stripes) }, async |load| {
            let writer = load.person(Role::Writer).client;
            let (narrow, wide) = (put(&writer, "narrow", 3).await, put(&writer, "wide", 100).await);
            withhold_pieces(load, false);
            move_the_outage(load, emptied);
            sleep(5 * SECOND).await;
            for reader in [false, true].map(|direct| reader(load, direct)) {
                let reads = [
                    ("narrow", Class::Four, Some(&narrow)),
                    ("wide", Class::TwoFiftySix, Some(&wide)),
                    ("absent", Class::Sixteen, None),
                ];
                for (text, class, document) in reads {
                    assert!(reader.get_as(&name(text), class).await.unwrap().bytes.as_ref() == document);
                }
            }
        });
    }
}

/// A server that lacks pieces still has all of the directory.
#[test]
fn names_are_looked_up_and_read_from_28_whole_servers() {
    in_a_large_library(0, new_devices_read_from_28_whole_servers_with_relays_that_have_restarted_and_no_librarian);
    in_a_large_library(0, long_documents_are_read_from_28_whole_servers_or_31);
}

/// Servers get their seats back apart from their wide rows, and those one piece at a time.
#[test]
fn the_parts_of_a_long_retrieval_may_differ_in_their_axes() {
    let lacks: [fn(Span) -> bool; 2] =
        [|span| span == Span::Documents, |span| matches!(span, Span::Range(range) if range.number > 9)];
    for lacks in lacks {
        holds_once(Shape { long_documents: true, ..with_relays(1) }, async |load| {
            let (document, servers) =
                (put(&load.person(Role::Writer).client, "read", 14).await, load.library.servers());
            servers[..6].iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
            for server in &servers[6..9] {
                server.misbehave(move |honest, request| match request {
                    Request::Ask(ask) if lacks(ask.span) => ready(Err(Refusal::Rebuilding)).boxed(),
                    request => honest.handle(request),
                });
            }
            sleep(5 * SECOND).await;
            for direct in [false, true] {
                let reader = tapped(load, direct, move |_, request, reply| {
                    assert!(direct || !matches!(request, Request::Ask(_)), "a relay will do");
                    reply
                });
                assert!(reader.get_as(&name("read"), Class::Sixteen).await.unwrap().bytes.as_ref() == Some(&document));
            }
        });
    }
}

/// The set takes longer to send than a reader usually waits, and than a snapshot lasts.
#[test]
fn on_a_slow_line_one_set_is_sent_and_its_snapshot_is_chosen_afterwards() {
    holds_once(with_relays(4000), async |load| {
        move_the_outage_for_good(load, false).await;
        let (line, calls) = (Arc::new(tokio::sync::Mutex::new(())), Arc::new(parking_lot::Mutex::new(Vec::new())));
        for (at, relay) in load.library.machines_of(&load.library.roster().relays).iter().enumerate() {
            let (line, calls) = (line.clone(), calls.clone());
            relay.misbehave(move |honest, request| {
                calls.lock().push((at, request.name()));
                let line = line.clone();
                async move {
                    if let Request::Park(part) = &request {
                        let _turn = line.lock().await;
                        sleep(SECOND * part.sealed.len() as u32 * 5 / 8).await;
                    }
                    honest.handle(request).await
                }
            });
        }
        assert!(read(load, &reader(load, false), 7).await > Options::default().deadline);
        let calls = calls.lock();
        let &(used, _) = calls.iter().find(|(_, name)| *name == "Park").unwrap();
        assert!(!calls.contains(&(1 - used, "Park")));
        let parked = calls.iter().rposition(|&call| call == (used, "Park")).unwrap();
        assert!(calls[parked..].contains(&(used, "Pin")));
    });
}

#[test]
fn a_relay_that_calls_for_one_axis_without_need_and_stalls_costs_no_more_than_any_that_is_late() {
    holds_once(with_relays(600), async |load| {
        let first = Arc::new(AtomicBool::new(true));
        for relay in load.library.machines_of(&load.library.roster().relays) {
            let first = first.clone();
            relay.misbehave(move |honest, request| match request {
                Request::Retrieve(_) if first.swap(false, Relaxed) => ready(Err(Refusal::FewWhole)).boxed(),
                Request::Park(_) => pending().boxed(),
                request => honest.handle(request),
            });
        }
        assert!((SECOND..3 * SECOND).contains(&read(load, &reader(load, false), 7).await));
    });
}

#[test]
fn a_retrieval_that_finds_no_room_is_told_of_the_rebuilding_and_not_of_overload() {
    holds_once(with_relays(100), async |load| {
        move_the_outage_for_good(load, true).await;
        for direct in [false, true] {
            let refusal = reader(load, direct).get(&load.name(0)).await.unwrap_err().to_string();
            assert!(refusal.contains("rebuilding") && !refusal.contains("overloaded"), "{refusal}");
        }
    });
}

/// Seven are empty, which leaves too few for any query.
#[test]
fn servers_rebuild_without_resting_while_readers_wait_for_them() {
    holds_once(with_a_backlog(), async |load| {
        withhold_help(load);
        let waited = wait_after_an_outage_moves(load, 7).await;
        // By the simulated clock. Three pieces at a time take nearly two minutes.
        assert!(waited < 60 * SECOND, "{waited:?}");
    });
}

#[test]
fn status_reports_an_outage_while_too_many_servers_have_too_much_to_catch_up_on() {
    holds_once(with_a_backlog(), async |load| {
        withhold_help(load);
        let reader = load.person(Role::Reader).client;
        let status = async {
            sleep(5 * SECOND).await;
            let (began, status) = (Instant::now(), reader.status().await.unwrap());
            assert!(status.nodes.iter().any(|node| node.state == "catching-up"));
            assert!(!status.serves_retrievals && began.elapsed() < 8 * SECOND);
        };
        tokio::join!(biased; wait_after_an_outage_moves(load, 7), status);
    });
}
