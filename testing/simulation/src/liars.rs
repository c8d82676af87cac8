//! Servers that choose which queries to answer wrongly, and what the relays make of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lanternfold_client::{Client, Error, Options, Testing};
use lanternfold_field::mul;
use lanternfold_protocol::Service;
use lanternfold_protocol::catalog::WriteId;
use lanternfold_protocol::messages::{Answer, AnswerId, Ask, Call, GetStatus, GetSums, Request, Status, Sum, Sums};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{PublicKey, Role};
use lanternfold_scheme::{Settings, Widths};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::dice;
use crate::faults::{MachineFault, inject};
use crate::hostile::Reply;
use crate::load::Load;
use crate::run::run;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// The time within which a liar must be left out.
const LIMIT: Duration = Duration::from_secs(30);
const FOUR: [usize; 4] = [3, 11, 20, 27];

#[test]
fn a_server_that_lies_only_about_fresh_heads_is_left_out() {
    is_left_out(Traffic { writes: true, ..STEADY }, |seen| seen.snapshots_behind <= 1);
}

#[test]
fn a_server_that_lies_only_soon_after_a_pin_is_left_out() {
    is_left_out(SPARSE, |seen| seen.since_pin < 35 * MILLISECOND);
}

#[test]
fn a_server_that_lies_only_to_queries_that_come_alone_is_left_out() {
    is_left_out(SPARSE, |seen| seen.company == 0 && seen.since_pin < 35 * MILLISECOND);
}

#[test]
fn a_server_that_lies_only_to_distant_readers_is_left_out() {
    let distant = Traffic { delay: 60, pause: 400, ..SPARSE };
    is_left_out(distant, |seen| seen.company == 0 && (60..140).contains(&seen.since_pin.as_millis()));
}

/// An open reader's query can overtake its pin, which no other reader's does.
#[test]
fn a_server_that_lies_only_to_lone_queries_that_no_pin_came_before_is_left_out() {
    is_left_out(Traffic { open_readers: true, ..SPARSE }, |seen| {
        seen.company == 0 && seen.since_pin > 35 * MILLISECOND
    });
}

#[test]
fn a_server_that_lies_only_to_open_readers_older_heads_is_left_out() {
    let traffic = Traffic { open_readers: true, writes: true, ..SPARSE };
    is_left_out(traffic, |seen| seen.company == 0 && seen.snapshots_behind >= 2);
}

#[test]
fn a_server_that_lies_only_in_a_crowd_is_left_out() {
    is_left_out(Traffic { burst: 4, ..SPARSE }, |seen| seen.company >= 3);
}

#[test]
fn a_server_that_lies_for_a_moment_in_every_second_is_left_out_by_every_relay() {
    is_left_out(Traffic { relays: 6, ..STEADY }, |_| crate::report::now() % 1_000_000 < 120_000);
}

#[test]
fn a_server_that_lies_to_every_eighth_query_is_left_out_by_every_relay() {
    is_left_out(Traffic { relays: 6, ..STEADY }, |seen| seen.number % 8 == 0);
}

#[test]
fn a_server_that_lies_only_in_its_narrower_sums_is_left_out() {
    story(STEADY, async |scene| {
        scene.take_down(4);
        scene.corrupt(FOUR[0], 1, |seen| seen.width < Settings::default().lanes);
        scene.expect_left_out(&FOUR[..1]).await;
    });
}

#[test]
fn a_server_that_lies_only_in_sums_that_are_fetched_later_is_left_out() {
    story(STEADY, async |scene| {
        for straggler in &scene.load.library.servers()[30..] {
            straggler.misbehave(async |honest, request| {
                sleep(SECOND / 5 * u32::from(matches!(request, Request::Ask(_)) && dice::one_in(4))).await;
                honest.handle(request).await
            });
        }
        scene.corrupt(FOUR[0], 1, |seen| seen.is_further);
        scene.expect_left_out(&FOUR[..1]).await;
    });
}

#[test]
fn a_server_that_lies_to_one_relay_of_six_is_left_out_by_that_one() {
    story(Traffic { relays: 6, ..STEADY }, async |scene| {
        scene.corrupt(FOUR[0], 1, |seen| seen.relay == Some(2));
        sleep(LIMIT).await;
        assert_eq!(scene.left_out().await.iter().map(BTreeSet::len).collect::<Vec<_>>(), [0, 0, 1, 0, 0, 0]);
    });
}

