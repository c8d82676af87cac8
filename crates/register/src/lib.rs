//! The register says which manifest each commit was. Swapping it is the commit point. Retrievals never touch it.

mod etcd;
mod file;

pub use etcd::{EtcdRegister, EtcdSettings, EtcdSettingsError};
pub use file::FileRegister;
use lanternfold_catalog::SnapshotId;
use lanternfold_trust::Digest;

/// A durable, linearizable value.
#[async_trait::async_trait]
pub trait Register: Send + Sync {
    /// `None` if it is empty, or too damaged to read.
    async fn read(&self) -> Result<Option<SnapshotId>, RegisterError>;

    /// Stores `to` if the register holds `from`, and says whether it did. After an error it may have, or may yet.
    /// Over a network even `false` says only that the register has moved on, perhaps by way of `to`.
    async fn swap(&self, from: Option<SnapshotId>, to: SnapshotId) -> Result<bool, RegisterError>;
}

#[derive(Debug, thiserror::Error)]
#[error("the register does not respond: {0}")]
pub struct RegisterError(pub String);

/// The value as a line of text, which an operator can read, ending in a checksum.
fn to_text(id: SnapshotId) -> String {
    let value = format!("lanternfold-register-1 {} {}", id.number, id.manifest);
    format!("{value} {:.16}\n", Digest::of(value.as_bytes()))
}

/// The value in a register's bytes, if they are intact.
pub fn from_text(bytes: &[u8]) -> Option<SnapshotId> {
    let text = str::from_utf8(bytes).ok()?;
    let mut words = text.split(' ').skip(1);
    let id = SnapshotId { number: words.next()?.parse().ok()?, manifest: words.next()?.parse().ok()? };
    (to_text(id) == text).then_some(id)
}
