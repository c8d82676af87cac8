//! Thousands of devices on one machine. Each has its own credential, catalog and connections, and they share threads.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use lanternfold_client::{Client, Error, Name, Options, Profile, Testing, Traffic};
use lanternfold_net::transport::Dialer;
use lanternfold_node::settings::{NodeKeys, read_toml};
use lanternfold_protocol::trust::{Credential, Signed, SigningKey};

/// So many devices open at a time.
const AT_ONCE: usize = 48;
/// And so many behind slow lines. TCP remembers a line's rate from its first use, which a busy machine would lower.
const AT_ONCE_ON_LINES: usize = 6;
/// All generators open their devices together, which may be more than the library can take.
const TRIES: usize = 5;
/// Time for a reader to get ready for its next retrieval, as it has between a person's.
const BETWEEN_WARM_READS: Duration = Duration::from_secs(2);

/// Where the devices come from.
pub struct Devices {
    pub profile: Profile,
    /// With the tenant's key each device gets a credential of its own, so that a relay's limits for one person apply.
    pub tenant: Option<SigningKey>,
    /// The first device dials from this address, and the others from those that follow.
    pub first_address: Option<Ipv4Addr>,
    /// Retrievals that each makes before it counts as open.
    pub warm_reads: usize,
    /// Where they keep their state.
    pub folder: PathBuf,
}

/// The key of a test library's tenant, if that lies in `folder`.
pub fn tenant_in(folder: &Path) -> Option<SigningKey> {
    read_toml::<NodeKeys>(&folder.join("tenant.toml")).ok().map(|keys| keys.signing)
}

impl Devices {
    /// Opens one for each of `options`, and brings it up to date. The catalog is downloaded once, and copied to each.
    pub async fn open(&self, options: Vec<Options>) -> Result<Vec<(Client, Arc<Traffic>)>> {
        let at_once = if self.first_address.is_some() { AT_ONCE_ON_LINES } else { AT_ONCE };
        let original = self.folder.join("original");
        let first = Client::open(&self.profile, Options { state: Some(original.clone()), ..Options::default() })?;
        persist(async || first.refresh().await).await.context("cannot fetch the catalog")?;
        first.steps().disconnect();
        let opening = options.into_iter().enumerate().map(|(index, options)| self.open_one(index, options, &original));
        let opened: Vec<_> = stream::iter(opening).buffer_unordered(at_once).try_collect().await?;

        let name = &Name::new("warm-up")?;
        for _ in 0..self.warm_reads {
            tokio::time::sleep(BETWEEN_WARM_READS).await;
            let reads = opened.iter().map(|(client, _)| persist(async || client.get(name).await.map(drop)));
            let reads = stream::iter(reads).buffer_unordered(at_once);
            reads.try_collect::<()>().await.context("a device cannot make its first retrievals")?;
        }
        Ok(opened)
    }

    async fn open_one(&self, index: usize, options: Options, original: &Path) -> Result<(Client, Arc<Traffic>)> {
        let state = self.folder.join(index.to_string());
        copy_folder(original, &state).context("cannot copy the catalog")?;
        let profile = match &self.tenant {
            Some(tenant) => own_profile(&self.profile, tenant, index)?,
            None => self.profile.clone(),
        };
        let address = self.first_address.map(|first| Ipv4Addr::from_bits(first.to_bits() + index as u32).into());
        let dialer = Dialer::new(profile.secret_key.clone(), Some(profile.credential.clone())).with_source(address);
        let traffic = dialer.traffic();
        let client = Testing::open_over(&profile, Options { state: Some(state), ..options }, Arc::new(dialer))?;
        persist(async || client.refresh().await).await.context("a device cannot catch up")?;
        Ok((client, traffic))
    }
}

/// As `profile`, with a new key and a credential for it.
pub fn own_profile(profile: &Profile, tenant: &SigningKey, index: usize) -> Result<Profile> {
    let (secret_key, usual) = (SigningKey::generate(), profile.credential.open(&profile.library)?);
    let credential = Credential { holder: format!("device {index}"), key: secret_key.public(), ..usual };
    Ok(Profile { secret_key, credential: Signed::new(&credential, tenant), ..profile.clone() })
}

async fn persist<T>(work: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 1..TRIES {
        if let Ok(done) = work().await {
            return Ok(done);
        }
    }
    work().await
}

fn copy_folder(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
