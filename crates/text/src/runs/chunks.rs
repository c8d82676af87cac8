//! Some neighbouring entries, as they lie in a page: a [`Chunk`] in postcard.
//!
//! Its bits are a tree, depth first, whose levels are a key's three hashes and then the documents. A node has the number of
//! its children, the set of their values, and the set of the places at which their entries end. So the words of a run that
//! many documents have are written once, and those documents take few bits each.

use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{BITS_AFTER, Entry, width};
use crate::bits::{BitReader, BitWriter};

/// The most that a chunk's other fields take, and that an entry does in its bits.
pub const HEADING_BYTES: usize = 40;
pub const ENTRY_BYTES: usize = 18;

#[derive(Serialize, Deserialize)]
pub struct Chunk<'a> {
    pub count: u16,
    /// For its keys and for its documents, the least, and by how much the greatest exceeds it.
    keys: (u64, u64),
    documents: (u64, u64),
    bits: &'a [u8],
}

/// What writing and reading a tree have in common.
struct Tree {
    pairs: Range<u64>,
    documents: Range<u64>,
    /// The values and the ends of the children of each node above the present one.
    stack: Vec<u64>,
}

/// The entries ascend, and there is at least one.
pub fn encode(entries: &[Entry]) -> Vec<u8> {
    let (first, last) = (entries[0].key, entries[entries.len() - 1].key);
    let (least, most) = entries.iter().map(|entry| entry.document).minmax().into_option().unwrap_or_default();
    let (keys, documents) = ((first, last - first), (least, most - least));
    let (chunk, mut bits) = (Chunk { count: entries.len() as u16, keys, documents, bits: &[] }, BitWriter::default());
    chunk.tree().write(&mut bits, entries, 0);
    crate::header::encode(&Chunk { bits: &bits.finish(), ..chunk })
}

impl Chunk<'_> {
    pub fn keys(&self) -> RangeInclusive<u64> {
        self.keys.0..=self.keys.0.saturating_add(self.keys.1)
    }

    /// Only the first of them, if it is damaged.
    pub fn entries(&self) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(self.count.into());
        self.tree().read(&mut BitReader::new(self.bits), self.count.into(), 0, 0, &mut entries);
        entries
    }

    fn tree(&self) -> Tree {
        let (first, last) = self.keys().into_inner();
        let documents = self.documents.0..self.documents.0.saturating_add(self.documents.1).saturating_add(1);
        Tree { pairs: first >> BITS_AFTER[0]..(last >> BITS_AFTER[0]) + 1, documents, stack: Vec::new() }
    }
}

impl Tree {
    /// Those that the children of a node may have. `key` has the values of the levels above.
    fn values(&self, level: usize, key: u64) -> Range<u64> {
        let first = key >> BITS_AFTER[level];
        if level == 0 { self.pairs.clone() } else { first..first.saturating_add(1 << width(key, level)) }
    }

    fn write(&mut self, bits: &mut BitWriter, entries: &[Entry], level: usize) {
        if let &[entry] = entries {
            return self.write_one(bits, entry, level);
        }
        let base = self.stack.len();
        let Some(&shift) = BITS_AFTER.get(level) else {
            self.stack.extend(entries.iter().map(|entry| entry.document));
            bits.push_set(&self.stack[base..], self.documents.start, self.documents.end);
            return self.stack.truncate(base);
        };
        let (values, count) = (self.values(level, above(entries[0].key, level)), entries.len() as u64);
        let children = entries.chunk_by(|one, next| one.key >> shift == next.key >> shift);
        self.stack.extend(children.clone().map(|child| child[0].key >> shift));
        let many = self.stack.len() - base;
        let mut end = 0;
        for child in children.clone() {
            end += child.len() as u64;
            self.stack.push(end);
        }

        bits.push_below(many as u64 - 1, count.min(values.end - values.start));
        bits.push_set(&self.stack[base..base + many], values.start, values.end);
        bits.push_set(&self.stack[base + many..base + 2 * many - 1], 1, count);
        self.stack.truncate(base);
        children.for_each(|child| self.write(bits, child, level + 1));
    }

    /// Most nodes have one entry, and this is quicker for those.
    fn write_one(&self, bits: &mut BitWriter, Entry { key, document }: Entry, level: usize) {
        for (level, shift) in BITS_AFTER.into_iter().enumerate().skip(level) {
            let values = self.values(level, above(key, level));
            bits.push_below((key >> shift) - values.start, values.end - values.start);
        }
        bits.push_below(document - self.documents.start, self.documents.end - self.documents.start);
    }

    fn read_one(&self, bits: &mut BitReader, level: usize, mut key: u64) -> Option<Entry> {
        for (level, shift) in BITS_AFTER.into_iter().enumerate().skip(level) {
            let values = self.values(level, key);
            key = (values.start + bits.take_below(values.end - values.start)?) << shift;
        }
        Some(Entry {
            key,
            document: self.documents.start + bits.take_below(self.documents.end - self.documents.start)?,
        })
    }

    fn read(&mut self, bits: &mut BitReader, count: u64, level: usize, key: u64, into: &mut Vec<Entry>) -> Option<()> {
        if count == 1 {
            return self.read_one(bits, level, key).map(|entry| into.push(entry));
        }
        let base = self.stack.len();
        let Some(&shift) = BITS_AFTER.get(level) else {
            self.stack.resize(base + count as usize, 0);
            bits.take_set(&mut self.stack[base..], self.documents.start, self.documents.end)?;
            into.extend(self.stack.drain(base..).map(|document| Entry { key, document }));
            return Some(());
        };
        let values = self.values(level, key);
        let many = bits.take_below(count.min(values.end - values.start))? as usize + 1;
        self.stack.resize(base + 2 * many, count);
        bits.take_set(&mut self.stack[base..base + many], values.start, values.end)?;
        bits.take_set(&mut self.stack[base + many..base + 2 * many - 1], 1, count)?;
        let mut start = 0;
        for at in base..base + many {
            let (value, end) = (self.stack[at], self.stack[at + many]);
            self.read(bits, end - std::mem::replace(&mut start, end), level + 1, value << shift, into)?;
        }
        self.stack.truncate(base);
        Some(())
    }
}

/// What the levels above this one have of a key.
fn above(key: u64, level: usize) -> u64 {
    level.checked_sub(1).map_or(0, |above| key >> BITS_AFTER[above] << BITS_AFTER[above])
}
