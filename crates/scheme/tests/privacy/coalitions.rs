//! What 4 servers receive is uniform: shown by linear algebra, not by sampling.
//!
//! `Scheme::query` is driven with chosen randomness to read off the affine map from noise to queries. Each byte of a
//! query turns out to depend on 4 noise bytes of its own. If the 4 × 4 matrix from those to a coalition's 4 bytes is
//! invertible, uniform noise makes the coalition's bytes uniform, whatever the target added to them.

use std::collections::BTreeSet;
use std::convert::Infallible;

use itertools::Itertools;
use lanternfold_field::{inv, mul};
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
    let _bug = lanternfold_planted::plant(lanternfold_planted::LOW_DEGREE);
    for scheme in schemes() {
        let slot = scheme.slot(3, 17);
        assert!(sharings(&scheme, slot).iter().all(|sharing| coalitions_with_uniform_views(sharing) == 0));
        assert_eq!(recover(&scheme, slot, &[0, 7, 19, 33]), [slot]);
    }
}

fn slots(scheme: &Scheme) -> impl Iterator<Item = Slot> {
    (0..(STRIPES * scheme.seats) as u32).map(Slot)
}

/// Reads the map from noise to queries off the production code, and checks that it has the claimed form.
fn sharings(scheme: &Scheme, slot: Slot) -> Vec<Sharing> {
    let length = scheme.query_bytes(STRIPES);
    let noise_bytes = scheme.colluders * length;
    let run = |noise: &[u8]| -> Vec<u8> {
        let mut chosen = Chosen(noise);
        let queries = scheme.query(slot, STRIPES, &mut chosen);
        assert!(chosen.0.is_empty(), "a query draws 4 bytes for each of its own");
        queries.iter().flat_map(|query| query.as_bytes().to_vec()).collect()
    };
    let offset = run(&vec![0; noise_bytes]);
    let column = |at: usize| -> Vec<u8> {
        let unit: Vec<u8> = (0..noise_bytes).map(|other| u8::from(other == at)).collect();
        run(&unit).iter().zip(&offset).map(|(with, without)| with ^ without).collect()
    };
    let columns: Vec<Vec<u8>> = (0..noise_bytes).map(column).collect();

    let mut sharings = vec![Vec::new(); length];
    for (at, column) in columns.iter().enumerate() {
        let touched: BTreeSet<usize> = column.iter().positions(|&value| value != 0).map(|at| at % length).collect();
        assert!(touched.len() <= 1, "a noise byte serves one byte of the queries, so the bytes are independent");
        touched.into_iter().for_each(|byte| sharings[byte].push(at));
    }

    // Over the 256 rounds every noise byte takes every value, each time beside different neighbours.
    let mut rng = StdRng::seed_from_u64(slot.0.into());
    let walks: Vec<(u8, u8)> = (0..noise_bytes).map(|_| (rng.random(), rng.random_range(1..=255))).collect();
    for round in 0..=255 {
        let noise: Vec<u8> = walks.iter().map(|&(start, stride)| start ^ mul(stride, round)).collect();
        let predicted = offset.iter().enumerate().map(|(at, &offset)| {
            sharings[at % length].iter().fold(offset, |sum, &source| sum ^ mul(columns[source][at], noise[source]))
        });
        assert!(predicted.eq(run(&noise)), "the queries are affine in the noise");
    }

    let sharing = |(byte, sources): (usize, &Vec<usize>)| {
        let coefficient = |share, term| sources.get(term).map_or(0, |&at: &usize| columns[at][share * length + byte]);
        (0..scheme.servers).map(|share| std::array::from_fn(|term| coefficient(share, term))).collect()
    };
    sharings.iter().enumerate().map(sharing).collect()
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
    let queries = scheme.query(slot, STRIPES, &mut StdRng::seed_from_u64(slot.0.into()));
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
        bytes.copy_from_slice(self.0.split_off(..bytes.len()).expect("a query draws 4 bytes for each of its own"));
        Ok(())
    }
}

impl TryCryptoRng for Chosen<'_> {}
