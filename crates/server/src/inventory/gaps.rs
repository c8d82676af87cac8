//! The pieces of snapshots that have not come yet, kept in order, since an empty disk has as many as the shard has pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use lanternfold_protocol::timing::RETRY_PAUSE;
use lanternfold_protocol::trust::Digest;
use tokio::time::Instant;

use super::{GRACE, LocalPiece, Tier};
use crate::scan::View;

const GRACE_WHILE_A_QUERY_WAITS: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Gaps {
    all: BTreeMap<Digest, Gap>,
    /// Those of the newest snapshot.
    current: BTreeSet<Digest>,
    /// The same, by tier.
    tiers: [BTreeSet<Digest>; 2],
    /// By when they are due, in the order in which they are fetched.
    queues: BTreeMap<Kind, BTreeSet<(Instant, Digest)>>,
    by_age: BTreeSet<(u64, Digest)>,
    added: u64,
}

#[derive(Clone, Copy)]
struct Gap {
    stripe: usize,
    /// It was written no later than this snapshot.
    seen_at: u64,
    noticed: Instant,
    /// When to fetch it.
    due: Instant,
    kind: Kind,
}

/// The lowest is fetched first. Pieces that are lost are always due again, and must not keep the others from being rebuilt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    has_failed: bool,
    /// No query waits for it.
    can_wait: bool,
    is_displaced: bool,
    tier: Tier,
}

impl Gaps {
    /// The newest snapshot has this piece in this stripe.
    pub fn add(&mut self, root: Digest, stripe: usize, seen_at: u64) {
        let kind = Kind { has_failed: false, can_wait: true, is_displaced: false, tier: Tier::Documents };
        let noticed = Instant::now();
        let mut gap = self.take(root).unwrap_or(Gap { stripe, seen_at, noticed, due: noticed + GRACE, kind });
        (gap.stripe, gap.seen_at, gap.kind.is_displaced) = (stripe, seen_at, false);
        self.added += 1;
        self.put(root, gap);
    }

    pub fn remove(&mut self, root: Digest) {
        self.take(root);
    }

    /// The newest snapshot no longer has it, so it is fetched only for a query.
    pub fn note_displaced(&mut self, root: Digest) {
        self.update(root, |gap| gap.kind.is_displaced = true);
    }

    pub fn note_of_index(&mut self, root: Digest) {
        if self.tiers[Tier::Documents as usize].contains(&root) {
            self.update(root, |gap| gap.kind.tier = Tier::Index);
        }
    }

    pub fn note_failure(&mut self, root: Digest) {
        self.update(root, |gap| (gap.due, gap.kind.has_failed) = (Instant::now() + RETRY_PAUSE, true));
    }

    /// A query waits for it.
    pub fn hurry(&mut self, root: Digest) {
        if self.all.get(&root).is_some_and(|gap| gap.kind.can_wait) {
            let sooner = |gap: &Gap| gap.due.min(gap.noticed + GRACE_WHILE_A_QUERY_WAITS);
            self.update(root, |gap| (gap.due, gap.kind.can_wait) = (sooner(gap), false));
        }
    }