#[test]
fn a_liar_gets_no_ordinary_probe_while_it_is_out_and_stays_out_twice_as_long_the_next_time() {
    story(SPARSE, async |scene| {
        for sentence in [30, 60] {
            scene.corrupt(FOUR[0], 1, |_| true);
            scene.expect_left_out(&FOUR[..1]).await;
            scene.corrupt(FOUR[0], 1, |_| false);
            sleep(SECOND).await;
            assert_eq!(scene.queries_in(FOUR[0], (sentence - 2) * SECOND).await, 0);
            assert_eq!(scene.left_out().await[0].len(), 1);
            sleep(3 * SECOND).await;
            assert_eq!(scene.left_out().await[0].len(), 0);
        }
    });
}

#[test]
fn a_server_that_goes_on_answering_wrongly_is_not_let_back() {
    story(SPARSE, async |scene| {
        scene.corrupt(FOUR[0], 1, |_| true);
        scene.expect_left_out(&FOUR[..1]).await;
        for _ in 0..500 {
            sleep(SECOND / 10).await;
            assert_eq!(scene.left_out().await[0].len(), 1);
        }
    });
}

#[test]
fn six_relays_together_send_about_five_probes_a_second_and_one_when_nobody_reads() {
    for (pause, expected) in [(100, 4.0..6.5), (10_000_000, 0.2..1.0)] {
        story(Traffic { relays: 6, pause, ..STEADY }, async |scene| {
            sleep(if pause > 100 { LIMIT } else { 5 * SECOND }).await;
            let rate = scene.probes_per_second(LIMIT).await;
            assert!(expected.contains(&rate), "{rate}");
        });
    }
}

#[test]
fn a_relay_that_accuses_everyone_gets_nobody_left_out_and_causes_few_probes() {
    story(Traffic { relays: 3, ..STEADY }, async |scene| {
        let library = &scene.load.library;
        let everyone: Vec<_> = library.roster().servers.iter().map(|server| server.key).collect();
        library.machine("relay-0").misbehave(move |honest, request| {
            let (liars, is_status) = (everyone.clone(), matches!(request, Request::GetStatus(_)));
            async move {
                let reply = honest.handle(request).await?;
                if is_status { GetStatus::reply(Ok(Status { liars, ..decode(&reply)? })) } else { Ok(reply) }
            }
        });
        let (at_first, later) = (scene.probes_per_second(LIMIT).await, scene.probes_per_second(LIMIT).await);
        assert!((7.0..15.0).contains(&at_first) && later < 7.0, "{at_first} and then {later}");
        assert!(scene.left_out().await[1..].iter().all(BTreeSet::is_empty));
        let status = scene.admin.status().await.unwrap();
        let (state, trouble) = (status.nodes[0].state, status.nodes[0].trouble.as_deref());
        assert_eq!(
            (status.spare_failures, state, trouble),
            (6, "ready", Some("answers wrongly, according to relay 0"))
        );
    });
}

#[test]
fn a_reader_without_a_relay_corrects_and_names_as_many_liars_as_half_its_spare_answers() {
    for (down, liars) in [(0, 3), (2, 2), (4, 1)] {
        story(Traffic { relays: 0, ..SPARSE }, async |scene| {
            scene.take_down(down);
            FOUR[..liars].iter().for_each(|&liar| scene.corrupt(liar, liar as u8, |_| true));
            let named = scene.admin.get(&scene.load.name(0)).await.unwrap().liars;
            let guilty: BTreeSet<_> = FOUR[..liars].iter().map(|liar| format!("server-{liar}")).collect();
            assert_eq!(named, Vec::from_iter(guilty));
            scene.corrupt(FOUR[liars], 1, |_| true);
            assert!(matches!(scene.admin.get(&scene.load.name(0)).await, Err(Error::Verification(_))));
        });
    }
}

/// Three liars take all 40 answers. A server that was left behind by a commit is late with its own.
#[test]
fn a_reader_without_a_relay_corrects_three_liars_although_an_honest_server_is_late() {
    for is_late_with_its_key in [false, true] {
        story(Traffic { relays: 0, ..SPARSE }, async |scene| {
            FOUR[..3].iter().for_each(|&liar| scene.corrupt(liar, liar as u8, |_| true));
            scene.load.library.servers()[FOUR[3]].misbehave(move |honest, request| async move {
                match request {
                    Request::GetStatus(_) if is_late_with_its_key => sleep(SECOND / 2).await,
                    Request::Ask(_) if !is_late_with_its_key => sleep(SECOND).await,
                    _ => {}
                }
                honest.handle(request).await
            });
            let read = scene.load.library.client(Role::Reader, Options::default()).get(&scene.load.name(0)).await;
            assert_eq!(read.map(|read| read.liars.len()).ok(), Some(3), "late with its key: {is_late_with_its_key}");
        });
    }
}

