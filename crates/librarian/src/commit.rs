//! The one task that commits, a group of writes at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_net::gather::history::{self, Peers, Progress};
use lanternfold_net::gather::newest_head;
use lanternfold_protocol::catalog::{Attempt, Catalog, Commit, Head, MAX_STRIPES, Manifest, SnapshotId};
use lanternfold_protocol::messages::State;
use lanternfold_protocol::timing::{REGISTER_LIMIT, REGISTER_RECHECK_LIMIT};
use lanternfold_protocol::{Members, Refusal, offload};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::checkpoints::Checkpoints;
use crate::register::{Register, RegisterError};
use crate::seating::Seating;
use crate::stripes::{self, STRIPE_CACHE_BYTES, StripeCache};
use crate::{Librarian, Pending, QUEUE, delivery};

/// How often an idle librarian looks at the register and sees to housekeeping.
const TICK: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Bounds a commit's memory, and the wait of the writes behind it.
const STRIPES_IN_A_COMMIT: usize = 24;
const MOST_FRUITLESS_TURNS: usize = 3;

pub struct Committer {
    librarian: Arc<Librarian>,
    register: Arc<dyn Register>,
    attempt: Attempt,
    /// The newest snapshot known to be committed.
    current: Option<Current>,
    /// The snapshot whose head we last got to a quorum of every cell.
    published: Option<Head>,
    /// A swap whose outcome we never heard. Until it is settled no other attempt may be staged, since servers take
    /// that as leave to drop this one.
    undecided: Option<(SnapshotId, SnapshotId)>,
    pending: Vec<Pending>,
    /// Turns in a row that had writes to commit, and lost to another librarian.
    fruitless_turns: usize,
    /// Whether this turn failed since another librarian commits under a newer roster. Our writers are sent on to it.
    lacks_roster: bool,
    stripe_cache: StripeCache,
    checkpoints: Checkpoints,
}

struct Current {
    seating: Seating,
    manifest: Arc<Manifest>,
}

impl Committer {
    pub fn new(librarian: Arc<Librarian>, register: Arc<dyn Register>, author: u64) -> Self {
        Self {
            librarian,
            register,
            attempt: Attempt { author, count: 0 },
            current: None,
            published: None,
            undecided: None,
            pending: Vec::new(),
            fruitless_turns: 0,
            lacks_roster: false,
            stripe_cache: StripeCache::new(STRIPE_CACHE_BYTES),
            checkpoints: Checkpoints::default(),
        }
    }

    pub async fn run(mut self, mut writes: mpsc::Receiver<Pending>) {
        let mut next_tick = Instant::now();
        loop {
            if self.pending.is_empty() {
                _ = timeout_at(next_tick, writes.recv_many(&mut self.pending, QUEUE)).await;
            }
            self.take_waiting(&mut writes);
            let housekeeping = Instant::now() >= next_tick;
            match self.turn(housekeeping).await {
                Ok(tidied) if housekeeping && !(tidied && writes.is_empty()) => next_tick = Instant::now() + TICK,
                Ok(_) => {}
                Err(refusal) => {
                    // Those that queued meanwhile would only wait as long again for the same news.
                    self.take_waiting(&mut writes);
                    self.refuse_all(&refusal);
                    sleep(RETRY_PAUSE).await;
                    next_tick = Instant::now();
                }
            }
        }
    }

    fn take_waiting(&mut self, writes: &mut mpsc::Receiver<Pending>) {
        let room = QUEUE - self.pending.len();
        self.pending.extend(std::iter::from_fn(|| writes.try_recv().ok()).take(room));
        self.pending.retain(|pending| !pending.reply.is_closed());
    }

    /// Makes at most one commit. Returns whether it tidied, and so whether more of that may be due.
    async fn turn(&mut self, housekeeping: bool) -> Result<bool, Refusal> {
        let members = self.librarian.membership.members();
        self.follow_register(&members).await?;
        self.publish(&members).await?;
        self.give_way_if_outrun();
        let Some((manifest, tidied)) = self.stage(&members, housekeeping).await? else { return Ok(false) };

        let proposed: BTreeSet<_> = manifest.writes.iter().map(|&(id, _)| id).collect();
        self.pending.iter_mut().for_each(|pending| pending.in_doubt |= proposed.contains(&pending.write.id));
        self.undecided = Some((manifest.parent_id(), manifest.id()));
        if self.settle().await? {
            self.fruitless_turns = 0;
            self.apply(Arc::new(manifest))?;
            self.publish(&members).await?;
            let current = self.current.as_ref().expect("a commit was just applied");
            self.checkpoints.begin_if_due(members, &current.seating);
        }
        Ok(tidied)
    }

