//! A piece cut into *bands* of a few columns, so that a backup can fetch only those that have changed.
//!
//! A band's bytes are in a seat's own order, and follow from the same range of bytes in every seat.

use std::ops::Range;

use bytes::Bytes;
use lanternfold_scheme::Scheme;

use crate::trust::Digest;

/// The least in a band. Shorter ones would fit a change more closely, but their hashes would outweigh that.
const LEAST_BYTES: usize = 384;

/// How one scheme's pieces are cut.
#[derive(Clone, Copy)]
pub struct Bands {
    bytes: usize,
}

impl Bands {
    /// A band's hash only guides the fetching, and nothing is trusted for it.
    pub const HASH_BYTES: usize = 4;

    /// For this scheme.
    pub fn of(scheme: &Scheme) -> Self {
        Self { bytes: LEAST_BYTES.next_multiple_of(scheme.lanes * Scheme::DEALT_BYTES) }
    }

    /// How many cover so many bytes.
    pub fn count(self, bytes: usize) -> usize {
        bytes.div_ceil(self.bytes)
    }

    /// Where one lies in a piece or a seat of this length.
    pub fn range(self, band: usize, length: usize) -> Range<usize> {
        band * self.bytes..length.min((band + 1) * self.bytes)
    }

    /// Of one band.
    pub fn hash(band: &[u8]) -> [u8; Self::HASH_BYTES] {
        *Digest::of_piece(band).0.first_chunk().expect("it is shorter than a digest")
    }

    /// A bit for each band, from the lowest of the first byte on, which is set for these.
    pub fn choose(bands: impl Iterator<Item = usize>) -> Bytes {
        let mut bits = Vec::new();
        for band in bands {
            bits.resize(bits.len().max(band / 8 + 1), 0);
            bits[band / 8] |= 1 << (band % 8);
        }
        bits.into()
    }

    /// The [chosen](Self::choose) bands of a piece end to end, or without a choice the hashes of them all.
    pub fn reply(self, scheme: &Scheme, piece: &[u8], chosen: Option<Bytes>) -> Bytes {
        if piece.is_empty() || !piece.len().is_multiple_of(scheme.lanes * Scheme::DEALT_BYTES) {
            return Bytes::new();
        }
        let piece = scheme.collect(piece);
        let Some(bits) = chosen else { return piece.chunks(self.bytes).flat_map(Self::hash).collect() };
        let is_chosen = |&(band, _): &(usize, _)| bits.get(band / 8).is_some_and(|byte| byte >> (band % 8) & 1 == 1);
        Vec::from_iter(piece.chunks(self.bytes).enumerate().filter(is_chosen).map(|(_, band)| band)).concat().into()
    }
}
