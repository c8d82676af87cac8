//! Collecting one slice's answers to one retrieval.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use lanternfold_catalog::Head;
use lanternfold_protocol::messages::{Answer, Ask};
use lanternfold_protocol::{Fleet, Peer, Refusal};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::Standings;
use crate::quorum::{RETRY_PAUSE, SECOND_CHANCE, verdict};
use crate::standing::{Outstanding, Standing};

const TICK: Duration = Duration::from_millis(10);
/// An answer is late after half as long again as it took half of the others, or as it usually takes, and this more.
/// A server that is merely slow as ever is not late: hedging for it would only load those that are slower still.
const LATENESS: Duration = Duration::from_millis(8);

/// How many shares to ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Breadth {
    /// All of them, to have spare answers that show up liars.
    Everyone,
    /// Those needed and this many more, the quickest first and never a known liar. Every scan saved is a server's
    /// time for another retrieval. The other queries are held back, to send if an answer is late.
    Spare(usize),
}

/// Queries that are out with servers. Dropping it cancels those still unanswered.
pub struct Gathering {
    scheme: Scheme,
    wanted: usize,
    started: Instant,
    next_review: Instant,
    /// How long an answer may take before another server is asked too.
    patience: Option<Duration>,
    /// The best first.
    shares: Vec<Share>,
    calls: FuturesUnordered<BoxFuture<'static, Reply>>,
    answers: Vec<(usize, Answer)>,
    /// Who gave each answer.
    servers: Vec<Arc<Peer>>,
}

/// A place in `shares`, which of its replicas was asked, and what came of it.
type Reply = (usize, usize, Result<Answer, Refusal>);

struct Share {
    number: usize,
    ask: Ask,
    answered: bool,
    /// The best first.
    replicas: Vec<Replica>,
}

struct Replica {
    peer: Arc<Peer>,
    standing: Arc<Mutex<Standing>>,
    stage: Stage,
}

enum Stage {
    /// May be asked from this time on.
    Free(Instant),
    /// When, and how long its answers usually took then.
    Asked(Instant, Duration),
    Refused(Refusal),
}

impl Gathering {
    /// `sealed` has one query for each share, and `cells` are replicas of the slice.
    pub fn new(
        fleet: &Fleet,
        cells: &[usize],
        standings: &Standings,
        breadth: Breadth,
        head: Head,
        sealed: &[Bytes],
        ticket: u32,
    ) -> Self {
        let (scheme, started) = (fleet.roster.scheme, Instant::now());
        let share = |(number, sealed): (usize, &Bytes)| {
            let peers = cells.iter().map(|&cell| &fleet.cells[cell][number]);
            let replicas = peers.map(|peer| Replica {
                peer: peer.clone(),
                standing: standings.of(peer),
                stage: Stage::Free(started),
            });
            let trusted =
                replicas.filter(|replica| breadth == Breadth::Everyone || !replica.standing.lock().is_convicted());
            let mut replicas: Vec<_> = trusted.collect();
            // Counting the queries that are out keeps all relays from rushing to whichever replica was quick just now.
            replicas.sort_by_cached_key(|replica| {
                let rank = replica.rank();
                (rank.troubled, rank.wait * (rank.queries_out + 1), rank.queries_out)
            });
            Share { number, ask: Ask { head, sealed: sealed.clone(), ticket }, answered: false, replicas }
        };
        let mut shares: Vec<Share> = sealed.iter().enumerate().map(share).collect();
        shares.sort_by_cached_key(|share| share.replicas.first().map(Replica::rank));
        let wanted = match breadth {
            Breadth::Everyone => scheme.servers,
            Breadth::Spare(spare) => scheme.answers_needed() + spare,
        };
        let (calls, answers, servers) = Default::default();
        Self { scheme, wanted, started, next_review: started, patience: None, shares, calls, answers, servers }
    }

    /// The first answers that decode, or why there will not be that many.
    pub async fn enough(&mut self) -> Result<Vec<(usize, Answer)>, Refusal> {
        let needed = self.scheme.answers_needed();
        while self.answers.len() < needed {
            if self.next_review <= Instant::now() {
                self.check_possible()?;
                self.ask_more();
                self.next_review = Instant::now() + TICK;
            }
            self.take_reply(self.next_review).await;
            if self.patience.is_none() && self.answers.len() * 2 >= needed {
                self.patience = Some(self.started.elapsed().mul_f32(1.5) + LATENESS);
            }
        }
        Ok(self.answers.clone())
    }

