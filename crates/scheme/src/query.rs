//! Queries: how a reader makes them and what a server does with one.
//!
//! A query is made in two parts, so that nearly all of its bytes can leave before a document is chosen. A reader
//! [prepares](Scheme::prepare) one for each share from randomness alone. Later it [aims](Scheme::aim) them, with one short
//! message that is the same for all shares. A server [finishes](Scheme::finish) its query by adding the aim to it.

use std::fmt;

use lanternfold_field::{inv, multiply_add, pow};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::Scheme;
use crate::linear::product;

/// Where a document lies: its stripe times the seats in a stripe, plus its seat. A reader's is its secret, so it does
/// not print.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// What one share is asked: a factor for each lane and axis. Once it is finished, each is a Shamir share of a unit vector.
pub struct Query(Zeroizing<Vec<u8>>);

/// The randomness that hides the target in an aim. Two aims under the same pads would show both targets, so aiming
/// consumes them, and they can be neither copied nor stored.
pub struct Pads {
    side: usize,
    /// For the first axis, one row for each seat.
    rows: Zeroizing<Vec<u8>>,
    /// For the second axis, each lane's polynomial: `colluders + 1` rows, the constant one first.
    polynomials: Zeroizing<Vec<u8>>,
}

/// A query or an aim is not as long as the number of stripes makes it.
#[derive(Debug, thiserror::Error)]
#[error("the {part} has {got} bytes, but this snapshot takes one of {expected}")]
pub struct QueryLengthError {
    /// Which of the two.
    pub part: &'static str,
    /// Its length.
    pub got: usize,
    /// The length that was due.
    pub expected: usize,
}

impl Scheme {
    /// The slot of this seat of this stripe.
    pub fn slot(&self, stripe: usize, seat: usize) -> Slot {
        Slot((stripe * self.seats + seat) as u32)
    }

    /// The inverse of [`Self::slot`].
    pub fn stripe_and_seat(&self, slot: Slot) -> (usize, usize) {
        // In 64 bits, the compiler would skip the division for the slots of the first stripe.
        let seats = self.seats as u32;
        ((slot.0 / seats) as usize, (slot.0 % seats) as usize)
    }

    /// The length of one share's query over `stripes` stripes.
    pub fn query_bytes(&self, stripes: usize) -> usize {
        self.lanes * self.axes * self.side(stripes)
    }

    /// The length of the aim for such queries: a row for each seat, and with two axes one for each lane.
    pub fn aim_bytes(&self, stripes: usize) -> usize {
        (self.seats + (self.axes - 1) * self.lanes) * self.side(stripes)
    }

    /// One query for each share, which depends on no document and on no snapshot, and the pads to aim them with.
    /// Any `colluders` of the queries and the aim are together uniform, whatever it is aimed at.
    pub fn prepare(&self, stripes: usize, rng: &mut impl CryptoRng) -> (Vec<Query>, Pads) {
        let (side, terms) = (self.side(stripes), self.colluders + 1);
        let mut draw = |rows: usize| {
            let mut noise = Zeroizing::new(vec![0; rows * side]);
            rng.fill_bytes(&mut noise);
            noise
        };
        let rows = draw(self.seats);
        let first_noise = draw(self.lanes * self.colluders);
        let polynomials = draw((self.axes - 1) * self.lanes * terms);

        let mut queries = vec![vec![0; self.query_bytes(stripes)]; self.servers];
        for lane in 0..self.lanes {
            let mut first = self.factors(&mut queries, lane, 0);
            let poles: Vec<u8> = (0..self.servers).flat_map(|share| self.poles_of_seats(share, lane)).collect();
            multiply_add(&poles, &cut(&rows, side), &mut first);
            let noise = &cut(&first_noise, side)[lane * self.colluders..][..self.colluders];
            multiply_add(&self.powers_of_shares(self.colluders), noise, &mut first);
            if self.axes == 2 {
                let polynomial = &cut(&polynomials, side)[lane * terms..][..terms];
                multiply_add(&self.powers_of_shares(terms), polynomial, &mut self.factors(&mut queries, lane, 1));
            }
        }
        (queries.into_iter().map(Query::from).collect(), Pads { side, rows, polynomials })
    }

    /// The target under the pads. The work is the same for every slot.
    pub fn aim(&self, pads: Pads, slot: Slot) -> Vec<u8> {
        let Pads { side, rows, polynomials } = pads;
        let (stripe, seat) = self.stripe_and_seat(slot);
        assert!(stripe < side.pow(self.axes as u32), "the slot lies inside the library");
        let columns = side.pow(self.axes as u32 - 1) as u32;
        let (row, column) = (stripe as u32 / columns, stripe as u32 % columns);

        let mut aim = with_one_added(&rows, (seat * side) as u32 + row);
        for (lane, polynomial) in polynomials.chunks_exact((self.colluders + 1) * side).enumerate() {
            let powers: Vec<u8> = (0..=self.colluders).map(|degree| pow(self.beta(seat, lane), degree)).collect();
            let pad = Zeroizing::new(product(&powers, &cut(polynomial, side), side));
            aim.extend(with_one_added(&pad, column));
        }
        aim
    }

