//! The roster, and which heads count under it. The fields are in the order of their encoding.

#![allow(missing_docs, reason = "each field is its namesake in today's roster")]

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use serde::Deserialize;

use crate::{Digest, Key, SnapshotId, decode};

/// So many versions of the roster belong to each root key.
const VERSIONS_IN_AN_ERA: u64 = 1_000_000;

type Signature = [[u8; 32]; 2];

#[derive(Deserialize)]
pub struct Roster {
    charters: Vec<Charter>,
    pub name: String,
    pub version: u64,
    pub test: bool,
    pub scheme: Scheme,
    pub long_documents: bool,
    pub settling_ms: u16,
    pub keeping_seconds: u64,
    pub keeping_bytes: u64,
    /// Each one's operator and `keys_since`.
    pub shares: Vec<(String, u64)>,
    pub cells: Vec<Cell>,
    pub relays: Vec<Node>,
    pub librarians: Vec<Node>,
    pub revoked: Vec<Key>,
    /// The version of the roster that made it, and the head.
    endorsement: Option<(u64, Head)>,
    pub kept_credentials: Vec<Digest>,
    pub is_draft: bool,
    pub fronts: BTreeMap<Key, String>,
    pub sign_in: Option<SignIn>,
}

#[derive(Deserialize)]
struct Charter {
    root: Key,
    after: u64,
    _recovery: (Vec<Key>, usize),
    _signatures: Vec<(usize, Signature)>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Scheme {
    pub servers: usize,
    pub seats: usize,
    pub colluders: usize,
    pub silent: usize,
    pub lanes: usize,
    pub axes: usize,
    pub slices: usize,
    pub slot_bytes: usize,
}

#[derive(Deserialize)]
pub struct Cell {
    pub id: u32,
    pub slice: usize,
    pub since: u64,
    pub servers: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub address: String,
    pub key: Key,
}

#[derive(Deserialize)]
pub struct SignIn {
    pub issuer: String,
    pub client_id: String,
    pub scope: String,
    pub roles_claim: String,
    pub readers: Vec<String>,
    pub writers: Vec<String>,
    pub retrievals_per_second: u32,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Head {
    pub id: SnapshotId,
    roster: u64,
    signer: Key,
    signature: Signature,
}

impl Roster {
    /// From a roster's file, if it is of this format and the root key that it names has signed it. The caller must
    /// compare [that key](Self::root) with the tenant's.
    pub fn parse(library: &Key, file: &[u8]) -> Result<Self> {
        let (encoded, signature): (&[u8], Signature) = decode(file)?;
        let roster: Self = decode(encoded)?;
        let is_signed = is_signed(&roster.root(library), "lanternfold roster 3", encoded, &signature);
        ensure!(is_signed, "it is not a roster of format 3");
        Ok(roster)
    }

    pub fn root(&self, library: &Key) -> Key {
        self.charters.last().map_or(*library, |charter| charter.root)
    }

    pub(crate) fn endorsed(&self) -> Option<Head> {
        self.endorsement.map(|(_, head)| head)
    }

    /// Until the tenant's endorsement, nothing says which of a thief's heads stand.
    pub(crate) fn awaits_endorsement(&self) -> bool {
        let endorsed_era = self.endorsement.map_or(0, |(since, _)| since / VERSIONS_IN_AN_ERA);
        endorsed_era + 1 < self.charters.len() as u64 || self.librarians.iter().any(|it| self.revoked.contains(&it.key))
    }

    /// Whether the root key or a librarian in service signed it, and not under a thief's roster.
    pub(crate) fn honours(&self, library: &Key, head: &Head) -> bool {
        let next_charter = self.charters.get((head.roster / VERSIONS_IN_AN_ERA) as usize + 1);
        let has_standing = head.signer == self.root(library) || self.librarians.iter().any(|it| it.key == head.signer);
        let statement = postcard::to_stdvec(&(library, head.id, head.roster)).expect("it is plain data");
        has_standing
            && next_charter.is_none_or(|next| head.roster <= next.after)
            && is_signed(&head.signer, "lanternfold head 1", &statement, &head.signature)
    }
}

fn is_signed(key: &Key, purpose: &str, statement: &[u8], signature: &Signature) -> bool {
    let message = [&[purpose.len() as u8], purpose.as_bytes(), statement].concat();
    UnparsedPublicKey::new(&ED25519, key).verify(&message, signature.as_flattened()).is_ok()
}
