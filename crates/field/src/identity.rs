//! A product in GF(2^8) as 24 products of single bits, worked out at compile time:
//!
//! `a · d = Σ weight[p] · parity(a & mask[p]) · parity(d & mask[p])`
//!
//! A byte is a cubic over GF(4). The product of two cubics is fixed by its values at the five points of GF(4), infinity
//! included, and at one point of GF(16). That makes 5 + 3 products in GF(4), and each of those is 3 in GF(2).

use crate::{mul, pow};

pub const PLANES: usize = 24;

/// The eight planes that are cut from the inputs; the 24 are sums of these. Any basis would give right answers. This
/// one came from a local search for a short [`TOUR`]: 30 additions in all, and no more than two for any plane.
pub const STORED: [u8; 8] = [85, 141, 95, 164, 24, 240, 13, 191];

/// For each bit of a byte, the stored planes whose sum it is.
pub const UNSTORED: [u8; 8] = {
    let (parts_of, mut sums, mut bit) = (parts_of(STORED), [0; 8], 0);
    while bit < 8 {
        sums[bit] = parts_of[1 << bit];
        bit += 1;
    }
    sums
};

/// The byte that has only this one of the stored planes set.
pub const fn alone(plane: usize) -> u8 {
    let (mut byte, mut bit) = (0, 0);
    while bit < 8 {
        byte |= (UNSTORED[bit] >> plane & 1) << bit;
        bit += 1;
    }
    byte
}

/// The planes, in an order in which each takes few additions to make.
pub const TOUR: [Plane; PLANES] = weigh(tour(masks(), STORED));

#[derive(Clone, Copy)]
pub struct Plane {
    pub mask: u8,
    pub weight: u8,
    /// Whether the plane is made by adding to the one before, rather than to zero.
    pub keeps: bool,
    /// Bit `i` is set if `STORED[i]` is added. One or two are.
    pub adds: u8,
}

impl Plane {
    /// The stored planes that are added: two, or the same one twice if there is only one.
    #[inline]
    pub fn parts<'a, T>(&self, stored: &'a [T; 8]) -> [&'a T; 2] {
        [&stored[self.adds.trailing_zeros() as usize % 8], &stored[(self.adds | 1).ilog2() as usize]]
    }
}

/// A `for` loop that may run at compile time.
macro_rules! count {
    ($i:ident < $end:expr, $body:block) => {{
        let mut $i = 0;
        while $i < $end {
            $body
            $i += 1;
        }
    }};
}

/// 3 generates the field's nonzero elements, so these powers of it generate those of the subfields.
const OMEGA: u8 = pow(3, 85);
const GF4: [u8; 4] = [0, 1, OMEGA, OMEGA ^ 1];
/// In GF(16) and not in GF(4).
const ZETA: u8 = pow(3, 17 * 3);

/// The cubic whose coefficients are the four pairs of bits in `cubic`, at `x`.
const fn value(cubic: usize, x: u8) -> u8 {
    let mut sum = 0;
    count!(i < 4, { sum ^= mul(GF4[cubic >> (2 * i) & 3], pow(x, i)) });
    sum
}

/// The first cubic that has the value `wanted` at `x`.
const fn cubic_of(wanted: u8, x: u8) -> usize {
    let mut cubic = 0;
    while value(cubic, x) != wanted {
        cubic += 1;
    }
    cubic
}

/// Every step from a byte to a plane is linear, so bit `b` of a mask is the plane of the byte `1 << b`.
const fn masks() -> [u8; PLANES] {
    let mut masks = [0; PLANES];
    count!(bit < 8, {
        let cubic = cubic_of(1 << bit, 2);
        // An element of GF(16) is `low + high · ZETA`, and Karatsuba multiplies two of them in three products.
        let line = cubic_of(value(cubic, ZETA), ZETA);
        let (low, high) = (GF4[line & 3], GF4[line >> 2]);
        let mut factors = [0, 0, 0, 0, GF4[cubic >> 6], low, high, low ^ high];
        count!(point < 4, { factors[point] = value(cubic, GF4[point]) });
        count!(plane < PLANES, {
            let scaled = mul(factors[plane / 3], GF4[1 + plane % 3]);
            masks[plane] |= (scaled ^ mul(scaled, scaled)) << bit;
        });
    });
    masks
}

/// For each mask, the stored planes whose sum it is.
const fn parts_of(stored: [u8; 8]) -> [u8; 256] {
    let mut parts_of = [0; 256];
    count!(parts < 256, {
        let mut sum = 0;
        count!(i < 8, { sum ^= stored[i] * (parts >> i & 1) as u8 });
        parts_of[sum as usize] = parts as u8;
    });
    parts_of
}

/// Goes on each time to the plane that takes the fewest additions.
const fn tour(mut masks: [u8; PLANES], stored: [u8; 8]) -> [Plane; PLANES] {
    let parts_of = parts_of(stored);
    let mut tour = [Plane { mask: 0, weight: 0, keeps: false, adds: u8::MAX }; PLANES];
    count!(step < PLANES, {
        let mut chosen = step;
        count!(option < 2 * (PLANES - step), {
            let (index, keeps) = (step + option % (PLANES - step), step > 0 && option < PLANES - step);
            let adds = parts_of[(masks[index] ^ if keeps { tour[step - 1].mask } else { 0 }) as usize];
            if adds.count_ones() < tour[step].adds.count_ones() {
                (chosen, tour[step]) = (index, Plane { mask: masks[index], weight: 0, keeps, adds });
            }
        });
        masks[chosen] = masks[step];
    });
    tour
}

/// Solves for the weights. Both sides of the identity are bilinear, so the 64 pairs of single bits fix them.
const fn weigh(mut planes: [Plane; PLANES]) -> [Plane; PLANES] {
    // Bit `p` of an equation is set if weight `p` is in it, and its top byte is what those weights must add up to.
    let mut equations = [0u32; 64];
    count!(pair < 64, {
        let (a, d) = (1 << (pair / 8), 1 << (pair % 8));
        equations[pair] = (mul(a, d) as u32) << PLANES;
        count!(p < PLANES, { equations[pair] |= ((planes[p].mask & (a | d) == a | d) as u32) << p });
    });
    count!(p < PLANES, {
        let mut pivot = p;
        while equations[pivot] >> p & 1 == 0 {
            pivot += 1;
        }
        equations.swap(p, pivot);
        count!(other < 64, {
            equations[other] ^= equations[p] * (other != p && equations[other] >> p & 1 == 1) as u32
        });
    });
    count!(p < PLANES, { planes[p].weight = (equations[p] >> PLANES) as u8 });
    planes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_planes_give_all_65536_products() {
        let bit = |x: u8, plane: &Plane| (x & plane.mask).count_ones() as u8 & 1;
        for (a, d) in (0..=255).flat_map(|a| (0..=255).map(move |d| (a, d))) {
            assert_eq!(TOUR.iter().fold(0, |sum, p| sum ^ (p.weight * bit(a, p) * bit(d, p))), mul(a, d));
        }
    }

    #[test]
    fn the_tour_makes_each_plane_from_the_stored_ones() {
        let mut made = 0;
        for plane in TOUR {
            let added = (0..8).filter(|i| plane.adds >> i & 1 == 1);
            made = added.fold(made * u8::from(plane.keeps), |sum, i| sum ^ STORED[i]);
            assert_eq!(made, plane.mask);
            assert!(matches!(plane.adds.count_ones(), 1 | 2));
        }
    }
}
