//! How full each stripe is, and where a document of some size goes. It knows no names, and never walks all the stripes.
//!
//! A document takes the emptiest seat of its stripe. So a stripe fills in level layers, and what a commit adds to it lies
//! in few columns.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternfold_protocol::catalog::{Bulk, Filling};
use lanternfold_scheme::Scheme;

/// So many of the open stripes are tried, before a new one is begun.
const STRIPES_TRIED: usize = 32;

/// The stripes of one snapshot.
#[derive(Debug, PartialEq)]
pub struct Space {
    scheme: Scheme,
    /// Each stripe's filling, and the bytes of its longest record.
    stripes: Vec<(Filling, usize)>,
    empty: BTreeSet<usize>,
    /// Those that are worth coding anew for the sake of their room, by their emptiest seats. Those of blocks come last.
    open: BTreeSet<(bool, usize, usize)>,
    /// Of documents, by the bytes of their records. Of equals the last comes first, so that the library can shorten.
    lightest: BTreeSet<(usize, Reverse<usize>)>,
    /// Of documents, by how much narrower they might be.
    loosest: BTreeSet<(Reverse<usize>, usize)>,
    /// The room in all the seats of the stripes of documents.
    pub room_bytes: usize,
    /// How much of that is not used.
    pub waste_bytes: usize,
}

/// The same, with the changes of a commit in the making.
#[derive(Clone)]
pub struct Sketch<'a> {
    pub space: &'a Space,
    pub changed: BTreeMap<usize, Filling>,
    pub avoided: BTreeSet<usize>,
}

impl Space {
    pub fn new(scheme: Scheme) -> Self {
        let (stripes, empty, open, lightest, loosest) = Default::default();
        Self { scheme, stripes, empty, open, lightest, loosest, room_bytes: 0, waste_bytes: 0 }
    }

    /// Adds empty stripes at the end, or drops the last ones.
    pub fn resize(&mut self, count: usize) {
        let before = self.stripes.len();
        (count..before).for_each(|stripe| self.file(stripe, false));
        self.stripes.resize(count, (Filling::new(&self.scheme), 0));
        (before..count).for_each(|stripe| self.file(stripe, true));
    }

    /// Says how wide a stripe is, and what lies in which of its seats.
    pub fn set(&mut self, stripe: usize, width: usize, seated: impl Iterator<Item = (usize, Bulk)>) {
        let (mut filling, mut longest) = (Filling::new(&self.scheme), 0);
        for (seat, bulk) in seated {
            filling.width = filling.width.max(width);
            filling.add(&self.scheme, seat, bulk);
            longest = longest.max(bulk.bytes);
        }
        self.file(stripe, false);
        self.stripes[stripe] = (filling, longest);
        self.file(stripe, true);
    }

    pub fn filling(&self, stripe: usize) -> &Filling {
        &self.stripes[stripe].0
    }

    pub fn lightest(&self) -> impl Iterator<Item = usize> {
        self.lightest.iter().map(|&(_, Reverse(stripe))| stripe)
    }

    pub fn loosest(&self) -> impl Iterator<Item = usize> {
        self.loosest.iter().map(|&(_, stripe)| stripe)
    }

    /// Of a stripe of documents, in bytes.
    pub fn mean_room(&self) -> usize {
        self.room_bytes / self.lightest.len().max(1)
    }

    /// The width that a stripe would have if its seats were level.
    pub fn least_width(&self, stripe: usize) -> usize {
        let (filling, longest) = &self.stripes[stripe];
        self.scheme.width_for(filling.bytes().div_ceil(self.scheme.seats).max(*longest))
    }

    /// Enters a stripe in the sets and sums, or takes it out of them.
    fn file(&mut self, stripe: usize, is_in: bool) {
        fn mark<T: Ord>(set: &mut BTreeSet<T>, item: T, is_in: bool) {
            _ = if is_in { set.insert(item) } else { set.remove(&item) };
        }
        let count = |sum: &mut usize, own: usize| *sum = if is_in { *sum + own } else { *sum - own };
        let (scheme, filling, least_width) = (&self.scheme, &self.stripes[stripe].0, self.least_width(stripe));
        if filling.is_empty() {
            return mark(&mut self.empty, stripe, is_in);
        }
        // To fill small gaps one by one would make an import send many times its bytes. Tidying closes them.
        let (has_blocks, emptiest) = (filling.has_blocks(scheme), filling.emptiest().1);
        if emptiest == 0 || !has_blocks && filling.is_within(scheme, 7, 8) {
            mark(&mut self.open, (has_blocks, emptiest, stripe), is_in);
        }
        if has_blocks {
            return;
        }
        mark(&mut self.lightest, (filling.bytes(), Reverse(stripe)), is_in);
        mark(&mut self.loosest, (Reverse(filling.width.saturating_sub(least_width)), stripe), is_in);
        let room = scheme.seats * scheme.room(filling.width);
        count(&mut self.room_bytes, room);
        count(&mut self.waste_bytes, room.saturating_sub(filling.bytes()));
    }
}

