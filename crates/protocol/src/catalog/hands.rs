//! How one round of a search gets by with two passes over a large index (journal/decisions/hands.md).
//!
//! The stripes of [`Region::Dealt`](super::Region::Dealt) lie in *piles*, by their places. Each pile belongs to two *hands*,
//! and a round has exactly one query for each hand, whatever is wanted. Every query also covers all of
//! [`Region::Blocks`](super::Region::Blocks). Nothing is stored twice: a hand is only a set of stripes.

use lanternfold_scheme::Scheme;

use crate::catalog::select::Mask;

/// The hands are two halves, each of which covers every pile once.
const HALF: usize = Hands::COUNT / 2;

/// The sizes of the two regions of blocks at one snapshot.
#[derive(Clone, Copy)]
pub struct Hands {
    /// The places of those that are dealt.
    pub dealt: usize,
    /// The places of those that every query covers.
    pub common: usize,
}

impl Hands {
    /// How many there are, and so how many blocks a round fetches.
    pub const COUNT: usize = 24;
    /// The sets of queries that this takes.
    pub const SETS: usize = Self::COUNT / Scheme::BLOCKS_IN_AN_ANSWER;
    /// One for each choice of a hand from either half. A stripe's is its place modulo this.
    pub const PILES: usize = HALF * HALF;
    /// Lists that fill fewer stripes are not dealt. No pile would fill a server's pack of 96, and to scan loose pieces for two
    /// queries takes as long as to scan packs for all.
    pub const LEAST_DEALT: usize = 96 * Self::PILES;

    /// The two hands that cover a dealt place. Each twelve places in a row go to all the hands of either half.
    pub fn of_place(place: usize) -> [usize; 2] {
        [place % HALF, HALF + (place / HALF + place) % HALF]
    }

    /// The piles of a hand.
    pub fn piles(hand: usize) -> impl Iterator<Item = usize> {
        (0..Self::PILES).filter(move |&pile| Self::of_place(pile).contains(&hand))
    }

    /// Which of either hand's coefficients is that of a pile's `nth` stripe.
    pub fn position_in(pile: usize, nth: usize) -> usize {
        pile / HALF + nth * HALF
    }

    /// A query has so many coefficients for dealt stripes. Those for the common ones follow.
    pub fn dealt_to_each(self) -> usize {
        self.dealt.div_ceil(HALF)
    }

    /// How many stripes a query covers.
    pub fn stripes(self) -> usize {
        self.dealt_to_each() + self.common
    }

    /// The number by which a query knows a stripe, with no branch. Here and below, common places count on from the dealt ones.
    pub(super) fn position(self, place: u32) -> u32 {
        let in_common = place.wrapping_sub(self.dealt as u32).wrapping_add(self.dealt_to_each() as u32);
        Mask::of(place < self.dealt as u32).word(place / HALF as u32, in_common)
    }

    /// For each hand, which of the `wanted` places it is to fetch, or [`Self::COUNT`] if none. A place is missed only if no
    /// assignment has room for it beside those before it that are fetched. It takes the same steps for any places.
    pub(super) fn assign(self, wanted: &[u32; Self::COUNT]) -> [u32; Self::COUNT] {
        // A card has a byte for which of the wanted it is, counted from 1, and one for its two hands, added without carry.
        let mut held = [0; Self::COUNT];
        for (nth, &place) in (1..).zip(wanted) {
            let [mut hand, other] = Self::of_place(place as usize).map(|hand| hand as u32);
            let mut card = Mask::of(place < self.dealt as u32).word(nth | (hand ^ other) << 8, 0);
            // As in cuckoo hashing, each card sends the one that it finds to its other hand. If that ends, it has by now.
            let mut tried = held;
            for _ in 0..2 * nth {
                let is_it = Mask::of_equal(Mask::of(card != 0).word(hand, u32::MAX).into());
                let mut displaced = 0;
                for (at, there) in (0..).zip(&mut tried) {
                    (displaced, *there) = (is_it(at).word(*there, displaced), is_it(at).word(card, *there));
                }
                (card, hand) = (displaced, hand ^ displaced >> 8);
            }
            let has_ended = Mask::of(card == 0);
            held = std::array::from_fn(|at| has_ended.word(tried[at], held[at]));
        }
        // Any hand can fetch a common place, and there are as many hands as places.
        for (nth, &place) in (1..).zip(wanted) {
            let mut card = Mask::of(place < self.dealt as u32).word(0, nth);
            for there in &mut held {
                let is_free = Mask::of(*there == 0);
                (card, *there) = (is_free.word(0, card), is_free.word(card, *there));
            }
        }
        held.map(|card| Mask::of(card == 0).word(Self::COUNT as u32, (card & 0xff).wrapping_sub(1)))
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Finds the `nth` place a hand by the textbook's search for an augmenting path.
    fn augment(wanted: &[u32], nth: usize, held: &mut [Option<usize>], seen: &mut [bool]) -> bool {
        Hands::of_place(wanted[nth] as usize).into_iter().any(|hand| {
            let is_new = !std::mem::replace(&mut seen[hand], true);
            let is_free = is_new && held[hand].is_none_or(|other| augment(wanted, other, held, seen));
            if is_free {
                held[hand] = Some(nth);
            }
            is_free
        })
    }

    #[test]
    fn the_places_that_are_fetched_are_those_that_a_plain_matching_takes() {
        let mut missed = 0;
        for seed in 0..3000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let dealt = [0, 1, 5, 30, 1000][rng.random_range(0..5)];
            let hands = Hands { dealt, common: [0, 3, 500][rng.random_range(0..3)] };
            let wanted = std::array::from_fn(|_| rng.random_range(0..=hands.dealt + hands.common) as u32);
            let mut held = [None; Hands::COUNT];
            let is_fetched = |&nth: &usize| {
                wanted[nth] as usize >= dealt || augment(&wanted, nth, &mut held, &mut [false; Hands::COUNT])
            };
            let expected = Vec::from_iter((0..Hands::COUNT).filter(is_fetched));
            missed += Hands::COUNT - expected.len();

            let assigned = hands.assign(&wanted).map(|nth| nth as usize);
            let busy = || assigned.into_iter().enumerate().filter(|&(_, nth)| nth != Hands::COUNT);
            assert_eq!(busy().map(|(_, nth)| nth).sorted().collect_vec(), expected, "seed {seed}");
            for (hand, place) in busy().map(|(hand, nth)| (hand, wanted[nth] as usize)) {
                assert!(place >= dealt || Hands::of_place(place).contains(&hand), "seed {seed}");
            }
        }
        assert!(missed > 3000);
    }

    #[test]
    fn readers_and_servers_number_a_hands_stripes_alike_and_each_is_in_two_hands() {
        let hands = Hands { dealt: 1000, common: 7 };
        let mut covered = vec![0; hands.dealt];
        for pile in (0..Hands::COUNT).flat_map(Hands::piles) {
            for (nth, place) in (pile..hands.dealt).step_by(Hands::PILES).enumerate() {
                assert_eq!(hands.position(place as u32) as usize, Hands::position_in(pile, nth));
                assert_eq!(Hands::of_place(place), Hands::of_place(pile));
                covered[place] += 1;
            }
        }
        assert_eq!(covered, vec![2; hands.dealt]);
        assert!((0..Hands::COUNT).all(|hand| Hands::piles(hand).map(|pile| pile / HALF).eq(0..HALF)));
        assert!((1000..=1007).map(|place| hands.position(place) as usize).eq(84..=hands.stripes()));
    }
}
