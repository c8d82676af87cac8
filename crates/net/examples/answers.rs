//! Times answers over the transport alone, and counts what their bytes cost at both ends. It needs Linux.
//!
//! ```text
//! answers serve ADDRESS
//! answers ask ADDRESS CONNECTIONS READS_A_SECOND ANSWER_BYTES SECONDS [BYTES_BEFORE]
//! ```
//!
//! A read asks every connection for one answer, at a random moment. `BYTES_BEFORE` is fetched over each connection first, as
//! a relay fetches the catalog. Run `ask` under `bench/lines` for a distance.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lanternfold_net::transport::{Admitted, Dialer, Gate, bind, serve};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Node, PublicKey, Signed, SigningKey};
use lanternfold_protocol::{Link, Network, Refusal};
use tokio::time::{Instant, sleep_until};

/// Reads that begin sooner are not counted.
const WARM_UP: Duration = Duration::from_secs(3);
const BLOB_BYTES: usize = 1 << 20;

/// Replies with as many bytes as it is asked for, and to 0 with what it has used.
struct Source;

impl Gate for Source {
    type Caller = Self;

    fn admit(self: &Arc<Self>, _: PublicKey, _: Option<Signed<Credential>>) -> Result<Self, Refusal> {
        Ok(Self)
    }
}

impl Admitted for Source {
    fn request_limit(&self) -> usize {
        16
    }

    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let bytes: usize = decode(&request)?;
        Ok(if bytes == 0 { encode(&used()) } else { encode(&Bytes::from(vec![1; bytes])) }.into())
    }
}

/// This thread's microseconds on a processor, and its page faults.
fn used() -> [f64; 2] {
    let field = |file, place| -> f64 {
        let text = std::fs::read_to_string(format!("/proc/thread-self/{file}")).expect("Linux");
        text.split(' ').nth(place).and_then(|field| field.parse().ok()).expect("a number")
    };
    [field("schedstat", 0) / 1000.0, field("stat", 9)]
}

async fn fetch(link: &Arc<dyn Link>, bytes: usize) -> Bytes {
    link.call(encode(&bytes).into()).await.expect("a reply")
}

fn quantiles(mut waits: Vec<f64>) -> String {
    waits.sort_by(f64::total_cmp);
    [0.5, 0.9, 0.99].map(|share| format!("{:.0}", waits[(waits.len() as f64 * share) as usize])).join(" / ")
}

async fn ask(node: &Node, [connections, rate, bytes, seconds, before]: [usize; 5]) {
    let dialer = Dialer::new(SigningKey::generate(), None);
    let links = Arc::new(Vec::from_iter((0..connections).map(|_| dialer.link(node))));
    for link in &*links {
        join_all((0..before / BLOB_BYTES).map(|_| fetch(link, BLOB_BYTES))).await;
    }
    let both_used = async || [decode::<[f64; 2]>(&fetch(&links[0], 0).await).expect("two numbers"), used()];
    let (used_before, began, mut reads) = (both_used().await, Instant::now(), Vec::new());
    let mut due = began;
    while due - began < Duration::from_secs(seconds as u64) {
        due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate as f64);
        sleep_until(due).await;
        let (links, asked) = (links.clone(), Instant::now());
        reads.push(tokio::spawn(async move {
            let answer = async |link| (fetch(link, bytes).await, asked.elapsed().as_secs_f64() * 1000.0);
            let waits = Vec::from_iter(join_all(links.iter().map(answer)).await.into_iter().map(|(_, wait)| wait));
            (asked - began > WARM_UP).then_some(waits)
        }));
    }
    let megabytes = (reads.len() * connections * bytes) as f64 / 1e6;
    let reads = Vec::from_iter(join_all(reads).await.into_iter().filter_map(|read| read.expect("it ends")));
    let lasts = reads.iter().map(|waits| waits.iter().copied().fold(0.0, f64::max)).collect();
    print!("ms (median / 90% / 99%): an answer {}, a read's last {}", quantiles(reads.concat()), quantiles(lasts));
    for ((end, after), before) in ["sender", "receiver"].into_iter().zip(both_used().await).zip(used_before) {
        let [time, faults] = [0, 1].map(|count| (after[count] - before[count]) / megabytes);
        print!("; the {end} {time:.0} µs and {faults:.0} page faults a MB");
    }
    println!();
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (words, key) = (Vec::from_iter(std::env::args().skip(1)), SigningKey::from_seed([1; 32]));
    match &words[..] {
        [verb, address] if verb == "serve" => {
            let listener = bind(address.parse::<SocketAddr>().expect("an address")).expect("a free port");
            serve(listener, &key, Arc::new(Source), std::future::pending()).await;
        }
        [verb, address, numbers @ ..] if verb == "ask" && (4..=5).contains(&numbers.len()) => {
            let numbers = std::array::from_fn(|at| numbers.get(at).map_or(0, |it| it.parse().expect("a number")));
            ask(&Node { address: address.clone(), key: key.public() }, numbers).await;
        }
        _ => eprintln!("see the top of crates/net/examples/answers.rs"),
    }
}
