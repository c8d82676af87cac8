//! What the writes of one commit do to long documents. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Catalog, Lodger, Name, RowId, WideRow};
use lanternfold_protocol::trust::Digest;
use lanternfold_scheme::Scheme;

/// A commit begins no further row once it has this many wide stripes to code. It fills those begun, up to the second number.
const STRIPES_IN_A_COMMIT: [usize; 2] = [16, 40];

/// A long document that is to be stored.
#[derive(Clone)]
pub struct Long {
    pub lodger: Lodger,
    pub supply: Supply,
    /// See [`Upload::has_company`](lanternfold_protocol::catalog::Upload::has_company).
    pub has_company: bool,
}

/// Where its bytes are.
#[derive(Clone)]
pub enum Supply {
    Enclosed(Bytes),
    /// On the servers, under these roots.
    Shelved(Vec<Digest>),
    /// In some row, as an earlier version.
    Held,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Live,
    /// As the version that this entry of the log displaced.
    Kept(u64),
    Gone,
}

pub struct WidePlan<'a> {
    scheme: Scheme,
    /// The library before this commit.
    pub(super) catalog: &'a Catalog,
    standings: BTreeMap<Lodger, Standing>,
    /// The documents that no row has.
    arrivals: BTreeMap<Lodger, Supply>,
    /// The shared rows that documents leave, with the stripes that this takes.
    rewritten: BTreeMap<RowId, usize>,
    lost: BTreeSet<RowId>,
    /// The documents that keep their own rows under other names, and what those rows then say of them.
    renamed: BTreeMap<Lodger, Lodger>,
}

impl Standing {
    pub(super) fn of(row: &WideRow) -> Self {
        row.kept_by.map_or(Self::Live, Self::Kept)
    }
}

impl<'a> WidePlan<'a> {
    pub fn new(scheme: Scheme, catalog: &'a Catalog) -> Self {
        let (standings, arrivals, rewritten, lost, renamed) = Default::default();
        Self { scheme, catalog, standings, arrivals, rewritten, lost, renamed }
    }

    pub fn is_empty(&self) -> bool {
        self.standings.is_empty() && self.lost.is_empty()
    }

    /// Whether the commit can take a write that displaces a long document, or brings this one.
    pub fn has_room_for(&self, new: Option<&Long>) -> bool {
        let (seats, mut counts) = (self.scheme.seats, BTreeMap::<usize, usize>::new());
        let groups = self.arrivals.keys().filter_map(|lodger| lodger.stub.size_group());
        groups.for_each(|group| *counts.entry(group).or_default() += 1);
        let new_rows = counts.iter().map(|(&slots, count)| count / seats * slots + slots.min(count % seats));
        let displaced = self.arrivals.keys().filter(|lodger| self.standing_of(lodger) != Some(Standing::Live)).count();
        let stripes = new_rows.chain(self.rewritten.values().copied()).sum::<usize>() + displaced;
        let fills =
            new.and_then(|new| counts.get(&new.lodger.stub.size_group()?)).is_some_and(|count| count % seats > 0);
        stripes < STRIPES_IN_A_COMMIT[usize::from(fills)]
    }

    /// Whether [`Self::seat`] may be called.
    pub fn check(&self, &Long { lodger, ref supply, .. }: &Long) -> Result<(), Refusal> {
        match supply {
            Supply::Enclosed(_) => Ok(()),
            _ if self.has(lodger) => Ok(()),
            Supply::Held => Err(Refusal::Missing),
            // Two rows with the same pieces would lose them when either went. The other may have another name by now.
            Supply::Shelved(roots) => {
                let is_held = roots.iter().any(|&root| self.catalog.wide().has_chunk(root));
                let arrivals = self.arrivals.values().filter_map(|supply| match supply {
                    Supply::Shelved(roots) => Some(roots),
                    _ => None,
                });
                match is_held || arrivals.flatten().any(|root| roots.contains(root)) {
                    true => Err(Refusal::Invalid("these chunks belong to another write".into())),
                    false => Ok(()),
                }
            }
        }
    }

    /// The name's long document leaves it, and stays as long as the version of this entry does.
    pub fn displace(&mut self, name: &Name, entry: u64) {
        let key = self.catalog.keyring().tag(name).short();
        if let Some((_, standing)) = self.standings.iter_mut().find(|it| it.0.key == key && *it.1 == Standing::Live) {
            *standing = Standing::Kept(entry);
            return;
        }
        for (id, row) in self.catalog.wide().live_with_key(key) {
            for &lodger in row.lodgers.iter().filter(|lodger| lodger.key == key) {
                self.standings.entry(lodger).or_insert(Standing::Kept(entry));
            }
            if row.is_shared() {
                *self.rewritten.entry(id).or_insert(row.roots.len()) += 1;
            }
        }
    }

