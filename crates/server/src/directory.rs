//! Look-ups. A server derives its pieces of the directory from the manifests, so it has them as soon as it has applied a
//! snapshot, whatever else it lacks. They are in memory only.
//!
//! The look-ups that wait share [each pass](BucketQueries::scan), on the threads of the server's scanner.

use std::sync::Arc;

use lanternfold_net::gather::history::Update;
use lanternfold_net::queue::{Claim, Limits, Queue};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    BucketQueries, CodedDirectory, Directory, Fork, Index, Part, PublicCatalog, Summary,
};
use lanternfold_protocol::messages::Ask;
use lanternfold_protocol::timing::{QUERY_LIFETIME, USUAL_CALL};
use lanternfold_protocol::trust::PublicKey;
use lanternfold_scheme::{Query, QueryLengthError, Scheme};
use tokio::time::Instant;

use crate::Server;
use crate::inventory::RETAINED_OF_A_BACKLOG;
use crate::scan::{Circle, Pass, Scanner, Totals};

/// A larger batch would answer no more a second. If each is for a search's results, a unit takes a few milliseconds.
const PLACES: usize = 64;
/// As that of the documents. The peak's look-ups take a small part of what that allows them, so they hardly wait.
const WEIGHT: f64 = 1.0;

/// A server's look-ups: those that wait, and those that are on the scanner.
pub struct LookUps {
    /// Each relay has a line of its own, and readers without one share another.
    queue: Queue<Option<PublicKey>>,
    circle: Circle<Lanes>,
}

/// A pass over the directory has a unit for each lane.
struct Lanes(Scheme);

/// The directory after an update.
pub struct Derived {
    pub plain: Directory,
    /// For making outsets.
    pub index: Index,
    /// For each of its last manifests, as many as are retained.
    pub coded: Vec<Arc<CodedDirectory>>,
}

impl Server {
    /// Takes the directory out of an update, and brings it up to date. After a start that takes long, so it holds no lock.
    pub(crate) async fn derive(&self, update: Update<PublicCatalog>) -> Result<(Update<Summary>, Derived), Refusal> {
        let Update { checkpoint, manifests, .. } = update;
        let ((checkpoint, anew), share) = (checkpoint.map(PublicCatalog::into_parts).unzip(), self.share);
        let mut before = self.inventory.lock().newest_directory();
        let held = || Some((before.as_ref()?.0.clone(), self.inventory.lock().index.clone()));
        let (mut plain, index) =
            anew.map(|(plain, index)| (plain, Arc::new(index))).or_else(held).ok_or(Refusal::Behind)?;
        let (outsets, newest) = (self.outsets.clone(), manifests.last().map_or(0, |newest| newest.number));
        let derive = move || {
            let (mut index, mut coded) = (Arc::unwrap_or_clone(index), Vec::new());
            for (done, manifest) in manifests.iter().enumerate() {
                plain.apply(manifest)?;
                index.apply(manifest)?;
                outsets.note(manifest, &index, newest);
                if manifests.len() - done <= RETAINED_OF_A_BACKLOG {
                    let last = before.as_ref().map(|(plain, coded)| (plain, &**coded));
                    let next = Arc::new(CodedDirectory::new(&plain, share, last));
                    before = Some((plain.clone(), next.clone()));
                    coded.push(next);
                }
            }
            Ok::<_, Fork>((Update { checkpoint, sections: Vec::new(), manifests }, Derived { plain, index, coded }))
        };
        // Readers wait for this one, so it is the next commit that is held back. But not for all that a start takes.
        Ok(self.work.writes.owe_for(USUAL_CALL, derive).await?)
    }

    /// Each lane's total for the bundle of queries in `ask`.
    pub(crate) async fn look_up(&self, ask: &Ask, prepared: &Query) -> Result<Vec<u8>, Refusal> {
        let (id, span) = (ask.head.id, ask.span);
        let directory = self.soon(|inventory| inventory.directory_at(id)).await??;
        let (scheme, stripes) = (ask.axes.scheme(&self.scheme), ask.axes.stripes(directory.stripes()));
        let invalid = |error: QueryLengthError| Refusal::Invalid(error.to_string());
        let queries = span.finish(&scheme, self.share, prepared, &ask.aim, stripes).map_err(invalid)?;
        let expand = || queries.iter().map(|query| scheme.expand(query, stripes).map_err(invalid)).collect();
        self.look_ups.answer(ask.relay, ask.ticket, directory, expand).await
    }
}

impl LookUps {
    /// Adds the directory to the regions of `scanner`.
    pub fn new(scanner: &Scanner, scheme: Scheme) -> Self {
        Self { queue: Queue::new(Limits::of_a_scan(PLACES, PLACES)), circle: scanner.circle(Lanes(scheme), WEIGHT) }
    }

