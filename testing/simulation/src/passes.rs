//! Long reads in a library whose wide rows take the servers seconds to go through.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use lanternfold_client::{Class, Client};
use lanternfold_protocol::messages::{Answer, Request};
use lanternfold_protocol::timing::QUERY_LIFETIME;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::{decode, encode};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::ranges::range_of;
use crate::readers::tapped;
use crate::shape::Shape;
use crate::wide_rows::{name, put, shape};

const SECOND: Duration = Duration::from_secs(1);

/// When, to whom, what, and how many bytes.
type Calls = Arc<Mutex<Vec<(Duration, String, &'static str, usize)>>>;

/// So many documents of 4 slots, of which each adds a piece to the first stripe's ranges.
pub async fn fill(load: &Load, documents: usize) {
    let writer = &load.person(Role::Writer).client;
    let puts = futures::stream::iter(0..documents).map(async |nth| put(writer, &format!("filler-{nth}"), 4).await);
    puts.buffer_unordered(40).count().await;
    sleep(5 * SECOND).await;
}

/// A step of 16 pieces then takes nearly so many milliseconds, and no two servers are alike.
fn slow_down_disks(load: &Load, step: usize) {
    for (share, server) in load.library.servers().iter().enumerate() {
        server.drive.slow_down_reads(step - share * step / 40);
    }
}

fn noted_reader(load: &Load) -> (Client, Calls) {
    let (calls, began) = (Calls::default(), Instant::now());
    let notes = calls.clone();
    let reader = tapped(load, false, move |node, request, reply| {
        notes.lock().push((began.elapsed(), node.address.clone(), request.name(), encode(&request).len()));
        reply
    });
    (reader, calls)
}

fn count(calls: &Calls, kind: &str) -> usize {
    calls.lock().iter().filter(|call| call.2 == kind).count()
}

/// Reads for ever, and never waits long.
async fn read_plainly(load: &Load, reader: &Client) -> ! {
    loop {
        sleep(SECOND / 4).await;
        let began = Instant::now();
        reader.get(&load.name(0)).await.unwrap();
        assert!(began.elapsed() < SECOND / 2, "{:?}", began.elapsed());
    }
}

/// A turn takes 1.3 to 1.7 s, by the server, and all who wait share it. Each device reads plainly meanwhile.
#[test]
fn twelve_readers_of_sixteen_slots_take_one_turn_with_no_hedge_and_no_further_sums() {
    holds_once(Shape { relays: 2, ..shape() }, async |load| {
        fill(load, 800).await;
        let (document, wanted) = (put(&load.person(Role::Writer).client, "read", 16).await, name("read"));
        let further = Arc::new(AtomicUsize::new(0));
        for (share, server) in (0..).zip(load.library.servers()) {
            let (further, of_ranges) = (further.clone(), Arc::new(Mutex::new(Vec::new())));
            server.misbehave(move |honest, request| {
                let (further, of_ranges) = (further.clone(), of_ranges.clone());
                async move {
                    if let Request::GetSums(wanted) = &request {
                        further.fetch_add(usize::from(of_ranges.lock().contains(&wanted.answer)), Relaxed);
                    }
                    if range_of(&request).is_none() {
                        return honest.handle(request).await;
                    }
                    let turn = sleep(SECOND * (130 + 4 * share) / 100);
                    let (reply, ()) = tokio::join!(biased; honest.handle(request), turn);
                    let answer: Answer = decode(reply.as_ref().unwrap()).unwrap();
                    of_ranges.lock().push(answer.id);
                    reply
                }
            });
        }
        let read = async |()| {
            let (reader, calls) = noted_reader(load);
            reader.get(&load.name(0)).await.unwrap();
            let began = Instant::now();
            tokio::select! {
                biased;
                read = reader.get_as(&wanted, Class::Sixteen) => assert!(read.unwrap().bytes.as_ref() == Some(&document)),
                _ = read_plainly(load, &reader) => {}
            }
            assert!(began.elapsed() < SECOND * 5 / 2, "{:?}", began.elapsed());
            assert_eq!((count(&calls, "Park"), count(&calls, "Ask")), (1, 0));
        };
        join_all([(); 12].map(read)).await;
        assert_eq!(further.load(Relaxed), 0);
    });
}

/// The pass for the first stripe takes two calls' time. Meanwhile a server restarts, and rows are dropped and deleted.
#[test]
fn long_reads_end_though_a_pass_outlasts_a_call_while_plain_reads_go_on() {
    holds_once(Shape { relays: 2, ..shape() }, async |load| {
        fill(load, 3000).await;
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let (document, wanted) = (put(&writer, "read", 60).await, name("read"));
        let plain = tapped(load, false, |_, _, reply| reply);
        slow_down_disks(load, 52);
        let read = async |nth: u32| {
            sleep(3 * SECOND * nth).await;
            let ((reader, calls), began) = (noted_reader(load), Instant::now());
            let direct = tapped(load, true, |_, _, reply| reply);
            let read =
                if nth == 1 { &direct } else { &reader }.get_as(&wanted, Class::LONG[2 + nth as usize % 2]).await;
            assert!(read.unwrap().bytes.as_ref() == Some(&document));
            assert!((QUERY_LIFETIME * 3 / 2..25 * SECOND).contains(&began.elapsed()), "{nth}: {:?}", began.elapsed());
            assert_eq!((count(&calls, "Park"), count(&calls, "Ask")), (usize::from(nth != 1), 0));
        };
        let trouble = async {
            sleep(2 * SECOND).await;
            inject(library, &library.servers()[0], MachineFault::Kill);
            restore(library, &library.servers()[0]);
            put(&writer, "filler-7", 3).await;
            read_plainly(load, &plain).await
        };
        tokio::select! { biased; _ = join_all((0..4).map(read)) => {} _ = trouble => {} }
    });
}

/// The purge comes in the first of the calls that the pass takes. The row has nothing in later stripes.
#[test]
fn a_kept_query_does_not_bring_what_was_purged_meanwhile() {
    holds_once(shape(), async |load| {
        fill(load, 1500).await;
        put(&load.person(Role::Writer).client, "purged", 4).await;
        slow_down_disks(load, 64);
        let ((reader, _), admin, wanted) = (noted_reader(load), load.person(Role::Admin).client, name("purged"));
        let purge = async {
            sleep(2 * SECOND).await;
            admin.admin().purge(name("purged")).await.unwrap()
        };
        let (read, purged) = tokio::join!(biased; reader.get_as(&wanted, Class::SixtyFour), purge);
        let read = read.unwrap();
        assert!(read.bytes.is_none() && read.snapshot >= purged.snapshot);
    });
}

/// The dice fall the same each time. Ranges are asked for again, and a stripe at a time.
#[test]
fn a_read_that_waits_for_a_pass_is_the_same_for_every_name() {
    let visits = Mutex::new(Vec::new());
    for wanted in ["long", "absent"] {
        holds_once(Shape { librarians: 1, ..shape() }, async |load| {
            fill(load, 1500).await;
            let document = put(&load.person(Role::Writer).client, "long", 9).await;
            slow_down_disks(load, 64);
            let (reader, calls) = noted_reader(load);
            let read = reader.get_as(&name(wanted), Class::SixtyFour).await.unwrap();
            assert_eq!(read.bytes, (wanted == "long").then_some(document));
            assert!(count(&calls, "Retrieve") > 1 + 64 && count(&calls, "Ask") == 0, "{:?}", calls.lock());
            visits.lock().push(calls.lock().clone());
        });
    }
    visits.into_inner().windows(2).for_each(|pair| assert_eq!(pair[0], pair[1]));
}
