//! Putting and deleting. Each write carries an id, so it can be retried with any librarian and applies at most once.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use lanternfold_net::gather::quorum::{NO_LIMIT, any_of, first_of};
use lanternfold_protocol::catalog::Receipt;
use lanternfold_protocol::messages::{Call, GetStatus, Settle, State, Write, WriteIndex};
use lanternfold_protocol::timing::{
    BEAT, WRITER_CALL_LIMIT, WRITER_PATIENCE, WRITER_PATIENCE_IN_DOUBT, WRITER_SEARCH_DEADLINE, WRITER_SHORT_PATIENCE,
};
use lanternfold_protocol::{Members, Peer, Refusal};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::NetworkHalf;
use crate::Error;

/// For asking the other librarians whether they could do better.
const SEARCH_LIMIT: Duration = Duration::from_secs(1);
/// A snapshot that was learned within this time is recent enough for the next write.
const BASE_LIFETIME: Duration = Duration::from_secs(1);
/// For so long after a revocation a writer may still believe the librarian.
const ROSTER_LIFETIME: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

/// A request that a librarian applies at most once.
pub trait AnyWrite: Call<Reply = Receipt> + Clone {
    /// See [`Write::after`].
    fn set_after(&mut self, snapshot: u64);
}

impl AnyWrite for Write {
    fn set_after(&mut self, snapshot: u64) {
        self.after = snapshot;
    }
}

impl AnyWrite for WriteIndex {
    fn set_after(&mut self, snapshot: u64) {
        self.after = snapshot;
    }
}

impl NetworkHalf {
    /// Takes up a librarian's roster, if one answers soon and has a newer one.
    pub async fn learn_roster_from_a_librarian(&self) {
        let members = self.members();
        let learn = |librarian| self.membership.learn_from(librarian);
        _ = timeout(WRITER_SHORT_PATIENCE, any_of(&members.librarians, BEAT, learn)).await;
    }

