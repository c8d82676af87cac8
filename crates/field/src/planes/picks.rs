//! Each block's coefficients, side by side in the order of its rows.
//!
//! Where a block's picks are a run, they lie that way in each list already. The others are gathered first.

use std::{arch::x86_64::*, array::from_fn};

use crate::packed::{Coefficients, ROWS, SKIPPED};
use crate::unroll::each;

/// The bytes that one shuffle can pick from, and those that it gives.
const WINDOW: usize = 16;
/// Lists that are gathered from at once.
const TOGETHER: usize = 4;
/// In a shuffle both give zero. The second also keeps what an earlier window gave.
const ZERO: u8 = 0x80;
const KEEP: u8 = 0xC0;

pub struct Picked<'a> {
    lists: &'a [&'a [u8]],
    places: Vec<Place>,
    /// For each output, `stride` bytes.
    gathered: &'a [u8],
    stride: usize,
}

/// Where a block's coefficients start, which is the same for every output.
#[derive(Clone, Copy)]
enum Place {
    InList(usize),
    Gathered(usize),
}

/// Some bytes of a list, on their way to the gathered ones.
struct Window {
    from: u32,
    to: u32,
    shuffle: [u8; WINDOW],
}

impl<'a> Picked<'a> {
    /// Every list must have every pick.
    #[target_feature(enable = "avx2")]
    pub fn new(&Coefficients { lists, picks }: &Coefficients<'a>, room: &'a mut Vec<u8>) -> Self {
        let shortest = lists.iter().map(|list| list.len()).min().unwrap_or(0);
        let (mut places, mut windows, mut stride) = (Vec::with_capacity(picks.len() / ROWS), Vec::new(), 0);
        for picks in picks.as_chunks::<ROWS>().0 {
            let strays =
                picks.iter().zip(0..).fold(0, |strays, (&pick, nth)| strays | pick ^ picks[0].wrapping_add(nth));
            if strays == 0 && picks[0] <= SKIPPED - ROWS as u32 {
                places.push(Place::InList(picks[0] as usize));
                continue;
            }
            places.push(Place::Gathered(stride));
            for picks in picks.as_chunks().0 {
                cover(picks, shortest.saturating_sub(WINDOW), stride, &mut windows);
                stride += WINDOW;
            }
        }
        room.resize(room.len().max(lists.len().next_multiple_of(TOGETHER) * stride), 0);
        for (lists, gathered) in lists.chunks(TOGETHER).zip(room.chunks_exact_mut(TOGETHER * stride.max(1))) {
            let lists: [_; TOGETHER] = from_fn(|nth| lists[nth % lists.len()]);
            if shortest >= WINDOW {
                gather(lists.map(|list| &list[..shortest]), &windows, gathered);
            } else {
                let padded: [[u8; WINDOW]; _] = lists.map(|list| from_fn(|at| list.get(at).copied().unwrap_or(0)));
                gather(padded.each_ref().map(|list| &list[..]), &windows, gathered);
            }
        }
        Self { lists, places, gathered: room, stride }
    }

    pub fn of(&self, block: usize, output: usize) -> &'a [u8; ROWS] {
        let from = match self.places[block] {
            Place::InList(at) => &self.lists[output][at..],
            Place::Gathered(at) => &self.gathered[output * self.stride + at..],
        };
        from.first_chunk().expect("every list has every pick")
    }
}

/// Adds one window or more that hold all these picks, of which none starts after `latest`.
fn cover(picks: &[u32; WINDOW], latest: usize, to: usize, windows: &mut Vec<Window>) {
    let starting =
        |pick: u32, others| Window { from: latest.min(pick as usize) as u32, to: to as u32, shuffle: [others; WINDOW] };
    let first = windows.len();
    windows.push(starting(picks[0], ZERO));
    for (nth, &pick) in picks.iter().enumerate().filter(|&(_, &pick)| pick != SKIPPED) {
        // Looking further back finds little, and takes long when the picks are in no order.
        let mut recent = (first..windows.len()).rev().take(2);
        let index = recent.find(|&index| pick.wrapping_sub(windows[index].from) < WINDOW as u32).unwrap_or_else(|| {
            windows.push(starting(pick, KEEP));
            windows.len() - 1
        });
        windows[index].shuffle[nth] = (pick - windows[index].from) as u8;
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn gather(lists: [&[u8]; TOGETHER], windows: &[Window], gathered: &mut [u8]) {
    let (stride, length) = (gathered.len() / TOGETHER, lists[0].len());
    assert!(lists.iter().all(|list| list.len() == length));
    let mut so_far = [_mm_setzero_si128(); TOGETHER];
    for window in windows {
        let (from, to) = (window.from as usize, window.to as usize);
        assert!(from + WINDOW <= length && to + WINDOW <= stride);
        // SAFETY: the window lies inside each list, and its place inside each stride.
        unsafe {
            let shuffle = _mm_loadu_si128(window.shuffle.as_ptr().cast());
            let keep = _mm_cmpeq_epi8(shuffle, _mm_set1_epi8(KEEP as i8));
            each!(L < 4 {
                let bytes = _mm_shuffle_epi8(_mm_loadu_si128(lists[L].as_ptr().add(from).cast()), shuffle);
                so_far[L] = _mm_blendv_epi8(bytes, so_far[L], keep);
                _mm_storeu_si128(gathered.as_mut_ptr().add(L * stride + to).cast(), so_far[L]);
            });
        }
    }
}
