use lanternfold_history::FaultKind::*;

use super::*;

const FINE: [Promise; 0] = [];

fn fault(at: i64, kind: FaultKind, servers: Range<usize>) -> Fault {
    Fault { kind, nodes: servers.map(Node::Server).collect(), began: at * 1000, done: at * 1000 + 1000 }
}

fn failed_get(time: Range<i64>, why: Refusal) -> Operation {
    operation(time, Action::Get, refused(why))
}

fn under(faults: &[Fault], operation: Operation) -> Vec<Promise> {
    broken(&[History { faults: faults.to_vec(), ..history([operation]) }])
}

#[test]
fn six_down_excuse_no_refusal_and_seven_do() {
    let faults = [fault(0, Kill, 0..2), fault(0, Pause, 1..4), fault(0, Cut, 4..6), fault(1000, Kill, 6..7)];
    for why in [Refusal::Unavailable, Refusal::Deadline] {
        assert_eq!(under(&faults, failed_get(100..200, why)), [Promise::Completion]);
        assert_eq!(under(&faults, failed_get(900..1100, why)), FINE);
    }
}

#[test]
fn six_that_keep_changing_excuse_no_refusal() {
    let moving = [fault(1000, Pause, 0..6), fault(3000, Resume, 0..6), fault(3200, Pause, 6..12)];
    assert_eq!(under(&moving, failed_get(4000..4100, Refusal::Unavailable)), [Promise::Completion]);
    let overlapping = [fault(1000, Pause, 0..6), fault(2800, Pause, 6..12), fault(3000, Resume, 0..6)];
    assert_eq!(under(&overlapping, failed_get(4000..4100, Refusal::Unavailable)), FINE);
}

#[test]
fn a_read_that_is_refused_over_three_seconds_after_an_outage_is_caught() {
    let faults = [fault(0, Pause, 0..7), fault(10_000, Resume, 0..1)];
    assert_eq!(under(&faults, failed_get(12_900..13_000, Refusal::Unavailable)), FINE);
    assert_eq!(under(&faults, failed_get(13_100..13_200, Refusal::Unavailable)), [Promise::Completion]);
}

#[test]
fn an_outage_excuses_a_refusal_and_no_other_error() {
    let failed = || Outcome::Failed { message: "verification failed".into() };
    for down in [0, 7] {
        let faults = [fault(0, Kill, 0..down)];
        assert_eq!(under(&faults, operation(100..200, Action::Get, failed())), [Promise::Completion]);
        assert_eq!(under(&faults, put(100..200, "new", failed())), [Promise::Completion]);
    }
}

fn within_capacity(history: History) -> Vec<Promise> {
    broken_given(&[history], Given { within_capacity: true, ..Given::default() })
}

#[test]
fn within_capacity_only_an_outage_excuses_a_refusal() {
    for why in [Refusal::Overload, Refusal::Throttled, Refusal::Deadline, Refusal::Unavailable] {
        for operation in [failed_get(100..200, why), put(100..200, "new", refused(why))] {
            let with_down = |count| History { faults: vec![fault(0, Kill, 0..count)], ..history([operation.clone()]) };
            assert_eq!(within_capacity(with_down(0)), [Promise::Completion], "{operation:?}");
            assert_eq!(within_capacity(with_down(6)), [Promise::Completion], "{operation:?}");
            assert_eq!(within_capacity(with_down(7)), FINE, "{operation:?}");
        }
    }
}

#[test]
fn within_capacity_a_write_must_succeed_while_any_librarian_is_up() {
    for outcome in [refused(Refusal::Unavailable), unknown()] {
        let without = |librarians: Range<usize>| {
            let faults = vec![Fault { nodes: librarians.map(Node::Librarian).collect(), ..fault(0, Kill, 0..0) }];
            within_capacity(History { faults, ..history([put(100..200, "new", outcome.clone())]) })
        };
        assert_eq!(without(1..2), [Promise::Completion]);
        assert_eq!(without(0..2), FINE);
    }
}

#[test]
fn one_librarian_of_three_that_is_down_excuses_no_write_and_two_do() {
    let without = |librarians: Range<usize>| {
        let mut history = history([put(100..200, "new", refused(Refusal::Unavailable))]);
        history.header.layout.librarians = 3;
        history.faults = vec![Fault { nodes: librarians.map(Node::Librarian).collect(), ..fault(0, Kill, 0..0) }];
        within_capacity(history)
    };
    assert_eq!(without(0..1), [Promise::Completion]);
    assert_eq!(without(0..2), FINE);
}

#[test]
fn within_capacity_overload_is_caught_in_someone_elses_library_too() {
    let mut history = history([failed_get(5..9, Refusal::Overload)]);
    history.header.own_library = false;
    assert_eq!(within_capacity(history), [Promise::Completion]);
}

#[test]
fn one_throttled_credential_does_not_make_a_missed_deadline_overload() {
    let refusals = [failed_get(100..4000, Refusal::Deadline), failed_get(200..201, Refusal::Throttled)];
    assert_eq!(broken(&[History { faults: vec![fault(0, Pause, 0..6)], ..history(refusals) }]), [Promise::Completion]);
}

