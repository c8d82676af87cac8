//! What one writer can do to the others, and to readers.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lanternfold_client::{Change, Testing};
use lanternfold_history::Outcome;
use lanternfold_protocol::catalog::{Details, Fields, Name, Packed, WriteId};
use lanternfold_protocol::messages::{Call, GetStatus, Request, Status};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::vitals::Vitals;
use tokio::time::sleep;

use crate::attacks::holds_once;
use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::regressions::holds;
use crate::shape::Shape;

/// Each of a hog's writes changes another stripe, so that few fit a commit.
#[test]
fn a_write_waits_for_no_more_than_the_commit_under_way_however_many_others_have_queued() {
    for hogs in [1, 3] {
        holds(Shape { documents: 1000, librarians: 1, ..Shape::small() }, async |load| {
            let (honest, hogs) =
                (load.person(Role::Writer), Vec::from_iter((0..hogs).map(|_| load.person(Role::Writer))));
            let write = async |writer, index| match load.write(writer, load.name(index), true).await {
                Outcome::Acknowledged { snapshot, .. } => snapshot,
                other => panic!("{other:?}"),
            };
            let mut before = 0;
            for writer in hogs.iter().chain([&honest]) {
                before = write(writer, 999).await;
            }
            let flood =
                hogs.iter().enumerate().flat_map(|(at, hog)| (0..249).map(move |stripe| (hog, 4 * stripe + at)));
            let late = async {
                sleep(Duration::from_millis(20)).await;
                write(&honest, 999).await
            };
            let (flooded, late) = tokio::join!(biased; join_all(flood.map(|(hog, index)| write(hog, index))), late);
            let last = flooded.into_iter().max().unwrap();
            assert!(late <= before + 3 && last >= before + 8, "{late} in a flood from {before} to {last}");
        });
    }
}

/// A change of details is a few bytes to send, and the librarian archives a version for each.
#[test]
fn changes_of_details_make_no_commit_larger_than_replacements_can() {
    holds_once(Shape { long_documents: true, librarians: 1, ..Shape::small() }, async |load| {
        let (writer, name) = (load.person(Role::Writer).client, Name::new("long").unwrap());
        writer.put(name.clone(), dice::bytes(16 * load.library.shape.scheme.slot_bytes)).await.unwrap();
        let receipts = join_all((0..200).map(|_| writer.describe(name.clone(), Details::default()))).await;
        let committed = load.library.truth.lock().committed.clone();
        for receipt in receipts {
            let manifest = &committed[receipt.unwrap().snapshot as usize - 1];
            let slots = manifest.archive.written().map(|it| it.bytes as usize).sum::<usize>()
                / load.library.shape.scheme.slot_bytes;
            assert!(slots <= 512 && manifest.wide.added.is_empty(), "one commit archived {slots} slots");
        }
    });
}

/// It shows that the librarian expands what it is sent. That it then stores a frame of its own is tested beside `Packed`.
#[test]
fn a_document_that_does_not_expand_is_refused_and_never_meets_a_reader() {
    holds(Shape::small(), async |load| {
        let (length, is_compressed, stored) = (90u32, true, Bytes::from_static(b"no frame"));
        let packed: Packed = decode(&encode(&(length, is_compressed, stored, [None::<()>; 3]))).unwrap();
        let writer = load.person(Role::Writer).client;
        let written = Testing(&writer).change(WriteId([1; 16]), load.name(0), Change::Put(packed.into())).await;
        assert!(written.unwrap_err().to_string().contains("does not agree with its declared length"));
    });
}

#[test]
fn a_writer_cannot_outgrow_the_servers_memory_and_a_few_servers_cannot_say_that_it_has() {
    const MEMORY_KIB: u64 = 4;
    for small in [Shape::small().scheme.silent, Shape::small().scheme.servers] {
        holds_once(Shape { librarians: 1, ..Shape::small() }, async |load| {
            let (scheme, writer) = (load.library.shape.scheme, load.person(Role::Writer).client);
            for server in &load.library.servers()[..small] {
                server.misbehave(|honest, request| async move {
                    let is_status = matches!(request, Request::GetStatus(_));
                    let reply = honest.handle(request).await?;
                    let vitals = Some(Vitals { memory_kib: Some(MEMORY_KIB), ..Vitals::default() });
                    if is_status { GetStatus::reply(Ok(Status { vitals, ..decode(&reply)? })) } else { Ok(reply) }
                });
            }
            sleep(Duration::from_secs(3)).await;
            let name = |number: usize| Name::new(&format!("filler-{number}")).unwrap();
            let (too_many, mut stored) = (((MEMORY_KIB as usize) << 10) * scheme.seats / scheme.slot_bytes, 0);
            while stored < too_many && writer.put(name(stored), dice::bytes(scheme.slot_bytes)).await.is_ok() {
                stored += 1;
            }
            if small == scheme.silent {
                return assert_eq!(stored, too_many);
            }
            assert!((1..too_many / 2).contains(&stored), "{stored} were stored, and {too_many} fill the memory");
            for number in 0..stored {
                writer.delete(name(number)).await.unwrap();
            }
            writer.put(name(0), dice::bytes(scheme.slot_bytes)).await.unwrap();
        });
    }
}

