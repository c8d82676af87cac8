//! Loading a worker over a link on which updates pass each other, and requests and replies are lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternfold_net::transport::{Admitted, Gate};
use lanternfold_protocol::scanning::WorkerState;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Digest, Node, PublicKey};
use lanternfold_protocol::{Health, Link, Network, Refusal};
use lanternfold_scheme::{Query, Scheme, Settings};
use lanternfold_server::scan::{
    Elsewhere, RegionScan, Resident, Scan, Scannable, Scanner, Shard, Stored, View, WidePiece,
};
use lanternfold_worker::messages::Order;
use lanternfold_worker::{Crew, Pool, Worker};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, timeout};

const STRIPES: usize = 400;
const SERVER: PublicKey = PublicKey([1; 32]);

struct Piece(Digest, Resident);

struct Pieces(Arc<View<Piece>>);

#[derive(Clone)]
struct Line(Arc<Mutex<State>>);

struct State {
    worker: Arc<Worker>,
    rng: StdRng,
    /// The worker restarts as this step arrives.
    restart_at: Option<u64>,
    sessions: BTreeSet<u64>,
    /// Those that came before their turn.
    early_steps: usize,
}

fn empty_worker() -> Arc<Worker> {
    let open = |lanes, width, _| Arc::new(RegionScan::new(&Scanner::new(0), lanes, width)) as _;
    Worker::new(SERVER, None, Scanner::new(0), Box::new(open))
}

#[async_trait::async_trait]
impl Link for Line {
    async fn call(&self, order: Bytes) -> Result<Bytes, Refusal> {
        let [there, back, fate] = [(); 3].map(|()| self.0.lock().rng.random_range(0..20));
        sleep(Duration::from_millis(there)).await;
        if fate < 2 {
            return Err(Refusal::Broken);
        }
        if let Ok(Order::Update(update)) = decode(&order) {
            let mut state = self.0.lock();
            state.sessions.insert(update.session);
            if state.restart_at.take_if(|step| *step == update.step).is_some() {
                state.worker = empty_worker();
            }
        }
        let server = self.0.lock().worker.admit(SERVER, None)?;
        let reply = server.call(order).await;
        self.0.lock().early_steps += usize::from(reply == Err(Refusal::Missing));
        sleep(Duration::from_millis(back)).await;
        if fate < 4 { Err(Refusal::Broken) } else { reply }
    }

    fn health(&self) -> Health {
        Health::default()
    }
}

impl Network for Line {
    fn link(&self, _: &Node) -> Arc<dyn Link> {
        Arc::new(self.clone())
    }
}

#[async_trait::async_trait]
impl Shard for Pieces {
    async fn read(&self, root: Digest) -> Option<Bytes> {
        self.0.pieces().find(|piece| piece.0 == root).map(|piece| piece.1.read())
    }

    async fn wide_pieces(&self) -> Vec<WidePiece> {
        Vec::new()
    }

    async fn read_wide(&self, _: Digest) -> Option<Bytes> {
        None
    }

    fn leave_on_disk(&self) {}

    async fn bring_to_memory(&self) {}
}

impl Scannable for Piece {
    fn lanes(&self) -> &Resident {
        &self.1
    }
}

impl Stored for Piece {
    fn root(&self) -> Digest {
        self.0
    }

    fn length(&self) -> usize {
        self.1.length()
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_gets_all_of_the_shard_and_begins_afresh_only_if_it_has_restarted() {
    lanternfold_protocol::simulate_on_this_thread();
    let scheme: Scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().unwrap();
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut noise = |length| Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
        let piece = |bytes: Vec<u8>| Arc::new(Piece(Digest::of(&bytes), Resident::new(&bytes)));
        let view = Arc::new(View::from_iter((0..STRIPES).map(|_| piece(noise(scheme.padded_bytes())))));
        let query = Query::from(noise(scheme.query_bytes(STRIPES)));
        let restart_at = (seed % 2 == 1).then(|| rng.random_range(5..20));
        let state = State { worker: empty_worker(), rng, restart_at, sessions: BTreeSet::new(), early_steps: 0 };
        let line = Line(Arc::new(state.into()));

        let own = Arc::new(RegionScan::new(&Scanner::new(0), scheme.lanes, scheme.answer_bytes()));
        let (lanes, widths) = (own.answer(view.clone(), scheme.expand(&query, STRIPES).unwrap()).await, [6, 3]);
        let crew =
            Crew { workers: vec![Node { address: "worker".into(), key: PublicKey([2; 32]) }], ..Crew::default() };
        let pool = Pool::new(own, &scheme, Arc::new(line.clone()), crew);
        pool.prepare(view.clone());
        let ask = async {
            while pool.scanning().unwrap().workers != [WorkerState::Serving] {
                sleep(Duration::from_millis(10)).await;
            }
            pool.clone().begin(view.clone(), scheme, query, STRIPES).sums(widths.into_iter().collect()).await
        };
        let sums = tokio::select! {
            biased;
            () = pool.clone().run(Arc::new(Pieces(view.clone()))) => unreachable!("it runs for ever"),
            sums = timeout(Duration::from_secs(30), ask) => sums.expect("the worker is loaded"),
        };
        assert!(sums == Ok(scheme.sums(&lanes, widths.into_iter().collect())), "seed {seed}");
        let state = line.0.lock();
        assert_eq!(state.sessions.len(), 1 + usize::from(restart_at.is_some()), "seed {seed}");
        assert!(state.early_steps > 0, "seed {seed}");
    }
}
