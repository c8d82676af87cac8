//! A reader who follows the library needs one round trip, and whatever goes wrong with that costs it only time.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Course, Options};
use lanternfold_protocol::catalog::{Commit, Head, Manifest};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::timing::{PARKING_LIFETIME, PIN_LIFETIME};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Node, Role};
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::load::{Load, Person};
use crate::readers::{Reply, tapped_with};
use crate::regressions::holds;
use crate::shape::Shape;
use crate::tenant;
use crate::wide_rows::name;
use crate::wiretap::{Sighting, Wiretap};

const SECOND: Duration = Duration::from_secs(1);

pub struct Reader {
    pub person: Person,
    calls: Arc<Mutex<Vec<Request>>>,
}

impl Reader {
    /// Open for long enough to have sent its queries ahead. Its calls go through `conduct`.
    async fn open(load: &Load, conduct: impl Fn(Request, Reply) -> Reply + Send + Sync + 'static) -> Self {
        let calls = Arc::new(Mutex::new(Vec::new()));
        let notes = calls.clone();
        let client = tapped_with(load, Options { home: 0, ..Options::default() }, move |_, request, reply| {
            notes.lock().push(request.clone());
            conduct(request, reply)
        });
        client.refresh().await.unwrap();
        sleep(2 * SECOND).await;
        Self { person: Person { number: 100, client }, calls }
    }

    pub async fn honest(load: &Load) -> Self {
        Self::open(load, |_, reply| reply).await
    }

    /// Returns how the retrieval went, and the kinds of its calls.
    async fn get(&self, load: &Load) -> (Course, Vec<&'static str>) {
        let before = self.calls.lock().len();
        let course = self.person.client.get(&load.name(0)).await.unwrap().course;
        let kinds = self.calls.lock()[before..].iter().map(Request::name).collect::<Vec<_>>();
        (course, kinds.into_iter().filter(|&kind| kind != "GetNews").collect())
    }

    pub async fn assert_one_round_trip(&self, load: &Load) {
        let (course, kinds) = self.get(load).await;
        assert!(!course.pinned_first && course.sent_ahead && course.sent.is_zero(), "{course:?}");
        // A head that is new to it is certified meanwhile.
        assert!(kinds == ["Pin", "Retrieve"] || kinds == ["Pin", "Certify", "Retrieve"], "{kinds:?}");
    }

    pub fn count(&self, kind: &str) -> usize {
        self.calls.lock().iter().filter(|request| request.name() == kind).count()
    }
}

fn shape(relays: usize) -> Shape {
    Shape { relays, ..Shape::small() }.followed()
}

/// Has about ten commits a second land for as long as the story lasts.
async fn while_writing(load: &Load, story: impl Future<Output = ()>) {
    let (writer, is_over) = (load.person(Role::Writer), Cell::new(false));
    let write = async |number| {
        sleep(SECOND / 10 * number).await;
        while !is_over.get() {
            load.write(&writer, load.name(1), true).await;
        }
    };
    tokio::join!(biased; story.map(|()| is_over.set(true)), join_all((0..10).map(write)));
}

#[test]
fn an_open_reader_sends_only_a_pin_and_an_aim_and_sends_them_together() {
    holds(shape(3), async |load| {
        let reader = Reader::honest(load).await;
        for _ in 0..5 {
            load.write(&load.person(Role::Writer), load.name(0), true).await;
            reader.assert_one_round_trip(load).await;
            load.get(&reader.person, load.name(0)).await;
            sleep(2 * SECOND).await;
        }
        let is_warm_up = |request: &&Request| matches!(request, Request::Prepare(it) if it.warm_up);
        assert_eq!(reader.calls.lock().iter().filter(is_warm_up).count(), 3, "once for each relay");
    });
}

/// An open reader hears no news, and reads each of three writes as soon as it is acknowledged.
pub async fn read_with_the_news_withheld(load: &Load) -> Reader {
    let first = Arc::new(Mutex::new(None));
    let reader = Reader::open(load, move |request, reply| {
        let (Request::GetNews(_), first) = (request, first.clone()) else { return reply };
        let stale = async move {
            let news: News = decode(&reply.await?)?;
            let head = *first.lock().get_or_insert(news.head);
            GetNews::reply(Ok(News { head, manifests: Page(Vec::new()), ..news }))
        };
        stale.boxed()
    })
    .await;
    for _ in 0..3 {
        load.write(&load.person(Role::Writer), load.name(0), true).await;
        load.get(&reader.person, load.name(0)).await;
    }
    reader
}

