//! A whole library on this machine's loopback, each node a process of its own. One person holds every key, so it is
//! for trying and testing.

mod layout;
mod processes;
mod workers;

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use lanternfold_client::{Client, Options};
pub use lanternfold_librarian::register::EtcdSettings;
use lanternfold_node::scan::ScanWith;
use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::scanning::WorkerState;
use lanternfold_protocol::trust::{Profile, Role, SignIn};
use lanternfold_scheme::Scheme;
#[cfg(unix)]
pub use processes::Signal;
pub use processes::{Process, list, supervise};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

pub use workers::WorkerPlan;

use crate::generated::{Generated, Sizes};

/// The first port of a library whose plan names none.
pub const DEFAULT_PORT: u16 = 7400;

/// With enough servers ready, how long the others are waited for.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(20);

/// What to start. For a folder that already holds a library, only `dir`, `port`, `collections`, `web`, `scan`, `workers` and turning on `long_documents` count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The folder for every node's keys, data and log, and for the profiles.
    #[serde(skip)]
    pub dir: PathBuf,
    /// The first of the nodes' ports. By default the one used before, or [`DEFAULT_PORT`].
    pub port: Option<u16>,
    /// The documents that it starts with.
    pub generated: Generated,
    /// An export that it starts with instead.
    #[serde(skip)]
    pub from: Option<PathBuf>,
    /// The library's parameters.
    pub scheme: Scheme,
    /// Whether a document may take several slots.
    pub long_documents: bool,
    /// How long a write waits before it is acknowledged.
    pub settling_ms: u16,
    /// With how many names it is [large](lanternfold_protocol::catalog::Sizing::large_from), if not the usual number.
    pub large_from: Option<u64>,
    /// How much of what was deleted or replaced can be restored.
    #[serde(default)]
    pub keeping: Keeping,
    /// How many ports lie free between the servers' and the relays'. A migrated library keeps its addresses that way.
    #[serde(default)]
    pub unused_ports: usize,
    /// The number of relays.
    pub relays: usize,
    /// The number of librarians.
    pub librarians: usize,
    /// Gives each node a loopback address of its own, to listen on and dial from, so that a firewall can cut it off.
    pub distinct_addresses: bool,
    /// Where the register is, if not in a file.
    pub etcd: Option<EtcdSettings>,
    /// Each has a reader and a writer of its own. Those that an old library lacks are added.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub collections: Vec<String>,
    /// How pages get in.
    pub web: WebPlan,
    /// What every server scans with from now on. By default each keeps its setting.
    #[serde(skip)]
    pub scan: Option<ScanWith>,
    /// The workers of each server. By default as before.
    #[serde(default)]
    pub workers: WorkerPlan,
}

/// How pages get in. By default over plain HTTP, and only with a credential.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WebPlan {
    /// The provider with which people may sign in.
    pub sign_in: Option<SignIn>,
    /// The fronts' certificate and its key.
    pub certificate: Option<(PathBuf, PathBuf)>,
}

/// A running library. Dropping it kills the nodes.
pub struct Library {
    /// What it was started from.
    pub plan: Plan,
    /// Servers, then relays, then librarians.
    pub nodes: Vec<Process>,
    /// Server after server.
    pub workers: Vec<Process>,
    _claim: File,
}

impl Plan {
    /// A library in `dir` with so many generated documents, whose writes do not wait to settle.
    pub fn new(dir: impl Into<PathBuf>, documents: usize) -> Self {
        Self {
            dir: dir.into(),
            port: None,
            generated: Generated::new(documents, Sizes::Mixed, rand::random::<u32>().into()),
            from: None,
            scheme: Scheme::default(),
            long_documents: false,
            settling_ms: 0,
            large_from: None,
            keeping: Keeping::default(),
            unused_ports: 0,
            relays: 1,
            librarians: 1,
            distinct_addresses: false,
            etcd: None,
            collections: Vec::new(),
            web: WebPlan::default(),
            scan: None,
            workers: WorkerPlan::default(),
        }
    }

    /// The port after the nodes' and their fronts', which is kept for the page.
    pub fn page_address(&self) -> SocketAddr {
        let offset = layout::port_count(self) as u16 - 1;
        (Ipv4Addr::LOCALHOST, self.port.unwrap_or(DEFAULT_PORT).wrapping_add(offset)).into()
    }

