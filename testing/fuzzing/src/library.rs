//! A tiny library of production nodes inside one thread, on a clock that skips ahead. Its keys are always the same,
//! so a message recorded in one is valid in the next.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use indicatif::ProgressBar;
use lanternfold_client::{Client, Options, Testing};
use lanternfold_disk::Disk;
use lanternfold_librarian::Librarian;
use lanternfold_librarian::register::{Register, RegisterError};
use lanternfold_node::genesis::Genesis;
use lanternfold_protocol::catalog::Sizing;
use lanternfold_protocol::catalog::{Piece, SnapshotId};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::*;
use lanternfold_protocol::{AccessControl, Health, Link, Membership, Network, Refusal, Service};
use lanternfold_relay::Relay;
use lanternfold_scheme::Settings;
use lanternfold_server::Server;
use lanternfold_server::scan::{RegionScan, Scan, Scanner};
use lanternfold_server::store::{File, piece_file};
use lanternfold_testbed::generated::{Generated, Sizes};
use lanternfold_worker::{Crew, Pool};
use parking_lot::Mutex;

pub const SERVERS: u8 = 6;
pub const RELAY: u8 = SERVERS;
pub const LIBRARIAN: u8 = RELAY + 1;
pub const WRITER: u8 = LIBRARIAN + 1;
pub const TENANT: u8 = WRITER + 1;
pub const DOCUMENTS: Generated = Generated::new(5, Sizes::Mixed, 1);

/// What every such library begins with.
pub struct Founding {
    /// By party.
    pub keys: Vec<SigningKey>,
    pub roster: Roster,
    pub profile: Profile,
    pub genesis: Genesis,
    /// By share.
    pub disks: Vec<BTreeMap<String, Bytes>>,
}

pub static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
    let keys: Vec<_> = (0..=TENANT).map(|party| SigningKey::from_seed([party; 32])).collect();
    let (tenant, secret_key) = (&keys[usize::from(TENANT)], keys[usize::from(WRITER)].clone());
    let small = Settings { servers: SERVERS.into(), seats: 2, colluders: 1, silent: 1, ..Settings::default() };
    let scheme = Settings { lanes: 2, axes: 2, slot_bytes: 100, ..small }.try_into().unwrap();
    let node = |party: u8| Node { address: party.to_string(), key: keys[usize::from(party)].public() };
    let share = |_| Share::run_by("");
    let mut roster = Roster {
        name: "Fuzzed".into(),
        version: 1,
        test: true,
        long_documents: false,
        settling_ms: 0,
        keeping: Default::default(),
        scheme,
        shares: (0..SERVERS).map(share).collect(),
        servers: (0..SERVERS).map(node).collect(),
        relays: vec![node(RELAY)],
        librarians: vec![node(LIBRARIAN)],
        revoked: Default::default(),
        endorsement: None,
        charters: Default::default(),
        kept_credentials: Default::default(),
        is_draft: false,
        epochs: Vec::new(),
        keeps_checking: false,
        annex: Default::default(),
        web: Default::default(),
        keys: Default::default(),
    };
    let ring = lanternfold_testbed::rekey(&mut roster, tenant, &[]).unwrap().keyring().as_ref().clone();
    let credential = Credential {
        charters: Default::default(),
        holder: "Ada".into(),
        key: secret_key.public(),
        role: Role::Writer,
        expires_unix_seconds: u64::MAX,
        retrievals_per_second: 100,
        standing: 0,
    };
    let (credential, signed) = (Signed::new(&credential, tenant), Signed::new(&roster, tenant));
    let profile =
        Profile { library: tenant.public(), secret_key, generated: None, credential, roster: signed, keys: ring };

    let disks = Mutex::new(vec![BTreeMap::new(); SERVERS.into()]);
    let keep = |pieces: &[Piece]| {
        for (disk, piece) in disks.lock().iter_mut().zip(pieces) {
            disk.insert(File::Piece(piece.label.root()).to_string(), piece_file(piece));
        }
        Ok(())
    };
    let genesis = DOCUMENTS
        .genesis(tenant, Sizing::usual(scheme), &Keyring::founding(tenant), &keep, &ProgressBar::hidden())
        .unwrap();
    let mut disks = disks.into_inner();
    disks.iter_mut().for_each(|disk| disk.extend(genesis.files()));
    Founding { keys, roster, profile, genesis, disks }
});

/// A call that has been answered.
pub struct Exchange {
    pub from: u8,
    pub to: u8,
    pub request: Bytes,
    /// A byte that is 1 for a refusal, and then that or the reply.
    pub outcome: Vec<u8>,
}

/// Sees every exchange, and may change its outcome.
type Tap = Box<dyn FnMut(&mut Exchange) + Send>;

pub struct Library {
    nodes: Mutex<Vec<Arc<AccessControl>>>,
    tap: Mutex<Tap>,
}

impl Library {
    /// Starts a new library, lets `visit` use it, and ends it.
    pub fn with<T>(tap: impl FnMut(&mut Exchange) + Send + 'static, visit: impl AsyncFnOnce(&Arc<Self>) -> T) -> T {
        Self::with_a_worker(None, tap, visit)
    }

