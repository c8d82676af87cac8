//! Sending one set of queries, and collecting what comes back unread.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lanternfold_gather::{Breadth, Gathering};
use lanternfold_protocol::messages::Retrieve;
use lanternfold_protocol::{Fleet, Peer};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Route;
use super::patience::Step;
use crate::Delivery;
use crate::device::Setback;
use crate::retrieval::Target;

impl Route<'_> {
    pub async fn retrieve(&self, target: Target, deadline: Instant) -> Result<Delivery, Setback> {
        let (fleet, head) = (self.shared.membership.fleet(), target.head());
        let Some(relay) = self.peer() else { return self.retrieve_directly(&fleet, target, deadline).await };
        let (sealed, opener) = target.seal(&fleet)?;
        let folds = self.in_time(deadline, Step::Query, relay.call(Retrieve { head, sealed })).await?;
        Ok(Delivery::of_folds(opener, folds.0))
    }

    async fn retrieve_directly(
        &self,
        fleet: &Arc<Fleet>,
        target: Target,
        deadline: Instant,
    ) -> Result<Delivery, Setback> {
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
            let addresses = |servers: BTreeMap<usize, Arc<Peer>>| {
                servers.iter().map(|(&share, peer)| (share, peer.node.address.clone())).collect()
            };
            _ = sender.send(all.into_iter().map(|(answers, servers)| (answers, addresses(servers))).collect());
            drop(unsettled);
        });
        Ok(Delivery::of_answers(opener, first, spares))
    }
}
