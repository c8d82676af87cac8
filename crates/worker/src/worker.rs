//! The worker itself. It has no disk, roster or catalog, and does as its one server says.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use lanternfold_net::transport::{Admitted, Gate};
use lanternfold_protocol::timing::{CHORE_PAUSE, QUERY_LIFETIME};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Credential, Digest, PublicKey, Signed};
use lanternfold_protocol::{Refusal, offload};
use lanternfold_scheme::Widths;
use lanternfold_server::scan::{PileScan, Resident, Scan, Scannable, Scanner, View};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::messages::{Changes, Coefficients, LEASE, Order, Report, Sum, Summed, Update};

const MOST_REQUEST_BYTES: usize = 1 << 30;
const MOST_STRIPES: usize = 1 << 24;
const MOST_WIDTH: usize = 2 << 20;
/// The totals of recent queries may take this much. A server keeps fewer answers, and says when it lets one go.
const KEPT_BYTES: usize = 256 << 20;
/// So many buffers wait for another query.
const SPARE_BUFFERS: usize = 32;

/// Makes a scan for so many lanes of some width, and for about so many bytes in all. It may take a while.
pub type OpenScan = Box<dyn Fn(usize, usize, usize) -> Arc<dyn Scan<PartOfPiece>> + Send + Sync>;

/// One worker. As a [`Gate`] it lets in its server, and nobody else.
pub struct Worker {
    server: PublicKey,
    memory_bytes: Option<u64>,
    threads: Scanner,
    open_scan: OpenScan,
    /// The session and its next step. Held while an update is carried out.
    session: Mutex<Option<(u64, u64)>>,
    /// Unless the lease has run out.
    updated_at: Mutex<Option<Instant>>,
    holdings: Mutex<BTreeMap<u64, Arc<Holding>>>,
}

/// What a worker has of one piece.
pub struct PartOfPiece(Resident);

struct Holding {
    lanes: usize,
    width: usize,
    scan: Kind,
    pieces: Mutex<HashMap<Digest, Arc<PartOfPiece>>>,
    views: Mutex<BTreeMap<u64, Arc<View<PartOfPiece>>>>,
    kept: Mutex<Kept>,
}

enum Kind {
    Documents(Arc<dyn Scan<PartOfPiece>>),
    Shelf(PileScan<PartOfPiece>),
}

/// The totals of recent queries. They only save a second scan.
#[derive(Default)]
struct Kept {
    totals: BTreeMap<u64, (Vec<u8>, Instant)>,
    spare: Vec<Vec<u8>>,
}

/// The worker's server, once it has proved its key.
pub struct OwnServer(Arc<Worker>);

impl Worker {
    /// An empty worker for the server with this key. It scans documents with what it opens, and wide rows on `threads`.
    pub fn new(server: PublicKey, memory_bytes: Option<u64>, threads: Scanner, open_scan: OpenScan) -> Arc<Self> {
        let (session, updated_at, holdings) = Default::default();
        Arc::new(Self { server, memory_bytes, threads, open_scan, session, updated_at, holdings })
    }

    /// Forgets what has grown old, for ever.
    pub async fn run(self: Arc<Self>) {
        loop {
            sleep(CHORE_PAUSE).await;
            for holding in self.holdings.lock().values() {
                holding.kept.lock().totals.retain(|_, (_, made)| made.elapsed() < QUERY_LIFETIME);
            }
            if self.updated_at.lock().take_if(|at| at.elapsed() > LEASE).is_some() {
                tracing::warn!("the server has fallen silent; dropping all that it sent");
                let worker = self.clone();
                offload(move || worker.begin(&mut worker.session.lock(), None)).await;
            }
        }
    }

    /// The bytes of the pieces that it holds.
    pub fn held_bytes(&self) -> usize {
        let bytes =
            |holding: &Arc<Holding>| holding.pieces.lock().values().map(|piece| piece.0.length()).sum::<usize>();
        self.holdings.lock().values().map(bytes).sum()
    }

    fn begin(&self, session: &mut Option<(u64, u64)>, id: Option<u64>) {
        *session = id.map(|id| (id, 0));
        let _freed_outside_the_lock = std::mem::take(&mut *self.holdings.lock());
    }

