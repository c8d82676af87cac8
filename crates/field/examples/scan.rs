//! The kernel's speed beside the multiplier's own, measured in one run.
//!
//! `cargo run --release -p lanternfold-field --example scan -- THREADS STRIPES [BAND_BYTES [BATCH...]]`
//!
//! Every thread scans a shard of its own, as when many servers share a machine; 834 stripes are the 0.22 GB shard of
//! a 5 GB library. A MAC is one multiply-add on one byte, counted as the plain product would need them.

use std::{hint::black_box, sync::Barrier, thread, time::Instant};

use lanternfold_field::{Kernel, mul, multiply_add};
use memmap2::MmapMut;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// A third of 256 KiB, in whole cache lines.
const PIECE_BYTES: usize = 87_424;
const LANES: usize = 3;
const PIECES_A_CALL: usize = 256 * LANES;
const PASSES: usize = 7;

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|word| word.parse().expect("a whole number")).collect();
    let argument = |i: usize, default| numbers.get(i).copied().unwrap_or(default);
    let (threads, pieces, band) = (argument(0, 1), argument(1, 834) * LANES, argument(2, 11_264));
    let batches = if numbers.len() > 3 { &numbers[3..] } else { &[1, 4, 8, 16, 32, 64, 128] };
    let shard_bytes = pieces * PIECE_BYTES;
    println!("{} kernel, {threads} x {:.2} GB, bands of {band} bytes", Kernel::chosen(), shard_bytes as f64 / 1e9);
    println!("batch  pass ms  G MAC/s a thread (worst-best)  registers only  ratio  queries/s in all");

    let together = Barrier::new(threads);
    let rounds: Vec<Vec<Vec<Round>>> = thread::scope(|scope| {
        let run = || {
            let shard = random_bytes(shard_bytes);
            batches.iter().map(|&batch| measure(&shard, band, batch, &together)).collect()
        };
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(run)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a thread failed")).collect()
    });

    for (b, &batch) in batches.iter().enumerate() {
        // Each round's mean over the threads, in order.
        let sorted = |figure: fn(&Round) -> f64| {
            let mean = |pass: usize| rounds.iter().map(|of| figure(&of[b][pass])).sum::<f64>() / threads as f64;
            let mut means: Vec<f64> = (0..PASSES).map(mean).collect();
            means.sort_by(f64::total_cmp);
            means
        };
        let (seconds, peak) = (sorted(|round| round.seconds), sorted(|round| round.peak)[PASSES / 2] / 1e9);
        let [worst, median, best] =
            [PASSES - 1, PASSES / 2, 0].map(|i| (shard_bytes * batch) as f64 / seconds[i] / 1e9);
        println!(
            "{batch:5} {:8.1} {median:17.0} {:>12} {peak:15.0} {:5.0}% {:17.0}",
            seconds[PASSES / 2] * 1e3,
            format!("({worst:.0}-{best:.0})"),
            100.0 * median / peak,
            (threads * batch) as f64 / seconds[PASSES / 2],
        );
    }
}

struct Round {
    seconds: f64,
    /// MAC/s of the multiplier alone, just before the pass: a shared machine changes speed from second to second.
    peak: f64,
}

fn measure(shard: &[u8], band: usize, batch: usize, together: &Barrier) -> Vec<Round> {
    let pieces: Vec<&[u8]> = shard.chunks(PIECE_BYTES).collect();
    let coefficients = random_bytes(pieces.len() * batch);
    let calls = || pieces.chunks(PIECES_A_CALL).zip(coefficients.chunks(PIECES_A_CALL * batch));
    let mut answers = vec![vec![0; PIECE_BYTES]; batch];
    let round = |_| {
        answers.iter_mut().for_each(|answer| answer.fill(0));
        together.wait();
        let peak = register_only_rate();
        together.wait();
        let start = Instant::now();
        for (pieces, coefficients) in calls() {
            for at in (0..PIECE_BYTES).step_by(band) {
                let end = PIECE_BYTES.min(at + band);
                let inputs: Vec<&[u8]> = pieces.iter().map(|piece| &piece[at..end]).collect();
                let mut outputs: Vec<&mut [u8]> = answers.iter_mut().map(|answer| &mut answer[at..end]).collect();
                multiply_add(coefficients, &inputs, &mut outputs);
            }
        }
        let seconds = start.elapsed().as_secs_f64();
        together.wait();
        for (query, answer) in answers.iter().enumerate() {
            let column = query * 7919 % PIECE_BYTES;
            let terms = calls().flat_map(|(pieces, all)| pieces.iter().zip(&all[query * pieces.len()..]));
            assert_eq!(answer[column], terms.fold(0, |sum, (piece, &by)| sum ^ mul(piece[column], by)), "wrong answer");
        }
        Round { seconds, peak }
    };
    (0..PASSES).map(round).collect()
}

fn random_bytes(len: usize) -> MmapMut {
    let mut bytes = MmapMut::map_anon(len).expect("not enough memory; use fewer threads or stripes");
    #[cfg(target_os = "linux")]
    if std::env::var_os("SMALL_PAGES").is_none() {
        _ = bytes.advise(memmap2::Advice::HugePage);
    }
    SmallRng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes
}

/// Not a number on a processor without the 512-bit multiplier.
#[allow(unsafe_code)]
fn register_only_rate() -> f64 {
    #[cfg(target_arch = "x86_64")]
    if Kernel::available().any(|kernel| kernel == Kernel::Gfni) {
        use std::arch::x86_64::*;

        #[target_feature(enable = "avx512f,gfni")]
        fn rate() -> f64 {
            const ROUNDS: usize = 4_000_000;
            let (mut products, factor) = black_box(([_mm512_set1_epi8(3); 16], _mm512_set1_epi8(7)));
            let start = Instant::now();
            for _ in 0..ROUNDS {
                products.iter_mut().for_each(|product| *product = _mm512_gf2p8mul_epi8(*product, factor));
            }
            black_box(products);
            (ROUNDS * size_of_val(&products)) as f64 / start.elapsed().as_secs_f64()
        }
        // SAFETY: the GFNI kernel is available only with both features.
        return unsafe { rate() };
    }
    f64::NAN
}