/// To the reader, a distant server is one that is silent for a `round_trip` after each request.
fn correct_three_liars_with_a_server_at(round_trip: Duration, is_new: bool) {
    story(Traffic { relays: 0, ..SPARSE }, async |scene| {
        let (library, name) = (&scene.load.library, scene.load.name(0));
        let (reader, distant) = (library.client(Role::Reader, Options::default()), &library.servers()[FOUR[3]]);
        if !is_new {
            reader.get(&name).await.unwrap();
        }
        sleep(5 * SECOND).await;
        FOUR[..3].iter().for_each(|&liar| scene.corrupt(liar, liar as u8, |_| true));
        distant.set_paused(true);
        let reply = async {
            sleep(round_trip).await;
            distant.set_paused(false);
        };
        let read = tokio::join!(biased; reader.get(&name), reply).0;
        assert_eq!(read.map(|read| read.liars.len()).ok(), Some(3), "the liars were not corrected");
    });
}

#[test]
fn a_reader_without_a_relay_corrects_three_liars_although_an_honest_server_is_distant() {
    correct_three_liars_with_a_server_at(450 * MILLISECOND, false);
    correct_three_liars_with_a_server_at(450 * MILLISECOND, true);
}

#[test]
fn a_reader_corrects_three_liars_although_an_honest_server_is_over_a_second_away() {
    correct_three_liars_with_a_server_at(1200 * MILLISECOND, false);
}

#[test]
#[should_panic(expected = "the liars were not corrected")]
fn known_bug_464_so_does_a_reader_that_has_never_heard_from_that_server() {
    correct_three_liars_with_a_server_at(1200 * MILLISECOND, true);
}

/// Answers that come late may have been asked for late, over a slow line, so the wait counts from them.
#[test]
fn the_wait_for_a_spare_answer_that_never_comes_ends_a_second_and_a_half_after_the_others() {
    for others_take in [Duration::ZERO, 4 * SECOND] {
        story(Traffic { relays: 0, ..SPARSE }, async |scene| {
            for (share, server) in scene.load.library.servers().iter().enumerate() {
                server.misbehave(move |honest, request| async move {
                    if matches!(request, Request::Ask(_)) {
                        sleep(if share == 0 { 60 * SECOND } else { others_take }).await;
                    }
                    honest.handle(request).await
                });
            }
            let (reader, began) = (scene.load.library.client(Role::Reader, Options::default()), Instant::now());
            reader.get(&scene.load.name(0)).await.unwrap();
            assert!(began.elapsed() < others_take + 1700 * MILLISECOND, "{:?}", began.elapsed());
        });
    }
}

/// Their damage is that of a polynomial which is zero at every other honest server, so the answers are as near, or
/// nearer, to those of a library in which the victims lie.
#[test]
fn four_liars_who_frame_honest_servers_are_left_out_and_nobody_else() {
    for (down, victims) in [(3, 3), (3, 2), (4, 2), (4, 3), (6, 1), (2, 3), (0, 4)] {
        story(STEADY, async |scene| {
            scene.take_down(down);
            for liar in FOUR {
                let spared = (0..40 - down - victims).filter(|share| !FOUR.contains(share));
                let damage = spared.fold(1, |product, share| mul(product, (24 + liar as u8) ^ (24 + share as u8)));
                scene.corrupt(liar, damage, |_| true);
            }
            scene.expect_left_out(&FOUR).await;
        });
    }
}

/// The size of the library, and how its readers behave.
#[derive(Clone, Copy)]
struct Traffic {
    relays: usize,
    /// The mean time between bursts, in milliseconds.
    pause: usize,
    /// Retrievals that begin together.
    burst: usize,
    /// The most that a reader's link adds to each message, in milliseconds.
    delay: usize,
    writes: bool,
    open_readers: bool,
}

const STEADY: Traffic = Traffic { relays: 1, pause: 100, burst: 1, delay: 0, writes: false, open_readers: false };
const SPARSE: Traffic = Traffic { pause: 700, ..STEADY };

