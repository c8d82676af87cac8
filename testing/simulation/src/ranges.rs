//! Long retrievals that take their time: on a slow line, on a starved device, and while the library changes under them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Class, Client, Error};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{Answer, Ask, Call, Queries, Request, Retrieve};
use lanternfold_protocol::queries::Span;
use lanternfold_protocol::timing::{REFUSAL_DUE, RETENTION, lease};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::decode;
use tokio::time::{Instant, sleep};

use crate::attacks::{holds_once, real_code};
use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::status;
use crate::lateness::{full_slots, reader_on_a_line};
use crate::load::Load;
use crate::readers::tapped;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::wide_rows::{name, put, shape};

const SECOND: Duration = Duration::from_secs(1);

pub fn range_of(request: &Request) -> Option<u16> {
    match request {
        Request::Ask(Ask { span: Span::Range(range), .. })
        | Request::Retrieve(Retrieve { span: Span::Range(range), .. }) => Some(range.number),
        _ => None,
    }
}

/// A reader to whom ranges come one at a time, each after this long, and the number of first ranges that it has asked for.
fn slowed(load: &Load, each: Duration) -> (Client, Arc<AtomicUsize>) {
    let (line, starts) = (Arc::new(tokio::sync::Mutex::new(())), Arc::<AtomicUsize>::default());
    let counted = starts.clone();
    let client = tapped(load, false, move |_, request, reply| {
        let (line, range) = (line.clone(), range_of(&request).filter(|_| matches!(request, Request::Retrieve(_))));
        counted.fetch_add(usize::from(range == Some(0)), Relaxed);
        let slowly = async move {
            if range.is_some() {
                let _turn = line.lock().await;
                sleep(each).await;
            }
            reply.await
        };
        slowly.boxed()
    });
    (client, starts)
}

/// Replaces the document that is being read, another long one and a short one, for ever.
async fn keep_writing(load: &Load) {
    let writer = load.person(Role::Writer).client;
    loop {
        for (text, slots) in [("short", 1), ("other", 2), ("read", 3)] {
            sleep(SECOND).await;
            put(&writer, text, slots).await;
        }
    }
}

/// Bug 49.
#[test]
fn a_long_read_completes_at_two_megabits_while_writes_go_on() {
    for (class, slots) in [(Class::Sixteen, 16), (Class::SixtyFour, 40)] {
        holds_once(full_slots(2), async |load| {
            let document = put(&load.person(Role::Writer).client, "read", slots).await;
            let ((reader, _), started, name) = (reader_on_a_line(load, 2000), Instant::now(), name("read"));
            tokio::select! {
                biased;
                read = reader.get_as(&name, class) => assert!(read.unwrap().bytes == Some(document)),
                () = keep_writing(load) => {}
            }
            let alone = SECOND.mul_f64((class.slots() << 18) as f64 / 250e3);
            assert!((2 * RETENTION..alone * 3 / 2).contains(&started.elapsed()), "{:?}", started.elapsed());
        });
    }
}

#[test]
fn without_a_relay_a_slow_line_carries_each_range_once() {
    holds_once(full_slots(0), async |load| {
        let document = put(&load.person(Role::Writer).client, "read", 16).await;
        let (reader, line) = reader_on_a_line(load, 2000);
        assert!(reader.get_as(&name("read"), Class::Sixteen).await.unwrap().bytes == Some(document));
        assert_eq!(line.requests.lock().iter().filter_map(range_of).count(), 16 * load.library.servers().len());
    });
}

/// Bug 244. The device needs 2 s for each set of queries, and makes one at a time.
#[test]
fn three_long_reads_and_a_plain_one_end_within_30_s_on_a_starved_device_while_writes_go_on() {
    holds(shape(), async |load| {
        let document = put(&load.person(Role::Writer).client, "long", 16).await;
        let processor = Arc::new(tokio::sync::Mutex::new(()));
        let reader = tapped(load, false, move |_, request, reply| {
            let is_a_set = matches!(
                request,
                Request::Retrieve(Retrieve { queries: Queries::Enclosed(_) | Queries::ToKeep(..), .. })
                    | Request::Park(_)
            );
            let processor = processor.clone();
            let slowly = async move {
                if is_a_set {
                    let _turn = processor.lock().await;
                    sleep(2 * SECOND).await;
                }
                reply.await
            };
            slowly.boxed()
        });
        let (started, long, short) = (Instant::now(), name("long"), load.name(0));
        let reads = async {
            let long =
                join_all([Class::Sixteen, Class::Sixteen, Class::SixtyFour].map(|class| reader.get_as(&long, class)));
            let (long, plain) = tokio::join!(biased; long, reader.get(&short));
            assert!(plain.is_ok() && long.into_iter().all(|read| read.unwrap().bytes.as_ref() == Some(&document)));
        };
        tokio::select! { biased; () = reads => {} () = keep_writing(load) => {} }
        assert!(started.elapsed() < 30 * SECOND, "{:?}", started.elapsed());
    });
}

