//! Stores an index of random blocks, or times searches' fetching of blocks and plain retrievals. `bench/blocks` runs it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt};
use lanternfold_client::{BlockNumber, Client, Name, Options, Profile, TextIndex};
use lanternfold_protocol::catalog::WriteId;

#[derive(Parser)]
enum Command {
    /// Replaces the index by one of so many full blocks, and prints the milliseconds that it took
    Store { profile: String, blocks: usize },
    /// Prints the median wait in milliseconds, and the bytes sent and received for each operation
    Time { profile: String, operation: Operation, count: usize, at_once: usize, pause_ms: u64 },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Operation {
    Get,
    Search,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options { sleep_through_pauses: true, deadline: Duration::from_secs(20), ..Options::forgetful() };
    match Command::parse() {
        Command::Store { profile, blocks } => store(&Client::open(&Profile::load(profile)?, options)?, blocks).await,
        Command::Time { profile, operation, count, at_once, pause_ms } => {
            let client = Client::open(&Profile::load(profile)?, options)?;
            time(&client, operation, count, at_once, Duration::from_millis(pause_ms)).await
        }
    }
}

async fn store(client: &Client, count: usize) -> Result<()> {
    let block = |_| {
        let mut bytes = vec![0; client.members().roster.scheme.block_bytes()];
        rand::fill(&mut bytes[..]);
        bytes.into()
    };
    let (blocks, old, began) = ((0..count).map(block).collect(), client.steps().text_index().await?, Instant::now());
    let generation = client.admin().store_generation(WriteId::random(), blocks).await?;
    client.admin().switch_text_index(WriteId::random(), &old, Default::default(), vec![generation]).await?;
    println!("{}", began.elapsed().as_millis());
    Ok(())
}

async fn time(client: &Client, operation: Operation, count: usize, at_once: usize, pause: Duration) -> Result<()> {
    let (index, name) = (client.steps().text_index().await?, Name::new("doc-000001")?);
    let once = async |_| {
        tokio::time::sleep(pause).await;
        let began = Instant::now();
        match operation {
            Operation::Get => ensure!(client.get(&name).await?.bytes.is_some(), "the document is missing"),
            Operation::Search => {
                let draw = |_| BlockNumber { generation: 0, block: rand::random_range(0..index.generations[0].blocks) };
                let numbers: Vec<_> = (0..TextIndex::BLOCKS_IN_A_SEARCH).map(draw).collect();
                let blocks = client.steps().get_blocks(&index, &numbers).await?;
                ensure!(
                    blocks.iter().all(|block| block.len() == client.members().roster.scheme.block_bytes()),
                    "a block is missing"
                );
            }
        }
        Ok(began.elapsed())
    };
    once(0).await?;
    let traffic = || (client.steps().traffic().sent_bytes(), client.steps().traffic().received_bytes());
    let before = traffic();
    let mut waits: Vec<_> = futures::stream::iter(0..count).map(once).buffer_unordered(at_once).try_collect().await?;
    waits.sort();
    let (sent, received) = ((traffic().0 - before.0) / count as u64, (traffic().1 - before.1) / count as u64);
    println!("{} {sent} {received}", waits[count / 2].as_millis());
    Ok(())
}
