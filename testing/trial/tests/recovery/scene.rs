//! A library under reads and writes for as long as a test takes, and the record of all that happens to it.

use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use lanternfold_client::{Client, LibraryStatus, Options, Profile};
use lanternfold_history::{Costs, Fault, FaultKind, Given, Header};
use lanternfold_scheme::Settings;
use lanternfold_testbed::local::{Library, Process};
use lanternfold_trial::clock::Clock;
use lanternfold_trial::cpu::Meter;
use lanternfold_trial::faults::{Saboteur, process, role_and_index};
use lanternfold_trial::load::Clients;
use lanternfold_trial::report::judge;
use lanternfold_trial::run::{GENESIS, describe, first_contents};
use lanternfold_trial::trace::{PlannedFault, Request};
use lanternfold_trial::workload::Workload;
use tempfile::TempDir;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinHandle;

use super::*;

/// One library at a time: each is over 40 processes.
static TURN: Mutex<()> = Mutex::const_new(());

const LOAD_CLIENTS: u32 = 8;

pub struct Scene {
    pub library: Library,
    /// Sees the library as an operator would. What it does is not in the history.
    pub operator: Client,
    pub clock: Clock,
    pub faults: Vec<Fault>,
    seed: u64,
    load: Option<JoinHandle<Vec<Operation>>>,
    load_is_over: Arc<AtomicBool>,
    by_hand: Record,
    folder: TempDir,
    _turn: MutexGuard<'static, ()>,
}

type Record = Arc<std::sync::Mutex<Vec<Operation>>>;

/// A client beside the load, whose operations a test chooses. It begins with the first librarian.
pub struct Visitor {
    clients: Clients,
    clock: Clock,
    record: Record,
}

/// How the `lanternfold` command ended.
#[derive(Debug)]
pub struct Ended {
    pub code: i32,
    pub stdout: Vec<u8>,
    /// Both streams.
    pub text: String,
}

impl Scene {
    pub async fn start(adjust: impl FnOnce(&mut Plan)) -> Self {
        Self::start_with(adjust, |_| {}).await
    }

    /// The load is light enough for two busy cores. With so few names and clients, reads keep meeting writes.
    pub async fn start_with(adjust: impl FnOnce(&mut Plan), prepare: impl Fn(&mut Process)) -> Self {
        let turn = TURN.lock().await;
        lanternfold_node::allow_many_connections();
        let folder = tempfile::tempdir().unwrap();
        let scheme = Settings { slot_bytes: 8192, ..Settings::default() }.try_into().unwrap();
        let mut plan = Plan { scheme, ..Plan::new(folder.path().join("library"), 100) };
        adjust(&mut plan);
        let (plan, progress) = (plan.on_free_ports().unwrap(), indicatif::ProgressBar::hidden());
        let library = Library::start_with(plan, &program(), &progress, prepare).await.unwrap();

        let (clients, _) = Clients::open(&library.writer().unwrap(), false, Some(2)).await.unwrap();
        let (Plan { generated, scheme, .. }, seed) = (&library.plan, rand::random::<u32>().into());
        let workload = Workload {
            long_sizes: None,
            gets_per_s: 12.0,
            writes_per_s: 4.0,
            seconds: 1200.0,
            clients: LOAD_CLIENTS,
            generated: *generated,
            slot_bytes: scheme.slot_bytes,
            seed,
        };
        let (clock, load_is_over) = (Clock::new(None).unwrap(), Arc::new(AtomicBool::new(false)));
        let is_over = load_is_over.clone();
        let requests = Vec::from_iter(workload.requests()).into_iter().take_while(move |_| !is_over.load(Relaxed));
        let load = Some(tokio::spawn(async move { clients.offer(requests, clock).await }));
        let admin = Profile::load(library.plan.dir.join("admin.toml")).unwrap();
        let (operator, faults, by_hand) =
            (Client::open(&admin, Options::forgetful()).unwrap(), Vec::new(), Record::default());
        Self { library, operator, clock, faults, seed, load, load_is_over, by_hand, folder, _turn: turn }
    }

    /// Ends the load, and requires that no promise was broken. The library goes on running.
    pub async fn judge(&mut self) -> History {
        self.load_is_over.store(true, Relaxed);
        let mut operations = self.load.take().expect("a scene is judged once").await.unwrap();
        assert!(operations.iter().any(Operation::is_get) && operations.iter().any(Operation::is_acknowledged));
        operations.append(&mut self.by_hand.lock().unwrap());
        let Plan { generated, scheme, .. } = &self.library.plan;
        let (layout, setup) = describe(&self.operator, Some(*generated), false);
        let header = Header {
            library: self.operator.members().library.to_string(),
            layout,
            start: self.clock.unix_zero,
            seed: self.seed,
            generated_snapshot: GENESIS,
            first_snapshot: GENESIS,
            own_library: true,
            parts: 1,
            setup,
            shared: String::new(),
        };
        let ((generated, long), faults) = (first_contents(*generated, scheme, &operations), self.faults.clone());
        let history = History { header, generated, long, operations, faults, costs: Costs::default() };
        assert!(judge(&history, Given::default(), false).unwrap(), "a promise was broken");
        history
    }

