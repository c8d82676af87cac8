//! How a relay has lately found each server to answer.
//!
//! Servers may read this. It counts a relay's probes and its readers' retrievals alike, and only once they are over.

use serde::{Deserialize, Serialize};

/// One server over the last minute, as one relay saw it. All but the bytes are of plain retrievals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// The mean time from a query to its answer, if there was any.
    pub wait_ms: Option<u16>,
    /// The longest such time.
    pub longest_ms: u16,
    /// How many of the retrievals asked it.
    pub asked_percent: u8,
    /// In how many of those that asked it, its sums were the last that were waited for.
    pub last_percent: u8,
    /// How many of those that asked it went on without its answer.
    pub missed_percent: u8,
    /// The sums that it sent, for queries of every kind.
    pub bytes_a_second: u64,
    /// How it compares with the others.
    pub pace: Pace,
}

/// A relay's verdict on one server's waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pace {
    /// It has been asked too little to tell, or is late too often to be cleared.
    #[default]
    Unknown,
    /// It is late about as much as most are.
    Usual,
    /// Second after second, it is far later than most.
    Slow,
}

impl Waits {
    /// The rate of its sums, as links are measured.
    pub fn megabits_a_second(&self) -> f64 {
        self.bytes_a_second as f64 * 8e-6
    }

    /// What several relays saw, taken together. Each figure is the middle one, but the bytes are added up. The server is
    /// slow only if more of them say so than say otherwise.
    pub fn of_all(views: &[Self]) -> Option<Self> {
        let saying = |pace| views.iter().filter(|view| view.pace == pace).count();
        let asking = || views.iter().filter(|view| view.asked_percent > 0);
        Some(Self {
            wait_ms: middle(views.iter().filter_map(|view| view.wait_ms)),
            longest_ms: middle(asking().map(|view| view.longest_ms)).unwrap_or(0),
            asked_percent: middle(views.iter().map(|view| view.asked_percent))?,
            last_percent: middle(asking().map(|view| view.last_percent)).unwrap_or(0),
            missed_percent: middle(asking().map(|view| view.missed_percent)).unwrap_or(0),
            bytes_a_second: views.iter().fold(0, |sum, view| view.bytes_a_second.saturating_add(sum)),
            pace: match (saying(Pace::Slow), saying(Pace::Usual)) {
                (0, 0) => Pace::Unknown,
                (slow, usual) if slow > usual => Pace::Slow,
                _ => Pace::Usual,
            },
        })
    }
}

/// The median, or the lower of two.
pub fn middle<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let at = values.len().checked_sub(1)? / 2;
    Some(values.swap_remove(at))
}
