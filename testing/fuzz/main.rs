//! Hands libFuzzer's inputs to the target that `FUZZ_TARGET` names. `testing/fuzz/run` starts one of these for each.
#![no_main]

use std::sync::LazyLock;

static RUN: LazyLock<fn(&[u8])> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    lanternfold_fuzzing::TARGETS.iter().find(|target| target.name == name).expect("FUZZ_TARGET names a target").run
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| RUN(input));
