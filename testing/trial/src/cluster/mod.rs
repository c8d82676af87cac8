//! A test library over many machines. One [`Plan`] becomes a folder that is copied to all of them, and each starts its
//! own part as a [`Host`]. The folder holds every key, so it makes no claim to privacy.

mod host;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use host::Host;
use indicatif::ProgressBar;
use lanternfold_disk::create_private_folder;
use lanternfold_node::settings::{NodeKeys, NodeSettings, read_toml, require_empty, write, write_binary, write_toml};
use lanternfold_node::workers::{Listed, WorkerList, WorkerSettings};
use lanternfold_node::{BadInput, bad_input, require};
use lanternfold_protocol::catalog::{Piece, Sizing};
use lanternfold_protocol::keyring::Keyring;
use lanternfold_protocol::trust::{Node, Profile, Role, SigningKey};
use lanternfold_scheme::Scheme;
use lanternfold_testbed::generated::Generated;
use lanternfold_testbed::local::DEFAULT_PORT;
use lanternfold_testbed::{Servers, Shape, enlist, hand_out};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// With the catalog, which only servers' hosts read, and only the first time.
const GENESIS: &str = "genesis";
/// Without it, for the other hosts.
const BARE_GENESIS: &str = "genesis-bare";
const SHARD: &str = "shard.json";

#[derive(clap::Subcommand)]
pub enum Cluster {
    /// Make the roster, keys, settings, profiles and genesis, in a folder to copy to every host
    Plan(Box<Plan>),
    /// Run one host's nodes. The first time, build their part of the library in place
    Run(Host),
}

#[derive(clap::Args)]
pub struct Plan {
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
    /// A host for each worker. They are dealt out to the servers in turn
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    workers: Vec<String>,
    /// How many of a server's workers it takes to hold its shard [default: four fifths]
    #[arg(long, value_name = "S", requires = "workers")]
    slices: Option<NonZero<u8>>,
    /// The first port on every host
    #[arg(long, default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// What the generated documents follow from
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// An earlier plan of the same library for other hosts. Its genesis is taken over, which spares coding the documents
    #[arg(long, value_name = "PLAN")]
    genesis_of: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
}

/// One host's nodes, in `hosts/HOST/nodes.toml`.
#[derive(Serialize, Deserialize)]
struct Part {
    generated: Generated,
    /// A host seals the generated documents for its own servers.
    #[serde(with = "lanternfold_protocol::trust::encoding::armored")]
    keyring: Keyring,
    nodes: Vec<Planned>,
    workers: Vec<PlannedWorker>,
}

#[derive(Serialize, Deserialize)]
struct Planned {
    role: Role,
    index: usize,
    settings: NodeSettings,
    keys: NodeKeys,
    /// Of a server that has any.
    workers: Option<WorkerList>,
}

#[derive(Serialize, Deserialize)]
struct PlannedWorker {
    index: usize,
    share: usize,
    settings: WorkerSettings,
    keys: NodeKeys,
}

/// What each server will hold, in [`SHARD`].
#[derive(Default, Serialize)]
struct Shard {
    document_bytes: AtomicUsize,
    block_bytes: AtomicUsize,
    wide_bytes: AtomicUsize,
    pieces: AtomicUsize,
}

impl Shard {
    fn count(&self, scheme: &Scheme, piece: &Piece) {
        let has_blocks = scheme.for_blocks().is_some_and(|narrow| narrow.padded_bytes() == piece.data.len());
        let total = match piece.label.is_scanned() {
            true if has_blocks => &self.block_bytes,
            true => &self.document_bytes,
            false => &self.wide_bytes,
        };
        total.fetch_add(piece.data.len(), Relaxed);
        self.pieces.fetch_add(1, Relaxed);
    }
}

impl Cluster {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Plan(plan) => plan.write(),
            Self::Run(host) => {
                let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
                let outcome = runtime.block_on(host.run());
                // Or a stop would wait for the documents that are being generated.
                runtime.shutdown_background();
                outcome
            }
        }
    }
}

