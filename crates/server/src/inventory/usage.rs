//! Which pieces in memory the newest snapshot has. Only the few others can become unused, so a sweep looks at those alone.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use lanternfold_protocol::trust::Digest;

#[derive(Default)]
pub struct Usage {
    /// In how many of its stripes. Only a thief's manifest names a root twice.
    current: BTreeMap<Digest, usize>,
    /// The others, each with the first snapshot that no longer has it, or 0 if none has had it.
    pub spare: BTreeMap<Digest, u64>,
}

impl Usage {
    pub fn add(&mut self, root: Digest) {
        *self.current.entry(root).or_default() += 1;
        self.spare.remove(&root);
    }

    pub fn has(&self, root: &Digest) -> bool {
        self.current.contains_key(root)
    }

    /// Returns whether that leaves it spare.
    pub fn remove(&mut self, root: Digest, snapshot: u64) -> bool {
        let Entry::Occupied(mut stripes) = self.current.entry(root) else { return false };
        *stripes.get_mut() -= 1;
        let is_spare = *stripes.get() == 0;
        if is_spare {
            stripes.remove();
            self.spare.insert(root, snapshot);
        }
        is_spare
    }
}
