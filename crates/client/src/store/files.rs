use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use lanternfold_disk::{DRAFT_PREFIX, create_private_folder, replace, replace_unsynced, sync_folder};
use lanternfold_protocol::offload;

use super::Store;

/// A longer file is mapped, and not copied.
const MOST_COPIED: u64 = 64 << 10;
/// How often a folder is listed before other processes are blamed for changing it all the time.
const MOST_LISTINGS: usize = 1000;

/// A file for each key, in a folder that is the user's alone. Reading never yields, so it also works outside a runtime.
pub struct FileStore {
    folder: PathBuf,
}

impl FileStore {
    /// Creates the folder if there is none.
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        // The program may change its working directory.
        let folder = std::path::absolute(folder)?;
        create_private_folder(&folder).map(|()| Self { folder })
    }

    /// The folder that a prefix leads into, and how the names there must begin.
    fn split(&self, prefix: &str) -> (PathBuf, String) {
        let (folder, start) = prefix.rsplit_once('/').unwrap_or(("", prefix));
        (self.folder.join(folder), start.into())
    }
}

#[async_trait::async_trait]
impl Store for FileStore {
    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        unless_absent(read(&self.folder.join(key)))
    }

    /// A listing is no snapshot: it can miss both a file that goes and the one that takes its place. Two that agree are.
    async fn get_all(&self, prefix: &str) -> io::Result<Vec<Bytes>> {
        let (folder, start) = self.split(prefix);
        let (mut paths, mut values) = (list(&folder, &start)?, BTreeMap::new());
        for _ in 0..MOST_LISTINGS {
            // Each is read once, or a reader of thousands might never be done between two changes.
            for path in &paths {
                if !values.contains_key(path) {
                    values.extend(unless_absent(read(path))?.map(|value| (path.clone(), value)));
                }
            }
            let earlier = std::mem::replace(&mut paths, list(&folder, &start)?);
            let found: Option<_> = paths.iter().map(|path| values.get(path).cloned()).collect();
            if let Some(found) = found.filter(|_| earlier == paths) {
                return Ok(found);
            }
        }
        Err(io::Error::new(ErrorKind::ResourceBusy, "other processes keep changing it"))
    }

    async fn put(&self, key: &str, value: Bytes) -> io::Result<()> {
        let (folder, name) = self.split(key);
        offload(move || create_private_folder(&folder).and_then(|()| replace_unsynced(&folder.join(name), &value)))
            .await
    }

    async fn put_durably(&self, key: &str, value: Bytes) -> io::Result<()> {
        let ((folder, name), root) = (self.split(key), self.folder.clone());
        offload(move || {
            let (path, is_new) = (folder.join(name), !folder.is_dir());
            // Another process has put it there, and may have yet to sync its name. That takes no room on the disk.
            if read(&path).is_ok_and(|stored| stored == value) {
                return sync_folder(&folder);
            }
            create_private_folder(&folder)?;
            replace(&path, &value)?;
            let parents = [Some(&*root), root.parent()].into_iter().flatten().filter(|it| is_new && it.is_dir());
            parents.into_iter().try_for_each(sync_folder)
        })
        .await
    }

    async fn remove_all(&self, prefix: &str) -> io::Result<()> {
        let (folder, start) = self.split(prefix);
        let remove = |path| unless_absent(fs::remove_file(path)).map(drop);
        offload(move || list(&folder, &start)?.into_iter().try_for_each(remove)).await
    }
}

impl std::fmt::Debug for FileStore {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}", self.folder.display())
    }
}

/// In order. Hidden files are drafts, or another program's.
fn list(folder: &Path, start: &str) -> io::Result<Vec<PathBuf>> {
    const { assert!(DRAFT_PREFIX.as_bytes()[0] == b'.') };
    let mut paths = Vec::new();
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.starts_with(start) && !name.starts_with('.')) {
            paths.push(folder.join(name));
        }
    }
    paths.sort();
    Ok(paths)
}

#[allow(unsafe_code)]
fn read(path: &Path) -> io::Result<Bytes> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    // Windows does not let a file be replaced while it is mapped.
    if cfg!(windows) || file.metadata()?.len() <= MOST_COPIED {
        return file.read_to_end(&mut bytes).map(|_| bytes.into());
    }
    // SAFETY: the file is in a folder that is the user's alone, and is only ever replaced whole, never written into.
    unsafe { memmap2::MmapOptions::new().populate().map(&file) }.map(Bytes::from_owner)
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
