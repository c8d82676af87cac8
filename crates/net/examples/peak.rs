//! Compares ways of gathering: 16 relays run the real [`Gathering`] against a model of 40 servers, on a simulated clock.
//!
//!     cargo run --release -p lanternfold-net --example peak [quick,40 ...]
//!
//! Retrievals arrive at random, 600 a second for 60 s, and 6 servers fall silent after 15 s. Each row is one scenario and seed.
//! A server's turn takes longer with more queries on it, as measured with 4.4 GB shards. Servers differ by up to a quarter
//! in speed, and each stops for up to 60 ms every 5 s or so. Relays and servers have the real [`Queue`], some relays have a
//! fifth more readers than others, and a reader whose retrieval is late tries a second relay. The figures show which design waits for what; they are no
//! measurement of a real library.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use lanternfold_net::gather::{Breadth, Gathering, ServerRecords};
use lanternfold_net::queue::{Claim, Counts, Limits, Queue};
use lanternfold_protocol::catalog::{Commit, Head, Manifest};
use lanternfold_protocol::messages::{Answer, Ask, Call, GetStatus, GetSums, Load, Request, Status, Sum, Sums};
use lanternfold_protocol::queries::Aimed;
use lanternfold_protocol::timing::{ATTEMPT_LATE, QUERY_LIFETIME, RELAY_ROUND};
use lanternfold_protocol::trust::{Node, Role, Roster, Share, Signed, SigningKey};
use lanternfold_protocol::{Health, Link, Members, Membership, Network, Refusal};
use lanternfold_scheme::{Scheme, Settings, Widths};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const RELAYS: usize = 16;
const RATE: f64 = 600.0;
const SECONDS: f64 = 60.0;
const SILENT_FROM: f64 = 15.0;
const LARGEST_BATCH: usize = 256;
const SUM_BYTES: f64 = 43_776.0;
const RELAY_BYTES_PER_SECOND: f64 = 500e6;
const MILLISECOND: Duration = Duration::from_millis(1);

/// A turn takes the longer of reading the shard and multiplying. Cutting the shard into planes costs as 64 queries do.
#[derive(Clone, Copy)]
struct Speed {
    reading_ms: f64,
    ms_a_query: f64,
}

const QUICK: Speed = Speed { reading_ms: 95.0, ms_a_query: 0.95 };
const SLOW: Speed = Speed { reading_ms: 180.0, ms_a_query: 1.2 };
/// With 6 down, these can only just carry the load.
const EDGE: Speed = Speed { reading_ms: 180.0, ms_a_query: 1.4 };
const CARD: Speed = Speed { reading_ms: 3.0, ms_a_query: 0.03 };

struct Scenario {
    name: &'static str,
    round_trip_ms: u32,
    speed: fn(usize) -> Speed,
}

const SCENARIOS: [Scenario; 8] = [
    Scenario { name: "edge", round_trip_ms: 40, speed: |_| EDGE },
    Scenario { name: "quick", round_trip_ms: 40, speed: |_| QUICK },
    Scenario { name: "slow", round_trip_ms: 40, speed: |_| SLOW },
    Scenario { name: "quick", round_trip_ms: 2, speed: |_| QUICK },
    Scenario { name: "slow", round_trip_ms: 2, speed: |_| SLOW },
    Scenario { name: "cards", round_trip_ms: 40, speed: |_| CARD },
    Scenario { name: "half cards", round_trip_ms: 40, speed: |share| if share % 2 == 0 { CARD } else { QUICK } },
    Scenario { name: "38 cards", round_trip_ms: 40, speed: |share| if share < 38 { CARD } else { QUICK } },
];

struct Server {
    speed: Speed,
    silent_from: Option<Instant>,
    queue: Queue<()>,
    /// In the order they came: the part of its turn that each query has had, and whom to tell.
    queries: Mutex<Vec<(f64, oneshot::Sender<()>)>>,
}

impl Server {
    fn turn_ms(&self, batch: usize) -> f64 {
        self.speed.reading_ms.max((batch + 64) as f64 * self.speed.ms_a_query)
    }

    fn load(&self) -> Load {
        let Counts { placed, waiting } = self.queue.counts();
        let wait = MILLISECOND.mul_f64(self.turn_ms(placed) * (1.0 + waiting as f64 / placed.max(1) as f64));
        let crowded = wait > RELAY_ROUND / 2 || waiting > 0 || placed > LARGEST_BATCH * 85 / 100;
        Load { wait_ms: wait.as_millis() as u16, crowded }
    }

    async fn scan(self: Arc<Self>, mut rng: StdRng) {
        loop {
            let pause = if rng.random_ratio(1, 5000) { rng.random_range(10..=60) } else { 1 };
            sleep(MILLISECOND * pause).await;
            let mut queries = self.queries.lock();
            queries.retain(|(_, done)| !done.is_closed());
            let step = rng.random_range(0.5..1.5) / self.turn_ms(queries.len());
            queries.iter_mut().for_each(|(progress, _)| *progress += step);
            queries.extract_if(.., |(progress, _)| *progress >= 1.0).for_each(|(_, done)| _ = done.send(()));
        }
    }
}

