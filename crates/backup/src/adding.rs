//! Adding the library's present state as a night.
//!
//! All that the night needs is read back and verified, or else fetched. So a run that was stopped goes on, a night mends what it
//! shares with earlier ones, and its memory follows the number of stripes and not that of documents.

use std::sync::Arc;

use anyhow::Result;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use lanternfold_client::{Client, Error, Outage};
use lanternfold_net::gather::history::{Peers, Source};
use lanternfold_net::gather::{read_row, read_stripe, stripe_pieces};
use lanternfold_node::require;
use lanternfold_protocol::catalog::{Coded, Head, Stripe, WideRow};
use lanternfold_protocol::messages::NoteBackup;
use lanternfold_protocol::timing::{CHORE_PAUSE, LINK_PATIENCE};
use lanternfold_protocol::trust::unix_seconds;
use lanternfold_protocol::{Members, Refusal, offload};

use crate::catalog::Catalogs;
use crate::folder::Folder;
use crate::stripes::Versions;
use crate::volumes::{self, Volume};
use crate::{Backup, Night, changes};

const AT_ONCE: usize = 4;
/// Rounds in a row that may leave no less missing than the best before them.
const FRUITLESS_ROUNDS: u32 = 3;

#[derive(Clone)]
struct Adding {
    folder: Arc<Folder>,
    members: Arc<Members>,
}

/// The inner error is the library's, and worth another round. The outer is this machine's.
type Outcome = Result<Result<(), Refusal>>;

impl Backup {
    /// Adds the newest snapshot, and then tells the nodes so.
    ///
    /// The servers hold that snapshot meanwhile. A purge ends their holding, as may restarts and full disks. It then moves on to
    /// the newest snapshot, and fetches what that has changed.
    pub async fn add(&mut self, client: &Client, progress: &ProgressBar) -> Result<Night> {
        let last = self.numbers().rev().find_map(|number| self.night(number).ok());
        let (mut fewest, mut fruitless) = (usize::MAX, 0);
        loop {
            let (head, members) = (client.admin().head_to_back_up().await?, client.members());
            last.iter().try_for_each(|last| require_no_earlier(head, &members, last))?;
            let adding = Adding { folder: self.folder.clone(), members: members.clone() };
            let fill = adding.fill(head, last.as_ref().map_or(0, |last| last.head.number()), progress);
            let (missing, refusal) = match client.admin().holding(head.number(), fill).await?? {
                // A roster that came just after the head may have disowned it.
                None if members.verify(&head).is_err() => (usize::MAX, Refusal::Behind),
                None => {
                    let (signed, roster, library) = (members.signed.clone(), members.roster.clone(), members.library);
                    let (number, unix_seconds) = (self.numbers().end() + 1, unix_seconds());
                    let night = Night { number, unix_seconds, library, signed, roster, head };
                    self.commit(&night)?;
                    join_all(members.peers().map(|node| tokio::time::timeout(LINK_PATIENCE, node.call(NoteBackup))))
                        .await;
                    return Ok(night);
                }
                Some(failure) => failure,
            };
            (fewest, fruitless) = if missing < fewest { (missing, 0) } else { (fewest, fruitless + 1) };
            if fruitless == FRUITLESS_ROUNDS {
                let error: Error = if refusal == Refusal::Missing { Outage::StripeGone.into() } else { refusal.into() };
                return Err(anyhow::Error::from(error).context("no night was added; the next run goes on from here"));
            }
            tokio::time::sleep(CHORE_PAUSE * fruitless).await;
        }
    }
}

/// A restore goes by the last night for who is revoked and what is purged.
fn require_no_earlier(head: Head, members: &Members, last: &Night) -> Result<()> {
    let is_later = head.number() > last.head.number() || head.id == last.head.id;
    require!(
        members.roster.version >= last.roster.version && (is_later || members.roster.epochs != last.roster.epochs),
        "the library is behind night {} of this backup, which has snapshot {} and roster {}. Nothing was added. If it has gone \
         back for good, the tenant must declare the loss",
        last.number,
        last.head.number(),
        last.roster.version
    );
    Ok(())
}

