//! Giving documents other names: one by itself, or all under a prefix, each in a write of its own.

use std::collections::HashSet;

use futures::{StreamExt, stream};
use lanternfold_protocol::catalog::{Change, Destination, Listed, Name, NameError};
use lanternfold_protocol::keyring::CollectionId;
use lanternfold_protocol::trust::Role;
use serde::Serialize;

use crate::{Cause, Client, Error, Mistake, Outage, Stored};

/// As many as a librarian takes from a writer of any rate.
const AT_ONCE: usize = 48;

/// The moves that two typed names stand for.
#[derive(Default)]
pub struct Moves {
    /// Each document's name and its new one, in a good order for sending.
    pub names: Vec<(Name, Name)>,
    /// Those of the new names that had documents when a prefix was listed.
    pub taken: Vec<Name>,
    /// Whether the prefix has none left. The one move then only asks whether the last to arrive came from there.
    pub is_a_repeat: bool,
}

/// What became of [several moves](Client::move_all).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Moved {
    /// That of the last.
    pub snapshot: u64,
    /// Whether there was anything to move, or an earlier try had moved it.
    pub existed: bool,
    /// How many documents were moved, without the texts of PDFs.
    pub moved: usize,
}

/// A document under a prefix.
struct Found {
    /// The rest of its name.
    rest: String,
    bytes: u32,
    serial: u64,
}

impl Client {
    /// Gives a document the name `to` in the collection of `there`, which may be this client. Its details, its history and a
    /// long PDF's text go with it, all in one commit. If the receipt says that the name did not exist, nothing was changed.
    /// A move that is repeated is told that it did, until either name is written again.
    ///
    /// If another document has the new name, this ends in [`Mistake::Taken`] unless it [overwrites](Destination::overwrites).
    pub async fn move_to(&self, name: Name, there: &Self, to: Destination) -> Result<Stored, Error> {
        self.require(Role::Writer, "writing")?;
        let (name, to) = (self.scoped(name).await?, Destination { name: there.scoped(to.name).await?, ..to });
        if there.is_everybodys_by_omission(&to.name) && name.collection() != CollectionId::EVERYBODY {
            return Err(Mistake::NoDestination.into());
        } else if name == to.name {
            return Err(Mistake::Unmovable("it has that name already").into());
        }
        let (collection, is_one_of_many) = (to.name.collection(), to.is_one_of_many);
        let receipt = self.change(name, Change::Move(to)).await?;
        let last_serial = self.last_serial(&receipt, collection, is_one_of_many).await;
        Ok(Stored { receipt, lacks_text: None, withheld: None, last_serial })
    }

    /// Works out what moving `old` to `new` takes, and writes nothing. An `old` that ends in `/` stands for all names under it,
    /// and `/` alone for all. Only then is the list of names fetched. A document that goes to such a prefix keeps the end of its name.
    pub async fn moves(&self, old: &str, there: &Self, new: &str) -> Result<Moves, Error> {
        self.require(Role::Writer, "writing")?;
        let named = |old: &str, new: &str| Ok((Name::new(old)?, Name::new(new)?));
        let one =
            |names: Result<_, NameError>| Ok(Moves { names: vec![names.map_err(Mistake::Name)?], ..Moves::default() });
        let (old, new) = match (prefix(old), prefix(new)) {
            (None, None) => return one(named(old, new)),
            (None, Some(folder)) => return one(named(old, &(folder + old.rsplit('/').next().unwrap_or_default()))),
            (Some(_), None) => {
                return Err(Mistake::Unmovable("a prefix moves to a prefix; end the new one in / too").into());
            }
            (Some(old), Some(new)) => (old, new),
        };
        let any = Name::new("-").expect("that is a name");
        let (from, to) = (self.scoped(any.clone()).await?.collection(), there.scoped(any).await?.collection());
        if (from, &old) == (to, &new) {
            return Err(Mistake::Unmovable("they have that prefix already").into());
        }
        let [mut found, arrived] = self.documents_under([(from, &old), (to, &new)]).await?;
        // Those that are under the new prefix stay, or each repeat would move them one folder deeper.
        if let Some(inner) = new.strip_prefix(&old).filter(|_| from == to) {
            found.retain(|it| !it.rest.starts_with(inner));
        }
        if old.strip_prefix(&new).is_some_and(|inner| from == to && found.iter().any(|it| it.rest.starts_with(inner))) {
            let why = "some would still be under the old prefix, and a repeat would move them again; go by way of another prefix";
            return Err(Mistake::Unmovable(why).into());
        }
        let names = |it: &Found| named(&format!("{old}{}", it.rest), &format!("{new}{}", it.rest));
        if found.is_empty() {
            let last = arrived.iter().max_by_key(|it| it.serial).and_then(|it| names(it).ok());
            return Ok(Moves { names: Vec::from_iter(last), taken: Vec::new(), is_a_repeat: true });
        }
        let there_already = HashSet::<&str>::from_iter(arrived.iter().map(|it| it.rest.as_str()));
        let taken = found.iter().filter(|it| there_already.contains(it.rest.as_str()));
        let taken = taken.filter_map(|it| Some(names(it).ok()?.1)).collect();
        // Documents of one size share stripes, so in this order each stripe is written about once.
        found.sort_by_key(|it| it.bytes);
        let names = found.iter().map(names).collect::<Result<_, _>>().map_err(Mistake::Name)?;
        Ok(Moves { names, taken, is_a_repeat: false })
    }

