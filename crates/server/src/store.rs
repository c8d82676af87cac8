//! A server's files. Each but the heads is named by a hash of its contents and never changes, so a file that is torn or
//! damaged is simply one that is missing, and is fetched again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt, io};

use bytes::Bytes;
use futures::StreamExt;
use lanternfold_catalog::{Head, Manifest, Piece, SnapshotId};
use lanternfold_disk::Disk;
use lanternfold_protocol::{Refusal, offload};
use lanternfold_trust::Digest;
use lanternfold_trust::encoding::{Malformed, decode, encode, encode_after};
use parking_lot::Mutex;

const FORMAT: u8 = 1;
const HEAD_FILE_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum File {
    /// Two, written in turn, so that a torn write leaves the other.
    Head(bool),
    Manifest(SnapshotId),
    /// A checkpoint's number, and the hash of one of its blobs.
    Blob(u64, Digest),
    /// By its root.
    Piece(Digest),
}

pub(crate) struct Store {
    disk: Arc<dyn Disk>,
    /// The head file to write next. Held while it is written.
    pub next_head: tokio::sync::Mutex<bool>,
    /// Whether the last try at writing that file did not succeed, so that even its name may not be durable.
    head_in_doubt: AtomicBool,
    blobs: Mutex<BTreeSet<File>>,
    /// Why the last write failed, if it did.
    trouble: Mutex<Option<String>>,
}

impl Store {
    /// Returns the store, and the head and the manifests that are intact in it.
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Option<Head>, Vec<Manifest>)> {
        let mut store = Self {
            disk,
            next_head: false.into(),
            head_in_doubt: false.into(),
            blobs: Mutex::default(),
            trouble: Mutex::default(),
        };
        let files = store.list().await?;
        let mut newest = None;
        for which in [false, true] {
            let head = store.read(File::Head(which)).await.and_then(|bytes| parse_head(&bytes));
            if head.map(|head| head.number()) > newest.map(|head: Head| head.number()) {
                (newest, store.next_head) = (head, (!which).into());
            }
        }
        let ids: Vec<_> =
            files.iter().filter_map(|file| if let File::Manifest(id) = *file { Some(id) } else { None }).collect();
        let reads = futures::stream::iter(ids).map(|id| store.read_manifest(id)).buffered(16);
        let manifests = reads.filter_map(std::future::ready).collect().await;
        store.blobs.lock().extend(files.into_iter().filter(|file| matches!(file, File::Blob(..))));
        Ok((store, newest, manifests))
    }

    pub async fn list(&self) -> io::Result<Vec<File>> {
        let mut files: Vec<File> = self.disk.list().await?.iter().filter_map(|name| File::parse(name)).collect();
        files.sort();
        Ok(files)
    }

    pub async fn read(&self, file: File) -> Option<Bytes> {
        self.disk.read(&file.to_string()).await.ok().map(Bytes::from)
    }

    pub async fn read_uncached(&self, file: File) -> Option<Bytes> {
        self.disk.read_uncached(&file.to_string()).await.ok().map(Bytes::from)
    }

    async fn read_manifest(&self, id: SnapshotId) -> Option<Manifest> {
        let manifest = Manifest::parse_as(id, self.read(File::Manifest(id)).await?).ok();
        if manifest.is_none() {
            self.discard(File::Manifest(id)).await;
        }
        manifest
    }

    /// `None` if the file cannot be read.
    pub async fn read_piece(&self, root: Digest, share: usize) -> Option<Result<Piece, Malformed>> {
        let file = self.read(File::Piece(root)).await?;
        Some(offload(move || parse_piece(&file, &root, share)).await.ok_or(Malformed))
    }

    /// As [`Self::read_piece`], and removes the file if it is damaged.
    pub async fn load_piece(&self, root: Digest, share: usize) -> Option<Piece> {
        let piece = self.read_piece(root, share).await?;
        if piece.is_err() {
            self.discard(File::Piece(root)).await;
        }
        piece.ok()
    }

    /// Removes a file that was read and found damaged. One that could not be read may be sound, and the same trouble
    /// (a wrong owner after a restore, say) may have struck every server.
    async fn discard(&self, file: File) {
        tracing::warn!(%file, "found a damaged file");
        self.remove(vec![file]).await;
    }

    pub async fn write(&self, files: Vec<(File, Bytes)>) -> Result<(), Refusal> {
        let blobs: Vec<_> = files.iter().map(|&(file, _)| file).filter(|file| matches!(file, File::Blob(..))).collect();
        // Before, in case our caller leaves, and after, in case they were removed meanwhile.
        self.blobs.lock().extend(&blobs);
        let outcome = self.disk.write(files.into_iter().map(|(file, bytes)| (file.to_string(), bytes)).collect()).await;
        self.blobs.lock().extend(blobs);
        if outcome.is_ok() {
            *self.trouble.lock() = None;
        }
        outcome.map_err(|error| self.note(error))
    }

    pub async fn write_head(&self, which: &mut bool, head: &Head) -> Result<(), Refusal> {
        let (name, bytes) = (File::Head(*which).to_string(), head_file(head));
        let in_doubt = self.head_in_doubt.swap(true, Relaxed);
        if in_doubt || self.disk.overwrite(&name, bytes.clone()).await.is_err() {
            self.disk.write(vec![(name, bytes)]).await.map_err(|error| self.note(error))?;
        }
        self.head_in_doubt.store(false, Relaxed);
        *which = !*which;
        Ok(())
    }

    pub async fn remove(&self, files: Vec<File>) {
        if !files.is_empty() {
            _ = self.disk.remove(files.iter().map(File::to_string).collect()).await.map_err(|error| self.note(error));
        }
    }

    pub async fn remove_checkpoints_before(&self, number: u64) {
        let old = self.blobs.lock().extract_if(..File::Blob(number, Digest::default()), |_| true).collect();
        self.remove(old).await;
    }

    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    fn note(&self, error: io::Error) -> Refusal {
        let trouble = format!("a server cannot write to its disk: {error}");
        if self.trouble.lock().replace(trouble.clone()).is_none() {
            tracing::error!(%error, "cannot write to the disk");
        }
        Refusal::Unavailable(trouble)
    }
}

