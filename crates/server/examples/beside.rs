//! What a worker's scan does with plain reads and long ones at once, at the size of ten million documents.
//!
//! `cargo run --release -p lanternfold-server --example beside -- THREADS DIVISOR SECONDS PLAIN_RATE LONG_RATE...`
//!
//! It holds 4.2 GB of documents and 15 GB of wide rows, each divided by DIVISOR. A long read asks for all 16 ranges at once.
//! One column of every answer is checked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use lanternfold_field::mul;
use lanternfold_server::scan::{PileScan, RUN, RegionScan, Resident, Scan, Scannable, Scanner, View};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

const LANES: usize = 6;
const LANE_BYTES: usize = 43_776;
const DOCUMENTS: usize = 16_000;
/// The pieces that each range takes in.
const RANGES: [usize; 16] =
    [17_000, 12_000, 7_500, 5_000, 3_800, 2_900, 2_200, 1_700, 1_400, 1_100, 800, 600, 500, 300, 200, 100];
/// Every coefficient of every query.
const FACTOR: u8 = 77;

struct Piece(Resident);

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.0
    }
}

/// Puts so many pieces at the end of `view`. Returns the first byte of their sum.
fn add_pieces(view: &mut View<Piece>, count: usize, rng: &mut SmallRng) -> u8 {
    let (start, mut bytes) = (view.stripes().next_multiple_of(RUN), vec![0; LANES * LANE_BYTES]);
    rng.fill_bytes(&mut bytes);
    view.resize(start + count);
    (start..start + count).fold(0, |sum, place| {
        bytes[0] = rng.random();
        view.set(place, Some(Arc::new(Piece(Resident::new(&bytes)))));
        sum ^ mul(FACTOR, bytes[0])
    })
}

/// Begins `read` at random moments. Returns the median wait and the 99th percentile, in milliseconds, after a fifth of the time.
async fn offer<F>(rate: usize, length: Duration, read: impl Fn() -> F) -> [u128; 2]
where
    F: Future<Output = ()> + Send + 'static,
{
    let (mut rng, start, mut due, mut reads) = (SmallRng::seed_from_u64(1), Instant::now(), Duration::ZERO, Vec::new());
    while rate > 0 && due < length {
        due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate as f64);
        tokio::time::sleep_until((start + due).into()).await;
        let read = read();
        reads.push(tokio::spawn(async move { (read.await, (start + due).elapsed()).1 }));
    }
    let early = reads.len() / 5;
    let mut waits = Vec::from_iter(join_all(reads).await.into_iter().map(|it| it.expect("a right answer")).skip(early));
    waits.sort();
    [50, 99].map(|percent| waits.get(waits.len() * percent / 100).map_or(0, Duration::as_millis))
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number")));
    let [threads, divisor, seconds, plain_rate, ref long_rates @ ..] = numbers[..] else {
        panic!("give THREADS DIVISOR SECONDS PLAIN_RATE LONG_RATE...")
    };
    let (mut rng, mut documents, mut shelf) = (SmallRng::seed_from_u64(0), View::default(), View::default());
    let plain_sum = add_pieces(&mut documents, DOCUMENTS / divisor, &mut rng);
    let ranges = RANGES.map(|count| {
        let first = shelf.stripes().div_ceil(RUN);
        let sum = add_pieces(&mut shelf, count.div_ceil(divisor), &mut rng);
        (first, shelf.stripes().div_ceil(RUN), sum)
    });
    let (scanner, documents, shelf) = (Scanner::new(threads), Arc::new(documents), Arc::new(shelf));
    let plain = Arc::new(RegionScan::new(&scanner, LANES, LANE_BYTES));
    let long = Arc::new(PileScan::of_runs(&scanner, LANES, LANE_BYTES));
    let began = Instant::now();
    plain.prepare(documents.clone());
    long.prepare(&shelf);
    while plain.packing().is_under_way || long.packing().is_under_way {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    eprintln!("Packed {} pieces of the shelf in {:.0?}.", long.packing().pieces, began.elapsed());

    let read_plain = || {
        let (plain, view) = (plain.clone(), documents.clone());
        async move {
            let coefficients = vec![vec![FACTOR; view.stripes()]; LANES];
            assert_eq!(plain.answer(view, coefficients).await[0], plain_sum);
        }
    };
    let read_long = || {
        let (long, view) = (long.clone(), shelf.clone());
        async move {
            let read = |(first, end, _): (usize, usize, u8)| {
                let runs = (first..end).map(|run| (run, vec![vec![FACTOR; RUN]; LANES]));
                long.answer_into(&view, runs.collect(), Vec::new())
            };
            let answers = join_all(ranges.map(read)).await;
            assert!(answers.iter().zip(ranges).all(|(answer, (.., sum))| answer[0] == sum));
        }
    };
    println!("plain_rate,long_rate,plain_p50_ms,plain_p99_ms,long_p50_ms,long_p99_ms");
    for &long_rate in long_rates {
        let length = Duration::from_secs(seconds as u64);
        let ([a, b], [c, d]) = tokio::join!(offer(plain_rate, length, read_plain), offer(long_rate, length, read_long));
        println!("{plain_rate},{long_rate},{a},{b},{c},{d}");
    }
}
