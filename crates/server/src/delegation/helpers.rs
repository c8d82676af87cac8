//! Which piece to ask of which peer. No I/O.
//!
//! Servers that lack the same stripe should ask the same peer at about the same time, and they never talk to each other. So
//! the roots are cut into arcs, and each arc has its helper by rendezvous hashing. A server goes round and round each helper's
//! arcs, and first takes whatever that helper has in stock for it, and goes on from there. So one that comes late or falls
//! behind joins the others where they are, and comes to what it has missed in its next lap.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanternfold_protocol::timing::{CHORE_PAUSE, LARGE_CALL};
use lanternfold_protocol::trust::Digest;
use tokio::time::Instant;

use crate::inventory::{Backlog, Tier};

/// Each of 40 helpers gets the same number, give or take a tenth.
const ARC_BITS: u32 = 12;
/// Enough to fill a helper's pace with small pieces, over two round trips of 150 ms.
const MOST_UNDER_WAY: usize = 12;
/// A peer that fails is left alone for twice as long each time, up to so many pauses.
const MOST_PAUSES: u32 = 16;
/// A piece that so many calls have not brought may be lost. It is left to the server's own repair.
const MOST_FAILURES: u8 = 3;
/// Servers may not agree on who takes another helper's piece, so that is done for no more than one in so many at a time.
const ONE_STOLEN_IN: usize = 8;

/// All the servers as helpers, by their shares. That includes the caller, and any other that is empty.
pub struct Helpers {
    each: Vec<Helper>,
    /// Which of them the arcs are dealt to.
    dealt_to: Vec<usize>,
    /// Asked for, or on their way to the disk.
    taken: BTreeSet<Digest>,
    failures: BTreeMap<Digest, u8>,
}

/// One piece that one helper is asked for.
#[derive(Clone, Copy)]
pub struct Errand {
    pub root: Digest,
    pub tier: Tier,
    pub helper: usize,
    began: Instant,
}

#[derive(Clone, Default)]
struct Helper {
    /// The arcs for which it is the first choice, in order.
    own: Vec<u16>,
    /// Those for which it is the second. It takes from their far end when it has finished its own.
    others: Vec<u16>,
    /// The arc to go on from, by tier.
    at: [u16; Tier::ALL.len()],
    /// As of its last reply.
    in_stock: Vec<Digest>,
    under_way: [usize; Tier::ALL.len()],
    /// How many may be under way beside the first. It grows while replies are quick, so no long queue forms anywhere.
    window: usize,
    pauses: u32,
    paused_until: Option<Instant>,
}

impl Helpers {
    pub fn new(servers: usize) -> Self {
        let (dealt_to, taken, failures) = Default::default();
        Self { each: vec![Helper::default(); servers], dealt_to, taken, failures }
    }

    pub fn are_idle(&self) -> bool {
        self.taken.is_empty()
    }

    /// Gives the arcs to the helpers that are not being left alone. Only those of one that comes or goes change hands.
    pub fn deal(&mut self) {
        self.each.iter_mut().for_each(|helper| _ = helper.paused_until.take_if(|until| *until <= Instant::now()));
        let mut usable = Vec::from_iter((0..self.each.len()).filter(|&share| self.each[share].paused_until.is_none()));
        if usable == self.dealt_to {
            return;
        }
        self.dealt_to.clone_from(&usable);
        self.each.iter_mut().for_each(|helper| (helper.own, helper.others) = Default::default());
        for arc in 0..1 << ARC_BITS {
            if usable.len() > 1 {
                usable.select_nth_unstable_by_key(1, |&share| Reverse(score(arc, share)));
            }
            usable.first().into_iter().for_each(|&first| self.each[first].own.push(arc));
            usable.get(1).into_iter().for_each(|&second| self.each[second].others.push(arc));
        }
    }

    /// Something more to ask of the helper with this share, if it has room.
    pub fn next(&mut self, share: usize, backlog: &impl Backlog) -> Option<Errand> {
        let helper = &self.each[share];
        if helper.paused_until.is_some() || helper.under_way.iter().sum::<usize>() > helper.window {
            return None;
        }
        let is_free = |root: &Digest| !self.taken.contains(root) && self.failures.get(root) < Some(&MOST_FAILURES);
        let find = |tier: Tier| {
            let (before, after) =
                helper.own.split_at(helper.own.partition_point(|&arc| arc < helper.at[tier as usize]));
            let in_stock = helper.in_stock.iter().map(|&root| root..=root);
            let mut own = in_stock.chain(after.iter().chain(before).map(|&arc| roots_in(arc)));
            own.find_map(|roots| backlog.due(tier, roots).find(is_free)).or_else(|| {
                let may_steal =
                    helper.under_way[tier as usize] <= backlog.count(tier) / ONE_STOLEN_IN / self.each.len();
                let mut others = helper.others.iter().rev().take_while(|_| may_steal);
                others.find_map(|&arc| backlog.due(tier, roots_in(arc)).rfind(is_free))
            })
        };
        let mut tiers = Tier::ALL.into_iter().filter(|&tier| backlog.count(tier) > 0);
        let (tier, root) = tiers.find_map(|tier| Some((tier, find(tier)?)))?;
        let helper = &mut self.each[share];
        if helper.own.binary_search(&arc_of(root)).is_ok() {
            helper.at[tier as usize] = arc_of(root);
        }
        helper.under_way[tier as usize] += 1;
        self.taken.insert(root);
        Some(Errand { root, tier, helper: share, began: Instant::now() })
    }

