use lanternfold_history::Promise::*;

use super::*;

fn broken_by(operations: impl IntoIterator<Item = Operation>) -> Vec<Promise> {
    broken(&[history(operations)])
}

/// Of a library that the generator did not start.
fn visit(first_snapshot: u64, operations: impl IntoIterator<Item = Operation>) -> History {
    let mut history = history(operations);
    (history.header.own_library, history.header.first_snapshot) = (false, first_snapshot);
    history
}

#[test]
fn reads_that_follow_the_writes_pass() {
    let delete = operation(30..40, Action::Delete, acknowledged(3));
    let reads = [get(0..5, 1, "original"), get(11..25, 1, "original"), get(12..15, 2, "new"), miss(41..45, 3)];
    assert_eq!(broken_by(reads.into_iter().chain([put(10..20, "new", acknowledged(2)), delete])), []);
}

#[test]
fn bytes_that_nobody_wrote_are_caught() {
    assert_eq!(broken_by([get(0..5, 1, "garbage")]), [ExactBytes]);
    assert_eq!(broken_by([miss(0..5, 1)]), [ExactBytes]);
}

#[test]
fn an_answer_from_the_wrong_snapshot_is_caught_even_while_the_write_is_in_flight() {
    let write = || put(0..20, "new", acknowledged(2));
    assert_eq!(broken_by([write(), get(5..10, 2, "original")]), [ExactBytes]);
    assert_eq!(broken_by([write(), get(5..10, 1, "new")]), [ExactBytes]);
}

#[test]
fn either_write_of_one_commit_may_win_but_not_both() {
    let writes = || [put(0..20, "a", acknowledged(2)), put(1..20, "b", acknowledged(2))];
    for winner in ["a", "b"] {
        assert_eq!(broken_by(writes().into_iter().chain([get(5..10, 2, winner)])), []);
    }
    assert_eq!(broken_by(writes().into_iter().chain([get(5..10, 2, "a"), get(6..11, 2, "b")])), [ExactBytes]);
}

#[test]
fn a_stale_pin_is_caught_whichever_name_it_reads() {
    let write = put(0..10, "new", acknowledged(2));
    assert_eq!(broken_by([write.clone(), get(11..15, 1, "original")]), [Visibility, Linearizable]);
    assert_eq!(broken_by([write, Operation { name: "other".into(), ..miss(11..15, 1) }]), [Visibility]);
}

#[test]
fn a_client_may_not_go_back_unless_its_reads_overlap() {
    let by_one = |time, snapshot| Operation { client: 7, ..get(time, snapshot, "original") };
    assert_eq!(broken_by([by_one(0..5, 3), by_one(6..9, 2)]), [NeverOlder]);
    assert_eq!(broken_by([by_one(0..7, 3), by_one(6..9, 2)]), []);
}

#[test]
fn a_refused_write_may_never_show() {
    let write = put(0..10, "new", refused(Refusal::Unavailable));
    assert_eq!(broken_by([write, get(20..25, 2, "new")]), [RefusedWritesVanish, Linearizable]);
    let delete = operation(0..10, Action::Delete, refused(Refusal::Overload));
    assert_eq!(broken_by([delete, miss(20..25, 2)]), [RefusedWritesVanish, Linearizable]);
}

#[test]
fn a_write_in_doubt_may_apply_late_or_never_but_not_before_it_was_sent() {
    let write = || put(10..20, "new", unknown());
    assert_eq!(broken_by([write(), get(30..35, 1, "original")]), []);
    assert_eq!(broken_by([write(), get(30..35, 1, "original"), get(40..45, 2, "new")]), []);
    assert_eq!(broken_by([write(), get(0..5, 2, "new")]), [ExactBytes, Linearizable]);
}

#[test]
fn a_write_that_applies_twice_is_caught() {
    for outcome in [unknown(), acknowledged(2)] {
        let writes = [put(0..10, "a", outcome), put(20..30, "b", acknowledged(3))];
        let reads = [get(11..15, 2, "a"), get(31..35, 3, "b"), get(41..45, 4, "a")];
        assert_eq!(broken_by(writes.into_iter().chain(reads)), [AtMostOnce, Linearizable]);
    }
}

