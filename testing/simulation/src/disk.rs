//! A disk that gives exactly what [`Disk`] promises, and no more.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_disk::Disk;
use lanternfold_server::store::{File, parse_head};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::machine::Process;
use crate::{dice, report};

pub type Files = BTreeMap<String, Bytes>;

#[derive(Default)]
pub struct Drive(Mutex<Platter>);

#[derive(Default)]
struct Platter {
    /// As reads see them.
    files: Files,
    /// For files that were created, replaced or removed since the folder's last sync, what they were before.
    unsynced: BTreeMap<String, Option<Bytes>>,
    /// The same for files that were written over, which only a sync of their own makes durable.
    overwritten: Files,
    ailment: Option<Ailment>,
    /// How many pieces of stripes it has room for, if that is limited.
    room: Option<usize>,
    /// The most that it adds to each operation, in milliseconds.
    delay: usize,
    /// What each sync takes besides, and how many have ended.
    sync_time: Duration,
    syncs: u64,
    /// The most that it adds to a read, in milliseconds.
    read_delay: usize,
    /// What was durable here until a fault destroyed it, which is not the server's failing.
    destroyed: BTreeSet<String>,
    destroyed_head: u64,
    /// For files that have had a bit flipped since they were last written, what was written.
    flipped: Files,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    Full,
    /// Writes show, but report an error and are not durable.
    FailingSync,
    /// Nothing can be removed.
    FailingRemoval,
    /// Pieces are there, and cannot be read, as with the wrong owner.
    UnreadablePieces,
    /// The same for those of the archive.
    UnreadableVolumes,
}

impl Drive {
    pub fn files(&self) -> Files {
        self.0.lock().files.clone()
    }

    pub fn install(&self, files: impl IntoIterator<Item = (String, Bytes)>) {
        self.0.lock().files.extend(files);
    }

    pub fn ailment(&self) -> Option<Ailment> {
        self.0.lock().ailment
    }

    pub fn ail(&self, ailment: Option<Ailment>) {
        self.0.lock().ailment = ailment;
    }

    pub fn limit_to(&self, pieces: usize) {
        self.0.lock().room = Some(pieces);
    }

    pub fn slow_down_reads(&self, delay: usize) {
        self.0.lock().read_delay = delay;
    }

    pub fn slow_down(&self, delay: usize) {
        self.0.lock().delay = delay;
    }

    /// A write takes two syncs in turn, of its files and then of their names. Writing over a file takes one.
    pub fn slow_down_syncs(&self, time: Duration) {
        self.0.lock().sync_time = time;
    }

    /// Whether `file` would survive a loss of power now, or would have but for a fault that destroyed it.
    pub fn has_durably(&self, file: File) -> bool {
        let (platter, name) = (self.0.lock(), file.to_string());
        platter.durable(&name).is_some() || platter.destroyed.contains(&name)
    }

    /// The same for the newest head.
    pub fn durable_head(&self) -> u64 {
        self.0.lock().durable_head()
    }

    pub fn lose_power(&self) {
        let platter = &mut *self.0.lock();
        platter.flipped.clear();
        for (name, before) in std::mem::take(&mut platter.overwritten) {
            let Some(after) = platter.files.get_mut(&name) else { continue };
            let tear = dice::pick(&[0, dice::below(after.len()), after.len()]).min(before.len());
            *after = [&after[..tear], &before[tear..]].concat().into();
            report::count("writes torn");
        }
        for (name, before) in std::mem::take(&mut platter.unsynced) {
            match before {
                _ if dice::one_in(3) => {}
                Some(before) => {
                    if platter.files.insert(name, before).is_none() {
                        report::count("removed files that came back");
                    }
                }
                None => {
                    platter.files.remove(&name);
                    report::count("unsynced files lost");
                }
            }
        }
    }

    /// Swaps the contents for an old copy, or for nothing.
    pub fn replace(&self, files: Files) {
        let platter = &mut *self.0.lock();
        platter.destroyed_head = platter.durable_head();
        let durable = Vec::from_iter(platter.files.keys().filter(|name| platter.durable(name).is_some()).cloned());
        platter.destroyed.extend(durable);
        platter.files = files;
        platter.flipped.clear();
        platter.unsynced.clear();
        platter.overwritten.clear();
    }

    pub fn flip_a_bit(&self) {
        let platter = &mut *self.0.lock();
        // By kind first, or the few heads and blobs would hardly ever be hit.
        let kind = dice::pick(&["head", "manifest", "checkpoint", "piece"]);
        for name in dice::some(1, platter.files.keys().filter(|name| name.starts_with(kind)).cloned()) {
            platter.flip_a_bit(name);
        }
    }

