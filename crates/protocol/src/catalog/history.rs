//! What ties a snapshot to all those before it, long after their manifests are gone.
//!
//! Every manifest has the root of a Merkle tree, as in RFC 9162, whose leaves are the hashes of all earlier manifests.
//! So a path of about 1 KB shows which snapshot of a given number a later one descends from. The leaves are cut into
//! [`Tile`]s, which servers keep for good. A [`History`] has only their roots, and the leaves since the last.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::{Fork, Manifest, SnapshotId};
use crate::trust::encoding::{Malformed, at_most};
use crate::trust::{Digest, Forged};

const TILE_HEIGHT: u32 = 10;
/// What a hash begins with, so that none can pass for one of another kind.
const LEAF: u8 = 0;
const NODE: u8 = 1;
const MANIFEST: u8 = 2;

/// The tree over a snapshot's manifest and all before it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "Stored", try_from = "Stored")]
pub struct History {
    /// Over the roots of the full tiles.
    tiles: Arc<Forest>,
    /// Over the leaves after those.
    rest: Forest,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    tiles: Vec<Digest>,
    rest: Vec<Digest>,
}

/// [`Tile::LEAVES`] leaves in a row. It is named by its root, so any server can supply it.
#[derive(Clone)]
pub struct Tile(Forest);

/// Shows which snapshot of some number is in the history of a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ancestry {
    /// The hash of the later manifest's bytes. With the root, it gives that snapshot's id.
    content: Digest,
    /// The earlier snapshot's leaf.
    leaf: Digest,
    /// From the leaf's neighbour up.
    #[serde(deserialize_with = "at_most::<64, _, _>")]
    path: Vec<Digest>,
}

/// Some hashes, and level by level the roots of all the full subtrees over them.
#[derive(Clone, Default)]
struct Forest(Vec<Vec<Digest>>);

impl History {
    /// The number of its newest snapshot.
    pub fn snapshots(&self) -> u64 {
        self.tiles().len() as u64 * Tile::LEAVES + self.rest.base().len() as u64
    }

    /// What the next manifest must have. It is all zeros for the genesis.
    pub fn root(&self) -> Digest {
        if self.snapshots() == 0 {
            return Digest::default();
        }
        self.root_of(0, self.snapshots(), &[]).expect("the peaks lie in no tile")
    }

    /// The roots of the full tiles, oldest first.
    pub fn tiles(&self) -> &[Digest] {
        self.tiles.base()
    }

    /// Fails unless `manifest` claims exactly this history.
    pub fn check(&self, manifest: &Manifest) -> Result<(), Fork> {
        let is_next = manifest.number == self.snapshots() + 1 && manifest.history == self.root();
        if is_next { Ok(()) } else { Err(Fork(manifest.number.saturating_sub(1))) }
    }

    /// Adds the next snapshot. Returns the tile that it completes, which nothing else now holds.
    pub fn apply(&mut self, manifest: &Manifest) -> Result<Option<Tile>, Fork> {
        self.check(manifest)?;
        self.rest.push(leaf_of(manifest.id()));
        let is_full = self.rest.base().len() as u64 == Tile::LEAVES;
        let tile = is_full.then(|| Tile(std::mem::take(&mut self.rest)));
        tile.iter().for_each(|tile| Arc::make_mut(&mut self.tiles).push(tile.root()));
        Ok(tile)
    }

    /// The roots of the tiles that [`Self::prove`] needs for these two snapshots. There are at most two.
    pub fn tiles_between(&self, earlier: u64, later: u64) -> Vec<Digest> {
        let tile_of = |number: u64| self.tiles().get(usize::try_from(number.checked_sub(1)? / Tile::LEAVES).ok()?);
        let mut roots = Vec::from_iter([earlier, later.saturating_sub(1)].into_iter().filter_map(tile_of).copied());
        roots.dedup();
        roots
    }

    /// `None` if a tile is lacking, or unless `later` comes after `earlier` and has a beginning of this history for its own.
    pub fn prove(&self, earlier: u64, later: &Manifest, tiles: &[Tile]) -> Option<Ancestry> {
        let is_covered = (1..later.number).contains(&earlier) && later.number - 1 <= self.snapshots();
        let neighbours = is_covered.then(|| neighbours(earlier, later.number))?;
        let path = neighbours.into_iter().map(|(from, to)| self.root_of(from, to, tiles)).collect::<Option<_>>()?;
        let proof = Ancestry { content: later.content(), leaf: self.root_of(earlier - 1, earlier, tiles)?, path };
        proof.verify(earlier, later.id()).is_ok().then_some(proof)
    }

    /// Whether this snapshot is in it. `None` if that takes a tile which is lacking.
    pub fn holds(&self, id: SnapshotId, tiles: &[Tile]) -> Option<bool> {
        let is_covered = (1..=self.snapshots()).contains(&id.number);
        Some(is_covered && self.root_of(id.number - 1, id.number, tiles)? == leaf_of(id))
    }

