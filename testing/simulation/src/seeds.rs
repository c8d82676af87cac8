//! The search through seeds, and the evidence that it means something.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lanternfold_planted as planted;
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::report::{self, Report};
use crate::run::{at_random, with_changing_keys, with_long_documents, with_many_relays, with_open_readers};
use crate::{hostile, undoing};

const USUAL_SEEDS: Range<u64> = 0..1000;
const SEEDS_WITH_LONG_DOCUMENTS: Range<u64> = 0..150;
const SEEDS_WITH_MANY_RELAYS: Range<u64> = 0..100;
const SEEDS_WITH_OPEN_READERS: Range<u64> = 0..200;
const SEEDS_WITH_A_TEXT_INDEX: Range<u64> = 0..60;
const SEEDS_WITH_CHANGING_KEYS: Range<u64> = 0..100;
const HOSTILE_SEEDS_WITH_OPEN_READERS: Range<u64> = 0..100;
const SEEDS_WITH_ADMINS: Range<u64> = 0..100;
const SEEDS_WITH_NEW_ROOT_KEYS: Range<u64> = 0..60;
const HOSTILE_SEEDS: Range<u64> = 0..300;

type Run = fn(u64) -> Report;

#[test]
fn every_seed_keeps_the_promises() {
    let seeds = chosen_or(USUAL_SEEDS);
    let counts = search(seeds.clone(), at_random, "every_seed");
    if seeds == USUAL_SEEDS {
        // These depend on a fault's meeting the code at the right moment, so a change to either could lose them.
        for what in [
            "checkpoints",
            "librarians stopped after the swap",
            "librarians stopped before acknowledging",
            "librarians stopped before the swap",
            "librarians stopped while making a checkpoint",
            "librarians stopped while publishing",
            "librarians stopped while staging",
            "pieces asked of a sibling",
            "register calls that landed late",
            "removed files that came back",
            "retrievals refused",
            "sparse stripes emptied",
            "swaps lost",
            "unsynced files lost",
            "writes of unknown outcome",
            "writes torn",
        ] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_many_relays_keep_the_promises() {
    search(chosen_or(SEEDS_WITH_MANY_RELAYS), with_many_relays, "seeds_with_many_relays");
}

#[test]
fn seeds_with_hostile_nodes_keep_the_promises() {
    let seeds = chosen_or(HOSTILE_SEEDS);
    let counts = search(seeds.clone(), hostile::run::at_random, "seeds_with_hostile_nodes");
    if seeds == HOSTILE_SEEDS {
        for what in [
            "false accusations",
            "false acknowledgments",
            "false attestations",
            "false pins",
            "false refusals by relays",
            "false refusals by servers",
            "liars left out",
            "replies dripped by relays",
            "replies dripped by servers",
            "retrievals spoiled by a lie",
            "wrong answers corrected",
            "wrong folds",
        ] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_long_documents_keep_the_promises() {
    let seeds = chosen_or(SEEDS_WITH_LONG_DOCUMENTS);
    let counts = search(seeds.clone(), with_long_documents, "seeds_with_long_documents");
    if seeds == SEEDS_WITH_LONG_DOCUMENTS {
        for what in
            ["long documents retrieved", "long writes of unknown outcome", "texts read back", "told of a long one"]
        {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_open_readers_keep_the_promises() {
    let seeds = chosen_or(SEEDS_WITH_OPEN_READERS);
    let counts = search(seeds.clone(), with_open_readers, "seeds_with_open_readers");
    if seeds == SEEDS_WITH_OPEN_READERS {
        for what in ["retrievals beside their pin", "retrievals sent ahead", "writes of unknown outcome"] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_hostile_nodes_and_open_readers_keep_the_promises() {
    let seeds = chosen_or(HOSTILE_SEEDS_WITH_OPEN_READERS);
    let counts = search(seeds.clone(), hostile::run::with_open_readers, "hostile_nodes_and_open_readers");
    if seeds == HOSTILE_SEEDS_WITH_OPEN_READERS {
        for what in ["false attestations", "liars left out", "retrievals beside their pin", "stale news"] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_lost_root_keys_keep_the_promises() {
    search(chosen_or(SEEDS_WITH_NEW_ROOT_KEYS), crate::roots::with_lost_keys, "seeds_with_lost_root_keys");
}

#[test]
fn seeds_with_a_stolen_root_key_recover() {
    let seeds = chosen_or(SEEDS_WITH_NEW_ROOT_KEYS);
    let counts = search(seeds.clone(), crate::roots::with_a_thief, "seeds_with_a_stolen_root_key");
    if seeds == SEEDS_WITH_NEW_ROOT_KEYS {
        for what in ["devices served under a thief's roster", "forged heads", "rosters of a thief's own servers"] {
            assert!(counts.get(what) >= Some(&5), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_a_text_index_keep_the_promises() {
    let seeds = chosen_or(SEEDS_WITH_A_TEXT_INDEX);
    let counts = search(seeds.clone(), crate::text_index::at_random, "seeds_with_a_text_index");
    if seeds == SEEDS_WITH_A_TEXT_INDEX {
        for what in ["blocks fetched", "indexers crashed", "indexers overtaken", "searches"] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_changing_keys_keep_the_promises() {
    let seeds = chosen_or(SEEDS_WITH_CHANGING_KEYS);
    let counts = search(seeds.clone(), with_changing_keys, "seeds_with_changing_keys");
    if seeds == SEEDS_WITH_CHANGING_KEYS {
        for what in ["clocks set wrongly", "outages within the limit", "retrievals sent ahead", "sealing keys made"] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn seeds_with_admins_keep_the_promises() {
    let seeds = chosen_or(SEEDS_WITH_ADMINS);
    let counts = search(seeds.clone(), undoing::at_random, "seeds_with_admins");
    if seeds == SEEDS_WITH_ADMINS {
        for what in [
            "checkpoints",
            "purges acknowledged",
            "restores acknowledged",
            "restores and purges of unknown outcome",
            "versions expired",
            "versions no longer kept",
            "versions purged",
        ] {
            assert!(counts.get(what) >= Some(&10), "the runs hardly reach {what:?} any more");
        }
    }
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprints = || on_all_cores(0..24, at_random).values().map(Report::fingerprint).collect::<Vec<_>>();
    let first = fingerprints();
    assert_eq!(first, fingerprints());
    assert_ne!(first[0], first[1]);

    let hostile = || on_all_cores(0..12, hostile::run::at_random).values().map(Report::fingerprint).collect::<Vec<_>>();
    assert_eq!(hostile(), hostile());

    let open = || on_all_cores(0..8, with_open_readers).values().map(Report::fingerprint).collect::<Vec<_>>();
    assert_eq!(open(), open());

    let keys = || on_all_cores(0..4, with_changing_keys).values().map(Report::fingerprint).collect::<Vec<_>>();
    assert_eq!(keys(), keys());
}

#[test]
#[ignore = "needs the planted build"]
fn planted_bugs_are_caught() {
    for (bug, checks) in [
        (planted::EARLY_ACKNOWLEDGMENT, &["Durability", "Visibility"][..]),
        (planted::STALE_PIN, &["Visibility"]),
        (planted::WRONG_SNAPSHOT, &["ExactBytes"]),
        (planted::LYING_SERVER, &["Alarm"]),
    ] {
        let _bug = planted::plant(bug);
        let mut silent = checks.to_vec();
        let caught = (0..10).any(|seed| {
            let violations = at_random(seed).violations;
            silent.retain(|check| !violations.iter().any(|violation| violation.starts_with(check)));
            silent.is_empty()
        });
        assert!(caught, "{bug} went unnoticed by {silent:?}");
    }
}

#[test]
#[ignore = "needs the planted build"]
fn planted_bugs_in_settling_are_caught() {
    for bug in [planted::UNSETTLED_ACKNOWLEDGMENT, planted::UNCHECKED_NEWS] {
        let _bug = planted::plant(bug);
        let is_stale = |violation: &String| violation.starts_with("Visibility");
        assert!((0..40).any(|seed| with_open_readers(seed).violations.iter().any(is_stale)), "{bug} went unnoticed");
    }
}

#[test]
#[ignore = "needs the planted build"]
fn planted_bugs_in_erasing_keys_are_caught() {
    for bug in [planted::KEPT_KEYS, planted::KEYS_BY_THE_WALL_CLOCK] {
        let _bug = planted::plant(bug);
        let is_kept = |violation: &String| violation.starts_with("Erasure");
        assert!((0..20).any(|seed| with_changing_keys(seed).violations.iter().any(is_kept)), "{bug} went unnoticed");
    }
}

#[test]
#[ignore = "needs the planted build"]
fn planted_bugs_in_undoing_are_caught() {
    for (bug, evidence) in [
        (planted::SHALLOW_PURGE, "brought back what"),
        (planted::UNERASED_PURGE, "Purged: the disks still hold"),
        (planted::EXPIRY_BY_THE_CALENDAR, "was no longer kept"),
        (planted::UNLOGGED_DELETION, "is not in the log"),
    ] {
        let _bug = planted::plant(bug);
        let shows = |violation: &String| violation.contains(evidence);
        assert!((0..40).any(|seed| undoing::at_random(seed).violations.iter().any(shows)), "{bug} went unnoticed");
    }
}

fn chosen_or(usual: Range<u64>) -> Range<u64> {
    std::env::var("SEEDS").map_or(usual, |text| {
        let number = |text: &str| text.parse().expect("SEEDS is a number, or a range such as 0..5000");
        text.split_once("..").map_or_else(|| number(&text)..number(&text) + 1, |(from, to)| number(from)..number(to))
    })
}

/// Fails unless every seed keeps the promises. Returns how often each thing happened.
fn search(seeds: Range<u64>, run: Run, test: &str) -> BTreeMap<&'static str, u64> {
    let reports = if seeds.start + 1 == seeds.end { logged(seeds.start, run) } else { on_all_cores(seeds, run) };

    let mut counts = BTreeMap::<_, u64>::new();
    reports
        .values()
        .flat_map(|report| &report.counts)
        .for_each(|(what, count)| *counts.entry(*what).or_default() += count);
    counts.iter().for_each(|(what, count)| println!("{count:>9} {what}"));
    let failed: Vec<_> = reports.iter().filter(|(_, report)| !report.violations.is_empty()).collect();
    if let Some((seed, _)) = failed.first() {
        panic!(
            "{} of {} seeds failed; replay one with\n\
             SEEDS={seed} cargo test -p lanternfold-simulation {test} -- --nocapture",
            failed.len(),
            reports.len()
        );
    }
    counts
}

fn on_all_cores(seeds: Range<u64>, run: Run) -> BTreeMap<u64, Report> {
    let (next, reports) = (AtomicU64::new(seeds.start), Mutex::new(BTreeMap::new()));
    std::thread::scope(|scope| {
        for _ in 0..lanternfold::deploy::node::cores() {
            scope.spawn(|| {
                for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed < seeds.end) {
                    let report = run(seed);
                    if let Some(first) = report.violations.first() {
                        println!("seed {seed}, first of {}: {first}", report.violations.len());
                    }
                    reports.lock().insert(seed, report);
                }
            });
        }
    });
    reports.into_inner()
}

fn logged(seed: u64, run: Run) -> BTreeMap<u64, Report> {
    let clock: fn(&mut Writer<'_>) -> std::fmt::Result = |line| write!(line, "{:>9}", report::seconds(report::now()));
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(clock).with_target(false).with_ansi(false);
    tracing::subscriber::with_default(log.with_test_writer().finish(), || [(seed, run(seed))].into())
}