    /// Picks a run of ports that are free now, below those that the system hands to connections.
    ///
    /// Until this process ends, no other library that is placed this way takes them, even while nodes are stopped.
    pub fn on_free_ports(mut self) -> Result<Self> {
        for _ in 0..200 {
            let first = rand::random_range(10_000 / BLOCK..30_000 / BLOCK) * BLOCK;
            self.port = Some(first);
            if let Ok(marks) = claim_ports((first..=u16::MAX).take(layout::port_count(&self))) {
                std::mem::forget(marks);
                return Ok(self);
            }
        }
        bail!("cannot find enough free ports")
    }
}

/// So many ports are claimed together.
const BLOCK: u16 = 16;

/// Keeps all others who claim ports off this run of them, by holding the UDP port of each block's first number.
///
/// It fails if somebody listens at one of them on any address, since a node may listen on all.
pub fn claim_ports(mut run: impl Iterator<Item = u16> + Clone) -> io::Result<Vec<UdpSocket>> {
    let blocks = run.clone().enumerate().filter(|(nth, port)| *nth == 0 || port % BLOCK == 0);
    let marks = blocks.map(|(_, port)| UdpSocket::bind((Ipv4Addr::LOCALHOST, port / BLOCK * BLOCK)));
    let marks = marks.collect::<io::Result<_>>()?;
    run.try_for_each(|port| TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).map(drop))?;
    Ok(marks)
}

impl Library {
    /// Creates or resumes the library, runs its nodes with `program`, and returns once it serves.
    pub async fn start(plan: Plan, program: &Path) -> Result<Self> {
        Self::start_with(plan, program, &ProgressBar::hidden(), |_| {}).await
    }

    /// As [`Self::start`], showing how far generating has come, and letting `prepare` change each node before it runs.
    pub async fn start_with(
        plan: Plan,
        program: &Path,
        progress: &ProgressBar,
        prepare: impl Fn(&mut Process),
    ) -> Result<Self> {
        let (plan, claim, mut nodes) = layout::lay_out(plan, program, progress).await?;
        let mut workers = layout::workers(&plan, program);
        for node in workers.iter_mut().chain(&mut nodes) {
            prepare(node);
            node.start()?;
        }
        let mut library = Self { plan, nodes, workers, _claim: claim };
        library.list_nodes()?;
        library.until_ready().await?;
        Ok(library)
    }

    /// A profile that may read.
    pub fn reader(&self) -> Result<Profile> {
        Ok(Profile::load(self.plan.dir.join("reader.toml"))?)
    }

    /// A profile that may also write.
    pub fn writer(&self) -> Result<Profile> {
        Ok(Profile::load(self.plan.dir.join("writer.toml"))?)
    }

    /// One node, by its number among those of its role.
    pub fn node(&mut self, role: Role, index: usize) -> Result<&mut Process> {
        self.nodes
            .iter_mut()
            .find(|node| (node.role, node.index) == (role, index))
            .with_context(|| format!("there is no {role} {index}"))
    }

    /// Writes `nodes.json`.
    pub fn list_nodes(&self) -> Result<()> {
        list(self.nodes.iter().chain(&self.workers), &self.plan.dir)
    }

    /// Stops the nodes cleanly, and kills those that take too long.
    pub async fn stop(mut self) {
        self.nodes.append(&mut self.workers);
        processes::stop_cleanly(&mut self.nodes).await;
    }

    async fn until_ready(&mut self) -> Result<()> {
        let client = Client::open(&self.reader()?, Options { direct: true, ..Options::forgetful() })?;
        let (started, mut serving_since) = (Instant::now(), None);
        loop {
            let status = client.status().await?;
            let mut processes = self.nodes.iter_mut().chain(&mut self.workers);
            if let Some(node) = processes.find_map(|node| (!node.is_running()).then_some(node)) {
                bail!("{} {} did not start: {}", node.title, node.index, node.last_words());
            }
            if status.spare_failures >= 0 {
                serving_since.get_or_insert_with(Instant::now);
            }
            let scans = status.nodes.iter().filter_map(|node| node.scan.as_ref());
            // Waiting would not bring a provider or a certificate.
            if status.nodes.iter().all(|node| matches!(node.state, "ready" | "no-pages"))
                && scans.map(|scan| scan.count(WorkerState::Serving)).sum::<usize>() >= self.workers.len()
                || serving_since.is_some_and(|since| since.elapsed() > STRAGGLER_PATIENCE)
            {
                return Ok(());
            }
            if started.elapsed() > Duration::from_secs(900) {
                bail!("too few servers became ready; see the logs in {}", self.plan.dir.join("logs").display());
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_are_not_claimed_while_somebody_listens_at_one_on_another_address() {
        let other = TcpListener::bind("127.2.3.1:0").unwrap();
        let port = other.local_addr().unwrap().port();
        assert_eq!(claim_ports(port..=port).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }
}
