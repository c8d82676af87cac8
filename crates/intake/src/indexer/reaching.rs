//! How a command that needs a whole new index, such as `purge`, shares the work with an indexer that follows the library.
//!
//! The command cannot know whether there is one, and so begins the work itself. A follower that it has overtaken lists
//! the main part that it is making, and switches at least every minute until that is made. The command then only waits.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_client::Client;
use lanternfold_client::Error::Superseded;
use lanternfold_client::search::IndexKeys;
use lanternfold_protocol::catalog::{GenerationId, TextIndex};
use lanternfold_text::Header;
use tokio::time::{Instant, sleep};

use super::{Error, Goal, Indexer, LOOKING, Report, SWITCHING};

/// Another indexer may win the switch, and then this one has to look again. Nor is a follower left to begin more often.
const MOST_TRIES: usize = 4;

impl Indexer {
    /// Updates once, though another indexer may be following the library. It returns `None` if that one did the work.
    ///
    /// A follower can switch to a recent part sooner than anyone can make a whole index. Once it has been
    /// [overtaken](lanternfold_client::Admin::overtake_indexers), here or by the caller, it makes a whole one too.
    /// For [`Goal::Rebuilt`] it is told to empty its cache first, so that its index is as good as this one's.
    pub async fn reach(&mut self, mut goal: Goal, mut overtaken: Option<u64>) -> Result<Option<Report>, Error> {
        let client = self.maker.client.clone();
        let mut before = client.steps().text_index().await?;
        let mut seen = overtaken.unwrap_or(before.switched);
        for _ in 1..MOST_TRIES {
            let outcome = tokio::select! {
                biased;
                outcome = self.update(goal) => outcome,
                () = until_outrun(&client, seen), if goal != Goal::Rebuilt => Err(Superseded.into()),
            };
            match outcome {
                Err(Error::Library(Superseded)) => {}
                Err(Error::Lost(_)) => continue,
                outcome => return outcome,
            }
            if let Some(since) = overtaken
                && is_made_by_another(&client, since).await?
            {
                self.let_go_of_cache().await;
                return Ok(None);
            }
            let index = client.steps().text_index().await?;
            seen = index.switched;
            if goal == Goal::Rebuilt {
                let index = client.admin().order_rebuilding().await?;
                // All that this one's cache has is fresh by now.
                (goal, seen, self.obeyed) = (Goal::Resealed, index.switched, index.order_to_rebuild());
            } else if overtaken.is_none() || index.header != before.header {
                // Two commands that overtook each other in turn would never end, but no command changes the header.
                seen = client.admin().overtake_indexers().await?;
            }
            (before, overtaken) = (index, overtaken.or(Some(seen)));
        }
        self.update(goal).await
    }

    /// Waits until the work that was given up has stopped, so that the caller can remove the cache.
    async fn let_go_of_cache(&mut self) {
        self.own = None;
        while Arc::strong_count(&self.maker) > 1 || Arc::strong_count(&self.maker.cache) > 1 {
            sleep(LOOKING / 30).await;
        }
    }
}

/// Ends once a follower has switched after the snapshot `seen`, since nothing that was begun before can then be stored.
async fn until_outrun(client: &Client, seen: u64) {
    loop {
        sleep(LOOKING).await;
        // An index of one generation may be the caller's own.
        if client.steps().text_index().await.is_ok_and(|index| index.switched > seen && index.generations.len() > 1) {
            return;
        }
    }
}

/// Whether all of the index is made since this snapshot. It waits for that while a follower is seen to be at work.
async fn is_made_by_another(client: &Client, since: u64) -> Result<bool, Error> {
    let (mut index, mut heard, mut jobs) = (client.steps().text_index().await?, None, BTreeSet::new());
    while !index.is_made_since(since) {
        if let Some(job) = first_job(client, &index).filter(|_| heard.is_none_or(|(at, _)| at != index.switched)) {
            jobs.insert(job);
            heard = Some((index.switched, Instant::now()));
        }
        // Between two switches a follower may rest for one of these, read for another, and then build.
        if jobs.len() > MOST_TRIES || heard.is_none_or(|(_, when)| when.elapsed() > 3 * SWITCHING) {
            return Ok(false);
        }
        sleep(LOOKING / 6).await;
        index = client.steps().text_index().await.unwrap_or(index);
    }
    Ok(true)
}

fn first_job(client: &Client, index: &TextIndex) -> Option<GenerationId> {
    let header = Header::open(&index.header, &IndexKeys(&client.keyring())).ok()?;
    let job = index.generations.get(header.parts.len()).filter(|generation| generation.blocks == 0)?;
    index.order_to_rebuild().is_none().then_some(job.id)
}
