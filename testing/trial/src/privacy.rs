//! The `privacy` and `transcripts` commands: the wiretap, pointed at a library of its own.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use lanternfold_wiretap::transcripts::{Errand, GROUPS, differences};
use lanternfold_wiretap::{Experiment, Pair, Stage};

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
            _ if self.experiment.pairs.contains(&Pair::OwnAndOtherPlace) => {
                Stage::start_with_a_displaced_stripe(&program)?
            }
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

#[derive(clap::Args)]
pub struct Transcripts {
    /// It is given a profile, a state folder, and `get NAME SLOTS` or `search WORDS`, and prints a length or a total if it has one.
    /// If LANTERNFOLD_PLANT is not empty it must leak
    #[arg(required = true, last = true)]
    program: Vec<String>,
}

impl Transcripts {
    /// Whether the targets could not be told apart.
    pub fn run(self) -> Result<bool> {
        let stage = Stage::start_with_everything(&std::env::current_exe()?)?;
        let compare =
            |rounds, bug| differences(&stage, rounds, &|profile, state, it| self.visit([profile, state], it, bug));
        let found = compare(12, "")?;
        found.iter().for_each(|transcripts| println!("LEAK {transcripts}"));
        ensure!(compare(1, "leak")?.len() == GROUPS, "the planted leak went unnoticed");
        Ok(found.is_empty())
    }

    fn visit(&self, device: [&Path; 2], errand: &Errand, bug: &str) -> Option<usize> {
        let mut command = Command::new(&self.program[0]);
        command.args(&self.program[1..]).args(device).env("LANTERNFOLD_PLANT", bug).stderr(std::io::stderr());
        match errand {
            Errand::Get(name, class) => command.args(["get", name.as_str(), &class.slots().to_string()]),
            Errand::Search(words) => command.args(["search", words]),
        };
        String::from_utf8_lossy(&command.output().ok()?.stdout).trim().parse().ok()
    }
}
