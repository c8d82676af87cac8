//! Which document has which seat, and the plan of one commit's changes. No I/O.
//!
//! Documents lie side by side in their seats, and a stripe is no wider than they need, so that servers store and scan
//! little padding. A plan follows from the catalog and the writes alone.

mod losses;
mod moves;
mod roll;
mod space;
mod tidying;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    Bulk, Catalog, Commit, Destination, Details, EarlierDetails, Entry, Limits, Lodger, Manifest, Name, NameKey,
    NameTag, Outcome, Packed, Portion, RecordSealer, Sealed, Seated, TextIndex, Unfit, Upload, WriteId,
};
use lanternfold_protocol::keyring::{Keyring, Unopened};
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::{Scheme, Slot};

use self::roll::Roll;
use self::space::{Sketch, Space};
pub use self::versions::content_marks;
use crate::wide::{Long, Supply, WidePlan};

/// A catalog that can also be asked who is in a slot.
pub struct Seating {
    pub scheme: Scheme,
    pub catalog: Catalog,
    /// For each stripe, who is in it.
    names: Vec<Roll>,
    space: Space,
}

/// What an entry says of a document's room in its stripe.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Place {
    seat: u32,
    stored: u32,
}

/// A commit in the making.
pub struct SeatingPlan<'a> {
    seating: &'a Seating,
    /// The stripes to write anew.
    pub rows: BTreeMap<usize, Row>,
    /// How full those same stripes will be.
    sketch: Sketch<'a>,
    pub names: BTreeMap<Name, Option<Entry>>,
    /// The names that it puts, by their keys in the index.
    keys: BTreeMap<u64, Name>,
    /// Those that it puts more than once.
    overwritten: BTreeSet<Name>,
    /// The details of the documents that it puts.
    described: BTreeMap<Name, Details>,
    /// The index of the text that it switches readers to.
    pub switched_to: Option<TextIndex>,
    pub wide: WidePlan<'a>,
}

/// A writer's change, checked and ready to be planned.
#[allow(clippy::large_enum_variant, reason = "most are puts")]
pub enum Edit {
    Delete,
    Put(Put),
    Describe(Details),
    Restore(Option<u64>),
    /// With the marks that it left before, if it is repeated.
    Purge(Vec<NameTag>),
    PurgePart(Portion),
    Reseal,
    Move(Destination),
    RestoreMoved(u64),
    /// What that comes to, once the version of this entry has been sealed for the name.
    Restored(u64, Put),
}

/// What a put stores.
#[derive(Clone)]
pub struct Put {
    document: Occupant,
    /// If that is only a stub, and new.
    long: Option<Box<Long>>,
    text: Option<Occupant>,
    details: Details,
    /// Whether they are laid over those that the name has, or might be: see [`SeatingPlan::rival_of`].
    earlier: EarlierDetails,
    /// See [`EarlierDetails::for_many`].
    is_one_of_many: bool,
    /// If it is, the [marks](content_marks) that a purge of the same bytes would have left.
    content: Option<[NameTag; 2]>,
    /// Whether the archive keeps it as a document of its own, even if it is a text.
    is_alone: bool,
    /// Whether it only gives a long document a new key.
    pub is_reseal: bool,
}

/// Who will be in a stripe after the commit, and in which seat.
pub type Row = BTreeMap<Name, (usize, Occupant)>;

#[derive(Clone)]
pub struct Occupant {
    name: Name,
    key: NameKey,
    /// Its entry before this commit, if it is not new.
    pub entry: Entry,
    /// The document, if it is new.
    pub document: Option<Seated>,
    /// Whether it is put with the bytes that it had. Nothing but its serial shows that an earlier stripe still has them.
    keeps_serial: bool,
}

impl Place {
    fn bulk(self, name: &Name) -> Bulk {
        Bulk::of(name, self.stored as usize)
    }
}

impl Occupant {
    /// One that has no seat yet.
    fn new(keyring: &Keyring, name: Name, bytes: Bytes, length: u32, is_text: bool) -> Self {
        let entry = Entry { slot: Slot(0), stored: bytes.len() as u32, length, slots: 1, is_text };
        let key = keyring.tag(&name);
        Self { document: Some(Seated { name: key, bytes }), name, key, entry, keeps_serial: false }
    }

