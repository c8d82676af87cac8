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
use tokio::time::{Instant, timeout, timeout_at};

use crate::quorum::{RETRY_PAUSE, SECOND_CHANCE, verdict};

const TICK: Duration = Duration::from_millis(10);

/// Queries that are out with servers. Dropping it cancels those still unanswered.
pub struct Gathering {
    scheme: Scheme,
    started: Instant,
    shares: Vec<Share>,
    calls: FuturesUnordered<BoxFuture<'static, Reply>>,
    answers: Vec<(usize, Answer)>,
    /// Who gave each answer.
    servers: Vec<Arc<Peer>>,
}

/// A share, which of its replicas was asked, and what came of it.
type Reply = (usize, usize, Result<Answer, Refusal>);

struct Share {
    ask: Ask,
    answered: bool,
    replicas: Vec<Replica>,
}

struct Replica {
    peer: Arc<Peer>,
    stage: Stage,
}

enum Stage {
    /// May be asked from this time on.
    Free(Instant),
    Asked,
    Refused(Refusal),
}

impl Gathering {
    /// `sealed` has one query for each share, and `cells` are the slice's replicas.
    pub fn new(fleet: &Fleet, cells: &[usize], head: Head, sealed: &[Bytes], ticket: u32) -> Self {
        let started = Instant::now();
        let share = |(share, sealed): (usize, &Bytes)| {
            let replicas = cells
                .iter()
                .map(|&cell| Replica { peer: fleet.cells[cell][share].clone(), stage: Stage::Free(started) });
            Share { ask: Ask { head, sealed: sealed.clone(), ticket }, answered: false, replicas: replicas.collect() }
        };
        let shares = sealed.iter().enumerate().map(share).collect();
        Self {
            scheme: fleet.roster.scheme,
            started,
            shares,
            calls: FuturesUnordered::new(),
            answers: Vec::new(),
            servers: Vec::new(),
        }
    }

    /// The first answers that decode, or why there will not be that many.
    pub async fn enough(&mut self) -> Result<Vec<(usize, Answer)>, Refusal> {
        let needed = self.scheme.answers_needed();
        while self.answers.len() < needed {
            self.ask_more();
            self.next().await;
            let possible = self.shares.iter().filter(|share| share.is_possible(self.started)).count();
            if possible < needed {
                let replicas = self.shares.iter().flat_map(|share| share.replicas.last());
                let refusals =
                    replicas.filter_map(|r| if let Stage::Refused(why) = &r.stage { Some(why.clone()) } else { None });
                return Err(verdict(refusals.collect(), possible, self.scheme.servers, needed));
            }
        }
        Ok(self.answers.clone())
    }

    /// Waits for the spare answers of servers that show signs of life, about as long again.
    /// Returns all the answers, and who gave each.
    pub async fn with_spares(mut self) -> (Vec<(usize, Answer)>, Vec<Arc<Peer>>) {
        let until = Instant::now() + self.started.elapsed().max(Duration::from_millis(300));
        while self.shares.iter().any(|share| !share.answered && share.is_promising()) {
            if timeout_at(until, self.next()).await.is_err() {
                break;
            }
        }
        (self.answers, self.servers)
    }

    fn ask_more(&mut self) {
        let now = Instant::now();
        for (number, share) in self.shares.iter_mut().enumerate().filter(|(_, share)| !share.is_promising()) {
            let free = share
                .replicas
                .iter_mut()
                .enumerate()
                .find(|(_, r)| matches!(r.stage, Stage::Free(from) if from <= now));
            if let Some((at, replica)) = free {
                replica.stage = Stage::Asked;
                let (peer, ask) = (replica.peer.clone(), share.ask.clone());
                self.calls.push(Box::pin(async move { (number, at, peer.call(ask).await) }));
            }
        }
    }

    /// Takes in one reply, or lets a moment pass.
    async fn next(&mut self) {
        let reply =
            async { if self.calls.is_empty() { std::future::pending().await } else { self.calls.next().await } };
        let Ok(Some((number, at, outcome))) = timeout(TICK, reply).await else { return };
        let share = &mut self.shares[number];
        match outcome {
            Ok(answer) if answer.masked.len() != self.scheme.answer_bytes() => {
                share.replicas[at].stage = Stage::Refused(Refusal::Malformed);
            }
            Ok(_) if share.answered => {}
            Ok(answer) => {
                share.answered = true;
                self.answers.push((number, answer));
                self.servers.push(share.replicas[at].peer.clone());
            }
            // The same share gets the same bytes again, which shows it nothing new.
            Err(refusal) if refusal.is_passing() => {
                share.replicas[at].stage = Stage::Free(Instant::now() + RETRY_PAUSE)
            }
            Err(refusal) => share.replicas[at].stage = Stage::Refused(refusal),
        }
    }
}

impl Share {
    fn is_promising(&self) -> bool {
        self.answered || self.replicas.iter().any(|r| matches!(r.stage, Stage::Asked) && !r.peer.health().is_doubtful())
    }

    fn is_possible(&self, started: Instant) -> bool {
        let is_lost = |replica: &Replica| started.elapsed() > SECOND_CHANCE && replica.peer.health().is_lost();
        self.answered || self.replicas.iter().any(|r| !matches!(r.stage, Stage::Refused(_)) && !is_lost(r))
    }
}
