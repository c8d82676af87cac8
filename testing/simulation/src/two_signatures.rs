//! With three librarians, a thief of one key can commit only what writers have signed. The thief is the first librarian.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Cause, Error, Name};
use lanternfold_protocol::catalog::{
    Change, CheckpointId, Commit, CommitAttempt, Contents, Head, Manifest, Move, Person, Runs, WriteId,
};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::messages::{Compact, CountersignRuns, GetRun};
use lanternfold_protocol::timing::{REFUSAL_DUE, WRITER_CALL_LIMIT};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_protocol::warrant::AnyWrite;
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::status;
use crate::load::Load;
use crate::machine::Machine;
use crate::network::Dialer;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::stolen_librarian::revoke;

const SECOND: Duration = Duration::from_secs(1);

fn three() -> Shape {
    Shape { librarians: 3, ..Shape::small() }
}

fn ruling() -> Name {
    Name::new("ruling").unwrap()
}

/// Writers get nowhere with the other librarians, who would simply commit what the thief refuses.
pub fn leave_writers_to_the_thief(load: &Load) {
    for honest in 1..load.library.shape.librarians {
        load.library.machine(&format!("librarian-{honest}")).misbehave(|honest, request| match request {
            Request::GetClearance(_) => ready(Err(Refusal::Unreachable)).boxed(),
            request => honest.handle(request),
        });
    }
}

async fn call<C: Call>(machine: &Machine, request: C) -> Result<C::Reply, Refusal> {
    let service = machine.state.lock().service.clone().expect("it runs");
    Ok(decode(&service.handle(request.into()).await?).unwrap())
}

/// A put that the thief has been sent, and has called invalid.
async fn kept_back(load: &Load) -> Write {
    let (thief, kept) = (load.library.machine("librarian-0"), Arc::new(Mutex::new(None)));
    let keep = kept.clone();
    thief.misbehave(move |honest, request| match request {
        Request::Write(write) => {
            *keep.lock() = Some(write);
            ready(Err(Refusal::Invalid("no".into()))).boxed()
        }
        request => honest.handle(request),
    });
    let put = load.person(Role::Writer).client.put(ruling(), "Dismissed.").await;
    assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}");
    thief.behave();
    kept.lock().take().unwrap()
}

/// Has the second librarian witness a write. Returns what it then knows it by.
async fn witness(load: &Load, by: Option<Person>, write: impl Into<AnyWrite>) -> Result<Digest, Refusal> {
    let (library, write) = (&load.library, write.into());
    let witness = Witness {
        write,
        from: library.machine("librarian-0").key.public(),
        by,
        unix_seconds: 0,
        generation: library.keyring().generation(),
    };
    let digest = witness.digest(&witness.write.intent(library.key()));
    call(&library.machine("librarian-1"), witness).await.map(|()| digest)
}

/// Whether the second librarian signs the next commit with these choices.
async fn is_signed(load: &Load, choose: impl FnOnce(&mut Choices)) -> bool {
    let parent = load.library.truth.lock().newest();
    let mut choices = Choices { parent: parent.id(), roster: 1, age_ms: parent.archive.age_ms, ..Choices::default() };
    choose(&mut choices);
    matches!(call(&load.library.machine("librarian-1"), Countersign(choices.into())).await, Ok(Verdict::Signed(_)))
}

async fn would_be_committed(load: &Load, write: &Write) -> bool {
    let Ok(digest) = witness(load, write.by.clone(), write.clone()).await else { return false };
    is_signed(load, |choices| choices.applied.push(digest)).await
}

#[test]
fn only_a_librarian_may_have_a_write_witnessed() {
    holds_once(three(), async |load| {
        let (write, from) = (kept_back(load).await.into(), load.library.key());
        let request = encode(&Request::from(Witness {
            write,
            from,
            by: None,
            unix_seconds: 0,
            generation: load.library.keyring().generation(),
        }))
        .into();
        for role in [Role::Reader, Role::Writer, Role::Admin, Role::Indexer, Role::Relay, Role::Server] {
            assert!(matches!(Request::decode_from(role, &request), Err(Refusal::Denied(_))), "{role}");
        }
        assert!(Request::decode_from(Role::Librarian, &request).is_ok());
    });
}