    /// What opening a folder does.
    pub fn mount(self: &Arc<Self>, process: Arc<Process>) -> Arc<dyn Disk> {
        self.0.lock().unsynced.clear();
        Arc::new(Mounted { drive: self.clone(), process })
    }

    async fn take_time(&self) {
        let longest = 4 + self.0.lock().delay;
        sleep(dice::millis(0..=longest)).await;
    }

    async fn flush(&self) {
        let time = self.0.lock().sync_time;
        if !time.is_zero() {
            sleep(time).await;
        }
        self.0.lock().syncs += 1;
    }

    async fn write(self: Arc<Self>, files: Vec<(String, Bytes)>) -> io::Result<()> {
        self.take_time().await;
        if self.ailment() == Some(Ailment::Full) || !self.0.lock().has_room_for(&files) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.flush().await;
        for (name, bytes) in files {
            report::trace(&name);
            self.0.lock().set(name, Some(bytes));
        }
        self.sync(|platter| platter.unsynced.clear()).await
    }

    async fn overwrite(self: Arc<Self>, name: String, bytes: Bytes) -> io::Result<()> {
        if !self.0.lock().files.contains_key(&name) {
            return Err(io::ErrorKind::NotFound.into());
        }
        {
            let platter = &mut *self.0.lock();
            let before = platter.files.insert(name.clone(), bytes).expect("the file exists");
            platter.flipped.remove(&name);
            platter.overwritten.entry(name.clone()).or_insert(before);
        }
        self.sync(|platter| _ = platter.overwritten.remove(&name)).await
    }

    async fn sync(&self, synced: impl FnOnce(&mut Platter)) -> io::Result<()> {
        self.take_time().await;
        self.flush().await;
        if self.ailment() == Some(Ailment::FailingSync) {
            return Err(io::Error::other("the sync failed"));
        }
        let platter = &mut *self.0.lock();
        synced(platter);
        platter.note_synced_flips();
        Ok(())
    }
}

impl Platter {
    fn has_room_for(&self, new: &[(String, Bytes)]) -> bool {
        let pieces = self.files.keys().chain(new.iter().map(|(name, _)| name)).filter(|name| name.starts_with("piece"));
        self.room.is_none_or(|room| BTreeSet::from_iter(pieces).len() <= room)
    }

    fn set(&mut self, name: String, bytes: Option<Bytes>) {
        let before = match bytes {
            Some(bytes) => self.files.insert(name.clone(), bytes),
            None => self.files.remove(&name),
        };
        let before = self.overwritten.remove(&name).or(before);
        self.flipped.remove(&name);
        self.unsynced.entry(name).or_insert(before);
    }

    fn flip_a_bit(&mut self, name: String) {
        if let Some(durable) = self.durable(&name).cloned() {
            self.note_destroyed(name.clone(), &durable);
        }
        let mut bytes = self.files[&name].to_vec();
        let length = bytes.len();
        bytes[dice::below(length)] ^= 1 << dice::below(8);
        let written = self.files.insert(name.clone(), bytes.into()).expect("the file exists");
        self.flipped.entry(name).or_insert(written);
    }

    /// A file whose bit was flipped between its write and its sync was destroyed just like one flipped a moment later.
    fn note_synced_flips(&mut self) {
        for (name, written) in std::mem::take(&mut self.flipped) {
            if self.unsynced.contains_key(&name) || self.overwritten.contains_key(&name) {
                self.flipped.insert(name, written);
            } else {
                self.note_destroyed(name, &written);
            }
        }
    }

    fn note_destroyed(&mut self, name: String, contents: &[u8]) {
        self.destroyed_head = self.destroyed_head.max(parse_head(contents).map_or(0, |head| head.number()));
        self.destroyed.insert(name);
    }

    /// The contents, if they would be there whichever unsynced changes were lost.
    fn durable(&self, name: &str) -> Option<&Bytes> {
        let now = self.files.get(name)?;
        let may_tear = self.overwritten.get(name).is_some_and(|before| before != now);
        self.unsynced.get(name).map_or(Some(now), Option::as_ref).filter(|_| !may_tear)
    }

    fn durable_head(&self) -> u64 {
        let number = |which| parse_head(self.durable(&File::Head(which).to_string())?).map(|head| head.number());
        [false, true].into_iter().filter_map(number).fold(self.destroyed_head, u64::max)
    }
}

struct Mounted {
    drive: Arc<Drive>,
    process: Arc<Process>,
}

