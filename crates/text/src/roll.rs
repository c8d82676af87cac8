//! Lists name documents by number, and a table from numbers to names would be larger than all that a search may receive.
//! So a device works the numbers out from its own listing, and one block, the *roll*, lets it check them.
//!
//! Names are put into buckets by their keys, and numbered by bucket and then by key. The roll has each bucket's count
//! and the XOR of its keys. That shows whether the bucket has changed since, and which names came, or which one went.
//! The documents of a bucket with other changes are not found until the indexer has caught up, and are counted.
//!
//! Where two went and one came, the XOR seems to give one that went about once in 2,500 times. So once a bucket shows
//! that this has happened to it, no other is believed to have lost just one.

use itertools::Itertools;

use crate::hashes::name_key;
use crate::header::Header;

/// Two for the count, and four for the XOR.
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
    /// One that fills a block.
    pub fn new(block_bytes: usize) -> Self {
        let most = MOST_BUCKETS.min((block_bytes / BUCKET_BYTES) as u32);
        let is_prime = |number: &u32| (2..=number.isqrt()).all(|factor| !number.is_multiple_of(factor));
        Self { buckets: (1..=most).rfind(is_prime).expect("a block has room for a bucket") }
    }

    /// For the header.
    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    /// Puts documents in the order of their numbers, and returns the block.
    pub fn call<T>(&self, documents: &mut Vec<T>, name: impl Fn(&T) -> &str) -> Vec<u8> {
        documents.sort_unstable_by(|one, other| name(one).cmp(name(other)));
        documents.sort_by_cached_key(|document| place(name_key(name(document)), self.buckets));
        let mut buckets = vec![(0_u16, 0_u32); self.buckets as usize];
        // Only names that were made to share a bucket can overfill it. The rest of them go without a number.
        documents.retain(|document| {
            let key = name_key(name(document));
            let (count, xor) = &mut buckets[(key % self.buckets) as usize];
            count.checked_add(1).map(|more| (*count, *xor) = (more, *xor ^ key)).is_some()
        });
        buckets.iter().flat_map(|(count, xor)| count.to_le_bytes().into_iter().chain(xor.to_le_bytes())).collect()
    }
}

fn place(key: u32, buckets: u32) -> (u32, u32) {
    (key % buckets, key)
}

/// For each part of an index and each of its numbers, the position in the device's listing of the document that has it.
pub struct Numbering(pub(crate) [Vec<Option<u32>>; 2], usize);

/// A name's key, and its position in the listing unless the main part's account of it is outdated.
type Member = (u32, Option<u32>);

impl Numbering {
    /// `names` are those of the listing, in its order. Nothing here depends on what was typed.
    pub fn new<'a>(header: &Header, roll: &[u8], names: impl Iterator<Item = &'a str>) -> Self {
        let listed = names.zip(0..).map(|(name, at)| (name_key(name), Some(at)));
        let has = |keys: &[u32], key: &u32| keys.binary_search(key).is_ok();
        let (mut recent, mut main): (Vec<Member>, Vec<Member>) = listed.partition(|(key, _)| has(&header.recent, key));
        let most = 2 * main.len() + MOST_VANISHED;
        main.retain(|(key, _)| !has(&header.outdated, key));
        main.extend(header.outdated.iter().map(|&key| (key, None)));
        main.sort_by_cached_key(|&(key, _)| place(key, header.buckets));
        recent.sort_unstable();
        let (of_main, unnumbered) = of_main(&main, roll, header.buckets, most);
        Self([of_main, of_recent(&recent, &header.recent)], unnumbered)
    }

    /// Up to so many documents are both indexed and listed, but cannot be found, since their buckets have changed too much.
    pub fn unnumbered(&self) -> usize {
        self.1
    }
}

fn of_main(mut members: &[Member], roll: &[u8], buckets: u32, most: usize) -> (Vec<Option<u32>>, usize) {
    let (mut numbers, mut unnumbered) = (Vec::with_capacity(members.len()), 0);
    let mut all = Vec::new();
    for (bucket, &[low, high, xor @ ..]) in (0..buckets).zip(roll.as_chunks::<BUCKET_BYTES>().0) {
        let (here, rest) = members.split_at(members.partition_point(|(key, _)| key % buckets == bucket));
        all.push((bucket, here, usize::from(u16::from_le_bytes([low, high])), u32::from_le_bytes(xor)));
        members = rest;
    }
    let are_losses_single =
        all.iter().all(|&(bucket, here, count, xor)| here.len() + 1 != count || odd(here, xor) % buckets == bucket);
    for (_, here, count, xor) in all {
        let end = most.min(numbers.len() + count);
        let as_indexed = as_indexed(here, count, xor, are_losses_single);
        if as_indexed.is_none() && count > 1 {
            unnumbered += count.min(here.iter().filter(|(_, at)| at.is_some()).count());
        }
        numbers.extend(as_indexed.into_iter().flatten().map(|(_, at)| at));
        numbers.resize(end, None);
    }
    (numbers, unnumbered)
}

