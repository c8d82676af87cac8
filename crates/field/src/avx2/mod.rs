//! The matrix product for processors with no field multiplier, by lookups in 16-entry tables that sit in registers.
//! The tables are computed, never fetched by a coefficient's value.
//!
//! The kernels `avx2` and `avx512` differ only in the [`Vector`] that does the lookups over packed rows.

mod direct;
mod look_up;
mod planes;
mod row;
mod tables;
mod tiled;
mod vector;

pub use std::arch::x86_64::{__m256i as Narrow, __m512i as Wide};

use direct::Direct;
use planes::Lookups;
use vector::Vector;

use crate::planes::{Packed, pay, plain_product, product};
use crate::{KernelError, packed::Coefficients};

/// With fewer outputs, plain rows are not worth packing.
const FEWEST_OUTPUTS: usize = 16;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

pub fn is_wide_supported() -> bool {
    is_supported() && is_x86_feature_detected!("avx512bw")
}

pub fn multiply_add<V: Vector>(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    insist_on::<V>();
    // SAFETY: the processor has AVX2 and registers like `V`.
    unsafe {
        if outputs.len() >= FEWEST_OUTPUTS && pay(inputs.len(), outputs[0].len()) {
            plain_product::<Lookups<V>>(V::KERNEL, coefficients, inputs, outputs);
        } else {
            tiled::product(coefficients, inputs, outputs);
        }
    }
}

pub fn multiply_packed<V: Vector>(coefficients: &Coefficients, blocks: &[&[u8]], outputs: &mut [&mut [u8]]) {
    insist_on::<V>();
    // SAFETY: the processor has AVX2 and registers like `V`.
    unsafe {
        if outputs.len() <= V::MOST_DIRECT_OUTPUTS {
            product::<Direct<V>, _>(coefficients, Packed(blocks), outputs);
        } else {
            product::<Lookups<V>, _>(coefficients, Packed(blocks), outputs);
        }
    }
}

/// Calls `work`, which must be inlined, with registers like `V` at the compiler's disposal.
pub fn vectorized<V: Vector>(work: impl FnOnce()) {
    insist_on::<V>();
    // SAFETY: the processor has registers like `V`.
    unsafe { V::enabled(work) }
}

fn insist_on<V: Vector>() {
    assert!(V::KERNEL.is_supported(), "{}", KernelError::Unsupported(V::KERNEL));
}
