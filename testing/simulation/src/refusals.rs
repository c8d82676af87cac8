//! No one relay's word is final, and yet readers do not rush past relays that are honestly overloaded.
//!
//! The first relay misbehaves in a tap on the reader's links, so its connection stays lively whatever it does. The clock is
//! simulated, so these limits do not depend on the machine.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Cause, Client, Error};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{
    Attestation, Attested, Call, Fold, GetManifests, Page, Pin, PinRound, Request, Retrieve,
};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::readers::{Reply, tapped};
use crate::regressions::holds;
use crate::shape::Shape;
use crate::tenant;

const SECOND: Duration = Duration::from_secs(1);

type Conduct = fn(Request, Reply) -> Reply;

struct Reader {
    client: Client,
    /// The address and the kind of each call.
    calls: Arc<Mutex<Vec<(String, &'static str)>>>,
}

impl Reader {
    /// One for whom the nodes whose addresses start with `who` behave as `conduct` says.
    fn new(load: &Load, who: &'static str, conduct: impl Fn(Request, Reply) -> Reply + Send + Sync + 'static) -> Self {
        let calls = Arc::new(Mutex::new(Vec::new()));
        let notes = calls.clone();
        let client = tapped(load, false, move |node, request, reply| {
            notes.lock().push((node.address.clone(), request.name()));
            if node.address.starts_with(who) { conduct(request, reply) } else { reply }
        });
        Self { client, calls }
    }

    /// One whose relays all behave as `conduct` says, and whose servers sign that they are crowded.
    fn among_busy_servers(load: &Load, conduct: Conduct) -> Self {
        let keys: Vec<_> = load.library.servers().iter().map(|server| server.key.clone()).collect();
        let library = load.person(Role::Reader).client.members().library;
        Self::new(load, "relay", move |request, reply| {
            let (Request::Pin(_), keys) = (&request, keys.clone()) else { return conduct(request, reply) };
            let pin = async move {
                let mut round: PinRound = decode(&reply.await?)?;
                let challenge = PinRound::challenge(&round.nonces);
                for (share, Attestation { head, settled, roster, load, signature }) in &mut round.pinned.attestations {
                    load.crowded = true;
                    *signature = keys[*share].sign(&Attested {
                        library,
                        challenge,
                        head: head.id,
                        settled: *settled,
                        roster: *roster,
                        load: *load,
                    });
                }
                Pin::reply(Ok(round))
            };
            pin.boxed()
        })
    }

    async fn timed_get(&self, load: &Load) -> (Result<(), Error>, Duration) {
        let started = Instant::now();
        (self.client.get(&load.name(0)).await.map(drop), started.elapsed())
    }

    async fn gets_within(&self, load: &Load, limit: Duration) {
        let (outcome, took) = self.timed_get(load).await;
        assert!(outcome.is_ok() && took < limit, "{outcome:?} after {took:?}");
    }

