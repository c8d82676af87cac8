//! A library's first snapshot, and putting it on new servers' disks.
//!
//! Servers with empty disks wait for peers that have something, or a wiped library could pass for a new one. So a
//! library begins by an operator's explicit act: installing the genesis.

use std::fs::{self, DirEntry};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use lanternfold_disk::{Disk, Folder};
use lanternfold_protocol::Members;
use lanternfold_protocol::catalog::{
    ArchiveChanges, Blob, Catalog, Commit, CommitAttempt, Contents, Head, Lodger, Manifest, Part, Piece, Seated, Seats,
    Section, Sizing, Stripe, Summary, WideRow,
};
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, PublicKey, Role, SigningKey};
use lanternfold_scheme::Scheme;
use lanternfold_server::store::{File, head_file, parse_piece, piece_file};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::settings::NodeSettings;
use crate::{bad_input, require};

const PIECES_AT_ONCE: usize = 256;

/// Snapshot 1 of a library, which every server starts from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Genesis {
    /// Its head.
    pub head: Head,
    manifest: Bytes,
    blobs: Vec<(Digest, Bytes)>,
    /// Whether it holds anything, so that each server needs pieces too.
    has_pieces: bool,
}

impl Genesis {
    /// The first snapshot of `library`, signed with its root key. A real library begins with no documents.
    pub fn new(library: &PublicKey, root: &SigningKey, scheme: Scheme) -> Self {
        Self::of(library, root, 1, Sizing::usual(scheme), Catalog::empty(Default::default()))
    }

    /// The first snapshot of a library that begins with this catalog, and under this version of the roster.
    pub fn of(library: &PublicKey, root: &SigningKey, roster: u64, sizing: Sizing, catalog: Catalog) -> Self {
        Self::of_whole(library, root, roster, catalog.with_directory(sizing))
    }

    /// The same for a catalog that [has its directory](Catalog::with_directory).
    pub fn of_whole(library: &PublicKey, root: &SigningKey, roster: u64, catalog: Catalog) -> Self {
        let (checkpoint, blobs) = catalog.to_checkpoint().to_blobs();
        let (stripe_count, age_ms) = (catalog.stripes().len() as u32, catalog.archive().age_ms);
        let archive = ArchiveChanges { age_ms, ..ArchiveChanges::default() };
        let documents = catalog.names() as u64;
        let commit = Commit { number: 1, roster, documents, checkpoint, stripe_count, archive, ..Commit::default() };
        let manifest = Manifest::new(catalog.complete(&Commit::default(), commit, &[]));
        Self {
            head: Head::sign(library, &manifest, root),
            manifest: manifest.bytes().clone(),
            blobs: blobs.into_iter().map(|blob| (blob.digest, blob.compressed)).collect(),
            has_pieces: stripe_count > 0 || catalog.archive().volumes().next().is_some(),
        }
    }

    /// For the file that is handed round and kept, where no purge would reach the titles. A catalog that holds anything
    /// travels with each server's pieces instead.
    pub fn without_names(self) -> Self {
        if self.has_pieces { Self { blobs: Vec::new(), ..self } } else { self }
    }

    /// Whether each server needs a [folder of pieces](Founders::shard_for) too.
    pub fn has_pieces(&self) -> bool {
        self.has_pieces
    }

    /// Fails with the first file of this share that `folder` lacks, or has damaged.
    fn check_shard(&self, folder: &Path, share: usize) -> Result<(), File> {
        let read = |file: File| fs::read(folder.join(file.to_string())).map_err(|_| file);
        let blob = |digest| {
            let file = File::Blob(0, digest);
            Blob { digest, compressed: read(file)?.into() }.open().map_err(|_| file)
        };
        let unsound = File::Manifest(self.head.id);
        let manifest = Manifest::parse(self.manifest.clone()).map_err(|_| unsound)?;
        let (contents, mut summary) =
            (Contents::parse(&blob(manifest.checkpoint.contents)?).map_err(|_| unsound)?, Vec::new());
        for section in Section::ALL {
            for &digest in contents.blobs(section) {
                let plain = blob(digest)?;
                if section == Section::Summary {
                    summary.extend(plain);
                }
            }
        }
        let summary = Summary::parse(&[summary.into()]).map_err(|_| unsound)?;
        let wide = summary.wide().iter().flat_map(|(_, row)| row.roots.iter().copied());
        let mut volumes = summary.archive().volumes().map(|volume| volume.coded.root).chain(wide);
        let check = |file: File, root| parse_piece(&read(file)?, &root, share).map(drop).ok_or(file);
        summary.stripes().iter().flatten().try_for_each(|stripe| check(File::Piece(stripe.root), stripe.root))?;
        volumes.try_for_each(|root| check(File::Volume(root), root))
    }

