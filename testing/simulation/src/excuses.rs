//! What [outages](crate::outages) excuses and what it does not, shown with failures that are made up.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_history::{Action, Outcome, Refusal};
use lanternfold_protocol::trust::Role;
use tokio::time::sleep;

use crate::faults::{MachineFault, inject, restore};
use crate::library::Library;
use crate::outages::note_write;
use crate::run::run;
use crate::shape::Shape;
use crate::tenant::replace_server;

/// The kinds of violation found when a write is sent to the first of two librarians, `victims` are killed, and the
/// write ends `seconds` later without an acknowledgment.
fn violations(victims: &[&str], seconds: u64, outcome: Outcome) -> Vec<String> {
    let report = run(0, Shape::small, async |load| {
        let (library, writer, name) = (&load.library, load.person(Role::Writer), load.name(0));
        sleep(Duration::from_secs(10)).await;
        let called = crate::report::now();
        note_write(library, name.as_str(), &library.machine("librarian-0"));
        victims.iter().for_each(|victim| inject(library, &library.machine(victim), MachineFault::Kill));
        sleep(Duration::from_secs(seconds)).await;
        load.record(&writer, name, Action::Delete, called, outcome);
    });
    report.violations.iter().map(|violation| violation.split(':').next().unwrap().into()).collect()
}

/// The same for a read that is refused, or else finds nothing, so many `seconds` after the `story` has begun.
fn violations_of_a_read(seconds: u64, is_refused: bool, story: impl AsyncFnOnce(&Arc<Library>)) -> Vec<String> {
    let report = run(0, Shape::small, async |load| {
        sleep(Duration::from_secs(10)).await;
        let (reader, called) = (load.person(Role::Reader), crate::report::now());
        tokio::join!(biased; story(&load.library), sleep(Duration::from_secs(seconds)));
        let outcome = match is_refused {
            true => Outcome::Refused { why: Refusal::Unavailable, message: String::new() },
            false => Outcome::Read { snapshot: 1, value: None },
        };
        load.record(&reader, "absent".parse().unwrap(), Action::Get, called, outcome);
    });
    let own = report.violations.iter().filter(|it| it.contains("took too long") || it.contains("no outage to excuse"));
    own.map(|violation| violation.split(':').next().unwrap().into()).collect()
}

#[test]
fn no_librarian_that_is_out_and_no_server_within_the_limit_excuses_a_slow_read() {
    for victim in ["librarian-0", "server-0"] {
        let kill = async |library: &Arc<Library>| inject(library, &library.machine(victim), MachineFault::Kill);
        assert_eq!(violations_of_a_read(5, false, kill), [""; 0]);
        assert_eq!(violations_of_a_read(6, false, kill), ["PromptRefusal"]);
    }
}

#[test]
fn an_outage_excuses_no_refusal_that_comes_over_three_seconds_after_it() {
    let outage = async |library: &Arc<Library>| {
        library.servers()[..3].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        sleep(Duration::from_millis(500)).await;
        library.servers()[..3].iter().for_each(|server| restore(library, server));
    };
    assert_eq!(violations_of_a_read(3, true, outage), [""; 0]);
    assert_eq!(violations_of_a_read(4, true, outage), ["Completion"]);
}

#[test]
fn servers_that_start_and_never_get_ready_excuse_refusals_only_for_a_while() {
    let restart = async |library: &Arc<Library>| {
        for server in &library.servers()[..3] {
            inject(library, server, MachineFault::Kill);
            server.drive.slow_down_reads(1 << 31);
            restore(library, server);
        }
    };
    assert_eq!(violations_of_a_read(4, true, restart), [""; 0]);
    assert_eq!(violations_of_a_read(7, true, restart), ["Completion"]);
}

#[test]
fn a_standby_librarian_that_is_out_excuses_no_failed_write() {
    let refused = || Outcome::Refused { why: Refusal::Unavailable, message: String::new() };
    assert_eq!(violations(&["librarian-1"], 1, refused()), ["Completion"]);
    assert_eq!(violations(&["librarian-0"], 1, refused()), ["Completion"]);
    assert_eq!(violations(&["librarian-0", "librarian-1"], 1, refused()), [""; 0]);
}

#[test]
fn only_the_loss_of_its_own_librarian_lets_a_write_wait_longer_in_an_outage() {
    let without = |librarian| {
        let victims = ["server-0", "server-1", "server-2", librarian];
        violations(&victims, 6, Outcome::Unknown { message: String::new() })
    };
    assert_eq!(without("librarian-1"), ["PromptRefusal"]);
    assert_eq!(without("librarian-0"), [""; 0]);
}

#[test]
fn the_servers_of_an_outgoing_roster_excuse_a_failed_write_only_until_every_librarian_has_the_new_one() {
    for (are_all_told, expected) in [(true, &["Completion"][..]), (false, &[])] {
        let report = run(0, Shape::small, async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer));
            let (outgoing, librarian) = (library.roster(), library.machine("librarian-1"));
            let stored = librarian.state.lock().roster.clone();
            for share in 0..=library.shape.scheme.silent {
                replace_server(library, share, &format!("successor-{share}")).await;
                sleep(Duration::from_secs(5)).await;
                inject(library, &library.machine(&outgoing.servers[share].address), MachineFault::Kill);
            }
            library.outages.lock().outgoing_roster = Some(outgoing);
            if !are_all_told {
                librarian.state.lock().roster = stored;
            }
            sleep(Duration::from_secs(10)).await;
            let refusal = Outcome::Refused { why: Refusal::Unavailable, message: String::new() };
            load.record(&writer, load.name(0), Action::Delete, crate::report::now(), refusal);
        });
        let found = report.violations.iter().filter(|it| it.contains("no outage to excuse it"));
        assert_eq!(Vec::from_iter(found.map(|it| it.split(':').next().unwrap())), expected);
    }
}
