//! Answering for one range of the wide rows. Their pieces lie on disk as the archive's do, and are read when they are needed.

mod leases;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use lanternfold_field::multiply_add;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Lacking, Shelve};
use lanternfold_protocol::queries::Axes;
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::timing::QUEUE_WAIT;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, Refusal, offload};
use lanternfold_scheme::{Query, Scheme};
use tokio::time::timeout;

pub use self::leases::Leases;
use crate::Server;
use crate::store::{File, parse_piece};

/// Ranges wait apart from plain queries, and however many wait, they take no more of the processors than this.
pub const SCANS_AT_ONCE: usize = 2;
/// So many are read, and then multiplied together.
const PIECES_AT_ONCE: usize = 16;

impl Server {
    /// Each lane's total for one range, end to end.
    pub(crate) async fn scan_range(
        &self,
        account: &Arc<Account>,
        head: Head,
        range: Range,
        axes: Axes,
        prepared: &Query,
        aim: &[u8],
    ) -> Result<Vec<u8>, Refusal> {
        if !self.members().roster.long_documents {
            return Err(Refusal::Behind);
        }
        let scheme = axes.scheme(&self.scheme);
        let needed = self.soon(|inventory| inventory.stripes_of_range(&scheme, head.id, range)).await??;
        // In this order nobody has more than a few in the line.
        let turn = async { (account.take_turn().await, self.range_scans.acquire().await) };
        let _turn = timeout(QUEUE_WAIT, turn).await.map_err(|_| Refusal::Busy)?;

        let queries = range.finish(&scheme, self.share, prepared, aim);
        let coefficients = queries.and_then(|queries| range.expand(&scheme, &queries));
        let coefficients = coefficients.map_err(|error| Refusal::Invalid(error.to_string()))?;
        let mut totals = self.kept.lock().spare_buffer();
        totals.clear();
        totals.resize(scheme.lanes * scheme.answer_bytes(), 0);
        for batch in needed.chunks(PIECES_AT_ONCE) {
            let pieces = try_join_all(batch.iter().map(|stripe| self.wide_piece(stripe.root))).await?;
            let of_lane =
                |lane: usize| batch.iter().map(|stripe| coefficients[stripe.kind][lane][stripe.row]).collect();
            let by_lane = Vec::from_iter((0..scheme.lanes).map(of_lane));
            totals = offload(move || add(&scheme, &by_lane, &pieces, totals)).await;
        }
        Ok(totals)
    }

    /// Each is checked as it is read, so a damaged disk makes this server late, and not a liar.
    async fn wide_piece(&self, root: Digest) -> Result<Bytes, Refusal> {
        if let Some(data) = self.inventory.lock().leases.cache.get(&root) {
            return Ok(data);
        }
        let (file, share) = (self.store.read(File::Volume(root)).await, self.share);
        let piece = match offload(move || parse_piece(&file?, &root, share)).await {
            Some(piece) => piece,
            // This has it mended, or finds it on its way to the disk.
            None => self.read_volume(root).await.ok_or(Refusal::Rebuilding)?,
        };
        self.inventory.lock().leases.cache.insert(root, piece.data.clone(), piece.data.len());
        Ok(piece.data)
    }

    /// Stores our piece of a chunk.
    pub(crate) async fn shelve(
        &self,
        librarian: &Account,
        Shelve { upload, writer, piece }: Shelve,
    ) -> Result<(), Refusal> {
        let (root, share) = (piece.label.root(), self.share);
        let piece = offload(move || piece.is(&root, share).then_some(piece)).await.ok_or(Refusal::Malformed)?;
        {
            let mut inventory = self.inventory.lock();
            // A start refuses a folder that has volumes and no head.
            inventory.head.ok_or(Refusal::Behind)?;
            inventory.leases.note_shelved(upload, (librarian.id(), writer), root)?;
            // Our caller may leave while it is being written.
            inventory.volumes.note_doubtful(root);
        }
        self.save_volumes(vec![piece], Vec::new()).await
    }

    pub(crate) fn unshelved(&self, roots: impl IntoIterator<Item = Digest>) -> Lacking {
        let inventory = self.inventory.lock();
        Lacking(roots.into_iter().filter(|root| !inventory.volumes.is_saved(root)).collect())
    }
}

/// A narrow piece counts as padded with zeros.
fn add(scheme: &Scheme, coefficients: &[Vec<u8>], pieces: &[Bytes], mut totals: Vec<u8>) -> Vec<u8> {
    for (lane, total) in totals.chunks_exact_mut(scheme.answer_bytes()).enumerate() {
        let lanes = Vec::from_iter(pieces.iter().map(|piece| {
            let width = piece.len() / scheme.lanes;
            &piece[lane * width..][..width.min(total.len())]
        }));
        multiply_add(&coefficients[lane], &lanes, &mut [total]);
    }
    totals
}
