//! Registers of either width, so that the lookups are written once.

use std::arch::x86_64::*;

use crate::Kernel;

/// To call any of these, the processor must have registers of this width.
pub trait Vector: Copy {
    /// A tile's width of bytes.
    type Row: Copy + AsRef<[Self]> + AsMut<[Self]>;
    /// Registers in a row.
    const ACROSS: usize = size_of::<Self::Row>() / size_of::<Self>();
    /// How many rows of sums can stay in registers.
    const ROWS_OF_SUMS: usize;
    /// With more outputs, the 24 planes are quicker than the [direct product](super::direct).
    const MOST_DIRECT_OUTPUTS: usize;
    const KERNEL: Kernel;

    /// Calls `work`, which must be inlined, with these instructions enabled.
    unsafe fn enabled(work: impl FnOnce());
    unsafe fn xor(self, other: Self) -> Self;
    /// The low nibbles and the high nibbles.
    unsafe fn split(self) -> [Self; 2];
    unsafe fn broadcast(table: __m128i) -> Self;
    /// Adds what each table has for its nibbles.
    unsafe fn add_lookups(self, tables: [Self; 2], nibbles: [Self; 2]) -> Self;
}

impl Vector for __m256i {
    type Row = [Self; 4];
    const ROWS_OF_SUMS: usize = 2;
    const MOST_DIRECT_OUTPUTS: usize = 6;
    const KERNEL: Kernel = Kernel::Avx2;

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn enabled(work: impl FnOnce()) {
        work();
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn xor(self, other: Self) -> Self {
        _mm256_xor_si256(self, other)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn split(self) -> [Self; 2] {
        let nibble = _mm256_set1_epi8(0x0F);
        [_mm256_and_si256(self, nibble), _mm256_and_si256(_mm256_srli_epi16::<4>(self), nibble)]
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn broadcast(table: __m128i) -> Self {
        _mm256_broadcastsi128_si256(table)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn add_lookups(self, tables: [Self; 2], nibbles: [Self; 2]) -> Self {
        let sum = _mm256_xor_si256(self, _mm256_shuffle_epi8(tables[0], nibbles[0]));
        _mm256_xor_si256(sum, _mm256_shuffle_epi8(tables[1], nibbles[1]))
    }
}

impl Vector for __m512i {
    type Row = [Self; 2];
    const ROWS_OF_SUMS: usize = 4;
    const MOST_DIRECT_OUTPUTS: usize = 8;
    const KERNEL: Kernel = Kernel::Avx512;

    #[inline]
    #[target_feature(enable = "avx512bw")]
    unsafe fn enabled(work: impl FnOnce()) {
        work();
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    unsafe fn xor(self, other: Self) -> Self {
        _mm512_xor_si512(self, other)
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    unsafe fn split(self) -> [Self; 2] {
        let nibble = _mm512_set1_epi8(0x0F);
        [_mm512_and_si512(self, nibble), _mm512_and_si512(_mm512_srli_epi16::<4>(self), nibble)]
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    unsafe fn broadcast(table: __m128i) -> Self {
        _mm512_broadcast_i32x4(table)
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    unsafe fn add_lookups(self, tables: [Self; 2], nibbles: [Self; 2]) -> Self {
        let (low, high) = (_mm512_shuffle_epi8(tables[0], nibbles[0]), _mm512_shuffle_epi8(tables[1], nibbles[1]));
        _mm512_ternarylogic_epi64::<0x96>(self, low, high)
    }
}
