//! The librarian turns writes into commits: stage on the servers, swap the register, publish the head, settle it,
//! acknowledge.
//!
//! It keeps nothing on disk, and needs no election: any number may run, and the register decides between them.
//! Writers try them in the roster's order, so that one does the work while the others follow along. Where there are
//! three or more, a second one makes each commit too, and both sign it.

#![warn(missing_docs)]

mod archiving;
mod checkpoints;
mod clearance;
mod commit;
mod delivery;
mod guessing;
mod keys;
mod losses;
mod members;
mod memory;
mod proving;
mod readings;
mod receipts;
mod recovery;
pub mod register;
mod remaking;
mod rounds;
mod runs;
mod scarcity;
mod seating;
mod settling;
mod stripes;
mod subject;
mod text_index;
mod watch;
mod wide;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lanternfold_net::gather::Reminders;
use lanternfold_protocol::catalog::{Person, Receipt, SnapshotId};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::messages::{CountersignRuns, GetRun};
use lanternfold_protocol::timing::REGISTER_LIMIT;
use lanternfold_protocol::trust::{Digest, PublicKey, SigningKey};
use lanternfold_protocol::warrant::{AnyWrite, SignIns};
use lanternfold_protocol::{Account, Members, Membership, Recent, Refusal, Reservation, Service};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::clearance::Stamps;
use crate::commit::{Committer, Proposal};
use crate::delivery::Undelivered;
use crate::proving::Proving;
pub use crate::recovery::{Recovered, RecoveryError, recover_register};
use crate::register::Register;
use crate::rounds::Rounds;
use crate::scarcity::Inquiry;
use crate::settling::Settling;
use crate::subject::Subject;
use crate::wide::{Company, Supply};
use crate::witness::{Known, Testimonies, Witnessed};

const UNDELIVERED_BYTES: usize = 1 << 30;
const WITNESSED_BYTES: usize = 1 << 30;

/// Tells the time, in seconds since 1970, for the log and for dates that lack a century.
pub type Calendar = Box<dyn Fn() -> u64 + Send + Sync>;

/// One librarian. It keeps nothing on disk, and any number may run.
pub struct Librarian {
    key: SigningKey,
    membership: Arc<Membership>,
    keys: Mutex<keys::Keys>,
    /// Bounded by the places that each writer has, and by the memory that all people together may reserve.
    queue: mpsc::UnboundedSender<Pending>,
    company: Company<Pending>,
    status: Mutex<Status>,
    calendar: Calendar,
    settling: Settling,
    proving: Proving,
    register: Arc<dyn Register>,
    readings: Rounds<Option<SnapshotId>>,
    /// The snapshots that relays and librarians show.
    seen_elsewhere: Rounds<Vec<SnapshotId>>,
    reminders: Reminders,
    stamps: Stamps,
    /// The writes that colleagues have passed on and no commit has yet, by their digests.
    witnessed: Mutex<Recent<Digest, Arc<Witnessed>>>,
    proposals: mpsc::Sender<Proposal>,
    inquiries: mpsc::Sender<Inquiry>,
    sign_ins: OnceLock<Arc<dyn SignIns>>,
    /// When the call that the register has yet to answer was made.
    register_asked: Mutex<Option<Instant>>,
    /// Pieces that did not reach their servers, by root and share. A server that returns can fetch one of these
    /// instead of a whole stripe's worth from its peers. Each goes once its server has caught up.
    undelivered: Mutex<Recent<(Digest, usize), Undelivered>>,
    made: Mutex<runs::Made>,
    /// The same for a checkpoint that the servers have lost.
    remade: Arc<tokio::sync::Mutex<Option<remaking::Remade>>>,
    /// Held while a run is made, which may take hundreds of MB.
    merging: Arc<tokio::sync::Mutex<()>>,
    /// How much memory each server last said that it has, and how much we have, in KiB.
    memories: Mutex<BTreeMap<PublicKey, u64>>,
    /// The servers that denied it when they last replied, as all do once it is revoked.
    denied_by: Mutex<BTreeSet<PublicKey>>,
}

