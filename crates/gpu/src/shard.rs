//! The card's copy of the shard, and checked passes over it.
//!
//! A piece goes to the card when a view that has it is first seen, and leaves once the server has dropped it. So the
//! card holds what the server's memory does, and has no rules of its own about snapshots.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanternfold_scheme::{Fingerprint, Fingerprinter, WeightedSum};
use lanternfold_server::scan::{Scannable, View};

use crate::geometry::TILE;
use crate::layout::{Layout, NO_SLOT};
use crate::memory::{Memory, NO_STRIPE, Terms};
use crate::{CardError, CardSettings};

pub struct Shard<P> {
    pub memory: Memory,
    lanes: usize,
    answer_bytes: usize,
    layout: Layout,
    /// By the piece's address, which its `Weak` keeps from being used again, and the number of its copy. A piece keeps its slot
    /// when it moves, and has a second only if one view has it twice.
    pieces: HashMap<(usize, usize), Held<P>>,
    free_slots: Vec<u32>,
    /// The views that have been seen, by address, each with the stripe that it has in each slot.
    views: HashMap<usize, (Weak<View<P>>, Vec<u32>)>,
    fingerprinter: Fingerprinter,
    /// By lane and slot.
    fingerprints: Vec<Vec<Fingerprint>>,
    /// Of all the pieces held.
    bytes: usize,
}

struct Held<P> {
    piece: Weak<P>,
    slot: u32,
    places: Vec<u32>,
    bytes: usize,
}

/// A piece that has its places, but is not yet in them.
struct Arrival {
    /// Its lanes, end to end.
    bytes: Bytes,
    slot: u32,
    places: Vec<u32>,
}

/// What is asked: a view, and for each lane a coefficient for each stripe.
pub struct Query<P> {
    pub view: Arc<View<P>>,
    pub coefficients: Vec<Vec<u8>>,
}

impl<P: Scannable> Shard<P> {
    pub fn open(settings: &CardSettings) -> Result<Self, CardError> {
        Ok(Self::within(Memory::open(settings)?, settings))
    }

    pub fn within(memory: Memory, settings: &CardSettings) -> Self {
        Self {
            layout: Layout::new(memory.bands()),
            memory,
            lanes: settings.lanes,
            answer_bytes: settings.answer_bytes,
            pieces: HashMap::new(),
            free_slots: Vec::new(),
            views: HashMap::new(),
            fingerprinter: Fingerprinter::new(settings.answer_bytes, &mut rand::rng()),
            fingerprints: vec![vec![Fingerprint::default(); NO_SLOT as usize + 1]; settings.lanes],
            bytes: 0,
        }
    }

    /// The bytes of pieces that a pass reads.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Brings a view's pieces to the card. No pass may be running.
    pub fn hold(&mut self, view: &Arc<View<P>>) -> Result<(), CardError> {
        if self.views.contains_key(&address(view)) {
            return Ok(());
        }
        self.forget_dropped();
        let (mut stripes, mut arrivals) = (vec![NO_STRIPE; self.slots()], Vec::new());
        for stripe in 0..view.stripes() {
            let Some(piece) = view.get(stripe) else { continue };
            let held = |copy| self.pieces.get(&(address(piece), copy));
            let is_taken = |&copy: &usize| held(copy).is_some_and(|held| stripes[held.slot as usize] != NO_STRIPE);
            let copy = (0..).take_while(is_taken).count();
            let slot = match held(copy) {
                Some(held) => held.slot,
                None => arrivals.push_mut(self.admit(piece, copy)).slot,
            };
            stripes.resize(self.slots(), NO_STRIPE);
            stripes[slot as usize] = stripe as u32;
        }
        self.memory.set_layout(&self.layout)?;
        for load in arrivals.chunks(self.memory.tiles_in_a_load() / self.memory.bands()) {
            self.store(load)?;
        }
        self.views.insert(address(view), (Arc::downgrade(view), stripes));
        Ok(())
    }

    /// Starts a pass. The sums of the one before can still be read while it runs.
    pub fn start(&mut self, batch: &[&Query<P>]) -> Result<(), CardError> {
        batch.iter().try_for_each(|query| self.hold(&query.view))?;
        let mut terms = Vec::with_capacity(batch.len());
        for query in batch {
            terms.push(Terms { stripes: &self.views[&address(&query.view)].1, coefficients: &query.coefficients });
        }
        self.memory.start(&terms)
    }

