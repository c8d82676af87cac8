//! The index that an indexer can build upon, and the larger parts that it is making for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lanternfold_protocol::catalog::{Generation, GenerationId, TextIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::making::{Maker, Order, Stored};
use super::{Error, LOOKING, Unread};

pub struct Own {
    pub switched: u64,
    /// When it last switched, unless another has since, or it was an earlier process that did.
    pub switched_at: Option<Instant>,
    /// The main part, and perhaps a middle one.
    pub base: Vec<Stored>,
    pub recent: Option<Stored>,
    /// The parts that searches under way may need, and when each was replaced. Later ones come first.
    pub previous: Vec<(Generation, Instant)>,
    /// What will replace the main part and the middle one.
    pub jobs: [Option<Job>; 2],
    pub dues: Dues,
    /// What the index listed when it became its own, and what it has tried to switch to since.
    pub listed: BTreeSet<GenerationId>,
    /// How many sweeps of its main part have failed.
    pub failed_sweeps: usize,
}

/// Why a new main part is needed, however little has changed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Dues {
    /// Since when the base has held the words of a removed document, or the traces that a sweep leaves of them.
    pub outdated_since: Option<SystemTime>,
    /// Whoever overtook it at this snapshot waits for an index that is wholly made since.
    pub overtaken: Option<u64>,
}

/// A part that is being made on a thread of its own. Dropping this stops it.
pub struct Job {
    pub id: GenerationId,
    task: Task,
    outcome: oneshot::Receiver<Result<(Stored, Unread), Error>>,
    /// It stays here until a switch has succeeded, since it may have taken hours.
    made: Option<Stored>,
}

/// What a [`Job`] does.
#[derive(Clone, Copy, PartialEq)]
enum Task {
    /// It builds a part from texts, which may be to follow this main part.
    Building(Option<GenerationId>),
    Sweeping,
}

impl Own {
    pub fn new(index: &TextIndex, base: Vec<Stored>, recent: Option<Stored>) -> Self {
        let (switched_at, previous, jobs, dues) = Default::default();
        let (switched, listed) = (index.switched, index.generations.iter().map(|generation| generation.id).collect());
        Self { switched, switched_at, base, recent, previous, jobs, dues, listed, failed_sweeps: 0 }
    }

    pub fn parts(&self) -> impl Iterator<Item = &Stored> {
        self.base.iter().chain(&self.recent)
    }

