//! Workers on real files and sockets: the list that a server follows, and a worker as this process.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result};
use lanternfold_net::transport::{bind, serve};
use lanternfold_protocol::offload;
use lanternfold_protocol::scanning::Scanning;
use lanternfold_protocol::timing::CHORE_PAUSE;
use lanternfold_protocol::trust::{Node, PublicKey};
use lanternfold_server::LocalPiece;
use lanternfold_server::scan::{RegionScan, Scanner};
use lanternfold_worker::{Crew, Pool, Worker};
use serde::{Deserialize, Serialize};

use crate::scan::ScanWith;
use crate::settings::{NodeKeys, port_of, read_secret_toml, read_toml, read_toml_or_default};
use crate::{BUILD, BadInput, bad_input, cores, message_threads_of_server, monitor, require, stop_signal};

/// A server's workers, as its operator lists them. The server reads the file again every second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerList {
    /// With none, the server scans by itself. The line is required, so that a file is not taken for that while an editor
    /// has emptied it.
    pub workers: Vec<Listed>,
    /// How many of them it takes to hold the shard. The others hold parities. By default those are a fifth.
    pub slices: Option<NonZero<u8>>,
    /// Has the others hold copies of slices instead.
    ///
    /// It spares the server a little arithmetic. It is off because the same workers then survive fewer losses, and
    /// lose more speed with each. Turn it on only to compare the two. See journal/decisions/copies-or-parities.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub copies: bool,
}

/// A worker's key and address, written `KEY@HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Listed(pub Node);

/// A worker's own settings. Its keys lie beside them, in `keys.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerSettings {
    /// The key of its server, which alone may connect.
    pub server: PublicKey,
    /// Where it takes that server's connections.
    pub listen: SocketAddr,
    /// What it scans with. By default the processor.
    pub scan: Option<ScanWith>,
    /// By default one for each core.
    pub scan_threads: Option<usize>,
}

impl WorkerList {
    /// From their file, which need not be there.
    pub fn load(path: &Path) -> Result<Self> {
        let list: Self = read_toml_or_default(path)?;
        list.check().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(list)
    }

    /// Fails unless a server can follow it.
    pub fn check(&self) -> Result<()> {
        Self::check_counts(self.workers.len(), self.slices)?;
        for (at, Listed(one)) in self.workers.iter().enumerate() {
            let is_same = |Listed(other): &Listed| other.key == one.key || other.address == one.address;
            require!(
                !self.workers[..at].iter().any(is_same),
                "the key or the address of {} is listed twice",
                one.address
            );
        }
        Ok(())
    }

    /// Fails unless a server can have so many workers, in so many slices.
    pub fn check_counts(workers: usize, slices: Option<NonZero<u8>>) -> Result<()> {
        let (most, slices) = (Scanning::MOST_WORKERS, usize::from(slices.map_or(1, NonZero::get)));
        require!(workers <= most, "a server has at most {most} workers");
        require!(workers == 0 || slices <= workers, "{slices} slices take as many workers, and there are {workers}");
        Ok(())
    }

    /// As a pool takes it.
    pub fn crew(&self) -> Crew {
        let workers = self.workers.iter().map(|Listed(node)| node.clone()).collect();
        Crew { workers, slices: self.slices, copies: self.copies }
    }
}

/// The workers that may hold a part of the shard. They are noted beside the list, which may lose them while the server is stopped.
pub(crate) struct Engaged {
    file: PathBuf,
    keys: BTreeSet<PublicKey>,
}

impl Engaged {
    /// Tells a new `pool` if any worker was engaged that its `crew` lacks.
    pub fn recall(list: &Path, pool: &Pool<LocalPiece>, crew: &Crew) -> Self {
        let file = list.with_file_name("workers-engaged");
        let keys = std::fs::read_to_string(&file).unwrap_or_default().lines().flat_map(str::parse).collect();
        let engaged = Self { file, keys };
        if engaged.keys.iter().any(|key| crew.workers.iter().all(|node| node.key != *key)) {
            pool.note_abandoned_worker();
        }
        engaged.with(pool, crew)
    }

    /// Call it before the `pool` is given this `crew`.
    fn with(self, pool: &Pool<LocalPiece>, crew: &Crew) -> Self {
        let mut keys = pool.engaged().map_or_else(|| self.keys.clone(), BTreeSet::from_iter);
        keys.extend(crew.workers.iter().map(|node| node.key));
        let text = String::from_iter(keys.iter().map(|key| format!("{key}\n")));
        if keys != self.keys
            && let Err(error) = lanternfold_disk::replace_for_owner(&self.file, text.as_bytes())
        {
            tracing::error!(%error, file = %self.file.display(), "cannot note the workers");
        }
        Self { keys, ..self }
    }
}

