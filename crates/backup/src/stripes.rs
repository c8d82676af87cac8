//! The versions of one stripe, each in a file that has its new records and borrows the others from earlier files.
//!
//! A record is borrowed from the file that has its bytes, by its position in that version's seats. A file never gives up a
//! record that it has, so it can be written anew with more of them while others borrow from it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use bytes::Bytes;
use lanternfold_protocol::catalog::Seats;
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;
use serde::{Deserialize, Serialize};

use crate::Flaw;
use crate::folder::{Folder, name_of};

pub const STRIPES: &str = "stripes";

/// One stripe's files.
pub struct Versions<'a> {
    folder: &'a Folder,
    scheme: Scheme,
    number: u32,
    /// By their serials, which rise.
    digests: BTreeMap<u32, Digest>,
}

/// One that has been read and verified.
pub struct Version {
    pub seats: Seats,
    serial: u32,
    runs: Vec<Run>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    width: u32,
    /// In order. All else in the seats is paths and zeros.
    runs: Vec<Run>,
    /// The bytes of those that are not borrowed.
    own: Bytes,
}

/// Records that lie side by side, here and where they are borrowed from.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    /// In the seats end to end, taking each to be as wide as the widest.
    position: usize,
    length: usize,
    from: Option<Place>,
}

/// A file's serial, and a position there.
type Place = (u32, usize);

impl<'a> Versions<'a> {
    pub fn of(folder: &'a Folder, scheme: Scheme, number: u32) -> Self {
        let digests = folder.list(&format!("{STRIPES}/{number}")).iter().filter_map(|file| parse(file)).collect();
        Self { folder, scheme, number, digests }
    }

    pub fn read(&self, digest: Digest) -> Result<Version, Flaw> {
        let missing = || Flaw::Missing(format!("{STRIPES}/{}/*-{digest}", self.number));
        self.read_serial(self.serial_of(digest).ok_or_else(missing)?)
    }

    /// The last that is sound.
    pub fn newest(&self) -> Option<Version> {
        self.digests.keys().rev().find_map(|&serial| self.read_serial(serial).ok())
    }

    /// Stores the version with this digest, which is not there or not sound. It borrows what it can from an `earlier` one.
    pub fn write(&self, digest: Digest, seats: &Seats, earlier: Option<&Version>) -> Result<()> {
        let held = self.serial_of(digest);
        let serial = held.unwrap_or(self.digests.keys().last().map_or(1, |last| last + 1));
        // Others may borrow any record of one that is being mended.
        let earlier = earlier.filter(|_| held.is_none()).into_iter();
        let places =
            earlier.flat_map(|it| self.records(&it.seats).map(|(position, bytes)| (bytes, it.place(position))));
        let places = HashMap::<_, _>::from_iter(places);
        self.store(serial, digest, seats, |_, bytes| places.get(bytes).copied())
    }

    /// Removes the versions that are not needed, once those that are borrow nothing from them.
    pub fn retain(&self, is_needed: impl Fn(Digest) -> bool) -> Result<()> {
        let (kept, unneeded): (BTreeMap<u32, Digest>, BTreeMap<u32, Digest>) =
            self.digests.iter().partition(|&(_, &digest)| is_needed(digest));
        let (goes, mut heirs) = (|(serial, _): &Place| unneeded.contains_key(serial), BTreeMap::new());
        for (&serial, &digest) in kept.iter().filter(|_| !unneeded.is_empty()) {
            if self
                .folder
                .read::<Stored>(&self.file(serial)?)?
                .runs
                .iter()
                .filter_map(|run| run.from)
                .any(|it| goes(&it))
            {
                let version = self.read_serial(serial)?;
                self.store(serial, digest, &version.seats, |position, _| match version.place(position) {
                    (own, _) if own == serial => None,
                    place if !goes(&place) => Some(place),
                    place => Some(*heirs.entry(place).or_insert((serial, position))).filter(|heir| heir.0 != serial),
                })?;
            }
        }
        unneeded.keys().rev().try_for_each(|&serial| self.folder.remove(&self.file(serial)?))
    }

