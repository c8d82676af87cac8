//! Reading the register for servers that have started all at once, and cannot tell whether their disks are old copies.

use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::timing::REGISTER_LIMIT;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::Librarian;
use crate::register::Register;

type Reading = Result<Option<SnapshotId>, Refusal>;

impl Librarian {
    /// A register that is behind what we have signed is an old copy, and shows no more than an empty one.
    pub(crate) async fn reading(&self) -> Reading {
        // Before the reading: whatever we have signed was in the register by then.
        let signed = self.status.lock().head;
        let signed = signed.filter(|head| self.membership.members().verify(head).is_ok()).map(|head| head.id);
        let is_sound = |held: &SnapshotId| signed.is_none_or(|signed| *held == signed || held.number > signed.number);
        Ok(self.readings.fresh().await?.filter(is_sound))
    }
}

pub struct Readings {
    register: Arc<dyn Register>,
    /// The last, and when it began. It is held during a reading, so that all who wait share the next.
    last: Arc<Mutex<Option<(Instant, Reading)>>>,
}

impl Readings {
    pub fn new(register: Arc<dyn Register>) -> Self {
        Self { register, last: Arc::default() }
    }

    /// What the register held at some moment after this call began.
    async fn fresh(&self) -> Reading {
        let asked = Instant::now();
        let mut last = self.last.clone().lock_owned().await;
        if let Some((_, reading)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return reading.clone();
        }
        let (began, register) = (Instant::now(), self.register.clone());
        // In a task of its own, or a server could keep every reading from ending by taking its calls back.
        let task = tokio::spawn(async move {
            let held = timeout(REGISTER_LIMIT, register.read()).await.map_err(|_| Refusal::TimedOut);
            let reading = held.and_then(|held| held.map_err(|error| Refusal::Unavailable(error.to_string())));
            last.insert((began, reading)).1.clone()
        });
        task.await.unwrap_or(Err(Refusal::Broken))
    }
}
