//! What the predecessors of an unreadable stripe or volume still hold. Servers keep those for as long as what replaced
//! them is not whole on enough disks.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    Catalog, Coded, Item, Lodger, Manifest, Name, NameKey, NameTag, Part, Piece, SealedCatalog, Seats, SnapshotId,
    Stripe, Version,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};
use lanternfold_scheme::Scheme;

use crate::gather::history::{self, Peers, Progress, Update};
use crate::gather::pieces::{items_of, seats_of, stripe_pieces};
use crate::gather::{is_lost, is_row_lost, read_row, read_spoiled, read_spoiled_volume};

/// The history that servers keep of a snapshot: from the checkpoint before its own, if they still have that.
pub struct Past {
    start: Catalog,
    /// Oldest first.
    manifests: Vec<Arc<Manifest>>,
    doubt: Doubt,
}

/// What to do about something that cannot be read, and that a silent node may still hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Fail, as one must who will destroy what is not salvaged.
    Fails,
    /// Go on to what is older.
    IsPassedOver,
}

/// A document as an earlier stripe has it.
pub struct Salvaged {
    /// An earlier version of a long PDF has the text that it had then. The present text is salvaged by its own name.
    pub version: Version,
    /// Whether the name has had these bytes ever since.
    pub is_current: bool,
}

/// Where a document once lay.
struct Place {
    /// Without its bytes.
    found: Salvaged,
    key: NameKey,
    stripe: Stripe,
    seat: usize,
    /// Where its text lay at that time.
    text: Option<Box<Place>>,
}

/// The seats of stripes by their roots, with `None` for one that is lost.
type Read = BTreeMap<Digest, Result<Option<Seats>, Refusal>>;

impl Past {
    /// Downloads it.
    pub async fn fetch(
        members: &Members,
        keyring: Arc<Keyring>,
        newest: SnapshotId,
        doubt: Doubt,
    ) -> Result<Self, Refusal> {
        let (peers, progress) = (Peers::new(&members.servers, newest.number as usize), Progress::default());
        let of = |Update { checkpoint, manifests, .. }: Update<SealedCatalog>| {
            (checkpoint.expect("who has nothing gets a checkpoint"), manifests)
        };
        let (mut start, mut manifests) = of(history::fetch(&peers, None, newest, &progress).await?);
        if start.id().number > 0 {
            match history::fetch(&peers, None, start.id(), &progress).await.map(of) {
                Ok((earlier, older)) => (start, manifests) = (earlier, [older, manifests].concat()),
                Err(refusal) if refusal == Refusal::Missing || doubt == Doubt::IsPassedOver => {}
                Err(refusal) => return Err(refusal),
            }
        }
        offload(move || {
            manifests.iter().try_for_each(|manifest| manifest.tables(&keyring).map(drop))?;
            Ok(Self { start: Catalog::open(start, keyring)?, manifests, doubt })
        })
        .await
    }

    /// The newest that can be read of each name, from before the stripes that it lies in now. A name is left out if
    /// nothing is left of it, and has an error if that cannot be told.
    pub async fn documents(
        &self,
        members: &Members,
        names: &BTreeSet<Name>,
    ) -> BTreeMap<Name, Result<Salvaged, Refusal>> {
        let (mut read, mut salvaged) = (Read::new(), BTreeMap::new());
        let (scheme, (mut places, newest)) = (&members.roster.scheme, self.places(&members.roster.scheme, names));
        // A stub says nothing that the catalog does not.
        for name in names.iter().filter(|name| newest.get(name).is_some_and(|entry| entry.is_long())) {
            if let Some((lodger, Place { mut found, .. })) =
                newest.wide().standing(newest.keyring().tag(name)).zip(Place::of(scheme, &newest, name))
            {
                found.version.seat = lodger.seat();
                salvaged.insert(name.clone(), Ok(found));
                places.remove(name);
            }
        }
        for (name, places) in places {
            for place in places.into_iter().rev() {
                if let Some(outcome) = place.read_with_text(members, self.doubt, &mut read).await.transpose() {
                    salvaged.insert(name, outcome);
                    break;
                }
            }
        }
        salvaged
    }

