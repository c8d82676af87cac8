//! The way from a reader to the servers: through a relay, or without one by running the relay's code itself.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lanternfold_catalog::Head;
use lanternfold_gather::history::Peers;
use lanternfold_gather::{Breadth, Gathering, attestations, verify_pin};
use lanternfold_protocol::messages::{GetStatus, Pin, PinRound, Pinned, Retrieve};
use lanternfold_protocol::{Fleet, Health, Peer, Refusal};
use lanternfold_trust::{Digest, PublicKey};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::device::Setback;
use crate::relays::Choice;
use crate::retrieval::Target;
use crate::{Delivery, Shared};

/// A relay that owes a reply and sends nothing at all for this long is left for another.
const SILENCE: Duration = Duration::from_millis(800);
/// How long a retrieval waits for a relay to learn of the reader's roster.
const ROSTER_PATIENCE: Duration = Duration::from_secs(1);
/// One retrieval tries no more relays than this.
const MOST_RELAYS: usize = 3;

#[derive(Clone)]
pub struct Route<'a> {
    shared: &'a Shared,
    began: Instant,
    relay: Option<Choice>,
    /// Relays that this retrieval has left, and whether any of them could be heard.
    left: Vec<PublicKey>,
    any_heard: bool,
    /// Those among them that were not even tried, as they had fallen silent before. That may be old news.
    passed_over: Vec<Choice>,
    /// A relay was full. One other gets a try, since overload is most often the same everywhere.
    was_turned_away: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Pin,
    Query,
}

impl<'a> Route<'a> {
    pub fn first(shared: &'a Shared) -> Self {
        let (relay, left, any_heard, passed_over, was_turned_away) = Default::default();
        let direct = Self { shared, began: Instant::now(), relay, left, any_heard, passed_over, was_turned_away };
        if shared.options.direct { direct } else { direct.onwards().expect("the servers can always be asked") }
    }

    /// Where to try after `refusal`, or else the reason to give.
    pub fn next_after(mut self, refusal: Refusal) -> Result<Self, Refusal> {
        let Some(relay) = self.relay.clone() else { return Err(refusal) };
        match refusal {
            Refusal::Throttled | Refusal::Denied(_) => Err(refusal),
            Refusal::Unreachable | Refusal::Broken | Refusal::Behind if self.was_turned_away => Err(Refusal::Busy),
            _ if self.was_turned_away => Err(refusal),
            Refusal::Busy => {
                let rival = self.rival().filter(|rival| !rival.peer.health().is_doubtful()).ok_or(refusal)?;
                self.left.push(relay.peer.node.key);
                Ok(Self { relay: Some(rival), was_turned_away: true, ..self })
            }
            _ => {
                self.any_heard |= !matches!(refusal, Refusal::Unreachable | Refusal::Broken);
                self.leave(&relay);
                self.onwards().ok_or(refusal)
            }
        }
    }

    /// The client's present relay, or if none can be reached the servers themselves.
    fn onwards(mut self) -> Option<Self> {
        while let Some(relay) = self.untried().into_iter().next() {
            if is_heard(&relay.peer) {
                return Some(Self { relay: Some(relay), ..self });
            }
            self.leave(&relay);
            self.passed_over.push(relay.clone());
            // Finds out whether it is back.
            tokio::spawn(async move { _ = timeout(Health::PATIENCE, relay.peer.call(GetStatus)).await });
        }
        // Silent ones get a second chance until their connections have failed. A relay that is merely overloaded must
        // not send its readers to the servers, past its admission.
        self.passed_over.sort_by_cached_key(|Choice { peer, .. }| (!peer.health().down, is_heard(peer)));
        self.relay =
            self.passed_over.pop_if(|Choice { peer, .. }| self.any_heard || !peer.health().down || is_heard(peer));
        (self.relay.is_some() || !self.any_heard).then_some(self)
    }

    fn leave(&mut self, relay: &Choice) {
        self.shared.relays.give_up(relay);
        self.left.push(relay.peer.node.key);
    }

    /// The relays that this retrieval may still use, in order.
    fn untried(&self) -> Vec<Choice> {
        let fleet = self.shared.membership.fleet();
        let relays = self.shared.relays.in_order(&fleet.relays);
        let untried = relays.filter(|relay| !self.left.contains(&relay.peer.node.key));
        untried.take(MOST_RELAYS.saturating_sub(self.left.len())).collect()
    }

    /// The best of them besides the one in use.
    fn rival(&self) -> Option<Choice> {
        let own = self.peer()?.node.key;
        let others = self.untried().into_iter().filter(|relay| relay.peer.node.key != own);
        others.min_by_key(|relay| relay.peer.health().is_doubtful())
    }

    fn peer(&self) -> Option<&Arc<Peer>> {
        self.relay.as_ref().map(|relay| &relay.peer)
    }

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

    /// The newest head that a quorum of servers attest to now.
    ///
    /// A pin is cheap, and waits in the same queues as answers do. So if it is late a second relay is asked too, and the
    /// first to reply carries the retrieval.
    pub async fn pin(&mut self, deadline: Instant) -> Result<Head, Setback> {
        let hedge = async {
            sleep(self.shared.relays.patience()).await;
            let Some(rival) = self.rival() else { return pending().await };
            let route = Self { relay: Some(rival), ..self.clone() };
            let Ok(head) = route.pin_here(deadline).await else { return pending().await };
            (route, head)
        };
        let (route, head) = tokio::select! {
            biased;
            outcome = self.while_heard(self.pin_here(deadline)) => return outcome,
            won = hedge => won,
        };
        *self = route;
        Ok(head)
    }

