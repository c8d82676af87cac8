use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_node::require;
use lanternfold_node::settings::{read_binary, read_secret_toml, read_toml, write, write_toml};
use lanternfold_operations::tenant::Grant;
use lanternfold_protocol::trust::{self, Epoch, ProfileError, Roster, Signed, SigningKey};
use serde::{Deserialize, Serialize};

#[derive(clap::Subcommand)]
pub enum Profile {
    /// Begin a profile with a new secret key, and print the public key to send to the tenant
    New { file: PathBuf },
    /// Complete or renew a profile with the grant that the tenant sent back
    Accept { file: PathBuf, grant: PathBuf },
    /// Give a profile a newer roster, from the tenant or any node, after a migration or if the nodes that it knows are all gone
    Update { file: PathBuf, roster: PathBuf },
}

/// The part of a profile that is its holder's own.
#[derive(Serialize, Deserialize)]
struct Secret {
    secret_key: SigningKey,
}

impl Profile {
    pub fn run(self) -> Result<()> {
        match self {
            Self::New { file } => {
                require!(!file.exists(), "{} exists; name a new file", file.display());
                let secret = Secret { secret_key: SigningKey::generate() };
                write_toml(&file, &secret)?;
                println!("{}", secret.secret_key.public());
            }
            Self::Accept { file, grant } => {
                let (Secret { secret_key }, grant): (_, Grant) = (read_secret_toml(&file)?, read_toml(&grant)?);
                let profile = grant.into_profile(secret_key)?;
                write(&file, profile.to_toml().as_bytes())?;
                // A grant brings its own idea of who the tenant is, and a forged library would see every query.
                println!("Check with the tenant that this is its library's key: {}", profile.library);
            }
            Self::Update { file, roster } => {
                let (old, new): (_, Signed<Roster>) = (load_in_any_format(&file)?, read_binary(&roster)?);
                // A roster from before a migration does not open, and is older than any that does.
                let (had, charters, epochs) = match old.roster.open(&old.library) {
                    Ok(Roster { version, charters, epochs, .. }) => (version, charters, epochs),
                    Err(_) => (0, old.credential.open(&old.library)?.charters, Vec::new()),
                };
                let is_newer = new.open(&old.library).is_ok_and(|new| {
                    let is_later = new.version >= had || Epoch::follow_another_try(&new.epochs, &epochs);
                    is_later && !new.is_draft && new.charters.follow(&charters)
                });
                require!(is_newer, "{} is older, a draft, or another library's", roster.display());
                if had == 0 {
                    let copy = file.with_added_extension("before-migration");
                    write(&copy, &std::fs::read(&file)?)?;
                    eprintln!(
                        "The old program's profile is now {}. Delete it once the migration stands.",
                        copy.display()
                    );
                }
                write(&file, trust::Profile { roster: new, ..old }.to_toml().as_bytes())?;
            }
        }
        Ok(())
    }
}

fn load_in_any_format(file: &Path) -> Result<trust::Profile> {
    match trust::Profile::load(file) {
        Err(ProfileError::Format(..)) => read_toml(file),
        loaded => Ok(loaded?),
    }
}
