//! Which names have been written lately, as the log has it. A write that was decided before that must not be applied.

use std::collections::BTreeMap;

use lanternfold_protocol::catalog::{Catalog, Item, LogPage, Loss, Name, Shelf};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::{Members, Refusal};

use super::Archivist;

/// Bounds what one commit reads of the log. A write that was decided before so many others must be decided again.
const MOST_ENTRIES: usize = 1 << 15;

/// The end of the log.
pub struct Written {
    /// The last snapshot that wrote each name.
    last: BTreeMap<Name, u64>,
    /// No write after this snapshot is missing from those.
    since: u64,
    /// What a write is told that was decided before that.
    beyond: Refusal,
}

impl Written {
    /// Fails unless `name` is known to have had no write after snapshot `seen`.
    pub fn check(&self, name: &Name, seen: u64) -> Result<(), Refusal> {
        match self.last.get(name) {
            Some(&last) if last > seen => Err(Refusal::Changed),
            _ if seen < self.since => Err(self.beyond.clone()),
            _ => Ok(()),
        }
    }
}

impl Archivist {
    /// Reads the log back to snapshot `oldest`, or as far as it can.
    pub async fn written_since(
        &self,
        members: &Members,
        keyring: &Keyring,
        catalog: &Catalog,
        oldest: Option<u64>,
    ) -> Written {
        let mut written = Written { last: BTreeMap::new(), since: catalog.snapshot(), beyond: Refusal::Changed };
        let Some(oldest) = oldest.filter(|&oldest| oldest < written.since) else { return written };
        let unreadable = || Refusal::Unavailable("part of the log cannot be read; look again, and repeat it".into());
        let mut count = 0;
        for volume in catalog.archive().shelf(Shelf::Log).iter().rev() {
            let Ok(items) = self.read(members, volume).await else {
                return Written { beyond: unreadable(), ..written };
            };
            for item in items.iter().rev() {
                if item.entry == Item::AFTER_A_MOVE {
                    return Written { since: 0, ..written };
                }
                // What came before this may be among the pages that were given up.
                if item.entry == Item::AFTER_A_LOSS {
                    let since = item.open(keyring).map_or(written.since, |loss: Loss| loss.snapshot);
                    return Written { since, ..written };
                }
                let Ok(LogPage { snapshot, entries, .. }) = item.open(keyring) else {
                    return Written { beyond: unreadable(), ..written };
                };
                count += entries.len();
                entries.into_iter().for_each(|entry| _ = written.last.entry(entry.name).or_insert(snapshot));
                written.since = snapshot.saturating_sub(1);
                if written.since <= oldest || count >= MOST_ENTRIES {
                    return written;
                }
            }
        }
        Written { since: 0, ..written }
    }
}
