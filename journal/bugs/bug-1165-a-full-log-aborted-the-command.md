# Bug 1165: commands aborted half way when standard error was full or closed

**Fixed.** Found by a review of the clients, made within the project. `import` died at its first caution.

**Cause.** `eprintln!` and `println!` panic if they cannot write.

**Fix.** The crates of the command take `crates/node/src/printing.rs`'s macros of the same names, so a new call cannot be overlooked. A remark that cannot be written is dropped. Lost output lets the work finish, and then gives exit code 1, unless a pipe was closed.

**Tests.** `output_that_cannot_be_written_neither_stops_it_nor_hides_a_failure_and_no_name_steers_the_terminal` and `full-log-aborts-the-command.py`.

**Cost.** None.
