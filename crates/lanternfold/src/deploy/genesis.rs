//! A library's first snapshot, and putting it on new servers' disks.
//!
//! Servers with empty disks wait for peers that have something, or a wiped library could pass for a new one. So a
//! library begins by an operator's explicit act: installing the genesis.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::join_all;
use indicatif::ProgressBar;
use lanternfold_disk::{Disk, Folder};
use lanternfold_protocol::Members;
use lanternfold_protocol::catalog::{Attempt, Catalog, Commit, Entry, Head, Manifest, Packed, Piece, Seated, Stripe};
use lanternfold_protocol::messages::GetStatus;
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::{Digest, PublicKey, Role, SigningKey};
use lanternfold_scheme::Scheme;
use lanternfold_server::store::{File, head_file, piece_file};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::deploy::generated::Generated;
use crate::deploy::settings::NodeSettings;

/// Snapshot 1 of a library, which every server starts from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Genesis {
    /// Its head.
    pub head: Head,
    /// The documents that the library begins with: for a real one, none.
    pub generated: Generated,
    manifest: Bytes,
    blobs: Vec<(Digest, Bytes)>,
}

/// Takes the pieces of one slice of one stripe, by share.
pub type Sink<'a> = dyn Fn(usize, &[Piece]) -> Result<()> + Sync + 'a;

impl Genesis {
    /// Codes the generated documents, hands their pieces to `sink`, and signs the result as the tenant.
    pub fn create(
        tenant: &SigningKey,
        scheme: &Scheme,
        generated: Generated,
        sink: &Sink,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let slices: Vec<usize> = (0..scheme.slices).collect();
        let stripe = |(number, seated): (usize, &Vec<usize>)| {
            let stripe = encode(scheme, &generated, number, seated, &slices, sink)?;
            let entry = |(seat, &index)| {
                let length = generated.length(scheme, index) as u32;
                (
                    generated.name(index),
                    (Entry { slot: scheme.slot(number, seat), length, is_text: false }, generated.details(index)),
                )
            };
            progress.inc(seated.len() as u64);
            Ok((stripe, seated.iter().enumerate().map(entry).collect::<Vec<_>>()))
        };
        let (stripes, entries): (Vec<_>, Vec<_>) =
            seating(scheme, &generated).par_iter().enumerate().map(stripe).collect::<Result<_>>()?;
        let stripe_count = stripes.len() as u32;
        let (checkpoint, blobs) =
            Catalog::founding(entries.into_iter().flatten().collect(), stripes).to_checkpoint().to_blobs();
        let manifest = Manifest::new(Commit { number: 1, roster: 1, checkpoint, stripe_count, ..Commit::default() });
        Ok(Self {
            head: Head::sign(&tenant.public(), &manifest, tenant),
            generated,
            manifest: manifest.bytes().clone(),
            blobs: blobs.into_iter().map(|blob| (blob.digest, blob.compressed)).collect(),
        })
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
    scheme: Scheme,
    /// With each one's slice and share.
    servers: Vec<(usize, usize, Folder)>,
    librarians: Vec<NodeSettings>,
}

impl Founders {
    /// Leaves out the servers that already hold something, so that a founding that was cut short can be repeated.
    pub async fn open(nodes: &[NodeSettings]) -> Result<Self> {
        let (_, roster) = nodes.first().context("no nodes were named")?.load_roster()?;
        let mut founders = Self { scheme: roster.scheme, servers: Vec::new(), librarians: Vec::new() };
        for node in nodes {
            let key = node.load_keys()?.signing.public();
            if let Some((cell, share)) = roster.cell_and_share(&key) {
                let folder = Folder::open(&node.data).with_context(|| format!("cannot use {}", node.data.display()))?;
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

    /// A [`Sink`] into the servers' folders.
    pub fn keep(&self, slice: usize, pieces: &[Piece]) -> Result<()> {
        let name = File::Piece(pieces[0].label.root()).to_string();
        for (_, share, folder) in self.servers.iter().filter(|&&(own, ..)| own == slice) {
            folder.write_unsynced(&name, &piece_file(&pieces[*share])).context("cannot write a piece")?;
        }
        Ok(())
    }

    /// Makes these servers' pieces of a generated library in place, so that they need not cross the network.
    pub fn generate(&self, generated: &Generated, progress: &ProgressBar) -> Result<()> {
        let slices: Vec<usize> =
            self.servers.iter().map(|&(slice, ..)| slice).collect::<BTreeSet<_>>().into_iter().collect();
        seating(&self.scheme, generated).par_iter().enumerate().filter(|_| !slices.is_empty()).try_for_each(
            |(number, seated)| {
                progress.inc(seated.len() as u64);
                encode(&self.scheme, generated, number, seated, &slices, &|slice, pieces| self.keep(slice, pieces))
                    .map(drop)
            },
        )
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

/// The documents of each stripe, which all have one width.
fn seating(scheme: &Scheme, generated: &Generated) -> Vec<Vec<usize>> {
    let mut by_width: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    for index in 0..generated.documents {
        by_width
            .entry(scheme.stripe_width(Scheme::HEADER_BYTES + generated.length(scheme, index)))
            .or_default()
            .push(index);
    }
    by_width.values().flat_map(|indices| indices.chunks(scheme.seats)).map(<[usize]>::to_vec).collect()
}

fn encode(
    scheme: &Scheme,
    generated: &Generated,
    number: usize,
    seated: &[usize],
    slices: &[usize],
    sink: &Sink,
) -> Result<Stripe> {
    let document = |&index| {
        let slot = Packed::verbatim(generated.document(scheme, index).into()).slots().next().expect("it has one part");
        Seated::new(scheme, generated.name(index).key(), slot)
    };
    let documents: Vec<_> = (0..scheme.seats).map(|seat| seated.get(seat).map(document)).collect();
    let width = scheme.stripe_width(Scheme::HEADER_BYTES + generated.length(scheme, seated[0])) as u32;
    let (digest, seats) = Seated::lay_out(scheme, width, &documents);
    let root = |&slice: &usize| {
        let pieces = Piece::encode(scheme, Attempt::default(), number as u32, slice, width, &seats);
        sink(slice, &pieces).map(|()| pieces[0].label.root())
    };
    Ok(Stripe { width, digest, roots: slices.iter().map(root).collect::<Result<_>>()? })
}
