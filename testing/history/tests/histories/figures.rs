use super::*;

fn summary(operations: impl IntoIterator<Item = Operation>) -> Summary {
    Summary::new(&[history(operations)], &Verdict::default())
}

/// Ten a second, each taking 10 ms.
fn steady(count: i64) -> impl Iterator<Item = Operation> {
    (0..count).map(|i| get(i * 100..i * 100 + 10, 1, "original"))
}

#[test]
fn waits_count_from_when_an_operation_was_due() {
    assert_eq!(summary([Operation { at: 0, ..get(90..100, 1, "original") }]).p50_ms, Some(100.0));
}

#[test]
fn a_percentile_that_falls_on_a_refusal_is_null() {
    let refusal = || operation(5000..5001, Action::Get, refused(Refusal::Overload));
    assert_eq!(summary(steady(99).chain([refusal()])).p99_ms, Some(10.0));
    let summary = summary(steady(98).chain([refusal(), refusal()]));
    assert_eq!((summary.p50_ms, summary.p99_ms, summary.worst_10s_p99_ms), (Some(10.0), None, None));
    assert_eq!((summary.offered, summary.completed, summary.refused), (100, 98, 2));
}

#[test]
fn a_bad_moment_shows_in_the_worst_ten_seconds_wherever_it_falls() {
    let summary = summary(steady(1000).chain([get(19_950..20_450, 1, "original"), get(20_050..20_550, 1, "original")]));
    assert_eq!((summary.p99_ms, summary.worst_10s_p99_ms), (Some(10.0), Some(500.0)));
}

#[test]
fn a_history_survives_its_file_and_half_a_file_is_refused() {
    let history = history([get(0..5, 1, "original"), miss(1..2, 1), put(3..4, "new", unknown())]);
    let mut file = Vec::new();
    history.write(&mut file).unwrap();
    assert_eq!(History::read(&file[..]).unwrap(), history);
    let last_line = file.trim_ascii_end().iter().rposition(|byte| *byte == b'\n').unwrap();
    assert!(matches!(History::read(&file[..=last_line]), Err(ReadError::Incomplete)));
}