    fn serial_of(&self, digest: Digest) -> Option<u32> {
        self.digests.iter().find(|&(_, own)| *own == digest).map(|(&serial, _)| serial)
    }

    fn file(&self, serial: u32) -> Result<String, Flaw> {
        let start = format!("{STRIPES}/{}/{serial}", self.number);
        self.digests.get(&serial).map(|digest| format!("{start}-{digest}")).ok_or(Flaw::Missing(format!("{start}-*")))
    }

    fn read_serial(&self, serial: u32) -> Result<Version, Flaw> {
        let file = self.file(serial)?;
        let (stored, damaged) = (self.folder.read::<Stored>(&file)?, || Flaw::Damaged(file.clone()));
        if stored.width as usize > self.scheme.answer_bytes() {
            return Err(damaged());
        }
        let mut seats = vec![vec![0; self.scheme.capacity(stored.width)]; self.scheme.seats];
        let mut lenders = BTreeMap::from([(serial, stored.held().ok_or_else(damaged)?)]);
        for run in &stored.runs {
            let (lender, position) = run.from.unwrap_or((serial, run.position));
            let held = match lenders.entry(lender) {
                Entry::Occupied(held) => held.into_mut(),
                Entry::Vacant(room) => room.insert(self.folder.read_as(&self.file(lender)?, |it: Stored| it.held())?),
            };
            let mut copy = || {
                let (start, bytes) = held.range(..=position).next_back()?;
                let (seat, at) = (run.position / self.scheme.padded_bytes(), run.position % self.scheme.padded_bytes());
                let room = seats.get_mut(seat)?.get_mut(at..)?.get_mut(..run.length)?;
                room.copy_from_slice(bytes.get(position - start..)?.get(..run.length)?);
                Some(())
            };
            copy().ok_or_else(damaged)?;
        }
        let seats = Seats::verify(&self.scheme, stored.width, self.digests[&serial], seats).map_err(|_| damaged())?;
        Ok(Version { seats, serial, runs: stored.runs })
    }

    /// `lender` is given each record's position and bytes.
    fn store(
        &self,
        serial: u32,
        digest: Digest,
        seats: &Seats,
        mut lender: impl FnMut(usize, &[u8]) -> Option<Place>,
    ) -> Result<()> {
        let (mut runs, mut own) = (Vec::<Run>::new(), Vec::new());
        for (position, bytes) in self.records(seats) {
            let from = lender(position, bytes);
            if from.is_none() {
                own.extend_from_slice(bytes);
            }
            let goes_on = |last: &&mut Run| {
                last.position + last.length == position && last.from.map(|(it, at)| (it, at + last.length)) == from
            };
            match runs.last_mut().filter(goes_on) {
                Some(last) => last.length += bytes.len(),
                None => runs.push(Run { position, length: bytes.len(), from }),
            }
        }
        let file = format!("{STRIPES}/{}/{serial}-{digest}", self.number);
        self.folder.write(&file, &Stored { width: seats.width(), runs, own: own.into() })
    }

    /// Each with its position, in order.
    fn records<'s>(&self, seats: &'s Seats) -> impl Iterator<Item = (usize, &'s [u8])> + use<'s> {
        let scheme = self.scheme;
        seats.records(scheme).map(move |(seat, at, bytes)| (seat * scheme.padded_bytes() + at, bytes))
    }
}

impl Version {
    /// Where the bytes of the record at this position are.
    fn place(&self, position: usize) -> Place {
        let run = self.runs[..self.runs.partition_point(|run| run.position <= position)].last();
        let borrowed = run.and_then(|run| run.from.map(|(serial, at)| (serial, at + position - run.position)));
        borrowed.unwrap_or((self.serial, position))
    }
}

impl Stored {
    /// Its own runs, by their positions.
    fn held(&self) -> Option<BTreeMap<usize, Bytes>> {
        let mut rest = self.own.clone();
        let own = self.runs.iter().filter(|run| run.from.is_none());
        own.map(|run| (run.length <= rest.len()).then(|| (run.position, rest.split_to(run.length)))).collect()
    }
}

