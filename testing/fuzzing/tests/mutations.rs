//! Every target on its seeds, and on seeds that have been edited.

use std::collections::BTreeSet;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lanternfold_fuzzing::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// A panic in a node's own task reaches nobody who awaits it.
static PANICKED: AtomicBool = AtomicBool::new(false);

fn survives(target: Target, positions: u8, rounds: usize, vary: fn(&[u8], &[u8]) -> Vec<u8>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICKED.store(true, Relaxed);
            usual(panic);
        }));
    });
    let (seeds, mut rng) = ((target.seeds)(), StdRng::seed_from_u64(1));
    assert!(!seeds.is_empty());
    // Random edits alone seldom land on the few bytes that matter, so each early position is also tried in turn.
    let mut scripts: Vec<Vec<u8>> = (0..positions).flat_map(edits_at).map(Vec::from).chain([Vec::new()]).collect();
    for edits in [1, 1, 2, 4].into_iter().cycle().take(rounds / seeds.len()) {
        scripts.push((0..edits * EDIT_BYTES).map(|_| rng.random()).collect());
    }
    let inputs: BTreeSet<_> = seeds.iter().flat_map(|seed| scripts.iter().map(|script| vary(seed, script))).collect();
    for input in inputs {
        _ = std::panic::catch_unwind(|| (target.run)(&input));
        assert!(!PANICKED.load(Relaxed), "the target {} fails on {}", target.name, hex::encode(input));
    }
}

#[test]
fn frames() {
    survives(FRAME, 255, 100_000, edited);
}

#[test]
fn messages() {
    survives(MESSAGE, 255, 200_000, edited);
}

#[test]
fn files() {
    survives(FILE, 255, 40_000, edited);
}

#[test]
fn texts() {
    survives(TEXT, 255, 40_000, edited);
}

#[test]
fn requests_of_hostile_callers() {
    survives(CALLER, 140, 400, edited);
}

#[test]
fn replies_of_a_hostile_server_or_relay() {
    // This target's input ends in a script of edits already.
    survives(LIAR, 64, 300, |seed, script| [&seed[..2], script].concat());
}

#[test]
fn commits_of_a_hostile_librarian() {
    survives(ROGUE, 255, 600, edited);
}

#[test]
fn orders_to_a_worker() {
    survives(ORDER, 100, 2000, edited);
}

#[test]
fn replies_of_a_hostile_worker() {
    survives(WORKER, 16, 100, |seed, script| [&seed[..1], script].concat());
}
