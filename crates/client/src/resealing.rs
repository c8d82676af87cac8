//! Sealing a collection's documents under the newest generation, which those who have been removed do not have.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_protocol::catalog::{Catalog, Change, Listed, Name, Receipt, WriteId};
use lanternfold_protocol::keyring::{CollectionId, Generation};
use lanternfold_protocol::trust::Role;

use crate::{Admin, Cause, Error, Mismatch, Outage, SiftedCatalog};

/// Few enough for a librarian to take from one person.
const AT_ONCE: usize = 96;
/// A long document is read and sent anew, and writes to its neighbours can take its row away meanwhile.
const MOST_TRIES: usize = 5;
/// Of short documents, for each pass over the collection's list. They take about 50 MB.
const NAMES_HELD: usize = 500_000;
/// The documents of one row go together, up to this many times the bytes of the longest that shares one.
const LONGEST_AT_ONCE: usize = 4;

/// The names in the lowest slots from one on, as many as may be held.
struct Window {
    names: BTreeMap<u32, Vec<Name>>,
    /// How many more it may take. It has at least one slot's.
    room: isize,
    from: u32,
    /// The first slot that it has had no room for.
    end: Option<u32>,
}

impl Admin<'_> {
    /// Seals afresh all that the client's collection holds, while others read and write it. No write is overwritten, and
    /// if this is cut short it can be repeated. `progress` is told how many documents are done, and of how many.
    pub async fn reseal(self, progress: impl Fn(usize, usize)) -> Result<(), Error> {
        self.0.require(Role::Admin, "sealing afresh")?;
        self.reseal_by(&mut self.sifted_catalog().await?, progress).await
    }

    /// The same for one who has just fetched or refreshed a `catalog`, which can so serve several collections.
    pub async fn reseal_by(self, catalog: &mut SiftedCatalog, progress: impl Fn(usize, usize)) -> Result<(), Error> {
        self.0.require(Role::Admin, "sealing afresh")?;
        let (collection, generation) = (self.0.scope(), self.0.members().roster.keys.generation());
        self.0.keyring().sealer_at(collection, generation)?;
        let writer = self.0.provisional();
        let reseal = async |name: Name| {
            let mut tries = 1;
            loop {
                match writer.change(name.clone(), Change::Reseal(generation, None)).await {
                    // A write can lose every try for the admin's rate to the others.
                    Err(Error::Refused(Cause::Throttled)) if tries < AT_ONCE => tries += 1,
                    outcome => return outcome,
                }
            }
        };
        let (mut newest, mut done, mut total, mut next) = (catalog.snapshot(), 0, 0, Some(0));
        // In the order of their slots, so that each stripe is written as seldom as can be.
        while let Some(from) = next {
            let mut window = Window::new(from, NAMES_HELD);
            total = window.fill(catalog, collection)?;
            let mut receipts = stream::iter(window.names.into_values().flatten()).map(reseal).buffer_unordered(AT_ONCE);
            while let Some(receipt) = receipts.next().await {
                (newest, done) = (newest.max(receipt?.snapshot), done + 1);
                progress(done, total);
            }
            next = window.end;
        }
        catalog.sift(Some(collection), |_, _, entry| entry.is_long() || entry.is_text)?;
        let long = catalog.listing_of(collection).iter().filter(|it| it.parts > 1).map(|it| it.to_name()).collect();
        let outcome = writer.admin().reseal_each(catalog, long, &mut newest, |more| progress(done + more, total)).await;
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
        let (mut catalog, writer) = (self.sifted_catalog().await?, self.0.provisional());
        catalog.sift_names(names.iter().cloned())?;
        let mut newest = catalog.snapshot();
        let outcome = writer.admin().reseal_each(&mut catalog, names, &mut newest, drop).await;
        writer.settle(newest).await?;
        outcome
    }

    /// Those that share a row go together. One by one, each would have the row read and coded anew.
    async fn reseal_each(
        self,
        catalog: &mut SiftedCatalog,
        long: Vec<Name>,
        newest: &mut u64,
        progress: impl Fn(usize),
    ) -> Result<(), Error> {
        let (generation, mut failure, mut done) = (self.0.members().roster.keys.generation(), None, 0);
        for mut left in by_rows(catalog, long, LONGEST_AT_ONCE * self.0.limits().enclosed_bytes()) {
            let mut tries = 1;
            done += left.len();
            loop {
                let is_passing = move |error: &Error| {
                    let Error::Refused(cause) = error else { return false };
                    matches!(cause, Cause::Changed | Cause::Throttled | Cause::Unavailable(Outage::StripeGone))
                        && tries < MOST_TRIES
                };
                let before = left.len();
                match self.reseal_long(catalog, &left, generation).await {
                    Err(error) if is_passing(&error) => {}
                    outcomes => {
                        left.clear();
                        for (name, outcome) in outcomes? {
                            match outcome {
                                Ok(receipt) => *newest = receipt.snapshot.max(*newest),
                                Err(error) if is_passing(&error) => left.push(name),
                                // One that its writer has stored wrongly, or whose version has no room, must not keep the others from their turn.
                                Err(
                                    error @ (Error::Refused(Cause::Changed | Cause::ArchiveFull)
                                    | Error::Verification(Mismatch::Packing)),
                                ) => failure = Some(error),
                                Err(error) => return Err(error),
                            }
                        }
                    }
                }
                if left.is_empty() {
                    break;
                }
                tries += usize::from(left.len() == before);
                self.refresh(catalog).await?;
            }
            progress(done);
        }
        failure.map_or(Ok(()), Err)
    }

    /// Each needs a new key too, since every member has been shown its stub. Those that have one already get no outcome.
    async fn reseal_long(
        self,
        catalog: &Catalog,
        names: &[Name],
        generation: Generation,
    ) -> Result<Vec<(Name, Result<Receipt, Error>)>, Error> {
        let is_old = |name: &&Name| {
            let standing = catalog.wide().standing(self.0.keyring().tag(name));
            standing.is_some_and(|lodger| Generation::of(&lodger.seat()) < Some(generation))
        };
        let old = Vec::from_iter(names.iter().filter(is_old).filter_map(|name| catalog.listed(name)));
        let text_of = |pdf: &Listed| catalog.listed(&pdf.to_name().of_text()?).filter(|text| text.is_text);
        let all = Vec::from_iter(old.iter().flat_map(|pdf| text_of(pdf).into_iter().chain([*pdf])));
        let read = self.read_openly(catalog, all.into_iter()).map_ok(|(listed, bytes)| (listed.to_name(), bytes));
        let mut read: BTreeMap<_, _> = read.try_collect().await?;
        let mut take = |it: &Listed| read.remove(&it.to_name()).flatten().ok_or(Error::Verification(Mismatch::Packing));
        let mut send = |listed: &Listed| {
            let (name, bytes, text) = (listed.to_name(), take(listed), text_of(listed).map(|text| take(&text)));
            async move {
                let send = async {
                    let mut upload = self.0.pack(bytes?.into()).await?;
                    if let Some(text) = text {
                        upload = upload.with_text(self.0.limits(), text?.into());
                    }
                    let (upload, chunks) = self.0.send_ahead(&name, upload).await?;
                    let change = Change::Reseal(generation, Some(upload.into()));
                    self.0
                        .having_seen(catalog.snapshot())
                        .change_as(WriteId::random(), name.clone(), change, chunks)
                        .await
                };
                let outcome = send.await;
                (name, outcome)
            }
        };
        let sending = Vec::from_iter(old.iter().map(&mut send));
        Ok(join_all(sending).await)
    }
}

