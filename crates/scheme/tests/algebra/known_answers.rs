//! Every step of a retrieval, byte for byte as an independent implementation has it. See `vectors/generate.py`.

use std::convert::Infallible;

use lanternfold_scheme::{Scheme, Slot};
use serde::Deserialize;

use crate::{borrowed, of_shares, sums};

#[derive(Deserialize)]
struct Vector {
    settings: Scheme,
    stripes: usize,
    slot: u32,
    noise: String,
    shard_of_last_share: Vec<String>,
    queries: Vec<String>,
    answers: Vec<String>,
    folded_shares: Vec<usize>,
    fold: String,
    unfolded: String,
}

#[test]
fn a_plain_query_vector_gives_the_known_answers() {
    check(include_str!("../vectors/lanes-7-axes-1.json"));
}

#[test]
fn a_factored_query_gives_the_known_answers() {
    check(include_str!("../vectors/lanes-3-axes-2.json"));
}

fn check(json: &str) {
    let known: Vector = serde_json::from_str(json).unwrap();
    let (scheme, slot) = (known.settings, Slot(known.slot));
    let documents: Vec<_> = (0..known.stripes * scheme.seats).map(|slot| document(slot, scheme.seat_bytes())).collect();
    let stripes: Vec<_> = documents
        .chunks(scheme.seats)
        .map(|stripe| scheme.encode(&borrowed(stripe), 0, scheme.answer_bytes()))
        .collect();
    let shard = |share: usize| stripes.iter().map(move |pieces| &pieces[share]);
    assert_eq!(shard(scheme.servers - 1).map(hex::encode).collect::<Vec<_>>(), known.shard_of_last_share);

    let mut noise = Replay(hex::decode(known.noise).unwrap());
    let queries = scheme.query(slot, known.stripes, &mut noise);
    assert!(noise.0.is_empty(), "every byte of noise is used");
    assert_eq!(queries.iter().map(|query| hex::encode(query.as_bytes())).collect::<Vec<_>>(), known.queries);

    let answers: Vec<_> =
        queries.iter().enumerate().map(|(share, q)| sums(&scheme, q, shard(share)).pop().unwrap()).collect();
    assert_eq!(answers.iter().map(hex::encode).collect::<Vec<_>>(), known.answers);

    let fold = scheme.fold(&[of_shares(&known.folded_shares, &answers)]);
    assert_eq!(hex::encode(&fold), known.fold);

    let (unfolded, wanted) = (scheme.unfold(&[known.folded_shares], &fold, slot), &documents[slot.0 as usize]);
    assert_eq!(hex::encode(&unfolded), known.unfolded);
    assert!(scheme.assemble(&[unfolded], wanted.len()).starts_with(wanted));
}

fn document(slot: usize, seat_bytes: usize) -> Vec<u8> {
    let next = |state: &u32| Some(state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223));
    let states = std::iter::successors(Some(slot as u32 + 1), next).skip(1);
    states.map(|state| (state >> 24) as u8).take(slot * 89 % (seat_bytes + 1)).collect()
}

/// Passes recorded bytes off as random ones.
struct Replay(Vec<u8>);

impl rand::TryCryptoRng for Replay {}

impl rand::TryRng for Replay {
    type Error = Infallible;

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.copy_from_slice(self.0.drain(..bytes.len()).as_slice());
        Ok(())
    }

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("noise is drawn as bytes")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        unreachable!("noise is drawn as bytes")
    }
}
