//! How long a server that answered wrongly is left out.
//!
//! A liar can pass the test for its release and lie again, which spoils retrievals until it is caught again. So each
//! conviction doubles the time.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternfold_protocol::trust::PublicKey;
use tokio::time::Instant;

const FIRST: Duration = Duration::from_secs(30);
/// The longest exclusion is then about an hour, after which a repaired server is used again.
const MOST_DOUBLINGS: u32 = 7;
/// The time from one test for release to the next.
const RETEST: Duration = Duration::from_secs(10);

/// One record for each server that was ever convicted.
#[derive(Default)]
pub struct Exclusions(BTreeMap<PublicKey, Record>);

#[derive(Default)]
struct Record {
    convictions: u32,
    /// When to test the server for its release. `None` while it is in use.
    test_at: Option<Instant>,
}

impl Exclusions {
    /// Returns the new exclusion, or `None` if the server is excluded already.
    pub fn convict(&mut self, server: PublicKey) -> Option<Duration> {
        let record = Some(self.0.entry(server).or_default()).filter(|record| record.test_at.is_none())?;
        let exclusion = FIRST * (1 << record.convictions.min(MOST_DOUBLINGS));
        *record = Record { convictions: record.convictions + 1, test_at: Some(Instant::now() + exclusion) };
        Some(exclusion)
    }

    /// The servers to test now. Those that are not released come due again.
    pub fn take_due(&mut self) -> Vec<PublicKey> {
        let now = Instant::now();
        let due = self.0.iter_mut().filter(|(_, record)| record.test_at.is_some_and(|at| at <= now));
        let put_off = |(&server, record): (&PublicKey, &mut Record)| {
            record.test_at = Some(now + RETEST);
            server
        };
        due.map(put_off).collect()
    }

    pub fn release(&mut self, server: PublicKey) {
        self.0.entry(server).or_default().test_at = None;
    }
}
