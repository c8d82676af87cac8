//! Liars can time a reader, so decoding must do the same work for every seat and every error. A clock is too noisy to
//! show that, so this counts the processor's instructions, by running a part of itself under valgrind.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::process::Command;

use crate::liars::{Damage, damaged, disguised_as_poles};
use crate::retrieval::{Retrieval, direct_mix, shares};
use crate::schemes;

const SEATS: [usize; 6] = [0, 5, 6, 12, 19, 23];

#[test]
fn decoding_takes_the_same_instructions_for_every_seat_and_every_error() {
    let folder = tempfile::tempdir().unwrap();
    let outcome = Command::new("valgrind")
        .args([
            "--tool=callgrind",
            "--compress-strings=no",
            "--toggle-collect=*counted_decoding",
            "--dump-after=*counted_decoding",
        ])
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--exact", "work::decode_each_case"])
        .env_remove("LANTERNFOLD_KERNEL")
        .current_dir(folder.path())
        .output()
        .expect("this test needs valgrind");
    assert!(outcome.status.success(), "{outcome:?}");

    let profiles = std::fs::read_dir(folder.path()).unwrap().map(|file| std::fs::read_to_string(file.unwrap().path()));
    let counts: Vec<u64> = profiles.map(|text| own_instructions(&text.unwrap())).filter(|&count| count > 0).collect();
    assert_eq!(counts.len(), SEATS.len() * damages().len());
    assert_eq!(BTreeSet::from_iter(&counts).len(), 1, "{counts:?}");
}

#[test]
#[ignore = "run under valgrind by the test above"]
fn decode_each_case() {
    let retrievals = Retrieval::of_every_seat(&schemes()[2]);
    for (seat, damage) in SEATS.into_iter().flat_map(|seat| damages().map(|damage| (seat, damage))) {
        counted_decoding(&damaged(&damaged(&retrievals[seat], 3, damage), 6, damage));
    }
}

fn damages() -> [Damage; 5] {
    [[0; 4], [9, 0, 0, 0], [0, 1, 2, 3], [4, 3, 2, 1], disguised_as_poles(5, 0..3, 37)]
}

/// Without a relay, and from a fold of three steps.
#[inline(never)]
fn counted_decoding(retrieval: &Retrieval) {
    let (scheme, mix) = (retrieval.scheme, vec![(6, 34), (3, 32), (2, 33)]);
    black_box(retrieval.correct(&direct_mix(&scheme, 40)));
    black_box(scheme.unfold(&shares(&mix), &retrieval.fold(&mix), retrieval.slot));
}

/// The instructions in one of callgrind's profiles, but for the C library's: its allocator's work depends on the heap's
/// past, and its copying on where the buffers lie.
fn own_instructions(profile: &str) -> u64 {
    let (mut total, mut is_own, mut is_call) = (0, false, false);
    for line in profile.lines() {
        if let Some(object) = line.strip_prefix("ob=") {
            is_own = !object.contains(".so");
        } else if line.starts_with(|first: char| first.is_ascii_digit() || "+-*".contains(first)) {
            // The line after a call repeats the cost of the function that was called.
            let cost = line.split(' ').nth(1).map_or(0, |cost| cost.parse().unwrap());
            total += if is_own && !is_call { cost } else { 0 };
        }
        is_call = line.starts_with("calls=");
    }
    total
}
