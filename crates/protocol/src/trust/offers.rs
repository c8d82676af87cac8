//! How readers and relays come to know the key that each share's queries are sealed to at present.
//!
//! An offer has no date, and nobody compares clocks. One that comes through a relay is signed for the nonce of the
//! reader's own pin, so the relay cannot replay that of a key which has leaked and expired.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Members;
use crate::trust::{Forged, PublicKey, SealingKey, Signature, SigningKey, Statement};

/// A sealing key, and where it comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issue {
    /// The public key.
    pub key: SealingKey,
    /// The same for all keys that one process makes. When it changes, the earlier keys may have been lost in a restart.
    pub series: [u8; 8],
}

/// A server's word that its share's queries should be sealed to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyOffer {
    /// The key.
    pub issue: Issue,
    /// By that server.
    pub signature: Signature,
}

/// What the signature in a [`KeyOffer`] covers.
#[derive(Serialize)]
struct Offered {
    library: PublicKey,
    share: usize,
    issue: Issue,
    mark: [u8; 16],
}

impl Statement for Offered {
    const PURPOSE: &'static str = "lanternfold sealing key 2";
}

/// The start of a sealing key. It is enough to tell it from its share's others.
pub type KeyTag = [u8; 4];

/// By share, the last valid offer that was heard, and who signed it. A later roster can void any of them.
#[derive(Clone, Default)]
pub struct SealingKeys(BTreeMap<usize, (KeyOffer, PublicKey)>);

impl KeyOffer {
    /// The nonce of the offer in a server's status. Whoever hears that from the server itself knows it to be fresh.
    pub const IN_STATUS: [u8; 16] = [0; 16];

    /// By the `server` of this share, for the pin with this nonce.
    pub fn new(library: PublicKey, share: usize, issue: Issue, nonce: [u8; 16], server: &SigningKey) -> Self {
        Self::for_mark(library, share, issue, Self::mark_of(nonce), server)
    }

    /// What servers are given in place of a pin's nonce. As with its challenge, they see only a hash.
    pub fn mark_of(nonce: [u8; 16]) -> [u8; 16] {
        let digest = super::Digest::of(&[&b"lanternfold offer"[..], &nonce].concat());
        std::array::from_fn(|at| digest.0[at])
    }

    /// The same as [`Self::new`], for a server that has only the [mark](Self::mark_of).
    pub fn for_mark(library: PublicKey, share: usize, issue: Issue, mark: [u8; 16], server: &SigningKey) -> Self {
        Self { issue, signature: server.sign(&Offered { library, share, issue, mark }) }
    }
}

impl SealingKeys {
    /// Takes `offer` in place of the share's last, if it is valid and was signed for `nonce`.
    pub fn take(&mut self, members: &Members, share: usize, offer: KeyOffer, nonce: [u8; 16]) -> Result<(), Forged> {
        if self.offer(members, share).is_some_and(|held| held.issue == offer.issue) {
            return Ok(());
        }
        let signer = members.roster.servers.get(share).ok_or(Forged)?.key;
        signer.verify(
            &Offered { library: members.library, share, issue: offer.issue, mark: KeyOffer::mark_of(nonce) },
            &offer.signature,
        )?;
        self.0.insert(share, (offer, signer));
        Ok(())
    }

    /// The key of each share. One that has none gets [`SealingKey::NONE`].
    pub fn by_share(&self, members: &Members) -> Vec<SealingKey> {
        let key = |share| self.offer(members, share).map_or(SealingKey::NONE, |offer| offer.issue.key);
        (0..members.roster.scheme.servers).map(key).collect()
    }

    /// What a reader tells a relay of these keys.
    pub fn tags(&self, members: &Members) -> Vec<KeyTag> {
        self.by_share(members).iter().map(SealingKey::tag).collect()
    }

    /// The shares for which a reader with these `tags` has no key, or another than these.
    pub fn lacked_by(&self, members: &Members, tags: &[KeyTag]) -> Vec<usize> {
        let is_lacked = |&share: &usize| match tags.get(share).filter(|&&tag| tag != SealingKey::NONE.tag()) {
            Some(&tag) => self.offer(members, share).is_some_and(|offer| offer.issue.key.tag() != tag),
            None => true,
        };
        (0..members.roster.scheme.servers).filter(is_lacked).collect()
    }

    /// How many shares could open what is sealed to these keys, and perhaps not what was sealed to `earlier` ones.
    pub fn lost_since(&self, members: &Members, earlier: &Self) -> usize {
        let series = |keys: &Self, share| keys.offer(members, share).map(|offer| offer.issue.series);
        self.0.keys().filter(|&&share| series(self, share) != series(earlier, share)).count()
    }

    fn offer(&self, members: &Members, share: usize) -> Option<KeyOffer> {
        let &(offer, signer) = self.0.get(&share)?;
        (members.roster.servers[share].key == signer).then_some(offer)
    }
}
