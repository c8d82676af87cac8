use std::collections::VecDeque;

use super::*;

#[derive(Clone, Copy)]
enum Event {
    /// So many come to a line, with this ticket. Those of line `h` are hedges.
    Come(usize, char, u32),
    /// So many that have places finish, or give up.
    Finish(usize),
    GiveUp(usize),
    Wait(u64),
}
use Event::*;

/// A round is 800 ms. A burst is over after 1.5 s, and a queue that stands keeps nobody for 100 ms.
fn limits(first_places: usize, most_places: usize) -> Limits {
    let (round, standing_wait) = (Duration::from_millis(800), Some(Duration::from_millis(100)));
    Limits { round, easy_round: round, standing_wait, ..Limits::of_a_scan(first_places, most_places) }
}

/// For each line, how many have places, wait, and were turned away.
fn after(events: &[Event]) -> String {
    let mut rules = Rules::new(limits(48, 200));
    let (mut now, mut placed, mut turned_away) = (Instant::now(), VecDeque::new(), Vec::new());
    for &event in events {
        let times = match event {
            Come(times, ..) | Finish(times) | GiveUp(times) => times,
            Wait(milliseconds) => {
                now += Duration::from_millis(milliseconds);
                continue;
            }
        };
        for _ in 0..times {
            match event {
                Come(_, line, ticket) => {
                    _ = rules.arrive(Claim { line, ticket, is_hedge: line == 'h', deadline: now }, now)
                }
                _ => rules.leave(placed.pop_front().unwrap(), matches!(event, Finish(_)), now),
            }
            while let Some((entry, verdict)) = rules.next_verdict(now) {
                if verdict == Verdict::GoAhead { placed.push_back(entry) } else { turned_away.push(entry.line) }
            }
        }
    }
    let describe = |(name, line): (&char, &Line<char>)| {
        let turned_away = turned_away.iter().filter(|&line| line == name).count();
        format!("{name} {}/{}/{turned_away}", line.placed.len(), line.waiting.len())
    };
    rules.lines.iter().map(describe).collect::<Vec<_>>().join(", ")
}

#[test]
fn the_table_of_cases() {
    let (a, b, c) = (|count| Come(count, 'a', 5), |count| Come(count, 'b', 5), |count| Come(count, 'c', 5));
    let cases: &[(&str, &[Event], &str)] = &[
        ("an idle queue has its spare places", &[a(60)], "a 48/12/0"),
        ("work that takes half a round nearly doubles them", &[a(200), Wait(400), Finish(48)], "a 84/68/0"),
        ("but not past the most", &[a(348), Wait(10), Finish(48)], "a 200/100/0"),
        ("work that takes a round earns no more", &[a(110), Wait(800), Finish(48)], "a 43/19/0"),
        ("work that is given up late earns hardly any", &[a(58), Wait(800), GiveUp(48)], "a 5/5/0"),
        ("and that is forgotten once all have left", &[a(1), Wait(900), GiveUp(1), a(48)], "a 48/0/0"),
        ("a line that holds every place keeps nobody out", &[a(100), b(1)], "a 48/52/0, b 1/0/0"),
        ("a second line gets its half", &[a(100), b(100)], "a 48/52/0, b 24/76/0"),
        ("and a third its third", &[a(100), b(100), c(100)], "a 48/52/0, b 24/76/0, c 16/84/0"),
        (
            "hedges wait for all others",
            &[a(12), b(12), c(12), Come(12, 'd', 5), Come(1, 'h', 5), a(1), GiveUp(1)],
            "a 12/0/0, b 12/0/0, c 12/0/0, d 12/0/0, h 0/1/0",
        ),
        ("a burst is refused nothing, however large", &[a(999), Wait(1500), a(999)], "a 48/1950/0"),
        ("nor is a queue that then grows a little", &[a(999), Wait(2900), a(32)], "a 48/983/0"),
        ("one that grows further keeps only the newest", &[a(999), Wait(1501), a(33)], "a 48/33/951"),
        ("and those only for a moment", &[a(999), Wait(1501), a(33), Wait(100), a(1)], "a 48/1/984"),
        ("a line that holds nothing still gets its share", &[a(999), Wait(1501), a(33), b(9)], "a 48/33/951, b 9/0/0"),
        ("hedges make no queue stand", &[a(999), Wait(1501), Come(99, 'h', 5)], "a 48/951/0, h 24/75/0"),
    ];
    let outcomes = cases.iter().map(|&(what, events, expected)| (what, after(events), expected));
    assert_eq!(Vec::from_iter(outcomes.filter(|(_, outcome, expected)| outcome != expected)), []);
}

