//! The pieces that were rebuilt for peers before they asked for them. No I/O.

use std::collections::{BTreeMap, VecDeque};

use lanternfold_protocol::catalog::Piece;
use lanternfold_protocol::messages::Rebuilt;
use lanternfold_protocol::timing::{QUERY_LIFETIME, RETENTION};
use lanternfold_protocol::trust::Digest;
use tokio::time::Instant;

/// At the full pace, six servers may all fall five seconds behind a seventh.
const MOST_BYTES: usize = 64 << 20;
/// A smaller piece counts as this, which keeps the list short.
const LEAST_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Stock {
    /// When each share last asked for anything.
    callers: BTreeMap<usize, Instant>,
    /// The stripes that are being fetched, or are in line for that.
    under_way: Vec<Digest>,
    /// Oldest first.
    items: VecDeque<Item>,
}

struct Item {
    root: Digest,
    share: usize,
    piece: Piece,
    since: Instant,
}

impl Stock {
    pub fn note_caller(&mut self, share: usize) {
        self.callers.insert(share, Instant::now());
    }

    /// The shares that have asked lately.
    pub fn callers(&self) -> Vec<usize> {
        self.callers.iter().filter(|(_, at)| at.elapsed() < QUERY_LIFETIME).map(|(&share, _)| share).collect()
    }

    pub fn is_under_way(&self, root: Digest) -> bool {
        self.under_way.contains(&root)
    }

    /// Returns false if it is under way already.
    pub fn begin(&mut self, root: Digest) -> bool {
        let is_new = !self.is_under_way(root);
        self.under_way.extend(is_new.then_some(root));
        is_new
    }

    pub fn end(&mut self, root: Digest) {
        self.under_way.retain(|&other| other != root);
    }

    /// The oldest make room.
    pub fn add(&mut self, root: Digest, pieces: Vec<(usize, Piece)>) {
        self.items.retain(|item| item.root != root);
        self.items.extend(pieces.into_iter().map(|(share, piece)| Item { root, share, piece, since: Instant::now() }));
        let mut bytes: usize = self.items.iter().map(Item::bytes).sum();
        while bytes > MOST_BYTES {
            bytes -= self.items.pop_front().map_or(bytes, |oldest| oldest.bytes());
        }
    }

    pub fn take(&mut self, root: Digest, share: usize) -> Option<Piece> {
        let at = self.items.iter().position(|item| item.share == share && item.root == root)?;
        self.items.remove(at).map(|item| item.piece)
    }

    /// The newest of those that this share can have with no further fetching, oldest first.
    pub fn roots_for(&self, share: usize) -> Vec<Digest> {
        let ready = self.items.iter().filter(|item| item.share == share).map(|item| item.root);
        let mut roots = Vec::from_iter(ready.chain(self.under_way.iter().copied()));
        roots.split_off(roots.len().saturating_sub(Rebuilt::MOST_IN_STOCK))
    }

    /// Drops what nobody has come for, and what a commit has displaced.
    pub fn sweep(&mut self, is_in_use: impl Fn(&Digest) -> bool) {
        self.items.retain(|item| item.since.elapsed() < RETENTION && is_in_use(&item.root));
    }
}

impl Item {
    fn bytes(&self) -> usize {
        self.piece.data.len().max(LEAST_BYTES)
    }
}
