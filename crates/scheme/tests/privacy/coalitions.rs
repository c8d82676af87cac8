//! What 4 servers receive is uniform: shown by linear algebra, not by sampling.
//!
//! They receive their prepared queries and the aim. `Scheme::prepare` and `Scheme::aim` are driven with chosen randomness
//! to read off the affine map from noise to all of that. Elimination then splits the noise in two: a part that makes the
//! aim uniform, and the rest, which leaves the aim alone. Each byte of a query turns out to depend on 4 bytes of that
//! rest, its own. If the 4 × 4 matrix from those to a coalition's 4 bytes is invertible, the coalition's bytes are
//! uniform whatever the aim is, and whatever the target added to it.

use std::collections::BTreeSet;
use std::convert::Infallible;

use itertools::Itertools;
use lanternfold_field::{inv, mul, multiply_add};
use lanternfold_scheme::{Scheme, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng, TryCryptoRng, TryRng};

use crate::{STRIPES, alpha, beta, schemes, vanishing};

/// For one byte of the queries, each share's coefficients on the noise bytes behind it.
type Sharing = Vec<[u8; 4]>;

#[test]
fn every_coalition_of_four_receives_uniform_bytes_for_every_slot() {
    for scheme in schemes() {
        let sharings: BTreeSet<Sharing> = slots(&scheme).flat_map(|slot| sharings(&scheme, slot)).collect();
        for sharing in &sharings {
            assert_eq!(coalitions_with_uniform_views(sharing), 91_390);
        }
    }
}

#[test]
fn five_servers_recover_the_target() {
    for scheme in schemes() {
        for slot in slots(&scheme) {
            assert_eq!(recover(&scheme, slot, &[0, 7, 19, 33, 39]), [slot]);
            assert_eq!(recover(&scheme, slot, &[0, 7, 19, 33]), []);
        }
    }
}

#[test]
#[ignore = "needs the planted build"]
fn noise_of_too_low_a_degree_is_caught() {
    // In the planted build, an edit switches the bug on here.
    for scheme in schemes() {
        let slot = scheme.slot(3, 17);
        assert!(sharings(&scheme, slot).iter().all(|sharing| coalitions_with_uniform_views(sharing) == 0));
        assert_eq!(recover(&scheme, slot, &[0, 7, 19, 33]), [slot]);
    }
}

fn slots(scheme: &Scheme) -> impl Iterator<Item = Slot> {
    (0..(STRIPES * scheme.seats) as u32).map(Slot)
}

#[test]
fn two_aims_under_the_same_pads_would_show_both_targets() {
    let scheme = schemes()[2];
    let noise: Vec<u8> = StdRng::seed_from_u64(1).random_iter().take(noise_bytes(&scheme)).collect();
    let [one, other] = [scheme.slot(0, 5), scheme.slot(4, 9)].map(|slot| sent(&scheme, slot, &noise));
    let side = scheme.side(STRIPES);
    let differing = (0..scheme.seats * side).filter(|&at| one[at] != other[at]);
    assert_eq!(differing.map(|at| (at / side, at % side)).collect_vec(), [(5, 0), (9, 1)]);
}

/// One byte for each of the aim's, and 4 for each of a query's.
fn noise_bytes(scheme: &Scheme) -> usize {
    scheme.aim_bytes(STRIPES) + scheme.colluders * scheme.query_bytes(STRIPES)
}

/// All that a reader with this randomness sends: the aim, and then each share's prepared query.
fn sent(scheme: &Scheme, slot: Slot, noise: &[u8]) -> Vec<u8> {
    let mut chosen = Chosen(noise);
    let (prepared, pads) = scheme.prepare(STRIPES, &mut chosen);
    assert!(chosen.0.is_empty(), "all the noise is drawn");
    let mut sent = scheme.aim(pads, slot);
    prepared.iter().for_each(|query| sent.extend(query.as_bytes()));
    sent
}

/// Reads the map from noise to what is sent off the production code: what each byte of noise adds.
fn effects(scheme: &Scheme, slot: Slot) -> Vec<Vec<u8>> {
    let noise_bytes = noise_bytes(scheme);
    let offset = sent(scheme, slot, &vec![0; noise_bytes]);
    let effect = |at: usize| -> Vec<u8> {
        let unit: Vec<u8> = (0..noise_bytes).map(|other| u8::from(other == at)).collect();
        sent(scheme, slot, &unit).iter().zip(&offset).map(|(with, without)| with ^ without).collect()
    };
    let effects: Vec<Vec<u8>> = (0..noise_bytes).map(effect).collect();

    // Over the 256 rounds every noise byte takes every value, each time beside different neighbours.
    let mut rng = StdRng::seed_from_u64(slot.0.into());
    let walks: Vec<(u8, u8)> = (0..noise_bytes).map(|_| (rng.random(), rng.random_range(1..=255))).collect();
    for round in 0..=255 {
        let noise: Vec<u8> = walks.iter().map(|&(start, stride)| start ^ mul(stride, round)).collect();
        let mut predicted = offset.clone();
        multiply_add(&noise, &effects.iter().map(Vec::as_slice).collect_vec(), &mut [&mut predicted]);
        assert!(predicted == sent(scheme, slot, &noise), "what is sent is affine in the noise");
    }
    effects
}

