//! The files that tell a node who it is. They lie apart from its data, which can be wiped without harm.

use std::net::SocketAddr;
use std::num::NonZero;
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use lanternfold_front::FrontSettings;
use lanternfold_librarian::register::{EtcdRegister, EtcdSettings, FileRegister, Register};
use lanternfold_net::gather::TrafficPrice;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{PublicKey, Roster, Signed, SigningKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::scan::ScanWith;

/// A node's settings. Its role and share follow from where the roster lists its key.
/// Relative paths are taken from the folder of the settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    /// The tenant's public key.
    pub library: PublicKey,
    /// Where it takes connections.
    pub listen: SocketAddr,
    /// Where to serve metrics, health and readiness. They take no credential, so keep it off the open network.
    pub monitor: Option<SocketAddr>,
    /// The file of its [`NodeKeys`].
    pub keys: PathBuf,
    /// The node replaces this file when it learns of a newer roster.
    pub roster: PathBuf,
    /// A server's shard, or a librarian's register if it has no other.
    pub data: PathBuf,
    /// What a server scans with. By default the processor.
    pub scan: Option<ScanWith>,
    /// By default one for each core.
    pub scan_threads: Option<usize>,
    /// Threads that carry messages. By default one for each core, and on a server one for every four.
    pub message_threads: Option<usize>,
    /// TCP's congestion control, by Linux's name for it, or `system` to ask for none. By default `bbr`.
    pub congestion_control: Option<String>,
    /// What a relay's further sums must save, to be worth their traffic. See docs/capacity.md.
    pub traffic_price: Option<TrafficPrice>,
    /// Whether a server or relay notes when each step of every fourth retrieval happened, in [`Self::trace_file`].
    ///
    /// It shows which servers and which phases hold reads up, and is no gain in speed. It costs about a hundredth of a
    /// core at 600 reads a second, and at most 64 MiB of disk. It is off because a node otherwise keeps no record of single
    /// retrievals. Turn it on while you look for the cause of slow reads. See journal/decisions/tracing.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trace: bool,
    /// How often a server makes a new sealing key, at most and by default every 3,600. It is for tests: open readers
    /// count on the default, and with less their retrievals often take a second try.
    pub sealing_key_seconds: Option<NonZero<u64>>,
    /// For a librarian whose register is in etcd, as it must be for librarians on several machines.
    ///
    /// With it, writes go on when a librarian's machine is lost. No gain in speed was measured. It is off because it
    /// takes an etcd cluster to run. Turn it on before adding a second librarian. See
    /// journal/decisions/register-and-failover.md.
    pub etcd: Option<EtcdSettings>,
    /// For a relay or librarian that pages reach.
    ///
    /// It lets caseworkers read with nothing installed, and is no gain in speed. It is off because it opens a port,
    /// and needs a certificate and a sign-in provider. Turn it on to host the page. See journal/decisions/front-and-sign-in.md.
    pub web: Option<FrontSettings>,
}

/// A node's secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeKeys {
    /// The key by which it signs and is known.
    pub signing: SigningKey,
}

impl NodeSettings {
    /// Their name in a node's folder.
    pub const FILE: &str = "node.toml";

    /// With everything in the folder of the settings.
    pub fn new(library: PublicKey, listen: SocketAddr) -> Self {
        Self {
            library,
            listen,
            monitor: None,
            keys: "keys.toml".into(),
            roster: "roster".into(),
            data: "data".into(),
            scan: None,
            scan_threads: None,
            message_threads: None,
            congestion_control: None,
            traffic_price: None,
            trace: false,
            sealing_key_seconds: None,
            etcd: None,
            web: None,
        }
    }

    /// From their file, or from the folder that has it.
    pub fn load(path: &Path) -> Result<Self> {
        let path = &if path.is_dir() { path.join(Self::FILE) } else { path.into() };
        let mut settings: Self = read_toml(path)?;
        let certificates = settings.etcd.iter_mut().flat_map(EtcdSettings::paths);
        let certificates = certificates.chain(settings.web.iter_mut().flat_map(FrontSettings::paths));
        for relative in [&mut settings.keys, &mut settings.roster, &mut settings.data].into_iter().chain(certificates) {
            *relative = path.parent().unwrap_or(Path::new(".")).join(&*relative);
        }
        Ok(settings)
    }

    /// Reads the node's secret keys.
    pub fn load_keys(&self) -> Result<NodeKeys> {
        read_secret_toml(&self.keys)
    }