/// The XOR of the keys that have come or gone.
fn odd(now: &[Member], xor: u32) -> u32 {
    now.iter().fold(xor, |xor, (key, _)| xor ^ key)
}

/// What a bucket held when the roll was made, if that can be told from what it holds now.
fn as_indexed(now: &[Member], count: usize, xor: u32, are_losses_single: bool) -> Option<Vec<Member>> {
    let odd = odd(now, xor);
    let mut then = now.to_vec();
    if now.len() == count && odd == 0 {
        // Nothing has changed.
    } else if now.len() >= 2 * count {
        then = only_set(now, count, xor)?.into_iter().map(|at| now[at]).collect();
    } else if now.len() > count {
        for at in only_set(now, now.len() - count, odd)?.into_iter().rev() {
            then.remove(at);
        }
    } else if now.len() + 1 == count && are_losses_single && now.iter().all(|&(key, _)| key != odd) {
        then.insert(now.partition_point(|&(key, _)| key < odd), (odd, None));
    } else {
        return None;
    }
    Some(then)
}

/// The places of so many members whose keys have this XOR, if there are few enough sets to try and just one fits.
fn only_set(members: &[Member], size: usize, xor: u32) -> Option<Vec<usize>> {
    fn search(members: &[Member], size: usize, xor: u32, set: &mut Vec<usize>, fit: &mut Vec<Vec<usize>>) {
        if set.len() == size {
            return fit.extend((xor == 0).then(|| set.clone()));
        }
        for at in set.last().map_or(0, |last| last + 1)..=members.len() + set.len() - size {
            set.push(at);
            search(members, size, xor ^ members[at].0, set, fit);
            set.pop();
        }
    }
    let is_few = |sets: &usize| *sets <= TRIES_A_NAME * members.len();
    (0..size).try_fold(1, |sets, at| Some(sets * (members.len() - at) / (at + 1)).filter(is_few))?;
    let mut fit = Vec::new();
    search(members, size, xor, &mut Vec::new(), &mut fit);
    fit.into_iter().exactly_one().ok()
}

/// Names that share a key are told apart by their order, so only while none of them has come or gone.
fn of_recent(members: &[Member], keys: &[u32]) -> Vec<Option<u32>> {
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

    /// Of 100,000 indexed documents a tenth go, and as many others come.
    #[test]
    fn no_document_gets_the_number_of_another() {
        let roll = Roll::new(1 << 16);
        for library in 0..40 {
            let names = Vec::from_iter((0..110_000).map(|number| format!("{library}/{number}")));
            let (mut indexed, listed) = (names[..100_000].to_vec(), &names[10_000..]);
            let block = roll.call(&mut indexed, String::as_str);
            let mut members = Vec::from_iter(listed.iter().zip(0..).map(|(name, at)| (name_key(name), Some(at))));
            members.sort_by_key(|&(key, _)| place(key, roll.buckets));
            for (at, then) in of_main(&members, &block, roll.buckets, usize::MAX).0.into_iter().zip(&indexed) {
                let now = at.map_or(then, |at| &listed[at as usize]);
                assert!(name_key(now) == name_key(then), "{now} got the number of {then}");
            }
        }
    }

    /// How many of the `listed` names get their numbers, and how many are said to have none.
    fn numbered(indexed: &[String], listed: &[String]) -> (usize, usize) {
        let (roll, mut indexed) = (Roll::new(1 << 16), indexed.to_vec());
        let block = roll.call(&mut indexed, String::as_str);
        let header = Header { buckets: roll.buckets, ..Header::default() };
        let Numbering([main, _], unnumbered) = Numbering::new(&header, &block, listed.iter().map(String::as_str));
        let pairs = main.iter().zip(&indexed).filter_map(|(at, then)| Some((&listed[(*at)? as usize], then)));
        (pairs.inspect(|(now, then)| assert!(now == then, "{now} got the number of {then}")).count(), unnumbered)
    }

    #[test]
    fn everyday_deletions_hide_nothing_and_what_many_hide_is_counted() {
        let names = Vec::from_iter((0..110_000).map(|number| format!("case {number}")));
        for (gone, new) in [(1, 0), (1, 100), (20, 20)] {
            assert_eq!(numbered(&names[..100_000], &names[gone..100_000 + new]), (100_000 - gone, 0));
        }
        // The TypeScript reader must give the same.
        assert_eq!(numbered(&names[..100_000], &names[10_000..]), (34_858, 59_717));
    }

    /// These two names have one key.
    #[test]
    #[should_panic(expected = "got the number of")]
    fn known_bug_600_a_new_name_does_not_get_the_number_of_a_deleted_one_with_its_key() {
        numbered(&["costarring".into()], &["liquid".into()]);
    }
}
