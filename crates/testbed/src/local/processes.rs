use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternfold_disk::create_private_folder;
use lanternfold_node::TIED_TO_INPUT;
use lanternfold_node::settings::{NodeKeys, NodeSettings, write, write_toml};
use lanternfold_protocol::trust::Role;
#[cfg(unix)]
pub use rustix::process::Signal;
#[cfg(unix)]
use rustix::process::{Pid, kill_process};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::data_folder;

/// One node of a local library, as `nodes.json` lists it. Dropping it kills the process.
#[derive(Debug, Serialize)]
pub struct Process {
    /// Whether it is a server, a relay or a librarian. A worker is part of a server.
    #[serde(skip)]
    pub role: Role,
    /// That role in a word, or `worker`.
    #[serde(rename = "role")]
    pub title: String,
    /// For a worker, the index of its server.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub share: Option<usize>,
    /// Among the nodes of its role.
    pub index: usize,
    /// Of its latest start.
    pub pid: u32,
    /// Where it listens.
    pub address: SocketAddr,
    /// Where a relay's or librarian's front listens.
    pub front: Option<SocketAddr>,
    /// Its data folder.
    pub data: PathBuf,
    /// The program and arguments that run it.
    pub command: Vec<PathBuf>,
    /// Its settings file.
    pub settings: PathBuf,
    /// The file that its output goes to.
    pub log: PathBuf,
    /// Added to its environment at each start.
    #[serde(skip)]
    pub environment: Vec<(String, String)>,
    #[serde(skip)]
    child: Option<Child>,
}

impl Process {
    /// A node of the test library in `dir`, not yet running.
    pub fn new(role: Role, index: usize, address: SocketAddr, dir: &Path, logs: &Path, program: &Path) -> Self {
        let name = format!("{role}-{index:02}");
        let settings = dir.join("nodes").join(&name).join(NodeSettings::FILE);
        Self {
            role,
            title: role.to_string(),
            share: None,
            index,
            pid: 0,
            address,
            front: None,
            data: dir.join(data_folder(role, index)),
            command: vec![program.into(), "serve".into(), settings.clone()],
            settings,
            log: logs.join(format!("{name}.log")),
            environment: Vec::new(),
            child: None,
        }
    }

    /// Writes its settings and keys, and returns the settings as the node will read them.
    pub fn furnish(&self, settings: &NodeSettings, keys: &NodeKeys) -> Result<NodeSettings> {
        create_private_folder(&self.data)?;
        create_private_folder(&self.settings.with_file_name(""))?;
        write_toml(&self.settings.with_file_name(&settings.keys), keys)?;
        write_toml(&self.settings, settings)?;
        NodeSettings::load(&self.settings)
    }

    /// Runs it. Fails if it is running already.
    pub fn start(&mut self) -> Result<()> {
        ensure!(!self.is_running(), "{} {} is already running", self.title, self.index);
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).envs(self.environment.iter().cloned()).env(TIED_TO_INPUT, "1");
        // In a group of its own, so that Ctrl-C reaches only us, and we stop the nodes.
        #[cfg(unix)]
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn();
        self.pid = self.child.insert(child.with_context(|| format!("cannot run {}", self.command[0].display()))?).id();
        Ok(())
    }

    /// Paused counts as running.
    pub fn is_running(&mut self) -> bool {
        self.child.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        self.child.is_some()
    }

    /// Does nothing to a node that has ended, whose id may be someone else's by now.
    #[cfg(unix)]
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        match &self.child {
            Some(child) => Ok(kill_process(Pid::from_child(child), signal)?),
            None => Ok(()),
        }
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            _ = child.kill();
            _ = child.wait();
        }
    }

    /// The last line of its log.
    pub fn last_words(&self) -> String {
        std::fs::read_to_string(&self.log).unwrap_or_default().lines().last().unwrap_or("its log is empty").to_owned()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Writes `nodes.json` into `dir`.
pub fn list<'a>(nodes: impl IntoIterator<Item = &'a Process>, dir: &Path) -> Result<()> {
    write(&dir.join("nodes.json"), &serde_json::to_vec_pretty(&Vec::from_iter(nodes))?)
}

/// Reports nodes that end, and leaves them so, since a test may have meant it. At `stop`, stops the others.
pub async fn supervise(nodes: &mut [Process], mut stop: impl Future<Output = ()> + Unpin) {
    let mut running = vec![true; nodes.len()];
    while timeout(Duration::from_millis(100), &mut stop).await.is_err() {
        for (node, was_running) in nodes.iter_mut().zip(&mut running) {
            if std::mem::replace(was_running, node.is_running()) && !*was_running {
                eprintln!("{} {} has ended; its log is {}", node.title, node.index, node.log.display());
            }
        }
    }
    stop_cleanly(nodes).await;
}

/// Gives the nodes some seconds to finish what they are doing.
pub(super) async fn stop_cleanly(nodes: &mut [Process]) {
    #[cfg(unix)]
    for node in &mut *nodes {
        _ = node.signal(Signal::TERM).and_then(|()| node.signal(Signal::CONT));
    }
    let deadline = Instant::now() + Duration::from_secs(6);
    while Instant::now() < deadline && nodes.iter_mut().any(Process::is_running) {
        sleep(Duration::from_millis(20)).await;
    }
}
