//! A write is acknowledged only if it is stored, whatever other writers and a librarian's thief do.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Error, Name, Testing};
use lanternfold_protocol::catalog::{Change, Manifest, Packed, Receipt};
use lanternfold_protocol::messages::{Call, GetProof, Request, Settle, Stage, Write};
use lanternfold_protocol::timing::{REFUSAL_DUE, WRITER_PATIENCE_IN_DOUBT};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::regressions::holds;
use crate::shape::Shape;
use crate::stolen_librarian::revoke;
use crate::two_signatures::leave_writers_to_the_thief;

/// Six servers are down, so a hostile one can fail one try at a commit. Its accomplice, a writer, then deletes a name
/// that does not exist under the id that was staged. That is logged nowhere.
#[test]
fn a_write_is_not_acknowledged_because_another_writer_used_its_id() {
    holds_once(real_code(100, 0), async |load| {
        let library = &load.library;
        let (victim, accomplice) = (load.person(Role::Writer).client, load.person(Role::Writer).client);
        accomplice.delete("nothing".parse().unwrap()).await.unwrap();
        library.servers()[1..7].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        sleep(Duration::from_secs(10)).await;

        let (seen, noticed) = (Arc::new(Mutex::new(None)), Arc::new(Notify::new()));
        let (id, told) = (seen.clone(), noticed.clone());
        library.machine("server-0").misbehave(move |honest, request| match &request {
            Request::Stage(Stage { manifest, .. }) if id.lock().is_none() => {
                *id.lock() = Some(Manifest::parse(manifest.clone()).unwrap().writes[0].0);
                told.notify_one();
                ready(Err(Refusal::Unavailable("the disk is full".into()))).boxed()
            }
            _ => honest.handle(request),
        });
        let borrow = async {
            noticed.notified().await;
            let id = seen.lock().unwrap();
            let try_after = async |wait: u64| {
                sleep(Duration::from_millis(10 * wait)).await;
                Testing(&accomplice).write(id, "nothing".parse().unwrap(), None).await
            };
            join_all((0..100).map(try_after)).await;
        };
        let name = Name::new("ruling").unwrap();
        let put = tokio::join!(biased; victim.put(name.clone(), "Dismissed."), borrow).0;

        let read = load.person(Role::Reader).client.get(&name).await.unwrap();
        assert_eq!(put.is_ok(), read.bytes.is_some(), "the put ended in {put:?}");
    });
}

/// The thief names a snapshot that another write made, and then one that does not exist.
#[test]
fn a_receipt_for_a_write_that_the_servers_do_not_hold_is_not_believed() {
    for (librarians, ahead) in [(1, 0), (1, 1), (2, 0)] {
        holds(Shape { librarians, ..Shape::small() }, async |load| {
            let (writer, name) = (load.person(Role::Writer).client, Name::new("ruling").unwrap());
            let snapshot = writer.put(Name::new("other").unwrap(), "Granted.").await.unwrap().snapshot + ahead;
            load.library.machine("librarian-0").misbehave(move |honest, request| match request {
                Request::Write(_) => ready(Write::reply(Ok(Receipt { snapshot, existed: false }))).boxed(),
                request => honest.handle(request),
            });
            for writer in [writer.provisional(), writer] {
                let put = writer.put(name.clone(), "Dismissed.").await;
                match librarians {
                    1 => assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}"),
                    _ => assert!(put.unwrap().snapshot > snapshot),
                }
            }
        });
    }
}

#[test]
fn a_librarians_word_that_a_write_has_settled_is_not_believed() {
    holds(Shape { librarians: 1, settling_ms: 1000, ..Shape::small() }, async |load| {
        let (writer, name) = (load.person(Role::Writer).client, Name::new("ruling").unwrap());
        load.library.machine("librarian-0").misbehave(move |honest, request| match request {
            Request::Write(write) => honest.handle(Write { is_provisional: true, ..write }.into()),
            Request::Settle(_) => ready(Settle::reply(Ok(()))).boxed(),
            request => honest.handle(request),
        });
        let stored = writer.provisional().put(name.clone(), "Dismissed.").await.unwrap();
        assert!(matches!(writer.settle(stored.snapshot).await, Err(Error::UnknownOutcome(_))));
        assert!(matches!(writer.put(name, "Granted.").await, Err(Error::UnknownOutcome(_))));
    });
}

