use std::path::PathBuf;

use anyhow::Result;
use lanternfold_operations::salvage;

use crate::export::Export;

#[derive(clap::Args)]
pub struct Salvage {
    /// Servers' data folders, or copies of them. Any 30 of the 40 hold every acknowledged write
    #[arg(required = true, value_name = "DATA")]
    disks: Vec<PathBuf>,
    /// The files of enough recovery keys
    #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
    recovery: Vec<PathBuf>,
    /// A new folder for the export
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
}

impl Salvage {
    pub fn run(self) -> Result<()> {
        Export::to(self.output).copy(salvage::open(&self.disks, &self.recovery)?)
    }
}
