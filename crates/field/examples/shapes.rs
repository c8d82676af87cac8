//! What the product costs outside the scan, on warm and unaligned rows, with every kernel this processor can run.
//!
//! `cargo run --release -p lanternfold-field --example shapes`

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use lanternfold_field::Kernel;

/// Inputs, outputs and bytes in each.
const SHAPES: [(&str, usize, usize, usize); 7] = [
    ("fold", 34, 3, 87_382),
    ("encoding", 24, 40, 87_382),
    ("query", 4, 40, 29),
    ("query", 4, 40, 130),
    ("outer product", 1, 130, 130),
    ("short scan", 192, 32, 4096),
    ("short scan", 384, 32, 4096),
];

fn main() {
    for (name, inputs, outputs, width) in SHAPES {
        let (coefficients, rows) = (vec![3; inputs * outputs], vec![5; inputs * width]);
        let mut sums = vec![0; outputs * width];
        let rows: Vec<&[u8]> = rows.chunks(width).collect();
        let mut sums: Vec<&mut [u8]> = sums.chunks_mut(width).collect();
        print!("{name:13} {inputs:3} -> {outputs:3} x {width:5} bytes:");
        for kernel in Kernel::available() {
            let (start, mut calls) = (Instant::now(), 0);
            while start.elapsed() < Duration::from_millis(200) {
                (0..10).for_each(|_| kernel.multiply_add(black_box(&coefficients), &rows, &mut sums));
                calls += 10;
            }
            print!("  {kernel} {:8.2} µs", start.elapsed().as_secs_f64() * 1e6 / f64::from(calls));
        }
        println!();
    }
}
