//! A search of an index that is [noise](NoiseIndex). It sends and receives what a device that has the directories does in a large
//! library: a round of lists by hands, a round of records, and a look-up of the results. It has no words to choose blocks by and
//! nothing to rank, so it leaves out the pauses that hide those.

use std::collections::BTreeSet;

use lanternfold_client::search::Round;
use lanternfold_client::{BlockNumber, Client, Error, Hint};
use lanternfold_protocol::catalog::Hands;
use lanternfold_testbed::generated::{Generated, NoiseIndex};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

/// Returns how many of the blocks that came differ from the generated ones.
pub async fn search(device: &Client, generated: Generated, seed: u64) -> Result<usize, Error> {
    let noise =
        generated.index(&device.members().roster.scheme).expect("a load has searches only if there is an index");
    let (index, mut rng) = (device.steps().text_index().await?, ChaCha8Rng::seed_from_u64(seed));
    let records = Vec::from_iter((0..Hint::MOST).map(|_| noise.readable(false, rng.random()).0));
    let rounds = [(lists(&noise, &mut rng), Hands::COUNT, true), (records, Hint::MOST, false)];
    let results = Vec::from_iter((0..Hint::MOST).map(|_| generated.name(rng.random_range(0..generated.documents))));

    let mut wrong = 0;
    for (wanted, blocks, by_hands) in rounds {
        let round = Round { blocks, ..Round::usual(index.switched, by_hands) };
        let numbers = Vec::from_iter(wanted.iter().map(|&block| BlockNumber { generation: 0, block }));
        let brought = device.steps().get_round(&index, round, &numbers).await?;
        wrong += (0..wanted.len()).filter(|&at| brought.get(at) != Some(&noise.block(wanted[at]))).count();
    }
    device.locate(&results).await.map(|_| wrong)
}

/// Dealt blocks for each of which a hand is free, so that all must come.
fn lists(noise: &NoiseIndex, rng: &mut ChaCha8Rng) -> Vec<u32> {
    let (mut busy, drawn) = (BTreeSet::new(), (0..Hands::COUNT).map(|_| noise.readable(true, rng.random())));
    let has_a_hand = |&(_, place): &(u32, usize)| Hands::of_place(place).into_iter().any(|hand| busy.insert(hand));
    drawn.filter(has_a_hand).map(|(block, _)| block).collect()
}
