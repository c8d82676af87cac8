//! Collecting one slice's sums for one retrieval.
//!
//! The quickest servers are asked for the sums that their number calls for (see [`plan`]). If some are late once the
//! fewest that decode have answered, those are asked for narrower sums, which takes a round trip and no second scan.
//! Other servers scan only in place of ones that refuse, or when too many are late for that.
//!
//! [`Gathering::enough`] is the loop. In it, a *stand-in* is such another server, to *narrow* is to ask for the narrower
//! sums, and a server is *at hand* if it has answered and so can give them.

mod gathered;
mod plan;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
pub use gathered::Gathered;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Answer, AnswerId, Ask, GetSums, Sums};
use lanternfold_protocol::queries::Aimed;
use lanternfold_protocol::timing::SECOND_CHANCE;
use lanternfold_protocol::{Members, Peer, Refusal};
use lanternfold_scheme::{Scheme, Widths};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use self::plan::{LATENESS, Plan, patience};
use crate::gather::ServerRecords;
use crate::gather::outage::{lost, shortfall, until_enough_are_up};
use crate::gather::quorum::{RETRY_PAUSE, TICK, verdict};
use crate::gather::records::{NarrowingCost, Outstanding, Rank, ServerRecord};

/// How many shares to ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Breadth {
    /// All of them, to have spare sums that show up liars.
    Everyone,
    /// As many as their waits make worth asking, the quickest first and never a known liar.
    Fitted,
}

/// Queries that are out with servers. Dropping it cancels those still unanswered.
pub struct Gathering {
    members: Arc<Members>,
    cells: Vec<usize>,
    scheme: Scheme,
    head: Head,
    aim: Bytes,
    ticket: u32,
    plan: Plan,
    /// The best first.
    shares: Vec<Share>,
    calls: FuturesUnordered<BoxFuture<'static, Reply>>,
    gathered: Gathered,
    /// Who answered first for each share.
    servers: BTreeMap<usize, Arc<Peer>>,
    times: Times,
    narrowing_cost: NarrowingCost,
}

/// What the replies so far say about when the others are due.
struct Times {
    started: Instant,
    /// How long an answer may take, going by the first half of them.
    answer_limit: Option<Duration>,
    /// When to do without those that have not answered. Set once the fewest that decode have.
    narrow_at: Option<Instant>,
    /// Requests for further sums: when the first left, how many have, and how long each that is back took.
    narrowed_at: Option<Instant>,
    fetches: usize,
    fetched: Vec<Duration>,
}

struct Share {
    number: usize,
    sealed: Bytes,
    /// The best first.
    replicas: Vec<Replica>,
}

struct Replica {
    peer: Arc<Peer>,
    record: Arc<Mutex<ServerRecord>>,
    rank: Rank,
    stage: Stage,
}

enum Stage {
    /// May be asked from this time on.
    Free(Instant),
    Asked {
        at: Instant,
        expected: Duration,
    },
    /// The server keeps the other sums. `fetching` has each request for some that is out, and when it left.
    Answered {
        id: AnswerId,
        fetching: Vec<(Widths, Instant)>,
    },
    Refused(Refusal),
}

struct Reply {
    /// Positions in `shares` and in that one's `replicas`.
    from: (usize, usize),
    widths: Widths,
    /// With the answer's id if it is the reply to a query.
    outcome: Result<(Sums, Option<AnswerId>), Refusal>,
}

impl Gathering {
    /// `cells` are replicas of the slice.
    pub fn new(
        members: &Arc<Members>,
        cells: &[usize],
        records: &ServerRecords,
        breadth: Breadth,
        Aimed { head, sealed, aim }: &Aimed,
        ticket: u32,
    ) -> Self {
        let (scheme, started) = (members.roster.scheme, Instant::now());
        let replica = |peer: &Arc<Peer>| {
            let record = records.of(peer);
            let rank =
                Some(record.lock()).filter(|known| breadth == Breadth::Everyone || !known.is_convicted())?.rank(peer);
            Some(Replica { peer: peer.clone(), record, rank, stage: Stage::Free(started) })
        };
        let share = |(number, sealed): (usize, &Bytes)| {
            let mut replicas: Vec<_> = cells.iter().filter_map(|&cell| replica(&members.cells[cell][number])).collect();
            // Counting the queries that are out keeps all relays from rushing to whichever replica was quick just now.
            replicas.sort_by_key(|Replica { rank, .. }| {
                (rank.troubled, rank.wait * (rank.queries_out + 1), rank.queries_out)
            });
            (!replicas.is_empty()).then(|| Share { number, sealed: sealed.clone(), replicas })
        };
        let mut shares: Vec<Share> = sealed.iter().enumerate().filter_map(share).collect();
        shares.sort_by_key(|share| share.replicas[0].rank);
        let narrowing_cost = records.narrowing_cost();
        let ranks: Vec<Rank> = shares.iter().map(|share| share.replicas[0].rank).collect();
        let plan = match breadth {
            Breadth::Everyone => Plan::everyone(&scheme),
            Breadth::Fitted => Plan::fitted(&scheme, &ranks, narrowing_cost.get()),
        };
        let (answer_limit, narrow_at, narrowed_at, fetches, fetched) = Default::default();
        let times = Times { started, answer_limit, narrow_at, narrowed_at, fetches, fetched };
        let (members, cells, (calls, gathered, servers)) = (members.clone(), cells.to_vec(), Default::default());
        let (head, aim) = (*head, aim.clone());
        Self {
            members,
            cells,
            scheme,
            head,
            aim,
            ticket,
            plan,
            shares,
            calls,
            gathered,
            servers,
            times,
            narrowing_cost,
        }
    }

