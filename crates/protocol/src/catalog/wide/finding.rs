//! What a reader's index has of the wide rows: their shapes, and in a small library the short hashes of their names.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternfold_scheme::{Scheme, Slot};
use serde::{Deserialize, Serialize};

use super::{Class, RowId, WideChanges, WideRow, WideRows};
use crate::catalog::select::Mask;
use crate::catalog::{Commit, Location, NameKey, Whereabouts};
use crate::ranges::Range;
use crate::trust::encoding::at_most;

/// The rows that queries cover, at one snapshot and at the few before it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WideIndex {
    /// In the order of their ids.
    rows: Arc<Vec<Indexed>>,
    longest_plain: u32,
}

/// What a commit does to those rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowChanges {
    #[serde(deserialize_with = "at_most::<{ WideChanges::MOST_DROPPED }, _, _>")]
    dropped: Vec<RowId>,
    #[serde(deserialize_with = "at_most::<4096, _, _>")]
    added: Vec<Indexed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Indexed {
    id: RowId,
    slots: u16,
    lodgers: u16,
    /// By seat. In a large library there are none.
    keys: Arc<[[u8; 8]]>,
    /// The first snapshot that no longer has it.
    #[serde(skip)]
    dropped: Option<u64>,
}

/// Where a long retrieval is aimed. It tells the name, so it has no `Debug`.
#[derive(Clone, Copy)]
pub struct Berth {
    /// Among the shared rows, and among those of one document. At least one is the empty row that follows the last.
    rows: [u32; 2],
    /// In the shared row.
    seat: u32,
    is_own: Mask,
}

impl WideIndex {
    pub(crate) fn of(wide: &WideRows) -> Self {
        Self { rows: Arc::new(wide.iter().filter_map(Indexed::of).collect()), longest_plain: wide.longest_plain }
    }

    /// Rows that no snapshot from `oldest` on has are forgotten.
    pub(crate) fn apply(&mut self, commit: &Commit, oldest: u64) {
        self.longest_plain = self.longest_plain.max(commit.longest_plain);
        let changes = commit.brief.as_ref().map_or_else(|| RowChanges::of(commit), |brief| brief.rows.clone());
        if changes.dropped.is_empty() && changes.added.is_empty() {
            return;
        }
        let rows = Arc::make_mut(&mut self.rows);
        rows.retain(|row| row.dropped.is_none_or(|dropped| dropped > oldest));
        for id in &changes.dropped {
            if let Ok(at) = rows.binary_search_by_key(id, |row| row.id) {
                rows[at].dropped.get_or_insert(commit.number);
            }
        }
        rows.extend(changes.added);
    }

    pub(crate) fn forget_names(&mut self) {
        Arc::make_mut(&mut self.rows).iter_mut().for_each(|row| row.keys = Arc::default());
    }

    /// That of one snapshot alone.
    pub(crate) fn at(&self, snapshot: u64) -> Self {
        let rows = self.covered(Class::TenTwentyFour, snapshot).map(|row| Indexed { dropped: None, ..row.clone() });
        Self { rows: Arc::new(rows.collect()), longest_plain: self.longest_plain }
    }

    /// No document that a plain retrieval brings is longer. A reader must allow the time for expanding so much.
    pub fn longest_plain(&self) -> usize {
        self.longest_plain as usize
    }

    /// For each long class, how many documents it brings that no smaller one does.
    pub fn sharing(&self, snapshot: u64) -> [(Class, usize); Class::LONG.len()] {
        let mut smaller = 0;
        Class::LONG.map(|class| {
            let all: usize = self.covered(class, snapshot).map(|row| usize::from(row.lodgers)).sum();
            (class, all - std::mem::replace(&mut smaller, all))
        })
    }

    /// The first range of a retrieval of this class. Nothing here is secret.
    pub fn first_range(&self, class: Class, snapshot: u64) -> Range {
        let mut rows = [0; 2];
        self.covered(class, snapshot).for_each(|row| rows[row.kind()] += 1);
        Range { class, rows, number: 0 }
    }

