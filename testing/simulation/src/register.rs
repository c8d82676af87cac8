//! A linearizable register whose calls can fail, lose their replies, or land long after their caller gave up.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_librarian::register::{Register, RegisterError};
use lanternfold_protocol::catalog::SnapshotId;
use tokio::time::sleep;

use crate::library::Library;
use crate::machine::{Process, Step};
use crate::{dice, report};

#[derive(Default)]
pub struct Stored {
    pub value: Option<SnapshotId>,
    pub ailment: Option<Ailment>,
    /// Calls that are held up on their way.
    pub late: usize,
    /// Added to every call.
    pub delay: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    Down,
    LosingReplies,
    LandingLate,
    /// Lost or rolled back, until an operator recovers it.
    Wrong,
}

/// One librarian's way to the register.
pub struct Remote {
    pub library: Arc<Library>,
    pub process: Arc<Process>,
}

impl Remote {
    async fn call<T: Send + 'static>(
        &self,
        is_swap: bool,
        operation: impl FnOnce(&Library) -> T + Send + 'static,
    ) -> Result<T, RegisterError> {
        self.process.awake().await;
        let library = self.library.clone();
        // Reads mostly get through, or a librarian would never get as far as a swap.
        let ailment = library.register.lock().ailment.filter(|_| is_swap || dice::one_in(4));
        let delay = library.register.lock().delay;
        // Not a task of the process: a request that has left lands even if its sender dies.
        let landing = tokio::spawn(async move {
            sleep(dice::millis(1..=5) + delay).await;
            if ailment == Some(Ailment::Down) {
                return None;
            }
            if ailment == Some(Ailment::LandingLate) {
                library.register.lock().late += 1;
                sleep(dice::millis(2000..=8000)).await;
                library.register.lock().late -= 1;
                report::count("register calls that landed late");
            }
            let outcome = operation(&library);
            sleep(dice::millis(1..=5)).await;
            Some(outcome).filter(|_| ailment != Some(Ailment::LosingReplies))
        });
        landing.await.ok().flatten().ok_or(RegisterError::Unavailable("the connection broke".into()))
    }
}

#[async_trait::async_trait]
impl Register for Remote {
    async fn read(&self) -> Result<Option<SnapshotId>, RegisterError> {
        self.call(false, |library| library.register.lock().value).await
    }

    async fn swap(&self, from: Option<SnapshotId>, to: SnapshotId) -> Result<bool, RegisterError> {
        self.process.pass(Step::BeforeSwap).await;
        let swap = move |library: &Library| {
            let value = &mut library.register.lock().value;
            let won = *value == from;
            report::count(if won { "commits" } else { "swaps lost" });
            if won {
                *value = Some(to);
                library.truth.lock().note_swapped(to);
            }
            won
        };
        let outcome = self.call(true, swap).await;
        self.process.pass(Step::AfterSwap).await;
        outcome
    }
}
