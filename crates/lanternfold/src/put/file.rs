//! Reading a file that another program may be saving, and telling later whether it is still the same.

use std::fs::{File, Metadata};
use std::io::{self, Read};
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use lanternfold_node::{bad_input, require};
use lanternfold_protocol::catalog::Limits;
use lanternfold_protocol::timing::{LINK_PATIENCE, USUAL_CALL};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::encode;

const TRIES: usize = 4;
/// One long write sets a file's times when it begins. It is given as long as it would take at this pace.
const SLOW_WRITE_BYTES_PER_MS: u64 = 50_000;

/// What the system says of a file at one moment.
#[derive(Clone, Copy)]
pub struct Look {
    pub bytes: u64,
    is_file: bool,
    /// Its device and inode, where the system tells them.
    identity: Option<(u64, u64)>,
    modified: Option<SystemTime>,
    /// Since 1970. Where there is an identity, no program can set this time back.
    changed: Duration,
    /// How long ago that was.
    age: Duration,
}

impl Look {
    pub fn of(file: &Metadata) -> Self {
        let modified = file.modified().ok();
        let (identity, changed) = cfg_select! {
            unix => (Some((file.dev(), file.ino())), Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)),
            _ => (None, modified.and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok()).unwrap_or_default()),
        };
        let age = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(changed);
        Self { bytes: file.len(), is_file: file.is_file(), identity, modified, changed, age }
    }

    /// Stands for the bytes that the file had: any other file, or this one after any change, has another. There is none if
    /// it could change again within a tick of its file system's clock, or if the system does not tell files apart.
    pub fn stamp(self) -> Option<Digest> {
        // FAT counts in steps of two seconds.
        let has_fine_clock = self.changed.subsec_nanos() > 0;
        let has_ticked = self.age.as_secs() >= 3 || has_fine_clock && self.age >= USUAL_CALL;
        let modified = self.modified.and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
        let identity = self.identity.filter(|_| self.is_file && has_ticked)?;
        Some(Digest::of(&encode(&(identity, self.bytes, modified, self.changed))))
    }

    /// Whether whoever saved it last may only have paused.
    pub fn is_fresh(self) -> bool {
        self.is_file && self.age < LINK_PATIENCE
    }

    /// For when the file has been stored. Fails if that shows that its saving had only paused.
    pub fn check_it_was_finished(self, path: &Path) -> Result<()> {
        let goes_on = |now: Self| now.identity == self.identity && now.was_written_since(self);
        require!(
            !(self.is_fresh() && Self::afresh(path).is_ok_and(goes_on)),
            "it changed while it was uploaded, so what is stored may be cut short; repeat the command once it is saved"
        );
        Ok(())
    }

    /// Opening a file makes a network drive ask its server.
    fn afresh(path: &Path) -> io::Result<Self> {
        Ok(Self::of(&File::open(path)?.metadata()?))
    }

    /// Whether it is the same file, and has been neither written nor moved.
    pub fn is_same_as(self, other: Self) -> bool {
        (self.identity, self.changed) == (other.identity, other.changed) && !self.was_written_since(other)
    }

    /// A new name or owner does not count.
    fn was_written_since(self, earlier: Self) -> bool {
        (self.bytes, self.modified) != (earlier.bytes, earlier.modified)
    }
}

/// Calls `read` once the file has lain still for a moment, and again if it changed meanwhile. A pipe is just read.
pub async fn at_rest<T>(path: &Path, read: impl Fn() -> Result<T>) -> Result<(T, Look)> {
    let look = || path.metadata().map(|file| Look::of(&file)).map_err(unreadable);
    for tried in 0..TRIES {
        let first = look()?;
        if !first.is_file {
            return Ok((read()?, first));
        }
        // A saver may wait for a far drive between two writes. One that was seen at work is given longer.
        let pause = if tried == 0 { USUAL_CALL } else { LINK_PATIENCE };
        let rest = pause + Duration::from_millis(first.bytes / SLOW_WRITE_BYTES_PER_MS).min(2 * LINK_PATIENCE);
        // While a long file is being emptied it has its new length and its old times.
        let age = if tried > 0 || first.bytes == 0 { Duration::ZERO } else { first.age };
        if age < rest {
            tokio::time::sleep(rest - age).await;
        }
        let outcome = read();
        if Look::afresh(path).is_ok_and(|now| now.is_same_as(first)) {
            return Ok((outcome?, Look { age: age.max(rest), ..first }));
        }
    }
    Err(bad_input!("it keeps changing while it is read; repeat the command once it is saved").into())
}

