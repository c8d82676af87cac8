//! Takes documents out of a main part that has records, from its own blocks and without any text.
//!
//! Each block becomes the block of the same number in the new part, so they may be swept in any order and stored at once.
//! Every page is decoded, encoded and sealed again, whether it had a struck document or not, since who sees which
//! blocks change could confirm a guessed sentence. `journal/decisions/sweeps.md` says what traces are left.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use bytes::Bytes;
use foldhash::HashSet;
use itertools::Itertools;

use super::blocks::{Binder, page_bytes};
use super::{Collection, Contents, Entry, Scratch};
use crate::cases::Known;
use crate::hashes::Term;
use crate::header::{Court, Directory, Keys, Part, Sealed, Shelf, encode};
use crate::runs::{self, Fences};
use crate::{lists, records};

/// No term's cell is as high.
const CELLS: u32 = 1 << 24;

/// Makes a main part from an earlier one. Several threads may work on it.
pub struct Sweep {
    old: Part,
    salt: u64,
    block_bytes: usize,
    /// With the old tables, and the new totals.
    contents: Contents,
    shelves: Vec<Sweeping>,
    /// The lists of what cites the struck documents, which would give their names away.
    of_names: HashSet<Term>,
    /// Ascending: a block, the position of a shelf that it has, and a page of that. A packed shelf is there only once.
    places: Vec<(u32, u32, u32)>,
}

/// One shelf while it is swept.
struct Sweeping {
    old: Shelf,
    struck: Struck,
    /// The first number in each page of records, and then the count.
    numbers: Vec<u64>,
    /// The cell at which each page of lists begins.
    cells: Vec<u32>,
    /// For each page that has been swept, the cells or keys that it has left.
    left: Vec<OnceLock<Option<RangeInclusive<u64>>>>,
    packed: OnceLock<Range<usize>>,
}

/// The numbers that go. Those after them move down, so that nothing shows where they were.
struct Struck {
    /// A bit for each number up to the last that goes. With every 64, how many earlier ones go.
    words: Vec<(u64, u64)>,
    count: u64,
}

impl Sweep {
    /// Strikes out those of these `names` that the part has. `directory` is the part's, and no other part may have this `salt`.
    pub fn new<'a>(
        (old, directory, mut contents): (Part, &[u8], Contents),
        names: impl Iterator<Item = (u16, &'a str)>,
        block_bytes: usize,
        keys: &dyn Keys,
        salt: u64,
    ) -> io::Result<Self> {
        let (mut numbers, mut of_names) = (BTreeMap::<_, Vec<_>>::new(), HashSet::default());
        for (collection, name) in names.unique() {
            if let Some((_, number, document)) =
                Contents::locate(std::slice::from_mut(&mut contents), collection, name)?
            {
                numbers.entry(collection).or_default().push(number);
                of_names.extend([Term::citing(collection, name), Term::perhaps_citing(collection, name)]);
                contents.collections.entry(collection).or_default().totals.count(&document, u64::wrapping_sub);
            }
        }
        let sweeping =
            |old: Shelf| Sweeping::new(Struck::new(numbers.remove(&old.collection).unwrap_or_default()), old);
        let shelves = old.shelves(directory, |_| true, usize::MAX, keys).map_err(io::Error::other)?;
        let shelves = shelves.into_iter().map(sweeping).collect_vec();
        let places = shelves.iter().zip(0..).flat_map(|(Sweeping { old, left, .. }, at)| {
            let pages = if old.packed.is_some() { 1 } else { left.len() as u32 };
            (0..pages).map(move |page| (old.stored_as(page), at, page))
        });
        let places = places.sorted_unstable().collect();
        Ok(Self { old, salt, block_bytes, contents, shelves, of_names, places })
    }

    /// How many blocks there are to sweep, which is all but the directory's.
    pub fn count(&self) -> u32 {
        self.places.last().map_or(0, |(block, ..)| block + 1)
    }

    /// See [`super::Blocks::is_dealt`].
    pub fn is_dealt(&self, block: u32) -> bool {
        self.within(block).any(|(shelf, page)| shelf.old.is_dealt(page))
    }

    fn within(&self, block: u32) -> impl Iterator<Item = (&Sweeping, u32)> {
        let from = &self.places[self.places.partition_point(|place| place.0 < block)..];
        from.iter().take_while(move |place| place.0 == block).map(|&(_, at, page)| (&self.shelves[at as usize], page))
    }

