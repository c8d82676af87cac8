//! Liars may come to know whether a retrieval failed, if only because a person tries again. So whatever 4 of them add
//! to their sums, and whatever a relay adds to its fold, must spoil every seat or none, in every mix of sums.

use std::ops::Range;

use lanternfold_field::{inv, mul};
use lanternfold_scheme::Scheme;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::retrieval::{Mix, Retrieval, direct_mix, every_mix, shares};
use crate::{alpha, beta, schemes, vanishing};

const LIARS: [usize; 4] = [3, 11, 20, 27];

/// What each liar adds to one of its sums.
pub type Damage = [u8; 4];

#[test]
fn damage_crafted_for_one_seat_spoils_every_seat_or_none_without_a_relay() {
    let survivals = in_parallel(|scheme| {
        let (retrievals, mut survivals) = (Retrieval::of_every_seat(scheme), 0);
        for (seat, answering) in (0..scheme.seats).flat_map(|seat| (32..=40).map(move |answering| (seat, answering))) {
            // Each seat is aimed at with each number of answers, and the seats between them aim at every width.
            let mix = direct_mix(scheme, answering);
            let (width, lanes) = aims(&mix).swap_remove(seat % mix.len());
            for damage in crafted(seat, lanes, answering) {
                survivals += survives_alike(&retrievals, width, damage, |one| one.survives_correcting(&mix));
            }
        }
        survivals
    });
    assert!(survivals[1..].iter().all(|&count| count > 0), "some crafted damage is harmless: {survivals:?}");
}

#[test]
fn damage_crafted_for_one_seat_spoils_every_seat_or_none_in_every_fold() {
    let survivals = in_parallel(|scheme| {
        let (retrievals, mut seats, mut survivals) = (Retrieval::of_every_seat(scheme), (0..scheme.seats).cycle(), 0);
        // With few mixes, they come round until every seat has been aimed at.
        let mixes = every_mix(scheme);
        for mix in mixes.iter().cycle().take(mixes.len().max(scheme.seats)) {
            for ((width, lanes), &(_, count)) in aims(mix).into_iter().zip(mix) {
                for damage in crafted(seats.next().unwrap(), lanes, count) {
                    survivals += survives_alike(&retrievals, width, damage, |one| one.survives_folding(mix));
                }
            }
        }
        survivals
    });
    assert!(survivals[1..].iter().all(|&count| count > 0), "some crafted damage is harmless: {survivals:?}");
}

/// A relay that has asked for every sum can name any mix, and add anything to its fold. Unfolding is linear, so if
/// it is one to one, no such change leaves any seat's document intact.
#[test]
fn in_every_mix_and_for_every_seat_any_change_to_the_fold_changes_the_document() {
    in_parallel(|scheme| {
        let (lanes, length) = (scheme.lanes, scheme.answer_bytes());
        let mut identity = vec![0; lanes * length];
        (0..lanes).for_each(|lane| identity[lane * length + lane] = 1);
        for (mix, seat) in every_mix(scheme).iter().flat_map(|mix| (0..scheme.seats).map(move |seat| (mix, seat))) {
            assert!(scheme.are_steps(&shares(mix)));
            let unfolded = scheme.unfold(&shares(mix), &identity, scheme.slot(0, seat));
            assert!(is_invertible(unfolded.chunks(length).map(|row| row[..lanes].to_vec()).collect()), "{mix:?}");
        }
    });
}

#[test]
fn survival_follows_from_the_numbers_of_liars_and_spares_alone() {
    in_parallel(|scheme| {
        let (retrievals, mut rng) = (Retrieval::of_every_seat(scheme), StdRng::seed_from_u64(1));
        for (answering, liars) in (32..=40).flat_map(|answering| (0..=4).map(move |liars| (answering, liars))) {
            let mix = direct_mix(scheme, answering);
            for (width, lanes) in aims(&mix) {
                let damage = std::array::from_fn(|at| if at < liars { rng.random_range(1..=255) } else { 0 });
                let spare = answering + 1 - scheme.fewest_answers() - lanes.len();
                let survived = survives_alike(&retrievals, width, damage, |one| one.survives_correcting(&mix));
                assert_eq!(survived == 1, 2 * liars <= spare, "{damage:?} to width {width} of {mix:?}");
            }
        }
    });
}

