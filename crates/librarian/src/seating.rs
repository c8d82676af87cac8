//! Which document has which seat, and the plan of one commit's changes. No I/O.
//!
//! A stripe seats only documents of its own width, so that servers neither store nor scan padding.

mod losses;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::catalog::{
    Catalog, Details, EarlierDetails, Entry, Fork, MAX_PARTS, Manifest, Name, NameKey, Packed, Part, Seated, TextIndex,
    Upload,
};
use lanternfold_scheme::{Scheme, Slot};

/// A catalog that can also be asked who is in a slot.
pub struct Seating {
    pub scheme: Scheme,
    pub catalog: Catalog,
    /// For each stripe, the taken seats.
    names: Vec<BTreeMap<usize, Name>>,
    /// What the readers' index holds of each name.
    keys: BTreeSet<u64>,
    /// By stripe, the names that have left the catalog and whose bytes are still in it, as when it had to wait for its turn
    /// to be given up. Only manifests tell of these, so no checkpoint is made while there are any.
    abandoned: BTreeMap<usize, BTreeSet<Name>>,
}

/// A commit in the making.
pub struct SeatingPlan<'a> {
    seating: &'a Seating,
    /// The stripes to write anew.
    pub rows: BTreeMap<usize, Row>,
    pub names: BTreeMap<Name, Option<Entry>>,
    /// The names that it puts, by their keys in the index.
    keys: BTreeMap<u64, Name>,
    /// The details of the documents that it puts.
    described: BTreeMap<Name, Details>,
    /// The index of the text that it switches readers to.
    pub switched_to: Option<TextIndex>,
}

/// A writer's change, checked and ready to be planned.
pub enum Edit {
    Delete,
    Put(Put),
    Describe(Details),
    Restore(Option<u64>),
    Purge,
}

/// What a put seats: each part under its name in the catalog, hashed.
#[derive(Clone)]
pub struct Put {
    parts: Vec<Occupant>,
    text: Option<Occupant>,
    details: Details,
    /// Whether they are laid over those that the name has, or might be: see [`SeatingPlan::rival_of`].
    earlier: EarlierDetails,
    /// Whether the archive keeps it as a document of its own, even if it is a text.
    is_alone: bool,
}

/// A stripe as it will be after the commit.
#[derive(Default)]
pub struct Row {
    pub width: usize,
    pub seats: BTreeMap<usize, Occupant>,
}

#[derive(Clone)]
pub struct Occupant {
    name: Name,
    /// Its entry before this commit, if it is not new.
    pub entry: Entry,
    /// The document, if it is new.
    pub document: Option<Seated>,
}

impl Put {
    /// `upload` must have been checked against the library's limits.
    pub fn new(scheme: &Scheme, name: &Name, upload: &Upload) -> Self {
        let occupants = |name: &Name, packed: &Packed, is_text| -> Vec<_> {
            let occupant = |(number, bytes)| {
                let (name, length) = (name.part(number), if number == 0 { packed.length() } else { 0 });
                let document = Some(Seated::new(scheme, name.key(), bytes));
                Occupant { name, entry: Entry { slot: Slot(0), length, is_text }, document }
            };
            packed.slots().enumerate().map(occupant).collect()
        };
        let text = name.of_text().zip(upload.text.as_ref()).and_then(|(name, text)| occupants(&name, text, true).pop());
        let parts = occupants(name, &upload.document, false);
        Self { parts, text, details: upload.details.clone(), earlier: upload.earlier, is_alone: false }
    }
}

impl Seating {
    pub fn new(scheme: Scheme, catalog: Catalog) -> Self {
        let mut names = vec![BTreeMap::new(); catalog.stripes().len()];
        for (name, entry) in catalog.iter() {
            let (stripe, seat) = scheme.stripe_and_seat(entry.slot);
            if let (Some(seats), Ok(name)) = (names.get_mut(stripe), Name::stored(name)) {
                seats.insert(seat, name);
            }
        }
        let keys = catalog.iter().map(|(name, _)| NameKey::of(name).short()).collect();
        Self { scheme, catalog, names, keys, abandoned: BTreeMap::new() }
    }

