//! Times passes of each size over a shard of random pieces, from coefficients in the host's memory to checked answers.
//!
//! `cargo run --release -p lanternfold-gpu --features vulkan --example passes -- card|software STRIPES [mixed]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use futures::future::join_all;
use lanternfold_gpu::{CardScan, CardSettings, Driver};
use lanternfold_server::scan::{Resident, Scan, Scannable, Scanner, View};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

const LANES: usize = 6;
const LANE_BYTES: usize = 43_776;
const EACH: Duration = Duration::from_millis(400);

struct Piece(Resident);

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.0
    }
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [driver, stripes, mixed @ ..] = &words[..] else { panic!("usage: passes card|software STRIPES [mixed]") };
    let driver = if driver == "software" { Driver::Software } else { Driver::Card };
    let (mut rng, stripes) = (SmallRng::seed_from_u64(0), stripes.parse().expect("a whole number"));
    let view = Arc::new(shard(&mut rng, stripes, !mixed.is_empty()));
    let shard_bytes = view.pieces().map(|piece| piece.0.length()).sum();
    let coefficients: Vec<Vec<u8>> = (0..LANES).map(|_| (0..stripes).map(|_| rng.random()).collect()).collect();

    let start = Instant::now();
    let settings = CardSettings { driver, lanes: LANES, answer_bytes: LANE_BYTES, shard_bytes };
    let scan = CardScan::open(settings, &Scanner::new(1)).unwrap_or_else(|error| panic!("{error}"));
    let opened = start.elapsed();
    let ask = |buffer| scan.answer_into(view.clone(), coefficients.clone(), buffer);
    block_on(ask(Vec::new()));
    let (filled, held) = (start.elapsed() - opened, scan.totals().card_bytes as f64 / shard_bytes as f64);
    println!(
        "{shard_bytes} bytes, and {held:.3} times that on the card; opened in {opened:.1?}, filled in {filled:.1?}"
    );

    // Each asker asks again at once, so half of them are in the running pass while the others wait for the next.
    println!("askers  batch  ms a pass  answers/s");
    for askers in [1, 4, 6, 8, 16, 32, 96] {
        let (start, before) = (Instant::now(), scan.totals());
        block_on(join_all((0..askers).map(|_| async {
            let mut buffer = Vec::new();
            while start.elapsed() < EACH {
                buffer = ask(buffer).await;
            }
        })));
        let after = scan.totals();
        assert_eq!(after.card_faults, 0, "the card failed");
        let passes = (after.bytes_read - before.bytes_read) as f64 / shard_bytes as f64;
        let answers = (after.multiply_adds - before.multiply_adds) as f64 / shard_bytes as f64;
        let (ms, rate) = ((after.busy - before.busy).as_secs_f64() * 1e3, answers / start.elapsed().as_secs_f64());
        println!("{askers:6} {:6.1} {:10.2} {rate:10.0}", answers / passes, ms / passes);
    }
}

fn shard(rng: &mut SmallRng, stripes: usize, mixed: bool) -> View<Piece> {
    let (mut view, mut bytes) = (View::default(), vec![0; LANES * LANE_BYTES]);
    view.resize(stripes);
    for stripe in 0..stripes {
        let width = if mixed { rng.random_range(1..=LANE_BYTES / 256) * 256 } else { LANE_BYTES };
        rng.fill_bytes(&mut bytes[..LANES * width]);
        view.set(stripe, Some(Arc::new(Piece(Resident::new(&bytes[..LANES * width])))));
    }
    view
}