#[test]
fn no_part_of_a_signed_write_can_be_changed() {
    holds_once(three(), async |load| {
        let write = kept_back(load).await;
        let changes: [fn(&mut Write); _] = [
            |it| it.name = "other".parse().unwrap(),
            |it| it.change = Change::Delete,
            |it| it.id = WriteId([1; 16]),
            |it| it.after = 0,
            |it| it.seen = Some(lanternfold_client::Seen { snapshot: 1, history: Default::default() }),
            |it| it.warrant.round += 1,
            |it| it.warrant.stamps.reverse(),
            |it| it.warrant.autograph = None,
            |it| it.by.as_mut().unwrap().holder = "somebody else".into(),
        ];
        for (at, change) in changes.iter().enumerate() {
            let mut changed = write.clone();
            change(&mut changed);
            assert!(!would_be_committed(load, &changed).await, "change {at}");
        }
        assert!(would_be_committed(load, &write).await);
    });
}

/// The thief has an accomplice of each role in turn.
#[test]
fn restoring_purging_giving_up_and_indexing_take_the_signature_of_their_own_role() {
    holds_once(three(), async |load| {
        let kept = kept_back(load).await;
        let of = |change| AnyWrite::from(Write { change, ..kept.clone() });
        let change = IndexChange::Switch { replaces: 0, header: "".into(), generations: Vec::new() };
        let switch = WriteIndex { id: kept.id, after: kept.after, change, warrant: kept.warrant.clone() };
        let writes: [(_, &[Role]); _] = [
            (of(Change::Delete), &[Role::Writer]),
            (of(Change::Restore(None)), &[Role::Admin]),
            (of(Change::Purge), &[Role::Admin]),
            (of(Change::GiveUp(Vec::new())), &[Role::Admin]),
            (AnyWrite::Index(switch), &[Role::Admin, Role::Indexer]),
        ];
        for role in [Role::Reader, Role::Writer, Role::Admin, Role::Indexer] {
            let profile = load.library.network_of(role).0;
            let by = profile.credential.unchecked().map(|it| Person { key: it.key, holder: it.holder }).ok();
            for (mut write, roles) in writes.clone() {
                write.sign(profile.library, &profile).await;
                let by = by.clone().filter(|_| matches!(write, AnyWrite::Document(_)));
                assert_eq!(witness(load, by, write).await.is_ok(), roles.contains(&role), "{role}, for {roles:?}");
            }
        }
    });
}

#[test]
fn a_write_is_not_committed_again_over_its_successor_nor_turned_down_once_it_is_stored() {
    holds_once(three(), async |load| {
        let write = kept_back(load).await;
        let digest = witness(load, write.by.clone(), write.clone()).await.unwrap();
        assert!(!is_signed(load, |it| (it.applied, it.turned_down) = (vec![digest], vec![digest])).await);
        call(&load.library.machine("librarian-0"), write.clone()).await.unwrap();
        load.person(Role::Writer).client.put(ruling(), "Granted.").await.unwrap();
        assert!(!would_be_committed(load, &write).await);
        assert!(!is_signed(load, |choices| choices.turned_down.push(digest)).await);
    });
}

#[test]
fn a_write_that_was_refused_after_it_was_signed_can_never_be_committed() {
    holds_once(three(), async |load| {
        let (admin, kept) = (load.person(Role::Admin).client, Arc::new(Mutex::new(None)));
        let keep = kept.clone();
        load.library.machine("librarian-0").misbehave(move |honest, request| {
            if let Request::Write(write) = &request {
                keep.lock().get_or_insert(write.clone());
            }
            honest.handle(request)
        });
        let refused = admin.admin().restore(load.name(0), Some(1)).await;
        assert!(matches!(refused, Err(Error::Input(_))), "{refused:?}");
        // Now there is such a version.
        let writer = load.person(Role::Writer).client;
        let snapshot = writer.put(load.name(0), "Granted.").await.unwrap().snapshot;
        let restore = kept.lock().clone().unwrap();
        assert!(!would_be_committed(load, &restore).await);
        admin.admin().restore(load.name(0), Some(1)).await.unwrap();
        let late = writer.having_seen(snapshot).delete(load.name(0)).await;
        assert!(matches!(late, Err(Error::Refused(Cause::Changed))), "{late:?}");
    });
}

