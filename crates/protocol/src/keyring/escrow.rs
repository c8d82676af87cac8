//! The library's secrets, for as many recovery keys together as can replace the root key.
//!
//! Each recovery key can unwrap a share. There are at most ten sets of enough keys, so the secrets are simply sealed once
//! for each set, under a hash of its shares.

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Wrapped;
use super::key::Key;
use crate::trust::encoding::encode;
use crate::trust::{Recovery, SigningKey};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Escrow {
    shares: Vec<Wrapped<Key>>,
    copies: Vec<Bytes>,
}

impl Escrow {
    pub fn new(secrets: &[Key], recovery: &Recovery) -> Self {
        let newest = secrets.last().expect("a library has a secret");
        let shares = Vec::from_iter(recovery.keys.iter().map(|key| newest.derive("share", &encode(&(key, recovery)))));
        Self {
            copies: shares.iter().combinations(recovery.threshold).map(|set| joint(&set).lock(&secrets)).collect(),
            shares: shares.iter().zip(&recovery.keys).map(|(share, key)| Wrapped::new(share, key)).collect(),
        }
    }

    pub fn open(&self, keys: &[SigningKey]) -> Option<Vec<Key>> {
        let wrapped = self.shares.iter().take(Recovery::MOST_KEYS);
        let shares = Vec::from_iter(wrapped.filter_map(|share| keys.iter().find_map(|key| share.open(key))));
        shares.iter().powerset().skip(1).find_map(|set| self.copies.iter().find_map(|copy| joint(&set).unlock(copy)))
    }
}

fn joint(shares: &[&Key]) -> Key {
    shares.iter().fold(Key::default(), |joint, share| share.derive("joint", joint.as_bytes()))
}
