//! What sealing costs at 400,000 documents: the bytes of a set of queries, the reader's time for it, and a server's time
//! to open one. Each time is the least of many, so that other work on the machine hardly shows.

use std::time::{Duration, Instant};

use lanternfold_protocol::fresh;
use lanternfold_protocol::trust::OpeningKey;
use lanternfold_scheme::Scheme;

fn least<T>(mut work: impl FnMut() -> T) -> Duration {
    let time = |_| {
        let started = Instant::now();
        std::hint::black_box(work());
        started.elapsed()
    };
    (0..200).map(time).min().expect("there are rounds")
}

fn main() {
    let scheme = Scheme::default();
    let (queries, _) = scheme.prepare(400_000 / scheme.seats + 1, &mut fresh::generator());
    let secrets: Vec<_> = queries.iter().map(|_| OpeningKey::generate()).collect();
    let keys: Vec<_> = secrets.iter().map(OpeningKey::public).collect();
    let seal = || keys.iter().zip(&queries).map(|(key, query)| key.seal(b"", query).0).collect::<Vec<_>>();
    let set = seal();
    println!("bytes of a set,{}", set.iter().map(|sealed| sealed.len()).sum::<usize>());
    println!("ms to seal a set in Rust,{:.2}", least(seal).as_secs_f64() * 1e3);
    let open = || secrets[0].open(b"", &set[0]).expect("it was sealed to this key");
    println!("ms to open a query,{:.3}", least(open).as_secs_f64() * 1e3);
}
