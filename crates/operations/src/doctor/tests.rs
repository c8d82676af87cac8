use std::ops::Range;

use lanternfold_protocol::scanning::{Scanning, WorkerState};
use lanternfold_protocol::trust::Digest;
use lanternfold_protocol::vitals::{DiskSpace, Vitals};
use lanternfold_protocol::waits::Pace::{Slow, Unknown, Usual};
use lanternfold_protocol::waits::{Pace, Waits};

use super::*;

const NOW: u64 = 1_800_000_000;
const DAY: u64 = 86_400;
/// Positions among the nodes, after 40 servers.
const RELAYS: [usize; 2] = [40, 41];
const LIBRARIANS: [usize; 3] = [42, 43, 44];

fn key(at: usize) -> PublicKey {
    PublicKey([at as u8; 32])
}

fn view(pace: Pace) -> Waits {
    Waits { wait_ms: Some(10), asked_percent: 95, pace, ..Waits::default() }
}

fn healthy() -> Facts {
    let roles = [(Role::Server, 40), (Role::Relay, 2), (Role::Librarian, 3)];
    let node = |(at, (role, index))| NodeStatus {
        role,
        index,
        key: key(at),
        address: "host:1".into(),
        front: (role == Role::Relay).then(|| "https://host".into()),
        cell: None,
        share: (role == Role::Server).then_some(index),
        operator: (role == Role::Server).then(|| format!("firm {index}")),
        contact: None,
        state: "ready",
        roster: Some(3),
        snapshot: Some(9),
        behind: 0,
        missing_pieces: 0,
        retrievals: 0,
        trouble: None,
        build: Some("1.0".into()),
        wire: None,
        oldest_key_seconds: 7300,
        unindexed_since_unix_seconds: (role == Role::Librarian).then_some(NOW - 3600),
        scan: (role == Role::Server).then(|| Scanning {
            workers: vec![WorkerState::Serving, WorkerState::Loading],
            headroom_percent: Some(20),
            ..Scanning::default()
        }),
        waits: Waits::of_all(&[view(Pace::Usual)]).filter(|_| role == Role::Server),
        slow_for: Vec::new(),
        misses: Default::default(),
        archive_percent: if role == Role::Librarian { 79 } else { 0 },
        vitals: Some(Vitals {
            clock_unix_seconds: NOW,
            disk: Some(DiskSpace { free_mib: 1000, size_mib: 10_000 }),
            certificate_ends_unix_seconds: (role == Role::Relay).then_some(NOW + 14 * DAY),
            register: (role == Role::Librarian).then(Digest::default),
            ..Vitals::default()
        }),
    };
    let nodes = roles.into_iter().flat_map(|(role, count)| (0..count).map(move |index| (role, index)));
    let nodes = nodes.enumerate().map(node).collect();
    let status = LibraryStatus {
        name: "".into(),
        roster: 3,
        snapshot: 9,
        spare_failures: 6,
        serves_retrievals: true,
        refuses_long_retrievals: false,
        nodes,
        scheme: Default::default(),
    };
    Facts { status, own_clock_unix_seconds: NOW, seen: BTreeMap::new(), provider_failure: None }
}

impl Facts {
    fn node(&mut self, at: usize) -> &mut NodeStatus {
        &mut self.status.nodes[at]
    }

    fn vitals(&mut self, at: usize) -> &mut Vitals {
        self.node(at).vitals.as_mut().unwrap()
    }

    fn seen(&mut self, at: usize) -> &mut Seen {
        self.seen.entry(key(at)).or_default()
    }

    fn stop(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for at in nodes {
            (self.node(at).state, self.node(at).vitals) = ("down", None);
            self.status.spare_failures -= i64::from(at < 40);
        }
    }

    fn cut_off(&mut self, relay: usize, shares: Range<usize>) {
        (self.node(relay).state, self.node(relay).misses) = ("blocked", shares.collect());
    }

    fn relays_find(&mut self, at: usize, paces: &[Pace]) {
        self.node(at).waits = Waits::of_all(&Vec::from_iter(paces.iter().map(|&pace| view(pace))));
    }

    fn expire(&mut self, at: usize) {
        self.vitals(at).certificate_ends_unix_seconds = Some(NOW - DAY);
    }
}

/// Each finding's subject and nodes, with a `!` for an outage.
fn in_short(findings: Vec<Finding>) -> String {
    let short = |finding: Finding| {
        let nodes: String = finding.nodes.iter().map(|node| format!(" {}", node.key.0[0])).collect();
        format!("{}{:?}{nodes}", if finding.severity == Severity::Outage { "!" } else { "" }, finding.subject)
    };
    findings.into_iter().map(short).collect::<Vec<_>>().join(", ")
}