    fn count(&self, to: &str, kind: &str) -> usize {
        self.calls.lock().iter().filter(|(address, name)| address.starts_with(to) && name.starts_with(kind)).count()
    }
}

fn with_relays(relays: usize) -> Shape {
    Shape { relays, ..Shape::small() }
}

/// Honest relays take over, so the servers see no reader.
fn is_gone_around(conduct: Conduct) {
    for relays in [2, 3] {
        holds(with_relays(relays), async |load| {
            let reader = Reader::new(load, "relay-0", conduct);
            for _ in 0..8 {
                reader.gets_within(load, 2 * SECOND).await;
                sleep(SECOND).await;
            }
            assert_eq!(reader.count("server", ""), 0);
        });
    }
}

/// The same for a reader who follows the library, and whose queries leave beside their pins. Its first retrieval is
/// made before the relay turns, so that it has news and a set of queries there.
fn is_gone_around_by_an_open_reader(conduct: Conduct) {
    for relays in [1, 2, 3] {
        holds(with_relays(relays).followed(), async |load| {
            let turns = Instant::now() + 3 * SECOND;
            let later = move |request, reply| if Instant::now() < turns { reply } else { conduct(request, reply) };
            let reader = Reader::new(load, "relay-0", later);
            reader.client.refresh().await.unwrap();
            sleep_until(turns).await;
            for _ in 0..6 {
                reader.gets_within(load, 2 * SECOND).await;
                sleep(2 * SECOND).await;
            }
            assert!(relays == 1 || reader.count("server", "") == 0);
        });
    }
}

/// A library's only relay is gone around too, by asking the servers.
fn is_gone_around_even_alone(conduct: Conduct) {
    is_gone_around(conduct);
    is_gone_around_by_an_open_reader(conduct);
    holds(with_relays(1), async |load| Reader::new(load, "relay-0", conduct).gets_within(load, 2 * SECOND).await);
}

fn refuse(refusal: Refusal) -> Reply {
    ready(Err(refusal)).boxed()
}

/// Does `conduct` to queries, and nothing to the rest.
fn on_queries(request: Request, reply: Reply, conduct: impl FnOnce(Retrieve, Reply) -> Reply) -> Reply {
    if let Request::Retrieve(retrieve) = request { conduct(retrieve, reply) } else { reply }
}

fn after(wait: Duration, reply: Reply) -> Reply {
    sleep(wait).then(|()| reply).boxed()
}

fn edit_folds(reply: Reply, edit: fn(&mut Fold)) -> Reply {
    let edited = async move {
        let mut fold = decode(&reply.await?)?;
        edit(&mut fold);
        Retrieve::reply(Ok(fold))
    };
    edited.boxed()
}

#[test]
fn a_relay_that_calls_its_readers_revoked_is_gone_around() {
    is_gone_around_even_alone(|_, _| refuse(Refusal::Denied("this credential was revoked".into())));
}

#[test]
fn a_relay_that_says_its_readers_are_over_their_rate_is_gone_around() {
    is_gone_around_even_alone(|request, reply| on_queries(request, reply, |_, _| refuse(Refusal::Throttled)));
}

#[test]
fn a_relay_that_says_it_is_full_while_the_servers_are_idle_is_gone_around() {
    is_gone_around_even_alone(|request, reply| on_queries(request, reply, |_, _| refuse(Refusal::Busy)));
    is_gone_around_even_alone(|_, _| refuse(Refusal::Busy));
}

#[test]
fn a_relay_that_invents_an_outage_is_gone_around() {
    is_gone_around_even_alone(|_, _| refuse(Refusal::Unavailable("7 servers are down".into())));
}

#[test]
fn a_relay_that_calls_every_snapshot_expired_is_gone_around() {
    is_gone_around_even_alone(|request, reply| {
        on_queries(request, reply, |retrieve, _| refuse(Refusal::Expired(retrieve.head.into())))
    });
}

#[test]
fn a_relay_that_tells_of_a_roster_which_never_comes_is_gone_around() {
    is_gone_around_even_alone(|request, reply| match request {
        Request::Pin(_) => async {
            let mut round: PinRound = decode(&reply.await?)?;
            round.pinned.attestations.iter_mut().for_each(|(_, attestation)| attestation.roster = 99);
            Pin::reply(Ok(round))
        }
        .boxed(),
        _ => reply,
    });
}

#[test]
fn a_relay_whose_folds_have_the_wrong_shape_is_gone_around() {
    is_gone_around_even_alone(|request, reply| {
        on_queries(request, reply, |_, reply| edit_folds(reply, |fold| fold.masked.truncate(1)))
    });
}

#[test]
fn a_relay_that_never_finishes_a_query_is_gone_around() {
    is_gone_around_even_alone(|request, reply| on_queries(request, reply, |_, _| pending().boxed()));
}

/// Waiting out both in turn would leave the servers too little of the deadline.
#[test]
fn a_relay_that_never_finishes_and_another_that_is_silent_leave_time_to_ask_the_servers() {
    holds(with_relays(2), async |load| {
        inject(&load.library, &load.library.machine("relay-1"), MachineFault::Mute);
        let hang: Conduct = |request, reply| on_queries(request, reply, |_, _| pending().boxed());
        Reader::new(load, "relay-0", hang).gets_within(load, SECOND * 26 / 10).await;
    });
}

#[test]
fn a_relay_that_drips_history_is_gone_around() {
    fn drip(request: Request, reply: Reply) -> Reply {
        let Request::GetManifests(_) = request else { return reply };
        let first = async { GetManifests::reply(Ok(decode::<Page>(&reply.await?)?.0.into_iter().take(1).collect())) };
        after(SECOND * 9 / 10, first.boxed())
    }
    // Few enough commits for a retrieval to take in its stride, and enough for a download.
    for (relays, commits) in [(2, 20), (2, 50), (1, 20), (1, 50)] {
        holds(with_relays(relays), async |load| {
            let (reader, writer) = (Reader::new(load, "relay-0", drip), load.person(Role::Writer));
            // Twice, so that it is the first relay's turn again.
            for _ in 0..2 {
                reader.client.refresh().await.unwrap();
            }
            for _ in 0..commits {
                load.write(&writer, load.name(1), true).await;
            }
            reader.gets_within(load, 3 * SECOND).await;
        });
    }
}

#[test]
fn a_relay_that_never_sends_the_catalog_is_gone_around() {
    let withhold: Conduct = |request, reply| if let Request::GetBlob(_) = request { pending().boxed() } else { reply };
    for relays in [1, 2] {
        holds(with_relays(relays), async |load| {
            Reader::new(load, "relay-0", withhold).gets_within(load, 3 * SECOND).await
        });
    }
}

#[test]
fn a_relay_that_is_slow_but_never_late_is_passed_over() {
    holds(with_relays(3), async |load| {
        let dawdle: Conduct = |request, reply| on_queries(request, reply, |_, reply| after(SECOND * 13 / 10, reply));
        let reader = Reader::new(load, "relay-0", dawdle);
        for _ in 0..100 {
            reader.gets_within(load, 2 * SECOND).await;
            sleep(SECOND / 4).await;
        }
        assert!(reader.count("relay-0", "Retrieve") <= 5, "{}", reader.count("relay-0", "Retrieve"));
    });
}

#[test]
fn a_relay_that_returns_rubbish_spoils_only_its_turns_and_steers_nothing() {
    holds(with_relays(3), async |load| {
        let rubbish: Conduct = |request, reply| {
            let spoil = |fold: &mut Fold| fold.masked = vec![7; fold.masked.len()].into();
            on_queries(request, reply, |_, reply| edit_folds(reply, spoil))
        };
        let mut queried = Vec::new();
        for (conduct, failures) in [(rubbish, 4), (|_, reply| reply, 0)] {
            let (reader, mut failed) = (Reader::new(load, "relay-0", conduct), Vec::new());
            for _ in 0..12 {
                failed.push(reader.timed_get(load).await.0.is_err());
            }
            assert_eq!(failed.iter().filter(|&&failed| failed).count(), failures);
            assert!(!failed.windows(2).any(|pair| pair == [true, true]));
            let calls = reader.calls.lock();
            queried.push(calls.iter().filter(|(_, kind)| *kind == "Retrieve").cloned().collect::<Vec<_>>());
        }
        assert_eq!(queried[0], queried[1]);
    });
}

#[test]
fn a_removed_relay_loses_the_readers_who_know_no_other() {
    let conducts: [Conduct; 4] = [
        |_, _| refuse(Refusal::Denied("this credential was revoked".into())),
        |_, _| refuse(Refusal::Busy),
        |_, _| refuse(Refusal::Throttled),
        |_, _| pending().boxed(),
    ];
    for conduct in conducts {
        holds(with_relays(1), async |load| {
            let (library, reader) = (&load.library, Reader::new(load, "relay-0", conduct));
            let relays = vec![library.add_machine("successor".into(), Role::Relay).node()];
            tenant::change(library, |roster| roster.relays = relays).await;
            sleep(2 * SECOND).await;
            reader.gets_within(load, 2 * SECOND).await;
            reader.calls.lock().clear();
            reader.gets_within(load, SECOND).await;
            assert_eq!(reader.count("successor", ""), reader.count("", ""));
        });
    }
}

#[test]
fn a_lone_relay_that_is_always_full_before_busy_servers_is_believed_only_for_a_while() {
    holds(with_relays(1), async |load| {
        let reader =
            Reader::among_busy_servers(load, |request, reply| on_queries(request, reply, |_, _| refuse(Refusal::Busy)));
        for _ in 0..10 {
            assert!(matches!(reader.timed_get(load).await.0, Err(Error::Refused(Cause::Overload))));
            sleep(SECOND * 9 / 10).await;
        }
        assert_eq!(reader.count("server", ""), 0);
        sleep(SECOND).await;
        reader.gets_within(load, SECOND).await;
    });
}

#[test]
fn relays_that_are_all_full_send_no_reader_to_the_servers() {
    for relays in 1..=4 {
        holds(with_relays(relays), async |load| {
            let full: Conduct = |request, reply| on_queries(request, reply, |_, _| refuse(Refusal::Busy));
            let reader = Reader::among_busy_servers(load, full);
            for (outcome, _) in join_all((0..20).map(|_| reader.timed_get(load))).await {
                assert!(matches!(outcome, Err(Error::Refused(Cause::Overload))), "{outcome:?}");
            }
            assert_eq!((reader.count("server", ""), reader.count("relay", "Retrieve")), (0, 20 * relays.min(2)));
        });
    }
}

#[test]
fn a_retrieval_that_a_burst_holds_up_is_not_cancelled_and_is_repeated_only_when_late() {
    let waits: [(Conduct, usize); 2] = [
        (|request, reply| on_queries(request, reply, |_, reply| after(SECOND * 14 / 10, reply)), 1),
        (|request, reply| on_queries(request, reply, |_, reply| after(SECOND * 36 / 10, reply)), 2),
    ];
    for (conduct, queries) in waits {
        holds(with_relays(3), async |load| {
            let reader = Reader::new(load, "relay", conduct);
            reader.gets_within(load, SECOND * 38 / 10).await;
            assert_eq!((reader.count("server", ""), reader.count("relay", "Retrieve")), (0, queries));
        });
    }
}

#[test]
fn an_outage_is_reported_as_one_within_two_seconds() {
    for (relays, fault) in
        [1, 2, 3].into_iter().flat_map(|relays| [(relays, MachineFault::Kill), (relays, MachineFault::Pause)])
    {
        holds(with_relays(relays), async |load| {
            let (library, reader) = (&load.library, Reader::new(load, "", |_, reply| reply));
            reader.gets_within(load, SECOND).await;
            library.servers()[..=library.shape.scheme.silent].iter().for_each(|server| inject(library, server, fault));
            sleep(3 * SECOND).await;
            // More than the relays let in at once.
            for (outcome, took) in join_all((0..500).map(|_| reader.timed_get(load))).await {
                let is_outage = matches!(outcome, Err(Error::Refused(Cause::Unavailable(_))));
                assert!(is_outage && took < 2 * SECOND, "{relays} relays, {fault:?}: {outcome:?} after {took:?}");
            }
        });
    }
}

#[test]
fn behind_a_relay_servers_see_no_reader_for_status_either() {
    holds(with_relays(2), async |load| {
        let (library, reader) = (&load.library, Reader::new(load, "", |_, reply| reply));
        inject(library, &library.machine("server-3"), MachineFault::Pause);
        inject(library, &library.machine("relay-0"), MachineFault::Kill);
        let status = reader.client.status().await.unwrap();
        let down = status.nodes.iter().filter(|node| node.state == "down");
        assert_eq!(down.map(|node| &node.address).collect::<Vec<_>>(), ["server-3", "relay-0"]);
        assert_eq!((status.spare_failures, reader.count("relay", "")), (1, reader.count("", "")));
    });
}

/// As when it has just returned, and the relay's connection to it has yet to recover.
#[test]
fn status_reports_no_outage_for_a_server_that_its_relay_misses_for_a_moment() {
    holds(with_relays(1), async |load| {
        let (library, reader) = (&load.library, load.person(Role::Reader).client);
        let servers = &library.servers()[..=library.shape.scheme.silent];
        servers[1..].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        let recovered = Instant::now() + SECOND * 3 / 2;
        servers[0].misbehave(move |honest, request| match request {
            Request::GetStatus(_) if Instant::now() < recovered => ready(Err(Refusal::Broken)).boxed(),
            request => honest.handle(request),
        });
        let status = reader.tried_status().await.unwrap();
        assert_eq!((status.spare_failures, status.serves_retrievals), (0, true));

        inject(library, &servers[0], MachineFault::Kill);
        let (began, status) = (Instant::now(), reader.tried_status().await.unwrap());
        assert_eq!((status.spare_failures, status.serves_retrievals), (-1, false));
        assert!(began.elapsed() < 5 * SECOND, "{:?}", began.elapsed());
    });
}

#[test]
fn status_does_not_call_a_relay_blocked_for_what_it_saw_before_the_servers_came_back() {
    holds(Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, second) = (&load.library, Duration::from_secs(1));
        let (profile, network) = library.network_of(Role::Reader);
        let reader =
            library.open(&profile, lanternfold_client::Options { direct: true, ..Default::default() }, network);
        let out = &library.servers()[..=library.shape.scheme.silent];
        out.iter().for_each(|server| server.set_paused(true));
        sleep(3 * second).await;
        out.iter().for_each(|server| server.set_paused(false));
        let status = reader.tried_status().await.unwrap();
        assert!(status.nodes.iter().all(|node| node.state == "ready"), "{:?}", status.nodes);
    });
}