#[test]
fn a_relay_that_withholds_the_news_cannot_hide_an_acknowledged_write() {
    holds(shape(1), async |load| {
        let reader = read_with_the_news_withheld(load).await;
        assert_eq!(reader.count("Retrieve"), 6, "each is sent beside its pin, and then again");
    });
}

#[test]
fn servers_that_lie_about_what_is_settled_neither_hide_a_write_nor_force_a_second_try() {
    for claim in [0, u64::MAX] {
        holds(shape(1), async |load| {
            let library = &load.library;
            let tenant = load.person(Role::Reader).client.members().library;
            for server in &library.servers()[..library.shape.scheme.colluders] {
                let key = server.key.clone();
                server.misbehave(move |honest, request| {
                    let (Request::Attest(Attest(challenge)), key) = (&request, key.clone()) else {
                        return honest.handle(request);
                    };
                    let challenge = *challenge;
                    let lie = async move {
                        let Attestation { head, roster, load, .. } = decode(&honest.handle(request).await?)?;
                        let attested =
                            Attested { library: tenant, challenge, head: head.id, settled: claim, roster, load };
                        Attest::reply(Ok(Attestation {
                            head,
                            settled: claim,
                            roster,
                            load,
                            signature: key.sign(&attested),
                        }))
                    };
                    lie.boxed()
                });
            }
            let reader = Reader::honest(load).await;
            let read = async {
                for _ in 0..10 {
                    reader.assert_one_round_trip(load).await;
                    load.get(&reader.person, load.name(1)).await;
                    sleep(2 * SECOND).await;
                }
            };
            while_writing(load, read).await;
        });
    }
}

#[test]
fn a_write_is_not_acknowledged_while_too_few_servers_will_settle_it() {
    holds(Shape { librarians: 1, ..shape(1) }, async |load| {
        let library = &load.library;
        for server in &library.servers()[..=library.shape.scheme.silent] {
            server.misbehave(|honest, request| match request {
                Request::Publish(Publish { is_settled: true, .. }) => pending().boxed(),
                request => honest.handle(request),
            });
        }
        let writer = load.person(Role::Writer).client;
        let outcome = writer.delete(load.name(7)).await;
        assert!(matches!(outcome, Err(lanternfold_client::Error::UnknownOutcome(_))), "{outcome:?}");
    });
}

#[test]
fn provisional_writes_wait_once_for_all() {
    holds(shape(1), async |load| {
        let reader = Reader::open(load, |request, reply| match request {
            Request::GetNews(GetNews { after: 2.., .. }) => pending().boxed(),
            _ => reply,
        })
        .await;
        let (writer, began, mut last) = (load.person(Role::Writer).client.provisional(), Instant::now(), 0);
        for index in (0..3).rev() {
            last = writer.delete(load.name(index)).await.unwrap().snapshot;
        }
        writer.settle(last).await.unwrap();
        assert!((SECOND..2 * SECOND).contains(&began.elapsed()));
        assert_eq!(reader.person.client.get(&load.name(0)).await.unwrap().bytes, None);
    });
}

#[test]
fn queries_that_a_relay_has_lost_are_sent_again_with_the_same_aim() {
    holds(shape(1), async |load| {
        let reader = Reader::open(load, |request, reply| match request {
            Request::Retrieve(Retrieve { queries: Queries::Parked(_), .. }) => ready(Err(Refusal::Missing)).boxed(),
            _ => reply,
        })
        .await;
        assert_eq!(reader.get(load).await.1, ["Pin", "Retrieve", "Retrieve"]);
        let calls = reader.calls.lock();
        let aims = calls.iter().filter_map(|call| if let Request::Retrieve(it) = call { Some(&it.aim) } else { None });
        assert_eq!(aims.collect::<BTreeSet<_>>().len(), 1);
    });
}

