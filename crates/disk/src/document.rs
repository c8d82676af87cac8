//! Saving a document among a person's own files, where no part of it may be left, and nobody new may read it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use crate::{Draft, folder_of};

/// As [`replace`](crate::replace). A new file has the usual permissions, and one that takes another's place has no reader
/// that the other lacked. Where the system can, it has no name until it is whole, so that a signal leaves nothing.
pub fn save_document(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (folder, mode) = (folder_of(path), if path.exists() { 0o600 } else { 0o666 });
    let fill = |mut file: &File| {
        copy_permissions(path, file)?;
        file.write_all(bytes)?;
        file.sync_data()
    };
    #[cfg(target_os = "linux")]
    if save_nameless_until_filled(path, mode, fill)? {
        return crate::sync_folder(folder);
    }
    let draft = Draft::new(folder, &[], mode)?;
    fill(&draft.file)?;
    draft.finish_durably(path)
}

/// `false` if the file system has no such files.
#[cfg(target_os = "linux")]
fn save_nameless_until_filled(path: &Path, mode: u32, fill: impl Fn(&File) -> io::Result<()>) -> io::Result<bool> {
    use std::os::fd::AsRawFd;

    use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open};

    let (folder, flags) = (folder_of(path), OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC);
    let Ok(file) = open(folder, flags, Mode::from_raw_mode(mode)).map(File::from) else { return Ok(false) };
    fill(&file)?;
    let nameless = format!("/proc/self/fd/{}", file.as_raw_fd());
    let name = |path: &Path| linkat(CWD, &nameless, CWD, path, AtFlags::SYMLINK_FOLLOW).is_ok();
    if name(path) {
        return Ok(true);
    }
    // Only a renaming replaces a file.
    let draft = folder.join(format!("{}{:016x}", crate::DRAFT_PREFIX, rustix::fs::fstat(&file)?.st_ino));
    if name(&draft) { Draft { file, path: draft }.finish(path).map(|()| true) } else { Ok(false) }
}

/// Lets those read `new` who may read what is at `old`. If it cannot have the same group, it stays its owner's alone.
#[cfg(unix)]
fn copy_permissions(old: &Path, new: &File) -> io::Result<()> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

    let Ok(was) = old.metadata() else { return Ok(()) };
    // Only root can give a file away.
    _ = fchown(new, Some(was.uid()), None);
    _ = fchown(new, None, Some(was.gid()));
    if new.metadata()?.gid() == was.gid() && copy_access_list(old, new).is_ok() {
        // A drive that has no permissions refuses this.
        _ = new.set_permissions(PermissionsExt::from_mode(was.mode() & 0o666));
    }
    Ok(())
}

#[cfg(not(unix))]
fn copy_permissions(_: &Path, _: &File) -> io::Result<()> {
    Ok(())
}

/// With such a list, the group's permissions are a limit on those whom it names. A new file inherits its folder's.
#[cfg(target_os = "linux")]
fn copy_access_list(old: &Path, new: &File) -> io::Result<()> {
    use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
    use rustix::io::Errno;

    const LIST: &str = "system.posix_acl_access";
    let mut list = vec![0; 64 << 10];
    let copied = match getxattr(old, LIST, &mut list[..]) {
        Ok(length) => return Ok(fsetxattr(new, LIST, &list[..length], XattrFlags::empty())?),
        Err(Errno::NODATA) => fremovexattr(new, LIST),
        Err(error) => Err(error),
    };
    if matches!(copied, Err(Errno::NODATA | Errno::NOTSUP)) { Ok(()) } else { Ok(copied?) }
}

#[cfg(all(unix, not(target_os = "linux")))]
fn copy_access_list(_: &Path, _: &File) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

    use super::*;

    #[test]
    fn a_document_has_no_name_while_it_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let count = || fs::read_dir(folder.path()).unwrap().count();
        let fill = |_: &File| if count() == 0 { Ok(()) } else { Err(io::Error::other("it has a name")) };
        let path = folder.path().join("advice");
        let is_saved = save_nameless_until_filled(&path, 0o600, fill).unwrap();
        assert_eq!((count(), path.exists()), (usize::from(is_saved), is_saved));
    }

    #[test]
    fn a_file_that_is_replaced_keeps_its_group() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("advice");
        save_document(&path, b"A draft.").unwrap();
        // It takes root.
        _ = chown(&path, None, Some(61011));
        fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        let readers = || path.metadata().map(|file| (file.gid(), file.mode())).unwrap();
        let before = readers();
        save_document(&path, b"Privileged.").unwrap();
        assert_eq!((readers(), fs::read(&path).unwrap()), (before, b"Privileged.".into()));
    }
}