    /// One that lies in the library already.
    fn seated(name: Name, key: NameKey, entry: Entry) -> Self {
        Self { name, key, entry, document: None, keeps_serial: false }
    }

    /// For a document that may be long.
    fn with_lodger(self, lodger: Option<Lodger>) -> Self {
        Self { entry: Entry { slots: lodger.map_or(1, |it| it.stub.slots() as u16), ..self.entry }, ..self }
    }

    pub fn key(&self) -> NameKey {
        self.key
    }

    fn bulk(&self) -> Bulk {
        Bulk::of(&self.name, self.entry.stored as usize)
    }
}

impl Put {
    /// Seals an `upload`, which must have been checked against the library's limits.
    pub fn new(scheme: &Scheme, keyring: &Keyring, id: WriteId, name: &Name, upload: Upload) -> Result<Self, Refusal> {
        let seal = |name: Name, packed: Packed, is_text| {
            let limits = Limits { slot_bytes: scheme.slot_bytes };
            let Sealed { seat, length, long } = RecordSealer::new(keyring, &name)?.seal(limits, &id.0, packed);
            Ok::<_, Refusal>((Occupant::new(keyring, name, seat, length, is_text), long))
        };
        let chunks = upload.document.shelved().zip(upload.document.stub());
        let inconsistent = || Refusal::Invalid(Unfit::Inconsistent.to_string());
        let roots =
            chunks.map(|(chunks, stub)| chunks.roots(scheme, name, stub).ok_or_else(inconsistent)).transpose()?;
        let (document, long) = seal(name.clone(), upload.document, false)?;
        let text = name.of_text().zip(upload.text).map(|(name, text)| seal(name, text, true)).transpose()?;
        let is_one_of_many = upload.earlier != upload.earlier.for_one();
        let seated = document.document.as_ref().filter(|_| is_one_of_many);
        let content = seated.and_then(|seated| content_marks(scheme, keyring, name, &seated.bytes));
        let supply = |stored| roots.map_or(Supply::Enclosed(stored), Supply::Shelved);
        Ok(Self {
            document: document.with_lodger(long.as_ref().map(|(lodger, _)| *lodger)),
            long: long.map(|(lodger, stored)| {
                Long { lodger, supply: supply(stored), has_company: upload.has_company }.into()
            }),
            text: text.map(|(text, _)| text),
            details: upload.details,
            earlier: upload.earlier.for_one(),
            is_one_of_many,
            content,
            is_alone: false,
            is_reseal: false,
        })
    }

    pub fn long(&self) -> Option<&Long> {
        self.long.as_deref()
    }
}

impl Seating {
    pub fn new(scheme: Scheme, catalog: Catalog) -> Self {
        let mut names = vec![Roll::default(); catalog.stripes().len()];
        for (collection, name, entry) in catalog.entries() {
            let (stripe, seat) = scheme.stripe_and_seat(entry.slot);
            if let Some(roll) = names.get_mut(stripe) {
                roll.push(collection, name, Place { seat: seat as u32, stored: entry.stored });
            }
        }
        names.iter_mut().for_each(Roll::shrink);
        let mut seating = Self { scheme, catalog, names, space: Space::new(scheme) };
        seating.measure(0..seating.names.len());
        seating
    }

    /// Brings `space` up to date, after these stripes have changed.
    fn measure(&mut self, stripes: impl Iterator<Item = usize>) {
        self.space.resize(self.names.len());
        for stripe in stripes.filter(|&stripe| stripe < self.names.len()) {
            self.space.set(stripe, width_of(&self.scheme, &self.catalog, stripe), self.names[stripe].bulks());
        }
    }

