use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use lanternfold_protocol::catalog::SnapshotId;

use crate::register::{Register, RegisterError, from_text, to_text};

/// A register for one machine: a file in a folder that its librarians share.
pub struct FileRegister(PathBuf);

impl FileRegister {
    /// The register that is kept in this folder.
    pub fn new(folder: &Path) -> Self {
        Self(folder.into())
    }

    /// Runs `work` on the file's path, where it may block.
    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<Result<T, RegisterError>> + Send + 'static,
    ) -> Result<T, RegisterError> {
        let folder = self.0.clone();
        let outcome = tokio::task::spawn_blocking(move || {
            lanternfold_disk::create_folder_for_owner(&folder)?;
            let outcome = work(&folder.join("register"))?;
            // Whoever wrote what was read may have died, or been paused, between its rename and its sync.
            File::open(&folder)?.sync_all().map(|()| outcome)
        });
        let outcome = outcome.await.unwrap_or_else(|error| Err(error.into()));
        outcome.map_err(|error| RegisterError::Unavailable(error.to_string()))?
    }
}

fn contents(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

#[async_trait::async_trait]
impl Register for FileRegister {
    async fn read(&self) -> Result<Option<SnapshotId>, RegisterError> {
        self.run(|path| Ok(contents(path)?.as_deref().map_or(Ok(None), from_text))).await
    }

    async fn swap(&self, from: Option<SnapshotId>, to: SnapshotId) -> Result<bool, RegisterError> {
        self.run(move |path| {
            let mut found = Ok(None);
            let has_won = lanternfold_disk::replace_if(path, to_text(to).as_bytes(), || {
                let bytes = contents(path)?;
                found = bytes.as_deref().map_or(Ok(None), from_text);
                let is_expected = found.as_ref().is_ok_and(|value| *value == from);
                if let Some(damaged) = bytes.filter(|_| is_expected && from.is_none()) {
                    lanternfold_disk::replace_for_owner(&path.with_extension("damaged"), &damaged)?;
                }
                Ok(is_expected)
            })?;
            Ok(found.map(|_| has_won))
        })
        .await
    }
}
