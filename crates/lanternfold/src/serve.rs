use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::Result;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Serve {
    /// The node's folder, or its settings file
    settings: PathBuf,
}

impl Serve {
    pub fn run(self) -> Result<()> {
        start_logging();
        lanternfold_node::serve(&self.settings)
    }
}

/// To standard error, as JSON unless that is a terminal.
pub fn start_logging() {
    let filter = EnvFilter::try_from_env("LANTERNFOLD_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    // It would report a full disk on that same disk, and end the process when that fails too.
    let logs =
        tracing_subscriber::fmt().log_internal_errors(false).with_env_filter(filter).with_writer(std::io::stderr);
    if std::io::stderr().is_terminal() { logs.init() } else { logs.json().flatten_event(true).init() }
}