    /// The manifest may be a thief's, which stays when the key is revoked. So this goes by the catalog alone, and a name
    /// that lies outside the library is one that has no seat.
    pub fn apply(&mut self, manifest: &Manifest) -> Result<(), Refusal> {
        let names = manifest.names(self.catalog.keyring())?;
        let vacated: Vec<_> = names.iter().filter_map(|name| Some((name, self.seat_of(name)?))).collect();
        self.catalog.apply(manifest)?;
        // For each stripe, who leaves it and then who comes.
        let mut changes =
            BTreeMap::from_iter(manifest.stripes.iter().map(|&(stripe, _)| (stripe as usize, Vec::new())));
        vacated.into_iter().for_each(|(name, (stripe, _))| changes.entry(stripe).or_default().push((name, None)));
        for (name, entry) in names.iter().filter_map(|name| Some((name, self.catalog.get(name)?))) {
            let (stripe, seat) = self.scheme.stripe_and_seat(entry.slot);
            changes.entry(stripe).or_default().push((name, Some(Place { seat: seat as u32, stored: entry.stored })));
        }
        self.names.resize(manifest.stripe_count as usize, Roll::default());
        for (&stripe, changes) in changes.range(..self.names.len()) {
            let mut places = BTreeMap::from_iter(self.names[stripe].places());
            for &(name, place) in changes {
                _ = if let Some(place) = place { places.insert(name.clone(), place) } else { places.remove(name) };
            }
            self.names[stripe] = Roll::pack(&places);
        }
        self.measure(changes.into_keys());
        Ok(())
    }

    fn seat_of(&self, name: &Name) -> Option<(usize, usize)> {
        let (stripe, seat) = self.scheme.stripe_and_seat(self.catalog.get(name)?.slot);
        self.names.get(stripe)?.has(name).then_some((stripe, seat))
    }

    /// The number and the root of the stripe that has this slot.
    pub fn stripe_of(&self, slot: Slot) -> Option<(usize, Digest)> {
        let (number, _) = self.scheme.stripe_and_seat(slot);
        Some((number, self.catalog.stripes().get(number)?.as_ref()?.root))
    }

    fn key_of(&self, name: &Name) -> NameKey {
        self.catalog.keyring().tag(name)
    }

    pub fn documents(&self) -> usize {
        self.catalog.directory().names() as usize
    }

    fn has_key(&self, key: u64) -> bool {
        self.catalog.directory().get(key).is_some()
    }

    pub fn room_bytes(&self) -> usize {
        self.space.room_bytes
    }

    pub fn plan(&self) -> SeatingPlan<'_> {
        SeatingPlan {
            seating: self,
            rows: BTreeMap::new(),
            sketch: Sketch { space: &self.space, changed: BTreeMap::new(), avoided: BTreeSet::new() },
            names: BTreeMap::new(),
            keys: BTreeMap::new(),
            overwritten: BTreeSet::new(),
            described: BTreeMap::new(),
            switched_to: None,
            wide: WidePlan::new(self.scheme, &self.catalog),
        }
    }

    fn row(&self, stripe: usize) -> Row {
        let occupant = |(name, place): (Name, Place)| {
            let name = &name;
            let entry = self.catalog.get(name).expect("a seated name is in the catalog");
            (name.clone(), (place.seat as usize, Occupant::seated(name.clone(), self.key_of(name), entry)))
        };
        self.names.get(stripe).into_iter().flat_map(Roll::places).map(occupant).collect()
    }
}

/// A thief may have named any, and coding the stripe anew takes memory in proportion.
fn width_of(scheme: &Scheme, catalog: &Catalog, stripe: usize) -> usize {
    let named = catalog.stripes()[stripe].as_ref().map_or(0, |stripe| stripe.width as usize);
    named.next_multiple_of(Scheme::DEALT_BYTES).min(scheme.answer_bytes())
}

