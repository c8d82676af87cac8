//! Several independent queries that travel as one, each for a slot of its own.
//!
//! They are joined end to end, and so are their aims. Where stripes are narrow, a server puts their answers side by side
//! in each lane. Summing, masking and folding work column by column, so none of those needs to know.

use rand::CryptoRng;

use crate::query::check_length;
use crate::{Pads, Query, QueryLengthError, Scheme, Slot};

impl Scheme {
    /// As [`Self::prepare`], `count` times over, each time from fresh randomness.
    pub fn prepare_bundle(&self, count: usize, stripes: usize, rng: &mut impl CryptoRng) -> (Vec<Query>, Vec<Pads>) {
        let (sets, pads): (Vec<_>, Vec<_>) = (0..count).map(|_| self.prepare(stripes, rng)).unzip();
        ((0..self.servers).map(|share| Query::joined(sets.iter().map(|set| &set[share]))).collect(), pads)
    }

    /// Aims each query of a bundle at the slot in its position.
    pub fn aim_bundle(&self, pads: Vec<Pads>, slots: &[Slot]) -> Vec<u8> {
        assert_eq!(pads.len(), slots.len(), "each query has a slot");
        pads.into_iter().zip(slots).flat_map(|(pads, &slot)| self.aim(pads, slot)).collect()
    }

    /// [Finishes](Self::finish) each of the `count` queries of one share's bundle.
    pub fn finish_bundle(
        &self,
        count: usize,
        share: usize,
        prepared: &Query,
        aim: &[u8],
        stripes: usize,
    ) -> Result<Vec<Query>, QueryLengthError> {
        check_length("query", prepared.as_bytes(), count * self.query_bytes(stripes))?;
        check_length("aim", aim, count * self.aim_bytes(stripes))?;
        let pairs = prepared.as_bytes().chunks(self.query_bytes(stripes)).zip(aim.chunks(self.aim_bytes(stripes)));
        pairs.map(|(prepared, aim)| self.finish(share, &prepared.to_vec().into(), aim, stripes)).collect()
    }

    /// One answer from the lanes of a bundle's answers under the `narrow` scheme. Columns that are left over are zeros.
    pub fn side_by_side(&self, narrow: &Self, answers: &[Vec<u8>], mut buffer: Vec<u8>) -> Vec<u8> {
        let width = narrow.answer_bytes();
        buffer.clear();
        for lane in 0..self.lanes {
            answers.iter().for_each(|answer| buffer.extend_from_slice(&answer[lane * width..][..width]));
            buffer.resize((lane + 1) * self.answer_bytes(), 0);
        }
        buffer
    }

    /// The columns of some sums, or of a fold's rows, that answer the query in this position of a bundle.
    pub fn columns_of(&self, narrow: &Self, position: usize, rows: &[u8]) -> Vec<u8> {
        let width = narrow.answer_bytes();
        let columns: Vec<_> = rows.chunks(self.answer_bytes()).map(|row| &row[position * width..][..width]).collect();
        columns.concat()
    }
}

impl Query {
    /// These queries end to end.
    pub fn joined<'a>(queries: impl IntoIterator<Item = &'a Self>) -> Self {
        queries.into_iter().map(Self::as_bytes).collect::<Vec<_>>().concat().into()
    }
}