/// Bug 692.
#[test]
fn settling_waits_for_a_writers_rate_and_a_busy_librarian_but_not_for_ever() {
    for (refusal, seconds) in [(Refusal::Throttled, 1), (Refusal::Busy, 1), (Refusal::Throttled, 100)] {
        holds_once(Shape { librarians: 1, settling_ms: 1000, ..Shape::small() }, async |load| {
            let writer = load.person(Role::Writer).client.provisional();
            let stored = writer.put(Name::new("ruling").unwrap(), "Dismissed.").await.unwrap();
            let (began, refusal) = (Instant::now(), refusal.clone());
            load.library.machine("librarian-0").misbehave(move |honest, request| match request {
                Request::Settle(_) if began.elapsed().as_secs() < seconds => ready(Err(refusal.clone())).boxed(),
                request => honest.handle(request),
            });
            let settled = writer.settle(stored.snapshot).await;
            assert_eq!(settled.is_ok(), seconds == 1, "{settled:?}");
            assert!(began.elapsed() <= WRITER_PATIENCE_IN_DOUBT);
        });
    }
}

/// The thief commits the write, and keeps its refusal back until the writer has heard of the revocation.
#[test]
fn a_revoked_librarians_word_that_a_write_was_refused_is_not_believed() {
    holds_once(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let (library, name) = (&load.library, Name::new("ruling").unwrap());
        let refusal = || Err(Refusal::Unavailable("too few servers are available".into()));
        library.machine("librarian-0").misbehave(move |honest, request| match request {
            Request::Write(_) => {
                honest.handle(request).then(|_| sleep(Duration::from_secs(8))).map(move |()| refusal()).boxed()
            }
            request => honest.handle(request),
        });
        library.machine("librarian-1").misbehave(move |honest, request| match request {
            Request::Write(_) => ready(refusal()).boxed(),
            request => honest.handle(request),
        });
        let (writer, revoking) =
            (load.person(Role::Writer).client, sleep(Duration::from_secs(3)).then(|()| revoke(load)));
        let put = tokio::join!(biased; writer.put(name.clone(), "Dismissed."), revoking).0;

        assert!(load.person(Role::Reader).client.get(&name).await.unwrap().bytes.is_some());
        assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}");
    });
}

#[test]
fn a_writer_whose_credential_expires_between_receipt_and_proof_is_told_of_that() {
    holds_once(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let has_expired = Arc::new(Mutex::new(false));
        load.library.machine("librarian-0").misbehave(move |honest, request| {
            let mut has_expired = has_expired.lock();
            *has_expired |= matches!(request, Request::GetProof(_));
            let denial = Refusal::Denied("this credential has expired".into());
            if *has_expired { ready(Err(denial)).boxed() } else { honest.handle(request) }
        });
        let put = load.person(Role::Writer).client.put(Name::new("ruling").unwrap(), "Dismissed.").await;
        assert!(
            matches!(&put, Err(doubt @ Error::UnknownOutcome(_)) if doubt.to_string().contains("expired")),
            "{put:?}"
        );
    });
}

/// A write that it had been sent could not leave its snapshot, which the others may no longer be able to look back to.
#[test]
fn a_revoked_librarian_that_is_left_running_is_sent_no_write() {
    holds_once(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let (library, was_sent) = (&load.library, Arc::new(Mutex::new(false)));
        revoke(load).await;
        let note = was_sent.clone();
        library.machine("librarian-0").misbehave(move |honest, request| {
            *note.lock() |= matches!(request, Request::Write(_));
            honest.handle(request)
        });
        // So that the writer hears from the librarian first.
        let pause = |is_paused| library.servers().iter().for_each(|server| server.set_paused(is_paused));
        pause(true);
        let (writer, resume) =
            (load.person(Role::Writer).client, sleep(Duration::from_millis(200)).map(|()| pause(false)));
        tokio::join!(biased; writer.put(Name::new("ruling").unwrap(), "Dismissed."), resume).0.unwrap();
        assert!(!*was_sent.lock());
    });
}

/// With `commits_it_first`, the receipt is true in every way, so that no closer check of it could fail.
fn put_through_a_thief_of_other_bytes(librarians: usize, commits_it_first: bool) {
    holds_once(Shape { librarians, ..Shape::small() }, async |load| {
        load.library.machine("librarian-0").misbehave(move |honest, request| async move {
            let Request::Write(write) = request else { return honest.handle(request).await };
            let mut other = Write { change: Change::Put(Packed::verbatim("Granted.".into()).into()), ..write.clone() };
            // Nobody else will ask for the writer's signature.
            if librarians < 3 {
                other.warrant = Default::default();
            }
            if !commits_it_first {
                return honest.handle(other.into()).await;
            }
            let receipt = honest.clone().handle(write.into()).await;
            honest.handle(Write { id: other.id.derive(1), ..other }.into()).await.and(receipt)
        });
        leave_writers_to_the_thief(load);
        let name = Name::new("ruling").unwrap();
        let put = load.person(Role::Writer).client.put(name.clone(), "Dismissed.").await;
        let read = load.person(Role::Reader).client.get(&name).await.unwrap().bytes;
        assert!(read.as_deref() != Some(b"Granted."), "the thief's bytes are read");
        assert_eq!(read.as_deref(), commits_it_first.then_some(&b"Dismissed."[..]));
        assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}");
    });
}