/// What [`crate::text_index`] needs.
impl<'a> SeatingPlan<'a> {
    /// The library before this commit.
    pub fn catalog(&self) -> &'a Catalog {
        &self.seating.catalog
    }

    pub fn text_index(&self) -> &TextIndex {
        self.switched_to.as_ref().unwrap_or(self.catalog().text_index())
    }

    pub fn has(&self, name: &Name) -> bool {
        self.entry(name).is_some()
    }

    /// Whether the library has neither this name nor one that readers could not tell from it.
    pub fn is_new(&self, name: &Name) -> bool {
        let key = self.seating.key_of(name).short();
        !self.seating.has_key(key) && !self.keys.contains_key(&key)
    }

    /// `name` must be [new](Self::is_new). A block has no length but its stored one, so that field tells whether it is dealt.
    pub fn put_block(&mut self, name: Name, block: Bytes, is_dealt: bool) {
        self.seat(Occupant::new(self.catalog().keyring(), name, block, is_dealt.into(), false));
    }

    /// Those that it writes with dealt blocks alone. One that has any other block is covered by every query.
    pub fn dealt_stripes(&self) -> Vec<u32> {
        let is_dealt = |(_, occupant): &(_, Occupant)| occupant.bulk().is_block && occupant.entry.length > 0;
        self.rows.iter().filter(|(_, row)| row.values().all(is_dealt)).map(|(&stripe, _)| stripe as u32).collect()
    }
}

