//! Answering for ranges of the wide rows from the disk, in passes that all who need the same pieces share.
//!
//! Such queries form a [`circle`]. In a short class they are those for one range. In the long classes they are those for
//! all the ranges of one stripe, since a row of one document has all of those in one piece.
//!
//! A pass for a long class may take longer than any call. So its query is *kept* for a while, and goes on where it was when the
//! same bytes come again. Losing one costs only its pass.

mod circle;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanternfold_protocol::ranges::Range;
use lanternfold_protocol::timing::{ATTEMPT_LATE, QUERY_LIFETIME, QUEUE_WAIT, READ_PATIENCE};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::{Account, AccountId, Refusal};
use lanternfold_scheme::Scheme;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use self::circle::{Circle, Job, Memory};
use crate::scan::Chores;
use crate::work::Work;

/// So many circles of each kind read at once. Those of a short class keep their place, or all would end late together.
const CIRCLES_AT_ONCE: usize = 2;
/// For all queries of the long classes together. With 50,000 rows that is about 500.
const LONG_QUERIES_KIB: usize = 1 << 20;

/// For each piece, its coefficient in each lane.
pub(crate) type Terms = BTreeMap<Digest, Vec<u8>>;

/// The slots of a short class and the number of the range, or `None` and the number of the stripe.
type CircleId = (Option<usize>, usize);

/// Where the pieces come from.
pub(crate) trait Rows {
    /// Those under these roots, end to end, or why one of them cannot be had. The work of checking them is charged to `chores`.
    async fn pieces(&self, roots: &[Digest], chores: &Chores) -> Result<Vec<Bytes>, Refusal>;
}

/// What tells a query from every other.
#[derive(Clone, Copy)]
pub(crate) struct Asked<'a> {
    pub account: &'a Arc<Account>,
    pub range: Range,
    /// Of all that its totals follow from.
    pub digest: Digest,
}

/// A server's circles.
pub(crate) struct Passes {
    scheme: Scheme,
    circles: Mutex<BTreeMap<CircleId, Weak<Circle>>>,
    /// For the short classes and for the long ones.
    places: [Semaphore; 2],
    kept: Mutex<BTreeMap<(AccountId, Digest), Kept>>,
    long_kibibytes: Arc<Semaphore>,
    purges: AtomicU64,
}

struct Kept {
    job: Arc<Job>,
    began: Instant,
    last_asked: Instant,
}

/// A call for a kept query. One that has got through little is quicker to begin again than to keep.
struct Call<'a>(&'a Passes, (AccountId, Digest));

impl Passes {
    pub fn new(scheme: Scheme) -> Self {
        let (circles, kept, places) = (Mutex::default(), Mutex::default(), [CIRCLES_AT_ONCE; 2].map(Semaphore::new));
        Self {
            scheme,
            circles,
            places,
            kept,
            long_kibibytes: Semaphore::new(LONG_QUERIES_KIB).into(),
            purges: 0.into(),
        }
    }

    /// Each lane's total over `terms`, end to end, written over `totals`.
    pub async fn totals(
        &self,
        (rows, work): (&impl Rows, &Work),
        asked: Asked<'_>,
        terms: Terms,
        totals: Vec<u8>,
    ) -> Result<Vec<u8>, Refusal> {
        let Asked { account, range, digest } = asked;
        let set_aside = |bytes: usize| {
            let take = || self.long_kibibytes.clone().try_acquire_many_owned(bytes.div_ceil(1024) as u32);
            let of_all = (!range.is_short()).then(take).transpose().map_err(|_| Refusal::Busy)?;
            Ok::<Memory, _>((account.reserve(bytes)?, of_all))
        };
        let job = self.circle_of(range).join(&self.scheme, terms, totals, set_aside)?;
        if !range.is_short() {
            let kept = Kept { job, began: Instant::now(), last_asked: Instant::now() };
            let job = self.kept.lock().entry((account.id(), digest)).or_insert(kept).job.clone();
            return self.go_on_with((rows, work), asked, job).await;
        }
        // In this order nobody has more than a few in any line.
        let turn = async { (account.take_turn().await, job.circle.lead().await, self.places[0].acquire().await) };
        if let Some(turn) = job.unless_finished(timeout(QUEUE_WAIT, turn)).await {
            let (_turn, mut leader, _place) = turn.map_err(|_| Refusal::Busy)?;
            while !job.is_finished() {
                leader.step(&self.scheme, rows, &work.short_ranges).await;
            }
        }
        job.totals(std::mem::take)
    }

    /// The same for a query that was kept. It needs no lease any more: its rows were there to be read when it first came.
    pub async fn go_on(&self, with: (&impl Rows, &Work), asked: Asked<'_>) -> Option<Result<Vec<u8>, Refusal>> {
        let job = self.kept.lock().get(&(asked.account.id(), asked.digest))?.job.clone();
        Some(self.go_on_with(with, asked, job).await)
    }

    async fn go_on_with(
        &self,
        (rows, work): (&impl Rows, &Work),
        asked: Asked<'_>,
        job: Arc<Job>,
    ) -> Result<Vec<u8>, Refusal> {
        let _call = Call(self, (asked.account.id(), asked.digest));
        let lead = async {
            let Some(mut leader) = job.unless_finished(job.circle.lead()).await else { return };
            while !job.is_finished() {
                let _place = self.places[1].acquire().await;
                leader.step(&self.scheme, rows, &work.long_ranges).await;
            }
        };
        timeout(QUERY_LIFETIME, lead).await.map_err(|_| Refusal::TimedOut)?;
        // The other servers may need longer, and then this one is asked again.
        job.totals(|totals| totals.clone())
    }

    /// Drops the queries that nobody has asked for in a reader's patience, or all if the count of
    /// [`purges`](super::Leases::purges) has changed: their totals may hold what was purged.
    pub fn expire(&self, purges: u64) {
        let may_stay = self.purges.swap(purges, Relaxed) == purges;
        self.kept.lock().retain(|_, kept| may_stay && kept.last_asked.elapsed() < READ_PATIENCE + QUERY_LIFETIME);
    }

    fn circle_of(&self, range: Range) -> Arc<Circle> {
        let (mut circles, number) = (self.circles.lock(), usize::from(range.number));
        circles.retain(|_, circle| circle.strong_count() > 0);
        let key =
            if range.is_short() { (Some(range.class.slots()), number) } else { (None, number / self.scheme.seats) };
        let known = circles.entry(key).or_default();
        let circle = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&circle);
        circle
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let Self(passes, key) = self;
        let mut all = passes.kept.lock();
        match all.get_mut(key) {
            Some(kept) if kept.began.elapsed() >= ATTEMPT_LATE && !kept.job.has_failed() => {
                kept.last_asked = Instant::now()
            }
            _ => _ = all.remove(key),
        }
    }
}

#[cfg(test)]
mod tests;
