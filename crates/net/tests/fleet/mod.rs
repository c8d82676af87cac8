//! Relays that run the real [`Gathering`] against a model of 40 servers, on a simulated clock.
//!
//! A server's turn takes longer with more queries on it, as measured. Hosts stop their machines and take cores from them,
//! sums cost their sender time, and links and relays carry only so many bytes. The figures show which rule waits for what.
//! They are no measurement of a real library.

mod machines;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_net::gather::{Breadth, Gathering, ServerRecords};
use lanternfold_protocol::burden::Burden;
use lanternfold_protocol::catalog::{Commit, Head, Manifest};
use lanternfold_protocol::messages::{Answer, Ask, Call, GetStatus, GetSums, Load, Request, Status, Sum, Sums};
use lanternfold_protocol::queries::{Aimed, Span};
use lanternfold_protocol::timing::{QUERY_LIFETIME, RELAY_WATCH_PAUSE};
use lanternfold_protocol::trust::{Role, SigningKey};
use lanternfold_protocol::{Health, Link, Refusal};
use lanternfold_scheme::Widths;
use machines::{Passes, Pipe, Server};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::scripted::{members, scheme};

const MILLISECOND: Duration = Duration::from_millis(1);
/// What a sum of the usual slot takes. Those that are sent here are small, and cost as much.
const SUM_BYTES: usize = 43_776;
const WARM_UP: f64 = 3.0;

pub const ZEN_5: Passes = [66.0, 74.0, 88.0, 106.0, 129.0, 156.0, 185.0, 214.0, 243.0];
/// With 20,000 documents.
pub const SMALL: Passes = [6.0, 9.0, 12.0, 15.0, 18.0, 21.0, 24.0, 27.0, 30.0];

#[derive(Clone, Copy)]
pub struct Scene {
    pub relays: usize,
    /// Retrievals a second, at random times.
    pub rate: f64,
    pub seconds: f64,
    pub round_trip_ms: u32,
    /// Each relay's, in bytes a millisecond.
    pub intake: f64,
    pub passes: Passes,
    pub span: Span,
    /// If servers tell what they send, the megabytes a second that they add for other kinds of queries.
    pub others_mb: Option<f64>,
    /// So many servers are silent throughout.
    pub down: usize,
    /// Makes a server of this share unlike the others.
    pub shape: fn(&mut Server, usize, &mut StdRng),
}

/// Of the retrievals after the first seconds. A refusal is an endless wait.
#[derive(Debug)]
pub struct Figures {
    pub median_ms: f64,
    pub p99_ms: f64,
    pub megabytes: f64,
    pub scans: f64,
    /// Of the relay that lags most, at the end.
    pub lag_ms: u128,
}

/// Virtual machines on crowded hosts.
pub fn uneven(server: &mut Server, _: usize, rng: &mut StdRng) {
    (server.slowness, server.stalls) = (0.85 + 0.6 * rng.random::<f64>().powi(3), (0.15, 25.0));
    server.robbed = if rng.random_bool(0.25) { 0.6 } else { 0.03 };
}

/// As among ten million documents: a few machines take twice as long, and other kinds of queries leave half of each link.
pub fn half_a_link(server: &mut Server, share: usize, rng: &mut StdRng) {
    uneven(server, share, rng);
    (server.slowness, server.link.rate) = (0.85 + rng.random::<f64>().powi(8), 103e3);
}

/// The same machines, whose links to their workers fill before their own.
pub fn with_workers(server: &mut Server, share: usize, rng: &mut StdRng) {
    half_a_link(server, share, rng);
    (server.link.rate, server.from_workers) = (250e3, Some(Pipe::new(180e3 / server.slowness.sqrt())));
}

/// Seven links have twice the rate that two sums need, in a calm scene.
pub fn thin_links(server: &mut Server, share: usize, _: &mut StdRng) {
    if (6..13).contains(&share) {
        server.link.rate = 45e6 / 8e3;
    }
}

