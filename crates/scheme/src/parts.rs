//! How one share's scan is divided between its operator's workers.
//!
//! A lane's columns are dealt out to some number of *slices*, a tile at a time, so that narrow stripes load them all
//! evenly. The slices are a polynomial's values at 0, 1, 2 and so on, and its values at later points are their
//! *parities*. The scan is linear, so a sum over one part of every piece is that part of the whole sum. As many different
//! parts as there are slices therefore give the sum, whichever they are.

use crate::linear::{lagrange, product};

/// A cache line. Every stripe's width is a multiple of it.
const TILE: usize = 64;

/// One slice of every lane, or one parity of the slices. With a single slice, every part is a copy of the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    /// How many parts make up the whole: at least 1.
    pub slices: u8,
    /// Those from `slices` on are parities.
    pub index: u8,
}

impl Part {
    /// The bytes that it has of a lane of this width.
    pub fn width(self, width: usize) -> usize {
        width.div_ceil(TILE * usize::from(self.slices)) * TILE
    }

    /// This part of each of `lanes`, which lie end to end and are `width` bytes each.
    pub fn of(self, lanes: &[u8], width: usize) -> Vec<u8> {
        if self.index >= self.slices {
            let slice = |index| (Self { index, ..self }, Self { index, ..self }.of(lanes, width));
            return self.interpolated(&Vec::from_iter((0..self.slices).map(slice)));
        }
        let mut part = Vec::with_capacity(lanes.len() / width.max(1) * self.width(width));
        for lane in lanes.chunks(width.max(1)) {
            let end = part.len() + self.width(width);
            let tiles = lane.chunks(TILE).skip(self.index.into()).step_by(self.slices.into());
            tiles.for_each(|tile| part.extend_from_slice(tile));
            part.resize(end, 0);
        }
        part
    }

    /// The inverse of [`Self::of`], from exactly as many different parts as there are slices, all of one length.
    pub fn join(parts: &[(Self, impl AsRef<[u8]>)], width: usize) -> Vec<u8> {
        let (first, own_width) = (parts[0].0, parts[0].0.width(width));
        assert_eq!(parts.len(), usize::from(first.slices), "there is a part for each slice");
        let mut lanes = vec![0; parts[0].1.as_ref().len() / own_width * width];
        for slice in (0..first.slices).map(|index| Self { index, ..first }) {
            let bytes = match parts.iter().find(|(part, _)| *part == slice) {
                Some((_, bytes)) => bytes.as_ref(),
                None => &slice.interpolated(parts),
            };
            for (lane, own) in lanes.chunks_mut(width).zip(bytes.chunks(own_width)) {
                let tiles = lane.chunks_mut(TILE).skip(slice.index.into()).step_by(slice.slices.into());
                tiles.zip(own.chunks(TILE)).for_each(|(tile, own)| tile.copy_from_slice(&own[..tile.len()]));
            }
        }
        lanes
    }

    fn interpolated(self, others: &[(Self, impl AsRef<[u8]>)]) -> Vec<u8> {
        let (points, values): (Vec<u8>, Vec<&[u8]>) =
            others.iter().map(|(part, bytes)| (part.index, bytes.as_ref())).unzip();
        product(&lagrange(&points, [self.index].into_iter()), &values, values[0].len())
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn any_parts_as_many_as_the_slices_give_the_whole() {
        let mut rng = StdRng::seed_from_u64(1);
        for (slices, width) in [(1, 64), (2, 43_776), (3, 64), (7, 1000), (20, 2816), (128, 43_776)] {
            let (mut lanes, mut indices) = (vec![0; 3 * width], Vec::from_iter(0..slices + 5));
            rng.fill_bytes(&mut lanes);
            for _ in 0..5 {
                indices.shuffle(&mut rng);
                let parts = indices[..slices.into()].iter().map(|&index| Part { slices, index });
                let parts: Vec<_> = parts.map(|part| (part, part.of(&lanes, width))).collect();
                assert!(Part::join(&parts, width) == lanes, "{slices} slices of {width} bytes");
            }
        }
    }
}
