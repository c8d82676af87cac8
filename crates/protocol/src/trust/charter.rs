//! Which key speaks for the tenant, and who may replace it. This is the root role of The Update Framework, cut down.
//!
//! The **root key** signs rosters and credentials. It cannot name its successor: that takes several **recovery keys**,
//! which are kept offline. So whoever steals it can be put out, and cannot put the tenant out.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::trust::encoding::at_most;
use crate::trust::{Forged, PublicKey, Signature, SigningKey, Statement};

/// Names a root key, and the keys that may sign the next charter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// Signs rosters and credentials.
    pub root: PublicKey,
    /// The last version of the roster that the tenant published under the key before, or 0. Any later one is a thief's.
    pub after: u64,
    /// Who may sign the next charter.
    pub recovery: Recovery,
}

/// Some keys, of which so many must agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// Their public halves.
    #[serde(deserialize_with = "at_most::<{ Recovery::MOST_KEYS }, _, _>")]
    pub keys: Vec<PublicKey>,
    /// How many must sign.
    pub threshold: usize,
}

/// Every charter of a library, oldest first. The library's own key signs the first, and a tenant then forgets that key.
/// A test library may have no charter. Its own key is then its root key.
///
/// Every roster and credential begins with this, so it can be checked by someone who has missed any number of changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charters(#[serde(deserialize_with = "at_most::<{ Charters::MOST }, _, _>")] Vec<Link>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Link {
    charter: Charter,
    /// Each with its key's position in the charter before. The positions rise.
    #[serde(deserialize_with = "at_most::<{ Recovery::MOST_KEYS }, _, _>")]
    signatures: Vec<(usize, Signature)>,
}

/// The library's key, the charter's position and the charter.
#[derive(Serialize)]
struct Chartered<'a>(&'a PublicKey, usize, &'a Charter);

impl Statement for Chartered<'_> {
    const PURPOSE: &'static str = "lanternfold charter 1";
}

/// Why a charter could not be added.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    /// Too few of the keys are the present recovery keys.
    #[error("that takes {needed} different recovery keys of this library, and {given} were given")]
    TooFewKeys {
        /// The threshold.
        needed: usize,
        /// How many count.
        given: usize,
    },
    /// The new charter's recovery keys could never be used, or would not be needed.
    #[error("there can be 1 to 5 recovery keys, all different, and the threshold is at least 1 and at most all")]
    Unusable,
    /// The chain is as long as it may be.
    #[error("a library can have at most {} root keys in its life", Charters::MOST)]
    Full,
}

impl Recovery {
    /// Together with [`Charters::MOST`], this bounds a credential's length.
    pub const MOST_KEYS: usize = 5;

    fn is_usable(&self) -> bool {
        let distinct = BTreeSet::from_iter(&self.keys).len();
        distinct == self.keys.len() && distinct <= Self::MOST_KEYS && (1..=distinct).contains(&self.threshold)
    }
}

impl Charters {
    /// The longest chain.
    pub const MOST: usize = 32;
    /// No chain's encoding is longer.
    pub const MOST_BYTES: usize = 1 + Self::MOST * (45 + Recovery::MOST_KEYS * 97);
    /// The rosters that one root key can sign. Each key has the next so many versions, so however high a thief counts,
    /// the next key's first roster is higher.
    pub const VERSIONS: u64 = 1_000_000;
    /// More rosters than a tenant publishes between a backup and its use. A loss skips at least so many versions.
    pub const SKIPPED: u64 = 10_000;

    /// How many of its root key's versions this one has left behind, in whole steps of [`Self::SKIPPED`]. The next key begins
    /// as far into its own, and so beyond any that a loss gave up. It always has half of them left.
    pub fn skipped_before(version: u64) -> u64 {
        (version % Self::VERSIONS / Self::SKIPPED * Self::SKIPPED).min(Self::VERSIONS / 2)
    }

    /// The era in which a roster of this version is signed.
    pub fn era_of(version: u64) -> u64 {
        version / Self::VERSIONS
    }