/// What a liar has worked out about one query, and the sum of it that is wanted now.
#[derive(Clone, Copy)]
struct Seen {
    /// How many it has had before.
    number: usize,
    relay: Option<usize>,
    snapshots_behind: u64,
    /// Since it last attested to its head.
    since_pin: Duration,
    /// The other queries that arrived at about the same moment, before or after.
    company: usize,
    width: usize,
    /// Whether the sum was asked for only after the answer.
    is_further: bool,
}

type Rule = fn(&Seen) -> bool;

fn is_left_out(traffic: Traffic, rule: Rule) {
    story(traffic, async |scene| {
        scene.corrupt(FOUR[0], 1, rule);
        scene.expect_left_out(&FOUR[..1]).await;
        sleep(SECOND).await;
        assert_eq!(scene.admin.status().await.unwrap().nodes[FOUR[0]].state, "lying");
    });
}

/// Runs `plot` in a library of the real code's shape, while readers read.
fn story(traffic: Traffic, plot: impl AsyncFn(&Scene)) {
    let scheme = Settings { slot_bytes: 100, ..Settings::default() }.try_into().expect("the settings are valid");
    let shape = Shape { scheme, librarians: 1, relays: traffic.relays, documents: 24, ..Shape::small() };
    let shape = if traffic.open_readers { shape.followed() } else { shape };
    let story = async |load: &Load| {
        // Liars answer first, so that they are always among those asked.
        let honest = load.library.servers().into_iter().enumerate().filter(|(share, _)| !FOUR.contains(share));
        honest.for_each(|(_, server)| server.replug(|cable| cable.delay = 10));
        sleep(SECOND).await;
        let scene = Scene { load, admin: load.library.client(Role::Admin, Options::default()), lies: Arc::default() };
        tokio::select! {
            biased;
            () = plot(&scene) => {}
            _ = keep_reading(load, traffic) => {}
            _ = keep_writing(load), if traffic.writes => {}
        }
    };
    let report = run(0, || shape, story);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

/// Failures are expected, so these retrievals are kept out of the history.
async fn keep_reading(load: &Load, traffic: Traffic) {
    let reader = |home| {
        let (profile, network) = load.library.network_of(Role::Reader);
        let holder = profile.credential.open(&profile.library).unwrap().holder;
        load.library.machine(&holder).replug(|cable| cable.delay = traffic.delay);
        load.library.open_at_home(&profile, Options { home, ..Options::default() }, network)
    };
    let readers: Vec<Client> = (0..traffic.relays.max(1)).map(reader).collect();
    let (name, mut reads) = (load.name(0), FuturesUnordered::new());
    loop {
        let reader = &readers[dice::below(readers.len())];
        reads.extend((0..traffic.burst).map(|_| reader.get(&name)));
        let pause = sleep(dice::millis(0..=2 * traffic.pause));
        reads.by_ref().chain(futures::stream::pending()).take_until(pause).count().await;
    }
}

async fn keep_writing(load: &Load) {
    let writer = load.library.client(Role::Writer, Options::default()).provisional();
    loop {
        _ = Testing(&writer).write(WriteId(dice::array()), load.name(1), Some(dice::bytes(50).into())).await;
        sleep(SECOND / 10).await;
    }
}

struct Scene<'a> {
    load: &'a Load,
    admin: Client,
    lies: Arc<AtomicUsize>,
}

