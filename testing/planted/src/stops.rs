//! Places in a commit at which a librarian freezes, so that a test can kill or wake it exactly there.

use std::sync::Mutex;

use rustix::process::{Signal, getpid, kill_process};

/// A librarian with this planted freezes at each of [`ALL`] the first time that it gets there with a write of that name.
pub const PLANT: &str = "stops";

pub const BEFORE_STAGING: &str = "stop/before-staging";
pub const HALF_STAGED: &str = "stop/half-staged";
pub const STAGED: &str = "stop/staged";
pub const SWAPPED: &str = "stop/swapped";
pub const HALF_PUBLISHED: &str = "stop/half-published";
pub const BEFORE_THE_REPLY: &str = "stop/before-the-reply";

pub const ALL: [&str; 6] = [BEFORE_STAGING, HALF_STAGED, STAGED, SWAPPED, HALF_PUBLISHED, BEFORE_THE_REPLY];

/// What such a librarian writes to its log when it sends its writers on to another. They then pass none of the stops.
pub const GAVE_WAY: &str = "gave way to another librarian";

static WRITES: Mutex<Vec<String>> = Mutex::new(Vec::new());
static PASSED: Mutex<Vec<&str>> = Mutex::new(Vec::new());

/// Takes note of the names of the writes that the librarian is about to stage or publish.
pub fn note_writes<'a>(names: impl Iterator<Item = &'a str>) {
    *WRITES.lock().expect("nothing here panics") = names.map(String::from).collect();
}

/// Writes [`GAVE_WAY`] to the log.
pub fn note_giving_way() {
    if crate::on(PLANT) {
        eprintln!("{GAVE_WAY}");
    }
}

/// Whether the librarian should now [`freeze`] at `stop`.
pub fn is_due(stop: &'static str) -> bool {
    crate::on(PLANT)
        && WRITES.lock().expect("nothing here panics").iter().any(|name| name == stop)
        && is_first_time(stop)
}

/// Freezes if that is due.
pub fn reach(stop: &'static str) {
    is_due(stop).then(freeze);
}

/// Stops the whole process, until someone sends it SIGCONT.
pub fn freeze() {
    kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
    // Another thread may be the one to take the signal, and this one must not run on meanwhile.
    std::thread::sleep(std::time::Duration::from_millis(200));
}

fn is_first_time(stop: &'static str) -> bool {
    let mut passed = PASSED.lock().expect("nothing here panics");
    let first = !passed.contains(&stop);
    passed.extend(first.then_some(stop));
    first
}
