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

#[test]
fn a_generated_document_may_be_called_long_only_if_it_is_and_until_it_is_replaced() {
    let with = |how, read| {
        let operations = [put(20..30, "short", acknowledged(2)), read];
        let (mut file, long) = (Vec::new(), [("doc".into(), how)].into());
        History { long, ..history(operations) }.write(&mut file).unwrap();
        broken(&[History::read(&file[..]).unwrap()])
    };
    let too_long = |time, snapshot| Operation { action: Action::GetLong, ..told_long(time, snapshot) };
    assert_eq!(with(Long::Fits, told_long(1..5, 1)), []);
    assert_eq!(with(Long::Fits, get_long(1..5, 1, "original")), []);
    assert_eq!(with(Long::Fits, told_long(31..35, 2)), [ExactBytes]);
    assert_eq!(with(Long::Fits, too_long(1..5, 1)), [ExactBytes]);
    assert_eq!(with(Long::TooLong, too_long(1..5, 1)), []);
    assert_eq!(with(Long::TooLong, too_long(31..35, 2)), [ExactBytes]);
}

#[test]
fn a_library_whose_beginning_is_unknown_may_hold_anything_until_it_is_read_or_written() {
    let with = |complete, operations: &[Operation]| {
        let mut history = History { generated: Default::default(), ..history(operations.to_vec()) };
        history.header.generated_snapshot = 0;
        broken_given(&[history], Given { complete, ..Given::default() })
    };
    for complete in [false, true] {
        assert_eq!(with(complete, &[get(1..5, 1, "exported"), put(6..9, "new", acknowledged(2))]), []);
        assert_eq!(with(complete, &[told_long(1..5, 1), get_long(6..9, 1, "exported")]), []);
        assert_eq!(with(complete, &[get(1..5, 1, "exported"), get(6..9, 1, "other")]), [ExactBytes]);
        assert!(with(complete, &[put(1..5, "new", acknowledged(2)), get(6..9, 2, "exported")]).contains(&ExactBytes));
    }
}

#[test]
fn only_an_unknown_beginning_excuses_a_document_that_is_too_long_and_the_earliest_history_tells() {
    let with = |complete, beginnings: [u64; 2], read: Operation| {
        let mut histories = [history([read]), history([])];
        for ((history, beginning), first) in histories.iter_mut().zip(beginnings).zip([2, 3]) {
            history.generated.clear();
            (history.header.generated_snapshot, history.header.first_snapshot) = (beginning, first);
        }
        broken_given(&histories, Given { complete, ..Given::default() })
    };
    let too_long = || Operation { action: Action::GetLong, ..told_long(1..5, 9) };
    for complete in [false, true] {
        assert_eq!(with(complete, [0, 1], too_long()), []);
        assert_eq!(with(complete, [1, 0], too_long()), [ExactBytes]);
    }
    assert_eq!(with(true, [1, 0], get(1..5, 2, "nobody's")), [ExactBytes]);
}

#[test]
fn a_search_must_bring_the_blocks_of_the_index_and_counts_as_a_read() {
    let with = |outcome| broken_by([put(0..10, "new", acknowledged(2)), operation(11..15, Action::Search, outcome)]);
    assert_eq!(with(Outcome::Searched { wrong_blocks: 0 }), []);
    assert_eq!(with(Outcome::Searched { wrong_blocks: 1 }), [ExactBytes]);
    assert_eq!(with(refused(Refusal::Unavailable)), [Completion]);
}
