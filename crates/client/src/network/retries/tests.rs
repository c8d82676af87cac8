//! Each case says what every route does, and which attempts must then begin when.

use Conduct::*;

use super::*;

const FOLD: u64 = 320 << 10;
const TICK_MS: u64 = 10;

/// What a route does, in milliseconds after its attempt has begun. Unless it is silent, it pins at once.
#[derive(Clone)]
enum Conduct {
    Answers(u64),
    Refuses(u64, Refusal),
    /// Shows signs of life, and nothing else.
    Holds,
    Silent,
    /// Sends so many KiB a second, and has answered after so many KiB.
    Sends(u64, u64),
}

#[derive(Default)]
struct World {
    relays: Vec<Conduct>,
    servers: Option<Conduct>,
    are_busy: bool,
    /// Those who have told the device's earlier reads of overload.
    witnesses: usize,
    trickles_from: Option<u64>,
    /// The folds that the device awaits, beside this operation's.
    others_due: u64,
    /// How long after each report of an outage it is refuted, and by which relay.
    refuted: Option<(u64, usize)>,
}

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn outage() -> Refusal {
    Refusal::Unavailable("7 are down".into())
}

fn world(relays: &[Conduct], servers: Option<Conduct>) -> World {
    World { relays: relays.to_vec(), servers, ..World::default() }
}

/// Such as `0@0 S@1500 ok@1600`: the relays by number and the servers as they are tried, and the outcome.
fn story(world: &World) -> String {
    let (mut retries, mut told, mut reported) = (Retries::new(ms(20_000)), Vec::new(), None);
    let mut attempts: Vec<(Option<usize>, u64, &Conduct)> = Vec::new();
    for now in (0..).step_by(TICK_MS as usize) {
        let rate = |(.., conduct): &(_, _, &Conduct)| if let Sends(rate, _) = conduct { *rate << 10 } else { 0 };
        retries.advance(
            ms(now),
            attempts.iter().map(rate).sum::<u64>() * TICK_MS / 1000,
            FOLD * (1 + world.others_due),
        );
        for (number, &(_, began, conduct)) in attempts.iter().enumerate() {
            match conduct {
                Answers(after) if now - began >= *after => return format!("{} ok@{now}", told.join(" ")),
                Sends(rate, all) if rate * (now - began) / 1000 >= *all => {
                    return format!("{} ok@{now}", told.join(" "));
                }
                Refuses(after, why) if now - began == *after => {
                    retries.reach(number, Phase::Refused(why.clone()));
                    if *why == outage() {
                        reported = Some(now);
                    }
                }
                _ => {}
            }
        }
        let attempt_by = |attempts: &[(_, _, _)], relay| attempts.iter().rposition(|it| it.0 == Some(relay));
        if let Some((_, relay)) = world.refuted.filter(|&(after, _)| reported.is_some_and(|at| at + after == now)) {
            retries.note_quorum(attempt_by(&attempts, relay), true);
        }
        loop {
            let is_untried =
                |&relay: &usize| attempt_by(&attempts, relay).is_none_or(|at| *retries.phase(at) == Phase::Withdrawn);
            let untried = (0..world.relays.len()).find(is_untried);
            let known = |&(_, began, conduct): &(_, u64, &Conduct)| Relay {
                silence: ms(if let Silent = conduct { now - began } else { 0 }),
                ..Relay::default()
            };
            let mut situation = Situation {
                relays: attempts.iter().map(known).collect(),
                has_untried_relay: untried.is_some(),
                has_untried_last_resort: world.servers.is_some() && attempts.iter().all(|it| it.0.is_some()),
                servers_are_busy: world.are_busy,
                witnesses: world.witnesses,
                until_trickling: world
                    .trickles_from
                    .map(|from| (0, ms(from).saturating_sub(ms(now))))
                    .filter(|_| now > 0),
                is_line_full: false,
                pin_patience: ms(50),
            };
            let relay = match retries.next(&situation) {
                Next::TryRelay => untried,
                Next::TryProvenRoute => world.refuted.map(|(_, relay)| relay),
                Next::TryLastResort => None,
                Next::CheckRoster => {
                    retries.note_roster_checked();
                    continue;
                }
                Next::Wait(_) => break,
                Next::GiveUp => return format!("{} {:?}@{now}", told.join(" "), retries.reason()),
            };
            let conduct = relay.map_or_else(|| world.servers.as_ref().unwrap(), |relay| &world.relays[relay]);
            let number = retries.begin(relay.is_none());
            told.push(format!("{}@{now}", relay.map_or("S".into(), |relay| relay.to_string())));
            attempts.push((relay, now, conduct));
            situation.relays.push(Relay::default());
            assert!(matches!(conduct, Silent) || retries.note_pinned(number, &situation));
            retries.note_sending(number);
        }
    }
    unreachable!("there is a cap")
}