/// How each byte of the queries is shared, once the aim is fixed.
fn sharings(scheme: &Scheme, slot: Slot) -> Vec<Sharing> {
    let (aim_bytes, length) = (scheme.aim_bytes(STRIPES), scheme.query_bytes(STRIPES));
    let mut effects = effects(scheme, slot);
    for byte in 0..aim_bytes {
        let pivot = effects.iter().position(|effect| effect[byte] != 0).expect("the aim is uniform");
        let pivot = effects.remove(pivot);
        for effect in effects.iter_mut().filter(|effect| effect[byte] != 0) {
            multiply_add(&[mul(effect[byte], inv(pivot[byte]))], &[&pivot], &mut [effect]);
        }
    }

    let mut sources = vec![Vec::new(); length];
    for on_queries in effects.iter().map(|effect| &effect[aim_bytes..]) {
        let touched: BTreeSet<usize> = on_queries.iter().positions(|&value| value != 0).map(|at| at % length).collect();
        assert!(touched.len() <= 1, "a noise byte serves one byte of the queries, so the bytes are independent");
        touched.into_iter().for_each(|byte| sources[byte].push(on_queries));
    }
    let sharing = |(byte, sources): (usize, &Vec<&[u8]>)| {
        let coefficient = |share, term| sources.get(term).map_or(0, |effect: &&[u8]| effect[share * length + byte]);
        (0..scheme.servers).map(|share| std::array::from_fn(|term| coefficient(share, term))).collect()
    };
    sources.iter().enumerate().map(sharing).collect()
}

fn coalitions_with_uniform_views(sharing: &Sharing) -> usize {
    sharing.iter().copied().array_combinations().filter(|&rows| is_invertible(rows)).count()
}

fn is_invertible(mut rows: [[u8; 4]; 4]) -> bool {
    (0..4).all(|column| {
        let Some(found) = (column..4).find(|&row| rows[row][column] != 0) else { return false };
        rows.swap(column, found);
        let pivot = rows[column];
        for row in &mut rows[column + 1..] {
            let factor = mul(row[column], inv(pivot[column]));
            *row = std::array::from_fn(|at| row[at] ^ mul(factor, pivot[at]));
        }
        true
    })
}

/// The slots that a coalition's shares of one query for `slot` interpolate to.
fn recover(scheme: &Scheme, slot: Slot, coalition: &[usize]) -> Vec<Slot> {
    let queries = crate::common::queries(scheme, slot, STRIPES, &mut StdRng::seed_from_u64(slot.0.into()));
    let side = scheme.query_bytes(STRIPES) / (scheme.lanes * scheme.axes);
    let secret = |seat: usize, factor: usize, at: usize| {
        let point = beta(seat, factor / scheme.axes);
        coalition.iter().fold(0, |sum, &share| {
            let others = || coalition.iter().filter(|&&other| other != share).map(|&other| alpha(other));
            let weight = mul(vanishing(point, others()), inv(vanishing(alpha(share), others())));
            let scale = if factor.is_multiple_of(scheme.axes) { alpha(share) ^ point } else { 1 };
            sum ^ mul(mul(weight, scale), queries[share].as_bytes()[factor * side + at])
        })
    };
    let fits = |&guess: &Slot| {
        let (stripe, seat) = scheme.stripe_and_seat(guess);
        (0..scheme.lanes * scheme.axes).cartesian_product(0..side).all(|(factor, at)| {
            let digit = stripe / side.pow((scheme.axes - 1 - factor % scheme.axes) as u32) % side;
            secret(seat, factor, at) == u8::from(at == digit)
        })
    };
    slots(scheme).filter(fits).collect()
}

/// Hands out exactly these bytes as randomness.
struct Chosen<'a>(&'a [u8]);

impl TryRng for Chosen<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("a query draws bytes")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        unreachable!("a query draws bytes")
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.copy_from_slice(self.0.split_off(..bytes.len()).expect("no more noise is drawn than was counted"));
        Ok(())
    }
}

impl TryCryptoRng for Chosen<'_> {}
