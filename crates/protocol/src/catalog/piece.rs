//! Coded pieces, each of which proves by itself that it belongs to a version of a stripe.

use std::sync::Arc;

use bytes::Bytes;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::catalog::CommitAttempt;
use crate::trust::Digest;
use crate::trust::encoding::encode;

/// One version of a stripe, as manifests record it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    /// Bytes in each lane of each piece.
    pub width: u32,
    /// The root of the hash tree over its seats, against which readers verify documents.
    pub digest: Digest,
    /// The hash of the label on its pieces.
    pub root: Digest,
}

/// The hashes of every share's piece. They travel with the pieces so that readers need not download them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// With the stripe's number, makes every version's root its own, even when the same documents come back.
    attempt: CommitAttempt,
    stripe: u32,
    pieces: Arc<[Digest]>,
}

/// One share's coded lanes of one stripe, with the label that proves them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The same for every share's piece of this stripe.
    pub label: Label,
    /// The coded lanes, end to end.
    pub data: Bytes,
}

impl Label {
    /// The hash by which manifests name these pieces.
    pub fn root(&self) -> Digest {
        Digest::of(&encode(self))
    }

    /// The attempt that it was coded for, and its number there.
    pub fn origin(&self) -> (CommitAttempt, u32) {
        (self.attempt, self.stripe)
    }

    /// Whether it is of a stripe of a [region](crate::catalog::Region), and not of a wide one or a volume.
    pub fn is_scanned(&self) -> bool {
        self.stripe <= crate::catalog::MAX_STRIPES
    }

    /// Whether `data` is this share's piece.
    pub fn describes(&self, share: usize, data: &[u8]) -> bool {
        self.pieces.get(share) == Some(&Digest::of_piece(data))
    }
}

impl Piece {
    /// Every share's piece of a new version of stripe `number`, from its seats as they are
    /// [dealt](Scheme::deal).
    pub fn encode(scheme: &Scheme, attempt: CommitAttempt, number: u32, width: u32, seats: &[Vec<u8>]) -> Vec<Self> {
        let coded = scheme.encode(&seats.iter().map(Vec::as_slice).collect::<Vec<_>>(), width as usize);
        let pieces = coded.iter().map(|data| Digest::of_piece(data)).collect();
        let label = Label { attempt, stripe: number, pieces };
        coded.into_iter().map(|data| Self { label: label.clone(), data: data.into() }).collect()
    }

    /// The same for a stripe whose seats all have these `lanes`. Its polynomials are constant, so every piece is those bytes.
    pub fn encode_alike(scheme: &Scheme, attempt: CommitAttempt, number: u32, lanes: Vec<u8>) -> Vec<Self> {
        let label = Label { attempt, stripe: number, pieces: vec![Digest::of_piece(&lanes); scheme.servers].into() };
        vec![Self { label, data: lanes.into() }; scheme.servers]
    }

    /// Whether this is exactly what `share` should hold under `root`.
    pub fn is(&self, root: &Digest, share: usize) -> bool {
        self.label.root() == *root && self.label.describes(share, &self.data)
    }
}
