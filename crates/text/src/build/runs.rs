//! Gathers a shelf's runs, sorts them on disk, and makes pages of them.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};

use itertools::Itertools;
use rayon::prelude::*;

use super::Scratch;
use crate::runs::{self, Entry, Fences};

/// Of a page in the scratch file. While batches are merged, one of each is in memory, at some 100 KB.
const PAGE_BYTES: usize = 16 << 10;

/// Takes documents in any order.
pub struct Gatherer {
    most: usize,
    present: Vec<Entry>,
    /// The earlier batches, each sorted, and at which page each begins. The last number is where the next would.
    file: File,
    starts: Vec<u64>,
}

impl Gatherer {
    pub fn new(scratch: &Scratch) -> io::Result<Self> {
        let most = 2 * scratch.memory / size_of::<Entry>();
        Ok(Self { most, present: Vec::new(), file: scratch.file()?, starts: vec![0] })
    }

    /// All of a document's keys, each once.
    pub fn add(&mut self, document: u64, keys: Vec<u64>) -> io::Result<()> {
        for key in keys {
            if self.present.len() == self.most {
                self.write_out()?;
            }
            self.present.push(Entry { key, document });
        }
        Ok(())
    }

    fn write_out(&mut self) -> io::Result<()> {
        self.present.par_sort_unstable();
        let mut end = self.starts[self.starts.len() - 1];
        runs::paginate(self.present.drain(..), PAGE_BYTES, |mut page| {
            page.resize(PAGE_BYTES, 0);
            end += 1;
            self.file.write_all(&page)
        })?;
        self.starts.push(end);
        Ok(())
    }

    /// Passes on each page.
    pub fn finish(mut self, page_bytes: usize, take: impl FnMut(Vec<u8>) -> io::Result<()>) -> io::Result<Fences> {
        if self.starts.len() == 1 {
            self.present.par_sort_unstable();
            return runs::paginate(self.present.into_iter(), page_bytes, take);
        }
        self.write_out()?;
        drop(self.present);
        let file = RefCell::new(self.file);
        let read = |at: u64| {
            let (mut file, mut page) = (file.borrow_mut(), vec![0; PAGE_BYTES]);
            file.seek(SeekFrom::Start(at * PAGE_BYTES as u64))?;
            file.read_exact(&mut page).map(|()| runs::read(&page, 0..=u64::MAX).collect_vec())
        };
        // They are boxed since the heap moves them. A failure comes first.
        let batches = self.starts.array_windows().map(|&[start, end]| Box::new((start..end).map(read).flatten_ok()));
        let merged = batches.kmerge_by(|one, other| one.as_ref().ok() < other.as_ref().ok());
        merged.process_results(|entries| runs::paginate(entries, page_bytes, take))?
    }
}