#[test]
fn no_refusal_of_a_signed_write_is_believed_without_a_commit_that_bars_it() {
    let turned_down = Refusal::TurnedDown(1, encode(&Refusal::Changed).into());
    for refusal in [Refusal::Changed, Refusal::Unreachable, Refusal::Busy, Refusal::ArchiveFull, turned_down] {
        holds_once(three(), async |load| {
            leave_writers_to_the_thief(load);
            let refusal = refusal.clone();
            load.library.machine("librarian-0").misbehave(move |honest, request| match request {
                Request::Write(_) => ready(Err(refusal.clone())).boxed(),
                request => honest.handle(request),
            });
            let put = load.person(Role::Writer).client.put(ruling(), "Dismissed.").await;
            assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}");
        });
    }
}

#[test]
fn a_write_in_doubt_cannot_take_effect_after_three_minutes() {
    for restarts in [false, true] {
        holds_once(three(), async |load| {
            let (write, began) = (kept_back(load).await, Instant::now());
            let digest = witness(load, write.by.clone(), write.clone()).await.unwrap();
            sleep(WRITER_CALL_LIMIT - 5 * SECOND).await;
            // The thief keeps this signature back.
            let before = load.library.truth.lock().newest().number;
            assert!(is_signed(load, |choices| choices.applied.push(digest)).await);
            sleep(5 * SECOND).await;
            assert!(!is_signed(load, |choices| choices.applied.push(digest)).await);
            assert!(!would_be_committed(load, &write).await);
            if restarts {
                let signer = load.library.machine("librarian-1");
                inject(&load.library, &signer, MachineFault::Kill);
                restore(&load.library, &signer);
            }
            tokio::time::sleep_until(began + 180 * SECOND).await;
            assert!(
                load.library.truth.lock().newest().number > before,
                "the number of the signed commit is still free"
            );
        });
    }
}

/// Librarians look for a write's id only in the commits after that snapshot, so until then it could be applied many times.
#[test]
fn a_write_that_was_told_of_a_snapshot_to_come_is_not_countersigned() {
    holds_once(three(), async |load| {
        let (kept, profile) = (kept_back(load).await, load.library.network_of(Role::Writer).0);
        let by = profile.credential.unchecked().map(|it| Person { key: it.key, holder: it.holder }).ok();
        for after in [kept.after, kept.after + 1] {
            let mut write = AnyWrite::from(Write { after, ..kept.clone() });
            write.sign(profile.library, &profile).await;
            let digest = witness(load, by.clone(), write).await.unwrap();
            assert_eq!(is_signed(load, |choices| choices.applied.push(digest)).await, after == kept.after);
        }
    });
}

/// Servers drop what an author has staged once they see its next attempt.
#[test]
fn a_thief_cannot_propose_a_commit_as_another_librarians_attempt_or_an_old_one() {
    holds_once(three(), async |load| {
        let [thief, honest] = ["librarian-0", "librarian-1"].map(|name| load.library.machine(name));
        let dialer = Dialer { library: load.library.clone(), process: thief.process().unwrap(), credential: None };
        let (colleague, parent) = (Peer::new(honest.node(), Arc::new(dialer)), load.library.truth.lock().newest().id());
        for (author, number, is_taken) in [(&thief, 1, true), (&honest, 1, false), (&thief, 0, false)] {
            let attempt = CommitAttempt::default().by(&author.key.public(), number);
            let choices = Choices { parent, roster: 1, attempt, ..Choices::default() };
            assert_eq!(colleague.call(Countersign(choices.into())).await.is_ok(), is_taken);
        }
    });
}

