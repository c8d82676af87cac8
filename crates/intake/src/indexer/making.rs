//! Reads the documents of one part, builds it, and stores its blocks.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use futures::StreamExt;
use lanternfold_client::search::{Hit, IndexKeys, Record, case_of};
use lanternfold_client::{Catalog, Client, Listed, Name};
use lanternfold_protocol::catalog::{Generation, GenerationId, Tally, WriteId};
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Builder, Built, Contents, Document, Keys, Layout, Part, Scratch, Source, Text};

use super::cache::Cache;
use super::kept::{Circumstances, Kept};
use super::{Error, SMALL_BLOCKS, Settings, Unread, reading};

/// Documents that are read together. A stripe is fetched once for each such batch that has any of its documents.
const BATCH: usize = 1 << 18;
/// Blocks that are in memory while they are stored.
const BLOCKS_AT_ONCE: usize = 24 * 96;
/// Rounds in a row that may bring no document before an update gives up.
pub const FRUITLESS_ROUNDS: u32 = 3;

/// Several parts may be made at once.
pub struct Maker {
    pub client: Client,
    pub settings: Settings,
    pub cache: Arc<Cache>,
    pub kept: Kept,
    /// Once a file of the cache has been found missing or damaged, each is checked before a build relies on it.
    pub doubts_cache: AtomicBool,
    /// A shelf whose lists fill so many stripes is dealt.
    pub dealt_from: AtomicUsize,
    /// A large library's main part of so many blocks is swept for a purge.
    pub swept_from: AtomicU32,
}

/// What a part is to be made of.
#[derive(Clone)]
pub struct Order {
    pub catalog: Catalog,
    /// The parts that it follows, and the names that have changed since those. Without any, it has all documents.
    pub earlier: Vec<Contents>,
    pub names: Vec<Name>,
    /// An index whose documents need not be read again.
    pub known: Vec<Contents>,
    /// That index has the text of all that was written by this snapshot.
    pub known_read: u64,
    /// What has not been read by then is left without its text.
    pub deadline: Option<Instant>,
    /// Whether it is the part that is made anew at every update.
    pub is_recent: bool,
    pub circumstances: Circumstances,
}

/// A part whose documents have been read.
pub struct Draft {
    pub order: Order,
    pub builder: Builder,
    /// See [`lanternfold_text::Header::read`].
    pub read: u64,
    pub has_text: bool,
    /// Whether any PDF lacks text.
    pub has_scans: bool,
    /// Those that are to be read again, with the reason if it was not a lack of time.
    pub unread: Unread,
    /// How the name of each of its files in the cache begins.
    cached: Vec<u64>,
}

/// A part that the library has.
#[derive(Clone)]
pub struct Stored {
    pub snapshot: u64,
    /// See [`lanternfold_text::Header::read`].
    pub read: u64,
    /// See [`lanternfold_text::Header::contents`].
    pub hash: [u8; 8],
    /// See [`lanternfold_text::Header::tally`].
    pub tally: Option<Tally>,
    pub part: Part,
    pub generation: Generation,
    pub contents: Contents,
}

/// What a build asks of its maker. Both fail once nobody waits for the part, which ends the build.
struct Wanted<'a> {
    maker: &'a Maker,
    keys: IndexKeys<'a>,
    waiter: Weak<()>,
}

impl Stored {
    /// Of a main part. One that was swept has no more than it had, and so keeps its snapshot.
    pub fn is_swept(&self) -> bool {
        self.snapshot < self.generation.id.begun
    }
}

impl Maker {
    pub fn scratch(&self) -> Scratch {
        Scratch { folder: self.cache.folder().into(), memory: Scratch::MEMORY }
    }

