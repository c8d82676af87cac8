use std::path::PathBuf;

use anyhow::Result;
use lanternfold::deploy::cluster::{Host, Plan};
use lanternfold::deploy::local::{DEFAULT_PORT, supervise};
use lanternfold::deploy::node::stop_signal;

use crate::session::online;
use crate::up::{Shape, generating};

#[derive(clap::Subcommand)]
pub enum Cluster {
    /// Make the roster, keys, settings, profiles and genesis, in a folder to copy to every host
    Plan(Planning),
    /// Run one host's nodes. The first time, build their part of the library in place
    Run(Run),
}

#[derive(clap::Args)]
pub struct Planning {
    /// A new folder
    plan: PathBuf,
    /// The hosts to spread the servers over. If they are fewer than the servers, each gets several
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    servers: Vec<String>,
    /// A host for each relay. A host may be named more than once
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    relays: Vec<String>,
    /// A host for each librarian
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    librarians: Vec<String>,
    /// The first port on every host
    #[arg(long, default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// What the generated documents follow from
    #[arg(long, default_value_t = 1)]
    seed: u32,
    #[command(flatten)]
    shape: Shape,
}

#[derive(clap::Args)]
pub struct Run {
    /// The folder that `cluster plan` made. It is only read
    plan: PathBuf,
    /// This host, as the plan names it
    host: String,
    /// Where the nodes keep their keys, settings and data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// [default: in the data folder]
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
}

impl Cluster {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Plan(planning) => planning.run(),
            Self::Run(run) => online(run.run())?,
        }
    }
}

impl Planning {
    fn run(self) -> Result<()> {
        let Self { plan, servers, relays, librarians, port, seed, shape } = self;
        let generated = shape.generated(seed);
        let (scheme, replicas, etcd) = (shape.scheme()?, shape.replicas.into(), shape.etcd());
        let Shape { long_documents, settling_ms, .. } = shape;
        Plan { scheme, long_documents, settling_ms, replicas, generated, port, servers, relays, librarians, etcd }
            .write(&plan, &generating())?;
        println!("Copy {0} to every host, and there: lanternfold cluster run {0} HOST --data DIR", plan.display());
        Ok(())
    }
}

impl Run {
    async fn run(self) -> Result<()> {
        let (mut stop, program, progress) = (std::pin::pin!(stop_signal()?), std::env::current_exe()?, generating());
        let data = std::path::absolute(self.data)?;
        let logs = self.logs.unwrap_or_else(|| data.join("logs"));
        let mut host = tokio::select! {
            started = Host::start(&self.plan, &self.host, (&data, &logs), &program, &progress) => started?,
            () = &mut stop => return Ok(()),
        };
        progress.finish_and_clear();
        println!("started: {} nodes; nodes.json is in {}; Ctrl-C stops them", host.nodes.len(), data.display());
        supervise(&mut host.nodes, stop).await;
        Ok(())
    }
}