#[test]
fn a_thief_cannot_have_earlier_versions_expire_or_name_a_checkpoint_of_its_own() {
    holds_once(three(), async |load| {
        load.person(Role::Writer).client.put(load.name(0), "Granted.").await.unwrap();
        sleep(60 * SECOND).await;
        assert!(is_signed(load, |choices| choices.age_ms += 55_000).await);
        assert!(!is_signed(load, |choices| choices.age_ms += 80_000).await);

        let catalog = load.person(Role::Admin).client.admin().catalog(None).await.unwrap();
        let (library, snapshot, made) = (&load.library, catalog.id(), catalog.to_checkpoint());
        let ((sound, blobs), thief) = (made.to_blobs(), library.machine("librarian-0"));
        let runs = Contents::parse(&blobs.last().unwrap().open().unwrap()).unwrap().runs;
        thief.misbehave(move |honest, request| match request {
            Request::GetRun(GetRun(digest)) => {
                let blob = blobs.iter().find(|blob| blob.digest == digest);
                ready(GetRun::reply(blob.map(|blob| blob.compressed.clone()).ok_or(Refusal::Missing))).boxed()
            }
            request => honest.handle(request),
        });
        let colleague = library.machine("librarian-1");
        let theirs = (colleague.key.public(), call(&colleague, CountersignRuns(snapshot)).await.unwrap());
        let is_built = async |runs: &Runs, servers: &[Arc<Machine>]| {
            let own = (thief.key.public(), thief.key.sign(&runs.approval(library.key(), snapshot)));
            let checkpoint = catalog.public().to_checkpoint(runs.clone()).id();
            let compact =
                Compact { snapshot, checkpoint, runs: runs.clone(), signatures: vec![own, theirs], pause_ms: 0 };
            futures::future::join_all(servers.iter().map(|server| call(server, compact.clone())))
                .await
                .iter()
                .any(Result::is_ok)
        };
        let is_named =
            async |checkpoint| is_signed(load, |it| it.naming = Some(Naming { checkpoint, ends_history: false })).await;
        let servers = library.servers();
        assert!(!is_built(&Runs::default(), &servers).await, "a server takes a listing without the names");
        assert!(is_built(&runs, &servers[..library.shape.scheme.write_quorum() - 1]).await);
        assert!(!is_named(sound).await, "too few servers have it");
        assert!(is_built(&runs, &servers).await);
        assert!(!is_named(CheckpointId { contents: Digest([7; 32]), ..sound }).await);
        assert!(is_named(sound).await);
    });
}

/// Servers fetch the manifest of a head that they were not staged, and librarians that of the register's snapshot.
#[test]
fn a_commit_with_one_signature_is_not_taken_from_a_lying_server() {
    holds_once(three(), async |load| {
        let (library, thief) = (&load.library, load.library.machine("librarian-0"));
        inject(library, &thief, MachineFault::Kill);
        let mut commit = Commit {
            moves: vec![Move { key: 1, from: None, to: None, is_redescribed: false }],
            ..library.truth.lock().next_commit()
        };
        commit.signatures = vec![(thief.key.public(), thief.key.sign(&commit.approval(&library.key()))); 2];
        let forged = Arc::new(Manifest::new(commit));
        let (servers, served) = (library.servers(), forged.clone());
        servers[0].misbehave(move |honest, request| match request {
            Request::GetManifests(wanted) if wanted.newest == served.id() => {
                ready(GetManifests::reply(Ok(Page(vec![served.bytes().clone()])))).boxed()
            }
            request => honest.handle(request),
        });
        let staged = call(&servers[1], Stage { manifest: forged.bytes().clone(), pieces: Vec::new() }).await;
        assert!(matches!(staged, Err(Refusal::Invalid(_))), "{staged:?}");
        library.register.lock().value = Some(forged.id());
        _ = call(&servers[1], Publish { head: Head::sign(&library.key(), &forged, &thief.key), is_settled: true })
            .await;
        sleep(10 * SECOND).await;
        for node in library.nodes().iter().filter(|node| node.is_running()) {
            assert!(call(node, GetStatus).await.unwrap().applied < forged.number, "{}", node.name);
        }
        let trouble = call(&library.machine("librarian-1"), GetStatus).await.unwrap().trouble.unwrap();
        assert!(trouble.contains("two librarians must sign"), "{trouble}");
    });
}