/// Every server holds an entry for each name in its memory too, and at least 128 bytes must be set aside for that.
#[test]
fn a_writer_cannot_outgrow_the_memory_with_empty_documents() {
    const MEMORY_KIB: u64 = 4;
    holds_once(Shape { librarians: 1, documents: 0, ..Shape::small() }, async |load| {
        for node in load.library.nodes() {
            node.misbehave(|honest, request| async move {
                let is_status = matches!(request, Request::GetStatus(_));
                let reply = honest.handle(request).await?;
                let vitals = Some(Vitals { memory_kib: Some(MEMORY_KIB), ..Vitals::default() });
                if is_status { GetStatus::reply(Ok(Status { vitals, ..decode(&reply)? })) } else { Ok(reply) }
            });
        }
        sleep(Duration::from_secs(3)).await;
        let writer = load.person(Role::Writer).client;
        for number in 0..MEMORY_KIB * 1024 / 128 {
            if let Err(error) = writer.put(Name::new(&format!("{number:01024}")).unwrap(), Vec::new()).await {
                return assert!(error.to_string().contains("memory"), "{error}");
            }
        }
        panic!("the names alone outgrew the memory");
    });
}

/// Details can be added without an upload.
#[test]
fn a_writer_cannot_outgrow_a_librarians_memory_and_deleting_makes_room() {
    const MEMORY_KIB: u64 = 8;
    holds_once(Shape { librarians: 1, documents: 0, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let name = |number: usize| Name::new(&format!("filler-{number}")).unwrap();
        let librarian = library.machine("librarian-0");
        inject(library, &librarian, MachineFault::Kill);
        librarian.state.lock().memory_kib = Some(MEMORY_KIB);
        restore(library, &librarian);
        sleep(Duration::from_secs(3)).await;
        for number in 0..20 {
            writer.put(name(number), Vec::new()).await.unwrap();
        }
        let details = Details::new(&Fields { title: Some("a".repeat(200)), ..Fields::default() }).unwrap();
        let mut described = 0;
        while writer.describe(name(described), details.clone()).await.is_ok() {
            described += 1;
            assert!(described < 20, "the details outgrew the memory");
        }
        assert!(described > 0);
        // It counts the same after a start.
        inject(library, &librarian, MachineFault::Kill);
        restore(library, &librarian);
        sleep(Duration::from_secs(3)).await;
        let refusal = writer.put(name(20), Vec::new()).await.unwrap_err().to_string();
        assert!(refusal.contains("librarian's memory"), "{refusal}");
        writer.delete(name(0)).await.unwrap();
        writer.put(name(20), Vec::new()).await.unwrap();
    });
}

/// The librarian's line takes a second for each stripe, and each correction lies in another.
#[test]
fn many_corrections_get_through_a_librarians_slow_line() {
    const STRIPES: usize = 26;
    let small = Shape::small();
    let scheme = lanternfold_scheme::Settings { slot_bytes: 256 << 10, ..*small.scheme }.try_into().unwrap();
    holds_once(Shape { scheme, librarians: 1, documents: 0, ..small }, async |load| {
        let (scheme, writer) = (load.library.shape.scheme, load.person(Role::Writer).client);
        let put = |at: usize| writer.put(Name::new(&format!("ruling-{at}")).unwrap(), dice::bytes(scheme.slot_bytes));
        for at in 0..STRIPES * scheme.seats {
            put(at).await.unwrap();
        }
        for server in &load.library.servers() {
            server.misbehave(move |honest, request| async move {
                if let Request::Stage(stage) = &request {
                    let bytes: usize = stage.pieces.iter().map(|piece| piece.bytes()).sum();
                    sleep(Duration::from_secs_f64(bytes as f64 / scheme.slot_bytes as f64)).await;
                }
                honest.handle(request).await
            });
        }
        put(0).await.unwrap();
        for outcome in join_all((0..STRIPES).map(|stripe| put(stripe * scheme.seats))).await {
            outcome.unwrap();
        }
    });
}

/// One stripe is already more than a commit has room for.
#[test]
fn writes_that_share_a_stripe_share_a_commit_on_a_slow_line() {
    holds_once(Shape { documents: 0, ..crate::attacks::real_code(448 << 10, 0) }, async |load| {
        let (scheme, writer) = (load.library.shape.scheme, load.person(Role::Writer).client);
        for server in &load.library.servers() {
            server.misbehave(move |honest, request| async move {
                sleep(Duration::from_secs(3) * u32::from(matches!(request, Request::Stage(_)))).await;
                honest.handle(request).await
            });
        }
        let put = |at: usize| writer.put(Name::new(&format!("ruling-{at}")).unwrap(), dice::bytes(scheme.slot_bytes));
        // New documents, and then their replacements. The first to arrive may have a commit to itself.
        for _ in 0..2 {
            let receipts = join_all((0..scheme.seats).map(put)).await;
            let commits = std::collections::BTreeSet::from_iter(receipts.into_iter().map(|it| it.unwrap().snapshot));
            assert!(commits.len() <= 2, "{commits:?}");
        }
    });
}