impl Mounted {
    /// Like the real disk's, the work goes on if its caller leaves, but not if the process dies.
    async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        let (sender, outcome) = oneshot::channel();
        self.process.spawn(async { _ = sender.send(work.await) });
        match outcome.await {
            Ok(outcome) => outcome,
            Err(_) => std::future::pending().await,
        }
    }
}

#[async_trait::async_trait]
impl Disk for Mounted {
    async fn list(&self) -> io::Result<Vec<String>> {
        self.process.awake().await;
        Ok(self.drive.0.lock().files.keys().cloned().collect())
    }

    async fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.process.awake().await;
        let is_unreadable = match self.drive.ailment() {
            Some(Ailment::UnreadablePieces) => name.starts_with("piece"),
            Some(Ailment::UnreadableVolumes) => name.starts_with("volume"),
            _ => false,
        };
        if is_unreadable {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let bytes = self.drive.0.lock().files.get(name).map(|bytes| bytes.to_vec());
        let longest = 1 + self.drive.0.lock().read_delay;
        sleep(dice::millis(0..=longest)).await;
        bytes.ok_or(io::ErrorKind::NotFound.into())
    }

    async fn write(&self, files: Vec<(String, Bytes)>) -> io::Result<()> {
        self.run(self.drive.clone().write(files)).await
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.run(self.drive.clone().overwrite(name.into(), bytes)).await
    }

    async fn remove(&self, names: Vec<String>) -> io::Result<()> {
        let drive = self.drive.clone();
        self.run(async move {
            drive.take_time().await;
            if drive.ailment() == Some(Ailment::FailingRemoval) {
                return Err(io::ErrorKind::ReadOnlyFilesystem.into());
            }
            names.into_iter().for_each(|name| drive.0.lock().set(name, None));
            Ok(())
        })
        .await
    }

    async fn sync(&self) -> io::Result<()> {
        let drive = self.drive.clone();
        self.run(async move { drive.sync(|platter| platter.unsynced.clear()).await }).await
    }

    fn syncs(&self) -> u64 {
        self.drive.0.lock().syncs
    }
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::trust::Digest;
    use lanternfold_server::store::head_file;

    use super::*;
    use crate::run::run;
    use crate::shape::Shape;

    const HEAD: File = File::Head(false);

    /// The story gets a disk that holds head 1, and the files of heads by their numbers.
    fn on_a_disk(story: impl AsyncFnOnce(Arc<Drive>, &dyn Fn(u64) -> Bytes)) {
        let report = run(0, Shape::small, async |load| {
            let genesis = load.library.machine("server-0").drive.files()[&HEAD.to_string()].clone();
            let (head, drive) = (parse_head(&genesis).unwrap(), Arc::new(Drive::default()));
            drive.install([(HEAD.to_string(), genesis)]);
            let numbered = |number| {
                let mut head = head;
                head.id.number = number;
                head_file(&head)
            };
            story(drive, &numbered).await
        });
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
    }

    /// Until the file no longer reads as a head: most of it is padding.
    fn ruin_head(drive: &Drive) {
        while parse_head(&drive.files()[&HEAD.to_string()]).is_some() {
            drive.0.lock().flip_a_bit(HEAD.to_string());
        }
    }

    #[test]
    fn a_head_that_is_flipped_during_its_sync_counts_once_the_sync_is_done() {
        on_a_disk(async |drive, head| {
            drive.slow_down(10_000);
            let flip = async {
                ruin_head(&drive);
                assert!(drive.durable_head() < 2);
            };
            tokio::join!(biased; drive.clone().overwrite(HEAD.to_string(), head(2)), flip).0.unwrap();
            assert_eq!(drive.durable_head(), 2);
        });
    }

    #[test]
    fn an_earlier_flip_does_not_excuse_a_head_whose_name_is_not_durable() {
        on_a_disk(async |drive, head| {
            ruin_head(&drive);
            drive.ail(Some(Ailment::FailingSync));
            drive.clone().write(vec![(HEAD.to_string(), head(2))]).await.unwrap_err();
            drive.ail(None);
            drive.clone().overwrite(HEAD.to_string(), head(3)).await.unwrap();
            assert_eq!(drive.durable_head(), 1);
        });
    }

    #[test]
    fn destroying_a_file_that_was_never_durable_excuses_nothing() {
        on_a_disk(async |drive, _| {
            let piece = File::Piece(Digest::default());
            drive.ail(Some(Ailment::FailingSync));
            drive.clone().write(vec![(piece.to_string(), "bytes".into())]).await.unwrap_err();
            drive.0.lock().flip_a_bit(piece.to_string());
            assert!(!drive.has_durably(piece));
            drive.replace(Files::new());
            assert!(!drive.has_durably(piece) && drive.has_durably(HEAD));
        });
    }
}