/// A queue of 8 places that stands. Lines 0 to 7 hold them, and line 8 has had 33 turned away.
fn standing() -> (Rules<u8>, Vec<Entry<u8>>, Instant) {
    let (mut rules, mut now) = (Rules::new(limits(8, 8)), Instant::now());
    let holders = Vec::from_iter((0..8).map(|line| come(&mut rules, line, 0, now)));
    come(&mut rules, 9, 0, now);
    now += QUEUE_WAIT;
    assert!(!rules.wards_off(8, now));
    (0..33).for_each(|_| _ = come(&mut rules, 8, 0, now));
    now += Duration::from_millis(100);
    while rules.next_verdict(now).is_some() {}
    assert!(rules.is_standing(now) && rules.counts() == Counts { placed: 8, waiting: 0 });
    (rules, holders, now)
}

fn come(rules: &mut Rules<u8>, line: u8, ticket: u32, now: Instant) -> Entry<u8> {
    let entry = rules.arrive(Claim { line, ticket, is_hedge: false, deadline: now }, now);
    while rules.next_verdict(now).is_some() {}
    entry
}

#[test]
fn a_queue_that_stands_serves_by_backlog_then_by_ticket_and_then_the_newest() {
    let (mut rules, holders, now) = standing();
    for (line, ticket) in [(10, 5), (12, 5), (13, 3), (8, 0)] {
        come(&mut rules, line, ticket, now);
    }
    let next = |&holder| {
        rules.leave(holder, true, now);
        rules.next_verdict(now).map(|(entry, _)| entry.line)
    };
    assert_eq!(Vec::from_iter(holders.iter().filter_map(next)), [13, 12, 10, 8]);
}

#[test]
fn only_a_queue_that_stands_wards_off_and_it_stands_until_it_has_shed_nothing_for_a_while() {
    let (mut rules, _, now) = standing();
    assert!(!rules.wards_off(10, now), "nobody waits");
    come(&mut rules, 10, 0, now);
    let later = now + QUEUE_WAIT / 2;
    assert!(rules.wards_off(10, later) && rules.is_standing(now + QUEUE_WAIT));
    assert!(!rules.wards_off(10, later + QUEUE_WAIT));
}

#[test]
fn a_queue_is_slow_after_half_a_round_and_full_only_once_many_have_waited() {
    let strain_of = |lines: u8, full_after: Option<u64>, claims: u8, milliseconds| {
        let mut rules = Rules::new(Limits { full_after: full_after.map(Duration::from_millis), ..limits(10, 10) });
        let now = Instant::now();
        let claim = |nth: u8| Claim { line: nth % lines, ticket: 0, is_hedge: false, deadline: now };
        (0..claims).for_each(|nth| _ = rules.arrive(claim(nth), now));
        while rules.next_verdict(now).is_some() {}
        rules.strain(now + Duration::from_millis(milliseconds))
    };
    let strain = |full_after, claims, milliseconds| strain_of(10, full_after, claims, milliseconds);
    assert_eq!([strain(Some(200), 0, 900), strain(Some(200), 99, 199), strain(Some(200), 42, 400)], [Strain::Easy; 3]);
    assert_eq!([strain(Some(200), 1, 401), strain(None, 99, 900)], [Strain::Slow; 2]);
    assert_eq!(strain(Some(200), 43, 200), Strain::Full);
    assert_eq!([1, 2, 3].map(|lines| strain_of(lines, Some(200), 99, 900)), [Strain::Crowded; 3]);
}

#[test]
fn while_the_servers_are_full_only_a_line_that_has_just_begun_gets_in() {
    let (mut rules, now) = (Rules::new(limits(10, 10)), Instant::now());
    let claim = |line, is_hedge| Claim { line, ticket: 0, is_hedge, deadline: now };
    let first = rules.arrive(claim('a', false), now);
    // What it brings later does not renew its time, even if it takes the first back.
    rules.arrive(claim('a', false), now + RELAY_ROUND / 2);
    rules.leave(first, false, now + RELAY_ROUND / 2);
    let barred = |strain, after| {
        [claim('a', false), claim('b', false), claim('a', true)].map(|it| rules.is_barred(it, strain, now + after))
    };
    assert_eq!(barred(Strain::Easy, RELAY_ROUND), [false; 3]);
    assert_eq!([Strain::Slow, Strain::Crowded].map(|it| barred(it, RELAY_ROUND)), [[false, false, true]; 2]);
    assert_eq!(barred(Strain::Full, RELAY_ROUND / 2), [false, true, true]);
    assert_eq!(barred(Strain::Full, RELAY_ROUND), [true; 3]);
    (0..CHANCE_GROWTH).for_each(|_| _ = rules.arrive(claim('a', false), now));
    assert!(rules.is_barred(claim('b', false), Strain::Crowded, now + RELAY_ROUND));
}