    /// The manifest may be a thief's, which stays when the key is revoked. So this goes by the catalog alone, and a name
    /// that lies outside the library, or in another's seat, is one that has no seat.
    pub fn apply(&mut self, manifest: &Manifest) -> Result<(), Fork> {
        let vacated: Vec<_> = manifest.names.iter().filter_map(|(name, _)| Some((name, self.seat_of(name)?))).collect();
        self.catalog.apply(manifest)?;
        for (name, (stripe, seat)) in vacated {
            self.names[stripe].remove(&seat);
            if self.catalog.get(name).is_none() {
                self.abandoned.entry(stripe).or_default().insert(name.whole());
            }
        }
        manifest.stripes.iter().for_each(|&(stripe, _)| _ = self.abandoned.remove(&(stripe as usize)));
        self.abandoned.retain(|&stripe, _| self.catalog.stripes().get(stripe).is_some_and(Option::is_some));
        self.names.resize(manifest.stripe_count as usize, BTreeMap::new());
        for (name, _) in &manifest.names {
            let Some(entry) = self.catalog.get(name) else {
                self.keys.remove(&name.key().short());
                continue;
            };
            let (stripe, seat) = self.scheme.stripe_and_seat(entry.slot);
            if let Some(seats) = self.names.get_mut(stripe) {
                seats.insert(seat, name.clone());
            }
            self.keys.insert(name.key().short());
        }
        Ok(())
    }

    fn seat_of(&self, name: &Name) -> Option<(usize, usize)> {
        let (stripe, seat) = self.scheme.stripe_and_seat(self.catalog.get(name)?.slot);
        (self.names.get(stripe)?.get(&seat) == Some(name)).then_some((stripe, seat))
    }

    pub fn documents(&self) -> usize {
        self.names.iter().map(BTreeMap::len).sum()
    }

    pub fn plan(&self) -> SeatingPlan<'_> {
        SeatingPlan {
            seating: self,
            rows: BTreeMap::new(),
            names: BTreeMap::new(),
            keys: BTreeMap::new(),
            described: BTreeMap::new(),
            switched_to: None,
        }
    }

    fn row(&self, stripe: usize) -> Row {
        let occupant = |(&seat, name): (&usize, &Name)| {
            let entry = self.catalog.get(name).expect("a seated name is in the catalog");
            (seat, Occupant { name: name.clone(), entry, document: None })
        };
        Row { width: self.width(stripe), seats: self.names.get(stripe).into_iter().flatten().map(occupant).collect() }
    }

    /// A thief may have named any, and coding the stripe anew takes memory in proportion.
    fn width(&self, stripe: usize) -> usize {
        let stripe = self.catalog.stripes().get(stripe).and_then(Option::as_ref);
        stripe.map_or(0, |stripe| self.scheme.answer_bytes().min(stripe.width as usize))
    }
}

/// A stripe as the plan so far leaves it.
#[derive(Clone, Copy)]
struct Occupancy {
    stripe: usize,
    width: usize,
    taken: usize,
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
        let key = name.key().short();
        !self.seating.keys.contains(&key) && !self.keys.contains_key(&key)
    }

    /// `name` must be [new](Self::is_new).
    pub fn put_block(&mut self, name: Name, block: Seated) {
        let width = self.seating.scheme.for_blocks().expect("a block was checked against the scheme").answer_bytes();
        self.keys.insert(name.key().short(), name.clone());
        let entry = Entry { slot: Slot(0), length: 0, is_text: false };
        self.seat(Occupant { name, entry, document: Some(block) }, width, None);
    }
}

