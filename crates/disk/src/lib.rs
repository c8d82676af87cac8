//! Durable files. A server sees its disk only as a [`Disk`], so a simulation can stand in for it.

#![warn(missing_docs)]

mod document;
mod folder;
mod system;

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use document::save_document;
pub use folder::Folder;
use system::give_to_owner;
pub use system::{create_private_folder, options_with_mode, sync_folder};

const MOST_TRIES: usize = 500;

/// A flat folder of files.
#[async_trait::async_trait]
pub trait Disk: Send + Sync {
    /// The names of the files.
    async fn list(&self) -> io::Result<Vec<String>>;

    /// The whole of one file. `NotFound` means that the folder was there and lacks it. Any other error tells nothing of the file.
    async fn read(&self, name: &str) -> io::Result<Vec<u8>>;

    /// Reads what the device holds, rather than what the system remembers writing to it.
    async fn read_uncached(&self, name: &str) -> io::Result<Vec<u8>> {
        self.read(name).await
    }

    /// Creates or replaces files. Each appears whole or not at all, and on success all are durable.
    async fn write(&self, files: Vec<(String, Bytes)>) -> io::Result<()>;

    /// As `write`, for the `bytes` that the durable file `same` has. Where it can, it takes no more room.
    async fn write_again(&self, _same: &str, name: String, bytes: Bytes) -> io::Result<()> {
        self.write(vec![(name, bytes)]).await
    }

    /// Durably writes over the start of a small file. Several times quicker than `write`, as it leaves the file
    /// system's journal alone, but a crash may tear it. The file must exist, and its last `write` must have succeeded:
    /// this does not make its name durable.
    async fn overwrite(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// Fails or hangs if a write would before its sync. It leaves nothing behind.
    async fn try_writing(&self) -> io::Result<()> {
        Ok(())
    }

    /// Removes those of the files that exist. A crash may bring them back, until a `sync`.
    async fn remove(&self, names: Vec<String>) -> io::Result<()>;

    /// Makes the removals so far durable. It takes no room.
    async fn sync(&self) -> io::Result<()> {
        self.write(Vec::new()).await
    }

    /// A count that rises whenever the device has synced something, and so tells a slow disk from one that hangs.
    fn syncs(&self) -> u64 {
        0
    }
}

/// Durably creates or replaces a file that only its owner may read. It appears whole or not at all.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    Draft::new(folder_of(path), &[bytes], 0o600)?.finish_durably(path)
}

/// As [`replace`], for what can be had again: a crash may lose or damage it.
pub fn replace_unsynced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    Draft::new(folder_of(path), &[bytes], 0o600)?.finish(path)
}

/// As [`replace`], for a node's file. If root writes it, it is for the folder's owner, as whom the node runs.
pub fn replace_for_owner(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = Draft::new(folder_of(path), &[bytes], 0o600)?;
    give_to_owner(&draft.file, &folder_of(path).metadata()?)?;
    draft.finish_durably(path)
}

/// As [`replace_for_owner`], if `check` agrees, with no other call's replacing in between. Returns whether it did.
///
/// It takes no lock, whose holder might be suspended. Each caller makes its draft, removes those of the others, and only then
/// checks. So of two callers, the one with the earlier draft has either finished by then or must begin again.
pub fn replace_if(path: &Path, bytes: &[u8], mut check: impl FnMut() -> io::Result<bool>) -> io::Result<bool> {
    let (folder, prefix) = (folder_of(path), format!("{DRAFT_PREFIX}if-"));
    let is_gone = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
    for _ in 0..MOST_TRIES {
        let draft = Draft::named(folder, &prefix, &[bytes], 0o600)?;
        give_to_owner(&draft.file, &folder.metadata()?)?;
        draft.file.sync_data()?;
        for entry in fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()? {
            if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) && entry.path() != draft.path {
                fs::remove_file(entry.path()).or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })?;
            }
        }
        if !check()? {
            return Ok(false);
        }
        match draft.finish(path) {
            Err(error) if is_gone(&error) => std::thread::sleep(Duration::from_micros(rand::random_range(0..4000))),
            finished => return finished.and_then(|()| sync_folder(folder)).map(|()| true),
        }
    }
    Err(io::Error::new(io::ErrorKind::ResourceBusy, "other processes keep replacing it"))
}

/// As [`create_private_folder`], for a node's. If root makes it, it is for the owner of the folder that it is in.
pub fn create_folder_for_owner(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    if path.file_name().is_some() {
        create_folder_for_owner(folder_of(path))?;
    }
    create_private_folder(path)?;
    // That owner could have put a link here since.
    give_to_owner(&system::open_own_folder(path)?, &folder_of(path).metadata()?)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes all that was written to this folder's file system durable.
pub fn sync_everything(folder: &Path) -> io::Result<()> {
    system::sync_file_system(&File::open(folder)?)
}

/// Holds `folder` for this process until the result is dropped, or fails at once if another holds it.
pub fn claim(folder: &Path) -> io::Result<File> {
    let handle = File::open(folder)?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// As [`claim`], but waits for up to `patience`. The holder may be suspended for any length of time.
pub fn take_turn(folder: &Path, patience: Duration) -> io::Result<File> {
    let began = Instant::now();
    loop {
        match claim(folder) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy && began.elapsed() < patience => {
                std::thread::sleep(Duration::from_millis(1));
            }
            outcome => return outcome,
        }
    }
}

/// Begins the name of a file that is being written, or that a crash left half written.
pub const DRAFT_PREFIX: &str = ".draft-";

/// A file under a temporary name, removed unless it is finished.
struct Draft {
    file: File,
    path: std::path::PathBuf,
}

impl Draft {
    fn new(folder: &Path, parts: &[&[u8]], mode: u32) -> io::Result<Self> {
        Self::named(folder, DRAFT_PREFIX, parts, mode)
    }

    fn named(folder: &Path, prefix: &str, parts: &[&[u8]], mode: u32) -> io::Result<Self> {
        // Not from the thread's generator, which forked processes that share a folder have in common.
        let number = rand::TryRng::try_next_u64(&mut rand::rngs::SysRng).map_err(io::Error::other)?;
        let path = folder.join(format!("{prefix}{number:016x}"));
        let mut draft = Self { file: options_with_mode(mode).write(true).create_new(true).open(&path)?, path };
        parts.iter().try_for_each(|part| draft.file.write_all(part))?;
        Ok(draft)
    }

    fn finish_durably(self, path: &Path) -> io::Result<()> {
        self.file.sync_data()?;
        self.finish(path)?;
        sync_folder(folder_of(path))
    }

    fn finish(mut self, path: &Path) -> io::Result<()> {
        fs::rename(&self.path, path)?;
        self.path.clear();
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.path.as_os_str().is_empty() {
            _ = fs::remove_file(&self.path);
        }
    }
}