    /// How often the root key has been replaced.
    pub fn era(&self) -> u64 {
        self.0.len().saturating_sub(1) as u64
    }

    /// Whether a roster of this version can only have been a thief's.
    pub fn disown(&self, version: u64) -> bool {
        self.last_of_era(Self::era_of(version)).is_some_and(|last| version > last)
    }

    /// The last version that the tenant published in an era that has ended.
    pub fn last_of_era(&self, era: u64) -> Option<u64> {
        self.0.get(era as usize + 1).map(|link| link.charter.after)
    }

    /// The charter in force, if there is one.
    pub fn last(&self) -> Option<&Charter> {
        self.0.last().map(|link| &link.charter)
    }

    /// The root key that they name. This checks nothing.
    pub fn root(&self, library: &PublicKey) -> PublicKey {
        self.last().map_or(*library, |charter| charter.root)
    }

    /// The root keys before that one, from this era on.
    pub fn former_roots(&self, from_era: u64) -> impl Iterator<Item = PublicKey> {
        self.0.iter().take(self.era() as usize).skip(from_era as usize).map(|link| link.charter.root)
    }

    /// The root key, if each charter is signed by those whom the one before names.
    pub fn verify(&self, library: &PublicKey) -> Result<PublicKey, Forged> {
        for (at, Link { charter, signatures }) in self.0.iter().enumerate() {
            let Recovery { keys, threshold } = self.signers_of(at, library);
            let are_distinct = signatures.is_sorted_by(|one, next| one.0 < next.0);
            if signatures.len() != threshold || !are_distinct || !charter.recovery.is_usable() {
                return Err(Forged);
            }
            for (signer, signature) in signatures {
                keys.get(*signer).ok_or(Forged)?.verify(&Chartered(library, at, charter), signature)?;
            }
        }
        Ok(self.root(library))
    }

    /// Adds a charter, signed by enough of `keys`.
    pub fn then(&self, library: &PublicKey, charter: Charter, keys: &[SigningKey]) -> Result<Self, CharterError> {
        let at = self.0.len();
        if at == Self::MOST {
            return Err(CharterError::Full);
        }
        if !charter.recovery.is_usable() {
            return Err(CharterError::Unusable);
        }
        let signers = self.signers_of(at, library);
        let sign = |(position, signer): (usize, &PublicKey)| {
            let key = keys.iter().find(|key| key.public() == *signer)?;
            Some((position, key.sign(&Chartered(library, at, &charter))))
        };
        let signatures: Vec<_> = signers.keys.iter().enumerate().filter_map(sign).take(signers.threshold).collect();
        if signatures.len() < signers.threshold {
            return Err(CharterError::TooFewKeys { needed: signers.threshold, given: signatures.len() });
        }
        Ok(Self(self.0.iter().cloned().chain([Link { charter, signatures }]).collect()))
    }

    /// Whether these, which have been verified, name the root key that `known` does, or a successor that its recovery
    /// keys chose. Recovery keys that have been replaced can still sign a chain, and it is this that shuts it out.
    ///
    /// The chains need not agree on earlier root keys. So if a tenant signs two charters for one era, the next unites them.
    pub fn follow(&self, known: &Self) -> bool {
        let Some(last) = known.last() else { return true };
        let is_longer = self.0.len() > known.0.len();
        let ours = self.0.get(known.0.len() - 1).map(|link| &link.charter);
        ours.is_some_and(|ours| ours.recovery == last.recovery && (is_longer || ours.root == last.root))
    }

    /// Whether `earlier` are these, or the first few of them.
    pub fn begin_with(&self, earlier: &Self) -> bool {
        self.0.starts_with(&earlier.0)
    }

    fn signers_of(&self, at: usize, library: &PublicKey) -> Recovery {
        match at.checked_sub(1) {
            Some(before) => self.0[before].charter.recovery.clone(),
            None => Recovery { keys: vec![*library], threshold: 1 },
        }
    }
}
