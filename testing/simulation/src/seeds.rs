//! The search through seeds, and the evidence that it means something.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lanternfold_planted as planted;
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::report::{self, Report};
use crate::run::{at_random, run, with_changing_keys, with_long_documents, with_many_relays, with_open_readers};
use crate::shape::Shape;
use crate::{attrition, following, hostile, roots, text_index, undoing, workers};

/// One kind of run.
struct Family {
    name: &'static str,
    run: fn(u64) -> Report,
    /// How many seeds its test tries, from 0 on. It is also the family's share of a long search.
    seeds: u64,
}

const USUAL: Family = Family { name: "usual", run: at_random, seeds: 1000 };
const MANY_RELAYS: Family = Family { name: "many-relays", run: with_many_relays, seeds: 100 };
const HOSTILE: Family = Family { name: "hostile", run: hostile::run::at_random, seeds: 300 };
const LONG_DOCUMENTS: Family = Family { name: "long-documents", run: with_long_documents, seeds: 150 };
const OPEN_READERS: Family = Family { name: "open-readers", run: with_open_readers, seeds: 200 };
const HOSTILE_AND_OPEN: Family = Family { name: "hostile-and-open", run: hostile::run::with_open_readers, seeds: 100 };
const LOST_ROOT_KEYS: Family = Family { name: "lost-root-keys", run: roots::with_lost_keys, seeds: 60 };
const STOLEN_ROOT_KEY: Family = Family { name: "stolen-root-key", run: roots::with_a_thief, seeds: 76 };
const TEXT_INDEX: Family = Family { name: "text-index", run: text_index::at_random, seeds: 60 };
const CHANGING_KEYS: Family = Family { name: "changing-keys", run: with_changing_keys, seeds: 100 };
const ADMINS: Family = Family { name: "admins", run: undoing::at_random, seeds: 100 };
const ATTRITION: Family = Family { name: "attrition", run: attrition::at_random, seeds: 60 };
const WORKERS: Family = Family { name: "workers", run: workers::at_random, seeds: 60 };
const SHELVES: Family = Family { name: "shelves", run: workers::with_long_documents, seeds: 20 };
const LARGE: Family = Family { name: "large", run: with_look_ups, seeds: 140 };

const FAMILIES: [Family; 15] = [
    USUAL,
    MANY_RELAYS,
    HOSTILE,
    LONG_DOCUMENTS,
    OPEN_READERS,
    HOSTILE_AND_OPEN,
    LOST_ROOT_KEYS,
    STOLEN_ROOT_KEY,
    TEXT_INDEX,
    CHANGING_KEYS,
    ADMINS,
    ATTRITION,
    WORKERS,
    SHELVES,
    LARGE,
];

/// A seed of one of the other families, in a library whose readers look names up.
fn with_look_ups(seed: u64) -> Report {
    let families = [USUAL, HOSTILE, LONG_DOCUMENTS, OPEN_READERS, HOSTILE_AND_OPEN, TEXT_INDEX, ADMINS];
    crate::run::in_a_large_library(seed % 3, || (families[seed as usize % families.len()].run)(seed))
}

#[test]
fn every_seed_keeps_the_promises() {
    let rare = [
        "checkpoints",
        "librarians stopped after the swap",
        "librarians stopped before acknowledging",
        "librarians stopped before the swap",
        "librarians stopped while making a checkpoint",
        "librarians stopped while publishing",
        "librarians stopped while staging",
        "register calls that landed late",
        "removed files that came back",
        "retrievals refused",
        "sparse stripes emptied",
        "swaps lost",
        "unsynced files lost",
        "writes of unknown outcome",
        "writes torn",
    ];
    USUAL.search().reaches(10, &rare);
}

#[test]
fn seeds_with_many_relays_keep_the_promises() {
    MANY_RELAYS.search();
}

#[test]
fn seeds_with_hostile_nodes_keep_the_promises() {
    let rare = [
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
    ];
    HOSTILE.search().reaches(10, &rare);
}

