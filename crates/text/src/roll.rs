//! Lists name documents by number, and a table from numbers to names would be larger than all that a search may receive.
//! So a device works the numbers out from its own listing, and two blocks, the *roll*, let it check them.
//!
//! Names are put into buckets by their keys, and numbered by bucket and then by key. The roll has each bucket's count
//! and the XOR of its prints. That shows whether the bucket has changed since, and which names came, or which one went.
//! The documents of a bucket with other changes are not found until the indexer has caught up, and are counted.
//!
//! A *print* is a key and a hash of that key. So where two went and one came, the XOR does not pass for one that went.

use itertools::Itertools;

use crate::ROLL_BLOCKS;
use crate::hashes::{TAG_BITS, mix, name_key};
use crate::header::Header;

/// In each block. The first has the count in two bytes and the XOR's first four, and the second its other six.
const BUCKET_BYTES: usize = 6;
/// A prime, so that the XOR of several keys of one bucket seldom belongs to that bucket too.
pub(crate) const MOST_BUCKETS: u32 = 10_909;
/// A roll that claims more documents than this beyond twice the listing's is cut short.
const MOST_VANISHED: usize = 1 << 20;
/// So many sets of names are tried for each name of a bucket, to find those that came.
const TRIES_A_NAME: usize = 32;

/// Numbers the documents of a main part.
pub struct Roll {
    buckets: u32,
}

impl Roll {
    /// One that fills its blocks.
    pub fn new(block_bytes: usize) -> Self {
        let most = MOST_BUCKETS.min((block_bytes / BUCKET_BYTES) as u32);
        let is_prime = |number: &u32| (2..=number.isqrt()).all(|factor| !number.is_multiple_of(factor));
        Self { buckets: (1..=most).rfind(is_prime).expect("a block has room for a bucket") }
    }

    /// For the header.
    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    /// Puts documents in the order of their numbers, and returns the blocks.
    pub fn call<T>(&self, documents: &mut Vec<T>, name: impl Fn(&T) -> &str) -> [Vec<u8>; ROLL_BLOCKS] {
        documents.sort_unstable_by(|one, other| name(one).cmp(name(other)));
        documents.sort_by_cached_key(|document| place(name_key(name(document)), self.buckets));
        let mut buckets = vec![(0_u16, 0_u128); self.buckets as usize];
        // Only names that were made to share a bucket can overfill it. The rest of them go without a number.
        documents.retain(|document| {
            let key = name_key(name(document));
            let (count, xor) = &mut buckets[bucket_of(key, self.buckets) as usize];
            count.checked_add(1).map(|more| (*count, *xor) = (more, *xor ^ print(key))).is_some()
        });
        let entries = buckets.iter().map(|&(count, xor)| (xor << 16 | u128::from(count)).to_le_bytes());
        std::array::from_fn(|block| {
            entries.clone().flat_map(|entry| entry.as_chunks::<BUCKET_BYTES>().0[block]).collect()
        })
    }
}

fn bucket_of(key: u64, buckets: u32) -> u32 {
    (key >> TAG_BITS) as u32 % buckets
}

fn place(key: u64, buckets: u32) -> (u32, u64) {
    (bucket_of(key, buckets), key)
}

/// From its lowest bits up: a key's first 32 bits, its other 20, and 28 of a hash of both.
fn print(key: u64) -> u128 {
    let (first, tag) = ((key >> TAG_BITS) as u32, key as u32 % (1 << TAG_BITS));
    u128::from(first) | u128::from(tag) << 32 | u128::from(mix(first ^ mix(tag)) >> 4) << (32 + TAG_BITS)
}

/// The key that has this print, if any has.
fn key_of(wanted: u128) -> Option<u64> {
    let key = u64::from(wanted as u32) << TAG_BITS | ((wanted >> 32) as u64 % (1 << TAG_BITS));
    (print(key) == wanted).then_some(key)
}

/// For each part of an index and each of its numbers, the position in the device's listing of the document that has it.
pub struct Numbering(pub(crate) [Vec<Option<u32>>; 2], usize);

