//! A library's first snapshot, and putting it on new servers' disks.
//!
//! Servers with empty disks wait for peers that have something, or a wiped library could pass for a new one. So a
//! library begins by an operator's explicit act: installing the genesis.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::join_all;
use lanternfold_disk::{Disk, Folder};
use lanternfold_protocol::Members;
use lanternfold_protocol::catalog::{Catalog, Commit, Details, Entry, Head, Manifest, Name, Piece, Stripe};
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::{Digest, PublicKey, Role, SigningKey};
use lanternfold_server::store::{File, head_file, piece_file};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::settings::NodeSettings;

/// Snapshot 1 of a library, which every server starts from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Genesis {
    /// Its head.
    pub head: Head,
    manifest: Bytes,
    blobs: Vec<(Digest, Bytes)>,
}

impl Genesis {
    /// The first snapshot of `library`, signed with its root key. A real library begins with no documents.
    pub fn new(
        library: &PublicKey,
        root: &SigningKey,
        documents: Vec<(Name, (Entry, Details))>,
        stripes: Vec<Stripe>,
    ) -> Self {
        let stripe_count = stripes.len() as u32;
        let (checkpoint, blobs) =
            Catalog::founding(documents.into_iter().collect(), stripes).to_checkpoint().to_blobs();
        let manifest = Manifest::new(Commit { number: 1, roster: 1, checkpoint, stripe_count, ..Commit::default() });
        Self {
            head: Head::sign(library, &manifest, root),
            manifest: manifest.bytes().clone(),
            blobs: blobs.into_iter().map(|blob| (blob.digest, blob.compressed)).collect(),
        }
    }

    /// What every server's disk begins with beside its pieces. The head comes last, as it marks a disk as not empty.
    pub fn files(&self) -> Vec<(String, Bytes)> {
        let blobs = self.blobs.iter().map(|(digest, bytes)| (File::Blob(0, *digest), bytes.clone()));
        let rest = [(File::Manifest(self.head.id), self.manifest.clone()), (File::Head(false), head_file(&self.head))];
        blobs.chain(rest).map(|(file, bytes)| (file.to_string(), bytes)).collect()
    }
}

/// The nodes of one machine that are to begin a library.
pub struct Founders {
    /// With each one's slice and share.
    servers: Vec<(usize, usize, Arc<Folder>)>,
    librarians: Vec<NodeSettings>,
}

impl Founders {
    /// Leaves out the servers that already hold something, so that a founding that was cut short can be repeated.
    pub async fn open(nodes: &[NodeSettings]) -> Result<Self> {
        let (_, roster) = nodes.first().context("no nodes were named")?.load_roster()?;
        let mut founders = Self { servers: Vec::new(), librarians: Vec::new() };
        for node in nodes {
            let key = node.load_keys()?.signing.public();
            if let Some((cell, share)) = roster.cell_and_share(&key) {
                let folder = crate::open_shard(node, &roster, key).await?;
                let is_used = folder.list().await?.iter().any(|name| matches!(File::parse(name), Some(File::Head(_))));
                if !is_used {
                    founders.servers.push((cell.slice, share, folder));
                }
            } else if roster.nodes().any(|(role, other)| role == Role::Librarian && other.key == key) {
                founders.librarians.push(node.clone());
            }
        }
        Ok(founders)
    }

    /// Writes one slice of one stripe, given by share, into the folders of the servers that hold it.
    pub fn keep(&self, slice: usize, pieces: &[Piece]) -> Result<()> {
        let name = File::Piece(pieces[0].label.root()).to_string();
        for (_, share, folder) in self.servers.iter().filter(|&&(own, ..)| own == slice) {
            folder.write_unsynced(&name, &piece_file(&pieces[*share])).context("cannot write a piece")?;
        }
        Ok(())
    }

    /// The slices that these servers hold.
    pub fn slices(&self) -> Vec<usize> {
        self.servers.iter().map(|&(slice, ..)| slice).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Writes the files of `genesis` into these servers' folders.
    pub async fn install(self, genesis: &Genesis) -> Result<()> {
        for (_, _, folder) in &self.servers {
            folder.sync_everything()?;
            folder.write(genesis.files()).await?;
        }
        for librarian in &self.librarians {
            // Another librarian may have been first.
            librarian.register()?.swap(None, genesis.head.id).await?;
        }
        Ok(())
    }
}

/// Whether a server of the cell of the node `me`, or of the first cell, holds more than the genesis.
/// To found a node then would have it vouch for a snapshot that is long gone.
pub async fn has_moved_on(members: &Members, me: &PublicKey) -> bool {
    let cell =
        members.cells.iter().find(|cell| cell.iter().any(|peer| peer.node.key == *me)).unwrap_or(&members.cells[0]);
    let statuses = join_all(cell.iter().map(|peer| timeout(2 * LINK_PATIENCE, peer.call(GetStatus)))).await;
    let mut heads = statuses.into_iter().filter_map(|status| status.ok()?.ok()?.head);
    heads.any(|head| head.id.number > 1 && members.verify(&head).is_ok())
}