impl Adding {
    /// Returns how many parts could not be fetched and why, if any. The backup has the manifests up to snapshot `known`.
    async fn fill(&self, head: Head, known: u64, progress: &ProgressBar) -> Result<Option<(usize, Refusal)>> {
        let servers = Peers::new(self.members.servers.iter(), head.number() as usize);
        let catalogs = Catalogs::new(&self.folder, Some((servers, known)));
        let outline = async {
            let outline = catalogs.outline_of(head.id).await?;
            let names = stream::iter(outline.names.clone()).map(|wanted| catalogs.blob(wanted));
            names.buffered(AT_ONCE).try_for_each(async |_| Ok(())).await.map(|()| outline)
        };
        let outline = match outline.await {
            Ok(outline) => outline,
            Err(refusal) => return catalogs.failure.into_inner().map_or(Ok(Some((usize::MAX, refusal))), Err),
        };
        let (summary, scheme) = (&outline.summary, self.members.roster.scheme);
        let parts = || {
            let stripes = outline.stripes(&scheme).map(|(number, it)| self.clone().stripe(number, it.clone()).boxed());
            let volumes = summary.archive().volumes().map(|it| self.clone().volume(it.coded.clone()).boxed());
            stripes.chain(volumes)
        };
        let rows = || summary.wide().iter().map(|(_, row)| self.clone().row(row.clone()).boxed());
        progress.set_length((parts().count() + rows().count()) as u64);
        progress.set_position(0);
        // A task of its own goes on while another is waited for. One row at a time bounds the memory.
        let spawn = |part: BoxFuture<'static, Outcome>| tokio::spawn(part);
        let outcomes = stream::iter(parts()).map(spawn).buffer_unordered(AT_ONCE);
        let (mut outcomes, mut failure) = (outcomes.chain(stream::iter(rows()).then(spawn)), None);
        while let Some(outcome) = outcomes.next().await {
            if let Err(refusal) = outcome?? {
                failure = Some((failure.map_or(1, |(missing, _)| missing + 1), refusal));
            }
            progress.inc(1);
        }
        Ok(failure)
    }

    async fn stripe(self, number: u32, stripe: Stripe) -> Outcome {
        let (folder, scheme, digest) = (self.folder.clone(), self.members.roster.scheme, stripe.digest);
        let look = move || {
            let versions = Versions::of(&folder, scheme, number);
            versions.read(digest).is_err().then(|| versions.newest())
        };
        let Some(earlier) = offload(look).await else { return Ok(Ok(())) };
        let fetch = async {
            if let Some(earlier) = &earlier
                && let Ok(seats) = changes::fetch(&self.members, &stripe, earlier.seats.clone()).await
            {
                return Ok(seats);
            }
            read_stripe(&self.members, &stripe).await
        };
        let seats = match fetch.await {
            Ok(seats) => seats,
            Err(refusal) => return Ok(Err(refusal)),
        };
        offload(move || Versions::of(&self.folder, scheme, number).write(digest, &seats, earlier.as_ref()).map(Ok))
            .await
    }

    async fn volume(self, coded: Coded) -> Outcome {
        let (folder, scheme, own) = (self.folder.clone(), self.members.roster.scheme, coded.clone());
        if offload(move || volumes::read_volume(&folder, &scheme, &own).is_ok()).await {
            return Ok(Ok(()));
        }
        let pieces = stripe_pieces(&self.members, coded.root).await;
        offload(move || match pieces.and_then(|pieces| Ok(Volume::decode(&scheme, &coded, &pieces)?)) {
            Ok(volume) => self.folder.write(&volumes::file_of_volume(&coded), &volume).map(Ok),
            Err(refusal) => Ok(Err(refusal)),
        })
        .await
    }

    async fn row(self, row: Arc<WideRow>) -> Outcome {
        let (folder, scheme, lodgers) = (self.folder.clone(), self.members.roster.scheme, row.lodgers.clone());
        let look =
            move || Vec::from_iter(lodgers.iter().map(|it| volumes::check_long(&folder, &scheme, it.stub).is_err()));
        let lacks = offload(look).await;
        if !lacks.contains(&true) {
            return Ok(Ok(()));
        }
        let documents = match read_row(&self.members, &row).await {
            Ok(documents) => documents,
            Err(refusal) => return Ok(Err(refusal)),
        };
        offload(move || {
            let mut lacking = row.lodgers.iter().zip(documents).zip(lacks).filter(|&(_, lacks)| lacks);
            lacking.try_for_each(|((lodger, stored), _)| volumes::write_long(&self.folder, lodger.stub, stored)).map(Ok)
        })
        .await
    }
}
