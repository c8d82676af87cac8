//! One query among the workers: who is asked, when somebody else is too, and whether what they say is right.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lanternfold_net::trace::{Step, Trace};
use lanternfold_protocol::timing::{CONNECT_LIMIT, QUERY_LIFETIME, QUICK_CALL, RETRY_PAUSE};
use lanternfold_protocol::trust::encoding::{decode_sharing, encode};
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::{Fingerprint, Part, Query, Scheme, Widths};
use lanternfold_server::scan::{Elsewhere, FarAndRest, FarLanes, Needed, RUN, View};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::editions::{Edition, Fingerprints};
use super::machine::{Holding, Machine, WEIGHT};
use super::{Piece, Pool};
use crate::messages::{Coefficients, Order, Sum, Summed};

/// A burst of queries makes every worker late, and must not double itself. So each scan earns this much of a hedge.
const HEDGES_FOR_A_SCAN: f64 = 0.1;
const MOST_HEDGES_ON_CREDIT: f64 = 32.0;
/// Each of these timelines is as long as a relay's, and every server has one. So they are this much rarer.
const TRACES_APART: u64 = 16;

struct Asking<P> {
    pool: Arc<Pool<P>>,
    number: u64,
    edition: Arc<Edition>,
    /// Keeps the edition on the workers.
    _view: Arc<dyn Any + Send + Sync>,
    scheme: Scheme,
    coefficients: Coefficients,
    /// What each lane's total must come to.
    expected: OnceLock<Option<Fingerprints>>,
    /// Those that have scanned for it, and so have its totals.
    scanned: Mutex<Vec<Weak<Holding>>>,
}

/// A holding that has been asked for some sums.
struct Asked {
    holding: Arc<Holding>,
    reply: Reply,
}

enum Reply {
    /// It is counted on until then.
    Due(Instant),
    /// Somebody else is asked as well.
    Late,
    Come(Bytes),
}

/// What decides when a request is hedged.
#[derive(Default)]
pub struct Pace {
    /// How long workers have lately taken to scan. One that takes twice that is late.
    usual_wait: Duration,
    /// The hedges that scans have yet to earn.
    hedges: f64,
}

/// A scan that a worker has been asked for, until it ends or is given up.
struct Outstanding<'a> {
    machine: &'a Machine,
    since: Instant,
    has_ended: bool,
}

impl<P: Piece> Elsewhere<P> for Pool<P> {
    fn begin(self: Arc<Self>, view: Arc<View<P>>, scheme: Scheme, query: Query, stripes: usize) -> Arc<dyn FarLanes> {
        let (number, edition) = (self.queries.fetch_add(1, Relaxed), self.editions.lock().of(&view));
        let factors = Bytes::copy_from_slice(query.as_bytes());
        self.open(number, (edition, view), scheme, Coefficients::Factors { stripes, factors })
    }

    fn begin_range(
        self: Arc<Self>,
        scheme: Scheme,
        needed: &Arc<[Needed]>,
        coefficients: &[Vec<Vec<u8>>; 2],
    ) -> Option<FarAndRest> {
        let (edition, shelf) = self.shelf_to_ask()?;
        let (view, placed) = (shelf.view.clone(), self.shelves.lock().find(edition.id, &shelf, needed));
        let runs = Some(placed.runs(coefficients)).filter(|runs| !runs.is_empty())?;
        let number = self.ranges.fetch_add(1, Relaxed);
        Some((self.open(number, (edition, view), scheme, Coefficients::Runs(runs)), placed.rest.clone()))
    }
}

impl<P: Piece> Pool<P> {
    fn open(
        self: Arc<Self>,
        number: u64,
        (edition, _view): (Arc<Edition>, Arc<dyn Any + Send + Sync>),
        scheme: Scheme,
        coefficients: Coefficients,
    ) -> Arc<dyn FarLanes> {
        self.open_queries.fetch_add(1, Relaxed);
        let (expected, scanned) = Default::default();
        Arc::new(Asking { pool: self, number, edition, _view, scheme, coefficients, expected, scanned })
    }
}

