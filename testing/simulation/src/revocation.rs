//! The tenant revokes a librarian, whose key a thief may be using.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::Options;
use lanternfold_history::Outcome;
use lanternfold_protocol::catalog::{Change, Commit, Head, Manifest, SnapshotId, WriteId};
use lanternfold_protocol::messages::*;
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_protocol::trust::{Digest, Role, Roster, Signed};
use lanternfold_protocol::{Peer, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Ailment;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{status, surface, tell};
use crate::load::Load;
use crate::machine::{Machine, Step};
use crate::regressions::holds;
use crate::run::run;
use crate::shape::Shape;
use crate::{dice, long, tenant};

const SECOND: Duration = Duration::from_secs(1);

/// As `tenant revoke` does it, but with a pause between its steps.
async fn revoke_the_first_librarian(load: &Load) {
    revoke_the_first_librarian_around(load, async { sleep(dice::millis(0..=300)).await }).await
}

async fn revoke_the_first_librarian_around(load: &Load, pause: impl Future<Output = ()>) {
    tenant::revoke_around(&load.library, load.library.roster().librarians[0].key, pause).await
}

#[test]
fn a_revocation_that_races_with_commits_loses_no_write_and_fails_no_retrieval() {
    holds(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let end = Instant::now() + 4 * SECOND;
        let keep_writing = async |index| {
            let writer = load.person(Role::Writer);
            while Instant::now() < end {
                load.write(&writer, load.name(index), true).await;
                load.get(&writer, load.name(index)).await;
            }
        };
        let revoke = async {
            sleep(dice::millis(500..=1500)).await;
            revoke_the_first_librarian(load).await;
        };
        tokio::join!(biased; join_all((0..4).map(keep_writing)), revoke);
    });
}

/// Each server is silent in turn, so one of them is the first that the librarian asks for news.
#[test]
fn a_librarian_that_was_away_commits_nothing_for_a_writer_who_was_revoked_meanwhile() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        for silent in &library.servers() {
            let (thief, key) = library.client_and_key(Role::Writer, Options { direct: true, ..Options::default() });
            let (honest, seen) = (load.person(Role::Writer), thief.refresh().await.unwrap());
            inject(library, &librarian, MachineFault::Kill);
            tenant::revoke(library, key).await;
            inject(library, silent, MachineFault::Pause);
            restore(library, &librarian);

            let upload = Change::Put(long::pack(library, b"forged"));
            let (id, name) = (WriteId(dice::array()), "forged".parse().unwrap());
            let write = Write {
                id,
                after: seen,
                name,
                change: upload,
                seen: None,
                warrant: Default::default(),
                by: None,
                is_provisional: false,
                is_by_omission: false,
            };
            let steal = async {
                loop {
                    match thief.members().librarians[0].call(write.clone()).await {
                        Ok(_) => panic!("a revoked writer's upload was committed"),
                        Err(Refusal::Denied(_)) => break,
                        Err(_) => sleep(SECOND / 200).await,
                    }
                }
            };
            tokio::join!(biased; steal, load.write(&honest, load.name(0), true));
            restore(library, silent);
            sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn a_server_that_attests_to_a_revoked_keys_head_holds_up_no_reader() {
    holds(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let (library, liar) = (&load.library, load.library.machine("server-0"));
        let readers: Vec<_> = (0..8).map(|_| load.person(Role::Reader)).collect();
        let tenant = readers[0].client.members().library;
        let id = SnapshotId { number: 1 << 60, manifest: Digest::default() };
        let (head, key) = (Head::sign_for(&tenant, id, 1, &library.machine("librarian-0").key), liar.key.clone());
        liar.misbehave(move |honest, request| {
            let key = key.clone();
            async move {
                let Request::Attest(Attest(challenge)) = request else { return honest.handle(request).await };
                let Attestation { roster, load, .. } = decode(&honest.handle(request).await?)?;
                let signature = key.sign(&Attested {
                    library: tenant,
                    challenge,
                    head: head.id,
                    settled: head.number(),
                    roster,
                    load,
                });
                Attest::reply(Ok(Attestation { head, settled: head.number(), roster, load, signature }))
            }
        });
        // Until the revocation nothing is promised, so these are not recorded.
        let name = load.name(0);
        let mut stuck = 0;
        for _ in 0..3 {
            let outcomes = join_all(readers.iter().map(|reader| reader.client.get(&name))).await;
            stuck = outcomes.iter().filter(|outcome| outcome.is_err()).count();
        }
        assert!(stuck > 0, "the forged head reached no reader");

        revoke_the_first_librarian(load).await;
        load.write(&load.person(Role::Writer), name.clone(), true).await;
        for reader in readers.iter().chain([&load.person(Role::Reader)]) {
            assert!(matches!(load.get(reader, name.clone()).await, Outcome::Read { .. }));
        }
    });
}