fn check<const N: usize>(cases: [(World, &str); N]) {
    let (stories, expected): (Vec<_>, Vec<_>) = cases.iter().map(|(world, expected)| (story(world), *expected)).unzip();
    assert_eq!(stories, expected);
}

#[test]
fn it_hedges_on_silence_and_keeps_what_is_late() {
    let sound = || Answers(100);
    check([
        (world(&[Answers(1400), sound()], None), "0@0 ok@1400"),
        (world(&[Silent, sound()], None), "0@0 1@50 ok@150"),
        (world(&[Holds, sound()], None), "0@0 1@1500 ok@1600"),
        (world(&[Answers(3600), Answers(3600), sound()], Some(sound())), "0@0 1@1500 ok@3600"),
        (world(&[Holds], Some(sound())), "0@0 S@1500 ok@1600"),
        (world(&[Refuses(10, Refusal::Malformed), sound()], None), "0@0 1@10 ok@110"),
        (world(&[Holds, Holds, Holds, Holds, sound()], None), "0@0 1@1500 2@5000 3@6500 4@10000 ok@10100"),
    ]);
}

#[test]
fn bytes_that_are_due_count_as_progress_and_no_others_do() {
    let (filler, sound) = (|rate| Sends(rate, u64::MAX), || Answers(100));
    check([
        (world(&[Sends(50, 256), sound()], None), "0@0 ok@5120"),
        (World { others_due: 7, ..world(&[Sends(120, 8 * 256), sound()], None) }, "0@0 ok@17070"),
        (world(&[filler(50), sound()], None), "0@0 1@7900 ok@8000"),
        (world(&[filler(5000), sound()], None), "0@0 1@1570 ok@1670"),
        (world(&[filler(1), sound()], None), "0@0 1@1540 ok@1640"),
    ]);
}

#[test]
fn the_cap_follows_from_the_bytes_due() {
    check([
        (world(&[Holds], Some(Holds)), "0@0 S@1500 TimedOut@20000"),
        (world(&[Sends(16, u64::MAX)], None), "0@0 TimedOut@40000"),
        (world(&[Sends(8, 256)], None), "0@0 ok@32000"),
        (World { others_due: 1000, ..world(&[Sends(16, u64::MAX)], None) }, "0@0 TimedOut@620000"),
    ]);
}

#[test]
fn two_witnesses_of_overload_end_the_hedging() {
    let (full, broken, sound) = (|| Refuses(10, Refusal::Busy), || Refuses(10, Refusal::Broken), || Answers(100));
    let busy = |world| World { are_busy: true, ..world };
    check([
        (busy(world(&[full(), full(), sound()], Some(sound()))), "0@0 1@10 Busy@20"),
        (busy(world(&[full()], Some(sound()))), "0@0 Busy@10"),
        (busy(world(&[broken()], Some(sound()))), "0@0 S@10 ok@110"),
        (world(&[full()], Some(sound())), "0@0 S@10 ok@110"),
        (world(&[full(), full(), sound()], Some(sound())), "0@0 1@10 Busy@20"),
        (world(&vec![broken(); 9], Some(sound())), "0@0 1@10 2@20 3@30 4@40 S@50 ok@150"),
    ]);
}

