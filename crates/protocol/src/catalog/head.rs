use serde::{Deserialize, Serialize};

use crate::catalog::Manifest;
use crate::trust::{Charters, Digest, Endorsement, Forged, PublicKey, Roster, Signature, SigningKey, Statement};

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
    /// The version of the roster under which it was committed.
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
        Self::sign_for(library, manifest.id(), manifest.roster, key)
    }

    /// As [`Self::sign`], for a snapshot that was committed under this version of the roster.
    pub fn sign_for(library: &PublicKey, id: SnapshotId, roster: u64, key: &SigningKey) -> Self {
        Self { id, roster, signer: key.public(), signature: key.sign(&Committed(library, id, roster)) }
    }

    /// Checks its signature, and that it [stands](Self::stands).
    pub fn verify(&self, library: &PublicKey, roster: &Roster) -> Result<(), Forged> {
        if self.stands(library, roster) && self.is_of(library) { Ok(()) } else { Err(Forged) }
    }

    /// Whether its signer is the root key or one of the roster's librarians, or the tenant endorses what it says, and it has
    /// not been declared lost. That is all that a new roster can change about a head that has been verified.
    pub fn stands(&self, library: &PublicKey, roster: &Roster) -> bool {
        // Until a new root key has endorsed a snapshot, the newest head may be the genesis that the old one signed,
        // or one that was committed under a thief's roster. Readers have no other.
        let endorsed_era = roster.endorsed_era();
        let is_outgoing = roster.charters.former_roots(endorsed_era).any(|root| root == self.signer);
        let is_recent = roster.has_a_new_root() && Charters::era_of(self.roster) >= endorsed_era;
        let is_disowned = !is_recent && roster.charters.disown(self.roster);
        let has_standing = self.signer == roster.charters.root(library) || is_outgoing || self.signer_is_listed(roster);
        (has_standing && !is_disowned || self.is_endorsed(roster)) && !roster.has_lost(self.id, self.roster)
    }

    /// Whether it was signed for this library, by whatever key.
    pub fn is_of(&self, library: &PublicKey) -> bool {
        self.signer.verify(&Committed(library, self.id, self.roster), &self.signature).is_ok()
    }

    /// The key that it claims to be signed by.
    pub fn signer(&self) -> PublicKey {
        self.signer
    }

    /// A server takes no such head, even while its signer is still listed. Replacing the root key revokes that key, and
    /// every librarian that a thief may have appointed with it. An honest one counts as revoked for what it signed under a
    /// thief's roster, which may have had it commit to the thief's servers alone.
    pub fn signer_is_revoked(&self, roster: &Roster) -> bool {
        let is_root = roster.charters.last().is_some_and(|charter| charter.root == self.signer);
        let is_usurper = roster.charters.era() > 0 && !is_root && !self.signer_is_listed(roster);
        roster.revoked.contains(&self.signer) || is_usurper || roster.charters.disown(self.roster)
    }

    /// The snapshot's number.
    pub fn number(&self) -> u64 {
        self.id.number
    }

    fn signer_is_listed(&self, roster: &Roster) -> bool {
        roster.librarians.iter().any(|librarian| librarian.key == self.signer)
    }

    /// The tenant's head never names a thief's roster. Servers go on attesting to the one that does until they have swapped it.
    fn is_endorsed(&self, roster: &Roster) -> bool {
        // Only a thief's roster from before the endorsement.
        let is_superseded = |endorsed: Head| roster.charters.disown(self.roster) && self.roster < endorsed.roster;
        let says_no_more = |endorsed: Head| endorsed.roster == self.roster || is_superseded(endorsed);
        roster.endorsement.is_some_and(|Endorsement { head, .. }| head.id == self.id && says_no_more(head))
    }
}
