//! One librarian in order is enough for every write. The seeds seldom show this, as their servers are so often out too.

use std::time::Duration;

use futures::future::join_all;
use lanternfold_history::Outcome;
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep};

use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::regressions::holds;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

/// Under steady writes, deals one of `faults` to all librarians but one, for a short or a long while. Each is spared in
/// turn.
fn writes_succeed_despite(faults: &[MachineFault]) {
    for librarians in [2, 3] {
        holds(Shape { librarians, ..Shape::small() }, async |load| {
            let library = &load.library;
            let all = library.machines_of(&library.roster().librarians);
            for spared in (0..librarians).cycle().skip(1).take(2 * librarians) {
                // Until the last fault excuses nothing more.
                sleep(Duration::from_secs(6)).await;
                let end = Instant::now() + dice::pick(&[dice::millis(1000..=4000), dice::millis(4000..=10_000)]);
                let keep_writing = async |index| {
                    let writer = load.person(Role::Writer);
                    while Instant::now() < end + Duration::from_secs(2) {
                        load.write(&writer, load.name(index), true).await;
                        sleep(dice::millis(0..=400)).await;
                    }
                };
                let trouble = async {
                    let victims = || all.iter().enumerate().filter(|(at, _)| *at != spared).map(|(_, victim)| victim);
                    sleep(dice::millis(500..=900)).await;
                    victims().for_each(|victim| inject(library, victim, dice::pick(faults)));
                    tokio::time::sleep_until(end).await;
                    victims().for_each(|victim| restore(library, victim));
                };
                tokio::join!(biased; join_all((0..3).map(keep_writing)), trouble);
            }
        });
    }
}

#[test]
fn librarians_that_die_fail_no_write() {
    writes_succeed_despite(&[MachineFault::Kill]);
    writes_succeed_despite(&[MachineFault::PowerLoss]);
    writes_succeed_despite(&[MachineFault::Kill, MachineFault::PowerLoss]);
}

#[test]
fn librarians_that_fall_silent_fail_no_write() {
    for fault in [MachineFault::Pause, MachineFault::Cut, MachineFault::Deaf, MachineFault::Mute] {
        writes_succeed_despite(&[fault]);
    }
}

#[test]
fn librarians_that_are_cut_off_from_the_writers_fail_no_write() {
    writes_succeed_despite(&[MachineFault::CutFrom(&[Role::Writer])]);
}

#[test]
fn librarians_that_are_cut_off_from_the_servers_fail_no_write() {
    writes_succeed_despite(&[MachineFault::CutFrom(&[Role::Server])]);
}

#[test]
fn librarians_that_fail_in_different_ways_fail_no_write() {
    writes_succeed_despite(&[MachineFault::Pause, MachineFault::PowerLoss, MachineFault::CutFrom(&[Role::Server])]);
}

/// Seed 120 with long documents: the writer asked the last librarian once, and gave up with 3 s to spare.
#[test]
fn a_librarian_that_doubts_its_servers_for_a_moment_is_asked_again() {
    holds(Shape { librarians: 3, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer));
        load.write(&writer, load.name(0), true).await;
        let librarians = library.machines_of(&library.roster().librarians);
        inject(library, &librarians[0], MachineFault::CutFrom(&[Role::Server]));
        inject(library, &librarians[1], MachineFault::Pause);
        inject(library, &librarians[2], MachineFault::CutFrom(&[Role::Server]));
        sleep(Duration::from_secs(3)).await;
        let mend = async {
            sleep(Duration::from_millis(1550)).await;
            restore(library, &librarians[2]);
        };
        let (outcome, ()) = tokio::join!(biased; load.write(&writer, load.name(0), true), mend);
        assert!(matches!(outcome, Outcome::Acknowledged { .. }), "{outcome:?}");
    });
}

#[test]
fn an_idle_librarian_says_that_it_is_blocked_while_it_is_cut_off_from_the_servers() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, admin) = (&load.library, load.person(Role::Admin));
        let (librarian, servers) = (library.machine("librarian-0"), &library.servers());
        let soon_is = async |state: State| {
            sleep(Duration::from_secs(5)).await;
            assert_eq!(admin.client.members().librarians[0].call(GetStatus).await.unwrap().state, state);
        };
        inject(library, &librarian, MachineFault::CutFrom(&[Role::Server]));
        soon_is(State::Blocked).await;
        restore(library, &librarian);
        soon_is(State::Ready).await;
        let (spare, one_more) = (&servers[..library.shape.scheme.silent], &servers[library.shape.scheme.silent]);
        spare.iter().for_each(|server| inject(library, server, MachineFault::Kill));
        soon_is(State::Ready).await;
        inject(library, one_more, MachineFault::Kill);
        soon_is(State::Blocked).await;
        restore(library, one_more);
        soon_is(State::Ready).await;
    });
}

/// Bug 1843. The keys turn, and a document is stored, while a checkpoint is being made. A librarian that starts with the
/// earlier roster can then open that checkpoint, and not the manifest after it.
#[test]
fn a_librarian_goes_on_once_it_has_the_keys_of_the_first_manifest_after_its_checkpoint() {
    use lanternfold_protocol::Refusal;
    use lanternfold_protocol::catalog::Manifest;
    use lanternfold_protocol::messages::Request;

    crate::attacks::holds_once(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let (first, second) = (library.machine("librarian-0"), library.machine("librarian-1"));
        inject(library, &second, MachineFault::Kill);
        let (is_asked, may_go_on) = (tokio::sync::watch::Sender::new(None), tokio::sync::watch::Sender::new(false));
        for server in library.servers() {
            let (is_asked, may_go_on) = (is_asked.clone(), may_go_on.clone());
            server.misbehave(move |honest, request| {
                let (is_asked, mut may_go_on) = (is_asked.clone(), may_go_on.subscribe());
                async move {
                    // Or the new roster would get a commit of its own, with no names.
                    if let Request::Stage(stage) = &request
                        && Manifest::parse(stage.manifest.clone())?.writes.is_empty()
                        && !*may_go_on.borrow()
                    {
                        return Err(Refusal::Busy);
                    }
                    if let Request::Compact(compact) = &request {
                        is_asked.send_replace(Some(compact.snapshot.number));
                        _ = may_go_on.wait_for(|&may| may).await;
                    }
                    honest.handle(request).await
                }
            });
        }
        let checkpoint = loop {
            writer.put(load.name(0), dice::bytes(8)).await.unwrap();
            sleep(2 * SECOND).await;
            if let Some(snapshot) = *is_asked.borrow() {
                break snapshot;
            }
        };
        crate::tenant::revoke(library, crate::collections::person(library, Role::Reader).1).await;
        let stored = loop {
            match writer.put(load.name(1), "Granted.").await {
                Ok(receipt) => break receipt.snapshot,
                Err(_) => sleep(dice::millis(1..=100)).await,
            }
        };
        may_go_on.send_replace(true);
        sleep(5 * SECOND).await;
        assert_eq!((stored, library.truth.lock().newest().checkpoint.number), (checkpoint + 1, checkpoint));

        inject(library, &first, MachineFault::Kill);
        restore(library, &second);
        second.state.lock().cable.gets_no_rosters = true;
        sleep(5 * SECOND).await;
        second.state.lock().cable.gets_no_rosters = false;
        sleep(10 * SECOND).await;
        writer.put(load.name(2), "Dismissed.").await.expect("it has the keys by now");
    });
}