    /// How many pieces a server reads for these ranges of it, if it is asked for all at once.
    pub fn pieces(&self, scheme: &Scheme, class: Class, snapshot: u64, ranges: std::ops::Range<usize>) -> usize {
        let of_row = |row: &Indexed| {
            let (in_a_piece, end) = ([1, scheme.seats][row.kind()], ranges.end.min(row.slots.into()));
            if ranges.start < end { end.div_ceil(in_a_piece) - ranges.start / in_a_piece } else { 0 }
        };
        self.covered(class, snapshot).map(of_row).sum()
    }

    /// The rows that such a retrieval covers.
    pub fn rows(&self, class: Class, snapshot: u64) -> BTreeSet<RowId> {
        self.covered(class, snapshot).map(|row| row.id).collect()
    }

    /// The row and the seat of `name`, in a small library. It reads every key, and branches on none.
    pub(crate) fn whereabouts(&self, name: &NameKey, snapshot: u64) -> Whereabouts {
        let (is_key, mut found) = (Mask::of_equal(name.short()), Whereabouts::NOWHERE);
        for row in self.covered(Class::TenTwentyFour, snapshot) {
            let id = row.id.short();
            for (at, key) in (0..).zip(row.keys.iter()) {
                let is_it = is_key(u64::from_le_bytes(*key));
                (found.row, found.seat) = (is_it.long_word(id, found.row), is_it.word(at, found.seat));
            }
        }
        found
    }

    /// Where the document that was found at `location` lies among the rows of `class`. It reads them all, and branches on none.
    pub fn find(&self, scheme: &Scheme, location: &Location, class: Class, snapshot: u64) -> Berth {
        let (is_row, empty) = (Mask::of_equal(location.berth.0), self.first_range(class, snapshot).rows);
        // Only a rogue librarian gives a row more documents than seats.
        let own = Mask::of((location.berth.1 as usize) < scheme.seats).word(location.berth.1, 0);
        let (mut rows, mut seat, mut numbers) = (empty, 0, [0; 2]);
        for row in self.covered(class, snapshot) {
            let (kind, is_it) = (row.kind(), is_row(row.id.short()));
            (rows[kind], seat) = (is_it.word(numbers[kind], rows[kind]), is_it.word(own, seat));
            numbers[kind] += 1;
        }
        Berth { rows, seat, is_own: Mask::of(rows[1] != empty[1]) }
    }

    /// Whether what was found at `location` is a long document. It takes the same time for every one.
    pub fn has(&self, location: &Location, snapshot: u64) -> bool {
        let (is_row, rows) = (Mask::of_equal(location.berth.0), self.covered(Class::TenTwentyFour, snapshot));
        rows.fold(0, |found, row| found | is_row(row.id.short()).word(1, 0)) == 1
    }

    fn covered(&self, class: Class, snapshot: u64) -> impl Iterator<Item = &Indexed> {
        let is_there = move |row: &&Indexed| (row.id.added..row.dropped.unwrap_or(u64::MAX)).contains(&snapshot);
        self.rows.iter().filter(is_there).filter(move |row| usize::from(row.slots) <= class.slots())
    }
}

impl RowChanges {
    pub fn of(commit: &Commit) -> Self {
        Self { dropped: commit.wide.dropped.clone(), added: commit.new_rows().filter_map(Indexed::of).collect() }
    }

    pub fn without_names(mut self) -> Self {
        self.added.iter_mut().for_each(|row| row.keys = Arc::default());
        self
    }
}

impl Indexed {
    fn of((id, row): (RowId, &Arc<WideRow>)) -> Option<Self> {
        let keys = row.lodgers.iter().map(|lodger| lodger.key.to_le_bytes()).collect();
        let (slots, lodgers) = (row.slots() as u16, row.lodgers.len() as u16);
        row.is_in(Class::TenTwentyFour).then_some(Self { id, slots, lodgers, keys, dropped: None })
    }

    /// Its position in [`Range::rows`].
    fn kind(&self) -> usize {
        usize::from(self.lodgers <= 1)
    }
}

impl Berth {
    /// The slots to aim a set of queries at.
    pub fn targets(&self, scheme: &Scheme) -> Vec<Slot> {
        Range::targets(scheme, self.rows, self.seat)
    }

    /// A slot with the seat that this range comes from.
    pub fn slot_of(&self, scheme: &Scheme, range: usize) -> Slot {
        Slot(self.is_own.word((range % scheme.seats) as u32, self.seat))
    }
}