/// The short rows that go meanwhile have leases of half a minute, but nothing to add to the later ranges.
#[test]
fn the_largest_class_outlasts_the_leases_of_narrower_rows() {
    holds_once(shape(), async |load| {
        let writer = load.person(Role::Writer).client;
        put(&writer, "other", 2).await;
        let (document, (reader, starts)) = (put(&writer, "read", 1024).await, slowed(load, SECOND / 15));
        let (started, name) = (Instant::now(), name("read"));
        tokio::select! {
            biased;
            read = reader.get_as(&name, Class::TenTwentyFour) => assert!(read.unwrap().bytes == Some(document)),
            () = keep_writing(load) => {}
        }
        assert!(started.elapsed() > 2 * lease(2) && starts.load(Relaxed) == 1);
    });
}

/// Were the servers to answer on without the row, its reader alone would fail.
#[test]
fn a_purge_makes_every_read_that_is_still_in_its_row_start_again() {
    for (target, is_found) in [("purged", false), ("stays", true), ("never there", false)] {
        holds_once(shape(), async |load| {
            let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
            put(&writer, "purged", 16).await;
            let (document, (reader, starts), target) =
                (put(&writer, "stays", 9).await, slowed(load, SECOND / 4), name(target));
            let purge = sleep(SECOND).then(|()| admin.admin().purge(name("purged")));
            let (read, purged) = tokio::join!(biased; reader.get_as(&target, Class::Sixteen), purge);
            let read = read.unwrap();
            assert!(read.snapshot >= purged.unwrap().snapshot && starts.load(Relaxed) == 2);
            assert_eq!(read.bytes, is_found.then_some(document));
        });
    }
}

#[test]
fn so_does_a_deletion_once_no_query_may_reach_the_document_even_if_it_was_replaced_first() {
    for (target, is_replaced) in [("deleted", false), ("deleted", true), ("stays", false)] {
        holds_once(shape(), async |load| {
            let writer = load.person(Role::Writer).client;
            put(&writer, "deleted", 1024).await;
            let (document, (reader, starts), wanted) =
                (put(&writer, "stays", 9).await, slowed(load, SECOND / 15), name(target));
            let delete = async {
                sleep(SECOND).await;
                if is_replaced {
                    put(&writer, "deleted", 1).await;
                }
                writer.delete(name("deleted")).await.unwrap()
            };
            let (read, _) = tokio::join!(biased; reader.get_as(&wanted, Class::TenTwentyFour), delete);
            let is_right = read.unwrap().bytes == (target == "stays").then_some(document);
            assert_eq!((is_right, starts.load(Relaxed)), (true, 2), "{target} {is_replaced}");
        });
    }
}

/// Bug 2100.
#[test]
fn a_restart_does_not_give_a_deleted_document_its_time_again() {
    holds_once(shape(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let (servers, asked) = (&library.servers(), Arc::<AtomicUsize>::default());
        put(&writer, "deleted", 16).await;
        let document = put(&writer, "stays", 16).await;
        sleep(SECOND).await;
        let head = status(&servers[0]).head.unwrap();
        writer.delete(name("deleted")).await.unwrap();
        sleep(2 * RETENTION).await;
        servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
        servers.iter().for_each(|server| restore(library, server));
        sleep(3 * SECOND).await;
        for server in servers {
            let asked = asked.clone();
            server.misbehave(move |honest, request| {
                let asked = asked.clone();
                async move {
                    if let Request::Ask(ask @ Ask { span: Span::Range(_), .. }) = &request {
                        let earlier = honest.clone().handle(Ask { head, ..ask.clone() }.into()).await;
                        assert!(earlier.is_err(), "a server answered from before the deletion");
                        asked.fetch_add(1, Relaxed);
                    }
                    honest.handle(request).await
                }
            });
        }
        let read = load.person(Role::Reader).client.get_as(&name("stays"), Class::Sixteen).await;
        assert!(read.unwrap().bytes == Some(document) && asked.load(Relaxed) > 0);
    });
}

#[test]
fn a_long_read_keeps_its_ranges_when_its_relay_dies_and_every_server_restarts_in_turn() {
    holds_once(Shape { relays: 2, ..shape() }, async |load| {
        let (library, name) = (&load.library, name("read"));
        let (document, (reader, starts)) =
            (put(&load.person(Role::Writer).client, "read", 900).await, slowed(load, SECOND / 15));
        let faults = async {
            sleep(SECOND).await;
            inject(library, &library.machine("relay-0"), MachineFault::Kill);
            for server in &library.servers() {
                inject(library, server, MachineFault::Kill);
                restore(library, server);
                sleep(4 * SECOND).await;
            }
        };
        let (read, ()) = tokio::join!(biased; reader.get_as(&name, Class::TenTwentyFour), faults);
        assert!(read.unwrap().bytes == Some(document) && starts.load(Relaxed) == 1);
    });
}

