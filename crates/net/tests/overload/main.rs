//! What a library promises near and beyond its capacity, at the size of the peak. `--nocapture` shows the figures.

mod model;

use model::{Read, Scenario};

/// The many relays before slow servers, where chance counts the most, and the few before quick ones.
fn scenarios(phases: &'static [(f64, f64)]) -> [Scenario; 3] {
    let scenario =
        |(relays, ms_a_query)| Scenario { seed: 0, relays, ms_a_query, direct: 0.0, silent_from: 0.0, phases };
    [(32, 1.2), (3, 0.9), (1, 0.6)].map(scenario)
}

#[test]
fn twice_the_capacity_is_answered_or_refused_quickly_and_is_soon_over() {
    for scenario in scenarios(&[(0.75, 2.0), (2.0, 8.0), (0.75, 4.0)]) {
        let run = scenario.run();
        let (during, after) = (run.between(6.0, 10.0), run.between(12.0, 14.0));
        let figures = (run.goodput(6.0, 10.0), during.answered().wait_ms(0.99), during.refused().wait_ms(0.99));
        println!("{scenario:?}: {figures:?}, and a p99 of {} after", after.wait_ms(0.99));
        assert!(figures.0 >= 0.9 && figures.1 <= 1500 && figures.2 <= 1000);
        assert!(after.refused().reads.is_empty() && after.wait_ms(0.99) <= 600);
    }
}

#[test]
fn a_slight_overload_keeps_no_long_queue_either() {
    for scenario in scenarios(&[(1.2, 18.0)]) {
        let run = scenario.run();
        let figures = (run.goodput(14.0, 18.0), run.between(14.0, 18.0).wait_ms(0.99));
        println!("{scenario:?}: {figures:?}");
        assert!(figures.0 >= 0.9 && figures.1 <= 1500);
    }
}

#[test]
fn a_burst_is_refused_nothing() {
    for scenario in scenarios(&[(0.75, 2.0), (2.0, 2.0), (0.75, 9.0)]) {
        let run = scenario.run();
        println!("{scenario:?}: a p99 of {}, and at most {}", run.wait_ms(0.99), run.wait_ms(1.0));
        assert!(run.refused().reads.is_empty() && run.wait_ms(0.99) <= 4000);
    }
}

#[test]
fn just_below_the_capacity_hardly_a_read_waits_for_a_place_even_as_six_servers_fall_silent() {
    for scenario in scenarios(&[(0.5, 2.0), (0.9, 9.0)]) {
        let run = Scenario { silent_from: 5.0, ..scenario }.run().between(3.0, 11.0);
        println!("{scenario:?}: {} of {} waited", run.queued(), run.reads.len());
        assert!(run.refused().reads.is_empty() && run.queued() <= run.reads.len() / 500);
    }
}

#[test]
fn readers_without_a_relay_cost_the_others_little_and_are_shed_like_them() {
    for scenario in scenarios(&[(0.75, 2.0), (2.0, 10.0)]).into_iter().filter(|scenario| scenario.relays > 1) {
        let [alone, mixed] = [0.0, 0.35].map(|direct| Scenario { direct, ..scenario }.run().between(7.0, 12.0));
        let [relayed, direct] = [false, true].map(|kind| mixed.only(|read: &Read| read.is_direct == kind));
        let shed = [&relayed, &direct].map(|kind| kind.refused().reads.len() as f64 / kind.reads.len() as f64);
        let waits = [&alone, &relayed].map(|run| run.answered().wait_ms(0.99));
        println!("{scenario:?}: {shed:.2?} were shed, and the p99 went from {} to {}", waits[0], waits[1]);
        assert!(waits[1] <= waits[0] * 3 / 2 && shed[0].max(shed[1]) <= 1.5 * shed[0].min(shed[1]));
    }
}
