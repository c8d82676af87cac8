//! Which piece lies in which slot, and the next few changes that bring that nearer to a view. No bytes are touched here.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};

use lanternfold_field::packed::{COLUMNS, ROWS};

use super::Slot;
use crate::scan::resident::WeakResident;
use crate::scan::shape::Shape;
use crate::scan::view::identity;
use crate::scan::{Scannable, View};

/// A pack is made only if pieces fill this much of it, in hundredths.
const FILL_TO_MAKE: usize = 90;
/// With less it is taken apart. So packs take at most 1.18 times what they hold, in memory and in a scan's time.
const FILL_TO_KEEP: usize = 85;
/// A round holds the pieces that it moves twice, so it moves only this part of them, or a few packs.
const ROUNDS: usize = 24;
const FEW_PACKS: usize = 2;

pub(super) struct Layout<P> {
    shape: Shape,
    /// By number. A number is used again.
    packs: Vec<Option<Pack<P>>>,
}

struct Pack<P> {
    /// Of each lane, in whole tiles.
    width: usize,
    rows: [Option<Member<P>>; ROWS],
}

pub(super) struct Member<P> {
    stripe: usize,
    /// Weak, since views decide how long a piece lasts. It still keeps its identity from passing to another.
    piece: Weak<P>,
    pub bytes: WeakResident,
    width: usize,
}

/// A bounded step towards a view.
pub(super) struct Round<P> {
    pub leaving: Vec<(Slot, Member<P>)>,
    pub arriving: Vec<(Slot, Arc<P>)>,
    /// The numbers and widths of new packs.
    pub made: Vec<(usize, usize)>,
    pub dropped: Vec<usize>,
}

impl<P: Scannable> Layout<P> {
    pub fn new(shape: Shape) -> Self {
        Self { shape, packs: Vec::new() }
    }

    /// Whether so many stripes could fill a pack.
    pub fn could_pack(stripes: usize) -> bool {
        stripes * 100 >= ROWS * FILL_TO_MAKE
    }

    /// One more than the last slot of any pack.
    pub fn slots(&self) -> usize {
        self.packs.len() * ROWS
    }

    /// The slot, stripe and identity of each piece.
    pub fn members(&self) -> impl Iterator<Item = (Slot, usize, usize)> {
        let rows = self
            .packs
            .iter()
            .enumerate()
            .flat_map(|(number, pack)| pack.iter().flat_map(move |pack| (number * ROWS..).zip(&pack.rows)));
        rows.filter_map(|(slot, row)| row.as_ref().map(|member| (slot, member.stripe, member.piece.as_ptr().addr())))
    }

    /// The members that still exist, unless all do.
    pub fn survivors(&self) -> Option<View<P>> {
        let members = || self.packs.iter().flatten().flat_map(|pack| pack.rows.iter().flatten());
        members().find(|member| member.piece.strong_count() == 0)?;
        let mut view = View::default();
        view.resize(members().map(|member| member.stripe + 1).max()?);
        members().for_each(|member| view.set(member.stripe, member.piece.upgrade()));
        Some(view)
    }

    /// Decides a round and takes it as done, unless nothing is left to do.
    pub fn next_round(&mut self, view: &View<P>) -> Option<Round<P>> {
        let most_packs = (view.stripes().max(self.slots()) / ROWS / ROUNDS).max(FEW_PACKS);
        let mut round = Round { leaving: Vec::new(), arriving: Vec::new(), made: Vec::new(), dropped: Vec::new() };
        let outdated = self.members().filter(|&(_, stripe, piece)| identity(view.get(stripe)) != piece);
        for slot in Vec::from_iter(outdated.map(|(slot, ..)| slot).take(most_packs * ROWS)) {
            let row = self.packs[slot / ROWS].as_mut().and_then(|pack| pack.rows[slot % ROWS].take());
            round.leaving.extend(row.map(|member| (slot, member)));
        }
        let mut loose = self.loose(view);
        self.fill_gaps(&mut loose, most_packs * ROWS, &mut round);
        self.make_packs(loose, most_packs, &mut round);
        self.drop_packs(most_packs, &mut round);
        (round.leaving.len() + round.arriving.len() + round.dropped.len() > 0).then_some(round)
    }