    /// The new block of this number. It fails if a page has outgrown its block, and then the part must be built from its texts.
    pub fn block(&self, number: u32, old: &[u8], keys: &dyn Keys) -> io::Result<Vec<u8>> {
        let (room, mut new) = (page_bytes(self.block_bytes, keys).map_err(io::Error::other)?, Vec::new());
        for (shelf, page) in self.within(number) {
            let swept = |page| {
                let opened = shelf.old.open(page, old, keys).map_err(io::Error::other)?;
                io::Result::Ok(shelf.page(page, &opened, room, &self.of_names))
            };
            let plain = if shelf.old.packed.is_some() {
                let pages: Vec<Bytes> = (0..shelf.left.len() as u32).map(swept).map_ok(Bytes::from).try_collect()?;
                encode(&pages)
            } else {
                let mut page = swept(page)?;
                page.resize(room.max(page.len()), 0);
                page
            };
            let (place, start) = (Sealed::Block { salt: self.salt, block: shelf.old.block_of(page) }, new.len());
            new.extend(place.seal(keys, shelf.old.collection, &plain).map_err(io::Error::other)?);
            if shelf.old.packed.is_some() {
                shelf.packed.get_or_init(|| start..new.len());
            }
        }
        (new.len() <= self.block_bytes).then_some(new).ok_or_else(|| io::Error::other("a page has outgrown its block"))
    }

    /// Those of the new part.
    pub fn contents(&self, scratch: &Scratch) -> io::Result<Contents> {
        let struck = BTreeMap::from_iter(self.shelves.iter().map(|shelf| (shelf.old.collection, &shelf.struck)));
        let renumber = |collection: u16, number| struck.get(&collection)?.renumber(number);
        let Contents { documents, cases, collections } = &self.contents;
        let document = |(number, print, it): Entry| Some((renumber(it.collection, number)?, print, it));
        let case = |mut it: Known| {
            it.number = renumber(it.collection, it.number)?;
            Some(it)
        };
        Ok(Contents {
            documents: documents.revised(scratch, document)?,
            cases: cases.revised(scratch, case)?,
            collections: collections.clone(),
        })
    }

    /// The new part, and the blocks of its directory, which follow the others.
    ///
    /// # Panics
    /// Unless every block has been swept.
    pub fn finish(&self, scratch: &Scratch, keys: &dyn Keys) -> io::Result<(Part, Vec<Vec<u8>>)> {
        let mut binder = Binder::new(scratch.file()?, self.block_bytes, keys, self.salt)?;
        for shelf in &self.shelves {
            binder.describe(&shelf.finish(&self.contents.collections[&shelf.old.collection], &self.of_names))?;
        }
        let room = if matches!(self.old.directory, Directory::Here(_)) { usize::MAX } else { 0 };
        let (mut part, mut blocks) = binder.finish(room)?;
        if let Directory::InBlocks(_, at) = &mut part.directory {
            *at = self.count()..self.count() + blocks.count();
        }
        let blocks = (0..blocks.count()).map(|block| blocks.read(block)).try_collect()?;
        Ok((Part { is_dealt: self.old.is_dealt, ..part }, blocks))
    }
}

impl Sweeping {
    fn new(struck: Struck, old: Shelf) -> Self {
        let sums = |steps: &[u32]| {
            let each = steps.iter().scan(0, |sum, step| {
                *sum += step;
                Some(*sum)
            });
            [0].into_iter().chain(each).collect_vec()
        };
        let (numbers, cells) = (sums(&old.records).into_iter().map(u64::from).collect(), sums(&old.steps));
        let left = vec![OnceLock::new(); old.records.len() + cells.len() + old.fences.count() as usize];
        Self { old, struck, numbers, cells, left, packed: OnceLock::new() }
    }

    fn page(&self, page: u32, old: &[u8], room: usize, of_names: &HashSet<Term>) -> Vec<u8> {
        let (page, renumber) = (page as usize, |number| self.struck.renumber(number));
        let (new, left) = match page.checked_sub(self.old.records.len()) {
            None => {
                let numbered = records::each(old).zip(self.numbers[page]..self.numbers[page + 1]);
                let stay = numbered.filter(|&(_, number)| renumber(number).is_some());
                (stay.map(|(record, _)| encode(&Bytes::copy_from_slice(record))).concat(), None)
            }
            Some(nth) if nth < self.cells.len() => {
                let continued = Some(self.cells[nth]).filter(|cell| self.cells[..nth].last() == Some(cell));
                let new = lists::sweep(old, room, continued, |term| !of_names.contains(&term), renumber);
                let cells = lists::each(&new).map(|(term, _)| u64::from(term.cell())).minmax().into_option();
                (new, cells.map(|(first, last)| first..=last))
            }
            Some(_) => runs::sweep(old, room, renumber),
        };
        self.left[page].get_or_init(|| left);
        new
    }