#[test]
fn seeds_with_long_documents_keep_the_promises() {
    let rare = ["long documents retrieved", "long writes of unknown outcome", "texts read back", "told of a long one"];
    LONG_DOCUMENTS.search().reaches(10, &rare);
}

#[test]
fn seeds_with_open_readers_keep_the_promises() {
    OPEN_READERS
        .search()
        .reaches(10, &["retrievals beside their pin", "retrievals sent ahead", "writes of unknown outcome"]);
}

#[test]
fn seeds_with_hostile_nodes_and_open_readers_keep_the_promises() {
    HOSTILE_AND_OPEN
        .search()
        .reaches(10, &["false attestations", "liars left out", "retrievals beside their pin", "stale news"]);
}

#[test]
fn seeds_with_lost_root_keys_keep_the_promises() {
    LOST_ROOT_KEYS.search();
}

#[test]
fn seeds_with_a_stolen_root_key_recover() {
    let rare = ["devices served under a thief's roster", "forged heads", "rosters of a thief's own servers"];
    let counts = STOLEN_ROOT_KEY.search();
    counts.reaches(5, &rare);
    // What is too many for all the seeds is too many for the first of them.
    let losses = counts.of("losses declared for the register");
    assert!(chosen_seeds().is_some() || losses <= STOLEN_ROOT_KEY.seeds / 10, "{losses} seeds had to declare a loss");
}

#[test]
fn seeds_with_a_text_index_keep_the_promises() {
    TEXT_INDEX.search().reaches(10, &["blocks fetched", "indexers crashed", "indexers overtaken", "searches"]);
}

#[test]
fn seeds_with_changing_keys_keep_the_promises() {
    let rare = ["clocks set wrongly", "outages within the limit", "retrievals sent ahead", "sealing keys made"];
    CHANGING_KEYS.search().reaches(10, &rare);
}

#[test]
fn seeds_with_admins_keep_the_promises() {
    let rare = [
        "checkpoints",
        "purges acknowledged",
        "restores acknowledged",
        "restores and purges of unknown outcome",
        "versions expired",
        "versions no longer kept",
        "versions purged",
    ];
    ADMINS.search().reaches(10, &rare);
}

#[test]
fn seeds_with_every_disk_lost_in_time_keep_the_promises() {
    ATTRITION.search().reaches(10, &["disks replaced while a commit waited", "heads that surfaced late"]);
}

#[test]
fn seeds_with_workers_keep_the_promises() {
    WORKERS.search().reaches(10, &["faults of workers", "lists of workers changed", "servers left without workers"]);
}

#[test]
fn seeds_with_long_documents_on_workers_keep_the_promises() {
    SHELVES.search().reaches(10, &["faults of workers", "ranges summed by workers"]);
}

#[test]
fn seeds_with_look_ups_keep_the_promises() {
    LARGE.search().reaches(10, &["blocks fetched", "long documents retrieved", "retrievals sent ahead"]);
}

/// Each seed belongs to one family, and gets a line whether it fails or not. `scripts/seeds` runs this.
#[test]
#[ignore = "takes as long as SEEDS says"]
fn a_long_search() {
    let shares: Vec<_> = FAMILIES.iter().flat_map(|family| (0..family.seeds).map(move |_| family)).collect();
    let Some(seeds) = chosen_seeds() else { return println!("SEEDS names no seeds") };
    let kept = run_each(seeds, |seed| {
        let family = shares[seed as usize % shares.len()];
        let report = (family.run)(seed);
        println!("seed {seed} {} {}", family.name, report.verdict());
        report.violations.is_empty()
    });
    assert!(kept.values().all(|&kept| kept), "some seeds failed");
}

