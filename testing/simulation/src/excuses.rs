//! What [outages](crate::outages) excuses and what it does not, shown with failures that are made up.

use std::time::Duration;

use lanternfold_history::{Action, Outcome, Refusal};
use lanternfold_protocol::trust::Role;
use tokio::time::sleep;

use crate::faults::{MachineFault, inject};
use crate::outages::note_write;
use crate::run::run;
use crate::shape::Shape;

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
