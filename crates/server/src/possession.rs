//! Telling a librarian which pieces are on this disk now. A receipt rests on that word.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use lanternfold_protocol::messages::Lacking;
use lanternfold_protocol::trust::Digest;

use crate::Server;
use crate::repair::AT_ONCE;
use crate::store::File;

/// Enough for what a commit reuses. For a whole folder's documents, the scrub's last look must do.
const MOST_READ: usize = 64;

impl Server {
    /// Those of these roots under which no piece is on disk. One that lies on disk alone is read, since nothing else
    /// would show that its file has gone.
    pub(crate) async fn unsaved_among(&self, mut roots: Vec<Digest>) -> Lacking {
        let to_read = {
            let volumes = &self.inventory.lock().volumes;
            Vec::from_iter(roots.iter().copied().filter(|root| volumes.is_held(root)).take(MOST_READ))
        };
        let read = |root| async move { self.read_volume(root).await.is_none().then_some(root) };
        let unread: BTreeSet<_> = stream::iter(to_read).map(read).buffered(AT_ONCE).collect().await;
        let inventory = self.inventory.lock();
        let is_saved = |root| inventory.is_on_disk(File::Piece(root)) || inventory.is_on_disk(File::Volume(root));
        roots.retain(|&root| !is_saved(root) || unread.contains(&Some(root)));
        Lacking(roots)
    }
}