    /// Those of its parts, and then of its jobs. A generation that is listed, with no blocks as yet, stays open for storing.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        let jobs = self.jobs.iter().flatten().map(|job| Generation { id: job.id, blocks: 0 });
        self.parts().map(|part| part.generation).chain(jobs)
    }

    /// Whether this index begins with its parts.
    pub fn is_in(&self, index: &TextIndex) -> bool {
        index.generations.starts_with(&Vec::from_iter(self.parts().map(|part| part.generation)))
    }

    /// Whether this index has a part or a job of another indexer's.
    pub fn is_displaced_in(&self, index: &TextIndex) -> bool {
        index.generations.iter().any(|generation| !self.listed.contains(&generation.id))
    }

    /// Somebody else has switched to the same parts, which asks for a new main part. One that is under way for an earlier
    /// such request is finished first, so that a stream of purges cannot keep the first from ending.
    pub fn be_overtaken(&mut self, index: &TextIndex) {
        if self.dues.overtaken.replace(index.switched).is_none() {
            self.jobs[0] = None;
        }
        self.drop_jobs_unlisted_by(index);
        (self.switched, self.switched_at) = (index.switched, None);
    }

    pub fn drop_jobs_unlisted_by(&mut self, index: &TextIndex) {
        self.jobs.iter_mut().for_each(|job| _ = job.take_if(|job| !index.uses(job.id)));
    }

    pub fn must_purge(&self, purging: Duration) -> bool {
        self.dues.outdated_since.is_some_and(|since| since.elapsed().is_ok_and(|held| held > purging))
    }

    /// The main part that has been made, and is not in use yet.
    pub fn next_main(&self) -> Option<&Stored> {
        self.jobs[0].as_ref()?.made.as_ref()
    }

    /// The new base, if a job has finished. A main part that `needs_middle` waits for one that follows it.
    /// It tells once of the documents that a job could not read.
    pub fn finished_base(
        &mut self,
        unread: &mut Unread,
        needs_middle: impl Fn(&Stored) -> bool,
    ) -> Result<Option<Vec<Stored>>, Error> {
        self.poll(0, unread)?;
        let main = self.next_main().unwrap_or(&self.base[0]).clone();
        self.jobs[1].take_if(|job| job.task != Task::Building(Some(main.generation.id)));
        self.poll(1, unread)?;
        let middle = self.jobs[1].as_ref().and_then(|job| job.made.clone());
        let is_ready = middle.is_some() || self.next_main().is_some() && !needs_middle(&main);
        Ok(is_ready.then(|| [main].into_iter().chain(middle).collect()))
    }

    fn poll(&mut self, level: usize, unread: &mut Unread) -> Result<(), Error> {
        self.jobs[level].as_mut().map_or(Ok(()), |job| job.poll(unread)).inspect_err(|error| {
            let was_sweeping = self.jobs[level].take().is_some_and(|job| job.task == Task::Sweeping);
            // A library that takes no writes would take no other main part either.
            self.failed_sweeps += usize::from(was_sweeping && !matches!(error, Error::Library(_)));
        })
    }

    /// For each level, whether its job goes on beside this base. A middle part is of no use without its own main part.
    pub fn jobs_beside(&self, base: &[Stored]) -> [bool; 2] {
        let has_same_main = self.base[0].generation == base[0].generation;
        let goes_on = |job: &Job| has_same_main && base.iter().all(|part| part.generation.id != job.id);
        self.jobs.each_ref().map(|job| job.as_ref().is_some_and(goes_on))
    }
}

impl Job {
    /// For the part that follows `main`, or else a main part.
    pub fn build(maker: Arc<Maker>, order: Order, main: Option<GenerationId>) -> Self {
        let id = GenerationId::random(order.catalog.snapshot());
        Self::start(id, Task::Building(main), async move || {
            let mut draft = maker.read(order).await?;
            let unread = std::mem::take(&mut draft.unread);
            Ok((maker.store(draft, id).await?, unread))
        })
    }

    pub fn sweep(maker: Arc<Maker>, order: Order, main: Stored) -> Self {
        // The update that starts it goes on to cache new texts, and files are dated by a clock that lags a little.
        let (id, before) = (GenerationId::random(order.catalog.snapshot()), SystemTime::now() - LOOKING / 100);
        Self::start(id, Task::Sweeping, async move || Ok((maker.sweep(main, order, before, id).await?, Vec::new())))
    }

    fn start(
        id: GenerationId,
        task: Task,
        make: impl AsyncFnOnce() -> Result<(Stored, Unread), Error> + Send + 'static,
    ) -> Self {
        let ((mut sender, outcome), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
        std::thread::spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    outcome = make() => drop(sender.send(outcome)),
                    () = sender.closed() => {}
                }
            });
        });
        Self { id, task, outcome, made: None }
    }

    /// Whether it has ended since it was last polled.
    pub fn has_news(&self) -> bool {
        !self.outcome.is_empty()
    }

    fn poll(&mut self, unread: &mut Unread) -> Result<(), Error> {
        if self.made.is_none() {
            match self.outcome.try_recv() {
                Ok(outcome) => {
                    let (part, left) = outcome?;
                    self.made = Some(part);
                    unread.extend(left);
                }
                Err(oneshot::error::TryRecvError::Empty) => {}
                Err(oneshot::error::TryRecvError::Closed) => panic!("making a part has panicked"),
            }
        }
        Ok(())
    }
}
