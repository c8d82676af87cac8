//! More searches or long reads than the servers can scan, beside plain reads. Each kind has a scan of its own here, so
//! plain reads can suffer only by the queues.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, pending, ready};
use lanternfold_client::{Cause, Class, Client, Error, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::burden::{Burden, Kind, Strain};
use lanternfold_protocol::catalog::Hands;
use lanternfold_protocol::messages::{Ask, Call, GetStatus, Request, Retrieve, Status};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::timing::READ_PATIENCE;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject};
use crate::hands::{deal, fetch};
use crate::load::Load;
use crate::machine::Machine;
use crate::overload::{Read, offer, p99};
use crate::passes::fill;
use crate::readers::{tapped, tapped_with};
use crate::shape::Shape;
use crate::text_index::with_room;
use crate::wide_rows::{name, put, shape};
use crate::wiretap::{Sighting, Wiretap};

const SECOND: Duration = Duration::from_secs(1);
/// Each server scans so many sets of searches, or ranges, a second.
const SETS: u32 = 200;
/// A flood lasts so many seconds, and is judged from the fifth on.
const SECONDS: u32 = 14;

/// What a flood asks for.
#[derive(Clone, Copy, Debug)]
enum Errand {
    Search,
    LongRead,
}

impl Errand {
    fn sets(self) -> usize {
        match self {
            Self::Search => Hands::SETS,
            Self::LongRead => Class::Sixteen.slots(),
        }
    }

    async fn stock(self, load: &Load) {
        match self {
            Self::Search => _ = deal(&load.person(Role::Indexer).client, 50).await,
            Self::LongRead => {
                put(&load.person(Role::Writer).client, "long", 16).await;
                fill(load, 800).await;
            }
        }
    }

    async fn run(self, reader: &Client, is_there: bool) -> Result<(), Error> {
        match self {
            Self::Search => fetch(reader, if is_there { &[7, 30] } else { &[] }, true).await.map(drop),
            Self::LongRead => {
                let read = reader.get_as(&name(if is_there { "long" } else { "absent" }), Class::Sixteen).await;
                read.map(|read| assert_eq!(read.bytes.is_some(), is_there))
            }
        }
    }

    fn shape(self, relays: usize) -> Shape {
        match self {
            Self::Search => with_room(Shape { relays, ..Shape::small() }),
            Self::LongRead => Shape { relays, ..shape() },
        }
    }
}

fn is_a_set(request: &Request) -> bool {
    let (Request::Ask(Ask { span, .. }) | Request::Retrieve(Retrieve { span, .. })) = request else { return false };
    matches!(span, Span::Hands(_) | Span::Range(_))
}

fn median(reads: &[Read]) -> Duration {
    let mut waits = Vec::from_iter(reads.iter().map(|read| read.took));
    *waits.select_nth_unstable(reads.len() / 2).1
}