    /// The same, where the first server may have a way to a worker.
    pub fn with_a_worker<T>(
        mut worker: Option<Arc<dyn Network>>,
        tap: impl FnMut(&mut Exchange) + Send + 'static,
        visit: impl AsyncFnOnce(&Arc<Self>) -> T,
    ) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        lanternfold_protocol::simulate_on_this_thread();
        runtime.block_on(async {
            let library = Arc::new(Self { nodes: Mutex::default(), tap: Mutex::new(Box::new(tap)) });
            let mut nodes = Vec::new();
            for party in 0..=LIBRARIAN {
                nodes.push(library.start(party, worker.take()).await);
            }
            *library.nodes.lock() = nodes;
            visit(&library).await
        })
    }

    pub fn client(self: &Arc<Self>, direct: bool) -> Client {
        let options = Options { direct, home: 0, ..Options::forgetful() };
        Testing::open_over(&FOUNDING.profile, options, Arc::new(self.line(WRITER, 0))).unwrap()
    }

    pub fn line(self: &Arc<Self>, from: u8, to: u8) -> Line {
        Line { library: Arc::downgrade(self), from, to }
    }

    async fn start(self: &Arc<Self>, party: u8, worker: Option<Arc<dyn Network>>) -> Arc<AccessControl> {
        let Founding { keys, profile, genesis, disks, .. } = &*FOUNDING;
        let (key, network) = (keys[usize::from(party)].clone(), Arc::new(self.line(party, 0)));
        let membership = Membership::new(profile.library, profile.roster.clone(), network, |_| Ok(())).unwrap();
        let service: Arc<dyn Service> = match party {
            RELAY => {
                let relay = Relay::new(key.public(), membership.clone(), [0; 32]);
                tokio::spawn(relay.clone().run());
                relay
            }
            LIBRARIAN => {
                let register = Arc::new(InMemory(Mutex::new(genesis.head.id)));
                let (librarian, work) = Librarian::new(key, membership.clone(), register, 1, Box::new(|| 0));
                tokio::spawn(work);
                librarian
            }
            _ => {
                let disk = Arc::new(InMemory(Mutex::new(disks[usize::from(party)].clone())));
                let scheme = membership.members().roster.scheme;
                let scan = Arc::new(RegionScan::new(&Scanner::new(0), scheme.lanes, scheme.answer_bytes()));
                let crew =
                    Crew { workers: vec![Node { address: "worker".into(), key: keys[1].public() }], ..Crew::default() };
                let pool = worker.map(|worker| Pool::new(scan.clone(), &scheme, worker, crew));
                let scan = pool.clone().map_or::<Arc<dyn Scan<_>>, _>(scan, |pool| pool);
                let server = Server::open(key, Default::default(), membership.clone(), disk, scan);
                let server = server.await.unwrap();
                tokio::spawn(server.clone().run());
                tokio::spawn(futures::future::OptionFuture::from(pool.map(|pool| pool.run(server.clone()))));
                server
            }
        };
        AccessControl::new(membership, service)
    }
}

pub struct Line {
    library: Weak<Library>,
    from: u8,
    to: u8,
}

impl Network for Line {
    fn link(&self, node: &Node) -> Arc<dyn Link> {
        Arc::new(Self { library: self.library.clone(), from: self.from, to: node.address.parse().unwrap() })
    }
}

#[async_trait::async_trait]
impl Link for Line {
    async fn call(&self, request: Bytes) -> Result<Bytes, Refusal> {
        let (library, &Self { from, to, .. }) = (self.library.upgrade().ok_or(Refusal::Unreachable)?, self);
        let access = library.nodes.lock().get(usize::from(to)).cloned().ok_or(Refusal::Unreachable)?;
        let credential = (from == WRITER).then(|| FOUNDING.profile.credential.clone());
        let outcome =
            match access.admit(FOUNDING.keys[usize::from(from)].public(), credential)?.call(request.clone()).await {
                Ok(reply) => [&[0], &reply[..]].concat(),
                Err(refusal) => encode(&(true, refusal)),
            };
        let mut exchange = Exchange { from, to, request, outcome };
        library.tap.lock()(&mut exchange);
        match exchange.outcome.split_first().ok_or(Refusal::Broken)? {
            (0, reply) => Ok(Bytes::copy_from_slice(reply)),
            (_, refusal) => Err(decode(refusal)?),
        }
    }

    fn health(&self) -> Health {
        Health::default()
    }
}

struct InMemory<T>(Mutex<T>);

#[async_trait::async_trait]
impl Disk for InMemory<BTreeMap<String, Bytes>> {
    async fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().keys().cloned().collect())
    }

    async fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().get(name).ok_or(io::ErrorKind::NotFound)?.to_vec())
    }

    async fn write(&self, files: Vec<(String, Bytes)>) -> io::Result<()> {
        self.0.lock().extend(files);
        Ok(())
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.write(vec![(name.into(), bytes)]).await
    }

    async fn remove(&self, names: Vec<String>) -> io::Result<()> {
        self.0.lock().retain(|name, _| !names.contains(name));
        Ok(())
    }
}

#[async_trait::async_trait]
impl Register for InMemory<SnapshotId> {
    async fn read(&self) -> Result<Option<SnapshotId>, RegisterError> {
        Ok(Some(*self.0.lock()))
    }

    async fn swap(&self, from: Option<SnapshotId>, to: SnapshotId) -> Result<bool, RegisterError> {
        let mut value = self.0.lock();
        Ok(Some(&mut *value).filter(|value| Some(**value) == from).map(|value| *value = to).is_some())
    }
}
