//! Liars can time a reader, so decoding must do the same work for every seat and every error. A clock is too noisy to
//! show that, so this counts the processor's instructions, by running a part of itself under valgrind.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::process::Command;

use lanternfold_scheme::{OfWidth, Slot};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::liars::{Damage, Retrieval, disguised_as_poles};
use crate::schemes;

const SEATS: [usize; 3] = [0, 5, 23];

#[test]
fn correcting_takes_the_same_instructions_for_every_seat_and_every_error() {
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
    assert_eq!(counts.len(), SEATS.len() * damages(3).len());
    assert_eq!(BTreeSet::from_iter(&counts).len(), 1, "{counts:?}");
}

#[test]
#[ignore = "run under valgrind by the test above"]
fn decode_each_case() {
    let scheme = schemes()[1];
    let retrievals = Retrieval::of_every_seat(&scheme);
    for (seat, damage) in SEATS.into_iter().flat_map(|seat| damages(scheme.lanes).map(|damage| (seat, damage))) {
        let answers = retrievals[seat].damaged(40, damage);
        counted_decoding(&scheme, &answers, retrievals[seat].slot);
    }
}

fn damages(lanes: usize) -> [Damage; 5] {
    [[0; 4], [9, 0, 0, 0], [0, 1, 2, 3], [4, 3, 2, 1], disguised_as_poles(5, lanes, 37)]
}

#[inline(never)]
fn counted_decoding(scheme: &lanternfold_scheme::Scheme, answers: &[(usize, Vec<u8>)], slot: Slot) {
    let sums =
        OfWidth { width: scheme.lanes, answers: answers.iter().map(|(share, bytes)| (*share, &bytes[..])).collect() };
    black_box(scheme.correct(&[sums], slot, &mut StdRng::seed_from_u64(slot.0.into())));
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
