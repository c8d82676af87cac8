//! The register says which manifest each commit was. Swapping it is the commit point. Retrievals never touch it.

mod etcd;
mod file;

pub use etcd::{EtcdRegister, EtcdSettings, EtcdSettingsError};
pub use file::FileRegister;
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::timing::USUAL_CALL;
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{FORMAT, OtherFormat};

/// A durable, linearizable value.
#[async_trait::async_trait]
pub trait Register: Send + Sync {
    /// `None` if it is empty, or too damaged to read.
    async fn read(&self) -> Result<Option<SnapshotId>, RegisterError>;

    /// Stores `to` if the register holds `from`, and says whether it did. After an error it may have, or may yet.
    /// Over a network even `false` says only that the register has moved on, perhaps by way of `to`.
    /// A damaged value that this replaces is kept beside it, with `.damaged` added to the name.
    async fn swap(&self, from: Option<SnapshotId>, to: SnapshotId) -> Result<bool, RegisterError>;

    /// What its operator must mend before it stops working.
    fn trouble(&self) -> Option<String> {
        None
    }

    /// Why it would refuse every swap, though it can be read.
    fn obstacle(&self) -> Option<String> {
        None
    }
}

/// Why the register could not be read or swapped.
#[derive(Debug, thiserror::Error)]
pub enum RegisterError {
    /// It cannot be reached, or its disk failed. A swap may or may not have happened.
    #[error("the register does not respond: {0}")]
    Unavailable(String),
    /// It refuses this librarian, and will until somebody changes its settings or the librarian's.
    #[error("the register refuses this librarian until an operator acts: {0}")]
    SetUp(String),
    /// It was written by a release with another format.
    #[error("cannot use the register: {0}")]
    Format(OtherFormat),
}

/// Reads `register`, and again a few times if that fails at once. With two signatures a write rests on three readings, so
/// one broken connection would too often refuse it.
pub(crate) async fn read(register: &dyn Register) -> Result<Option<SnapshotId>, RegisterError> {
    let began = tokio::time::Instant::now();
    for _ in 0..3 {
        match register.read().await {
            Err(RegisterError::Unavailable(_)) if began.elapsed() < USUAL_CALL => {}
            outcome => return outcome,
        }
    }
    register.read().await
}

/// The value as a line of text, which an operator can read. Every format begins with its name and ends in a checksum.
fn to_text(id: SnapshotId) -> String {
    with_checksum(&format!("lanternfold-register-{FORMAT} {} {}", id.number, id.manifest))
}

fn with_checksum(value: &str) -> String {
    format!("{value} {:.16}\n", Digest::of(value.as_bytes()))
}

/// The value in a register's bytes, or `None` if they are damaged.
pub fn from_text(bytes: &[u8]) -> Result<Option<SnapshotId>, RegisterError> {
    let intact = || {
        let (value, _) = str::from_utf8(bytes).ok()?.rsplit_once(' ')?;
        let (format, id) = value.strip_prefix("lanternfold-register-")?.split_once(' ')?;
        (with_checksum(value).as_bytes() == bytes).then_some((format.parse().ok()?, id))
    };
    let parse = |id: &str| {
        let (number, manifest) = id.split_once(' ')?;
        Some(SnapshotId { number: number.parse().ok()?, manifest: manifest.parse().ok()? })
    };
    match intact() {
        Some((FORMAT, id)) => Ok(parse(id).filter(|&id| to_text(id).as_bytes() == bytes)),
        Some((other, _)) => Err(RegisterError::Format(OtherFormat(other))),
        None => Ok(None),
    }
}
