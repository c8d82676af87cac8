use serde::{Deserialize, Serialize};

use crate::catalog::Manifest;
use crate::trust::{Digest, Forged, PublicKey, Roster, Signature, SigningKey, Statement};

/// A snapshot's number and the hash of its manifest. The default is snapshot 0, which has no manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId {
    /// Counts the commits. The genesis is 1.
    pub number: u64,
    /// The hash of its manifest.
    pub manifest: Digest,
}

/// A librarian's word that a snapshot was committed. The first is the tenant's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The snapshot that was committed.
    pub id: SnapshotId,
    /// The version of the roster whose cells this commit, and every later one, waits for.
    pub roster: u64,
    signer: PublicKey,
    signature: Signature,
}

#[derive(Serialize)]
struct Committed<'a>(&'a PublicKey, SnapshotId, u64);

impl Statement for Committed<'_> {
    const PURPOSE: &'static str = "lanternfold head 1";
}

impl Head {
    /// Attests that `manifest` was committed.
    pub fn sign(library: &PublicKey, manifest: &Manifest, key: &SigningKey) -> Self {
        let (id, roster) = (manifest.id(), manifest.roster);
        Self { id, roster, signer: key.public(), signature: key.sign(&Committed(library, id, roster)) }
    }

    /// Checks that the tenant or one of the roster's librarians signed it.
    pub fn verify(&self, library: &PublicKey, roster: &Roster) -> Result<(), Forged> {
        if self.signer != *library && roster.librarians.iter().all(|librarian| librarian.key != self.signer) {
            return Err(Forged);
        }
        self.signer.verify(&Committed(library, self.id, self.roster), &self.signature)
    }

    /// Such a head still verifies, as it may be the newest there is. But its signer's word no longer moves anyone on.
    pub fn signer_is_revoked(&self, roster: &Roster) -> bool {
        roster.revoked.contains(&self.signer)
    }

    /// The snapshot's number.
    pub fn number(&self) -> u64 {
        self.id.number
    }
}
