//! Keeping the [`Shelf`] up with the server's wide rows, as far as the workers have memory to spare for them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use lanternfold_protocol::offload;
use lanternfold_protocol::timing::{CHORE_PAUSE, RETENTION};
use lanternfold_server::scan::{Needed, Shard, WidePiece};
use tokio::time::{Instant, sleep, timeout};

use super::editions::{Edition, Editions};
use super::machine::Holding;
use super::shelf::{Placed, Shelf};
use super::{Piece, Pool, State};

/// A shelf is of no use until the workers have all of it, and the link rests after each. So one has as many new pieces as come in
/// a second or two, from 67 to 540 MB.
const STEPS: RangeInclusive<usize> = 256..=2048;

/// The newest shelf, and those that queries still name.
pub struct Shelves {
    pub newest: Arc<Shelf>,
    /// The last that the workers were seen to hold, and when. Were it to go before the next has come, they would unpack it all.
    held: Option<(Arc<Shelf>, Instant)>,
    pub editions: Editions<WidePiece>,
    /// What ranges have lately needed, by edition. Finding 58,000 pieces for each long read would take half a core.
    found: Vec<(u64, Weak<[Needed]>, Arc<Placed>)>,
}

impl Shelves {
    pub fn new() -> Self {
        let mut shelves = Self { newest: Arc::default(), held: None, editions: Editions::new(), found: Vec::new() };
        shelves.editions.prepare(&shelves.newest.view);
        shelves
    }

    /// On the shelf of that edition.
    pub fn find(&mut self, edition: u64, shelf: &Shelf, needed: &Arc<[Needed]>) -> Arc<Placed> {
        self.found.retain(|(_, of, _)| of.strong_count() > 0);
        let known = self.found.iter().find(|(on, of, _)| *on == edition && of.ptr_eq(&Arc::downgrade(needed)));
        if let Some((.., placed)) = known {
            return placed.clone();
        }
        self.found.push_mut((edition, Arc::downgrade(needed), shelf.find(needed).into())).2.clone()
    }

    /// Returns it. An earlier one with other pieces goes soon in any case, since those may have been purged.
    fn note_newest(&mut self, is_held: bool) -> Arc<Shelf> {
        if is_held {
            self.held = Some((self.newest.clone(), Instant::now()));
        }
        self.held.take_if(|(held, at)| at.elapsed() > RETENTION / 2 && !self.newest.has_all_of(held));
        self.newest.clone()
    }
}

impl<P: Piece> Pool<P> {
    /// Takes a step each second, or while the shelf is filling, as soon as the workers have taken the last.
    pub(super) async fn keep_shelf(&self, shard: &dyn Shard) {
        let (mut edition, mut room, mut step) = (None, 0, *STEPS.start());
        loop {
            let (has_workers, may_grow) = {
                let state = self.state.lock();
                room = state.room_for_shelf().unwrap_or(room);
                let is_held = state.have_enough_shelves(|holding| edition.is_none_or(|id| holding.has(id)));
                (!state.holdings.is_empty(), is_held)
            };
            let offered = if has_workers { shard.wide_pieces().await } else { Vec::new() };
            let shelf = self.shelves.lock().note_newest(may_grow);
            let (left_out, new) = (shelf.left_out, if may_grow { step } else { 0 });
            if has_workers || shelf.view.pieces().next().is_some() {
                let next = offload(move || shelf.towards(&offered, room, new)).await;
                if next.left_out > 0 && left_out == 0 {
                    tracing::warn!(bytes = next.left_out, "the workers lack memory for some long documents");
                }
                edition = Some(self.put_up(next.into()));
            }
            let is_filling = self.shelves.lock().newest.is_filling;
            let was_quick = match edition.filter(|_| is_filling) {
                Some(edition) => timeout(CHORE_PAUSE, self.until_held(edition)).await.is_ok() && may_grow,
                None => sleep(CHORE_PAUSE).map(|()| false).await,
            };
            step = if was_quick { step * 2 } else { step / 2 }.clamp(*STEPS.start(), *STEPS.end());
        }
    }

    /// The newest shelf that the workers hold. So no query waits for one.
    pub(super) fn shelf_to_ask(&self) -> Option<(Arc<Edition>, Arc<Shelf>)> {
        let both = {
            let Shelves { newest, held, editions, .. } = &mut *self.shelves.lock();
            let both = [&*newest].into_iter().chain(held.iter().map(|(shelf, _)| shelf));
            Vec::from_iter(both.map(|shelf| (editions.of(&shelf.view), shelf.clone())))
        };
        both.into_iter().find(|(edition, _)| self.state.lock().have_enough_shelves(|holding| holding.has(edition.id)))
    }

    fn put_up(&self, shelf: Arc<Shelf>) -> u64 {
        let shelves = &mut *self.shelves.lock();
        if shelves.editions.prepare(&shelf.view) {
            shelves.found.clear();
            self.stirred.notify_waiters();
        }
        shelves.newest = shelf;
        shelves.editions.of(&shelves.newest.view).id
    }

    async fn until_held(&self, edition: u64) {
        loop {
            let fed = self.fed.notified();
            if self.state.lock().have_enough_shelves(|holding| holding.has(edition)) {
                return;
            }
            fed.await;
        }
    }
}

impl State {
    /// How many bytes the whole shelf may take, unless no worker is up. A quarter of each one's memory is left
    /// for packing and for queries.
    fn room_for_shelf(&self) -> Option<usize> {
        let room = |holding: &Arc<Holding>| {
            let memory = holding.machine.state.lock().report()?.memory_bytes.unwrap_or(u64::MAX);
            let own = self.holdings.iter().filter(|other| Arc::ptr_eq(&other.machine, &holding.machine));
            let part: f64 = own.map(|other| 1.0 / f64::from(other.part.slices)).sum();
            Some(((memory as f64 * 0.75 / part) as usize).saturating_sub(self.shard_bytes))
        };
        self.holdings.iter().filter_map(room).min()
    }

    /// Whether the workers that are up, and whose part of the shelf `is_ready`, make up the whole of it.
    fn have_enough_shelves(&self, is_ready: impl Fn(&Holding) -> bool) -> bool {
        let shelves = self.holdings.iter().filter_map(|holding| holding.shelf.as_deref());
        let ready = shelves.filter(|shelf| is_ready(shelf) && shelf.machine.state.lock().report().is_some());
        let parts = BTreeSet::from_iter(ready.map(|shelf| shelf.part));
        parts.iter().any(|part| parts.iter().filter(|it| it.slices == part.slices).count() >= part.slices.into())
    }
}