/// Ten servers stop for 200 ms about once a second.
pub fn stuttering(server: &mut Server, share: usize, _: &mut StdRng) {
    server.stalls = (f64::from(share < 10), 200.0);
}

impl Scene {
    pub const PEAK: Self = Self {
        relays: 32,
        rate: 600.0,
        seconds: 20.0,
        round_trip_ms: 40,
        intake: 230e3,
        passes: ZEN_5,
        span: Span::Documents,
        others_mb: None,
        down: 6,
        shape: uneven,
    };

    /// Few retrievals, and machines that are alike and have time to spare.
    pub const CALM: Self =
        Self { relays: 3, rate: 30.0, seconds: 30.0, intake: 1e6, passes: SMALL, shape: |_, _, _| {}, ..Self::PEAK };

    pub fn run(self, seed: u64) -> Figures {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.expect("a runtime without threads starts").block_on(self.play(seed))
    }

    async fn play(self, seed: u64) -> Figures {
        let (mut rng, began) = (StdRng::seed_from_u64(seed), Instant::now());
        let mut servers = Vec::from_iter((0..40).map(|_| Server::new(self.passes)));
        for (share, server) in servers.iter_mut().enumerate() {
            (self.shape)(server, share, &mut rng);
            server.is_silent = share < self.down;
        }
        let intakes = Vec::from_iter((0..self.relays).map(|_| Pipe::new(self.intake)));
        let world = Arc::new(Mutex::new(World { servers, intakes, scans: 0 }));
        tokio::spawn(World::go_on(world.clone(), StdRng::seed_from_u64(rng.random())));

        let (tenant, one_way) = (SigningKey::generate(), MILLISECOND * self.round_trip_ms / 2);
        let head = Head::sign(&tenant.public(), &Manifest::new(Commit { number: 1, ..Commit::default() }), &tenant);
        let relays = Vec::from_iter((0..self.relays).map(|relay| {
            let line = |share| Arc::new(Line { world: world.clone(), relay, share, one_way }) as Arc<dyn Link>;
            Arc::new((members(&tenant, (0..40).map(line).collect()), ServerRecords::default()))
        }));

        if let Some(others_mb) = self.others_mb {
            let (world, relays) = (world.clone(), relays.clone());
            tokio::spawn(async move {
                let (mut before, mut own_mb) = (0.0, 0.0);
                loop {
                    sleep(RELAY_WATCH_PAUSE).await;
                    let sent = world.lock().used()[0] / 1e6 / (40 - self.down) as f64;
                    own_mb += ((sent - std::mem::replace(&mut before, sent)) / RELAY_WATCH_PAUSE.as_secs_f64()
                        - own_mb)
                        / 4.0;
                    let burden = Burden { sending_mb: (others_mb + own_mb) as u16, ..Burden::default() };
                    relays.iter().for_each(|relay| relay.1.note_burden(burden));
                }
            });
        }

        let (mut at, mut retrievals, mut before) = (0.0, Vec::new(), None);
        while at < WARM_UP + self.seconds {
            // The load rises in the first seconds, as a relay's queue would make it.
            at -= rng.random::<f64>().ln() / self.rate / (0.3 + at / WARM_UP).min(1.0);
            sleep_until(began + Duration::from_secs_f64(at)).await;
            let relay = relays[rng.random_range(0..self.relays)].clone();
            let retrieval = tokio::spawn(async move {
                let (sealed, span, axes) = (vec![Bytes::new(); 40], self.span, Default::default());
                let (queries, started) = (Aimed { head, sealed, aim: Bytes::new(), span, axes }, Instant::now());
                let mut gathering = Gathering::new(&relay.0, &relay.1, Breadth::Fitted, &queries, 1);
                let Ok(Ok(gathered)) = timeout(QUERY_LIFETIME, gathering.enough()).await else { return f64::INFINITY };
                assert!(gathered.steps(&scheme()).is_some());
                started.elapsed().as_secs_f64() * 1e3
            });
            if at >= WARM_UP {
                before.get_or_insert_with(|| world.lock().used());
                retrievals.push(retrieval);
            }
        }
        let (before, after) = (before.expect("there were retrievals"), world.lock().used());
        let [bytes, scans] = [0, 1].map(|at| (after[at] - before[at]) / retrievals.len() as f64);
        let lag_ms = relays.iter().map(|relay| relay.1.own_lag().as_millis()).max().unwrap_or(0);
        let waits = futures::future::try_join_all(retrievals).await;
        let mut waits = waits.expect("no retrieval panics");
        waits.sort_by(f64::total_cmp);
        Figures {
            median_ms: waits[waits.len() / 2],
            p99_ms: waits[waits.len() * 99 / 100],
            megabytes: bytes / 1e6,
            scans,
            lag_ms,
        }
    }
}

