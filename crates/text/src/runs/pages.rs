//! A page of runs is [chunks](super::chunks) end to end, and then zeros. [`Fences`] say which pages have which keys.

use std::io;
use std::ops::RangeInclusive;

use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::chunks::{self, Chunk, ENTRY_BYTES, HEADING_BYTES};
use super::{BITS_AFTER, Entry, Run};
use crate::hashes::mix;

/// A reader sets its pause by this. Entries of neighbouring documents may take no bit at all.
const MOST_IN_A_PAGE: usize = 1 << 16;
/// With more, a page ends with more unused bytes. With fewer, more go to headings.
const MOST_IN_A_CHUNK: usize = 1024;
/// So many are encoded together, for the processors to share.
const CHUNKS_AT_ONCE: usize = 512;
/// One byte in so many is left free. A chunk that a sweep takes an entry out of may come out a few bytes longer.
const BYTES_FOR_A_SPARE: usize = 1024;
/// No key has a fence as high.
const BEYOND_ALL_KEYS: u64 = 1 << 52;

/// For each page but the first, twice the key from which it has the entries, and 1 more if the page before has some of that key.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Steps", into = "Steps")]
pub struct Fences(Vec<u64>);

/// From each fence to the next: the step without the zeros that it ends with, above 6 bits for how many those are.
type Steps = Vec<u64>;

impl From<Steps> for Fences {
    fn from(mut steps: Steps) -> Self {
        let mut fence = 0_u64;
        for step in &mut steps {
            fence = fence.saturating_add(*step >> 6 << (*step & 63));
            *step = fence;
        }
        Self(steps)
    }
}

impl From<Fences> for Steps {
    fn from(Fences(fences): Fences) -> Self {
        let steps = [0].into_iter().chain(fences).tuple_windows().map(|(last, next)| next - last);
        steps.map(|step| step >> (step.trailing_zeros() % 64) << 6 | u64::from(step.trailing_zeros() % 64)).collect()
    }
}

impl Fences {
    /// Between pages with these keys, or with none.
    pub fn between(pages: &[Option<RangeInclusive<u64>>]) -> Self {
        let (mut fences, mut last_key) = (Vec::new(), 0);
        for (at, keys) in pages.iter().enumerate().filter_map(|(at, keys)| Some((at, keys.as_ref()?))) {
            fences.resize(at, fence(std::mem::replace(&mut last_key, *keys.end()), *keys.start()));
        }
        fences.resize(pages.len() - 1, BEYOND_ALL_KEYS);
        Self(fences)
    }

    /// How many pages there are.
    pub fn count(&self) -> u32 {
        self.0.len() as u32 + 1
    }

    /// The pages that may have these keys. It takes as many steps for any.
    pub fn pages(&self, keys: RangeInclusive<u64>) -> RangeInclusive<u32> {
        let page = |place: u64| self.0.partition_point(|&fence| fence <= place) as u32;
        page(2 * keys.start())..=page(2 * keys.end() + 1)
    }
}

/// Passes on each page of these entries, which ascend. There is at least one.
pub fn paginate(
    entries: impl Iterator<Item = Entry>,
    page_bytes: usize,
    mut take: impl FnMut(Vec<u8>) -> io::Result<()>,
) -> io::Result<Fences> {
    let (most, room) = (most_in_a_chunk(page_bytes), page_bytes - page_bytes / BYTES_FOR_A_SPARE);
    let (mut page, mut count, mut last_key, mut fences) = (Vec::new(), 0, 0, Vec::new());
    for batch in &cut(entries, most).chunks(CHUNKS_AT_ONCE) {
        let batch = batch.collect_vec();
        for (entries, chunk) in batch.iter().zip(batch.par_iter().map(|it| chunks::encode(it)).collect::<Vec<_>>()) {
            if page.len() + chunk.len() > room || count + entries.len() > MOST_IN_A_PAGE {
                fences.push(fence(last_key, entries[0].key));
                take(std::mem::take(&mut page))?;
                count = 0;
            }
            page.extend(chunk);
            (count, last_key) = (count + entries.len(), entries[entries.len() - 1].key);
        }
    }
    take(page).map(|()| Fences(fences))
}

fn most_in_a_chunk(page_bytes: usize) -> usize {
    (page_bytes.saturating_sub(HEADING_BYTES) / ENTRY_BYTES).clamp(1, MOST_IN_A_CHUNK)
}

/// Between a page that ends with one key and a page that begins with the other.
fn fence(last_key: u64, key: u64) -> u64 {
    (key ^ last_key).checked_ilog2().map_or(2 * key + 1, |bit| 2 * (key >> bit << bit))
}

/// A page with the documents' new numbers, and the keys that it then has. Very rarely it is longer than `page_bytes`.
pub fn sweep(
    page: &[u8],
    page_bytes: usize,
    renumber: impl Fn(u64) -> Option<u64>,
) -> (Vec<u8>, Option<RangeInclusive<u64>>) {
    let renumbered = |entry: Entry| Some(Entry { document: renumber(entry.document)?, ..entry });
    let left = chunks_of(page).map(|chunk| chunk.entries().into_iter().filter_map(renumbered).collect_vec());
    let left = left.filter(|entries| !entries.is_empty()).collect_vec();
    // A chunk that ends elsewhere than it would in a new page shows that it has lost an entry.
    let mut new =
        cut(left.iter().flatten().copied(), most_in_a_chunk(page_bytes)).map(|it| chunks::encode(&it)).concat();
    if new.len() > page_bytes {
        new = left.iter().map(|entries| chunks::encode(entries)).concat();
    }
    (new, left.first().zip(left.last()).map(|(first, last)| first[0].key..=last[last.len() - 1].key))
}

