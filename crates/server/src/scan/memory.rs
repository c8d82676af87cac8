//! Memory for pieces: packed end to end in huge pages, and handed back to the system as it empties.
//!
//! With small pages a scan that is bound by memory runs a quarter slower. General allocators either use them for
//! blocks of a piece's size, or round those up by a quarter.
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;

use parking_lot::Mutex;
#[cfg(target_os = "linux")]
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

const HUGE_PAGE: usize = 2 << 20;
const REGION: usize = 1 << 30;
const ALIGNMENT: usize = 64;

static FREE: Mutex<Stretches> = Mutex::new(Stretches { by_address: BTreeMap::new(), by_length: BTreeSet::new() });

/// Immutable bytes that start on a cache line.
pub struct Resident {
    address: usize,
    length: usize,
}

impl Resident {
    /// A copy of `bytes` in that memory.
    pub fn new(bytes: &[u8]) -> Self {
        let address = take(footprint(bytes.len()));
        // SAFETY: `take` gave these mapped bytes to us alone.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), ptr::with_exposed_provenance_mut(address), bytes.len()) };
        Self { address, length: bytes.len() }
    }
}

impl std::ops::Deref for Resident {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes were written in `new`, and are ours and unchanged until `drop`.
        unsafe { std::slice::from_raw_parts(ptr::with_exposed_provenance(self.address), self.length) }
    }
}

impl Drop for Resident {
    fn drop(&mut self) {
        let (own_start, own_end) = (self.address, self.address + footprint(self.length));
        let mut free = FREE.lock();
        let end = own_end + free.remove(own_end).unwrap_or(0);
        let start = free.ending_at(own_start).unwrap_or(own_start);
        free.remove(start);
        free.insert(start, end - start);

        let first = start.next_multiple_of(HUGE_PAGE).max(own_start / HUGE_PAGE * HUGE_PAGE);
        let last = (end / HUGE_PAGE * HUGE_PAGE).min(own_end.next_multiple_of(HUGE_PAGE));
        if first < last {
            #[cfg(target_os = "linux")]
            {
                // SAFETY: these pages lie wholly inside a free stretch, and the lock keeps anyone from taking it.
                _ = unsafe { madvise(ptr::with_exposed_provenance_mut(first), last - first, Advice::LinuxDontNeed) };
            }
        }
    }
}

/// The unused parts of the regions. No two touch.
struct Stretches {
    by_address: BTreeMap<usize, usize>,
    /// Length first, so that a search need not pass all the gaps that are too short.
    by_length: BTreeSet<(usize, usize)>,
}

impl Stretches {
    fn insert(&mut self, address: usize, length: usize) {
        self.by_address.insert(address, length);
        self.by_length.insert((length, address));
    }

    /// Returns the length of the stretch that began there, if one did.
    fn remove(&mut self, address: usize) -> Option<usize> {
        self.by_address.remove(&address).inspect(|&length| _ = self.by_length.remove(&(length, address)))
    }

    fn ending_at(&self, end: usize) -> Option<usize> {
        let (&address, length) = self.by_address.range(..end).next_back()?;
        (address + length == end).then_some(address)
    }
}

fn footprint(length: usize) -> usize {
    length.max(1).next_multiple_of(ALIGNMENT)
}

/// The shortest stretch that fits, and of those the lowest, which fills gaps before it touches new pages.
fn take(bytes: usize) -> usize {
    let mut free = FREE.lock();
    let found = free.by_length.range((bytes, 0)..).next().map(|&(length, address)| (address, length));
    let (address, length) = found.unwrap_or_else(|| map_region(bytes.max(REGION)));
    free.remove(address);
    if length > bytes {
        free.insert(address + bytes, length - bytes);
    }
    address
}

#[cfg(not(target_os = "linux"))]
fn map_region(_: usize) -> (usize, usize) {
    unreachable!("the command starts servers only on Linux")
}

/// Address space only: a page takes memory when it is first written.
#[cfg(target_os = "linux")]
fn map_region(length: usize) -> (usize, usize) {
    // The spare page keeps stretches of different regions from ever touching.
    let (mapped, access) = (length + HUGE_PAGE, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: a new private mapping at an address of the system's choice affects no other memory.
    let region = unsafe { mmap_anonymous(ptr::null_mut(), mapped, access, MapFlags::PRIVATE | MapFlags::NORESERVE) };
    let region = region.expect("there is address space for the shard");
    // SAFETY: this advice changes no contents. Without huge pages it fails, and the scan is only slower.
    _ = unsafe { madvise(region, mapped, Advice::LinuxHugepage) };
    (region.expose_provenance(), length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freeing_some_pieces_leaves_their_neighbours_intact() {
        let bytes = |seed: usize| vec![seed as u8 | 1; seed * 7919 % 900_000];
        let mut held: Vec<_> = (0..200).map(|seed| (seed, Resident::new(&bytes(seed)))).collect();
        held.retain(|(seed, _)| seed % 10 == 0 || seed % 13 == 0);
        held.extend((200..300).map(|seed| (seed, Resident::new(&bytes(seed)))));
        for (seed, piece) in &held {
            assert!(piece[..] == bytes(*seed)[..]);
            assert_eq!(piece.as_ptr() as usize % ALIGNMENT, 0);
        }
    }
}
