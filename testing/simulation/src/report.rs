//! What a run leaves behind. A run has its thread to itself, so any part of it can add to this.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use lanternfold_history::Micros;
use tokio::time::Instant;

#[derive(Default)]
pub struct Report {
    pub violations: Vec<String>,
    /// How often each thing of interest happened, to show that the runs reach it.
    pub counts: BTreeMap<&'static str, u64>,
    /// Of every message and disk write, and when it happened.
    pub trace: DefaultHasher,
}

thread_local! {
    static REPORT: RefCell<Report> = RefCell::default();
    static START: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn begin() {
    static HOOK: std::sync::Once = std::sync::Once::new();
    // The runtime swallows the panics of spawned tasks.
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| match START.get() {
            Some(_) => REPORT.with_borrow_mut(|report| report.violations.push(format!("Panic: {panic}"))),
            None => usual(panic),
        }));
    });
    START.set(Some(Instant::now()));
}

pub fn end() -> Report {
    START.set(None);
    REPORT.take()
}

/// Simulated time since the run began.
pub fn now() -> Micros {
    START.get().map_or(0, |start| start.elapsed().as_micros() as Micros)
}

pub fn seconds(time: Micros) -> String {
    format!("{:.3} s", time as f64 / 1e6)
}

pub fn violation(what: String) {
    tracing::error!("{what}");
    REPORT.with_borrow_mut(|report| report.violations.push(what));
}

pub fn count(what: &'static str) {
    REPORT.with_borrow_mut(|report| *report.counts.entry(what).or_default() += 1);
}

pub fn trace(event: impl Hash) {
    let now = now();
    REPORT.with_borrow_mut(|report| (now, event).hash(&mut report.trace));
}

impl Report {
    /// One line, with the first violation if there is any.
    pub fn verdict(&self) -> String {
        match self.violations.first() {
            Some(first) => format!("failed {} times, first: {}", self.violations.len(), first.replace('\n', " ")),
            None => "passed".into(),
        }
    }

    pub fn fingerprint(&self) -> u64 {
        self.trace.finish()
    }
}
