use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use lanternfold_deploy::generated::Sizes;
use lanternfold_deploy::local::{EtcdSettings, Library, Plan};
use lanternfold_deploy::node::stop_signal;
use lanternfold_scheme::Settings;

use crate::session::{default_library, runtime};
use crate::terminal::bar;

#[derive(clap::Args)]
pub struct Up {
    /// The library's folder. An old one resumes as it was made [default: in your data folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Fill a new library with this many generated documents, named doc-000000 and so on
    #[arg(long, default_value_t = 0, value_name = "N")]
    documents: usize,
    /// The first of the nodes' ports [default: as last time, or 7400]
    #[arg(long)]
    port: Option<u16>,
    /// Split every piece over this many cells of 40 servers
    #[arg(long, default_value_t = 1, value_name = "S")]
    slices: usize,
    /// Run this many cells for each slice
    #[arg(long, default_value_t = 1, value_name = "C", value_parser = clap::value_parser!(u16).range(1..=64))]
    replicas: u16,
    /// Keep the register in etcd, at these members' client URLs [default: in a file]
    #[arg(long, value_delimiter = ',', value_name = "URL,...")]
    etcd: Option<Vec<String>>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=16), help_heading = "For tests")]
    librarians: u16,
    /// The generated documents' sizes: mixed, or full for the most work
    #[arg(long, default_value_t, help_heading = "For tests")]
    sizes: Sizes,
    #[arg(long, default_value_t = Settings::default().slot_bytes, help_heading = "For tests")]
    slot_bytes: usize,
    #[arg(long, default_value_t = Settings::default().lanes, help_heading = "For tests")]
    lanes: usize,
    #[arg(long, default_value_t = Settings::default().axes, help_heading = "For tests")]
    axes: usize,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let Self { slices, slot_bytes, lanes, axes, port, .. } = self;
        let mut plan = Plan {
            port,
            scheme: Settings { slices, slot_bytes, lanes, axes, ..Settings::default() }.try_into()?,
            replicas: self.replicas.into(),
            librarians: self.librarians.into(),
            etcd: self.etcd.map(|endpoints| EtcdSettings { endpoints, ..EtcdSettings::default() }),
            ..Plan::new(self.dir.map_or_else(default_library, Ok)?, self.documents)
        };
        plan.generated.sizes = self.sizes;
        let runtime = runtime()?;
        let outcome = runtime.block_on(supervise(plan));
        runtime.shutdown_background();
        outcome
    }
}

async fn supervise(plan: Plan) -> Result<()> {
    let (mut stop, program) = (std::pin::pin!(stop_signal()?), std::env::current_exe()?);
    let progress = bar("Generating", "{human_pos} of {human_len} documents", 0);
    let mut library = tokio::select! {
        started = Library::start_with(plan, &program, &progress, |_| {}) => started?,
        () = &mut stop => return Ok(()),
    };
    progress.finish_and_clear();
    let (nodes, dir) = (&library.nodes, library.plan.dir.display());
    println!(
        "ready: {} nodes from {} upward; profiles and nodes.json are in {dir}; Ctrl-C stops them",
        nodes.len(),
        nodes[0].address
    );

    let mut running = vec![true; nodes.len()];
    while tokio::time::timeout(Duration::from_millis(100), &mut stop).await.is_err() {
        for (node, was_running) in library.nodes.iter_mut().zip(&mut running) {
            if std::mem::replace(was_running, node.is_running()) && !*was_running {
                eprintln!("{} {} has ended; its log is {}", node.role, node.index, node.log.display());
            }
        }
    }
    library.stop().await;
    Ok(())
}
