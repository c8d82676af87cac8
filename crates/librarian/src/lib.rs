//! The librarian turns writes into commits: stage on the servers, swap the register, publish the head, settle it,
//! acknowledge.
//!
//! It keeps nothing on disk, and needs no election: any number may run, and the register decides between them.
//! Writers try them in the roster's order, so that one does the work while the others follow along.

#![warn(missing_docs)]

mod archiving;
mod checkpoints;
mod commit;
mod delivery;
mod guessing;
mod losses;
mod memory;
mod proving;
mod readings;
mod receipts;
mod recovery;
pub mod register;
mod seating;
mod settling;
mod stripes;
mod text_index;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_protocol::catalog::{Change, Limits, Name, Person, Receipt, WriteId};
use lanternfold_protocol::messages::{
    Call, GetAncestry, GetManifests, GetPiece, GetProof, GetStatus, IndexChange, ReadRegister, Request, Settle, State,
    Status, Write, WriteIndex,
};
use lanternfold_protocol::timing::REGISTER_LIMIT;
use lanternfold_protocol::trust::{Digest, PublicKey, SigningKey};
use lanternfold_protocol::{Account, Members, Membership, Recent, Refusal, Reservation, Service};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::commit::Committer;
use crate::delivery::Undelivered;
use crate::proving::Proving;
use crate::readings::Readings;
pub use crate::recovery::{Recovered, RecoveryError, recover_register};
use crate::register::Register;
use crate::seating::{Edit, Put};
use crate::settling::Settling;
use crate::text_index::IndexWrite;

const UNDELIVERED_BYTES: usize = 1 << 30;

/// Tells the time, in seconds since 1970, for the log and for dates that lack a century.
pub type Calendar = Box<dyn Fn() -> u64 + Send + Sync>;

/// One librarian. It keeps nothing on disk, and any number may run.
pub struct Librarian {
    key: SigningKey,
    membership: Arc<Membership>,
    /// Bounded by the places that each writer has, and by the memory that all people together may reserve.
    queue: mpsc::UnboundedSender<Pending>,
    status: Mutex<Status>,
    calendar: Calendar,
    /// Signals that somebody has asked for the status, and so may be about to write.
    status_asked: Notify,
    settling: Settling,
    proving: Proving,
    readings: Readings,
    /// When the call that the register has yet to answer was made.
    register_asked: Mutex<Option<Instant>>,
    /// Pieces that did not reach their servers, by root and share. A server that returns can fetch one of these
    /// instead of a whole stripe's worth from its peers. Each goes once its server has caught up.
    undelivered: Mutex<Recent<(Digest, usize), Undelivered>>,
    /// How much memory each server last said that it has, and how much we have, in KiB.
    memories: Mutex<BTreeMap<PublicKey, u64>>,
    /// The servers that denied it when they last replied, as all do once it is revoked.
    denied_by: Mutex<BTreeSet<PublicKey>>,
}

/// A write and its waiting writer.
struct Pending {
    /// As a manifest lists it.
    id: WriteId,
    /// See [`Write::after`].
    after: u64,
    subject: Subject,
    /// The roster that its writer was checked against.
    let_in_by: Arc<Members>,
    /// Whether it was in a manifest that we tried to put in the register.
    in_doubt: bool,
    /// Held until the write has left the queue, even if its writer takes it back.
    place: Reservation,
    reply: oneshot::Sender<Result<Receipt, Refusal>>,
}

/// What a write asks for, checked and hashed.
enum Subject {
    Document { by: Person, name: Name, edit: Edit, seen: Option<u64> },
    Index(IndexWrite),
    GiveUp { by: Person, roots: Vec<Digest> },
}

impl Subject {
    fn version_to_restore(&self) -> Option<u64> {
        if let Self::Document { edit: Edit::Restore(entry), .. } = self { *entry } else { None }
    }

    fn seen(&self) -> Option<u64> {
        if let Self::Document { seen, .. } = self { *seen } else { None }
    }
}

impl Librarian {
    /// The librarian, and its work, which goes on for ever. `author` must be drawn at random for each start.
    pub fn new(
        key: SigningKey,
        membership: Arc<Membership>,
        register: Arc<dyn Register>,
        author: u64,
        calendar: Calendar,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (queue, writes) = mpsc::unbounded_channel();
        let undelivered = Mutex::new(Recent::new(UNDELIVERED_BYTES));
        let librarian = Arc::new(Self {
            key,
            membership,
            queue,
            status: Mutex::default(),
            calendar,
            status_asked: Notify::new(),
            settling: Settling::default(),
            proving: Proving::new(),
            readings: Readings::new(register.clone()),
            register_asked: Mutex::default(),
            undelivered,
            memories: Mutex::default(),
            denied_by: Mutex::default(),
        });
        let (committer, this) = (Committer::new(librarian.clone(), register, author), librarian.clone());
        (librarian, async move {
            _ = tokio::join!(biased; committer.run(writes), this.watch_servers(), this.membership.keep_current(this.key.public()))
        })
    }

    /// Tells it how much memory it may use. It takes no more uploads once the catalog needs half of that.
    pub fn limit_memory(&self, kib: u64) {
        self.memories.lock().insert(self.key.public(), kib);
    }

