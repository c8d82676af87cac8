//! What a server says of its scan. Anyone with a profile may ask, so it names no worker: those are its operator's business.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::trust::encoding::at_most;

/// Who scans for a server, and how much more they could take.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanning {
    /// In the order of the operator's list. With none, the server scans by itself.
    #[serde(deserialize_with = "at_most::<{ Scanning::MOST_WORKERS }, _, _>")]
    pub workers: Vec<WorkerState>,
    /// How many workers it takes to hold the shard.
    pub slices: u8,
    /// How many more can be lost with no pause in the answers. It is −1 while the server cannot answer.
    pub spare_workers: i16,
    /// Whether parts of the shard are on their way, or a worker that has left the list is still in use.
    pub is_moving: bool,
    /// While workers hold the shard, the memory that it may fill: the smallest one's, times the slices.
    pub memory_kib: Option<u64>,
    /// How much of the scan's estimated capacity the last seconds' queries left unused, once it has been timed.
    pub headroom_percent: Option<u8>,
}

/// How one worker is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkerState {
    /// It holds its part, and answers.
    Serving,
    /// It is being sent its part.
    Loading,
    /// It does not reply, or does not take this server for its own.
    Down,
    /// It has answered wrongly, and is left out for a while.
    Wrong,
    /// Its memory has no room for its part.
    Full,
}

impl Scanning {
    /// The most workers that a server can have.
    pub const MOST_WORKERS: usize = 128;

    /// How many workers are in this state.
    pub fn count(&self, state: WorkerState) -> usize {
        self.workers.iter().filter(|&&worker| worker == state).count()
    }

    /// Such as "3 serving, 1 down".
    pub fn counts(&self) -> String {
        let states = WorkerState::ALL.into_iter().filter(|&state| self.count(state) > 0);
        states.map(|state| format!("{} {state}", self.count(state))).collect::<Vec<_>>().join(", ")
    }
}

impl WorkerState {
    /// Every state.
    pub const ALL: [Self; 5] = [Self::Serving, Self::Loading, Self::Down, Self::Wrong, Self::Full];
}

impl fmt::Display for WorkerState {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}