#[async_trait::async_trait]
impl<P: Piece> FarLanes for Asking<P> {
    async fn sums(self: Arc<Self>, widths: Widths) -> Result<Vec<u8>, Refusal> {
        let (deadline, mut asked, mut calls) = (Instant::now() + QUERY_LIFETIME, Vec::new(), FuturesUnordered::new());
        // Workers that were lost long ago get a moment to show that they are back.
        let given_up_at = Instant::now() + CONNECT_LIMIT;
        // Only a plain read's scan is traced, and no call for its further sums.
        let is_traced = self.number.is_multiple_of(TRACES_APART) && !self.is_range() && self.scanned.lock().is_empty();
        let mut trace = Trace::begin(if is_traced { (self.number / TRACES_APART) as u32 } else { 0 });
        while Instant::now() < deadline {
            let fed = self.pool.fed.notified();
            let now = Instant::now();
            asked.iter_mut().for_each(|one| self.reconsider(one, now));
            for holding in self.choose(&asked) {
                let late_at = now + 2 * self.pace().lock().usual_wait + QUICK_CALL;
                asked.push(Asked { holding: holding.clone(), reply: Reply::Due(late_at) });
                trace.note(Step::Asked { share: holding.part.index, sums: widths.len() as u8 });
                calls.push(self.ask(holding, widths));
            }
            // A commit's pieces are worth waiting for, but loading a whole part is not.
            if calls.is_empty() {
                self.pool.check_held(now >= given_up_at)?;
            }
            let due = asked.iter().filter_map(|one| if let Reply::Due(at) = one.reply { Some(at) } else { None });
            let next = due.fold(if now < given_up_at { given_up_at } else { deadline }, Instant::min);
            let (holding, summed) = tokio::select! {
                biased;
                Some(reply) = calls.next() => reply,
                () = fed => continue,
                () = sleep_until(next) => continue,
            };
            asked.retain(|one| one.holding.id != holding.id);
            if let Some(Summed { sums, took_micros: micros, .. }) = summed {
                trace.note(Step::Worked { share: holding.part.index, micros });
                asked.push(Asked { holding: holding.clone(), reply: Reply::Come(sums) });
            }
            if let Some(enough) = enough(&asked, holding.part.slices) {
                let asking = self.clone();
                match offload(move || asking.join(&enough, widths)).await {
                    Ok(sums) => {
                        trace.note(Step::Summed);
                        return Ok(sums);
                    }
                    Err(wrong) if wrong.is_empty() => {
                        return Err(Refusal::Unavailable("a server cannot check its workers' sums".into()));
                    }
                    Err(wrong) => {
                        asked.retain(|one| wrong.iter().all(|holding| holding.id != one.holding.id));
                        wrong.iter().for_each(|holding| self.pool.note_wrong(holding));
                    }
                }
            }
        }
        Err(Refusal::TimedOut)
    }
}

impl<P> Pool<P> {
    /// Fails unless the workers that are up hold the shard, or none is up and they have yet to have time.
    fn check_held(&self, have_had_time: bool) -> Result<(), Refusal> {
        let placement = self.state.lock().placement();
        match placement.spare_workers() {
            Some(_) => Ok(()),
            None if placement.workers.iter().any(|worker| worker.is_up || worker.is_new) => Err(Refusal::Behind),
            None if !have_had_time => Ok(()),
            None => Err(Refusal::Unavailable("a server has lost all of its workers".into())),
        }
    }
}

impl<P> Asking<P> {
    fn is_range(&self) -> bool {
        matches!(self.coefficients, Coefficients::Runs(_))
    }

    fn pace(&self) -> &Mutex<Pace> {
        &self.pool.paces[usize::from(self.is_range())]
    }