    /// The pieces of stripes that have no slot, widest first.
    fn loose(&self, view: &View<P>) -> Vec<Member<P>> {
        let mut has_slot = vec![false; view.stripes()];
        self.members().filter(|&(_, stripe, _)| stripe < view.stripes()).for_each(|(_, it, _)| has_slot[it] = true);
        let member = |stripe: usize| {
            let piece = view.get(stripe).filter(|piece| !has_slot[stripe] && piece.is_in_memory())?;
            let width = self.shape.width_of(piece.lanes().length())?;
            Some(Member { stripe, piece: Arc::downgrade(piece), bytes: piece.lanes().downgrade(), width })
        };
        let mut loose = Vec::from_iter((0..view.stripes()).filter_map(member));
        loose.sort_by_key(|member| Reverse(member.width));
        loose
    }

    /// Gives each empty row the widest loose piece that fits it, if that nearly fills it.
    fn fill_gaps(&mut self, loose: &mut Vec<Member<P>>, most: usize, round: &mut Round<P>) {
        let packs = self.packs.iter_mut().enumerate().filter_map(|(number, pack)| Some((number, pack.as_mut()?)));
        let mut packs = Vec::from_iter(packs);
        // A wide pack could take a narrow one's piece, but not the other way round.
        packs.sort_by_key(|(_, pack)| pack.width);
        for (number, pack) in packs {
            for (slot, row) in (number * ROWS..).zip(&mut pack.rows).filter(|(_, row)| row.is_none()) {
                let widest = loose.partition_point(|member| member.width > pack.width);
                let fills_it = loose.get(widest).is_some_and(|it| it.width * 100 >= pack.width * FILL_TO_KEEP);
                if fills_it && round.arriving.len() < most {
                    round.note_arrival(slot, row.insert(loose.remove(widest)));
                }
            }
        }
    }

    fn make_packs(&mut self, loose: Vec<Member<P>>, most: usize, round: &mut Round<P>) {
        let mut loose = loose.into_iter();
        while let Some(widest) = loose.as_slice().first().filter(|_| round.made.len() < most) {
            let width = widest.width.next_multiple_of(COLUMNS);
            if !fills(loose.as_slice().iter().take(ROWS), width, FILL_TO_MAKE) {
                loose.next();
                continue;
            }
            let number = self.packs.iter().position(Option::is_none).unwrap_or(self.packs.len());
            self.packs.resize_with(self.packs.len().max(number + 1), || None);
            let pack = self.packs[number].insert(Pack { width, rows: std::array::from_fn(|_| loose.next()) });
            (number * ROWS..).zip(pack.rows.iter().flatten()).for_each(|(slot, it)| round.note_arrival(slot, it));
            round.made.push((number, width));
        }
    }

    /// Takes apart those that are too empty. A later round finds their pieces loose.
    fn drop_packs(&mut self, most: usize, round: &mut Round<P>) {
        for (number, place) in self.packs.iter_mut().enumerate() {
            let is_too_empty = |pack: &mut Pack<P>| !fills(pack.rows.iter().flatten(), pack.width, FILL_TO_KEEP);
            let Some(pack) = place.take_if(|pack| round.dropped.len() < most && is_too_empty(pack)) else { continue };
            let not_yet_there = Vec::from_iter(round.arriving.extract_if(.., |(slot, _)| *slot / ROWS == number));
            let members = (number * ROWS..).zip(pack.rows).filter_map(|(slot, row)| Some((slot, row?)));
            round.leaving.extend(members.filter(|(slot, _)| not_yet_there.iter().all(|(other, _)| other != slot)));
            round.dropped.push(number);
        }
        while self.packs.pop_if(|pack| pack.is_none()).is_some() {}
    }
}

impl<P> Round<P> {
    fn note_arrival(&mut self, slot: Slot, member: &Member<P>) {
        self.arriving.push((slot, member.piece.upgrade().expect("the view has the piece")));
    }
}

fn fills<'a, P: 'a>(members: impl Iterator<Item = &'a Member<P>>, width: usize, hundredths: usize) -> bool {
    members.map(|member| member.width).sum::<usize>() * 100 >= width * ROWS * hundredths
}
