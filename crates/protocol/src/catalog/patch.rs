//! A new piece as a librarian sends it. Coding works column by column, so a write changes only the columns that its document
//! and the seats' paths lie in, and a server can take the rest from the piece that it has.

use std::ops::Range;

use bytes::Bytes;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::catalog::{Label, Piece};
use crate::trust::Digest;
use crate::trust::encoding::{Malformed, at_most};

/// A piece, or the part of it that is new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Patch {
    /// Of the whole new piece.
    label: Label,
    /// `None` if `data` is all of it.
    difference: Option<Difference>,
    /// For each lane in turn, the bytes in those columns.
    data: Bytes,
}

/// Where one version of a stripe differs from an earlier one. It is the same for every share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference {
    /// The root of the earlier version, whose lanes are first cut to the new width or filled up with zeros.
    pub base: Digest,
    /// The new width.
    pub width: u32,
    /// The columns that are then replaced.
    #[serde(deserialize_with = "at_most::<{ 1 << 14 }, _, _>")]
    pub columns: Vec<Range<u32>>,
}

impl Patch {
    /// How many of the piece's bytes it carries.
    pub fn length(&self) -> usize {
        self.data.len()
    }

    /// What a server needs of `piece`, if it has the base.
    pub fn new(scheme: &Scheme, piece: &Piece, difference: &Difference) -> Self {
        let lanes = piece.data.chunks(piece.data.len() / scheme.lanes);
        let parts: Vec<_> = lanes.flat_map(|lane| difference.ranges().map(|columns| &lane[columns])).collect();
        Self { label: piece.label.clone(), difference: Some(difference.clone()), data: parts.concat().into() }
    }

    /// The root of the piece that it changes, unless it is whole.
    pub fn base(&self) -> Option<Digest> {
        self.difference.as_ref().map(|difference| difference.base)
    }

    /// How many bytes of the piece it carries.
    pub fn bytes(&self) -> usize {
        self.data.len()
    }

    /// The new piece, unchecked, from the bytes of its [base](Self::base).
    pub fn apply(self, scheme: &Scheme, base: &[u8]) -> Result<Piece, Malformed> {
        let Self { label, difference, data } = self;
        let Some(difference) = difference else { return Ok(Piece { label, data }) };
        let (width, old_width) = (difference.width as usize, base.len() / scheme.lanes);
        if !(1..=scheme.answer_bytes()).contains(&width) {
            return Err(Malformed);
        }
        let (mut piece, mut rest, kept) = (vec![0; scheme.lanes * width], &data[..], width.min(old_width));
        for (nth, lane) in piece.chunks_mut(width).enumerate() {
            lane[..kept].copy_from_slice(&base[nth * old_width..][..kept]);
            for columns in difference.ranges() {
                let part = lane.get_mut(columns).ok_or(Malformed)?;
                part.copy_from_slice(rest.split_off(..part.len()).ok_or(Malformed)?);
            }
        }
        if rest.is_empty() { Ok(Piece { label, data: piece.into() }) } else { Err(Malformed) }
    }
}

impl From<Piece> for Patch {
    fn from(Piece { label, data }: Piece) -> Self {
        Self { label, difference: None, data }
    }
}

impl Difference {
    /// How many columns are replaced.
    pub fn changed(&self) -> usize {
        self.ranges().map(|columns| columns.len()).sum()
    }

    fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.columns.iter().map(|columns| columns.start as usize..columns.end as usize)
    }
}
