//! Moving a library from the format before. docs/migrating.md is the guide.

use std::path::{Path, PathBuf};

use anyhow::Result;
use indicatif::ProgressBar;
use lanternfold_migration::tenant::Sources;
use lanternfold_migration::{BEFORE, local, node, tenant};
use lanternfold_node::settings::NodeSettings;

use crate::passphrase;
use crate::session::online;
use crate::terminal::bar;

#[derive(clap::Subcommand)]
pub enum Migrate {
    /// For the tenant: export the old library whole from copies of its servers' data, and sign a new one that holds it
    Library {
        /// Copies of servers' data folders: of at least 24 shares, in any order
        #[arg(required = true, value_name = "DATA")]
        disks: Vec<PathBuf>,
        /// The tenant's folder, which is left as it is
        #[arg(long, env = "LANTERNFOLD_TENANT", default_value = "tenant", value_name = "DIR")]
        tenant: PathBuf,
        /// The register's file, or one with its value in etcd, from after the librarians were stopped
        #[arg(long, value_name = "FILE")]
        register: PathBuf,
        /// A new folder. It gets export/, and tenant/ for the new library
        #[arg(short, long, value_name = "DIR")]
        output: PathBuf,
    },
    /// For an operator: switch a stopped node to the new library, unless it has seen something that the tenant left out
    Node {
        /// The node's folder
        dir: PathBuf,
        /// The folder with what the tenant sent: `roster`, `genesis`, and for a server its own folder in `shards`
        parcel: PathBuf,
    },
}

impl Migrate {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Library { disks, tenant, register, output } => {
                let sources = Sources { tenant, register, disks };
                let (carried, changes) = tenant::migrate(sources, &output, passphrase::existing, &progress())?;
                changes.iter().for_each(|change| println!("{change}"));
                let new = output.join("tenant");
                println!("Migrated {carried}. Send the operators roster, genesis and shards from {}.", new.display());
            }
            Self::Node { dir, parcel } => {
                let settings = NodeSettings::load(&dir)?;
                let outcome = match online(node::migrate(&settings, &parcel))?? {
                    Some(role) => format!("This {role} can start"),
                    None => "This server is no longer needed, and its machine can be a worker of its share's".into(),
                };
                println!("{outcome}. Its old files are in {}.", settings.data.join(BEFORE).display());
            }
        }
        Ok(())
    }
}

/// For `up`, whose first line on standard output must say that it is ready.
pub async fn local(dir: &Path) -> Result<()> {
    let carried = local::migrate(dir, &progress()).await?;
    if let Some(carried) = carried {
        let before = dir.join(BEFORE);
        eprintln!("Migrated {carried}.");
        eprintln!("The old library is in {}, where no purge reaches. Delete it when you are sure.", before.display());
    }
    Ok(())
}

fn progress() -> ProgressBar {
    // It is drawn once there is something to count.
    bar("Migrating", "{human_pos} of {human_len}", 0)
}
