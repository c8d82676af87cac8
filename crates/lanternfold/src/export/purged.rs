//! What an earlier night of a backup must not give back, since it has been purged by a later one.
//!
//! A purge casts doubt on its name, on every name that moves have joined to that, and on its bytes anywhere. Whatever is in
//! doubt is left out, unless the log shows that the later night still has it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_client::{Client, Error, Log, LogPages, Logged, Outage};
use lanternfold_export::LogItem;
use lanternfold_protocol::catalog::{Action, Archive, LogEntry, Name, NameTag, Opened, Shelf};
use lanternfold_protocol::keyring::{CollectionId, Trace};

/// By the later nights that tell of purges, oldest first.
pub struct Purged(Vec<Since>);

/// What one later night tells.
struct Since {
    client: Client,
    /// The entries that the earlier night lacks.
    later: BTreeMap<Name, Vec<Logged>>,
    /// Those of them that are purges, oldest first.
    purges: Vec<Logged>,
    names: BTreeSet<Name>,
    marks: BTreeSet<NameTag>,
    /// Those of the purges. The marks are of bytes within these.
    collections: BTreeSet<CollectionId>,
    /// The later night's.
    archive: Archive,
    /// Whether its log goes on from the earlier night's. After a declared loss it may not, and then tells nothing of that.
    continues: bool,
}

impl Purged {
    /// From clients of those nights.
    pub async fn between(then: &Client, later: &[Client]) -> Result<Self> {
        let (had, old) = log_of(then).await?;
        Ok(Self(stream::iter(later).then(|now| Since::of(&had, &old, now)).try_collect().await?))
    }

    /// For what a name had on the earlier night.
    pub fn covers_document(&self, name: &Name, is_text: bool, bytes: &[u8]) -> bool {
        self.0.iter().any(|since| since.is_in_doubt(name, is_text, bytes) && !since.still_has(name, is_text))
    }

    /// For the version that this entry had displaced by then.
    pub fn covers_version(&self, entry: u64, name: &Name, is_text: bool, bytes: &[u8]) -> bool {
        let is_kept = |since: &Since| since.continues && since.archive.holder_of(entry).is_some();
        self.0.iter().any(|since| since.is_in_doubt(name, is_text, bytes) && !is_kept(since))
    }

    /// Those that the later nights have and the earlier one lacks.
    pub fn marks(&self) -> BTreeSet<NameTag> {
        self.0.iter().flat_map(|since| &since.marks).copied().collect()
    }

    /// A page with which the new library's log tells of the purges, so that no `sync` undoes them. `left_out` are the names
    /// of the documents that were, and the log has so many `entries`.
    pub fn page(
        &self,
        (entries, snapshot): (u64, u64),
        left_out: &BTreeSet<Name>,
        has: impl Fn(&Name) -> bool,
    ) -> Option<LogItem> {
        let all = self.0.iter().flat_map(|since| &since.purges);
        let (last, purges) = (all.clone().next_back()?, all.filter(|one| one.write.action == Action::Purge));
        let mut by = BTreeMap::from_iter(left_out.iter().map(|name| (name, &last.write.by)));
        by.extend(purges.filter(|one| !has(&one.write.name)).map(|one| (&one.write.name, &one.write.by)));
        let write = |(name, by): (&Name, &_)| {
            let existed = left_out.contains(name);
            LogEntry { by: Clone::clone(by), name: name.clone(), action: Action::Purge, existed }.into()
        };
        let (unix_seconds, writes) = (last.unix_seconds, Vec::from_iter(by.into_iter().map(write)));
        (!writes.is_empty()).then_some(LogItem::Page { first: entries + 1, snapshot, unix_seconds, writes })
    }
}

