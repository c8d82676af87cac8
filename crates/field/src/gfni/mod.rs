//! The matrix product on the processor's own field instructions, 64 bytes at a time.

mod planes;
mod row;
mod tiled;
mod transpose;

use crate::planes::{pay, product};
use crate::{Kernel, KernelError, coefficients::Coefficients};
use planes::Gfni;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("gfni")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
}

pub fn multiply_add(coefficients: Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    assert!(is_supported(), "{}", KernelError::Unsupported(Kernel::Gfni));
    let large = pay::<Gfni>(inputs.len(), outputs.len(), outputs[0].len());
    let product = if large { product::<Gfni> } else { tiled::product };
    // SAFETY: the processor has every feature that either product enables.
    unsafe { product(coefficients, inputs, outputs) }
}
