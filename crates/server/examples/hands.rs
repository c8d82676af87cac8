//! What the first round of a search costs one server: 24 queries over all of an index, and one for each hand.
//!
//! `cargo run -p lanternfold-server --example hands -- THREADS STRIPES SEARCHES...`
//!
//! Each count of searches is run at once, five times in turn for either way. One column of every answer is checked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use lanternfold_field::mul;
use lanternfold_protocol::catalog::Hands;
use lanternfold_server::scan::{PileScan, RegionScan, Resident, Scan, Scannable, Scanner, View};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LANES: usize = 6;
const LANE_BYTES: usize = 10_944;

struct Piece(Resident);

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.0
    }
}

fn noise(seed: usize, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed as u64).fill_bytes(&mut bytes);
    bytes
}

fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The milliseconds of processor time for each search, and those until all had their answers.
async fn timed(searches: usize, expected: &[u8], ask: impl AsyncFn(usize) -> Vec<u8>) -> [f64; 2] {
    let (used, began) = (processor_time(), Instant::now());
    let answers = join_all((0..searches * Hands::COUNT).map(|nth| ask(nth % Hands::COUNT))).await;
    let times = [(processor_time() - used) / searches as u32, began.elapsed()];
    assert!(answers.iter().zip(expected.iter().cycle()).all(|(answer, &first)| answer[0] == first), "a wrong sum");
    times.map(|time| time.as_secs_f64() * 1000.0)
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number")));
    let [threads, stripes, ref batches @ ..] = numbers[..] else { panic!("give THREADS STRIPES SEARCHES...") };
    let piece = |place| Arc::new(Piece(Resident::new(&noise(place, LANES * LANE_BYTES))));
    let [all, dealt] = [(); 2].map(|()| Arc::new(View::from_iter((0..stripes).map(piece))));
    let scanner = Scanner::new(threads);
    let (whole, hands) =
        (RegionScan::new(&scanner, LANES, LANE_BYTES), PileScan::of_hands(&scanner, LANES, LANE_BYTES));
    let none = RegionScan::new(&scanner, LANES, LANE_BYTES);
    whole.prepare(all.clone());
    hands.prepare(&dealt);
    while whole.packing().is_under_way || hands.packing().is_under_way {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let (factors, in_a_hand) = (noise(stripes, stripes), Hands { dealt: stripes, common: 0 }.stripes());
    let firsts = Vec::from_iter((0..stripes).map(|place| noise(place, 8)[0]));
    let sum = |places: &mut dyn Iterator<Item = usize>| {
        places.zip(&factors).fold(0, |sum, (place, &factor)| sum ^ mul(factor, firsts[place]))
    };
    let of_hand = |hand| sum(&mut (0..stripes).filter(|&place| Hands::of_place(place).contains(&hand)));
    let (of_all, of_hands) = ([sum(&mut (0..stripes))], Vec::from_iter((0..Hands::COUNT).map(of_hand)));

    println!("stripes,packed_in_piles,searches,whole_cpu_ms,whole_wait_ms,hands_cpu_ms,hands_wait_ms");
    for &searches in batches.iter().flat_map(|searches| [searches; 5]) {
        let [a, b] =
            timed(searches, &of_all, async |_| whole.answer(all.clone(), vec![factors.clone(); LANES]).await).await;
        let by_hand = async |hand| {
            hands.answer_hand(&dealt, hand, (&none, Arc::default()), vec![factors[..in_a_hand].to_vec(); LANES]).await
        };
        let [c, d] = timed(searches, &of_hands, by_hand).await;
        println!("{stripes},{},{searches},{a:.2},{b:.1},{c:.2},{d:.1}", hands.packing().pieces);
    }
}