    /// What every server's disk begins with beside its pieces. The head comes last, as it marks a disk as not empty.
    pub fn files(&self) -> Vec<(String, Bytes)> {
        let blobs = self.blobs.iter().map(|(digest, bytes)| (File::Blob(0, *digest), bytes.clone()));
        let rest = [(File::Manifest(self.head.id), self.manifest.clone()), (File::Head(false), head_file(&self.head))];
        blobs.chain(rest).map(|(file, bytes)| (file.to_string(), bytes)).collect()
    }
}

/// Takes the pieces of one stripe, by share.
pub type Sink<'a> = dyn Fn(&[Piece]) -> Result<()> + Sync + 'a;

/// Codes one of a new library's stripes, and hands `sink` its pieces.
pub fn code_stripe(scheme: &Scheme, number: usize, width: u32, seats: &[Vec<Seated>], sink: &Sink) -> Result<Stripe> {
    let seats = Seats::lay_out(scheme, width, seats, &Seats::default());
    let (stripe, pieces) = seats.encode(scheme, CommitAttempt::default(), number as u32);
    sink(&pieces).map(|()| stripe)
}

/// Likewise a wide row of these documents. No other row may have the first of them.
pub fn code_row(scheme: &Scheme, documents: &[(Lodger, Bytes)], sink: &Sink) -> Result<WideRow> {
    let attempt = CommitAttempt::standing_for(&encode(&documents[0].0));
    let code = |(nth, ranges): (u32, Vec<Bytes>)| {
        let pieces = WideRow::encode(scheme, attempt, nth, &ranges);
        sink(&pieces).map(|()| pieces[0].label.root())
    };
    let roots = (0..).zip(WideRow::lay_out(scheme, documents)).map(code).collect::<Result<_>>()?;
    Ok(WideRow { lodgers: documents.iter().map(|(lodger, _)| *lodger).collect(), roots, kept_by: None })
}

/// The nodes of one machine that are to begin a library.
pub struct Founders {
    /// With each one's share.
    servers: Vec<(usize, Arc<Folder>)>,
    librarians: Vec<NodeSettings>,
}

impl Founders {
    /// Leaves out the servers that already hold something, so that a founding that was cut short can be repeated.
    pub async fn open(nodes: &[NodeSettings]) -> Result<Self> {
        let (_, roster) = nodes.first().context("no nodes were named")?.load_roster()?;
        let mut founders = Self { servers: Vec::new(), librarians: Vec::new() };
        for node in nodes {
            let key = node.load_keys()?.signing.public();
            if let Some(share) = roster.share_of(&key) {
                let folder = crate::open_shard(node, &roster, key).await?;
                let is_used = folder.list().await?.iter().any(|name| matches!(File::parse(name), Some(File::Head(_))));
                if !is_used {
                    founders.servers.push((share, folder));
                }
            } else if roster.nodes().any(|(role, other)| role == Role::Librarian && other.key == key) {
                founders.librarians.push(node.clone());
            }
        }
        Ok(founders)
    }

    /// Stands in for servers on other machines. Each one's pieces go into a folder beside the file of the genesis.
    pub fn elsewhere(genesis_file: &Path, scheme: &Scheme) -> Result<Self> {
        let open = |share| Ok((share, Arc::new(Folder::open(&shard(genesis_file, share))?)));
        Ok(Self { servers: (0..scheme.servers).map(open).collect::<Result<_>>()?, librarians: Vec::new() })
    }

