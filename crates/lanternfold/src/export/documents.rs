//! The documents of an export in the making.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use futures::StreamExt;
use lanternfold_client::{Client, Error, Name, Remnant, SpooledCatalog};
use lanternfold_export::{Described, Document, Saved, Writer};
use lanternfold_protocol::catalog::{Details, Entry, Listed, Part, Table};
use lanternfold_protocol::trust::Digest;
use serde::{Deserialize, Serialize};

use super::Purged;
use super::ledger::{Ledger, Ledgers};
use crate::terminal::bar;

/// So many names are in memory while their documents are read.
const BATCH: usize = 1 << 16;

pub struct Documents<'a> {
    client: &'a Client,
    writer: &'a Writer,
    /// By name.
    read: Ledger<'a, Read>,
    /// The same, for those that have yet to be found in a newer snapshot.
    doubted: Ledger<'a, Read>,
    /// The same, for those of an earlier export.
    earlier: Ledger<'a, Read>,
    /// By [place](place_of).
    missing: Ledger<'a, (Name, Entry)>,
    /// Those that do not expand.
    damaged: BTreeSet<Name>,
    purged: Option<&'a Purged>,
    /// Those that it covers.
    pub left_out: BTreeSet<Name>,
}

#[derive(Serialize, Deserialize)]
struct Read {
    /// The digests of the stripes that it was seated in. While those stay, so does the document.
    stripes: Vec<Digest>,
    /// `None` if its writer stored what does not expand.
    saved: Option<Saved>,
    is_text: bool,
}

impl<'a> Documents<'a> {
    pub fn new(
        client: &'a Client,
        writer: &'a Writer,
        ledgers: &'a Ledgers,
        purged: Option<&'a Purged>,
    ) -> Result<Self> {
        let (read, doubted, earlier) = (ledgers.open("read")?, ledgers.open("doubted")?, ledgers.open("earlier")?);
        let (missing, [damaged, left_out]) = (ledgers.open("missing")?, Default::default());
        Ok(Self { client, writer, read, doubted, earlier, missing, damaged, purged, left_out })
    }

    pub fn note_earlier(&mut self, Document { name, saved, stripes, .. }: Document) -> Result<()> {
        let Ok(name) = Name::stored(&name) else { return Ok(()) };
        self.earlier.insert(&key_of(&name), &Read { stripes, saved: Some(saved), is_text: false })
    }

    /// Finds out what is missing of this snapshot, and takes out what it no longer has. From the earlier export in `from`
    /// it takes the documents whose stripes are unchanged, and whose files there are still sound. Returns how many.
    pub async fn survey(&mut self, catalog: &SpooledCatalog, from: Option<&Path>) -> Result<usize> {
        std::mem::swap(&mut self.read, &mut self.doubted);
        while self.missing.pop()?.is_some() {}
        self.damaged.clear();
        let mut taken = 0;
        for page in catalog.pages() {
            for (listed, entry) in page?.entries() {
                let (name, stripes) = (listed.to_name(), self.stripes_of(catalog, entry));
                match self.doubted.remove(&key_of(&name))? {
                    Some(read) if read.stripes == stripes => {
                        self.note(name, &read)?;
                        continue;
                    }
                    outdated => self.take_out(outdated)?,
                }
                let earlier = self.earlier.get(&key_of(&name))?.filter(|earlier| earlier.stripes == stripes);
                if let Some((from, saved)) = from.zip(earlier.and_then(|earlier| earlier.saved))
                    && let Ok(bytes) = saved.read(from)
                {
                    self.add(catalog, name, entry, Some(bytes), Some(&from.join(saved.file)))?;
                    taken += 1;
                } else {
                    self.missing.insert(&place_of(&name, entry), &(name, entry))?;
                }
            }
            // The servers' holding is renewed by this same task.
            tokio::task::yield_now().await;
        }
        while let deleted @ Some(_) = self.doubted.pop()? {
            self.take_out(deleted)?;
        }
        Ok(taken)
    }

    pub fn missing(&self) -> Result<impl Iterator<Item = Result<(Name, Entry)>>> {
        self.missing.after(&[])
    }

    pub fn count_missing(&self) -> Result<usize> {
        self.missing.len()
    }

    /// Returns why a stripe could not be read, if any could not.
    pub async fn fetch_missing(&mut self, catalog: &SpooledCatalog) -> Result<Option<Error>> {
        let progress = bar("Exporting", "{percent}%", self.missing.len()? as u64);
        let (mut reached, mut failure) = (Vec::new(), None);
        loop {
            let batch: Vec<_> = self.missing.after(&reached)?.take(BATCH).collect::<Result<_>>()?;
            let Some((name, entry)) = batch.last() else { return Ok(failure) };
            reached = place_of(name, *entry);
            let batch = BTreeMap::from_iter(batch.into_iter().map(|(name, entry)| (name, (entry, Details::default()))));
            let excerpt = catalog.excerpt(&batch);
            let wanted = excerpt.listings().flat_map(|(_, listing)| listing.iter());
            let mut documents = std::pin::pin!(self.client.admin().read_openly(&excerpt, wanted));
            while let Some(outcome) = documents.next().await {
                match outcome.map(|(listed, bytes)| (listed.to_name(), bytes)) {
                    Ok((name, bytes)) => {
                        let (entry, _) = batch[&name];
                        self.add(catalog, name, entry, bytes, None).map(|()| progress.inc(1))?
                    }
                    Err(error) => failure = Some(error),
                }
            }
        }
    }