    /// The first sums that decode, or why there will be none.
    pub async fn enough(&mut self) -> Result<Gathered, Refusal> {
        let (fewest, mut next_review) = (self.scheme.fewest_answers(), Instant::now());
        while self.servers.len() < fewest || self.gathered.steps(&self.scheme).is_none() {
            let now = Instant::now();
            if next_review <= now {
                match self.check_possible() {
                    Err(Refusal::Busy) if self.give_the_busy_another_chance() => continue,
                    possible => possible?,
                }
                self.ask_more();
                self.narrow();
                next_review = now + if self.times.narrowed_at.is_some() { LATENESS } else { TICK };
            }
            next_review = self.times.narrow_at.filter(|&at| at > now).map_or(next_review, |at| at.min(next_review));
            if self.take_reply(next_review).await.is_err() {
                next_review = Instant::now();
            }
            let elapsed = self.times.started.elapsed();
            if self.servers.len() * 2 >= fewest {
                self.times.answer_limit.get_or_insert(elapsed.mul_f32(1.5) + LATENESS);
            }
            if self.servers.len() >= fewest && self.times.narrow_at.is_none() {
                let patience = patience(elapsed, self.plan.margin, self.narrowing_cost.get());
                self.times.narrow_at = Some(self.times.started + patience);
            }
        }
        self.times.narrowed_at.inspect(|at| self.narrowing_cost.note(at.elapsed()));
        until_enough_are_up(&self.members, &self.cells).await?;
        Ok(self.gathered.clone())
    }

    /// Waits for the spare answers of servers that show signs of life, about as long again, up to `limit`.
    /// Returns all the sums, and by share who gave them.
    pub async fn with_spares(mut self, limit: Duration) -> (Gathered, BTreeMap<usize, Arc<Peer>>) {
        let until = Instant::now() + self.times.started.elapsed().max(Duration::from_millis(300)).min(limit);
        let is_awaited = |share: &Share| !share.replicas.iter().any(Replica::has_answered) && share.is_engaged();
        while Instant::now() < until && self.shares.iter().any(is_awaited) {
            _ = self.take_reply(until.min(Instant::now() + TICK)).await;
        }
        (std::mem::take(&mut self.gathered), std::mem::take(&mut self.servers))
    }

    fn check_possible(&self) -> Result<(), Refusal> {
        let Self { scheme, shares, times, .. } = self;
        lost(&self.members, &self.cells, times.started).map_or(Ok(()), Err)?;
        // More cannot read their queries than can lie about it. So the reader may have spoiled them, to make this wait
        // for a straggler and hold a place that other readers need.
        let is_unreadable =
            |replica: &Replica| matches!(replica.refusal(), Some(Refusal::Malformed | Refusal::Invalid(_)));
        if shares.iter().filter(|share| share.replicas.iter().any(is_unreadable)).count() > scheme.colluders
            && self.servers.len() < scheme.fewest_answers()
            && times.answer_limit.is_some_and(|limit| times.started.elapsed() > 2 * limit)
        {
            return Err(Refusal::Malformed);
        }
        let is_lost = |replica: &Replica| times.started.elapsed() > SECOND_CHANCE && replica.peer.health().is_lost();
        let may_answer = |replica: &Replica| replica.refusal().is_none() && !is_lost(replica);
        let possible = shares.iter().filter(|share| share.replicas.iter().any(may_answer)).count();
        if possible >= scheme.fewest_answers() {
            return Ok(());
        }
        let refusals = shares.iter().filter_map(|share| share.replicas.iter().find_map(Replica::refusal)).cloned();
        Err(match verdict(refusals.collect(), possible, scheme.servers, scheme.write_quorum()) {
            // Overload passes, and an outage needs an operator.
            Refusal::Busy => {
                shortfall(&self.members, &self.cells, |health| !health.is_doubtful()).unwrap_or(Refusal::Busy)
            }
            refusal => refusal,
        })
    }

