use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use parking_lot::Mutex;

use super::Store;

/// A store that lasts only as long as the process.
#[derive(Default)]
pub struct MemoryStore(Mutex<BTreeMap<String, Bytes>>);

#[async_trait::async_trait]
impl Store for MemoryStore {
    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().get(key).cloned())
    }

    async fn get_all(&self, prefix: &str) -> io::Result<Vec<Bytes>> {
        let values = self.0.lock();
        let found = values.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        Ok(found.map(|(_, value)| value.clone()).collect())
    }

    async fn put(&self, key: &str, value: Bytes) -> io::Result<()> {
        self.0.lock().insert(key.into(), value);
        Ok(())
    }

    async fn put_durably(&self, key: &str, value: Bytes) -> io::Result<()> {
        self.put(key, value).await
    }

    async fn remove_all(&self, prefix: &str) -> io::Result<()> {
        self.0.lock().retain(|key, _| !key.starts_with(prefix));
        Ok(())
    }
}

impl std::fmt::Debug for MemoryStore {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("memory")
    }
}
