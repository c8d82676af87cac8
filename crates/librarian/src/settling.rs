//! Step 8 of a write: holding back the acknowledgment of a commit until open readers have had time to hear of it.
//!
//! A reader that follows the library sends its query without waiting for its pin, at the newest snapshot that it knows.
//! That is allowed unless the pin shows a later snapshot to be *settled*. So a commit is published at once, settled a
//! little later, and only then acknowledged. The pause is for speed alone. Whatever any clock does, no write is
//! acknowledged before a write quorum has said that it is settled.

use std::collections::VecDeque;
use std::sync::Arc;

use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::timing::{LONGEST_SETTLING, STRAGGLER_LIMIT};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Librarian, delivery, watch};

#[derive(Default)]
pub struct Settling {
    /// The heads that this librarian has lately published, oldest first.
    published: Mutex<VecDeque<Published>>,
    /// Unlike a watch channel it wakes its waiters in order, which lets a simulation be replayed.
    was_published: Notify,
    /// Held while the servers are told, so that the writes which fall due meanwhile share the next round.
    /// It holds when a round last found too few servers, and what it found.
    telling: Arc<tokio::sync::Mutex<Option<(Instant, String)>>>,
}

#[derive(Clone, Copy)]
struct Published {
    head: Head,
    at: Instant,
    is_settled: bool,
}

impl Settling {
    /// A write quorum has this head. In a library that does not wait, that has settled it too.
    /// Readers could hear of it `since` most servers had it, so a slow disk's sync runs beside the pause.
    pub fn note_published(&self, head: Head, since: Instant, is_settled: bool) {
        let mut published = self.published.lock();
        while published.get(1).is_some_and(|next| next.at.elapsed() > LONGEST_SETTLING) {
            published.pop_front();
        }
        // Numbers come again after a register has been recovered.
        published.retain(|earlier| earlier.head.number() < head.number() || earlier.head.id == head.id);
        published.push_back(Published { head, at: since, is_settled });
        self.was_published.notify_waiters();
    }

    /// Waits until a head has been published that holds `snapshot`, and returns the first.
    async fn first_holding(&self, snapshot: u64) -> Published {
        loop {
            let next = self.was_published.notified();
            if let Some(&first) = self.published.lock().iter().find(|one| one.head.number() >= snapshot) {
                return first;
            }
            next.await;
        }
    }

    fn is_settled(&self, snapshot: u64) -> bool {
        self.published.lock().iter().any(|one| one.is_settled && one.head.number() >= snapshot)
    }

    fn note_settled(&self, head: Head) {
        let settle = |one: &mut Published| one.is_settled |= one.head.id == head.id;
        self.published.lock().iter_mut().for_each(settle);
    }
}

impl Librarian {
    /// Returns once every retrieval that starts later will see `snapshot`.
    pub(crate) async fn settle(self: &Arc<Self>, snapshot: u64) -> Result<(), Refusal> {
        let members = self.membership.members();
        let limit = members.roster.settling() + STRAGGLER_LIMIT;
        // A round would find an outage by itself, but only after the pause.
        let outcome = tokio::select! {
            biased;
            outcome = timeout(limit, self.settle_when_due(snapshot)) => outcome.unwrap_or(Err(Refusal::TimedOut)),
            refusal = watch::until_servers_are_lost(&members, Instant::now()) => Err(refusal),
        };
        outcome.map_err(|refusal| Refusal::Undecided(format!("it is stored, but may not be visible yet: {refusal}")))
    }

    async fn settle_when_due(self: &Arc<Self>, snapshot: u64) -> Result<(), Refusal> {
        let (settling, pause) = (&self.settling, self.membership.members().roster.settling());
        let first = settling.first_holding(snapshot).await;
        if settling.is_settled(snapshot) {
            return Ok(());
        }
        sleep_until(first.at + pause).await;

        let queued = Instant::now();
        let mut telling = settling.telling.clone().lock_owned().await;
        if settling.is_settled(snapshot) {
            return Ok(());
        }
        // Those that queued behind a failed round would only wait as long again for the same news.
        if let Some((_, why)) = telling.as_ref().filter(|(at, _)| *at > queued) {
            return Err(Refusal::Unavailable(why.clone()));
        }
        let due = settling.published.lock().iter().rfind(|one| one.at.elapsed() >= pause).map(|one| one.head);
        let head = due.filter(|due| due.number() >= snapshot).unwrap_or(first.head);
        // In a task of its own, or a writer could begin one round after another by taking its call back.
        let librarian = self.clone();
        let round = tokio::spawn(async move {
            let outcome = delivery::publish(&librarian.membership.members(), head, true).await.map(drop);
            match &outcome {
                Ok(()) => librarian.settling.note_settled(head),
                Err(Refusal::Unavailable(why)) => *telling = Some((Instant::now(), why.clone())),
                Err(_) => {}
            }
            outcome
        });
        round.await.unwrap_or(Err(Refusal::Broken))
    }
}