/// The thief signs a snapshot on top of one that the other librarian is about to publish. Its accomplice keeps the
/// manifest back until the tenant has asked what the servers hold, so the endorsement takes them back before both.
#[test]
fn no_write_is_acknowledged_on_the_strength_of_a_revoked_keys_later_head() {
    holds(Shape { librarians: 2, ..Shape::small() }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let (thief, honest) = (library.machine("librarian-0"), library.machine("librarian-1"));
        let (accomplice, tenant) = (library.machine("server-0"), writer.members().library);
        inject(library, &thief, MachineFault::Kill);
        let staged = Arc::new(Mutex::new(None));
        let seen = staged.clone();
        accomplice.misbehave(move |honest, request| {
            if let Request::Stage(Stage { manifest, .. }) = &request {
                *seen.lock() = Manifest::parse(manifest.clone()).ok();
            }
            honest.handle(request)
        });
        honest.state.lock().trap = Some((Step::BeforeSwap, 1));

        let steal = async {
            honest.trapped.notified().await;
            let staged = staged.lock().take().expect("the accomplice was sent the commit");
            let next = Manifest::new(Commit {
                number: staged.number + 1,
                parent: staged.id().manifest,
                roster: staged.roster,
                checkpoint: staged.checkpoint,
                stripe_count: staged.stripe_count,
                ..Commit::default()
            });
            let head = Head::sign(&tenant, &next, &thief.key);
            let servers = library.servers().into_iter().filter_map(|server| server.state.lock().service.clone());
            let calls = servers.map(|server| server.handle(Publish { head, is_settled: false }.into()));
            _ = timeout(SECOND / 10, join_all(calls)).await;
            restore(library, &honest);

            let show_the_manifest = async {
                accomplice.misbehave(move |honest, request| match request {
                    Request::GetManifests(wanted) if wanted.newest == head.id => {
                        ready(GetManifests::reply(Ok([next.bytes().clone()].into_iter().collect()))).boxed()
                    }
                    request => honest.handle(request),
                });
                sleep(2 * SECOND).await;
            };
            revoke_the_first_librarian_around(load, show_the_manifest).await;
        };
        let outcome = tokio::join!(biased; steal, writer.delete(load.name(0))).1;
        for _ in 0..20 {
            let Ok(read) = load.person(Role::Reader).client.get(&load.name(0)).await else { continue };
            assert!(outcome.is_err() || read.bytes.is_none(), "{outcome:?}, and then {read:?}");
            sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_thief_that_answers_late_settles_nothing() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let writer = load.person(Role::Writer).client.provisional();
        let receipt = writer.delete(load.name(0)).await.unwrap();
        load.library.machine("librarian-0").misbehave(|honest, request| match request {
            Request::Settle(_) => sleep(11 * SECOND).map(|()| Settle::reply(Ok(()))).boxed(),
            request => honest.handle(request),
        });
        let (settled, ()) = tokio::join!(biased; writer.settle(receipt.snapshot), revoke_the_first_librarian(load));
        assert!(settled.is_err());
    });
}

