//! The program as anyone builds it, in a debug build too, has none of the bugs and stops that other tests plant.

use crate::{Running, User, free_ports};

#[test]
fn the_environment_cannot_switch_a_bug_on() {
    let user = User::new();
    let mut up = user.command(&["up", "--documents", "1", "--port", &free_ports()]);
    let _up = Running::until_ready(up.env("LANTERNFOLD_PLANT", "lying-server"));
    user.run(&["get", "doc-000000", "--direct"]).succeeds();
}

#[test]
fn the_program_holds_no_switch_and_no_stopping_point() {
    let program = std::fs::read(env!("CARGO_BIN_EXE_lanternfold")).unwrap();
    // The switch, and how the name of every stopping point begins.
    for word in ["LANTERNFOLD_PLANT", "stop/"] {
        assert!(!program.windows(word.len()).any(|bytes| bytes == word.as_bytes()), "the program holds {word:?}");
    }
}