struct World {
    servers: Vec<Server>,
    intakes: Vec<Pipe>,
    scans: usize,
}

impl World {
    async fn go_on(world: Arc<Mutex<Self>>, mut rng: StdRng) {
        loop {
            sleep(MILLISECOND).await;
            let world = &mut *world.lock();
            world.servers.iter_mut().for_each(|server| server.tick(&mut rng));
            world.intakes.iter_mut().for_each(Pipe::tick);
        }
    }

    /// The bytes that servers have sent, and the queries that they have had.
    fn used(&self) -> [f64; 2] {
        [self.servers.iter().map(|server| server.link.carried).sum(), self.scans as f64]
    }
}

/// One relay's link to one server.
struct Line {
    world: Arc<Mutex<World>>,
    relay: usize,
    share: usize,
    one_way: Duration,
}

impl Line {
    async fn answer(&self, widths: Widths) -> Answer {
        let (arrived, (done, scanned)) = (Instant::now(), oneshot::channel());
        self.world.lock().scans += 1;
        self.world.lock().servers[self.share].queries.push((0.0, done));
        _ = scanned.await;
        self.fetch_from_workers(widths).await;
        let (wait, batch) = {
            let server = &self.world.lock().servers[self.share];
            (server.expected_turn(), server.queries.len() as f64)
        };
        let load = Load { wait_ms: wait as u16, crowded: wait > 400.0 || batch > 217.0 };
        let (took_ms, toll_ms) = (arrived.elapsed().as_millis() as u16, (wait * batch / 64.0) as u16);
        Answer { sums: self.send(widths).await, id: [0; 16], load, took_ms, toll_ms }
    }

    async fn fetch_from_workers(&self, widths: Widths) {
        let carry = |pipe: &mut Pipe| pipe.carry((widths.len() * SUM_BYTES) as f64);
        let fetched = self.world.lock().servers[self.share].from_workers.as_mut().map(carry);
        futures::future::OptionFuture::from(fetched).await;
    }

    async fn send(&self, widths: Widths) -> Sums {
        let bytes = (widths.len() * SUM_BYTES) as f64;
        let sent = self.world.lock().servers[self.share].send(widths.len(), bytes);
        _ = sent.await;
        sleep(self.one_way).await;
        let taken_in = self.world.lock().intakes[self.relay].carry(bytes);
        _ = taken_in.await;
        Sums(vec![Sum { nonce: [0; 12], masked: vec![0; scheme().answer_bytes()].into() }; widths.len()])
    }

    fn is_silent(&self) -> bool {
        self.world.lock().servers[self.share].is_silent
    }
}

#[async_trait::async_trait]
impl Link for Line {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        sleep(self.one_way).await;
        match Request::decode_from(Role::Relay, &request)? {
            _ if self.is_silent() => std::future::pending().await,
            Request::Ask(Ask { widths, .. }) => Ask::reply(Ok(self.answer(widths).await)),
            Request::GetSums(GetSums { widths, .. }) => {
                self.fetch_from_workers(widths).await;
                GetSums::reply(Ok(self.send(widths).await))
            }
            _ => GetStatus::reply(Ok(Status::default())),
        }
    }

    fn health(&self) -> Health {
        let silence = Duration::from_secs(if self.is_silent() { 60 } else { 0 });
        Health { silence, unheard: silence, ..Health::default() }
    }
}
