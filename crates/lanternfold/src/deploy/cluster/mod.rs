//! A test library over many machines. One [`Plan`] becomes a folder that is copied to all of them, and each starts its
//! own part as a [`Host`]. The folder holds every key, so it makes no claim to privacy.

mod host;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Result;
pub use host::Host;
use indicatif::ProgressBar;
use lanternfold_disk::create_private_folder;
use lanternfold_protocol::trust::{Role, SigningKey};
use lanternfold_scheme::Scheme;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::deploy::generated::Generated;
use crate::deploy::genesis::Genesis;
use crate::deploy::local::EtcdSettings;
use crate::deploy::settings::{NodeKeys, NodeSettings, write_binary, write_toml};
use crate::deploy::test_library::{enlist, hand_out};
use crate::deploy::{BadInput, require};

/// What library to make, and on which hosts.
pub struct Plan {
    /// The library's parameters.
    pub scheme: Scheme,
    /// Whether a document may take several slots.
    pub long_documents: bool,
    /// How long a write waits before it is acknowledged.
    pub settling_ms: u16,
    /// The number of cells that hold each slice.
    pub replicas: usize,
    /// The documents that it starts with.
    pub generated: Generated,
    /// Each host's nodes take the ports from this one upward.
    pub port: u16,
    /// The hosts that the servers are spread over.
    pub servers: Vec<String>,
    /// A host for each relay.
    pub relays: Vec<String>,
    /// A host for each librarian.
    pub librarians: Vec<String>,
    /// Where the register is, if not in a file.
    pub etcd: Option<EtcdSettings>,
}

/// One host's nodes, in `hosts/HOST/nodes.toml`.
#[derive(Default, Serialize, Deserialize)]
struct Part {
    nodes: Vec<Planned>,
}

#[derive(Serialize, Deserialize)]
struct Planned {
    role: Role,
    index: usize,
    settings: NodeSettings,
    keys: NodeKeys,
}

impl Plan {
    /// Fills `dir`, which must be new or empty. The time goes into coding every document once, for the genesis.
    pub fn write(&self, dir: &Path, progress: &ProgressBar) -> Result<()> {
        let assignments = self.assignments()?;
        if dir.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(BadInput(format!("{} is not empty; name a new folder", dir.display())).into());
        }
        let addresses: Vec<_> =
            assignments.iter().map(|(role, _, host, port)| (*role, format!("{host}:{port}"))).collect();
        let (tenant, (mut roster, keys)) = (SigningKey::generate(), enlist("Test cluster", self.scheme, &addresses));
        (roster.long_documents, roster.settling_ms) = (self.long_documents, self.settling_ms);
        create_private_folder(dir)?;
        write_toml(&dir.join("tenant.toml"), &NodeKeys { signing: tenant.clone() })?;
        write_binary(&dir.join("roster"), &hand_out(dir, &tenant, &roster, self.generated)?)?;

        let mut parts: BTreeMap<&str, Part> = BTreeMap::new();
        for ((role, index, host, port), keys) in assignments.into_iter().zip(keys) {
            let listen = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
            let etcd = self.etcd.clone().filter(|_| role == Role::Librarian);
            let settings = NodeSettings { etcd, ..NodeSettings::in_test_library(tenant.public(), role, index, listen) };
            parts.entry(host).or_default().nodes.push(Planned { role, index, settings, keys });
        }
        parts.par_iter().try_for_each(|(host, part)| {
            create_private_folder(&part_file(dir, host).with_file_name(""))?;
            write_toml(&part_file(dir, host), part)
        })?;
        progress.set_length(self.generated.documents as u64);
        let genesis = Genesis::create(&tenant, &self.scheme, self.generated, &|_, _| Ok(()), progress)?;
        write_binary(&dir.join("genesis"), &genesis)
    }

    /// Each node's role, index, host and port, in the roster's order.
    fn assignments(&self) -> Result<Vec<(Role, usize, &str, u16)>, BadInput> {
        let (shares, cells) = (self.scheme.servers, self.scheme.slices * self.replicas);
        let (servers, hosts) = (shares * cells, self.servers.len());
        require((1..=servers).contains(&hosts), format!("{servers} servers cannot be spread over {hosts} hosts"))?;
        require(
            self.etcd.is_some() || self.librarians.iter().all(|host| *host == self.librarians[0]),
            "librarians on several hosts need a register that they share; name one with --etcd".into(),
        )?;
        // Dealt out share by share, so that a host gets two servers of one cell only if it gets more than there are
        // cells, and its loss costs each cell as few shares as can be.
        let host_of = |index: usize| &self.servers[(index % shares * cells + index / shares) * hosts / servers];
        let roles = [
            (Role::Server, (0..servers).map(host_of).collect::<Vec<_>>()),
            (Role::Relay, self.relays.iter().collect()),
            (Role::Librarian, self.librarians.iter().collect()),
        ];
        let (mut assignments, mut next_port) = (Vec::new(), BTreeMap::new());
        for (role, hosts) in roles {
            for (index, host) in hosts.into_iter().enumerate() {
                let is_plain = host.starts_with(char::is_alphanumeric) && !host.contains(['/', ':', ' ']);
                require(is_plain, format!("`{host}` is not a host's name or IPv4 address"))?;
                let port = next_port.entry(host).or_insert(self.port..=u16::MAX).next();
                let port = port.ok_or_else(|| BadInput(format!("{host} runs out of ports; choose a lower --port")))?;
                assignments.push((role, index, host.as_str(), port));
            }
        }
        Ok(assignments)
    }
}

fn part_file(plan: &Path, host: &str) -> PathBuf {
    plan.join("hosts").join(host).join("nodes.toml")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn losing_a_host_costs_each_cell_as_few_shares_as_can_be() {
        for (replicas, hosts) in [(1, 40), (1, 7), (4, 40), (6, 100), (25, 1000), (25, 333), (3, 8)] {
            let plan = Plan {
                long_documents: false,
                settling_ms: 0,
                scheme: Scheme::default(),
                replicas,
                generated: "0:full:0".parse().unwrap(),
                port: 7400,
                servers: (0..hosts).map(|host| format!("host-{host}")).collect(),
                relays: vec!["host-0".into()],
                librarians: vec!["host-0".into()],
                etcd: None,
            };
            let assignments = plan.assignments().unwrap();
            let mut lost: BTreeMap<_, usize> = BTreeMap::new();
            for (_, index, host, _) in assignments.iter().filter(|(role, ..)| *role == Role::Server) {
                *lost.entry((host, index / 40)).or_default() += 1;
            }
            assert_eq!(lost.values().max(), Some(&40usize.div_ceil(hosts)), "{replicas} cells on {hosts} hosts");
            assert_eq!(assignments.iter().map(|assigned| assigned.2).collect::<BTreeSet<_>>().len(), hosts);
            assert_eq!(
                assignments.iter().map(|assigned| (assigned.2, assigned.3)).collect::<BTreeSet<_>>().len(),
                assignments.len()
            );
        }
    }
}