impl Plan {
    /// The time goes into coding every document once, for the genesis.
    fn write(&self) -> Result<()> {
        let (dir, scheme, generated) = (&self.plan, self.shape.scheme(Servers::Full)?, self.shape.generated(self.seed));
        let assignments = self.assignments(&scheme)?;
        require_empty(dir)?;
        let addresses: Vec<_> =
            assignments.iter().map(|(role, _, host, port)| (*role, format!("{host}:{port}"))).collect();
        let earlier = self.genesis_of.as_deref().map(|earlier| tenant_of_the_same(earlier, generated, scheme));
        let tenant = earlier.transpose()?.unwrap_or_else(SigningKey::generate);
        let (mut roster, keys) = enlist("Test cluster", scheme, &addresses);
        (roster.long_documents, roster.settling_ms) = (self.shape.long_documents, self.shape.settling_ms(scheme));
        create_private_folder(dir)?;
        write_toml(&dir.join("tenant.toml"), &NodeKeys { signing: tenant.clone() })?;
        write_binary(&dir.join("roster"), &hand_out(dir, &tenant, &roster, generated, &[], None)?)?;

        let empty = || Part { generated, keyring: Keyring::founding(&tenant), nodes: Vec::new(), workers: Vec::new() };
        let mut parts: BTreeMap<&str, Part> = BTreeMap::new();
        for (&(role, index, host, port), keys) in assignments.iter().zip(keys) {
            let mut list = WorkerList { slices: self.slices, ..WorkerList::default() };
            let own = self.workers.iter().enumerate().skip(index).step_by(scheme.servers);
            for (number, host) in own.filter(|_| role == Role::Server) {
                let (part, signing) = (parts.entry(plain(host)?).or_insert_with(empty), SigningKey::generate());
                let port =
                    self.nth_port(host, assignments.iter().filter(|it| it.2 == host).count() + part.workers.len())?;
                list.workers.push(Listed(Node { address: format!("{host}:{port}"), key: signing.public() }));
                let (server, listen) = (keys.signing.public(), SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)));
                let settings = WorkerSettings { server, listen, scan: None, scan_threads: None };
                part.workers.push(PlannedWorker { index: number, share: index, settings, keys: NodeKeys { signing } });
            }
            list.check()?;
            let listen = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
            let etcd = self.shape.etcd().filter(|_| role == Role::Librarian);
            let settings =
                NodeSettings { etcd, ..lanternfold_testbed::node_settings(tenant.public(), role, index, listen) };
            let workers = Some(list).filter(|list| !list.workers.is_empty());
            parts.entry(host).or_insert_with(empty).nodes.push(Planned { role, index, settings, keys, workers });
        }
        parts.par_iter().try_for_each(|(host, part)| {
            create_private_folder(&part_file(dir, host).with_file_name(""))?;
            write_toml(&part_file(dir, host), part)
        })?;
        match &self.genesis_of {
            Some(earlier) => {
                for file in [GENESIS, BARE_GENESIS, SHARD] {
                    std::fs::copy(earlier.join(file), dir.join(file))?;
                }
            }
            None => self.write_genesis(&tenant, generated, scheme)?,
        }
        println!("Copy {0} to every host, and there: lanternfold-trial cluster run {0} HOST --data DIR", dir.display());
        Ok(())
    }

    fn write_genesis(&self, tenant: &SigningKey, generated: Generated, scheme: Scheme) -> Result<()> {
        let (dir, progress) = (&self.plan, ProgressBar::new(generated.documents as u64));
        let (sizing, shard) = (Sizing::new(scheme, self.shape.large_from), Shard::default());
        let count = |pieces: &[Piece]| {
            shard.count(&scheme, &pieces[0]);
            Ok(())
        };
        let genesis = generated.genesis(tenant, sizing, &Keyring::founding(tenant), &count, &progress)?;
        write(&dir.join(SHARD), &serde_json::to_vec(&shard)?)?;
        write_binary(&dir.join(GENESIS), &genesis)?;
        write_binary(&dir.join(BARE_GENESIS), &genesis.without_names())
    }

    /// Each node's role, index, host and port, in the roster's order.
    fn assignments(&self, scheme: &Scheme) -> Result<Vec<(Role, usize, &str, u16)>, BadInput> {
        let (servers, hosts) = (scheme.servers, self.servers.len());
        require!((1..=servers).contains(&hosts), "{servers} servers cannot be spread over {hosts} hosts");
        require!(
            self.shape.etcd().is_some() || self.librarians.iter().all(|host| *host == self.librarians[0]),
            "librarians on several hosts need a register that they share; name one with --etcd"
        );
        let host_of = |index: usize| &self.servers[index * hosts / servers];
        let roles = [
            (Role::Server, (0..servers).map(host_of).collect::<Vec<_>>()),
            (Role::Relay, self.relays.iter().collect()),
            (Role::Librarian, self.librarians.iter().collect()),
        ];
        let (mut assignments, mut taken) = (Vec::new(), BTreeMap::new());
        for (role, hosts) in roles {
            for (index, host) in hosts.into_iter().enumerate() {
                let taken = taken.entry(host).or_insert(0);
                assignments.push((role, index, plain(host)?, self.nth_port(host, *taken)?));
                *taken += 1;
            }
        }
        Ok(assignments)
    }

    fn nth_port(&self, host: &str, nth: usize) -> Result<u16, BadInput> {
        (self.port..=u16::MAX).nth(nth).ok_or_else(|| bad_input!("{host} runs out of ports; choose a lower --port"))
    }
}

