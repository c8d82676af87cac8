//! The server's views as its workers know them: by number, and with a fingerprint in the place of each lane's bytes.
//!
//! An edition lasts as long as the view that it was made from. So workers hold what the server's memory would, and have no
//! rules of their own about snapshots.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::{Fingerprint, FingerprintTable as Table};
use lanternfold_server::scan::{Stored, View};
use parking_lot::Mutex;

/// Nearly all queries name one of the last few snapshots, so only those keep their tables.
const WITH_TABLES: usize = 16;

/// One for each lane.
pub type Fingerprints = Box<[Fingerprint]>;

pub struct Edition {
    pub id: u64,
    pub view: View<Sketch>,
    pub bytes: usize,
    table: Mutex<Option<Arc<Table>>>,
    /// Of all editions, the one whose table was made last.
    tabulated: Arc<Mutex<Weak<Edition>>>,
}

/// What is remembered of a piece.
pub struct Sketch {
    pub root: Digest,
    /// Set before any worker is sent the piece.
    pub fingerprints: OnceLock<Fingerprints>,
}

pub struct Editions<P> {
    /// Oldest first. A `Weak` keeps its view's address from being used again.
    all: Vec<(Weak<View<P>>, Arc<Edition>)>,
    /// The view that queries will soon name.
    upcoming: Weak<View<P>>,
    /// The edition of the last such view. It outlasts it, or a server that lacked a piece for a while would load all anew.
    newest: Option<Arc<Edition>>,
    sketches: HashMap<Digest, Weak<Sketch>>,
    tabulated: Arc<Mutex<Weak<Edition>>>,
    count: u64,
}

impl<P: Stored> Editions<P> {
    pub fn new() -> Self {
        let (all, upcoming, newest, sketches, tabulated, count) = Default::default();
        Self { all, upcoming, newest, sketches, tabulated, count }
    }

    /// Returns whether that is news.
    pub fn prepare(&mut self, view: &Arc<View<P>>) -> bool {
        !std::mem::replace(&mut self.upcoming, Arc::downgrade(view)).ptr_eq(&self.upcoming)
    }

    /// All that workers should have, the most urgent first.
    pub fn wanted(&mut self) -> Vec<Arc<Edition>> {
        if let Some(view) = self.upcoming.upgrade() {
            self.newest = Some(self.of(&view));
        }
        self.all.retain(|(view, _)| view.strong_count() > 0);
        let newest = self.newest.as_ref().map(|newest| newest.id);
        let others = self.all.iter().rev().map(|(_, edition)| edition).filter(|other| Some(other.id) != newest);
        self.newest.iter().chain(others).cloned().collect()
    }

    pub fn of(&mut self, source: &Arc<View<P>>) -> Arc<Edition> {
        if let Some((_, edition)) = self.all.iter().rfind(|(view, _)| view.as_ptr() == Arc::as_ptr(source)) {
            return edition.clone();
        }
        if self.sketches.len() > 2 * source.stripes() {
            self.sketches.retain(|_, sketch| sketch.strong_count() > 0);
        }
        let (mut view, mut bytes) = (self.newest.as_ref().map(|newest| newest.view.clone()).unwrap_or_default(), 0);
        view.resize(source.stripes());
        for stripe in 0..source.stripes() {
            let root = source.get(stripe).inspect(|piece| bytes += piece.length()).map(|piece| piece.root());
            if view.get(stripe).map(|sketch| sketch.root) != root {
                view.set(stripe, root.map(|root| self.sketch(root)));
            }
        }
        self.count += 1;
        let (table, tabulated) = (Mutex::default(), self.tabulated.clone());
        let edition = Arc::new(Edition { id: self.count, view, bytes, table, tabulated });
        self.all.push((Arc::downgrade(source), edition.clone()));
        let older = self.all.iter().rev().skip(WITH_TABLES);
        older.filter_map(|(_, older)| older.table.try_lock()).for_each(|mut table| *table = None);
        edition
    }

