//! Queries: how a reader makes them and what a server does with one.

use std::fmt;

use lanternfold_field::{inv, mul, multiply_add, pow};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Scheme;
use crate::linear::product;

/// Where a document lies: its stripe times the seats in a stripe, plus its seat. A reader's is its secret, so it does
/// not print.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// What one share is asked: for each lane and axis, its Shamir share of a unit vector.
pub struct Query(Zeroizing<Vec<u8>>);

/// Some bytes are not as long as a query over that many stripes is.
#[derive(Debug, thiserror::Error)]
#[error("the query has {got} bytes, but this snapshot takes queries of {expected}")]
pub struct QueryLengthError {
    /// Their length.
    pub got: usize,
    /// The length of such a query.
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

    /// One query for each share. Those of any `colluders` shares are uniform and independent of `slot`.
    ///
    /// The noise is drawn here and dies here, so no caller can use it twice.
    pub fn query(&self, slot: Slot, stripes: usize, rng: &mut impl CryptoRng) -> Vec<Query> {
        let (stripe, seat) = self.stripe_and_seat(slot);
        assert!(stripe < stripes, "the slot lies inside the library");
        let side = self.side(stripes);
        let mut queries = vec![vec![0; self.query_bytes(stripes)]; self.servers];
        let mut noise = Zeroizing::new(vec![0; self.colluders * side]);
        for factor in 0..self.lanes * self.axes {
            let (lane, axis) = (factor / self.axes, factor % self.axes);
            let digit = stripe / side.pow((self.axes - 1 - axis) as u32) % side;
            let unit: Zeroizing<Vec<u8>> = Zeroizing::new((0..side).map(|at| u8::from(at == digit)).collect());
            rng.fill_bytes(&mut noise);

            // q(x) = e + (x − β)·r(x). The first axis is divided by (x − β) here, not while decoding: there, liars
            // could craft errors that cancel for one seat and watch who fails.
            let mut matrix = Vec::with_capacity(self.servers * (self.colluders + 1));
            for share in 0..self.servers {
                let gap = self.alpha(share) ^ self.beta(seat, lane);
                let scale = if axis == 0 { inv(gap) } else { 1 };
                matrix.extend((0..=self.colluders).map(|degree| mul(scale, pow(gap, degree))));
            }
            let terms: Vec<&[u8]> = [&unit[..]].into_iter().chain(noise.chunks_exact(side)).collect();
            let mut outputs: Vec<_> = queries.iter_mut().map(|query| &mut query[factor * side..][..side]).collect();
            multiply_add(&matrix, &terms, &mut outputs);
        }
        queries.into_iter().map(Query::from).collect()
    }

    /// Multiplies a query's axes out: for each lane, one coefficient for each stripe.
    /// The answer is the sum of every stripe's lanes, each times its coefficient.
    pub fn expand(&self, query: &Query, stripes: usize) -> Result<Vec<Vec<u8>>, QueryLengthError> {
        let (got, expected) = (query.0.len(), self.query_bytes(stripes));
        if got != expected {
            return Err(QueryLengthError { got, expected });
        }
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
    fn side(&self, stripes: usize) -> usize {
        let stripes = stripes.max(1);
        if self.axes == 1 { stripes } else { (stripes - 1).isqrt() + 1 }
    }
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