    /// The copy of the roster that the node was last given by hand. It is the way back from a thief's.
    pub fn given_roster(&self) -> PathBuf {
        self.roster.with_added_extension("given")
    }

    /// The file with a server's [workers](crate::workers::WorkerList).
    pub fn worker_list(&self) -> PathBuf {
        self.roster.with_file_name("workers.toml")
    }

    /// Where the node writes its [trace](Self::trace).
    pub fn trace_file(&self) -> PathBuf {
        self.roster.with_file_name("trace.jsonl")
    }

    /// Reads the node's roster, both as it was signed and opened.
    pub fn load_roster(&self) -> Result<(Signed<Roster>, Roster)> {
        ensure!(self.roster.exists(), "{} is missing; run `lanternfold node join`", self.roster.display());
        let (signed, roster) = read_roster(&self.roster, &self.library)?;
        roster.validate()?;
        Ok((signed, roster))
    }

    /// The register that these settings name: in etcd, or else in a file.
    pub fn register(&self) -> Result<Arc<dyn Register>> {
        Ok(match &self.etcd {
            Some(etcd) => Arc::new(EtcdRegister::new(etcd, &self.library)?),
            None => Arc::new(FileRegister::new(&self.data)),
        })
    }
}

/// The port of `host:port`.
pub fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':').filter(|(host, _)| !host.is_empty())?.1.parse().ok().filter(|&port| port != 0)
}

/// Reads a roster of this library, both as it was signed and opened.
pub fn read_roster(path: &Path, library: &PublicKey) -> Result<(Signed<Roster>, Roster)> {
    let signed: Signed<Roster> = read_binary(path)?;
    let roster = signed.open(library).map_err(|_| match signed.other_format(library) {
        Some(other) => anyhow!("cannot use {}: {other}", path.display()),
        None => anyhow!("{} is not this library's roster", path.display()),
    })?;
    Ok((signed, roster))
}

/// Reads a TOML file. An error names the file, and never quotes it.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    // Only the message: the whole error quotes the line, which may hold a secret.
    toml::from_slice(&read(path)?).map_err(|error| anyhow!("{} is damaged: {}", path.display(), error.message()))
}

/// As [`read_toml`], for a file that need not be there.
pub fn read_toml_or_default<T: DeserializeOwned + Default>(path: &Path) -> Result<T> {
    if path.exists() { read_toml(path) } else { Ok(T::default()) }
}

/// As [`read_toml`], but refuses a file that other users can read.
pub fn read_secret_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let secret = read_toml(path)?;
    #[cfg(unix)]
    {
        let file = std::fs::metadata(path)?;
        let why = format!("others can read the secret keys in {0}; run `chmod 600 {0}`", path.display());
        ensure!(is_private(file.uid(), file.mode()), why);
    }
    Ok(secret)
}

/// Root may also lend a file to one group, for reading alone, which is how Kubernetes mounts a Secret.
#[cfg(unix)]
fn is_private(owner: u32, mode: u32) -> bool {
    mode & 0o077 == 0 || owner == 0 && mode & 0o777 == 0o440
}

/// Reads a file in the protocol's binary encoding.
pub fn read_binary<T: DeserializeOwned>(path: &Path) -> Result<T> {
    decode(&read(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// Like every file written here, it is durable and its owner's alone.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, toml::to_string(value)?.as_bytes())
}

/// Replaces a file with a value in the protocol's binary encoding.
pub fn write_binary(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, &encode(value))
}

/// Replaces a file durably and all at once.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    lanternfold_disk::replace(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Creates a folder, and its parents, that only its owner may enter.
pub fn create_folder(path: &Path) -> Result<()> {
    lanternfold_disk::create_private_folder(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Fails if there is a folder here with anything in it.
pub fn require_empty(folder: &Path) -> Result<()> {
    let is_used = folder.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    crate::require!(!is_used, "{} is not empty; name a new folder", folder.display());
    Ok(())
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::is_private;

    #[test]
    fn a_secret_is_its_owners_alone_or_lent_by_root_to_one_group() {
        let modes = [0o100600, 0o100400, 0o100440, 0o100640, 0o100444, 0o100460];
        assert_eq!(modes.map(|mode| is_private(0, mode)), [true, true, true, false, false, false]);
        assert_eq!(modes.map(|mode| is_private(1000, mode)), [true, true, false, false, false, false]);
    }
}