#[test]
fn two_that_have_told_earlier_reads_end_it_too_and_one_does_not() {
    let (full, sound) = (|| Refuses(10, Refusal::Busy), || Answers(100));
    let told = |witnesses, relays: &[Conduct]| World { witnesses, ..world(relays, Some(sound())) };
    check([
        (told(1, &[Answers(3000), sound()]), "0@0 1@1500 ok@1600"),
        (told(2, &[Answers(3000), sound()]), "0@0 ok@3000"),
        (told(2, &[Holds, sound()]), "0@0 1@5000 ok@5100"),
        (told(2, &[Silent, sound()]), "0@0 1@50 ok@150"),
        (told(2, &[full(), sound()]), "0@0 1@10 ok@110"),
        (told(1, &[full(), Refuses(10, Refusal::Broken)]), "0@0 1@10 S@20 ok@120"),
        (told(2, &[full(), Refuses(10, Refusal::Broken)]), "0@0 1@10 Busy@20"),
    ]);
}

#[test]
fn a_relay_that_trickles_draws_one_hedge_and_runs_on() {
    let trickling = |relays: &[Conduct]| World { trickles_from: Some(800), ..world(relays, Some(Answers(100))) };
    check([
        (trickling(&[Sends(60, 256), Answers(100)]), "0@0 1@800 ok@900"),
        (trickling(&[Sends(60, 256), Sends(60, 256), Answers(100)]), "0@0 1@800 ok@4270"),
    ]);
}

#[test]
fn a_relay_that_had_no_room_for_a_hedge_is_tried_once_more_when_the_first_has_refused() {
    let full = |after| Refuses(after, Refusal::Busy);
    let busy = |relays: &[Conduct]| World { are_busy: true, ..world(relays, Some(Answers(100))) };
    check([
        (busy(&[full(3000), full(2000), Answers(100)]), "0@0 1@1500 1@3500 Busy@5500"),
        (busy(&[full(3000), full(10)]), "0@0 1@1500 1@3000 Busy@3010"),
        (busy(&[Answers(4000), full(10)]), "0@0 1@1500 ok@4000"),
    ]);
}

