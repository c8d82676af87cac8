//! What an export must remember of each document, which may be too much for memory.

use std::marker::PhantomData;
use std::path::Path;

use anyhow::{Context, Result};
use lanternfold_protocol::trust::encoding::{decode, encode};
use redb::{Database, ReadableTable, ReadableTableMetadata, Table, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

const CACHE_BYTES: usize = 128 << 20;

/// A file that has no name. Nothing in it is ever committed.
pub struct Ledgers {
    transaction: WriteTransaction,
    _database: Database,
}

/// A sorted map in such a file.
pub struct Ledger<'a, V>(Table<'a, &'static [u8], &'static [u8]>, PhantomData<V>);

impl Ledgers {
    pub fn within(dir: &Path) -> Result<Self> {
        let file =
            tempfile::NamedTempFile::new_in(dir).with_context(|| format!("cannot write into {}", dir.display()))?;
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(file.path())?;
        Ok(Self { transaction: database.begin_write()?, _database: database })
    }

    pub fn open<V>(&self, name: &str) -> Result<Ledger<'_, V>> {
        Ok(Ledger(self.transaction.open_table(TableDefinition::new(name))?, PhantomData))
    }
}

impl<V: Serialize + DeserializeOwned> Ledger<'_, V> {
    pub fn insert(&mut self, key: &[u8], value: &V) -> Result<()> {
        Ok(self.0.insert(key, &encode(value)[..]).map(drop)?)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<V>> {
        Ok(self.0.get(key)?.map(|value| decode(value.value())).transpose()?)
    }

    pub fn remove(&mut self, key: &[u8]) -> Result<Option<V>> {
        Ok(self.0.remove(key)?.map(|value| decode(value.value())).transpose()?)
    }

    pub fn pop(&mut self) -> Result<Option<V>> {
        Ok(self.0.pop_first()?.map(|(_, value)| decode(value.value())).transpose()?)
    }

    pub fn len(&self) -> Result<usize> {
        Ok(self.0.len()? as usize)
    }

    /// The values whose keys come after this one, in order.
    pub fn after<'b>(&'b self, key: &[u8]) -> Result<impl Iterator<Item = Result<V>> + use<'b, V>> {
        let rest = self.0.range((std::ops::Bound::Excluded(key), std::ops::Bound::Unbounded))?;
        Ok(rest.map(|entry| Ok(decode(entry?.1.value())?)))
    }
}
