//! What the predecessors of an unreadable stripe, wide row or volume still hold. Servers keep those, and the catalogs that
//! lead to them, for as long as what replaced them is not whole on enough disks.

mod stretches;
mod trail;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{
    Coded, Item, Limits, Lodger, Name, Opened, Packed, Part, Piece, RecordSealer, Sealed, SealedCatalog, Seats,
    SnapshotId, Stripe, Version,
};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};

use self::stretches::{Stretch, Stretches};
use self::trail::{Place, Trail};
use crate::gather::history::{self, Peers, Progress, Update};
use crate::gather::pieces::{items_of, seats_of, stripe_pieces};
use crate::gather::{is_lost, is_row_lost, read_row, read_spoiled, read_spoiled_volume};

/// Where to look for some things, by all the history that any server has of a snapshot.
pub struct Past {
    trail: Trail,
    doubt: Doubt,
}

/// What cannot be read of that snapshot.
#[derive(Clone, Default)]
pub struct Sought {
    /// Documents and blocks.
    pub names: BTreeSet<Name>,
    /// The roots of volumes. Others may be among them.
    pub volumes: BTreeSet<Digest>,
}

/// What to do about something that cannot be read, and that a silent node may still hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Fail, as one must who will destroy what is not salvaged.
    Fails,
    /// Go on to what is older.
    IsPassedOver,
}

/// A document as an earlier stripe or row has it.
pub struct Salvaged {
    /// An earlier version of a long PDF has the text that it had then. The present text is salvaged by its own name.
    pub version: Version,
    /// Whether the name has had these bytes ever since.
    pub is_current: bool,
    /// What the row of a long one has, if that was read.
    pub stored: Option<Vec<u8>>,
}

/// The seats of stripes by their roots, with `None` for one that is lost.
type Read = BTreeMap<Digest, Option<Seats>>;

impl Past {
    /// Downloads it, with one catalog in memory at a time.
    pub async fn fetch(
        members: &Members,
        keyring: Arc<Keyring>,
        newest: SnapshotId,
        sought: Sought,
        doubt: Doubt,
    ) -> Result<Self, Refusal> {
        let (peers, scheme) = (Peers::new(&members.servers, newest.number as usize), members.roster.scheme);
        let Update::<SealedCatalog> { checkpoint, manifests, .. } =
            history::fetch(&peers, None, newest, &Progress::default()).await?;
        let start = checkpoint.expect("who has nothing gets a checkpoint");
        let (reached, present) = (start.id(), Stretch { start, manifests, gap: None });
        let (mut trail, history) = offload(move || Trail::begin(scheme, keyring, sought, present)).await?;

        let mut stretches = Stretches::before(members, &history, reached).await;
        while let Some(stretch) = stretches.next().await {
            let outcome;
            (outcome, trail) = offload(move || (trail.go_back(stretch), trail)).await;
            doubt.judge(outcome)?;
        }
        doubt.judge(stretches.require_all())?;
        Ok(Self { trail, doubt })
    }

