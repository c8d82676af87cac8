//! What [`crate::losses`] needs. None of it gives a document a new seat, which might be in a stripe that cannot be read.

use std::collections::BTreeSet;

use lanternfold_protocol::catalog::{Name, Seated, Seats, Version};

use super::{Seating, SeatingPlan};

impl Seating {
    pub fn names_in(&self, stripe: usize) -> impl Iterator<Item = Name> {
        self.names[stripe].places().map(|(name, _)| name)
    }

    /// Whether every name of a stripe is in these seats, and in its own.
    pub fn is_in(&self, stripe: usize, seats: &Seats) -> bool {
        self.names[stripe].places().all(|(name, place)| seats.get(place.seat as usize, self.key_of(&name)).is_some())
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

    /// Gives its bytes back to a document whose stripe is lost. Returns `false` if they do not fit what the catalog says, and
    /// the document must then be removed.
    pub fn refill(&mut self, Version { name, length, seat, .. }: &Version) -> bool {
        let Some((stripe, _)) = self.seat_of(name) else { return false };
        let (_, occupant) = self.row(stripe).get_mut(name).expect("it lies in that stripe");
        let fits = occupant.entry.length == *length && seat.len() <= occupant.entry.stored as usize;
        occupant.document = fits.then(|| Seated { name: occupant.key, bytes: seat.clone() });
        fits
    }

    /// The names in the stripes that it codes anew.
    pub fn planned_names(&self) -> Vec<Name> {
        self.rows.values().flat_map(|row| row.keys()).cloned().collect()
    }

    /// Whether this is the text of a long PDF that is gone.
    pub fn is_stranded(&self, name: &Name) -> bool {
        self.entry(name).is_some_and(|entry| entry.is_text) && name.of_pdf().is_some_and(|pdf| !self.has(&pdf))
    }

    pub fn lies_in(&self, name: &Name, stripes: &BTreeSet<usize>) -> bool {
        self.seat_of(name).is_some_and(|(stripe, _)| stripes.contains(&stripe))
    }
}