/// A file's serial and digest.
pub fn parse(file: &str) -> Option<(u32, Digest)> {
    let (serial, digest) = name_of(file).split_once('-')?;
    Some((serial.parse().ok()?, digest.parse().ok()?))
}

#[cfg(test)]
pub mod tests {
    use lanternfold_protocol::catalog::{CommitAttempt, NameKey, Seated};
    use rand::prelude::*;

    use super::*;

    /// A stripe whose documents come and go.
    pub struct Changing {
        pub scheme: Scheme,
        pub seats: Seats,
        documents: Vec<Vec<Seated>>,
    }

    impl Changing {
        pub fn new(scheme: Scheme) -> Self {
            Self { scheme, seats: Seats::default(), documents: vec![Vec::new(); scheme.seats] }
        }

        /// Returns the bytes of the new records.
        pub fn write(&mut self, count: usize, dice: &mut StdRng) -> usize {
            let (scheme, mut written) = (self.scheme, 0);
            let bytes_of =
                |seat: &Vec<Seated>| seat.iter().map(|it| it.bytes.len() + Scheme::RECORD_BYTES).sum::<usize>();
            for _ in 0..count {
                let seat = self.documents.choose_mut(dice).unwrap();
                let mut bytes = vec![0; dice.random_range(40..scheme.slot_bytes / 8)];
                dice.fill_bytes(&mut bytes);
                written += bytes.len() + Scheme::RECORD_BYTES;
                while bytes_of(seat) + bytes.len() > scheme.slot_bytes || !seat.is_empty() && dice.random_ratio(1, 3) {
                    seat.remove(dice.random_range(0..seat.len()));
                }
                seat.push(Seated { name: NameKey::of(&dice.random::<u64>().to_string()), bytes: bytes.into() });
            }
            let width = scheme.width_for(self.documents.iter().map(bytes_of).max().unwrap());
            self.seats = Seats::lay_out(&scheme, width as u32, &self.documents, &self.seats);
            written
        }

        fn digest(&self) -> Digest {
            self.seats.encode(&self.scheme, CommitAttempt::default(), 0).0.digest
        }
    }

    #[test]
    fn versions_that_are_kept_stay_whole_and_nothing_is_left_of_the_others() {
        let settings = lanternfold_scheme::Settings { slot_bytes: 4096, ..Default::default() };
        for seed in 0..8 {
            let (dir, scheme) = (tempfile::tempdir().unwrap(), settings.try_into().unwrap());
            let (folder, mut dice) = (Folder::claim(dir.path()).unwrap(), StdRng::seed_from_u64(seed));
            let (mut stripe, mut model) = (Changing::new(scheme), BTreeMap::<Digest, Vec<Vec<u8>>>::new());
            let (versions, mut gone) = (|| Versions::of(&folder, scheme, 7), Vec::new());
            for night in 0..12 {
                let before = folder.written_bytes.load(std::sync::atomic::Ordering::Relaxed);
                let new = stripe.write(if night == 0 { 200 } else { 5 }, &mut dice);
                versions().write(stripe.digest(), &stripe.seats, versions().newest().as_ref()).unwrap();
                assert!(folder.written_bytes.load(std::sync::atomic::Ordering::Relaxed) - before < new as u64 + 1500);
                let mut keeps = |_: &Digest| night % 4 != 3 || dice.random();
                gone.extend(model.extract_if(.., |digest, _| !keeps(digest)).flat_map(|(_, documents)| documents));
                model.insert(stripe.digest(), stripe.seats.documents().map(Vec::from).collect());
                versions().retain(|digest| model.contains_key(&digest)).unwrap();
                for (&digest, documents) in &model {
                    assert!(versions().read(digest).unwrap().seats.documents().eq(documents.iter().map(Vec::as_slice)));
                }
            }
            let held = Vec::from_iter(folder.list_below(STRIPES).flat_map(|file| folder.checked(&file).unwrap()));
            gone.retain(|document| !model.values().flatten().any(|kept| kept == document));
            assert!(gone.iter().all(|document| held.windows(16).all(|bytes| bytes != &document[..16])), "{seed}");
        }
    }
}
