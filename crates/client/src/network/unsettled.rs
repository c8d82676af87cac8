//! The commits of a writer's provisional writes. A number alone would do for any history that has got so far.

use lanternfold_protocol::catalog::{Commit, Sighting};
use parking_lot::Mutex;

/// Each stands for those that it comes after, so there is usually one. One that the library has lost stays for good.
#[derive(Default)]
pub struct Unsettled(Mutex<Vec<Sighting>>);

impl Unsettled {
    pub fn note(&self, commit: &Commit) {
        let mut commits = self.0.lock();
        commits.retain(|earlier| !earlier.is_held_by(commit));
        commits.extend(Sighting::of(commit));
    }

    pub fn all(&self) -> Vec<Sighting> {
        self.0.lock().clone()
    }

    /// A history that holds all of `proven` has been settled up to `snapshot`.
    pub fn note_settled(&self, proven: &[Sighting], snapshot: u64) {
        self.0.lock().retain(|commit| commit.number > snapshot || !proven.contains(commit));
    }
}
