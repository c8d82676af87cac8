use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternfold_node::scan::ScanWith;
use lanternfold_node::settings::{NodeSettings, port_of};
use lanternfold_node::workers::{Listed, WorkerList, WorkerSettings};
use lanternfold_node::{bad_input, require};
use lanternfold_operations::workers;
use lanternfold_protocol::scanning::{Scanning, WorkerState};
use lanternfold_protocol::trust::{Node, PublicKey};

use crate::exit::Outage;
use crate::session::online;

#[derive(clap::Subcommand)]
pub enum Worker {
    /// On a new machine: make a worker's keys and settings
    Init {
        /// A new folder for the worker
        dir: PathBuf,
        /// The key of your server, which `lanternfold worker list` prints there
        #[arg(long, value_name = "KEY")]
        server: PublicKey,
        /// Where that server reaches this worker
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// [default: the address's port, on every IPv4 interface]
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<SocketAddr>,
        /// What it scans with [default: the processor]
        #[arg(long, value_name = "WITH")]
        scan: Option<ScanWith>,
    },
    /// On the server's machine: put workers to work, and wait until they serve
    Add {
        #[command(flatten)]
        change: Change,
        /// As `lanternfold worker init` printed them
        #[arg(required_unless_present = "slices", value_name = "KEY@HOST:PORT")]
        workers: Vec<Listed>,
    },
    /// On the server's machine: move the work off some workers, and wait until they can be stopped
    Remove {
        #[command(flatten)]
        change: Change,
        #[arg(required = true, value_name = "HOST:PORT")]
        workers: Vec<String>,
    },
    /// On the server's machine: show its key, and how each worker is doing
    List {
        /// The server's folder
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Change {
    /// The server's folder
    dir: PathBuf,
    /// From now on, how many workers it takes to hold the shard. The others are spare [default: as before, or four in five]
    #[arg(long, value_name = "S")]
    slices: Option<NonZero<u8>>,
    /// How long to wait at most, such as 30s or 2h
    #[arg(long = "for", default_value = "30min", value_parser = humantime::parse_duration, value_name = "TIME")]
    patience: Duration,
}

impl Worker {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init { dir, server, address, listen, scan } => {
                scan.unwrap_or_default().check_built()?;
                let port = port_of(&address).ok_or_else(|| bad_input!("--address takes HOST:PORT"))?;
                let listen = listen.unwrap_or((Ipv4Addr::UNSPECIFIED, port).into());
                let key = workers::create(&dir, &WorkerSettings { server, listen, scan, scan_threads: None })?;
                println!("This worker can start: lanternfold serve {}", dir.display());
                println!("Then, at its server: lanternfold worker add SERVER_DIR {}", Listed(Node { address, key }));
            }
            Self::Add { change, workers } => change.make(&workers, |list| {
                let new = Vec::from_iter(workers.iter().filter(|worker| !list.workers.contains(worker)).cloned());
                list.workers.extend(new);
                Ok(())
            })?,
            Self::Remove { change, workers } => change.make(&[], |list| {
                for name in &workers {
                    let is_named = |worker: &mut Listed| worker.0.address == *name || worker.to_string() == *name;
                    let found = list.workers.extract_if(.., is_named).count();
                    require!(found > 0, "no worker is listed at {name}; see `lanternfold worker list`");
                }
                Ok(())
            })?,
            Self::List { dir } => {
                let server = NodeSettings::load(&dir)?;
                println!("The server's key is {}.", server.load_keys()?.signing.public());
                show(&WorkerList::load(&server.worker_list())?, online(workers::scanning(&server))??.as_ref());
            }
        }
        Ok(())
    }
}

impl Change {
    /// Fails unless the server has gone over to the new list, and those that were `added` serve.
    fn make(self, added: &[Listed], change: impl FnOnce(&mut WorkerList) -> Result<()>) -> Result<()> {
        let server = NodeSettings::load(&self.dir)?;
        let list = workers::change(&server, |list| {
            let before = NonZero::new(list.crew().slices()).filter(|_| !list.workers.is_empty());
            change(list)?;
            // Other slices load every worker anew, beside what it holds. So they stay for as long as there are workers enough.
            list.slices = self.slices.or(before.filter(|slices| usize::from(slices.get()) <= list.workers.len()));
            list.slices = NonZero::new(list.crew().slices()).filter(|_| !list.workers.is_empty());
            Ok(())
        })?;
        let scan = online(workers::until_followed(&server, &list, self.patience))??;
        show(&list, scan.as_ref());
        let Some(scan) = scan else { return Ok(()) };
        let mut added = list.workers.iter().zip(&scan.workers).filter(|(worker, _)| added.contains(worker));
        let why = "the list is changed, but not all of its workers serve, so stop no machine yet. See that each runs, \
                   was made with this server's key, can be reached, and has the memory for its part";
        ensure!(!scan.is_moving && added.all(|(_, &state)| state == WorkerState::Serving), Outage(why.into()));
        Ok(())
    }
}

fn show(list: &WorkerList, scan: Option<&Scanning>) {
    for (at, worker) in list.workers.iter().enumerate() {
        let state = scan.filter(|scan| scan.workers.len() == list.workers.len()).map(|scan| scan.workers[at]);
        println!("{:<8} {worker}", state.map_or("-".into(), |state| state.to_string()));
    }
    match scan {
        None => println!("The server is not running. It takes up this list when it starts."),
        Some(scan) if scan.workers.is_empty() => println!("The server scans by itself."),
        Some(Scanning { spare_workers: ..0, .. }) => println!("They do not hold the shard, so the server is out."),
        Some(Scanning { slices, spare_workers, .. }) => {
            println!("It takes {slices} of them to hold the shard, and {spare_workers} can be lost with no pause.")
        }
    }
}
