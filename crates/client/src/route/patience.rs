//! When to give a relay up for another: once it falls silent, or has used its part of the time.

use std::future::pending;

use lanternfold_protocol::Refusal;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Route, SILENCE, is_heard};
use crate::device::Setback;

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Pin,
    Query,
}

impl Route<'_> {
    /// Gives `work` up if the relay stops showing signs of life while there is another to try.
    pub async fn while_heard<T>(&self, work: impl Future<Output = Result<T, Setback>>) -> Result<T, Setback> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = self.until_silent() => Err(Refusal::Broken.into()),
        }
    }

    async fn until_silent(&self) {
        let Some(relay) = self.peer().filter(|_| self.has_another()) else { return pending().await };
        sleep(SILENCE / 2).await;
        while let Some(rest) = SILENCE.checked_sub(relay.health().silence).filter(|rest| !rest.is_zero()) {
            sleep(rest).await;
        }
    }

    /// While there is another relay to try, one that is alive but stalls gets only a part of the time allowed.
    pub(super) async fn in_time<T>(
        &self,
        deadline: Instant,
        step: Step,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let part = if step == Step::Pin { 0.3 } else { 0.55 };
        let its_part = Instant::now() + self.shared.options.deadline.mul_f32(part);
        let mut work = std::pin::pin!(work);
        match timeout_at(deadline.min(its_part), &mut work).await {
            Ok(outcome) => outcome,
            // Only a relay that can be heard may be overloaded, and so keep its readers from the servers.
            Err(_) if self.has_another() && self.peer().is_some_and(|relay| !is_heard(relay)) => Err(Refusal::Broken),
            Err(_) if self.has_a_better(step) => Err(Refusal::Behind),
            Err(_) => timeout_at(deadline, work).await.unwrap_or(Err(Refusal::Behind)),
        }
    }

    fn has_another(&self) -> bool {
        let is_any_back = || self.passed_over.iter().any(|relay| is_heard(&relay.peer));
        self.relay.is_some() && (self.rival().is_some() || is_any_back())
    }

    /// A late pin has just tried the rival too. If that is silent, this relay's word on its trouble is worth the wait.
    fn has_a_better(&self, step: Step) -> bool {
        let is_futile = step == Step::Pin && self.rival().is_some_and(|rival| rival.peer.health().is_doubtful());
        self.has_another() && !is_futile
    }
}
