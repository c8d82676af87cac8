//! A device that has been away asks for a proof of its last snapshot, and a certificate of the next. Neither must show
//! how its last retrieval ended.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_planted::{MARK_ONLY_IF_FOUND, plant};
use lanternfold_protocol::messages::Request;
use lanternfold_wiretap::{Bench, Condition, Move, Post, Route, Stage};

use crate::with_stage;

/// Over visits that each come long after one for another target: for each proof that the relay was asked for, whether it was
/// of the snapshot of that earlier visit.
fn proofs_asked(stage: &Stage) -> BTreeSet<Vec<bool>> {
    let (bench, names) = (Bench::new(stage, Route::Relayed, 0).unwrap(), &stage.names);
    let visit_after = |(name, is_spoiled)| {
        let script = Condition::Healthy.script(stage.scheme, Route::Relayed, is_spoiled);
        let first = bench.visit(std::slice::from_ref(name), script).unwrap();
        assert_eq!(first.deliveries[0].as_ref().unwrap().open().is_err(), is_spoiled);
        let seen = stage.pass_a_checkpoint().unwrap();
        bench.drop_index().unwrap();
        let next = bench.visit(std::slice::from_ref(&names.first), Arc::new(|_, request, _| Move::pass(request)));
        let events = next.unwrap().events;
        let calls = events.iter().filter(|event| event.post == Post::Relay).filter_map(|event| event.request());
        let proof = |call: &Request| match call {
            Request::GetAncestry(wanted) => Some(wanted.earlier == seen),
            _ => None,
        };
        calls.filter_map(proof).collect()
    };
    let targets = [(&names.first, false), (&names.missing, false), (&names.first, true)];
    targets.into_iter().map(visit_after).collect()
}

#[test]
fn the_request_for_a_proof_is_the_same_after_a_document_that_was_found_missing_or_spoiled() {
    with_stage(|stage| assert_eq!(proofs_asked(stage), [vec![true]].into()));
}

#[test]
#[ignore = "needs the planted build"]
fn a_mark_that_depends_on_the_outcome_shows_in_the_next_request_for_a_proof() {
    with_stage(|stage| {
        let _bug = plant(MARK_ONLY_IF_FOUND);
        assert!(proofs_asked(stage).len() > 1);
    });
}

/// Over visits that each follow one for another target: whether a certificate was asked for exactly if the head was new.
fn certificates_follow_the_head(stage: &Stage) -> bool {
    let (bench, names) = (Bench::new(stage, Route::Relayed, 0).unwrap(), &stage.names);
    let mut last = None;
    let mut visit = |(name, is_spoiled)| {
        let script = Condition::Healthy.script(stage.scheme, Route::Relayed, is_spoiled);
        let visit = bench.visit(std::slice::from_ref(name), script).unwrap();
        let calls =
            || visit.events.iter().filter(|event| event.post == Post::Relay).filter_map(|event| event.request());
        let head = calls().find_map(|call| if let Request::Retrieve(it) = call { Some(it.head.id) } else { None });
        let is_asked = calls().any(|call| matches!(call, Request::Certify(_)));
        let earlier = std::mem::replace(&mut last, head);
        earlier.is_none() || is_asked == (earlier != head)
    };
    let targets = [(&names.first, false), (&names.missing, false), (&names.first, true), (&names.last, false)];
    let is_quiet = targets.into_iter().all(&mut visit);
    stage.pass_a_checkpoint().unwrap();
    is_quiet && visit((&names.missing, false))
}

#[test]
fn a_certificate_is_asked_for_at_a_new_head_and_only_then_however_the_last_retrieval_ended() {
    with_stage(|stage| assert!(certificates_follow_the_head(stage)));
}

#[test]
#[ignore = "needs the planted build"]
fn a_mark_that_depends_on_the_outcome_shows_in_the_next_request_for_a_certificate() {
    with_stage(|stage| {
        let _bug = plant(MARK_ONLY_IF_FOUND);
        assert!(!certificates_follow_the_head(stage));
    });
}
