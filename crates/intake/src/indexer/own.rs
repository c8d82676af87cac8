//! The index that an indexer can build upon, and the larger parts that it is making for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use lanternfold_protocol::catalog::{Generation, GenerationId, TextIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::making::{Maker, Order, Stored};
use super::{Error, Unread};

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
}

/// Why a new main part is needed, however little has changed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Dues {
    /// Since when the base has held the words of a removed document.
    pub outdated_since: Option<SystemTime>,
    /// Whoever overtook it at this snapshot waits for an index that is wholly made since.
    pub overtaken: Option<u64>,
}

/// A part that is being made on a thread of its own. Dropping this stops it.
pub struct Job {
    pub id: GenerationId,
    outcome: oneshot::Receiver<Result<(Stored, Unread), Error>>,
    /// It stays here until a switch has succeeded, since it may have taken hours.
    made: Option<Stored>,
}

impl Own {
    pub fn new(index: &TextIndex, base: Vec<Stored>, recent: Option<Stored>) -> Self {
        let (switched_at, previous, jobs, dues) = Default::default();
        let (switched, listed) = (index.switched, index.generations.iter().map(|generation| generation.id).collect());
        Self { switched, switched_at, base, recent, previous, jobs, dues, listed }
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

    /// The new base, if a job has finished. It tells once of the documents that the job could not read.
    pub fn finished_base(&mut self, unread: &mut Unread) -> Result<Option<Vec<Stored>>, Error> {
        for level in 0..self.jobs.len() {
            let Some(job) = &mut self.jobs[level] else { continue };
            match job.poll(unread) {
                Ok(None) => {}
                Ok(Some(part)) => return Ok(Some([&self.base[..level], &[part]].concat())),
                Err(error) => {
                    self.jobs[level] = None;
                    return Err(error);
                }
            }
        }
        Ok(None)
    }

    /// For each level, whether its job goes on beside this base. A middle part is of no use without its own main part.
    pub fn jobs_beside(&self, base: &[Stored]) -> [bool; 2] {
        let has_same_main = self.base[0].generation == base[0].generation;
        let goes_on = |job: &Job| has_same_main && base.iter().all(|part| part.generation.id != job.id);
        self.jobs.each_ref().map(|job| job.as_ref().is_some_and(goes_on))
    }
}

impl Job {
    pub fn start(maker: Arc<Maker>, order: Order) -> Self {
        let (id, (mut sender, outcome)) = (GenerationId::random(order.catalog.snapshot()), oneshot::channel());
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            let make = async {
                let mut draft = maker.read(order).await?;
                let unread = std::mem::take(&mut draft.unread);
                Ok((maker.store(draft, id).await?, unread))
            };
            runtime.block_on(async {
                tokio::select! {
                    outcome = make => drop(sender.send(outcome)),
                    () = sender.closed() => {}
                }
            });
        });
        Self { id, outcome, made: None }
    }

    /// Whether it has ended since it was last polled.
    pub fn has_news(&self) -> bool {
        !self.outcome.is_empty()
    }

    fn poll(&mut self, unread: &mut Unread) -> Result<Option<Stored>, Error> {
        if self.made.is_none() {
            match self.outcome.try_recv() {
                Ok(outcome) => (self.made, *unread) = outcome.map(|(part, unread)| (Some(part), unread))?,
                Err(oneshot::error::TryRecvError::Empty) => {}
                Err(oneshot::error::TryRecvError::Closed) => panic!("making a part has panicked"),
            }
        }
        Ok(self.made.clone())
    }
}