    async fn pin_here(&self, deadline: Instant) -> Result<Head, Setback> {
        let (fleet, started) = (self.shared.membership.fleet(), Instant::now());
        let (pinned, challenge) = self.in_time(deadline, Step::Pin, self.attestations(&fleet)).await?;
        let ahead = pinned.shares_ahead_of(fleet.roster.version);
        if !ahead.is_empty() {
            let share = ahead[self.shared.informant.fetch_add(1, Relaxed) % ahead.len()];
            let cell = fleet.roster.cells.iter().position(|cell| cell.id == pinned.cell);
            let knows = self.peer().or_else(|| fleet.cells[cell?].get(share));
            if let Some(peer) = knows {
                _ = timeout(SILENCE, self.shared.membership.learn_from(peer)).await;
            }
            // More than can lie say that there is a newer roster. It may replace stolen keys, so a relay that withholds
            // it must get no query sealed to the old ones.
            let is_certain = ahead.len() > fleet.roster.scheme.colluders;
            if is_certain || self.shared.membership.fleet().roster.version > fleet.roster.version {
                return Err(Setback::Afresh);
            }
        }
        // A relay that is itself about to learn of our roster may have asked servers that it has replaced.
        let is_dated = pinned.attestations.iter().any(|(_, attestation)| attestation.roster < fleet.roster.version);
        let head = match verify_pin(&fleet, &pinned, challenge) {
            Err(Refusal::Malformed) if is_dated && self.began.elapsed() < ROSTER_PATIENCE => {
                return Err(Setback::Afresh);
            }
            Err(Refusal::Malformed) if is_dated => return Err(Refusal::Broken.into()),
            verified => verified?,
        };
        self.shared.relays.note_pin(started.elapsed());
        Ok(head)
    }

    /// Attestations, unchecked, and a challenge that cannot have been known before now.
    async fn attestations(&self, fleet: &Fleet) -> Result<(Pinned, Digest), Refusal> {
        let nonce = rand::random();
        let PinRound { nonces, pinned } = match self.peer() {
            Some(relay) => relay.call(Pin(nonce)).await?,
            None => {
                let cells = self.home_first((0..fleet.cells.len()).collect());
                PinRound {
                    nonces: vec![nonce],
                    pinned: attestations(fleet, &cells, &self.shared.standings, PinRound::challenge(&[nonce])).await?,
                }
            }
        };
        if nonces.contains(&nonce) { Ok((pinned, PinRound::challenge(&nonces))) } else { Err(Refusal::Malformed) }
    }

    pub fn history(&self) -> Peers {
        match self.peer() {
            Some(relay) => Peers::new([relay], 0),
            None => Peers::new(self.shared.membership.fleet().servers(), self.shared.options.home),
        }
    }

    pub async fn retrieve(&self, target: Target, deadline: Instant) -> Result<Delivery, Setback> {
        let (fleet, head) = (self.shared.membership.fleet(), target.head());
        let Some(relay) = self.peer() else { return self.retrieve_directly(&fleet, target, deadline).await };
        let (sealed, opener) = target.seal(&fleet)?;
        let folds = self.in_time(deadline, Step::Query, relay.call(Retrieve { head, sealed })).await?;
        Ok(Delivery::of_folds(opener, folds.0))
    }

    async fn retrieve_directly(&self, fleet: &Fleet, target: Target, deadline: Instant) -> Result<Delivery, Setback> {
        let (head, ticket, standings) = (target.head(), rand::random(), &self.shared.standings);
        let (sealed, opener) = target.seal(fleet)?;
        let gather = |slice| {
            Gathering::new(
                fleet,
                &self.home_first(fleet.replicas(slice)),
                standings,
                Breadth::Everyone,
                head,
                &sealed,
                ticket,
            )
        };
        let mut slices: Vec<_> = (0..fleet.roster.scheme.slices).map(gather).collect();
        let first = self.in_time(deadline, Step::Query, try_join_all(slices.iter_mut().map(Gathering::enough))).await?;

        // The spares are collected whether or not they turn out to be needed, so the servers cannot tell if they were.
        let (sender, spares) = oneshot::channel();
        let unsettled = self.shared.unsettled.clone().read_owned().await;
        tokio::spawn(async move {
            let all = join_all(slices.into_iter().map(Gathering::with_spares)).await;
            let addresses = |servers: Vec<Arc<Peer>>| servers.iter().map(|peer| peer.node.address.clone()).collect();
            _ = sender.send(all.into_iter().map(|(answers, servers)| (answers, addresses(servers))).collect());
            drop(unsettled);
        });
        Ok(Delivery::of_answers(opener, first, spares))
    }

    /// While there is another relay to try, one that is alive but stalls gets only a part of the time allowed.
    async fn in_time<T>(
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

    fn home_first(&self, mut cells: Vec<usize>) -> Vec<usize> {
        let first = self.shared.options.home % cells.len();
        cells.rotate_left(first);
        cells
    }
}

fn is_heard(relay: &Peer) -> bool {
    relay.health().silence < SILENCE
}
