//! Machines, and the processes that can be paused and killed on them.
//!
//! Production code spawns some tasks of its own, out of our reach. They touch the world only through the network, the
//! disk and the register, and those wait for [`Process::awake`], which for a dead process is never.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use lanternfold_protocol::trust::{Node, PublicKey, Role, Roster, Signed, SigningKey};
use lanternfold_protocol::{AccessControl, Service};
use lanternfold_server::{LocalPiece, Server};
use lanternfold_worker::{Crew, Pool, Worker};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use tracing::Instrument;

use crate::dice;
use crate::disk::Drive;
use crate::hostile::Conduct;

pub struct Machine {
    pub name: String,
    pub role: Role,
    pub key: SigningKey,
    pub drive: Arc<Drive>,
    pub state: Mutex<State>,
    pub clock: Mutex<WallClock>,
    /// Signals a change to the cable.
    pub replugged: Notify,
    /// Signals that the trap has sprung.
    pub trapped: Notify,
}

#[derive(Default)]
pub struct State {
    pub process: Option<Arc<Process>>,
    pub access: Option<Arc<AccessControl>>,
    /// Behind its conduct.
    pub service: Option<Arc<dyn Service>>,
    pub server: Option<Arc<Server>>,
    /// A server's list of workers, and the scan that follows it.
    pub crew: Crew,
    pub pool: Option<Arc<Pool<LocalPiece>>>,
    /// For a worker, the key of its server.
    pub works_for: Option<PublicKey>,
    pub worker: Option<Arc<Worker>>,
    pub scans_wrongly: bool,
    pub sums_ranges_wrongly: bool,
    /// Of the view that its own scan was last told to prepare.
    pub prepared_stripes: usize,
    pub cannot_store_rosters: bool,
    /// What a librarian or a worker is told at its start.
    pub memory_kib: Option<u64>,
    /// The roster that the node was set up with.
    pub given: Option<Signed<Roster>>,
    /// The newest that the node has stored.
    pub roster: Option<Signed<Roster>>,
    pub cable: Cable,
    /// When a line that has a rate will have carried what it was given: outwards, and inwards.
    pub line_free_at: [Option<Instant>; 2],
    /// `None` for an honest node.
    pub conduct: Option<Conduct>,
    /// Whether the checks are to count it as out for that.
    pub is_hostile: bool,
    /// Whether it acknowledges what it has not stored.
    pub pretends: bool,
    /// Why a server would not start.
    pub last_words: Option<String>,
    pub calls: CallCount,
    /// What each query adds to a turn of its scan. It is zero unless a story needs a library that can be overloaded.
    pub time_for_a_query: Duration,
    /// The same for a set of a search or a range, which have a scan of their own.
    pub time_for_a_set: Duration,
    pub reply_bytes_received: u64,
    /// Every request and reply that has reached it, if a test wants those.
    pub recording: Option<Vec<bytes::Bytes>>,
    /// Started, and not yet seen serving.
    pub recovering: bool,
    /// Pauses the process when it has passed this step so many more times.
    pub trap: Option<(Step, usize)>,
}

/// What it showed when it was last set, when that was, and how many times too fast it runs.
pub struct WallClock(SystemTime, Instant, u32);

impl WallClock {
    pub fn showing(time: SystemTime, speed: u32) -> Self {
        Self(time, Instant::now(), speed)
    }

    pub fn now(&self) -> SystemTime {
        self.0 + self.1.elapsed() * self.2
    }
}

impl Default for WallClock {
    fn default() -> Self {
        Self::showing(SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000), 1)
    }
}

/// The calls that a machine has made or received, and the machines that it has called.
#[derive(Default)]
pub struct CallCount {
    pub count: usize,
}

/// What is wrong with a machine's network.
#[derive(Clone, Default)]
pub struct Cable {
    /// Whether its calls for a roster fail, as those for a long one do on a slow line.
    pub gets_no_rosters: bool,
    /// The roles whose packets do not reach it.
    pub deaf_to: Vec<Role>,
    /// The roles that its packets do not reach.
    pub mute_to: Vec<Role>,
    /// The machines that it has no route to, either way. They are up all the same.
    pub misses: Vec<String>,
    /// Machines on one island reach each other regardless.
    pub island: Option<usize>,
    /// Without power, it does not even reset connections.
    pub dark: bool,
    /// The most that it adds to each message, in milliseconds.
    pub delay: usize,
    /// Of its line, each way. All of its connections share that, and send their messages in parts.
    pub bytes_a_second: Option<u64>,
    /// Whether its connections are reset now and then.
    pub flaky: bool,
    /// Whether it resets the connection that next brings it anything from a relay.
    pub hangs_up_on_a_relay: bool,
}