#[test]
fn a_countersigned_commit_that_is_published_without_its_pieces_earns_no_receipt() {
    holds_once(three(), async |load| {
        for server in &load.library.servers() {
            // They stand in for a thief that leaves the pieces out, and goes on whatever it is told.
            server.state.lock().pretends = true;
            server.misbehave(|honest, request| match request {
                Request::Stage(stage) => {
                    honest.handle(Stage { pieces: Vec::new(), ..stage }.into()).map(|_| Stage::reply(Ok(()))).boxed()
                }
                request => honest.handle(request),
            });
        }
        let put = load.person(Role::Writer).client.put(ruling(), "Dismissed.").await;
        assert_eq!(status(&load.library.servers()[0]).applied, 2);
        assert!(matches!(put, Err(Error::UnknownOutcome(_))), "{put:?}");
    });
}

#[test]
fn one_librarians_reading_of_the_register_does_not_release_old_copies() {
    holds_once(three(), async |load| {
        let (library, servers) = (&load.library, load.library.servers());
        let (copies, old) = (Vec::from_iter(servers.iter().map(|it| it.drive.files())), library.register.lock().value);
        load.person(Role::Writer).client.put(load.name(0), "Granted.").await.unwrap();
        let thief = library.machine("librarian-0");
        thief.misbehave(move |honest, request| match request {
            Request::ReadRegister(_) => ready(ReadRegister::reply(Ok(old))).boxed(),
            request => honest.handle(request),
        });
        library.nodes().iter().for_each(|node| inject(library, node, MachineFault::Kill));
        servers.iter().zip(copies).for_each(|(server, copy)| server.drive.replace(copy));
        servers.iter().chain([&thief]).for_each(|node| restore(library, node));
        sleep(10 * SECOND).await;
        assert!(load.person(Role::Reader).client.get(&load.name(0)).await.is_err());
        assert!(status(&servers[0]).trouble.is_some_and(|why| why.contains("only one librarian")));
    });
}

#[test]
fn any_two_librarians_commit_and_one_alone_refuses_in_time() {
    for fault in [MachineFault::Kill, MachineFault::Pause] {
        holds(three(), async |load| {
            let (library, writer) = (&load.library, load.person(Role::Writer).client);
            let librarians = library.machines_of(&library.roster().librarians);
            for out in &librarians {
                inject(library, out, fault);
                writer.put(ruling(), out.name.clone()).await.unwrap();
                assert!(library.truth.lock().newest().is_countersigned(&library.key(), &library.roster()));
                restore(library, out);
                sleep(5 * SECOND).await;
            }
            librarians[1..].iter().for_each(|out| inject(library, out, fault));
            let (began, put) = (Instant::now(), load.person(Role::Writer).client.put(ruling(), "Granted.").await);
            assert!(matches!(put, Err(Error::Refused(_))) && began.elapsed() <= REFUSAL_DUE, "{put:?}");
            assert_eq!(call(&librarians[0], GetStatus).await.unwrap().state, State::Blocked);
        });
    }
}

/// The tenant may have revoked the wrong one.
#[test]
fn the_two_that_are_left_of_three_both_sign() {
    holds_once(three(), async |load| {
        revoke(load).await;
        load.person(Role::Writer).client.put(ruling(), "Dismissed.").await.unwrap();
        assert!(load.library.rosters.lock().iter().all(|roster| roster.checks_commits()));
        let unsigned = Manifest::new(load.library.truth.lock().next_commit()).bytes().clone();
        let staged = call(&load.library.servers()[0], Stage { manifest: unsigned, pieces: Vec::new() }).await;
        assert!(matches!(staged, Err(Refusal::Invalid(_))), "{staged:?}");
    });
}