    /// Once most servers have done their part, those that turned the query away have only fallen behind, and giving up
    /// would waste the others' scans. So they are asked once more, with the ticket that is shed last. Returns whether so.
    fn give_the_busy_another_chance(&mut self) -> bool {
        if self.ticket == 0 || self.servers.len() * 4 < self.scheme.fewest_answers() * 3 {
            return false;
        }
        self.ticket = 0;
        let replicas = self.shares.iter_mut().flat_map(|share| &mut share.replicas);
        for replica in replicas.filter(|replica| replica.refusal() == Some(&Refusal::Busy)) {
            replica.stage = Stage::Free(Instant::now() + TICK);
        }
        true
    }

    /// Sends queries until enough shares are likely to answer, or there is nobody left to ask.
    fn ask_more(&mut self) {
        let (now, fewest) = (Instant::now(), self.scheme.fewest_answers());
        let count = |counts: &dyn Fn(&Share) -> bool| self.shares.iter().filter(|share| counts(share)).count();
        let promising = count(&|share| share.is_promising(&self.times));
        // Early on, a stand-in keeps to the plan. Later it would take a whole scan longer than narrower sums do.
        let mut lacking = match (self.times.answer_limit, self.times.narrow_at) {
            _ if self.plan.asked == self.scheme.servers => self.plan.asked,
            (None, _) => self.plan.asked,
            (Some(_), None) => self.plan.needed.min(fewest + 1),
            (Some(_), Some(_)) => fewest,
        }
        .saturating_sub(promising);
        // Stand-ins may take as long to be turned away, so asking them one by one would keep the reader waiting.
        if count(&|share| share.replicas.iter().any(|replica| replica.refusal() == Some(&Refusal::Busy))) > 2 {
            lacking = self.scheme.servers;
        }
        for at in 0..self.shares.len() {
            while lacking > 0
                && !self.shares[at].is_promising(&self.times)
                && let Some(replica) = self.shares[at].replicas.iter().position(|replica| replica.is_free(now))
            {
                self.ask((at, replica));
                lacking -= usize::from(self.shares[at].is_promising(&self.times));
            }
        }
    }

    fn ask(&mut self, from: (usize, usize)) {
        let Share { sealed, replicas, .. } = &mut self.shares[from.0];
        let (Replica { peer, record, stage, .. }, widths) = (&mut replicas[from.1], self.plan.widths);
        *stage = Stage::Asked { at: Instant::now(), expected: record.lock().expected_wait() };
        let finished = record.lock().take_finished();
        let ask = Ask { finished, ..Ask::new(self.head, sealed.clone(), self.aim.clone(), self.ticket, widths) };
        let (peer, outstanding) = (peer.clone(), Outstanding::new(record.clone()));
        self.calls.push(Box::pin(async move {
            let outcome = peer.call(ask).await.map(|Answer { sums, id, load }| {
                outstanding.answered(load);
                (sums, Some(id))
            });
            Reply { from, widths, outcome }
        }));
    }

    /// Once the stragglers are late, asks the servers at hand for the fewest sums that do without them.
    fn narrow(&mut self) {
        let Self { scheme, shares, gathered, times, .. } = self;
        if times.narrow_at.is_none_or(|at| at > Instant::now()) {
            return;
        }
        let at_hand: Vec<Option<usize>> =
            shares.iter().map(|share| share.replicas.iter().position(|replica| replica.is_at_hand(times))).collect();
        let is_coming = |at: usize, width| {
            gathered.has(width, shares[at].number)
                || at_hand[at].is_some_and(|r| shares[at].replicas[r].is_fetching(width))
        };
        let coming = |width| (0..shares.len()).filter(|&at| is_coming(at, width)).count();
        let sources =
            |width| (0..shares.len()).filter(move |&at| !is_coming(at, width)).filter(|&at| at_hand[at].is_some());
        let Some(steps) = scheme.cheapest_steps(coming, |width| coming(width) + sources(width).count()) else { return };

        let mut wanted = vec![Widths::default(); shares.len()];
        for step in steps.iter().filter(|step| coming(step.width) < step.servers) {
            // One more than is needed, since each of them may stall in its turn.
            sources(step.width)
                .take(step.servers + 1 - coming(step.width))
                .for_each(|at| wanted[at].insert(step.width));
        }
        for (at, widths) in wanted.into_iter().enumerate().filter(|(_, widths)| !widths.is_empty()) {
            self.fetch((at, at_hand[at].expect("only servers at hand are sources")), widths);
        }
    }

