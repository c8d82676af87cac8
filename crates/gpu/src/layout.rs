//! Where each piece lies on the card. No I/O, and every lane, or strip of one, is laid out alike.
//!
//! An answer's columns are cut into *bands* of 1 KiB, and what one lane of a piece has in one band is a *tile*. A narrow
//! piece has few tiles, so it costs about its own bytes, in memory and in time. Tiles of one band are gathered in
//! *pages*, and the kernel adds up a page at a time. Any free place of a band fits any tile of that band, so replacing
//! pieces leaves no gaps that cannot be filled.
//!
//! Each piece on the card has a number, its *slot*, and each of its tiles is labelled with that. A query comes with the
//! stripe that its snapshot has in each slot, so one pass serves any number of snapshots.

use std::collections::BTreeSet;

use crate::geometry::{AHEAD, PAGE};

/// The label of a free place. No snapshot has this slot, so whatever lies there is multiplied by zero.
pub const NO_SLOT: u32 = 0;

pub struct Layout {
    /// The slot of the tile in each place. Page p has the places from `p * PAGE` on.
    labels: Vec<u32>,
    /// Each page's band, unless the page is empty.
    pages: Vec<Option<usize>>,
    /// For each band, the free places in its pages.
    free: Vec<BTreeSet<u32>>,
}

impl Layout {
    pub fn new(bands: usize) -> Self {
        Self { labels: Vec::new(), pages: Vec::new(), free: vec![BTreeSet::new(); bands] }
    }

    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    pub fn labels(&self) -> &[u32] {
        &self.labels
    }

    /// Gives a piece a place in each of its first `bands`. They are the lowest, so that the last pages can empty.
    pub fn place(&mut self, slot: u32, bands: usize) -> Vec<u32> {
        let mut places = Vec::with_capacity(bands);
        for band in 0..bands {
            if self.free[band].is_empty() {
                self.add_page(band);
            }
            let place = self.free[band].pop_first().expect("a new page has free places");
            self.labels[place as usize] = slot;
            places.push(place);
        }
        places
    }

    /// Frees what [`Self::place`] returned. A page that is left empty can go to any band.
    pub fn release(&mut self, places: &[u32]) {
        for (band, &place) in places.iter().enumerate() {
            self.labels[place as usize] = NO_SLOT;
            self.free[band].insert(place);
            let page = place as usize / PAGE;
            if self.length(page) == 0 {
                self.pages[page] = None;
                places_of(page).for_each(|place| _ = self.free[band].remove(&place));
            }
        }
    }

    /// For each page, how many of its places the kernel must read.
    pub fn page_lengths(&self) -> Vec<u32> {
        (0..self.pages()).map(|page| self.length(page).next_multiple_of(AHEAD) as u32).collect()
    }

    /// Where each band's list of pages begins in the result, then where the last list ends, and then the lists.
    pub fn pages_by_band(&self) -> Vec<u32> {
        let mut lists = vec![Vec::new(); self.free.len()];
        for (page, band) in self.pages.iter().enumerate() {
            band.inspect(|&band| lists[band].push(page as u32));
        }
        let mut starts = vec![lists.len() as u32 + 1];
        for (band, list) in lists.iter().enumerate() {
            starts.push(starts[band] + list.len() as u32);
        }
        [starts, lists.concat()].concat()
    }

    fn length(&self, page: usize) -> usize {
        self.labels[page * PAGE..][..PAGE].iter().rposition(|&slot| slot != NO_SLOT).map_or(0, |last| last + 1)
    }

    fn add_page(&mut self, band: usize) {
        let page = self.pages.iter().position(Option::is_none).unwrap_or(self.pages());
        if page == self.pages() {
            self.pages.push(None);
            self.labels.resize(self.pages() * PAGE, NO_SLOT);
        }
        self.pages[page] = Some(band);
        self.free[band].extend(places_of(page));
    }
}

fn places_of(page: usize) -> std::ops::Range<u32> {
    (page * PAGE) as u32..((page + 1) * PAGE) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_pieces_cost_about_their_own_tiles_however_often_they_are_replaced() {
        let (mut layout, mut pieces) = (Layout::new(43), Vec::new());
        let bands = |number: u32| 1 + (number as usize * 7919 % 43).pow(2) / 43;
        pieces.extend((1..=10_000).map(|slot| layout.place(slot, bands(slot))));
        for slot in 10_001..50_000 {
            let new = layout.place(slot, bands(slot));
            layout.release(&std::mem::replace(&mut pieces[slot as usize * 31 % 10_000], new));
        }
        let tiles: usize = pieces.iter().map(Vec::len).sum();
        assert!(layout.pages() * PAGE < tiles * 106 / 100, "{} pages for {tiles} tiles", layout.pages());
    }

    #[test]
    fn an_emptied_page_is_not_read_and_goes_to_any_band() {
        let mut layout = Layout::new(3);
        let wide = layout.place(1, 3);
        layout.release(&wide);
        assert_eq!(layout.page_lengths(), [0, 0, 0]);
        (0..=PAGE as u32).for_each(|number| _ = layout.place(number + 1, 1));
        assert_eq!(layout.page_lengths(), [PAGE as u32, AHEAD as u32, 0]);
        assert_eq!(layout.pages_by_band(), [4, 6, 6, 6, 0, 1]);
    }
}
