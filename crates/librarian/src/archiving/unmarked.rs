//! Finding in the log the purges that have left no [mark](super::purges): an earlier release's, and those of an export.
//!
//! A long log takes minutes to read, so that goes on beside the commits, and what it has found is kept.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use lanternfold_net::gather::read_volume;
use lanternfold_protocol::catalog::{Action, Archive, Coded, Item, LogPage, NameTag, Shelf};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::timing::LINK_PATIENCE;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Members, Refusal, offload};
use tokio::time::timeout;

use super::Archivist;

const VOLUMES_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Unmarked {
    /// Held by the task that reads.
    whole_log: Arc<tokio::sync::Mutex<Reading>>,
}

#[derive(Default)]
struct Reading {
    /// The roots of the volumes that have been read.
    done: BTreeSet<Digest>,
    found: Found,
    /// Of the last try.
    outcome: Option<Result<(), Refusal>>,
}

#[derive(Default)]
struct Found {
    last_entry: u64,
    has_a_gap: bool,
    removed: BTreeSet<NameTag>,
    /// A name that is known never to have had a document was misspelled, and is left out.
    purged: BTreeSet<NameTag>,
}

impl Found {
    /// It passes over the pages that it has had, since volumes are merged.
    fn take_in(&mut self, keyring: &Keyring, items: &[Item]) -> Result<(), Refusal> {
        for item in items {
            if !(self.last_entry + 1..Item::AFTER_A_MOVE).contains(&item.entry) {
                continue;
            }
            let LogPage { entries, .. } = item.open(keyring).map_err(|why| Refusal::Unavailable(why.to_string()))?;
            self.has_a_gap |= item.entry != self.last_entry + 1;
            self.last_entry = (item.entry - 1).saturating_add(entries.len() as u64).min(Item::AFTER_A_MOVE);
            for entry in entries.iter().filter(|it| it.action.empties()) {
                let tag = NameTag::of(keyring, &entry.name, false);
                self.removed.extend(entry.existed.then_some(tag));
                if entry.action == Action::Purge && (self.has_a_gap || self.removed.contains(&tag)) {
                    self.purged.insert(tag);
                }
            }
        }
        Ok(())
    }
}

impl Reading {
    async fn go_on<F: Future<Output = Result<Vec<Item>, Refusal>>>(
        &mut self,
        keyring: Arc<Keyring>,
        mut volumes: Vec<Coded>,
        read: impl Fn(Coded) -> F,
    ) -> Result<(), Refusal> {
        volumes.retain(|coded| !self.done.contains(&coded.root));
        let mut each = futures::stream::iter(volumes.clone()).map(read).buffered(VOLUMES_AT_ONCE);
        for Coded { root, .. } in volumes {
            let items = each.next().await.expect("each volume is read")?;
            let (mut found, keyring) = (std::mem::take(&mut self.found), keyring.clone());
            let outcome;
            (outcome, self.found) = offload(move || (found.take_in(&keyring, &items), found)).await;
            outcome?;
            self.done.insert(root);
        }
        self.found.removed.clear();
        Ok(())
    }
}

impl Unmarked {
    /// Has a task read the log, unless one does or has. One that failed is followed by another only if the names are `wanted`.
    fn begin<F: Future<Output = Result<Vec<Item>, Refusal>> + Send>(
        &self,
        wanted: bool,
        keyring: &Arc<Keyring>,
        archive: &Archive,
        read: impl Fn(Coded) -> F + Send + 'static,
    ) {
        let Ok(mut reading) = self.whole_log.clone().try_lock_owned() else { return };
        if reading.outcome.as_ref().is_none_or(|outcome| wanted && outcome.is_err()) {
            let (keyring, volumes) =
                (keyring.clone(), archive.shelf(Shelf::Log).iter().map(|it| it.coded.clone()).collect());
            tokio::spawn(async move { reading.outcome = Some(reading.go_on(keyring, volumes, read).await) });
        }
    }

    /// It keeps a commit waiting only for a moment.
    async fn purged(&self) -> Result<BTreeSet<NameTag>, Refusal> {
        let unknown = |why: String| Refusal::Unavailable(format!("cannot tell whether it was purged, as {why}"));
        let reading = timeout(LINK_PATIENCE, self.whole_log.lock()).await;
        let reading = reading
            .map_err(|_| unknown("the librarians are still reading the log; repeat this in a few minutes".into()))?;
        let outcome = reading.outcome.clone().unwrap_or(Err(Refusal::Broken));
        outcome.map_err(|why| unknown(format!("part of the log cannot be read: {why}")))?;
        Ok(reading.found.purged.clone())
    }
}

impl Archivist {
    /// Begins to read the log. After a failure it does so again only if the names are `wanted` now.
    pub fn read_ahead(&self, wanted: bool, members: &Arc<Members>, keyring: &Arc<Keyring>, archive: &Archive) {
        let members = members.clone();
        self.unmarked.begin(wanted, keyring, archive, move |coded| {
            let members = members.clone();
            async move { read_volume(&members, &coded).await }
        });
    }

    /// The names that the whole log has as purged.
    pub async fn purges_in_the_log(
        &self,
        members: &Arc<Members>,
        keyring: &Arc<Keyring>,
        archive: &Archive,
    ) -> Result<BTreeSet<NameTag>, Refusal> {
        self.read_ahead(true, members, keyring, archive);
        self.unmarked.purged().await
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::{LogEntry, Name, Person, Splice};
    use lanternfold_protocol::keyring::CollectionId;
    use lanternfold_protocol::trust::SigningKey;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_log_is_read_beside_the_commits_goes_on_after_a_failure_and_bars_no_misspelled_name() {
        let (keyring, unmarked, mut archive) =
            (Arc::new(Keyring::from_seed([1; 32], &[])), Unmarked::default(), Archive::default());
        let writes = [
            ("a", Action::Purge, true),
            ("b", Action::Delete, true),
            ("b", Action::Purge, false),
            ("c", Action::Purge, false),
        ];
        let mut items = Vec::new();
        for (at, (name, action, existed)) in (0..).zip(writes) {
            let by = Person { key: SigningKey::generate().public(), holder: String::new() };
            let entries = vec![LogEntry { by, name: Name::new(name).unwrap(), action, existed }];
            let page = LogPage { snapshot: 2, unix_seconds: 0, entries };
            items.push(Item::seal(&keyring.sealer(CollectionId::STAFF).unwrap(), u64::from(at) + 1, &page));
            let with = Some(Coded { bytes: at, root: Digest([at as u8; 32]) });
            archive.splice(&Splice { shelf: Shelf::Log, at, replaces: 0, with, added: Vec::new() });
        }
        for (readable, is_all) in [(0..2, false), (2..4, true)] {
            let items = items.clone();
            unmarked.begin(true, &keyring, &archive, move |Coded { bytes: at, .. }| {
                let read = readable.contains(&at).then(|| vec![items[at as usize].clone()]).ok_or(Refusal::Missing);
                async move {
                    sleep(10 * LINK_PATIENCE).await;
                    read
                }
            });
            let began = Instant::now();
            assert!(unmarked.purged().await.is_err() && began.elapsed() == LINK_PATIENCE);
            sleep(10 * LINK_PATIENCE).await;
            assert_eq!(unmarked.purged().await.is_ok(), is_all);
        }
        let tags = ["a", "b"].map(|name| NameTag::of(&keyring, &Name::new(name).unwrap(), false));
        assert_eq!(unmarked.purged().await, Ok(tags.into()));
    }
}