    fn fetch(&mut self, from: (usize, usize), widths: Widths) {
        let Replica { peer, stage, .. } = &mut self.shares[from.0].replicas[from.1];
        let Stage::Answered { id, fetching } = stage else { return };
        fetching.push((widths, Instant::now()));
        self.times.narrowed_at.get_or_insert_with(Instant::now);
        self.times.fetches += 1;
        let (peer, request) = (peer.clone(), GetSums { answer: *id, widths });
        self.calls.push(Box::pin(async move {
            Reply { from, widths, outcome: peer.call(request).await.map(|sums| (sums, None)) }
        }));
    }

    /// Takes in the next reply, if one comes in time. An error means that the plans need another look.
    async fn take_reply(&mut self, until: Instant) -> Result<(), ()> {
        let reply =
            async { if self.calls.is_empty() { std::future::pending().await } else { self.calls.next().await } };
        let Ok(Some(Reply { from, widths, outcome })) = timeout_at(until, reply).await else { return Ok(()) };
        let Share { number, replicas, .. } = &mut self.shares[from.0];
        let replica = &mut replicas[from.1];
        let is_sound = |Sums(sums): &Sums| {
            sums.len() == widths.len() && sums.iter().all(|sum| sum.masked.len() == self.scheme.answer_bytes())
        };
        let (Sums(sums), id) = match outcome {
            Ok((sums, id)) if is_sound(&sums) => (sums, id),
            outcome => {
                replica.stage = match outcome.err().unwrap_or(Refusal::Malformed) {
                    // The same share gets the same bytes again, which shows it nothing new. Sums that are missing were
                    // kept no longer.
                    refusal if refusal.is_passing() || refusal == Refusal::Missing => {
                        Stage::Free(Instant::now() + RETRY_PAUSE)
                    }
                    refusal => Stage::Refused(refusal),
                };
                return Err(());
            }
        };
        widths
            .iter()
            .zip(sums)
            .for_each(|(width, sum)| self.gathered.insert(width, *number, sum, replica.peer.node.key));
        match (id, &mut replica.stage) {
            (Some(id), stage) => {
                *stage = Stage::Answered { id, fetching: Vec::new() };
                self.servers.entry(*number).or_insert_with(|| replica.peer.clone());
            }
            (None, Stage::Answered { fetching, .. }) => {
                self.times
                    .fetched
                    .extend(fetching.extract_if(.., |(out, _)| *out == widths).map(|(_, at)| at.elapsed()));
            }
            (None, _) => {}
        }
        Ok(())
    }
}

impl Drop for Gathering {
    fn drop(&mut self) {
        for replica in self.shares.iter().flat_map(|share| &share.replicas) {
            if let Stage::Answered { id, .. } = replica.stage {
                replica.record.lock().finish(id);
            }
        }
    }
}

impl Times {
    /// Lateness is judged against the other requests, since on a full link all of them are slow.
    fn is_fetch_late(&self, since: Instant) -> bool {
        let middle = self.fetched.get(self.fetches / 2);
        middle.is_some_and(|&middle| since.elapsed() > 2 * middle + LATENESS)
    }
}

impl Share {
    /// Whether a server of it has been asked, and shows signs of life.
    fn is_engaged(&self) -> bool {
        self.replicas.iter().any(|replica| matches!(replica.stage, Stage::Asked { .. }) && !replica.is_doubtful())
    }

    fn is_promising(&self, times: &Times) -> bool {
        self.replicas.iter().any(|replica| replica.is_at_hand(times) || replica.is_expected(times))
    }
}

impl Replica {
    fn is_free(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Free(from) if from <= now)
    }

    /// Whether its answer is on its way. A server that is merely as slow as ever is not late: asking another in its
    /// place would only load those that are slower still.
    fn is_expected(&self, times: &Times) -> bool {
        let Stage::Asked { at, expected } = self.stage else { return false };
        let is_in_time = |limit: Duration| at.elapsed() <= limit.max(expected.mul_f32(1.5) + LATENESS);
        times.answer_limit.is_none_or(is_in_time) && !self.is_doubtful()
    }

    fn has_answered(&self) -> bool {
        matches!(self.stage, Stage::Answered { .. })
    }

    /// Whether it has answered, and can be counted on for further sums.
    fn is_at_hand(&self, times: &Times) -> bool {
        let Stage::Answered { fetching, .. } = &self.stage else { return false };
        !fetching.iter().any(|&(_, since)| times.is_fetch_late(since) || self.is_doubtful())
    }

    fn is_fetching(&self, width: usize) -> bool {
        matches!(&self.stage, Stage::Answered { fetching, .. } if fetching.iter().any(|(out, _)| out.contains(width)))
    }

    fn is_doubtful(&self) -> bool {
        self.peer.health().is_doubtful()
    }

    fn refusal(&self) -> Option<&Refusal> {
        if let Stage::Refused(refusal) = &self.stage { Some(refusal) } else { None }
    }
}
