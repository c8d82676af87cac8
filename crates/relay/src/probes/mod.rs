//! Finding the servers that answer wrongly.
//!
//! A relay cannot check masked answers, and readers must not report failures. So it makes retrievals of its own, for an
//! empty slot, and checks those. A liar will spare every query that it can tell is one of these *probes*, so a probe
//! takes the very path of a reader's retrieval, and comes in two kinds that between them look like any:
//!
//! - A *twin* leaves together with a reader's retrieval, with the same head, span, keys and claim on the queue. A coin says
//!   which goes first.
//! - *Lone* probes come at random times. With a pin of their own they replay what went with some reader's pin: as many
//!   queries of the same span, as long after its start or its end, and as many snapshots behind. A server sees which key a query is
//!   sealed to, and could give this relay one that readers do not use. So every other visit takes the last reader's keys.
//!
//! [`pace`] says when to probe, [`examine`] finds out who lied, and [`exclusions`] says for how long they are left out.

mod examine;
mod exclusions;
mod pace;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt};
use lanternfold_net::gather::Gathered;
use lanternfold_net::queue::Claim;
use lanternfold_protocol::catalog::Head;
use lanternfold_protocol::messages::{Ask, GetStatus, PinRound};
use lanternfold_protocol::queries::{Aimed, Axes, Span, digest_of_aim, seal};
use lanternfold_protocol::timing::{CHORE_PAUSE, QUERY_LIFETIME, QUICK_CALL, WATCH_PAUSE};
use lanternfold_protocol::trust::{Mask, PublicKey, SealingKey};
use lanternfold_protocol::{Account, AccountId, Members, Peer, Refusal, offload};
use lanternfold_scheme::Query;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::exclusions::Exclusions;
use self::pace::{ProbeRate, Timing};
use crate::{Relay, claim};

pub(crate) struct Probes {
    pub pace: Mutex<ProbeRate>,
    exclusions: Mutex<Exclusions>,
    /// What the last retrieval that was answered was sealed to.
    readers_keys: Mutex<Option<Keys>>,
    is_readers_turn: AtomicBool,
    /// Held during an examination, so that a library in which everyone answers wrongly is not flooded with them.
    examining: tokio::sync::Mutex<()>,
    /// The spans in which an examination has met more wrong answers than it could place, and no probe has passed since.
    /// What lies in no region counts with the documents.
    failing: Mutex<Vec<Span>>,
}

/// One for each share.
type Keys = Arc<[SealingKey]>;

/// One probe's queries, ready to send.
struct Probe {
    members: Arc<Members>,
    queries: Aimed,
    /// Those of the first shares, finished. An examination sends them to everyone.
    first_queries: Vec<Query>,
    masks: Vec<Mask>,
}

impl Probes {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            pace: Mutex::new(ProbeRate::new(seed)),
            exclusions: Mutex::default(),
            readers_keys: Mutex::default(),
            is_readers_turn: AtomicBool::default(),
            examining: Default::default(),
            failing: Mutex::default(),
        }
    }

    /// Each server holds what was committed, so none of them can tell of this.
    pub fn trouble(&self) -> Option<String> {
        let why = "too many answers are wrong to tell whose, as when a stripe was coded wrongly; \
                   `lanternfold give-up --read-all` finds such a stripe";
        (!self.failing.lock().is_empty()).then(|| why.into())
    }
}

impl Relay {
    /// Sends lone probes, lets servers back in that have served their time, and listens to other relays, for ever.
    pub(crate) async fn probe_servers(&self) {
        if !self.is_personal {
            tokio::join!(biased; self.send_lone_probes(), self.review_exclusions(), self.review_failing(), self.take_hints());
        }
    }

    /// Pins for a reader, and notes when, to see how long readers take to come back with their queries.
    pub(crate) async fn pin_for_reader(&self, nonce: [u8; 16]) -> Result<PinRound, Refusal> {
        self.probes.pace.lock().note_pin_begun();
        let round = self.pins.join(nonce).await?;
        round.pinned.newest().inspect(|&head| self.probes.pace.lock().note_pin(head));
        Ok(round)
    }