    fn update(&self, update: Update) -> Result<(), Refusal> {
        let mut session = self.session.lock();
        match session.filter(|&(id, _)| id == update.session) {
            Some((_, next)) if update.step < next => return Ok(()),
            Some((_, next)) if update.step == next => {}
            None if update.step == 0 => self.begin(&mut session, Some(update.session)),
            _ => return Err(Refusal::Missing),
        }
        // A step that fails halfway ends the session.
        *session = None;
        let is_dropped = |id: &u64| update.holdings.iter().all(|changes| changes.holding != *id);
        let _freed_outside_the_lock: Vec<_> = self.holdings.lock().extract_if(.., |id, _| is_dropped(id)).collect();
        for changes in update.holdings {
            let known = self.holdings.lock().get(&changes.holding).cloned();
            let holding = known.map_or_else(|| self.open(&changes), Ok)?;
            holding.change(changes)?;
        }
        *session = Some((update.session, update.step + 1));
        Ok(())
    }

    fn open(
        &self,
        &Changes { holding: id, is_shelf, lanes, width, bytes, .. }: &Changes,
    ) -> Result<Arc<Holding>, Refusal> {
        require((1..=Widths::MOST).contains(&lanes) && (1..=MOST_WIDTH).contains(&width))?;
        let scan = if is_shelf {
            Kind::Shelf(PileScan::of_runs(&self.threads, lanes, width))
        } else {
            tracing::info!(bytes, "taking a part of the shard");
            Kind::Documents((self.open_scan)(lanes, width, bytes))
        };
        let (pieces, views, kept) = Default::default();
        let holding = Arc::new(Holding { lanes, width, scan, pieces, views, kept });
        self.holdings.lock().insert(id, holding.clone());
        Ok(holding)
    }

    fn report(&self) -> Report {
        let holdings = self.holdings.lock();
        let scans = || holdings.values().filter_map(|holding| holding.scan.of_documents());
        Report {
            memory_bytes: self.memory_bytes,
            turn: scans().map(|scan| scan.expected_turn()).max().unwrap_or_default(),
            capacity: scans().filter_map(|scan| scan.capacity()).reduce(f64::min),
            card_faults: scans().map(|scan| scan.totals().card_faults).sum(),
        }
    }

    async fn sum(&self, sum: Sum) -> Result<Summed, Refusal> {
        let Sum { query, scheme, widths, .. } = sum;
        let arrived = Instant::now();
        let holding = self.holdings.lock().get(&sum.holding).cloned().ok_or(Refusal::Missing)?;
        require(scheme.lanes == holding.lanes && widths.iter().all(|width| width <= scheme.lanes))?;
        let turn = || holding.scan.of_documents().map(|scan| scan.expected_turn()).unwrap_or_default();
        let took_micros = || arrived.elapsed().as_micros().try_into().unwrap_or(u32::MAX);
        let summed =
            |lanes: &[u8]| Summed { turn: turn(), sums: scheme.sums(lanes, widths).into(), took_micros: took_micros() };
        let buffer = {
            let mut kept = holding.kept.lock();
            sum.finished.iter().for_each(|&query| kept.release(query));
            if let Some((lanes, _)) = kept.totals.get(&query) {
                return Ok(summed(lanes));
            }
            kept.spare.pop().unwrap_or_default()
        };
        let view = holding.views.lock().get(&sum.view).cloned().ok_or(Refusal::Missing)?;
        let lanes = match (&holding.scan, sum.coefficients) {
            (Kind::Documents(scan), Coefficients::Factors { stripes, factors }) if stripes <= MOST_STRIPES => {
                let coefficients = scheme.expand(&Vec::from(factors).into(), stripes);
                scan.answer_into(view, coefficients.map_err(|_| Refusal::Malformed)?, buffer).await
            }
            (Kind::Shelf(scan), Coefficients::Runs(runs)) if runs.is_sorted_by(|one, next| one.0 < next.0) => {
                let by_lane = |(number, run): (usize, Bytes)| {
                    (number, run.chunks((run.len() / scheme.lanes).max(1)).map(<[u8]>::to_vec).collect())
                };
                scan.answer_into(&view, runs.into_iter().map(by_lane).collect(), buffer).await
            }
            _ => return Err(Refusal::Malformed),
        };
        let summed = summed(&lanes);
        holding.kept.lock().keep(query, lanes);
        Ok(summed)
    }
}

