use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use lanternfold_trust::Role;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use serde::Serialize;

use crate::node::TIED_TO_INPUT;

/// One node of a local library, as `nodes.json` lists it. Dropping it kills the process.
#[derive(Debug, Serialize)]
pub struct Process {
    pub role: Role,
    /// Among the nodes of its role.
    pub index: usize,
    /// Of its latest start.
    pub pid: u32,
    pub address: SocketAddr,
    pub data: PathBuf,
    pub command: Vec<PathBuf>,
    pub settings: PathBuf,
    pub log: PathBuf,
    /// Added to its environment at each start.
    #[serde(skip)]
    pub environment: Vec<(String, String)>,
    #[serde(skip)]
    pub(super) child: Option<Child>,
}

impl Process {
    pub fn start(&mut self) -> Result<()> {
        ensure!(!self.is_running(), "{} {} is already running", self.role, self.index);
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).envs(self.environment.iter().cloned()).env(TIED_TO_INPUT, "1");
        // In a group of its own, so that Ctrl-C reaches only us, and we stop the nodes.
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).process_group(0).spawn();
        self.pid = self.child.insert(child.with_context(|| format!("cannot run {}", self.command[0].display()))?).id();
        Ok(())
    }

    /// Paused counts as running.
    pub fn is_running(&mut self) -> bool {
        self.child.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        self.child.is_some()
    }

    /// Does nothing to a node that has ended, whose id may be someone else's by now.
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
