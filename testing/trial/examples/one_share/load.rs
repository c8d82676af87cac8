//! The requests: making, timing and checking them.
//!
//! A few queries of each kind are made from a seed, and sent again and again. Each is first asked alone, and must always
//! bring those sums. The digest of them all is printed, and is the same for any program and any layout.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{Class, Hands};
use lanternfold_protocol::messages::{AnswerId, Ask, Attest, GetStatus};
use lanternfold_protocol::queries::{LookUp, Span, digest_of_aim};
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::timing::RELAY_WATCH_PAUSE;
use lanternfold_protocol::trust::{Digest, MaskSeed};
use lanternfold_scheme::Widths;
use parking_lot::Mutex;
use rand::rngs::ChaCha8Rng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use crate::stage::Stage;

/// Of each kind.
const DIFFERENT_ROUNDS: usize = 3;
/// In the order in which a relay comes to want them.
const WIDTHS: [usize; 6] = [6, 3, 4, 2, 5, 1];

/// Rates are for each second. Every relay also asks for the status, as a real one does.
#[derive(clap::Parser)]
pub struct Step {
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 0.0)]
    plain: f64,
    #[arg(long, default_value_t = 0.0)]
    look_ups: f64,
    /// Each is six sets by hands, three sets of records and a look-up of its results
    #[arg(long, default_value_t = 0.0)]
    searches: f64,
    /// Each is 16 ranges
    #[arg(long, default_value_t = 0.0)]
    long: f64,
    #[arg(long, default_value_t = 0.0)]
    writes: f64,
    #[arg(long, default_value_t = 0.0)]
    pins: f64,
    /// How many sums each query asks for. A look-up of one name asks for all
    #[arg(long, default_value_t = 2)]
    sums: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Plain,
    LookUp,
    Hands,
    Records,
    Results,
    Long,
    Write,
    Pin,
    Status,
}

pub struct Load {
    pub stage: Stage,
    /// A round is the queries that are sent at once.
    rounds: BTreeMap<Kind, Vec<Vec<Query>>>,
    /// By relay, the answers that it has yet to release.
    finished: Vec<Mutex<Vec<AnswerId>>>,
}

struct Query {
    ask: Ask,
    seed: MaskSeed,
    /// By width.
    sums: Mutex<BTreeMap<usize, Digest>>,
}

impl Load {
    pub async fn new(stage: Stage) -> Result<Self> {
        let (class, mut rng) = (Class::Sixteen, ChaCha8Rng::seed_from_u64(1));
        let rows = [true, false].map(|is_shared| {
            stage.summary.wide().iter().filter(|(_, row)| row.is_in(class) && row.is_shared() == is_shared).count()
                as u32
        });
        let spans = [
            (Kind::Plain, vec![Span::Documents]),
            (Kind::LookUp, vec![Span::Directory(LookUp::Document)]),
            (Kind::Hands, (0..Hands::SETS as u8).map(Span::Hands).collect()),
            (Kind::Records, vec![Span::Blocks; 3]),
            (Kind::Results, vec![Span::Directory(LookUp::Results)]),
            (Kind::Long, (0..class.slots() as u16).map(|number| Span::Range(Range { class, rows, number })).collect()),
        ];
        let mut round = |spans: &[Span]| Vec::from_iter(spans.iter().map(|&span| Query::new(&stage, span, &mut rng)));
        let rounds = spans.map(|(kind, spans)| (kind, Vec::from_iter((0..DIFFERENT_ROUNDS).map(|_| round(&spans)))));
        let load =
            Self { rounds: rounds.into(), finished: stage.relays.iter().map(|_| Mutex::default()).collect(), stage };
        let mut digests = Vec::new();
        for round in load.rounds.values().flatten() {
            try_join_all(round.iter().map(|query| load.ask(query, 0, WIDTHS.into_iter().collect()))).await?;
            round.iter().for_each(|query| digests.extend(query.sums.lock().values().flat_map(|digest| digest.0)));
        }
        println!("{}", json!({ "digest_of_sums": Digest::of(&digests).to_string() }));
        Ok(load)
    }