#[test]
fn a_relay_that_calls_every_lease_expired_is_gone_around() {
    holds(shape(), async |load| {
        let document = put(&load.person(Role::Writer).client, "read", 3).await;
        load.library.machine("relay-0").misbehave(async |honest, request| match request {
            Request::Retrieve(Retrieve { head, span: Span::Range(_), .. }) => Err(Refusal::Expired(head.into())),
            request => honest.handle(request).await,
        });
        let reader = tapped(load, false, |_, _, reply| reply);
        assert_eq!(reader.get_as(&name("read"), Class::Four).await.unwrap().bytes, Some(document));
    });
}

#[test]
fn plain_reads_do_not_wait_for_however_many_long_ones() {
    holds_once(shape(), async |load| {
        put(&load.person(Role::Writer).client, "read", 16).await;
        for server in load.library.servers() {
            server.misbehave(async |honest, request| {
                sleep(SECOND * u32::from(range_of(&request).is_some())).await;
                honest.handle(request).await
            });
        }
        let readers = Vec::from_iter((0..40).map(|_| tapped(load, false, |_, _, reply| reply)));
        let flood = readers[1..].iter().map(async |reader| {
            loop {
                _ = reader.get_as(&name("read"), Class::SixtyFour).await;
            }
        });
        let plain = async {
            for _ in 0..10 {
                sleep(SECOND).await;
                let started = Instant::now();
                readers[0].get(&load.name(0)).await.unwrap();
                assert!(started.elapsed() < SECOND / 2, "{:?}", started.elapsed());
            }
        };
        tokio::select! { biased; () = plain => {} _ = join_all(flood) => {} }
    });
}

#[test]
fn a_server_that_lies_only_about_ranges_is_corrected_without_a_relay_and_left_out_by_one() {
    holds_once(Shape { long_documents: true, ..real_code(100, 1) }, async |load| {
        let (document, servers) = (put(&load.person(Role::Writer).client, "read", 4).await, load.library.servers());
        servers[1..].iter().for_each(|server| server.replug(|cable| cable.delay = 10));
        servers[0].misbehave(async |honest, request| {
            if range_of(&request).is_none() {
                return honest.handle(request).await;
            }
            let mut answer: Answer = decode(&honest.handle(request).await?)?;
            answer.sums.0.iter_mut().for_each(|sum| sum.masked = dice::bytes(sum.masked.len()).into());
            Ask::reply(Ok(answer))
        });
        let [relayed, direct] = [false, true].map(|direct| tapped(load, direct, |_, _, reply| reply));
        let read = direct.get_as(&name("read"), Class::Four).await.unwrap();
        assert_eq!((read.bytes, read.liars.len()), (Some(document.clone()), 1));
        for _ in 0..15 {
            _ = relayed.get_as(&name("read"), Class::Four).await;
            sleep(SECOND).await;
        }
        assert_eq!(relayed.status().await.unwrap().nodes[0].state, "lying");
        assert_eq!(relayed.get_as(&name("read"), Class::Four).await.unwrap().bytes, Some(document));
    });
}

#[test]
fn until_the_tenant_allows_it_long_documents_are_stored_and_no_class_shows() {
    holds_once(Shape { long_documents: false, ..shape() }, async |load| {
        put(&load.person(Role::Writer).client, "read", 20).await;
        let reader = tapped(load, false, |_, request, reply| {
            assert!(range_of(&request).is_none());
            reply
        });
        assert!(matches!(reader.get_as(&name("read"), Class::SixtyFour).await, Err(Error::Long { .. })));
        assert!(reader.get_as(&load.name(0), Class::Four).await.unwrap().bytes.is_some() && reader.classes().is_none());
    });
}

/// Without a librarian the servers then wait for ever, and refuse each call for a pin.
#[test]
fn a_read_under_way_is_refused_in_time_when_every_server_restarts() {
    let late = parking_lot::Mutex::new(Vec::new());
    for (relays, tenths) in (0..3).flat_map(|relays| [1, 4, 9, 25].map(|tenths| (relays, tenths))) {
        holds_once(full_slots(relays), async |load| {
            let (library, name) = (&load.library, load.name(0));
            let reader = tapped(load, false, |_, request, reply| {
                sleep(SECOND * u32::from(range_of(&request).is_some()) / 2).then(|()| reply).boxed()
            });
            let restart = async {
                sleep(SECOND * tenths / 10).await;
                let machines = [library.machines_of(&library.roster().librarians), library.servers()].concat();
                machines.iter().for_each(|machine| inject(library, machine, MachineFault::Kill));
                library.servers().iter().for_each(|server| restore(library, server));
                Instant::now()
            };
            let (read, outage) = tokio::join!(biased; reader.get_as(&name, Class::SixtyFour), restart);
            assert!(read.is_err());
            late.lock().extend((outage.elapsed() > REFUSAL_DUE).then(|| (relays, tenths, outage.elapsed())));
        });
    }
    assert_eq!(late.into_inner(), []);
}
