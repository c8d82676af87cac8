//! One real share of a large library, its server and its workers, under every kind of request. This program plays everybody else.
//!
//! `lanternfold-trial cluster run` makes the share, which is only read here. Each line of the input is a step, such as
//! `--seconds 30 --plain 600 --searches 60`, and prints one line of JSON. The bench's README has the commands.

mod load;
#[path = "../one_server/peer.rs"]
mod peer;
mod stage;
#[path = "../one_server/workers.rs"]
mod workers;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;

use crate::load::{Load, Step};
use crate::stage::Stage;

#[derive(Parser)]
pub struct Arguments {
    /// The `lanternfold` that runs the server and its workers
    #[arg(long, value_name = "FILE")]
    program: PathBuf,
    /// The folder that `cluster plan` made
    #[arg(long, value_name = "DIR")]
    plan: PathBuf,
    /// The data folder of its first server, at the first snapshot. The server gets links to its files, in a folder beside it
    #[arg(long, value_name = "DIR")]
    share: PathBuf,
    /// The cores that the server may use, as `taskset` names them
    #[arg(long, value_name = "LIST", default_value = "0-1023")]
    cores: String,
    /// The server's [default: one for each core]
    #[arg(long)]
    scan_threads: Option<usize>,
    #[arg(long, default_value_t = 80)]
    relays: usize,
    #[command(flatten)]
    workers: workers::Workers,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let load = Arc::new(Load::new(Stage::start(&arguments).await?).await?);
    for line in std::io::stdin().lines() {
        let step = Step::try_parse_from(["step"].into_iter().chain(line?.split_whitespace()))?;
        println!("{}", load.offer(step).await?);
        let mut workers = load.stage.workers.lock();
        (0..arguments.workers.lose).for_each(|_| drop(workers.pop()));
    }
    Ok(())
}