    /// The names that have no document, and whose last version was in one of the volumes and is not among the items `left`.
    pub fn deleted<'a>(&self, left: impl Iterator<Item = &'a Item>) -> Vec<Name> {
        let left = BTreeSet::from_iter(left.map(|item| item.entry));
        self.trail.deleted.iter().filter(|(_, entry)| !left.contains(entry)).map(|(name, _)| name.clone()).collect()
    }

    /// The newest that can be read of each name, which was sought or [deleted](Self::deleted). A name is left out if nothing
    /// is left of it. A long version counts only if a row can be read that has it, unless the caller `vouches` for that.
    pub async fn documents(
        &self,
        members: &Members,
        names: Vec<Name>,
        vouches: impl Fn(Lodger) -> bool,
    ) -> Result<BTreeMap<Name, Salvaged>, Refusal> {
        let (mut read, mut salvaged) = (Read::new(), BTreeMap::new());
        for name in names {
            let mut tried = BTreeSet::new();
            for place in self.trail.places.get(&name).map_or(&[][..], Vec::as_slice) {
                let Some(seat) = self.seat(members, place, &mut read).await? else { continue };
                let mut stored = None;
                if let Some(lodger) =
                    place.lodger.filter(|&lodger| !vouches(lodger) || self.trail.twin(place).is_some())
                {
                    if tried.insert(lodger) {
                        stored = self.long_documents(members, &[lodger]).await?.remove(&lodger);
                    }
                    if stored.is_none() {
                        continue;
                    }
                }
                if let Some((twin, stored)) = self.trail.twin(place).and_then(|twin| Some((twin, stored.clone()?))) {
                    let (keyring, limits, version) =
                        (self.trail.keyring.clone(), Limits::of(&members.roster), place.version.clone());
                    if let Some(same) = offload(move || sealed_afresh(&keyring, limits, version, &twin, stored)).await {
                        salvaged.insert(name, same);
                        break;
                    }
                }
                let (is_current, mut version) =
                    (self.trail.is_current(place), Version { seat, ..place.version.clone() });
                if let Some(text) = place.text.as_ref().filter(|_| !is_current) {
                    version.text = self.seat(members, text, &mut read).await?.map(|seat| (text.version.length, seat));
                }
                salvaged.insert(name, Salvaged { version, is_current, stored });
                break;
            }
        }
        Ok(salvaged)
    }

    /// The stored bytes of those of these long documents that any row still has, of the present ones or their predecessors.
    pub async fn long_documents(
        &self,
        members: &Members,
        wanted: &[Lodger],
    ) -> Result<BTreeMap<Lodger, Vec<u8>>, Refusal> {
        let (mut found, mut tried) = (BTreeMap::new(), BTreeSet::new());
        for row in self.trail.rows.values().rev() {
            let is_of_use = row.lodgers.iter().any(|lodger| wanted.contains(lodger) && !found.contains_key(lodger));
            if is_of_use && tried.insert(&row.roots) {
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
    pub async fn items(&self, members: &Members, root: Digest) -> Result<Vec<Item>, Refusal> {
        let mut taken_in = self.trail.taken_in.clone();
        let (mut unread, mut items) = (taken_in.remove(&root).unwrap_or_default(), Vec::new());
        while let Some(volume) = unread.pop() {
            match self.doubt.judge(items_left(members, &volume, self.doubt).await)? {
                Some(found) => items.push(found),
                None => unread.extend(taken_in.remove(&volume.root).unwrap_or_default()),
            }
        }
        Ok(items.into_iter().rev().flatten().collect())
    }

    /// What lay in a place, unless that is lost. A stub says nothing that the catalog does not.
    async fn seat(&self, members: &Members, place: &Place, read: &mut Read) -> Result<Option<Bytes>, Refusal> {
        if let Some(lodger) = place.lodger {
            return Ok(Some(lodger.seat()));
        }
        if let Entry::Vacant(unread) = read.entry(place.stripe.root) {
            unread.insert(self.doubt.judge(seats_left(members, &place.stripe, self.doubt).await)?);
        }
        let seated = read[&place.stripe.root].as_ref().and_then(|seats| seats.get(place.seat, place.key));
        Ok(seated.map(|seated| Bytes::copy_from_slice(&seated.bytes)))
    }
}

impl Doubt {
    /// Takes a failure for nothing found, if that is allowed.
    fn judge<T: Default>(self, outcome: Result<T, Refusal>) -> Result<T, Refusal> {
        if self == Self::Fails { outcome } else { Ok(outcome.unwrap_or_default()) }
    }
}

/// The present document, from the `stored` bytes of its [twin](Trail::twin). `None` if the twin's record belies them.
fn sealed_afresh(
    keyring: &Keyring,
    limits: Limits,
    version: Version,
    twin: &Opened,
    stored: Vec<u8>,
) -> Option<Salvaged> {
    let packed = Packed::new(limits, twin.unpack(stored).ok()?.into()).ok()?;
    let Sealed { seat, long, .. } = RecordSealer::new(keyring, &version.name).ok()?.seal(limits, b"", packed);
    let is_same = Opened::new(keyring, limits, &version.name, &seat).ok()?.is_same_as(twin);
    let (_, stored) = long.filter(|_| is_same)?;
    Some(Salvaged { version: Version { seat, ..version }, is_current: true, stored: Some(stored.into()) })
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
async fn items_left(members: &Members, volume: &Coded, doubt: Doubt) -> Result<Option<Vec<Item>>, Refusal> {
    let Some(pieces) = unless_lost(members, volume.root, doubt).await? else { return Ok(None) };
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
