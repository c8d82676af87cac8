//! The servers' word that a snapshot stays in the library, whoever's key is revoked later.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::catalog::SnapshotId;
use crate::trust::encoding::at_most;
use crate::trust::{Forged, PublicKey, Roster, Signature, SigningKey, Statement};

/// The votes of enough shares for one snapshot. A device remembers no snapshot that it reads or lists without one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    /// The version of the roster under which they were collected.
    pub roster: u64,
    /// Each with its share.
    #[serde(deserialize_with = "at_most::<256, _, _>")]
    pub votes: Vec<(usize, Vote)>,
}

/// One server's word that a snapshot is in the history which it has on disk and has applied. It names no roster, so it
/// counts for as long as its server is listed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vote {
    signature: Signature,
}

#[derive(Serialize)]
struct Voted<'a>(&'a PublicKey, SnapshotId);

impl Statement for Voted<'_> {
    const PURPOSE: &'static str = "lanternfold vote 1";
}

impl Vote {
    /// By a server.
    pub fn sign(library: &PublicKey, id: SnapshotId, key: &SigningKey) -> Self {
        Self { signature: key.sign(&Voted(library, id)) }
    }

    /// Checks that this share's server cast it for `id`.
    pub fn verify(&self, library: &PublicKey, roster: &Roster, share: usize, id: SnapshotId) -> Result<(), Forged> {
        roster.servers.get(share).ok_or(Forged)?.key.verify(&Voted(library, id), &self.signature)
    }
}

impl Certificate {
    /// Checks that it has the votes of a [quorum](lanternfold_scheme::Scheme::vote_quorum) of different shares for `id`.
    pub fn verify(&self, library: &PublicKey, roster: &Roster, id: SnapshotId) -> Result<(), Forged> {
        let (needed, mut shares) = (roster.scheme.vote_quorum(), BTreeSet::new());
        let votes = self.votes.iter().filter(|(share, _)| shares.insert(*share));
        let valid = votes.filter(|(share, vote)| vote.verify(library, roster, *share, id).is_ok());
        if valid.take(needed).count() == needed { Ok(()) } else { Err(Forged) }
    }
}