#[test]
fn a_thief_earns_no_receipt_by_committing_other_bytes() {
    put_through_a_thief_of_other_bytes(3, false);
}

#[test]
fn a_thief_cannot_replace_a_write_before_it_gives_the_receipt() {
    put_through_a_thief_of_other_bytes(3, true);
}

#[test]
#[should_panic(expected = "the thief's bytes are read")]
fn known_bug_10_a_thief_of_the_only_librarian_commits_no_other_bytes() {
    put_through_a_thief_of_other_bytes(1, false);
}

#[test]
#[should_panic(expected = "the thief's bytes are read")]
fn known_bug_10_a_thief_of_one_of_two_librarians_replaces_no_write() {
    put_through_a_thief_of_other_bytes(2, true);
}

#[test]
fn a_thief_cannot_commit_a_write_that_it_has_refused() {
    put_through_a_thief_that_refuses_it(3);
}

#[test]
#[should_panic(expected = "and is stored")]
fn known_bug_10_a_thief_of_the_only_librarian_commits_no_write_that_was_called_refused() {
    put_through_a_thief_that_refuses_it(1);
}

/// Until its caller has been told, the thief does just what a librarian does that is cut off from the servers.
fn put_through_a_thief_that_refuses_it(librarians: usize) {
    holds_once(Shape { librarians, ..Shape::small() }, async |load| {
        let kept = Arc::new(Mutex::new(None));
        let keep = kept.clone();
        load.library.machine("librarian-0").misbehave(move |honest, request| match request {
            Request::Write(_) => {
                *keep.lock() = Some((honest, request));
                ready(Err(Refusal::Unavailable("too few servers are available".into()))).boxed()
            }
            request => honest.handle(request),
        });
        leave_writers_to_the_thief(load);
        let name = Name::new("ruling").unwrap();
        let put = load.person(Role::Writer).client.put(name.clone(), "Dismissed.").await;
        let (librarian, write) = kept.lock().take().unwrap();
        _ = librarian.handle(write).await;
        let read = load.person(Role::Reader).client.get(&name).await.unwrap().bytes;
        assert!(read.is_some(), "a thief can commit what it was sent");
        assert!(matches!(put, Err(Error::UnknownOutcome(_))), "the put ended in {put:?}, and is stored");
    });
}

#[test]
fn a_put_in_doubt_is_not_called_refused_for_a_reason_that_only_a_restore_can_have() {
    holds(Shape { librarians: 2, ..Shape::small() }, async |load| {
        load.library.machine("librarian-0").misbehave(|honest, request| match request {
            Request::Write(_) => honest.handle(request).map(|_| Err(Refusal::Broken)).boxed(),
            request => honest.handle(request),
        });
        load.library.machine("librarian-1").misbehave(|honest, request| match request {
            Request::Write(_) => ready(Err(Refusal::Missing)).boxed(),
            request => honest.handle(request),
        });
        let put = load.person(Role::Writer).client.put(Name::new("ruling").unwrap(), "Dismissed.").await;
        assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}");
    });
}

#[test]
fn settling_in_an_outage_ends_in_time_however_many_librarians_there_are() {
    for settling_ms in [1000, 3000] {
        holds(Shape { librarians: 3, settling_ms, ..Shape::small() }, async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let stored = writer.provisional().put(Name::new("ruling").unwrap(), "Dismissed.").await.unwrap();
            let out = &library.servers()[..=library.shape.scheme.silent];
            out.iter().for_each(|server| inject(library, server, MachineFault::Pause));
            let started = Instant::now();
            assert!(matches!(writer.settle(stored.snapshot).await, Err(Error::UnknownOutcome(_))));
            assert!(started.elapsed() <= REFUSAL_DUE, "{:?}", started.elapsed());
        });
    }
}

#[test]
fn writes_are_settled_although_each_librarian_is_away_when_it_is_first_asked() {
    for librarians in [1, 2] {
        holds(Shape { librarians, settling_ms: 1000, ..Shape::small() }, async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let stored = writer.provisional().put(Name::new("ruling").unwrap(), "Dismissed.").await.unwrap();
            let all = library.machines_of(&library.roster().librarians);
            all.iter().for_each(|librarian| inject(library, librarian, MachineFault::Kill));
            let restart = sleep(Duration::from_secs(2)).map(|()| restore(library, &all[0]));
            tokio::join!(biased; writer.settle(stored.snapshot), restart).0.unwrap();
        });
    }
}