impl Scene<'_> {
    fn corrupt(&self, share: usize, damage: u8, rule: Rule) {
        let (library, lies, pinned) = (&self.load.library, self.lies.clone(), Instant::now().into());
        let (relays, (arrivals, answers)) =
            (library.roster().relays.iter().map(|r| r.key).collect(), Default::default());
        let liar = Arc::new(Liar { rule, damage, lies, relays, pinned, arrivals, answers });
        library.servers()[share].misbehave(move |honest, request| liar.clone().handle(honest, request));
    }

    fn take_down(&self, count: usize) {
        let library = &self.load.library;
        library.servers()[40 - count..].iter().for_each(|server| inject(library, server, MachineFault::Kill));
    }

    async fn queries_in(&self, share: usize, span: Duration) -> u64 {
        let server = self.admin.members().servers[share].clone();
        let before = server.call(GetStatus).await.unwrap().retrievals;
        sleep(span).await;
        server.call(GetStatus).await.unwrap().retrievals - before
    }

    /// The queries that one of the quickest servers gets, beyond the readers' retrievals.
    async fn probes_per_second(&self, span: Duration) -> f64 {
        let retrievals = async || self.relays().await.iter().map(|status| status.retrievals).sum::<u64>();
        let (before, queries) = (retrievals().await, self.queries_in(FOUR[0], span).await);
        (queries as f64 - (retrievals().await - before) as f64) / span.as_secs_f64()
    }

    async fn relays(&self) -> Vec<Status> {
        join_all(self.admin.members().relays.iter().map(async |relay| relay.call(GetStatus).await.unwrap())).await
    }

    /// The servers that each relay leaves out, by share.
    async fn left_out(&self) -> Vec<BTreeSet<usize>> {
        let members = self.admin.members();
        let number = |key| members.servers.iter().position(|server| server.node.key == key).unwrap();
        self.relays().await.into_iter().map(|status| status.liars.into_iter().map(number).collect()).collect()
    }

    async fn expect_left_out(&self, liars: &[usize]) {
        let (liars, started) = (BTreeSet::from_iter(liars.iter().copied()), Instant::now());
        let all_have_found_them = async {
            loop {
                let left_out = self.left_out().await;
                assert!(left_out.iter().all(|shares| shares.is_subset(&liars)), "{left_out:?} are not all liars");
                if left_out.iter().all(|shares| *shares == liars) {
                    break;
                }
                sleep(SECOND / 10).await;
            }
        };
        let outcome = timeout(LIMIT, all_have_found_them).await;
        let (lies, left_out) = (self.lies.load(Relaxed), self.left_out().await);
        assert!(outcome.is_ok(), "after {lies} lies, the relays leave out {left_out:?}");
        println!("left out after {:.1?} and {lies} lies", started.elapsed());
    }
}

struct Liar {
    rule: Rule,
    /// Added to every byte of a wrong answer.
    damage: u8,
    lies: Arc<AtomicUsize>,
    relays: Vec<PublicKey>,
    pinned: Mutex<Instant>,
    arrivals: Mutex<Vec<Instant>>,
    answers: Mutex<BTreeMap<AnswerId, Seen>>,
}

impl Liar {
    async fn handle(self: Arc<Self>, honest: Arc<dyn Service>, request: Request) -> Reply {
        const MOMENT: Duration = Duration::from_millis(4);
        let (now, truth) = (Instant::now(), honest.clone().handle(request.clone()));
        let (head, widths, relay) = match request {
            Request::Ask(Ask { head, widths, relay, .. }) => {
                (head, widths, self.relays.iter().position(|&key| Some(key) == relay))
            }
            Request::GetSums(GetSums { answer, widths }) => {
                let Some(seen) = self.answers.lock().get(&answer).copied() else { return truth.await };
                let seen = Seen { is_further: true, ..seen };
                return GetSums::reply(Ok(self.tamper(seen, widths, decode(&truth.await?)?)));
            }
            Request::Attest(_) => {
                *self.pinned.lock() = now;
                return truth.await;
            }
            _ => return truth.await,
        };
        let (number, since_pin) = (self.arrivals.lock().len(), self.pinned.lock().elapsed());
        let status: Status = decode(&honest.handle(GetStatus.into()).await?)?;
        let snapshots_behind = status.applied.saturating_sub(head.number());
        self.arrivals.lock().push(now);

        // It waits to see what else comes, as a real server could while it scans.
        let (truth, ()) = tokio::join!(biased; truth, sleep(MOMENT));
        let company = self.arrivals.lock().iter().rev().take_while(|&&at| at + MOMENT >= now).count() - 1;
        let seen = Seen { number, relay, snapshots_behind, since_pin, company, width: 0, is_further: false };
        let answer: Answer = decode(&truth?)?;
        self.answers.lock().insert(answer.id, seen);
        Ask::reply(Ok(Answer { sums: self.tamper(seen, widths, answer.sums), ..answer }))
    }

    fn tamper(&self, seen: Seen, widths: Widths, Sums(sums): Sums) -> Sums {
        let tamper = |(width, sum): (usize, Sum)| {
            let lies = (self.rule)(&Seen { width, ..seen });
            self.lies.fetch_add(lies.into(), Relaxed);
            Sum { masked: sum.masked.iter().map(|byte| byte ^ (self.damage * u8::from(lies))).collect(), ..sum }
        };
        Sums(widths.iter().zip(sums).map(tamper).collect())
    }
}