#[test]
fn a_relay_that_restarts_or_a_line_that_drops_is_made_good_before_the_next_retrieval() {
    for fault in [MachineFault::Kill, MachineFault::Cut] {
        holds(shape(1), async |load| {
            let (library, reader) = (&load.library, Reader::honest(load).await);
            let story = async {
                inject(library, &library.machine("relay-0"), fault);
                sleep(2 * PARKING_LIFETIME).await;
                restore(library, &library.machine("relay-0"));
                sleep(15 * SECOND).await;
                reader.assert_one_round_trip(load).await;
            };
            while_writing(load, story).await;
        });
    }
}

#[test]
fn a_relay_that_keeps_no_queries_is_not_sent_them_again_and_again() {
    holds(shape(1), async |load| {
        let refuse =
            |request, reply| if let Request::Prepare(_) = request { ready(Err(Refusal::Busy)).boxed() } else { reply };
        let reader = Reader::open(load, refuse).await;
        sleep(20 * SECOND).await;
        assert!(reader.count("Prepare") <= 5);
        assert_eq!(reader.get(load).await.1, ["Pin", "Retrieve"]);
    });
}

/// A reader whose requests for news come to what `sign` makes of them, for one second. So would those of a machine's copy.
async fn resumed(load: &Load, sign: fn(Reply) -> Reply) -> Reader {
    let second = Arc::new(Mutex::new(Instant::now()..Instant::now()));
    let during = second.clone();
    let reader = Reader::open(load, move |request, reply| match request {
        Request::GetNews(_) if during.lock().contains(&Instant::now()) => sign(reply),
        _ => reply,
    });
    let reader = reader.await;
    assert_eq!(reader.count("Prepare"), 1);
    *second.lock() = Instant::now()..Instant::now() + SECOND;
    reader
}

fn without_the_set(reply: Reply) -> Reply {
    reply.map(|reply| GetNews::reply(Ok(News { is_parked: false, ..decode(&reply?).unwrap() }))).boxed()
}

#[test]
fn a_set_is_given_up_once_the_relay_is_lost_or_no_longer_has_it() {
    for sign in [without_the_set, |_| ready(Err(Refusal::Broken)).boxed()] {
        holds(shape(1), async |load| {
            let reader = resumed(load, sign).await;
            sleep(10 * SECOND).await;
            let set_in = |call: &Request| if let Request::Prepare(it) = call { Some(it.sealed.clone()) } else { None };
            assert_eq!(BTreeSet::from_iter(reader.calls.lock().iter().filter_map(set_in)).len(), 2);
            reader.assert_one_round_trip(load).await;
        });
    }
}

#[test]
fn a_reader_that_is_sent_on_parks_at_another_relay_and_still_needs_one_round_trip() {
    holds(shape(6), async |load| {
        let (own, parked_at) = (load.library.machine("relay-0").key.public(), Arc::new(Mutex::new(Vec::new())));
        let (calls, notes) = (Arc::new(Mutex::new(Vec::new())), parked_at.clone());
        let (seen, is_slow) = (calls.clone(), Arc::new(Mutex::new(false)));
        let asks = is_slow.clone();
        let client = tapped_with(load, Options { home: 0, ..Options::default() }, move |node, request, reply| {
            seen.lock().push(request.clone());
            notes.lock().extend(matches!(request, Request::Prepare(_)).then_some(node.key));
            match request {
                Request::GetNews(_) if node.key == own && *asks.lock() => {
                    reply.map(|reply| GetNews::reply(Ok(News { move_on: true, ..decode(&reply?).unwrap() }))).boxed()
                }
                _ => reply,
            }
        });
        client.refresh().await.unwrap();
        sleep(2 * SECOND).await;
        assert_eq!(*parked_at.lock(), [own]);
        *is_slow.lock() = true;
        sleep(2 * SECOND).await;
        let reader = Reader { person: Person { number: 100, client }, calls };
        for _ in 0..6 {
            reader.assert_one_round_trip(load).await;
            sleep(2 * SECOND).await;
        }
        let since = parked_at.lock().split_off(1);
        assert!(!since.contains(&own) && since.windows(3).all(|turns| BTreeSet::from_iter(turns).len() == 3));
    });
}