/// Has `pool` follow the list in this file, for ever. A list with a mistake in it changes nothing.
pub(crate) async fn follow_list(path: PathBuf, pool: Arc<Pool<LocalPiece>>, mut engaged: Engaged) {
    let mut last_mistake = None;
    loop {
        tokio::time::sleep(CHORE_PAUSE).await;
        let path = path.clone();
        let bytes = pool.bytes_on_workers() as u64;
        let crew = offload(move || next_list(&path, bytes)).await.map(|list| list.crew());
        if let Ok(crew) = &crew {
            let (pool, crew) = (pool.clone(), crew.clone());
            engaged = offload(move || engaged.with(&pool, &crew)).await;
        }
        let mistake = crew.map(|crew| pool.set(crew)).err();
        let mistake = mistake.map(|error| format!("{error:#}"));
        if let Some(error) = mistake.as_ref().filter(|_| mistake != last_mistake) {
            tracing::error!(error, "keeping the workers as they were");
        }
        last_mistake = mistake;
    }
}

/// The list, unless it would have the server take back so many `bytes` of shard by accident, or without room for them.
fn next_list(path: &Path, bytes: u64) -> Result<WorkerList> {
    let list = WorkerList::load(path)?;
    if bytes > 0 && list.workers.is_empty() {
        require!(path.exists(), "{} is missing; to do without workers, write `workers = []` in it", path.display());
        let fits = monitor::memory_kib().is_none_or(|kib| bytes + bytes / 4 <= kib << 10);
        require!(fits, "this machine has too little memory to scan {} MiB by itself", bytes >> 20);
    }
    Ok(list)
}

impl WorkerSettings {
    /// Their name in a worker's folder.
    pub const FILE: &str = "worker.toml";
    /// The name of the file with its [`NodeKeys`].
    pub const KEYS: &str = "keys.toml";
}

/// Runs the worker whose settings are in this file, until SIGTERM or Ctrl-C. It then finishes the scans under way.
pub(crate) fn run(file: &Path) -> Result<()> {
    let settings: WorkerSettings = read_toml(file)?;
    let keys: NodeKeys = read_secret_toml(&file.with_file_name(WorkerSettings::KEYS))?;
    let (with, threads) = (settings.scan.unwrap_or_default(), settings.scan_threads.unwrap_or_else(cores).max(1));
    // A card that is not there should stop the start. How much it is to hold shows only later.
    let scanner = Scanner::new(threads);
    with.open::<LocalPiece>(&scanner, 1, 64, 0)?;
    let shared = scanner.clone();
    let open = move |lanes, width, bytes| {
        with.open(&scanner, lanes, width, bytes).unwrap_or_else(|error| {
            tracing::error!(error = format!("{error:#}"), "the processor scans this part");
            Arc::new(RegionScan::new(&scanner, lanes, width))
        })
    };
    let worker = Worker::new(settings.server, monitor::memory_kib().map(|kib| kib << 10), shared, Box::new(open));
    crate::run_process(message_threads_of_server(threads), None, async {
        let stop = stop_signal()?;
        let listener = bind(settings.listen).with_context(|| format!("cannot listen on {}", settings.listen))?;
        tokio::spawn(worker.clone().run());
        tracing::info!(role = "worker", address = %settings.listen, build = BUILD, "started");
        serve(listener, &keys.signing, worker, stop).await;
        Ok(())
    })
}

impl FromStr for Listed {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Self, BadInput> {
        let parts = text.trim().split_once('@').filter(|(_, address)| port_of(address).is_some());
        let node = parts.and_then(|(key, address)| Some(Node { key: key.parse().ok()?, address: address.into() }));
        node.map(Self)
            .ok_or_else(|| bad_input!("a worker is written KEY@HOST:PORT, as `lanternfold worker init` prints it"))
    }
}

impl fmt::Display for Listed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.0.key, self.0.address)
    }
}

impl TryFrom<String> for Listed {
    type Error = BadInput;

    fn try_from(text: String) -> Result<Self, BadInput> {
        text.parse()
    }
}

impl From<Listed> for String {
    fn from(listed: Listed) -> Self {
        listed.to_string()
    }
}
