//! What differs between systems. Readers run on macOS and Windows too, and nodes only on Linux.
#![cfg_attr(not(target_os = "linux"), allow(unused_variables, unused_mut))]

use std::fs::{DirBuilder, File, Metadata, OpenOptions};
use std::io;
#[cfg(unix)]
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

/// Creates a folder, and its parents, that only its owner may enter. On Windows it is as private as its parent.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    builder.mode(0o700);
    builder.recursive(true).create(path)
}

/// Options that create a file with these permissions, less the umask. On Windows it has those of its folder.
pub fn options_with_mode(mode: u32) -> OpenOptions {
    let mut options = File::options();
    #[cfg(unix)]
    options.mode(mode);
    options
}

/// Makes the names in a folder durable. Windows has no way to.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

/// Follows no link.
pub(crate) fn open_own_folder(path: &Path) -> io::Result<File> {
    cfg_select! {
        unix => {
            use rustix::fs::{Mode, OFlags};
            Ok(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
        }
        _ => File::open(path),
    }
}

pub(crate) fn give_to_owner(file: &File, folder: &Metadata) -> io::Result<()> {
    #[cfg(unix)]
    if folder.uid() != 0 && file.metadata()?.uid() == 0 {
        std::os::unix::fs::fchown(file, Some(folder.uid()), Some(folder.gid()))?;
    }
    Ok(())
}

pub(crate) fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    cfg_select! {
        unix => (one.dev(), one.ino()) == (other.dev(), other.ino()),
        _ => false,
    }
}

/// Whether a folder on another device is the same, and as it was left. An older image of its disk has an earlier time.
pub(crate) fn is_mounted_again(one: &Metadata, other: &Metadata) -> bool {
    cfg_select! {
        unix => (one.ino(), one.ctime(), one.ctime_nsec()) == (other.ino(), other.ctime(), other.ctime_nsec()),
        _ => false,
    }
}

pub(crate) fn sync_file_system(of: &File) -> io::Result<()> {
    cfg_select! {
        target_os = "linux" => Ok(rustix::fs::syncfs(of)?),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

/// Has the system write out what it remembers of a file, and forget it.
pub(crate) fn drop_cached(file: &File) -> io::Result<()> {
    cfg_select! {
        target_os = "linux" => Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}