/// Offers so many `times` what the servers can scan, with as many of them paused as may be.
fn flood(errand: Errand, relays: usize, times: f64) {
    holds_once(errand.shape(relays), async |load| {
        let (library, servers) = (&load.library, load.library.servers());
        errand.stock(load).await;
        let [sent, asked] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
        let reader = |home| {
            let sent = sent.clone();
            tapped_with(load, Options { home, ..Options::default() }, move |_, request, reply| {
                sent.fetch_add(usize::from(is_a_set(&request) && matches!(request, Request::Retrieve(_))), Relaxed);
                reply
            })
        };
        let readers = Vec::from_iter((0..240).map(reader));
        join_all(readers.iter().map(async |reader| reader.refresh().await.unwrap())).await;
        let (plain_readers, flooders) = readers.split_at(24);
        for server in &servers {
            let state = &mut *server.state.lock();
            (state.time_for_a_query, state.time_for_a_set) = (SECOND / 125, SECOND / SETS);
        }
        let counted = asked.clone();
        servers[9].misbehave(move |honest, request| {
            counted.fetch_add(usize::from(is_a_set(&request)), Relaxed);
            honest.handle(request)
        });
        servers[..2].iter().for_each(|server| inject(library, server, MachineFault::Pause));
        sleep(3 * SECOND).await;
        let alone = offer(load, plain_readers, &[(20.0, 5)]).await;

        let (capacity, started) = (f64::from(SETS) / errand.sets() as f64, Instant::now());
        let count = (capacity * times * f64::from(SECONDS)) as u32;
        let one = async |(nth, reader): (u32, &Client)| {
            let due = SECOND * SECONDS * nth / count;
            sleep(due).await;
            let outcome = errand.run(reader, true).await;
            Read { ended: started.elapsed(), took: started.elapsed() - due, outcome }
        };
        let all = join_all((0..count).zip(flooders.iter().cycle()).map(one));
        let (flood, beside) = tokio::join!(biased; all, offer(load, plain_readers, &[(20.0, SECONDS)]));

        let late = || flood.iter().filter(|read| read.ended - read.took >= 4 * SECOND);
        let part = late().filter(|read| read.outcome.is_ok()).count() as f64 / f64::from(SECONDS - 4) / capacity;
        let served = flood.iter().filter(|read| read.outcome.is_ok()).count();
        let longest = |is_ok| late().filter(|read| read.outcome.is_ok() == is_ok).map(|read| read.took).max();
        let [sent, asked] = [sent, asked].map(|it| it.load(Relaxed) as f64 / errand.sets() as f64 / f64::from(count));
        let waits = [&alone, &beside].map(|reads| [median(reads), p99(reads.iter())]);
        let refused = beside.iter().filter(|read| read.outcome.is_err()).count();
        println!(
            "{errand:?}, {relays} relays, {times} times: {served} of {count} served, {part:.2} of the capacity, within {:?}; \
             refused within {:?}; readers sent {sent:.2} and a server got {asked:.2} of what was due; \
             plain reads {waits:?}, {refused} refused",
            longest(true),
            longest(false),
        );
        assert!(refused == 0 && (0..2).all(|at| waits[1][at] <= waits[0][at].mul_f64(1.3)));
        assert!(flood.iter().all(|read| matches!(read.outcome, Ok(()) | Err(Error::Refused(Cause::Overload)))));
        assert!(flood.iter().all(|read| read.took < READ_PATIENCE));
        if times < 1.0 {
            assert!(served == flood.len() && sent == 1.0);
        } else {
            // A lone relay's word is not final, so whoever it refuses tries the servers' own doors.
            assert!(part >= 0.6 && sent <= 2.5 && asked <= if relays > 1 { 1.0 } else { 1.5 });
        }
    });
}

#[test]
fn searches_within_the_capacity_are_all_served_and_sent_once() {
    flood(Errand::Search, 16, 0.9);
}

#[test]
fn a_flood_of_searches_is_shed_at_many_doors_and_leaves_plain_reads_alone() {
    flood(Errand::Search, 16, 2.0);
}

#[test]
fn a_flood_of_searches_is_shed_at_one_door_and_leaves_plain_reads_alone() {
    flood(Errand::Search, 1, 3.0);
}

#[test]
fn long_reads_within_the_capacity_are_all_served_and_sent_once() {
    flood(Errand::LongRead, 16, 0.9);
}

#[test]
fn a_flood_of_long_reads_is_shed_at_many_doors_and_leaves_plain_reads_alone() {
    flood(Errand::LongRead, 16, 2.0);
}

/// A reader that reaches only the relays that it `uses`, and no server. A page has no other way either.
fn behind_relays(load: &Load, home: usize, uses: fn(&str) -> bool) -> Client {
    tapped_with(load, Options { home, ..Options::default() }, move |node, _, reply| {
        if node.address.starts_with("relay") && uses(&node.address) {
            reply
        } else {
            ready(Err(Refusal::Unreachable)).boxed()
        }
    })
}

#[test]
fn a_flood_through_one_relay_shuts_no_other_door() {
    let errand = Errand::Search;
    holds_once(errand.shape(3), async |load| {
        errand.stock(load).await;
        let flooders = Vec::from_iter((0..240).map(|_| behind_relays(load, 0, |relay| relay == "relay-0")));
        let others = Vec::from_iter((0..8).map(|nth| behind_relays(load, nth, |relay| relay != "relay-0")));
        join_all(flooders.iter().chain(&others).map(async |reader| reader.refresh().await.unwrap())).await;
        load.library.servers().iter().for_each(|server| server.state.lock().time_for_a_set = SECOND / SETS);
        let offer = async |readers: &[Client], count: u32| {
            let one = async |(nth, reader): (u32, &Client)| {
                sleep(SECOND * SECONDS * nth / count).await;
                errand.run(reader, true).await.is_err()
            };
            join_all((0..count).zip(readers.iter().cycle()).map(one)).await.into_iter().filter(|&it| it).count()
        };
        let twice = 2 * SETS * SECONDS / errand.sets() as u32;
        let refused = tokio::join!(biased; offer(&flooders, twice), offer(&others, SECONDS));
        assert!(refused.0 > 0 && refused.1 == 0, "{refused:?}");
    });
}

