//! Outcomes against outages: retrievals complete while enough servers are up, everything is refused promptly when
//! too few are, and nothing is acknowledged that too few servers can hold.

use std::collections::BTreeSet;

use super::outages::{Outages, REJOIN, Spans};
use super::{Case, Promise, Verdict};
use crate::{Layout, Micros, Node, Operation, Outcome, Refusal, SECOND};

const REFUSAL_LIMIT: Micros = 5 * SECOND;
/// A writer whose librarian fell silent with its write asks for 12 s what became of it. Its last try is prompt too.
const IN_DOUBT_LIMIT: Micros = 12 * SECOND + REFUSAL_LIMIT;

/// Reads must work again so long after the end of an outage.
const RECOVERY_LIMIT: Micros = 3 * SECOND;
/// Narrower sums decode from fewer servers than must be up, so reads may complete until an outage has been noticed.
const NOTICING_LIMIT: Micros = 2 * SECOND;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let layout = &case.histories[0].header.layout;
    let outages = Outages::new(case.histories.iter().flat_map(|history| &history.faults).collect(), case.clock_error);
    let faults_known = case.histories.iter().any(|history| history.header.own_library || !history.faults.is_empty());
    if !faults_known {
        let unjudged = if case.within_capacity { "refusals for an outage" } else { "refusals" };
        verdict.notes.push(format!("{unjudged} were counted but not judged: nothing says which nodes were down when"));
    }
    // Reads get time to resume only after too many were down at once, or six that keep changing would excuse them all.
    let is_lost = outages.maybe.when(|down| layout.is_lost(down)).prolonged(RECOVERY_LIMIT);
    let rejoining = outages.maybe.prolonged(REJOIN);
    let may_refuse_writes = rejoining.when(|down| layout.is_lost(down));
    let faulty = rejoining.when(|down| !down.is_empty());
    let surely_lost = outages.surely.when(|down| layout.is_lost(down));
    let librarians: Vec<_> =
        (0..layout.librarians).map(|at| rejoining.when(|down| down.contains(&Node::Librarian(at)))).collect();
    // Where there are three librarians, two must sign each commit.
    let signers = if layout.librarians >= 3 { 2 } else { 1 };
    let shed = |op: &&Operation| matches!(op.outcome, Outcome::Refused { why: Refusal::Overload, .. });
    let shedding = Spans::new(case.operations().filter(shed).map(|op| op.called..op.returned).collect());
    let mut put_down_to_load = 0;

    for op in case.operations() {
        let during = |spans: &Spans| spans.overlap(op.called, op.returned);
        let impossible = during(&surely_lost);
        let throughout = impossible == Some(op.returned - op.called);
        let librarians_down = librarians.iter().filter(|down| during(down).is_some()).count();
        let met_outage = match op.is_get() {
            true => during(&is_lost).is_some(),
            false => during(&may_refuse_writes).is_some() || librarians.len() - librarians_down < signers,
        };
        // A write that ends in a refusal was never in doubt, so it does not get the longer limit.
        // That a version is not kept is no refusal: like a receipt it is a commit's answer, and ends a doubt.
        let was_in_doubt = !op.is_get()
            && matches!(op.outcome, Outcome::Acknowledged { .. } | Outcome::NotKept | Outcome::Unknown { .. });
        let limit = if was_in_doubt && librarians_down > 0 { IN_DOUBT_LIMIT } else { REFUSAL_LIMIT };
        let (promise, what) = match &op.outcome {
            Outcome::Stalled => (Promise::PromptRefusal, "never returned".into()),
            Outcome::Acknowledged { .. } if throughout => {
                (Promise::Quorum, "was acknowledged while too many servers were down to hold it".into())
            }
            Outcome::Read { .. } | Outcome::Long { .. } | Outcome::Searched { .. }
                if began_in_known_outage(&surely_lost, op) =>
            {
                (Promise::PromptRefusal, "completed while too many servers were down to answer it".into())
            }
            _ if impossible > Some(limit) => (Promise::PromptRefusal, "waited over 5 s in an outage".into()),
            // Neither an outage nor load explains a failed verification, or any other error that is not a refusal.
            Outcome::Failed { message } if faults_known || case.within_capacity => {
                (Promise::Completion, format!("failed, and not with a refusal: {message}"))
            }
            _ if met_outage => continue,
            Outcome::Refused { why, message } if case.within_capacity && *why != Refusal::Unavailable => {
                (Promise::Completion, format!("was refused though the load was within capacity: {message}"))
            }
            Outcome::Refused { why: Refusal::Overload | Refusal::Throttled, .. } => {
                put_down_to_load += 1;
                continue;
            }
            // With every node up, or while load is being shed, running out of time is overload too.
            Outcome::Refused { why: Refusal::Deadline, .. }
                if during(&faulty).is_none() || during(&shedding).is_some() =>
            {
                put_down_to_load += 1;
                continue;
            }
            // To a librarian, servers that are overloaded look the same as servers that are down.
            Outcome::Refused { message, .. } | Outcome::Unknown { message }
                if faults_known && !op.is_get() && case.within_capacity =>
            {
                (Promise::Completion, format!("failed though a librarian and enough servers were up: {message}"))
            }
            Outcome::Refused { message, .. } | Outcome::Unknown { message } if faults_known && op.is_get() => {
                (Promise::Completion, format!("failed though enough servers were up: {message}"))
            }
            _ => continue,
        };
        verdict.violations.push(case.violation(promise, op, what));
    }
    if put_down_to_load > 0 {
        let note = "were put down to the load, since nothing says that it was within capacity";
        verdict.notes.push(format!("{put_down_to_load} refusals {note}"));
    }
}

/// Whether the outage lasted throughout the operation, and had lasted long enough before it to be noticed.
fn began_in_known_outage(outages: &Spans, op: &Operation) -> bool {
    let from = op.called - NOTICING_LIMIT;
    outages.overlap(from, op.returned) == Some(op.returned - from)
}

impl Layout {
    /// Whether more servers are down than may be. Without a relay, readers ask the servers themselves.
    fn is_lost(&self, down: &BTreeSet<Node>) -> bool {
        (0..self.shares).filter(|&share| down.contains(&Node::Server(share))).count() > self.tolerated
    }
}
