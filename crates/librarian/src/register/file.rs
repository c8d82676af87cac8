use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanternfold_protocol::catalog::SnapshotId;

use crate::register::{Register, RegisterError, from_text, to_text};

/// A register for one machine: a file in a folder that its librarians share.
pub struct FileRegister(PathBuf);

impl FileRegister {
    /// The register that is kept in this folder.
    pub fn new(folder: &Path) -> Self {
        Self(folder.into())
    }

    /// Runs `work` on the file and its value, while no other process can.
    async fn alone<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path, Option<SnapshotId>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, RegisterError> {
        let folder = self.0.clone();
        let outcome = tokio::task::spawn_blocking(move || {
            lanternfold_disk::create_folder_for_owner(&folder)?;
            // Not a blocking wait, as the holder may be paused for any length of time.
            let claim = (0..500).find_map(|_| {
                lanternfold_disk::claim(&folder).map_err(|_| std::thread::sleep(Duration::from_millis(2))).ok()
            });
            let claim = claim.ok_or_else(|| io::Error::other("another librarian holds its folder"))?;
            // The last writer may have died between its rename and its sync.
            claim.sync_all()?;
            let path = folder.join("register");
            match std::fs::read(&path) {
                Ok(bytes) => match from_text(&bytes) {
                    Ok(value) => work(&path, value).map(Ok),
                    Err(other_format) => Ok(Err(other_format)),
                },
                Err(error) if error.kind() == ErrorKind::NotFound => work(&path, None).map(Ok),
                Err(error) => Err(error),
            }
        });
        let outcome = outcome.await.unwrap_or_else(|error| Err(error.into()));
        outcome.map_err(|error| RegisterError::Unavailable(error.to_string()))?
    }
}

#[async_trait::async_trait]
impl Register for FileRegister {
    async fn read(&self) -> Result<Option<SnapshotId>, RegisterError> {
        self.alone(|_, value| Ok(value)).await
    }

    async fn swap(&self, from: Option<SnapshotId>, to: SnapshotId) -> Result<bool, RegisterError> {
        self.alone(move |path, value| {
            if value == from {
                if value.is_none() && path.exists() {
                    lanternfold_disk::replace_for_owner(&path.with_extension("damaged"), &std::fs::read(path)?)?;
                }
                lanternfold_disk::replace_for_owner(path, to_text(to).as_bytes())?;
            }
            Ok(value == from)
        })
        .await
    }
}
