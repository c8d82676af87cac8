//! The queries: making, timing and checking them.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Answer, Ask};
use lanternfold_protocol::queries::digest_of_aim;
use lanternfold_protocol::trust::Mask;
use lanternfold_scheme::{Query, Widths};
use rand_distr::{Distribution, Exp};
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::stage::{Snapshot, Stage};

/// Threads that make queries, each a few ahead of their time.
const MAKERS: usize = 4;

/// What it takes to check the answer to an `Ask`.
struct Key {
    snapshot: Arc<Snapshot>,
    query: Query,
    mask: Mask,
    widths: Widths,
}

/// When a query was due, and when it was rightly answered unless it was refused.
type Outcome = (Instant, Option<Instant>);

pub async fn ask_once(stage: &Stage) -> Result<()> {
    let (ask, key) = make(stage);
    key.check(stage, stage.relay.servers[0].call(ask).await?)
}

/// Fails at a wrong answer, and at any refusal but for overload.
pub async fn offer(stage: &Arc<Stage>, rate: f64, seconds: f64) -> Result<Value> {
    let (server, first) = (&stage.server, stage.newest().head.number());
    let read = async || -> Result<[f64; 3]> {
        let (bytes, products) = (server.metric("scan_read_bytes_total"), server.metric("scan_query_bytes_total"));
        Ok([bytes.await?, products.await?, server.processor_seconds()?])
    };
    let (before, start, length) = (read().await?, Instant::now(), Duration::from_secs_f64(seconds));
    let (sender, runtime) = (stage.clone(), Handle::current());
    let queries = spawn_blocking(move || send(&sender, &runtime, rate, start..start + length)).await?;
    let (after, commits) = (read().await?, stage.newest().head.number() - first);
    let mut outcomes = Vec::new();
    for query in queries {
        outcomes.push(query.await??);
    }

    let [bytes, products, processor] = [0, 1, 2].map(|at| after[at] - before[at]);
    let within = |time: std::ops::Range<Instant>| {
        outcomes.iter().filter(|(_, answered)| answered.is_some_and(|at| time.contains(&at))).count()
    };
    // At first the scan is still filling its batch.
    let (in_time, once_full) = (within(start..start + length), within(start + length / 3..start + length));
    let tens = outcomes.chunk_by(|(one, _), (next, _)| (*one - start).as_secs() / 10 == (*next - start).as_secs() / 10);
    let scheme = stage.relay.roster.scheme;
    Ok(json!({
        "rate": rate,
        "seconds": seconds,
        "shard_bytes": stage.newest().summaries.stripes() * scheme.lanes * scheme.answer_bytes(),
        "offered": outcomes.len(),
        "refused": outcomes.iter().filter(|(_, answered)| answered.is_none()).count(),
        "answered_per_s": (in_time as f64 / seconds).round(),
        "steady_per_s": (once_full as f64 / seconds * 1.5).round(),
        "commits": commits,
        "p50_ms": wait_ms(&outcomes, 0.5),
        "p99_ms": wait_ms(&outcomes, 0.99),
        "p999_ms": wait_ms(&outcomes, 0.999),
        "worst_ms": wait_ms(&outcomes, 1.0),
        "worst_10s_p99_ms": tens.map(|ten| wait_ms(ten, 0.99)).fold(0.0, f64::max),
        "mean_batch": (products / bytes * 10.0).round() / 10.0,
        "server_cores": (processor / seconds * 100.0).round() / 100.0,
        "server_peak_mib": server.peak_mib()?,
        "headroom_percent": server.metric("scan_headroom_percent").await.ok(),
        "card_bytes": server.metric("scan_card_bytes").await?,
        "card_faults": server.metric("scan_card_faults_total").await?,
    }))
}

/// A refusal is an endless wait, which JSON writes as null.
fn wait_ms(outcomes: &[Outcome], quantile: f64) -> f64 {
    let wait = |&(due, answered): &Outcome| answered.map_or(f64::INFINITY, |at| (at - due).as_micros() as f64 / 1e3);
    let mut waits: Vec<f64> = outcomes.iter().map(wait).collect();
    waits.sort_by(f64::total_cmp);
    waits[((waits.len() - 1) as f64 * quantile).ceil() as usize]
}

/// On a thread of its own, since the runtime's timers are a millisecond coarse.
fn send(
    stage: &Arc<Stage>,
    runtime: &Handle,
    rate: f64,
    time: std::ops::Range<Instant>,
) -> Vec<JoinHandle<Result<Outcome>>> {
    let (made, ready) = sync_channel(2 * MAKERS);
    for _ in 0..MAKERS {
        let (stage, made) = (stage.clone(), made.clone());
        std::thread::spawn(move || while made.send(make(&stage)).is_ok() {});
    }
    let (gaps, mut due, mut queries) = (Exp::new(rate).expect("a positive rate"), time.start, Vec::new());
    for (ask, key) in ready {
        due += Duration::from_secs_f64(gaps.sample(&mut rand::rng()));
        if due >= time.end {
            break;
        }
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        queries.push(runtime.spawn(call(stage.clone(), ask, key, due)));
    }
    queries
}

async fn call(stage: Arc<Stage>, ask: Ask, key: Key, due: Instant) -> Result<Outcome> {
    let answer = match stage.relay.servers[0].call(ask).await {
        Err(Refusal::Busy) => return Ok((due, None)),
        answer => answer?,
    };
    let answered = Instant::now();
    spawn_blocking(move || key.check(&stage, answer)).await??;
    Ok((due, Some(answered)))
}

/// A query at the newest snapshot. It is made as any is, but only our server's share is sealed.
fn make(stage: &Stage) -> (Ask, Key) {
    let (snapshot, scheme) = (stage.newest(), stage.relay.roster.scheme);
    let (head, stripes) = (snapshot.head, snapshot.summaries.stripes());
    // One in ten also asks for a narrower sum, as a relay does when servers are down.
    let narrower = rand::random_bool(0.1).then(|| rand::random_range(1..scheme.lanes));
    let widths = narrower.into_iter().chain([scheme.lanes]).collect();

    let slot = scheme.slot(rand::random_range(0..stripes), 0);
    let (prepared, pads) = scheme.prepare(Ask::stripes(stripes), &mut rand::rng());
    let (sealed, seed) = stage.sealing_key.seal(&Ask::context(&stage.relay.library, 0), &prepared[0]);
    let aim = scheme.aim(pads, slot);
    let mask = seed.mask(&digest_of_aim(head.id, Default::default(), Default::default(), &aim));
    let query = scheme.finish(0, &prepared[0], &aim, Ask::stripes(stripes)).expect("the lengths are the scheme's own");
    let ask = Ask::new(head, sealed, aim.into(), rand::random(), widths);
    (ask, Key { snapshot, query, mask, widths })
}

impl Key {
    fn check(&self, stage: &Stage, answer: Answer) -> Result<()> {
        let (scheme, summaries) = (stage.relay.roster.scheme, &self.snapshot.summaries);
        let coefficients = scheme.expand(&self.query, Ask::stripes(summaries.stripes()))?;
        ensure!(answer.sums.0.len() == self.widths.len(), "an answer lacks a sum");
        for (width, sum) in self.widths.iter().zip(answer.sums.0) {
            let mut bytes = Vec::from(sum.masked);
            self.mask.apply(width, &sum.nonce, &mut bytes);
            ensure!(stage.summariser.of_sum(&bytes) == summaries.expected(&coefficients, width), "a wrong answer");
        }
        Ok(())
    }
}