/// Each call is taken back before the servers have answered the round that it began.
#[test]
fn a_writer_who_keeps_taking_back_calls_for_proofs_leaves_no_other_write_in_doubt() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let step = Duration::from_millis(100);
        for server in &library.servers() {
            server.misbehave(move |honest, request| {
                let attests = matches!(request, Request::Attest(_));
                sleep(2 * step * u32::from(attests)).then(|()| honest.handle(request))
            });
        }
        sleep(Duration::from_secs(2)).await;
        let librarian = Peer::new(library.machine("librarian-0").node(), library.network_of(Role::Writer).1);
        let ask = async |at: u32| {
            sleep(step * at.saturating_sub(40)).await;
            _ = timeout(
                step * (1 + at.min(40)),
                librarian.call(GetProof { snapshot: 1, is_settled: false, with_manifests: false }),
            )
            .await;
        };
        let put = writer.put(Name::new("ruling").unwrap(), "Dismissed.");
        tokio::join!(biased; join_all((0..200).map(ask)), put).1.unwrap();
    });
}

/// In a small library a checkpoint is due after every 128 names.
#[test]
fn a_write_is_acknowledged_however_many_checkpoints_fall_due_while_it_settles() {
    holds_once(Shape { librarians: 1, settling_ms: 5000, ..Shape::small() }, async |load| {
        let (writer, importer) = (load.person(Role::Writer).client, load.person(Role::Writer).client.provisional());
        let import = async {
            for batch in 0..16 {
                let put = |at| importer.put(Name::new(&format!("{batch}-{at}")).unwrap(), "Granted.");
                assert!(join_all((0..64).map(put)).await.iter().all(Result::is_ok));
            }
        };
        tokio::join!(biased; writer.put(Name::new("ruling").unwrap(), "Dismissed."), import).0.unwrap();
    });
}

/// A long upload takes 4 s to arrive, while somebody imports small files.
#[test]
fn a_slow_upload_is_stored_beside_an_import() {
    holds_once(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (slow, importer) = (load.person(Role::Writer).client, load.person(Role::Writer).client.provisional());
        let (name, arrived) = (Name::new("scan").unwrap(), Arc::new(tokio::sync::Semaphore::new(0)));
        let (held, may_arrive) = (name.clone(), arrived.clone());
        load.library.machine("librarian-0").misbehave(move |honest, request| {
            let is_slow = matches!(&request, Request::Write(write) if write.name == held);
            let may_arrive = may_arrive.clone();
            async move {
                if is_slow {
                    _ = tokio::join!(biased; may_arrive.acquire(), sleep(Duration::from_secs(4)));
                }
                honest.handle(request).await
            }
        });
        let import = async {
            sleep(Duration::from_millis(200)).await;
            for _ in 0..70 {
                let writes = (0..64).map(|at| importer.delete(Name::new(&format!("absent-{at}")).unwrap()));
                join_all(writes).await.into_iter().for_each(|receipt| _ = receipt.unwrap());
            }
            arrived.close();
        };
        let put = tokio::join!(biased; slow.put(name, "Dismissed."), import).0;
        assert!(put.is_ok(), "the slow upload was refused: {put:?}");
    });
}

/// The first try of a write is held up. A second is applied, the document is replaced, and an import goes by.
#[test]
fn a_try_that_arrives_after_an_import_is_not_applied_again() {
    holds_once(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (writer, name) = (load.person(Role::Writer).client, Name::new("ruling").unwrap());
        let kept = Arc::new(Mutex::new(None));
        let keep = kept.clone();
        load.library.machine("librarian-0").misbehave(move |honest, request| {
            if let Request::Write(write) = &request {
                keep.lock().get_or_insert((honest.clone(), write.clone()));
            }
            honest.handle(request)
        });
        writer.put(name.clone(), "Dismissed.").await.unwrap();
        writer.put(name.clone(), "Granted.").await.unwrap();
        let importer = load.person(Role::Writer).client.provisional();
        for _ in 0..70 {
            let writes = (0..64).map(|at| importer.delete(Name::new(&format!("absent-{at}")).unwrap()));
            join_all(writes).await.into_iter().for_each(|receipt| _ = receipt.unwrap());
        }
        let (librarian, first_try) = kept.lock().take().unwrap();
        _ = librarian.handle(first_try.into()).await;
        assert_eq!(writer.get(&name).await.unwrap().bytes.unwrap(), b"Granted.");
    });
}
