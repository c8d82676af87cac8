use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use lanternfold_disk::{claim, create_private_folder};
use lanternfold_librarian::register::{Register, RegisterError};
use lanternfold_node::bad_input;
use lanternfold_node::genesis::{Founders, Genesis, has_moved_on};
use lanternfold_node::settings::{NodeSettings, read_binary, read_toml, write, write_binary, write_toml};
use lanternfold_node::workers::WorkerSettings;
use lanternfold_node::{allow_many_connections, cores, stop_signal};
use lanternfold_protocol::Membership;
use lanternfold_protocol::trust::{Role, Roster, Signed};
use lanternfold_testbed::local::{Process, supervise};
use tokio::time::{Instant, sleep};

use super::{BARE_GENESIS, GENESIS, Part, Planned, PlannedWorker, part_file};

/// Names the library, and is written before any node starts. Once it is there, nothing is ever founded again.
const SETTLED: &str = "settled";
const ETCD_PATIENCE: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct Host {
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

impl Host {
    /// Runs this host's nodes until it is stopped.
    pub async fn run(self) -> Result<()> {
        allow_many_connections();
        let mut stop = std::pin::pin!(stop_signal()?);
        let (mut nodes, _claim) = tokio::select! {
            started = self.start() => started?,
            () = &mut stop => return Ok(()),
        };
        println!("started: {} nodes; nodes.json is in {}; Ctrl-C stops them", nodes.len(), self.data.display());
        supervise(&mut nodes, stop).await;
        Ok(())
    }

    /// Returns the nodes once they listen, and the claim on their folder.
    async fn start(&self) -> Result<(Vec<Process>, File)> {
        let (plan, host, dir) = (&self.plan, &self.host, &std::path::absolute(&self.data)?);
        let logs = &self.logs.clone().unwrap_or_else(|| dir.join("logs"));
        let program = &std::env::current_exe()?.with_file_name("lanternfold");
        let part: Part = read_toml(&part_file(plan, host))
            .map_err(|error| bad_input!("the plan has nothing for {host}: {error:#}"))?;
        create_private_folder(dir).and_then(|()| std::fs::create_dir_all(logs))?;
        let claim = claim(dir).with_context(|| format!("cannot use {}", dir.display()))?;
        let process = |node: &Planned| Process::new(node.role, node.index, node.settings.listen, dir, logs, program);
        let mut nodes: Vec<Process> = part.nodes.iter().map(process).collect();
        let workers = part.workers.iter().map(|worker| furnish(worker, dir, logs, program));
        let workers = workers.collect::<Result<Vec<_>>>()?;

        if let Some(library) = part.nodes.first().map(|node| node.settings.library.to_string()) {
            if !dir.join(SETTLED).exists() {
                settle(plan, part, &nodes).await?;
                write(&dir.join(SETTLED), library.as_bytes())?;
            } else if std::fs::read_to_string(dir.join(SETTLED))? != library {
                return Err(bad_input!("{} belongs to another plan; choose another --data", dir.display()).into());
            }
        }
        nodes.extend(workers);
        nodes.iter_mut().try_for_each(Process::start)?;
        lanternfold_testbed::local::list(&nodes, dir)?;
        for node in &mut nodes {
            while tokio::net::TcpStream::connect(node.address).await.is_err() {
                if !node.is_running() {
                    bail!("{} {} did not start: {}", node.role, node.index, node.last_words());
                }
                sleep(Duration::from_millis(20)).await;
            }
        }
        Ok((nodes, claim))
    }
}

/// A worker holds nothing that lasts, so its files are written at every start.
fn furnish(planned: &PlannedWorker, dir: &Path, logs: &Path, program: &Path) -> Result<Process> {
    let mut worker = Process::worker(planned.index, planned.share, planned.settings.listen, dir, program);
    worker.log = logs.join(worker.log.file_name().expect("a log is a file"));
    create_private_folder(&worker.settings.with_file_name(""))?;
    write_toml(&worker.settings.with_file_name(WorkerSettings::KEYS), &planned.keys)?;
    write_toml(&worker.settings, &planned.settings).map(|()| worker)
}

/// Gives each node files of its own, and in a library that is still new, its part of the genesis.
async fn settle(plan: &Path, part: Part, nodes: &[Process]) -> Result<()> {
    let roster: Signed<Roster> = read_binary(&plan.join("roster"))?;
    let dialer = Arc::new(lanternfold_net::transport::Dialer::new(part.nodes[0].keys.signing.clone(), None));
    let members = Membership::new(part.nodes[0].settings.library, roster.clone(), dialer, |_| Ok(()))?.members();

    let mut all_settings = Vec::new();
    for (Planned { settings, keys, workers, .. }, node) in part.nodes.into_iter().zip(nodes) {
        let cores = cores().div_ceil(nodes.iter().filter(|other| other.role == node.role).count());
        let settings = match node.role {
            Role::Server => NodeSettings {
                scan_threads: Some(cores),
                message_threads: Some(if workers.is_some() {
                    cores
                } else {
                    lanternfold_node::message_threads_of_server(cores)
                }),
                ..settings
            },
            _ => NodeSettings { message_threads: Some(cores), ..settings },
        };
        let settings = node.furnish(&settings, &keys)?;
        workers.iter().try_for_each(|list| write_toml(&settings.worker_list(), list))?;
        all_settings.push(settings);
        write_binary(&node.settings.with_file_name("roster"), &roster)?;
    }
    // A machine that lost its whole disk lost the mark too, so the others are asked. Its servers then start empty.
    if has_moved_on(&members).await {
        return Ok(());
    }
    let (founders, generated) = (Founders::open(&all_settings).await?, part.generated);
    let genesis: Genesis = read_binary(&plan.join(if founders.has_servers() { GENESIS } else { BARE_GENESIS }))?;
    let bar = ProgressBar::new(generated.documents as u64);
    let generate = move || generated.fill(&members.roster.scheme, &part.keyring, &founders, &bar).map(|()| founders);
    let founders = tokio::task::spawn_blocking(generate).await??;
    if let Some((librarian, etcd)) = all_settings.iter().find_map(|node| Some((node, node.etcd.as_ref()?))) {
        let notice = format!("Waiting up to {} s for etcd at {}", ETCD_PATIENCE.as_secs(), etcd.endpoints.join(", "));
        let answered = until_it_answers(&*librarian.register()?, || eprintln!("{notice}")).await;
        answered.context("etcd did not come up; start it, and run this again")?;
    }
    founders.install(&genesis).await
}

/// Hosts start in no particular order, and etcd's are among them.
async fn until_it_answers(register: &dyn Register, on_waiting: impl FnOnce()) -> Result<(), RegisterError> {
    let (deadline, mut on_waiting) = (Instant::now() + ETCD_PATIENCE, Some(on_waiting));
    while let Err(error) = register.read().await {
        if Instant::now() >= deadline {
            return Err(error);
        }
        if let Some(say) = on_waiting.take() {
            say();
        }
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use lanternfold_protocol::catalog::SnapshotId;

    use super::*;

    struct Absent;

    #[async_trait::async_trait]
    impl Register for Absent {
        async fn read(&self) -> Result<Option<SnapshotId>, RegisterError> {
            Err(RegisterError::Unavailable("connection refused".into()))
        }

        async fn swap(&self, _: Option<SnapshotId>, _: SnapshotId) -> Result<bool, RegisterError> {
            unreachable!("waiting changes nothing")
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_wait_for_an_etcd_that_never_comes_ends() {
        let started = Instant::now();
        assert!(tokio::time::timeout(2 * ETCD_PATIENCE, until_it_answers(&Absent, || {})).await.unwrap().is_err());
        assert!(started.elapsed() >= ETCD_PATIENCE);
    }
}