/// Two reads and what lies between them. From the first on, every relay may ask the reader to move on.
fn calls_around_a_move(wanted: &str, is_spoiled: bool, is_sent_on: bool) -> Vec<Sighting> {
    let seen = Mutex::default();
    holds_once(shape(6), async |load| {
        let (tap, has_read) = (Wiretap::start(), Mutex::new(false));
        let notes = tap.clone();
        let reader = tapped_with(load, Options { home: 0, ..Options::default() }, move |node, request, reply| {
            notes.note(node, &request);
            *has_read.lock() |= matches!(request, Request::Retrieve(_));
            let spoil = |fold: Fold| Fold { masked: fold.masked.iter().map(|byte| byte ^ 1).collect(), ..fold };
            match request {
                Request::GetNews(_) if is_sent_on && *has_read.lock() => {
                    reply.map(|reply| GetNews::reply(Ok(News { move_on: true, ..decode(&reply?)? }))).boxed()
                }
                Request::Retrieve(_) if is_spoiled => {
                    reply.map(move |reply| Retrieve::reply(Ok(spoil(decode(&reply?)?)))).boxed()
                }
                _ => reply,
            }
        });
        reader.refresh().await.unwrap();
        sleep(2 * SECOND).await;
        for _ in 0..2 {
            let found = reader.get(&name(wanted)).await.ok().map(|read| read.bytes.is_some());
            assert_eq!(found, (!is_spoiled).then_some(wanted != "missing"));
            // Long enough for the pauses between moves to grow, which each retrieval undoes.
            sleep(15 * SECOND).await;
        }
        *seen.lock() = tap.take();
    });
    seen.into_inner()
}

#[test]
fn a_reader_moves_on_by_the_same_calls_at_the_same_moments_however_its_reads_end() {
    let parkings = |calls: &[Sighting]| calls.iter().filter(|call| call.kind == "Prepare").count();
    let expected = calls_around_a_move("doc-000000", false, true);
    assert!(parkings(&expected) >= parkings(&calls_around_a_move("doc-000000", false, false)) + 4, "{expected:#?}");
    for (wanted, is_spoiled) in [("doc-000007", false), ("missing", false), ("doc-000000", true)] {
        assert_eq!(calls_around_a_move(wanted, is_spoiled, true), expected);
    }
}

#[test]
fn a_relay_that_loses_every_set_is_not_sent_new_ones_again_and_again() {
    holds(shape(1), async |load| {
        let lose = |request, reply| if let Request::GetNews(_) = request { without_the_set(reply) } else { reply };
        let reader = Reader::open(load, lose).await;
        sleep(20 * SECOND).await;
        assert!((2..=5).contains(&reader.count("Prepare")));
    });
}

#[test]
#[should_panic(expected = "it aims the set that every copy has")]
fn known_bug_1470_a_copy_that_reads_before_it_has_had_any_sign_makes_a_new_set() {
    let mut is_old = false;
    let report = crate::run::run(
        1,
        || shape(1),
        async |load| {
            is_old = resumed(load, without_the_set).await.get(load).await.0.sent_ahead;
        },
    );
    assert!(report.violations.is_empty());
    assert!(!is_old, "it aims the set that every copy has");
}

#[test]
fn queries_are_prepared_anew_when_the_library_outgrows_them_or_its_roster_changes() {
    holds(shape(1), async |load| {
        let (library, reader, writer) = (&load.library, Reader::honest(load).await, load.person(Role::Writer));
        join_all((8..100).map(|index| load.write(&writer, load.name(index), true))).await;
        sleep(2 * SECOND).await;
        let after_growing = reader.count("Prepare");
        tenant::rename(library).await;
        sleep(5 * SECOND).await;
        assert!(after_growing > 1 && reader.count("Prepare") == after_growing + 1);
        reader.assert_one_round_trip(load).await;
    });
}

