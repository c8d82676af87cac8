//! Readers, relays and 40 servers on a simulated clock. Only the queues are the real ones.
//!
//! A server's turn takes `PASS_MS`, and so much more for each query on it. Every sixth is 40% slower, and each stops for up to
//! 60 ms every 5 s or so. Six are silent. Some relays have a fifth more readers than others.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lanternfold_net::queue::{Claim, Limits, Place, Queue};
use lanternfold_protocol::timing::{ATTEMPT_LATE, QUERY_LIFETIME};
use lanternfold_protocol::{Health, Refusal};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

const PASS_MS: f64 = 60.0;
const LARGEST_BATCH: usize = 256;
const MILLISECOND: Duration = Duration::from_millis(1);
/// The round trips from a reader to a relay and from either to the servers, and how long a fold takes on the reader's line.
const TO_A_RELAY: Duration = Duration::from_millis(30);
const TO_THE_SERVERS: Duration = Duration::from_millis(40);
const DOWNLOAD: Duration = Duration::from_millis(28);
const SILENT: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub relays: usize,
    pub ms_a_query: f64,
    /// The part of the readers that use no relay.
    pub direct: f64,
    /// The second in which the six fall silent.
    pub silent_from: f64,
    /// So many times the capacity with six silent is offered for so many seconds, one phase after another.
    pub phases: &'static [(f64, f64)],
}

/// Times are in seconds.
#[derive(Clone, Copy)]
pub struct Read {
    pub began: f64,
    pub took: f64,
    /// How long the attempt that was answered had waited at its relay, unless none was.
    pub queued: Option<f64>,
    pub is_direct: bool,
}

pub struct Run {
    pub capacity: f64,
    pub reads: Vec<Read>,
}

struct Server {
    slowness: f64,
    ms_a_query: f64,
    door: Queue<()>,
    queue: Queue<Option<usize>>,
    scan: Mutex<Scan>,
}

#[derive(Default)]
struct Scan {
    /// In millionths of a turn.
    progress: u64,
    stalled_ms: u32,
    /// By the progress at which each is done, and a number to tell them apart.
    queries: BTreeMap<(u64, u64), oneshot::Sender<()>>,
    arrivals: u64,
}

/// Takes a query off the scan when it is dropped.
struct Riding<'a>(&'a Server, (u64, u64));

impl Drop for Riding<'_> {
    fn drop(&mut self) {
        self.0.scan.lock().queries.remove(&self.1);
    }
}

impl Server {
    fn turn_ms(&self, batch: usize) -> f64 {
        (PASS_MS + self.ms_a_query * batch as f64) * self.slowness
    }

    fn tick(&self, rng: &mut StdRng) {
        let scan = &mut *self.scan.lock();
        if rng.random_ratio(1, 5000) {
            scan.stalled_ms = rng.random_range(10..=60);
        }
        match scan.stalled_ms.checked_sub(1) {
            Some(left) => scan.stalled_ms = left,
            None => scan.progress += (1e6 / self.turn_ms(scan.queries.len())) as u64,
        }
        while let Some(first) = scan.queries.first_entry().filter(|first| first.key().0 <= scan.progress) {
            _ = first.remove().send(());
        }
    }

    async fn answer(&self, relay: Option<usize>, ticket: u32) -> Result<(), Refusal> {
        let deadline = Instant::now() + QUERY_LIFETIME;
        let admitted = match relay {
            None => Some(self.door.enter(Claim { line: (), ticket, is_hedge: false, deadline }).await?),
            Some(_) => None,
        };
        let place = self.queue.enter(Claim { line: relay, ticket, is_hedge: false, deadline }).await?;
        let (done, scanned) = oneshot::channel();
        let _riding = {
            let scan = &mut *self.scan.lock();
            scan.arrivals += 1;
            let key = (scan.progress + 1_000_000, scan.arrivals);
            scan.queries.insert(key, done);
            Riding(self, key)
        };
        _ = scanned.await;
        place.finish();
        admitted.into_iter().for_each(Place::finish);
        Ok(())
    }
}

struct Library {
    servers: Vec<Server>,
    relays: Vec<Queue<u32>>,
    silent_from: Instant,
}

impl Library {
    fn is_silent(&self, share: usize) -> bool {
        share < SILENT && Instant::now() >= self.silent_from
    }

