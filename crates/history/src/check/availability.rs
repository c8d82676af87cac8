//! Outcomes against outages: retrievals complete while enough servers are up, everything is refused promptly when
//! too few are, and nothing is acknowledged that too few servers can hold.

use std::collections::BTreeSet;

use super::outages::{Outages, Spans};
use super::{Case, Promise, Verdict};
use crate::{Layout, Micros, Node, Operation, Outcome, Refusal, SECOND};

const REFUSAL_LIMIT: Micros = 5 * SECOND;
/// A writer whose librarian fell silent with its write asks for 12 s what became of it. Its last try is prompt too.
const IN_DOUBT_LIMIT: Micros = 12 * SECOND + REFUSAL_LIMIT;

/// Narrower sums decode from fewer servers than must be up, so reads may complete until an outage has been noticed.
const NOTICING_LIMIT: Micros = 2 * SECOND;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let layout = &case.histories[0].header.layout;
    let outages = Outages::new(case.histories.iter().flat_map(|history| &history.faults).collect(), case.clock_error);
    let faults_known = case.histories.iter().any(|history| history.header.own_library || !history.faults.is_empty());
    if !faults_known {
        verdict.notes.push("refusals were counted but not judged: nothing says which nodes were down when".into());
    }
    let excused = outages.maybe.when(|down| layout.may_refuse_reads(down));
    let faulty = outages.maybe.when(|down| !down.is_empty());
    let unreadable = outages.surely.when(|down| layout.cannot_read(down));
    let unwritable =
        outages.surely.when(|down| (0..layout.cell_slices.len()).any(|cell| layout.is_lost(&[cell], down)));
    let librarian_down = outages.maybe.when(|down| down.iter().any(|node| matches!(node, Node::Librarian(_))));
    let shed = |op: &&Operation| matches!(op.outcome, Outcome::Refused { why: Refusal::Overload, .. });
    let shedding = Spans::new(case.operations().filter(shed).map(|op| op.called..op.returned).collect());

    for op in case.operations() {
        let during = |spans: &Spans| spans.overlap(op.called, op.returned);
        let impossible = during(if op.is_get() { &unreadable } else { &unwritable });
        let throughout = impossible == Some(op.returned - op.called);
        let (promise, what) = match &op.outcome {
            Outcome::Stalled => (Promise::PromptRefusal, "never returned".into()),
            Outcome::Acknowledged { .. } if throughout => {
                (Promise::Quorum, "was acknowledged while too many servers were down to hold it".into())
            }
            Outcome::Read { .. } | Outcome::Long { .. } if began_in_known_outage(&unreadable, op) => {
                (Promise::PromptRefusal, "completed while too many servers were down to answer it".into())
            }
            // A write that ends in a refusal was never in doubt, so it has no such excuse.
            Outcome::Acknowledged { .. } | Outcome::Unknown { .. }
                if !op.is_get() && during(&librarian_down).is_some() && impossible <= Some(IN_DOUBT_LIMIT) =>
            {
                continue;
            }
            _ if impossible > Some(REFUSAL_LIMIT) => (Promise::PromptRefusal, "waited over 5 s in an outage".into()),
            Outcome::Refused { why: Refusal::Overload, .. } => continue,
            // With every node up, or while load is being shed, running out of time is overload too.
            Outcome::Refused { why: Refusal::Deadline, .. }
                if during(&faulty).is_none() || during(&shedding).is_some() =>
            {
                continue;
            }
            Outcome::Refused { message, .. } | Outcome::Failed { message } | Outcome::Unknown { message }
                if faults_known && op.is_get() && during(&excused).is_none() =>
            {
                (Promise::Completion, format!("failed though enough servers were up: {message}"))
            }
            _ => continue,
        };
        verdict.violations.push(case.violation(promise, op, what));
    }
}

/// Whether the outage lasted throughout the operation, and had lasted long enough before it to be noticed.
fn began_in_known_outage(outages: &Spans, op: &Operation) -> bool {
    let from = op.called - NOTICING_LIMIT;
    outages.overlap(from, op.returned) == Some(op.returned - from)
}

impl Layout {
    /// Whether these cells, taken together, lack more shares than they may.
    fn is_lost(&self, cells: &[usize], down: &BTreeSet<Node>) -> bool {
        let is_out = |share: &usize| cells.iter().all(|cell| down.contains(&Node::Server(cell * self.shares + share)));
        (0..self.shares).filter(is_out).count() > self.tolerated
    }

    /// Reads must complete while every slice has one cell in order. Without a relay, readers ask the servers themselves.
    fn may_refuse_reads(&self, down: &BTreeSet<Node>) -> bool {
        self.slices().iter().any(|cells| cells.iter().all(|cell| self.is_lost(&[*cell], down)))
    }

    fn cannot_read(&self, down: &BTreeSet<Node>) -> bool {
        self.slices().iter().any(|cells| self.is_lost(cells, down))
    }
}
