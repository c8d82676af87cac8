//! The shard as workers are given it, and its moves between memory and disk as they come and go.

use bytes::Bytes;
use futures::StreamExt;
use lanternfold_protocol::catalog::{Label, Piece, WideRow};
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;

use crate::Server;
use crate::scan::{Resident, Shard, WidePiece};
use crate::work::in_background;

impl Server {
    /// A piece of the shard, from memory or else from the disk.
    pub(crate) async fn piece_of_shard(&self, root: Digest) -> Option<Piece> {
        match self.piece_in_memory(&root) {
            Some(found) => found.map(read_out),
            None => self.piece_on_disk_alone(root).await,
        }
    }

    /// `None` if its file is its only copy here, and `Some(None)` if the shard has no such piece.
    pub(crate) fn piece_in_memory(&self, root: &Digest) -> Option<Option<(Label, Resident)>> {
        let inventory = self.inventory.lock();
        (!inventory.is_on_disk_alone(root)).then(|| inventory.in_memory(root))
    }

    async fn piece_on_disk_alone(&self, root: Digest) -> Option<Piece> {
        let piece = self.store.read_piece(root, self.share).await;
        if piece.is_none() {
            self.change(|inventory| inventory.lose(&root));
        }
        piece
    }
}

pub(crate) fn read_out((label, bytes): (Label, Resident)) -> Piece {
    Piece { label, data: bytes.read() }
}

fn pieces_of<'a>(scheme: &'a Scheme, row: &'a WideRow) -> impl Iterator<Item = WidePiece> {
    let longest = row.lodgers.iter().map(|lodger| lodger.stub.stored()).max().unwrap_or(0);
    (0..).zip(&row.roots).map(move |(nth, &root)| {
        let bytes = longest.saturating_sub(usize::from(nth) * scheme.slot_bytes).min(scheme.slot_bytes);
        let length = scheme.lanes * bytes.max(1).div_ceil(scheme.lanes).next_multiple_of(64);
        WidePiece { root, range: row.is_shared().then_some(nth), length }
    })
}

#[async_trait::async_trait]
impl Shard for Server {
    async fn read(&self, root: Digest) -> Option<Bytes> {
        Some(self.piece_of_shard(root).await?.data)
    }

    async fn wide_pieces(&self) -> Vec<WidePiece> {
        let (rows, missing) = {
            let inventory = self.inventory.lock();
            (inventory.leases.short_rows(), Vec::from_iter(inventory.volumes.all_missing()))
        };
        let scheme = self.scheme;
        let pieces = move || {
            let all = rows.iter().flat_map(|row| pieces_of(&scheme, row));
            all.filter(|piece| missing.binary_search(&piece.root).is_err()).collect()
        };
        in_background(offload(pieces)).await
    }

    async fn read_wide(&self, root: Digest) -> Option<Bytes> {
        Some(in_background(self.read_volume(root)).await?.data)
    }

    fn leave_on_disk(&self) {
        let block_length = self.scheme.for_blocks().map_or(0, |narrow| narrow.lanes * narrow.answer_bytes());
        self.change(|inventory| inventory.leave_on_disk(block_length));
    }

    async fn bring_to_memory(&self) {
        let roots = self.inventory.lock().keep_in_memory();
        let bring = async |root| {
            if let Some(piece) = self.piece_of_shard(root).await {
                let (label, bytes) = offload(move || (piece.label, Resident::new(&piece.data))).await;
                self.inventory.lock().hold_saved(label, bytes);
            }
        };
        futures::stream::iter(roots).for_each_concurrent(4, bring).await;
    }
}
