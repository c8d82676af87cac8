//! Decoding for a reader that has the answers themselves, and can use the spare ones to correct wrong ones.
//!
//! Liars can time a reader, and may learn whether it failed. So nothing here branches on the seat or on an answer's
//! bytes, and decoding is never tried twice.
//!
//! Whether it succeeds cannot depend on the seat either. The sums of one width decode to the right lanes exactly if
//! the errors in them are, but for at most half as many as are spare, the values of a polynomial like the interference.
//! That is a property of the errors alone. Cleverer decoders reach past half, but which errors they survive depends on
//! the seat, and so does a second try after a search that failed.

use lanternfold_field::mul;
use rand::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeGreater};

use crate::linear::{inv_secret, parity_checks, product};
use crate::locate::{Fingerprint, Fingerprinter, Located, count, locate};
use crate::{Scheme, Slot};

/// The answers of distinct shares that each sum the first `width` lanes.
pub struct OfWidth<'a> {
    /// How many lanes are summed.
    pub width: usize,
    /// Each share, and its answer without the mask.
    pub answers: Vec<(usize, &'a [u8])>,
}

/// What [`Scheme::correct`] makes of some answers.
pub struct Corrected {
    /// As [`Scheme::unfold`] returns them. If too many answers were wrong they are random, and so fail verification.
    pub lanes: Vec<u8>,
    /// For each share, whether it is certain to have answered wrongly. It means nothing until the lanes have been
    /// verified: for one seat, liars can make a failure look like honest servers' fault.
    pub wrong: Vec<bool>,
}

impl Scheme {
    /// Which widths to give [`Self::correct`], of those that so many shares have answered: the ones that leave the most
    /// answers to spare where there are fewest. Sums that were fetched to do without late servers have none to spare,
    /// and one liar among them would spoil a retrieval that the late answers have since made safe.
    pub fn soundest_widths(&self, answers: impl Fn(usize) -> usize) -> Vec<usize> {
        // For each number of lanes, the best way to decode those, and its fewest answers to spare.
        let mut best: Vec<Option<(usize, Vec<usize>)>> = vec![Some((usize::MAX, Vec::new()))];
        for width in 1..=self.lanes {
            let extend = |(known, way): (usize, &Option<(usize, Vec<usize>)>)| {
                let (fewest, widths) = way.as_ref()?;
                let spare = answers(width).checked_sub(self.interference() + width - known)?;
                Some((spare.min(*fewest), [widths, &[width][..]].concat()))
            };
            best.push(best.iter().enumerate().filter_map(extend).max_by_key(|&(spare, _)| spare));
        }
        best.pop().flatten().map(|(_, widths)| widths).unwrap_or_default()
    }

    /// The lanes of the document in `slot`, from sums of distinct widths. `None` if the sums are too few, which
    /// follows from their counts alone.
    ///
    /// The narrowest sums are decoded first. The lanes that they yield are taken out of the next wider sums, so each
    /// width has as many answers to spare as it has beyond the interference and the lanes that it adds.
    pub fn correct(&self, sums: &[OfWidth], slot: Slot, rng: &mut impl CryptoRng) -> Option<Corrected> {
        let (length, poles) = (self.answer_bytes(), self.poles(slot));
        let fingerprinter = Fingerprinter::new(length, rng);
        let mut sums: Vec<&OfWidth> = sums.iter().collect();
        sums.sort_by_key(|sums| sums.width);

        let (mut lanes, mut wrong) = (Vec::with_capacity(self.lanes * length), vec![false; self.servers]);
        let mut succeeded = Choice::from(1);
        for OfWidth { width, answers } in sums {
            let (known, wanted) = poles[..*width].split_at(lanes.len() / length);
            if answers.len() < self.interference() + wanted.len() {
                continue;
            }
            let points: Vec<u8> = answers.iter().map(|&(share, _)| self.alpha(share)).collect();
            let inputs: Vec<&[u8]> = answers.iter().map(|&(_, bytes)| bytes).chain(lanes.chunks(length)).collect();
            let system = System { points: &points, known, wanted, interference: self.interference() };
            let located = system.locate(&inputs.iter().map(|input| fingerprinter.of(input)).collect::<Vec<_>>());
            let solved = product(&system.solution(&located.wrong), &inputs, length);
            lanes.extend(solved);

            // With fewer answers left than this, the liars could have shifted the interference to fit their own.
            let beyond_doubt = (answers.len() - self.interference()).saturating_sub(self.colluders);
            let is_certain = !count(&located.wrong).ct_gt(&(beyond_doubt as u16));
            for (&(share, _), is_wrong) in answers.iter().zip(located.wrong) {
                wrong[share] |= bool::from(is_wrong & is_certain);
            }
            succeeded &= located.succeeded;
        }
        if lanes.len() < self.lanes * length {
            return None;
        }
        let mut rubbish = [0; 32];
        rng.fill_bytes(&mut rubbish);
        lanes.iter_mut().zip(rubbish).for_each(|(byte, rubbish)| byte.conditional_assign(&rubbish, !succeeded));
        Some(Corrected { lanes, wrong })
    }
}

