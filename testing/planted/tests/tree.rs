//! What must hold of the tree itself. Neither test needs the planted build.

use std::process::Command;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn run(program: &str, arguments: &str) -> String {
    let output = Command::new(program).args(arguments.split(' ')).current_dir(ROOT).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_edit_finds_its_anchor() {
    run(&format!("{ROOT}/scripts/planted"), "check");
}

/// This covers the client as an integrator builds it, with any features.
#[test]
fn only_tests_depend_on_the_switch() {
    let arguments = "tree --offline --workspace --all-features --edges no-dev --invert lanternfold-planted";
    let dependants = run(env!("CARGO"), arguments);
    assert_eq!(dependants.lines().count(), 1, "{dependants}");
}
