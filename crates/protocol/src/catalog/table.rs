//! Names in order with their details, in memory and as a section of a checkpoint.
//!
//! The section has a column for each field, since like things compress best together. Two things that a compressor
//! handles badly are taken out first. A name leaves out the start that it shares with the name before it. And a word of
//! the details that is also in the name, as most of a title usually is, becomes one byte that points at it.

use lanternfold_scheme::Slot;

use crate::catalog::checkpoint::{read_header, read_planes, take, write_header, write_planes};
use crate::catalog::{Details, Entry, SnapshotId};
use crate::trust::encoding::Malformed;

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

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Table {
    /// Each name, and then its details.
    text: String,
    /// Where each name and each line of details ends.
    ends: Vec<[usize; 2]>,
    lengths: Vec<u32>,
    /// See [`Entry::slots`].
    extents: Vec<u16>,
    serials: Vec<u64>,
    /// Empty if only the listing was fetched.
    slots: Vec<u32>,
    /// Likewise.
    stored: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Row<'a> {
    pub name: &'a str,
    pub entry: Entry,
    pub details: Details<&'a str>,
    /// See [`crate::catalog::Listed::serial`]. It is 0 for a block .
    pub serial: u64,
}

impl Table {
    /// From rows in name order.
    pub fn new<'a>(rows: impl Iterator<Item = Row<'a>>) -> Self {
        let mut table = Self::default();
        for Row { name, entry, details, serial } in rows {
            table.ends.push([name, details.0].map(|text| {
                table.text.push_str(text);
                table.text.len()
            }));
            table.lengths.push(flagged_length(entry));
            table.extents.push(entry.slots);
            table.serials.push(serial);
            table.slots.push(entry.slot.0);
            table.stored.push(entry.stored);
        }
        table
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn row(&self, at: usize) -> Row<'_> {
        let (start, [middle, end]) = (at.checked_sub(1).map_or(0, |before| self.ends[before][1]), self.ends[at]);
        let (slot, length) = (Slot(self.slots.get(at).copied().unwrap_or(0)), self.lengths[at]);
        let stored = self.stored.get(at).copied().unwrap_or(0);
        let entry =
            Entry { slot, stored, length: length & !IS_TEXT, slots: self.extents[at], is_text: length & IS_TEXT != 0 };
        Row {
            name: &self.text[start..middle],
            entry,
            details: Details(&self.text[middle..end]),
            serial: self.serials[at],
        }
    }

    /// The position of the first name that is not before `name`.
    pub fn position(&self, name: &str) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.row(middle).name < name { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// The listing's section, and that of the slots.
    pub fn to_sections<'a>(id: SnapshotId, last_serial: u64, rows: impl Iterator<Item = Row<'a>>) -> [Vec<u8>; 2] {
        let (mut lengths, mut slots, mut columns) = (Vec::new(), Vec::new(), [const { Vec::new() }; COLUMNS]);
        let (mut serials, mut stored, mut extents) = (Vec::new(), Vec::new(), Vec::new());
        let (mut previous, mut words): (&[u8], _) = (&[], Vec::new());
        for Row { name, entry, details, serial } in rows {
            lengths.push(flagged_length(entry));
            slots.push(entry.slot.0);
            stored.push(entry.stored);
            extents.push(entry.slots.into());
            serials.push(serial);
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
        let counts: Vec<usize> = [lengths.len()].into_iter().chain(columns.iter().map(Vec::len)).collect();
        let mut listing = write_header(id, &counts);
        listing.extend(write_planes(&lengths).chain(write_planes(&extents)));
        write_serials(last_serial, &serials, &mut listing);
        columns.iter().for_each(|column| listing.extend_from_slice(column));
        [listing, write_planes(&slots).chain(write_planes(&stored)).collect()]
    }

    /// With its snapshot, and the last serial that was given.
    pub fn parse(mut listing: &[u8], mut slots: Option<&[u8]>) -> Result<(SnapshotId, u64, Self), Malformed> {
        let (id, [count, sizes @ ..]) = read_header::<{ 1 + COLUMNS }>(&mut listing)?;
        let lengths = read_planes(&mut listing, count)?;
        let extents = read_planes(&mut listing, count)?.into_iter().map(|slots| slots as u16).collect();
        let (last_serial, serials) = read_serials(&mut listing, count)?;
        let mut planes = || slots.as_mut().map_or(Ok(Vec::new()), |section| read_planes(section, count));
        let (slots, stored) = (planes()?, planes()?);
        let mut columns: [&[u8]; COLUMNS] = Default::default();
        for (column, size) in columns.iter_mut().zip(sizes) {
            *column = take::<1>(&mut listing, size)?.as_flattened();
        }
        let (mut text, mut ends, mut name) = (Vec::new(), Vec::with_capacity(count), Vec::new());
        for _ in 0..count {
            name.truncate(usize::from(*columns[0].split_off_first().ok_or(Malformed)?));
            name.extend_from_slice(cell(&mut columns[0])?);
            text.extend_from_slice(&name);
            let middle = text.len();
            read_details(&name, &mut columns[1..], &mut text)?;
            ends.push([middle, text.len()]);
        }
        let text = String::from_utf8(text).map_err(|_| Malformed)?;
        let is_whole = ends.as_flattened().iter().all(|&end| text.is_char_boundary(end));
        is_whole
            .then_some((id, last_serial, Self { text, ends, lengths, extents, serials, slots, stored }))
            .ok_or(Malformed)
    }
}

/// Each as its step from the one before, since a folder is usually uploaded in the order of its names.
fn write_serials(last: u64, serials: &[u64], section: &mut Vec<u8>) {
    let steps = serials.iter().scan(0, |before, &serial| Some(serial.wrapping_sub(std::mem::replace(before, serial))));
    // Zigzag, so that a step back has no more high bits than one forward.
    let zigzag = steps.map(|step| step << 1 ^ (step as i64 >> 63) as u64);
    let (low, high): (Vec<_>, Vec<_>) = zigzag.map(|step| (step as u32, (step >> 32) as u32)).unzip();
    section.extend(last.to_le_bytes().into_iter().chain(write_planes(&low)).chain(write_planes(&high)));
}

fn read_serials(section: &mut &[u8], count: usize) -> Result<(u64, Vec<u64>), Malformed> {
    let last = u64::from_le_bytes(take(section, 1)?[0]);
    let (low, high) = (read_planes(section, count)?, read_planes(section, count)?);
    let steps = low.into_iter().zip(high).map(|(low, high)| u64::from(high) << 32 | u64::from(low));
    let serials = steps.scan(0_u64, |serial, step| {
        *serial = serial.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        Some(*serial)
    });
    Ok((last, serials.collect()))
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
