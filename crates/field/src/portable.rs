//! The matrix product as it is defined. It uses no tables, so that no secret becomes an address.

use crate::mul;

pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    for (output, coefficients) in outputs.iter_mut().zip(coefficients.chunks(inputs.len())) {
        for (input, &coefficient) in inputs.iter().zip(coefficients) {
            let length = output.len().min(input.len());
            let ((sums, last_sums), (words, last_bytes)) =
                (output[..length].as_chunks_mut(), input[..length].as_chunks());
            let multiples = std::array::from_fn(|bit| mul(1 << bit, coefficient));
            for (sum, &word) in sums.iter_mut().zip(words) {
                *sum = (u64::from_ne_bytes(*sum) ^ scale(u64::from_ne_bytes(word), multiples)).to_ne_bytes();
            }
            for (sum, &byte) in last_sums.iter_mut().zip(last_bytes) {
                *sum ^= mul(byte, coefficient);
            }
        }
    }
}

/// Eight bytes at once, times the coefficient whose `multiples` by each power of x are given.
fn scale(word: u64, multiples: [u8; 8]) -> u64 {
    (0..8).fold(0, |sum, bit| sum ^ (word >> bit & 0x0101_0101_0101_0101).wrapping_mul(multiples[bit].into()))
}
