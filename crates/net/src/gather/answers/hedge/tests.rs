use std::ops::Range;

use lanternfold_protocol::timing::CONNECT_LIMIT;
use lanternfold_scheme::Settings;

use super::*;

enum Event {
    /// So many milliseconds after the start.
    At(u64),
    /// These servers reply to what they were last sent.
    Reply(Range<usize>),
    Refuse(Range<usize>, Refusal),
    /// These servers have been silent since the start.
    Silent(Range<usize>),
    /// The connections to these servers have just been reset.
    Reset(Range<usize>),
}
use Event::*;

/// What follows the last event, when 38 of 40 servers are asked for one sum each and are expected to take 100 ms.
fn after(events: &[Event], fetching: Duration) -> String {
    let scheme: Scheme = Settings::default().try_into().unwrap();
    let plan = Plan {
        asked: 38,
        widths: [6].into_iter().collect(),
        expected: Duration::from_millis(100),
        fetching,
        slack: Duration::ZERO,
    };
    let (started, mut health, mut sent) = (Instant::now(), [Health::default(); 40], [None; 40]);
    let (mut hedge, mut now, mut next) = (Hedge::new(scheme, plan, 0..40, started), started, Next::Decode);
    for event in [At(0)].iter().chain(events) {
        match event {
            At(milliseconds) => now = started + Duration::from_millis(*milliseconds),
            Reply(servers) => servers.clone().for_each(|at| hedge.note_reply(at, sent[at].unwrap(), Ok(()), now)),
            Refuse(servers, why) => {
                servers.clone().for_each(|at| hedge.note_reply(at, sent[at].unwrap(), Err(why.clone()), now))
            }
            Silent(servers) => servers.clone().for_each(|at| health[at].silence = now - started),
            Reset(servers) => servers.clone().for_each(|at| health[at].down = true),
        }
        next = hedge.next(&health, now - started > CONNECT_LIMIT, now);
        if let Next::Send(requests, _) = &next {
            requests.iter().for_each(|&(at, request)| sent[at] = Some(request));
        }
    }
    match next {
        Next::Decode => "decode".into(),
        Next::Refuse(refusal) => format!("refuse: {refusal}"),
        Next::Send(requests, due) => {
            let is_query = |(_, request): &&(usize, Request)| matches!(request, Request::Ask { .. });
            let (queries, fetches): (Vec<_>, Vec<_>) = requests.iter().partition(is_query);
            let sums: usize = fetches.iter().map(|(_, request)| request.widths().len()).sum();
            let due = due.map_or("a reply".into(), |at| format!("{:.0}", (at - started).as_secs_f32() * 1000.0));
            format!("{} queries, {sums} sums, wait for {due}", queries.len())
        }
    }
}

#[test]
fn the_table_of_cases() {
    let few_whole = format!("refuse: {}", Refusal::FewWhole);
    let cases: &[(&str, &[Event], &str)] = &[
        ("the plan is asked", &[], "38 queries, 0 sums, wait for a reply"),
        ("its answers decode", &[At(100), Reply(0..37)], "decode"),
        (
            "nobody is late before half have answered",
            &[At(100), Reply(0..15), At(900)],
            "0 queries, 0 sums, wait for a reply",
        ),
        ("an early refusal is made up for", &[Refuse(0..1, Refusal::Unreachable)], "1 queries, 0 sums, wait for 100"),
        ("so is a silent server", &[At(301), Silent(0..1)], "1 queries, 0 sums, wait for a reply"),
        ("quick servers do not make the usual ones late", &[At(5), Reply(0..20)], "0 queries, 0 sums, wait for 128"),
        ("stragglers get a margin", &[At(200), Reply(0..34)], "0 queries, 0 sums, wait for 248"),
        ("then the others send more", &[At(100), Reply(0..34), At(129)], "0 queries, 34 sums, wait for a reply"),
        ("the fewest send every sum", &[At(100), Reply(0..32), At(129)], "0 queries, 160 sums, wait for a reply"),
        ("a late answer still counts", &[At(100), Reply(0..34), At(129), Reply(34..37)], "decode"),
        ("too many stragglers cost scans", &[At(100), Reply(0..31), At(129)], "2 queries, 0 sums, wait for 257"),
        (
            "if they are silent, the others send every sum meanwhile",
            &[At(100), Reply(0..20), At(126), Silent(31..38)],
            "2 queries, 100 sums, wait for 128",
        ),
        (
            "and the first stand-in is the last that is waited for",
            &[At(100), Reply(0..31), At(126), Silent(31..38), At(130), Reply(0..31), At(230), Reply(38..39)],
            "decode",
        ),
        (
            "further sums can be late too",
            &[At(100), Reply(0..34), At(129), At(139), Reply(0..33), At(150)],
            "0 queries, 33 sums, wait for a reply",
        ),
        (
            "old keys are no outage, though some links are in doubt",
            &[At(301), Silent(9..12), Refuse(0..6, Refusal::Malformed), Refuse(6..9, Refusal::UnknownKey)],
            "refuse: the servers' keys have changed; try again",
        ),
        (
            "a reset is no reason to start afresh for keys that are not needed",
            &[Reset(9..12), Refuse(0..6, Refusal::UnknownKey)],
            "0 queries, 0 sums, wait for a reply",
        ),
        (
            "a retrieval that many shed is refused",
            &[Refuse(0..9, Refusal::Busy)],
            "refuse: the library is overloaded; try again shortly",
        ),
        (
            "unless most have scanned",
            &[At(100), Reply(0..29), Refuse(29..38, Refusal::Busy)],
            "4 queries, 0 sums, wait for 228",
        ),
        (
            "servers that stay behind are out",
            &[At(3000), Refuse(0..9, Refusal::Behind)],
            "refuse: only 31 of 40 servers are available, and 34 are needed",
        ),
        (
            "so are those that go on rebuilding",
            &[At(3000), Refuse(0..13, Refusal::Rebuilding)],
            "refuse: only 27 of 40 servers are available, and 34 are needed",
        ),
        ("unless one axis does without them", &[Refuse(0..9, Refusal::Rebuilding)], &few_whole),
        ("as when an outage has moved", &[Reset(6..12), Refuse(0..6, Refusal::Rebuilding)], &few_whole),
        (
            "but not with seven down",
            &[At(3000), Silent(5..12), Refuse(0..5, Refusal::Rebuilding)],
            "refuse: only 28 of 40 servers are available, and 34 are needed",
        ),
        ("nor while two axes will do", &[Refuse(0..8, Refusal::Rebuilding)], "2 queries, 0 sums, wait for 100"),
    ];
    for (what, events, expected) in cases {
        assert_eq!(after(events, Duration::ZERO), *expected, "{what}");
    }
}

#[test]
fn a_straggler_is_waited_for_as_long_as_further_sums_would_take() {
    let far = |at| after(&[At(100), Reply(0..34), At(at)], Duration::from_millis(40));
    assert_eq!(far(129), "0 queries, 0 sums, wait for 168");
    assert_eq!(far(169), "0 queries, 34 sums, wait for a reply");
}
