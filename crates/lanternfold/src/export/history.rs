//! The log and the earlier versions of an export in the making. A volume never changes, so they go by their volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use futures::StreamExt;
use lanternfold_client::{Client, Error, Log, LogPages};
use lanternfold_export::{Described, Export, LogItem, Saved, Version, Writer};
use lanternfold_protocol::catalog::{self, Catalog, Item, KeptVersion, Lodger, NameTag, Opened, Shelf, Volume};
use lanternfold_protocol::trust::Digest;

use super::Purged;
use crate::terminal::bar;

pub struct History<'a> {
    client: &'a Client,
    writer: &'a Writer,
    pages: LogPages,
    /// By entry.
    versions: BTreeMap<u64, Version>,
    /// What stands for each version that does not expand, by entry.
    damaged: BTreeMap<u64, String>,
    purged: Option<&'a Purged>,
    /// Those that it covers, and long versions of which only the stub is left.
    given_up: BTreeSet<u64>,
    /// The stubs of those whose rows could not be read.
    rowless: BTreeMap<u64, (Lodger, Item)>,
    /// What earlier rows have of them.
    salvaged: BTreeMap<Lodger, Vec<u8>>,
}

impl<'a> History<'a> {
    pub fn new(client: &'a Client, writer: &'a Writer, purged: Option<&'a Purged>) -> Self {
        Self {
            client,
            writer,
            pages: LogPages::default(),
            versions: BTreeMap::new(),
            damaged: BTreeMap::new(),
            purged,
            given_up: BTreeSet::new(),
            rowless: BTreeMap::new(),
            salvaged: BTreeMap::new(),
        }
    }

    /// Takes from an earlier export the versions that are still kept in the same volumes, if their files there are sound.
    pub fn take_over(&mut self, catalog: &Catalog, from: &Path) -> Result<()> {
        let kept = kept(catalog);
        for version in Export::versions_in(from).into_iter().filter(|it| kept.contains(&(it.entry, it.volume))) {
            let read = |saved: &Saved| saved.read(from).map(|bytes| (bytes, from.join(&saved.file)));
            let (Ok(own), Ok(text)) = (read(&version.saved), version.text.as_ref().map(read).transpose()) else {
                continue;
            };
            let save = |is_text, (bytes, same): (Vec<u8>, std::path::PathBuf)| {
                self.writer.save_version(version.entry, is_text, &bytes, Some(&same))
            };
            let (saved, text) = (save(false, own)?, text.map(|text| save(true, text)).transpose()?);
            self.versions.insert(version.entry, Version { saved, text, ..version });
        }
        Ok(())
    }

    /// Takes out what has been purged, has expired, or lies in another volume now.
    pub fn drop_outdated(&mut self, catalog: &Catalog) -> Result<()> {
        let kept = kept(catalog);
        self.damaged.retain(|&entry, _| catalog.archive().holder_of(entry).is_some());
        for (_, Version { saved, text, .. }) in
            self.versions.extract_if(.., |_, it| !kept.contains(&(it.entry, it.volume)))
        {
            [saved].iter().chain(&text).try_for_each(|saved| self.writer.remove(saved))?;
        }
        Ok(())
    }

