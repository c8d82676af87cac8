//! What four ways of binding a document to its snapshot cost a reader and the librarian. journal/decisions/catalog.md has the results.
//!
//!     cargo run --release -p lanternfold-protocol --example binding

use std::hint::black_box;
use std::time::{Duration, Instant};

use lanternfold_protocol::catalog::{NameKey, Seated, Seats};
use lanternfold_protocol::trust::{Digest, SigningKey, Statement};
use lanternfold_scheme::Scheme;

/// A version number, and the hash of a name and a padded document.
#[derive(serde::Serialize)]
struct Version(u64, Digest);

impl Statement for Version {
    const PURPOSE: &'static str = "lanternfold binding example";
}

fn median<T>(mut work: impl FnMut() -> T) -> Duration {
    let time = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed()
    };
    let mut times: Vec<_> = (0..101).map(time).collect();
    times.sort();
    times[50]
}

fn main() {
    let (scheme, key) = (Scheme::default(), SigningKey::generate());
    let (padded, width) = (vec![7; scheme.padded_bytes()], scheme.answer_bytes() as u32);
    let leaf = || Digest::of(black_box(&padded));
    let all_hashes = |own: Digest| Digest::of(&own.0.repeat(scheme.seats));
    let path = |own: Digest| (0..scheme.path_bytes() / 32).fold(own, |node, _| Digest::of(&node.0.repeat(2)));
    let signature = key.sign(&Version(1, leaf()));
    println!("verify, a hash in the catalog: {:.1?}", median(leaf));
    println!("verify, the stripe's hashes: {:.1?}", median(|| all_hashes(leaf())));
    println!("verify, a path: {:.1?}", median(|| path(leaf())));
    println!("verify, a signature: {:.1?}", median(|| key.public().verify(&Version(1, leaf()), &signature).is_ok()));
    println!("write, a signature: {:.1?}", median(|| key.sign(&Version(1, leaf()))));

    let document = bytes::Bytes::from(vec![7; scheme.slot_bytes]);
    let documents = vec![vec![Seated { name: NameKey::of("a"), bytes: document }]; scheme.seats];
    let lay_out = || Seats::lay_out(&scheme, width, &documents, &Seats::default());
    println!("write, hashing a stripe and laying it out with its paths: {:.1?}", median(lay_out));
    let seats = lay_out();
    let code = || seats.encode(&scheme, Default::default(), 0);
    println!("write, coding and labelling it, in any design: {:.1?}", median(code));
}
