//! What [`crate::losses`] needs. None of it gives a document a new seat, which might be in a stripe that cannot be read.

use std::collections::BTreeSet;

use lanternfold_protocol::catalog::{MAX_PARTS, Name, Seated, Seats, Version};

use super::{Seating, SeatingPlan};

impl Seating {
    pub fn names_in(&self, stripe: usize) -> impl Iterator<Item = &Name> {
        self.names[stripe].keys()
    }

    /// Whether every name of a stripe is in these seats, and in its own.
    pub fn is_in(&self, stripe: usize, seats: &Seats) -> bool {
        self.names[stripe].iter().all(|(name, place)| seats.get(place.seat as usize, name.key()).is_some())
    }

    /// A stripe that still has the bytes of a document that has left the catalog.
    pub fn with_abandoned_parts(&self) -> Option<usize> {
        self.abandoned.keys().next().copied()
    }

    pub fn stripes_of(&self, name: &Name) -> impl Iterator<Item = usize> {
        let entries = (0..MAX_PARTS).filter_map(|number| self.catalog.get(&name.part(number)));
        entries.map(|entry| self.scheme.stripe_and_seat(entry.slot).0)
    }
}

impl SeatingPlan<'_> {
    /// Has a stripe coded anew, even if nothing in it changes.
    pub fn rewrite(&mut self, stripe: usize) {
        self.row(stripe);
    }

    /// The same without reading it back.
    pub fn rewrite_with(&mut self, stripe: usize, seats: &Seats) {
        self.row(stripe).values_mut().for_each(|(seat, occupant)| occupant.document = seats.get(*seat, occupant.key()));
    }

    /// Has the stripes coded anew in which a document of this name, or its text, has left bytes behind.
    pub fn erase_abandoned(&mut self, name: &Name) {
        let (seating, text) = (self.seating, name.of_text());
        for (&stripe, names) in &seating.abandoned {
            if text.iter().chain([name]).any(|name| names.contains(name)) {
                self.rewrite(stripe);
            }
        }
    }

    /// Gives their bytes back to those parts of a document that lie in `lost` stripes. Returns `false` if they do not fit
    /// what the catalog says, and the document must then be removed.
    pub fn refill(&mut self, version: &Version, lost: &BTreeSet<usize>) -> bool {
        let name = &version.name;
        let is_as_listed = self.seating.stripes_of(name).count() == version.parts.len()
            && self.entry(name).is_some_and(|entry| entry.length == version.length);
        is_as_listed
            && version.parts.iter().enumerate().all(|(number, bytes)| {
                let part = name.part(number);
                let Some((stripe, _)) = self.seat_of(&part) else { return false };
                if !lost.contains(&stripe) {
                    return true;
                }
                let (_, occupant) = self.row(stripe).get_mut(&part).expect("it lies in that stripe");
                let fits = bytes.len() <= occupant.entry.stored as usize;
                occupant.document = fits.then(|| Seated { name: part.key(), bytes: bytes.clone() });
                fits
            })
    }

    /// The names in the stripes that it codes anew.
    pub fn planned_names(&self) -> Vec<Name> {
        self.rows.values().flat_map(|row| row.keys()).cloned().collect()
    }

    /// Takes these stripes out of the plan. Names that it has removed from them leave their bytes behind.
    pub fn leave_alone(&mut self, stripes: &BTreeSet<usize>) {
        self.rows.retain(|number, _| !stripes.contains(number));
        self.sketch.changed.retain(|number, _| !stripes.contains(number));
    }

    /// Whether this is the text of a long PDF that is gone.
    pub fn is_stranded(&self, name: &Name) -> bool {
        self.entry(name).is_some_and(|entry| entry.is_text) && name.of_pdf().is_some_and(|pdf| !self.has(&pdf))
    }

    pub fn lies_in(&self, name: &Name, stripes: &BTreeSet<usize>) -> bool {
        self.seat_of(name).is_some_and(|(stripe, _)| stripes.contains(&stripe))
    }

    /// Removes a document, but not its text, which may lie in a stripe that cannot be read yet.
    pub fn remove_parts(&mut self, name: &Name) {
        (0..MAX_PARTS).for_each(|number| _ = self.remove(&name.part(number)));
    }
}