    /// It has brought its piece, which nobody is asked for until it is [finished](Self::finish).
    pub fn note_reply(&mut self, errand: Errand, in_stock: Vec<Digest>) {
        let helper = &mut self.each[errand.helper];
        helper.under_way[errand.tier as usize] -= 1;
        helper.window = match errand.began.elapsed() < LARGE_CALL {
            true => (helper.window + 1).min(MOST_UNDER_WAY - 1),
            false => helper.window.saturating_sub(1),
        };
        (helper.in_stock, helper.pauses) = (in_stock, 0);
        self.failures.remove(&errand.root);
    }

    pub fn note_failure(&mut self, errand: Errand) {
        let helper = &mut self.each[errand.helper];
        helper.under_way[errand.tier as usize] -= 1;
        (helper.window, helper.in_stock) = (0, Vec::new());
        if helper.paused_until.is_none() {
            helper.pauses = (2 * helper.pauses).clamp(1, MOST_PAUSES);
            helper.paused_until = Some(Instant::now() + CHORE_PAUSE * helper.pauses);
        }
        *self.failures.entry(errand.root).or_default() += 1;
        self.finish(errand);
    }

    pub fn finish(&mut self, errand: Errand) {
        self.taken.remove(&errand.root);
    }
}

fn arc_of(root: Digest) -> u16 {
    u16::from_be_bytes([root.0[0], root.0[1]]) >> (u16::BITS - ARC_BITS)
}

fn roots_in(arc: u16) -> RangeInclusive<Digest> {
    let bound = |fill: u8| {
        let (mut root, start) = ([fill; 32], arc << (u16::BITS - ARC_BITS) | u16::from_be_bytes([fill; 2]) >> ARC_BITS);
        root[..2].copy_from_slice(&start.to_be_bytes());
        Digest(root)
    };
    bound(0)..=bound(u8::MAX)
}

/// By SplitMix64's finalizer. Servers that differed in this would be slower, and no less right.
fn score(arc: u16, share: usize) -> u64 {
    let mixed = (u64::from(arc) << 32 | share as u64).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    impl Backlog for [BTreeSet<Digest>; 3] {
        fn count(&self, tier: Tier) -> usize {
            self[tier as usize].len()
        }

        fn due(&self, tier: Tier, roots: RangeInclusive<Digest>) -> impl DoubleEndedIterator<Item = Digest> {
            self[tier as usize].range(roots).copied()
        }
    }

    #[test]
    fn every_root_is_in_its_arc_and_the_arcs_of_dead_helpers_are_spread_over_all_others() {
        let mut rng = StdRng::seed_from_u64(0);
        for root in (0..1000).map(|_| rng.random()).chain([[0; 32], [u8::MAX; 32]]).map(Digest) {
            let arcs = Vec::from_iter((0..1 << ARC_BITS).filter(|&arc| roots_in(arc).contains(&root)));
            assert_eq!(arcs, [arc_of(root)]);
        }
        let mut helpers = Helpers::new(40);
        helpers.deal();
        let before = helpers.each.clone();
        helpers.each[..6].iter_mut().for_each(|it| it.paused_until = Some(Instant::now() + Duration::from_secs(9999)));
        helpers.deal();
        for (now, before) in helpers.each.iter().zip(&before).skip(6) {
            assert!((85..160).contains(&now.own.len()) && before.own.iter().all(|arc| now.own.contains(arc)));
        }
    }

    /// Some helpers always fail, and so does every call for a lost piece. Replies name any roots at all as being in stock.
    #[tokio::test(start_paused = true)]
    async fn whatever_helpers_do_each_piece_is_asked_of_one_at_a_time_until_it_comes_or_has_failed_thrice() {
        for seed in 0..8 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut backlog = [(); 3].map(|()| BTreeSet::from_iter((0..200).map(|_| Digest(rng.random()))));
            let all = Vec::from_iter(backlog.iter().flatten().copied());
            let lost = BTreeSet::from_iter(all.iter().copied().filter(|_| rng.random_bool(0.01)));
            let (mut helpers, bad) = (Helpers::new(10), rng.random_range(0..4));
            let (mut errands, mut failures) = (Vec::<Errand>::new(), BTreeMap::<Digest, u8>::new());
            for _ in 0..4000 {
                helpers.deal();
                for share in 0..10 {
                    while let Some(errand) = helpers.next(share, &backlog) {
                        assert!(backlog[errand.tier as usize].contains(&errand.root));
                        assert!(errands.iter().all(|other| other.root != errand.root));
                        errands.push(errand);
                    }
                    assert!(errands.iter().filter(|errand| errand.helper == share).count() <= MOST_UNDER_WAY);
                }
                tokio::time::advance(Duration::from_millis(50)).await;
                for errand in Vec::from_iter(errands.extract_if(.., |_| rng.random_bool(0.3))) {
                    if errand.helper < bad || lost.contains(&errand.root) {
                        *failures.entry(errand.root).or_default() += 1;
                        helpers.note_failure(errand);
                    } else {
                        helpers.note_reply(errand, vec![all[rng.random_range(0..all.len())], Digest(rng.random())]);
                        backlog[errand.tier as usize].remove(&errand.root);
                        helpers.finish(errand);
                    }
                }
                if backlog.iter().flatten().all(|root| failures.get(root) == Some(&MOST_FAILURES)) {
                    break;
                }
            }
            let left = BTreeSet::from_iter(backlog.iter().flatten().copied());
            assert!(helpers.are_idle() && left.is_superset(&lost) && left.len() <= lost.len() + 5, "seed {seed}");
            assert!(left.iter().all(|root| failures.get(root) == Some(&MOST_FAILURES)), "seed {seed}");
        }
    }
}