/// It says so of every kind, and answers as ever.
fn claim_to_be(strain: Strain, server: &Machine) {
    server.misbehave(move |honest, request| async move {
        let Request::GetStatus(_) = request else { return honest.handle(request).await };
        let burden = Burden { strains: Kind::ALL.map(|_| strain), sending_mb: u16::MAX };
        GetStatus::reply(Ok(Status { burden, ..decode(&honest.handle(request).await?)? }))
    });
}

#[test]
fn liars_shut_no_door_while_the_statuses_of_others_are_late() {
    holds_once(Shape { relays: 2, ..Shape::small() }, async |load| {
        let (servers, scheme) = (load.library.servers(), load.library.shape.scheme);
        let (liars, others) = servers.split_at(scheme.colluders);
        liars.iter().for_each(|liar| claim_to_be(Strain::Full, liar));
        for server in &others[..scheme.servers - scheme.fewest_answers()] {
            server.misbehave(|honest, request| sleep(SECOND * 6 / 10).then(|()| honest.handle(request)));
        }
        sleep(2 * SECOND).await;
        behind_relays(load, 0, |_| true).get(&load.name(0)).await.unwrap();
    });
}

#[test]
fn a_relay_that_holds_a_read_is_left_although_the_other_has_refused_the_hedge() {
    holds_once(Shape { relays: 2, ..Shape::small() }, async |load| {
        load.library.servers().iter().for_each(|server| claim_to_be(Strain::Slow, server));
        load.library.machine("relay-0").misbehave(|honest, request| match request {
            Request::Retrieve(_) => pending().boxed(),
            request => honest.handle(request),
        });
        sleep(2 * SECOND).await;
        let mut longest = Duration::ZERO;
        for home in 0..2 {
            let began = Instant::now();
            behind_relays(load, home, |_| true).get(&load.name(0)).await.unwrap();
            longest = longest.max(began.elapsed());
        }
        assert!((4 * SECOND..6 * SECOND).contains(&longest), "{longest:?}");
    });
}

/// What a reader sends, and whether it is served, if its relays have `room` for so many sets at a time and each `takes` so long.
fn visit(errand: Errand, is_there: bool, room: usize, takes: Duration) -> (Vec<Sighting>, bool) {
    let seen = Mutex::default();
    holds_once(errand.shape(3), async |load| {
        errand.stock(load).await;
        let (tap, room) = (Wiretap::start(), Arc::new(Semaphore::new(room)));
        let notes = tap.clone();
        let reader = tapped(load, false, move |node, request, reply| {
            notes.note(node, &request);
            match is_a_set(&request).then(|| room.clone().try_acquire_owned()) {
                None => reply,
                Some(Ok(place)) => sleep(takes).then(|()| reply).inspect(|_| drop(place)).boxed(),
                Some(Err(_)) => ready(Err(Refusal::Busy)).boxed(),
            }
        });
        let (began, outcome) = (Instant::now(), errand.run(&reader, is_there).await);
        assert!(matches!(outcome, Ok(()) | Err(Error::Refused(Cause::Overload))), "{outcome:?}");
        assert!(began.elapsed() < READ_PATIENCE, "{:?}", began.elapsed());
        *seen.lock() = (tap.take(), outcome.is_ok());
    });
    seen.into_inner()
}

/// Each case has the room, the seconds that a set takes, how many `Retrieve` calls follow, and whether they suffice.
fn waves_are_the_same_whatever_is_wanted(errand: Errand, cases: &[(usize, u32, usize, bool)]) {
    let outcome = |&(room, seconds, ..): &(usize, u32, usize, bool)| {
        let [one, other] = [true, false].map(|is_there| visit(errand, is_there, room, SECOND * seconds));
        assert_eq!(one, other);
        (room, seconds, one.0.iter().filter(|call| call.kind == "Retrieve").count(), one.1)
    };
    assert_eq!(Vec::from_iter(cases.iter().map(outcome)), cases);
}

#[test]
fn a_search_that_is_slow_or_turned_away_sends_little_more_and_the_same_for_any_blocks() {
    waves_are_the_same_whatever_is_wanted(
        Errand::Search,
        &[(99, 2, 6, true), (4, 1, 6 + 2, true), (0, 0, 2 * 6, false)],
    );
}

/// In the last case a range comes every few seconds, and each puts the cap off.
#[test]
fn a_long_read_that_is_turned_away_ends_in_time_and_sends_the_same_for_any_name() {
    let cases = [(10, 1, 1 + 16 + 6, true), (0, 0, 1 + 2 * 16, false), (1, 2, 98, false)];
    waves_are_the_same_whatever_is_wanted(Errand::LongRead, &cases);
}