/// A write and its waiting writer.
struct Pending {
    known: Known,
    subject: Subject,
    /// Whether its writer also waits for it to settle.
    is_settled: bool,
    /// There are none unless two librarians sign each commit.
    testimonies: Testimonies,
    /// The roster that its writer was checked against.
    let_in_by: Arc<Members>,
    /// Whether it was in a manifest that we tried to put in the register.
    in_doubt: bool,
    /// Why a commit of ours did not carry it out.
    turned_down: Option<Refusal>,
    /// Held until the write has left the queue, even if its writer takes it back.
    place: Reservation,
    reply: oneshot::Sender<Result<Receipt, Refusal>>,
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
        let ((queue, writes), (proposals, proposed)) = (mpsc::unbounded_channel(), mpsc::channel(1));
        let (inquiries, inquired) = mpsc::channel(1);
        let undelivered = Mutex::new(Recent::new(UNDELIVERED_BYTES));
        let librarian = Arc::new(Self {
            stamps: Stamps::new(&key, author),
            key,
            membership,
            keys: Mutex::default(),
            queue,
            company: Company::default(),
            status: Mutex::default(),
            calendar,
            settling: Settling::default(),
            proving: Proving::new(),
            register: register.clone(),
            readings: Rounds::default(),
            seen_elsewhere: Rounds::default(),
            reminders: Reminders::default(),
            witnessed: Mutex::new(Recent::new(WITNESSED_BYTES)),
            proposals,
            inquiries,
            sign_ins: OnceLock::new(),
            register_asked: Mutex::default(),
            undelivered,
            made: Mutex::default(),
            remade: Arc::default(),
            merging: Arc::default(),
            memories: Mutex::default(),
            denied_by: Mutex::default(),
        });
        let (committer, this) =
            (Committer::new(librarian.clone(), register, author, proposed, inquired), librarian.clone());
        (librarian, async move {
            let keep_current = this.membership.keep_current(this.key.public());
            _ = tokio::join!(biased; committer.run(writes), this.watch_servers(), keep_current, this.watch_colleagues())
        })
    }

    /// Tells it how much memory it may use. It takes no more uploads once the catalog needs half of that.
    pub fn limit_memory(&self, kib: u64) {
        self.memories.lock().insert(self.key.public(), kib);
    }

    /// Lets it countersign the writes of people who have signed in.
    pub fn check_sign_ins_with(&self, sign_ins: Arc<dyn SignIns>) {
        _ = self.sign_ins.set(sign_ins);
    }

    /// What it replies to `GetStatus`.
    pub fn status(&self) -> Status {
        let members = self.membership.members();
        let reaches_servers = self.reaches_servers(&members);
        let mut status = Status { roster: members.roster.version, reaches_servers, ..self.status.lock().clone() };
        let links = (0..=u8::MAX).zip(&members.servers);
        status.unreached = links.filter(|(_, server)| server.health().is_lost()).map(|(share, _)| share).collect();
        status.trouble = status.trouble.or_else(|| self.membership.trouble()).or_else(|| self.register.trouble());
        // Or a writer whom another librarian has refused would come here, and wait for the same register again.
        if status.state == State::Ready
            && self.register_asked.lock().is_some_and(|at| at.elapsed() > REGISTER_LIMIT / 2)
        {
            (status.state, status.trouble) = (State::Blocked, Some("the register is slow to respond".into()));
        }
        // Or nobody would hear of these until a write had failed.
        if status.state == State::Ready
            && let Some(obstacle) = self.register.obstacle()
        {
            (status.state, status.trouble) = (State::Blocked, Some(obstacle));
        }
        if status.state == State::Ready
            && !reaches_servers
            && let Some(refusal) = watch::outage(&members)
        {
            (status.state, status.trouble) = (State::Blocked, Some(refusal.to_string()));
        }
        if status.state == State::Ready && self.stamps.is_alone.load(Relaxed) && members.roster.checks_commits() {
            (status.state, status.trouble) = (State::Blocked, Some(clearance::ALONE.into()));
        }
        status
    }

    /// Step 3 of a write. It is queued for the task that commits, and this returns once it is published, or settled too.
    async fn write(
        self: &Arc<Self>,
        account: &Arc<Account>,
        by: Option<Person>,
        write: AnyWrite,
    ) -> Result<Receipt, Refusal> {
        let (let_in_by, place, is_settled) = (self.membership.members(), account.take_write()?, write.is_settled());
        self.check_member(&let_in_by, by.as_ref(), &write).await?;
        let (keyring, unix_seconds) = (self.keyring(), (self.calendar)());
        let witness = Witness { write, from: self.key.public(), by, unix_seconds, generation: keyring.generation() };
        let (members, passed_on) = (let_in_by.clone(), self.pass_on(&let_in_by, witness.clone()));
        let check =
            move || Ok((Known::new(members.library, &witness)?, Subject::new(&members.roster, &keyring, witness)?));
        let (testimonies, (known, subject)) = tokio::try_join!(biased; passed_on, account.offload(check))?;
        // Or its commit would fail, and with it everybody else's writes.
        if let Some(Supply::Shelved(roots)) = subject.long().map(|long| &long.supply) {
            let lacking = |refusal| match refusal {
                Refusal::Unshelved(_) => refusal,
                _ => Refusal::Unavailable(format!("too few servers have all of the upload: {refusal}")),
            };
            // A write that comes again needs only its receipt, and its document may have been purged since.
            let is_needless = || self.has_applied(known.id);
            wide::see_that_they_are_shelved(&let_in_by, roots, is_needless).await.map_err(lacking)?;
        }
        let size = subject.long().filter(|long| long.has_company).and_then(|long| long.lodger.stub.size_group());
        let (reply, outcome) = oneshot::channel();
        let (in_doubt, turned_down, seats) = (false, None, let_in_by.roster.scheme.seats);
        let pending =
            Pending { known, subject, is_settled, testimonies, let_in_by, in_doubt, turned_down, place, reply };
        match size {
            Some(size) => self.company.join(size, pending, seats, &self.queue),
            None => _ = self.queue.send(pending),
        }
        let receipt = outcome.await.unwrap_or(Err(Refusal::Broken))?;
        if is_settled {
            self.settle(receipt.snapshot).await?;
        }
        Ok(receipt)
    }

    /// Has the task that commits judge a colleague's proposal.
    async fn countersign(&self, choices: Choices) -> Result<Verdict, Refusal> {
        let (reply, verdict) = oneshot::channel();
        _ = self.proposals.send(Proposal { choices, reply }).await;
        verdict.await.unwrap_or(Err(Refusal::Broken))
    }
}