    /// A librarian that commits back to back may never lose to one that must first catch up with it. So our writers are
    /// sent on to find it. The register has just been followed, so none of their writes is applied, or ever will be.
    fn give_way_if_outrun(&mut self) {
        if self.fruitless_turns >= MOST_FRUITLESS_TURNS {
            self.pending.drain(..).for_each(|pending| _ = pending.reply.send(Err(Refusal::Behind)));
        }
        self.fruitless_turns = if self.pending.is_empty() { 0 } else { self.fruitless_turns + 1 };
    }

    /// Carries out the undecided swap, if there is one. Returns whether this call won it.
    async fn settle(&mut self) -> Result<bool, Refusal> {
        let Some((from, to)) = self.undecided else { return Ok(false) };
        let won = in_time(self.register.swap(Some(from), to)).await?;
        self.undecided = None;
        Ok(won)
    }

    /// Brings our state up to what the register holds, unless that is evidently not the truth.
    async fn follow_register(&mut self, members: &Members) -> Result<(), Refusal> {
        self.settle().await?;
        let have = self.current.as_ref().map(|current| current.manifest.id());
        if have.is_some() && self.published.is_some() && in_time(self.register.read()).await? == have {
            return Ok(());
        }
        // The servers first: whatever head they have was in the register before they had it.
        let on_servers = timeout(REGISTER_LIMIT, newest_head(members, &self.librarian.key.public())).await;
        let on_servers = on_servers.unwrap_or(Err(Refusal::Behind))?.id;
        let known = have.filter(|have| have.number > on_servers.number).unwrap_or(on_servers);
        let held = in_time(self.register.read()).await?;
        let Some(target) = held.filter(|held| held.number > known.number || *held == known) else {
            let state = held.map_or("is empty or damaged".into(), |held| {
                format!("holds another snapshot, numbered {}", held.number)
            });
            return Err(Refusal::Unavailable(format!(
                "writes are stopped: the servers have snapshot {}, but the register {state}; \
                 an operator must run `lanternfold recover-register`",
                known.number
            )));
        };
        if have != Some(target) {
            let peers = Peers::new(members.servers(), target.number as usize);
            let (have, progress) = (have.filter(|have| have.number < target.number), Progress::default());
            let update = match history::fetch(&peers, have, target, &progress).await {
                // What we have was won in a register that had been set back, and no server took it.
                Err(Refusal::Fork(_)) => history::fetch(&peers, None, target, &progress).await?,
                update => update?,
            };
            if let Some(checkpoint) = update.checkpoint {
                let scheme = members.roster.scheme;
                let seating = offload(move || Seating::new(scheme, checkpoint)).await;
                self.current = Some(Current { seating, manifest: update.manifests[0].clone() });
            }
            update.manifests.into_iter().try_for_each(|manifest| self.apply(manifest))?;
        }
        Ok(())
    }

    fn apply(&mut self, manifest: Arc<Manifest>) -> Result<(), Refusal> {
        let current = self.current.as_mut().expect("manifests are applied on top of a checkpoint");
        let replaced = manifest
            .stripes
            .iter()
            .filter_map(|&(number, _)| current.seating.catalog.stripes().get(number as usize)?.as_ref());
        let replaced: BTreeSet<_> = replaced.flat_map(|stripe| stripe.roots.iter().copied()).collect();
        current.seating.apply(&manifest)?;
        self.stripe_cache.retain(|root| !replaced.contains(root));
        self.librarian.undelivered.lock().retain(|(root, _)| !replaced.contains(root));
        self.checkpoints.note(&manifest);
        if manifest.checkpoint != current.manifest.checkpoint {
            // Otherwise the names changed since the start would pile up beside the first checkpoint.
            current.seating.catalog.compact();
        }
        (current.manifest, self.published) = (manifest, None);
        Ok(())
    }