    /// Waits for a place in the line of `relay`, and only then has the queries expanded. Returns each lane's totals.
    /// Dropping the future gives up the place and ends the work.
    pub async fn answer(
        &self,
        relay: Option<PublicKey>,
        ticket: u32,
        directory: Arc<CodedDirectory>,
        expand: impl FnOnce() -> Result<Vec<Vec<Vec<u8>>>, Refusal>,
    ) -> Result<Vec<u8>, Refusal> {
        let claim = Claim { line: relay, ticket, is_hedge: false, deadline: Instant::now() + QUERY_LIFETIME };
        let place = self.queue.enter(claim).await?;
        let queries = self.circle.run(BucketQueries::new(&self.circle.pass().0, directory, expand()?)).await;
        place.finish();
        Ok(queries.into_totals())
    }

    /// The work done so far.
    pub fn totals(&self) -> Totals {
        self.circle.totals()
    }
}

impl Pass for Lanes {
    type Job = BucketQueries;

    fn units(&self) -> usize {
        self.0.lanes
    }

    fn scan(&self, lane: usize, batch: &[Arc<BucketQueries>]) -> usize {
        BucketQueries::scan(&self.0, lane, batch)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::sync::mpsc;

    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use lanternfold_protocol::catalog::Sizing;
    use lanternfold_scheme::Slot;
    use parking_lot::Mutex;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Keeps a thread until its job's sender is dropped, and says when it has begun.
    struct Obstacle;

    impl Pass for Obstacle {
        type Job = (mpsc::Sender<()>, Mutex<mpsc::Receiver<()>>);

        fn units(&self) -> usize {
            1
        }

        fn scan(&self, _: usize, batch: &[Arc<Self::Job>]) -> usize {
            batch[0].0.send(()).unwrap();
            _ = batch[0].1.lock().recv();
            0
        }
    }

    /// The clock stands still, so that no wait in the queue ends however slow the machine is.
    #[tokio::test(start_paused = true)]
    async fn look_ups_share_passes_within_a_bound_and_neither_a_flood_nor_those_that_left_keep_another_relay_out() {
        let (_clock_is_held, held) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let (scheme, mut rng, scanner) = (Scheme::default(), StdRng::seed_from_u64(1), Scanner::new(1));
        let slots = (0..30_000).map(|slot| (rng.random(), Slot(slot)));
        let plain = Directory::founding(Sizing::usual(scheme), slots, std::iter::empty());
        let directory = Arc::new(CodedDirectory::new(&plain, 0, None));
        let mut lane = |_| Vec::from_iter((0..directory.stripes()).map(|_| rng.random::<u8>()));
        let queries = Vec::from_iter((0..3 * PLACES).map(|_| vec![Vec::from_iter((0..scheme.lanes).map(&mut lane))]));
        let (look_ups, alone) = (LookUps::new(&scanner, scheme), LookUps::new(&Scanner::new(0), scheme));

        let (obstacle, (begins, begun), (end, ends)) =
            (scanner.circle(Obstacle, 1.0), mpsc::channel(), mpsc::channel());
        let mut blocked = obstacle.run((begins, ends.into())).boxed();
        assert!(poll!(&mut blocked).is_pending() && begun.recv().is_ok());
        let placed = &AtomicUsize::new(0);
        let ask = |relay, nth: usize| {
            let query = queries[nth].clone();
            let expand = move || Ok(query).inspect(|_| _ = placed.fetch_add(1, Relaxed));
            look_ups.answer(Some(PublicKey([relay; 32])), 0, directory.clone(), expand).map(move |it| (nth, it)).boxed()
        };
        let mut asked = Vec::from_iter((1..3 * PLACES).map(|nth| ask(1, nth)));
        assert!(poll!(join_all(&mut asked).boxed()).is_pending());
        assert_eq!(placed.load(Relaxed), PLACES);
        asked.push(ask(2, 0));
        assert!(poll!(asked.last_mut().unwrap()).is_pending());
        drop(asked.drain(..1));
        assert!(poll!(asked.last_mut().unwrap()).is_pending());
        assert_eq!(placed.load(Relaxed), PLACES + 1, "the other relay's is next");
        drop(asked.drain(..PLACES / 2));

        drop(end);
        let answered = join_all(asked).await;
        for (nth, totals) in &answered {
            assert!(*totals == alone.answer(None, 0, directory.clone(), || Ok(queries[*nth].clone())).await);
        }
        assert!(answered.iter().all(|(_, totals)| totals.is_ok()));
        let shared = look_ups.totals();
        assert!(shared.multiply_adds > shared.bytes_read, "some went together");
        assert_eq!(look_ups.queue.counts(), Default::default());
    }
}
