//! The scan of a region of which each query covers only some *piles*.
//!
//! Each pile is packed by itself, so a pack is multiplied whole, and only for the queries that cover it. All piles share
//! one circle. So however the queries arrive, they share each trip through memory. A unit is some columns of one *group* of piles.

use std::iter::StepBy;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use lanternfold_protocol::catalog::Hands;
use parking_lot::Mutex;

use crate::scan::region::{Pieces, Share, WEIGHT};
use crate::scan::scanner::give_way_to_messages;
use crate::scan::shape::Shape;
use crate::scan::{Circle, Packing, Pass, RegionScan, Scannable, Scanner, Totals, View};

/// The places in a pile of wide rows: twenty packs, so that pieces of about one width fill most of them.
pub const RUN: usize = 1920;
/// Beside the documents' 1. A long read may take ten times as long as a plain one, and passes over four times as much.
const WEIGHT_OF_RUNS: f64 = 1.0 / 4.0;

/// A dealt pile has only a few packs, so narrow bands would spend more on each call than in it. Their units are whole lanes instead,
/// of the piles of one hand of the first half. The common stripes are a further group.
const DEALT_GROUPS: usize = Hands::COUNT / 2;

/// Answers queries for some piles of the views of a region, and packs the one that was last [prepared](Self::prepare).
pub struct PileScan<P> {
    circle: Circle<Piles<P>>,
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

/// A pile, and what one query takes of it.
type OfPile<P> = (Arc<Pieces<P>>, Share<P>);

struct Job<P> {
    by_group: Vec<Vec<OfPile<P>>>,
    totals: Mutex<Vec<u8>>,
}

impl<P: Scannable> PileScan<P> {
    /// As [`RegionScan::new`](super::RegionScan::new), for the stripes that are dealt into [`Hands`].
    pub fn of_hands(scanner: &Scanner, lanes: usize, answer_bytes: usize) -> Self {
        Self::new(scanner, Shape::of_whole_lanes(lanes, answer_bytes), Piling::InTurn, WEIGHT)
    }

    /// The same for the pieces of wide rows, in which each [`RUN`] of places is a pile.
    pub fn of_runs(scanner: &Scanner, lanes: usize, answer_bytes: usize) -> Self {
        Self::new(scanner, Shape::new(lanes, answer_bytes, scanner.threads()), Piling::InRuns, WEIGHT_OF_RUNS)
    }

    fn new(scanner: &Scanner, shape: Shape, piling: Piling, weight: f64) -> Self {
        let (each, prepared, packing, is_packing_due) = Default::default();
        let piles = Piles { shape, piling, each, prepared, packing, is_packing_due };
        Self { circle: scanner.circle(piles, weight), has_threads: scanner.threads() > 0 }
    }

    /// As [`RegionScan::answer`](super::RegionScan::answer), with a coefficient for each stripe that is dealt to `hand`, and
    /// then for each common one. Those go round as one more pile, since their own circle would read them for a few queries at a time.
    pub async fn answer_hand(
        &self,
        view: &Arc<View<P>>,
        hand: usize,
        (common_scan, common): (&RegionScan<P>, Arc<View<P>>),
        coefficients: Vec<Vec<u8>>,
    ) -> Vec<u8> {
        let (dealt, mut by_group) = (self.deal(view), Vec::from_iter((0..=DEALT_GROUPS).map(|_| Vec::new())));
        for pile in Hands::piles(hand) {
            let share = self.share(&dealt, pile, &coefficients, |nth| Hands::position_in(pile, nth));
            by_group[pile % DEALT_GROUPS].extend(share);
        }
        let (first, pile) = (Hands { dealt: view.stripes(), common: 0 }.dealt_to_each(), common_scan.pieces());
        by_group[DEALT_GROUPS].push((pile.clone(), pile.share(common, &coefficients, |place| first + place)));
        drop((dealt, coefficients));
        self.run(by_group, Vec::new()).await
    }

    /// The same for some runs, each with its own places' coefficients. One that `view` lacks adds nothing.
    pub async fn answer_into(
        &self,
        view: &Arc<View<P>>,
        by_run: Vec<(usize, Vec<Vec<u8>>)>,
        buffer: Vec<u8>,
    ) -> Vec<u8> {
        let dealt = self.deal(view);
        let shares = by_run.into_iter().filter_map(move |(run, lanes)| self.share(&dealt, run, &lanes, |nth| nth));
        self.run(vec![shares.collect()], buffer).await
    }

    fn share(
        &self,
        dealt: &Dealt<P>,
        pile: usize,
        coefficients: &[Vec<u8>],
        position: impl Fn(usize) -> usize,
    ) -> Option<OfPile<P>> {
        let (view, pile) = (dealt.piles.get(pile)?.clone(), self.circle.pass().pile(pile));
        Some((pile.clone(), pile.share(view, coefficients, position)))
    }

    async fn run(&self, by_group: Vec<Vec<OfPile<P>>>, mut buffer: Vec<u8>) -> Vec<u8> {
        buffer.clear();
        buffer.resize(self.circle.pass().shape.bytes(), 0);
        self.circle.run(Job { by_group, totals: buffer.into() }).await.totals.into_inner()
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
    fn groups(self) -> usize {
        match self {
            Self::InTurn => DEALT_GROUPS + 1,
            Self::InRuns => 1,
        }
    }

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

impl<P: Scannable> Pass for Piles<P> {
    type Job = Job<P>;

    fn units(&self) -> usize {
        self.shape.units() * self.piling.groups()
    }

    fn scan(&self, unit: usize, batch: &[Arc<Job<P>>]) -> usize {
        let (group, columns) = (unit / self.shape.units(), unit % self.shape.units());
        let of_job = |nth: usize| batch[nth].by_group[group].iter().map(move |(pile, share)| (pile, nth, share));
        let mut all = Vec::from_iter((0..batch.len()).flat_map(of_job));
        all.sort_unstable_by_key(|&(pile, ..)| Arc::as_ptr(pile));

        let (mut scratch, mut read) = (Vec::new(), 0);
        for of_pile in all.chunk_by(|one, next| Arc::ptr_eq(one.0, next.0)) {
            let (pile, shares) = (of_pile[0].0, Vec::from_iter(of_pile.iter().map(|it| it.2)));
            for unit in pile.shape.units_in(self.shape, columns) {
                let part = pile.shape.row(pile.shape.bytes(), unit);
                scratch.resize(scratch.len().max(shares.len() * part.len()), 0);
                let mut sums = Vec::from_iter(scratch.chunks_mut(part.len()).take(shares.len()));
                read += pile.sum(unit, &shares, &mut sums);
                for (&(_, nth, _), sum) in of_pile.iter().zip(sums) {
                    add(&mut batch[nth].totals.lock()[part.clone()], sum);
                }
            }
        }
        read
    }
}

/// In the field.
pub(crate) fn add(total: &mut [u8], term: &[u8]) {
    total.iter_mut().zip(term).for_each(|(total, term)| *total ^= term);
}