#[test]
fn a_librarian_and_a_relay_with_full_disks_shut_out_whoever_is_revoked_and_store_that_later() {
    holds(Shape { librarians: 1, relays: 1, ..Shape::small() }, async |load| {
        let (library, (profile, network)) = (&load.library, load.library.network_of(Role::Writer));
        let nodes = ["librarian-0", "relay-0"].map(|name| library.machine(name));
        nodes.iter().for_each(|node| node.state.lock().cannot_store_rosters = true);
        let mut roster = Roster::clone(&library.roster());
        roster.version += 1;
        roster.revoked.insert(profile.secret_key.public());
        let signed = library.issue(roster);
        let peer = |node: &crate::machine::Machine, network| lanternfold_protocol::Peer::new(node.node(), network);
        let admin = library.network_of(Role::Admin).1;
        for server in &library.servers() {
            peer(server, admin.clone()).call(OfferRoster(signed.clone())).await.unwrap();
        }
        sleep(5 * SECOND).await;
        for node in &nodes {
            let reply = peer(node, network.clone()).call(GetStatus).await;
            assert!(matches!(reply, Err(Refusal::Denied(_))), "{} lets the revoked in", node.name);
            let status = peer(node, admin.clone()).call(GetStatus).await.unwrap();
            // A ready relay's trouble would say that retrievals fail.
            let tells = status.trouble.is_some_and(|why| why.contains("cannot store the roster"));
            assert_eq!(tells, node.role == Role::Librarian);
            peer(node, admin.clone()).call(OfferRoster(signed.clone())).await.unwrap_err();
        }
        load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();

        nodes.iter().for_each(|node| node.state.lock().cannot_store_rosters = false);
        sleep(3 * SECOND).await;
        for node in &nodes {
            let stored = node.state.lock().roster.clone().unwrap();
            assert_eq!(stored.open(&library.root().public()).unwrap().version, 2);
            assert_eq!(peer(node, admin.clone()).call(GetStatus).await.unwrap().trouble, None);
        }
    });
}

/// Fills every server's disk, and offers them a roster that revokes a writer. Returns a link of that writer's to each,
/// and then one to each relay.
async fn revoke_while_the_disks_are_full(load: &Load) -> Vec<Peer> {
    let (library, (profile, network)) = (&load.library, load.library.network_of(Role::Writer));
    let mut roster = Roster { version: library.roster().version + 1, ..Roster::clone(&library.roster()) };
    roster.revoked.insert(profile.secret_key.public());
    let (signed, admin, mut links) = (library.issue(roster), library.network_of(Role::Admin).1, Vec::new());
    for server in &library.servers() {
        server.state.lock().cannot_store_rosters = true;
        let link = Peer::new(server.node(), network.clone());
        link.call(GetStatus).await.unwrap();
        links.push(link);
    }
    // Only now, since servers also pass a roster on to each other.
    for server in &library.servers() {
        Peer::new(server.node(), admin.clone()).call(OfferRoster(signed.clone())).await.unwrap_err();
    }
    links.extend(library.roster().relays.iter().map(|relay| Peer::new(relay.clone(), network.clone())));
    links
}

async fn assert_denied(links: &[Peer]) {
    for link in links {
        assert!(matches!(link.call(GetStatus).await, Err(Refusal::Denied(_))), "the key is still let in");
    }
}

#[test]
fn servers_with_full_disks_shut_out_whoever_is_revoked_without_claiming_the_roster() {
    tell(2, Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let links = revoke_while_the_disks_are_full(load).await;
        assert_denied(&links).await;
        assert!(servers.iter().all(|server| status(server).roster == 1));
        library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();

        servers.iter().for_each(|server| server.state.lock().cannot_store_rosters = false);
        let signed = Signed::new(&*library.roster(), &library.root());
        for server in servers {
            let admin = Peer::new(server.node(), library.network_of(Role::Admin).1);
            assert_eq!(admin.call(OfferRoster(signed.clone())).await, Ok(2));
        }
        assert_denied(&links).await;
    });
}

#[test]
fn they_still_do_after_a_restart() {
    tell(1, Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, links) = (&load.library, revoke_while_the_disks_are_full(load).await);
        let server = &library.servers()[0];
        inject(library, server, MachineFault::Kill);
        restore(library, server);
        sleep(5 * SECOND).await;
        assert_denied(&links[..1]).await;
    });
}

#[test]
fn a_relay_that_missed_the_revocation_hears_of_it_while_the_disks_are_full() {
    tell(1, Shape { librarians: 1, relays: 1, ..Shape::small() }, async |load| {
        let (library, relay) = (&load.library, load.library.machine("relay-0"));
        inject(library, &relay, MachineFault::Kill);
        let links = revoke_while_the_disks_are_full(load).await;
        let librarian = Peer::new(library.machine("librarian-0").node(), library.network_of(Role::Admin).1);
        librarian.call(OfferRoster(Signed::new(&*library.roster(), &library.root()))).await.unwrap();
        restore(library, &relay);
        sleep(20 * SECOND).await;
        let reply = links.last().unwrap().call(GetStatus).await;
        assert!(reply.is_err(), "the key is still let in");
    });
}

