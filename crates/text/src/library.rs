//! Makes a whole index, or the recent part that brings an older one up to date.

use std::collections::BTreeMap;

use itertools::Itertools;
use rayon::prelude::*;

use crate::build::{Builder, Layout, Totals};
use crate::cases::{Case, Cases};
use crate::header::{Header, Part};
use crate::text::{Extent, Text};

/// Documents whose texts are in memory together.
const BATCH: usize = 4096;
/// Bounds the recent part, and the header's list of serials.
const MOST_CHANGES: usize = 1000;

/// One snapshot, as an indexer knows it.
pub struct Library<'a> {
    snapshot: u64,
    documents: Vec<Document<'a>>,
    cases: Cases<'a>,
}

/// One that the listing names, with a text or without.
#[derive(Clone)]
pub struct Document<'a> {
    /// Its name and details.
    pub case: Case<'a>,
    /// The listing's number for it.
    pub serial: u64,
    /// A hash of its name, serial, bytes and details.
    pub version: u64,
    /// `None` if it is not to be read, such as the copy of a long PDF's text.
    pub extent: Option<&'a Extent>,
}

/// A header, and the blocks of its last part.
pub struct Built {
    /// For readers.
    pub header: Header,
    /// None is longer than the layout says.
    pub blocks: Vec<Vec<u8>>,
}

/// What an indexer remembers of a main part, to tell what has changed since.
pub struct Main {
    part: Part,
    /// By serial.
    versions: BTreeMap<u64, u64>,
}

impl<'a> Library<'a> {
    /// The documents may be in any order.
    pub fn new(snapshot: u64, mut documents: Vec<Document<'a>>) -> Self {
        documents.sort_unstable_by_key(|document| document.serial);
        let cases = documents.iter().map(|document| (document.case.clone(), document.extent)).collect();
        Self { snapshot, documents, cases }
    }

    /// The usual layout for its size.
    pub fn layout(&self, block_bytes: usize) -> Layout {
        Layout::new(block_bytes, totals(&self.documents))
    }

    /// Whether an index with this header has all of its documents as they are now.
    pub fn is_indexed_by(&self, header: &Header) -> bool {
        header.contents == self.contents()
    }

    /// An index with a main part alone. `load` is asked once for each document that has an extent.
    pub fn whole<E: Send>(
        &self,
        layout: Layout,
        load: impl Fn(&str) -> Result<Text, E> + Sync,
    ) -> Result<(Built, Main), E> {
        let (part, blocks) = self.part(layout, &self.documents.iter().collect_vec(), load)?;
        let main = Main { part, versions: self.versions() };
        Ok((Built { header: self.header(&main), blocks }, main))
    }

    /// The recent part that goes with `main`, or `None` if the whole index is better made anew.
    pub fn recent<E: Send>(
        &self,
        main: &Main,
        layout: Layout,
        load: impl Fn(&str) -> Result<Text, E> + Sync,
    ) -> Result<Option<Built>, E> {
        let (now, then) = (self.versions(), &main.versions);
        let outdated = then.iter().filter(|(serial, version)| now.get(serial) != Some(version));
        let outdated = outdated.map(|(&serial, _)| serial).collect_vec();
        let documents = self.documents.iter().filter(|it| then.get(&it.serial) != Some(&it.version)).collect_vec();
        // Readers take a serial that is not outdated, and not beyond the main part's, to be the main part's.
        let is_misplaced = |it: &&Document| it.serial <= main.part.last_serial && !then.contains_key(&it.serial);
        let is_much = outdated.len() + documents.len() > MOST_CHANGES || documents.iter().any(is_misplaced);
        if main.part.blocks() <= layout.small_blocks || is_much {
            return Ok(None);
        }
        let (part, blocks) = self.part(layout, &documents, load)?;
        let header = Header { parts: vec![main.part.clone(), part], outdated, ..self.header(main) };
        Ok(Some(Built { header, blocks }))
    }

    fn part<E: Send>(
        &self,
        layout: Layout,
        documents: &[&Document<'a>],
        load: impl Fn(&str) -> Result<Text, E> + Sync,
    ) -> Result<(Part, Vec<Vec<u8>>), E> {
        let mut builder = Builder::new(layout, &self.cases, totals(&self.documents), totals(documents.iter().copied()));
        let load = |&&Document { ref case, serial, extent, .. }: &&Document<'a>| {
            Ok((case.name, serial, extent.map(|_| load(case.name)).transpose()?))
        };
        for batch in documents.chunks(BATCH) {
            builder.add(&batch.par_iter().map(load).collect::<Result<Vec<_>, E>>()?);
        }
        Ok(builder.finish())
    }

    fn header(&self, main: &Main) -> Header {
        let Totals { with_words, without_text, .. } = totals(&self.documents);
        let (snapshot, parts) = (self.snapshot, vec![main.part.clone()]);
        Header { snapshot, contents: self.contents(), with_words, without_text, parts, outdated: Vec::new() }
    }

    fn contents(&self) -> [u8; 8] {
        self.documents.iter().fold(0_u64, |sum, document| sum.wrapping_add(document.version)).to_le_bytes()
    }

    fn versions(&self) -> BTreeMap<u64, u64> {
        self.documents.iter().map(|document| (document.serial, document.version)).collect()
    }
}

fn totals<'a>(documents: impl IntoIterator<Item = &'a Document<'a>>) -> Totals {
    documents.into_iter().filter_map(|document| document.extent).collect()
}