    /// Tries one librarian after another until the write is acknowledged, or trying again is of no use.
    pub async fn write(&self, write: impl AnyWrite) -> Result<Receipt, Error> {
        // Beside the tries, so that it never makes a refusal later.
        let watch_the_roster = async {
            self.check_librarians(ROSTER_LIFETIME).await;
            loop {
                sleep(BASE_LIFETIME).await;
                self.check_librarians(BASE_LIFETIME).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.keep_trying(write) => outcome,
            never = watch_the_roster => never,
        }
    }

    async fn keep_trying(&self, mut write: impl AnyWrite) -> Result<Receipt, Error> {
        let mut tries = Tries::new();
        loop {
            let (members, turn) = (self.members(), self.librarian.load(Relaxed));
            let in_office: Vec<_> = in_office(&members).collect();
            if in_office.is_empty() {
                // The tenant may have added one since.
                self.check_librarians(Duration::ZERO).await;
                if self.members().roster.version > members.roster.version {
                    continue;
                }
                return Err(tries.into_error(Refusal::Unreachable));
            }
            let at = in_office[turn % in_office.len()];
            let librarian = &members.librarians[at];

            // 1. Learn a recent snapshot, the write's base: librarians look for its id in the commits after that one.
            // Once a librarian has turned the write down, there is little time for this.
            let base = match tries.turned_down.clone().filter(|_| !tries.maybe_applied) {
                None => self.base(librarian).await,
                Some(refusal) => match timeout_at(tries.started + WRITER_SHORT_PATIENCE, self.base(librarian)).await {
                    Ok(base) => base,
                    Err(_) if self.turn_to_an_able_librarian(&members, &mut tries).await => continue,
                    Err(_) => return Err(refusal.into()),
                },
            };

            // 2. Send the write, and believe a receipt only under a recent roster.
            let outcome = async { self.send_write(librarian, &mut write, base?, &mut tries).await }.await;
            if outcome.is_ok() {
                self.check_librarians(ROSTER_LIFETIME).await;
            }
            let now = self.members();
            if now.roster.revoked.contains(&librarian.node.key) || now.role_of(&librarian.node.key).is_none() {
                // Whatever it says may be a thief's word.
                tries.maybe_applied |= outcome.is_ok();
                *self.write_base.lock() = None;
                continue;
            }
            let refusal = match outcome {
                Ok(receipt) => return Ok(receipt),
                Err(refusal) => refusal,
            };

            // 3. Choose the snapshot and the librarian for the next try, which may be another write's.
            tries.note(&refusal);
            match &refusal {
                Refusal::Expired(head) => self.remember_base(head.number()),
                Refusal::Busy | Refusal::Throttled | Refusal::Denied(_) | Refusal::Invalid(_) => {}
                _ => {
                    *self.write_base.lock() = None;
                    _ = self.librarian.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
                }
            }

            // 4. Try again while there is time.
            let have_changed = self.members().roster.librarians != members.roster.librarians;
            if have_changed || tries.may_go_on_after(&refusal, in_office.len()) {
                sleep(PAUSE).await;
                continue;
            }

            // 5. If the fault may be this librarian's alone, look for one that hears from the servers.
            if is_silence(&refusal) || matches!(refusal, Refusal::Unavailable(_) | Refusal::Undecided(_)) {
                tries.in_vain.push(at);
                if self.turn_to_an_able_librarian(&members, &mut tries).await {
                    continue;
                }
            }
            return Err(tries.into_error(refusal));
        }
    }

    /// Takes a newer roster from the servers, or from a relay if they are out of reach, unless that was done within
    /// `spacing`. A librarian that is dead cannot name its successor, and one that was stolen would not.
    async fn check_librarians(&self, spacing: Duration) {
        let mut checked = self.librarians_checked.lock().await;
        if checked.is_some_and(|at| at.elapsed() < spacing) {
            return;
        }
        self.ask_given_servers_if_far_from_them().await;
        let members = self.members();
        let servers: Vec<_> = members.servers().collect();
        let learn = |at: usize| self.membership.learn_from(servers[(self.options.home + at) % servers.len()]);
        let needed = members.roster.scheme.colluders + 1;
        let from_servers = first_of(servers.len(), needed, NO_LIMIT, |_, waited| waited > BEAT, learn);
        if !timeout(SEARCH_LIMIT / 2, from_servers).await.is_ok_and(|replies| replies.is_ok()) {
            let from_relays = join_all(members.relays.iter().map(|relay| self.membership.learn_from(relay)));
            _ = timeout(SEARCH_LIMIT / 2, from_relays).await;
        }
        *checked = Some(Instant::now());
    }

    /// Has some librarian settle the provisional writes up to `snapshot`.
    pub async fn settle(&self, snapshot: u64) -> Result<(), Error> {
        let members = self.members();
        let mut librarians: Vec<_> = in_office(&members).map(|at| &members.librarians[at]).collect();
        let first = self.librarian.load(Relaxed) % librarians.len().max(1);
        librarians.rotate_left(first);
        let patience = members.roster.settling() + WRITER_SHORT_PATIENCE;
        let settled = any_of(librarians, patience, |librarian| librarian.call(Settle(snapshot)));
        match timeout(WRITER_PATIENCE_IN_DOUBT, settled).await.unwrap_or(Err(Refusal::TimedOut)) {
            Ok(()) => Ok(()),
            Err(Refusal::Undecided(why)) => Err(Error::UnknownOutcome(why)),
            Err(refusal) => Err(Error::UnknownOutcome(format!("it is stored, but may not be visible yet: {refusal}"))),
        }
    }

    async fn send_write(
        &self,
        librarian: &Peer,
        write: &mut impl AnyWrite,
        base: u64,
        tries: &mut Tries,
    ) -> Result<Receipt, Refusal> {
        // A librarian looks for the write's id in the commits after this snapshot, so it must not pass an earlier try.
        if !tries.maybe_applied {
            write.set_after(base);
        }
        let outcome = timeout(WRITER_CALL_LIMIT, librarian.call(write.clone())).await.unwrap_or(Err(Refusal::Broken));
        tries.maybe_applied |= matches!(outcome, Err(Refusal::Broken | Refusal::Undecided(_) | Refusal::Malformed));
        outcome.inspect(|receipt| self.remember_base(receipt.snapshot))
    }

    /// A librarian cannot tell its own partition from an outage, and there is no time to let each in turn find out. So we
    /// ask all that have not been tried in vain at once whether they hear from the servers. Returns whether one does.
    async fn turn_to_an_able_librarian(&self, members: &Members, tries: &mut Tries) -> bool {
        // A no may be a moment's doubt, so each is asked again for as long as the search lasts.
        let ask = async |at: usize| loop {
            match members.librarians[at].call(GetStatus).await {
                Ok(status) if status.reaches_servers && status.state == State::Ready => break Ok((at, status.applied)),
                Ok(_) => sleep(PAUSE).await,
                Err(_) => break Err(()),
            }
        };
        let others = in_office(members).filter(|at| !tries.in_vain.contains(at));
        let calls: Vec<_> = others.map(|at| Box::pin(ask(at))).collect();
        if calls.is_empty() {
            return false;
        }
        let first = timeout_at(tries.search_deadline.min(Instant::now() + SEARCH_LIMIT), select_ok(calls)).await;
        let Ok(Ok(((able, snapshot), _))) = first else { return false };
        tries.in_vain.push(able);
        self.librarian.store(able, Relaxed);
        self.remember_base(snapshot);
        true
    }

    /// A recent snapshot. Asking for it also finds out that a librarian is gone before a write is put in doubt by that.
    async fn base(&self, librarian: &Peer) -> Result<u64, Refusal> {
        let known = *self.write_base.lock();
        if let Some((snapshot, _)) = known.filter(|(_, at)| at.elapsed() < BASE_LIFETIME) {
            return Ok(snapshot);
        }
        let status = timeout(WRITER_SHORT_PATIENCE, librarian.call(GetStatus)).await;
        let snapshot = status.unwrap_or(Err(Refusal::Unreachable))?.applied;
        self.remember_base(snapshot);
        Ok(snapshot)
    }

    fn remember_base(&self, snapshot: u64) {
        *self.write_base.lock() = Some((snapshot, Instant::now()));
    }
}

/// What the tries of one write have shown so far.
struct Tries {
    started: Instant,
    count: usize,
    /// Whether one of them may have taken effect, so that the write can no longer be reported as refused.
    maybe_applied: bool,
    /// The last word of a librarian that it cannot commit.
    turned_down: Option<Refusal>,
    /// The positions of the librarians that are not worth turning to again.
    in_vain: Vec<usize>,
    /// When to stop looking for another.
    search_deadline: Instant,
}

impl Tries {
    fn new() -> Self {
        let started = Instant::now();
        let search_deadline = started + WRITER_SEARCH_DEADLINE;
        Self { started, count: 0, maybe_applied: false, turned_down: None, in_vain: Vec::new(), search_deadline }
    }