    pub fn is_urgent(&self, root: &Digest) -> bool {
        self.all.get(root).is_some_and(|gap| !gap.kind.can_wait)
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Those of the newest snapshot.
    pub fn current(&self) -> &BTreeSet<Digest> {
        &self.current
    }

    /// How many of those a try has failed to fetch.
    pub fn failed(&self) -> usize {
        let failed = self.queues.iter().filter(|(kind, _)| kind.has_failed && !kind.is_displaced);
        failed.map(|(_, queue)| queue.len()).sum()
    }

    /// How many of those are of this tier, which is not that of volumes.
    pub fn count(&self, tier: Tier) -> usize {
        self.tiers[tier as usize].len()
    }

    /// Those of that tier among `roots` that have had their time to come by themselves.
    pub fn due(&self, tier: Tier, roots: RangeInclusive<Digest>) -> impl DoubleEndedIterator<Item = Digest> {
        self.tiers[tier as usize].range(roots).copied().filter(|root| self.all[root].due <= Instant::now())
    }

    /// Whether the newest snapshot lacks a piece that is not merely on its way.
    pub fn is_lagging(&self) -> bool {
        let mut firsts = self.queues.iter().filter(|(kind, _)| !kind.is_displaced).filter_map(|(_, it)| it.first());
        self.failed() > 0 || firsts.any(|&(due, _)| due < Instant::now())
    }

    pub fn has(&self, root: &Digest) -> bool {
        self.all.contains_key(root)
    }

    /// How often one has been added. While that stays the same, no piece that had come is lacking.
    pub fn added(&self) -> u64 {
        self.added
    }

    /// The newest commit that may have written what `view`, which is of `snapshot`, lacks.
    pub fn newest_of(&self, view: &View<LocalPiece>, snapshot: u64) -> Option<u64> {
        let mut written = self.by_age.range(..=(snapshot, Digest([u8::MAX; 32])));
        written.rfind(|(_, root)| self.all[root].is_in(root, view)).map(|&(seen_at, _)| seen_at)
    }

    /// One that is due and not `started`. Without `leisure`, only one that a query waits for. Peers are seeing to the newest
    /// snapshot's pieces of the tiers that are `helped`.
    pub fn next(&self, started: &BTreeSet<Digest>, leisure: bool, helped: impl Fn(Tier) -> bool) -> Option<Digest> {
        let is_wanted = |kind: &Kind| match kind.is_displaced {
            true => !kind.can_wait,
            false => (leisure || !kind.can_wait) && !helped(kind.tier),
        };
        let queues = self.queues.iter().filter(|(kind, _)| is_wanted(kind)).map(|(_, queue)| queue);
        let now = Instant::now();
        let due = queues.flat_map(|queue| queue.iter().take_while(|&&(due, _)| due <= now));
        due.map(|&(_, root)| root).find(|root| !started.contains(root))
    }

    fn update(&mut self, root: Digest, change: impl FnOnce(&mut Gap)) {
        if let Some(mut gap) = self.take(root) {
            change(&mut gap);
            self.put(root, gap);
        }
    }

    fn put(&mut self, root: Digest, gap: Gap) {
        self.all.insert(root, gap);
        if !gap.kind.is_displaced {
            self.current.insert(root);
            self.tiers[gap.kind.tier as usize].insert(root);
        }
        self.queue_of(gap).insert((gap.due, root));
        self.by_age.insert((gap.seen_at, root));
    }

    fn take(&mut self, root: Digest) -> Option<Gap> {
        let gap = self.all.remove(&root)?;
        self.current.remove(&root);
        self.tiers[gap.kind.tier as usize].remove(&root);
        self.queue_of(gap).remove(&(gap.due, root));
        self.by_age.remove(&(gap.seen_at, root));
        Some(gap)
    }

    fn queue_of(&mut self, gap: Gap) -> &mut BTreeSet<(Instant, Digest)> {
        self.queues.entry(gap.kind).or_default()
    }
}

impl Gap {
    fn is_in(&self, root: &Digest, view: &View<LocalPiece>) -> bool {
        view.get(self.stripe).is_some_and(|local_piece| local_piece.root == *root)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn what_a_query_awaits_comes_first_what_has_failed_last_and_what_is_displaced_never() {
        let (mut gaps, [lost, displaced, plain, awaited]) = (Gaps::default(), [0, 1, 2, 3].map(|n| Digest([n; 32])));
        [lost, displaced, plain, awaited].into_iter().for_each(|root| gaps.add(root, 0, 1));
        [lost, awaited].into_iter().for_each(|root| gaps.hurry(root));
        [displaced, awaited].into_iter().for_each(|root| gaps.note_displaced(root));
        let order = |gaps: &Gaps, leisure| {
            let mut started = BTreeSet::new();
            Vec::from_iter(std::iter::from_fn(|| {
                gaps.next(&started, leisure, |_| false).inspect(|&root| _ = started.insert(root))
            }))
        };
        assert!(order(&gaps, true).is_empty() && !gaps.is_lagging());
        gaps.note_failure(lost);
        tokio::time::sleep(GRACE + RETRY_PAUSE).await;
        assert_eq!((order(&gaps, true), order(&gaps, false)), (vec![awaited, plain, lost], vec![awaited, lost]));
        assert_eq!((gaps.current().len(), gaps.failed(), gaps.is_lagging()), (2, 1, true));
        [lost, plain].into_iter().for_each(|root| gaps.remove(root));
        assert_eq!((gaps.current().len(), gaps.failed(), gaps.is_lagging()), (0, 0, false));
    }
}