    pub async fn strike(&mut self, kind: FaultKind, nodes: &[Node]) {
        let fault = PlannedFault { at: Duration::ZERO, kind, nodes: nodes.to_vec() };
        let mut saboteur = Saboteur::new(&mut self.library, None, &[]).unwrap();
        saboteur.carry_out(&[fault], self.clock, &mut Meter::start(None)).await.unwrap();
        self.faults.extend(saboteur.finish());
    }

    /// Starts nodes again, and waits until they serve.
    pub async fn revive(&mut self, nodes: &[Node]) {
        self.strike(Start, nodes).await;
        self.until_in_state(nodes, "ready").await;
        let now = self.clock.now();
        self.faults.push(Fault { kind: Ready, nodes: nodes.to_vec(), began: now, done: now });
    }

    pub async fn until_in_state(&self, nodes: &[Node], state: &str) {
        until(&format!("{nodes:?} were {state}"), async || {
            let status = self.status().await;
            let in_state = status.nodes.iter().filter(|node| node.state == state);
            in_state
                .filter(|found| nodes.iter().any(|&node| role_and_index(node) == (Some(found.role), found.index)))
                .count()
                == nodes.len()
        })
        .await;
    }

    /// Lets the load make this many commits.
    pub async fn go_on_for(&self, commits: u64) {
        let first = self.status().await.snapshot;
        until("writes flowed", async || self.status().await.snapshot >= first + commits).await;
    }

    pub async fn status(&self) -> LibraryStatus {
        self.operator.status().await.unwrap()
    }

    pub fn process(&mut self, node: Node) -> &mut Process {
        process(&mut self.library, node).unwrap()
    }

    pub fn data(&mut self, node: Node) -> PathBuf {
        self.process(node).data.clone()
    }

    /// A path that goes when the scene does.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub async fn visitor(&self) -> Visitor {
        let (clients, _) = Clients::open(&self.library.writer().unwrap(), false, Some(1)).await.unwrap();
        Visitor { clients, clock: self.clock, record: self.by_hand.clone() }
    }

    /// Starts the command at once, as the writer on the device called `device`.
    pub fn command<A: AsRef<OsStr>>(&self, device: &str, arguments: &[A]) -> impl Future<Output = Ended> + use<A> {
        let mut command = tokio::process::Command::new(program());
        command.args(arguments).arg("--state").arg(self.scratch(device)).kill_on_drop(true);
        let output = command.env("LANTERNFOLD_PROFILE", self.library.plan.dir.join("writer.toml")).output();
        async move {
            let std::process::Output { status, stdout, stderr } = output.await.unwrap();
            let text = String::from_utf8_lossy(&[&stdout[..], &stderr].concat()).into();
            Ended { code: status.code().unwrap(), stdout, text }
        }
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.load_is_over.store(true, Relaxed);
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the load's seed was {}, and the logs are under {}", self.seed, self.folder.path().display());
        }
    }
}

impl Visitor {
    pub async fn does(&self, verb: Verb, name: &str) -> Operation {
        // Each operation has a device of its own, and so must pass for a client of its own.
        static CLIENT: AtomicU32 = AtomicU32::new(LOAD_CLIENTS);
        let (at, client) = (self.clock.instant(Duration::ZERO).elapsed(), CLIENT.fetch_add(1, Relaxed));
        let request = Request { at, client, name: name.parse().unwrap(), verb };
        let operation = self.clients.offer([request], self.clock).await.remove(0);
        self.record.lock().unwrap().push(operation.clone());
        operation
    }

    /// Requires that a put is acknowledged, and returns whether its name existed.
    pub async fn puts(&self, name: &str) -> bool {
        match self.does(PUT, name).await.outcome {
            Outcome::Acknowledged { existed, .. } => existed,
            other => panic!("the put of {name} ended as {other:?}"),
        }
    }
}

fn program() -> PathBuf {
    let program = Path::new(env!("CARGO_BIN_EXE_lanternfold-trial")).with_file_name("lanternfold");
    assert!(program.exists(), "{} is missing; run `cargo build` first, as scripts/test does", program.display());
    program
}
