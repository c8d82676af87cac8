//! Offers load to a library of real processes, fails its nodes, and checks every outcome. See `docs/trial.md`.

mod arguments;
mod clock;
mod cpu;
mod faults;
mod load;
mod network;
mod report;
mod run;
mod trace;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use lanternfold_deploy::node;
use lanternfold_deploy::settings::NodeSettings;

use crate::arguments::Command;

fn main() -> ExitCode {
    let kept_promises = match Command::parse() {
        Command::Run(run) => run::run(*run),
        Command::Check(check) => report::check_files(check),
        Command::Serve { settings } => NodeSettings::load(&settings).and_then(|node| node::run(&node)).map(|()| true),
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