    /// What it replies to `GetStatus`.
    pub fn status(&self) -> Status {
        let members = self.membership.members();
        let reaches_servers = self.reaches_servers(&members);
        let mut status = Status { roster: members.roster.version, reaches_servers, ..self.status.lock().clone() };
        status.trouble = status.trouble.or_else(|| self.membership.trouble());
        // Or a writer whom another librarian has refused would come here, and wait for the same register again.
        if status.state == State::Ready
            && self.register_asked.lock().is_some_and(|at| at.elapsed() > REGISTER_LIMIT / 2)
        {
            (status.state, status.trouble) = (State::Blocked, Some("the register is slow to respond".into()));
        }
        // Or nobody would hear of it until a write had failed.
        if status.state == State::Ready
            && !reaches_servers
            && let Some(refusal) = watch::lost_cell(&members)
        {
            (status.state, status.trouble) = (State::Blocked, Some(refusal.to_string()));
        }
        status
    }

    /// Step 3 of a write. Returns once it is published, and before it is settled.
    async fn write(&self, account: &Arc<Account>, mut write: Write) -> Result<Receipt, Refusal> {
        let members = self.membership.members();
        let (scheme, limits) = (members.roster.scheme, Limits::of(&members.roster));
        let (place, name) = (account.take_write()?, write.name.clone());
        let by = write.by.take().ok_or_else(|| Refusal::Denied("a write must come from a person".into()))?;
        let edit = match std::mem::replace(&mut write.change, Change::Delete) {
            Change::Delete => Edit::Delete,
            Change::Describe(details) => Edit::Describe(details),
            Change::Restore(entry) => Edit::Restore(entry),
            Change::Purge => Edit::Purge,
            Change::GiveUp(roots) => {
                return self.enqueue(members, write.id, write.after, Subject::GiveUp { by, roots }, place).await;
            }
            Change::Put(mut upload) => {
                let now = (self.calendar)();
                let put = account.offload(move || {
                    if let Some(heading) = upload.heading.take() {
                        upload.details = upload.details.or_guessed(&guessing::details(&heading, now));
                    }
                    upload.afresh(limits).map(|upload| Put::new(&scheme, &name, &upload))
                });
                Edit::Put(put.await.map_err(|unfit| Refusal::Invalid(unfit.to_string()))?)
            }
        };
        self.enqueue(
            members,
            write.id,
            write.after,
            Subject::Document { by, name: write.name, edit, seen: write.seen },
            place,
        )
        .await
    }

    async fn write_index(self: &Arc<Self>, account: &Arc<Account>, write: WriteIndex) -> Result<Receipt, Refusal> {
        let WriteIndex { id, after, change } = write;
        let members = self.membership.members();
        let (scheme, place) = (members.roster.scheme, account.take_write()?);
        let is_switch = matches!(change, IndexChange::Switch { .. });
        let change = account.offload(move || IndexWrite::new(&scheme, change)).await?;
        let receipt = self.enqueue(members, id, after, Subject::Index(change), place).await?;
        if is_switch {
            self.settle(receipt.snapshot).await?;
        }
        Ok(receipt)
    }

    /// Queues a write for the task that commits, and waits for its receipt.
    async fn enqueue(
        &self,
        let_in_by: Arc<Members>,
        id: WriteId,
        after: u64,
        subject: Subject,
        place: Reservation,
    ) -> Result<Receipt, Refusal> {
        let (reply, outcome) = oneshot::channel();
        _ = self.queue.send(Pending { id: id.listed(), after, subject, let_in_by, in_doubt: false, place, reply });
        outcome.await.unwrap_or(Err(Refusal::Broken))
    }
}

#[async_trait::async_trait]
impl Service for Librarian {
    async fn handle_for(self: Arc<Self>, account: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        match request {
            Request::GetStatus(_) => {
                // A server is not about to write.
                if !account.is_a_servers() {
                    self.status_asked.notify_one();
                }
                GetStatus::reply(Ok(self.status()))
            }
            Request::Write(write) => {
                let is_provisional = write.is_provisional;
                let receipt = self.write(account, write).await?;
                if !is_provisional {
                    self.settle(receipt.snapshot).await?;
                }
                Write::reply(Ok(receipt))
            }
            Request::WriteIndex(write) => WriteIndex::reply(self.write_index(account, write).await),
            Request::Settle(Settle(snapshot)) => Settle::reply(self.settle(snapshot).await),
            Request::GetProof(GetProof { snapshot }) => GetProof::reply(self.prove(account, snapshot).await),
            Request::ReadRegister(_) => ReadRegister::reply(self.reading().await),
            Request::GetAncestry(wanted) => GetAncestry::reply(self.ancestry(account, wanted).await),
            Request::GetManifests(wanted) => GetManifests::reply(self.proving.page(&wanted)),
            Request::GetPiece(GetPiece { root, share }) => {
                let kept = self.undelivered.lock().get(&(root, share));
                GetPiece::reply(kept.map(|kept| kept.piece).ok_or(Refusal::Missing))
            }
            other => Err(Refusal::Invalid(format!("a librarian does not take {}", other.name()))),
        }
    }
}
