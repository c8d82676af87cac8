//! Where a device remembers: bytes under keys, in files, in memory, or in a browser's database.
//!
//! Several processes or tabs may share one store, and any of them may be suspended or killed at any moment. So no call
//! both reads and writes, and nothing is ever locked. What must never go back has a key for each version: the newer is
//! put before the older is removed.

#[cfg(not(target_family = "wasm"))]
mod files;
mod memory;
mod shared;

use std::io;

use bytes::Bytes;
#[cfg(not(target_family = "wasm"))]
pub use files::FileStore;
pub use memory::MemoryStore;
pub use shared::{Host, Shared, serve};

/// The keys of the snapshots that the device has seen begin so.
pub(crate) const MARKS: &str = "marks/";
/// Those of the newest roster that it has been sent.
pub(crate) const ROSTERS: &str = "rosters/";
/// Those of the losses that a person has accepted.
pub(crate) const LOSSES: &str = "losses/";

/// One library's keys on one device. A key is a short path, such as `marks/12-ab`, and none is the beginning of another.
#[async_trait::async_trait]
pub trait Store: Send + Sync + std::fmt::Debug {
    /// The value under `key`.
    async fn get(&self, key: &str) -> io::Result<Option<Bytes>>;

    /// The values under the keys that begin with `prefix` at one moment, in the order of those keys. No such key has a
    /// slash after the prefix.
    async fn get_all(&self, prefix: &str) -> io::Result<Vec<Bytes>>;

    /// Sets `key`. A crash may lose or damage the value.
    async fn put(&self, key: &str, value: Bytes) -> io::Result<()>;

    /// Sets `key`, whole or not at all. Once this returns, the value outlasts a power cut.
    async fn put_durably(&self, key: &str, value: Bytes) -> io::Result<()>;

    /// Removes the keys that [`Self::get_all`] would read. A crash may bring them back.
    async fn remove_all(&self, prefix: &str) -> io::Result<()>;
}

#[cfg(test)]
mod tests;