/// The new roster may replace stolen keys, and whoever has five of those can read an aimed query.
#[test]
fn a_relay_that_hides_a_new_roster_gets_no_aim_once_the_last_pin_is_old() {
    let shape = shape(1);
    let report = crate::run::run(
        0,
        || shape,
        async |load| {
            sleep(SECOND).await;
            let reader = Reader::open(load, |request, reply| match request {
                Request::GetRoster(_) => ready(GetRoster::reply(Ok(None))).boxed(),
                Request::GetNews(_) => {
                    async { GetNews::reply(Ok(News { roster: 1, ..decode(&reply.await?)? })) }.boxed()
                }
                _ => reply,
            })
            .await;
            tenant::rename(&load.library).await;
            sleep(PIN_LIFETIME).await;
            _ = reader.person.client.get(&load.name(0)).await;
            assert_eq!(reader.count("Retrieve") + reader.count("Ask"), 0);
        },
    );
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

#[test]
fn a_relay_keeps_a_bounded_number_of_sets_for_a_reader_and_for_nobody_else_and_not_for_ever() {
    holds(shape(1), async |load| {
        let library = &load.library;
        let relay = || Peer::new(library.machine("relay-0").node(), library.network_at_rate(Role::Reader, 8).1);
        let (greedy, other) = (relay(), relay());
        let sealed = vec![Bytes::from(vec![1; 5000]); library.shape.scheme.servers];
        let park = async |relay: &Peer, id| {
            relay.call(Prepare { id: [id; 16], sealed: sealed.clone(), warm_up: false, look_up: Vec::new() }).await
        };
        let has =
            async |relay: &Peer, id| relay.call(GetNews { after: 1, parked: Some([id; 16]) }).await.unwrap().is_parked;
        let mut kept = 0;
        while park(&greedy, kept).await.is_ok() {
            kept += 1;
        }
        assert!((1..=(1 << 20) / encode(&sealed).len()).contains(&kept.into()), "{kept}");
        assert!(has(&greedy, 0).await && !has(&other, 0).await && park(&other, 0).await.is_ok());
        sleep(2 * PARKING_LIFETIME).await;
        assert!(!has(&greedy, 0).await && park(&greedy, kept).await.is_ok());
    });
}

#[test]
fn a_reader_that_has_been_away_gets_its_manifests_beside_its_pin() {
    holds(Shape { open_readers: false, ..shape(1) }, async |load| {
        let (reader, writer) = (Reader::honest(load).await, load.person(Role::Writer));
        for _ in 0..40 {
            load.write(&writer, load.name(0), true).await;
        }
        assert_eq!(reader.get(load).await.1, ["Pin", "Certify", "Retrieve"]);
    });
}

#[test]
fn a_relay_that_never_finishes_its_news_holds_up_no_retrieval_for_long() {
    for (relays, open_readers) in [(1, true), (2, true), (1, false), (2, false)] {
        holds(Shape { open_readers, ..shape(relays) }, async |load| {
            let hang = |request, reply| if let Request::GetNews(_) = request { pending().boxed() } else { reply };
            let (reader, writer) = (Reader::open(load, hang).await, load.person(Role::Writer));
            for commits in [1, 40] {
                for _ in 0..commits {
                    load.write(&writer, load.name(0), true).await;
                }
                let began = Instant::now();
                load.get(&reader.person, load.name(0)).await;
                assert!(began.elapsed() < 3 * SECOND, "{:?}", began.elapsed());
            }
        });
    }
}

/// A reader whose first relay sends its news for ever, just fast enough to pass for a slow line.
async fn beside_endless_news(load: &Load, story: impl AsyncFnOnce(&Person)) {
    let library = &load.library;
    let (profile, network) = library.network_of(Role::Reader);
    let device = library.machine(&profile.credential.open(&profile.library).unwrap().holder);
    let client = library.open_at_home(&profile, Options { home: 0, ..Options::default() }, network);
    client.refresh().await.unwrap();
    library.machine("relay-0").misbehave(move |honest, request| {
        let device = device.clone();
        async move {
            let Request::GetNews(_) = request else { return honest.handle(request).await };
            loop {
                sleep(SECOND / 10).await;
                device.state.lock().reply_bytes_received += 2000;
            }
        }
    });
    story(&Person { number: 100, client }).await;
}

#[test]
fn news_that_drips_for_ever_does_not_hold_up_a_reader_who_is_far_behind() {
    holds(Shape { open_readers: false, ..shape(2) }, async |load| {
        beside_endless_news(load, async |reader| {
            let writer = load.person(Role::Writer);
            for _ in 0..40 {
                load.write(&writer, load.name(0), true).await;
            }
            load.get(reader, load.name(0)).await;
        })
        .await
    });
}

#[test]
fn news_that_drips_for_ever_costs_only_its_own_relays_turn() {
    holds(shape(2), async |load| {
        beside_endless_news(load, async |reader| {
            sleep(2 * SECOND).await;
            load.get(reader, load.name(0)).await;
            sleep(3 * SECOND).await;
            let course = reader.client.get(&load.name(0)).await.unwrap().course;
            assert!(!course.pinned_first && course.sent_ahead, "{course:?}");
        })
        .await
    });
}

/// Where readers cannot reach the servers, the pins are all that could tell them of keys that were replaced.
#[test]
fn a_relay_that_keeps_a_pin_back_gets_no_further_aim_without_one() {
    holds(shape(1), async |load| {
        let (is_hiding, aims) = (Arc::new(Mutex::new(false)), Arc::new(Mutex::new(0)));
        let (hides, count) = (is_hiding.clone(), aims.clone());
        let conduct = move |node: &Node, request, reply| match request {
            _ if node.address != "relay-0" => ready(Err(Refusal::Unreachable)).boxed(),
            Request::Pin(_) if *hides.lock() => pending().boxed(),
            Request::Retrieve(_) => {
                *count.lock() += 1;
                reply
            }
            _ => reply,
        };
        let client = tapped_with(load, Options::default(), conduct);
        client.refresh().await.unwrap();
        *is_hiding.lock() = true;
        for _ in 0..3 {
            sleep(15 * SECOND).await;
            assert!(client.get(&load.name(0)).await.is_err());
        }
        assert_eq!(*aims.lock(), 1);

        *is_hiding.lock() = false;
        sleep(15 * SECOND).await;
        assert!(!client.get(&load.name(0)).await.unwrap().course.pinned_first);
    });
}

#[test]
fn a_writer_who_keeps_taking_back_its_call_to_settle_causes_one_round_of_calls() {
    holds(Shape { librarians: 1, ..shape(0) }, async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        let writer = load.person(Role::Writer).client.provisional();
        let snapshot = writer.delete(load.name(0)).await.unwrap().snapshot;
        let rounds = Arc::new(Mutex::new(0));
        for server in &library.servers() {
            let rounds = rounds.clone();
            server.misbehave(move |honest, request| {
                let settles = matches!(request, Request::Publish(Publish { is_settled: true, .. }));
                *rounds.lock() += usize::from(settles);
                sleep(SECOND / 10 * u32::from(settles)).then(|()| honest.handle(request))
            });
        }
        sleep(2 * SECOND).await;
        let librarian = Peer::new(librarian.node(), library.network_of(Role::Writer).1);
        for _ in 0..100 {
            _ = timeout(SECOND / 50, librarian.call(Settle(snapshot))).await;
        }
        assert_eq!(*rounds.lock(), library.shape.scheme.servers);
    });
}

