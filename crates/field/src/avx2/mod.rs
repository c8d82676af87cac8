//! The matrix product for processors with no field multiplier, by lookups in 16-entry tables that sit in registers.
//! The tables are computed, never fetched by a coefficient's value.

mod planes;
mod row;
mod tiled;
mod wide;

use planes::Avx2;
use wide::Avx512;

use crate::planes::{pay, product};
use crate::{Kernel, KernelError, coefficients::Coefficients, kernel::Mode};

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

pub fn multiply(coefficients: &Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]], mode: Mode) {
    assert!(is_supported(), "{}", KernelError::Unsupported(Kernel::Avx2));
    if pay::<Avx2>(inputs.len(), outputs.len(), outputs[0].len()) {
        // SAFETY: the processor has AVX2.
        return unsafe { product::<Avx2>(coefficients, inputs, outputs, mode) };
    }
    mode.make_ready(outputs);
    // SAFETY: as above.
    unsafe { tiled::product(coefficients, inputs, outputs) }
}

pub fn is_wide_supported() -> bool {
    is_supported() && is_x86_feature_detected!("avx512bw")
}

pub fn multiply_wide(coefficients: &Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]], mode: Mode) {
    assert!(is_wide_supported(), "{}", KernelError::Unsupported(Kernel::Avx512));
    if pay::<Avx512>(inputs.len(), outputs.len(), outputs[0].len()) {
        // SAFETY: the processor has AVX2 and AVX-512.
        return unsafe { product::<Avx512>(coefficients, inputs, outputs, mode) };
    }
    multiply(coefficients, inputs, outputs, mode);
}
