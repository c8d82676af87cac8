//! Finding a purged document's bytes under other names, in earlier versions, and in other collections.
//!
//! The catalog has no hash of a document, so all that has the same length is read. A purge leaves marks of the lengths and the
//! contents under its name. By those a repeat of it, from any device, finds the copies when the document itself is gone.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use futures::StreamExt;
use lanternfold_client::{Catalog, Client, Error, GenerationId, Listed, Logged, Name, Outage, SiftedCatalog, Stay};
use lanternfold_protocol::catalog::{Action, Change, NameTag, Opened, Shelf, Version};
use lanternfold_protocol::keyring::{Keyring, Trace};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;

/// Rounds in a row in which nothing more may be read. Writes take stripes and volumes away as they are being read.
const FRUITLESS_ROUNDS: usize = 3;

/// A length, and what [`Opened::content`] gives.
pub type Content = (u32, Digest);

/// A document or an earlier version.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Copy {
    pub name: Name,
    /// For a version, the entry that displaced it.
    pub entry: Option<u64>,
    pub content: Content,
    /// That it was read at.
    pub snapshot: u64,
}

/// The bytes that were purged under some names.
pub struct Sought<'a> {
    client: &'a Client,
    names: Vec<Name>,
    /// Those that this run has read. Only the newest leave marks.
    known: HashSet<Content>,
}

/// What is yet to be read.
#[derive(Default)]
struct Unread {
    documents: BTreeSet<Name>,
    versions: BTreeSet<u64>,
}

/// What a purge of `name` leaves of the first of these `contents`. Writes are held against the marks of their own collection
/// alone, and never against those that a search needs, so no refusal tells a writer what another collection had.
pub fn marks_of(keyring: &Keyring, name: &Name, contents: &[Content], is_for_searches: bool) -> Vec<NameTag> {
    let marks = |&(length, content): &Content| {
        let for_searches = [None, Some(content)].map(|content| search_mark(keyring, name, length, content));
        let barring = keyring.mark_of(Trace::of(name.collection(), content));
        std::iter::once(barring).chain(for_searches.into_iter().filter(move |_| is_for_searches))
    };
    contents.iter().flat_map(marks).take(Change::MOST_MARKS).collect()
}

fn search_mark(keyring: &Keyring, name: &Name, length: u32, content: Option<Digest>) -> NameTag {
    keyring.mark_of(Trace::of(name.collection(), Digest::of(&encode(&("purged as", name, length, content)))))
}

/// Those of a document and its versions, newest first, and why any could not be read. The `catalog` must have their names.
pub async fn contents_of(
    client: &Client,
    catalog: &mut SiftedCatalog,
    stays: &[Stay],
) -> (Vec<Content>, Option<Error>) {
    let documents = stays.iter().filter(|stay| stay.is_standing).map(|stay| stay.name.clone()).collect();
    let (versions, mut read) = (stays.iter().flat_map(|stay| &stay.versions).copied().collect(), Vec::new());
    let outcome = Unread { documents, versions }.read(client, catalog, |one| read.push(one)).await;
    read.sort_by_key(|one| std::cmp::Reverse(one.entry.unwrap_or(u64::MAX)));
    let mut seen = HashSet::new();
    (read.into_iter().map(|one| one.content).filter(|&content| seen.insert(content)).collect(), outcome.err())
}

impl<'a> Sought<'a> {
    pub fn new(client: &'a Client, names: Vec<Name>, known: impl IntoIterator<Item = Content>) -> Self {
        Self { client, names, known: known.into_iter().collect() }
    }

    /// In the order of their names. It brings the `catalog` up to date.
    pub async fn find(&self, catalog: &mut SiftedCatalog) -> Result<Vec<Copy>> {
        let client = self.client;
        client.admin().refresh(catalog).await?;
        let (keyring, names) = (client.keyring(), self.names.clone());
        let marks = BTreeSet::from_iter(catalog.archive().purge_marks());
        let is_marked = Arc::new(move |length, content| {
            names.iter().any(|name| marks.contains(&search_mark(&keyring, name, length, content)))
        });
        let lengths = Mutex::new(HashMap::<u32, bool>::from_iter(self.known.iter().map(|&(length, _)| (length, true))));
        let has_a_mark = is_marked.clone();
        let is_sought = Arc::new(move |length| {
            *lengths.lock().expect("nothing panics here").entry(length).or_insert_with(|| has_a_mark(length, None))
        });
        let keeps = is_sought.clone();
        catalog.sift(None, move |_, name, entry| GenerationId::of_block(name).is_none() && keeps(entry.length))?;

        let documents = catalog.listings().flat_map(|(_, listing)| listing.iter()).map(|it| it.to_name()).collect();
        let mut versions = BTreeSet::from_iter(catalog.archive().versions().map(|kept| kept.entry));
        if !versions.is_empty() {
            rule_out(client, catalog, &mut versions, &*is_sought).await;
        }
        let mut copies = Vec::new();
        let note = |one: Copy| {
            let (length, content) = one.content;
            copies.extend((self.known.contains(&one.content) || is_marked(length, Some(content))).then_some(one));
        };
        Unread { documents, versions }.read(client, catalog, note).await?;
        copies.sort();
        Ok(copies)
    }
}