    /// The stored bytes of those of these long documents that any row still has, of the present ones or their predecessors.
    pub async fn long_documents(
        &self,
        members: &Members,
        wanted: &[Lodger],
    ) -> Result<BTreeMap<Lodger, Vec<u8>>, Refusal> {
        let rows = self.start.wide().iter().chain(self.manifests.iter().flat_map(|manifest| manifest.new_rows()));
        let mut found = BTreeMap::new();
        for (_, row) in Vec::from_iter(rows).into_iter().rev() {
            if row.lodgers.iter().any(|lodger| wanted.contains(lodger) && !found.contains_key(lodger)) {
                let documents = match read_row(members, row).await {
                    Err(_) if self.doubt == Doubt::IsPassedOver || is_row_lost(members, row).await? => continue,
                    documents => row.lodgers.iter().copied().zip(documents?),
                };
                found.extend(
                    documents
                        .filter_map(|(lodger, stored)| Some((lodger, stored.filter(|_| wanted.contains(&lodger))?))),
                );
            }
        }
        Ok(found)
    }

    /// The items of the volumes that this one took in, in order, as far as those are not lost too.
    pub async fn items(&self, members: &Members, coded: &Coded) -> Result<Vec<Item>, Refusal> {
        let (mut archive, mut taken_in) = (self.start.archive().clone(), BTreeMap::new());
        for splice in self.manifests.iter().flat_map(|manifest| &manifest.archive.splices) {
            let gone = archive.splice(splice);
            taken_in.extend(splice.with.as_ref().map(|new| (new.root, gone)));
        }
        let (mut unread, mut items) = (taken_in.remove(&coded.root).unwrap_or_default(), Vec::new());
        while let Some(volume) = unread.pop() {
            match items_left(members, &volume.coded).await? {
                Some(found) => items.push(found),
                None => unread.extend(taken_in.remove(&volume.coded.root).unwrap_or_default()),
            }
        }
        Ok(items.into_iter().rev().flatten().collect())
    }

    /// Where each name lay before each commit that touched it or its stripes, oldest first, and the newest catalog.
    fn places(&self, scheme: &Scheme, names: &BTreeSet<Name>) -> (BTreeMap<Name, Vec<Place>>, Catalog) {
        let (mut catalog, mut places) = (self.start.clone(), BTreeMap::<Name, Vec<Place>>::new());
        let mut by_stripe = BTreeMap::<usize, BTreeSet<&Name>>::new();
        let mut moved: Vec<&Name> = names.iter().collect();
        for manifest in &self.manifests {
            for name in moved {
                if let Some(entry) = catalog.get(name) {
                    by_stripe.entry(scheme.stripe_and_seat(entry.slot).0).or_default().insert(name);
                }
            }
            let changed = manifest.names(catalog.keyring()).expect("it has been opened before");
            moved = changed.iter().filter_map(|name| names.get(name)).collect();
            let beside = manifest.stripes.iter().filter_map(|(number, _)| by_stripe.get(&(*number as usize)));
            for &name in BTreeSet::from_iter(beside.flatten().chain(&moved)) {
                places.entry(name.clone()).or_default().extend(Place::of(scheme, &catalog, name));
            }
            let serials = Vec::from_iter(moved.iter().map(|name| serial(&catalog, name)));
            catalog.apply(manifest).expect("the chain of hashes was checked");
            for (name, _) in moved.iter().zip(serials).filter(|(name, before)| serial(&catalog, name) != *before) {
                places.get_mut(*name).into_iter().flatten().for_each(|place| place.found.is_current = false);
            }
            for tag in &manifest.archive.purged {
                places.values_mut().for_each(|places| places.retain(|place| place.tag() != *tag));
                places.values_mut().flatten().for_each(|place| _ = place.text.take_if(|text| text.tag() == *tag));
            }
        }
        (places, catalog)
    }
}

/// It changes when the name's bytes do. A block has none of its own, and never changes.
fn serial(catalog: &Catalog, name: &Name) -> Option<u64> {
    catalog.get(name).map(|_| catalog.listed(name).map_or(0, |listed| listed.serial))
}

impl Place {
    fn of(scheme: &Scheme, catalog: &Catalog, name: &Name) -> Option<Self> {
        let entry = catalog.get(name)?;
        let (stripe, seat) = scheme.stripe_and_seat(entry.slot);
        let stripe = catalog.stripes().get(stripe)?.clone()?;
        let details = catalog.listed(name).map(|listed| listed.details.owned()).unwrap_or_default();
        let text = name.of_text().filter(|text| catalog.get(text).is_some_and(|entry| entry.is_text));
        let text = text.and_then(|text| Self::of(scheme, catalog, &text)).map(Box::new);
        let key = catalog.keyring().tag(name);
        let (name, length, is_text) = (name.clone(), entry.length, entry.is_text);
        let version = Version { name, details, length, is_text, seat: Bytes::new(), text: None };
        Some(Self { found: Salvaged { version, is_current: true }, key, stripe, seat, text })
    }

