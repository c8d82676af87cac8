//! The pool as its server sees it: a scan like any other.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanternfold_protocol::scanning::{Scanning, WorkerState};
use lanternfold_protocol::timing::QUERY_LIFETIME;
use lanternfold_protocol::trust::Node;
use lanternfold_server::scan::{Elsewhere, LARGEST_BATCH, Scan, Scanner, Totals, View};
use tokio::time::Instant;

use super::{Piece, Pool, State};
use crate::messages::Report;

#[async_trait::async_trait]
impl<P: Piece> Scan<P> for Pool<P> {
    async fn answer_into(&self, view: Arc<View<P>>, coefficients: Vec<Vec<u8>>, buffer: Vec<u8>) -> Vec<u8> {
        self.queries.fetch_add(1, Relaxed);
        self.own.answer_into(view, coefficients, buffer).await
    }

    fn prepare(&self, view: Arc<View<P>>) {
        let state = self.state.lock();
        let is_news = self.editions.lock().prepare(&view);
        if is_news && !state.machines.is_empty() {
            if state.holdings.is_empty() { &self.changed } else { &self.stirred }.notify_waiters();
        }
        if !state.is_in_use {
            self.own.prepare(view);
        } else if is_news {
            // A card, or the packs, let go of their copy when they are next given a view.
            self.own.prepare(Arc::default());
        }
    }

    fn forget_dropped(&self) {
        self.own.forget_dropped();
    }

    fn elsewhere(self: Arc<Self>) -> Option<Arc<dyn Elsewhere<P>>> {
        let is_in_use = self.state.lock().is_in_use;
        is_in_use.then_some(self)
    }

    fn has_copies_out_of_reach(&self) -> bool {
        let state = self.state.lock();
        let silent = state.machines.iter().filter_map(|machine| machine.state.lock().unattended_until());
        silent.fold(state.leases_end, Instant::max) > Instant::now()
    }

    fn largest_batch(&self) -> usize {
        let shards: f64 = self.state.lock().serving().map(|(_, share)| share).sum();
        (LARGEST_BATCH as f64 * shards.max(1.0)).round() as usize
    }

    fn capacity(&self) -> Option<f64> {
        let state = self.state.lock();
        if !state.is_in_use {
            return self.own.capacity();
        }
        // One that has not been timed yet is taken to be like the others.
        let timed: Vec<f64> = state.serving().filter_map(|(report, share)| Some(report.capacity? * share)).collect();
        (!timed.is_empty()).then(|| timed.iter().sum::<f64>() / timed.len() as f64 * state.serving().count() as f64)
    }

    fn scanning(&self) -> Option<Scanning> {
        let (capacity, is_filling) = (self.capacity(), self.shelves.lock().newest.is_filling);
        let state = self.state.lock();
        let placement = state.placement();
        let lacks_shelf = |at: usize| {
            let own = state.holdings.iter().filter(|holding| Arc::ptr_eq(&holding.machine, &state.machines[at]));
            is_filling || own.flat_map(|holding| &holding.shelf).any(|shelf| !shelf.is_loaded())
        };
        let state_of = |node: &Node| match state.machines.iter().position(|machine| machine.node == *node) {
            Some(at) if state.machines[at].state.lock().is_barred() => WorkerState::Wrong,
            Some(at) if placement.workers[at].is_up => match placement.of(at).map(|placed| placed.is_loaded).min() {
                Some(true) if !lacks_shelf(at) => WorkerState::Serving,
                None if !placement.has_room(at) => WorkerState::Full,
                _ => WorkerState::Loading,
            },
            Some(at) if !placement.workers[at].is_new => WorkerState::Down,
            _ => WorkerState::Loading,
        };
        let workers: Vec<_> = state.crew.workers.iter().map(state_of).collect();
        let memories = state.serving().filter_map(|(report, share)| Some((report.memory_bytes? as f64 / share) as u64));
        Some(Scanning {
            memory_kib: memories.min().map(|bytes| bytes >> 10),
            is_moving: state.is_moving() || workers.contains(&WorkerState::Loading),
            workers,
            slices: state.crew.slices(),
            spare_workers: if state.is_in_use { placement.spare_workers().map_or(-1, |spare| spare as i16) } else { 0 },
            headroom_percent: capacity.map(|most| (100.0 - 100.0 * state.queries_a_second / most).round() as u8),
        })
    }

    /// That of the slowest among the quickest workers that make up the shard.
    fn expected_turn(&self) -> Duration {
        let state = self.state.lock();
        if !state.is_in_use {
            return self.own.expected_turn();
        }
        let (mut turns, mut held) = (Vec::from_iter(state.serving()), 0.0);
        turns.sort_unstable_by_key(|(report, _)| report.turn);
        let last = turns.into_iter().find(|(_, share)| {
            held += share;
            held > 0.999
        });
        last.map_or(QUERY_LIFETIME, |(report, _)| report.turn.min(QUERY_LIFETIME))
    }

    fn threads(&self) -> Scanner {
        self.own.threads()
    }

    fn totals(&self) -> Totals {
        let (own, state) = (self.own.totals(), self.state.lock());
        let reports = state.machines.iter().filter_map(|machine| machine.state.lock().report());
        let card_faults = reports.fold(own.card_faults, |sum, report| sum.saturating_add(report.card_faults));
        Totals { card_faults, wrong_sums: self.wrong_sums.load(Relaxed), ..own }
    }
}

impl State {
    /// For each holding that answers, its worker's report and how much of the shard it is.
    fn serving(&self) -> impl Iterator<Item = (Report, f64)> {
        let loaded = self.holdings.iter().filter(|holding| self.is_in_use && holding.is_loaded());
        loaded
            .filter_map(|holding| Some((holding.machine.state.lock().report()?, 1.0 / f64::from(holding.part.slices))))
    }
}
