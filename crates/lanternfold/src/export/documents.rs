//! The documents of an export in the making.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use futures::StreamExt;
use lanternfold_client::{Client, Error, Name, Remnant};
use lanternfold_export::{Described, Document, Saved, Writer};
use lanternfold_protocol::catalog::{Catalog, Listed};
use lanternfold_protocol::trust::Digest;

use crate::terminal::bar;

pub struct Documents<'a> {
    client: &'a Client,
    writer: &'a Writer,
    read: BTreeMap<String, Read>,
}

struct Read {
    /// The digests of the stripes that it was seated in. While those stay, so does the document.
    stripes: Vec<Digest>,
    /// `None` if its writer stored what does not expand.
    saved: Option<Saved>,
}

impl<'a> Documents<'a> {
    pub fn new(client: &'a Client, writer: &'a Writer) -> Self {
        Self { client, writer, read: BTreeMap::new() }
    }

    /// Takes from an earlier export the documents whose stripes are unchanged, and whose files there are still sound.
    /// Returns how many.
    pub fn take_over(&mut self, catalog: &Catalog, from: &Path, earlier: Vec<Document>) -> Result<usize> {
        for Document { name, saved, stripes, .. } in earlier {
            let Some(listed) = catalog.listing().get(&name) else { continue };
            if stripes == self.client.admin().stripes_of(catalog, &name)
                && !self.read.contains_key(&name)
                && let Ok(bytes) = saved.read(from)
            {
                let saved =
                    Some(self.writer.save_document(&name, listed.is_text, &bytes, Some(&from.join(saved.file)))?);
                self.read.insert(name, Read { stripes, saved });
            }
        }
        Ok(self.read.len())
    }

    pub fn drop_outdated(&mut self, catalog: &Catalog) -> Result<()> {
        let is_outdated = |name: &String, old: &mut Read| self.client.admin().stripes_of(catalog, name) != old.stripes;
        let mut files = self.read.extract_if(.., is_outdated).filter_map(|(_, old)| old.saved);
        Ok(files.try_for_each(|saved| self.writer.remove(&saved))?)
    }

    pub fn missing<'c>(&self, catalog: &'c Catalog) -> impl Iterator<Item = Listed<'c>> {
        catalog.listing().iter().filter(|listed| !self.read.contains_key(listed.name))
    }

    /// Returns why a stripe could not be read, if any could not.
    pub async fn fetch_missing(&mut self, catalog: &Catalog) -> Result<Option<Error>> {
        let missing: Vec<_> = self.missing(catalog).collect();
        let progress = bar("Exporting", "{percent}%", missing.len() as u64);
        let (mut documents, mut failure) =
            (std::pin::pin!(self.client.admin().read_openly(catalog, missing.into_iter())), None);
        while let Some(outcome) = documents.next().await {
            match outcome {
                Ok((listed, bytes)) => self.add(catalog, listed, bytes).map(|()| progress.inc(1))?,
                Err(error) => failure = Some(error),
            }
        }
        Ok(failure)
    }

    /// Takes what it can from the stripes that the unreadable ones replaced. An earlier version goes into older/.
    pub async fn salvage(&mut self, catalog: &Catalog) -> Result<()> {
        let names = self.missing(catalog).filter_map(|listed| Name::stored(listed.name).ok()).collect();
        let remnants = self.client.admin().remnants_at_hand(catalog.id(), names).await.unwrap_or_default();
        let older = Writer { dir: self.writer.dir.join("older") };
        for (name, Remnant { bytes, is_current }) in remnants {
            let Some(listed) = catalog.listing().get(name.as_str()) else { continue };
            match is_current {
                true => self.add(catalog, listed, Some(bytes))?,
                false => _ = older.save_document(listed.name, listed.is_text, &bytes, None)?,
            }
        }
        Ok(())
    }

    fn add(&mut self, catalog: &Catalog, Listed { name, is_text, .. }: Listed, bytes: Option<Vec<u8>>) -> Result<()> {
        let saved = bytes.map(|bytes| self.writer.save_document(name, is_text, &bytes, None)).transpose()?;
        self.read.insert(name.into(), Read { stripes: self.client.admin().stripes_of(catalog, name), saved });
        Ok(())
    }

    /// The names of those that do not expand.
    pub fn damaged(&self) -> impl Iterator<Item = &str> {
        self.read.iter().filter(|(_, read)| read.saved.is_none()).map(|(name, _)| &**name)
    }

    /// For the index.
    pub fn lines(&self, catalog: &Catalog) -> Vec<Document> {
        let (listing, snapshot) = (catalog.listing(), catalog.snapshot());
        let is_saved = |name: &str| self.read.get(name).is_some_and(|read| read.saved.is_some());
        let line = |Listed { name, details, parts, .. }: Listed| {
            let Read { stripes, saved } = self.read.get(name)?;
            let text = Name::stored(name).ok().and_then(|name| listing.get(name.of_text()?.as_str()));
            Some(Document {
                name: name.into(),
                saved: saved.clone()?,
                described: Described::from(&details.owned()),
                stripes: stripes.clone(),
                snapshot,
                hashed: true,
                long: parts > 1,
                text_missing: text.is_some_and(|text| text.is_text && !is_saved(text.name)),
            })
        };
        listing.iter().filter_map(line).collect()
    }
}
