//! Doing the faults of a trace to a library's processes, and recording when each really struck.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lanternfold_client::{Client, Options};
use lanternfold_history::{Fault, FaultKind, Micros, Node};
use lanternfold_protocol::Peer;
use lanternfold_protocol::messages::{GetStatus, State};
use lanternfold_protocol::trust::Role;
use lanternfold_testbed::local::{Library, Process, Signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::clock::{Clock, micros};
use crate::cpu::{Meter, is_still};
use crate::network::Network;
use crate::trace::PlannedFault;

pub struct Saboteur<'a> {
    library: &'a mut Library,
    network: Option<&'a Network>,
    cut_off: BTreeSet<Ipv4Addr>,
    watcher: Client,
    /// One for each server that was started, until it serves.
    recoveries: JoinSet<Fault>,
    done: Vec<Fault>,
}

impl<'a> Saboteur<'a> {
    pub fn new(library: &'a mut Library, network: Option<&'a Network>, faults: &[PlannedFault]) -> Result<Self> {
        for node in faults.iter().flat_map(|fault| &fault.nodes) {
            process(library, *node)?;
        }
        let watcher = Client::open(&library.reader()?, Options::forgetful())?;
        Ok(Self { library, network, cut_off: BTreeSet::new(), watcher, recoveries: JoinSet::new(), done: Vec::new() })
    }

    /// Blocks its thread while it works, so it must not share one with the load.
    pub async fn carry_out(&mut self, faults: &[PlannedFault], clock: Clock, meter: &mut Meter) -> Result<()> {
        for PlannedFault { at, kind, nodes } in faults {
            sleep_until(clock.instant(*at).into()).await;
            if matches!(kind, FaultKind::Kill | FaultKind::Wipe) {
                meter.read();
            }
            let began = clock.now();
            self.strike(*kind, nodes).with_context(|| format!("the fault at {at:?} failed"))?;
            self.done.push(Fault { kind: *kind, nodes: nodes.clone(), began, done: clock.now() });
            if *kind == FaultKind::Start {
                self.library.list_nodes()?;
                self.watch_recovery(nodes, clock);
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Vec<Fault> {
        self.done.extend(std::iter::from_fn(|| self.recoveries.try_join_next()).flatten());
        self.done
    }

    /// Strikes all the nodes first and waits for them afterwards, so that they fail together.
    fn strike(&mut self, kind: FaultKind, nodes: &[Node]) -> Result<()> {
        for node in nodes {
            let process = process(self.library, *node)?;
            match (kind, process.address.ip()) {
                (FaultKind::Kill | FaultKind::Wipe, _) => process.signal(Signal::KILL)?,
                (FaultKind::Pause, _) => process.signal(Signal::STOP)?,
                (FaultKind::Resume, _) => process.signal(Signal::CONT)?,
                (FaultKind::Start, _) if process.is_running() => {}
                (FaultKind::Start, _) => process.start()?,
                (FaultKind::Cut, IpAddr::V4(address)) if address != Ipv4Addr::LOCALHOST => {
                    _ = self.cut_off.insert(address)
                }
                (FaultKind::Heal, IpAddr::V4(address)) => _ = self.cut_off.remove(&address),
                _ => bail!("this library's nodes share an address, so none can be cut off; use a new --dir"),
            }
        }
        if let (FaultKind::Cut | FaultKind::Heal, Some(network)) = (kind, self.network) {
            network.cut_off(&Vec::from_iter(self.cut_off.iter().copied()))?;
        }
        let patience = Instant::now() + Duration::from_secs(5);
        for node in nodes {
            let process = process(self.library, *node)?;
            match kind {
                FaultKind::Kill => process.kill(),
                FaultKind::Wipe => {
                    process.kill();
                    fs::remove_dir_all(&process.data)?;
                    fs::create_dir(&process.data)?;
                }
                FaultKind::Pause => {
                    while !is_still(process.pid) && Instant::now() < patience {
                        std::thread::sleep(Duration::from_millis(1));
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn watch_recovery(&mut self, nodes: &[Node], clock: Clock) {
        for (index, peer) in self.watcher.members().servers.iter().enumerate() {
            if nodes.contains(&Node::Server(index)) {
                self.recoveries.spawn(until_ready(Node::Server(index), peer.clone(), clock));
            }
        }
    }
}

async fn until_ready(node: Node, peer: Arc<Peer>, clock: Clock) -> Fault {
    while !peer.call(GetStatus).await.is_ok_and(|status| status.state == State::Ready) {
        sleep(Duration::from_millis(100)).await;
    }
    let now = clock.now();
    Fault { kind: FaultKind::Ready, nodes: vec![node], began: now, done: now }
}

/// The process that runs a node of the history.
pub fn process(library: &mut Library, node: Node) -> Result<&mut Process> {
    match role_and_index(node) {
        (Some(role), index) => library.node(role, index),
        (None, index) => library.workers.get_mut(index).with_context(|| format!("there is no worker {index}")),
    }
}

/// How the library knows a node of the history. A worker has no role there.
pub fn role_and_index(node: Node) -> (Option<Role>, usize) {
    match node {
        Node::Server(index) => (Some(Role::Server), index),
        Node::Relay(index) => (Some(Role::Relay), index),
        Node::Librarian(index) => (Some(Role::Librarian), index),
        Node::Worker(index) => (None, index),
    }
}

/// The record of faults that someone else does, each within `slack_seconds` of its time.
pub fn declared(faults: &[PlannedFault], zero: Micros, slack_seconds: f64) -> Vec<Fault> {
    let slack = micros(Duration::from_secs_f64(slack_seconds));
    let record = |PlannedFault { at, kind, nodes }: &PlannedFault| {
        let at = zero + micros(*at);
        Fault { kind: *kind, nodes: nodes.clone(), began: at - slack, done: at + slack }
    };
    faults.iter().map(record).collect()
}
