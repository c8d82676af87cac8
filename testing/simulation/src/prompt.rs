//! A write that cannot be carried out is refused within 5 s, however many things are wrong at once.
//!
//! Each part has a time limit of its own. These stories line the limits up one after another, which seeds seldom do.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use lanternfold_client::Error;
use lanternfold_history::Outcome;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::REFUSAL_DUE;
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::library::Library;
use crate::outages::observe;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::{dice, report};

/// Writers begin at every tenth of a second for 8 s after `trouble`, and each must be turned away in time.
fn writes_are_refused_in_time(most_librarians: usize, trouble: impl Fn(&Library)) {
    for librarians in 1..=most_librarians {
        holds(Shape { librarians, ..Shape::small() }, async |load| {
            let writers: Vec<_> = (0..80).map(|_| load.person(Role::Writer)).collect();
            // Half of them are connected already.
            join_all(writers.iter().step_by(2).map(|writer| load.write(writer, load.name(0), true))).await;
            sleep(dice::millis(1100..=3000)).await;
            trouble(&load.library);
            observe(&load.library);
            let write = async |(at, writer)| {
                sleep(Duration::from_millis(100) * at).await;
                let started = Instant::now();
                let outcome = load.write(writer, load.name(1), true).await;
                let took = started.elapsed();
                if !matches!(outcome, Outcome::Refused { .. }) || took > REFUSAL_DUE {
                    report::violation(format!("writer {at} of {librarians} librarians: {outcome:?} after {took:?}"));
                }
            };
            join_all((0..).zip(&writers).map(write)).await;
        });
    }
}

fn lose_too_many_servers(library: &Library, fault: MachineFault) {
    library.servers()[..=library.shape.scheme.silent].iter().for_each(|server| inject(library, server, fault));
}

#[test]
fn while_the_register_answers_nobody() {
    writes_are_refused_in_time(3, |library| library.register.lock().delay = Duration::from_secs(60));
}

#[test]
fn while_too_many_servers_are_out_and_the_register_is_slow() {
    for delay in [500, 1000, 1500, 2000, 2500, 2950, 60_000] {
        for fault in [MachineFault::Kill, MachineFault::Pause] {
            writes_are_refused_in_time(3, |library| {
                library.register.lock().delay = Duration::from_millis(delay);
                lose_too_many_servers(library, fault);
            });
        }
    }
}

#[test]
fn while_too_many_servers_are_out_and_all_librarians_but_the_last_are_silent() {
    for delay in [0, 1500, 2950] {
        writes_are_refused_in_time(4, |library| {
            library.register.lock().delay = Duration::from_millis(delay);
            lose_too_many_servers(library, MachineFault::Pause);
            let librarians = library.machines_of(&library.roster().librarians);
            librarians.iter().rev().skip(1).for_each(|librarian| inject(library, librarian, MachineFault::Pause));
        });
    }
}

/// It says that it hears from the servers, since it has yet to find them silent. The writer turns to it too late.
#[test]
fn a_librarian_that_has_just_woken_does_not_put_off_the_refusal_of_a_write() {
    for wakes_after in (3300..4000).step_by(100).map(Duration::from_millis) {
        holds_once(Shape::small(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let librarian = library.machine("librarian-0");
            sleep(Duration::from_millis(1500)).await;
            inject(library, &librarian, MachineFault::Pause);
            library.servers().iter().for_each(|server| inject(library, server, MachineFault::Pause));
            let write = async {
                let began = Instant::now();
                assert!(writer.delete(load.name(0)).await.is_err());
                began.elapsed()
            };
            let wake = async {
                sleep(wakes_after).await;
                restore(library, &librarian);
            };
            let (took, ()) = tokio::join!(biased; write, wake);
            assert!(took <= Duration::from_secs(5), "the write was refused after {took:?}");
        });
    }
}

/// The proof of its receipt waits for another writer's round of attestations, and then for its own. Only then does the
/// writer try the next librarian.
#[test]
fn an_outage_just_after_a_receipt_does_not_put_off_the_doubt() {
    // While the write settles the other librarian publishes it too, and so has no work under way to show it the outage.
    holds(Shape::small().followed(), async |load| {
        let (library, writer, outage) = (&load.library, load.person(Role::Writer).client, Arc::new(OnceLock::new()));
        sleep(Duration::from_secs(2)).await;
        for librarian in library.machines_of(&library.roster().librarians) {
            let (library, outage) = (library.clone(), outage.clone());
            librarian.misbehave(move |honest, request| {
                if !matches!(request, Request::GetProof(_)) || outage.set(Instant::now()).is_err() {
                    return honest.handle(request);
                }
                library.servers().iter().for_each(|server| inject(&library, server, MachineFault::Pause));
                let another_writers = honest.clone().handle(request.clone());
                join(another_writers, honest.handle(request)).map(|(_, own)| own).boxed()
            });
        }
        let outcome = writer.delete(load.name(0)).await;
        assert!(matches!(outcome, Err(Error::UnknownOutcome(_))), "{outcome:?}");
        let took = outage.get().expect("the outage began").elapsed();
        assert!(took <= REFUSAL_DUE, "the write was left in doubt after {took:?}");
    });
}
