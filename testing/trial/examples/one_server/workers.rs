//! The server's workers, each a process on cores of its own.

use std::num::NonZero;
use std::path::Path;

use anyhow::Result;
use lanternfold_node::settings::{NodeKeys, NodeSettings, create_folder, write_toml};
use lanternfold_node::workers::{Listed, WorkerList, WorkerSettings};
use lanternfold_protocol::trust::{Node, SigningKey};
use lanternfold_testbed::local::Process;

#[derive(clap::Args)]
pub struct Workers {
    #[arg(long, default_value_t = 0)]
    pub workers: usize,
    /// How many of the workers it takes to hold the shard [default: four in five]
    #[arg(long)]
    slices: Option<NonZero<u8>>,
    /// Have the others hold copies, and not parities
    #[arg(long)]
    copies: bool,
    /// Give each worker one of these cores, or ranges of cores [default: all share all]
    #[arg(long, value_name = "CORE,...", value_delimiter = ',')]
    worker_cores: Vec<String>,
    /// Kill this many of them after each step
    #[arg(long, default_value_t = 0)]
    pub lose: usize,
}

impl Workers {
    /// Starts them, and lists them for the server in `folder`.
    pub fn start(&self, folder: &Path, program: &Path) -> Result<Vec<Process>> {
        let (settings, mut processes) = (NodeSettings::load(folder)?, Vec::new());
        let mut list = WorkerList { workers: Vec::new(), slices: self.slices, copies: self.copies };
        let (server, scan) = (settings.load_keys()?.signing.public(), settings.scan);
        create_folder(&folder.join("logs"))?;
        for index in 0..self.workers {
            let (signing, listen) = (SigningKey::generate(), std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?);
            let mut worker = Process::worker(index, 0, listen, folder, program);
            list.workers.push(Listed(Node { address: listen.to_string(), key: signing.public() }));
            create_folder(&worker.settings.with_file_name(""))?;
            write_toml(&worker.settings.with_file_name(WorkerSettings::KEYS), &NodeKeys { signing })?;
            write_toml(&worker.settings, &WorkerSettings { server, listen, scan, scan_threads: None })?;
            if let Some(cores) = self.worker_cores.get(index) {
                worker.command.splice(..0, ["taskset", "--cpu-list", cores].map(Into::into));
            }
            processes.push_mut(worker).start()?;
        }
        write_toml(&settings.worker_list(), &list)?;
        Ok(processes)
    }
}
