//! Which library to use, as whom, and where to keep what is learned.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lanternfold_client::{Client, Options, Profile};
use lanternfold_node::bad_input;
use lanternfold_protocol::timing::CLOSING_LIMIT;
use tokio::runtime::{Builder, Runtime};

#[derive(clap::Args)]
pub struct Session {
    /// The profile that the tenant gave you [default: the writer's of the library that a plain `up` started]
    #[arg(long, global = true, env = "LANTERNFOLD_PROFILE", value_name = "FILE")]
    profile: Option<PathBuf>,
    /// Where to keep the catalog and the newest snapshot seen [default: in your data folder]
    #[arg(long, global = true, value_name = "DIR")]
    state: Option<PathBuf>,
    /// The collection to read or write in. A search covers everybody's too [default: everybody's]
    #[arg(long, global = true, value_name = "NAME")]
    pub collection: Option<String>,
    /// Use everybody's collection. A member of any other must give this or --collection to write
    #[arg(long, global = true)]
    pub everybody: bool,
    #[arg(skip)]
    unstored: Option<Box<Profile>>,
}

impl Session {
    /// With a profile that is in no file.
    pub fn with(profile: Profile, state: &Path) -> Self {
        Self {
            profile: None,
            state: Some(state.into()),
            collection: None,
            everybody: false,
            unstored: Some(profile.into()),
        }
    }

    pub fn profile(&self) -> Result<Profile> {
        if let Some(profile) = &self.unstored {
            return Ok(Profile::clone(profile));
        }
        let path = match &self.profile {
            Some(path) => path.clone(),
            None => Some(default_library()?.join("writer.toml")).filter(|path| path.exists()).ok_or_else(|| {
                bad_input!("no library to use: start one with `lanternfold up`, or name a profile with --profile")
            })?,
        };
        Ok(Profile::load(path)?)
    }

    pub fn state(&self) -> Result<PathBuf> {
        self.state.clone().map_or_else(|| data_folder().map(|folder| folder.join("state")), Ok)
    }

    /// A reader, with its state on disk. It does not follow the library: commands end soon, and a page follows by itself.
    pub fn reader(&self, direct: bool) -> Result<Client> {
        let profile = self.profile()?;
        let state = self.state()?;
        let client =
            Client::open(&profile, Options { state: Some(state), direct, follow: false, ..Options::default() })?;
        Ok(match &self.collection {
            Some(title) => client.collection(title),
            None if self.everybody => client.everybodys(),
            None => client,
        })
    }

    /// The same for a command that writes. It fails before any work if a member has not said where to.
    pub fn writer(&self) -> Result<Client> {
        let client = self.reader(false)?;
        online(client.require_destination())??;
        Ok(client)
    }
}

pub fn default_library() -> Result<PathBuf> {
    Ok(data_folder()?.join("library"))
}

fn data_folder() -> Result<PathBuf> {
    Ok(dirs::data_dir().context("cannot find your data folder; set HOME")?.join("lanternfold"))
}

/// Runs `work` on a runtime of its own. A [`Client`] keeps its connections until it is disconnected or dropped.
pub fn online<T>(work: impl Future<Output = T>) -> Result<T> {
    let runtime = runtime()?;
    let outcome = runtime.block_on(work);
    runtime.shutdown_timeout(CLOSING_LIMIT);
    Ok(outcome)
}

pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(2).enable_all().build()?)
}