/// What a relay has taken in, and until when that keeps it busy.
struct Intake {
    sums: usize,
    busy_until: Instant,
}

/// One relay's link to one server.
struct Line {
    server: Arc<Server>,
    one_way: Duration,
    intake: Arc<Mutex<Intake>>,
    unanswered_since: Mutex<Option<Instant>>,
}

impl Line {
    async fn unless_silent(&self) {
        if self.server.silent_from.is_some_and(|at| at <= Instant::now()) {
            self.unanswered_since.lock().get_or_insert(Instant::now() - self.one_way);
            std::future::pending().await
        }
    }

    async fn send(&self, widths: Widths) -> Sums {
        self.unless_silent().await;
        sleep(self.one_way).await;
        let through = {
            let intake = &mut *self.intake.lock();
            let takes = Duration::from_secs_f64(widths.len() as f64 * SUM_BYTES / RELAY_BYTES_PER_SECOND);
            intake.sums += widths.len();
            intake.busy_until = intake.busy_until.max(Instant::now()) + takes;
            intake.busy_until
        };
        sleep_until(through).await;
        Sums(vec![Sum { nonce: [0; 12], masked: vec![0; scheme().answer_bytes()].into() }; widths.len()])
    }
}

#[async_trait::async_trait]
impl Link for Line {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        sleep(self.one_way).await;
        self.unless_silent().await;
        match Request::decode_from(Role::Relay, &request)? {
            Request::Ask(Ask { widths, ticket, .. }) => {
                let claim = Claim { line: (), ticket, is_hedge: false, deadline: Instant::now() + QUERY_LIFETIME };
                let place = self.server.queue.enter(claim).await?;
                let (done, scanned) = oneshot::channel();
                self.server.queries.lock().push((0.0, done));
                _ = scanned.await;
                place.finish();
                let load = self.server.load();
                Ask::reply(Ok(Answer { sums: self.send(widths).await, id: [0; 16], load }))
            }
            Request::GetSums(GetSums { widths, .. }) => GetSums::reply(Ok(self.send(widths).await)),
            _ => GetStatus::reply(Ok(Status::default())),
        }
    }

    fn health(&self) -> Health {
        let silence = self.unanswered_since.lock().map_or(Duration::ZERO, |since| since.elapsed());
        Health { down: false, silence, unheard: silence }
    }
}

struct Lines(Vec<Arc<Line>>);

impl Network for Lines {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        self.0[node.address.parse::<usize>().expect("an address is a share")].clone()
    }
}

struct Relay {
    members: Arc<Members>,
    records: ServerRecords,
    queue: Queue<u32>,
    intake: Arc<Mutex<Intake>>,
}

impl Relay {
    fn new(tenant: &SigningKey, roster: &Roster, servers: &[Arc<Server>], one_way: Duration) -> Arc<Self> {
        let intake = Arc::new(Mutex::new(Intake { sums: 0, busy_until: Instant::now() }));
        let line = |server: &Arc<Server>| {
            Arc::new(Line { server: server.clone(), one_way, intake: intake.clone(), unanswered_since: None.into() })
        };
        let lines = Arc::new(Lines(servers.iter().map(line).collect()));
        let membership = Membership::new(tenant.public(), Signed::new(roster, tenant), lines, |_| Ok(()));
        let members = membership.expect("the roster is valid").members();
        let queue = Queue::new(Limits::of_a_door(RELAYS));
        Arc::new(Self { members, records: ServerRecords::default(), queue, intake })
    }

    async fn gather(&self, head: Head, claim: Claim<u32>) -> Result<(), Refusal> {
        let queries = Aimed {
            head,
            sealed: vec![Bytes::new(); 40],
            aim: Bytes::new(),
            span: Default::default(),
            axes: Default::default(),
        };
        let place = self.queue.enter(Claim { ticket: 0, ..claim }).await?;
        Gathering::new(&self.members, &self.records, Breadth::Fitted, &queries, claim.ticket).enough().await?;
        place.finish();
        Ok(())
    }
}

/// In milliseconds, and without end if it was refused.
async fn retrieve([first, second]: [Arc<Relay>; 2], head: Head, ticket: u32) -> f64 {
    let started = Instant::now();
    let claim = Claim { line: ticket, ticket, is_hedge: false, deadline: started + QUERY_LIFETIME };
    let hedge = sleep(ATTEMPT_LATE).then(|()| second.gather(head, Claim { is_hedge: true, ..claim }));
    match timeout_at(claim.deadline, select_ok([first.gather(head, claim).boxed(), hedge.boxed()])).await {
        Ok(Ok(_)) => started.elapsed().as_secs_f64() * 1000.0,
        _ => f64::INFINITY,
    }
}

