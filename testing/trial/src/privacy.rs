//! The `privacy` command: the wiretap, pointed at a library of its own.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use lanternfold_wiretap::{Experiment, Stage};

#[derive(clap::Args)]
pub struct Privacy {
    #[command(flatten)]
    experiment: Experiment,
    /// The library's slot size. Larger slots magnify whatever time a reader spends on a document
    #[arg(long, value_name = "BYTES", default_value_t = Stage::SMALL_SLOT_BYTES)]
    slot_bytes: usize,
    /// Compare long, short, compressed and missing documents, in a library that takes long ones
    #[arg(long)]
    long_documents: bool,
    /// What runs the nodes [default: this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

impl Privacy {
    /// Whether the targets could not be told apart.
    pub fn run(self) -> Result<bool> {
        let is_long = self.long_documents || self.experiment.pairs.iter().any(|pair| pair.needs_long_documents());
        let program = self.program.map_or_else(std::env::current_exe, Ok)?;
        let stage = match self.experiment.pairs.iter().any(|pair| pair.is_of_words()) {
            true => Stage::start_with_text(&program)?,
            false => Stage::start_with(&program, self.slot_bytes, is_long)?,
        };
        let report = self.experiment.run(&stage, |comparison| eprintln!("{comparison}"))?;
        println!("{report}");
        let is_private = report.alarms().is_empty();
        ensure!(!is_private || report.is_conclusive(), "too few rounds to find any leak; give more --rounds");
        Ok(is_private)
    }
}
