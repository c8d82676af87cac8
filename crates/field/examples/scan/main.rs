//! The kernel alone, passing over a shard of six lanes, beside the limits that memory and the multiplier set.
//!
//! `cargo run --release -p lanternfold-field --example scan -- [SETTING=VALUE...] [VARIANT...]`
//!
//! | Setting | Default | |
//! | --- | --- | --- |
//! | `threads` | 8 | |
//! | `batches` | 1,16,32,64,96,128,192 | |
//! | `stripes` | 16704 | The 4.4 GB shard of the largest library |
//! | `band` | 2304 | The columns of a unit |
//! | `seconds` | 25 | |
//!
//! | Variant | |
//! | --- | --- |
//! | `read` | Reads the shard in order |
//! | `multiplier` | A pass's multiplications and additions, on registers alone |
//! | `plain` | The product over rows that lie piece after piece |
//! | `packed` | The product over packed rows |
//! | `cached` | The same, reading one block again and again |
//! | `pack`, `unpack`, `rows` | `write_block`, `read_block`, and `read_row` for every row |
//!
//! A variant may name a kernel, as in `avx2/packed`. Variants take turns of about a unit, since a shared
//! machine changes speed by the second. The table has the milliseconds of a whole pass at a typical turn's speed.
//! Before its turns, each product over packed rows has a column of its answers checked.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{hint::black_box, thread};

use lanternfold_field::packed::{COLUMNS, Coefficients, ROWS, block_bytes};
use lanternfold_field::{Kernel, mul};
use memmap2::MmapMut;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

mod multiplier;

/// A sixth of a slot, in whole cache lines.
const LANE_BYTES: usize = 43_776;
const LANES: usize = 6;
/// How much of the shard each thread goes through in a turn.
const TURN_BYTES: usize = 32 << 20;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let setting = |name: &str, default: &str| -> Vec<usize> {
        let value = arguments.iter().find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
        value.unwrap_or(default).split(',').map(|number| number.parse().expect("a whole number")).collect()
    };
    let (threads, batches) = (setting("threads", "8")[0], setting("batches", "1,16,32,64,96,128,192"));
    let mut variants: Vec<&str> = arguments.iter().map(|word| &word[..]).filter(|word| !word.contains('=')).collect();
    if variants.is_empty() {
        variants = vec!["read", "multiplier", "plain", "packed"];
    }
    let most = batches.iter().copied().max().unwrap_or(0);
    let shard = Shard::new(setting("stripes", "16704")[0], setting("band", "2304")[0], most);
    println!("{} kernel, {threads} threads, {:.2} GB", Kernel::chosen(), shard.bytes.len() as f64 / 1e9);

    let time = Duration::from_secs(setting("seconds", "25")[0] as u64) / batches.len() as u32;
    let columns: Vec<_> =
        batches.iter().map(|&batch| typical(&take_turns(&shard, &variants, batch, threads, time))).collect();
    println!("{:36}{}", "batch", String::from_iter(batches.iter().map(|batch| format!("{batch:7}"))));
    for (nth, variant) in variants.iter().enumerate() {
        let pass = |column: &Vec<f64>| format!("{:7.1}", 1e3 * column[nth] * shard.units() as f64 / threads as f64);
        println!("{variant:36}{}", String::from_iter(columns.iter().map(pass)));
    }
}

/// For each round of each thread, the seconds that each variant took for a unit. All threads run one variant at a time.
fn take_turns(shard: &Shard, variants: &[&str], batch: usize, threads: usize, time: Duration) -> Vec<Vec<f64>> {
    let (start, next, over) = (Instant::now(), AtomicUsize::new(0), AtomicBool::new(false));
    let (arrived, units) = (AtomicUsize::new(0), TURN_BYTES.div_ceil(shard.unit_bytes()));
    // A thread that slept here would wake on a cold core, or on another thread's.
    let meet = || {
        let all = (arrived.fetch_add(1, SeqCst) + 1).next_multiple_of(threads);
        while arrived.load(SeqCst) < all {
            thread::yield_now();
        }
    };
    let work = || {
        let (mut room, mut rounds) = (random_bytes(shard.band * (2 * ROWS + shard.most)), Vec::new());
        let (mut order, mut rng) = (Vec::from_iter(0..variants.len()), SmallRng::seed_from_u64(0));
        for variant in variants {
            shard.run(variant, batch, next.fetch_add(1, SeqCst) % shard.units(), &mut room, true);
        }
        while !over.load(SeqCst) {
            let mut seconds = vec![0.0; variants.len()];
            order.shuffle(&mut rng);
            for &nth in &order {
                meet();
                let began = Instant::now();
                for _ in 0..units {
                    shard.run(variants[nth], batch, next.fetch_add(1, SeqCst) % shard.units(), &mut room, false);
                }
                seconds[nth] = began.elapsed().as_secs_f64() / units as f64;
            }
            rounds.push(seconds);
            over.fetch_or(start.elapsed() > time, SeqCst);
            meet();
        }
        rounds
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a thread failed")).collect()
    })
}

