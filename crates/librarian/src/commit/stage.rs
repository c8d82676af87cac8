//! The first step of a commit: seating the waiting writes, coding their stripes, and staging them on the servers.

use std::collections::BTreeMap;

use lanternfold_protocol::catalog::{Commit, MAX_STRIPES, Manifest, SnapshotId};
use lanternfold_protocol::timing::REGISTER_RECHECK_LIMIT;
use lanternfold_protocol::{Members, Refusal};
use tokio::time::timeout;

use super::{Committer, Current};
use crate::seating::{Edit, Plan};
use crate::stripes::{self};
use crate::{Pending, Subject, delivery, text_index};

/// Bounds a commit's memory, and the wait of the writes behind it.
const STRIPES_IN_A_COMMIT: usize = 24;
const WRITES_IN_A_COMMIT: usize = 512;

/// A commit that enough servers hold, and that the register has yet to accept.
pub(super) struct Staged {
    pub manifest: Manifest,
    /// Whether it also moves documents out of sparse stripes, or erases unused blocks.
    pub tidied: bool,
}

impl Committer {
    /// Plans the next commit and stages it, if there is anything to commit.
    pub(super) async fn stage(&mut self, members: &Members, housekeeping: bool) -> Result<Option<Staged>, Refusal> {
        let Current { seating, manifest: parent } = self.current.as_ref().expect("the register was followed");
        let mut plan = seating.plan();
        let mut writes = Vec::new();
        take_turns(&mut self.pending);
        let clashing = self.pending.extract_if(.., |Pending { id, subject, .. }| {
            if is_full(&plan) || writes.len() >= WRITES_IN_A_COMMIT || writes.iter().any(|(other, _)| other == id) {
                return false;
            }
            let existed = match subject {
                Subject::Document(_, Edit::Put(put)) if plan.clashes(put) => return true,
                Subject::Document(name, Edit::Put(put)) => plan.write(name, Some(put.clone())),
                Subject::Document(name, Edit::Delete) => plan.write(name, None),
                Subject::Document(name, Edit::Describe(details)) => plan.describe(name, details.clone()),
                Subject::Index(write) => write.add_to(&mut plan),
            };
            writes.push((*id, existed));
            false
        });
        for Pending { reply, .. } in clashing {
            _ = reply.send(Err(Refusal::Invalid("another name has too similar a hash; change this one".into())));
        }
        let tidied = housekeeping && (text_index::erase_unused(&mut plan, is_full) || plan.tidy());
        let checkpoint = self.checkpoints.ready();
        // A commit under a new roster is what lets its new cells speak for the library.
        if writes.is_empty() && !tidied && checkpoint.is_none() && parent.roster == members.roster.version {
            return Ok(None);
        }
        let stripe_count = plan.stripe_count() as u32;
        if stripe_count > MAX_STRIPES {
            return Err(Refusal::Unavailable("the library is full".into()));
        }

        self.attempt.count += 1;
        let encoded = stripes::encode(members, seating, &mut self.stripe_cache, self.attempt, &plan.rows).await?;
        let [first, second, _] = parent.earlier_checkpoints;
        let manifest = Manifest::new(Commit {
            number: parent.number + 1,
            parent: parent.id().manifest,
            attempt: self.attempt,
            roster: members.roster.version,
            checkpoint: checkpoint.unwrap_or(parent.checkpoint),
            earlier_checkpoints: checkpoint
                .map_or(parent.earlier_checkpoints, |_| [parent.checkpoint.number, first, second]),
            stripe_count,
            details: plan.details(),
            vacated: plan.vacated(),
            names: plan.names.into_iter().collect(),
            stripes: encoded.iter().map(|stripe| (stripe.number, stripe.stripe.clone())).collect(),
            writes,
            text_index: plan.switched_to,
        });
        match delivery::stage(&self.librarian, members, &manifest, &encoded).await {
            Ok(()) => Ok(Some(Staged { manifest, tidied })),
            // Servers turn down a number that is taken. That is no outage: the writes go into the next commit.
            Err(_) if self.has_moved_on_from(parent.id()).await => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    async fn has_moved_on_from(&self, parent: SnapshotId) -> bool {
        matches!(timeout(REGISTER_RECHECK_LIMIT, self.register.read()).await, Ok(Ok(held)) if held != Some(parent))
    }
}

fn is_full(plan: &Plan) -> bool {
    plan.rows.len() >= STRIPES_IN_A_COMMIT || plan.names.len() >= WRITES_IN_A_COMMIT
}

/// Puts each writer's first write before anyone's second, and so on. So however many writes one has queued, another's
/// goes into the next commit.
fn take_turns(pending: &mut Vec<Pending>) {
    let (mut queued, mut ranked) = (BTreeMap::<_, usize>::new(), Vec::new());
    for one in pending.drain(..) {
        let rank = queued.entry(one.place.account()).or_default();
        *rank += 1;
        ranked.push((*rank, one));
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    pending.extend(ranked.into_iter().map(|(_, one)| one));
}