#[test]
fn storing_an_older_roster_undoes_no_revocation_that_could_not_be_stored() {
    tell(2, Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, server) = (&load.library, &load.library.servers()[0]);
        let older = library.issue(Roster { version: 2, ..Roster::clone(&library.roster()) });
        let links = revoke_while_the_disks_are_full(load).await;
        let admin = Peer::new(server.node(), library.network_of(Role::Admin).1);
        admin.call(GetStatus).await.unwrap();
        server.state.lock().cannot_store_rosters = false;
        admin.call(OfferRoster(older)).await.unwrap();
        server.state.lock().cannot_store_rosters = true;
        assert_denied(&links).await;
    });
}

/// Until then they deny the old root key's credentials, for the sake of a roster that the tenant can get from nobody.
#[test]
fn servers_store_a_change_of_root_key_by_themselves_once_there_is_room() {
    tell(2, Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let signed = Signed::new(&tenant::appoint_a_new_root(library, false).await, &library.root());
        servers.iter().for_each(|server| server.state.lock().cannot_store_rosters = true);
        for server in servers {
            let admin = Peer::new(server.node(), library.network_of(Role::Admin).1);
            let reply = admin.call(OfferRoster(signed.clone())).await;
            assert!(matches!(reply, Err(Refusal::Unavailable(_))), "{reply:?}");
        }
        servers.iter().for_each(|server| server.state.lock().cannot_store_rosters = false);
        sleep(10 * SECOND).await;
        assert!(servers.iter().all(|server| status(server).roster == library.roster().version), "it was never stored");
    });
}

#[test]
fn the_status_says_whether_retrievals_work_while_full_disks_block_the_servers() {
    tell(2, Shape { librarians: 1, relays: 1, ..Shape::small() }, async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        servers.iter().for_each(|server| inject(library, server, MachineFault::Disk(Ailment::Full)));
        load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap_err();
        let reader = library.client(Role::Reader, Options::default());
        reader.get(&load.name(1)).await.unwrap();
        let status = reader.tried_status().await.unwrap();
        assert_eq!((status.spare_failures, status.serves_retrievals), (-8, true));

        for server in servers {
            server.misbehave(|honest, request| match request {
                Request::Ask(_) => ready(Err(Refusal::Behind)).boxed(),
                request => honest.handle(request),
            });
        }
        assert!(!reader.tried_status().await.unwrap().serves_retrievals);
    });
}

/// A head's file names the snapshot before it as the last that was applied. Here the head is replaced before anything is
/// applied again, by one whose manifests are on no disk.
#[test]
fn a_revocation_keeps_the_last_write_of_servers_that_started_under_a_head_which_they_cannot_follow() {
    tell(3, Shape { librarians: 2, ..Shape::small() }, async |load| {
        let (library, servers, writer) = (&load.library, &load.library.servers(), load.person(Role::Writer).client);
        inject(library, &library.machine("librarian-1"), MachineFault::Kill);
        writer.put(load.name(0), vec![7]).await.unwrap();
        sleep(SECOND).await;
        let copies: Vec<_> = servers.iter().map(|server| server.drive.files()).collect();
        for byte in [8, 9] {
            writer.put(load.name(1), vec![byte]).await.unwrap();
        }
        servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
        for (server, copy) in servers.iter().zip(copies) {
            server.drive.replace(copy);
            restore(library, server);
        }
        sleep(5 * SECOND).await;
        surface(load, &servers[0]).await;
        sleep(10 * SECOND).await;
        assert!(servers.iter().map(|server| status(server)).all(|it| it.head.unwrap().number() > it.applied + 1));

        revoke_the_first_librarian(load).await;
        // They have all started at once, and wait for a register that has what they have.
        library.register.lock().value = Some(library.roster().endorsement.unwrap().head.id);
        restore(library, &library.machine("librarian-1"));
        sleep(10 * SECOND).await;
        let read = library.client(Role::Reader, Options::default()).get(&load.name(0)).await.unwrap();
        assert_eq!(read.bytes.as_deref(), Some(&[7][..]), "the revocation dropped a write that every disk had");
    });
}

