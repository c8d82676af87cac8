//! From stripes to documents.
//!
//! ```text
//! a seat: path (32 bytes a level) | SHA-256 of the name | length (u32) | a slot's bytes | zeros
//! a slot: the document's length (u32) | parts (u8) | 1 if zstd, else 0 | two zeros | one part
//! ```

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::roster::Scheme;
use crate::{Digest, Library, sha256};

/// Stands between a long document's name and the number of a further part.
const PART_MARK: char = '\x01';
const MOST_PARTS: usize = 16;
const SLOT_HEADER_BYTES: usize = 8;

/// A document, verified.
#[allow(missing_docs)]
pub struct Document {
    pub name: String,
    pub bytes: Vec<u8>,
    pub details: Details,
    /// Whether it is the text of a long PDF.
    pub is_text: bool,
}

/// A document's details. Those that it lacks are empty.
#[allow(missing_docs)]
pub struct Details {
    pub title: String,
    pub date: String,
    pub docket: String,
    pub court: String,
    pub citations: Vec<String>,
    /// The names of the fields above that were only guessed.
    pub guessed: Vec<&'static str>,
}

impl Library {
    /// How many documents it has.
    pub fn count(&self) -> usize {
        self.names().count()
    }

    /// Hands `take` every document, with the digests of the stripes that it lay in, on many threads and in no order.
    pub fn documents(&self, take: impl Fn(Document, Vec<Digest>) -> Result<()> + Sync) -> Result<()> {
        let seats = self.disks.scheme.seats;
        let mut by_stripe = BTreeMap::<usize, Vec<_>>::new();
        for name in self.names() {
            for (number, (part, slot)) in self.parts_of(name).enumerate() {
                by_stripe.entry(slot / seats).or_default().push((name, number, part, slot % seats));
            }
        }
        // The parts of long documents, until the stripes with the rest have been read.
        let gathered = Mutex::new(BTreeMap::<&str, BTreeMap<usize, (Vec<u8>, Digest)>>::new());
        by_stripe.into_par_iter().try_for_each(|(stripe, wanted)| {
            let lost = || {
                format!(
                    "cannot read {:?} and the documents beside it. Add more servers' folders. If none has them, run \
                     `give-up` with the earlier version",
                    wanted[0].0
                )
            };
            let (seats, digest) = self.stripe(stripe).with_context(lost)?;
            for (name, number, part, seat) in &wanted {
                let slot = slot_in(&self.disks.scheme, &seats[*seat], part).with_context(lost)?;
                let whole = {
                    let mut gathered = gathered.lock().expect("nothing panics while it is held");
                    let parts = gathered.entry(name).or_default();
                    parts.insert(*number, (slot.to_vec(), digest));
                    (parts.len() == self.parts_of(name).count()).then(|| std::mem::take(parts))
                };
                let Some(whole) = whole else { continue };
                let ((slots, stripes), (entry, details)): ((Vec<_>, _), _) =
                    (whole.into_values().unzip(), &self.catalog.names[*name]);
                let (bytes, details) = (unpack(&self.disks.scheme, name, &slots)?, Details::of(details));
                take(Document { name: name.to_string(), bytes, details, is_text: entry.is_text }, stripes)?;
            }
            Ok(())
        })
    }

    /// The names of further parts and of blocks have control characters.
    fn names(&self) -> impl Iterator<Item = &str> {
        self.catalog.names.keys().map(String::as_str).filter(|name| !name.contains(char::is_control))
    }

    /// The name and the slot of each.
    fn parts_of(&self, name: &str) -> impl Iterator<Item = (String, usize)> {
        let part = move |number| if number == 0 { name.into() } else { format!("{name}{PART_MARK}{number:x}") };
        (0..MOST_PARTS).map(part).map_while(|part| self.catalog.names.get(&part).map(|it| (part, it.0.slot as usize)))
    }

    /// A stripe's seats, and the digest that they were checked against: the root of a binary tree of hashes over them.
    fn stripe(&self, number: usize) -> Result<(Vec<Vec<u8>>, Digest)> {
        let stripe = self.catalog.stripes.get(number).and_then(Option::as_ref).context("there is no such stripe")?;
        let (scheme, seats) = (&self.disks.scheme, self.disks.seats("piece", &stripe.roots)?);
        // A leaf is of all that follows the path, with zeros up to the size of the widest stripe's seats.
        let (columns, path_bytes) = (scheme.lanes * scheme.slices, path_bytes(scheme));
        let longest = path_bytes + 32 + 4 + SLOT_HEADER_BYTES + scheme.slot_bytes;
        let zeros = vec![0; longest.div_ceil(columns).next_multiple_of(64) * columns];
        let leaf = |seat: usize| match seats.get(seat).filter(|seat| seat.iter().any(|&byte| byte != 0)) {
            Some(seat) => sha256(&[seat.get(path_bytes..), zeros.get(seat.len()..)].map(Option::unwrap_or_default)),
            None => Digest::default(),
        };
        let mut level: Vec<_> = (0..scheme.seats.next_power_of_two()).map(leaf).collect();
        while level.len() > 1 {
            level = level.chunks(2).map(|pair| sha256(&[pair.as_flattened()])).collect();
        }
        ensure!(level[0] == stripe.digest, "their stripe does not have its digest");
        Ok((seats, stripe.digest))
    }
}

impl Details {
    /// From `title ⇥ date ⇥ docket ⇥ court ⇥ citation…`. After the date may come `?` and a letter for each guess.
    pub(crate) fn of(line: &str) -> Self {
        const MARKS: [(char, &str); 5] =
            [('T', "title"), ('D', "date"), ('N', "docket"), ('C', "court"), ('R', "citations")];
        let mut cells = line.split('\t');
        let [title, date, docket, court] = [(); 4].map(|()| cells.next().unwrap_or_default());
        let (date, marks) = date.split_once('?').unwrap_or((date, ""));
        let [title, date, docket, court] = [title, date, docket, court].map(String::from);
        let citations = cells.filter(|cell| !cell.is_empty()).map(String::from).collect();
        let guessed = MARKS.into_iter().filter(|(mark, _)| marks.contains(*mark)).map(|(_, field)| field).collect();
        Self { title, date, docket, court, citations, guessed }
    }
}

fn path_bytes(scheme: &Scheme) -> usize {
    32 * scheme.seats.next_power_of_two().ilog2() as usize
}

/// What a seat holds, if that is the part with this name.
fn slot_in<'a>(scheme: &Scheme, seat: &'a [u8], part: &str) -> Option<&'a [u8]> {
    let rest = seat.get(path_bytes(scheme)..)?.strip_prefix(&sha256(&[part.as_bytes()]))?;
    let (length, rest) = rest.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*length) as usize)
}

/// A document from what its slots hold.
pub(crate) fn unpack(scheme: &Scheme, name: &str, slots: &[impl AsRef<[u8]>]) -> Result<Vec<u8>> {
    let unpack = || {
        let header = slots.first()?.as_ref().first_chunk::<SLOT_HEADER_BYTES>()?;
        let length = u32::from_le_bytes(*header.first_chunk()?) as usize;
        let parts = slots.iter().map(|slot| slot.as_ref().strip_prefix(header));
        let stored = parts.collect::<Option<Vec<_>>>()?.concat();
        let most = length.min(MOST_PARTS * scheme.slot_bytes);
        let bytes = if header[5] == 1 { zstd::bulk::decompress(&stored, most).ok()? } else { stored };
        (bytes.len() == length).then_some(bytes)
    };
    unpack().with_context(|| format!("{name:?} does not expand to its length; purge it with the earlier version"))
}