    /// The volumes that are yet to be read.
    pub fn missing<'c>(&self, catalog: &'c Catalog) -> impl Iterator<Item = (Shelf, &'c Volume)> {
        let shelf = |shelf| catalog.archive().shelf(shelf).iter().map(move |volume| (shelf, &**volume));
        let pages = shelf(Shelf::Log).filter(|(_, volume)| !self.pages.has(&root(volume)));
        pages.chain(shelf(Shelf::Versions).filter(|(_, volume)| volume.versions.iter().any(|it| !self.has(it.entry))))
    }

    /// Returns why a volume could not be read, if any could not.
    pub async fn fetch_missing(&mut self, catalog: &Catalog) -> Result<Option<Error>> {
        let missing: Vec<_> = self.missing(catalog).map(|(shelf, volume)| ((shelf, volume), &volume.coded)).collect();
        let progress = bar("Exporting the history", "{percent}%", missing.len() as u64);
        let (mut volumes, mut failure) = (std::pin::pin!(self.client.admin().read_volumes(missing.into_iter())), None);
        while let Some(((shelf, volume), items)) = volumes.next().await {
            match (shelf, items) {
                (_, Err(refusal)) => failure = Some(lanternfold_client::Outage::ArchiveUnreadable(refusal).into()),
                (Shelf::Log, Ok(items)) => self.pages.insert(root(volume), &items)?,
                // A volume may still have the bytes of purged versions, which it no longer lists.
                (Shelf::Versions, Ok(items)) => {
                    for &kept in &volume.versions {
                        failure = self.add(catalog, volume, kept, &items).await?.or(failure);
                    }
                }
            }
            progress.inc(1);
        }
        Ok(failure)
    }

    /// Takes the versions that are missing from these `items` of earlier volumes, and from earlier rows. Returns why it could
    /// not look for those, if it could not.
    pub async fn salvage(&mut self, catalog: &Catalog, items: Vec<Item>) -> Result<Option<Error>> {
        self.add_those_kept(catalog, items).await?;
        let (lodgers, stubs): (Vec<_>, _) = std::mem::take(&mut self.rowless).into_values().unzip();
        if !lodgers.is_empty() {
            match self.client.admin().long_remnants_at_hand(catalog, lodgers).await {
                Ok(found) => self.salvaged = found,
                Err(error) => return Ok(Some(error)),
            }
        }
        self.add_those_kept(catalog, stubs).await.map(|()| None)
    }

    async fn add_those_kept(&mut self, catalog: &Catalog, items: Vec<Item>) -> Result<()> {
        let mut items = BTreeMap::from_iter(items.into_iter().map(|item| (item.entry, item)));
        for volume in catalog.archive().shelf(Shelf::Versions) {
            for &kept in &volume.versions {
                if let Some(item) = items.remove(&kept.entry) {
                    self.add(catalog, volume, kept, &[item]).await?;
                }
            }
        }
        Ok(())
    }

    fn has(&self, entry: u64) -> bool {
        self.versions.contains_key(&entry) || self.damaged.contains_key(&entry) || self.given_up.contains(&entry)
    }

    /// Returns why a long version could not be read, if it could not.
    async fn add(
        &mut self,
        catalog: &Catalog,
        volume: &Volume,
        KeptVersion { entry, tag }: KeptVersion,
        items: &[Item],
    ) -> Result<Option<Error>> {
        if self.has(entry) {
            return Ok(None);
        }
        let keyring = self.client.keyring();
        let unseal = |name: &_, seat: &[u8]| Opened::new(&keyring, self.client.limits(), name, seat).ok();
        let item = items.iter().find(|item| item.entry == entry);
        let version: Option<catalog::Version> = item.and_then(|item| item.open(&keyring).ok());
        let opened = version.as_ref().and_then(|version| unseal(&version.name, &version.seat));
        let mut stored = Vec::new();
        if let Some(lodger) = opened.as_ref().and_then(Opened::lodger) {
            match self.client.admin().read_long_version(catalog, lodger).await {
                Ok(Some(found)) => stored = found,
                Ok(None) => {
                    self.given_up.insert(entry);
                    return Ok(None);
                }
                Err(_) if let Some(found) = self.salvaged.get(&lodger) => stored = found.clone(),
                Err(error) => {
                    self.rowless.extend(item.map(|item| (entry, (lodger, item.clone()))));
                    return Ok(Some(error));
                }
            }
        }
        let open = |version: &catalog::Version| {
            let text =
                version.text.as_ref().map(|(_, seat)| unseal(&version.name.of_text()?, seat)?.unpack(Vec::new()).ok());
            let text = text.map(|text| text.ok_or(())).transpose().ok()?;
            Some((opened?.unpack(stored).ok()?, text))
        };
        let Some(((bytes, text), version)) = version.as_ref().and_then(open).zip(version.as_ref()) else {
            self.damaged.insert(entry, format!("the version of entry {entry}"));
            return Ok(None);
        };
        let was_text = tag != NameTag::of(&keyring, &version.name, false);
        if self.purged.is_some_and(|purged| purged.covers_version(entry, &version.name, was_text, &bytes)) {
            self.given_up.insert(entry);
            return Ok(None);
        }
        let version = Version {
            entry,
            name: version.name.to_stored().into(),
            saved: self.writer.save_version(entry, false, &bytes, None)?,
            described: Described::from(&version.details),
            text: text.map(|text| self.writer.save_version(entry, true, &text, None)).transpose()?,
            is_text: version.is_text,
            was_text,
            since_ms: volume.last_ms,
            volume: root(volume),
        };
        self.versions.insert(entry, version);
        Ok(None)
    }

    pub fn damaged(&self) -> impl Iterator<Item = &str> {
        self.damaged.values().map(String::as_str)
    }

    pub fn versions(&self) -> Vec<Version> {
        self.versions.values().cloned().collect()
    }

    /// The log, if all of it was read and it leads to the hash that the manifests lead to.
    pub fn log(&self, catalog: &Catalog) -> Result<impl Iterator<Item = Result<LogItem>>, lanternfold_client::Error> {
        let (items, keyring) = (self.pages.items(catalog.archive()), self.client.keyring());
        self.pages.require_keys(catalog.archive(), &keyring, &self.client.members().roster)?;
        Log::pass_over(catalog.archive(), &keyring, items.clone(), drop)
            .map_err(lanternfold_client::Error::Verification)?;
        Ok(items.filter_map(move |item| LogItem::of(&keyring, &item).map_err(Into::into).transpose()))
    }
}

/// Each version's entry, and the root of its volume.
fn kept(catalog: &Catalog) -> BTreeSet<(u64, Digest)> {
    let volumes = catalog.archive().shelf(Shelf::Versions).iter();
    volumes.flat_map(|volume| volume.versions.iter().map(|kept| (kept.entry, root(volume)))).collect()
}

fn root(volume: &Volume) -> Digest {
    volume.coded.root
}