/// These entries ascend. Each of the chunks can be read as a page.
pub fn in_chunks(entries: impl Iterator<Item = Entry>) -> impl Iterator<Item = Vec<u8>> {
    cut(entries, MOST_IN_A_CHUNK).map(|entries| chunks::encode(&entries))
}

/// Each chunk ends where two keys differ soonest. So few runs lie in two pages, and fences end with many zeros.
fn cut(entries: impl Iterator<Item = Entry>, most: usize) -> impl Iterator<Item = Vec<Entry>> {
    let mut held = Vec::new();
    entries.fuse().batching(move |entries| {
        held.extend(entries.take(most + 1 - held.len()));
        let ends = (most.div_ceil(2)..=most).filter(|_| held.len() > most);
        let end = ends.max_by_key(|&end| (held[end - 1].key ^ held[end].key).checked_ilog2()).unwrap_or(held.len());
        (end > 0).then(|| held.drain(..end).collect())
    })
}

/// Those of a page's entries that have these keys, ascending. The work is bounded, whatever its chunks claim.
pub fn read(page: &[u8], keys: RangeInclusive<u64>) -> impl Iterator<Item = Entry> {
    let (first, last) = keys.clone().into_inner();
    let near = chunks_of(page).filter(move |chunk| first <= *chunk.keys().end() && *chunk.keys().start() <= last);
    near.flat_map(|chunk| chunk.entries()).filter(move |entry| keys.contains(&entry.key))
}

fn chunks_of(mut page: &[u8]) -> impl Iterator<Item = Chunk<'_>> {
    let mut left = MOST_IN_A_PAGE;
    std::iter::from_fn(move || {
        let (chunk, rest) = postcard::take_from_bytes::<Chunk>(page).ok().filter(|(chunk, _)| chunk.count > 0)?;
        (page, left) = (rest, left.checked_sub(chunk.count.into())?);
        Some(chunk)
    })
}

/// Made up, of two common words that go on in 256 ways, and of as many documents as there can be.
pub fn fullest_page(pair: Run) -> Vec<u8> {
    let entry = |at: u32| {
        let (way, nth) = (at >> 8, at & 255);
        Entry {
            key: pair.key() | u64::from(way) << BITS_AFTER[1],
            document: (nth << 8 | (way ^ mix(nth)) & 255).into(),
        }
    };
    in_chunks((0..MOST_IN_A_PAGE as u32).map(entry)).concat()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn run(words: &[usize]) -> Run {
        let word = |at: &usize| Run::of(["the", "of", "lease", "rent", "waiver", "appeal"][*at]);
        words[1..].iter().map(word).fold(word(&words[0]), Run::and)
    }

    fn pages_of(entries: impl Iterator<Item = Entry>, page_bytes: usize) -> (Vec<Vec<u8>>, Fences) {
        let mut pages = Vec::new();
        let take = |mut page: Vec<u8>| {
            assert!(page.len() <= page_bytes);
            page.resize(page_bytes, 0);
            pages.push(page);
            Ok(())
        };
        let fences = paginate(entries, page_bytes, take).unwrap();
        (pages, postcard::from_bytes(&crate::header::encode(&fences)).unwrap())
    }

    proptest! {
        #[test]
        fn the_pages_that_the_fences_name_have_all_of_a_runs_entries(
            texts in prop::collection::vec((prop::collection::vec(0..6_usize, 2..=4), 0..50_u64), 0..1500),
            spread in 0..50_u32,
            page_bytes in 50..3000_usize,
        ) {
            let entry = |(words, number): &(Vec<_>, u64)| Entry { key: run(words).key(), document: number << spread };
            let entries = BTreeSet::from_iter(texts.iter().map(entry));
            let (pages, fences) = pages_of(entries.iter().copied(), page_bytes);
            prop_assert!(pages.iter().flat_map(|page| read(page, 0..=u64::MAX)).eq(entries.iter().copied()));
            for keys in texts.iter().take(50).map(|(words, _)| run(words).keys()) {
                let found = fences.pages(keys.clone()).flat_map(|page| read(&pages[page as usize], keys.clone()));
                prop_assert!(found.eq(entries.iter().copied().filter(|entry| keys.contains(&entry.key))));
            }
        }

        #[test]
        fn no_page_makes_a_reader_panic(heading: (u16, [u64; 4]), shifts: [u8; 4], bits: Vec<u8>) {
            let numbers: [u64; 4] = std::array::from_fn(|at| heading.1[at] >> (shifts[at] % 64));
            let page = crate::header::encode(&(heading.0, numbers, bits)).repeat(3);
            prop_assert!(read(&page, 0..=u64::MAX).count() <= MOST_IN_A_PAGE);
        }
    }

    #[test]
    fn a_page_has_no_more_entries_than_a_reader_takes_though_they_need_no_room() {
        let entries = (0..200_000).map(|document| Entry { key: run(&[0, 2]).key(), document });
        let (pages, fences) = pages_of(entries.clone(), 1 << 16);
        assert_eq!(fences.pages(run(&[0, 2]).keys()), 0..=3);
        assert!(pages.iter().flat_map(|page| read(page, 0..=u64::MAX)).eq(entries));
    }
}
