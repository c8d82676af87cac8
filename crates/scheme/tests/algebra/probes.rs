//! What the examination of a probe proves, whatever the liars do in it and however many servers are down.

use lanternfold_field::mul;
use lanternfold_scheme::{Fingerprinter, Fingerprints, Query, Scheme, Settings};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::{borrowed, sums};

const STRIPES: usize = 6;

struct Library {
    scheme: Scheme,
    /// By stripe and share. The last stripe is empty.
    pieces: Vec<Vec<Vec<u8>>>,
    probe: Vec<Query>,
    fingerprinter: Fingerprinter,
    liars: Vec<usize>,
    /// The honest servers that are up.
    honest: Vec<usize>,
    rng: StdRng,
}

impl Library {
    fn new(seed: u64, liars: usize, down: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let settings = Settings { axes: rng.random_range(1..=2), slot_bytes: 300, ..Settings::default() };
        let scheme = Scheme::try_from(settings).unwrap();
        let stripe = |stripe| {
            let length = if stripe + 1 < STRIPES { scheme.slot_bytes } else { 0 };
            let documents: Vec<Vec<u8>> =
                (0..scheme.seats).map(|_| (0..length).map(|_| rng.random()).collect()).collect();
            scheme.encode(&borrowed(&documents), scheme.answer_bytes())
        };
        let pieces = (0..STRIPES).map(stripe).collect();
        let probe = crate::common::queries(&scheme, scheme.slot(STRIPES - 1, 0), STRIPES, &mut rng);
        let mut honest: Vec<usize> = (0..scheme.servers).collect();
        honest.shuffle(&mut rng);
        honest.truncate(scheme.servers - down);
        let liars = honest.split_off(honest.len() - liars);
        Self {
            scheme,
            pieces,
            probe,
            fingerprinter: Fingerprinter::new(scheme.answer_bytes(), &mut rng),
            liars,
            honest,
            rng,
        }
    }

    /// The answers when each share is sent the query of `query_of` it. Those `lying` damage one byte, so as to look
    /// consistent with as many honest servers as a code of this `dimension` allows.
    fn answers(&mut self, query_of: impl Fn(usize) -> usize, lying: &[usize], dimension: usize) -> Fingerprints {
        let column = self.rng.random_range(0..self.scheme.answer_bytes());
        let reply = |&share: &usize| {
            let mut bytes =
                sums(&self.scheme, &self.probe[query_of(share)], self.pieces.iter().map(|p| &p[share])).pop().unwrap();
            if lying.contains(&share) {
                let gaps = self.honest.iter().take(dimension - 1).map(|&h| (24 + share as u8) ^ (24 + h as u8));
                bytes[column] ^= gaps.fold(1, mul);
            }
            (share, self.fingerprinter.of(&bytes))
        };
        self.honest.iter().chain(&self.liars).map(reply).collect()
    }

    fn some_liars(&mut self) -> Vec<usize> {
        self.liars.iter().copied().filter(|_| self.rng.random_bool(0.7)).collect()
    }

    /// Returns who lied to the probe, and the verdict. In each round some liars lie, and some are silent.
    fn examine(&mut self) -> (Vec<usize>, Option<Vec<usize>>) {
        let (guilty, rounds) = (self.some_liars(), self.scheme.examination_rounds());
        let answers = self.answers(|share| share, &guilty, self.scheme.seats + rounds - 1);
        let round = |round| {
            let (lying, speaking) = (self.some_liars(), [self.some_liars(), self.honest.clone()].concat());
            let mut answers = self.answers(|_| round, &lying, self.scheme.seats);
            answers.retain(|(share, _)| speaking.contains(share));
            answers
        };
        let rounds: Vec<_> = (0..rounds).map(round).collect();
        (guilty, self.scheme.wrong_answers(&answers, &rounds))
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn with_up_to_eight_down_exactly_those_who_lied_are_named(seed: u64, liars in 0..=4usize, down in 0..=8usize) {
        let (guilty, verdict) = Library::new(seed, liars, down).examine();
        prop_assert_eq!(verdict, Some(guilty));
    }

    #[test]
    fn with_more_down_there_is_the_right_verdict_or_none(seed: u64, down in 9..=20usize) {
        let (guilty, verdict) = Library::new(seed, 4, down).examine();
        prop_assert!(verdict.is_none_or(|named| named == guilty));
    }

    #[test]
    fn answers_agree_unless_someone_lied(seed: u64, liars in 0..=4usize, down in 0..=5usize) {
        let mut library = Library::new(seed, liars, down);
        let (lying, dimension) = (library.liars.clone(), library.scheme.seats + library.scheme.examination_rounds() - 1);
        let answers = library.answers(|share| share, &lying, dimension);
        prop_assert_eq!(library.scheme.answers_agree(&answers), liars == 0);
    }
}
