//! The workers of a local library's servers.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;

use anyhow::Result;
use lanternfold_disk::create_private_folder;
use lanternfold_node::cores;
use lanternfold_node::settings::{NodeKeys, NodeSettings, write_toml};
use lanternfold_node::workers::{Listed, WorkerList, WorkerSettings};
use lanternfold_protocol::trust::{Node, Role, SigningKey};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Plan, Process};

/// How many workers each server has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct WorkerPlan {
    /// Divide each server's shard between this many workers [default: as last time, or no workers]
    #[arg(long, value_name = "S")]
    pub slices: Option<NonZero<u8>>,
    /// Run this many times the workers that it takes to hold a shard
    #[arg(long, value_name = "C")]
    pub replicas: Option<NonZero<u8>>,
    /// Instead give each server this many workers, of which a fifth are spare unless --slices is given
    #[arg(long = "workers", value_name = "N", conflicts_with = "replicas")]
    pub count: Option<u8>,
    // See `WorkerList::copies`.
    /// Have spare workers hold copies, and not parities
    #[arg(long, help_heading = "For tests")]
    pub copies: bool,
}

impl WorkerPlan {
    /// The workers of each server.
    pub fn each(&self) -> usize {
        let product: usize = [self.slices, self.replicas].iter().flatten().map(|it| usize::from(it.get())).product();
        self.count.map_or(if product > 1 { product } else { 0 }, usize::from)
    }

    pub(super) fn check(&self) -> Result<()> {
        WorkerList::check_counts(self.each(), self.slices)
    }
}

impl Process {
    /// A worker of the library in `dir`, not yet running.
    pub fn worker(index: usize, share: usize, address: SocketAddr, dir: &Path, program: &Path) -> Self {
        let name = format!("worker-{index:03}");
        let mut worker = Self::new(Role::Server, index, address, dir, dir, program);
        worker.settings = dir.join("nodes").join(&name).join(WorkerSettings::FILE);
        worker.command = vec![program.into(), "serve".into(), worker.settings.clone()];
        (worker.data, worker.log) = (dir.join("data").join(&name), dir.join(format!("logs/{name}.log")));
        (worker.title, worker.share) = ("worker".into(), Some(share));
        worker
    }
}

/// Writes new keys and settings for these workers, and each server's list of its own. They hold nothing that lasts.
pub fn furnish(plan: &Plan, nodes: &[Process], workers: &[Process]) -> Result<()> {
    nodes.par_iter().filter(|node| node.role == Role::Server).try_for_each(|node| {
        let settings = NodeSettings::load(&node.settings)?;
        let server = settings.load_keys()?.signing.public();
        let furnish = |worker: &Process| {
            let (signing, scan_threads) = (SigningKey::generate(), Some(cores().div_ceil(workers.len())));
            let listed = Listed(Node { address: worker.address.to_string(), key: signing.public() });
            create_private_folder(&worker.data)?;
            create_private_folder(&worker.settings.with_file_name(""))?;
            write_toml(&worker.settings.with_file_name(WorkerSettings::KEYS), &NodeKeys { signing })?;
            let own = WorkerSettings { server, listen: worker.address, scan: settings.scan, scan_threads };
            write_toml(&worker.settings, &own).map(|()| listed)
        };
        let workers = workers.iter().filter(|worker| worker.share == Some(node.index));
        let WorkerPlan { slices, copies, .. } = plan.workers;
        let list = WorkerList { workers: workers.map(furnish).collect::<Result<_>>()?, slices, copies };
        write_toml(&settings.worker_list(), &list)
    })
}