    /// The fingerprint that each lane of the answer to a started query must have. The card has no part in this.
    pub fn expected(&self, query: &Query<P>) -> Vec<Fingerprint> {
        let (_, stripes) = &self.views[&address(&query.view)];
        let lane = |(coefficients, fingerprints): (&Vec<u8>, &Vec<Fingerprint>)| {
            let by_slot = stripes.iter().map(|&stripe| coefficients.get(stripe as usize).copied().unwrap_or(0));
            let mut sum = WeightedSum::default();
            by_slot.zip(fingerprints).for_each(|(coefficient, &fingerprint)| sum.add(coefficient, fingerprint));
            sum.total()
        };
        query.coefficients.iter().zip(&self.fingerprints).map(lane).collect()
    }

    /// Waits for the pass that was started.
    pub fn finish(&mut self) -> Result<(), CardError> {
        self.memory.finish()
    }

    /// Writes the answer to one query of the last finished pass over `answer`, and checks it there.
    pub fn read(&self, query: usize, expected: &[Fingerprint], answer: &mut Vec<u8>) -> Result<(), CardError> {
        answer.clear();
        answer.reserve(self.lanes * self.answer_bytes);
        let strips = self.memory.strips_in_a_lane();
        for (lane, &expected) in expected.iter().enumerate() {
            for tile in 0..self.answer_bytes.div_ceil(TILE) {
                let sum = self.memory.sum(query, lane * strips + tile % strips);
                answer.extend_from_slice(&sum[tile / strips * TILE..][..TILE.min(self.answer_bytes - tile * TILE)]);
            }
            if self.fingerprinter.of(&answer[lane * self.answer_bytes..]) != expected {
                return Err(CardError::WrongSum);
            }
        }
        Ok(())
    }

    fn slots(&self) -> usize {
        self.fingerprints[0].len()
    }

    /// No view that is alive has a dropped piece, so none of their lists of stripes mentions its slot.
    fn forget_dropped(&mut self) {
        self.views.retain(|_, (view, _)| view.strong_count() > 0);
        for (_, held) in self.pieces.extract_if(|_, held| held.piece.strong_count() == 0) {
            self.layout.release(&held.places);
            self.free_slots.push(held.slot);
            self.bytes -= held.bytes;
        }
    }

    fn admit(&mut self, piece: &Arc<P>, copy: usize) -> Arrival {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.fingerprints.iter_mut().for_each(|lane| lane.push(Fingerprint::default()));
            self.slots() as u32 - 1
        });
        let bytes = piece.lanes().read();
        let width = row(&bytes, self.lanes, 0, self.answer_bytes).len();
        let places = self.layout.place(slot, width.div_ceil(TILE * self.memory.strips_in_a_lane()));
        let held = Held { piece: Arc::downgrade(piece), slot, places: places.clone(), bytes: self.lanes * width };
        self.bytes += held.bytes;
        self.pieces.insert((address(piece), copy), held);
        Arrival { bytes, slot, places }
    }

    fn store(&mut self, load: &[Arrival]) -> Result<(), CardError> {
        let places: Vec<u32> = load.iter().flat_map(|arrival| arrival.places.iter().copied()).collect();
        let strips = self.memory.strips_in_a_lane();
        self.memory.store(&places, |strip, mut tiles| {
            let (lane, first) = (strip / strips, strip % strips);
            tiles.fill(0);
            for arrival in load {
                let row = row(&arrival.bytes, self.lanes, lane, self.answer_bytes);
                let own = tiles.split_off_mut(..arrival.places.len() * TILE).expect("there is a tile for each place");
                for (room, tile) in own.chunks_mut(TILE).zip(row.chunks(TILE).skip(first).step_by(strips)) {
                    room[..tile.len()].copy_from_slice(tile);
                }
                if first == 0 {
                    self.fingerprints[lane][arrival.slot as usize] = self.fingerprinter.of(row);
                }
            }
        })
    }
}

/// One lane of a piece, as far as it lies inside an answer.
fn row(piece: &[u8], lanes: usize, lane: usize, answer_bytes: usize) -> &[u8] {
    let width = piece.len() / lanes;
    &piece[lane * width..][..width.min(answer_bytes)]
}

fn address<T>(shared: &Arc<T>) -> usize {
    Arc::as_ptr(shared).addr()
}
