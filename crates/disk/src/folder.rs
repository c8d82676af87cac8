use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::{Disk, Draft, system};

/// A real folder, held by this process alone.
pub struct Folder(Arc<Held>);

struct Held {
    path: PathBuf,
    handle: Mutex<Arc<File>>,
    syncs: AtomicU64,
}

impl Held {
    fn handle(&self) -> MutexGuard<'_, Arc<File>> {
        self.handle.lock().expect("nothing panics while it holds this")
    }

    fn count(&self, sync: io::Result<()>) -> io::Result<()> {
        sync.inspect(|()| _ = self.syncs.fetch_add(1, Relaxed))
    }

    /// Files go by the path, while the lock and the syncs of their names go by the handle, which this returns.
    fn check_in_place(&self) -> io::Result<Arc<File>> {
        let handle = self.handle().clone();
        // Never of the kind `NotFound`, which speaks of a file.
        let (held, there) = (handle.metadata()?, fs::metadata(&self.path).map_err(io::Error::other)?);
        if system::is_same_file(&held, &there) {
            return Ok(handle);
        }
        if !system::is_mounted_again(&held, &there) {
            let why = "another folder has taken the place of its data folder; put that back, or restart the server";
            return Err(io::Error::other(why));
        }
        let new = Arc::new(crate::claim(&self.path).map_err(io::Error::other)?);
        *self.handle() = new.clone();
        Ok(new)
    }

    /// A file is absent only if the folder is in its place, which it may have taken again just after the first try.
    fn open(&self, name: &str) -> io::Result<File> {
        let open = || File::open(self.path.join(name));
        open().or_else(|_| self.check_in_place().and_then(|_| open()))
    }
}

impl Folder {
    /// Opens or creates the folder. It removes nothing, not even drafts: the folder may be another version's.
    pub fn open(path: &Path) -> io::Result<Self> {
        crate::create_folder_for_owner(path)?;
        let handle = crate::claim(path)?;
        // A process that was killed may have renamed files without syncing the folder, and we will vouch for them.
        handle.sync_all()?;
        Ok(Self(Arc::new(Held { path: path.into(), handle: Arc::new(handle).into(), syncs: 0.into() })))
    }

    /// Writes a file with no care for crashes. For filling a new folder, followed by [`Self::sync_everything`].
    pub fn write_unsynced(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.0.path.join(name), bytes)
    }

    /// Makes every write to this folder's file system durable.
    pub fn sync_everything(&self) -> io::Result<()> {
        system::sync_file_system(&self.0.handle())
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Held) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let held = self.0.clone();
        tokio::task::spawn_blocking(move || work(&held)).await?
    }
}

#[async_trait::async_trait]
impl Disk for Folder {
    async fn list(&self) -> io::Result<Vec<String>> {
        self.blocking(|held| names(&held.path)).await
    }

    async fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let name = name.to_owned();
        self.blocking(move |held| read_bounded(held.open(&name)?)).await
    }

    async fn read_uncached(&self, name: &str) -> io::Result<Vec<u8>> {
        let name = name.to_owned();
        self.blocking(move |held| {
            let file = held.open(&name)?;
            system::drop_cached(&file)?;
            read_bounded(file)
        })
        .await
    }

    async fn write(&self, files: Vec<(String, Bytes)>) -> io::Result<()> {
        self.blocking(move |held| {
            let handle = held.check_in_place()?;
            let folder = handle.metadata()?;
            for group in files.chunks(64) {
                let mut drafts = Vec::new();
                for (_, bytes) in group {
                    let draft = Draft::new(&held.path, &[bytes], 0o600)?;
                    crate::give_to_owner(&draft.file, &folder)?;
                    // Starts the writing.
                    system::drop_cached(&draft.file)?;
                    drafts.push(draft);
                }
                all_at_once(&drafts, |draft| held.count(draft.file.sync_data()))?;
                drafts.into_iter().zip(group).try_for_each(|(draft, (name, _))| draft.finish(&held.path.join(name)))?;
            }
            held.count(handle.sync_all())
        })
        .await
    }

    async fn write_again(&self, same: &str, name: String, bytes: Bytes) -> io::Result<()> {
        let (same, new) = (self.0.path.join(same), self.0.path.join(&name));
        let is_linked =
            self.blocking(|held| held.check_in_place().and_then(|_| fs::hard_link(same, new))).await.is_ok();
        // Either way this syncs the folder.
        self.write(Vec::from_iter((!is_linked).then_some((name, bytes)))).await
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let path = self.0.path.join(name);
        self.blocking(move |held| {
            held.check_in_place()?;
            let mut file = File::options().write(true).open(path)?;
            file.write_all(&bytes)?;
            held.count(file.sync_data())
        })
        .await
    }

    async fn try_writing(&self) -> io::Result<()> {
        // A file with no name, since one that came and went would trip whoever is copying the folder.
        self.blocking(|held| tempfile::tempfile_in(&held.path)?.write_all(&[0])).await
    }

    async fn remove(&self, names: Vec<String>) -> io::Result<()> {
        self.blocking(move |held| {
            held.check_in_place()?;
            // One that cannot be removed must not keep the others.
            let failures = names.iter().filter_map(|name| fs::remove_file(held.path.join(name)).err());
            let failures: Vec<_> = failures.filter(|error| error.kind() != io::ErrorKind::NotFound).collect();
            failures.into_iter().next().map_or(Ok(()), Err)
        })
        .await
    }

    fn syncs(&self) -> u64 {
        self.0.syncs.load(Relaxed)
    }
}

/// Syncs that wait at the same time share the device's flush and the journal's commit. In turn, each takes its own.
fn all_at_once<T: Sync>(files: &[T], sync: impl Fn(&T) -> io::Result<()> + Sync) -> io::Result<()> {
    let Some((first, others)) = files.split_first() else { return Ok(()) };
    std::thread::scope(|scope| {
        let sync = &sync;
        let begin = |file| (file, std::thread::Builder::new().spawn_scoped(scope, move || sync(file)));
        let begun = Vec::from_iter(others.iter().map(begin));
        sync(first)?;
        begun.into_iter().try_for_each(|(file, thread)| match thread {
            Ok(thread) => thread.join().expect("a sync does not panic"),
            // A process that may have no more threads is slower, and still writes.
            Err(_) => sync(file),
        })
    })
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// No file of ours comes near the bound, so a damaged length cannot exhaust memory.
fn read_bounded(mut file: File) -> io::Result<Vec<u8>> {
    if file.metadata()?.len() > 16 << 20 {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn every_file_is_synced_beside_the_others_and_any_failure_counts() {
        let files = Vec::from_iter(0..9);
        for failing in 0..=files.len() {
            let (together, ended) = (Barrier::new(files.len()), AtomicU64::default());
            let outcome = all_at_once(&files, |&file| {
                together.wait();
                ended.fetch_add(1, Relaxed);
                if file == failing { Err(io::Error::other("it failed")) } else { Ok(()) }
            });
            assert_eq!((outcome.is_ok(), ended.into_inner()), (failing == files.len(), 9));
        }
    }
}