#[test]
fn a_receipt_must_say_truly_whether_the_name_existed() {
    let deletes =
        || [operation(0..10, Action::Delete, acknowledged(2)), operation(30..40, Action::Delete, acknowledged(4))];
    assert_eq!(broken_by(deletes()), [Linearizable]);
    assert_eq!(broken_by(deletes().into_iter().chain([put(15..20, "never read", unknown())])), []);
}

#[test]
fn a_write_seen_and_then_unseen_is_wrong() {
    let history = history([put(0..50, "new", acknowledged(2)), get(5..10, 2, "new"), get(15..20, 1, "original")]);
    assert_eq!(broken(&[history]), [Linearizable]);
}

#[test]
fn where_writes_settle_a_write_may_be_seen_and_then_unseen_until_it_is_acknowledged() {
    let settling = |operations| {
        let mut history = history(operations);
        history.header.layout.settles = true;
        broken(&[history])
    };
    assert_eq!(settling([put(0..50, "new", acknowledged(2)), get(5..10, 2, "new"), get(15..20, 1, "original")]), []);
    assert_eq!(
        settling([put(0..12, "new", acknowledged(2)), get(5..10, 2, "new"), get(15..20, 1, "original")]),
        [Visibility, Linearizable]
    );
}

/// The snapshots agree with each other here, so only the times show that the read is stale.
#[test]
fn where_writes_settle_one_that_is_pending_excuses_no_read_for_missing_another() {
    for pending in [put(0..5, "in doubt", unknown()), put(0..50, "slow", acknowledged(4))] {
        let writes = [pending, put(10..12, "a", acknowledged(3)), put(20..22, "b", acknowledged(3))];
        let mut history = history(writes.into_iter().chain([get(30..35, 3, "a")]));
        history.header.layout.settles = true;
        assert_eq!(broken(&[history]), [Linearizable]);
    }
}

#[test]
fn a_thousand_overlapping_reads_do_not_swamp_the_search() {
    let reads = (0..1000).map(|i| if i % 2 == 0 { get(i..5000, 1, "original") } else { get(i..4000, 2, "new") });
    let verdict = check(
        &[history(reads.chain([put(0..3000, "new", acknowledged(2)), get(6000..6001, 1, "original")]))],
        Given::default(),
    );
    assert!(verdict.violations.iter().any(|violation| violation.promise == Linearizable));
}

#[test]
fn other_machines_get_the_benefit_of_the_clock_error_and_no_more() {
    let writer = || visit(1, [put(0..10, "new", acknowledged(2))]);
    assert_eq!(broken(&[writer(), visit(1, [get(55..70, 1, "original")])]), []);
    assert_eq!(broken(&[writer(), visit(1, [get(65..70, 1, "original")])]), [Visibility, Linearizable]);
}

#[test]
fn what_earlier_runs_left_is_counted_as_unexplained_but_may_not_change() {
    let verdict = check(&[visit(5, [get(0..5, 5, "left over")])], Given::default());
    assert_eq!((verdict.violations.len(), verdict.unexplained_reads), (0, 1));
    let elsewhere = Operation { name: "other".into(), ..put(6..9, "x", acknowledged(6)) };
    assert_eq!(broken(&[visit(5, [get(0..5, 5, "left over"), elsewhere, get(10..15, 6, "garbage")])]), [ExactBytes]);
}

#[test]
fn the_earlier_history_makes_the_check_exact_again() {
    let earlier = || visit(1, [put(0..10, "left over", acknowledged(2))]);
    assert_eq!(broken(&[earlier(), visit(2, [get(900..905, 2, "left over")])]), []);
    assert_eq!(broken(&[earlier(), visit(2, [get(900..905, 2, "garbage")])]), [ExactBytes, Linearizable]);
}

#[test]
fn other_writers_excuse_new_bytes_but_not_the_return_of_old_ones() {
    let write = || put(0..10, "ours", acknowledged(2));
    assert_eq!(broken(&[visit(1, [write(), get(20..25, 3, "theirs")])]), []);
    assert_eq!(broken(&[visit(1, [write(), get(20..25, 3, "original")])]), [ExactBytes]);
    assert_eq!(broken_by([write(), get(20..25, 3, "theirs")]), [ExactBytes, Linearizable]);
}