/// Takes out the `versions` that the log shows to have other lengths, which spares reading the whole archive.
async fn rule_out(client: &Client, catalog: &Catalog, versions: &mut BTreeSet<u64>, is_sought: impl Fn(u32) -> bool) {
    let (keyring, tags) = (client.keyring(), BTreeSet::from_iter(catalog.archive().versions().map(|kept| kept.tag)));
    // Of the names that have versions, those whose documents are known to have such a length.
    let (hasher, mut others, mut ruled_out) = (RandomState::new(), HashSet::new(), Vec::new());
    let note = |Logged { number, write, is_kept, is_text, other_name, .. }: Logged| {
        let key = hasher.hash_one(&write.name);
        let was_other = others.remove(&key) && write.existed && !is_text;
        ruled_out.extend((was_other && is_kept).then_some(number));
        let is_other = match write.action {
            Action::Put(length) => !is_sought(length),
            Action::Describe | Action::Reseal | Action::PurgeVersions => was_other,
            Action::MovedHere => other_name.is_some_and(|from| others.contains(&hasher.hash_one(&from))),
            _ => false,
        };
        others.extend((is_other && tags.contains(&NameTag::of(&keyring, &write.name, false))).then_some(key));
    };
    if client.admin().pass_over_log(note).await.is_ok_and(|(log, ..)| log.gap.is_none()) {
        ruled_out.iter().for_each(|entry| _ = versions.remove(entry));
    }
}

impl Unread {
    /// What has left the library meanwhile is passed over.
    async fn read(
        mut self,
        client: &Client,
        catalog: &mut SiftedCatalog,
        mut each: impl FnMut(Copy),
    ) -> Result<(), Error> {
        let mut fruitless = 0;
        loop {
            let before = self.documents.len() + self.versions.len();
            let of_documents = self.read_documents(client, catalog, &mut each).await;
            let Some(failure) = self.read_versions(client, catalog, &mut each).await.or(of_documents) else {
                return Ok(());
            };
            fruitless = if self.documents.len() + self.versions.len() < before { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ROUNDS {
                return Err(failure);
            }
            client.admin().refresh(catalog).await?;
        }
    }

    async fn read_documents(
        &mut self,
        client: &Client,
        catalog: &Catalog,
        each: &mut impl FnMut(Copy),
    ) -> Option<Error> {
        let (keyring, snapshot) = (client.keyring(), catalog.snapshot());
        let listed = self.documents.iter().filter_map(|name| catalog.listed(name));
        let (long, short): (Vec<_>, Vec<_>) = listed.partition(|it| it.parts > 1);
        let mut note = |listed: Listed, content: Option<Digest>| {
            self.documents.remove(&listed.to_name());
            if let Some(content) = content {
                each(Copy { name: listed.to_name(), entry: None, content: (listed.bytes, content), snapshot });
            }
        };
        // Its row has its stub, which tells as much as its bytes.
        for listed in long {
            let lodger = catalog.wide().standing(keyring.tag(&listed.to_name()));
            note(listed, lodger.and_then(|it| content(client, &listed.to_name(), &it.seat())));
        }
        let (mut read, mut failure) = (pin!(client.admin().read_openly(catalog, short.into_iter())), None);
        while let Some(outcome) = read.next().await {
            match outcome {
                Ok((listed, bytes)) => note(listed, bytes.and_then(|bytes| Opened::content_of(&bytes))),
                Err(error) => failure = Some(error),
            }
        }
        failure
    }

    async fn read_versions(
        &mut self,
        client: &Client,
        catalog: &Catalog,
        each: &mut impl FnMut(Copy),
    ) -> Option<Error> {
        let volumes = catalog.archive().shelf(Shelf::Versions).iter();
        let volumes = volumes.filter(|volume| volume.versions.iter().any(|kept| self.versions.contains(&kept.entry)));
        let volumes = Vec::from_iter(volumes.map(|volume| (volume, &volume.coded)));
        let (mut read, mut failure) = (pin!(client.admin().read_volumes(volumes.into_iter())), None);
        while let Some((volume, items)) = read.next().await {
            let items = items.map_err(|refusal| failure = Some(Outage::ArchiveUnreadable(refusal).into()));
            for item in items.iter().flatten().filter(|item| volume.has_version(item.entry)) {
                if self.versions.remove(&item.entry)
                    && let Ok(Version { name, length, seat, .. }) = item.open(&client.keyring())
                    && let Some(content) = content(client, &name, &seat)
                {
                    each(Copy {
                        name,
                        entry: Some(item.entry),
                        content: (length, content),
                        snapshot: catalog.snapshot(),
                    });
                }
            }
        }
        failure
    }
}

fn content(client: &Client, name: &Name, seat: &[u8]) -> Option<Digest> {
    Opened::new(&client.keyring(), client.limits(), name, seat).ok()?.content()
}
