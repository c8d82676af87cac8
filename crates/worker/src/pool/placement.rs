//! Which worker holds which part. There is no I/O here, and no clock.
//!
//! Every worker that is listed and up holds one part. While those are too few, some hold a second. A holding that is not
//! called for goes once the others are loaded and suffice, so every change loads first and switches then. One that has yet
//! to be loaded goes at once.

use std::collections::BTreeSet;

use lanternfold_scheme::Part;

/// What the operator asks for.
#[derive(Clone, Copy)]
pub struct Goal {
    pub slices: u8,
    /// Whether further workers hold copies of slices, and not parities.
    pub copies: bool,
    pub shard_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub is_listed: bool,
    pub is_up: bool,
    /// It was listed a moment ago, so its silence means nothing yet.
    pub is_new: bool,
    pub memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Placed {
    pub worker: usize,
    pub part: Part,
    pub is_loaded: bool,
}

#[derive(Debug, PartialEq)]
pub enum Move {
    /// Gives this worker a part.
    Load(usize, Part),
    /// Ends the holding at this position.
    Drop(usize),
}

pub struct Placement {
    pub goal: Goal,
    pub workers: Vec<Candidate>,
    /// Oldest first.
    pub placed: Vec<Placed>,
}

impl Placement {
    pub fn next_move(&self) -> Option<Move> {
        let surplus = (0..self.placed.len()).rfind(|&at| self.may_go(at));
        surplus.map(Move::Drop).or_else(|| self.next_load())
    }

    /// Whether the listed workers alone answer, in the slices that were asked for, and none is still waiting for a part.
    pub fn is_settled(&self) -> bool {
        self.is_settled_without(None)
    }

    /// Whether this worker's memory would take one more part, and a quarter more for its queries.
    pub fn has_room(&self, worker: usize) -> bool {
        let held = self.placed.iter().filter(|placed| placed.worker == worker).map(|placed| placed.part.slices);
        let bytes: u64 = held.chain([self.goal.slices]).map(|slices| self.goal.shard_bytes / u64::from(slices)).sum();
        bytes + bytes / 4 <= self.workers[worker].memory_bytes
    }

    /// How many workers can be lost at the worst with no pause in the answers, unless there are none as it is.
    pub fn spare_workers(&self) -> Option<usize> {
        let serving = || self.placed.iter().filter(|placed| placed.is_loaded && self.workers[placed.worker].is_up);
        let spare = |slices: u8| {
            let own = || serving().filter(|placed| placed.part.slices == slices);
            let parts: BTreeSet<Part> = own().map(|placed| placed.part).collect();
            let mut copies = Vec::from_iter(parts.iter().map(|&part| own().filter(|one| one.part == part).count()));
            copies.sort_unstable();
            let fatal: usize = copies[..=parts.len().checked_sub(slices.into())?].iter().sum();
            let workers = BTreeSet::from_iter(own().map(|placed| placed.worker)).len();
            Some((fatal - 1).min(workers.saturating_sub(slices.into())))
        };
        BTreeSet::from_iter(serving().map(|placed| placed.part.slices)).into_iter().filter_map(spare).max()
    }

    /// This worker's holdings that are as the goal has them.
    pub fn of(&self, worker: usize) -> impl Iterator<Item = &Placed> {
        self.placed.iter().filter(move |placed| placed.worker == worker && self.is_wanted(placed))
    }

    fn next_load(&self) -> Option<Move> {
        let is_free = |&at: &usize| self.workers[at].is_listed && self.workers[at].is_up && self.has_room(at);
        let worker = (0..self.workers.len()).filter(is_free).min_by_key(|&at| self.of(at).count())?;
        let awaited = self.workers.iter().filter(|worker| worker.is_listed && worker.is_new).count();
        let is_short = different(self.counted_without(None)) + awaited < self.goal.slices.into();

        let last = if self.goal.copies { self.goal.slices - 1 } else { u8::MAX };
        let holders = |part: Part| self.placed.iter().filter(move |placed| placed.part == part);
        let parts = (0..=last).map(|index| Part { slices: self.goal.slices, index });
        let rarity = |&part: &Part| {
            let counted = || holders(part).filter(|one| self.counts(one));
            (counted().filter(|one| self.of(one.worker).count() == 1).count(), counted().count(), holders(part).count())
        };
        (is_short || self.of(worker).count() == 0).then(|| Some(Move::Load(worker, parts.min_by_key(rarity)?)))?
    }

    fn may_go(&self, at: usize) -> bool {
        let placed = &self.placed[at];
        match self.is_wanted(placed) {
            true if self.of(placed.worker).count() == 1 => false,
            true if placed.is_loaded => self.is_settled_without(Some(at)),
            true => different(self.counted_without(Some(at))) >= self.goal.slices.into(),
            false => !placed.is_loaded || !self.workers[placed.worker].is_up || self.is_settled(),
        }
    }

    fn counted_without(&self, left_out: Option<usize>) -> impl Iterator<Item = &Placed> {
        let others = (0..self.placed.len()).filter(move |&at| Some(at) != left_out);
        others.map(|at| &self.placed[at]).filter(|one| self.counts(one))
    }