/// The control: the crafted damage does single out its seat inside the decoder. Hence a reader names liars only once
/// the document has verified, and does the same work whatever the search finds.
#[test]
fn four_liars_can_frame_three_honest_servers_for_one_seat_but_that_seat_fails_too() {
    for scheme in schemes() {
        let mix = direct_mix(&scheme, 40);
        let (width, lanes) = aims(&mix).pop().unwrap();
        let damage = disguised_as_poles(5, lanes, 37);
        for (seat, retrieval) in Retrieval::of_every_seat(&scheme).iter().enumerate() {
            let retrieval = damaged(retrieval, width, damage);
            let wrong = retrieval.correct(&mix).wrong;
            assert_eq!((0..40).filter(|&share| wrong[share]).eq(37..40), seat == 5);
            assert!(!retrieval.survives_correcting(&mix));
        }
    }
}

/// Asserts that all seats fare alike. Returns 1 if they survive.
fn survives_alike(retrievals: &[Retrieval], width: usize, damage: Damage, test: impl Fn(&Retrieval) -> bool) -> usize {
    let survivors = retrievals.iter().filter(|retrieval| test(&damaged(retrieval, width, damage))).count();
    assert!([0, retrievals.len()].contains(&survivors), "{survivors} seats survive {damage:?} to width {width}");
    survivors / retrievals.len()
}

pub fn damaged(retrieval: &Retrieval, width: usize, damage: Damage) -> Retrieval {
    let mut retrieval = retrieval.clone();
    LIARS.into_iter().zip(damage).for_each(|(liar, error)| retrieval.damage(liar, width, error));
    retrieval
}

/// Each width of a mix, and the lanes that it settles.
fn aims(mix: &Mix) -> Vec<(usize, Range<usize>)> {
    let narrower = mix.iter().skip(1).map(|&(width, _)| width).chain([0]);
    mix.iter().zip(narrower).map(|(&(width, _), narrower)| (width, narrower..width)).collect()
}

fn crafted(seat: usize, lanes: Range<usize>, answering: usize) -> [Damage; 6] {
    let (quorum, poles) = (answering.min(34), |x| vanishing(x, lanes.clone().map(|lane| beta(seat, lane))));
    [
        // With two axes and 34 answers or fewer, this is only more interference.
        LIARS.map(|liar| zero_at_honest(liar, quorum)),
        // Would cancel for this seat if the reader divided by (α − β) while decoding.
        LIARS.map(|liar| mul(zero_at_honest(liar, quorum), poles(alpha(liar)))),
        // With two axes, lands in one of this seat's lanes alone.
        disguised_as_poles(seat, lanes.end - 1..lanes.end, quorum),
        disguised_as_poles(seat, lanes.clone(), quorum),
        disguised_as_poles(seat, lanes.clone(), answering.min(37)),
        disguised_as_poles(seat, lanes.clone(), answering.min(36)),
    ]
}

/// Damage under which the first `fooled` answers look consistent to a reader of `seat`.
pub fn disguised_as_poles(seat: usize, lanes: Range<usize>, fooled: usize) -> Damage {
    let poles = |x| vanishing(x, lanes.clone().map(|lane| beta(seat, lane)));
    LIARS.map(|liar| mul(zero_at_honest(liar, fooled), inv(poles(alpha(liar)))))
}

fn zero_at_honest(liar: usize, among: usize) -> u8 {
    vanishing(alpha(liar), (0..among).filter(|share| !LIARS.contains(share)).map(alpha))
}

fn is_invertible(mut rows: Vec<Vec<u8>>) -> bool {
    (0..rows.len()).all(|column| {
        let Some(found) = rows.iter().position(|row| row[column] != 0) else { return false };
        let pivot = rows.swap_remove(found);
        for row in &mut rows {
            let factor = mul(row[column], inv(pivot[column]));
            row.iter_mut().zip(&pivot).for_each(|(value, &p)| *value ^= mul(factor, p));
        }
        true
    })
}

fn in_parallel<T: Send>(test: impl Fn(&Scheme) -> T + Sync) -> [T; 4] {
    let schemes = schemes();
    std::thread::scope(|scope| schemes.each_ref().map(|one| scope.spawn(|| test(one))).map(|one| one.join().unwrap()))
}