    /// Stops counting on a reply that is overdue, if its worker has fallen silent or a hedge can be afforded.
    fn reconsider(&self, asked: &mut Asked, now: Instant) {
        if matches!(asked.reply, Reply::Due(at) if at <= now) {
            let mut pace = self.pace().lock();
            asked.reply = if asked.holding.machine.link.health().is_doubtful() {
                Reply::Late
            } else if pace.hedges < MOST_HEDGES_ON_CREDIT {
                pace.hedges += 1.0;
                Reply::Late
            } else {
                Reply::Due(now + RETRY_PAUSE)
            };
        }
    }
}

impl Pace {
    /// To be called every second. Where queries are few, hedges do no harm.
    pub fn forgive(&mut self) {
        self.hedges /= 2.0;
    }
}

impl<P: Piece> Asking<P> {
    /// Whom to ask beside those that were, so that enough different parts are on their way.
    fn choose(&self, asked: &[Asked]) -> Vec<Arc<Holding>> {
        let mut coming = BTreeSet::from_iter(
            asked.iter().filter(|one| !matches!(one.reply, Reply::Late)).map(|one| one.holding.part),
        );
        let count = |parts: &BTreeSet<Part>, slices| parts.iter().filter(|part| part.slices == slices).count();
        let suffice = |parts: &BTreeSet<Part>, slices| count(parts, slices) >= usize::from(slices);
        if coming.iter().any(|part| suffice(&coming, part.slices)) {
            return Vec::new();
        }
        let of_its_kind =
            |holding: &Arc<Holding>| if self.is_range() { holding.shelf.clone() } else { Some(holding.clone()) };
        let mut free = Vec::from_iter(self.pool.state.lock().holdings.iter().filter_map(of_its_kind));
        free.retain(|holding| {
            holding.has(self.edition.id)
                && holding.machine.state.lock().report().is_some()
                && asked.iter().all(|one| one.holding.id != holding.id)
        });
        // While the number of slices changes, there are two ways to make up the whole. The newer is the one that stays.
        let obtainable = free.iter().chain(asked.iter().map(|one| &one.holding)).map(|holding| holding.part).collect();
        let ways = free.iter().map(|holding| holding.part.slices).filter(|&slices| suffice(&obtainable, slices));
        let Some(slices) = ways.max_by_key(|&slices| count(&coming, slices)) else { return Vec::new() };

        free.sort_by_cached_key(|holding| {
            let machine = &holding.machine;
            (machine.link.health().is_doubtful(), !self.has_scanned(holding), machine.state.lock().cost())
        });
        let lacking = usize::from(slices) - count(&coming, slices);
        free.retain(|holding| holding.part.slices == slices && coming.insert(holding.part));
        free.truncate(lacking);
        free
    }

    async fn ask(&self, holding: Arc<Holding>, widths: Widths) -> (Arc<Holding>, Option<Summed>) {
        let machine = holding.machine.clone();
        let sum = Sum {
            holding: holding.id,
            view: self.edition.id,
            query: self.number,
            scheme: self.scheme,
            coefficients: self.coefficients.clone(),
            widths,
            finished: std::mem::take(&mut holding.finished.lock()),
        };
        let (is_scan, since) = (!self.has_scanned(&holding), Instant::now());
        // A range takes ten times as long, which says nothing of the worker.
        let mut outstanding = (is_scan && !self.is_range()).then(|| Outstanding::begin(&machine));
        let reply = machine.link.call(encode(&Order::Sum(sum)).into()).await;
        let summed: Summed = match reply.and_then(|reply| Ok(decode_sharing(&reply)?)) {
            Ok(summed) => summed,
            Err(why) => {
                self.pool.note(&machine, Err(why));
                return (holding, None);
            }
        };
        if summed.sums.len() != widths.len() * holding.part.width(self.pool.width) {
            self.pool.note_wrong(&holding);
            return (holding, None);
        }
        if !self.is_range() {
            machine.state.lock().note_turn(summed.turn);
        }
        if is_scan {
            outstanding.iter_mut().for_each(|scan| scan.has_ended = true);
            self.scanned.lock().push(Arc::downgrade(&holding));
            let Pace { usual_wait, hedges } = &mut *self.pace().lock();
            *usual_wait = usual_wait.mul_f64(1.0 - WEIGHT) + since.elapsed().mul_f64(WEIGHT);
            *hedges = (*hedges - HEDGES_FOR_A_SCAN).max(0.0);
        }
        (holding, Some(summed))
    }

