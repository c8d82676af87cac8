//! Choosing between two values by a secret, with arithmetic alone.
//!
//! WebAssembly has an instruction for it, but an engine is free to compile that to a branch, and some do.

use std::hint::black_box;

use crate::trust::Digest;

/// All ones or all zeros. The compiler cannot see that, and so cannot turn its use back into a choice.
#[derive(Clone, Copy)]
pub(crate) struct Mask(u32);

impl Mask {
    #[inline]
    pub fn of(condition: bool) -> Self {
        Self(black_box(u32::from(condition)).wrapping_neg())
    }

    /// For comparing many words with this one. Hiding each outcome would take a trip through memory, so it hides
    /// the shift that makes one.
    #[inline]
    pub fn of_equal(word: u64) -> impl Fn(u64) -> Self {
        let to_top_bit = black_box(63);
        move |other| {
            let difference = word ^ other;
            Self((((difference | difference.wrapping_neg()) >> to_top_bit) as u32).wrapping_sub(1))
        }
    }

    /// `one` if the condition held, and otherwise `other`.
    #[inline]
    pub fn word(self, one: u32, other: u32) -> u32 {
        other ^ ((one ^ other) & self.0)
    }

    /// Likewise.
    #[inline]
    pub fn long_word(self, one: u64, other: u64) -> u64 {
        other ^ ((one ^ other) & (u64::from(self.0) << 32 | u64::from(self.0)))
    }

    /// Likewise.
    #[inline]
    pub fn digest(self, one: Digest, other: Digest) -> Digest {
        Digest(std::array::from_fn(|at| other.0[at] ^ ((one.0[at] ^ other.0[at]) & self.0 as u8)))
    }
}