#[test]
fn a_seed_replays_exactly() {
    let fingerprints = |family: &Family| {
        let seeds = chosen_seeds().unwrap_or(0..(family.seeds / 25).max(4).div_ceil(one_seed_in()).max(2));
        run_each(seeds, |seed| (family.run)(seed).fingerprint())
    };
    for family in &FAMILIES {
        let (first, second) = (fingerprints(family), fingerprints(family));
        let differing: Vec<_> = first.keys().filter(|seed| first[seed] != second[seed]).collect();
        assert!(differing.is_empty(), "the seeds {differing:?} of {} ran differently the second time", family.name);
        assert!(first.values().is_sorted_by(|one, next| one != next), "two seeds of {} ran alike", family.name);
    }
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
        let shape = || Shape { relays: 1, ..Shape::small() }.followed();
        for seed in 0..6 {
            let report = run(seed, shape, async |load| _ = following::read_with_the_news_withheld(load).await);
            assert!(report.violations.iter().any(is_stale), "{bug} went unnoticed: {:?}", report.violations);
        }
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

/// How often each thing happened in the seeds that were tried.
struct Counts(BTreeMap<&'static str, u64>);

impl Family {
    /// Fails unless every seed keeps the promises.
    fn search(&self) -> Counts {
        let reports = run_each(chosen_seeds().unwrap_or(0..self.seeds.div_ceil(one_seed_in())), self.run);
        let mut counts = BTreeMap::<_, u64>::new();
        for (what, count) in reports.values().flat_map(|report| &report.counts) {
            *counts.entry(*what).or_default() += count;
        }
        counts.iter().for_each(|(what, count)| println!("{count:>9} {what}"));

        let failed: Vec<_> = reports.iter().filter(|(_, report)| !report.violations.is_empty()).collect();
        failed.iter().for_each(|(seed, report)| println!("seed {seed} {}", report.verdict()));
        if let Some((seed, _)) = failed.first() {
            panic!(
                "{} of {} seeds failed; replay one with\n\
                 SEEDS={seed} cargo test -p lanternfold-simulation {} -- --nocapture",
                failed.len(),
                reports.len(),
                std::thread::current().name().unwrap_or("TEST")
            );
        }
        Counts(counts)
    }
}

impl Counts {
    fn of(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or_default()
    }

    /// These depend on a fault's meeting the code at the right moment, so a change to either could lose them. Only all of
    /// the family's usual seeds need reach them.
    fn reaches(&self, times: u64, rare: &[&str]) {
        for what in rare.iter().filter(|_| chosen_seeds().is_none() && one_seed_in() == 1) {
            assert!(self.of(what) >= times, "the runs hardly reach {what:?} any more");
        }
    }
}

/// With `ONE_SEED_IN=5` a family's test tries the first fifth of its seeds, as the tests that gate a change do.
fn one_seed_in() -> u64 {
    std::env::var("ONE_SEED_IN").map_or(1, |text| text.parse().expect("ONE_SEED_IN is a number"))
}

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("SEEDS").ok()?;
    let number = |text: &str| text.parse().expect("SEEDS is a number, or a range such as 0..5000");
    Some(text.split_once("..").map_or_else(|| number(&text)..number(&text) + 1, |(from, to)| number(from)..number(to)))
}

/// Runs many seeds on all cores, or a single one with its log.
fn run_each<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync) -> BTreeMap<u64, T> {
    if seeds.start + 1 == seeds.end {
        return [(seeds.start, logged(|| run(seeds.start)))].into();
    }
    let (next, outcomes) = (AtomicU64::new(seeds.start), Mutex::new(BTreeMap::new()));
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed < seeds.end) {
                    let outcome = run(seed);
                    outcomes.lock().insert(seed, outcome);
                }
            });
        }
    });
    outcomes.into_inner()
}

fn logged<T>(run: impl FnOnce() -> T) -> T {
    let clock: fn(&mut Writer<'_>) -> std::fmt::Result = |line| write!(line, "{:>9}", report::seconds(report::now()));
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(clock).with_target(false).with_ansi(false);
    tracing::subscriber::with_default(log.with_test_writer().finish(), run)
}
