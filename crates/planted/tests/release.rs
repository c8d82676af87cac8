//! Tests run in a debug build, so this one asks cargo for a release build of the switch.

use std::path::Path;
use std::process::Command;

#[test]
fn a_release_build_ignores_planted_bugs() {
    let is_on = |profile: &str| {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args(["run", "--offline", "--package", "lanternfold-planted", "--example", "ask", "--profile", profile]);
        cargo.arg("--target-dir").arg(Path::new(env!("CARGO_TARGET_TMPDIR")).join("planted"));
        let output = cargo.env("LANTERNFOLD_PLANT", lanternfold_planted::LOW_DEGREE).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    assert_eq!(is_on("dev"), "true true\n");
    assert_eq!(is_on("release"), "false false\n");
}
