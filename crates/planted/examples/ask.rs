//! Prints whether this build heeds a bug that the environment names, and one that is planted on its thread.

use lanternfold_planted::{LOW_DEGREE, UNCHECKED_FILLER, on, on_this_thread};

fn main() {
    on_this_thread(Some(UNCHECKED_FILLER));
    println!("{} {}", on(LOW_DEGREE), on(UNCHECKED_FILLER));
}
