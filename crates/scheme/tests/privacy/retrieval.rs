//! Every server's sums for one retrieval, and the two ways in which a reader decodes them.

use lanternfold_field::multiply_add;
use lanternfold_scheme::{Corrected, OfWidth, Scheme, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::STRIPES;

#[derive(Clone)]
pub struct Retrieval {
    pub scheme: Scheme,
    pub slot: Slot,
    document: Vec<u8>,
    /// By share: the sum of each width, the widest first, end to end.
    sums: Vec<Vec<u8>>,
}

/// The sums that a reader ends up with: for each width, the widest first, those of this many shares from share 0 on.
pub type Mix = Vec<(usize, usize)>;

/// Every mix that decodes with nothing to spare.
pub fn every_mix(scheme: &Scheme) -> Vec<Mix> {
    let interference = scheme.fewest_answers() - 1;
    // By the width that they begin with.
    let mut mixes: Vec<Vec<Mix>> = vec![vec![Vec::new()]];
    for width in 1..=scheme.lanes {
        let steps = 1..=width.min(scheme.servers - interference);
        let longer = steps.flat_map(|lanes| {
            mixes[width - lanes].iter().map(move |rest| [&[(width, interference + lanes)], &rest[..]].concat())
        });
        mixes.push(longer.collect());
    }
    mixes.remove(scheme.lanes)
}

/// What a reader without a relay has when this many servers answer it.
pub fn direct_mix(scheme: &Scheme, answering: usize) -> Mix {
    let steps = scheme.steps_for(answering.min(scheme.write_quorum())).unwrap();
    steps.iter().map(|step| (step.width, answering)).collect()
}

pub fn shares(mix: &Mix) -> Vec<Vec<usize>> {
    mix.iter().map(|&(_, count)| (0..count).collect()).collect()
}

impl Retrieval {
    pub fn of_every_seat(scheme: &Scheme) -> Vec<Self> {
        let (mut rng, width) = (StdRng::seed_from_u64(0), scheme.answer_bytes());
        let documents: Vec<Vec<u8>> =
            (0..STRIPES * scheme.seats).map(|_| (0..scheme.slot_bytes).map(|_| rng.random()).collect()).collect();
        let encode = |stripe: &[Vec<u8>]| scheme.encode(&stripe.iter().map(Vec::as_slice).collect::<Vec<_>>(), width);
        let stripes: Vec<_> = documents.chunks(scheme.seats).map(encode).collect();
        let retrieval = |seat| {
            let slot = scheme.slot(seat % STRIPES, seat);
            let answer = |(share, query): (usize, _)| {
                let mut lanes = vec![0; scheme.lanes * width];
                for (lane, coefficients) in scheme.expand(&query, STRIPES).unwrap().iter().enumerate() {
                    let pieces: Vec<_> = stripes.iter().map(|pieces| &pieces[share][lane * width..][..width]).collect();
                    multiply_add(coefficients, &pieces, &mut [&mut lanes[lane * width..][..width]]);
                }
                scheme.sums(&lanes, (1..=scheme.lanes).collect())
            };
            let sums =
                crate::common::queries(scheme, slot, STRIPES, &mut rng).into_iter().enumerate().map(answer).collect();
            Self { scheme: *scheme, slot, document: documents[slot.0 as usize].clone(), sums }
        };
        (0..scheme.seats).map(retrieval).collect()
    }

    /// Adds `error` to the last byte of one sum, which for these documents is filler.
    pub fn damage(&mut self, share: usize, width: usize, error: u8) {
        self.sums[share][(self.scheme.lanes + 1 - width) * self.scheme.answer_bytes() - 1] ^= error;
    }

    pub fn fold(&self, mix: &Mix) -> Vec<u8> {
        self.scheme.fold(&self.of_mix(mix).into_iter().map(|sums| sums.answers).collect::<Vec<_>>())
    }

    pub fn correct(&self, mix: &Mix) -> Corrected {
        self.scheme.correct(&self.of_mix(mix), self.slot, &mut StdRng::seed_from_u64(self.slot.0.into())).unwrap()
    }

    pub fn survives_folding(&self, mix: &Mix) -> bool {
        self.verifies(self.scheme.unfold(&shares(mix), &self.fold(mix), self.slot))
    }

    pub fn survives_correcting(&self, mix: &Mix) -> bool {
        self.verifies(self.correct(mix).lanes)
    }

    fn of_mix(&self, mix: &Mix) -> Vec<OfWidth<'_>> {
        let length = self.scheme.answer_bytes();
        let of_width = |&(width, count): &(usize, usize)| {
            let answers = self.sums[..count].iter().map(|sums| &sums[(self.scheme.lanes - width) * length..][..length]);
            OfWidth { width, answers: answers.enumerate().collect() }
        };
        mix.iter().map(of_width).collect()
    }

    fn verifies(&self, lanes: Vec<u8>) -> bool {
        let padded = crate::common::assemble(&self.scheme, &lanes, self.document.len());
        let (document, rest) = padded.split_at(self.document.len());
        document == self.document && rest.iter().all(|&byte| byte == 0)
    }
}
