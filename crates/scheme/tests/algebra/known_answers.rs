//! The algebra of a retrieval, byte for byte as the independent implementation in `docs/vectors` has it.
//! The client's known answers cover what lies around it.

use std::convert::Infallible;

use lanternfold_scheme::{Query, Scheme, Slot};
use serde::Deserialize;

use crate::{borrowed, sums};

#[derive(Deserialize)]
struct Vectors {
    settings: Scheme,
    stripes: Vec<Stripe>,
    retrievals: Vec<Retrieval>,
}

#[derive(Deserialize)]
struct Stripe {
    width: u32,
    seats: Vec<String>,
}

#[derive(Deserialize)]
struct Retrieval {
    slots: Vec<Fetch>,
}

#[derive(Deserialize)]
struct Fetch {
    slot: u32,
    stripes: usize,
    steps: Vec<Vec<usize>>,
    noise: String,
    prepared: Vec<String>,
    aim: String,
    queries: Vec<String>,
    unmasked: String,
    lanes: String,
}

#[test]
fn a_plain_query_vector_gives_the_known_answers() {
    check(include_str!("../../../../docs/vectors/plain.json"));
}

#[test]
fn a_factored_query_gives_the_known_answers() {
    check(include_str!("../../../../docs/vectors/standard.json"));
}

fn check(json: &str) {
    let Vectors { settings: scheme, stripes, retrievals } = serde_json::from_str(json).unwrap();
    let mut coded: Vec<_> = stripes.iter().map(|stripe| encode(&scheme, stripe)).collect();
    coded.push(vec![vec![0; scheme.lanes]; scheme.servers]);
    for known in retrievals.iter().flat_map(|retrieval| &retrieval.slots) {
        let mut noise = Replay(hex::decode(&known.noise).unwrap());
        let (prepared, pads) = scheme.prepare(known.stripes, &mut noise);
        assert!(noise.0.is_empty(), "every byte of noise is used");
        let aim = scheme.aim(pads, Slot(known.slot));
        let finish = |(share, prepared)| scheme.finish(share, prepared, &aim, known.stripes).unwrap();
        let queries: Vec<_> = prepared.iter().enumerate().map(finish).collect();
        let in_hex = |all: &[Query]| all.iter().map(|query| hex::encode(query.as_bytes())).collect::<Vec<_>>();
        assert_eq!(in_hex(&prepared), known.prepared);
        assert_eq!(hex::encode(&aim), known.aim);
        assert_eq!(in_hex(&queries), known.queries);

        let answer = |share: usize| sums(&scheme, &queries[share], coded.iter().map(|pieces| &pieces[share]));
        let answers: Vec<_> = (0..scheme.servers).map(answer).collect();
        let (mut steps, mut width) = (Vec::new(), scheme.lanes);
        for shares in &known.steps {
            steps.push(shares.iter().map(|&share| (share, &answers[share][width - 1][..])).collect());
            width -= scheme.equations(shares.len());
        }
        let fold = scheme.fold(&steps);
        assert_eq!(hex::encode(&fold), known.unmasked);
        assert_eq!(hex::encode(scheme.unfold(&known.steps, &fold, Slot(known.slot))), known.lanes);
    }
}

fn encode(scheme: &Scheme, stripe: &Stripe) -> Vec<Vec<u8>> {
    let mut seats = vec![Vec::new(); scheme.seats];
    for (seat, bytes) in stripe.seats.iter().enumerate() {
        seats[seat] = hex::decode(bytes).unwrap();
        seats[seat].resize(scheme.capacity(stripe.width), 0);
        seats[seat] = scheme.deal(&seats[seat]);
    }
    scheme.encode(&borrowed(&seats), stripe.width as usize)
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
