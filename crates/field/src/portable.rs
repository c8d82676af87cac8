//! The matrix product as it is defined. It uses no tables, so that no secret becomes an address.

use crate::{coefficients::Coefficients, kernel::Mode, mul};

pub fn multiply(coefficients: &Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]], mode: Mode) {
    mode.make_ready(outputs);
    for (o, output) in outputs.iter_mut().enumerate() {
        for (i, input) in inputs.iter().enumerate() {
            let coefficient = coefficients.get(o, i);
            for (sum, &byte) in output.iter_mut().zip(*input) {
                *sum ^= mul(byte, coefficient);
            }
        }
    }
}
