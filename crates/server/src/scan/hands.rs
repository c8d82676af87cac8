//! The scan of the stripes that are dealt into [`Hands`].
//!
//! Each pile is packed by itself, so a pack is multiplied whole, and only for the queries of its two hands. All piles share
//! one circle. So however the sets of a search arrive, they and those of other searches share each trip through memory.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use lanternfold_protocol::catalog::Hands;
use parking_lot::Mutex;

use crate::scan::region::{Pieces, Share, WEIGHT};
use crate::scan::scanner::give_way_to_messages;
use crate::scan::shape::{Answer, Shape};
use crate::scan::{Circle, Packing, Pass, Scannable, Scanner, Totals, View};

/// Answers queries for one hand each of the views of a region, and packs the one that was last [prepared](Self::prepare).
pub struct HandScan<P> {
    circle: Circle<Arc<Piles<P>>>,
    has_threads: bool,
}

struct Piles<P> {
    shape: Shape,
    each: Vec<Pieces<P>>,
    prepared: Mutex<Option<Arc<Dealt<P>>>>,
    /// Piles are packed one at a time, since a round of packing holds its pieces twice.
    packing: Mutex<()>,
    /// Whether a thread is waiting for that lock.
    is_packing_due: AtomicBool,
}

/// A view, and one of each of its piles.
struct Dealt<P> {
    whole: Weak<View<P>>,
    piles: Vec<Arc<View<P>>>,
}

struct Job<P> {
    by_pile: Vec<(usize, Share<P>)>,
    answer: Answer,
}

impl<P: Scannable> HandScan<P> {
    /// As [`RegionScan::new`](super::RegionScan::new).
    pub fn new(scanner: &Scanner, lanes: usize, answer_bytes: usize) -> Self {
        let shape = Shape::new(lanes, answer_bytes, scanner.threads());
        let each = (0..Hands::PILES).map(|_| Pieces::new(shape)).collect();
        let (prepared, packing, is_packing_due) = Default::default();
        let piles = Arc::new(Piles { shape, each, prepared, packing, is_packing_due });
        Self { circle: scanner.circle(piles, WEIGHT), has_threads: scanner.threads() > 0 }
    }

    /// As [`RegionScan::answer`](super::RegionScan::answer), with a coefficient for each stripe that is dealt to `hand`.
    pub async fn answer(&self, view: &Arc<View<P>>, hand: usize, coefficients: Vec<Vec<u8>>) -> Vec<u8> {
        let (piles, dealt) = (self.circle.pass(), self.deal(view));
        let share = |pile: usize| {
            let own = coefficients.iter().map(|lane| Hands::of_pile(pile, lane)).collect();
            (pile, piles.each[pile].share(dealt.piles[pile].clone(), own))
        };
        let by_pile = Hands::piles(hand).map(share).collect();
        self.circle.run(Job { by_pile, answer: Answer::new(piles.shape, Vec::new()) }).await.answer.into_bytes()
    }

    /// As [`Scan::prepare`](super::Scan::prepare).
    pub fn prepare(&self, view: &Arc<View<P>>) {
        let (piles, dealt) = (self.circle.pass().clone(), self.deal(view));
        let before = piles.prepared.lock().replace(dealt.clone());
        if before.is_some_and(|before| Arc::ptr_eq(&before, &dealt)) || piles.is_packing_due.swap(true, SeqCst) {
            return;
        }
        if !self.has_threads {
            return piles.pack();
        }
        let started = std::thread::Builder::new().name("pack".into()).spawn(move || {
            give_way_to_messages();
            piles.pack();
        });
        if let Err(error) = started {
            tracing::warn!(%error, "no thread to pack the index; new pieces are scanned as they are");
            self.circle.pass().is_packing_due.store(false, SeqCst);
        }
    }

    /// As [`Scan::forget_dropped`](super::Scan::forget_dropped).
    pub fn forget_dropped(&self) {
        let piles = self.circle.pass();
        piles.prepared.lock().take_if(|dealt| dealt.whole.strong_count() == 0);
        piles.each.iter().for_each(|pile| pile.packer.forget_dropped(self.has_threads));
    }

    /// How far it is packed.
    pub fn packing(&self) -> Packing {
        let piles = self.circle.pass();
        let is_under_way = piles.is_packing_due.load(SeqCst) || piles.packing.is_locked();
        let each = piles.each.iter().map(|pile| pile.packer.packing());
        each.fold(Packing { pieces: 0, bytes: 0, is_under_way }, |sum, one| Packing {
            pieces: sum.pieces + one.pieces,
            bytes: sum.bytes + one.bytes,
            is_under_way: sum.is_under_way || one.is_under_way,
        })
    }

    /// The work done so far. Its multiplications count every query of a batch, though few have any one pile.
    pub fn totals(&self) -> Totals {
        self.circle.totals()
    }

    /// A pile that is as in the prepared view is that very one.
    fn deal(&self, view: &Arc<View<P>>) -> Arc<Dealt<P>> {
        let prepared = self.circle.pass().prepared.lock().clone();
        if let Some(same) = prepared.as_ref().filter(|it| it.whole.as_ptr() == Arc::as_ptr(view)) {
            return same.clone();
        }
        let pile = |pile: usize| {
            let before = prepared.as_ref().map(|it| it.piles[pile].clone()).unwrap_or_default();
            before.changed_to((pile..view.stripes()).step_by(Hands::PILES).map(|place| view.get(place)))
        };
        Arc::new(Dealt { whole: Arc::downgrade(view), piles: (0..Hands::PILES).map(pile).collect() })
    }
}

impl<P: Scannable> Piles<P> {
    fn pack(&self) {
        let _alone = self.packing.lock();
        self.is_packing_due.store(false, SeqCst);
        for (number, pile) in self.each.iter().enumerate() {
            let Some(view) = self.prepared.lock().as_ref().map(|dealt| dealt.piles[number].clone()) else { return };
            pile.packer.follow(view, false);
        }
    }
}

impl<P: Scannable> Pass for Arc<Piles<P>> {
    type Job = Job<P>;

    fn units(&self) -> usize {
        self.shape.units()
    }

    fn scan(&self, unit: usize, batch: &[Arc<Job<P>>]) -> usize {
        let mut answers = Vec::from_iter(batch.iter().map(|job| job.answer.part(unit)));
        let each = batch.iter().enumerate();
        let mut shares =
            Vec::from_iter(each.flat_map(|(nth, job)| job.by_pile.iter().map(move |(pile, it)| (*pile, nth, it))));
        shares.sort_unstable_by_key(|&(pile, ..)| pile);

        let (width, mut scratch, mut read) = (self.shape.lane_and_columns(unit).1.len(), Vec::new(), 0);
        for of_pile in shares.chunk_by(|one, next| one.0 == next.0) {
            scratch.resize(of_pile.len() * width, 0);
            let mut sums = Vec::from_iter(scratch.chunks_mut(width));
            read += self.each[of_pile[0].0].sum(unit, &Vec::from_iter(of_pile.iter().map(|it| it.2)), &mut sums);
            for (&(_, nth, _), sum) in of_pile.iter().zip(sums) {
                add(answers[nth], sum);
            }
        }
        read
    }
}

/// In the field.
pub(crate) fn add(total: &mut [u8], term: &[u8]) {
    total.iter_mut().zip(term).for_each(|(total, term)| *total ^= term);
}
