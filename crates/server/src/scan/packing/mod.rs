//! Keeps a region's pieces in the kernel's own order (journal/decisions/packed-shard.md).
//!
//! A *pack* holds up to 96 pieces of about one width, each in a *slot*. The packs follow the newest view. What they lack is
//! *loose*, as it came: pieces that are new, that only older views have, or that are too few to fill a pack.
//!
//! A query takes the [`Table`] when it joins the scan. It gives zeros to the slots whose pieces its view lacks, and adds the
//! rest of its pieces plainly. So no query makes anything move, and none waits for packing. The packs change in rounds:
//!
//! 1. Pieces that are to leave get loose copies, and a table without them is given out.
//! 2. The queries that have earlier tables end. Now every query gives zeros to the slots that are to change.
//! 3. Those slots are written, while the scan goes on.
//! 4. A table with the new pieces is given out, and their loose copies go.

mod layout;
mod packs;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanternfold_field::packed::ROWS;
use parking_lot::Mutex;

use self::layout::{Layout, Round};
use self::packs::Change;
pub(crate) use self::packs::{Packs, Slot};
pub(crate) use self::table::Table;
use self::table::Use;
use crate::scan::scanner::give_way_to_messages;
use crate::scan::shape::Shape;
use crate::scan::{Scannable, View};

pub(crate) struct Packer<P> {
    pub packs: Arc<Packs>,
    table: Mutex<Arc<Table>>,
    goal: Mutex<Goal<P>>,
    /// Locked for the whole of a round.
    work: Mutex<Work<P>>,
}

/// How far a region is packed.
#[derive(Clone, Copy, Debug)]
pub struct Packing {
    /// Those in packs.
    pub pieces: usize,
    /// The memory that the packs take.
    pub bytes: usize,
    /// Whether the packs are still on their way to the view that was last prepared.
    pub is_under_way: bool,
}

struct Goal<P> {
    last_given: Weak<View<P>>,
    /// Until the packs have reached it.
    view: Option<Arc<View<P>>>,
}

struct Work<P> {
    layout: Layout<P>,
    /// Of the tables that may still last, oldest first.
    uses: Vec<Use>,
}

impl<P: Scannable> Packer<P> {
    pub fn new(shape: Shape) -> Self {
        let (table, in_use) = Table::new(0, std::iter::empty());
        Self {
            packs: Arc::new(Packs::new(shape)),
            table: Mutex::new(Arc::new(table)),
            goal: Mutex::new(Goal { last_given: Weak::new(), view: None }),
            work: Mutex::new(Work { layout: Layout::new(shape), uses: vec![in_use] }),
        }
    }

    /// Packing waits for whoever keeps this, so keep it only for one query's turn.
    pub fn table(&self) -> Arc<Table> {
        self.table.lock().clone()
    }

    pub fn packing(&self) -> Packing {
        let is_under_way = self.goal.lock().view.is_some();
        let pieces = self.table().pieces.iter().filter(|&&piece| piece != 0).count();
        Packing { pieces, bytes: self.packs.bytes(), is_under_way }
    }

    /// Brings the packs to `view`: on a thread of its own, or if there is to be none, before it returns.
    pub fn follow(self: &Arc<Self>, view: Arc<View<P>>, on_a_thread: bool) {
        {
            let mut goal = self.goal.lock();
            let is_idle = goal.view.is_none();
            let is_needless = is_idle && !Layout::<P>::could_pack(view.stripes()) && self.table().stripes.is_empty();
            if is_needless || goal.last_given.as_ptr() == Arc::as_ptr(&view) {
                return;
            }
            *goal = Goal { last_given: Arc::downgrade(&view), view: Some(view) };
            if !is_idle {
                return;
            }
        }
        if !on_a_thread {
            return self.reach_goal();
        }
        let packer = self.clone();
        let started = std::thread::Builder::new().name("pack".into()).spawn(move || {
            give_way_to_messages();
            packer.reach_goal();
        });
        if let Err(error) = started {
            tracing::warn!(%error, "no thread to pack the shard; new pieces are scanned as they are");
            *self.goal.lock() = Goal { last_given: Weak::new(), view: None };
        }
    }