/// Each relay then takes itself to be cut off, and trying them all before the servers would take too long.
#[test]
fn an_outage_of_all_servers_is_refused_in_time_however_many_relays_there_are() {
    for relays in 0..=5 {
        holds(with_relays(relays).followed(), async |load| {
            let (library, reader) = (&load.library, Reader::new(load, "", |_, reply| reply));
            reader.gets_within(load, SECOND).await;
            sleep(2 * SECOND).await;
            library.servers().iter().for_each(|server| inject(library, server, MachineFault::Pause));
            for _ in 0..2 {
                let (outcome, took) = reader.timed_get(load).await;
                let is_outage = matches!(outcome, Err(Error::Refused(Cause::Unavailable(_))));
                assert!(is_outage && took < 5 * SECOND, "{relays} relays: {outcome:?} after {took:?}");
            }
        });
    }
}

/// History is asked of one server after another, and forty silent ones would take 12 s. Retrievals share one download.
#[test]
fn servers_that_fall_silent_between_the_pin_and_the_catalog_are_an_outage_in_time() {
    for left in [0, 1, 20] {
        holds_once(real_code(100, 0), async |load| {
            let (library, servers) = (&load.library, load.library.servers());
            let pinned = Arc::new(Notify::new());
            let signal = pinned.clone();
            let reader = Reader::new(load, "server", move |request, reply| {
                let Request::GetOutline(_) = request else { return reply };
                signal.notify_one();
                after(SECOND / 1000, reply)
            });
            let fall_silent = async {
                pinned.notified().await;
                // Those in the middle of the line are asked last.
                let silent = servers[..20 - left / 2].iter().chain(&servers[20 - left / 2 + left..]);
                silent.for_each(|server| inject(library, server, MachineFault::Pause));
            };
            let gets = join_all((0..3).map(|_| reader.timed_get(load)));
            for (outcome, took) in tokio::join!(biased; gets, fall_silent).0 {
                let is_outage = matches!(outcome, Err(Error::Refused(Cause::Unavailable(_))));
                assert!(is_outage && took < 5 * SECOND, "{left} left: {outcome:?} after {took:?}");
            }
        });
    }
}

