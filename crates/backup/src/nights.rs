//! Which nights a backup has.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use lanternfold_node::require;
use lanternfold_node::settings::create_folder;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::trust::{PublicKey, Roster, Signed};
use serde::{Deserialize, Serialize};

use crate::Flaw;
use crate::folder::{Folder, name_of};

pub(crate) const CONTENTS: &str = "contents";
pub(crate) const NIGHTS: &str = "nights";
/// One an hour for a century.
const MOST_NIGHTS: u64 = 1 << 20;

/// A backup's folder, which no other process uses meanwhile.
pub struct Backup {
    pub(crate) folder: Arc<Folder>,
    /// By this the loss of a night's own file shows.
    pub(crate) listed: Result<Contents, Flaw>,
    nights: RangeInclusive<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Contents {
    library: PublicKey,
    nights: RangeInclusive<u64>,
}

/// One snapshot, of which a backup has all.
#[derive(Clone)]
pub struct Night {
    /// The first is 1.
    pub number: u64,
    /// When it was added, by its maker's clock.
    pub unix_seconds: u64,
    /// The key that names the library.
    pub library: PublicKey,
    /// The roster that was in force, as the tenant signed it.
    pub signed: Signed<Roster>,
    /// The same, opened.
    pub roster: Roster,
    /// It stands under that roster.
    pub head: Head,
}

/// Its number, its time, and what follows from the library's key.
type Stored = (u64, u64, PublicKey, Signed<Roster>, Head);

impl Backup {
    /// Opens one that exists.
    pub fn open(dir: &Path) -> Result<Self> {
        let folder = Arc::new(Folder::claim(dir)?);
        require!([CONTENTS, NIGHTS].iter().any(|it| dir.join(it).exists()), "{} is not a backup", dir.display());
        let listed = folder.read::<Contents>(CONTENTS);
        let mut found = Vec::from_iter(folder.list(NIGHTS).iter().filter_map(|it| name_of(it).parse::<u64>().ok()));
        found.sort_unstable();
        let (first, mut last) = match &listed {
            Ok(contents) => contents.nights.clone().into_inner(),
            Err(_) => (found.first().copied().unwrap_or(1), found.last().copied().unwrap_or(0)),
        };
        require!(
            last.saturating_sub(first) < MOST_NIGHTS && last < u64::MAX / 2,
            "{} has too many nights",
            dir.display()
        );
        // A run may have stopped between writing its night and listing it.
        while found.binary_search(&(last + 1)).is_ok() {
            last += 1;
        }
        Ok(Self { folder, listed, nights: first..=last })
    }

    /// Opens this library's, or begins one in a folder that is new or empty.
    pub fn open_or_begin(dir: &Path, library: PublicKey) -> Result<Self> {
        require!(dir.is_dir() || !dir.exists(), "{} is not a folder", dir.display());
        // The top of a disk has that.
        let mut entries = dir.read_dir().into_iter().flatten().flatten().filter(|it| it.file_name() != "lost+found");
        let is_new = entries.next().is_none();
        if is_new {
            create_folder(&dir.join(NIGHTS))?;
        }
        let mut backup = Self::open(dir)?;
        let of_a_night = || backup.numbers().rev().find_map(|number| Some(backup.night(number).ok()?.library));
        let own = backup.listed.as_ref().ok().map(|contents| contents.library).or_else(of_a_night);
        require!(own.is_none_or(|own| own == library), "{} is another library's backup", dir.display());
        if backup.listed.is_err() {
            backup.list(library, backup.numbers())?;
        }
        Ok(backup)
    }

    /// Those of its nights, oldest first.
    pub fn numbers(&self) -> RangeInclusive<u64> {
        self.nights.clone()
    }

    /// One night, if the tenant signed its roster and a librarian of that its head.
    pub fn night(&self, number: u64) -> Result<Night, Flaw> {
        self.folder.read_as(&file_of(number), |(own, unix_seconds, library, signed, head): Stored| {
            let roster = signed.open(&library).ok().filter(|roster| head.verify(&library, roster).is_ok())?;
            let is_in_place = own == number && self.listed.as_ref().ok().is_none_or(|it| it.library == library);
            is_in_place.then_some(Night { number, unix_seconds, library, signed, roster, head })
        })
    }

    /// All that has been written since it was opened.
    pub fn written_bytes(&self) -> u64 {
        self.folder.written_bytes.load(Relaxed)
    }

    /// For the next night, once all that it needs is on disk.
    pub(crate) fn commit(&mut self, night: &Night) -> Result<()> {
        let stored: Stored = (night.number, night.unix_seconds, night.library, night.signed.clone(), night.head);
        self.folder.write(&file_of(night.number), &stored)?;
        self.list(night.library, *self.nights.start()..=night.number)
    }

    pub(crate) fn list(&mut self, library: PublicKey, nights: RangeInclusive<u64>) -> Result<()> {
        let contents = Contents { library, nights: nights.clone() };
        self.folder.write(CONTENTS, &contents)?;
        (self.listed, self.nights) = (Ok(contents), nights);
        Ok(())
    }
}

pub(crate) fn file_of(night: u64) -> String {
    format!("{NIGHTS}/{night}")
}
