//! Long documents: whole or absent, and called long by a plain retrieval only where they are.

use lanternfold_history::Promise::*;

use super::*;

fn broken_by(operations: impl IntoIterator<Item = Operation>) -> Vec<Promise> {
    broken(&[history(operations)])
}

fn put_long(time: Range<i64>, text: &str, outcome: Outcome) -> Operation {
    operation(time, Action::PutLong(digest(text)), outcome)
}

fn get_long(time: Range<i64>, snapshot: u64, text: &str) -> Operation {
    Operation { action: Action::GetLong, ..get(time, snapshot, text) }
}

fn told_long(time: Range<i64>, snapshot: u64) -> Operation {
    operation(time, Action::Get, Outcome::Long { snapshot })
}

#[test]
fn parts_of_two_versions_joined_together_are_caught() {
    let writes = || [put_long(0..10, "aaaa", acknowledged(2)), put_long(20..30, "bbbb", acknowledged(3))];
    assert_eq!(broken_by(writes().into_iter().chain([get_long(21..25, 2, "aaaa"), get_long(22..26, 3, "bbbb")])), []);
    assert!(broken_by(writes().into_iter().chain([get_long(21..25, 3, "aabb")])).contains(&ExactBytes));
    assert!(broken_by(writes().into_iter().chain([get_long(21..25, 3, "bb")])).contains(&ExactBytes));
}

#[test]
fn a_document_may_be_called_long_only_at_a_snapshot_where_it_is() {
    let writes = || [put_long(0..10, "long", acknowledged(2)), put(20..30, "short", acknowledged(3))];
    let with = |read| broken_by(writes().into_iter().chain([read]));
    assert_eq!(with(told_long(11..15, 2)), []);
    assert_eq!(with(told_long(1..5, 1)), [ExactBytes]);
    assert_eq!(with(told_long(31..35, 3)), [ExactBytes]);
    assert_eq!(with(told_long(31..35, 2)), [Visibility]);
}

#[test]
fn a_long_retrieval_never_finds_a_document_too_long() {
    let read = Operation { action: Action::GetLong, ..told_long(11..15, 2) };
    assert_eq!(broken_by([put_long(0..10, "long", acknowledged(2)), read]), [ExactBytes]);
}

#[test]
fn a_long_write_in_doubt_that_has_shown_its_first_part_must_be_there_whole() {
    let shown = || [put_long(0..10, "long", unknown()), told_long(11..15, 2)];
    assert_eq!(broken_by(shown().into_iter().chain([get_long(16..20, 2, "long")])), []);
    assert_eq!(broken_by(shown().into_iter().chain([get_long(16..20, 3, "original")])), [ExactBytes]);
}

#[test]
fn no_part_of_a_refused_long_write_may_show() {
    assert_eq!(broken_by([put_long(0..10, "long", refused(Refusal::Overload)), told_long(11..15, 2)])[0], ExactBytes);
}
