//! What sealing a document costs the librarian, and opening it a reader. journal/decisions/sealed-documents.md has the results.
//!
//!     cargo run --release -p lanternfold-protocol --example records

use std::hint::black_box;
use std::time::{Duration, Instant};

use lanternfold_protocol::catalog::{Limits, Name, Opened, Packed, RecordSealer};
use lanternfold_protocol::fresh;
use lanternfold_protocol::keyring::Keyring;
use rand::RngExt;

fn median<I, T>(input: impl Fn() -> I, work: impl Fn(I) -> T) -> Duration {
    let time = |_| {
        let (input, started) = (input(), Instant::now());
        black_box(work(input));
        started.elapsed()
    };
    let mut times: Vec<_> = (0..21).map(time).collect();
    times.sort();
    times[10]
}

fn main() {
    let (keyring, limits) = (Keyring::from_seed(fresh::random(), &[]), Limits { slot_bytes: 256 << 10 });
    let name = Name::new("Lafler-v-Cooper.txt").expect("that is a name");
    println!("a reader's tag: {:.1?}", median(|| (), |()| keyring.tag_evenly(&name)));
    for bytes in [5000, 256 << 10, 4 << 20, 64 << 20] {
        let packed = Packed::new(limits, fresh::generator().random_iter().take(bytes).collect()).expect("it fits");
        let seal = |packed| RecordSealer::new(&keyring, &name).expect("it has the key").seal(limits, b"", packed);
        let sealed = seal(packed.clone());
        let ranges = || sealed.long.as_ref().map(|(_, stored)| stored.to_vec()).unwrap_or_default();
        let open = |ranges| Opened::new(&keyring, limits, &name, &sealed.seat).map(|opened| opened.unpack(ranges));
        println!(
            "{bytes} bytes: sealing {:.1?}, opening {:.1?}",
            median(|| packed.clone(), seal),
            median(ranges, open)
        );
    }
}