    fn is_settled_without(&self, left_out: Option<usize>) -> bool {
        let (loaded, loading): (Vec<&Placed>, _) = self.counted_without(left_out).partition(|one| one.is_loaded);
        loading.iter().all(|one| loaded.iter().any(|other| other.worker == one.worker))
            && different(loaded.into_iter()) >= self.goal.slices.into()
    }

    fn is_wanted(&self, placed: &Placed) -> bool {
        self.workers[placed.worker].is_listed && placed.part.slices == self.goal.slices
    }

    fn counts(&self, placed: &Placed) -> bool {
        self.is_wanted(placed) && self.workers[placed.worker].is_up
    }
}

fn different<'a>(placed: impl Iterator<Item = &'a Placed>) -> usize {
    BTreeSet::from_iter(placed.map(|placed| placed.part)).len()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const UP: Candidate = Candidate { is_listed: true, is_up: true, is_new: false, memory_bytes: u64::MAX };

    impl Placement {
        fn loaded(workers: usize, slices: u8, copies: bool) -> Self {
            let goal = Goal { slices, copies, shard_bytes: 1200 };
            let mut placement = Self { goal, workers: vec![UP; workers], placed: Vec::new() };
            placement.moved();
            placement.finish_loading();
            placement
        }

        /// Makes every move, and tells each holding as "worker:index/slices".
        fn moved(&mut self) -> String {
            while let Some(next) = self.next_move() {
                match next {
                    Move::Load(worker, part) => self.placed.push(Placed { worker, part, is_loaded: false }),
                    Move::Drop(at) => _ = self.placed.remove(at),
                }
            }
            let tell = |Placed { worker, part, .. }: &Placed| format!("{worker}:{}/{}", part.index, part.slices);
            self.placed.iter().map(tell).collect::<Vec<_>>().join(" ")
        }

        fn finish_loading(&mut self) -> String {
            self.placed.iter_mut().for_each(|placed| placed.is_loaded = true);
            self.moved()
        }
    }

    #[test]
    fn on_the_same_memory_parities_survive_more_losses_than_copies() {
        let spare = |copies| Placement::loaded(8, 4, copies).spare_workers();
        assert_eq!((spare(false), spare(true)), (Some(4), Some(1)));
    }

    #[test]
    fn a_lost_part_is_made_up_for_until_its_worker_is_back() {
        let mut placement = Placement::loaded(3, 3, false);
        placement.workers[1].is_up = false;
        assert_eq!((placement.moved().as_str(), placement.spare_workers()), ("0:0/3 1:1/3 2:2/3 0:3/3", None));
        placement.finish_loading();
        assert_eq!(placement.spare_workers(), Some(0));
        placement.workers[1].is_up = true;
        assert_eq!(placement.moved(), "0:0/3 1:1/3 2:2/3");
    }

    #[test]
    fn nobody_is_given_more_than_its_memory_holds() {
        let mut placement = Placement::loaded(3, 3, false);
        placement.workers = vec![Candidate { memory_bytes: 999, ..UP }; 3];
        placement.workers[1].is_up = false;
        assert_eq!(placement.moved(), "0:0/3 1:1/3 2:2/3");
        placement.workers[2].memory_bytes = 1000;
        assert_eq!(placement.moved(), "0:0/3 1:1/3 2:2/3 2:3/3");
    }

    #[test]
    fn old_parts_stay_until_the_new_ones_are_loaded() {
        let mut placement = Placement::loaded(3, 3, false);
        (placement.workers[0].is_listed, placement.goal.slices) = (false, 2);
        assert_eq!(placement.moved(), "0:0/3 1:1/3 2:2/3 1:0/2 2:1/2");
        placement.placed[3].is_loaded = true;
        assert_eq!(placement.moved(), "0:0/3 1:1/3 2:2/3 1:0/2 2:1/2");
        assert_eq!(placement.finish_loading(), "1:0/2 2:1/2");
    }

    #[test]
    fn workers_that_come_back_empty_in_any_order_end_up_loading_one_part_each() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let workers = rng.random_range(1..12);
            let mut placement = Placement::loaded(0, rng.random_range(1..=workers as u8), rng.random());
            placement.workers = vec![Candidate { is_up: false, ..UP }; workers];
            let mut order = Vec::from_iter(0..workers);
            order.shuffle(&mut rng);
            for worker in order {
                placement.workers[worker].is_up = true;
                placement.moved();
                assert!(different(placement.counted_without(None)) >= placement.goal.slices.into(), "seed {seed}");
            }
            assert!((0..workers).all(|worker| placement.of(worker).count() == 1), "seed {seed}: {}", placement.moved());
        }
    }

    #[test]
    fn the_first_worker_to_reply_is_not_given_the_whole_shard() {
        let mut placement = Placement::loaded(0, 2, false);
        placement.workers = vec![UP, Candidate { is_up: false, is_new: true, ..UP }];
        assert_eq!(placement.moved(), "0:0/2");
        placement.workers[1].is_new = false;
        assert_eq!(placement.moved(), "0:0/2 0:1/2");
    }
}
