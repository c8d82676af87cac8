//! Offers load to a library of real processes, fails its nodes, and checks every outcome. See `docs/trial.md`.

use std::process::ExitCode;

use clap::Parser;
use lanternfold_node as node;
use lanternfold_trial::arguments::Command;
use lanternfold_trial::{report, run};

fn main() -> ExitCode {
    let kept_promises = match Command::parse() {
        Command::Run(run) => run::run(*run),
        Command::Check(check) => report::check_files(check),
        Command::Privacy(privacy) => privacy.run(),
        Command::Transcripts(transcripts) => transcripts.run(),
        Command::Follow(follow) => follow.run().map(|()| true),
        Command::Cluster(cluster) => cluster.run().map(|()| true),
        Command::Lines(lines) => lines.run().map(|()| true).map_err(Into::into),
        Command::Message(message) => message.run().map(|()| true),
        Command::Serve { settings } => node::serve(&settings).map(|()| true),
    };
    match kept_promises {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