    fn has_scanned(&self, holding: &Arc<Holding>) -> bool {
        self.scanned.lock().iter().any(|other| other.as_ptr() == Arc::as_ptr(holding))
    }

    /// The whole sums if they are right, and otherwise those whose parts are not.
    fn join(&self, replies: &[(Arc<Holding>, Bytes)], widths: Widths) -> Result<Vec<u8>, Vec<Arc<Holding>>> {
        let are_right = |sums: &[u8], lanes: &Fingerprints| {
            let of_sum = |width| lanes[..width].iter().fold(Fingerprint::default(), |sum, &lane| sum ^ lane);
            self.pool.fingerprints(sums, widths.len()).into_iter().eq(widths.iter().map(of_sum))
        };
        let parts: Vec<_> = replies.iter().map(|(holding, sums)| (holding.part, sums)).collect();
        let sums = Part::join(&parts, self.pool.width);
        let expected = self.expected.get_or_init(|| self.expect(None));
        if expected.as_ref().is_some_and(|lanes| are_right(&sums, lanes)) {
            return Ok(sums);
        }
        let is_wrong = |(holding, sums): &&(Arc<Holding>, Bytes)| {
            self.expect(Some(holding)).is_some_and(|lanes| !are_right(sums, &lanes))
        };
        Err(replies.iter().filter(is_wrong).map(|(holding, _)| holding.clone()).collect())
    }

    /// What each lane's total must come to, for the whole or for one holding's part. `None` if some fingerprints are lacking.
    fn expect(&self, holding: Option<&Holding>) -> Option<Fingerprints> {
        let (lanes, parts) = (self.pool.lanes, holding.map(|holding| holding.pieces.lock()));
        let table = match &parts {
            Some(parts) => self.edition.tabulate(lanes, |sketch| Some(&parts.get(&sketch.root)?.1))?.into(),
            None => self.edition.table(lanes)?,
        };
        match &self.coefficients {
            Coefficients::Factors { stripes, factors } => {
                self.scheme.scan_fingerprints(&factors.to_vec().into(), *stripes, &table).ok()
            }
            Coefficients::Runs(runs) => Some(table.weigh(runs.iter().map(|(number, run)| (number * RUN, &run[..])))),
        }
    }
}

/// As many replies of different parts as it takes, if there are.
fn enough(asked: &[Asked], slices: u8) -> Option<Vec<(Arc<Holding>, Bytes)>> {
    let mut parts = BTreeSet::new();
    let replies = asked
        .iter()
        .filter_map(|one| if let Reply::Come(sums) = &one.reply { Some((&one.holding, sums)) } else { None });
    let replies = replies.filter(|(holding, _)| holding.part.slices == slices && parts.insert(holding.part));
    let replies: Vec<_> = replies.collect();
    Some(replies.get(..slices.into())?.iter().map(|&(holding, sums)| (holding.clone(), sums.clone())).collect())
}

impl<P> Drop for Asking<P> {
    fn drop(&mut self) {
        self.pool.open_queries.fetch_sub(1, Relaxed);
        let holdings = self.scanned.get_mut().iter().filter_map(Weak::upgrade);
        holdings.for_each(|holding| holding.finished.lock().push(self.number));
    }
}

impl<'a> Outstanding<'a> {
    fn begin(machine: &'a Machine) -> Self {
        machine.state.lock().outstanding += 1;
        Self { machine, since: Instant::now(), has_ended: false }
    }
}

impl Drop for Outstanding<'_> {
    fn drop(&mut self) {
        let mut state = self.machine.state.lock();
        state.outstanding -= 1;
        state.note_wait(self.since.elapsed(), self.has_ended);
    }
}
