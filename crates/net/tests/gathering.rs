//! What relays pay and wait against a seeded model of the servers. Its clock is simulated, so nothing here is timed.

mod fleet;
mod scripted;

use fleet::{Scene, stuttering, thin_links, with_workers};

const SEEDS: [u64; 2] = [1, 2];

#[test]
fn servers_that_are_alike_are_asked_for_the_fewest_bytes() {
    for seed in SEEDS {
        let [well, down] = [0, 6].map(|down| Scene { down, ..Scene::CALM }.run(seed));
        assert!(well.megabytes < 1.75 && well.scans <= 38.5 && well.lag_ms < 5, "seed {seed}: {well:?}");
        assert!(down.megabytes < 3.05, "seed {seed}: {down:?}");
    }
}

#[test]
fn servers_that_stutter_seldom_cost_a_second_round_trip() {
    for seed in SEEDS {
        let figures = Scene { down: 0, shape: stuttering, ..Scene::CALM }.run(seed);
        assert!(
            figures.median_ms < 55.0 && figures.p99_ms < 160.0 && figures.megabytes < 3.6,
            "seed {seed}: {figures:?}"
        );
    }
}

#[test]
fn thin_links_are_not_asked_for_more_and_are_not_the_relays_lag() {
    for seed in SEEDS {
        let (control, thin) = (Scene::CALM.run(seed), Scene { shape: thin_links, ..Scene::CALM }.run(seed));
        assert!(thin.median_ms < 1.5 * control.median_ms && thin.megabytes < 3.3, "seed {seed}: {thin:?}");
        assert!(thin.lag_ms < 5, "seed {seed}: {thin:?}");
    }
}

#[test]
fn a_relay_whose_intake_is_nearly_full_knows_that_it_lags() {
    for seed in SEEDS {
        let figures = Scene { intake: 45e3, ..Scene::CALM }.run(seed);
        assert!(figures.lag_ms > 40 && figures.megabytes < 3.3, "seed {seed}: {figures:?}");
    }
}

/// Asked for every retrieval, each of the four would take 400 ms. No one retrieval gains by leaving one of them out.
#[test]
fn with_six_down_servers_that_are_equally_slow_are_relieved_by_turns() {
    for seed in SEEDS {
        let scene = Scene {
            relays: 8,
            rate: 150.0,
            seconds: 10.0,
            passes: [200.0, 300.0, 400.0, 500.0, 600.0, 700.0, 800.0, 900.0, 1000.0],
            shape: |server, share, _| server.slowness = if share < 36 { 0.6 } else { 1.03 },
            ..Scene::CALM
        };
        let figures = scene.run(seed);
        assert!(figures.median_ms < 390.0 && figures.scans < 33.5, "seed {seed}: {figures:?}");
    }
}

#[test]
fn servers_that_send_much_are_asked_for_fewer_sums() {
    let scene = Scene { relays: 8, rate: 100.0, seconds: 8.0, shape: with_workers, ..Scene::PEAK };
    for seed in SEEDS {
        let [control, told] = [None, Some(150.0)].map(|others_mb| Scene { others_mb, ..scene }.run(seed));
        assert!(
            told.megabytes < 0.9 * control.megabytes && told.p99_ms < 1.5 * control.p99_ms,
            "seed {seed}: {told:?}, {control:?}"
        );
    }
}
