//! Finding wide rows without passing over them all. A librarian does that several times for each long document that is written.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::{RowId, WideRow};
use crate::catalog::Limits;
use crate::trust::Digest;

const FIRST: RowId = RowId { added: 0, nth: 0 };
const LAST: RowId = RowId { added: u64::MAX, nth: u32::MAX };

/// It follows from the rows alone. They may be a thief's, so nothing in them is taken to be unique.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Lookup {
    /// By each lodger's key.
    keys: BTreeSet<(u64, RowId)>,
    /// Those that queries cover, by their first lodger's size group, and how many they have.
    groups: BTreeSet<((usize, usize), RowId)>,
    /// Those whose documents came in chunks, by each root.
    roots: BTreeSet<(Digest, RowId)>,
}

impl Lookup {
    pub fn of<'a>(rows: impl Iterator<Item = (RowId, &'a WideRow)> + Clone) -> Self {
        Self {
            keys: rows.clone().flat_map(keys).collect(),
            groups: rows.clone().filter_map(group).collect(),
            roots: rows.flat_map(roots).collect(),
        }
    }

    pub fn insert(&mut self, row: (RowId, &WideRow)) {
        self.keys.extend(keys(row));
        self.groups.extend(group(row));
        self.roots.extend(roots(row));
    }

    pub fn remove(&mut self, row: (RowId, &WideRow)) {
        keys(row).for_each(|it| _ = self.keys.remove(&it));
        group(row).into_iter().for_each(|it| _ = self.groups.remove(&it));
        roots(row).for_each(|it| _ = self.roots.remove(&it));
    }

    /// In order.
    pub fn with_key(&self, key: u64) -> impl Iterator<Item = RowId> {
        within(&self.keys, key..=key)
    }

    pub fn of_group(&self, group: usize, most_lodgers: usize) -> impl Iterator<Item = RowId> {
        within(&self.groups, (group, 0)..=(group, most_lodgers))
    }

    pub fn has_root(&self, root: Digest) -> bool {
        within(&self.roots, root..=root).next().is_some()
    }
}

fn within<T: Ord + Copy>(set: &BTreeSet<(T, RowId)>, range: RangeInclusive<T>) -> impl Iterator<Item = RowId> {
    set.range((*range.start(), FIRST)..=(*range.end(), LAST)).map(|&(_, id)| id)
}

fn keys((id, row): (RowId, &WideRow)) -> impl Iterator<Item = (u64, RowId)> {
    row.lodgers.iter().map(move |lodger| (lodger.key, id))
}

fn group((id, row): (RowId, &WideRow)) -> Option<((usize, usize), RowId)> {
    let group = row.lodgers.first()?.stub.size_group().filter(|_| row.kept_by.is_none())?;
    Some(((group, row.lodgers.len()), id))
}

fn roots((id, row): (RowId, &WideRow)) -> impl Iterator<Item = (Digest, RowId)> {
    let is_chunked = row.slots() > Limits::ENCLOSED_SLOTS;
    row.roots.iter().filter(move |_| is_chunked).map(move |&root| (root, id))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::super::{Arrival, Lodger, Stub, WideChanges, WideRows};
    use super::*;
    use crate::catalog::Commit;
    use crate::trust::encoding::{decode, encode};

    fn root(rng: &mut StdRng) -> Digest {
        Digest([rng.random_range(0..60); 32])
    }

    fn lodger(rng: &mut StdRng) -> Lodger {
        let slots = [2, 3, 4, 17][rng.random_range(0..4)];
        let stub = Stub { stored: 100 * u32::from(slots), slots, digest: Digest::default() };
        Lodger { key: rng.random_range(0..30), stub, seat: Default::default() }
    }

    /// Keys, lodgers and roots recur, and rows that are gone are dropped again, as a thief might have it.
    #[test]
    fn what_is_looked_up_is_what_a_pass_over_all_rows_finds_also_in_copies_that_stay_behind() {
        for seed in 0..20 {
            let (rng, mut wide) = (&mut StdRng::seed_from_u64(seed), WideRows::default());
            for number in 1..60 {
                let before = wide.clone();
                let id = |_| RowId { added: rng.random_range(0..number), nth: rng.random_range(0..3) };
                let dropped = (0..6).map(id).collect();
                let row = |_| {
                    let lodgers = (0..rng.random_range(0..5)).map(|_| lodger(rng)).collect();
                    let row = WideRow { lodgers, roots: vec![root(rng)], kept_by: rng.random_bool(0.3).then_some(1) };
                    (row.into(), Arrival::Staged)
                };
                let added = (0..3).map(row).collect();
                wide.apply(&Commit { number, wide: WideChanges { dropped, added }, ..Commit::default() });
                if rng.random_bool(0.1) {
                    wide = decode(&encode(&wide)).unwrap();
                } else {
                    [&before, &wide].into_iter().for_each(|wide| check(wide, rng));
                }
            }
        }
    }

    fn check(wide: &WideRows, rng: &mut StdRng) {
        let (lodger, root) = (lodger(rng), root(rng));
        let ids =
            |is_it: &dyn Fn(&WideRow) -> bool| Vec::from_iter(wide.iter().filter(|it| is_it(it.1)).map(|it| it.0));
        let with_key = ids(&|row| row.lodgers.iter().any(|it| it.key == lodger.key));
        assert_eq!(Vec::from_iter(wide.with_key(lodger.key).map(|it| it.0)), with_key);
        assert_eq!(wide.holder_of(lodger).map(|it| it.0), ids(&|row| row.lodgers.contains(&lodger)).first().copied());
        let sparse = ids(&|row| {
            row.kept_by.is_none()
                && matches!(row.lodgers[..], [first] | [first, _] if first.stub.size_group() == Some(4))
        });
        assert_eq!(Vec::from_iter(wide.of_group(4, 2).map(|it| it.0)), sparse);
        assert_eq!(wide.has_chunk(root), !ids(&|row| row.slots() == 17 && row.roots == [root]).is_empty());
        let kept = wide.iter().filter(|(_, row)| row.kept_by.is_some()).flat_map(|(_, row)| &row.lodgers);
        assert_eq!(wide.kept_bytes(), kept.map(|it| u64::from(it.stub.stored)).sum::<u64>());
    }
}
