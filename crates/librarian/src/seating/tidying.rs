//! Taking back the room that deletions and replacements leave, since every query scans it.
//!
//! A step either empties a stripe, or narrows one by more than it widens others. So tidying always comes to an end.

use std::cmp::Reverse;

use lanternfold_protocol::catalog::{Bulk, Name};

use super::SeatingPlan;
use super::space::Sketch;

/// Tidying begins when more than one part in so many is waste. journal/decisions/rows.md has what others cost.
const TOLERATED: usize = 16;
/// How many stripes are tried for each kind of step.
const CANDIDATES: usize = 4;
/// Of the names and details that one step adds to a manifest.
const MOST_LISTED_BYTES: usize = 512 << 10;

/// A step that has been worked out, and not yet taken.
struct Step<'a> {
    sketch: Sketch<'a>,
    from: usize,
    /// Each name's new stripe and seat.
    moves: Vec<(Name, (usize, usize))>,
    /// The columns that the stripe has now.
    width: usize,
    /// The columns that the library has fewer afterwards.
    gain: usize,
}

impl<'a> SeatingPlan<'a> {
    /// Narrows or empties one stripe, if that is worth it. Returns whether it did.
    pub fn tidy(&mut self) -> bool {
        let Some(Step { sketch, from, moves, .. }) = self.narrowing().or_else(|| self.emptying()) else { return false };
        self.rewrite(from);
        for (name, place) in moves {
            let (_, occupant) = self.row(from).remove(&name).expect("the step was worked out for this stripe");
            self.put_at(place, occupant);
        }
        self.sketch = sketch;
        true
    }

    /// Closing the gaps within a seat changes nothing in the catalog, so this moves only a few names.
    fn narrowing(&self) -> Option<Step<'a>> {
        let space = self.sketch.space;
        let candidates = self.candidates(space.loosest()).filter(|&stripe| self.is_wasteful(stripe));
        let mut steps = candidates.filter_map(|stripe| self.step(stripe, space.least_width(stripe)));
        steps.find(|step| step.gain * TOLERATED > step.width)
    }

    /// A stripe that is light lengthens every query, even if it wastes nothing.
    fn emptying(&self) -> Option<Step<'a>> {
        let (scheme, space) = (&self.seating.scheme, self.sketch.space);
        // One is always being filled, and a second may have been begun for a document that did not fit there.
        let are_many_light = space.lightest().nth(2).is_some_and(|third| space.filling(third).is_within(scheme, 1, 3));
        let candidates = self.candidates(space.lightest()).filter(|&stripe| are_many_light || self.is_wasteful(stripe));
        let mut steps = candidates.filter_map(|stripe| self.step(stripe, 0));
        steps.find(|step| are_many_light || 4 * step.gain >= step.width)
    }

    fn candidates(&self, stripes: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        stripes.filter(|&stripe| self.sketch.may_add(stripe)).take(CANDIDATES)
    }

    /// Whether the library wastes too much, and so much that the next few writes would not undo a step on this stripe.
    fn is_wasteful(&self, stripe: usize) -> bool {
        let (scheme, space) = (&self.seating.scheme, self.sketch.space);
        let own = scheme.seats * scheme.room(self.sketch.width(stripe));
        space.waste_bytes * TOLERATED > space.room_bytes && 2 * space.waste_bytes >= 3 * own.max(space.mean_room())
    }

    /// Cuts a stripe down to `width`, if what then sticks out has room in its other seats or in stripes that are in use.
    fn step(&self, from: usize, width: usize) -> Option<Step<'a>> {
        let (seating, mut sketch) = (self.seating, self.sketch.clone());
        let (scheme, room) = (&seating.scheme, seating.scheme.room(width));
        let mut seats = vec![Vec::<(Bulk, Name)>::new(); scheme.seats];
        seating.names[from]
            .places()
            .for_each(|(name, place)| seats[place.seat as usize].push((place.bulk(&name), name)));

        let (filling, mut leaving) = (sketch.filling(from), Vec::new());
        for (seat, mut documents) in seats.into_iter().enumerate() {
            // Short ones find room most easily, but then more names must move. So the shortest that is enough goes, or
            // else the longest that is not.
            documents.sort_by_key(|(bulk, _)| bulk.bytes);
            while let excess @ 1.. = filling.fills()[seat].saturating_sub(room) {
                let enough = documents.partition_point(|(bulk, _)| bulk.bytes < excess);
                let is_close = documents.get(enough).is_some_and(|(bulk, _)| bulk.bytes <= 2 * excess);
                let (bulk, name) = documents.remove(if is_close { enough } else { enough.saturating_sub(1) });
                filling.remove(seat, bulk);
                leaving.push((bulk, name));
            }
        }
        filling.width = filling.width.min(width);

        leaving.sort_by_key(|(bulk, _)| Reverse(bulk.bytes));
        let (mut moves, mut listed_bytes) = (Vec::new(), 0);
        for (bulk, name) in leaving {
            let can_stay = sketch.filling(from).emptiest().1 + bulk.bytes <= room;
            let stripe = if can_stay { from } else { sketch.stripe_in_use_for(bulk)? };
            listed_bytes += seating.catalog.listed_bytes_of(&name);
            moves.push((name, (stripe, sketch.seat_in(stripe, bulk))));
        }
        let columns = |of: &Sketch| sketch.changed.keys().map(|&stripe| of.width(stripe)).sum::<usize>();
        let (gain, width) = (columns(&self.sketch).checked_sub(columns(&sketch))?, self.sketch.width(from));
        let is_small = listed_bytes <= MOST_LISTED_BYTES && sketch.changed.len() <= self.rows.len() + scheme.seats;
        is_small.then_some(Step { sketch, from, moves, width, gain })
    }
}
