//! The servers' files, and decoding a stripe or a volume from its pieces.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lanternfold_field::{inv, mul, multiply_add};
use serde::Deserialize;

use crate::roster::{Head, Scheme};
use crate::{Digest, decode, sha256};

/// No server reads a longer file.
const MOST_FILE_BYTES: u64 = 16 << 20;
const MOST_BLOB_BYTES: usize = 1 << 20;

pub struct Disks {
    pub scheme: Scheme,
    pub folders: Vec<PathBuf>,
}

/// Begins a piece's file, after the format. The root is its hash.
#[derive(Deserialize)]
struct Label {
    _attempt: (u64, u64),
    _stripe_and_slice: (u32, u32),
    /// The hash of each share's piece.
    pieces: Vec<Digest>,
}

impl Disks {
    /// Every copy of a file that can be read.
    fn copies(&self, name: String) -> impl Iterator<Item = Vec<u8>> {
        self.folders.iter().map(move |folder| folder.join(&name)).filter(|path| path.is_file()).filter_map(|path| {
            let mut bytes = Vec::new();
            File::open(path).ok()?.take(MOST_FILE_BYTES).read_to_end(&mut bytes).ok().map(|_| bytes)
        })
    }

    /// Unchecked. A head follows the format, a checksum and its own length.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        let files = self.copies("head-0".into()).chain(self.copies("head-1".into()));
        files.filter_map(|file| decode(file.get(34..)?).ok())
    }

    pub fn manifest(&self, number: u64, digest: &Digest) -> Result<Vec<u8>> {
        let mut copies = self.copies(format!("manifest-{number}-{}", hex::encode(digest)));
        copies.find(|bytes| sha256(&[bytes]) == *digest).with_context(|| format!("no folder has manifest {number}"))
    }

    pub fn blob(&self, checkpoint: u64, digest: &Digest) -> Result<Vec<u8>> {
        let copies = self.copies(format!("checkpoint-{checkpoint}-{}", hex::encode(digest)));
        let mut expanded = copies.filter_map(|file| zstd::bulk::decompress(&file, MOST_BLOB_BYTES).ok());
        let sound = expanded.find(|bytes| sha256(&[bytes]) == *digest);
        sound.with_context(|| format!("no folder has all of checkpoint {checkpoint}"))
    }

    /// The bytes of each seat. The `kind` of file is `piece` for a stripe, or `volume`. There is a root for each slice.
    pub fn seats(&self, kind: &str, roots: &[Digest]) -> Result<Vec<Vec<u8>>> {
        let Scheme { seats, lanes, slices, .. } = self.scheme;
        let mut contents = vec![Vec::new(); seats];
        for root in roots.get(..slices).context("it lacks a slice")? {
            let pieces = self.pieces(kind, root)?;
            let width = pieces.values().next().map_or(0, Vec::len) / lanes;
            ensure!(width > 0 && pieces.values().all(|piece| piece.len() == lanes * width), "its pieces are misshapen");
            let matrix = self.interpolation(pieces.keys().copied());
            for lane in 0..lanes {
                let coded: Vec<_> = pieces.values().map(|piece| &piece[lane * width..][..width]).collect();
                contents.iter_mut().for_each(|seat| seat.resize(seat.len() + width, 0));
                let mut ends: Vec<_> = contents.iter_mut().filter_map(|seat| seat.rchunks_mut(width).next()).collect();
                // A seat's lane lies at the point `(seat + lane) % seats`.
                ends.rotate_right(lane);
                multiply_add(&matrix, &coded, &mut ends);
            }
        }
        Ok(contents)
    }

    /// Sound pieces of as many shares as there are seats. A piece's hash tells its share.
    fn pieces(&self, kind: &str, root: &Digest) -> Result<BTreeMap<usize, Vec<u8>>> {
        let (mut pieces, needed) = (BTreeMap::new(), self.scheme.seats);
        for file in self.copies(format!("{kind}-{}", hex::encode(root))) {
            let body = file.get(1..).unwrap_or_default();
            let Ok((label, rest)) = postcard::take_from_bytes::<Label>(body) else { continue };
            let Ok(data) = decode::<&[u8]>(rest) else { continue };
            let (hash, is_of_root) = (blake3::hash(data), sha256(&[&body[..body.len() - rest.len()]]) == *root);
            let shares = label.pieces.iter().enumerate().take(self.scheme.servers);
            pieces
                .extend(shares.filter(|(_, own)| is_of_root && hash == **own).map(|(share, _)| (share, data.to_vec())));
            if pieces.len() >= needed {
                return Ok(pieces.into_iter().take(needed).collect());
            }
        }
        anyhow::bail!("the folders have sound pieces of {} shares, and it takes {needed}", pieces.len())
    }

    /// The matrix that takes a polynomial's values at these shares' points to those at the points 0 to `seats - 1`.
    fn interpolation(&self, shares: impl Iterator<Item = usize>) -> Vec<u8> {
        let points: Vec<_> = shares.map(|share| (self.scheme.seats + share) as u8).collect();
        let vanishing = |x: u8| points.iter().filter(|&&point| point != x).fold(1, |all, &point| mul(all, x ^ point));
        let weights: Vec<_> = points.iter().map(|&point| (point, inv(vanishing(point)))).collect();
        let row = |x: u8| {
            let whole = vanishing(x);
            weights.iter().map(move |&(point, weight)| mul(mul(whole, inv(x ^ point)), weight))
        };
        (0..self.scheme.seats as u8).flat_map(row).collect()
    }
}