type Case = (&'static str, fn(&mut Facts));

fn check(cases: &[Case], diagnose: impl Fn(&Facts) -> Vec<Finding>) {
    for (row, (expected, harm)) in cases.iter().enumerate() {
        let mut facts = healthy();
        harm(&mut facts);
        assert_eq!(in_short(diagnose(&facts)), *expected, "in row {row}");
    }
}

#[test]
fn each_trouble_is_found_at_its_limit_and_no_sooner() {
    let cases: &[Case] = &[
        ("", |_| {}),
        ("Reach 0 1 2", |it| it.stop(0..3)),
        ("Slack, Reach 0 1 2 3", |it| it.stop(0..4)),
        ("Slack, Reach 0 1 2 3 4 5", |it| it.stop(0..6)),
        ("!Slack 0 1 2 3 4 5 6, Reach 0 1 2 3 4 5 6", |it| it.stop(0..7)),
        ("!Slack 0, State 0", |it| {
            (it.node(0).state, it.status.spare_failures, it.status.refuses_long_retrievals) = ("catching-up", -1, true)
        }),
        ("!Answers", |it| it.status.serves_retrievals = false),
        ("Reach 40, Clock 1", |it| (it.vitals(1).clock_unix_seconds += 31, it.stop([40])).1),
        ("!Pages 40 41, Reach 40 41", |it| it.stop(RELAYS)),
        ("Reach 40 41", |it| RELAYS.into_iter().for_each(|at| (it.node(at).front = None, it.stop([at])).1)),
        ("Reach 42", |it| it.stop([42])),
        ("!Writes 42 43 44, Reach 42 43 44", |it| it.stop(LIBRARIANS)),
        ("Writes", |it| it.status.nodes.truncate(42)),
        ("Librarians", |it| it.status.nodes.truncate(43)),
        ("Librarians", |it| it.status.nodes.truncate(44)),
        // A pilot with all its servers.
        ("", |it| it.status.spare_failures = 2),
        ("Writes 42 43 44", |it| it.vitals(43).register = Some(Digest::of(b"another"))),
        ("Reach 40", |it| it.seen(40).front_failure = Some("refused".into())),
        ("State 5", |it| it.node(5).state = "starting"),
        ("State 5", |it| it.node(5).state = "catching-up"),
        ("State 5", |it| it.node(5).state = "blocked"),
        ("State 5", |it| it.node(5).trouble = Some("answers wrongly, according to relay 0".into())),
        ("", |it| it.vitals(5).clock_unix_seconds -= 30),
        ("Clock 5", |it| it.vitals(5).clock_unix_seconds -= 31),
        ("Clock", |it| it.own_clock_unix_seconds += 31),
        ("!Pages 40 41, Clock 40 41", |it| RELAYS.into_iter().for_each(|at| it.vitals(at).clock_unix_seconds += DAY)),
        ("Disk 5", |it| it.vitals(5).disk = Some(DiskSpace { free_mib: 999, size_mib: 10_000 })),
        ("", |it| it.vitals(5).disk = Some(DiskSpace { free_mib: 10_240, size_mib: 1 << 30 })),
        ("Certificate 40", |it| it.vitals(40).certificate_ends_unix_seconds = Some(NOW + 14 * DAY - 1)),
        ("Certificate 40", |it| it.expire(40)),
        ("!Pages 40 41, Certificate 40 41", |it| RELAYS.into_iter().for_each(|at| it.expire(at))),
        ("Provider 42", |it| it.vitals(42).lacks_provider = true),
        ("!Pages 42 43 44, Provider 42 43 44", |it| {
            (42..45).for_each(|at| it.node(at).front = it.node(40).front.clone());
            (42..45).for_each(|at| (it.node(at).state, it.vitals(at).lacks_provider) = ("no-pages", true))
        }),
        ("Provider", |it| it.provider_failure = Some("refused".into())),
        ("Version 5", |it| it.node(5).build = Some("0.9".into())),
        ("Version 5", |it| it.node(5).roster = Some(2)),
        ("CongestionControl 5", |it| it.vitals(5).lacks_congestion_control = true),
        ("HugePages 5", |it| it.vitals(5).lacks_huge_pages = true),
        ("SealingKey 5", |it| it.node(5).oldest_key_seconds += 1),
        ("Workers 3", |it| it.node(3).scan.as_mut().unwrap().workers[1] = WorkerState::Down),
        ("Headroom 3", |it| it.node(3).scan.as_mut().unwrap().headroom_percent = Some(19)),
        ("Pace 3", |it| it.relays_find(3, &[Slow])),
        ("Pace 3", |it| it.relays_find(3, &[Slow, Usual, Slow])),
        ("Pace 3", |it| it.relays_find(3, &[Unknown, Slow, Unknown])),
        ("Reach 3", |it| (it.relays_find(3, &[Slow]), it.stop([3])).1),
        ("Archive", |it| it.node(42).archive_percent = 80),
        ("!Archive", |it| it.node(43).archive_percent = 100),
        ("TextIndex 42", |it| it.node(42).unindexed_since_unix_seconds = Some(NOW - 3601)),
    ];
    check(cases, diagnose);
}

#[test]
fn relays_that_miss_servers_are_an_outage_only_if_a_page_has_no_way_left() {
    let cases: &[Case] = &[
        ("State 40 41", |it| (it.cut_off(40, 0..7), it.cut_off(41, 7..14)).1),
        // One decodes, and the other adds two signatures, or only one.
        ("State 40 41", |it| (it.cut_off(40, 0..8), it.cut_off(41, 2..40)).1),
        ("!Pages 40 41, State 40 41", |it| (it.cut_off(40, 0..8), it.cut_off(41, 1..40)).1),
        ("!Pages 40 41, State 40 41", |it| (it.cut_off(40, 0..9), it.cut_off(41, 9..18)).1),
        ("!Pages 40 41, State 40 41", |it| RELAYS.into_iter().for_each(|at| it.cut_off(at, 0..7))),
        ("!Pages 40 41, State 40 41, Certificate 41", |it| {
            (it.cut_off(40, 0..7), it.cut_off(41, 7..14), it.expire(41)).2
        }),
        ("!Pages 40 41, State 40 41", |it| RELAYS.into_iter().for_each(|at| it.node(at).state = "blocked")),
        ("State 40 41", |it| {
            it.node(42).front = it.node(40).front.clone();
            RELAYS.into_iter().for_each(|at| it.cut_off(at, 0..40));
        }),
    ];
    check(cases, diagnose);
}

#[test]
fn nodes_that_lie_neither_hide_nor_invent_the_trouble_of_others() {
    let cases: &[Case] = &[
        // They agree with a wrong clock, or would put the time back to before a certificate ended.
        ("Clock 0 1 2 3 9", |it| [0, 1, 2, 3, 9].into_iter().for_each(|at| it.vitals(at).clock_unix_seconds += DAY)),
        ("Clock 0 1 2 3, Certificate 40", |it| {
            (0..4).for_each(|at| it.vitals(at).clock_unix_seconds = 0);
            it.expire(40);
        }),
        ("Clock 0", |it| it.vitals(0).clock_unix_seconds = u64::MAX),
        ("", |it| it.relays_find(3, &[Slow, Usual])),
        ("", |it| it.relays_find(3, &[Usual, Slow, Usual])),
        ("", |it| it.node(0).roster = Some(u64::MAX)),
        ("Version 0 1 2 3", |it| (0..4).for_each(|at| it.node(at).build = Some("9.9".into()))),
        // One relay claims a certificate that it does not show, and the other's trouble becomes an outage all the same.
        ("!Pages 40 41, Certificate 40 41", |it| {
            it.expire(40);
            it.seen(41).certificate_ends_unix_seconds = Some(NOW);
        }),
        ("Certificate 40", |it| (it.node(41).vitals = None, it.expire(40)).1),
    ];
    check(cases, diagnose);
}

#[test]
fn an_operator_is_told_of_its_own_node_and_of_the_whole() {
    let cases: &[Case] = &[
        ("", |it| it.stop([0])),
        ("Slack", |it| it.stop(0..4)),
        ("!Slack 0 1 2 3 4 5 6", |it| it.stop(0..7)),
        ("!Reach 9", |it| it.stop([0, 9])),
        ("!State 9", |it| it.node(9).state = "starting"),
        ("Pace 9", |it| [8, 9].into_iter().for_each(|at| it.relays_find(at, &[Slow]))),
        ("Reach 9", |it| it.seen(9).unreached_by.push("relay 0".into())),
        ("Clock 9", |it| [8, 9].into_iter().for_each(|at| it.vitals(at).clock_unix_seconds += DAY)),
    ];
    check(cases, |facts| diagnose_for(facts, &key(9)));
}