#[test]
fn servers_that_fall_silent_after_the_pin_get_the_same_calls_for_any_name() {
    let visits = Mutex::new(Vec::new());
    for name in ["doc-000000", "doc-000001", "absent"] {
        holds_once(real_code(100, 0), async |load| {
            let servers = load.library.servers();
            let reader = Reader::new(load, "server", move |request, reply| {
                if let Request::GetOutline(_) = request {
                    servers.iter().for_each(|server| server.set_paused(true));
                }
                reply
            });
            let began = Instant::now();
            reader.client.get(&lanternfold_client::Name::new(name).unwrap()).await.unwrap_err();
            visits.lock().push((reader.calls.lock().clone(), began.elapsed()));
            load.library.servers().iter().for_each(|server| server.set_paused(false));
        });
    }
    let visits = visits.into_inner();
    assert!(visits.iter().all(|visit| *visit == visits[0]), "{visits:?}");
}

#[test]
fn a_roll_call_and_the_attempt_after_it_are_the_same_calls_for_any_name() {
    holds(with_relays(2), async |load| {
        let mut visits = Vec::new();
        for name in [load.name(0), load.name(1), lanternfold_client::Name::new("absent").unwrap()] {
            let accuse = |_, _| refuse(Refusal::Unavailable("7 servers are down".into()));
            let reader = Reader::new(load, "relay-0", move |request, reply| on_queries(request, reply, accuse));
            reader.client.get(&name).await.unwrap();
            let asked = ["CallRoll", "Pin"].map(|kind| reader.count("relay-1", kind));
            assert_eq!((asked, reader.count("relay", "Retrieve")), ([1, 1], 2));
            let mut calls = reader.calls.lock().clone();
            calls.sort();
            visits.push(calls);
        }
        assert!(visits.iter().all(|visit| *visit == visits[0]), "{visits:?}");
    });
}

