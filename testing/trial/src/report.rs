//! Judging histories and printing the result: words to standard error, JSON to standard output.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lanternfold_history::{Given, History, Micros, Outcome, Summary, Verdict, check, timeline};

use crate::arguments::Check;
use crate::faults::declared;

/// Of each kind: the history has the rest.
const SHOWN: usize = 5;

pub fn check_files(arguments: Check) -> Result<bool> {
    let read = |path: &PathBuf| -> Result<History> { Ok(History::read(BufReader::new(File::open(path)?))?) };
    let mut histories = Vec::<History>::new();
    for path in &arguments.files {
        let history = read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let same_library = histories.iter().all(|other| other.header.library == history.header.library);
        ensure!(same_library, "{} is of another library; check it apart", path.display());
        ensure!(!histories.contains(&history), "{} was given twice", path.display());
        histories.push(history);
    }
    let offsets = &arguments.clocks_ahead_ms;
    ensure!(offsets.is_empty() || offsets.len() == histories.len(), "give one clock offset for each file");
    for (history, ahead_ms) in histories.iter_mut().zip(offsets) {
        let times = history.operations.iter_mut().flat_map(|op| [&mut op.at, &mut op.called, &mut op.returned]);
        times.for_each(|time| *time -= (ahead_ms * 1e3) as Micros);
    }
    let zero = histories.iter().map(|history| history.header.start).min().unwrap_or_default();
    histories[0].faults.extend(declared(&arguments.faults.list, zero, arguments.faults.slack));
    let clock_error = Micros::from(arguments.clock_error_ms) * 1000;
    let given = Given { clock_error, complete: arguments.complete, within_capacity: arguments.within_capacity };
    show(&histories, &check(&histories, given), arguments.timeline)
}

/// Returns whether every promise was kept.
pub fn judge(history: &History, given: Given, with_timeline: bool) -> Result<bool> {
    let histories = std::slice::from_ref(history);
    show(histories, &check(histories, given), with_timeline)
}

fn show(histories: &[History], verdict: &Verdict, with_timeline: bool) -> Result<bool> {
    print_errors(histories);
    let mut counts = BTreeMap::<_, usize>::new();
    for violation in &verdict.violations {
        if *counts.entry(violation.promise).and_modify(|count| *count += 1).or_default() < SHOWN {
            eprintln!("BROKEN {violation}");
        }
    }
    let summary = Summary::new(histories, verdict);
    summary.notes.iter().for_each(|note| eprintln!("note: {note}"));
    let mut out = std::io::stdout().lock();
    if with_timeline {
        for second in timeline(histories) {
            writeln!(out, "{}", serde_json::to_string(&second)?)?;
        }
    }
    writeln!(out, "{}", serde_json::to_string(&summary)?)?;
    Ok(verdict.violations.is_empty())
}

/// The commonest errors, broken promises or not.
fn print_errors(histories: &[History]) {
    let mut counts = BTreeMap::<&str, usize>::new();
    for operation in histories.iter().flat_map(|history| &history.operations) {
        if let Outcome::Refused { message, .. } | Outcome::Failed { message } | Outcome::Unknown { message } =
            &operation.outcome
        {
            *counts.entry(message).or_default() += 1;
        }
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    counts.iter().take(SHOWN).for_each(|(message, count)| eprintln!("{count:>7} × {message}"));
}
