//! GF(2^8) modulo x^8 + x^4 + x^3 + x + 1 (0x11B), the field that GFNI implements. Addition is XOR.
//!
//! [`multiply_add`] is the matrix product behind every scan, encoding and fold. It has one module for each
//! instruction set, and [`Kernel`] picks among them at run time. Each does a small product plainly, and a large one in
//! 24 bit planes (`planes`).

#![warn(missing_docs)]

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx2;
mod coefficients;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod gfni;
mod kernel;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod planes;
mod portable;

pub use coefficients::Coefficients;
pub use kernel::{Kernel, KernelError};

/// The product of two elements, in a time that depends on neither.
pub const fn mul(mut a: u8, mut b: u8) -> u8 {
    let (mut out, mut bit) = (0, 0);
    while bit < 8 {
        out ^= a & 0u8.wrapping_sub(b & 1);
        a = (a << 1) ^ (0x1b & 0u8.wrapping_sub(a >> 7));
        b >>= 1;
        bit += 1;
    }
    out
}

/// The inverse of a nonzero element; zero for zero.
pub const fn inv(a: u8) -> u8 {
    const INVERSES: [u8; 256] = {
        let (mut table, mut a) = ([0; 256], 0);
        while a < 256 {
            table[a] = pow(a as u8, 254);
            a += 1;
        }
        table
    };
    INVERSES[a as usize]
}

/// `base` to the power of a public `exponent`.
pub const fn pow(mut base: u8, mut exponent: usize) -> u8 {
    let mut out = 1;
    while exponent > 0 {
        if exponent & 1 == 1 {
            out = mul(out, base);
        }
        base = mul(base, base);
        exponent >>= 1;
    }
    out
}

/// `outputs[o] += Σ coefficients[o * inputs.len() + i] · inputs[i]`, byte by byte.
///
/// All outputs have one length. An input may be shorter, and then counts as padded with zeros.
/// The work depends on the lengths alone, never on the values.
pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    Kernel::chosen().multiply_add(coefficients, inputs, outputs);
}

/// As [`multiply_add`], but replaces what the outputs held, and needs no copy of the coefficients in one matrix.
pub fn multiply_into(coefficients: &Coefficients, inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    Kernel::chosen().multiply_into(coefficients, inputs, outputs);
}