/// The steps of a commit, as they show from outside the librarian.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Staging,
    BeforeSwap,
    AfterSwap,
    Publishing,
    Acknowledging,
    Compacting,
}

impl Machine {
    pub fn new(name: String, role: Role) -> Arc<Self> {
        let (key, drive) = (SigningKey::from_seed(dice::array()), Arc::default());
        let (replugged, trapped) = (Notify::new(), Notify::new());
        Arc::new(Self { name, role, key, drive, state: Mutex::default(), clock: Mutex::default(), replugged, trapped })
    }

    pub fn node(&self) -> Node {
        Node { address: self.name.clone(), key: self.key.public() }
    }

    pub fn process(&self) -> Option<Arc<Process>> {
        self.state.lock().process.clone()
    }

    pub fn boot(self: &Arc<Self>) -> Arc<Process> {
        self.replug(|cable| cable.dark = false);
        let process = Arc::new(Process { machine: self.clone(), life: Mutex::default() });
        let state = &mut *self.state.lock();
        (state.process, state.recovering) = (Some(process.clone()), true);
        process
    }

    pub fn kill(&self) {
        let _pool = self.state.lock().pool.take();
        let _worker = self.state.lock().worker.take();
        let (process, _access, _service, _server) = {
            let state = &mut *self.state.lock();
            (state.process.take(), state.access.take(), state.service.take(), state.server.take())
        };
        if let Some(process) = process {
            let life = &mut *process.life.lock();
            (life.dead, life.sleepers) = (true, Vec::new());
            life.tasks.drain(..).for_each(|task| task.abort());
        }
    }

    pub fn lose_power(&self) {
        self.replug(|cable| cable.dark = true);
        self.kill();
        self.drive.lose_power();
    }

    pub fn set_paused(&self, paused: bool) {
        if let Some(process) = self.process() {
            let life = &mut *process.life.lock();
            life.paused = paused;
            life.sleepers.drain(..).for_each(Waker::wake);
        }
    }

    pub fn is_running(&self) -> bool {
        self.process().is_some_and(|process| !process.life.lock().paused)
    }

    pub fn replug(&self, change: impl FnOnce(&mut Cable)) {
        change(&mut self.state.lock().cable);
        self.replugged.notify_waiters();
    }

    /// Whether a packet from here gets to `other`.
    pub fn reaches(&self, other: &Self) -> bool {
        if std::ptr::eq(self, other) {
            return true;
        }
        let (ours, theirs) = (&self.state.lock().cable, &other.state.lock().cable);
        let together = ours.island.is_some() && ours.island == theirs.island;
        let cut = ours.mute_to.contains(&other.role) || theirs.deaf_to.contains(&self.role);
        let has_route = !ours.misses.contains(&other.name) && !theirs.misses.contains(&self.name);
        has_route && !ours.dark && !theirs.dark && (together || !cut)
    }
}

impl Cable {
    pub fn is_cut(&self) -> bool {
        !self.deaf_to.is_empty() || !self.mute_to.is_empty()
    }
}

/// One start of a node or a client.
pub struct Process {
    pub machine: Arc<Machine>,
    life: Mutex<Life>,
}

#[derive(Default)]
struct Life {
    paused: bool,
    dead: bool,
    sleepers: Vec<Waker>,
    tasks: Vec<AbortHandle>,
}

impl Process {
    /// Runs `work` whenever the process does.
    pub fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let process = self.clone();
        let gated = async move {
            let mut work = pin!(work);
            poll_fn(|context| if process.may_run(context) { work.as_mut().poll(context) } else { Poll::Pending }).await
        };
        let span = tracing::info_span!(parent: None, "on", machine = %self.machine.name);
        let task = tokio::spawn(gated.instrument(span)).abort_handle();
        let tasks = &mut self.life.lock().tasks;
        tasks.retain(|task| !task.is_finished());
        tasks.push(task.clone());
        task
    }

    pub async fn awake(&self) {
        poll_fn(|context| if self.may_run(context) { Poll::Ready(()) } else { Poll::Pending }).await
    }

    /// Passes a step of a commit, unless a trap is set there.
    pub async fn pass(&self, step: Step) {
        self.awake().await;
        let sprung = self.machine.state.lock().trap.take_if(|(at, left)| {
            *left -= usize::from(*at == step);
            *left == 0
        });
        if sprung.is_some() {
            self.machine.set_paused(true);
            self.machine.trapped.notify_waiters();
            self.awake().await;
        }
    }

    fn may_run(&self, context: &Context) -> bool {
        let life = &mut *self.life.lock();
        if life.paused && !life.dead {
            life.sleepers.push(context.waker().clone());
        }
        !life.paused && !life.dead
    }
}
