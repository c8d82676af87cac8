//! The server's process, and the library around it: 39 peers that only tell the head and their holdings, a librarian and a relay.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternfold_disk::{Disk, Folder};
use lanternfold_net::transport::{Dialer, bind, serve};
use lanternfold_node::settings::{NodeKeys, NodeSettings, write, write_toml};
use lanternfold_protocol::catalog::{Catalog, Commit, CommitAttempt, Head, History, Manifest};
use lanternfold_protocol::messages::{GetStatus, Publish, Stage as StageCommit, State, Status};
use lanternfold_protocol::scanning::WorkerState;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_protocol::trust::{Role, SealingKey, Signed, SigningKey};
use lanternfold_protocol::{AccessControl, Members, Membership};
use lanternfold_scheme::Scheme;
use lanternfold_server::store::{File, head_file, piece_file};
use lanternfold_testbed::enlist;
use lanternfold_testbed::local::Process;
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::{interval, sleep};

use crate::Arguments;
use crate::peer::Peer;
use crate::shard::{Summaries, Summariser};

pub struct Stage {
    /// The library as the relay sees it. The real server is share 0.
    pub relay: Arc<Members>,
    /// A run is shorter than the key lasts.
    pub sealing_key: SealingKey,
    pub summariser: Summariser,
    pub server: ServerProcess,
    pub workers: Mutex<Vec<Process>>,
    librarian: Arc<Members>,
    librarian_key: SigningKey,
    newest: Mutex<Arc<Snapshot>>,
    _folder: TempDir,
}

pub struct Snapshot {
    pub head: Head,
    pub summaries: Summaries,
    manifest: Manifest,
    /// Up to its parent.
    history: History,
}

pub struct ServerProcess {
    child: Child,
    monitor: SocketAddr,
}

impl Stage {
    /// Returns once the server is ready.
    pub async fn start(arguments: &Arguments) -> Result<Self> {
        let (scheme, tenant, folder) = (Scheme::default(), SigningKey::generate(), tempfile::tempdir()?);
        let roles = [vec![Role::Server; scheme.servers], vec![Role::Relay, Role::Librarian]].concat();
        let listeners = roles.iter().map(|_| bind(([127, 0, 0, 1], 0).into())).collect::<Result<Vec<_>, _>>()?;
        let addresses = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
        let nodes: Vec<_> = roles.into_iter().zip(addresses.iter().map(SocketAddr::to_string)).collect();
        let (roster, keys) = enlist("One server", scheme, &nodes);
        let roster = Signed::new(&roster, &tenant);
        let membership = |keys: &NodeKeys| {
            let dialer = Arc::new(Dialer::new(keys.signing.clone(), None));
            Membership::new(tenant.public(), roster.clone(), dialer, |_: &_| Ok(()))
        };

        let (started, summariser) = (Instant::now(), Summariser::new(scheme));
        let genesis = found(&Folder::open(&folder.path().join("data"))?, &tenant, &summariser, arguments).await?;
        eprintln!("wrote the shard in {:.1?}", started.elapsed());
        for (listener, keys) in listeners.into_iter().zip(&keys).skip(1) {
            let (access, key) =
                (AccessControl::new(membership(keys)?, Arc::new(Peer(genesis.head))), keys.signing.clone());
            tokio::spawn(async move { serve(listener, &key, access, std::future::pending()).await });
        }

        let monitor = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let settings = NodeSettings {
            scan: Some(arguments.scan),
            monitor: Some(monitor),
            ..NodeSettings::new(tenant.public(), addresses[0])
        };
        write_toml(&folder.path().join(NodeSettings::FILE), &settings)?;
        write_toml(&folder.path().join(&settings.keys), &keys[0])?;
        write(&folder.path().join(&settings.roster), &encode(&roster))?;
        let workers = arguments.workers.start(folder.path(), &arguments.program)?;
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", arguments.cores.as_deref().unwrap_or("0-1023")]);
        let child = command.arg(&arguments.program).arg("serve").arg(folder.path()).spawn()?;

        let [.., relay, librarian] = &keys[..] else { unreachable!("both were enlisted") };
        let mut stage = Self {
            relay: membership(relay)?.members(),
            sealing_key: SealingKey::NONE,
            summariser,
            server: ServerProcess { child, monitor },
            workers: Mutex::new(workers),
            librarian: membership(librarian)?.members(),
            librarian_key: librarian.signing.clone(),
            newest: Mutex::new(Arc::new(genesis)),
            _folder: folder,
        };
        let serving = |status: Status| status.scan.map_or(0, |scan| scan.count(WorkerState::Serving));
        let is_ready = |status: Status| status.state == State::Ready && serving(status) == arguments.workers.workers;
        while !stage.relay.servers[0].call(GetStatus).await.is_ok_and(is_ready) {
            ensure!(stage.server.child.try_wait()?.is_none(), "the server did not start");
            sleep(Duration::from_millis(50)).await;
        }
        let offer = stage.relay.servers[0].call(GetStatus).await?.sealing_key;
        stage.sealing_key = offer.expect("a server that is ready offers a key").issue.key;
        crate::load::ask_once(&stage).await?;
        eprintln!("the server first answered after {:.1?}", started.elapsed());
        Ok(stage)
    }