impl SeatingPlan<'_> {
    /// Puts a document, or with `None` deletes one. All of the old one goes, with its text. Returns whether it existed.
    pub fn write(&mut self, name: &Name, new: Option<Put>) -> bool {
        let old_details = self.details_of(name);
        let old_parts = (0..MAX_PARTS).take_while(|&number| self.remove(&name.part(number))).count();
        if let Some(text) = name.of_text().filter(|text| self.entry(text).is_some_and(|entry| entry.is_text)) {
            self.remove(&text);
        }
        if let Some(Put { parts, text, details, earlier, .. }) = new {
            let details = if earlier == EarlierDetails::Keep { details.over(&old_details) } else { details };
            self.described.insert(name.clone(), details);
            // A text never takes the place of a document that somebody uploaded under its name.
            let text = text.filter(|text| self.entry(&text.name).is_none());
            for occupant in parts.into_iter().chain(text) {
                let width =
                    self.seating.scheme.stripe_width(occupant.document.as_ref().map_or(0, |new| new.bytes.len()));
                self.keys.insert(occupant.name.key().short(), occupant.name.clone());
                self.seat(occupant, width, None);
            }
        }
        old_parts > 0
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
        let scheme = self.seating.scheme;
        let mut free = BTreeMap::<usize, usize>::new();
        for row in self.rows.values() {
            *free.entry(row.width).or_default() += scheme.seats.saturating_sub(row.seats.len());
        }
        let old = (0..MAX_PARTS).map_while(|number| self.seat_of(&name.part(number)));
        for (stripe, _) in old.chain(name.of_text().and_then(|text| self.seat_of(&text))) {
            let Some(row) = self.rows.get(&stripe) else { return false };
            *free.entry(row.width).or_default() += 1;
        }
        match edit {
            Edit::Put(put) => put.parts.iter().chain(&put.text).all(|new| {
                let width = scheme.stripe_width(new.document.as_ref().map_or(0, |document| document.bytes.len()));
                free.get_mut(&width).filter(|seats| **seats > 0).map(|seats| *seats -= 1).is_some()
            }),
            Edit::Restore(Some(_)) => free.values().any(|&seats| seats > 0),
            _ => true,
        }
    }

    /// Whether readers could not tell a new name from another, whose hash begins alike. It takes a search to find two.
    pub fn clashes(&self, put: &Put) -> bool {
        let mut own = BTreeSet::new();
        put.parts.iter().chain(&put.text).any(|Occupant { name, .. }| {
            let key = name.key().short();
            self.seating.keys.contains(&key) && self.seating.catalog.get(name).is_none()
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
        if let Some((stripe, seat)) = self.seat_of(name) {
            self.row(stripe).seats.remove(&seat);
        }
        self.names.insert(name.clone(), None);
        true
    }

    /// The names that the plan changes, and the details of each. A document that only moves keeps its own.
    pub fn changes(&self) -> (Vec<(Name, Option<Entry>)>, Vec<Details>) {
        let changes = self.names.iter().flat_map(|(name, &entry)| {
            // A listing would take other bytes of the same length for a move, and keep their serial. So the old are deleted first.
            let is_put = self.keys.contains_key(&name.key().short()) && self.described.contains_key(name);
            let looks_moved =
                self.seating.catalog.get(name).zip(entry).is_some_and(|(old, new)| old.length == new.length);
            let deletion = (is_put && looks_moved).then(|| ((name.clone(), None), Details::default()));
            deletion.into_iter().chain([((name.clone(), entry), self.details_of(name))])
        });
        changes.unzip()
    }

    /// As the plan so far leaves them.
    fn details_of(&self, name: &Name) -> Details {
        let is_as_it_was = self.entry(name).is_some() && !self.keys.contains_key(&name.key().short());
        let old = self.seating.catalog.listing().get(name.as_str()).filter(|_| is_as_it_was);
        self.described.get(name).cloned().or(old.map(|listed| listed.details.owned())).unwrap_or_default()
    }

    /// Where the names that the plan changes lay before it.
    pub fn vacated(&self) -> Vec<Slot> {
        let seats = self.names.keys().filter_map(|name| self.seating.seat_of(name));
        seats.map(|(stripe, seat)| self.seating.scheme.slot(stripe, seat)).collect()
    }

    /// Empties one stripe into others, if deletions have left many seats of some width free. Returns whether it did.
    pub fn tidy(&mut self) -> bool {
        let seats = self.seating.scheme.seats;
        let mut by_width: BTreeMap<usize, Vec<Occupancy>> = BTreeMap::new();
        self.occupancies()
            .filter(|occupancy| occupancy.taken > 0)
            .for_each(|occupancy| by_width.entry(occupancy.width).or_default().push(occupancy));
        let is_sparse = |occupancies: &&Vec<Occupancy>| {
            let free: usize = occupancies.iter().map(|occupancy| seats - occupancy.taken).sum();
            free >= seats + seats / 2 && free * 6 > occupancies.len() * seats
        };
        // Of equally empty ones the last, so that the library can shorten.
        let emptiest = by_width
            .values()
            .find(is_sparse)
            .and_then(|occupancies| occupancies.iter().rev().min_by_key(|occupancy| occupancy.taken));
        let Some(&Occupancy { stripe, width, .. }) = emptiest else { return false };
        for occupant in std::mem::take(&mut self.row(stripe).seats).into_values() {
            self.seat(occupant, width, Some(stripe));
        }
        true
    }

    pub fn stripe_count(&self) -> usize {
        self.occupancies().filter(|occupancy| occupancy.taken > 0).last().map_or(0, |occupancy| occupancy.stripe + 1)
    }

    pub fn block_stripe_count(&self) -> usize {
        let width = self.seating.scheme.for_blocks().map(|narrow| narrow.answer_bytes());
        self.occupancies().filter(|occupancy| occupancy.taken > 0 && Some(occupancy.width) == width).count()
    }

    /// Every stripe touched costs a rewrite, so those already in the plan come first, and then the one with most room.
    fn seat(&mut self, occupant: Occupant, width: usize, not_in: Option<usize>) {
        let scheme = self.seating.scheme;
        let fits = |occupancy: &Occupancy| {
            occupancy.width == width && occupancy.taken < scheme.seats && Some(occupancy.stripe) != not_in
        };
        let mut planned =
            self.rows.iter().map(|(&stripe, row)| Occupancy { stripe, width: row.width, taken: row.seats.len() });
        let stripe = planned
            .find(fits)
            .or_else(|| {
                self.occupancies()
                    .filter(|occupancy| occupancy.taken > 0 && fits(occupancy))
                    .min_by_key(|occupancy| occupancy.taken)
            })
            .or_else(|| self.occupancies().find(|occupancy| occupancy.taken == 0))
            .map_or_else(|| self.occupancies().count(), |occupancy| occupancy.stripe);
        let row = self.row(stripe);
        let seat = (0..).find(|seat| !row.seats.contains_key(seat)).expect("the stripe has a free seat");
        let (name, entry) = (occupant.name.clone(), Entry { slot: scheme.slot(stripe, seat), ..occupant.entry });
        row.width = width;
        row.seats.insert(seat, occupant);
        self.names.insert(name, Some(entry));
    }

    fn row(&mut self, stripe: usize) -> &mut Row {
        self.rows.entry(stripe).or_insert_with(|| self.seating.row(stripe))
    }

    fn occupancies(&self) -> impl Iterator<Item = Occupancy> {
        let count = self.seating.names.len().max(self.rows.last_key_value().map_or(0, |(last, _)| last + 1));
        (0..count).map(|stripe| match self.rows.get(&stripe) {
            Some(row) => Occupancy { stripe, width: row.width, taken: row.seats.len() },
            None => Occupancy { stripe, width: self.seating.width(stripe), taken: self.seating.names[stripe].len() },
        })
    }
}

#[cfg(test)]
mod tests;