#[async_trait::async_trait]
impl Service for Librarian {
    async fn handle_for(self: Arc<Self>, account: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        match request {
            Request::GetStatus(_) => GetStatus::reply(Ok(self.status())),
            Request::Write(mut write) => Write::reply(self.write(account, write.by.take(), write.into()).await),
            Request::WriteIndex(write) => WriteIndex::reply(self.write(account, None, AnyWrite::Index(write)).await),
            Request::StoreChunk(chunk) => {
                StoreChunk::reply(wide::store_chunk(&self.membership.members(), &self.keyring(), account, chunk).await)
            }
            Request::GetClearance(_) => GetClearance::reply(self.clear().await),
            Request::GetKeys(wanted) => GetKeys::reply(self.hand_out_keys(wanted)),
            Request::GetSigners(_) => {
                GetSigners::reply(self.sign_ins.get().and_then(|it| it.signers()).ok_or(Refusal::Behind))
            }
            Request::GetTicket(wanted) => GetTicket::reply(self.ticket(wanted)),
            Request::MayWrite(MayWrite { destination, by }) => MayWrite::reply(self.may_write(by, destination)),
            Request::GetUnheld(asked) => GetUnheld::reply(self.unheld(asked).await),
            Request::GetStamp(_) => GetStamp::reply(self.stamp().await),
            Request::Witness(witness) => Witness::reply(self.witness(account, witness).await),
            Request::Countersign(Countersign(choices)) => Countersign::reply(self.countersign(*choices).await),
            Request::CountersignRuns(CountersignRuns(id)) => CountersignRuns::reply(self.countersign_runs(id).await),
            Request::Remake(wanted) => Remake::reply(self.remade_blob(wanted).await),
            Request::GetRun(wanted) => GetRun::reply(self.blob_of_run(wanted)),
            Request::Settle(Settle(snapshot)) => Settle::reply(self.settle(snapshot).await),
            Request::GetProof(wanted) => GetProof::reply(self.prove(account, wanted).await),
            Request::ReadRegister(_) => ReadRegister::reply(self.reading_for_a_server().await),
            Request::GetAncestry(wanted) => GetAncestry::reply(self.ancestry(account, wanted).await),
            Request::GetManifests(wanted) => GetManifests::reply(self.proving.page(&wanted)),
            Request::GetPiece(GetPiece { root, share, .. }) => {
                let kept = self.undelivered.lock().get(&(root, share));
                GetPiece::reply(kept.map(|kept| kept.piece).ok_or(Refusal::Missing))
            }
            other => Err(Refusal::Invalid(format!("a librarian does not take {}", other.name()))),
        }
    }
}
