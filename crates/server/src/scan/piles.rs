//! The scan of a region of which each query covers only some *piles*.
//!
//! Each pile is packed by itself, so a pack is multiplied whole, and only for the queries that cover it. All piles share
//! one circle. So however the queries arrive, they share each trip through memory.

use std::iter::StepBy;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use lanternfold_protocol::catalog::Hands;
use parking_lot::Mutex;

use crate::scan::region::{Pieces, Share, WEIGHT};
use crate::scan::scanner::give_way_to_messages;
use crate::scan::shape::{Answer, Shape};
use crate::scan::{Circle, Packing, Pass, Scannable, Scanner, Totals, View};

/// The places in a pile of wide rows: twenty packs, so that pieces of about one width fill most of them.
pub const RUN: usize = 1920;
/// Beside the documents' 1. A long read may take ten times as long as a plain one, and passes over four times as much.
const WEIGHT_OF_RUNS: f64 = 1.0 / 4.0;

/// Answers queries for some piles of the views of a region, and packs the one that was last [prepared](Self::prepare).
pub struct PileScan<P> {
    circle: Circle<Arc<Piles<P>>>,
    has_threads: bool,
}

/// Which places make a pile.
#[derive(Clone, Copy)]
enum Piling {
    /// They are dealt out in turn, as [`Hands`] says.
    InTurn,
    /// Each [`RUN`] in a row.
    InRuns,
}

struct Piles<P> {
    shape: Shape,
    piling: Piling,
    each: Mutex<Vec<Arc<Pieces<P>>>>,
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

impl<P: Scannable> PileScan<P> {
    /// As [`RegionScan::new`](super::RegionScan::new), for the stripes that are dealt into [`Hands`].
    pub fn of_hands(scanner: &Scanner, lanes: usize, answer_bytes: usize) -> Self {
        Self::new(scanner, Shape::new(lanes, answer_bytes, scanner.threads()), Piling::InTurn, WEIGHT)
    }

    /// The same for the pieces of wide rows, in which each [`RUN`] of places is a pile.
    pub fn of_runs(scanner: &Scanner, lanes: usize, answer_bytes: usize) -> Self {
        Self::new(scanner, Shape::new(lanes, answer_bytes, scanner.threads()), Piling::InRuns, WEIGHT_OF_RUNS)
    }

    fn new(scanner: &Scanner, shape: Shape, piling: Piling, weight: f64) -> Self {
        let (each, prepared, packing, is_packing_due) = Default::default();
        let piles = Arc::new(Piles { shape, piling, each, prepared, packing, is_packing_due });
        Self { circle: scanner.circle(piles, weight), has_threads: scanner.threads() > 0 }
    }

    /// As [`RegionScan::answer`](super::RegionScan::answer), with a coefficient for each stripe that is dealt to `hand`.
    pub async fn answer_hand(&self, view: &Arc<View<P>>, hand: usize, coefficients: Vec<Vec<u8>>) -> Vec<u8> {
        let of_pile = |pile| (pile, coefficients.iter().map(|lane| Hands::of_pile(pile, lane)).collect());
        self.answer_into(view, Hands::piles(hand).map(of_pile).collect(), Vec::new()).await
    }

    /// The same for any piles, each with its own places' coefficients. One that `view` lacks adds nothing.
    pub async fn answer_into(
        &self,
        view: &Arc<View<P>>,
        by_pile: Vec<(usize, Vec<Vec<u8>>)>,
        mut buffer: Vec<u8>,
    ) -> Vec<u8> {
        let (piles, dealt) = (self.circle.pass(), self.deal(view));
        let share = |(pile, coefficients): (usize, _)| {
            let view = dealt.piles.get(pile)?.clone();
            Some((pile, piles.pile(pile).share(view, coefficients)))
        };
        let by_pile = by_pile.into_iter().filter_map(share).collect();
        buffer.clear();
        self.circle.run(Job { by_pile, answer: Answer::new(piles.shape, buffer) }).await.answer.into_bytes()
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
            tracing::warn!(%error, "no thread to pack the piles; new pieces are scanned as they are");
            self.circle.pass().is_packing_due.store(false, SeqCst);
        }
    }

    /// As [`Scan::forget_dropped`](super::Scan::forget_dropped).
    pub fn forget_dropped(&self) {
        let piles = self.circle.pass();
        piles.prepared.lock().take_if(|dealt| dealt.whole.strong_count() == 0);
        piles.all().iter().for_each(|pile| pile.packer.forget_dropped(self.has_threads));
    }

    /// How far it is packed.
    pub fn packing(&self) -> Packing {
        let piles = self.circle.pass();
        let is_under_way = piles.is_packing_due.load(SeqCst) || piles.packing.is_locked();
        let each = piles.all().into_iter().map(|pile| pile.packer.packing());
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
        let (prepared, piling) = (self.circle.pass().prepared.lock().clone(), self.circle.pass().piling);
        if let Some(same) = prepared.as_ref().filter(|it| it.whole.as_ptr() == Arc::as_ptr(view)) {
            return same.clone();
        }
        let pile = |pile: usize| {
            let before = prepared.as_ref().and_then(|it| it.piles.get(pile).cloned()).unwrap_or_default();
            before.changed_to(piling.places(pile, view.stripes()).map(|place| view.get(place)))
        };
        Arc::new(Dealt { whole: Arc::downgrade(view), piles: (0..piling.count(view.stripes())).map(pile).collect() })
    }
}

impl Piling {
    fn count(self, places: usize) -> usize {
        match self {
            Self::InTurn => Hands::PILES,
            Self::InRuns => places.div_ceil(RUN),
        }
    }

    fn places(self, pile: usize, places: usize) -> StepBy<Range<usize>> {
        match self {
            Self::InTurn => (pile..places).step_by(Hands::PILES),
            Self::InRuns => (pile * RUN..places.min((pile + 1) * RUN)).step_by(1),
        }
    }
}

impl<P: Scannable> Piles<P> {
    fn pile(&self, number: usize) -> Arc<Pieces<P>> {
        let mut each = self.each.lock();
        let count = each.len().max(number + 1);
        each.resize_with(count, || Arc::new(Pieces::new(self.shape)));
        each[number].clone()
    }

    fn all(&self) -> Vec<Arc<Pieces<P>>> {
        self.each.lock().clone()
    }

    fn pack(&self) {
        let _alone = self.packing.lock();
        self.is_packing_due.store(false, SeqCst);
        for number in 0.. {
            let Some(dealt) = self.prepared.lock().clone() else { return };
            // A pile that the view no longer has is emptied.
            let is_known = number < self.each.lock().len();
            let Some(view) = dealt.piles.get(number).cloned().or_else(|| is_known.then(Arc::default)) else { return };
            drop(dealt);
            self.pile(number).packer.follow(view, false);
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
            read += self.pile(of_pile[0].0).sum(unit, &Vec::from_iter(of_pile.iter().map(|it| it.2)), &mut sums);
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