#[test]
fn word_of_an_outage_stands_unless_a_route_shows_enough_servers() {
    let accuser = || Refuses(1400, outage());
    let refuted = |after, relay, world| World { refuted: Some((after, relay)), ..world };
    check([
        (world(&[accuser(), Holds], None), r#"0@0 1@2200 Unavailable("7 are down")@3900"#),
        (world(&[accuser()], None), r#"0@0 Unavailable("7 are down")@3900"#),
        (refuted(100, 2, world(&[accuser(), accuser(), Answers(6000)], None)), "0@0 2@1500 1@3000 ok@7500"),
        (refuted(100, 0, world(&[accuser()], None)), r#"0@0 0@1510 Unavailable("no relay could be used")@3010"#),
        (
            refuted(100, 1, world(&[Refuses(10, Refusal::Denied("expired".into())), accuser()], None)),
            r#"0@0 1@10 1@1520 Unavailable("no relay could be used")@3020"#,
        ),
        (refuted(1600, 1, world(&[accuser(), Sends(50, 256)], None)), "0@0 1@2200 ok@7320"),
    ]);
}

#[test]
fn a_page_tries_relays_that_were_all_reset_once_more_and_reports_what_the_last_routes_said() {
    let (reset, unusable) = (|after| Refuses(after, Refusal::Broken), r#"Unavailable("no relay could be used")"#);
    check([
        (world(&[reset(10), reset(10)], None), &format!("0@0 1@10 0@30 1@40 {unusable}@50")),
        (world(&[reset(2000)], None), &format!("0@0 {unusable}@2000")),
        (world(&[reset(10), Refuses(10, Refusal::Malformed)], None), "0@0 1@10 Malformed@20"),
    ]);
}

#[test]
fn fresh_starts_are_few_and_make_no_attempt_younger() {
    let mut retries = Retries::new(ms(20_000));
    let number = retries.begin(false);
    let pauses = Vec::from_iter(std::iter::from_fn(|| retries.pause_after(number, &Refusal::UnknownKey)));
    assert_eq!((pauses.len(), pauses[0], pauses.iter().sum::<Duration>().as_secs()), (24, ms(0), 21));
    for (step, phase) in [Phase::Working, Phase::Downloading].into_iter().cycle().take(5).enumerate() {
        retries.advance(ms(1000) * step as u32, 0, 0);
        retries.reach(number, phase);
    }
    assert!(retries.is_late(number));
}

#[test]
fn the_devices_own_work_counts_against_no_relay() {
    let mut retries = Retries::new(ms(20_000));
    let number = retries.begin(false);
    retries.note_preparing(number, true);
    retries.advance(ms(5000), 0, 0);
    retries.note_preparing(number, false);
    retries.advance(ms(6400), 0, 0);
    assert!(!retries.is_late(number));
    retries.advance(ms(6500), 0, 0);
    assert!(retries.is_late(number));
}

/// Otherwise each hedge's own pin would make it stand back again.
#[test]
fn an_attempt_that_is_late_stays_late_whatever_bytes_come() {
    let mut retries = Retries::new(ms(20_000));
    let number = retries.begin(false);
    retries.reach(number, Phase::Downloading);
    retries.advance(ms(1500), 0, FOLD);
    retries.advance(ms(1510), FOLD, FOLD);
    assert!(retries.is_late(number));
}

#[test]
fn a_relay_that_was_full_a_whole_wait_ago_is_tried_again_but_only_once() {
    let mut retries = Retries::new(ms(20_000));
    let mut may_be_tried_again = |refused_at| {
        let number = retries.begin(false);
        retries.advance(ms(refused_at), 0, FOLD);
        retries.reach(number, Phase::Refused(Refusal::Busy));
        Vec::from_iter((0..=number).filter(|&at| *retries.phase(at) == Phase::Withdrawn))
    };
    assert_eq!([3000, 5900, 6700, 10_000].map(&mut may_be_tried_again), [vec![], vec![], vec![0], vec![0]]);
}

/// One attempt by the only relay has pinned, and the servers are yet to be tried.
fn pinned() -> (Retries, Situation) {
    let situation = Situation { relays: vec![Relay::default()], has_untried_last_resort: true, ..Situation::default() };
    let mut retries = Retries::new(ms(20_000));
    let number = retries.begin(false);
    retries.advance(ms(0), 0, FOLD);
    retries.note_pinned(number, &situation);
    (retries, situation)
}

#[test]
fn a_line_that_is_full_of_what_is_due_draws_no_hedge_and_filler_beyond_that_does() {
    let (mut retries, situation) = pinned();
    let situation = Situation { is_line_full: true, ..situation };
    let hedged = (1..).find(|second| {
        retries.excuse_crowding(ms(1000));
        retries.advance(ms(1000 * second), SLOWEST_LINE, FOLD);
        !matches!(retries.next(&situation), Next::Wait(_))
    });
    assert_eq!(hedged, Some(FOLD / SLOWEST_LINE + 2));
}

#[test]
fn a_pause_uses_up_no_time_and_no_route() {
    let (mut retries, _) = pinned();
    retries.excuse_pause(ms(60_000));
    retries.advance(ms(60_100), 0, FOLD);
    assert_eq!((retries.time_left(), retries.is_late(0)), (ms(19_900), false));
    retries.reach(0, Phase::Refused(Refusal::Broken));
    assert_eq!(*retries.phase(0), Phase::Withdrawn);
}

#[test]
fn a_full_line_puts_off_a_rumour_but_not_a_routes_word_that_it_has_found_too_few() {
    for (ground, left) in [(Ground::Status, 2500), (Ground::Word, 500)] {
        let (mut retries, _) = pinned();
        retries.note_rumour(ground);
        retries.excuse_crowding(ms(2000));
        retries.advance(ms(2000), 2 * SLOWEST_LINE, FOLD);
        assert_eq!(retries.time_left(), ms(left));
    }
}

#[test]
fn a_page_asks_again_when_no_route_has_answered_or_refused() {
    check([(world(&[Holds], None), "0@0 0@6510 0@13020 0@19530 TimedOut@20000")]);
}
