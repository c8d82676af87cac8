//! Names in order with their details, in memory and as a segment of a [run](super::run).
//!
//! The segment has a column for each field, since like things compress best together. Two things that a compressor
//! handles badly are taken out first. A name leaves out the start that it shares with the name before it. And a word of
//! the details that is also in the name, as most of a title usually is, becomes one byte that points at it.

use std::ops::Range;

use lanternfold_scheme::Slot;

use crate::catalog::checkpoint::{read_planes, take, write_planes};
use crate::catalog::listing::FIRST_NAME;
use crate::catalog::{Details, Entry, Listed, Name};
use crate::keyring::CollectionId;
use crate::trust::encoding::{Malformed, encode};

/// Names, titles, dates, docket numbers, courts, citations.
const COLUMNS: usize = 6;
/// Ends each cell. UTF-8 never has it.
const END: u8 = 0xff;
/// `POINTER + n` stands for the word of the name that comes after skipping `n`, counting on from the word last pointed
/// at and wrapping round. Details hold no such bytes of their own.
const POINTER: u8 = 0x10;
const MOST_SKIPPED: usize = 15;
/// The bit of a length that holds [`Entry::is_text`].
const IS_TEXT: u32 = 1 << 31;
/// What a row takes in memory, apart from its text.
const BYTES_PER_ROW: usize = 32;

/// Some of one collection's rows, in name order.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Table {
    pub(super) collection: CollectionId,
    /// The last that the collection had given.
    pub(super) last_serial: u64,
    /// Each name, and then its details.
    text: String,
    /// Where each name and each line of details ends.
    ends: Vec<[u32; 2]>,
    lengths: Vec<u32>,
    /// See [`Entry::slots`]. A row with none says that its name is deleted.
    extents: Vec<u16>,
    serials: Vec<u64>,
    /// Empty if only the listing was fetched.
    slots: Vec<u32>,
    /// Likewise.
    stored: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Row<'a> {
    pub collection: CollectionId,
    pub name: &'a str,
    pub entry: Entry,
    pub details: Details<&'a str>,
    /// See [`crate::catalog::Listed::serial`]. It is 0 for a block.
    pub serial: u64,
}

impl<'a> Row<'a> {
    pub fn deletion(name: &'a crate::catalog::Name) -> Self {
        let entry = Entry { slot: Slot(0), stored: 0, length: 0, slots: 0, is_text: false };
        Self { collection: name.collection(), name: name.as_str(), entry, details: Details(""), serial: 0 }
    }

    pub fn is_deletion(&self) -> bool {
        self.entry.slots == 0
    }

    /// `None` for a block or a deletion.
    pub fn listed(self) -> Option<Listed<'a>> {
        let Self { collection, name, entry, details, serial } = self;
        let listed = Listed {
            collection,
            name,
            bytes: entry.length,
            parts: entry.slots.into(),
            is_text: entry.is_text,
            details,
            serial,
        };
        (name >= FIRST_NAME && !self.is_deletion()).then_some(listed)
    }

    pub fn memory_bytes(self) -> usize {
        self.name.len() + self.details.0.len() + BYTES_PER_ROW
    }
}

impl Table {
    /// Whose rows they are.
    pub fn collection(&self) -> CollectionId {
        self.collection
    }