    pub async fn read(&self, mut order: Order) -> Result<Draft, Error> {
        let (catalog, names, began) = (order.catalog.clone(), std::mem::take(&mut order.names), SystemTime::now());
        self.cache.mend().map_err(|error| self.failure(error))?;
        let builder = Builder::new(self.scratch(), catalog.is_large());
        let (read, unread, cached) = (catalog.snapshot(), Vec::new(), Vec::new());
        let mut draft = Draft { order, builder, read, has_text: false, has_scans: false, unread, cached };
        let mut batch = BTreeMap::new();
        if draft.order.earlier.is_empty() {
            for (_, listing) in catalog.listings() {
                for listed in listing.iter() {
                    self.take(&mut draft, &mut batch, listed)?;
                    if batch.len() == BATCH {
                        self.read_batch(&mut draft, std::mem::take(&mut batch)).await?;
                    }
                }
            }
        }
        for name in names {
            let Draft { builder, order, .. } = &mut draft;
            if let Some(listed) = catalog.listed(&name) {
                self.take(&mut draft, &mut batch, listed)?;
            } else if !builder
                .remove(&mut order.earlier, name.collection().0, name.as_str())
                .map_err(|it| self.failure(it))?
            {
                // It may have been purged, and the others are kept on disk.
                continue;
            }
            draft.order.names.push(name);
        }
        self.read_batch(&mut draft, batch).await?;
        if draft.order.earlier.is_empty() {
            self.cache.keep_only(std::mem::take(&mut draft.cached), began).map_err(|error| self.failure(error))?;
        }
        Ok(draft)
    }