    /// Waits for the spare answers of servers that show signs of life, about as long again.
    /// Returns all the answers, and who gave each.
    pub async fn with_spares(mut self) -> (Vec<(usize, Answer)>, Vec<Arc<Peer>>) {
        let until = Instant::now() + self.started.elapsed().max(Duration::from_millis(300));
        while Instant::now() < until && self.shares.iter().any(|share| !share.answered && share.is_promising(None)) {
            self.take_reply(until.min(Instant::now() + TICK)).await;
        }
        (self.answers, self.servers)
    }

    fn check_possible(&self) -> Result<(), Refusal> {
        let Self { scheme, shares, .. } = self;
        let is_lost = |replica: &Replica| self.started.elapsed() > SECOND_CHANCE && replica.peer.health().is_lost();
        let may_answer = |replica: &Replica| replica.refusal().is_none() && !is_lost(replica);
        let possible = shares.iter().filter(|share| share.answered || share.replicas.iter().any(may_answer)).count();
        if possible >= scheme.answers_needed() {
            return Ok(());
        }
        let refusals = shares.iter().filter_map(|share| share.replicas.iter().find_map(Replica::refusal)).cloned();
        Err(verdict(refusals.collect(), possible, scheme.servers, scheme.answers_needed()))
    }

    /// Asks until `wanted` shares have answered or are likely to, or there is nobody left to ask.
    fn ask_more(&mut self) {
        let (now, patience) = (Instant::now(), self.patience);
        let mut lacking =
            self.wanted.saturating_sub(self.shares.iter().filter(|share| share.is_promising(patience)).count());
        for (place, share) in self.shares.iter_mut().enumerate() {
            if lacking == 0 {
                break;
            }
            while !share.is_promising(patience)
                && let Some(at) =
                    share.replicas.iter().position(|r| matches!(r.stage, Stage::Free(from) if from <= now))
            {
                let replica = &mut share.replicas[at];
                replica.stage = Stage::Asked(now, replica.standing.lock().usual_wait());
                let (peer, ask, outstanding) =
                    (replica.peer.clone(), share.ask.clone(), Outstanding::new(replica.standing.clone()));
                self.calls.push(Box::pin(async move {
                    (place, at, peer.call(ask).await.inspect(|_| outstanding.answered()))
                }));
                lacking = lacking.saturating_sub(usize::from(share.is_promising(patience)));
            }
        }
    }

    async fn take_reply(&mut self, until: Instant) {
        let reply =
            async { if self.calls.is_empty() { std::future::pending().await } else { self.calls.next().await } };
        let Ok(Some((place, at, outcome))) = timeout_at(until, reply).await else { return };
        let share = &mut self.shares[place];
        share.replicas[at].stage = match outcome {
            Ok(answer) if answer.masked.len() == self.scheme.answer_bytes() => {
                if !std::mem::replace(&mut share.answered, true) {
                    self.answers.push((share.number, answer));
                    self.servers.push(share.replicas[at].peer.clone());
                }
                return;
            }
            Ok(_) => Stage::Refused(Refusal::Malformed),
            // The same share gets the same bytes again, which shows it nothing new.
            Err(refusal) if refusal.is_passing() => Stage::Free(Instant::now() + RETRY_PAUSE),
            // Most servers have already done their part, so this one has only fallen behind. Giving up would waste
            // their scans, and with no server to spare would fail the retrieval. It goes to the front of the queue.
            Err(Refusal::Busy) if self.answers.len() * 4 >= self.scheme.answers_needed() * 3 => {
                share.ask.ticket = 0;
                Stage::Free(Instant::now() + TICK)
            }
            Err(Refusal::Busy) => {
                // Each stand-in may take as long to refuse, so asking them one by one would keep the reader waiting.
                self.wanted += 2;
                Stage::Refused(Refusal::Busy)
            }
            Err(refusal) => Stage::Refused(refusal),
        };
        self.next_review = Instant::now();
    }
}

impl Share {
    fn is_promising(&self, patience: Option<Duration>) -> bool {
        let is_expected = |replica: &Replica| match replica.stage {
            Stage::Asked(at, usual) => {
                patience.is_none_or(|patience| at.elapsed() <= patience.max(usual.mul_f32(1.5) + LATENESS))
                    && !replica.peer.health().is_doubtful()
            }
            _ => false,
        };
        self.answered || self.replicas.iter().any(is_expected)
    }
}

impl Replica {
    fn rank(&self) -> crate::standing::Rank {
        self.standing.lock().rank(&self.peer)
    }

    fn refusal(&self) -> Option<&Refusal> {
        if let Stage::Refused(refusal) = &self.stage { Some(refusal) } else { None }
    }
}
