//! The kernel alone, passing over a shard of six lanes. Threads take bands of one lane as they come free.
//!
//! `cargo run --release -p lanternfold-field --example scan -- THREADS STRIPES [BAND_BYTES [BATCH...]]`
//!
//! 834 stripes are the 0.22 GB shard of a 5 GB library, and 16,667 the 4.4 GB shard of the largest. A MAC is one
//! multiply-add on one byte, counted as the plain product would need them. Every band of every answer is checked.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{thread, time::Instant};

use lanternfold_field::{Coefficients, Kernel, mul, multiply_into};
use memmap2::MmapMut;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// A sixth of a slot, in whole cache lines.
const LANE_BYTES: usize = 43_776;
const LANES: usize = 6;
const PASSES: usize = 5;

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|word| word.parse().expect("a whole number")).collect();
    let argument = |i: usize, default| numbers.get(i).copied().unwrap_or(default);
    let (threads, stripes, band) = (argument(0, 1), argument(1, 834), argument(2, 2304));
    let batches = if numbers.len() > 3 { &numbers[3..] } else { &[1, 4, 8, 16, 32, 64, 128, 256] };
    let shard = random_bytes(stripes * LANES * LANE_BYTES);
    let gigabytes = shard.len() as f64 / 1e9;
    println!("{} kernel, {threads} threads, {gigabytes:.2} GB, bands of {band} bytes", Kernel::chosen());
    println!("batch  pass ms  GB/s  G MAC/s a thread (worst-best)  queries/s");
    for &batch in batches {
        let coefficients = random_bytes(LANES * batch * stripes);
        let mut seconds = [0; PASSES].map(|_| pass(&shard, &coefficients, band, threads));
        seconds.sort_by(f64::total_cmp);
        let rate = |pass: usize| gigabytes * batch as f64 / threads as f64 / seconds[pass];
        let median = seconds[PASSES / 2];
        println!(
            "{batch:5} {:8.1} {:5.1} {:17.0} {:>12} {:10.0}",
            median * 1e3,
            gigabytes / median,
            rate(PASSES / 2),
            format!("({:.0}-{:.0})", rate(PASSES - 1), rate(0)),
            batch as f64 / median,
        );
    }
}

/// Returns the seconds that one pass took. The coefficients go by lane, then by query, then by stripe.
fn pass(shard: &[u8], coefficients: &[u8], band: usize, threads: usize) -> f64 {
    let stripes = shard.len() / (LANES * LANE_BYTES);
    let (batch, bands) = (coefficients.len() / (LANES * stripes), LANE_BYTES.div_ceil(band));
    let of_lane = |lane: usize| &coefficients[lane * batch * stripes..][..batch * stripes];
    let rows = |lane: usize| shard.chunks(LANE_BYTES).skip(lane).step_by(LANES);
    let next = AtomicUsize::new(0);
    let work = || {
        let (mut sums, mut samples) = (vec![0; batch * band], Vec::new());
        for unit in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&unit| unit < LANES * bands) {
            let (lane, start) = (unit / bands, unit % bands * band);
            let width = band.min(LANE_BYTES - start);
            let inputs: Vec<&[u8]> = rows(lane).map(|row| &row[start..][..width]).collect();
            let mut outputs: Vec<&mut [u8]> = sums.chunks_mut(width).take(batch).collect();
            let coefficients = Coefficients { matrix: of_lane(lane), remaining: stripes, ..Coefficients::default() };
            multiply_into(&coefficients, &inputs, &mut outputs);
            let column = unit * 7919 % width;
            samples.push((lane, start + column, outputs.iter().map(|output| output[column]).collect::<Vec<_>>()));
        }
        samples
    };
    let start = Instant::now();
    let samples: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a thread failed")).collect()
    });
    let seconds = start.elapsed().as_secs_f64();
    for (lane, column, sums) in samples {
        let bytes: Vec<u8> = rows(lane).map(|row| row[column]).collect();
        let plain = |list: &[u8]| list.iter().zip(&bytes).fold(0, |sum, (&by, &byte)| sum ^ mul(byte, by));
        assert!(of_lane(lane).chunks(stripes).map(plain).eq(sums), "a wrong answer");
    }
    seconds
}

fn random_bytes(len: usize) -> MmapMut {
    let mut bytes = MmapMut::map_anon(len).expect("not enough memory; use fewer stripes");
    #[cfg(target_os = "linux")]
    if std::env::var_os("SMALL_PAGES").is_none() {
        _ = bytes.advise(memmap2::Advice::HugePage);
    }
    thread::scope(|scope| {
        for (seed, part) in (0..).zip(bytes.chunks_mut(256 << 20)) {
            scope.spawn(move || SmallRng::seed_from_u64(seed).fill_bytes(part));
        }
    });
    bytes
}