    /// The tag that it is purged by.
    fn tag(&self) -> NameTag {
        NameTag::of_key(self.key, self.found.version.is_text)
    }

    async fn read_with_text(
        mut self,
        members: &Members,
        doubt: Doubt,
        read: &mut Read,
    ) -> Result<Option<Salvaged>, Refusal> {
        let text = self.text.take().filter(|_| !self.found.is_current);
        let Some(mut found) = self.read(members, doubt, read).await? else { return Ok(None) };
        if let Some(text) = text
            && let Some(Salvaged { version, .. }) = text.read(members, doubt, read).await?
        {
            found.version.text = Some((version.length, version.seat));
        }
        Ok(Some(found))
    }

    async fn read(mut self, members: &Members, doubt: Doubt, read: &mut Read) -> Result<Option<Salvaged>, Refusal> {
        let Self { stripe, seat, .. } = &self;
        if let Entry::Vacant(unread) = read.entry(stripe.root) {
            let seats = match seats_left(members, stripe, doubt).await {
                Err(_) if doubt == Doubt::IsPassedOver => Ok(None),
                seats => seats,
            };
            unread.insert(seats);
        }
        let seats = read[&stripe.root].as_ref().map_err(Refusal::clone)?.as_ref();
        let Some(seated) = seats.and_then(|seats| seats.get(*seat, self.key)) else { return Ok(None) };
        self.found.version.seat = Bytes::copy_from_slice(&seated.bytes);
        Ok(Some(self.found))
    }
}

/// `None` if the stripe is lost, or was coded so wrongly that nothing can be read of it.
async fn seats_left(members: &Members, stripe: &Stripe, doubt: Doubt) -> Result<Option<Seats>, Refusal> {
    let Some(pieces) = unless_lost(members, stripe.root, doubt).await? else { return Ok(None) };
    let (scheme, coded) = (members.roster.scheme, stripe.clone());
    match offload(move || seats_of(&scheme, &coded, &pieces)).await {
        Ok(seats) => Ok(Some(seats)),
        Err(_) => read_spoiled(members, stripe).await,
    }
}

/// The same for a volume.
async fn items_left(members: &Members, volume: &Coded) -> Result<Option<Vec<Item>>, Refusal> {
    let Some(pieces) = unless_lost(members, volume.root, Doubt::Fails).await? else { return Ok(None) };
    let (scheme, coded) = (members.roster.scheme, volume.clone());
    match offload(move || items_of(&scheme, &coded, &pieces)).await {
        Ok(items) => Ok(Some(items)),
        Err(_) => read_spoiled_volume(members, volume).await,
    }
}

/// Enough pieces, or `None` if there are no longer so many.
async fn unless_lost(members: &Members, root: Digest, doubt: Doubt) -> Result<Option<Vec<(usize, Piece)>>, Refusal> {
    match stripe_pieces(members, root).await {
        Ok(read) => Ok(Some(read)),
        Err(_) if doubt == Doubt::Fails && is_lost(members, root).await? => Ok(None),
        Err(_) => Err(Refusal::Unavailable("an earlier stripe or volume could not be read just now".into())),
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{ArchiveChanges, Commit, Details, Entry, Outcome};

    use super::*;

    #[test]
    fn a_document_that_was_moved_beside_other_writes_is_as_it_was_and_one_that_was_put_is_not() {
        let (scheme, [moved, put]) = (Scheme::default(), ["moved", "put"].map(|name| Name::new(name).unwrap()));
        let at = |seat| Entry { slot: scheme.slot(0, seat), stored: 1, length: 1, slots: 1, is_text: false };
        let documents = BTreeMap::from([&moved, &put].map(|name| (name.clone(), (at(0), Details::default()))));
        let stripe = Stripe { width: 256, digest: Digest::default(), root: Digest::default() };
        let start = Catalog::founding(Keyring::from_seed([0; 32], &[]).into(), documents, vec![stripe]);
        let outcomes = [
            (moved.clone(), Outcome::Kept(at(1), Details::default())),
            (put.clone(), Outcome::Put(at(0), Details::default())),
        ];
        let archive = ArchiveChanges { page: Some((1, Digest::default())), ..ArchiveChanges::default() };
        let commit = Commit { stripe_count: 1, archive, ..start.commit_of(&outcomes.into()).unwrap() };

        let past = Past { start, manifests: vec![Manifest::new(commit).into()], doubt: Doubt::Fails };
        let (places, _) = past.places(&scheme, &[moved, put].into());
        assert_eq!(Vec::from_iter(places.values().flatten().map(|place| place.found.is_current)), [true, false]);
    }
}
