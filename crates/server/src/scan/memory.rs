//! Memory for pieces and packs: laid end to end, and handed back to the system as it empties.
//!
//! Packs lie in huge pages, since with small ones a scan that is bound by memory runs a quarter slower. Loose pieces lie apart
//! in small pages, which go back as the pieces are packed, in whatever order. General allocators do neither.
#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::ptr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
#[cfg(target_os = "linux")]
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

const HUGE_PAGE: usize = 2 << 20;
/// A whole number of small pages on every system.
const SMALL_PAGES: usize = 64 << 10;
const MAPPING: usize = 1 << 30;
const ALIGNMENT: usize = 64;

static FOR_PACKS: Arena = Arena::new(HUGE_PAGE);
static FOR_PIECES: Arena = Arena::new(SMALL_PAGES);
static LACKS_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

/// Whether this process has packs, and Linux gave it no huge pages for them.
pub fn lacks_huge_pages() -> bool {
    LACKS_HUGE_PAGES.load(Relaxed)
}

/// The advice to use them succeeds even while they are switched off, so only the switch tells.
#[cfg(target_os = "linux")]
fn are_huge_pages_off() -> bool {
    std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
        .is_ok_and(|switch| switch.contains("[never]"))
}

struct Arena {
    /// Memory goes back to the system in parts of this size.
    page: usize,
    free: Mutex<Stretches>,
}

/// Bytes that start on a cache line. At first they hold anything.
pub(crate) struct Stretch {
    arena: &'static Arena,
    address: usize,
    length: usize,
}

impl Stretch {
    pub fn for_a_piece(length: usize) -> Self {
        FOR_PIECES.take(length)
    }

    pub fn for_a_pack(length: usize) -> Self {
        FOR_PACKS.take(length)
    }
}

impl Deref for Stretch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes are mapped, which makes them initialised, and are ours alone until `drop`.
        unsafe { std::slice::from_raw_parts(ptr::with_exposed_provenance(self.address), self.length) }
    }
}

impl DerefMut for Stretch {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and nothing else borrows them now.
        unsafe { std::slice::from_raw_parts_mut(ptr::with_exposed_provenance_mut(self.address), self.length) }
    }
}

impl AsRef<[u8]> for Stretch {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Stretch {
    fn drop(&mut self) {
        let (own_start, own_end) = (self.address, self.address + footprint(self.length));
        let (page, mut free) = (self.arena.page, self.arena.free.lock());
        let end = own_end + free.remove(own_end).unwrap_or(0);
        let start = free.ending_at(own_start).unwrap_or(own_start);
        free.remove(start);
        free.insert(start, end - start);

        let first = start.next_multiple_of(page).max(own_start / page * page);
        let last = (end / page * page).min(own_end.next_multiple_of(page));
        if first < last {
            #[cfg(target_os = "linux")]
            {
                // SAFETY: these pages lie wholly inside a free stretch, and the lock keeps anyone from taking it.
                _ = unsafe { madvise(ptr::with_exposed_provenance_mut(first), last - first, Advice::LinuxDontNeed) };
            }
        }
    }
}

/// The unused parts of the mappings. No two touch.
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

impl Arena {
    const fn new(page: usize) -> Self {
        Self { page, free: Mutex::new(Stretches { by_address: BTreeMap::new(), by_length: BTreeSet::new() }) }
    }

    /// From the shortest stretch that fits, and of those the lowest, which fills gaps before it touches new pages.
    fn take(&'static self, length: usize) -> Stretch {
        let (bytes, mut free) = (footprint(length), self.free.lock());
        let found = free.by_length.range((bytes, 0)..).next().map(|&(room, address)| (address, room));
        let (address, room) = found.unwrap_or_else(|| self.map(bytes.max(MAPPING)));
        free.remove(address);
        if room > bytes {
            free.insert(address + bytes, room - bytes);
        }
        Stretch { arena: self, address, length }
    }

    #[cfg(not(target_os = "linux"))]
    fn map(&self, _: usize) -> (usize, usize) {
        unreachable!("the command starts servers only on Linux")
    }

    /// Address space only: a page takes memory when it is first written.
    #[cfg(target_os = "linux")]
    fn map(&self, length: usize) -> (usize, usize) {
        // The spare page keeps stretches of different mappings from ever touching.
        let (mapped, access) = (length + HUGE_PAGE, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new private mapping at an address of the system's choice affects no other memory.
        let start = unsafe { mmap_anonymous(ptr::null_mut(), mapped, access, MapFlags::PRIVATE | MapFlags::NORESERVE) };
        let start = start.expect("there is address space for the shard");
        let advice = if self.page == HUGE_PAGE { Advice::LinuxHugepage } else { Advice::LinuxNoHugepage };
        // SAFETY: this advice changes no contents.
        let advised = unsafe { madvise(start, mapped, advice) };
        if self.page == HUGE_PAGE && (advised.is_err() || are_huge_pages_off()) && !LACKS_HUGE_PAGES.swap(true, Relaxed)
        {
            tracing::warn!(
                "transparent huge pages are off, so the scan is up to a quarter slower; set them to `madvise`"
            );
        }
        (start.expose_provenance(), length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freeing_some_pieces_leaves_their_neighbours_intact() {
        let bytes = |seed: usize| vec![seed as u8 | 1; seed * 7919 % 900_000];
        for take in [Stretch::for_a_piece, Stretch::for_a_pack] {
            let hold = |seed: usize| {
                let mut stretch = take(bytes(seed).len());
                stretch.copy_from_slice(&bytes(seed));
                (seed, stretch)
            };
            let mut held: Vec<_> = (0..200).map(hold).collect();
            held.retain(|(seed, _)| seed % 10 == 0 || seed % 13 == 0);
            held.extend((200..300).map(hold));
            for (seed, piece) in &held {
                assert!(piece[..] == bytes(*seed)[..]);
                assert_eq!(piece.as_ptr() as usize % ALIGNMENT, 0);
            }
        }
    }
}
