//! What a roster says of those before it, so that two copies of the tenant's folder cannot undo each other's work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::trust::encoding::encode;
use crate::trust::{Digest, PublicKey, Roster};

/// The end of a roster. A library's first roster has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annex {
    /// The rosters that it was worked out from.
    pub ancestors: Ancestors,
    /// For each holder who was revoked by name, a random number. Only a credential with that
    /// [standing](crate::trust::Credential::standing) counts, and so only one that was issued afterwards.
    pub dismissed: BTreeMap<HolderTag, u32>,
    /// The servers of rosters that a new root key undid, and that the tenant could not tell so. They may ask for the roster.
    pub untold: BTreeSet<PublicKey>,
}

/// The last rosters before one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestors {
    /// The versions of which it names all that it knows of.
    versions: Range<u64>,
    followed: BTreeSet<RosterId>,
    /// Those that lost to a rival. It keeps out whomever they shut out.
    overruled: BTreeSet<RosterId>,
}

/// Tells rosters of one version apart. The hash is short, since only the root key could make two agree in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterId {
    /// The roster's version.
    pub version: u64,
    hash: [u8; 8],
}

/// Stands for the name under which the tenant knows a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HolderTag([u8; 6]);

impl HolderTag {
    /// For the holder of credentials.
    pub fn of(holder: &str) -> Self {
        Self(short_hash(&("lanternfold holder 1", holder)))
    }

    /// For somebody who signs in, at whichever provider.
    pub fn of_subject(subject: &str) -> Self {
        Self(short_hash(&("lanternfold subject 1", subject)))
    }
}

impl Ancestors {
    /// Each has passed the tenant's look at what the servers hold, so no fork grows nearly as long.
    const MOST: usize = 64;

    /// Of the roster of this `version`.
    pub fn new(version: u64, parent: &Roster, overruled: impl IntoIterator<Item = RosterId>) -> Self {
        let inherited = Some(&parent.annex.ancestors).filter(|it| it.versions.end == parent.version);
        let mut new = inherited.cloned().unwrap_or_default();
        new.followed = new.followed.into_iter().chain([parent.id()]).rev().take(Self::MOST).collect();
        new.versions = new.followed.first().map_or(version, |oldest| oldest.version)..version;
        new.overruled.retain(|id| new.versions.contains(&id.version));
        new.overruled.extend(overruled);
        new
    }

    /// Whether that roster was taken into account.
    pub fn include(&self, id: RosterId) -> bool {
        self.followed.contains(&id) || self.overruled.contains(&id)
    }

    /// Whether that roster is of another line, known to the signer or not.
    pub fn reject(&self, id: RosterId) -> bool {
        self.overruled.contains(&id) || self.pass_over(id)
    }

    /// Whether the folder that signed certainly did not know of that earlier roster.
    pub fn pass_over(&self, id: RosterId) -> bool {
        self.versions.contains(&id.version) && !self.include(id)
    }
}

impl Roster {
    /// By this later rosters name it.
    pub fn id(&self) -> RosterId {
        RosterId { version: self.version, hash: short_hash(self) }
    }

    /// Whether each was signed in ignorance of the other.
    pub fn rivals(&self, other: &Self) -> bool {
        let (own, others) = (self.id(), other.id());
        own.version == others.version && own != others
            || self.charters.era() == other.charters.era() && self.charters != other.charters
            || self.annex.ancestors.pass_over(others)
            || other.annex.ancestors.pass_over(own)
    }

    /// Whether a credential with this holder and standing was revoked by name.
    pub fn dismisses(&self, holder: &str, standing: u32) -> bool {
        let dismissed = &self.annex.dismissed;
        !dismissed.is_empty() && dismissed.get(&HolderTag::of(holder)).is_some_and(|&due| due != standing)
    }

    /// A hash of all that a new root key must take over from it. Servers keep every roster that changes this.
    pub fn legacy(&self) -> Digest {
        Digest::of(&encode(&(self.keys.extent(), self.keys.edition, &self.epochs, self.keeping, self.long_documents)))
    }
}

fn short_hash<const N: usize>(value: &impl Serialize) -> [u8; N] {
    *Digest::of(&encode(value)).0.first_chunk().expect("it is shorter than a digest")
}
