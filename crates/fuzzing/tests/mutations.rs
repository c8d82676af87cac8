//! Every target on its seeds, and on seeds that have been edited.

use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lanternfold_fuzzing::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// A panic in a node's own task reaches nobody who awaits it.
static PANICKED: AtomicBool = AtomicBool::new(false);

fn survives(target: Target, rounds: usize, vary: fn(&[u8], &[u8]) -> Vec<u8>) {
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
    for (round, seed) in seeds.iter().cycle().take(seeds.len() + rounds).enumerate() {
        let edits = if round < seeds.len() { 0 } else { [1, 1, 2, 4][round / seeds.len() % 4] };
        let input = vary(seed, &(0..edits * EDIT_BYTES).map(|_| rng.random()).collect::<Vec<_>>());
        _ = std::panic::catch_unwind(|| (target.run)(&input));
        assert!(!PANICKED.load(Relaxed), "the target {} fails on {}", target.name, hex::encode(input));
    }
}

#[test]
fn frames() {
    survives(FRAME, 100_000, edited);
}

#[test]
fn messages() {
    survives(MESSAGE, 200_000, edited);
}

#[test]
fn files() {
    survives(FILE, 40_000, edited);
}

#[test]
fn texts() {
    survives(TEXT, 40_000, edited);
}

#[test]
fn requests_of_hostile_callers() {
    survives(CALLER, 600, edited);
}

#[test]
fn replies_of_a_hostile_server_or_relay() {
    // This target's input ends in a script of edits already.
    survives(LIAR, 400, |seed, script| [&seed[..2], script].concat());
}

#[test]
fn commits_of_a_hostile_librarian() {
    survives(ROGUE, 600, edited);
}