    /// Adds an aim to this share's prepared query. The pads cancel, and each factor becomes `e + (x − β)·r(x)` at the
    /// share's point, for a unit vector `e` and a random polynomial `r`.
    ///
    /// The first axis comes out divided by `x − β`. Were that done in decoding, liars could craft errors that cancel
    /// for one seat, and watch who fails.
    pub fn finish(
        &self,
        share: usize,
        prepared: &Query,
        aim: &[u8],
        stripes: usize,
    ) -> Result<Query, QueryLengthError> {
        check_length("query", &prepared.0, self.query_bytes(stripes))?;
        check_length("aim", aim, self.aim_bytes(stripes))?;

        let side = self.side(stripes);
        let (mut query, aim) = (prepared.0.clone(), cut(aim, side));
        let (rows, columns) = aim.split_at(self.seats);
        let poles: Vec<u8> = (0..self.lanes).flat_map(|lane| self.poles_of_seats(share, lane)).collect();
        let lanes = query.chunks_exact_mut(self.axes * side).map(|factors| factors.split_at_mut(side));
        let (mut first, second): (Vec<_>, Vec<_>) = lanes.unzip();
        multiply_add(&poles, rows, &mut first);
        for (factor, column) in second.into_iter().zip(columns) {
            factor.iter_mut().zip(*column).for_each(|(byte, added)| *byte ^= added);
        }
        Ok(Query(query))
    }

    /// Multiplies a finished query's axes out: for each lane, one coefficient for each stripe.
    /// The answer is the sum of every stripe's lanes, each times its coefficient.
    pub fn expand(&self, query: &Query, stripes: usize) -> Result<Vec<Vec<u8>>, QueryLengthError> {
        check_length("query", &query.0, self.query_bytes(stripes))?;
        let side = self.side(stripes);
        let lanes = query.0.chunks_exact(self.axes * side).map(|factors| {
            let (first, rest) = factors.split_at(side);
            let mut lane = rest.chunks_exact(side).fold(first.to_vec(), |outer, inner| product(&outer, &[inner], side));
            lane.truncate(stripes);
            lane
        });
        Ok(lanes.collect())
    }

    /// The length of each factor: the base in which a stripe's number has `axes` digits.
    /// Prepared queries serve for as long as this stays the same.
    pub fn side(&self, stripes: usize) -> usize {
        let stripes = stripes.max(1);
        if self.axes == 1 { stripes } else { (stripes - 1).isqrt() + 1 }
    }

    /// One factor of every share's query.
    fn factors<'a>(&self, queries: &'a mut [Vec<u8>], lane: usize, axis: usize) -> Vec<&'a mut [u8]> {
        let side = queries[0].len() / (self.lanes * self.axes);
        queries.iter_mut().map(|query| &mut query[(lane * self.axes + axis) * side..][..side]).collect()
    }

    /// `1 / (α − β)` for each seat.
    fn poles_of_seats(&self, share: usize, lane: usize) -> impl Iterator<Item = u8> {
        (0..self.seats).map(move |seat| inv(self.alpha(share) ^ self.beta(seat, lane)))
    }

    /// The matrix that evaluates a polynomial of so many terms at every share's point.
    fn powers_of_shares(&self, terms: usize) -> Vec<u8> {
        (0..self.servers).flat_map(|share| (0..terms).map(move |degree| pow(self.alpha(share), degree))).collect()
    }
}

impl Pads {
    /// As many zeros, which take as long to aim with, and hide nothing.
    pub fn blank(&self) -> Self {
        Self::from_parts((self.side, vec![0; self.rows.len()], vec![0; self.polynomials.len()]))
    }

    /// Gives them up, to be aimed in a program that shares no memory with this one. Deliver the result once at most.
    pub fn into_parts(mut self) -> (usize, Vec<u8>, Vec<u8>) {
        (self.side, std::mem::take(&mut self.rows), std::mem::take(&mut self.polynomials))
    }

    /// The inverse of [`Self::into_parts`].
    pub fn from_parts((side, rows, polynomials): (usize, Vec<u8>, Vec<u8>)) -> Self {
        Self { side, rows: rows.into(), polynomials: polynomials.into() }
    }
}

fn cut(bytes: &[u8], side: usize) -> Vec<&[u8]> {
    bytes.chunks_exact(side).collect()
}

/// Touches every byte, so that the processor's cache does not show which one was meant.
fn with_one_added(pad: &[u8], at: u32) -> Vec<u8> {
    (0u32..).zip(pad).map(|(position, byte)| byte ^ position.ct_eq(&at).unwrap_u8()).collect()
}

pub(crate) fn check_length(part: &'static str, bytes: &[u8], expected: usize) -> Result<(), QueryLengthError> {
    if bytes.len() == expected { Ok(()) } else { Err(QueryLengthError { part, got: bytes.len(), expected }) }
}

impl Query {
    /// Its coefficients.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<Vec<u8>> for Query {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Zeroizing::new(bytes))
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Slot(..)")
    }
}

impl fmt::Debug for Query {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Query(..)")
    }
}