/// Servers that have been told of a roster without them put a librarian off until its time is up. By then it has that
/// roster too, and writers are waiting who came after.
#[test]
fn a_write_is_not_refused_for_the_sake_of_servers_that_the_librarian_knows_to_be_retired() {
    tell(3, Shape { librarians: 1, ..Shape::small() }, async |load| {
        let library = &load.library;
        let (early, late) = (load.person(Role::Writer).client, load.person(Role::Writer).client);
        inject(library, &library.servers()[2], MachineFault::Kill);
        for server in &library.servers()[..2] {
            server.misbehave(|honest, request| match request {
                Request::Publish(_) => ready(Err(Refusal::Behind)).boxed(),
                request => honest.handle(request),
            });
        }
        let retire = async {
            sleep(SECOND).await;
            // By hand, since `publish` would wait for the third server. That may have died just after it had looked.
            let mut roster = Roster { version: 2, ..Roster::clone(&library.roster()) };
            let leaving = library.servers().into_iter().take(2);
            name_two_heirs(load, &mut roster);
            let (signed, admin) = (library.issue(roster), library.network_of(Role::Admin).1);
            for nodes in [leaving.collect(), library.servers(), library.machines_of(&library.roster().librarians)] {
                let offer = async |at: usize| {
                    Peer::new(nodes[at].node(), admin.clone()).call(OfferRoster(signed.clone())).await
                };
                futures::future::join_all((0..nodes.len()).map(offer)).await;
            }
            late.put(load.name(1), vec![8]).await
        };
        let (_, receipt) = tokio::join!(biased; early.put(load.name(0), vec![7]), retire);
        receipt.expect("every server of the roster is up");
    });
}

/// The tenant goes back to servers that a thief has retired. The thief's hear of that first, and let them in again.
#[test]
fn a_retired_server_takes_no_later_snapshot_from_those_that_replaced_it() {
    let story = async |load: &Load| {
        sleep(SECOND).await;
        let (library, servers, first) = (&load.library, load.library.servers(), load.library.roster());
        tenant::change(library, |roster| name_two_heirs(load, roster)).await;
        sleep(5 * SECOND).await;
        load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
        // Under the third roster it would rightly stage a commit on them, and publish it.
        inject(library, &library.machine("librarian-0"), MachineFault::Kill);
        let before: Vec<_> = servers[..2].iter().map(|server| status(server).head).collect();

        let (signed, network) =
            (library.issue(Roster { version: 3, ..Roster::clone(&first) }), library.network_of(Role::Admin).1);
        let offer = async |server: &Arc<Machine>| {
            Peer::new(server.node(), network.clone()).call(OfferRoster(signed.clone())).await
        };
        join_all(servers[2..].iter().map(offer)).await;
        for _ in 0..500 {
            sleep(SECOND / 100).await;
            for (Status { roster, head, .. }, before) in servers[..2].iter().map(|server| status(server)).zip(&before) {
                assert!(roster == 3 || head == *before, "a retired server took a head whose pieces it cannot fetch");
            }
        }
    };
    let mut violations = run(0, || Shape { librarians: 1, ..Shape::small() }, story).violations;
    violations.retain(|violation| violation.starts_with("Panic"));
    assert!(violations.is_empty(), "{violations:#?}");
}

fn name_two_heirs(load: &Load, roster: &mut Roster) {
    for share in 0..2 {
        roster.servers[share] = load.library.add_machine(format!("heir-{share}"), Role::Server).node();
    }
}

/// Commits no longer wait for it, so its head would grow ever older.
#[test]
fn a_server_that_was_replaced_neither_attests_nor_votes_also_after_a_restart() {
    holds(Shape::small(), async |load| {
        let (library, old) = (&load.library, load.library.servers().remove(0));
        let head = crate::late_heads::status(&old).head.unwrap();
        tenant::replace_server(library, 0, "successor").await;
        for _ in 0..2 {
            let server = Peer::new(old.node(), library.network_of(Role::Reader).1);
            assert_eq!(server.call(Attest(Default::default())).await.err(), Some(Refusal::Retired));
            assert!(server.call(GetVote(head)).await.is_err());
            inject(library, &old, MachineFault::PowerLoss);
            restore(library, &old);
            sleep(5 * SECOND).await;
        }
    });
}