    /// Of the leaves `from..to`, which must be a subtree of some beginning of this history.
    fn root_of(&self, from: u64, to: u64, tiles: &[Tile]) -> Option<Digest> {
        if !(to - from).is_power_of_two() {
            let middle = split(from, to);
            return Some(node_of(&self.root_of(from, middle, tiles)?, &self.root_of(middle, to, tiles)?));
        }
        let height = (to - from).ilog2();
        if height >= TILE_HEIGHT {
            return self.tiles.node(height - TILE_HEIGHT, from >> height);
        }
        let forest = match self.tiles.node(0, from / Tile::LEAVES) {
            Some(root) => &tiles.iter().find(|tile| tile.root() == root)?.0,
            None => &self.rest,
        };
        forest.node(height, (from % Tile::LEAVES) >> height)
    }
}

impl Tile {
    /// A tile is then 32 KiB, and 30 million commits add 1 MB of roots to a checkpoint.
    pub const LEAVES: u64 = 1 << TILE_HEIGHT;

    /// For bytes from a disk or a peer, which must be those of the tile with this root.
    pub fn parse_as(root: Digest, bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() != Self::LEAVES as usize * size_of::<Digest>() {
            return Err(Malformed);
        }
        let tile = Self(bytes.as_chunks().0.iter().copied().map(Digest).collect());
        if tile.root() == root { Ok(tile) } else { Err(Malformed) }
    }

    /// What a [`History`] knows it by.
    pub fn root(&self) -> Digest {
        self.0.node(TILE_HEIGHT, 0).expect("a tile is full")
    }

    /// Its leaves, end to end.
    pub fn to_bytes(&self) -> Bytes {
        self.0.base().iter().flat_map(|leaf| leaf.0).collect()
    }
}

impl Ancestry {
    /// Checks that it leads from the snapshot with the number `earlier` to `later`. The two numbers alone decide its shape.
    pub fn verify(&self, earlier: u64, later: SnapshotId) -> Result<(), Forged> {
        let neighbours = (1..later.number).contains(&earlier).then(|| neighbours(earlier, later.number));
        let neighbours = neighbours.filter(|neighbours| neighbours.len() == self.path.len()).ok_or(Forged)?;
        let root = neighbours.into_iter().zip(&self.path).fold(self.leaf, |own, ((from, _), other)| {
            if from >= earlier { node_of(&own, other) } else { node_of(other, &own) }
        });
        if manifest_hash(&root, &self.content) == later.manifest { Ok(()) } else { Err(Forged) }
    }

    /// Whether the earlier snapshot is this one. It means something only once the proof is [verified](Self::verify).
    pub fn is_of(&self, earlier: SnapshotId) -> bool {
        self.leaf == leaf_of(earlier)
    }
}

impl Forest {
    fn base(&self) -> &[Digest] {
        self.0.first().map_or(&[], Vec::as_slice)
    }

    fn node(&self, height: u32, position: u64) -> Option<Digest> {
        self.0.get(height as usize)?.get(usize::try_from(position).ok()?).copied()
    }

    fn push(&mut self, mut hash: Digest) {
        for level in &mut self.0 {
            level.push(hash);
            match level.as_chunks() {
                ([.., [left, right]], []) => hash = node_of(left, right),
                _ => return,
            }
        }
        self.0.push(vec![hash]);
    }
}

impl FromIterator<Digest> for Forest {
    fn from_iter<I: IntoIterator<Item = Digest>>(hashes: I) -> Self {
        let mut forest = Self::default();
        hashes.into_iter().for_each(|hash| forest.push(hash));
        forest
    }
}

impl From<History> for Stored {
    fn from(history: History) -> Self {
        Self { tiles: history.tiles().into(), rest: history.rest.base().into() }
    }
}

impl TryFrom<Stored> for History {
    type Error = Malformed;

    fn try_from(Stored { tiles, rest }: Stored) -> Result<Self, Malformed> {
        if rest.len() as u64 >= Tile::LEAVES {
            return Err(Malformed);
        }
        Ok(Self { tiles: Arc::new(Forest::from_iter(tiles)), rest: Forest::from_iter(rest) })
    }
}

/// What names a manifest. Its root is hashed apart from its bytes, so that a proof need not carry those.
pub(crate) fn manifest_hash(history: &Digest, content: &Digest) -> Digest {
    Digest::of_parts([&[MANIFEST][..], &history.0, &content.0])
}

fn leaf_of(snapshot: SnapshotId) -> Digest {
    Digest::of_parts([&[LEAF][..], &snapshot.manifest.0])
}

fn node_of(left: &Digest, right: &Digest) -> Digest {
    Digest::of_parts([&[NODE][..], &left.0, &right.0])
}

/// The left part is the largest power of two that leaves something for the right.
fn split(from: u64, to: u64) -> u64 {
    from + (1 << (to - from - 1).ilog2())
}

/// The leaves under each neighbour of the path from snapshot `earlier` to the root that snapshot `later` has, lowest first.
fn neighbours(earlier: u64, later: u64) -> Vec<(u64, u64)> {
    let (mut from, mut to, mut neighbours) = (0, later - 1, Vec::new());
    while to - from > 1 {
        let middle = split(from, to);
        if earlier <= middle {
            neighbours.push((middle, std::mem::replace(&mut to, middle)));
        } else {
            neighbours.push((std::mem::replace(&mut from, middle), middle));
        }
    }
    neighbours.reverse();
    neighbours
}

#[cfg(test)]
mod tests;
