//! The matrix product as it is defined. It uses no tables, so that no secret becomes an address.

use crate::mul;

pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    for (output, coefficients) in outputs.iter_mut().zip(coefficients.chunks_exact(inputs.len())) {
        for (input, &coefficient) in inputs.iter().zip(coefficients) {
            for (sum, &byte) in output.iter_mut().zip(*input) {
                *sum ^= mul(byte, coefficient);
            }
        }
    }
}