impl SeatingPlan<'_> {
    /// Puts a document, or with `None` deletes one. All of the old one goes, with its text. Returns whether it existed.
    /// `entry` is the number that the write has in the log.
    pub fn write(&mut self, name: &Name, new: Option<Put>, entry: u64) -> bool {
        let old_details = self.details_of(name);
        let existed = self.displace(name, entry);
        if let Some(text) = name.of_text().filter(|text| self.entry(text).is_some_and(|entry| entry.is_text)) {
            self.remove(&text);
        }
        if let Some(Put { document, long, text, details, earlier, .. }) = new {
            let details = if earlier == EarlierDetails::Keep { details.over(&old_details) } else { details };
            self.described.insert(name.clone(), details);
            // A text never takes the place of a document that somebody uploaded under its name.
            let text = text.filter(|text| self.entry(&text.name).is_none());
            self.seat(document);
            text.into_iter().for_each(|text| self.seat(text));
            long.into_iter().for_each(|long| self.wide.seat(*long));
        }
        existed
    }

    /// Removes a document, but not its text. Returns whether there was one.
    pub fn displace(&mut self, name: &Name, entry: u64) -> bool {
        if self.is_long(name) {
            self.wide.displace(name, entry);
        }
        self.remove(name)
    }

    /// Whether an edit must wait for a commit that has fewer wide rows to code.
    pub fn is_too_wide_for(&self, name: &Name, edit: &Edit) -> bool {
        let new = if let Edit::Put(put) = edit { put.long() } else { None };
        (new.is_some() || self.is_long(name)) && !self.wide.has_room_for(new)
    }

    fn is_long(&self, name: &Name) -> bool {
        self.entry(name).is_some_and(|entry| entry.is_long())
    }

    /// Replaces a document's details. Returns whether it exists. The text of a long PDF has no details, and gets none.
    pub fn describe(&mut self, name: &Name, details: Details) -> bool {
        let Some(entry) = self.entry(name).filter(|entry| !entry.is_text) else { return false };
        let Some((stripe, _)) = self.seat_of(name) else { return false };
        // A manifest's names must lie in its stripes, so this is planned as a move to the same seat.
        self.row(stripe);
        self.names.insert(name.clone(), Some(entry));
        self.described.insert(name.clone(), details);
        true
    }

    /// Whether an edit needs no stripe but those that the plan writes anyway. A restored version is taken to be of the
    /// same size as what it replaces.
    pub fn has_stripes_for(&self, name: &Name, edit: &Edit) -> bool {
        let (mut sketch, old) = (self.sketch.clone(), self.standing(name));
        for occupant in old.iter().flat_map(Put::occupants) {
            let (stripe, seat) = self.seat_of(&occupant.name).expect("what stands has a seat");
            sketch.filling(stripe).remove(seat, occupant.bulk());
        }
        match edit {
            Edit::Put(put) => put.occupants().for_each(|new| _ = sketch.seat(new.bulk())),
            Edit::Move(to) if self.has(&to.name) => return false,
            Edit::Move(to) => {
                let bulks = old.iter().flat_map(Put::occupants).map(|it| Bulk::of(&to.name, it.entry.stored as usize));
                bulks.for_each(|bulk| _ = sketch.seat(bulk));
            }
            _ => {}
        }
        let restores = matches!(edit, Edit::Restore(Some(_)) | Edit::RestoreMoved(_));
        sketch.changed.len() == self.sketch.changed.len() && (old.is_some() || !restores)
    }

    /// Gives nothing new a seat in these stripes, and does not tidy them.
    pub fn avoid(&mut self, stripes: &[u32]) {
        self.sketch.avoided.extend(stripes.iter().map(|&stripe| stripe as usize));
    }

    /// Whether readers could not tell a new name from another, whose hash begins alike. It takes a search to find two.
    pub fn clashes(&self, put: &Put) -> bool {
        let mut own = BTreeSet::new();
        put.occupants().any(|Occupant { name, .. }| {
            let key = self.seating.key_of(name).short();
            self.seating.has_key(key) && self.seating.catalog.get(name).is_none()
                || self.keys.get(&key).is_some_and(|other| other != name)
                || !own.insert(key)
        })
    }

    fn entry(&self, name: &Name) -> Option<Entry> {
        self.names.get(name).copied().unwrap_or_else(|| self.seating.catalog.get(name))
    }

    /// Its stripe and seat, as the plan so far leaves them.
    fn seat_of(&self, name: &Name) -> Option<(usize, usize)> {
        match self.names.get(name) {
            Some(entry) => entry.map(|entry| self.seating.scheme.stripe_and_seat(entry.slot)),
            None => self.seating.seat_of(name),
        }
    }

    /// Frees the seat of one entry. Returns whether there was one.
    pub fn remove(&mut self, name: &Name) -> bool {
        self.described.remove(name);
        if self.entry(name).is_none() {
            return false;
        }
        if let Some((stripe, _)) = self.seat_of(name)
            && let Some((seat, occupant)) = self.row(stripe).remove(name)
        {
            self.sketch.filling(stripe).remove(seat, occupant.bulk());
        }
        self.names.insert(name.clone(), None);
        true
    }

    /// All that its commit says of names. A document that only moves keeps its details.
    pub fn to_commit(&self) -> Result<Commit, Unopened> {
        let outcome = |name: &Name, entry| match entry {
            None => Outcome::Deleted,
            Some(entry) if self.overwritten.contains(name) => Outcome::Overwritten(entry, self.details_of(name)),
            Some(entry) if self.keys.contains_key(&self.seating.key_of(name).short()) => {
                Outcome::Put(entry, self.details_of(name))
            }
            Some(entry) => Outcome::Kept(entry, self.details_of(name)),
        };
        let outcomes = self.names.iter().map(|(name, &entry)| (name.clone(), outcome(name, entry)));
        Ok(self.catalog().commit_of(&outcomes.collect())?)
    }

    /// As the plan so far leaves them.
    fn details_of(&self, name: &Name) -> Details {
        let is_as_it_was = self.entry(name).is_some() && !self.keys.contains_key(&self.seating.key_of(name).short());
        let old = self.seating.catalog.listed(name).filter(|_| is_as_it_was);
        self.described.get(name).cloned().or(old.map(|listed| listed.details.owned())).unwrap_or_default()
    }

    pub fn stripe_count(&self) -> usize {
        self.sketch.stripe_count()
    }

    /// As the plan so far leaves it.
    pub fn width(&self, stripe: usize) -> usize {
        self.sketch.width(stripe)
    }

    /// Gives a new one a seat.
    fn seat(&mut self, occupant: Occupant) {
        if !occupant.keeps_serial {
            self.overwritten.extend(self.keys.insert(occupant.key().short(), occupant.name.clone()));
        }
        let place = self.sketch.seat(occupant.bulk());
        self.put_at(place, occupant);
    }

    /// The sketch must have counted it there.
    fn put_at(&mut self, (stripe, seat): (usize, usize), occupant: Occupant) {
        let entry = Entry { slot: self.seating.scheme.slot(stripe, seat), ..occupant.entry };
        self.names.insert(occupant.name.clone(), Some(entry));
        self.row(stripe).insert(occupant.name.clone(), (seat, occupant));
    }

    fn row(&mut self, stripe: usize) -> &mut Row {
        self.sketch.filling(stripe);
        self.rows.entry(stripe).or_insert_with(|| self.seating.row(stripe))
    }
}

#[cfg(test)]
mod density;
#[cfg(test)]
mod tests;