impl Since {
    /// From the earlier night's archive and log.
    async fn of(had: &Archive, old: &Log, now: &Client) -> Result<Self> {
        let (archive, new) = log_of(now).await?;
        let why = "the library has lost part of its log since that night, so nothing tells what it purged";
        ensure!(new.gap.is_none_or(|gap| gap.resumed <= old.end().entries), lanternfold_node::bad_input!("{why}"));
        let is_old = |one: &Logged| {
            old.entry(one.number).is_some_and(|it| (it.snapshot, &it.write) == (one.snapshot, &one.write))
        };
        let since = &new.entries[new.entries.iter().take_while(|one| is_old(one)).count()..];
        let continues = new.end().entries >= old.end().entries
            && since.first().is_none_or(|first| first.number > old.end().entries);

        let is_a_purge = |one: &&Logged| matches!(one.write.action, Action::Purge | Action::PurgeVersions);
        let purges = Vec::from_iter(since.iter().filter(is_a_purge).cloned());
        let (mut joined, mut later) = (BTreeMap::<&Name, Vec<&Name>>::new(), BTreeMap::<_, Vec<_>>::new());
        for one in old.entries.iter().chain(since) {
            one.other_name.iter().for_each(|other| joined.entry(&one.write.name).or_default().push(other));
        }
        let (mut names, mut next) = (BTreeSet::new(), Vec::from_iter(purges.iter().map(|one| &one.write.name)));
        while let Some(name) = next.pop() {
            names.insert(name.clone());
            next.extend(joined.remove(name).into_iter().flatten());
        }
        since.iter().for_each(|one| later.entry(one.write.name.clone()).or_default().push(one.clone()));
        let marks = &BTreeSet::from_iter(archive.purge_marks()) - &had.purge_marks().collect();
        let collections = names.iter().map(Name::collection).collect();
        Ok(Self { client: now.clone(), later, purges, names, marks, collections, archive, continues })
    }

    fn is_in_doubt(&self, name: &Name, is_text: bool, bytes: &[u8]) -> bool {
        let keyring = self.client.keyring();
        let is_marked =
            |content| self.collections.iter().any(|&it| self.marks.contains(&keyring.mark_of(Trace::of(it, content))));
        name.of_pdf().filter(|_| is_text).iter().chain([name]).any(|name| self.names.contains(name))
            || !self.marks.is_empty() && Opened::content_once_stored(self.client.limits(), bytes).is_some_and(is_marked)
    }

    /// Whether the later night has what this name had on the earlier one, as a document or as a version. A text goes wherever its
    /// PDF does.
    fn still_has(&self, name: &Name, is_text: bool) -> bool {
        let (mut owner, mut after) = (name.of_pdf().filter(|_| is_text).unwrap_or_else(|| name.clone()), 0);
        loop {
            let leaves_it =
                |one: &Logged| matches!(one.write.action, Action::Describe | Action::Reseal | Action::PurgeVersions);
            let next_of = |name: &Name| self.later.get(name)?.iter().find(|one| one.number > after && !leaves_it(one));
            let of_the_text = owner.of_text().filter(|_| is_text).and_then(|text| next_of(&text));
            let next = next_of(&owner).into_iter().chain(of_the_text).min_by_key(|one| one.number);
            let Some(next) = next else { return self.continues };
            match (next.write.action, &next.other_name) {
                (Action::MovedAway, Some(to)) => (owner, after) = (to.clone(), next.number),
                _ => return self.continues && next.is_kept,
            }
        }
    }
}

async fn log_of(client: &Client) -> Result<(Archive, Log), Error> {
    let (archive, mut pages) =
        (client.admin().catalog_to_export(None).await?.summary.archive().clone(), LogPages::default());
    let volumes = archive.shelf(Shelf::Log).iter().map(|volume| (volume.coded.root, &volume.coded));
    let mut volumes = Box::pin(client.admin().read_volumes(volumes));
    while let Some((root, items)) = volumes.next().await {
        pages.insert(root, &items.map_err(Outage::ArchiveUnreadable)?)?;
    }
    drop(volumes);
    let log = Log::verify(&archive, &client.keyring(), pages.items(&archive)).map_err(Error::Verification)?;
    Ok((archive, log))
}
