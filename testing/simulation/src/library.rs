//! The library's machines, and what its tenant and operators do with them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use indicatif::ProgressBar;
use lanternfold_client::{Client, Options, Profile, Testing};
use lanternfold_history::SECOND;
use lanternfold_librarian::Librarian;
use lanternfold_protocol::catalog::Sizing;
use lanternfold_protocol::catalog::{Manifest, Piece};
use lanternfold_protocol::keyring::{Claimant, Keyring};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Credential, Node, PublicKey, Role, Roster, Share, Signed, SigningKey};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{AccessControl, Account, Membership, Network, Refusal, Service};
use lanternfold_relay::Relay;
use lanternfold_server::scan::{RegionScan, Scan, Scanner};
use lanternfold_server::store::{File, piece_file};
use lanternfold_server::{KeySchedule, Server};
use lanternfold_testbed::generated::{Generated, Sizes};
use lanternfold_worker::Pool;
use parking_lot::Mutex;

use crate::disk::Files;
use crate::hostile::{Fronted, Lies};
use crate::machine::{Machine, Process, Step};
use crate::network::Dialer;
use crate::outages::Outages;
use crate::register::{Remote, Stored};
use crate::scan::Timed;
use crate::shape::Shape;
use crate::tenant::Office;
use crate::truth::{self, Truth};
use crate::workers::run_worker;
use crate::{dice, report};

pub struct Library {
    pub shape: Shape,
    pub generated: Generated,
    pub register: Mutex<Stored>,
    pub truth: Mutex<Truth>,
    pub outages: Mutex<Outages>,
    pub lies: Arc<Lies>,
    /// Every version, oldest first.
    pub rosters: Mutex<Vec<Arc<Roster>>>,
    /// The library's own key. It is the first root key, and the only recovery key.
    tenant: SigningKey,
    pub office: Office,
    machines: Mutex<BTreeMap<String, Arc<Machine>>>,
}

