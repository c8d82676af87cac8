//! The memory of the packs, cut up by unit so that changing one piece holds up hardly any scanning.

use bytes::Bytes;
use lanternfold_field::packed::{self, Coefficients, ROWS};
use parking_lot::RwLock;

use crate::scan::memory::Stretch;
use crate::scan::shape::Shape;

/// A place for one piece: its pack's number times [`ROWS`], plus its row there.
pub(crate) type Slot = usize;

pub(crate) struct Packs {
    shape: Shape,
    /// For each unit and pack, its block, unless it is too narrow to reach that unit.
    units: Vec<RwLock<Vec<Option<Stretch>>>>,
}

/// What a round does to one pack.
pub(crate) enum Change {
    /// A new one with lanes of this width, and its pieces.
    Make(usize, Vec<Bytes>),
    /// New pieces for some of its rows. No bytes empty a row.
    Replace(Vec<(usize, Bytes)>),
    Drop,
}

impl Packs {
    pub fn new(shape: Shape) -> Self {
        Self { shape, units: (0..shape.units()).map(|_| RwLock::default()).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.units
            .iter()
            .map(|unit| unit.read_recursive().iter().flatten().map(|block| block.len()).sum::<usize>())
            .sum()
    }

    /// Fills `piece`, which must be as long as the one in `slot`.
    pub fn read(&self, slot: Slot, piece: &mut [u8]) {
        let length = piece.len();
        for (unit, blocks) in self.units.iter().enumerate() {
            let row = &mut piece[self.shape.row(length, unit)];
            if !row.is_empty() {
                // It need not wait for a writer that is itself waiting for a scan.
                let blocks = blocks.read_recursive();
                packed::read_row(
                    blocks[slot / ROWS].as_ref().expect("a pack is as wide as its pieces"),
                    slot % ROWS,
                    row,
                );
            }
        }
    }

    /// Takes each with the number of its pack.
    pub fn change(&self, changes: &[(usize, Change)]) {
        // Against the scan's direction, so as to wait for it only once.
        for (unit, blocks) in self.units.iter().enumerate().rev() {
            let made = changes.iter().filter_map(|(pack, change)| match change {
                Change::Make(width, pieces) => Some((*pack, self.block(unit, *width, pieces))),
                Change::Replace(_) => None,
                Change::Drop => Some((*pack, None)),
            });
            let mut swapped = Vec::from_iter(made);
            let mut blocks = blocks.write();
            for (pack, block) in &mut swapped {
                let packs = blocks.len().max(*pack + 1);
                blocks.resize_with(packs, || None);
                std::mem::swap(&mut blocks[*pack], block);
            }
            for (pack, change) in changes {
                if let (Change::Replace(rows), Some(block)) = (change, &mut blocks[*pack]) {
                    for (nth, piece) in rows {
                        packed::write_row(block, *nth, &piece[self.shape.row(piece.len(), unit)]);
                    }
                }
            }
        }
    }

    fn block(&self, unit: usize, width: usize, pieces: &[Bytes]) -> Option<Stretch> {
        let columns = self.shape.row(self.shape.lanes * width, unit).len();
        let mut block = (columns > 0).then(|| Stretch::for_a_pack(packed::block_bytes(columns)))?;
        let rows = Vec::from_iter(pieces.iter().map(|piece| &piece[self.shape.row(piece.len(), unit)]));
        packed::write_block(&mut block, &rows);
        Some(block)
    }

    /// Writes over each of `sums` the unit's rows, each times its slot's coefficient in that sum's list. Packs beyond the
    /// shortest list are left out. Returns the bytes that it read.
    pub fn multiply(&self, unit: usize, lists: &[&[u8]], sums: &mut [&mut [u8]]) -> usize {
        let reach = lists.iter().map(|list| list.len() / ROWS).min().unwrap_or(0);
        let all = self.units[unit].read();
        let (mut starts, mut blocks) = (Vec::with_capacity(reach), Vec::with_capacity(reach));
        for (pack, block) in (0..reach).zip(all.iter()).filter_map(|(pack, block)| Some((pack, block.as_ref()?))) {
            starts.push(pack * ROWS);
            blocks.push(&block[..]);
        }
        packed::multiply_into(&Coefficients { lists, starts: &starts }, &blocks, sums);
        blocks.iter().map(|block| block.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The scrub compares what it reads back with the disk, and nothing else watches the memory.
    #[test]
    fn a_flipped_bit_shows_in_the_one_piece_whose_answers_it_spoils() {
        let (shape, length) = (Shape::new(2, 256, 1), 2 * 256);
        let pieces = Vec::from_iter((0..ROWS).map(|nth| Bytes::from(vec![nth as u8; length])));
        for place in [0, 777, ROWS * 256 - 1] {
            let packs = Packs::new(shape);
            packs.change(&[(0, Change::Make(256, pieces.clone()))]);
            packs.units[1].write()[0].as_mut().unwrap()[place] ^= 16;
            let reads_wrongly = |slot: &Slot| {
                let mut piece = vec![0; length];
                packs.read(*slot, &mut piece);
                piece != pieces[*slot]
            };
            let sums_wrongly = |slot: &Slot| {
                let (mut list, mut sum) = ([0; ROWS], [0; 256]);
                list[*slot] = 1;
                packs.multiply(1, &[&list], &mut [&mut sum]);
                sum != pieces[*slot][256..]
            };
            let damaged = Vec::from_iter((0..ROWS).filter(reads_wrongly));
            assert_eq!((damaged.len(), &damaged), (1, &Vec::from_iter((0..ROWS).filter(sums_wrongly))));
        }
    }
}
