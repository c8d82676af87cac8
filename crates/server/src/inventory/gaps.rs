//! The pieces of snapshots that have not come yet, kept in order, since an empty disk has as many as the shard has pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternfold_protocol::timing::RETRY_PAUSE;
use lanternfold_protocol::trust::Digest;
use tokio::time::Instant;

use super::{GRACE, LocalPiece};
use crate::scan::View;

const GRACE_WHILE_A_QUERY_WAITS: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Gaps {
    all: BTreeMap<Digest, Gap>,
    /// Those of the newest snapshot.
    current: BTreeSet<Digest>,
    /// By whether a try has failed, whether a query waits and whether it is current; and then by when they are due.
    queues: BTreeMap<[bool; 3], BTreeSet<(Instant, Digest)>>,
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
    has_failed: bool,
    is_urgent: bool,
    is_current: bool,
}

impl Gaps {
    /// The newest snapshot has this piece in this stripe.
    pub fn add(&mut self, root: Digest, stripe: usize, seen_at: u64) {
        let (noticed, is_current) = (Instant::now(), true);
        let new =
            Gap { stripe, seen_at, noticed, due: noticed + GRACE, has_failed: false, is_urgent: false, is_current };
        self.added += 1;
        let gap = self.take(root).map_or(new, |known| Gap { stripe, seen_at, is_current, ..known });
        self.put(root, gap);
    }

    pub fn remove(&mut self, root: Digest) {
        self.take(root);
    }

    /// The newest snapshot no longer has it, so it is fetched only for a query.
    pub fn note_displaced(&mut self, root: Digest) {
        self.update(root, |gap| Gap { is_current: false, ..gap });
    }

    pub fn note_failure(&mut self, root: Digest) {
        self.update(root, |gap| Gap { due: Instant::now() + RETRY_PAUSE, has_failed: true, ..gap });
    }

    /// A query waits for it.
    pub fn hurry(&mut self, root: Digest) {
        if self.all.get(&root).is_some_and(|gap| !gap.is_urgent) {
            let sooner = |gap: Gap| gap.due.min(gap.noticed + GRACE_WHILE_A_QUERY_WAITS);
            self.update(root, |gap| Gap { is_urgent: true, due: sooner(gap), ..gap });
        }
    }

    pub fn is_urgent(&self, root: &Digest) -> bool {
        self.all.get(root).is_some_and(|gap| gap.is_urgent)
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
        self.queues.iter().filter(|(kind, _)| matches!(kind, [true, _, true])).map(|(_, queue)| queue.len()).sum()
    }

    /// Whether the newest snapshot lacks a piece that is not merely on its way.
    pub fn is_lagging(&self) -> bool {
        let mut firsts =
            self.queues.iter().filter(|([.., is_current], _)| *is_current).filter_map(|(_, it)| it.first());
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

    /// One that is due and not `started`. Without `leisure`, only one that a query waits for.
    ///
    /// Pieces that are lost are always due again, and must not keep the others from being rebuilt, so they come last.
    pub fn next(&self, started: &BTreeSet<Digest>, leisure: bool) -> Option<Digest> {
        let kinds = [false, true].map(|failed| [[failed, true, true], [failed, true, false], [failed, false, true]]);
        let queues = kinds.as_flattened().iter().filter(|[_, is_urgent, _]| *is_urgent || leisure);
        let (queues, now) = (queues.filter_map(|kind| self.queues.get(kind)), Instant::now());
        let due = queues.flat_map(|queue| queue.iter().take_while(|&&(due, _)| due <= now));
        due.map(|&(_, root)| root).find(|root| !started.contains(root))
    }

    /// Those that are due, that no query waits for and that no try has failed at. [`Self::next`] comes to the first of them last.
    pub fn last_in_line(&self) -> impl Iterator<Item = Digest> {
        let (queue, due) = (self.queues.get(&[false, false, true]), ..(Instant::now(), Digest::default()));
        queue.into_iter().flat_map(move |queue| queue.range(due).rev()).map(|&(_, root)| root)
    }

    fn update(&mut self, root: Digest, change: impl FnOnce(Gap) -> Gap) {
        if let Some(gap) = self.take(root) {
            self.put(root, change(gap));
        }
    }

    fn put(&mut self, root: Digest, gap: Gap) {
        self.all.insert(root, gap);
        self.current.extend(gap.is_current.then_some(root));
        self.queue_of(gap).insert((gap.due, root));
        self.by_age.insert((gap.seen_at, root));
    }

    fn take(&mut self, root: Digest) -> Option<Gap> {
        let gap = self.all.remove(&root)?;
        self.current.remove(&root);
        self.queue_of(gap).remove(&(gap.due, root));
        self.by_age.remove(&(gap.seen_at, root));
        Some(gap)
    }

    fn queue_of(&mut self, gap: Gap) -> &mut BTreeSet<(Instant, Digest)> {
        self.queues.entry([gap.has_failed, gap.is_urgent, gap.is_current]).or_default()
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
                gaps.next(&started, leisure).inspect(|&root| _ = started.insert(root))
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