#[test]
fn refusals_are_counted_by_cause_and_those_put_down_to_load_are_noted() {
    let refusals = [Refusal::Overload, Refusal::Overload, Refusal::Throttled, Refusal::Unavailable];
    let histories = [history(refusals.map(|why| failed_get(5..9, why)))];
    let summary = Summary::new(&histories, &check(&histories, Given::default()));
    assert_eq!(summary.refused_by, [("overload", 2), ("throttled", 1), ("outage", 1), ("deadline", 0)].into());
    assert!(summary.notes.iter().any(|note| note.starts_with("3 refusals were put down")), "{:?}", summary.notes);
}

#[test]
fn overload_is_no_violation_unless_the_load_is_said_to_be_within_capacity() {
    let faults = vec![fault(0, Pause, 0..6)];
    let shedding = [failed_get(100..4000, Refusal::Deadline), failed_get(200..201, Refusal::Overload)];
    assert_eq!(broken(&[History { faults, ..history(shedding) }]), FINE);
    assert_eq!(under(&[], failed_get(100..4000, Refusal::Deadline)), FINE);
}

#[test]
fn a_slow_refusal_or_none_at_all_is_caught() {
    let faults = [fault(0, Pause, 0..7)];
    assert_eq!(under(&faults, failed_get(100..5000, Refusal::Deadline)), FINE);
    assert_eq!(under(&faults, failed_get(100..5200, Refusal::Deadline)), [Promise::PromptRefusal]);
    assert_eq!(under(&faults, put(100..5200, "new", unknown())), [Promise::PromptRefusal]);
    assert_eq!(under(&[], operation(0..30_000, Action::Get, Outcome::Stalled)), [Promise::PromptRefusal]);
}

#[test]
fn a_lost_librarian_excuses_only_a_write_in_doubt_and_not_for_ever() {
    let faults = [fault(0, Kill, 0..7), Fault { nodes: vec![Node::Librarian(0)], ..fault(0, Pause, 0..0) }];
    assert_eq!(under(&faults, put(100..5200, "new", refused(Refusal::Unavailable))), [Promise::PromptRefusal]);
    assert_eq!(under(&faults, put(100..17_000, "new", unknown())), FINE);
    assert_eq!(under(&faults, put(100..17_200, "new", unknown())), [Promise::PromptRefusal]);
}

#[test]
fn a_restore_that_finds_its_version_gone_has_the_time_of_any_answered_write() {
    let faults = [fault(200, Kill, 0..7), Fault { nodes: vec![Node::Librarian(0)], ..fault(200, Pause, 0..0) }];
    let is_late = |faults: &[Fault], end, outcome| {
        let restore = Action::Restore { value: digest("original"), seen_at: 1, kept_until: 0 };
        under(faults, operation(100..end, restore, outcome)).contains(&Promise::PromptRefusal)
    };
    assert!(!is_late(&faults, 17_000, Outcome::NotKept));
    assert!(is_late(&faults, 17_400, Outcome::NotKept));
    assert!(is_late(&faults[..1], 5400, Outcome::NotKept));
    assert!(is_late(&faults, 5400, refused(Refusal::Unavailable)));
}

#[test]
fn a_read_that_completes_over_two_seconds_after_a_seventh_went_is_caught() {
    let faults = [fault(0, Pause, 0..7)];
    assert_eq!(under(&faults, get(1900..2500, 1, "original")), FINE);
    assert_eq!(under(&faults, get(2100..2500, 1, "original")), [Promise::PromptRefusal]);
}

#[test]
fn an_acknowledgment_with_seven_down_is_caught() {
    let faults = [fault(50, Kill, 0..7)];
    assert_eq!(under(&faults, put(100..200, "new", acknowledged(2))), [Promise::Quorum]);
    assert_eq!(under(&faults, put(40..200, "new", acknowledged(2))), FINE);
}

#[test]
fn service_must_resume_once_a_started_server_is_ready_or_has_had_time_to_be() {
    let faults = [fault(0, Wipe, 0..7), fault(1000, Start, 0..1), fault(20_000, Ready, 0..1)];
    assert_eq!(under(&faults, failed_get(19_000..19_001, Refusal::Unavailable)), FINE);
    assert_eq!(under(&faults, failed_get(26_000..26_001, Refusal::Unavailable)), [Promise::Completion]);
    assert_eq!(under(&faults[..2], failed_get(26_000..26_001, Refusal::Unavailable)), FINE);
    assert_eq!(under(&faults[..2], failed_get(130_000..130_001, Refusal::Unavailable)), [Promise::Completion]);
}

#[test]
fn a_lost_relay_or_librarian_excuses_no_retrieval() {
    let faults = [Fault { nodes: vec![Node::Relay(0), Node::Librarian(0)], ..fault(0, Kill, 0..0) }];
    assert_eq!(under(&faults, failed_get(5..9, Refusal::Unavailable)), [Promise::Completion]);
}

#[test]
fn refusals_by_someone_elses_library_are_judged_only_if_its_faults_are_declared() {
    let mut history = history([failed_get(5..9, Refusal::Unavailable)]);
    history.header.own_library = false;
    assert_eq!(broken(&[history.clone()]), FINE);
    assert_eq!(broken(&[History { faults: vec![fault(0, Kill, 0..6)], ..history }]), [Promise::Completion]);
}
