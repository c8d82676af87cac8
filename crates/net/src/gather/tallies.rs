//! What a relay tells operators of each server: how long it takes, how often it is asked and is last, and its bytes.
//!
//! Nothing here steers whom a relay asks. Servers can read the outcome, so nothing here knows a probe from a reader's
//! retrieval, and a retrieval counts only once it is over. This file times the calls, and [`minute`] judges them.
//!
//! A retrieval ends with its last needed answer, so by its calls alone a server that takes ten times as long as the others
//! looks hardly slower than they. So now and then a call that is no longer needed is *followed* to its end.

mod minute;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Answer, AnswerId, Sums};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::runtime::{Instant, spawn, timeout_at};
use lanternfold_protocol::timing::QUERY_LIFETIME;
use lanternfold_protocol::waits::Waits;
use parking_lot::Mutex;

use self::minute::{Call, Minute};

/// One relay's tallies.
#[derive(Clone)]
pub struct Tallies(Arc<Mutex<Minute>>);

/// One retrieval's part in them. The default counts nothing.
#[derive(Default)]
pub struct Tally(Option<Arc<Mutex<Retrieval>>>);

/// It is added to the tallies when its gathering and all of its calls are gone.
struct Retrieval {
    tallies: Tallies,
    /// Only plain retrievals' waits are alike enough to be compared.
    is_timed: bool,
    has_enough: bool,
    /// The share and the bytes of each reply, in the order in which they came.
    replies: Vec<(usize, usize)>,
    calls: Vec<Call>,
    unneeded: Vec<Query>,
}

struct Query {
    share: usize,
    asked: Instant,
    answer: BoxFuture<'static, Result<Answer, Refusal>>,
    release: Box<dyn FnOnce(AnswerId) + Send>,
}

/// Tells its retrieval of a query that is dropped before its answer.
struct Timed(Arc<Mutex<Retrieval>>, Option<Query>);

impl Default for Tallies {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Minute::new(Instant::now()))))
    }
}

impl Tallies {
    /// For a gathering that is about to begin.
    pub fn begin(&self, span: Span) -> Tally {
        let (replies, calls, unneeded) = Default::default();
        let (tallies, is_timed) = (self.clone(), span == Span::Documents);
        Tally(Some(Arc::new(Mutex::new(Retrieval { tallies, is_timed, has_enough: false, replies, calls, unneeded }))))
    }

    /// By share. It is empty after a minute without retrievals.
    pub fn waits(&self) -> Vec<Waits> {
        self.0.lock().waits(Instant::now())
    }
}

impl Tally {
    /// Times a query from now. If its answer is followed, `release` is told of it, since nobody will want its other sums.
    pub(crate) fn time<F, R>(&self, share: usize, answer: F, release: R) -> BoxFuture<'static, F::Output>
    where
        F: Future<Output = Result<Answer, Refusal>> + Send + 'static,
        R: FnOnce(AnswerId) + Send + 'static,
    {
        let Some(retrieval) = self.0.as_ref().filter(|it| it.lock().is_timed) else { return answer.boxed() };
        let query = Query { share, asked: Instant::now(), answer: answer.boxed(), release: Box::new(release) };
        Timed(retrieval.clone(), Some(query)).answer().boxed()
    }

    /// A reply has brought these sums.
    pub(crate) fn note_sums(&self, share: usize, sums: &Sums) {
        self.0.iter().for_each(|retrieval| retrieval.lock().replies.push((share, bytes_of(sums))));
    }

    /// The sums that have come decode.
    pub(crate) fn note_enough(&self) {
        self.0.iter().for_each(|retrieval| retrieval.lock().has_enough = true);
    }
}

impl Timed {
    async fn answer(mut self) -> Result<Answer, Refusal> {
        let query = self.1.as_mut().expect("it is awaited once");
        let answer = (&mut query.answer).await;
        // A refusal shows in the server's own status and metrics.
        if answer.is_ok() {
            self.0.lock().calls.push(query.until_now(true));
        }
        self.1 = None;
        answer
    }
}

impl Drop for Timed {
    fn drop(&mut self) {
        let (Some(query), mut retrieval) = (self.1.take(), self.0.lock()) else { return };
        retrieval.calls.push(query.until_now(false));
        if retrieval.has_enough {
            retrieval.unneeded.push(query);
        }
    }
}

impl Drop for Retrieval {
    fn drop(&mut self) {
        let (mut minute, now) = (self.tallies.0.lock(), Instant::now());
        self.replies.iter().for_each(|&(share, bytes)| minute.note_bytes(share, bytes, now));
        let last = self.replies.last().filter(|_| self.has_enough).map(|&(share, _)| share);
        let Some(allowed) = minute.note_retrieval(&self.calls, last, now) else { return };
        for mut query in self.unneeded.drain(..).filter(|query| minute.begin_following(query.share, now)) {
            let tallies = self.tallies.clone();
            spawn(async move {
                let outcome = timeout_at(query.asked + QUERY_LIFETIME, &mut query.answer).await;
                let (call, mut minute) = (query.until_now(!matches!(outcome, Ok(Err(_)))), tallies.0.lock());
                minute.end_following(call, allowed);
                if let Ok(Ok(answer)) = outcome {
                    minute.note_bytes(call.share, bytes_of(&answer.sums), call.ended);
                    drop(minute);
                    (query.release)(answer.id);
                }
            });
        }
    }
}

impl Query {
    fn until_now(&self, is_whole: bool) -> Call {
        Call { share: self.share, asked: self.asked, ended: Instant::now(), is_whole }
    }
}

fn bytes_of(Sums(sums): &Sums) -> usize {
    sums.iter().map(|sum| sum.masked.len()).sum()
}
