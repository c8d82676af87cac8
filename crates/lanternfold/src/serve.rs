use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lanternfold_operations::invited;
use tracing_subscriber::EnvFilter;

use crate::session::online;

#[derive(clap::Args)]
pub struct Serve {
    /// The node's folder, or its settings file
    settings: PathBuf,
}

impl Serve {
    pub fn run(self) -> Result<()> {
        serve(&self.settings)
    }
}

pub fn serve(settings: &Path) -> Result<()> {
    start_logging();
    if settings.join(invited::FILE).exists() {
        online(invited::fetch_first_roster(settings))??;
    }
    lanternfold_node::serve(settings)
}

/// To standard error, as JSON unless that is a terminal.
pub fn start_logging() {
    let filter = EnvFilter::try_from_env("LANTERNFOLD_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    // It would report a full disk on that same disk, and end the process when that fails too.
    let logs =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(std::io::stderr);
    if std::io::stderr().is_terminal() { logs.init() } else { logs.json().flatten_event(true).init() }
}