/// Each variant's median share of a round, times the median round. That cancels the machine's changes of speed.
fn typical(rounds: &[Vec<f64>]) -> Vec<f64> {
    let median = |of: &dyn Fn(&Vec<f64>) -> f64| {
        let mut values: Vec<f64> = rounds.iter().map(of).collect();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    };
    let whole = |round: &Vec<f64>| round.iter().sum::<f64>();
    (0..rounds[0].len()).map(|nth| median(&|round| round[nth] / whole(round)) * median(&whole)).collect()
}

/// Random bytes are as good a packed shard as a plain one, so the same memory serves as both.
struct Shard {
    bytes: MmapMut,
    stripes: usize,
    band: usize,
    /// The largest batch.
    most: usize,
    /// By lane and then by query.
    lists: MmapMut,
    starts: Vec<usize>,
}

impl Shard {
    fn new(stripes: usize, band: usize, most: usize) -> Self {
        let stripes = stripes.next_multiple_of(ROWS);
        let starts = (0..stripes).step_by(ROWS).collect();
        let (bytes, lists) = (random_bytes(stripes * LANES * LANE_BYTES), random_bytes(LANES * most * (stripes + 7)));
        Self { bytes, stripes, band: band.next_multiple_of(COLUMNS), most, lists, starts }
    }

    fn units(&self) -> usize {
        LANES * (LANE_BYTES / self.band)
    }

    fn unit_bytes(&self) -> usize {
        self.stripes * self.band
    }

    fn run(&self, variant: &str, batch: usize, unit: usize, room: &mut [u8], check: bool) {
        let (kernel, name) = match variant.split_once('/') {
            Some((kernel, name)) => (Kernel::named(kernel).unwrap_or_else(|error| panic!("{error}")), name),
            None => (Kernel::chosen(), variant),
        };
        let (lane, band) = (unit / (self.units() / LANES), self.band);
        let start = lane * LANE_BYTES + unit % (self.units() / LANES) * band;
        let rows = || Vec::from_iter(self.bytes.chunks(LANES * LANE_BYTES).map(|piece| &piece[start..][..band]));
        let packed = &self.bytes[unit * self.unit_bytes()..][..self.unit_bytes()];
        let blocks: Vec<&[u8]> = packed.chunks(block_bytes(band)).collect();
        let lists_of_lane = &self.lists[lane * self.lists.len() / LANES..];
        let lists: Vec<&[u8]> = lists_of_lane.chunks(self.stripes + 7).take(batch).collect();
        let (block, sums) = room.split_at_mut(block_bytes(band));
        let mut sums: Vec<&mut [u8]> = sums.chunks_mut(band).collect();
        let mut multiply = |blocks: &[&[u8]]| {
            kernel.multiply_packed_into(
                &Coefficients { lists: &lists, starts: &self.starts },
                blocks,
                &mut sums[..batch],
            );
            if check {
                let mut column = vec![[0]; self.stripes];
                (0..self.stripes).for_each(|row| kernel.read_row(blocks[row / ROWS], row % ROWS, &mut column[row]));
                for (list, sum) in lists.iter().zip(&sums) {
                    let terms = list.iter().zip(&column).map(|(&factor, &[byte])| mul(factor, byte));
                    assert_eq!(terms.fold(0, |a, b| a ^ b), sum[0], "a wrong answer");
                }
            }
        };
        match name {
            "read" => _ = black_box(packed.iter().fold(0, |sum, byte| sum ^ byte)),
            "multiplier" => multiplier::run(kernel, packed.len() * batch.next_multiple_of(8)),
            "plain" => kernel.multiply_add(&lists_of_lane[..batch * self.stripes], &rows(), &mut sums[..batch]),
            "packed" => multiply(&blocks),
            "cached" => multiply(&vec![blocks[0]; blocks.len()]),
            "pack" => rows().chunks(ROWS).for_each(|rows| kernel.write_block(block, rows)),
            "unpack" => blocks.iter().for_each(|block| kernel.read_block(block, &mut sums[..ROWS])),
            "rows" => (0..self.stripes).for_each(|row| kernel.read_row(blocks[row / ROWS], row % ROWS, sums[0])),
            _ => panic!("there is no variant named {name}"),
        }
    }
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