    /// Its documents.
    pub fn iter(&self) -> impl Iterator<Item = Listed<'_>> {
        self.rows(0..self.len()).filter_map(Row::listed)
    }

    /// The same, with where each lies, if the slots were fetched.
    pub fn entries(&self) -> impl Iterator<Item = (Listed<'_>, Entry)> {
        self.rows(0..self.len()).filter_map(|row| Some((row.listed()?, row.entry)))
    }

    /// Each document's name, with `None` if it is deleted.
    pub fn changes(&self) -> impl Iterator<Item = (&str, Option<Listed<'_>>)> {
        self.rows(self.position(FIRST_NAME)..self.len()).map(|row| (row.name, row.listed()))
    }

    /// The name of each row, be it a block's or a deleted one.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        (0..self.len()).filter_map(|at| Some(Name::stored(self.name(at)).ok()?.within(self.collection)))
    }

    pub(super) fn new(collection: CollectionId, last_serial: u64) -> Self {
        Self { collection, last_serial, ..Self::default() }
    }

    /// With no room to spare.
    pub(super) fn of(collection: CollectionId, rows: &[Row]) -> Self {
        let mut table = Self::new(collection, 0);
        table.text.reserve_exact(rows.iter().map(|row| row.name.len() + row.details.0.len()).sum());
        table.ends.reserve_exact(rows.len());
        table.extents.reserve_exact(rows.len());
        table.serials.reserve_exact(rows.len());
        for column in [&mut table.lengths, &mut table.slots, &mut table.stored] {
            column.reserve_exact(rows.len());
        }
        rows.iter().for_each(|&row| table.push(row));
        table
    }

    /// Its name must come after all that are there.
    pub(super) fn push(&mut self, Row { name, entry, details, serial, .. }: Row) {
        self.ends.push([name, details.0].map(|text| {
            self.text.push_str(text);
            self.text.len() as u32
        }));
        self.lengths.push(flagged_length(entry));
        self.extents.push(entry.slots);
        self.serials.push(serial);
        self.slots.push(entry.slot.0);
        self.stored.push(entry.stored);
    }

    /// How many rows it has, those of blocks too.
    #[allow(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.text.len() + BYTES_PER_ROW * self.len()
    }

    pub(super) fn name(&self, at: usize) -> &str {
        &self.text[at.checked_sub(1).map_or(0, |before| self.ends[before][1] as usize)..self.ends[at][0] as usize]
    }

    pub(super) fn rows(&self, range: Range<usize>) -> impl Iterator<Item = Row<'_>> {
        range.map(|at| self.row(at))
    }

    pub(super) fn row(&self, at: usize) -> Row<'_> {
        let [middle, end] = self.ends[at].map(|end| end as usize);
        let (slot, length) = (Slot(self.slots.get(at).copied().unwrap_or(0)), self.lengths[at]);
        let stored = self.stored.get(at).copied().unwrap_or(0);
        let entry =
            Entry { slot, stored, length: length & !IS_TEXT, slots: self.extents[at], is_text: length & IS_TEXT != 0 };
        Row {
            collection: self.collection,
            name: self.name(at),
            entry,
            details: Details(&self.text[middle..end]),
            serial: self.serials[at],
        }
    }

    /// The position of the first name that is not before `name`.
    pub(super) fn position(&self, name: &str) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.name(middle) < name { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// What it has for the listing's section, and for that of the slots.
    pub(super) fn to_sections(&self) -> [Vec<u8>; 2] {
        let (mut previous, mut words, mut columns): (&[u8], _, _) = (&[], Vec::new(), [const { Vec::new() }; COLUMNS]);
        for Row { name, details, .. } in self.rows(0..self.len()) {
            let name = name.as_bytes();
            let shared = previous.iter().zip(name).take(255).take_while(|(one, other)| one == other).count();
            columns[0].push(shared as u8);
            columns[0].extend_from_slice(&name[shared..]);
            previous = name;

            words.clear();
            words.extend(words_of(name));
            let mut next = 0;
            for (column, field) in columns[1..].iter_mut().zip(details.0.splitn(COLUMNS - 1, '\t')) {
                for run in field.as_bytes().chunk_by(|one, other| is_in_word(one) == is_in_word(other)) {
                    let mut ahead = words[next..].iter().chain(&words[..next]).take(MOST_SKIPPED + 1);
                    match is_in_word(&run[0]).then(|| ahead.position(|word| *word == run)).flatten() {
                        Some(skipped) => {
                            column.push(POINTER + skipped as u8);
                            next = (next + skipped + 1) % words.len();
                        }
                        None => column.extend_from_slice(run),
                    }
                }
            }
            columns.iter_mut().for_each(|column| column.push(END));
        }
        let mut listing = encode(&(self.last_serial, self.len(), columns.each_ref().map(Vec::len)));
        let extents = Vec::from_iter(self.extents.iter().map(|&slots| u32::from(slots)));
        listing.extend(write_planes(&self.lengths).chain(write_planes(&extents)));
        write_serials(&self.serials, &mut listing);
        columns.iter().for_each(|column| listing.extend_from_slice(column));
        [listing, write_planes(&self.slots).chain(write_planes(&self.stored)).collect()]
    }

    /// Without `slots`, it takes any that follow the listing.
    pub(super) fn parse(collection: CollectionId, mut listing: &[u8], slots: Option<&[u8]>) -> Result<Self, Malformed> {
        let (last_serial, count, sizes): (u64, usize, [usize; COLUMNS]);
        ((last_serial, count, sizes), listing) = postcard::take_from_bytes(listing).map_err(|_| Malformed)?;
        let lengths = read_planes(&mut listing, count)?;
        let extents = read_planes(&mut listing, count)?.into_iter().map(|slots| slots as u16).collect();
        let serials = read_serials(&mut listing, count)?;
        let mut columns: [&[u8]; COLUMNS] = Default::default();
        for (column, size) in columns.iter_mut().zip(sizes) {
            *column = take::<1>(&mut listing, size)?.as_flattened();
        }
        let mut slots = slots.or(Some(listing).filter(|rest| !rest.is_empty()));
        let mut planes = || slots.as_mut().map_or(Ok(Vec::new()), |section| read_planes(section, count));
        let (slots, stored) = (planes()?, planes()?);
        let (mut text, mut ends, mut name) = (Vec::new(), Vec::with_capacity(count), Vec::new());
        for _ in 0..count {
            name.truncate(usize::from(*columns[0].split_off_first().ok_or(Malformed)?));
            name.extend_from_slice(cell(&mut columns[0])?);
            if name.len() > Name::MAX_BYTES {
                return Err(Malformed);
            }
            text.extend_from_slice(&name);
            let middle = text.len();
            read_details(&name, &mut columns[1..], &mut text)?;
            ends.push([middle as u32, text.len() as u32]);
        }
        let text = String::from_utf8(text).map_err(|_| Malformed)?;
        let is_whole = ends.as_flattened().iter().all(|&end| text.is_char_boundary(end as usize));
        let table = Self { collection, last_serial, text, ends, lengths, extents, serials, slots, stored };
        (is_whole && (1..count).all(|at| table.name(at - 1) < table.name(at))).then_some(table).ok_or(Malformed)
    }
}