    /// Follows what is left of the packed pieces, unless a view is being followed already.
    pub fn forget_dropped(self: &Arc<Self>, on_a_thread: bool) {
        let is_idle = self.goal.lock().view.is_none();
        let survivors = self.work.try_lock().filter(|_| is_idle).and_then(|work| work.layout.survivors());
        survivors.into_iter().for_each(|view| self.follow(Arc::new(view), on_a_thread));
    }

    fn reach_goal(&self) {
        let (mut work, mut made) = (self.work.lock(), 0);
        loop {
            let view = self.goal.lock().view.clone().expect("only this takes the goal away");
            let slots_before = work.layout.slots();
            match work.layout.next_round(&view) {
                Some(round) => {
                    drop(view);
                    made += round.made.len();
                    self.carry_out(&mut work, slots_before, round);
                }
                None if self.goal.lock().view.take_if(|goal| Arc::ptr_eq(goal, &view)).is_some() => break,
                None => {}
            }
        }
        if made > 0 {
            tracing::info!(packs = made, "packed more of the shard");
        }
    }

    /// The four steps. The layout is already as it will be after them.
    fn carry_out(&self, work: &mut Work<P>, slots_before: usize, round: Round<P>) {
        round.leaving.iter().for_each(|(slot, member)| member.bytes.move_out_of(&self.packs, *slot));
        let arriving = BTreeSet::from_iter(round.arriving.iter().map(|(slot, _)| *slot));
        let staying = work.layout.members().filter(|(slot, ..)| !arriving.contains(slot));
        let meanwhile = self.give_out(Table::new(slots_before.max(work.layout.slots()), staying));

        work.uses.drain(..).for_each(Use::wait_for_its_end);

        self.packs.change(&changes(&round));

        work.uses = vec![meanwhile, self.give_out(Table::new(work.layout.slots(), work.layout.members()))];
        round.arriving.iter().for_each(|(slot, piece)| piece.lanes().move_to(&self.packs, *slot));
    }

    fn give_out(&self, (table, in_use): (Table, Use)) -> Use {
        *self.table.lock() = Arc::new(table);
        in_use
    }
}

/// A slot that is left gets zeros, so that nothing stays of a document that was purged.
fn changes<P: Scannable>(round: &Round<P>) -> Vec<(usize, Change)> {
    let emptied = round.leaving.iter().map(|(slot, _)| (*slot, Bytes::new()));
    let filled = round.arriving.iter().map(|(slot, piece)| (*slot, piece.lanes().read()));
    let mut packs = BTreeMap::<usize, BTreeMap<usize, Bytes>>::new();
    emptied
        .chain(filled)
        .for_each(|(slot, bytes)| _ = packs.entry(slot / ROWS).or_default().insert(slot % ROWS, bytes));

    let mut changes = Vec::new();
    for &(pack, width) in &round.made {
        changes.push((pack, Change::Make(width, packs.remove(&pack).unwrap_or_default().into_values().collect())));
    }
    for &pack in &round.dropped {
        packs.remove(&pack);
        changes.push((pack, Change::Drop));
    }
    changes.extend(packs.into_iter().map(|(pack, rows)| (pack, Change::Replace(rows.into_iter().collect()))));
    changes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scan::Resident;

    struct Piece(Resident);

    impl Scannable for Piece {
        fn lanes(&self) -> &Resident {
            &self.0
        }
    }

    /// No sum shows either.
    #[test]
    fn a_packed_piece_is_held_once_and_leaves_nothing_in_its_slot() {
        let packer = Arc::new(Packer::new(Shape::new(1, 256, 0)));
        let mut view = View::from_iter((0..ROWS).map(|_| Arc::new(Piece(Resident::new(&[7; 256])))));
        let loose = view.get(5).unwrap().0.read();
        packer.follow(Arc::new(view.clone()), false);
        assert_ne!(view.get(5).unwrap().0.read().as_ptr(), loose.as_ptr());

        let slot = packer.table().stripes.iter().position(|&stripe| stripe == 5).unwrap();
        view.set(5, None);
        packer.follow(Arc::new(view), false);
        let mut left = [1; 256];
        packer.packs.read(slot, &mut left);
        assert_eq!(left, [0; 256]);
    }
}
