//! The documents that writers put, of which some are long or compress, and what must hold of their texts. Then
//! stories of long retrievals that are held up.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Class, Client, Options};
use lanternfold_history::{Action, Digest, Outcome};
use lanternfold_protocol::catalog::{Limits, Name, Packed, Upload};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::{BEAT, READ_PATIENCE, REFUSAL_DUE};
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep};

use crate::library::Library;
use crate::load::Load;
use crate::readers::tapped;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::{dice, report};

/// Bytes that were never put before.
pub fn draw_document(library: &Library) -> Vec<u8> {
    let slot_bytes = library.shape.scheme.slot_bytes;
    if !library.shape.long_documents || !dice::one_in(3) {
        return dice::bytes(dice::within(8..=slot_bytes));
    }
    let length = dice::within(8..=dice::pick(&[2, 4, 16]) * slot_bytes);
    let period = if dice::one_in(3) { dice::within(8..=length) } else { length };
    dice::bytes(period).into_iter().cycle().take(length).collect()
}

/// Half of the long ones get a text, which follows from their bytes.
pub fn pack(library: &Library, document: &[u8]) -> Upload {
    let limits = Limits::of(&library.roster());
    let upload = Upload::from(Packed::new(limits, document.to_vec().into()).expect("it is within the limit"));
    match text_of(document) {
        Some(text) => upload.with_text(limits, text.to_vec().into()),
        None => upload,
    }
}

pub fn is_long(library: &Library, document: &[u8]) -> bool {
    pack(library, document).document.is_long()
}

/// Beside a document lies its own text or none, never that of a document which it replaced.
pub fn check_text(library: &Library, name: &Name, document: Option<&[u8]>, found: Option<Vec<u8>>) {
    if found.as_deref() != document.filter(|document| is_long(library, document)).and_then(text_of) {
        report::violation(format!("WholeOrAbsent: {} and the text beside it do not belong together", name.as_str()));
    } else if found.is_some() {
        report::count("texts read back");
    }
}

fn text_of(document: &[u8]) -> Option<&[u8]> {
    document.get(..8).filter(|start| start[0] % 2 == 0)
}

fn shape(relays: usize) -> Shape {
    Shape { relays, long_documents: true, ..Shape::small() }
}

/// Stores a document of 16 slots under the first name.
async fn put_longest(load: &Load) -> Vec<u8> {
    let (writer, document) = (load.person(Role::Writer), dice::bytes(16 * load.library.shape.scheme.slot_bytes));
    let called = report::now();
    let receipt = writer.client.put(load.name(0), document.clone()).await.unwrap();
    let outcome = Outcome::Acknowledged { snapshot: receipt.snapshot, existed: receipt.existed };
    load.record(&writer, load.name(0), Action::PutLong(Digest::of(&document)), called, outcome);
    document
}

/// A reader to whom the folds of `relay` come one at a time, each after this long.
fn slowed(load: &Load, relay: &'static str, each: Duration) -> Client {
    let line = Arc::new(tokio::sync::Mutex::new(()));
    tapped(load, false, move |node, request, reply| {
        let (line, is_slowed) = (line.clone(), matches!(request, Request::Retrieve(_)) && node.address == relay);
        let slowly = async move {
            let reply = reply.await;
            if is_slowed {
                let _turn = line.lock().await;
                sleep(each).await;
            }
            reply
        };
        slowly.boxed()
    })
}

#[test]
fn sixteen_slots_are_read_at_once_at_the_lowest_rate() {
    for (direct, rate) in [(false, 1), (false, 3), (true, 1), (true, 3)] {
        holds(shape(1), async |load| {
            let (document, started) = (put_longest(load).await, Instant::now());
            let (profile, network) = load.library.network_at_rate(Role::Reader, rate);
            let client = load.library.open(&profile, Options { direct, ..Options::default() }, network);
            assert_eq!(client.get_as(&load.name(0), Class::Sixteen).await.unwrap().bytes, Some(document));
            assert!(started.elapsed() < Duration::from_secs(3));
        });
    }
}