    /// The servers that are not known to be silent, those with the shortest turn first.
    fn in_order(&self) -> Vec<usize> {
        let first = if Instant::now() >= self.silent_from + Health::DOUBTFUL_AFTER { SILENT } else { 0 };
        let mut shares = Vec::from_iter(first..self.servers.len());
        let turn = |server: &Server| server.turn_ms(server.queue.counts().placed + server.queue.counts().waiting);
        shares.sort_by_cached_key(|&share| turn(&self.servers[share]) as u64);
        shares
    }

    /// Asks 34 servers, and others in the place of those that stay silent. Once 32 have answered, further sums do without
    /// the rest if those are late.
    async fn gather(&self, relay: Option<usize>, ticket: u32) -> Result<(), Refusal> {
        let (began, shares) = (Instant::now(), self.in_order());
        let ask = async |at: usize| {
            if at >= 34 {
                sleep(Health::DOUBTFUL_AFTER).await;
                if !shares[..34].iter().any(|&share| self.is_silent(share)) {
                    return std::future::pending().await;
                }
            }
            if self.is_silent(shares[at]) {
                return std::future::pending().await;
            }
            self.servers[shares[at]].answer(relay, ticket).await
        };
        sleep(TO_THE_SERVERS / 2).await;
        let (mut calls, mut answers, mut refusals) = (FuturesUnordered::from_iter((0..shares.len()).map(&ask)), 0, 0);
        while answers < 32 {
            match calls.next().await.expect("some call is out") {
                Ok(()) => answers += 1,
                Err(refusal) if refusals == 2 => return Err(refusal),
                Err(_) => refusals += 1,
            }
        }
        let rest = calls.by_ref().take(2 - refusals).count();
        if timeout(began.elapsed() / 5, rest).await.is_err() || refusals > 0 {
            sleep(TO_THE_SERVERS).await;
        }
        drop(calls);
        sleep(TO_THE_SERVERS / 2).await;
        Ok(())
    }

    /// Returns how long it waited in the queue.
    async fn by_relay(&self, relay: usize, ticket: u32, is_hedge: bool) -> Result<Duration, Refusal> {
        sleep(TO_A_RELAY / 2).await;
        let came = Instant::now();
        let deadline = came + if is_hedge { QUERY_LIFETIME - ATTEMPT_LATE } else { QUERY_LIFETIME };
        let work = async {
            let place = self.relays[relay].enter(Claim { line: ticket, ticket: 0, is_hedge, deadline }).await?;
            let queued = came.elapsed();
            self.gather(Some(relay), ticket).await?;
            place.finish();
            Ok(queued)
        };
        let outcome = timeout_at(deadline, work).await.unwrap_or(Err(Refusal::TimedOut));
        sleep(TO_A_RELAY / 2 + DOWNLOAD * u32::from(outcome.is_ok())).await;
        outcome
    }

    /// A reader tries a second relay if the first refuses or is late, and once more if that had no room for a hedge.
    async fn relayed(&self, [first, second]: [usize; 2], ticket: u32) -> Result<Duration, Refusal> {
        let mut attempt = pin!(self.by_relay(first, ticket, false));
        if first == second {
            return attempt.await;
        }
        let again =
            |is_hedge| sleep(TO_A_RELAY + TO_THE_SERVERS).then(move |()| self.by_relay(second, ticket, is_hedge));
        match timeout(ATTEMPT_LATE, &mut attempt).await {
            Ok(Ok(queued)) => return Ok(queued),
            Ok(Err(_)) => {}
            Err(_) => {
                let outcome = match select(attempt, pin!(again(true))).await {
                    Either::Left((Ok(queued), _)) | Either::Right((Ok(queued), _)) => Ok(queued),
                    Either::Left((Err(_), hedge)) => hedge.await,
                    Either::Right((Err(_), attempt)) => attempt.await,
                };
                if outcome.is_ok() {
                    return outcome;
                }
            }
        }
        again(false).await
    }

    /// It pins with 21 servers, and sends no query if more than 8 of them have no room.
    async fn direct(&self, ticket: u32) -> Result<Duration, Refusal> {
        sleep(TO_THE_SERVERS / 2).await;
        let mut shares = self.in_order();
        shares.shuffle(&mut StdRng::seed_from_u64(ticket.into()));
        let full = shares[..21].iter().filter(|&&share| self.servers[share].door.wards_off(())).count();
        sleep(TO_THE_SERVERS / 2).await;
        if full > 8 {
            return Err(Refusal::Busy);
        }
        timeout(QUERY_LIFETIME, self.gather(None, ticket)).await.unwrap_or(Err(Refusal::TimedOut))?;
        Ok(Duration::ZERO)
    }
}