/// Each as its step from the one before, since a folder is usually uploaded in the order of its names.
fn write_serials(serials: &[u64], section: &mut Vec<u8>) {
    let steps = serials.iter().scan(0, |before, &serial| Some(serial.wrapping_sub(std::mem::replace(before, serial))));
    // Zigzag, so that a step back has no more high bits than one forward.
    let zigzag = steps.map(|step| step << 1 ^ (step as i64 >> 63) as u64);
    let (low, high): (Vec<_>, Vec<_>) = zigzag.map(|step| (step as u32, (step >> 32) as u32)).unzip();
    section.extend(write_planes(&low).chain(write_planes(&high)));
}

fn read_serials(section: &mut &[u8], count: usize) -> Result<Vec<u64>, Malformed> {
    let (low, high) = (read_planes(section, count)?, read_planes(section, count)?);
    let steps = low.into_iter().zip(high).map(|(low, high)| u64::from(high) << 32 | u64::from(low));
    let serials = steps.scan(0_u64, |serial, step| {
        *serial = serial.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        Some(*serial)
    });
    Ok(serials.collect())
}

fn flagged_length(entry: Entry) -> u32 {
    entry.length | if entry.is_text { IS_TEXT } else { 0 }
}

/// Appends to `text` the line of details that the next cell of each column makes.
fn read_details(name: &[u8], columns: &mut [&[u8]], text: &mut Vec<u8>) -> Result<(), Malformed> {
    let (start, mut words) = (text.len(), words_of(name).cycle());
    let mut end = start;
    for column in columns {
        for &byte in cell(column)? {
            match usize::from(byte.wrapping_sub(POINTER)) {
                skipped @ 0..=MOST_SKIPPED => text.extend_from_slice(words.nth(skipped).ok_or(Malformed)?),
                _ => text.push(byte),
            }
            end = text.len();
            if end - start > Details::MAX_BYTES {
                return Err(Malformed);
            }
        }
        text.push(b'\t');
    }
    text.truncate(end);
    Ok(())
}

/// Takes the next cell off a column.
fn cell<'a>(column: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let (cell, rest) = column.split_at(column.iter().position(|&byte| byte == END).ok_or(Malformed)?);
    *column = &rest[1..];
    Ok(cell)
}

fn words_of(name: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    name.split(|byte| !is_in_word(byte)).filter(|word| !word.is_empty())
}

/// Bytes beyond ASCII all count as letters, so that the rule needs no tables of Unicode.
fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}
