//! Sealing a collection's documents under the newest generation, which those who have been removed do not have.

use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_protocol::catalog::{Catalog, Change, Listed, Name, WriteId};
use lanternfold_protocol::keyring::Generation;
use lanternfold_protocol::trust::Role;

use crate::{Admin, Cause, Error, Mismatch, Outage};

/// Few enough for a librarian to take from one person.
const AT_ONCE: usize = 96;
/// A long document is read and sent anew, and writes to its neighbours can take its row away meanwhile.
const MOST_TRIES: usize = 5;

impl Admin<'_> {
    /// Seals afresh all that the client's collection holds, while others read and write it. No write is overwritten, and
    /// if this is cut short it can be repeated. `progress` is told how many documents are done, and of how many.
    pub async fn reseal(self, progress: impl Fn(usize, usize)) -> Result<(), Error> {
        self.0.require(Role::Admin, "sealing afresh")?;
        let (catalog, collection) = (self.catalog(None).await?, self.0.scope());
        let generation = self.0.members().roster.keys.generation();
        self.0.keyring().sealer_at(collection, generation)?;
        let (long, mut short): (Vec<_>, Vec<_>) = catalog.listing_of(collection).iter().partition(|it| it.parts > 1);
        // So that each stripe is written as seldom as can be.
        short.sort_by_cached_key(|listed| catalog.get(&listed.to_name()).map(|entry| entry.slot.0));
        let (writer, total) = (self.0.provisional(), short.len() + long.len());
        let reseal = async |listed: &Listed<'_>| {
            let mut tries = 1;
            loop {
                match writer.change(listed.to_name(), Change::Reseal(generation, None)).await {
                    // A write can lose every try for the admin's rate to the others.
                    Err(Error::Refused(Cause::Throttled)) if tries < AT_ONCE => tries += 1,
                    outcome => return outcome,
                }
            }
        };
        let mut receipts = stream::iter(&short).map(reseal).buffer_unordered(AT_ONCE).enumerate();
        let mut newest = catalog.snapshot();
        while let Some((done, receipt)) = receipts.next().await {
            newest = newest.max(receipt?.snapshot);
            progress(done + 1, total);
        }
        let long = Vec::from_iter(long.iter().map(Listed::to_name));
        let outcome = self.reseal_each(catalog.clone(), &long, |done| progress(short.len() + done, total)).await;
        writer.settle(newest).await?;
        outcome
    }

    /// A long document is [restored](Self::restore) under the key that it had. This seals afresh those among `names` that are
    /// in a collection, and whose key a removed member may have.
    pub async fn reseal_restored(self, names: impl IntoIterator<Item = Name>) -> Result<(), Error> {
        let names = Vec::from_iter(names.into_iter().filter(|name| name.collection().is_titled()));
        if names.is_empty() || self.0.members().roster.keys.generation() == Generation::default() {
            return Ok(());
        }
        self.reseal_each(self.catalog(None).await?, &names, drop).await
    }

    async fn reseal_each(self, mut current: Catalog, long: &[Name], progress: impl Fn(usize)) -> Result<(), Error> {
        let (generation, mut failure) = (self.0.members().roster.keys.generation(), None);
        for (done, name) in long.iter().enumerate() {
            for tries in 1.. {
                match self.reseal_long(&current, name.clone(), generation).await {
                    Err(Error::Refused(Cause::Changed | Cause::Unavailable(Outage::StripeGone)))
                        if tries < MOST_TRIES => {}
                    // One that its writer has stored wrongly, or whose version has no room, must not keep the others from their turn.
                    Err(
                        error @ (Error::Refused(Cause::Changed | Cause::ArchiveFull)
                        | Error::Verification(Mismatch::Packing)),
                    ) => {
                        failure = Some(error);
                        break;
                    }
                    Err(error) => return Err(error),
                    Ok(()) => break,
                }
                current = self.catalog(Some(current)).await?;
            }
            progress(done + 1);
        }
        failure.map_or(Ok(()), Err)
    }

    /// It needs a new key too, since every member has been shown its stub.
    async fn reseal_long(self, catalog: &Catalog, name: Name, generation: Generation) -> Result<(), Error> {
        let standing = catalog.wide().standing(self.0.keyring().tag(&name));
        let is_old = standing.is_some_and(|lodger| Generation::of(&lodger.seat()) < Some(generation));
        let Some(listed) = catalog.listed(&name).filter(|_| is_old) else { return Ok(()) };
        let read = async |listed| {
            let mut read: Vec<_> = self.read_openly(catalog, [listed].into_iter()).try_collect().await?;
            read.pop().and_then(|(_, bytes)| bytes).ok_or(Error::Verification(Mismatch::Packing))
        };
        let mut upload = self.0.pack(read(listed).await?.into()).await?;
        if let Some(text) = name.of_text().and_then(|text| catalog.listed(&text)).filter(|text| text.is_text) {
            upload = upload.with_text(self.0.limits(), read(text).await?.into());
        }
        let (upload, chunks) = self.0.send_ahead(&name, upload).await?;
        let change = Change::Reseal(generation, Some(upload.into()));
        self.0.having_seen(catalog.snapshot()).change_as(WriteId::random(), name, change, chunks).await.map(drop)
    }
}