impl Sketch<'_> {
    /// A stripe that the commit is to write.
    pub fn filling(&mut self, stripe: usize) -> &mut Filling {
        let Space { scheme, stripes, .. } = self.space;
        self.changed
            .entry(stripe)
            .or_insert_with(|| stripes.get(stripe).map_or(Filling::new(scheme), |it| it.0.clone()))
    }

    /// Finds room for a document or a block, and returns its stripe and seat.
    pub fn seat(&mut self, bulk: Bulk) -> (usize, usize) {
        let stripe = self.stripe_in_use_for(bulk).unwrap_or_else(|| self.first_empty());
        (stripe, self.seat_in(stripe, bulk))
    }

    pub fn seat_in(&mut self, stripe: usize, bulk: Bulk) -> usize {
        let scheme = self.space.scheme;
        self.filling(stripe).seat(&scheme, bulk)
    }

    /// Every stripe touched is read back and coded, so those that the commit writes anyway come first.
    pub fn stripe_in_use_for(&self, bulk: Bulk) -> Option<usize> {
        self.changed_stripe_for(bulk).or_else(|| {
            let open = self.space.open.range((bulk.is_block, 0, 0)..).map(|&(.., stripe)| stripe);
            let open = open.filter(|&stripe| self.may_add(stripe)).take(STRIPES_TRIED);
            self.choose(open.map(|stripe| (stripe, self.space.filling(stripe))), bulk)
        })
    }

    /// Whether it is neither written already, nor to be left alone.
    pub fn may_add(&self, stripe: usize) -> bool {
        !self.changed.contains_key(&stripe) && !self.avoided.contains(&stripe)
    }

    fn changed_stripe_for(&self, bulk: Bulk) -> Option<usize> {
        self.choose(self.changed.iter().map(|(&stripe, filling)| (stripe, filling)), bulk)
    }

    /// The first that has room as it is, or else the first that is worth widening.
    fn choose<'a>(&self, fillings: impl Iterator<Item = (usize, &'a Filling)> + Clone, bulk: Bulk) -> Option<usize> {
        let scheme = &self.space.scheme;
        let mut able = fillings.filter(|(_, filling)| !filling.is_empty() && filling.can_take(scheme, bulk));
        let growth = |filling: &Filling| (filling.emptiest().1 + bulk.bytes).saturating_sub(scheme.room(filling.width));
        // All seats grow with it, so more than a little is worth it only if half of them could take such a document.
        let most = scheme.room(scheme.answer_bytes());
        let takers = |filling: &Filling| filling.fills().iter().filter(|&fill| fill + bulk.bytes <= most).count();
        let is_worth_widening = |filling: &Filling| growth(filling) <= most / 16 || 2 * takers(filling) >= scheme.seats;
        let as_it_is = able.clone().find(|(_, filling)| growth(filling) == 0);
        as_it_is.or_else(|| able.find(|(_, filling)| is_worth_widening(filling))).map(|(stripe, _)| stripe)
    }

    fn first_empty(&self) -> usize {
        let candidates = self.changed.keys().chain(&self.space.empty).copied();
        candidates.chain(self.space.stripes.len()..).find(|&stripe| self.is_empty(stripe)).expect("numbers never end")
    }

    fn is_empty(&self, stripe: usize) -> bool {
        self.width(stripe) == 0
    }

    pub fn width(&self, stripe: usize) -> usize {
        self.changed.get(&stripe).or(self.space.stripes.get(stripe).map(|it| &it.0)).map_or(0, |filling| filling.width)
    }

    /// Up to the last that is not empty.
    pub fn stripe_count(&self) -> usize {
        let count = self.space.stripes.len().max(self.changed.last_key_value().map_or(0, |(last, _)| last + 1));
        (0..count).rfind(|&stripe| !self.is_empty(stripe)).map_or(0, |last| last + 1)
    }
}