    /// Gathers the sums for a reader, now and then with a twin beside them.
    pub(crate) async fn gather_for_reader(
        self: &Arc<Self>,
        members: Arc<Members>,
        queries: Aimed,
        claim: Claim<AccountId>,
    ) -> Result<Gathered, Refusal> {
        // No probe is like these. They are for when so few servers answer that no sum is left over to check the others by.
        if queries.axes == Axes::One {
            return self.gather(&members, &queries, claim).await;
        }
        let (head, span) = (queries.head, queries.span);
        let keys: Keys = queries.sealed.iter().map(|sealed| SealingKey::named_in(sealed)).collect();
        let (timing, twin_goes_first) = self.probes.pace.lock().note_reader(&head, span);
        let twin = match twin_goes_first.filter(|_| !self.is_personal) {
            Some(_) => {
                // The reader is held up meanwhile.
                timeout(QUICK_CALL, self.prepare_probe(head, span, keys.clone())).await.ok().and_then(Result::ok)
            }
            None => None,
        };
        let relay = self.clone();
        let real = async move { relay.gather(&members, &queries, claim).await };
        let gathered = match twin {
            None => real.await,
            Some(twin) => {
                // Each is a task, so that nothing but the coin orders them. Dropping the handle cancels the reader's.
                let (relay, (real, gathered)) = (self.clone(), real.remote_handle());
                let mut pair = [real.boxed(), async move { _ = relay.send_probe(twin, claim).await }.boxed()];
                pair.rotate_left(usize::from(twin_goes_first == Some(true)));
                pair.into_iter().for_each(|task| _ = tokio::spawn(task));
                gathered.await
            }
        };
        gathered.inspect(|_| {
            self.probes.pace.lock().learn(timing);
            *self.probes.readers_keys.lock() = Some(keys);
        })
    }

    async fn send_lone_probes(&self) {
        let times = futures::stream::unfold((), async |()| {
            loop {
                let (pause, is_due) = self.probes.pace.lock().next_visit();
                sleep(pause).await;
                if is_due {
                    return Some(((), ()));
                }
            }
        });
        times.for_each_concurrent(None, |()| self.imitate_a_visit().map(drop)).await;
    }

    async fn imitate_a_visit(&self) -> Result<(), Refusal> {
        let (visit, pin) = (self.probes.pace.lock().draw_visit(), self.pins.join(rand::random()));
        if visit[0].is_beside_pin {
            let probes = self.prepare_visit(&visit, None).await?;
            let (round, ()) = tokio::join!(biased; pin, self.send_visit(&visit, probes, Instant::now()));
            round?.pinned.newest().inspect(|&head| self.probes.pace.lock().note_head(head));
        } else {
            let (pinned, pinned_at) = (pin.await?.pinned.newest(), Instant::now());
            let probes = self.prepare_visit(&visit, pinned).await?;
            self.send_visit(&visit, probes, pinned_at).await;
        }
        Ok(())
    }

    async fn prepare_visit(&self, visit: &[Timing], pinned: Option<Head>) -> Result<Vec<Probe>, Refusal> {
        self.probes.pace.lock().keep_valid_heads(&self.membership.members());
        let heads = self.probes.pace.lock().heads_for(visit, pinned).ok_or(Refusal::Behind)?;
        let keys = self.probes.readers_keys.lock().clone().filter(|_| self.probes.is_readers_turn.fetch_not(Relaxed));
        let keys = keys.unwrap_or_else(|| self.own_keys());
        try_join_all(
            heads.into_iter().zip(visit).map(|(head, timing)| self.prepare_probe(head, timing.span, keys.clone())),
        )
        .await
    }

    fn own_keys(&self) -> Keys {
        self.keys.lock().by_share(&self.membership.members()).into()
    }