pub fn piece_file(piece: &Piece) -> Bytes {
    encode_after(vec![FORMAT], piece).into()
}

/// The piece in a file, if it is intact and is the one that `share` should hold under `root`.
pub fn parse_piece(file: &[u8], root: &Digest, share: usize) -> Option<Piece> {
    decode::<Piece>(file.strip_prefix(&[FORMAT])?).ok().filter(|piece| piece.is(root, share))
}

/// The format, a checksum and the head, padded so that writing over the last never changes the file's size.
pub fn head_file(head: &Head) -> Bytes {
    let head = encode(head);
    let mut file = [&[FORMAT][..], &Digest::of(&head).0, &[head.len() as u8], &head].concat();
    file.resize(HEAD_FILE_BYTES, 0);
    file.into()
}

pub fn parse_head(file: &[u8]) -> Option<Head> {
    let (checksum, rest) = file.strip_prefix(&[FORMAT])?.split_first_chunk()?;
    let (&length, rest) = rest.split_first()?;
    decode(rest.get(..length.into()).filter(|head| Digest::of(head).0 == *checksum)?).ok()
}

impl File {
    pub fn parse(name: &str) -> Option<Self> {
        Some(match name.split('-').collect::<Vec<_>>()[..] {
            ["head", which @ ("0" | "1")] => Self::Head(which == "1"),
            ["manifest", number, digest] => {
                Self::Manifest(SnapshotId { number: number.parse().ok()?, manifest: digest.parse().ok()? })
            }
            ["checkpoint", number, digest] => Self::Blob(number.parse().ok()?, digest.parse().ok()?),
            ["piece", root] => Self::Piece(root.parse().ok()?),
            _ => return None,
        })
    }
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Head(which) => write!(f, "head-{}", u8::from(*which)),
            Self::Manifest(id) => write!(f, "manifest-{}-{}", id.number, id.manifest),
            Self::Blob(checkpoint, digest) => write!(f, "checkpoint-{checkpoint}-{digest}"),
            Self::Piece(root) => write!(f, "piece-{root}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every file is damaged or else cannot be read. It notes what is removed.
    struct Poorly {
        is_readable: bool,
        removed: Mutex<Vec<String>>,
    }

    #[async_trait::async_trait]
    impl Disk for Poorly {
        async fn list(&self) -> io::Result<Vec<String>> {
            Ok(Vec::new())
        }

        async fn read(&self, _: &str) -> io::Result<Vec<u8>> {
            self.is_readable.then(Vec::new).ok_or(io::ErrorKind::PermissionDenied.into())
        }

        async fn write(&self, _: Vec<(String, Bytes)>) -> io::Result<()> {
            Ok(())
        }

        async fn overwrite(&self, _: &str, _: Bytes) -> io::Result<()> {
            Ok(())
        }

        async fn remove(&self, names: Vec<String>) -> io::Result<()> {
            self.removed.lock().extend(names);
            Ok(())
        }
    }

    #[tokio::test]
    async fn a_damaged_piece_is_removed_but_not_one_that_merely_cannot_be_read() {
        for is_readable in [true, false] {
            let disk = Arc::new(Poorly { is_readable, removed: Mutex::default() });
            let (store, ..) = Store::open(disk.clone()).await.unwrap();
            assert!(store.load_piece(Digest::default(), 0).await.is_none());
            assert_eq!(disk.removed.lock().len(), usize::from(is_readable));
        }
    }
}
