//! Putting and deleting. Each write carries an id, so it can be retried with any librarian and applies at most once.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::select_ok;
use lanternfold_net::gather::quorum::any_of;
use lanternfold_protocol::catalog::{Name, Receipt, Upload, WriteId};
use lanternfold_protocol::messages::{GetStatus, State, Write};
use lanternfold_protocol::timing::{
    BEAT, WRITER_CALL_LIMIT, WRITER_PATIENCE, WRITER_PATIENCE_IN_DOUBT, WRITER_SEARCH_DEADLINE, WRITER_SHORT_PATIENCE,
};
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::NetworkHalf;
use crate::Error;

/// For asking the other librarians whether they could do better.
const SEARCH_LIMIT: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(100);

impl NetworkHalf {
    /// Takes up a librarian's roster, if one answers soon and has a newer one.
    pub async fn learn_roster_from_a_librarian(&self) {
        let members = self.members();
        let learn = |librarian| self.membership.learn_from(librarian);
        _ = timeout(WRITER_SHORT_PATIENCE, any_of(&members.librarians, BEAT, learn)).await;
    }

    pub async fn write(&self, id: WriteId, name: Name, document: Option<Upload>) -> Result<Receipt, Error> {
        let started = Instant::now();
        let mut write = Write { id, after: 0, name, document };
        let (mut maybe_applied, mut tries) = (false, 0);
        let mut turned_down: Option<Refusal> = None;
        let (mut search_deadline, mut in_vain) = (started + WRITER_SEARCH_DEADLINE, Vec::new());
        loop {
            let members = self.members();
            let turn = self.librarian.load(Relaxed);
            let librarian = &members.librarians[turn % members.librarians.len()];
            let base = match turned_down.as_ref().filter(|_| !maybe_applied) {
                None => self.base(librarian).await,
                Some(refusal) => match timeout_at(started + WRITER_SHORT_PATIENCE, self.base(librarian)).await {
                    Ok(base) => base,
                    Err(_) if self.turn_to_an_able_librarian(&members, &mut in_vain, search_deadline).await => continue,
                    Err(_) => return Err(refusal.clone().into()),
                },
            };
            let refusal = match base {
                Err(refusal) => refusal,
                Ok(base) => {
                    if !maybe_applied {
                        write.after = base;
                    }
                    match timeout(WRITER_CALL_LIMIT, librarian.call(write.clone()))
                        .await
                        .unwrap_or(Err(Refusal::Broken))
                    {
                        Ok(receipt) => {
                            *self.write_base.lock() = Some((receipt.snapshot, Instant::now()));
                            return Ok(receipt);
                        }
                        Err(refusal) => {
                            maybe_applied |=
                                matches!(refusal, Refusal::Broken | Refusal::Undecided(_) | Refusal::Malformed);
                            refusal
                        }
                    }
                }
            };
            let silent = matches!(refusal, Refusal::Broken | Refusal::Unreachable);
            match &refusal {
                Refusal::Expired(head) => *self.write_base.lock() = Some((head.number(), Instant::now())),
                Refusal::Busy | Refusal::Throttled | Refusal::Denied(_) | Refusal::Invalid(_) => {}
                _ => {
                    *self.write_base.lock() = None;
                    _ = self.librarian.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
                }
            }
            tries += 1;
            if matches!(refusal, Refusal::Unavailable(_)) {
                turned_down = Some(refusal.clone());
            }
            let retry = match &refusal {
                Refusal::Denied(_) | Refusal::Invalid(_) | Refusal::Stalling => false,
                Refusal::Expired(_) => !maybe_applied && started.elapsed() < WRITER_PATIENCE,
                Refusal::Busy | Refusal::Throttled => started.elapsed() < 2 * WRITER_PATIENCE,
                // Another librarian is the one that commits.
                Refusal::Behind => started.elapsed() < WRITER_PATIENCE_IN_DOUBT,
                _ if silent && maybe_applied => started.elapsed() < WRITER_PATIENCE_IN_DOUBT,
                _ => started.elapsed() < WRITER_PATIENCE || (silent && tries < members.librarians.len()),
            };
            if silent && maybe_applied {
                search_deadline = started + WRITER_PATIENCE_IN_DOUBT;
            }
            if !retry {
                if silent || matches!(refusal, Refusal::Unavailable(_) | Refusal::Undecided(_)) {
                    in_vain.push(turn % members.librarians.len());
                    if self.turn_to_an_able_librarian(&members, &mut in_vain, search_deadline).await {
                        continue;
                    }
                }
                return Err(match refusal {
                    Refusal::Undecided(why) => Error::UnknownOutcome(why),
                    _ if maybe_applied => Error::UnknownOutcome(refusal.to_string()),
                    _ if silent => {
                        turned_down.map_or_else(|| Error::unavailable("no librarian can be reached"), Error::from)
                    }
                    _ => refusal.into(),
                });
            }
            sleep(PAUSE).await;
        }
    }

    /// A librarian cannot tell its own partition from an outage, and there is no time to let each in turn find out. So we
    /// ask all that are not `in_vain` at once whether they hear from the servers. Returns whether one does.
    async fn turn_to_an_able_librarian(&self, members: &Members, in_vain: &mut Vec<usize>, deadline: Instant) -> bool {
        let ask = async |at: usize| match members.librarians[at].call(GetStatus).await {
            Ok(status) if status.reaches_servers && status.state == State::Ready => Ok((at, status.applied)),
            _ => Err(()),
        };
        let others = (0..members.librarians.len()).filter(|at| !in_vain.contains(at));
        let calls: Vec<_> = others.map(|at| Box::pin(ask(at))).collect();
        if calls.is_empty() {
            return false;
        }
        let first = timeout_at(deadline.min(Instant::now() + SEARCH_LIMIT), select_ok(calls)).await;
        let Ok(Ok(((able, snapshot), _))) = first else { return false };
        in_vain.push(able);
        self.librarian.store(able, Relaxed);
        *self.write_base.lock() = Some((snapshot, Instant::now()));
        true
    }

    /// A recent snapshot. Asking for it also finds out that a librarian is gone before a write is put in doubt by that.
    async fn base(&self, librarian: &Peer) -> Result<u64, Refusal> {
        let known = *self.write_base.lock();
        if let Some((snapshot, _)) = known.filter(|(_, at)| at.elapsed() < Duration::from_secs(1)) {
            return Ok(snapshot);
        }
        let status = timeout(WRITER_SHORT_PATIENCE, librarian.call(GetStatus)).await;
        let snapshot = status.unwrap_or(Err(Refusal::Unreachable))?.applied;
        *self.write_base.lock() = Some((snapshot, Instant::now()));
        Ok(snapshot)
    }
}
