//! The queries of a long retrieval. One set serves for all of its ranges.
//!
//! It has one query over the shared rows, in which a document keeps its seat. In a row of its own the seat changes with the
//! range, and a lane's factors fit only the point that the lane lies at. But a query has as many points as lanes, so a few
//! queries have factors for every point, and each range takes those that it needs. A server adds the two scans together.
//! Whichever kind of row does not hold the document is aimed at an empty row, and so adds only to the interference.

use std::time::Duration;

use lanternfold_scheme::{Pads, Query, QueryLengthError, Scheme, Slot};
use serde::{Deserialize, Serialize};

use crate::catalog::{Class, Limits};
use crate::fresh;
use crate::messages::Ask;
use crate::timing::ATTEMPT_LATE;

/// A server whose disk is slow, or shared with other passes, still reads so many pieces a second for one pass.
const SLOWEST_PASS: f64 = 250.0;

/// How much longer than a usual wait a server may need to read so many pieces.
pub fn grace_for(pieces: usize) -> Duration {
    time_for_a_pass(pieces).saturating_sub(ATTEMPT_LATE / 2)
}

/// The longest that a server should need to read so many pieces of the wide rows.
pub fn time_for_a_pass(pieces: usize) -> Duration {
    Duration::from_secs_f64(pieces as f64 / SLOWEST_PASS)
}

/// One range of a long retrieval. Every peer sees it, and it follows from the class and the snapshot alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// It covers the rows of this class and the narrower ones.
    pub class: Class,
    /// How many of those are shared, and how many have one document.
    pub rows: [u32; 2],
    /// Counted from 0.
    pub number: u16,
}

impl Range {
    /// Whether its class is one of those that come within seconds, however large the library is.
    pub fn is_short(self) -> bool {
        self.class.slots() <= Limits::ENCLOSED_SLOTS
    }

    /// Whether its rows are so many that their pass may outlast a usual wait. Otherwise most of its cost is its messages.
    pub fn is_heavy(self) -> bool {
        !grace_for(self.rows[0].saturating_add(self.rows[1]) as usize).is_zero()
    }

    /// The queries for each share, end to end, and their pads.
    pub fn prepare(self, scheme: &Scheme) -> (Vec<Query>, Vec<Pads>) {
        let [(shared, mut pads), (own, more)] =
            self.bundles(scheme).map(|(count, rows)| scheme.prepare_bundle(count, rows, &mut fresh::generator()));
        pads.extend(more);
        (shared.iter().zip(&own).map(|(shared, own)| Query::joined([shared, own])).collect(), pads)
    }

    /// What they are aimed at, for this seat of a shared row and for a row of one document.
    pub fn targets(scheme: &Scheme, [shared, own]: [u32; 2], seat: u32) -> Vec<Slot> {
        let own = (0..scheme.seats).step_by(scheme.lanes).map(|seat| scheme.slot(own as usize, seat));
        [scheme.slot(shared as usize, seat as usize)].into_iter().chain(own).collect()
    }

    /// Adds the aim to one share's queries.
    pub fn finish(
        self,
        scheme: &Scheme,
        share: usize,
        prepared: &Query,
        aim: &[u8],
    ) -> Result<Vec<Query>, QueryLengthError> {
        let ([(_, shared), (count, own)], prepared) = (self.bundles(scheme), prepared.as_bytes());
        let (first, rest) = prepared.split_at(prepared.len().min(scheme.query_bytes(shared)));
        let (first_aim, aim) = aim.split_at(aim.len().min(scheme.aim_bytes(shared)));
        let mut queries = vec![scheme.finish(share, &first.to_vec().into(), first_aim, shared)?];
        queries.extend(scheme.finish_bundle(count, share, &rest.to_vec().into(), aim, own)?);
        Ok(queries)
    }

    /// From those: for each kind of row and for each lane, a coefficient for each row.
    pub fn expand(self, scheme: &Scheme, queries: &[Query]) -> Result<[Vec<Vec<u8>>; 2], QueryLengthError> {
        let [(_, shared), (_, own)] = self.bundles(scheme);
        let by_point = queries[1..].iter().map(|query| scheme.expand(query, own)).collect::<Result<Vec<_>, _>>()?;
        let points = (0..scheme.lanes).map(|lane| (usize::from(self.number) + lane) % scheme.seats);
        let own = points.map(|point| by_point[point / scheme.lanes][point % scheme.lanes].clone());
        Ok([scheme.expand(&queries[0], shared)?, own.collect()])
    }

    /// For each kind of row, how many queries there are, and over how many rows.
    pub fn bundles(self, scheme: &Scheme) -> [(usize, usize); 2] {
        let [shared, own] = self.rows.map(|rows| Ask::stripes(rows as usize));
        [(1, shared), (scheme.seats.div_ceil(scheme.lanes), own)]
    }
}
