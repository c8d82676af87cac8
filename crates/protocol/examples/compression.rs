//! What each level of zstd makes of some files: `cargo run --release --example compression -- FILE...`

use std::time::{Duration, Instant};

use lanternfold_scheme::Scheme;

fn main() -> std::io::Result<()> {
    let files = std::env::args_os().skip(1).map(std::fs::read).collect::<Result<Vec<_>, _>>()?;
    let scheme = Scheme::default();
    // Servers scan a part with the rest of its record.
    let scanned = |bytes: usize| {
        let parts = bytes.div_ceil(scheme.slot_bytes).max(1);
        bytes + parts * (Scheme::RECORD_BYTES + Scheme::HEADER_BYTES)
    };
    let plain: usize = files.iter().map(Vec::len).sum();
    let plain_scanned: usize = files.iter().map(|file| scanned(file.len())).sum();
    let fitting = files.iter().filter(|file| file.len() <= scheme.slot_bytes).count();
    println!("{} files, {plain} bytes, {fitting} within a slot", files.len());
    println!("level  stored  scanned  in a slot  compressing MB/s  slowest expanding MB/s");
    for level in [1, 3, 9, 15, 19] {
        let (mut lengths, mut compressing, mut slowest) = (Vec::new(), Duration::ZERO, f64::INFINITY);
        for file in &files {
            let started = Instant::now();
            let compressed = zstd::bulk::compress(file, level)?;
            compressing += started.elapsed();
            let expand = || {
                let started = Instant::now();
                zstd::bulk::decompress(&compressed, file.len()).map(|_| started.elapsed())
            };
            let quickest = expand()?.min(expand()?).min(expand()?);
            if file.len() >= 50_000 {
                slowest = slowest.min(file.len() as f64 / quickest.as_secs_f64());
            }
            lengths.push(compressed.len().min(file.len()));
        }
        println!(
            "{level:5}  {:5.1}%  {:6.1}%  {:9}  {:16.0}  {:22.0}",
            100.0 * lengths.iter().sum::<usize>() as f64 / plain as f64,
            100.0 * lengths.iter().map(|&length| scanned(length)).sum::<usize>() as f64 / plain_scanned as f64,
            lengths.iter().filter(|&&length| length <= scheme.slot_bytes).count(),
            plain as f64 / compressing.as_secs_f64() / 1e6,
            slowest / 1e6,
        );
    }
    Ok(())
}
