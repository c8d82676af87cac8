//! Which pieces of the wide rows the workers hold, and at which places. There is no I/O here.
//!
//! A piece keeps its place, so that nothing is packed twice. Each [`RUN`] of places has pieces of only one range, so a query
//! covers a few whole runs. The shelf need not have all: what it lacks, the server reads from its disk.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::trust::Digest;
use lanternfold_server::scan::{Needed, RUN, View, WidePiece};

/// Where the pieces lie that one range needs. Every query for that range has the same.
pub struct Placed {
    /// For each run that has any: their places there, and their rows' kinds and numbers.
    runs: BTreeMap<usize, Vec<(u16, u8, u32)>>,
    /// Those that the shelf lacks.
    pub rest: Arc<[Needed]>,
}

#[derive(Clone, Default)]
pub struct Shelf {
    pub view: Arc<View<WidePiece>>,
    places: HashMap<Digest, usize>,
    /// For each run, its pieces' range.
    ranges: Vec<Option<u16>>,
    /// Whether it lacks some that were offered and have room.
    pub is_filling: bool,
    /// The bytes that were offered and have no room.
    pub left_out: usize,
}

impl Shelf {
    /// Adds up to `step` of the first of `offered` that fit in so many bytes. All others go at once.
    pub fn towards(&self, offered: &[WidePiece], room: usize, step: usize) -> Self {
        let left = offered.iter().scan(room, |left, piece| left.checked_sub(piece.length).map(|less| *left = less));
        let (mut next, (fitting, others)) = (self.clone(), offered.split_at(left.count()));
        let wanted = HashSet::<Digest>::from_iter(fitting.iter().map(|piece| piece.root));
        for (_, place) in next.places.extract_if(|root, _| !wanted.contains(root)) {
            Arc::make_mut(&mut next.view).set(place, None);
        }
        let (mut lacking, mut free) =
            (fitting.iter().filter(|it| !self.places.contains_key(&it.root)), BTreeMap::new());
        for piece in lacking.by_ref().take(step) {
            if !next.places.contains_key(&piece.root) {
                let from = free.entry(piece.range).or_default();
                *from = next.free_place(piece.range, *from);
                let view = Arc::make_mut(&mut next.view);
                view.resize(view.stripes().max(*from + 1));
                view.set(*from, Some(Arc::new(*piece)));
                next.places.insert(piece.root, *from);
            }
        }
        Self { is_filling: lacking.next().is_some(), left_out: others.iter().map(|it| it.length).sum(), ..next }
    }

    /// The first from this one on, in a run of the range. If there is none it begins a run.
    fn free_place(&mut self, range: Option<u16>, from: usize) -> usize {
        let runs = (from / RUN..self.ranges.len()).filter(|&run| self.ranges[run] == range);
        let free = runs.flat_map(|run| from.max(run * RUN)..(run + 1) * RUN).find(|&at| self.view.get(at).is_none());
        free.unwrap_or_else(|| {
            self.ranges.push(range);
            (self.ranges.len() - 1) * RUN
        })
    }

    pub fn has_all_of(&self, other: &Self) -> bool {
        other.places.keys().all(|root| self.places.contains_key(root))
    }

    pub fn find(&self, needed: &[Needed]) -> Placed {
        let (mut runs, mut rest) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for one in needed {
            match self.places.get(&one.root) {
                Some(at) => runs.entry(at / RUN).or_default().push(((at % RUN) as u16, one.kind as u8, one.row as u32)),
                None => rest.push(*one),
            }
        }
        runs.values_mut().for_each(|run| run.sort_unstable());
        Placed { runs, rest: rest.into() }
    }
}

impl Placed {
    /// As [`Coefficients::Runs`](crate::messages::Coefficients::Runs), from those for each kind of row, each lane and each row.
    pub fn runs(&self, coefficients: &[Vec<Vec<u8>>; 2]) -> Vec<(usize, Bytes)> {
        let of_run = |(&number, run): (&usize, &Vec<(u16, u8, u32)>)| {
            let places = run.last().map_or(1, |&(place, ..)| usize::from(place) + 1);
            let mut lanes = vec![0; coefficients[0].len() * places];
            for (nth, lane) in lanes.chunks_mut(places).enumerate() {
                let by_kind = coefficients.each_ref().map(|lanes| &lanes[nth][..]);
                for &(place, kind, row) in run {
                    lane[usize::from(place)] ^= by_kind[usize::from(kind)][row as usize];
                }
            }
            (number, lanes.into())
        };
        self.runs.iter().map(of_run).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const STEP: usize = 500;

    #[test]
    fn it_reaches_what_fits_and_moves_nothing_and_takes_each_term_once() {
        for seed in 0..8 {
            let (mut rng, mut shelf) = (StdRng::seed_from_u64(seed), Shelf::default());
            let mut offered = Vec::<WidePiece>::new();
            for _ in 0..6 {
                offered.retain(|_| rng.random_bool(0.8));
                for _ in 0..rng.random_range(0..3000) {
                    let range = [None, Some(0), Some(0), Some(0), Some(1), Some(15)][rng.random_range(0..6)];
                    offered.push(WidePiece { root: Digest(rng.random()), range, length: 10 });
                }
                let fitting = offered.len().min(rng.random_range(0..9000));
                for steps in 1.. {
                    let next = shelf.towards(&offered, 10 * fitting + 5, STEP);
                    assert!(next.places.iter().all(|(root, at)| shelf.places.get(root).is_none_or(|was| was == at)));
                    assert!(next.places.keys().filter(|root| !shelf.places.contains_key(root)).count() <= STEP);
                    assert!(next.view.pieces().count() <= fitting && steps <= fitting / STEP + 1);
                    shelf = next;
                    if !shelf.is_filling {
                        break;
                    }
                }
                assert_eq!(shelf.left_out, 10 * (offered.len() - fitting));
                assert!(Arc::ptr_eq(&shelf.towards(&offered, 10 * fitting, STEP).view, &shelf.view));

                let need = |(row, piece): (usize, &WidePiece)| Needed { kind: row % 2, row, root: piece.root };
                let placed = shelf.find(&Vec::from_iter(offered.iter().enumerate().map(need)));
                assert!(placed.rest.iter().map(|one| one.root).eq(offered[fitting..].iter().map(|piece| piece.root)));
                let lane = |kind, nth| {
                    let of_row =
                        |(row, piece): (usize, &WidePiece)| if row % 2 == kind { piece.root.0[nth] } else { 9 };
                    Vec::from_iter(offered.iter().enumerate().map(of_row))
                };
                let runs = BTreeMap::from_iter(placed.runs(&[0, 1].map(|kind| vec![lane(kind, 0), lane(kind, 1)])));
                for place in 0..shelf.view.stripes() {
                    let run = runs.get(&(place / RUN)).map_or(&[][..], |run| run);
                    let (first, second) = run.split_at(run.len() / 2);
                    let taken = [first, second].map(|lane| lane.get(place % RUN).copied().unwrap_or(0));
                    let piece = shelf.view.get(place);
                    assert_eq!(taken, piece.map_or(&[0; 2][..], |piece| &piece.root.0[..2]));
                    assert!(piece.is_none_or(|piece| piece.range == shelf.ranges[place / RUN]));
                }
            }
        }
    }
}