    /// The folder beside the file of the genesis with the pieces for this share, if the genesis holds anything.
    /// It must be whole, since no server may have anything yet from which to rebuild the rest.
    pub fn shard_for(genesis: &Genesis, file: &Path, share: usize) -> Result<Option<PathBuf>> {
        let folder = shard(file, share);
        let why = "is missing. This library begins with documents, so ask the tenant for that folder too";
        require!(folder.is_dir() || !genesis.has_pieces, "{} {why}", folder.display());
        if genesis.has_pieces
            && let Err(file) = genesis.check_shard(&folder, share)
        {
            let file = folder.join(file.to_string());
            bail!(bad_input!("{} is missing or damaged; copy that folder again", file.display()));
        }
        Ok(genesis.has_pieces.then_some(folder))
    }

    /// Gives these servers the pieces and the catalog in [such a folder](Self::shard_for).
    pub async fn copy_pieces(&self, shard: &Path) -> Result<()> {
        let read = |file: &DirEntry| Ok((file.file_name().to_string_lossy().into(), fs::read(file.path())?.into()));
        let mut files = fs::read_dir(shard)?.collect::<Result<Vec<_>, _>>()?;
        files.retain(|file| {
            matches!(
                file.file_name().to_str().and_then(File::parse),
                Some(File::Piece(_) | File::Volume(_) | File::Blob(..))
            )
        });
        for (_, folder) in &self.servers {
            for batch in files.chunks(PIECES_AT_ONCE) {
                folder.write(batch.iter().map(read).collect::<Result<_>>()?).await?;
            }
        }
        Ok(())
    }

    /// Writes the pieces of one stripe, given by share, into the folders of the servers that hold it.
    pub fn keep(&self, pieces: &[Piece]) -> Result<()> {
        let file = if pieces[0].label.is_scanned() { File::Piece } else { File::Volume };
        let name = file(pieces[0].label.root()).to_string();
        for (share, folder) in &self.servers {
            folder.write_unsynced(&name, &piece_file(&pieces[*share])).context("cannot write a piece")?;
        }
        Ok(())
    }

    /// Writes the catalog of `genesis` into every server's folder.
    pub fn keep_catalog(&self, genesis: &Genesis) -> Result<()> {
        for (.., folder) in &self.servers {
            for (digest, blob) in &genesis.blobs {
                folder.write_unsynced(&File::Blob(0, *digest).to_string(), blob).context("cannot write the catalog")?;
            }
        }
        Ok(())
    }

    /// Whether any of them is a server.
    pub fn has_servers(&self) -> bool {
        !self.servers.is_empty()
    }

    /// Writes the files of `genesis` into these servers' folders.
    pub async fn install(self, genesis: &Genesis) -> Result<()> {
        for (_, folder) in &self.servers {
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

/// The folder beside the file of the genesis for this share's pieces.
pub fn shard(genesis_file: &Path, share: usize) -> PathBuf {
    genesis_file.with_file_name("shards").join(format!("share-{share}"))
}

/// Whether any server holds more than the genesis.
/// To found a node then would have it vouch for a snapshot that is long gone.
pub async fn has_moved_on(members: &Members) -> bool {
    holdings(members).await.iter().any(|&(snapshot, _)| snapshot > 1)
}

/// Whether a server with an empty disk can copy its shard from the others, and so needs no folder of pieces.
pub async fn can_be_copied(members: &Members) -> bool {
    let held = holdings(members).await;
    held.iter().any(|&(snapshot, _)| snapshot > 1)
        || held.iter().filter(|&&(_, is_whole)| is_whole).count() >= members.roster.scheme.seats
}

/// For each server that has a snapshot, its number, and whether the server has all of it.
async fn holdings(members: &Members) -> Vec<(u64, bool)> {
    let statuses = join_all(members.servers.iter().map(|peer| timeout(2 * LINK_PATIENCE, peer.call(GetStatus)))).await;
    let held = statuses.into_iter().flatten().flatten().filter_map(|status| {
        let head = status.head.filter(|head| members.verify(head).is_ok())?;
        Some((head.id.number, status.state != State::Starting && status.missing_pieces == 0))
    });
    held.collect()
}
