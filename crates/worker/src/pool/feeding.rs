//! Keeping one worker up with its server, in numbered updates. No commit waits for this, and no other worker does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use lanternfold_protocol::timing::{CHORE_PAUSE, RETRY_PAUSE, WATCH_PAUSE};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::{Link, Refusal, offload};
use lanternfold_server::scan::Shard;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout_at};

use super::editions::{Edition, Sketch};
use super::machine::{Holding, Machine};
use super::{Piece, Pool};
use crate::messages::{Changes, LEASE, NewView, Order, Report, Update};

/// For each holding. A commit's pieces wait for the updates that are under way, so those must be short.
const PIECES_IN_AN_UPDATE: usize = 16;
/// One is being read, one is on the link, and one is being taken in.
const UPDATES_UNDER_WAY: usize = 3;
const RECENT_PIECES: usize = 128;
/// A longer update has a connection of its own, so that queries do not wait behind it.
const SHORT_UPDATE_BYTES: usize = 1 << 20;

/// The pieces that were read last. Workers that load together go through them in one order, so each is read once.
#[derive(Default)]
pub struct Recent(VecDeque<(Digest, Instant, Arc<OnceCell<Bytes>>)>);

/// One worker, from when it is emptied.
struct Session<'a> {
    id: u64,
    machine: &'a Machine,
    /// How many steps it has taken, as far as we have heard.
    confirmed: AtomicU64,
}

/// An update, and the editions that each holding has after it.
struct Step {
    number: u64,
    update: Bytes,
    editions: Vec<(Weak<Holding>, BTreeSet<u64>)>,
}

/// How far one holding has been sent.
struct Feed {
    editions: BTreeSet<u64>,
    /// The pieces that were lacking when that was last worked out, which takes a walk over the shard.
    backlog: VecDeque<Weak<Sketch>>,
    swept_at: Instant,
}