    fn sketch(&mut self, root: Digest) -> Arc<Sketch> {
        let known = self.sketches.entry(root).or_default();
        let sketch = known.upgrade().unwrap_or_else(|| Arc::new(Sketch { root, fingerprints: OnceLock::new() }));
        *known = Arc::downgrade(&sketch);
        sketch
    }
}

impl Edition {
    /// The stripes in which it differs from `base`, or from nothing.
    pub fn differences(&self, base: Option<&Self>) -> Vec<(usize, Option<&Arc<Sketch>>)> {
        let earlier = |stripe| base.and_then(|base| base.view.get(stripe)).map(Arc::as_ptr);
        let stripes = (0..self.view.stripes()).map(|stripe| (stripe, self.view.get(stripe)));
        stripes.filter(|&(stripe, sketch)| sketch.map(Arc::as_ptr) != earlier(stripe)).collect()
    }

    /// Lays out the fingerprints `of` each piece for scanning. `None` if it lacks some.
    pub fn tabulate<'a>(&'a self, lanes: usize, of: impl Fn(&'a Sketch) -> Option<&'a Fingerprints>) -> Option<Table> {
        let mut table = Table::new(lanes, self.view.stripes());
        for stripe in 0..self.view.stripes() {
            if let Some(sketch) = self.view.get(stripe) {
                table.set(stripe, of(sketch)?);
            }
        }
        Some(table)
    }

    /// That of the whole pieces, which every query needs. It is made from another's if possible, as a walk over all takes 9 ms.
    pub fn table(self: &Arc<Self>, lanes: usize) -> Option<Arc<Table>> {
        let mut own = self.table.lock();
        if own.is_none() {
            let base = self.tabulated.lock().upgrade().and_then(|it| Some((it.clone().table.try_lock()?.clone()?, it)));
            let mut table = base.as_ref().map_or_else(|| Table::new(lanes, 0), |(table, _)| Table::clone(table));
            table.resize(self.view.stripes());
            let empty = Fingerprints::from(vec![Fingerprint::default(); lanes]);
            for (stripe, sketch) in self.differences(base.as_ref().map(|(_, base)| &**base)) {
                table.set(stripe, sketch.map_or(Some(&empty), |sketch| sketch.fingerprints.get())?);
            }
            (*own, *self.tabulated.lock()) = (Some(table.into()), Arc::downgrade(self));
        }
        own.clone()
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_scheme::Fingerprinter;
    use lanternfold_server::scan::WidePiece;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_table_that_is_made_from_any_other_is_the_one_that_a_walk_gives() {
        let mut rng = StdRng::seed_from_u64(1);
        let (fingerprinter, mut editions) = (Fingerprinter::new(64, &mut rng), Editions::new());
        let (mut view, mut views) = (View::default(), Vec::new());
        for _ in 0..200 {
            view.resize(rng.random_range(20..40));
            for _ in 0..5 {
                let piece = Arc::new(WidePiece { root: Digest(rng.random()), range: None, length: 32 });
                view.set(rng.random_range(0..40), rng.random_bool(0.7).then_some(piece));
            }
            editions.prepare(views.push_mut(Arc::new(view.clone())));
            for sketch in editions.wanted()[0].view.pieces() {
                sketch.fingerprints.get_or_init(|| sketch.root.0.chunks(16).map(|it| fingerprinter.of(it)).collect());
            }
            let edition = editions.of(&views[views.len().saturating_sub(rng.random_range(1..30))]);
            let weights = Vec::from_iter((0..2 * 40).map(|_| rng.random_range(1..=255)));
            let weigh = |table: &Table| table.weigh([(0, &weights[..])].into_iter());
            let walked = edition.tabulate(2, |sketch| sketch.fingerprints.get()).unwrap();
            assert!(weigh(&edition.table(2).unwrap()) == weigh(&walked));
        }
    }
}