/// The tenant of an earlier plan, if that has these documents.
fn tenant_of_the_same(earlier: &Path, generated: Generated, scheme: Scheme) -> Result<SigningKey> {
    let profile = Profile::load(earlier.join("reader.toml"))?;
    let is_the_same =
        profile.generated == Some(generated.to_string()) && profile.roster.open(&profile.library)?.scheme == scheme;
    require!(is_the_same, "{} is of another library: {}", earlier.display(), profile.generated.unwrap_or_default());
    Ok(read_toml::<NodeKeys>(&earlier.join("tenant.toml"))?.signing)
}

fn plain(host: &str) -> Result<&str, BadInput> {
    let is_plain = host.starts_with(char::is_alphanumeric) && !host.contains(['/', ':', ' ']);
    require!(is_plain, "`{host}` is not a host's name or IPv4 address");
    Ok(host)
}

fn part_file(plan: &Path, host: &str) -> PathBuf {
    plan.join("hosts").join(host).join("nodes.toml")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::Parser;

    use super::*;
    use crate::arguments::Command;

    #[test]
    fn losing_a_host_costs_as_few_shares_as_can_be() {
        for hosts in [40, 7, 8] {
            let servers = (0..hosts).map(|host| format!("host-{host}")).collect::<Vec<_>>().join(",");
            let words = format!("trial cluster plan plan --relays host-0 --librarians host-0 --servers {servers}");
            let Command::Cluster(Cluster::Plan(plan)) = Command::parse_from(words.split(' ')) else { unreachable!() };
            let assignments = plan.assignments(&Scheme::default()).unwrap();
            let mut lost: BTreeMap<_, usize> = BTreeMap::new();
            for (_, _, host, _) in assignments.iter().filter(|(role, ..)| *role == Role::Server) {
                *lost.entry(host).or_default() += 1;
            }
            assert_eq!(lost.values().max(), Some(&40usize.div_ceil(hosts)), "on {hosts} hosts");
            assert_eq!(assignments.iter().map(|assigned| assigned.2).collect::<BTreeSet<_>>().len(), hosts);
            assert_eq!(
                assignments.iter().map(|assigned| (assigned.2, assigned.3)).collect::<BTreeSet<_>>().len(),
                assignments.len()
            );
        }
    }
}