fn scheme() -> Scheme {
    Settings { slot_bytes: 6, ..Settings::default() }.try_into().expect("the settings are valid")
}

fn roster() -> Roster {
    let node = |at: usize| Node { address: at.to_string(), key: SigningKey::generate().public() };
    let share = |_| Share::run_by("one");
    Roster {
        name: "Modelled".into(),
        version: 1,
        test: true,
        long_documents: false,
        scheme: scheme(),
        shares: (0..40).map(share).collect(),
        servers: (0..40).map(node).collect(),
        relays: Vec::new(),
        librarians: vec![node(40)],
        revoked: Default::default(),
        endorsement: None,
        charters: Default::default(),
        kept_credentials: Default::default(),
        is_draft: false,
        epochs: Vec::new(),
        keeps_checking: false,
        annex: Default::default(),
        keys: Default::default(),
        settling_ms: 0,
        keeping: Default::default(),
        web: Default::default(),
    }
}

async fn run(scenario: &Scenario, seed: u64) -> String {
    let (mut rng, began) = (StdRng::seed_from_u64(seed), Instant::now());
    let mut servers = Vec::new();
    for share in 0..40 {
        let (Speed { reading_ms, ms_a_query }, slowness) = ((scenario.speed)(share), rng.random_range(0.88..1.12));
        let speed = Speed { reading_ms: reading_ms * slowness, ms_a_query: ms_a_query * slowness };
        let silent_from = (share < 6).then(|| began + Duration::from_secs_f64(SILENT_FROM));
        let queue = Queue::new(Limits::of_a_scan(64, LARGEST_BATCH));
        let server = Arc::new(Server { speed, silent_from, queue, queries: Mutex::default() });
        tokio::spawn(server.clone().scan(StdRng::seed_from_u64(rng.random())));
        servers.push(server);
    }
    let (tenant, roster, one_way) = (SigningKey::generate(), roster(), MILLISECOND * scenario.round_trip_ms / 2);
    let head = Head::sign(&tenant.public(), &Manifest::new(Commit { number: 1, ..Commit::default() }), &tenant);
    let relays: Vec<_> = (0..RELAYS).map(|_| Relay::new(&tenant, &roster, &servers, one_way)).collect();

    // When each retrieval began, the sums that all relays had taken in by then, and its wait.
    let (mut at, mut retrievals) = (0.0, Vec::new());
    while at < SECONDS {
        at -= rng.random::<f64>().ln() / RATE;
        sleep_until(began + Duration::from_secs_f64(at)).await;
        let sums: usize = relays.iter().map(|relay| relay.intake.lock().sums).sum();
        let first = rng.random_range(0..RELAYS * 11 / 2) % RELAYS;
        let tried = [first, (first + rng.random_range(1..RELAYS)) % RELAYS].map(|at| relays[at].clone());
        retrievals.push((at, sums, tokio::spawn(retrieve(tried, head, rng.random()))));
    }
    let mut finished = Vec::new();
    for (at, sums, wait) in retrievals {
        finished.push((at, sums, wait.await.expect("no retrieval panics")));
    }
    let figures = |from: f64, until: f64| {
        let span: Vec<_> = finished.iter().filter(|(at, ..)| (from..until).contains(at)).collect();
        let mut waits: Vec<f64> = span.iter().map(|(.., wait)| *wait).collect();
        waits.sort_by(f64::total_cmp);
        let megabytes = (span[span.len() - 1].1 - span[0].1) as f64 * SUM_BYTES / 1e6 / span.len() as f64;
        format!("{:.0},{:.0},{megabytes:.1}", waits[waits.len() / 2], waits[waits.len() * 99 / 100])
    };
    let spans = [figures(4.0, SILENT_FROM - 1.0), figures(SILENT_FROM - 1.0, 24.0), figures(20.0, SECONDS)];
    format!("{},{},{seed},{}", scenario.name, scenario.round_trip_ms, spans.join(","))
}

fn main() {
    let columns = ["healthy", "moment", "six_down"].map(|span| format!("{span}_p50_ms,{span}_p99_ms,{span}_mb"));
    println!("scenario,round_trip_ms,seed,{}", columns.join(","));
    let row = |scenario, seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.expect("a runtime without threads starts").block_on(run(scenario, seed))
    };
    let wanted: Vec<String> = std::env::args().skip(1).collect();
    let is_wanted = |scenario: &&Scenario| {
        wanted.is_empty() || wanted.contains(&format!("{},{}", scenario.name, scenario.round_trip_ms))
    };
    std::thread::scope(|scope| {
        let runs = SCENARIOS.iter().filter(is_wanted).flat_map(|scenario| [1, 2, 3].map(|seed| (scenario, seed)));
        let rows: Vec<_> = runs.map(|(scenario, seed)| scope.spawn(move || row(scenario, seed))).collect();
        rows.into_iter().for_each(|row| println!("{}", row.join().expect("no run panics")));
    });
}