impl<P: Piece> Pool<P> {
    /// Returns once the worker has left the list, and nothing is using it.
    pub(super) async fn feed(self: &Arc<Self>, machine: Arc<Machine>, shard: &dyn Shard) {
        let bulk = self.network.link(&machine.node);
        while let Err(why) = self.session(&machine, &*bulk, shard).await {
            tracing::debug!(worker = machine.node.address, %why, "beginning afresh");
            self.end_holdings_of(&machine);
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Fails when the worker can no longer be taken to have what it was sent.
    async fn session(self: &Arc<Self>, machine: &Machine, bulk: &dyn Link, shard: &dyn Shard) -> Result<(), Refusal> {
        let session = &Session { id: rand::random(), machine, confirmed: 0.into() };
        let steps = futures::stream::unfold((0, BTreeMap::new()), |(number, mut feeds)| async move {
            Some((self.next_step(session, number, &mut feeds, shard).await?, (number + 1, feeds)))
        });
        let deliveries = steps.map(|step| self.deliver(session, step, bulk).boxed());
        let mut delivered = deliveries.buffered(UPDATES_UNDER_WAY).boxed();
        while let Some(step) = delivered.next().await.transpose()?.flatten() {
            for (holding, sent) in step.editions.into_iter().filter_map(|(it, sent)| Some((it.upgrade()?, sent))) {
                *holding.editions.lock() = (!sent.is_empty()).then_some(sent);
            }
            session.confirmed.fetch_add(1, Relaxed);
            self.fed.notify_waiters();
        }
        Ok(())
    }

    /// Waits until there is something to send, unless the worker is dismissed. It runs ahead only through a backlog.
    async fn next_step(
        self: &Arc<Self>,
        session: &Session<'_>,
        number: u64,
        feeds: &mut BTreeMap<u64, Feed>,
        shard: &dyn Shard,
    ) -> Option<Step> {
        if feeds.values().all(|feed| feed.backlog.is_empty()) {
            self.until_turn(session, number).await;
        }
        // An empty one is sent too, to learn how the worker is doing.
        let (machine, due) = (session.machine, Instant::now() + if number > 0 { WATCH_PAUSE } else { Duration::ZERO });
        loop {
            let stirred = self.stirred.notified();
            machine.state.lock().holdings.retain(|holding| holding.strong_count() > 0);
            let (held, before) = (machine.state.lock().holdings.clone(), feeds.len());
            let (mut holdings, mut editions) = (Vec::new(), Vec::new());
            let lacks_documents = held.iter().filter_map(Weak::upgrade).any(|it| !it.is_shelf() && !it.is_loaded());
            for holding in held.iter().filter_map(Weak::upgrade) {
                let most = if holding.is_shelf() && lacks_documents { 0 } else { PIECES_IN_AN_UPDATE };
                let feed = feeds.entry(holding.id).or_insert_with(Feed::new);
                holdings.push(self.changes(&holding, feed, most, shard).await);
                editions.push((Arc::downgrade(&holding), feed.editions.clone()));
            }
            feeds.retain(|&id, _| holdings.iter().any(|changes| changes.holding == id));
            if self.dismiss(machine, before + feeds.len() > 0) {
                return None;
            }
            if !holdings.iter().all(Changes::is_empty) || feeds.len() != before || Instant::now() >= due {
                let update = encode(&Order::Update(Update { session: session.id, step: number, holdings })).into();
                return Some(Step { number, update, editions });
            }
            match session.confirmed.load(Relaxed) < number {
                true => self.until_turn(session, number).await,
                false => _ = timeout_at(due, stirred).await,
            }
        }
    }

    /// Returns the step once the worker has taken it, or nothing if the worker is dismissed.
    async fn deliver(&self, session: &Session<'_>, step: Step, bulk: &dyn Link) -> Result<Option<Step>, Refusal> {
        let (machine, is_ahead) = (session.machine, session.confirmed.load(Relaxed) < step.number);
        let link = if is_ahead || step.update.len() > SHORT_UPDATE_BYTES { bulk } else { &*machine.link };
        let send = async || link.call(step.update.clone()).await.and_then(|reply| Ok(decode::<Report>(&reply)?));
        if is_ahead {
            // A failure says nothing yet, since it may have passed the step before.
            if let Ok(report) = send().await {
                self.note(machine, Ok(report));
                return Ok(Some(step));
            }
            self.until_turn(session, step.number).await;
        }
        let began = Instant::now();
        loop {
            let report = send().await;
            self.note(machine, report.clone());
            match report {
                Ok(_) => return Ok(Some(step)),
                Err(_) if self.dismiss(machine, false) => return Ok(None),
                Err(why) if why == Refusal::Missing || began.elapsed() > LEASE => return Err(why),
                Err(Refusal::Broken) => {}
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Returns once the worker has confirmed every step before this one.
    async fn until_turn(&self, session: &Session<'_>, number: u64) {
        loop {
            let fed = self.fed.notified();
            if session.confirmed.load(Relaxed) == number {
                return;
            }
            fed.await;
        }
    }

    /// What to send next, which from now on counts as sent. It has at `most` so many pieces.
    async fn changes(
        self: &Arc<Self>,
        holding: &Arc<Holding>,
        feed: &mut Feed,
        most: usize,
        shard: &dyn Shard,
    ) -> Changes {
        let is_shelf = holding.is_shelf();
        let wanted = if is_shelf { self.shelves.lock().editions.wanted() } else { self.editions.lock().wanted() };
        let is_dropped = |id: &u64| wanted.iter().all(|edition| edition.id != *id);
        let mut changes = Changes {
            holding: holding.id,
            is_shelf,
            lanes: self.lanes,
            width: holding.part.width(self.width),
            bytes: wanted.first().map_or(0, |newest| newest.bytes / usize::from(holding.part.slices)),
            dropped_views: feed.editions.extract_if(.., is_dropped).collect(),
            ..Changes::default()
        };
        if feed.swept_at.elapsed() > CHORE_PAUSE {
            let mut pieces = holding.pieces.lock();
            let dropped = pieces.extract_if(|_, (sketch, _)| sketch.strong_count() == 0);
            (changes.dropped_pieces, feed.swept_at) = (dropped.map(|(root, _)| root).collect(), Instant::now());
        }
        for edition in &wanted {
            if feed.editions.contains(&edition.id) {
                continue;
            }
            let base = wanted.iter().find(|other| feed.editions.contains(&other.id)).map(|base| &**base);
            if feed.backlog.is_empty() {
                feed.backlog = holding.lacking(edition, base);
            }
            let count = feed.backlog.len().min(most - changes.pieces.len());
            let sketches = feed.backlog.drain(..count).filter_map(|sketch| sketch.upgrade());
            let cuts: Vec<_> = sketches.map(|sketch| self.clone().cut(holding.clone(), sketch, shard)).collect();
            changes.pieces.extend(join_all(cuts).await.into_iter().flatten());
            if !feed.backlog.is_empty() {
                break;
            }
            if holding.lacking(edition, base).is_empty() {
                feed.editions.insert(edition.id);
                changes.views.push(new_view(edition, base));
            }
        }
        changes
    }

    async fn read(&self, is_wide: bool, root: Digest, shard: &dyn Shard) -> Option<Bytes> {
        let (recent, read) =
            (self.recent.lock().entry(root), || if is_wide { shard.read_wide(root) } else { shard.read(root) });
        recent.get_or_try_init(async || read().await.ok_or(())).await.ok().cloned()
    }

    /// A holding's part of a piece, unless that cannot be read.
    async fn cut(
        self: Arc<Self>,
        holding: Arc<Holding>,
        sketch: Arc<Sketch>,
        shard: &dyn Shard,
    ) -> Option<(Digest, Bytes)> {
        let lanes = self.read(holding.is_shelf(), sketch.root, shard).await?;
        let cut = move || {
            let part = holding.part.of(&lanes, lanes.len() / self.lanes);
            sketch.fingerprints.get_or_init(|| self.fingerprints(&lanes, self.lanes));
            let fingerprints = self.fingerprints(&part, self.lanes);
            holding.pieces.lock().insert(sketch.root, (Arc::downgrade(&sketch), fingerprints));
            (sketch.root, part.into())
        };
        Some(offload(cut).await)
    }
}

impl Holding {
    /// The pieces of `edition` that it has not been sent, given that it has all those of `base`.
    fn lacking(&self, edition: &Edition, base: Option<&Edition>) -> VecDeque<Weak<Sketch>> {
        let pieces = self.pieces.lock();
        let lacks =
            |new: &&Arc<Sketch>| pieces.get(&new.root).is_none_or(|(sent, _)| sent.as_ptr() != Arc::as_ptr(new));
        edition.differences(base).into_iter().filter_map(|(_, new)| new).filter(lacks).map(Arc::downgrade).collect()
    }
}

fn new_view(edition: &Edition, base: Option<&Edition>) -> NewView {
    let differences = edition.differences(base).into_iter();
    NewView {
        id: edition.id,
        base: base.map(|base| base.id),
        stripes: edition.view.stripes(),
        differences: differences.map(|(stripe, sketch)| (stripe, sketch.map(|sketch| sketch.root))).collect(),
    }
}

impl Feed {
    fn new() -> Self {
        Self { editions: BTreeSet::new(), backlog: VecDeque::new(), swept_at: Instant::now() }
    }
}

impl Recent {
    fn entry(&mut self, root: Digest) -> Arc<OnceCell<Bytes>> {
        if let Some((.., lanes)) = self.0.iter().rfind(|(other, ..)| *other == root) {
            return lanes.clone();
        }
        if self.0.len() == RECENT_PIECES {
            self.0.pop_front();
        }
        self.0.push_back_mut((root, Instant::now(), Arc::default())).2.clone()
    }

    pub fn expire(&mut self) {
        self.0.retain(|(_, read_at, _)| read_at.elapsed() < CHORE_PAUSE);
    }
}