    fn finish(&self, Collection { totals, .. }: &Collection, of_names: &HashSet<Term>) -> Shelf {
        let left = self.left.iter().map(|left| left.get().expect("every block has been swept").clone()).collect_vec();
        let (of_lists, of_runs) = left[self.old.records.len()..].split_at(self.cells.len());
        let mut new = self.old.clone();
        new.serials =
            (0..).zip(new.serials).filter_map(|(at, serial)| self.struck.renumber(at).and(Some(serial))).collect();
        let strangers = new.strangers.cases.drain(..).zip(new.strangers.titles.drain(..));
        (new.strangers.cases, new.strangers.titles) =
            strangers.filter(|it| !of_names.contains(&Term(it.0.term))).unzip();
        Shelf {
            with_words: totals.with_words as u32,
            without_text: totals.without_text as u32,
            unread: totals.unread as u32,
            packed: self.packed.get().cloned(),
            records: self.numbers.array_windows().map(|&[start, end]| self.struck.left_of(start..end)).collect(),
            steps: self.steps(of_lists),
            fences: Fences::between(of_runs),
            courts: self.courts(),
            ..new
        }
    }

    /// Each page begins at a cell that it still has, or the directory would keep the hash of a struck word.
    fn steps(&self, left: &[Option<RangeInclusive<u64>>]) -> Vec<u32> {
        let (mut cells, mut next) = (self.cells.clone(), CELLS);
        for at in (1..cells.len()).rev() {
            let is_shared = self.cells[at - 1] == self.cells[at] || self.cells.get(at + 1) == Some(&self.cells[at]);
            if !is_shared {
                cells[at] = left[at].as_ref().map_or(next - 1, |left| *left.start() as u32);
            }
            next = cells[at];
        }
        cells.array_windows().map(|[start, next]| next - start).collect()
    }

    fn courts(&self) -> Vec<Court> {
        let (mut courts, mut next) = (self.old.courts.clone(), 0);
        for court in &mut courts {
            court.years.retain_mut(|(_, count)| {
                let first = next;
                next += u64::from(*count);
                *count = self.struck.left_of(first..next);
                *count > 0
            });
        }
        courts.retain(|court| !court.years.is_empty());
        courts
    }
}

impl Struck {
    fn new(numbers: Vec<u64>) -> Self {
        let mut words = vec![(0_u64, 0); numbers.iter().max().map_or(0, |last| last / 64 + 1) as usize];
        numbers.iter().for_each(|number| words[(number / 64) as usize].0 |= 1 << (number % 64));
        let mut count = 0;
        for (bits, before) in &mut words {
            *before = count;
            count += u64::from(bits.count_ones());
        }
        Self { words, count }
    }

    /// How many of the lower numbers stay, and whether this one does.
    fn rank(&self, number: u64) -> (u64, bool) {
        let (bits, before) = self.words.get((number / 64) as usize).copied().unwrap_or((0, self.count));
        let bit = 1 << (number % 64);
        (number - before - u64::from((bits & (bit - 1)).count_ones()), bits & bit == 0)
    }

    fn renumber(&self, number: u64) -> Option<u64> {
        let (new, stays) = self.rank(number);
        stays.then_some(new)
    }

    fn left_of(&self, numbers: Range<u64>) -> u32 {
        (self.rank(numbers.end).0 - self.rank(numbers.start).0) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_directory_keeps_no_cell_that_only_a_struck_word_had() {
        // The pages begin at 0, 10, 20, 30, 30 and 40.
        let shelf =
            Sweeping::new(Struck::new(Vec::new()), Shelf { steps: vec![10, 10, 10, 0, 10], ..Shelf::default() });
        let left = [Some(3..=4), Some(12..=19), None, Some(30..=30), Some(30..=35), None];
        assert_eq!(shelf.steps(&left), [12, 17, 1, 0, CELLS - 31]);
    }
}
