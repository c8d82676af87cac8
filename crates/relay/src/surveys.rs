//! The library's status for readers, so that they need not show themselves to the servers to learn it.

use std::time::Duration;

use lanternfold_net::gather::survey;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::Survey;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Relay;

/// However many readers and relays there are, a node is surveyed about once in this time at most.
const SPACING: Duration = Duration::from_millis(100);

/// The last survey, and when it began. Locked while the next is made.
#[derive(Default)]
pub struct Surveys(Mutex<Option<(Instant, Survey)>>);

impl Relay {
    /// A lone relay answers with a survey that began after the request came. The more relays, the older it may be.
    pub(crate) async fn survey(&self) -> Result<Survey, Refusal> {
        let (asked, members) = (Instant::now(), self.membership.members());
        let mut last = self.surveys.0.lock().await;
        if let Some((began, survey)) = &*last {
            if *began + SPACING * members.relays.len().saturating_sub(1) as u32 >= asked {
                return Ok(survey.clone());
            }
            sleep_until(*began + SPACING).await;
        }
        let (began, survey) = (Instant::now(), survey(&members).await?);
        // That most nodes are silent is likelier to be this relay's trouble than theirs.
        if 2 * survey.0.len() < members.peers().count() {
            return Err(Refusal::Broken);
        }
        Ok(last.insert((began, survey)).1.clone())
    }
}
