//! Telling a writer that it may sign, where two librarians sign each commit.
//!
//! Whoever holds a signed write can commit it, whatever it has told the writer. So an outage must be found before the
//! signature is given, and the signature must not last. It covers a [`Stamp`] of each librarian, which that one honours
//! for [two minutes](lanternfold_protocol::timing::WRITER_CALL_LIMIT).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use lanternfold_net::gather::quorum::of_cell;
use lanternfold_protocol::messages::{Clearance, GetStamp, GetStatus, State};
use lanternfold_protocol::timing::{POLL_PAUSE, REGISTER_LIMIT, RETRY_PAUSE, USUAL_CALL, WATCH_PAUSE};
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Digest, PublicKey, SigningKey};
use lanternfold_protocol::warrant::Stamp;
use lanternfold_protocol::{Members, Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::rounds::Rounds;
use crate::{Librarian, watch};

pub const ALONE: &str = "two librarians must sign each commit, and no second one is ready";

pub struct Stamps {
    /// Another at each start, which therefore ends all earlier stamps.
    secret: Digest,
    started: Instant,
    /// The latest of each colleague.
    theirs: Mutex<BTreeMap<PublicKey, Stamp>>,
    /// Whether none gave one when they were last asked.
    pub is_alone: AtomicBool,
    roll_calls: Rounds<()>,
}

impl Stamps {
    pub fn new(key: &SigningKey, author: u64) -> Self {
        let (theirs, is_alone, roll_calls) = Default::default();
        let secret = Digest::of(&encode(&("lanternfold stamps 1", key, author)));
        Self { secret, started: Instant::now(), theirs, is_alone, roll_calls }
    }

    fn at(&self, ms: u64, covered: &[Stamp]) -> Stamp {
        let digest = Digest::of(&encode(&(self.secret, ms, covered)));
        Stamp { ms, tag: *digest.0.first_chunk().expect("a tag is shorter than a digest") }
    }

    fn now(&self, covered: &[Stamp]) -> Stamp {
        self.at(self.started.elapsed().as_millis() as u64, covered)
    }

    fn time_of(&self, stamp: &Stamp, covered: &[Stamp]) -> Option<Instant> {
        // By their hashes, so that the time which this takes tells nothing of the right tag.
        let is_ours = Digest::of(&self.at(stamp.ms, covered).tag) == Digest::of(&stamp.tag);
        is_ours.then(|| self.started + Duration::from_millis(stamp.ms))
    }

    /// When we gave a clearance with just these stamps. A writer that could leave some out could spoil others' commits.
    pub fn cleared(&self, stamps: &[Stamp]) -> Option<Instant> {
        stamps.split_last().and_then(|(own, others)| self.time_of(own, others))
    }

    /// When we gave a colleague one of these stamps.
    pub fn given(&self, stamps: &[Stamp]) -> Option<Instant> {
        stamps.iter().filter_map(|stamp| self.time_of(stamp, &[])).max()
    }
}

impl Librarian {
    /// Returns once the register, a write quorum of the servers and a colleague have all been heard afresh.
    pub(crate) async fn clear(self: &Arc<Self>) -> Result<Clearance, Refusal> {
        let members = self.membership.members();
        let register = async {
            match timeout(REGISTER_LIMIT, self.reading()).await {
                Ok(Err(Refusal::TimedOut)) | Err(_) => {
                    Err(Refusal::Unavailable("the register does not respond".into()))
                }
                Ok(reading) => reading?.ok_or_else(|| {
                    let advice = "an operator must run `lanternfold recover-register`";
                    Refusal::Unavailable(format!("writes are stopped: the register is empty or behind; {advice}"))
                }),
            }
        };
        let servers = async {
            let heard = tokio::select! {
                biased;
                heard = self.stamps.roll_calls.fresh(roll_call(members.clone())) => heard,
                refusal = watch::until_servers_are_lost(&members, Instant::now()) => Err(refusal),
            };
            heard.map_err(|refusal| Refusal::Unavailable(refusal.to_string()))
        };
        let (_, held, ..) = tokio::try_join!(biased; self.until_ready(), register, servers, self.hear_a_colleague())?;
        let theirs = self.stamps.theirs.lock();
        let stamps = self.colleagues(&members).filter_map(|peer| theirs.get(&peer.node.key).copied());
        let mut stamps = Vec::from_iter(stamps.take(Stamp::MOST - 1));
        stamps.push(self.stamps.now(&stamps));
        Ok(Clearance { snapshot: held.number, stamps })
    }

    pub(crate) async fn stamp(&self) -> Result<Stamp, Refusal> {
        self.until_ready().await.map(|()| self.stamps.now(&[]))
    }

    /// The other librarians that are in office.
    pub(crate) fn colleagues<'a>(&self, members: &'a Members) -> impl Iterator<Item = &'a Arc<Peer>> + use<'a> {
        let (me, revoked) = (self.key.public(), &members.roster.revoked);
        members.librarians.iter().filter(move |peer| peer.node.key != me && !revoked.contains(&peer.node.key))
    }

    /// Keeps a recent stamp of the slower colleagues too, and lets the status show when there is none.
    pub(crate) async fn watch_colleagues(self: &Arc<Self>) {
        loop {
            let members = self.membership.members();
            if members.roster.checks_commits() {
                sleep(if self.hear_a_colleague().await.is_ok() { WATCH_PAUSE } else { RETRY_PAUSE }).await;
            } else {
                self.membership.until_replaced(&members).await;
            }
        }
    }

    /// Asks every colleague for a stamp, and returns with the first.
    async fn hear_a_colleague(self: &Arc<Self>) -> Result<(), Refusal> {
        let ask = |peer: &Arc<Peer>| {
            let (this, peer) = (self.clone(), peer.clone());
            let task = tokio::spawn(async move {
                let stamp = timeout(REGISTER_LIMIT, peer.call(GetStamp)).await.ok()?.ok()?;
                Some(this.stamps.theirs.lock().insert(peer.node.key, stamp))
            });
            task.map(|heard| heard.ok().flatten().ok_or(()))
        };
        let members = self.membership.members();
        if !members.roster.checks_commits() {
            return Ok(());
        }
        let is_alone = select_ok(Vec::from_iter(self.colleagues(&members).map(ask))).await.is_err();
        self.stamps.is_alone.store(is_alone, Relaxed);
        // Whatever stops the others is likely to stop us too, and is then the better reason.
        if is_alone { self.until_ready().await.and(Err(Refusal::Unavailable(ALONE.into()))) } else { Ok(()) }
    }

    /// Waits for the first turn after a start, and a moment for the next after one that failed.
    async fn until_ready(&self) -> Result<(), Refusal> {
        let asked = Instant::now();
        loop {
            match &*self.status.lock() {
                status if status.state == State::Ready => return Ok(()),
                status if status.state == State::Blocked && asked.elapsed() > USUAL_CALL => {
                    return Err(Refusal::Unavailable(status.trouble.clone().unwrap_or_default()));
                }
                _ => {}
            }
            sleep(POLL_PAUSE).await;
        }
    }
}

async fn roll_call(members: Arc<Members>) -> Result<(), Refusal> {
    let ask = |share: usize| members.servers[share].call(GetStatus);
    of_cell(&members.servers, members.roster.scheme.write_quorum(), None, ask).await.map(drop)
}
