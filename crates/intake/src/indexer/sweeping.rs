//! Makes a main part from the one in use, without the documents that have changed since.
//!
//! Blocks are read from the library, swept and stored as they come. Servers see all of them read and written in order,
//! whatever is struck out, and none is kept on disk.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use lanternfold_client::Catalog;
use lanternfold_client::search::IndexKeys;
use lanternfold_protocol::catalog::{Generation, GenerationId, WriteId};
use lanternfold_protocol::keyring::{CollectionId, Keyring};
use lanternfold_protocol::offload;
use lanternfold_protocol::trust::Digest;
use lanternfold_text::{Builder, Contents, Directory, Sweep};
use rayon::prelude::*;

use super::Error;
use super::cache::Cache;
use super::making::{FRUITLESS_ROUNDS, Maker, Order, Stored, batches_of_blocks, salt_of};

impl Maker {
    /// Strikes the order's names out of `old`. It also clears the cache of what was there `before`, and is of no document now.
    pub async fn sweep(
        self: &Arc<Self>,
        old: Stored,
        mut order: Order,
        before: SystemTime,
        id: GenerationId,
    ) -> Result<Stored, Error> {
        let (mut catalog, keyring, from) = (order.catalog.clone(), self.client.keyring(), old.generation.id);
        let directory = match &old.part.directory {
            Directory::Here(bytes) => bytes.to_vec(),
            Directory::InBlocks(_, numbers) => self.read_blocks(&mut catalog, from, numbers.clone()).await?.concat(),
        };
        let begin = {
            let (part, contents, keyring) = (old.part.clone(), old.contents.clone(), keyring.clone());
            let (names, block_bytes) =
                (std::mem::take(&mut order.names), self.client.members().roster.scheme.block_bytes());
            move || {
                let names = names.iter().map(|name| (name.collection().0, name.as_str()));
                Sweep::new((part, &directory, contents), names, block_bytes, &IndexKeys(&keyring), salt_of(id))
            }
        };
        let sweep = Arc::new(offload(begin).await.map_err(Error::Sweep)?);

        let on_disk = {
            let (maker, order, sweep) = (self.clone(), order.clone(), sweep.clone());
            move || maker.clear_cache(&order, before).and_then(|()| sweep.contents(&maker.scratch()))
        };
        let on_disk = async { offload(on_disk).await.map_err(|error| self.failure(error)) };
        let (contents, ()) = tokio::try_join!(on_disk, self.sweep_blocks(&sweep, catalog, &keyring, [from, id]))?;
        let (part, directory) = sweep.finish(&self.scratch(), &IndexKeys(&keyring)).map_err(|it| self.failure(it))?;
        let generation = Generation { id, blocks: sweep.count() + directory.len() as u32 };
        let directory = directory.into_iter().map(Bytes::from).collect();
        self.client.admin().store_blocks(id, WriteId::random(), sweep.count(), directory, false).await?;

        let hash = Builder::new(self.scratch(), true).hash(std::slice::from_ref(&contents));
        let mut new = Stored { hash, part, generation, contents, ..old };
        self.kept.put(&mut new, &order).map_err(|error| self.failure(error))?;
        tracing::info!(blocks = generation.blocks, "swept");
        Ok(new)
    }

    /// One batch is stored while the next is read and swept.
    async fn sweep_blocks(
        &self,
        sweep: &Arc<Sweep>,
        mut catalog: Catalog,
        keyring: &Arc<Keyring>,
        [from, to]: [GenerationId; 2],
    ) -> Result<(), Error> {
        // In one pool with these, a recent part would wait for them.
        let threads =
            Arc::new(rayon::ThreadPoolBuilder::new().build().map_err(|it| Error::Sweep(io::Error::other(it)))?);
        let store = async |(first, blocks, are_dealt): (u32, Vec<Bytes>, bool)| {
            self.client.admin().store_blocks(to, WriteId::random(), first, blocks, are_dealt).await.map_err(Error::from)
        };
        let mut swept = (0, Vec::new(), false);
        for (numbers, are_dealt) in batches_of_blocks(sweep.count(), |block| sweep.is_dealt(block)) {
            let next = async {
                let old = self.read_blocks(&mut catalog, from, numbers.clone()).await?;
                let (sweep, keyring, threads) = (sweep.clone(), keyring.clone(), threads.clone());
                let each = old.into_par_iter().zip(numbers.clone());
                let new =
                    each.map(move |(old, number)| sweep.block(number, &old, &IndexKeys(&keyring)).map(Bytes::from));
                let new = offload(move || threads.install(|| new.collect::<io::Result<_>>())).await;
                Ok((numbers.start, new.map_err(Error::Sweep)?, are_dealt))
            };
            (swept, ()) = tokio::try_join!(next, store(swept))?;
        }
        store(swept).await
    }

    /// A write may have replaced a stripe, so it tries again with a newer catalog.
    async fn read_blocks(
        &self,
        catalog: &mut Catalog,
        id: GenerationId,
        numbers: Range<u32>,
    ) -> Result<Vec<Vec<u8>>, Error> {
        for _ in 1..FRUITLESS_ROUNDS {
            if let Ok(blocks) = self.client.admin().read_blocks(catalog, id, numbers.clone()).await {
                return Ok(blocks);
            }
            *catalog = self.client.admin().catalog(Some(catalog.clone())).await?;
        }
        self.client.admin().read_blocks(catalog, id, numbers).await.map_err(|it| Error::Sweep(io::Error::other(it)))
    }

    fn clear_cache(&self, Order { catalog, known, .. }: &Order, before: SystemTime) -> io::Result<()> {
        let mut keys = Vec::new();
        Contents::each(known, |document| {
            let listed = catalog.listing_of(CollectionId(document.collection)).get(&document.case.name);
            if listed.is_some_and(|listed| listed.serial == document.serial) {
                keys.push(Cache::key(Digest(document.content)));
            }
        })?;
        self.cache.keep_only(keys, before)
    }
}