/// A name's key, and its position in the listing unless the main part's account of it is outdated.
type Member = (u64, Option<u32>);

impl Numbering {
    /// `blocks` begin with the roll, and `names` are those of the listing, in its order. Nothing here depends on what was typed.
    pub fn new<'a>(header: &Header, blocks: &[impl AsRef<[u8]>], names: impl Iterator<Item = &'a str>) -> Self {
        let listed = names.zip(0..).map(|(name, at)| (name_key(name), Some(at)));
        let has = |keys: &[u64], key: &u64| keys.binary_search(key).is_ok();
        let (mut recent, mut main): (Vec<Member>, Vec<Member>) = listed.partition(|(key, _)| has(&header.recent, key));
        let most = 2 * main.len() + MOST_VANISHED;
        main.retain(|(key, _)| !has(&header.outdated, key));
        main.extend(header.outdated.iter().map(|&key| (key, None)));
        main.sort_by_cached_key(|&(key, _)| place(key, header.buckets));
        recent.sort_unstable();
        let roll = std::array::from_fn(|at| blocks.get(at).map_or(&[][..], AsRef::as_ref));
        let (of_main, unnumbered) = of_main(&main, roll, header.buckets, most);
        Self([of_main, of_recent(&recent, &header.recent)], unnumbered)
    }

    /// Up to so many documents are both indexed and listed, but cannot be found, since their buckets have changed too much.
    pub fn unnumbered(&self) -> usize {
        self.1
    }
}

fn of_main(mut members: &[Member], roll: [&[u8]; ROLL_BLOCKS], buckets: u32, most: usize) -> (Vec<Option<u32>>, usize) {
    let (mut numbers, mut unnumbered) = (Vec::with_capacity(members.len()), 0);
    let [first, second] = roll.map(|block| block.as_chunks::<BUCKET_BYTES>().0);
    for (bucket, (first, second)) in (0..buckets).zip(first.iter().zip(second)) {
        let here;
        (here, members) = members.split_at(members.partition_point(|&(key, _)| bucket_of(key, buckets) == bucket));
        let entry = first.iter().chain(second).rev().fold(0, |entry, &byte| entry << 8 | u128::from(byte));
        let (count, xor) = (usize::from(entry as u16), entry >> 16);
        let end = most.min(numbers.len() + count);
        let as_indexed = as_indexed(here, count, xor, |key| bucket_of(key, buckets) == bucket);
        if as_indexed.is_none() && count > 1 {
            unnumbered += count.min(here.iter().filter(|(_, at)| at.is_some()).count());
        }
        numbers.extend(as_indexed.into_iter().flatten().map(|(_, at)| at));
        numbers.resize(end, None);
    }
    (numbers, unnumbered)
}

/// What a bucket held when the roll was made, if that can be told from what it holds now.
fn as_indexed(now: &[Member], count: usize, xor: u128, belongs: impl Fn(u64) -> bool) -> Option<Vec<Member>> {
    // The XOR of the prints that have come or gone.
    let odd = now.iter().fold(xor, |xor, &(key, _)| xor ^ print(key));
    let mut then = now.to_vec();
    if now.len() == count && odd == 0 {
        // Nothing has changed.
    } else if now.len() >= 2 * count {
        then = only_set(now, count, xor)?.into_iter().map(|at| now[at]).collect();
    } else if now.len() > count {
        for at in only_set(now, now.len() - count, odd)?.into_iter().rev() {
            then.remove(at);
        }
    } else if now.len() + 1 == count {
        let gone = key_of(odd).filter(|&gone| belongs(gone) && now.iter().all(|&(key, _)| key != gone))?;
        then.insert(now.partition_point(|&(key, _)| key < gone), (gone, None));
    } else {
        return None;
    }
    Some(then)
}