/// The sums of one width as equations. Its inputs are the answers, followed by the lanes that are known already.
struct System<'a> {
    points: &'a [u8],
    /// The poles of the lanes that are known, and of those that are not.
    known: &'a [u8],
    wanted: &'a [u8],
    interference: usize,
}

impl System<'_> {
    /// Taking out the known lanes and clearing the others' denominators makes the answers a Reed-Solomon codeword.
    fn locate(&self, inputs: &[Fingerprint]) -> Located {
        let (answers, lanes) = inputs.split_at(self.points.len());
        let value = |(&point, &answer): (&u8, &Fingerprint)| {
            let weights: Vec<u8> = self.known.iter().map(|&pole| inv_secret(point ^ pole)).collect();
            (answer ^ Fingerprint::combine(&weights, lanes)).times(product_of_gaps(point, self.wanted))
        };
        let values: Vec<Fingerprint> = self.points.iter().zip(answers).map(value).collect();
        let dimension = self.interference + self.wanted.len();
        locate(self.points, &values, dimension, (self.points.len() - dimension) / 2)
    }

    /// The matrix that takes the inputs to the wanted lanes, and gives the `wrong` answers no weight.
    ///
    /// A parity check times a polynomial of low degree still cancels the interference. With roots at the wrong answers
    /// it cancels those, and with roots at the other wanted poles it leaves one lane.
    fn solution(&self, wrong: &[Choice]) -> Vec<u8> {
        let without_wrong = |(&x, check): (&u8, u8)| {
            let factors = self.points.iter().zip(wrong);
            factors.fold(check, |all, (&point, &wrong)| mul(all, u8::conditional_select(&1, &(x ^ point), wrong)))
        };
        let check: Vec<u8> = self.points.iter().zip(parity_checks(self.points, 1)).map(without_wrong).collect();
        let mut matrix = Vec::with_capacity(self.wanted.len() * (self.points.len() + self.known.len()));
        for (lane, &own) in self.wanted.iter().enumerate() {
            let others = [&self.wanted[..lane], &self.wanted[lane + 1..]].concat();
            let weights = self.points.iter().zip(&check).map(|(&x, &check)| mul(check, product_of_gaps(x, &others)));
            let weights: Vec<u8> = weights.collect();
            let of_pole =
                |pole: u8| self.points.iter().zip(&weights).fold(0, |sum, (&x, &w)| sum ^ mul(w, inv_secret(x ^ pole)));
            let (scale, of_known) = (inv_secret(of_pole(own)), self.known.iter().map(|&pole| of_pole(pole)));
            matrix.extend(weights.iter().copied().chain(of_known).map(|weight| mul(weight, scale)));
        }
        matrix
    }
}

/// Π (x − pole).
fn product_of_gaps(x: u8, poles: &[u8]) -> u8 {
    poles.iter().fold(1, |product, &pole| mul(product, x ^ pole))
}
