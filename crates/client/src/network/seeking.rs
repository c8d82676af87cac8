//! Fetching the names under some prefixes, for a writer. Unlike all else here, what it asks for shows where they lie.

use std::sync::Arc;

use lanternfold_net::gather::history::{self, Source};
use lanternfold_protocol::catalog::{Fork, Listing, Seeker, SnapshotId, Unsought};
use lanternfold_protocol::keyring::{CollectionId, Keyring, Unopened};
use lanternfold_protocol::messages::GetBlob;
use lanternfold_protocol::{Refusal, offload};

use super::failover::{Attempt, AttemptError, Failover};
use super::retries::Phase;
use super::{Marks, NetworkHalf};
use crate::Error;

/// A collection, and a prefix in it.
pub type Place = (CollectionId, String);

impl NetworkHalf {
    /// A listing for each place, all of the newest snapshot. If there are `earlier` ones, it fetches only what has changed.
    pub async fn listings_under(
        &self,
        marks: &Marks,
        places: &[Place],
        earlier: &[Listing],
    ) -> Result<Vec<Listing>, Error> {
        let seek = |attempt| self.seek_by(attempt, marks, places, earlier);
        Ok(Failover::new(self, self.relays.turn()).run(seek).await?.map_err(Refusal::from)?)
    }

    async fn seek_by(
        &self,
        attempt: Attempt<'_>,
        marks: &Marks,
        places: &[Place],
        earlier: &[Listing],
    ) -> Result<Result<Vec<Listing>, Unopened>, AttemptError> {
        let head = self.refresh_by(attempt.clone(), &self.index, marks).await?;
        let source = self.history(&attempt.route, true);
        attempt.reach(Phase::Downloading);
        match seek(&source, self.keyring(), head.id, places, earlier).await {
            Ok(listings) => Ok(Ok(listings)),
            Err(Unsought::Unopened(why)) => Ok(Err(why)),
            Err(Unsought::Unfetched(refusal)) => Err(attempt.without_history(head, refusal)),
        }
    }
}

async fn seek(
    source: &dyn Source,
    keyring: Arc<Keyring>,
    newest: SnapshotId,
    places: &[Place],
    earlier: &[Listing],
) -> Result<Vec<Listing>, Unsought> {
    let since = match earlier.first() {
        Some(earlier) => history::fetch_log_since(source, earlier.id(), newest).await?,
        None => None,
    };
    let (listings, log) = if let Some(log) = since {
        (earlier.to_vec(), log)
    } else {
        let (checkpoint, log) = history::fetch_log(source, newest).await?;
        let fetch = |digest| source.blob(GetBlob { checkpoint: checkpoint.number, digest });
        let mut seeker = Seeker::new(&history::fetch_contents(source, checkpoint).await?.runs, keyring.clone(), fetch)?;
        let mut listings = Vec::new();
        for (collection, prefix) in places {
            listings.push(seeker.under(*collection, prefix).await?);
        }
        if listings.iter().any(|listing| listing.id() != log[0].parent_id()) {
            return Err(Refusal::from(Fork(checkpoint.number)).into());
        }
        (listings, log)
    };
    let all = Vec::from_iter(listings.into_iter().zip(places.to_vec()));
    let follow = move |(listing, (of, prefix)): (Listing, Place)| listing.follow_under(&log, &keyring, of, &prefix);
    Ok(offload(move || all.into_iter().map(follow).collect::<Result<_, _>>()).await?)
}