    /// Makes those [moves](Self::moves). Unless it `overwrites`, it makes none if any new name is taken. After another error
    /// some may have been made, and calling it again makes the rest.
    pub async fn move_all(&self, old: &str, there: &Self, new: &str, overwrites: bool) -> Result<Moved, Error> {
        let Moves { names, taken, is_a_repeat } = self.moves(old, there, new).await?;
        if !(overwrites || taken.is_empty()) {
            return Err(Mistake::Taken.into());
        }
        let is_many = names.len() > 1;
        let writer = &if is_many { self.provisional() } else { self.clone() };
        let send = move |(old, name): (Name, Name)| async move {
            let (to, mut tries) = (Destination { name, overwrites, is_one_of_many: false, is_unseen: false }, 1);
            loop {
                match writer.move_to(old.clone(), there, to.clone()).await {
                    // A write can lose every try for the writer's rate to the others.
                    Err(Error::Refused(Cause::Throttled)) if is_many && tries < AT_ONCE => tries += 1,
                    outcome => return outcome,
                }
            }
        };
        let (mut receipts, mut all) = (stream::iter(names).map(send).buffer_unordered(AT_ONCE), Moved::default());
        while let Some(stored) = receipts.next().await {
            let Stored { receipt, .. } = stored?;
            (all.snapshot, all.existed) = (all.snapshot.max(receipt.snapshot), all.existed || receipt.existed);
            all.moved += usize::from(receipt.existed && !is_a_repeat);
        }
        if is_many {
            self.settle(all.snapshot).await?;
        }
        Ok(all)
    }

    /// At one snapshot. A PDF's text moves with its PDF, and is left out.
    async fn documents_under(&self, places: [(CollectionId, &str); 2]) -> Result<[Vec<Found>; 2], Error> {
        let (mut sought, mut spooled) = (Vec::new(), None);
        if self.refresh_listing_unless_large().await?.is_none() {
            if places.iter().all(|(_, prefix)| !prefix.is_empty()) {
                sought = self.listings_under(places.map(|(of, prefix)| (of, prefix.into())).into(), Vec::new()).await?;
            } else if cfg!(target_family = "wasm") {
                // A page has no scratch files.
                self.refresh_listing().await?;
            } else {
                spooled = Some(self.spool_listing().await?);
            }
        }
        let list = |nth: usize| {
            let (collection, prefix) = places[nth];
            let found = |it: Listed| {
                let rest = it.name.strip_prefix(prefix).filter(|_| !it.is_text)?;
                Some(Found { rest: rest.into(), bytes: it.bytes, serial: it.serial })
            };
            if let Some(listing) = sought.get(nth) {
                return Ok(listing.iter().filter_map(found).collect());
            }
            let Some(spooled) = &spooled else {
                let listing = self.listing_of(collection)?.ok_or(Outage::NoCatalog)?;
                return Ok(listing.starting_with(prefix).filter_map(found).collect());
            };
            let mut all = Vec::new();
            for page in spooled.pages(&self.keyring(), collection) {
                all.extend(page?.iter().filter_map(found));
            }
            Ok::<_, Error>(all)
        };
        Ok([list(0)?, list(1)?])
    }
}

fn prefix(typed: &str) -> Option<String> {
    typed.ends_with('/').then(|| if typed == "/" { String::new() } else { Name::composed(typed).into_owned() })
}