impl Scenario {
    pub fn run(&self) -> Run {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(self.play())
    }

    async fn play(&self) -> Run {
        let (mut rng, began) = (StdRng::seed_from_u64(self.seed), Instant::now());
        let server = |share: usize| Server {
            slowness: rng.random_range(0.92..1.08) * if share % 6 == 5 { 1.4 } else { 1.0 },
            ms_a_query: self.ms_a_query,
            door: Queue::new(Limits::of_a_door(1)),
            queue: Queue::new(Limits::of_a_scan(64, LARGEST_BATCH)),
            scan: Mutex::default(),
        };
        let relay = |_| Queue::new(Limits::of_a_door(self.relays));
        let library = Arc::new(Library {
            servers: (0..40).map(server).collect(),
            relays: (0..self.relays).map(relay).collect(),
            silent_from: began + Duration::from_secs_f64(self.silent_from),
        });
        let mut turns = Vec::from_iter(library.servers[SILENT..].iter().map(|server| server.turn_ms(LARGEST_BATCH)));
        turns.sort_by(f64::total_cmp);
        let capacity = LARGEST_BATCH as f64 * 1000.0 / turns[31];

        let (scanning, mut stalls) = (library.clone(), StdRng::seed_from_u64(rng.random()));
        tokio::spawn(async move {
            for ticks in 1.. {
                sleep_until(began + MILLISECOND * ticks).await;
                scanning.servers.iter().for_each(|server| server.tick(&mut stalls));
            }
        });
        let (mut from, mut reads) = (0.0, Vec::new());
        for &(times, seconds) in self.phases {
            let mut at = from;
            from += seconds;
            loop {
                at -= rng.random::<f64>().ln() / (times * capacity);
                if at >= from {
                    break;
                }
                sleep_until(began + Duration::from_secs_f64(at)).await;
                let (library, ticket, is_direct) = (library.clone(), rng.random(), rng.random_bool(self.direct));
                let first = rng.random_range(0..self.relays * 11 / 2) % self.relays;
                let tried = [first, (first + rng.random_range(1..self.relays.max(2))) % self.relays];
                reads.push(tokio::spawn(async move {
                    let sent = Instant::now();
                    let outcome = match is_direct {
                        true => library.direct(ticket).await,
                        false => library.relayed(tried, ticket).await,
                    };
                    let queued = outcome.ok().map(|queued| queued.as_secs_f64());
                    Read { began: at, took: sent.elapsed().as_secs_f64(), queued, is_direct }
                }));
            }
        }
        Run { capacity, reads: futures::future::try_join_all(reads).await.unwrap() }
    }
}

impl Run {
    /// Those that began in these seconds.
    pub fn between(&self, from: f64, until: f64) -> Self {
        self.only(|read| (from..until).contains(&read.began))
    }

    pub fn only(&self, is_wanted: impl Fn(&Read) -> bool) -> Self {
        Self { capacity: self.capacity, reads: self.reads.iter().copied().filter(is_wanted).collect() }
    }

    pub fn answered(&self) -> Self {
        self.only(|read| read.queued.is_some())
    }

    pub fn refused(&self) -> Self {
        self.only(|read| read.queued.is_none())
    }

    /// The part of the capacity that was answered in these seconds.
    pub fn goodput(&self, from: f64, until: f64) -> f64 {
        let ended = self.answered().only(|read| (from..until).contains(&(read.began + read.took)));
        ended.reads.len() as f64 / (until - from) / self.capacity
    }

    /// The wait in milliseconds that this part of the reads does not exceed, or 0 if there are none.
    pub fn wait_ms(&self, part: f64) -> u32 {
        let mut waits = Vec::from_iter(self.reads.iter().map(|read| (read.took * 1000.0) as u32));
        waits.sort_unstable();
        waits.get((waits.len().saturating_sub(1) as f64 * part) as usize).copied().unwrap_or(0)
    }

    /// How many were answered after waiting for a place at their relay.
    pub fn queued(&self) -> usize {
        self.reads.iter().filter(|read| read.queued.is_some_and(|queued| queued > 0.0)).count()
    }
}
