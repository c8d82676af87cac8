//! Seals a part's pages, and lays them into blocks on disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};

use bytes::Bytes;

use crate::header::{Directory, EVERYBODY, Keys, Part, Sealed, Shelf, Unreadable, encode};

/// The sealed blocks of one part.
pub struct Blocks {
    file: File,
    block_bytes: usize,
    lengths: Vec<usize>,
    /// For each that is dealt, by the number that it is to be stored under, where it lies in the file.
    dealt: BTreeMap<u32, u32>,
}

/// Takes the pages of one shelf after another.
pub struct Binder<'a> {
    blocks: Blocks,
    keys: &'a dyn Keys,
    salt: u64,
    /// The most that a page holds.
    pub page_bytes: usize,
    /// The present shelf's pages, for as long as they all fit one block.
    held: Vec<Bytes>,
    /// Its first block, once they do not.
    first: Option<u32>,
    /// The block that small shelves are being put into.
    shared: Option<u32>,
    directory: Vec<(u16, Bytes)>,
    fence_bytes: u32,
}

impl Blocks {
    /// How many there are.
    pub fn count(&self) -> u32 {
        self.lengths.len() as u32
    }

    /// Whether it is of a shelf's lists or runs, and those are [dealt](super::Layout::dealt_from).
    pub fn is_dealt(&self, block: u32) -> bool {
        self.dealt.contains_key(&block)
    }

    /// # Panics
    /// If there is none of that number.
    pub fn read(&mut self, block: u32) -> io::Result<Vec<u8>> {
        let block = self.dealt.get(&block).copied().unwrap_or(block);
        let mut bytes = vec![0; self.lengths[block as usize]];
        self.file.seek(SeekFrom::Start(u64::from(block) * self.block_bytes as u64))?;
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn begin(&mut self) -> u32 {
        self.lengths.push(0);
        self.count() - 1
    }

    fn append(&mut self, block: u32, bytes: &[u8]) -> io::Result<()> {
        let length = &mut self.lengths[block as usize];
        self.file.seek(SeekFrom::Start(u64::from(block) * self.block_bytes as u64 + *length as u64))?;
        *length += bytes.len();
        self.file.write_all(bytes)
    }
}

/// The most that a page holds.
pub fn page_bytes(block_bytes: usize, keys: &dyn Keys) -> Result<usize, Unreadable> {
    Ok(block_bytes - Sealed::Header.seal(keys, EVERYBODY, &[])?.len())
}

impl<'a> Binder<'a> {
    pub fn new(file: File, block_bytes: usize, keys: &'a dyn Keys, salt: u64) -> io::Result<Self> {
        let page_bytes = page_bytes(block_bytes, keys).map_err(io::Error::other)?;
        let blocks = Blocks { file, block_bytes, lengths: Vec::new(), dealt: BTreeMap::new() };
        let (held, first, shared, directory, fence_bytes) = Default::default();
        Ok(Self { blocks, keys, salt, page_bytes, held, first, shared, directory, fence_bytes })
    }

    pub fn push(&mut self, collection: u16, page: Vec<u8>) -> io::Result<()> {
        self.held.push(page.into());
        if self.first.is_some() || encode(&self.held).len() > self.page_bytes {
            self.first.get_or_insert(self.blocks.count());
            for mut page in std::mem::take(&mut self.held).into_iter().map(Vec::from) {
                page.resize(self.page_bytes, 0);
                let block = self.blocks.begin();
                self.blocks.append(block, &self.seal(Sealed::Block { salt: self.salt, block }, collection, &page)?)?;
            }
        }
        Ok(())
    }

    /// After its last page.
    pub fn close(&mut self, mut shelf: Shelf, dealt_from: usize) -> io::Result<()> {
        if let Some(first) = self.first.take() {
            shelf.first_block = first;
            let pages = shelf.records.len() as u32..self.blocks.count() - first;
            if pages.len() >= dealt_from {
                shelf.dealt = pages.len() as u32;
                self.blocks.dealt.extend(pages.map(|page| (shelf.stored_as(page), shelf.block_of(page))));
            }
        } else {
            let all = encode(&std::mem::take(&mut self.held));
            let has_room = |block: &u32| self.blocks.lengths[*block as usize] + all.len() <= self.page_bytes;
            let block = self.shared.filter(has_room).unwrap_or_else(|| self.blocks.begin());
            let sealed = self.seal(Sealed::Block { salt: self.salt, block }, shelf.collection, &all)?;
            let start = self.blocks.lengths[block as usize];
            (self.shared, shelf.first_block, shelf.packed) = (Some(block), block, Some(start..start + sealed.len()));
            self.blocks.append(block, &sealed)?;
        }
        self.describe(&shelf)
    }

    /// Adds it to the directory.
    pub fn describe(&mut self, shelf: &Shelf) -> io::Result<()> {
        self.fence_bytes += encode(&shelf.fences).len() as u32;
        let sealed = self.seal(Sealed::Shelf { salt: self.salt }, shelf.collection, &encode(shelf))?;
        self.directory.push((shelf.collection, sealed.into()));
        Ok(())
    }

    /// A directory of more than `room` bytes goes into blocks.
    pub fn finish(mut self, room: usize) -> io::Result<(Part, Blocks)> {
        let sealed = self.seal(Sealed::Directory { salt: self.salt }, EVERYBODY, &encode(&self.directory))?;
        let directory = if sealed.len() <= room {
            Directory::Here(sealed.into())
        } else {
            let first = self.blocks.count();
            for piece in sealed.chunks(self.blocks.block_bytes) {
                let block = self.blocks.begin();
                self.blocks.append(block, piece)?;
            }
            Directory::InBlocks(sealed.len() as u32, first..self.blocks.count())
        };
        let is_dealt = !self.blocks.dealt.is_empty();
        Ok((Part { salt: self.salt, directory, fence_bytes: self.fence_bytes, is_dealt }, self.blocks))
    }

    fn seal(&self, place: Sealed, collection: u16, plain: &[u8]) -> io::Result<Vec<u8>> {
        place.seal(self.keys, collection, plain).map_err(io::Error::other)
    }
}