    async fn send_visit(&self, visit: &[Timing], probes: Vec<Probe>, from: Instant) {
        let send = async |(probe, timing): (Probe, &Timing)| {
            sleep_until(from + timing.delay).await;
            self.send_probe(probe, claim(AccountId::default(), QUERY_LIFETIME)).await
        };
        join_all(probes.into_iter().zip(visit).map(send).collect::<Vec<_>>()).await;
    }

    /// To as few servers as can lie, these queries are like any others, and they touch every byte of their span.
    async fn prepare_probe(&self, head: Head, span: Span, keys: Keys) -> Result<Probe, Refusal> {
        let members = self.membership.members();
        members.verify(&head)?;
        let stripes = match span {
            // Its snapshot may be older than any manifest that is left.
            Span::Range(_) => 0,
            _ => span.stripes(&*self.manifest(&Account::own(), head.id).await?),
        };
        Ok(offload(move || Probe::new(members, &keys, head, span, stripes)).await)
    }

    async fn send_probe(&self, probe: Probe, claim: Claim<AccountId>) -> Result<(), Refusal> {
        let gathered = self.gather(&probe.members, &probe.queries, claim).await?;
        self.check_probe(probe, gathered).await;
        Ok(())
    }

    /// Other probes cover blocks only after searches, so without these a relay might say for ever that they are wrong.
    async fn review_failing(&self) {
        loop {
            sleep(CHORE_PAUSE).await;
            let (failing, head) = (self.probes.failing.lock().clone(), self.status.lock().head);
            for span in failing.into_iter().filter(|&span| span != Span::Documents) {
                let Some(head) = head else { break };
                if let Ok(probe) = self.prepare_probe(head, span, self.own_keys()).await {
                    _ = self.send_probe(probe, claim(AccountId::default(), QUERY_LIFETIME)).await;
                }
            }
        }
    }

    /// Another relay's word convicts nobody. It only makes this one probe more.
    async fn take_hints(&self) {
        loop {
            let members = self.membership.members();
            let caught = self.records.liars();
            let is_news = |key: &PublicKey| !caught.contains(key) && members.roster.share_of(key).is_some();
            let listen = async |relay: &Arc<Peer>| {
                let Ok(Ok(status)) = timeout(WATCH_PAUSE, relay.call(GetStatus)).await else { return };
                if status.liars.iter().take(members.servers.len()).any(is_news) {
                    self.probes.pace.lock().hint(relay.node.key);
                }
            };
            let calls: Vec<_> = members.relays.iter().filter(|relay| relay.node.key != self.key).map(listen).collect();
            tokio::join!(biased; join_all(calls), sleep(WATCH_PAUSE));
        }
    }
}

impl Probe {
    /// Aimed at the empty stripe after the last.
    fn new(members: Arc<Members>, keys: &[SealingKey], head: Head, span: Span, stripes: usize) -> Self {
        let scheme = members.roster.scheme;
        let (prepared, pads) = span.prepare(&scheme, Ask::stripes(stripes));
        let aim = Bytes::from(scheme.aim_bundle(pads, &span.nowhere(&scheme, stripes)));
        let finish = |share| {
            let finished = span.finish(&scheme, share, &prepared[share], &aim, Ask::stripes(stripes));
            Query::joined(&finished.expect("the aim fits its queries"))
        };
        let first_queries = (0..scheme.examination_rounds()).map(finish).collect();
        let (queries, masks) = seal_all(&members, keys, head, span, &prepared, aim);
        Self { members, queries, first_queries, masks }
    }
}

/// Seals one prepared query to each share, and returns the masks that the answers will wear.
fn seal_all<'a>(
    members: &Members,
    keys: &[SealingKey],
    head: Head,
    span: Span,
    prepared: impl IntoIterator<Item = &'a Query>,
    aim: Bytes,
) -> (Aimed, Vec<Mask>) {
    let aimed = digest_of_aim(head.id, span, Axes::Usual, &aim);
    let (sealed, seeds) = seal(&members.library, keys, prepared);
    (Aimed { head, sealed, aim, span, axes: Axes::Usual }, seeds.iter().map(|seed| seed.mask(&aimed)).collect())
}