#[test]
fn a_long_retrieval_over_a_slow_link_may_pass_the_deadline_while_its_slots_keep_coming() {
    holds(shape(1), async |load| {
        let (document, client) = (put_longest(load).await, slowed(load, "relay-0", Duration::from_millis(450)));
        assert_eq!(client.get_as(&load.name(0), Class::Sixteen).await.unwrap().bytes, Some(document));
    });
}

/// Found by a seed in which one outage ended just before the deadline, and the next began just after it.
#[test]
fn slots_that_come_quickly_after_a_late_pin_do_not_put_off_the_deadline() {
    stall_after_some_slots(READ_PATIENCE - 2 * BEAT, READ_PATIENCE + BEAT);
}

/// Every node shows signs of life, and no route brings anything more.
#[test]
#[should_panic(expected = "the read ended after")]
fn known_bug_1760_a_read_ends_within_five_seconds_of_its_last_progress() {
    let pinned = Duration::from_millis(4200);
    stall_after_some_slots(pinned, pinned + REFUSAL_DUE);
}

fn stall_after_some_slots(pinned: Duration, limit: Duration) {
    holds(shape(1), async |load| {
        put_longest(load).await;
        let (started, slots) = (Instant::now(), std::sync::atomic::AtomicUsize::new(0));
        let client = tapped(load, false, move |_, request, reply| match request {
            Request::Pin(_) => tokio::time::sleep_until(started + pinned).then(|()| reply).boxed(),
            Request::Retrieve(_) if slots.fetch_add(1, std::sync::atomic::Ordering::Relaxed) < 15 => reply,
            Request::Retrieve(_) | Request::Attest(_) => std::future::pending().boxed(),
            _ => reply,
        });
        assert!(client.get_as(&load.name(0), Class::Sixteen).await.is_err());
        assert!(started.elapsed() < limit, "the read ended after {:?}", started.elapsed());
    });
}

#[test]
fn a_relay_that_dawdles_over_each_slot_is_overtaken() {
    holds(shape(2), async |load| {
        let (document, client) = (put_longest(load).await, slowed(load, "relay-0", Duration::from_millis(1200)));
        let started = Instant::now();
        assert_eq!(client.get_as(&load.name(0), Class::Sixteen).await.unwrap().bytes, Some(document));
        assert!(started.elapsed() < Duration::from_secs(7));
    });
}

#[test]
fn a_document_that_is_replaced_between_two_of_its_slots_comes_whole_from_the_pinned_snapshot() {
    holds(shape(1), async |load| {
        let (old, client) = (put_longest(load).await, slowed(load, "relay-0", Duration::from_millis(200)));
        let replace = sleep(Duration::from_millis(400)).then(|()| put_longest(load));
        let name = load.name(0);
        let (retrieved, _) = tokio::join!(biased; client.get_as(&name, Class::Sixteen), replace);
        assert_eq!(retrieved.unwrap().bytes, Some(old));
    });
}

#[test]
fn ranges_that_reach_the_relay_out_of_order_need_their_queries_only_once() {
    holds(shape(1), async |load| {
        let (document, sets) = (put_longest(load).await, std::sync::Arc::new(parking_lot::Mutex::new(0)));
        let counted = sets.clone();
        load.library.machine("relay-0").misbehave(move |honest, request| {
            use lanternfold_protocol::messages::{Queries, Retrieve};
            use lanternfold_protocol::queries::Span;
            let mut delay = 0;
            *counted.lock() += usize::from(matches!(request, Request::Park(_)));
            if let Request::Retrieve(Retrieve { queries, span: Span::Range(range), .. }) = &request {
                *counted.lock() += usize::from(matches!(queries, Queries::ToKeep(..)));
                delay = if range.number == 14 { 300 } else { 0 };
            }
            async move {
                sleep(Duration::from_millis(delay)).await;
                honest.handle(request).await
            }
        });
        let reader = load.library.client(lanternfold_protocol::trust::Role::Reader, Default::default());
        assert_eq!(reader.get_as(&load.name(0), Class::Sixteen).await.unwrap().bytes, Some(document));
        assert_eq!(*sets.lock(), 1);
    });
}
