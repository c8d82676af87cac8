//! One server's look-ups under random arrivals, at any of three snapshots that lie ten writes apart.
//!
//! `cargo run --release -p lanternfold-server --example look_ups -- NAMES THREADS SECONDS RATE...`
//!
//! Each rate runs on idle threads, and then on threads that another region keeps busy. `us each` is the time of the
//! scanner's threads. Every answer is compared with what the same look-up gives by itself.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::pending;
use lanternfold_protocol::catalog::{CheckpointId, CodedDirectory, Commit, Directory, Manifest, Move, Part, Sizing};
use lanternfold_scheme::{Query, Scheme, Slot};
use lanternfold_server::LookUps;
use lanternfold_server::scan::{Pass, Scanner};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio::task::JoinSet;

/// About what one unit of the documents' scan takes at the peak.
const UNIT_OF_DOCUMENTS: Duration = Duration::from_micros(1200);
const QUERIES: usize = 7;

/// Stands in for the documents. It takes time, and neither memory's bandwidth nor the cache.
struct Documents;

impl Pass for Documents {
    type Job = ();

    fn units(&self) -> usize {
        1000
    }

    fn scan(&self, _: usize, _: &[Arc<()>]) -> usize {
        let began = Instant::now();
        while began.elapsed() < UNIT_OF_DOCUMENTS {}
        0
    }
}

struct Case {
    directory: Arc<CodedDirectory>,
    queries: [Query; 2],
    expected: Vec<u8>,
}

#[tokio::main(worker_threads = 1)]
async fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|word| word.parse().expect("a whole number")).collect();
    let [names, threads, seconds, ref rates @ ..] = numbers[..] else {
        panic!("usage: look_ups NAMES THREADS SECONDS RATE...")
    };
    let (scheme, mut rng) = (Scheme::default(), SmallRng::seed_from_u64(1));
    let (alone, mut cases) = (LookUps::new(&Scanner::new(0), scheme), Vec::new());
    for directory in snapshots(names, &mut rng).iter().cycle().take(QUERIES) {
        let bytes = scheme.query_bytes(directory.stripes());
        let queries = [(); 2].map(|()| Vec::from_iter((0..bytes).map(|_| rng.random::<u8>())).into());
        let case = Case { directory: directory.clone(), queries, expected: Vec::new() };
        cases.push(Arc::new(Case { expected: case.answer(&alone).await, ..case }));
    }
    println!("{} stripes", cases[0].directory.stripes());
    println!("offered  beside  answered/s  p50 ms  p99 ms  batch  us each  G MAC/s");
    for (rate, is_busy) in rates.iter().flat_map(|&rate| [(rate, false), (rate, true)]) {
        let scanner = Scanner::new(threads);
        let (look_ups, documents) = (Arc::new(LookUps::new(&scanner, scheme)), scanner.circle(Documents, 1.0));
        let beside = tokio::spawn(async move {
            loop {
                if is_busy { documents.run(()).await } else { pending().await }
            }
        });
        let (began, mut due, mut asked) = (Instant::now(), Duration::ZERO, JoinSet::new());
        while due.as_secs() < seconds as u64 {
            // The runtime's own timer would bunch the arrivals of each millisecond.
            std::thread::sleep(due.saturating_sub(began.elapsed()));
            let (look_ups, case, came) =
                (look_ups.clone(), cases[rng.random_range(0..QUERIES)].clone(), Instant::now());
            asked.spawn(async move {
                assert!(case.answer(&look_ups).await == case.expected, "a wrong answer");
                came.elapsed()
            });
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate as f64);
        }
        let mut waits = asked.join_all().await;
        beside.abort();
        waits.sort();
        let (totals, count) = (look_ups.totals(), waits.len() as f64);
        let [median, slow] = [0.5, 0.99].map(|part| waits[(count * part) as usize].as_secs_f64() * 1e3);
        println!(
            "{rate:7}  {:>6}  {:10.0}  {median:6.2}  {slow:6.2}  {:5.1}  {:7.0}  {:7.0}",
            if is_busy { "a scan" } else { "none" },
            count / began.elapsed().as_secs_f64(),
            totals.multiply_adds as f64 / totals.bytes_read as f64,
            totals.busy.as_secs_f64() * 1e6 / count,
            2.0 * totals.multiply_adds as f64 / totals.busy.as_secs_f64() / 1e9,
        );
    }
}

fn snapshots(names: usize, rng: &mut SmallRng) -> Vec<Arc<CodedDirectory>> {
    let slots = (0..names as u32).map(|slot| (rng.random::<u64>() | 1, Slot(slot)));
    let mut plain = Directory::founding(Sizing::usual(Scheme::default()), slots, std::iter::empty());
    let mut coded = vec![Arc::new(CodedDirectory::new(&plain, 0, None))];
    for number in 1..3 {
        let new = |_| Move { key: rng.random::<u64>() | 1, from: None, to: Some(Slot(0)), is_redescribed: false };
        let (before, moves) = (plain.clone(), (0..10).map(new).collect());
        let commit = Commit { number, parent: plain.id().manifest, moves, ..Commit::default() };
        plain.apply(&Manifest::new(plain.complete(commit, &[], CheckpointId::default()))).expect("it follows");
        coded.push(CodedDirectory::new(&plain, 0, coded.last().map(|last| (&before, &**last))).into());
    }
    coded
}

impl Case {
    async fn answer(&self, look_ups: &LookUps) -> Vec<u8> {
        let expand = |query| Scheme::default().expand(query, self.directory.stripes()).expect("it has the length");
        let answer = look_ups.answer(None, 0, self.directory.clone(), || Ok(self.queries.iter().map(expand).collect()));
        answer.await.expect("the rate is within the server's capacity")
    }
}