impl Window {
    fn new(from: u32, most_names: usize) -> Self {
        Self { names: BTreeMap::new(), room: most_names as isize, from, end: None }
    }

    /// With a collection's short documents. Returns how many it has in all, long ones too.
    fn fill(&mut self, catalog: &SiftedCatalog, collection: CollectionId) -> Result<usize, Error> {
        let mut total = 0;
        for page in catalog.pages(collection) {
            for (listed, entry) in page?.entries() {
                total += 1;
                if !entry.is_long() {
                    self.offer(entry.slot.0, || listed.to_name());
                }
            }
        }
        Ok(total)
    }

    fn offer(&mut self, slot: u32, name: impl FnOnce() -> Name) {
        if slot < self.from || self.end.is_some_and(|end| slot >= end) {
            return;
        }
        self.names.entry(slot).or_default().push(name());
        self.room -= 1;
        while self.room < 0
            && self.names.len() > 1
            && let Some((last, names)) = self.names.pop_last()
        {
            (self.room, self.end) = (self.room + names.len() as isize, Some(last));
        }
    }
}

/// Each group lies in one row, and unless it is one document has no more than so many bytes.
fn by_rows(catalog: &Catalog, names: Vec<Name>, most_bytes: usize) -> Vec<Vec<Name>> {
    let row_of = |name: &Name| catalog.wide().live_with_key(catalog.keyring().tag(name).short()).next().map(|it| it.0);
    let mut names = Vec::from_iter(names.into_iter().map(|name| (row_of(&name), name)));
    names.sort();
    let (mut groups, mut last) = (Vec::<Vec<Name>>::new(), None);
    for (row, name) in names {
        let own = catalog.get(&name).map_or(0, |entry| entry.length as usize);
        match (groups.last_mut(), &mut last) {
            (Some(group), Some((its_row, bytes))) if *its_row == row && *bytes + own <= most_bytes => {
                *bytes += own;
                group.push(name);
            }
            _ => {
                last = Some((row, own));
                groups.push(vec![name]);
            }
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_windows_give_every_name_once_in_the_order_of_the_slots_and_hold_few() {
        for seed in 0..50 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (slots, most) = (rng.random_range(1..100), rng.random_range(1..60));
            let named = |nth: usize| (rng.random_range(0..slots), Name::new(&nth.to_string()).unwrap());
            let (mut all, mut given, mut next) = (Vec::from_iter((0..300).map(named)), Vec::new(), Some(0));
            while let Some(from) = next {
                let mut window = Window::new(from, most);
                all.iter().for_each(|(slot, name)| window.offer(*slot, || name.clone()));
                assert!(window.names.len() == 1 || window.names.values().flatten().count() <= most);
                given.extend(window.names.into_values().flatten());
                next = window.end;
            }
            all.sort_by_key(|(slot, _)| *slot);
            assert!(given.iter().eq(all.iter().map(|(_, name)| name)));
        }
    }
}
