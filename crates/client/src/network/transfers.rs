//! How far the long retrievals that are under way have come, or the long uploads.

use parking_lot::Mutex;

/// Bytes done, and bytes in all.
#[derive(Default)]
pub struct Transfers(Mutex<(u64, u64)>);

/// One of them. It counts until it is dropped.
pub struct Transfer<'a> {
    all: &'a Transfers,
    own: Transfers,
}

impl Transfers {
    pub fn begin(&self, bytes: usize) -> Transfer<'_> {
        self.0.lock().1 += bytes as u64;
        Transfer { all: self, own: Self(Mutex::new((0, bytes as u64))) }
    }

    /// `None` unless any is under way.
    pub fn progress(&self) -> Option<(u64, u64)> {
        Some(*self.0.lock()).filter(|&(_, total)| total > 0)
    }
}

impl Transfer<'_> {
    pub fn advance(&self, bytes: usize) {
        [self.all, &self.own].into_iter().for_each(|counts| counts.0.lock().0 += bytes as u64);
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let (mut all, (done, total)) = (self.all.0.lock(), *self.own.0.lock());
        *all = (all.0 - done, all.1 - total);
    }
}
