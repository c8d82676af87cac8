//! Seeing that a commit which has waited to be published is still on enough disks.
//!
//! This keeps reads going and acknowledgments true. It is not what keeps documents safe: a head can be held up after any
//! check that is made here, so servers remove nothing on a head's word.

use futures::future::try_join_all;
use lanternfold_net::gather::quorum::of_cell;
use lanternfold_net::gather::stripe_pieces;
use lanternfold_protocol::catalog::{Manifest, Piece};
use lanternfold_protocol::messages::GetHoldings;
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};
use tokio::time::timeout;

use super::Committer;
use crate::{delivery, wide};

impl Committer {
    /// Returns once a write quorum holds the pieces of `manifest`, or its head is out anyway.
    pub(super) async fn see_that_it_is_staged(&self, members: &Members, manifest: &Manifest) -> Result<(), Refusal> {
        let is_fresh = self.staged.is_some_and(|(id, at)| id == manifest.id() && at.elapsed() < LINK_PATIENCE);
        if is_fresh || is_staged(members, manifest).await {
            return Ok(());
        }
        let pieces = async {
            wide::see_that_they_are_shelved(members, &Vec::from_iter(manifest.shelved()), || std::future::ready(false))
                .await?;
            try_join_all(Vec::from_iter(manifest.coded().map(|root| every_piece(members, root)))).await
        };
        let outcome = match pieces.await {
            Ok(pieces) => {
                let parcels = Vec::from_iter(pieces.into_iter().map(Into::into));
                delivery::stage(&self.librarian, members, manifest, &parcels, true).await.map(drop)
            }
            Err(Refusal::Missing | Refusal::Unshelved(_)) => Err(Refusal::Unavailable(format!(
                "writes are stopped: too few servers hold the pieces of snapshot {}, which was never published; if \
                 none can be brought back, run `lanternfold tenant declare-loss` and then `lanternfold recover-register`",
                manifest.number
            ))),
            Err(refusal) => Err(refusal),
        };
        // Its author may have published it meanwhile, and gone on.
        if outcome.is_err() && self.check_for_a_rival(members, manifest.id()).await?.number >= manifest.number {
            return Ok(());
        }
        outcome
    }
}

async fn is_staged(members: &Members, manifest: &Manifest) -> bool {
    let servers = &members.servers;
    let holds = async |share: usize| {
        let holdings = servers[share].call(GetHoldings(manifest.parent_id())).await?;
        holdings.staged.contains(&manifest.id()).then_some(()).ok_or(Refusal::Missing)
    };
    let quorum = of_cell(servers, members.roster.scheme.write_quorum(), None, holds);
    matches!(timeout(LINK_PATIENCE, quorum).await, Ok(Ok(_)))
}

/// Every share's piece under `root`, rebuilt from those that the servers have.
pub async fn every_piece(members: &Members, root: Digest) -> Result<Vec<Piece>, Refusal> {
    let (scheme, pieces) = (members.roster.scheme, stripe_pieces(members, root).await?);
    let rebuild = move || {
        let known: Vec<_> = pieces.iter().map(|(share, piece)| (*share, &piece.data[..])).collect();
        let piece = |share| match pieces.iter().find(|(other, _)| *other == share) {
            Some((_, piece)) => piece.clone(),
            None => Piece { label: pieces[0].1.label.clone(), data: scheme.rebuild(&known, share).into() },
        };
        (0..scheme.servers).map(piece).collect()
    };
    Ok(offload(rebuild).await)
}