    /// Adds a document to the draft, or to the batch if it has to be read first.
    fn take<'a>(
        &self,
        draft: &mut Draft,
        batch: &mut BTreeMap<Name, Listed<'a>>,
        listed: Listed<'a>,
    ) -> Result<(), Error> {
        let Ok(name) = Name::new(listed.name).map(|name| name.within(listed.collection)) else { return Ok(()) };
        // A long PDF is found by its own name, not by that of the copy of its text.
        if listed.is_text || (self.settings.ignores)(&listed) {
            return self.add(draft, &name, listed, Document::default());
        }
        let known =
            Contents::find(&mut draft.order.known, listed.collection.0, listed.name).map_err(|it| self.failure(it))?;
        let has_copy = copy_of_text(&draft.order.catalog, listed).is_some();
        let is_lost = |it: &Document| self.doubts_cache.load(Relaxed) && self.text(it).is_err();
        let is_read = |it: &Document| it.content != [0; 32] && it.fingerprints[1].is_some() == has_copy;
        match known.filter(|known| known.serial == listed.serial && is_read(known)) {
            Some(known) if is_lost(&known) => {
                // Nothing says how long ago it was written.
                draft.order.known_read = 0;
                batch.insert(name, listed);
            }
            Some(known) => self.add(draft, &name, listed, known)?,
            None => _ = batch.insert(name, listed),
        }
        Ok(())
    }

    async fn read_batch(&self, draft: &mut Draft, mut batch: BTreeMap<Name, Listed<'_>>) -> Result<(), Error> {
        let (mut catalog, deadline, mut fruitless) = (draft.order.catalog.clone(), draft.order.deadline, 0);
        let is_late = || deadline.is_some_and(|deadline| Instant::now() > deadline);
        loop {
            let (before, mut failure) = (batch.len(), None);
            // One that has been replaced meanwhile is left to the next update.
            let still = |(name, then): (&Name, &Listed)| catalog.listed(name).filter(|it| it.serial == then.serial);
            let mut wanted = Vec::from_iter(batch.iter().filter_map(still));
            let texts = self.fingerprint_texts(&catalog, &wanted, &mut failure).await;
            let of_text = |pdf| copy_of_text(&catalog, pdf).map(|text| texts.get(&text.to_name()).copied());
            wanted.retain(|&pdf| of_text(pdf) != Some(None));
            let readings = self.client.admin().read_openly(&catalog, wanted.into_iter()).map(async |outcome| {
                let (document, bytes): (Listed, Option<Vec<u8>>) = outcome?;
                let reading = reading::read(bytes.unwrap_or_default(), self.cache.clone(), self.settings.pdfs.clone());
                Ok((document.to_name(), reading.await, of_text(document).flatten()))
            });
            let mut readings = Box::pin(readings.buffer_unordered(self.settings.at_once));
            while let Some(outcome) = readings.next().await {
                let Ok((name, reading, of_text)) = outcome.map_err(|error| failure = Some(error)) else { continue };
                let (reading, listed) = (reading.map_err(|error| self.failure(error))?, batch.remove(&name));
                draft.has_text |= reading.is_pdf;
                draft.has_scans |= reading.is_pdf && reading.extent.lacks_text;
                let is_unread = reading.failure.is_some();
                let content = if is_unread { [0; 32] } else { reading.content.0 };
                let fingerprints = [Some(reading.fingerprint), of_text];
                let read =
                    Document { content, fingerprints, extent: Some(reading.extent), is_unread, ..Document::default() };
                self.add(draft, &name, listed.expect("each is read once"), read)?;
                draft.unread.extend(reading.failure.map(|why| (name, Some(why))));
                if is_late() {
                    break;
                }
            }
            drop(readings);
            // Some stripe could not be read, perhaps because a write has replaced it.
            let Some(error) = failure.filter(|_| !is_late()) else { break };
            fruitless = if batch.len() < before { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ROUNDS {
                return Err(Error::Library(error));
            }
            catalog = self.client.admin().catalog(Some(catalog)).await?;
        }
        // Otherwise those that are left have been replaced, and no search shows them.
        if !batch.is_empty() && is_late() {
            draft.read = draft.read.min(draft.order.known_read);
        }
        for (name, listed) in batch {
            self.add(draft, &name, listed, Document { is_unread: true, ..Document::default() })?;
            draft.unread.push((name, None));
        }
        Ok(())
    }

    /// By name, for the copies of these documents' texts that can be read.
    async fn fingerprint_texts<'a>(
        &self,
        catalog: &'a Catalog,
        documents: &[Listed<'a>],
        failure: &mut Option<lanternfold_client::Error>,
    ) -> BTreeMap<Name, [u8; 16]> {
        let texts = Vec::from_iter(documents.iter().filter_map(|&pdf| copy_of_text(catalog, pdf)));
        let (mut texts, mut all) =
            (Box::pin(self.client.admin().read_openly(catalog, texts.into_iter())), BTreeMap::new());
        while let Some(outcome) = texts.next().await {
            match outcome {
                Ok((text, bytes)) => _ = all.insert(text.to_name(), reading::fingerprint(&bytes.unwrap_or_default())),
                Err(error) => *failure = Some(error),
            }
        }
        all
    }

    /// `read` has its content and its extent, if it has been read.
    fn add(&self, draft: &mut Draft, name: &Name, listed: Listed, read: Document) -> Result<(), Error> {
        let (Listed { serial, .. }, Order { catalog, earlier, .. }) = (listed, &mut draft.order);
        let case = case_of(listed);
        let listing = catalog.listing_of(name.collection());
        let record = catalog.is_large().then(|| Record::bytes_of(listed, listing, read.fingerprints));
        let words = read.extent.as_ref().map(|extent| extent.words);
        // Every reader learns the sum of these hashes, and the tag keeps it from guessing at another collection's.
        let facts = (self.client.keyring().tag(name).short(), serial, &case, &record, read.content, words);
        let version =
            u64::from_le_bytes(Digest::of(&postcard::to_stdvec(&facts).expect("a vector grows")).0.as_chunks().0[0]);
        if words > Some(0) {
            draft.has_text = true;
            draft.cached.push(Cache::key(Digest(read.content)));
        }
        let (collection, record) = (name.collection().0, record.unwrap_or_default().into());
        let document = Document { collection, case, serial, version, row: row_of(listed), record, ..read };
        draft.builder.add(earlier, &document).map_err(|error| self.failure(error))
    }

    /// Builds a draft, and stores its blocks as a new generation.
    pub async fn store(self: &Arc<Self>, draft: Draft, id: GenerationId) -> Result<Stored, Error> {
        let Draft { order, builder, read, .. } = draft;
        let (catalog, mut earlier) = (&order.catalog, order.earlier.clone());
        let scheme = self.client.members().roster.scheme;
        let layout = Layout {
            dealt_from: self.dealt_from.load(Relaxed).saturating_mul(scheme.seats),
            ..builder.layout(scheme.block_bytes())
        };
        if layout.block_bytes < Layout::LEAST_BLOCK_BYTES {
            return Err(Error::SmallSlots);
        }
        // The keyring is no older than the catalog, so no member who was removed before a write can open its words.
        let (hash, maker, keyring) = (builder.hash(&earlier), self.clone(), self.client.keyring());
        let waiter = Arc::new(());
        let build = {
            let waiter = Arc::downgrade(&waiter);
            move || {
                let wanted = Wanted { maker: &maker, keys: IndexKeys(&keyring), waiter };
                // In one pool with a main part, each step of a recent part would wait for a whole batch of the other's.
                let threads = rayon::ThreadPoolBuilder::new().build().map_err(io::Error::other)?;
                threads.install(|| builder.finish(&mut earlier, layout, &wanted, &wanted, salt_of(id)))
            }
        };
        let built = offload(build).await;
        let Built { part, mut blocks, contents } = built.map_err(|error| self.failure(error))?;

        let count = blocks.count();
        for (numbers, are_dealt) in batches_of_blocks(count, |block| blocks.is_dealt(block)) {
            let some = numbers.clone().map(|block| blocks.read(block).map(Into::into));
            let some = some.collect::<io::Result<_>>().map_err(|error| self.failure(error))?;
            self.client.admin().store_blocks(id, WriteId::random(), numbers.start, some, are_dealt).await?;
        }
        let tally = catalog.tally();
        let generation = Generation { id, blocks: count };
        let mut stored = Stored { snapshot: catalog.snapshot(), read, hash, tally, part, generation, contents };
        if count > SMALL_BLOCKS || !order.earlier.is_empty() {
            self.kept.put(&mut stored, &order).map_err(|error| self.failure(error))?;
        }
        Ok(stored)
    }

    pub fn failure(&self, error: io::Error) -> Error {
        error.downcast().unwrap_or_else(|error| Error::Cache(self.cache.folder().into(), error))
    }
}

