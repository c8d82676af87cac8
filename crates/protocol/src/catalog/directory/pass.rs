//! One pass over a share's pieces of the directory, for a batch of look-ups that may name different snapshots.
//!
//! A piece that all their snapshots have in common is read once. The others are read once for each snapshot, so a batch
//! never costs more than its snapshots would apart.
//!
//! All the stripes below a node of the tree have that node's sibling in their paths. So their coefficients are added up
//! first, level by level, and each hash is multiplied once: two for each stripe, where their paths have 18.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use lanternfold_field::multiply_add;
use lanternfold_scheme::Scheme;

use super::CodedDirectory;
use crate::trust::Digest;

const HASH_BYTES: usize = size_of::<Digest>();

/// One share's queries of one look-up, and what the pass has made of them so far.
pub struct BucketQueries {
    directory: Arc<CodedDirectory>,
    /// By query, lane and stripe.
    coefficients: Vec<Vec<Vec<u8>>>,
    /// By lane, the queries' totals side by side.
    totals: Vec<OnceLock<Vec<u8>>>,
}

/// One query's part in one lane.
struct Total<'a> {
    directory: &'a Arc<CodedDirectory>,
    coefficients: &'a [u8],
    bytes: &'a mut [u8],
}

/// What one lane of a seat has: its part of the bucket, then any leaves, then any levels of the path, and then zeros.
struct Lane {
    /// Both are bytes of a piece.
    bucket: Range<usize>,
    leaves: Range<usize>,
    heights: Range<usize>,
}

impl BucketQueries {
    /// Each query was [expanded](Scheme::expand) over at least the directory's stripes.
    pub fn new(scheme: &Scheme, directory: Arc<CodedDirectory>, coefficients: Vec<Vec<Vec<u8>>>) -> Self {
        Self { directory, coefficients, totals: vec![OnceLock::new(); scheme.lanes] }
    }

    /// Works out one lane for all of the batch, and returns the bytes that it read. Different lanes may go at once.
    pub fn scan(scheme: &Scheme, lane: usize, batch: &[Arc<Self>]) -> usize {
        let (mut batch, width) = (Vec::from_iter(batch), scheme.for_buckets(1).answer_bytes());
        batch.sort_by_key(|look_up| Arc::as_ptr(&look_up.directory));
        let mut buffers = Vec::from_iter(batch.iter().map(|look_up| vec![0; look_up.coefficients.len() * width]));
        let totals = batch.iter().zip(&mut buffers).flat_map(|(look_up, buffer)| {
            let Self { directory, coefficients, .. } = &***look_up;
            let queries = coefficients.iter().zip(buffer.chunks_mut(width));
            queries.map(move |(query, bytes)| Total { directory, coefficients: &query[lane], bytes })
        });
        let read = Lane::new(scheme, lane).add_all(&mut Vec::from_iter(totals));
        for (look_up, buffer) in batch.into_iter().zip(buffers) {
            look_up.totals[lane].set(buffer).expect("a look-up goes through each lane once");
        }
        read
    }

    /// The lanes end to end, each with the queries' totals side by side.
    ///
    /// # Panics
    /// Unless every lane has been scanned.
    pub fn into_totals(self) -> Vec<u8> {
        Vec::from_iter(self.totals.into_iter().map(|lane| lane.into_inner().expect("every lane was scanned"))).concat()
    }
}

impl Lane {
    fn new(scheme: &Scheme, lane: usize) -> Self {
        let (width, hashes) =
            (scheme.bucket_bytes() / scheme.lanes, scheme.bucket_proof_bytes() / scheme.lanes / HASH_BYTES);
        let in_proof = [lane * hashes, (lane + 1) * hashes];
        let leaves = in_proof.map(|nth| scheme.bucket_bytes() + nth.min(scheme.seats) * HASH_BYTES);
        let heights = in_proof.map(|nth| nth.saturating_sub(scheme.seats).min(Scheme::DIRECTORY_HEIGHT));
        Self { bucket: lane * width..(lane + 1) * width, leaves: leaves[0]..leaves[1], heights: heights[0]..heights[1] }
    }

    /// The totals of one snapshot lie together. This and the next two return the bytes that they read.
    fn add_all(&self, totals: &mut [Total]) -> usize {
        let are_together = |one: &Total, other: &Total| Arc::ptr_eq(one.directory, other.directory);
        let directories = Vec::from_iter(totals.chunk_by(are_together).map(|totals| totals[0].directory));
        let Some((first, others)) = directories.split_first() else { return 0 };
        let is_shared = Vec::from_iter(first.pieces.iter().enumerate().map(|(stripe, piece)| {
            others.iter().all(|other| other.pieces.get(stripe).is_some_and(|other| Arc::ptr_eq(piece, other)))
        }));

        let mut read = self.add_pieces((0..first.stripes()).filter(|&stripe| is_shared[stripe]), totals);
        for totals in totals.chunk_by_mut(are_together) {
            let own = (0..totals[0].directory.stripes()).filter(|&stripe| is_shared.get(stripe) != Some(&true));
            read += self.add_pieces(own, totals) + self.add_paths(totals);
        }
        read
    }

    /// For stripes whose pieces are the same for all of the totals.
    fn add_pieces(&self, stripes: impl Iterator<Item = usize>, totals: &mut [Total]) -> usize {
        let (stripes, pieces) = (Vec::from_iter(stripes), &totals[0].directory.pieces);
        let mut matrix = Vec::with_capacity(totals.len() * stripes.len());
        totals.iter().for_each(|total| matrix.extend(stripes.iter().map(|&stripe| total.coefficients[stripe])));
        for (part, at) in [(&self.bucket, 0), (&self.leaves, self.bucket.len())] {
            if !part.is_empty() {
                let rows = Vec::from_iter(stripes.iter().map(|&stripe| &pieces[stripe][part.clone()]));
                multiply_add(&matrix, &rows, &mut columns(totals, at, part.len()));
            }
        }
        stripes.len() * (self.bucket.len() + self.leaves.len())
    }

    /// For the totals of one snapshot.
    fn add_paths(&self, totals: &mut [Total]) -> usize {
        let (directory, mut read) = (totals[0].directory, 0);
        // By total and node of the level, the sum of the coefficients below that node.
        let mut weights =
            Vec::from_iter(totals.iter().map(|total| &total.coefficients[..directory.stripes()])).concat();
        for (height, level) in directory.tree.iter().enumerate().take(self.heights.end) {
            if let Some(nth) = height.checked_sub(self.heights.start) {
                let sibling = |node: usize| level.get(node ^ 1).map_or(&[][..], |hash| &hash.0);
                let at = self.bucket.len() + self.leaves.len() + nth * HASH_BYTES;
                multiply_add(
                    &weights,
                    &Vec::from_iter((0..level.len()).map(sibling)),
                    &mut columns(totals, at, HASH_BYTES),
                );
                read += level.len() * HASH_BYTES;
            }
            let mut above = Vec::with_capacity(totals.len() * level.len().div_ceil(2));
            for (pairs, last) in weights.chunks(level.len()).map(<[u8]>::as_chunks::<2>) {
                above.extend(pairs.iter().map(|[left, right]| left ^ right));
                above.extend(last);
            }
            weights = above;
        }
        read
    }
}

fn columns<'a>(totals: &'a mut [Total], at: usize, length: usize) -> Vec<&'a mut [u8]> {
    totals.iter_mut().map(|total| &mut total.bytes[at..][..length]).collect()
}
