//! A set of queries, from its making to a server's opening of one. Readers and relays' probes make theirs alike.

use bytes::Bytes;
use lanternfold_scheme::{Pads, Query, Scheme, Slot};

use crate::Members;
use crate::catalog::{Head, SnapshotId};
use crate::messages::Ask;
use crate::trust::encoding::{Malformed, encode};
use crate::trust::{Digest, Mask, MaskSeed, OpeningKey, PublicKey};

/// One query for each share, made from randomness alone. It may be sent long before a document is chosen.
pub struct Prepared {
    /// In the order of the shares.
    pub sealed: Vec<Bytes>,
    /// What stays on the device.
    pub secrets: Secrets,
}

/// What it takes to aim a set of queries, once, and to read the answers. Nothing else can be done with it.
pub struct Secrets {
    scheme: Scheme,
    pads: Pads,
    seeds: Vec<MaskSeed>,
}

/// All that the servers are sent for one slot.
#[derive(Clone)]
pub struct Aimed {
    /// The snapshot to answer from.
    pub head: Head,
    /// One query for each share.
    pub sealed: Vec<Bytes>,
    /// The same for every share.
    pub aim: Bytes,
}

impl Prepared {
    /// For a snapshot with so many stripes, or any other with the same [`Self::side`].
    pub fn new(members: &Members, stripes: usize) -> Self {
        let scheme = members.roster.scheme;
        let (queries, pads) = scheme.prepare(Ask::stripes(stripes), &mut rand::rng());
        let (sealed, seeds) = queries.iter().enumerate().map(|(share, query)| seal(members, share, query)).unzip();
        Self { sealed, secrets: Secrets { scheme, pads, seeds } }
    }

    /// The length of each factor of a query over a snapshot with so many stripes.
    pub fn side(scheme: &Scheme, stripes: usize) -> usize {
        scheme.side(Ask::stripes(stripes))
    }
}

impl Secrets {
    /// The aim at `slot`, and for each share the mask that its answers will wear.
    pub fn aim(self, snapshot: SnapshotId, slot: Slot) -> (Bytes, Vec<Mask>) {
        let aim = self.scheme.aim(self.pads, slot);
        let aimed = digest_of_aim(snapshot, &aim);
        (aim.into(), self.seeds.iter().map(|seed| seed.mask(&aimed)).collect())
    }
}

impl Ask {
    /// The prepared query, and the mask for its answer. Sent to another library or share, it does not open.
    pub fn open(&self, library: &PublicKey, share: usize, key: &OpeningKey) -> Result<(Query, Mask), Malformed> {
        let (prepared, seed) = key.open(&Self::context(library, share), &self.sealed)?;
        Ok((prepared, seed.mask(&digest_of_aim(self.head.id, &self.aim))))
    }

    /// What a query is sealed for.
    pub fn context(library: &PublicKey, share: usize) -> Vec<u8> {
        encode(&(library, share))
    }
}

/// Seals one share's prepared query.
pub fn seal(members: &Members, share: usize, query: &Query) -> (Bytes, MaskSeed) {
    members.roster.shares[share].sealing_key.seal(&Ask::context(&members.library, share), query)
}

/// What the masks of an aimed query depend on.
pub fn digest_of_aim(snapshot: SnapshotId, aim: &[u8]) -> Digest {
    Digest::of(&[&encode(&snapshot), aim].concat())
}