    /// Signs and publishes the current snapshot unless we already have, and then acknowledges the writes that it holds.
    async fn publish(&mut self, members: &Members) -> Result<(), Refusal> {
        let Current { seating, manifest } = self.current.as_ref().expect("the register was followed");
        if manifest.roster > members.roster.version {
            self.lacks_roster = true;
            return Err(Refusal::Unavailable("this librarian has yet to learn the newest roster".into()));
        }
        let head = self.published.unwrap_or_else(|| Head::sign(&members.library, manifest, &self.librarian.key));
        if self.published.is_none() {
            // From here on the head may be anywhere, which whoever recovers a register must be able to find out.
            self.librarian.status.lock().head = Some(head);
            delivery::publish(members, head).await?;
            self.published = Some(head);
        }
        acknowledge(&mut self.pending, &seating.catalog, head);
        let mut status = self.librarian.status.lock();
        (status.state, status.applied, status.trouble) = (State::Ready, head.number(), None);
        Ok(())
    }

    /// Plans the next commit and stages it, if there is anything to commit.
    async fn stage(&mut self, members: &Members, housekeeping: bool) -> Result<Option<(Manifest, bool)>, Refusal> {
        let Current { seating, manifest: parent } = self.current.as_ref().expect("the register was followed");
        let mut plan = seating.plan();
        let mut writes = Vec::new();
        let clashing = self.pending.extract_if(.., |Pending { write, document, .. }| {
            let is_full = plan.rows.len() >= STRIPES_IN_A_COMMIT || plan.names.len() >= QUEUE;
            if is_full || writes.iter().any(|&(id, _)| id == write.id) {
                return false;
            }
            if document.as_ref().is_some_and(|put| plan.clashes(put)) {
                return true;
            }
            writes.push((write.id, plan.write(&write.name, document.clone())));
            false
        });
        for Pending { reply, .. } in clashing {
            _ = reply.send(Err(Refusal::Invalid("another name has too similar a hash; change this one".into())));
        }
        let tidied = housekeeping && plan.tidy();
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
        });
        match delivery::stage(&self.librarian, members, &manifest, &encoded).await {
            Ok(()) => Ok(Some((manifest, tidied))),
            // Servers turn down a number that is taken. That is no outage: the writes go into the next commit.
            Err(_) if self.has_moved_on_from(parent.id()).await => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    async fn has_moved_on_from(&self, parent: SnapshotId) -> bool {
        matches!(timeout(REGISTER_RECHECK_LIMIT, self.register.read()).await, Ok(Ok(held)) if held != Some(parent))
    }

    fn refuse_all(&mut self, refusal: &Refusal) {
        let why = match refusal {
            Refusal::Missing | Refusal::Behind | Refusal::Unreachable | Refusal::Broken => {
                "too few servers are available".into()
            }
            other => other.to_string(),
        };
        let lacks_roster = std::mem::take(&mut self.lacks_roster);
        for Pending { reply, in_doubt, .. } in self.pending.drain(..) {
            _ = reply.send(Err(if in_doubt {
                Refusal::Undecided(why.clone())
            } else if lacks_roster {
                Refusal::Behind
            } else if *refusal == Refusal::Stalling {
                Refusal::Stalling
            } else {
                Refusal::Unavailable(why.clone())
            }));
        }
        // Publishing again is how the next turn finds out whether the servers are back.
        (self.published, self.fruitless_turns) = (None, 0);
        let mut status = self.librarian.status.lock();
        if status.trouble.as_ref() != Some(&why) {
            tracing::warn!(why, "refusing writes");
        }
        (status.state, status.trouble) = (State::Blocked, Some(why));
    }
}

/// Answers the writes that `catalog`, which is published, has applied, and those too old to tell.
fn acknowledge(pending: &mut Vec<Pending>, catalog: &Catalog, head: Head) {
    for one in std::mem::take(pending) {
        match catalog.receipt(one.write.id) {
            Some(receipt) => _ = one.reply.send(Ok(receipt)),
            None if catalog.remembers_writes_after(one.write.after) => pending.push(one),
            None if one.in_doubt => _ = one.reply.send(Err(Refusal::Undecided("too many commits have passed".into()))),
            None => _ = one.reply.send(Err(Refusal::Expired(Box::new(head)))),
        }
    }
}

async fn in_time<T>(operation: impl Future<Output = Result<T, RegisterError>>) -> Result<T, Refusal> {
    let outcome = timeout(REGISTER_LIMIT, operation)
        .await
        .unwrap_or_else(|_| Err(RegisterError::Unavailable("no reply in time".into())));
    outcome.map_err(|error| Refusal::Unavailable(error.to_string()))
}