    /// The last snapshot that was published.
    pub fn newest(&self) -> Arc<Snapshot> {
        self.newest.lock().unwrap().clone()
    }

    /// Commits for ever. Each commit is a task, so that dropping this never leaves one half made.
    pub async fn keep_writing(self: &Arc<Self>, per_second: f64) -> Result<Infallible> {
        static WRITING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let mut times = interval(Duration::from_secs_f64(1.0 / per_second));
        loop {
            times.tick().await;
            let (stage, writing) = (self.clone(), WRITING.lock().await);
            tokio::spawn(async move { stage.commit().await.inspect(|()| drop(writing)) }).await??;
        }
    }

    async fn commit(&self) -> Result<()> {
        let (parent, server) = (self.newest(), &self.librarian.servers[0]);
        let number = rand::random_range(0..parent.summaries.stripes());
        let (stripe, piece, lanes) = self.summariser.random_stripe(number);
        let mut history = parent.history.clone();
        history.apply(&parent.manifest)?;
        let manifest = Manifest::new(Commit {
            history: history.root(),
            number: parent.manifest.number + 1,
            parent: parent.head.id.manifest,
            attempt: CommitAttempt { author: 1, count: parent.manifest.number },
            stripes: vec![(number as u32, Some(stripe))],
            ..Commit::clone(&parent.manifest)
        });
        let head = Head::sign(&self.librarian.library, &manifest, &self.librarian_key);
        server.call(StageCommit { manifest: manifest.bytes().clone(), pieces: vec![piece.into()] }).await?;
        server.call(Publish { head, is_settled: true }).await?;

        let mut summaries = parent.summaries.clone();
        summaries.set(number, &lanes);
        *self.newest.lock().unwrap() = Arc::new(Snapshot { head, summaries, manifest, history });
        Ok(())
    }
}

/// Writes the first snapshot into the server's folder.
async fn found(disk: &Folder, tenant: &SigningKey, summariser: &Summariser, arguments: &Arguments) -> Result<Snapshot> {
    let stripe = |number| {
        let (stripe, piece, lanes) = summariser.random_stripe(number);
        disk.write_unsynced(&File::Piece(piece.label.root()).to_string(), &piece_file(&piece))?;
        Ok((stripe, lanes))
    };
    let (stripes, lanes): (Vec<_>, Vec<_>) =
        (0..arguments.stripes).into_par_iter().map(stripe).collect::<Result<_>>()?;
    let stripe_count = stripes.len() as u32;
    let (checkpoint, blobs) =
        Catalog::founding(Default::default(), Default::default(), stripes).to_checkpoint().to_blobs();
    let manifest = Manifest::new(Commit { number: 1, roster: 1, checkpoint, stripe_count, ..Commit::default() });
    let head = Head::sign(&tenant.public(), &manifest, tenant);

    let blobs = blobs.into_iter().map(|blob| (File::Blob(0, blob.digest), blob.compressed));
    let rest = [(File::Manifest(head.id), manifest.bytes().clone()), (File::Head(false), head_file(&head))];
    disk.sync_everything()?;
    disk.write(blobs.chain(rest).map(|(file, bytes)| (file.to_string(), bytes)).collect()).await?;
    Ok(Snapshot { head, summaries: Summaries::new(&lanes), manifest, history: History::default() })
}

impl ServerProcess {
    /// In user mode and in the kernel, since it started.
    pub fn processor_seconds(&self) -> Result<f64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.child.id()))?;
        let fields = stat.rsplit_once(") ").context("a process's statistics")?.1.split(' ');
        let ticks: f64 = fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<_, _>>()?;
        Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
    }

    /// The most memory that it has had.
    pub fn peak_mib(&self) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id()))?;
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
        Ok(kib.context("a process's status")?.parse::<u64>()? >> 10)
    }

    pub async fn metric(&self, name: &str) -> Result<f64> {
        let page = reqwest::get(format!("http://{}/metrics", self.monitor)).await?.text().await?;
        let value = page.lines().find_map(|line| line.strip_prefix(&format!("lanternfold_{name} ")));
        Ok(value.with_context(|| format!("the server has no metric {name}"))?.parse()?)
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