impl Holding {
    fn change(&self, changes: Changes) -> Result<(), Refusal> {
        let mut pieces = self.pieces.lock();
        changes.dropped_pieces.iter().for_each(|root| _ = pieces.remove(root));
        changes.dropped_views.iter().for_each(|id| _ = self.views.lock().remove(id));
        for (root, lanes) in changes.pieces {
            require(lanes.len().is_multiple_of(self.lanes) && lanes.len() <= self.lanes * self.width)?;
            pieces.insert(root, Arc::new(PartOfPiece(Resident::new(&lanes))));
        }
        for new in changes.views {
            require(new.stripes <= MOST_STRIPES)?;
            let base = new.base.map(|id| self.views.lock().get(&id).cloned().ok_or(Refusal::Missing)).transpose()?;
            let mut view = base.as_deref().cloned().unwrap_or_default();
            view.resize(new.stripes);
            for (stripe, root) in new.differences {
                view.set(stripe, root.map(|root| pieces.get(&root).cloned().ok_or(Refusal::Missing)).transpose()?);
            }
            let view = Arc::new(view);
            self.scan.prepare(view.clone());
            self.views.lock().insert(new.id, view);
        }
        // The view that came last may have been an old one, and the scan must not keep its pieces once it is dropped.
        let newest = self.views.lock().values().next_back().cloned();
        match (&self.scan, newest) {
            // It is behind the other workers. The next shelf has nearly the same pieces, so they stay packed.
            (Kind::Shelf(scan), None) => scan.forget_dropped(),
            (scan, newest) if !changes.dropped_views.is_empty() => scan.prepare(newest.unwrap_or_default()),
            _ => {}
        }
        Ok(())
    }
}

impl Kind {
    fn of_documents(&self) -> Option<&Arc<dyn Scan<PartOfPiece>>> {
        if let Self::Documents(scan) = self { Some(scan) } else { None }
    }

    fn prepare(&self, view: Arc<View<PartOfPiece>>) {
        match self {
            Self::Documents(scan) => scan.prepare(view),
            Self::Shelf(scan) => scan.prepare(&view),
        }
    }
}

impl Kept {
    fn keep(&mut self, query: u64, lanes: Vec<u8>) {
        while self.totals.len() * lanes.len() >= KEPT_BYTES && self.totals.pop_first().is_some() {}
        self.totals.insert(query, (lanes, Instant::now()));
    }

    fn release(&mut self, query: u64) {
        let buffer = self.totals.remove(&query).map(|(lanes, _)| lanes);
        self.spare.extend(buffer.filter(|_| self.spare.len() < SPARE_BUFFERS));
    }
}

fn require(holds: bool) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(Refusal::Malformed)
}

impl Scannable for PartOfPiece {
    fn lanes(&self) -> &Resident {
        &self.0
    }
}

impl Gate for Worker {
    type Caller = OwnServer;

    fn admit(self: &Arc<Self>, key: PublicKey, _: Option<Signed<Credential>>) -> Result<OwnServer, Refusal> {
        let stranger = || Refusal::Denied("this worker belongs to another server".into());
        (key == self.server).then(|| OwnServer(self.clone())).ok_or_else(stranger)
    }
}

impl Admitted for OwnServer {
    fn request_limit(&self) -> usize {
        MOST_REQUEST_BYTES
    }

    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        Ok(Bytes::from(match decode(&{ request })? {
            Order::Sum(sum) => encode(&self.0.sum(sum).await?),
            Order::Update(update) => {
                *self.0.updated_at.lock() = Some(Instant::now());
                let worker = self.0.clone();
                offload(move || worker.update(update)).await?;
                encode(&self.0.report())
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::NewView;

    #[test]
    fn a_shelf_that_is_left_without_a_view_stays_packed_but_for_the_pieces_that_are_dropped() {
        let worker = Worker::new(PublicKey([0; 32]), None, Scanner::new(0), Box::new(|_, _, _| unreachable!()));
        let shelf = || Changes { is_shelf: true, lanes: 1, width: 128, ..Changes::default() };
        let holding = worker.open(&shelf()).unwrap();
        let Kind::Shelf(scan) = &holding.scan else { panic!("it is a shelf") };
        let packed_after = |changes| holding.change(changes).map(|()| scan.packing().pieces).unwrap();

        let roots = Vec::from_iter((0..96).map(|nth| Digest([nth; 32])));
        let pieces = roots.iter().map(|&root| (root, vec![7; 128].into())).collect();
        let differences = roots.iter().copied().map(Some).enumerate().collect();
        let views = vec![NewView { id: 1, base: None, stripes: roots.len(), differences }];
        assert_eq!(packed_after(Changes { pieces, views, ..shelf() }), 96);
        assert_eq!(packed_after(Changes { dropped_views: vec![1], ..shelf() }), 96);
        assert_eq!(packed_after(Changes { dropped_pieces: roots[..2].into(), ..shelf() }), 94);
        assert_eq!(packed_after(Changes { dropped_pieces: roots, ..shelf() }), 0);
    }
}
