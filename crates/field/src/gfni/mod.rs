//! The matrix product on the processor's own field multiplier, 64 bytes an instruction.

mod row;
mod strassen;
mod tiled;

use crate::{Kernel, KernelError};

pub fn is_supported() -> bool {
    is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    assert!(is_supported(), "{}", KernelError::Unsupported(Kernel::Gfni));
    let large = strassen::pays(inputs.len(), outputs.len(), outputs[0].len());
    let product = if large { strassen::product } else { tiled::product };
    // SAFETY: the processor has every feature that either product enables.
    unsafe { product(coefficients, inputs, outputs) }
}
