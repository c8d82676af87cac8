//! The way from a reader to the servers.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lanternfold_catalog::Head;
use lanternfold_gather::history::Peers;
use lanternfold_gather::{Gathering, attestations};
use lanternfold_protocol::Refusal;
use lanternfold_trust::Digest;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::device::Setback;
use crate::retrieval::Target;
use crate::{Retrieved, Shared};

pub struct Route<'a> {
    shared: &'a Shared,
}

impl<'a> Route<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self { shared }
    }

    /// The newest head that a quorum of servers attest to now.
    pub async fn pin(&self) -> Result<Head, Setback> {
        let (fleet, challenge) = (self.shared.membership.fleet(), Digest(rand::random()));
        let pinned = attestations(&fleet, &self.home_first((0..fleet.cells.len()).collect()), challenge).await?;
        let cell = fleet.roster.cells.iter().position(|cell| cell.id == pinned.cell).expect("we asked this cell");
        if let Some((share, _)) =
            pinned.attestations.iter().find(|(_, attestation)| attestation.roster > fleet.roster.version)
        {
            _ = timeout(Duration::from_millis(500), self.shared.membership.learn_from(&fleet.cells[cell][*share]))
                .await;
            if self.shared.membership.fleet().roster.version > fleet.roster.version {
                return Err(Setback::Afresh);
            }
        }
        Ok(pinned.verify(&fleet, challenge)?)
    }

    pub fn history(&self) -> Peers {
        Peers::new(self.shared.membership.fleet().servers(), self.shared.options.home)
    }

    pub async fn retrieve(&self, target: Target, deadline: Instant) -> Result<Retrieved, Setback> {
        let (fleet, head, ticket) = (self.shared.membership.fleet(), target.head(), rand::random());
        let (sealed, opener) = target.seal(&fleet)?;
        let gather = |slice| Gathering::new(&fleet, &self.home_first(fleet.replicas(slice)), head, &sealed, ticket);
        let mut slices: Vec<_> = (0..fleet.roster.scheme.slices).map(gather).collect();
        let first = timeout_at(deadline, try_join_all(slices.iter_mut().map(Gathering::enough))).await;
        let first = first.map_err(|_| Refusal::Behind)??;

        // The spares are collected whether or not they turn out to be needed, so the servers cannot tell if they were.
        let (sender, spares) = oneshot::channel();
        let unsettled = self.shared.unsettled.clone().read_owned().await;
        tokio::spawn(async move {
            _ = sender.send(join_all(slices.into_iter().map(Gathering::with_spares)).await);
            drop(unsettled);
        });
        let error = match opener.open_answers(&first) {
            Ok(retrieved) => return Ok(retrieved),
            Err(error) => error,
        };
        let Ok(mut all) = spares.await else { return Err(Setback::Final(error)) };
        let mut liars = Vec::new();
        for (slice, (answers, servers)) in all.iter_mut().enumerate() {
            // With too many wrong answers to tell which, the check below fails as the first one did.
            let wrong = opener.liars(slice, answers).unwrap_or_default();
            liars.extend(
                answers
                    .iter()
                    .zip(servers)
                    .filter(|((share, _), _)| wrong.contains(share))
                    .map(|(_, peer)| peer.node.address.clone()),
            );
            answers.retain(|(share, _)| !wrong.contains(share));
        }
        let corrected = opener.open_answers(&all.into_iter().map(|(answers, _)| answers).collect::<Vec<_>>());
        corrected.map(|retrieved| Retrieved { liars, ..retrieved }).map_err(Setback::Final)
    }

    fn home_first(&self, mut cells: Vec<usize>) -> Vec<usize> {
        let first = self.shared.options.home % cells.len();
        cells.rotate_left(first);
        cells
    }
}
