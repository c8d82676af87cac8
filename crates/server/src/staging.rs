//! Taking in a commit that a librarian hopes to make, with pieces from the librarian itself or from a sibling.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use lanternfold_protocol::catalog::{Manifest, Piece};
use lanternfold_protocol::messages::AwaitPiece;
use lanternfold_protocol::timing::STAGING_COPY_LIMIT;
use lanternfold_protocol::trust::{Digest, PublicKey};
use lanternfold_protocol::{Refusal, offload};
use tokio::time::{Instant, sleep, timeout};

use crate::Server;
use crate::inventory::LocalPiece;
use crate::scan::Resident;
use crate::store::{File, piece_file};

/// A sibling that shows signs of life gets this long, and the time that the whole commit takes to leave a slow
/// librarian. Giving up on it sooner would only give that librarian more to send.
const SIBLING_PATIENCE: Duration = Duration::from_millis(500);
const SLOW_BYTES_PER_SECOND: f64 = 50e6;
const TICK: Duration = Duration::from_millis(25);

pub enum Supply {
    Sent(Vec<Piece>),
    Sibling(PublicKey),
}

impl Server {
    /// Returns once the manifest and our pieces of its stripes are on disk.
    pub(crate) async fn stage(self: Arc<Self>, manifest: Bytes, supply: Supply) -> Result<(), Refusal> {
        // In a task of its own: having the pieces is worth it even if the librarian no longer waits.
        tokio::spawn(self.take_in(manifest, supply)).await.unwrap_or(Err(Refusal::Broken))
    }

    async fn take_in(self: Arc<Self>, manifest: Bytes, supply: Supply) -> Result<(), Refusal> {
        let manifest = Arc::new(Manifest::parse(manifest)?);
        let stripes = manifest.stripes.iter().filter_map(|(_, stripe)| stripe.as_ref());
        let roots: Option<Vec<Digest>> = stripes.map(|stripe| stripe.roots.get(self.slice).copied()).collect();
        let roots = roots.ok_or(Refusal::Malformed)?;
        self.change(|inventory| inventory.stage(manifest.clone()))?;

        let mut files = vec![(File::Manifest(manifest.id()), manifest.bytes().clone())];
        let mut local_pieces = Vec::new();
        let outcome = async {
            let pieces = match supply {
                Supply::Sent(pieces) => pieces,
                Supply::Sibling(key) => {
                    self.copy(key, &roots, self.patience(&manifest)).await.ok_or(Refusal::Missing)?
                }
            };
            let server = self.clone();
            let checked = offload(move || server.check_and_hold(roots, pieces)).await?;
            for (local_piece, file) in checked {
                files.push((File::Piece(local_piece.root), file));
                local_pieces.push(local_piece);
            }
            self.store.write(files.clone()).await
        }
        .await;
        let mut inventory = self.inventory.lock();
        if outcome.is_err() {
            // The commit may go ahead without us.
            inventory.unsaved.extend(files.iter().map(|&(file, _)| file));
        }
        inventory.note_written(manifest.id());
        outcome
    }

    /// Returns each piece as it is held, and its file. Siblings can have the pieces from here on, while ours are being
    /// synced.
    fn check_and_hold(&self, roots: Vec<Digest>, pieces: Vec<Piece>) -> Result<Vec<(Arc<LocalPiece>, Bytes)>, Refusal> {
        if roots.len() != pieces.len() || !roots.iter().zip(&pieces).all(|(root, piece)| piece.is(root, self.share)) {
            return Err(Refusal::Malformed);
        }
        let hold = |piece: Piece| {
            let (file, bytes) = (piece_file(&piece), Resident::new(&piece.data));
            (self.change(|inventory| inventory.hold(piece.label, bytes)), file)
        };
        Ok(pieces.into_iter().map(hold).collect())
    }

    /// What a sibling gives for `roots`, unchecked. Its reasons for giving nothing must not pass for our own.
    async fn copy(&self, sibling: PublicKey, roots: &[Digest], patience: Duration) -> Option<Vec<Piece>> {
        let (members, started) = (self.members(), Instant::now());
        let mut siblings = members.replicas(self.slice).into_iter().map(|cell| &members.cells[cell][self.share]);
        let sibling = siblings.find(|peer| peer.node.key == sibling)?;
        let give_up = async {
            while started.elapsed() < patience && !sibling.health().is_doubtful() {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            pieces = try_join_all(roots.iter().map(|&root| sibling.call(AwaitPiece(root)))) => pieces.ok(),
            () = give_up => None,
        }
    }

    fn patience(&self, manifest: &Manifest) -> Duration {
        let stripes = manifest.stripes.iter().filter_map(|(_, stripe)| stripe.as_ref());
        let lanes = self.scheme.lanes * self.scheme.servers * self.scheme.slices;
        let bytes: f64 = stripes.map(|stripe| f64::from(stripe.width) * lanes as f64).sum();
        STAGING_COPY_LIMIT.min(SIBLING_PATIENCE + Duration::from_secs_f64(bytes / SLOW_BYTES_PER_SECOND))
    }

    pub(crate) async fn await_piece(&self, root: Digest) -> Result<Piece, Refusal> {
        let arrival = self.until(|inventory| inventory.local_piece(&root).filter(|local_piece| local_piece.has_come()));
        timeout(STAGING_COPY_LIMIT, arrival)
            .await
            .ok()
            .and_then(|local_piece| local_piece.piece())
            .ok_or(Refusal::Missing)
    }
}