/// Reads one whole version of a file, up to a byte more than the library takes.
pub async fn read_checked(path: &Path, sha256: Option<Digest>, limits: Limits) -> Result<(Vec<u8>, Look)> {
    // A pipe has no size to check beforehand.
    let read = || {
        let (file, most) = (File::open(path)?, limits.document_bytes() as u64 + 1);
        let mut bytes = Vec::with_capacity(file.metadata()?.len().min(most) as usize);
        file.take(most).read_to_end(&mut bytes).map(|_| bytes)
    };
    let (bytes, look) = at_rest(path, || read().map_err(unreadable)).await?;
    let is_sound = sha256.is_none_or(|sha256| sha256 == Digest::of(&bytes));
    require!(is_sound, "it is damaged or was changed: its SHA-256 is not the one in the list");
    Ok((bytes, look))
}

fn unreadable(why: io::Error) -> anyhow::Error {
    anyhow::Error::from(bad_input!("{why}")).context("cannot read it")
}

/// A file that is too long to be read again. No read succeeds once it has changed.
pub struct Unchanging(File, Look);

impl Unchanging {
    pub async fn open(path: &Path) -> Result<Self> {
        let (file, look) = at_rest(path, || File::open(path).map_err(unreadable)).await?;
        Ok(Self(file, look))
    }

    /// Standard input, which may be a file too.
    #[cfg(unix)]
    pub fn stdin() -> Result<Self> {
        let file = File::from(std::os::fd::AsFd::as_fd(&io::stdin()).try_clone_to_owned()?);
        let look = Look::of(&file.metadata().map_err(unreadable)?);
        Ok(Self(file, look))
    }
}

impl Read for Unchanging {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(file, first) = self;
        let count = file.read(buffer)?;
        if first.is_file && Look::of(&file.metadata()?).was_written_since(*first) {
            return Err(io::Error::other("it changed while it was read; repeat the command once it is saved"));
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::fs;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_file_that_changes_while_it_is_read_is_read_again_and_in_the_end_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("brief");
        for (saves, expected) in [(0, Some("")), (2, Some("xx")), (TRIES, None)] {
            fs::write(&path, "").unwrap();
            let reads = Cell::new(0);
            let read = || {
                let text = fs::read_to_string(&path)?;
                if reads.replace(reads.get() + 1) < saves {
                    fs::write(&path, format!("{text}x"))?;
                }
                Ok(text)
            };
            assert_eq!(at_rest(&path, read).await.ok().map(|(text, _)| text).as_deref(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_saving_that_goes_on_is_noticed_by_a_stream_and_after_an_upload() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table");
        fs::write(&path, "Granted").unwrap();
        let mut stream = Unchanging::open(&path).await.unwrap();
        let look = Look { age: Duration::ZERO, ..stream.1 };
        assert!(stream.read(&mut [0]).is_ok() && look.check_it_was_finished(&path).is_ok());
        fs::write(&path, "Granted in part.").unwrap();
        assert!(stream.read(&mut [0]).is_err() && look.check_it_was_finished(&path).is_err());
    }

    #[test]
    fn two_files_of_one_length_and_time_have_two_stamps_and_one_just_written_has_none() {
        let files = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let [one, other] = files.each_ref().map(|file| Look::of(&file.metadata().unwrap()));
        let one = Look { age: Duration::MAX, ..one };
        assert_ne!(one.stamp().unwrap(), Look { identity: other.identity, ..one }.stamp().unwrap());
        assert_eq!(Look { age: Duration::ZERO, ..one }.stamp(), None);
    }
}