/// They answer every call for a pin, but only to say that they are still starting.
#[test]
fn servers_that_wait_for_a_librarian_after_a_blackout_are_an_outage() {
    for relays in 0..=2 {
        holds(with_relays(relays), async |load| {
            let (library, reader) = (&load.library, Reader::new(load, "", |_, reply| reply));
            let (servers, librarians) = (library.servers(), library.machines_of(&library.roster().librarians));
            servers.iter().chain(&librarians).for_each(|node| inject(library, node, MachineFault::Kill));
            servers.iter().for_each(|server| crate::faults::restore(library, server));
            sleep(3 * SECOND).await;
            let (outcome, took) = reader.timed_get(load).await;
            let is_outage = matches!(outcome, Err(Error::Refused(Cause::Unavailable(_))));
            assert!(is_outage && took < 5 * SECOND, "{relays} relays: {outcome:?} after {took:?}");
        });
    }
}

#[test]
fn a_tried_status_gives_the_only_librarian_time_to_come_back() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, reader) = (&load.library, load.person(Role::Reader).client);
        let librarian = library.machine("librarian-0");
        inject(library, &librarian, MachineFault::Kill);
        let come_back = async {
            sleep(SECOND / 5).await;
            restore(library, &librarian);
        };
        let status = tokio::join!(biased; reader.tried_status(), come_back).0.unwrap();
        assert!(status.nodes.iter().any(|node| node.role == Role::Librarian && node.state == "ready"));
    });
}