pub fn salt_of(id: GenerationId) -> u64 {
    id.begun << 32 | u64::from(id.nonce)
}

/// The blocks that are stored together, and whether they are dealt.
pub fn batches_of_blocks(count: u32, is_dealt: impl Fn(u32) -> bool) -> Vec<(Range<u32>, bool)> {
    let (mut batches, mut first) = (Vec::new(), 0);
    while first < count {
        let are_dealt = is_dealt(first);
        let alike = (first..count).take(BLOCKS_AT_ONCE).take_while(|&block| is_dealt(block) == are_dealt);
        let end = first + alike.count() as u32;
        batches.push((std::mem::replace(&mut first, end)..end, are_dealt));
    }
    batches
}

/// See [`Document::row`].
pub fn row_of(Listed { serial, details, .. }: Listed) -> u64 {
    let row = postcard::to_stdvec(&(serial, details.owned())).expect("a vector grows");
    u64::from_le_bytes(Digest::of(&row).0.as_chunks().0[0])
}

/// That of a long PDF, where only its record can tell readers which bytes those are.
fn copy_of_text<'a>(catalog: &'a Catalog, pdf: Listed) -> Option<Listed<'a>> {
    let listing = catalog.is_large().then(|| catalog.listing_of(pdf.collection))?;
    listing.get(Hit::text_of(pdf, listing)?.as_str())
}

impl Source for Maker {
    fn text(&self, document: &Document) -> io::Result<Text> {
        if document.extent.as_ref().is_some_and(|extent| extent.words == 0) {
            return Ok(Text::new(""));
        }
        self.cache.get(Digest(document.content)).ok_or_else(|| {
            self.doubts_cache.store(true, Relaxed);
            io::Error::other(Error::Lost(document.case.name.clone()))
        })
    }

    fn labels(&self, document: &Document) -> (Vec<String>, u8) {
        Record::parse(&document.record).map(|record| record.labels()).unwrap_or_default()
    }
}

impl Source for Wanted<'_> {
    fn text(&self, document: &Document) -> io::Result<Text> {
        self.waiter.upgrade().ok_or_else(|| io::Error::other("the part is no longer wanted"))?;
        self.maker.text(document)
    }

    fn labels(&self, document: &Document) -> (Vec<String>, u8) {
        self.maker.labels(document)
    }
}

impl Keys for Wanted<'_> {
    fn seal(&self, collection: u16, context: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
        self.waiter.upgrade().and_then(|_| self.keys.seal(collection, context, plain))
    }

    fn open(&self, collection: u16, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        self.keys.open(collection, context, sealed)
    }
}
