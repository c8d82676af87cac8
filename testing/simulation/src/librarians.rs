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
