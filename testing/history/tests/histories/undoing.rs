use super::*;

/// Brings back "original", as it was read at snapshot 1, and is promised that until 100 ms.
fn restore(time: Range<i64>, outcome: Outcome) -> Operation {
    operation(time, Action::Restore { value: digest("original"), seen_at: 1, kept_until: 100_000 }, outcome)
}

fn purge(time: Range<i64>, outcome: Outcome) -> Operation {
    operation(time, Action::Purge, outcome)
}

#[test]
fn a_restore_must_bring_back_the_bytes_that_were_there() {
    let story =
        |text| [history([put(0..1, "new", acknowledged(2)), restore(2..3, acknowledged(3)), get(4..5, 3, text)])];
    assert_eq!(broken(&story("original")), []);
    assert!(broken(&story("new")).contains(&Promise::ExactBytes));
}

#[test]
fn a_version_may_be_gone_only_after_its_time_or_a_purge() {
    let replace = put(0..1, "new", acknowledged(2));
    let story = |rest: &[Operation]| broken(&[history([std::slice::from_ref(&replace), rest].concat())]);
    assert_eq!(story(&[restore(4..5, Outcome::NotKept)]), [Promise::Restorable]);
    assert_eq!(story(&[restore(99..101, Outcome::NotKept)]), []);
    assert_eq!(story(&[purge(2..3, acknowledged(3)), restore(4..5, Outcome::NotKept)]), []);
    assert_eq!(story(&[purge(2..3, unknown()), restore(4..5, Outcome::NotKept)]), []);
    assert_eq!(
        story(&[purge(2..3, refused(Refusal::Overload)), restore(4..5, Outcome::NotKept)]),
        [Promise::Restorable]
    );
    assert_eq!(story(&[restore(4..5, Outcome::NotKept), purge(6..7, acknowledged(3))]), [Promise::Restorable]);
}

#[test]
fn what_was_purged_never_comes_back() {
    let restored = Outcome::Acknowledged { snapshot: 3, existed: false };
    assert_eq!(broken(&[history([purge(0..1, acknowledged(2)), restore(2..3, restored.clone())])]), [Promise::Purged]);
    assert_eq!(broken(&[history([operation(0..1, Action::Delete, acknowledged(2)), restore(2..3, restored)])]), []);
}

#[test]
fn the_log_has_each_write_once_under_its_writer() {
    let history = history([
        put(0..1, "a", acknowledged(2)),
        put(2..3, "b", unknown()),
        put(4..5, "c", refused(Refusal::Overload)),
    ]);
    let flaws = |lines: &[(u32, u64)]| {
        let line = |&(client, snapshot)| LogLine { client, name: "doc".into(), deed: Deed::Put, snapshot };
        check_log(&history, &lines.iter().map(line).collect::<Vec<_>>()).len()
    };
    assert_eq!([flaws(&[(0, 2)]), flaws(&[(0, 2), (2, 3)])], [0, 0]);
    for forged in [&[][..], &[(4, 2)], &[(0, 3)], &[(0, 2), (0, 2)], &[(0, 2), (4, 3)], &[(0, 2), (2, 3), (2, 4)]] {
        assert!(flaws(forged) > 0, "{forged:?}");
    }
}