/// Only a library that was restored from a backup has two histories. Here the librarian's key makes up the second.
#[test]
fn a_follower_does_not_pass_a_head_that_another_process_stored_by_a_history_without_it() {
    holds(shape(1), async |load| {
        let (library, folder) = (&load.library, tempfile::tempdir().unwrap());
        let options = Options { state: Some(folder.path().into()), ..Options::default() };
        let news = Arc::new(Mutex::new(None::<Bytes>));
        let told = news.clone();
        let follower = tapped_with(load, options.clone(), move |_, request, reply| match request {
            Request::GetNews(_) => ready(told.lock().clone().ok_or(Refusal::Behind)).boxed(),
            _ => reply,
        });
        let shared = follower.refresh().await.unwrap();
        let mut parent = library.register.lock().value.unwrap();

        load.write(&load.person(Role::Writer), load.name(0), true).await;
        let other = library.client(Role::Reader, Options { follow: false, ..options });
        assert_eq!(other.refresh().await.unwrap(), shared + 1);

        let rivals = [1, 2].map(|step| {
            let rival = Manifest::new(Commit { number: shared + step, parent: parent.manifest, ..Commit::default() });
            parent = rival.id();
            rival
        });
        let head = Head::sign(&follower.members().library, &rivals[1], &library.machine("librarian-0").key);
        let manifests = rivals.iter().rev().map(|rival| rival.bytes().clone()).collect();
        *news.lock() = GetNews::reply(Ok(News { head, manifests, roster: 1, is_parked: false, move_on: false })).ok();
        sleep(10 * SECOND).await;
        assert_eq!(follower.steps().snapshot(), Some(shared));
    });
}