/// The places of so many members whose prints have this XOR, if there are few enough sets to try and just one fits.
fn only_set(members: &[Member], size: usize, xor: u128) -> Option<Vec<usize>> {
    fn search(prints: &[u128], size: usize, xor: u128, set: &mut Vec<usize>, fit: &mut Vec<Vec<usize>>) {
        if set.len() == size {
            return fit.extend((xor == 0).then(|| set.clone()));
        }
        for at in set.last().map_or(0, |last| last + 1)..=prints.len() + set.len() - size {
            set.push(at);
            search(prints, size, xor ^ prints[at], set, fit);
            set.pop();
        }
    }
    let is_few = |sets: &usize| *sets <= TRIES_A_NAME * members.len();
    (0..size).try_fold(1, |sets, at| Some(sets * (members.len() - at) / (at + 1)).filter(is_few))?;
    let (prints, mut fit) = (members.iter().map(|&(key, _)| print(key)).collect_vec(), Vec::new());
    search(&prints, size, xor, &mut Vec::new(), &mut fit);
    fit.into_iter().exactly_one().ok()
}

/// Names that share a key are told apart by their order, so only while none of them has come or gone.
fn of_recent(members: &[Member], keys: &[u64]) -> Vec<Option<u32>> {
    let mut numbers = Vec::with_capacity(keys.len());
    for (count, wanted) in keys.iter().dedup_with_count() {
        let from = &members[members.partition_point(|(key, _)| key < wanted)..];
        let here = &from[..from.partition_point(|(key, _)| key == wanted)];
        numbers.extend((0..count).map(|at| here.get(at).filter(|_| here.len() == count).and_then(|member| member.1)));
    }
    numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the `listed` names get their numbers, and how many are said to have none.
    fn numbered(indexed: &[String], listed: &[String]) -> (usize, usize) {
        let (roll, mut indexed) = (Roll::new(1 << 16), indexed.to_vec());
        let blocks = roll.call(&mut indexed, String::as_str);
        let header = Header { buckets: roll.buckets, ..Header::default() };
        let Numbering([main, _], unnumbered) = Numbering::new(&header, &blocks, listed.iter().map(String::as_str));
        let pairs = main.iter().zip(&indexed).filter_map(|(at, then)| Some((&listed[(*at)? as usize], then)));
        (pairs.inspect(|(now, then)| assert!(now == then, "{now} got the number of {then}")).count(), unnumbered)
    }

    /// Of 100,000 indexed documents a tenth go, and as many others come.
    #[test]
    fn no_document_gets_the_number_of_another() {
        for library in 0..40 {
            let names = Vec::from_iter((0..110_000).map(|number| format!("{library}/{number}")));
            numbered(&names[..100_000], &names[10_000..]);
        }
    }

    #[test]
    fn everyday_deletions_hide_nothing_and_what_many_hide_is_counted() {
        let names = Vec::from_iter((0..110_000).map(|number| format!("case {number}")));
        for (gone, new) in [(1, 0), (1, 100), (20, 20)] {
            assert_eq!(numbered(&names[..100_000], &names[gone..100_000 + new]), (100_000 - gone, 0));
        }
        // The TypeScript reader must give the same.
        assert_eq!(numbered(&names[..100_000], &names[10_000..]), (48_502, 46_073));
    }

    #[test]
    fn a_new_name_does_not_get_the_number_of_a_deleted_one_whose_key_begins_alike() {
        assert_eq!(numbered(&["costarring".into()], &["liquid".into()]), (0, 0));
        assert_eq!(name_key("costarring") >> TAG_BITS, name_key("liquid") >> TAG_BITS);
        let header = Header { buckets: 1, recent: vec![name_key("costarring")], ..Header::default() };
        assert_eq!(Numbering::new(&header, &[[0; 0]; 0], ["liquid"].into_iter()).0[1], [None]);
    }

    /// The first 32 bits of these keys, and their XOR, belong to one bucket.
    #[test]
    fn two_names_that_went_and_one_that_came_are_not_taken_for_one_that_went() {
        assert_eq!(numbered(&["case 421".into(), "case 18817".into()], &["case 24236".into()]), (0, 1));
    }
}