    /// Fails at a wrong answer. Waits are those of the last four fifths, as median and 99th percentile, and a refusal is null.
    pub async fn offer(self: &Arc<Self>, step: Step) -> Result<Value> {
        let statuses = self.stage.relays.len() as f64 / RELAY_WATCH_PAUSE.as_secs_f64();
        let rates = [
            (Kind::Plain, step.plain),
            (Kind::LookUp, step.look_ups),
            (Kind::Hands, step.searches),
            (Kind::Records, step.searches),
            (Kind::Results, step.searches),
            (Kind::Long, step.long),
            (Kind::Write, step.writes),
            (Kind::Pin, step.pins),
            (Kind::Status, statuses),
        ];
        let rates = Vec::from_iter(rates.into_iter().filter(|&(_, rate)| rate > 0.0));
        let (before, start) = (self.stage.processor_seconds()?, Instant::now());
        let end = start + Duration::from_secs_f64(step.seconds);
        let sent = join_all(rates.iter().map(|&(kind, rate)| self.send(kind, rate, step.sums, start..end))).await;
        let cores = |(name, after): (String, f64)| {
            let cores = (after - before[&name]) / start.elapsed().as_secs_f64();
            (name, (cores * 100.0).round() / 100.0)
        };
        let mut figures = json!({ "sums": step.sums });
        figures["cores"] = json!(BTreeMap::from_iter(self.stage.processor_seconds()?.into_iter().map(cores)));
        for ((kind, rate), requests) in rates.into_iter().zip(sent) {
            let outcomes = requests.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
            let late = outcomes.iter().filter(|(due, _)| *due > start + (end - start) / 5);
            let mut waits = Vec::from_iter(late.map(|&(_, wait)| wait));
            waits.sort_by(f64::total_cmp);
            let ms = [50, 99].map(|percent| waits.get(waits.len() * percent / 100).copied());
            let refused = outcomes.iter().filter(|(_, wait)| wait.is_infinite()).count();
            figures[format!("{kind:?}")] = json!({ "rate": rate, "ms": ms, "refused": refused });
        }
        Ok(figures)
    }

    /// Each request returns when it was due, and its milliseconds from then.
    async fn send(
        self: &Arc<Self>,
        kind: Kind,
        rate: f64,
        sums: usize,
        time: std::ops::Range<Instant>,
    ) -> JoinSet<Result<(Instant, f64)>> {
        let (gaps, mut due, mut requests) = (Exp::new(rate).expect("a positive rate"), time.start, JoinSet::new());
        loop {
            due += Duration::from_secs_f64(gaps.sample(&mut rand::rng()));
            sleep_until(due.min(time.end).into()).await;
            if due >= time.end {
                return requests;
            }
            let load = self.clone();
            requests.spawn(async move {
                match load.request(kind, sums).await {
                    Ok(()) => Ok((due, due.elapsed().as_millis() as f64)),
                    Err(error) if matches!(error.downcast_ref(), Some(Refusal::Busy | Refusal::TimedOut)) => {
                        Ok((due, f64::INFINITY))
                    }
                    Err(error) => Err(error.context(format!("{kind:?}"))),
                }
            });
        }
    }

    async fn request(&self, kind: Kind, sums: usize) -> Result<()> {
        let relay = rand::random_range(0..self.stage.relays.len());
        let server = &self.stage.relays[relay].servers[0];
        match kind {
            Kind::Write => self.stage.commit().await?,
            Kind::Pin => _ = server.call(Attest(Digest(rand::random()))).await?,
            Kind::Status => _ = server.call(GetStatus).await?,
            _ => {
                let widths = WIDTHS.into_iter().take(if kind == Kind::LookUp { WIDTHS.len() } else { sums }).collect();
                let round = &self.rounds[&kind][rand::random_range(0..DIFFERENT_ROUNDS)];
                try_join_all(round.iter().map(|query| self.ask(query, relay, widths))).await?;
            }
        }
        Ok(())
    }

    async fn ask(&self, query: &Query, relay: usize, widths: Widths) -> Result<()> {
        let (head, finished) = (*self.stage.head.lock(), std::mem::take(&mut *self.finished[relay].lock()));
        let ask = Ask { head, widths, finished, ticket: rand::random(), ..query.ask.clone() };
        let mask = query.seed.mask(&digest_of_aim(head.id, ask.span, ask.axes, &ask.aim));
        let answer = self.stage.relays[relay].servers[0].call(ask).await?;
        self.finished[relay].lock().push(answer.id);
        ensure!(answer.sums.0.len() == widths.len(), "an answer lacks a sum");
        // A write changes the directory.
        if head.number() == 1 || !matches!(query.ask.span, Span::Directory(_)) {
            for (width, sum) in widths.iter().zip(answer.sums.0) {
                let mut bytes = Vec::from(sum.masked);
                mask.apply(width, &sum.nonce, &mut bytes);
                let digest = Digest::of(&bytes);
                ensure!(*query.sums.lock().entry(width).or_insert(digest) == digest, "a wrong answer");
            }
        }
        Ok(())
    }
}

impl Query {
    /// To one server, a query and its aim are uniform bytes.
    fn new(stage: &Stage, span: Span, rng: &mut ChaCha8Rng) -> Self {
        let members = &stage.relays[0];
        let [prepared, aim] =
            span.lengths(&members.roster.scheme, Ask::stripes(span.stripes(&stage.first))).map(|length| {
                let mut bytes = vec![0; length];
                rng.fill_bytes(&mut bytes);
                bytes
            });
        let (sealed, seed) = stage.sealing_key.seal(&Ask::context(&members.library, 0), &prepared.into());
        let ask = Ask { span, ..Ask::new(*stage.head.lock(), sealed, aim.into(), 0, Widths::default()) };
        Self { ask, seed, sums: Mutex::default() }
    }
}
