//! Liars may come to know whether a retrieval failed, if only because a person tries again. So whatever 4 of them add
//! to their answers must spoil every seat or none.

use lanternfold_field::{inv, mul, multiply_add};
use lanternfold_scheme::{Scheme, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{STRIPES, alpha, beta, schemes, vanishing};

const LIARS: [usize; 4] = [3, 11, 20, 31];

/// What each liar adds to the last byte of its answer, which for these documents is filler in the last lanes.
pub type Damage = [u8; 4];

#[test]
fn damage_crafted_for_one_seat_spoils_every_seat_or_none() {
    for scheme in schemes() {
        let retrievals = Retrieval::of_every_seat(&scheme);
        for answering in 34..=40 {
            for damage in (0..scheme.seats).flat_map(|seat| crafted(&scheme, seat, answering)) {
                let survivors = retrievals.iter().filter(|retrieval| retrieval.survives(answering, damage)).count();
                assert!([0, scheme.seats].contains(&survivors), "{survivors} seats survive {damage:?} of {answering}");
            }
        }
    }
}

#[test]
fn survival_follows_from_the_numbers_of_liars_and_spares_alone() {
    let mut rng = StdRng::seed_from_u64(1);
    for scheme in schemes() {
        let retrievals = Retrieval::of_every_seat(&scheme);
        for (answering, liars) in (34..=40).flat_map(|answering| (0..=4).map(move |liars| (answering, liars))) {
            let damage = std::array::from_fn(|at| if at < liars { rng.random_range(1..=255) } else { 0 });
            let correctable = 2 * liars <= answering - 34;
            assert!(retrievals.iter().all(|retrieval| retrieval.survives(answering, damage) == correctable));
        }
    }
}

/// The control: the crafted damage does single out its seat inside the decoder. Hence a reader names liars only once
/// the document has verified, and lets nobody see how long the search took.
#[test]
fn four_liars_can_frame_three_honest_servers_for_one_seat_but_that_seat_fails_too() {
    for scheme in schemes() {
        let damage = disguised_as_poles(5, scheme.lanes, 37);
        for (seat, retrieval) in Retrieval::of_every_seat(&scheme).iter().enumerate() {
            let accused =
                scheme.locate_liars(&borrowed(&retrieval.damaged(40, damage)), scheme.lanes, Some(retrieval.slot));
            assert_eq!(accused == Some(vec![37, 38, 39]), seat == 5);
            assert!(!retrieval.survives(40, damage));
        }
    }
}

fn crafted(scheme: &Scheme, seat: usize, answering: usize) -> [Damage; 5] {
    let poles = |x| vanishing(x, (0..scheme.lanes).map(|lane| beta(seat, lane)));
    [
        // Would cancel for this seat if the reader divided by (α − β) while decoding.
        LIARS.map(|liar| mul(zero_at_honest(liar, 34), poles(alpha(liar)))),
        // With two axes, lands in this seat's last lane alone.
        LIARS.map(|liar| mul(zero_at_honest(liar, 34), inv(alpha(liar) ^ beta(seat, scheme.lanes - 1)))),
        disguised_as_poles(seat, scheme.lanes, 34),
        disguised_as_poles(seat, scheme.lanes, answering.min(37)),
        disguised_as_poles(seat, scheme.lanes, answering.min(36)),
    ]
}

/// Damage under which the first `fooled` answers look consistent to a reader of `seat`.
pub fn disguised_as_poles(seat: usize, lanes: usize, fooled: usize) -> Damage {
    LIARS.map(|liar| mul(zero_at_honest(liar, fooled), inv(vanishing(alpha(liar), (0..lanes).map(|l| beta(seat, l))))))
}

fn zero_at_honest(liar: usize, among: usize) -> u8 {
    vanishing(alpha(liar), (0..among).filter(|share| !LIARS.contains(share)).map(alpha))
}

pub struct Retrieval {
    scheme: Scheme,
    pub slot: Slot,
    document: Vec<u8>,
    answers: Vec<Vec<u8>>,
}

impl Retrieval {
    pub fn of_every_seat(scheme: &Scheme) -> Vec<Self> {
        let (mut rng, width) = (StdRng::seed_from_u64(0), scheme.answer_bytes());
        let documents: Vec<Vec<u8>> =
            (0..STRIPES * scheme.seats).map(|_| (0..scheme.slot_bytes).map(|_| rng.random()).collect()).collect();
        let encode =
            |stripe: &[Vec<u8>]| scheme.encode(&stripe.iter().map(Vec::as_slice).collect::<Vec<_>>(), 0, width);
        let stripes: Vec<_> = documents.chunks(scheme.seats).map(encode).collect();
        let retrieval = |seat| {
            let slot = scheme.slot(seat % STRIPES, seat);
            let answer = |(share, query): (usize, _)| {
                let mut answer = vec![0; width];
                for (lane, coefficients) in scheme.expand(&query, STRIPES).unwrap().iter().enumerate() {
                    let pieces: Vec<_> = stripes.iter().map(|pieces| &pieces[share][lane * width..][..width]).collect();
                    multiply_add(coefficients, &pieces, &mut [&mut answer]);
                }
                answer
            };
            let answers = scheme.query(slot, STRIPES, &mut rng).into_iter().enumerate().map(answer).collect();
            Self { scheme: *scheme, slot, document: documents[slot.0 as usize].clone(), answers }
        };
        (0..scheme.seats).map(retrieval).collect()
    }

    pub fn damaged(&self, answering: usize, damage: Damage) -> Vec<(usize, Vec<u8>)> {
        let mut answers: Vec<_> = self.answers[..answering].iter().cloned().enumerate().collect();
        for (liar, error) in LIARS.into_iter().zip(damage) {
            *answers[liar].1.last_mut().unwrap() ^= error;
        }
        answers
    }

    /// As a reader goes about it: from the first answers, and failing that from those of servers that seem honest.
    fn survives(&self, answering: usize, damage: Damage) -> bool {
        let mut answers = self.damaged(answering, damage);
        self.verifies(&answers) || {
            let liars =
                self.scheme.locate_liars(&borrowed(&answers), self.scheme.lanes, Some(self.slot)).unwrap_or_default();
            answers.retain(|(share, _)| !liars.contains(share));
            self.verifies(&answers)
        }
    }

    fn verifies(&self, answers: &[(usize, Vec<u8>)]) -> bool {
        let answers = borrowed(&answers[..self.scheme.write_quorum()]);
        let shares: Vec<usize> = answers.iter().map(|&(share, _)| share).collect();
        let lanes = self.scheme.unfold(&[shares], &self.scheme.fold(&[answers]), self.slot);
        let padded = self.scheme.assemble(&[lanes], self.document.len());
        let (document, rest) = padded.split_at(self.document.len());
        document == self.document && rest.iter().all(|&byte| byte == 0)
    }
}

fn borrowed(answers: &[(usize, Vec<u8>)]) -> Vec<(usize, &[u8])> {
    answers.iter().map(|(share, answer)| (*share, &answer[..])).collect()
}