impl Library {
    /// Installs the genesis, and starts every node.
    pub fn found(shape: Shape) -> Arc<Self> {
        let scheme = shape.scheme;
        let library = Arc::new(Self {
            shape,
            generated: Generated::new(shape.documents, Sizes::Mixed, 1),
            register: Mutex::default(),
            truth: Mutex::default(),
            outages: Mutex::default(),
            lies: Arc::default(),
            rosters: Mutex::default(),
            office: Office::default(),
            tenant: SigningKey::from_seed(dice::array()),
            machines: Mutex::default(),
        });
        let nodes =
            |role, count| (0..count).map(|at| library.add_machine(format!("{role}-{at}"), role).node()).collect();
        let roster = Roster {
            name: "simulated".into(),
            version: 1,
            test: true,
            long_documents: shape.long_documents,
            settling_ms: shape.settling_ms,
            keeping: shape.keeping,
            scheme,
            shares: vec![Share::run_by("everyone"); scheme.servers],
            servers: nodes(Role::Server, scheme.servers),
            relays: nodes(Role::Relay, shape.relays),
            librarians: nodes(Role::Librarian, shape.librarians),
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
        library.install_genesis(&roster);
        library.issue(roster);
        library
    }

    fn install_genesis(&self, roster: &Roster) {
        let sink = |pieces: &[Piece]| {
            for (machine, piece) in self.machines_of(&roster.servers).iter().zip(pieces) {
                machine.drive.install([(File::Piece(piece.label.root()).to_string(), piece_file(piece))]);
            }
            Ok(())
        };
        let sizing = Sizing::new(roster.scheme, self.shape.large_from);
        let genesis = self.generated.genesis(
            &self.tenant,
            sizing,
            &Keyring::founding(&self.tenant),
            &sink,
            &ProgressBar::hidden(),
        );
        let genesis = genesis.expect("the sink never fails");
        self.machines_of(&roster.servers).iter().for_each(|machine| machine.drive.install(genesis.files()));
        let manifest = genesis.files().into_iter().find_map(|(_, bytes)| Manifest::parse(bytes).ok());
        self.truth.lock().note_staged(manifest.expect("a genesis has a manifest").bytes().clone());
        self.truth.lock().note_swapped(genesis.head.id);
        self.register.lock().value = Some(genesis.head.id);
    }

    pub fn add_machine(&self, name: String, role: Role) -> Arc<Machine> {
        let machine = Machine::new(name.clone(), role);
        self.machines.lock().insert(name, machine.clone());
        machine
    }

    /// Signs a roster and starts its new nodes. It is for stories that hand it to some nodes themselves, and the [tenant](crate::tenant) knows nothing of it.
    pub fn issue(self: &Arc<Self>, mut roster: Roster) -> Signed<Roster> {
        let machines = self.machines.lock().clone().into_values();
        let people = Vec::from_iter(machines.filter(|it| it.role.is_person()).map(|it| it.key.public()));
        lanternfold_testbed::rekey(&mut roster, &self.root(), &people).expect("the root key opens the keys");
        let signed = Signed::new(&roster, &self.root());
        self.rosters.lock().push(Arc::new(roster.clone()));
        self.start_new_nodes(&roster, &signed);
        signed
    }

    /// Starts those of a roster's nodes that have none yet.
    pub fn start_new_nodes(self: &Arc<Self>, roster: &Roster, signed: &Signed<Roster>) {
        let machines = roster.nodes().map(|(_, node)| self.machine(&node.address));
        machines.filter(|machine| machine.state.lock().roster.is_none()).for_each(|it| self.give(&it, signed));
    }

    /// Sets a new node up with a roster, and starts it.
    pub fn give(self: &Arc<Self>, machine: &Arc<Machine>, roster: &Signed<Roster>) {
        machine.state.lock().given = Some(roster.clone());
        machine.state.lock().roster = Some(roster.clone());
        self.start(machine);
    }

    pub fn key(&self) -> PublicKey {
        self.tenant.public()
    }

    /// Every key.
    pub fn keyring(&self) -> Arc<Keyring> {
        self.roster().keys.open(&self.root()).expect("the root key opens the keys").keyring().clone()
    }

    /// The root key in force.
    pub fn root(&self) -> SigningKey {
        let root = self.rosters.lock().last().map(|roster| roster.charters.root(&self.key()));
        self.office.roots.lock().iter().find(|key| Some(key.public()) == root).unwrap_or(&self.tenant).clone()
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.rosters.lock().last().expect("a library has a roster").clone()
    }

    pub fn machine(&self, name: &str) -> Arc<Machine> {
        self.machines.lock()[name].clone()
    }

    pub fn machines_of(&self, nodes: &[Node]) -> Vec<Arc<Machine>> {
        nodes.iter().map(|node| self.machine(&node.address)).collect()
    }

    /// The servers of the newest roster.
    pub fn servers(&self) -> Vec<Arc<Machine>> {
        self.machines_of(&self.roster().servers)
    }

    /// The files of just enough servers to decode from, each with its share.
    pub fn some_disks(&self) -> Vec<(usize, Files)> {
        let servers = dice::some(self.shape.scheme.seats, self.servers().into_iter().enumerate());
        servers.into_iter().map(|(share, machine)| (share, machine.drive.files())).collect()
    }

    pub fn nodes(&self) -> Vec<Arc<Machine>> {
        self.roster().nodes().map(|(_, node)| self.machine(&node.address)).collect()
    }

    /// Starts a node, unless it is running.
    pub fn start(self: &Arc<Self>, machine: &Arc<Machine>) {
        if machine.process().is_none() {
            let process = machine.boot();
            match machine.state.lock().works_for {
                Some(server) => process.spawn(run_worker(process.clone(), server)),
                None => process.spawn(self.clone().run_node(process.clone())),
            };
        }
    }

    async fn run_node(self: Arc<Self>, process: Arc<Process>) {
        let (machine, key) = (process.machine.clone(), process.machine.key.clone());
        let given = machine.state.lock().given.clone().expect("a node is given a roster");
        let roster = machine.state.lock().roster.clone().expect("and stores it");
        let (keeper, dialer) =
            (machine.clone(), Dialer { library: self.clone(), process: process.clone(), credential: None });
        let keep = move |roster: &Signed<Roster>| {
            if keeper.state.lock().cannot_store_rosters {
                return Err(std::io::ErrorKind::StorageFull.into());
            }
            keeper.state.lock().roster = Some(roster.clone());
            Ok(())
        };
        let membership =
            Membership::new(self.tenant.public(), given, Arc::new(dialer.clone()), keep).expect("a valid roster");
        membership.belongs_to(key.public());
        if !roster.unchecked().is_ok_and(|roster| roster.is_draft) {
            membership.resume(roster).expect("a node stores only valid rosters");
        }
        let open = |honest: Arc<dyn Service>| {
            machine.state.lock().service = Some(honest.clone());
            let service = Arc::new(Fronted { machine: machine.clone(), honest });
            machine.state.lock().access = Some(AccessControl::new(membership.clone(), service));
        };
        match machine.role {
            Role::Server => {
                if membership.given().roster.share_of(&key.public()).is_none() {
                    return;
                }
                let (owner, disk) = (machine.clone(), machine.drive.mount(process));
                let wall_clock = Arc::new(move || owner.clock.lock().now());
                let schedule = KeySchedule { period: self.shape.key_period, wall_clock };
                let scanner =
                    RegionScan::new(&Scanner::new(0), self.shape.scheme.lanes, self.shape.scheme.answer_bytes());
                let scan = Arc::new(Timed::new(machine.clone(), scanner));
                let crew = Some(machine.state.lock().crew.clone()).filter(|_| self.shape.has_workers);
                let pool = crew.map(|crew| Pool::new(scan.clone(), &self.shape.scheme, Arc::new(dialer), crew));
                machine.state.lock().pool = pool.clone();
                let scan = pool.clone().map_or::<Arc<dyn Scan<_>>, _>(scan, |pool| pool);
                let server = match Server::open(key, schedule, membership.clone(), disk, scan).await {
                    Ok(server) => server,
                    Err(error) => return machine.state.lock().last_words = Some(error.to_string()),
                };
                machine.state.lock().server = Some(server.clone());
                open(server.clone());
                let workers = OptionFuture::from(pool.map(|pool| pool.run(server.clone())));
                tokio::join!(biased; server.run(), workers);
            }
            Role::Relay => {
                let relay = Relay::new(key.public(), membership.clone(), dice::array());
                open(relay.clone());
                relay.run().await;
            }
            _ => {
                let register = Arc::new(Remote { library: self.clone(), process: process.clone() });
                let author = u64::from_le_bytes(dice::array());
                // Every start finds its clock wrong by another number of days, up to years.
                let error = author % 1000 * 86_400;
                let calendar = Box::new(move || error + (report::now() / SECOND) as u64);
                let (librarian, work) = Librarian::new(key, membership.clone(), register, author, calendar);
                if let Some(kib) = machine.state.lock().memory_kib {
                    librarian.limit_memory(kib);
                }
                open(Arc::new(Watched { librarian, library: self.clone(), process }));
                work.await;
            }
        }
    }

    /// A person on a machine of their own, whose profile holds the first roster.
    pub fn network_of(self: &Arc<Self>, role: Role) -> (Profile, Arc<dyn Network>) {
        self.network_at_rate(role, 10_000)
    }

    pub fn network_at_rate(self: &Arc<Self>, role: Role, retrievals_per_second: u32) -> (Profile, Arc<dyn Network>) {
        self.enrol(self.machine_for(role).name.clone(), role, retrievals_per_second)
    }

    pub fn machine_for(&self, person: Role) -> Arc<Machine> {
        let name = format!("{person}-{}", self.machines.lock().len());
        self.add_machine(name, person)
    }

    /// Starts a person's machine with a new credential for its key.
    pub fn enrol(
        self: &Arc<Self>,
        name: String,
        role: Role,
        retrievals_per_second: u32,
    ) -> (Profile, Arc<dyn Network>) {
        let machine = self.machine(&name);
        let credential = Credential {
            charters: self.roster().charters.clone(),
            holder: name,
            key: machine.key.public(),
            role,
            expires_unix_seconds: i64::MAX as u64,
            retrievals_per_second,
            standing: 0,
        };
        crate::tenant::note_issued(self, credential.clone());
        let vault = self.rosters.lock()[0].keys.open(&self.tenant).expect("the first root key opens the first keys");
        let keys = vault.keyring_of(&Claimant { key: credential.key, role, groups: Vec::new() });
        let profile = Profile {
            library: self.tenant.public(),
            secret_key: machine.key.clone(),
            generated: None,
            keys,
            credential: Signed::new(&credential, &self.root()),
            roster: Signed::new(&*self.rosters.lock()[0], &self.tenant),
        };
        let credential = Some(profile.credential.clone());
        (profile, Arc::new(Dialer { library: self.clone(), process: machine.boot(), credential }))
    }

    pub fn client(self: &Arc<Self>, role: Role, options: Options) -> Client {
        self.client_and_key(role, options).0
    }

    pub fn client_and_key(self: &Arc<Self>, role: Role, options: Options) -> (Client, PublicKey) {
        let (profile, network) = self.network_of(role);
        (self.open(&profile, options, network), profile.secret_key.public())
    }

    /// The dice choose its home, which would otherwise be truly random.
    pub fn open(&self, profile: &Profile, options: Options, network: Arc<dyn Network>) -> Client {
        self.open_at_home(profile, Options { home: dice::below(1000), ..options }, network)
    }

    pub fn open_at_home(&self, profile: &Profile, options: Options, network: Arc<dyn Network>) -> Client {
        // The user's own folder is no part of a simulation.
        let state = options.state.filter(|folder| Some(folder) != Options::default().state.as_ref());
        let options = Options { state, follow: options.follow && self.shape.open_readers, ..options };
        Testing::open_over(profile, options, network).expect("a valid profile")
    }

    /// Kills everything, which also lets go of what the machines and the library hold of each other.
    pub fn close(&self) {
        let machines = std::mem::take(&mut *self.machines.lock());
        machines.values().for_each(|machine| machine.kill());
    }
}

/// A librarian whose acknowledgments are checked against the disks at the moment that it gives them.
struct Watched {
    librarian: Arc<Librarian>,
    library: Arc<Library>,
    process: Arc<Process>,
}

#[async_trait::async_trait]
impl Service for Watched {
    async fn handle_for(self: Arc<Self>, account: &Arc<Account>, request: Request) -> Result<Bytes, Refusal> {
        let write = if let Request::Write(write) = &request { Some(AnyWrite::from(write.clone())) } else { None };
        let reply = self.librarian.clone().handle_for(account, request).await?;
        if let Some(write) = write {
            truth::check_acknowledgment(&self.library, write.intent(self.library.key()).listed, decode(&reply)?);
            self.process.pass(Step::Acknowledging).await;
        }
        Ok(reply)
    }
}
