//! The commits of a writer's provisional writes. A number alone would do for any history that has got so far.

use lanternfold_protocol::catalog::{Commit, Sighting};
use parking_lot::Mutex;

/// Each stands for those that it comes after, so there is usually one. One that the library has lost stays for good.
#[derive(Default)]
pub struct Unsettled(Mutex<Vec<Noted>>);

struct Noted {
    commit: Sighting,
    /// An import answers for such a one at its end all the same. But it goes once a later commit is too far on to tell.
    is_settled: bool,
}

impl Unsettled {
    pub fn note(&self, commit: &Commit) {
        let mut commits = self.0.lock();
        let is_past = |earlier: &Sighting| commit.number >= earlier.number && earlier.check(commit).is_ok();
        commits.retain(|it| !(it.commit.is_held_by(commit) || it.is_settled && is_past(&it.commit)));
        commits.extend(Sighting::of(commit).map(|commit| Noted { commit, is_settled: false }));
    }

    pub fn all(&self) -> Vec<Sighting> {
        self.0.lock().iter().map(|it| it.commit).collect()
    }

    /// A history that holds all of `proven` has been settled up to `snapshot`.
    pub fn note_settled(&self, proven: &[Sighting], snapshot: u64) {
        for it in self.0.lock().iter_mut() {
            it.is_settled |= it.commit.number <= snapshot && proven.contains(&it.commit);
        }
    }
}