    /// Makes it the name's document. If the name has had these bytes before, and a row still has them, they stay there.
    pub fn seat(&mut self, Long { lodger, supply, .. }: Long) {
        if !self.has(lodger) {
            self.arrivals.insert(lodger, supply);
        }
        self.standings.insert(lodger, Standing::Live);
    }

    /// Has the row of `old`, which is its own, pass to `new`. No earlier version may lie in it.
    pub fn rename(&mut self, old: Lodger, new: Lodger) {
        self.renamed.insert(old, new);
    }

    pub(super) fn renamed(&self, row: &WideRow) -> Option<Lodger> {
        self.renamed.get(row.lodgers.first()?).copied()
    }

    /// Drops a row without reading it. Those of its documents that were `saved` get new rows.
    pub fn lose(&mut self, id: RowId, row: &WideRow, saved: Vec<(Lodger, Bytes)>) {
        self.lost.insert(id);
        for (lodger, stored) in saved {
            self.arrivals.insert(lodger, Supply::Enclosed(stored));
            self.standings.entry(lodger).or_insert(Standing::of(row));
        }
    }

    /// Gives a new row to a name whose own is [lost](Self::lose).
    pub fn rehouse(&mut self, lodger: Lodger, stored: Bytes) {
        self.arrivals.insert(lodger, Supply::Enclosed(stored));
        self.standings.insert(lodger, Standing::Live);
    }

    /// Has a salvaged document stay as long as the version of this entry does. It is `stored` anew unless a row has it.
    pub fn keep(&mut self, lodger: Lodger, stored: Option<Bytes>, entry: u64) {
        if let Some(stored) = stored.filter(|_| !self.has(lodger)) {
            self.arrivals.insert(lodger, Supply::Enclosed(stored));
        }
        self.standings.insert(lodger, Standing::Kept(entry));
    }

    pub fn has_lost(&self, id: RowId) -> bool {
        self.lost.contains(&id)
    }

    /// The rows that it may change, in order. Those of earlier versions may change too, if the commit `loses_versions`.
    pub(super) fn rows_in_question(&self, loses_versions: bool) -> BTreeMap<RowId, &'a Arc<WideRow>> {
        let wide = self.catalog.wide();
        let named = self.standings.keys().chain(self.renamed.keys()).flat_map(|lodger| wide.with_key(lodger.key));
        let lost = self.lost.iter().filter_map(|&id| Some((id, wide.get(id)?)));
        let kept = wide.iter().take_while(|_| loses_versions).filter(|(_, row)| row.kept_by.is_some());
        named.chain(lost).chain(kept).collect()
    }

    pub(super) fn standing_of(&self, lodger: &Lodger) -> Option<Standing> {
        self.standings.get(lodger).copied()
    }

    pub(super) fn arrivals(&self) -> impl Iterator<Item = (Lodger, &Supply)> {
        self.arrivals.iter().map(|(&lodger, supply)| (lodger, supply))
    }

    /// A row costs every retrieval as much with one document as with all. So once those that are at most half full would
    /// fill one together with some of the `new` documents, they are coded anew with them.
    pub(super) fn rows_to_join<'l>(
        &self,
        new: impl Iterator<Item = &'l Lodger>,
        dropped: &[RowId],
    ) -> Vec<(RowId, Arc<WideRow>)> {
        let (seats, mut counts) = (self.scheme.seats, BTreeMap::<usize, usize>::new());
        new.filter_map(|lodger| lodger.stub.size_group()).for_each(|group| *counts.entry(group).or_default() += 1);
        let of_group = |(group, count): (usize, usize)| {
            let sparse = self.catalog.wide().of_group(group, seats / 2).filter(|(id, _)| !dropped.contains(id));
            let (sparse, mut free) = (Vec::from_iter(sparse), seats - count % seats);
            (free < seats && sparse.iter().map(|(_, row)| row.lodgers.len()).sum::<usize>() >= free).then(|| {
                let mut fits = |row: &WideRow| free.checked_sub(row.lodgers.len()).map(|rest| free = rest).is_some();
                sparse.into_iter().filter(|(_, row)| fits(row)).map(|(id, row)| (id, row.clone())).collect()
            })
        };
        counts.into_iter().find_map(of_group).unwrap_or_default()
    }

    fn has(&self, lodger: Lodger) -> bool {
        self.arrivals.contains_key(&lodger) || self.catalog.wide().holder_of(lodger).is_some()
    }
}
