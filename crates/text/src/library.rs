//! Makes a whole index, or the recent part that brings an older one up to date.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rayon::prelude::*;

use crate::build::{Builder, Layout, Totals};
use crate::cases::{Case, Cases};
use crate::hashes::name_key;
use crate::header::{Header, Part};
use crate::roll::Roll;
use crate::text::{Extent, Text};

/// Documents whose texts are in memory together.
const BATCH: usize = 4096;
/// Bounds the recent part, and the header's lists of keys.
const MOST_CHANGES: usize = 1000;

/// One snapshot, as an indexer knows it.
pub struct Library<'a> {
    snapshot: u64,
    documents: Vec<Document<'a>>,
    cases: Cases<'a>,
}

/// Everything that the listing names must be here, with a text or without, since devices number their listings.
#[derive(Clone)]
pub struct Document<'a> {
    /// Its name and details.
    pub case: Case<'a>,
    /// A hash of its name, bytes and details.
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
    buckets: u32,
    versions: Versions,
}

/// By name key. The header knows documents by key alone, so the few that share one change together.
type Versions = BTreeMap<u64, BTreeSet<u64>>;

impl<'a> Library<'a> {
    /// The documents may be in any order.
    pub fn new(snapshot: u64, documents: Vec<Document<'a>>) -> Self {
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
        let (roll, mut documents) = (Roll::new(layout.block_bytes), self.documents.iter().collect_vec());
        let roll_blocks = roll.call(&mut documents, |document| document.case.name);
        let (part, mut blocks) = self.part(layout, &documents, load)?;
        blocks.extend(roll_blocks);
        let main = Main { part, buckets: roll.buckets(), versions: self.versions() };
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
        let outdated = then.iter().filter(|(key, versions)| now.get(key) != Some(versions));
        let outdated = outdated.flat_map(|(key, versions)| versions.iter().map(|_| *key)).collect_vec();
        let keyed = self.documents.iter().map(|document| (name_key(document.case.name), document));
        let recent = keyed.filter(|(key, _)| then.get(key) != now.get(key));
        let (recent, documents): (Vec<_>, Vec<_>) = recent.sorted_by_key(|(key, it)| (*key, it.case.name)).unzip();
        if main.part.blocks() <= layout.small_blocks || outdated.len() + recent.len() > MOST_CHANGES {
            return Ok(None);
        }
        let (part, blocks) = self.part(layout, &documents, load)?;
        let header = Header { parts: vec![main.part.clone(), part], outdated, recent, ..self.header(main) };
        Ok(Some(Built { header, blocks }))
    }

    fn part<E: Send>(
        &self,
        layout: Layout,
        documents: &[&Document<'a>],
        load: impl Fn(&str) -> Result<Text, E> + Sync,
    ) -> Result<(Part, Vec<Vec<u8>>), E> {
        let mut builder = Builder::new(layout, &self.cases, totals(&self.documents), totals(documents.iter().copied()));
        let load = |&&Document { ref case, extent, .. }: &&Document<'a>| {
            Ok((case.name, extent.map(|_| load(case.name)).transpose()?))
        };
        for batch in documents.chunks(BATCH) {
            builder.add(&batch.par_iter().map(load).collect::<Result<Vec<_>, E>>()?);
        }
        Ok(builder.finish())
    }

    fn header(&self, main: &Main) -> Header {
        let Totals { with_words, without_text, .. } = totals(&self.documents);
        let (snapshot, buckets, parts) = (self.snapshot, main.buckets, vec![main.part.clone()]);
        Header { snapshot, contents: self.contents(), with_words, without_text, buckets, parts, ..Header::default() }
    }

    fn contents(&self) -> [u8; 8] {
        self.documents.iter().fold(0_u64, |sum, document| sum.wrapping_add(document.version)).to_le_bytes()
    }

    fn versions(&self) -> Versions {
        let mut versions = Versions::new();
        for document in &self.documents {
            versions.entry(name_key(document.case.name)).or_default().insert(document.version);
        }
        versions
    }
}

fn totals<'a>(documents: impl IntoIterator<Item = &'a Document<'a>>) -> Totals {
    documents.into_iter().filter_map(|document| document.extent).collect()
}
