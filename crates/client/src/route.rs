//! The way from a reader to the servers: through a relay, or without one by running the relay's code itself.
//!
//! This file chooses the way, [`patience`] says when to give one up, and [`pin`] and [`query`] travel it. All of it
//! follows from timeouts and refusals alone.

mod patience;
mod pin;
mod query;

use std::sync::Arc;
use std::time::Duration;

use lanternfold_gather::history::Peers;
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::{Health, Peer, Refusal};
use lanternfold_trust::PublicKey;
use tokio::time::{Instant, timeout};

use crate::Shared;
use crate::relays::Choice;

/// A relay that owes a reply and sends nothing at all for this long is left for another.
const SILENCE: Duration = Duration::from_millis(800);
/// One retrieval tries no more relays than this.
const MOST_RELAYS: usize = 3;

#[derive(Clone)]
pub struct Route<'a> {
    shared: &'a Shared,
    began: Instant,
    /// `None` if the servers are asked directly.
    relay: Option<Choice>,
    /// Relays that this retrieval has left, and whether any of them could be heard.
    left: Vec<PublicKey>,
    any_heard: bool,
    /// Those among them that were not even tried, as they had fallen silent before. That may be old news.
    passed_over: Vec<Choice>,
    /// A relay was full. One other gets a try, since overload is most often the same everywhere.
    was_turned_away: bool,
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

    pub fn history(&self) -> Peers {
        match self.peer() {
            Some(relay) => Peers::new([relay], 0),
            None => Peers::new(self.shared.membership.fleet().servers(), self.shared.options.home),
        }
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
