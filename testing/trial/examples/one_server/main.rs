//! One real server with a full shard, under queries and writes over TLS. This program plays everybody else.
//!
//! `cargo run --release -p lanternfold-trial --example one_server -- --program target/release/lanternfold 600x30`
//!
//! Queries come at random times, whether or not earlier ones were answered, and a wait runs from the moment that its
//! query was due. Every answer is checked. Each step prints one line of JSON.

mod load;
mod peer;
mod shard;
mod stage;
mod workers;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Parser;
use lanternfold_node::scan::ScanWith;

use crate::stage::Stage;

#[derive(Parser)]
pub struct Arguments {
    /// The `lanternfold` that runs the server
    #[arg(long, value_name = "FILE")]
    program: PathBuf,
    #[arg(long, value_name = "WITH", default_value = "processor")]
    scan: ScanWith,
    /// Full stripes in the shard. The default is that of 400,000 documents
    #[arg(long, default_value_t = 16_667)]
    stripes: usize,
    /// The cores that the server may use, as `taskset` names them [default: all]
    #[arg(long, value_name = "LIST")]
    cores: Option<String>,
    /// Commits a second, each of which replaces a stripe
    #[arg(long, default_value_t = 10.0)]
    writes: f64,
    #[command(flatten)]
    workers: workers::Workers,
    /// Such as 600x180: queries a second, and for how many seconds
    #[arg(required = true, value_name = "RATExSECONDS", value_parser = step)]
    steps: Vec<(f64, f64)>,
}

fn step(text: &str) -> Result<(f64, f64)> {
    let (rate, seconds) = text.split_once('x').context("a step is like 600x180")?;
    Ok((rate.parse()?, seconds.parse()?))
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let stage = Arc::new(Stage::start(&arguments).await?);
    for &(rate, seconds) in &arguments.steps {
        let figures = tokio::select! {
            figures = load::offer(&stage, rate, seconds) => figures?,
            failure = stage.keep_writing(arguments.writes) => failure.map(|never| match never {})?,
        };
        println!("{figures}");
        let mut workers = stage.workers.lock().unwrap();
        (0..arguments.workers.lose).for_each(|_| drop(workers.pop()));
    }
    Ok(())
}