    /// Takes what was found in the stripes that the unreadable ones replaced. An earlier version goes into older/.
    pub fn salvage(&mut self, catalog: &SpooledCatalog, remnants: BTreeMap<Name, Remnant>) -> Result<()> {
        let missing: BTreeMap<_, _> = self.missing()?.collect::<Result<_>>()?;
        for (name, Remnant { bytes, is_current }) in remnants {
            match missing.get(&name) {
                Some(&entry) if is_current => self.add(catalog, name, entry, Some(bytes), None)?,
                entry => {
                    let is_text = entry.is_some_and(|entry| entry.is_text);
                    self.writer.older()?.save_within(&self.client.keyring(), &name, is_text, &bytes, None)?;
                }
            }
        }
        Ok(())
    }

    /// `same` is a file that has these bytes.
    fn add(
        &mut self,
        catalog: &SpooledCatalog,
        name: Name,
        entry: Entry,
        bytes: Option<Vec<u8>>,
        same: Option<&Path>,
    ) -> Result<()> {
        if self.purged.is_some_and(|it| it.covers_document(&name, entry.is_text, bytes.as_deref().unwrap_or_default()))
        {
            self.missing.remove(&place_of(&name, entry))?;
            self.left_out.extend((!entry.is_text).then_some(name));
            return Ok(());
        }
        let saved =
            bytes.map(|bytes| self.writer.save_within(&self.client.keyring(), &name, entry.is_text, &bytes, same));
        self.missing.remove(&place_of(&name, entry))?;
        self.note(
            name,
            &Read { stripes: self.stripes_of(catalog, entry), saved: saved.transpose()?, is_text: entry.is_text },
        )
    }

    /// Only its own bytes may show that a PDF is purged, and those are read after its text.
    pub fn take_out_texts_of_the_purged(&mut self) -> Result<()> {
        for text in self.left_out.iter().filter_map(Name::of_text) {
            if self.read.get(&key_of(&text))?.is_some_and(|read| read.is_text) {
                let read = self.read.remove(&key_of(&text))?;
                self.take_out(read)?;
            }
        }
        Ok(())
    }

    /// It errs towards yes.
    pub fn has(&self, name: &Name) -> bool {
        !matches!(self.read.get(&key_of(name)), Ok(None))
    }

    fn note(&mut self, name: Name, read: &Read) -> Result<()> {
        self.read.insert(&key_of(&name), read)?;
        self.damaged.extend(read.saved.is_none().then_some(name));
        Ok(())
    }

    fn take_out(&self, read: Option<Read>) -> Result<()> {
        Ok(read.and_then(|read| read.saved).map_or(Ok(()), |saved| self.writer.remove(&saved))?)
    }

    fn stripes_of(&self, catalog: &SpooledCatalog, entry: Entry) -> Vec<Digest> {
        let (stripe, _) = self.client.members().roster.scheme.stripe_and_seat(entry.slot);
        catalog.summary.stripes().get(stripe).into_iter().flatten().map(|stripe| stripe.digest).collect()
    }

    /// The names of those that do not expand.
    pub fn damaged(&self) -> impl Iterator<Item = &str> {
        self.damaged.iter().map(Name::as_str)
    }

    /// For the index.
    pub fn lines(&self, catalog: &SpooledCatalog) -> Result<impl Iterator<Item = Result<Document>>> {
        let texts = self.missing()?.filter(|missing| !matches!(missing, Ok((_, entry)) if !entry.is_text));
        let missing_texts: BTreeMap<_, _> = texts.collect::<Result<_>>()?;
        let line = move |listed: Listed| -> Result<Option<Document>> {
            let name = listed.to_name();
            let Some(Read { stripes, saved: Some(saved), .. }) = self.read.get(&key_of(&name))? else {
                return Ok(None);
            };
            let text_missing = match name.of_text() {
                Some(text) if self.damaged.contains(&text) => {
                    self.read.get(&key_of(&text))?.is_some_and(|it| it.is_text)
                }
                text => text.is_some_and(|text| missing_texts.contains_key(&text)),
            };
            Ok(Some(Document {
                name: name.to_stored().into(),
                saved,
                described: Described::from(&listed.details.owned()),
                stripes,
                snapshot: catalog.summary.id().number,
                long: listed.parts > 1,
                hashed: true,
                text_missing,
            }))
        };
        Ok(catalog.pages().flat_map(move |page: Result<Table, Error>| match page {
            Ok(page) => page.iter().filter_map(|listed| line(listed).transpose()).collect(),
            Err(error) => vec![Err(error.into())],
        }))
    }
}

fn key_of(name: &Name) -> Vec<u8> {
    [&name.collection().0.to_be_bytes(), name.as_str().as_bytes()].concat()
}

/// It brings together the documents of a stripe, and all the long ones.
fn place_of(name: &Name, entry: Entry) -> Vec<u8> {
    let slot = if entry.is_long() { u32::MAX } else { entry.slot.0 };
    [&slot.to_be_bytes(), &key_of(name)[..]].concat()
}