    fn note(&mut self, refusal: &Refusal) {
        self.count += 1;
        if matches!(refusal, Refusal::Unavailable(_)) {
            self.turned_down = Some(refusal.clone());
        }
        if is_silence(refusal) && self.maybe_applied {
            self.search_deadline = self.started + WRITER_PATIENCE_IN_DOUBT;
        }
    }

    fn may_go_on_after(&self, refusal: &Refusal, librarians: usize) -> bool {
        let within = |patience| self.started.elapsed() < patience;
        match refusal {
            Refusal::Denied(_) | Refusal::Invalid(_) | Refusal::Stalling => false,
            Refusal::Expired(_) => !self.maybe_applied && within(WRITER_PATIENCE),
            Refusal::Busy | Refusal::Throttled => within(2 * WRITER_PATIENCE),
            Refusal::OtherLibrarian => within(WRITER_PATIENCE_IN_DOUBT),
            _ if is_silence(refusal) && self.maybe_applied => within(WRITER_PATIENCE_IN_DOUBT),
            _ => within(WRITER_PATIENCE) || (is_silence(refusal) && self.count < librarians),
        }
    }

    /// What the caller is told when `last` ended the last try.
    fn into_error(self, last: Refusal) -> Error {
        match last {
            Refusal::Undecided(why) => Error::UnknownOutcome(why),
            _ if self.maybe_applied => Error::UnknownOutcome(last.to_string()),
            _ if is_silence(&last) => {
                self.turned_down.map_or_else(|| Error::unavailable("no librarian can be reached"), Error::from)
            }
            _ => last.into(),
        }
    }
}

/// The positions of the librarians that have not been revoked.
fn in_office(members: &Members) -> impl Iterator<Item = usize> {
    (0..members.librarians.len()).filter(|&at| !members.roster.revoked.contains(&members.librarians[at].node.key))
}

fn is_silence(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Broken | Refusal::Unreachable)
}
