//! What a node says of the machine under it. Anyone with a profile may ask, so nothing here follows from what is read,
//! or from when: the node measures these by the clock, and in coarse units.

use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::trust::Digest;

/// A node's word on its own machine. It has no place for a word on another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// Its clock when it replied.
    pub clock_unix_seconds: u64,
    /// The file system that it writes to, if that could be measured.
    pub disk: Option<DiskSpace>,
    /// When the certificate of its front ends, if it has one.
    pub certificate_ends_unix_seconds: Option<u64>,
    /// Its front's last try to fetch the sign-in provider's keys failed.
    pub lacks_provider: bool,
    /// Linux refused it the congestion control that it asked for.
    pub lacks_congestion_control: bool,
    /// Linux gives its shard no huge pages.
    pub lacks_huge_pages: bool,
    /// For a librarian, where its register is. Librarians that share one give the same value.
    pub register: Option<Digest>,
    /// The most memory that it may use, if that is known. It does not change while the node runs.
    pub memory_kib: Option<u64>,
    /// Its clock when it was last told of a backup.
    pub backed_up_unix_seconds: Option<u64>,
}

/// The machine under a node.
pub trait Machine: Send + Sync {
    /// The latest readings. It waits for nothing.
    fn vitals(&self) -> Vitals;

    /// Remembers, also across restarts, that a backup has just been made.
    fn note_backup(&self) -> Result<(), Refusal>;
}

/// The room on a file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// What a user other than root can still write.
    pub free_mib: u64,
    /// Used and free together.
    pub size_mib: u64,
}

impl Vitals {
    /// Why pages cannot count on this node's front, though the node serves everyone else.
    pub fn front_trouble(&self) -> Option<&'static str> {
        if self.certificate_ends_unix_seconds.is_some_and(|end| end <= self.clock_unix_seconds) {
            Some("its certificate has expired")
        } else {
            self.lacks_provider.then_some("it cannot get the sign-in provider's keys")
        }
    }
}

/// The time by most of these clocks. A few that are wrong or lie cannot move it outside the others' range.
pub fn common_time(clocks: impl IntoIterator<Item = u64>) -> Option<u64> {
    let mut clocks: Vec<_> = clocks.into_iter().collect();
    clocks.sort_unstable();
    clocks.get(clocks.len() / 2).copied()
}
