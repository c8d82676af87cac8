//! What commits have displaced does leave the disks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternfold_client::Options;
use lanternfold_protocol::Peer;
use lanternfold_protocol::catalog::{Head, Shelf};
use lanternfold_protocol::messages::{GetManifests, GetOutline, GetVote, Request};
use lanternfold_protocol::trust::Role;
use lanternfold_server::store::File;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::disk::Ailment;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::{first_piece, holders, status, tell, write_until_swapped};
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_removal_that_failed_is_tried_again() {
    tell(6, Shape::small(), async |load| {
        let (server, old) = (load.library.machine("server-0"), first_piece(load).await);
        let admin = load.person(Role::Admin).client;
        let purged = admin.admin().purge(load.name(0)).await.unwrap().snapshot;
        let have_erased = async || {
            let replies = admin.admin().erased().await.unwrap();
            replies.into_iter().filter(|(_, reply)| reply.as_ref().is_ok_and(|it| it.up_to >= purged)).count()
        };
        server.drive.ail(Some(Ailment::FailingRemoval));
        for _ in 0..200 {
            assert!(have_erased().await + holders(load, old) <= 10, "a server says too soon that it has erased");
            sleep(SECOND / 10).await;
        }
        assert_eq!((holders(load, old), have_erased().await), (1, 9));
        server.drive.ail(None);
        sleep(2 * SECOND).await;
        assert_eq!(holders(load, old), 0, "the purged piece is gone");
        assert_eq!(have_erased().await, 10);
    });
}

#[test]
fn a_relay_that_nobody_reads_through_forgets_what_was_purged_and_says_so_no_sooner() {
    tell(2, Shape { relays: 1, ..Shape::small() }, async |load| {
        let (library, machine) = (&load.library, load.library.machine("relay-0"));
        let direct = |role| library.client(role, Options { direct: true, ..Options::default() });
        direct(Role::Writer).put(load.name(0), vec![7]).await.unwrap();
        let (admin, newest) = (direct(Role::Admin), library.truth.lock().newest().id());
        let relay = Peer::new(machine.node(), library.network_of(Role::Reader).1);
        let state = async |purged| {
            let erased = admin.admin().erased_by_relays().await.unwrap().remove(0).1.unwrap().up_to;
            (relay.call(GetManifests { newest, above: newest.number - 1 }).await.is_ok(), erased > purged)
        };
        relay.call(GetOutline(newest)).await.unwrap();

        inject(library, &machine, MachineFault::CutFrom(&[Role::Server]));
        let purged = admin.admin().purge(load.name(0)).await.unwrap().snapshot;
        sleep(20 * SECOND).await;
        assert_eq!(state(purged).await, (true, false));
        restore(library, &machine);
        sleep(10 * SECOND).await;
        assert_eq!(state(purged).await, (false, true));
    });
}

/// No server is whole then, and yet the library runs on.
#[test]
fn disks_do_not_grow_for_ever_after_a_volume_was_lost() {
    tell(2, Shape::small(), async |load| {
        let (library, servers, writer) = (&load.library, &load.library.servers(), load.person(Role::Writer).client);
        writer.put(load.name(0), vec![1]).await.unwrap();
        let (_, archive) = load.person(Role::Admin).client.admin().archive().await.unwrap();
        let lost = File::Volume(archive.shelf(Shelf::Versions)[0].coded.root).to_string();
        for server in library.nodes() {
            inject(library, &server, MachineFault::Kill);
            server.drive.replace(server.drive.files().into_iter().filter(|(name, _)| *name != lost).collect());
        }
        library.nodes().iter().for_each(|machine| restore(library, machine));
        sleep(5 * SECOND).await;
        for round in 0..30 {
            writer.put(load.name(0), vec![round]).await.unwrap();
        }
        sleep(20 * SECOND).await;
        for server in servers {
            let pieces = server.drive.files().into_keys().filter(|name| name.starts_with("piece")).count();
            assert!(pieces <= 4, "two stripes take {pieces} pieces");
        }
    });
}

/// More than may be down come back with a head that the others lack, and its librarian is gone.
#[test]
fn reads_go_on_when_servers_restart_with_a_head_that_has_not_spread() {
    tell(12, Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let reader = load.person(Role::Reader).client;
        reader.get(&load.name(1)).await.unwrap();
        let (librarian, before) = (write_until_swapped(load).await, status(&servers[0]).head);
        let (ahead, rest) = servers.split_at(3);
        rest.iter().for_each(|server| inject(library, server, MachineFault::Pause));
        let head = Head::sign_for(&library.key(), library.truth.lock().newest().id(), 1, &librarian.key);
        let network = library.network_of(Role::Reader).1;
        for server in ahead {
            Peer::new(server.node(), network.clone()).call(GetVote(head)).await.unwrap();
        }
        assert!(before != Some(head) && rest.iter().all(|server| status(server).head == before));
        ahead.iter().chain([&librarian]).for_each(|machine| inject(library, machine, MachineFault::Kill));
        servers.iter().for_each(|server| restore(library, server));
        while !ahead.iter().all(|it| it.state.lock().server.as_ref().is_some_and(|it| it.status().applied > 0)) {
            sleep(SECOND / 100).await;
        }
        for _ in 0..20 {
            reader.get(&load.name(1)).await.unwrap();
            sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_restart_does_not_give_a_replaced_snapshot_its_time_again() {
    use lanternfold_protocol::messages::Ask;

    crate::attacks::holds_once(Shape::small(), async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        let servers = &library.servers();
        writer.put(load.name(0), vec![7]).await.unwrap();
        sleep(SECOND).await;
        let head = status(&servers[0]).head.unwrap();
        writer.delete(load.name(0)).await.unwrap();
        servers.iter().for_each(|server| inject(library, server, MachineFault::Kill));
        sleep(20 * SECOND).await;
        servers.iter().for_each(|server| restore(library, server));
        sleep(3 * SECOND).await;
        for server in servers {
            server.misbehave(move |honest, request| async move {
                if let Request::Ask(ask) = &request {
                    let earlier = honest.clone().handle(Ask { head, ..ask.clone() }.into()).await;
                    assert!(earlier.is_err(), "a server answered from before the deletion");
                }
                honest.handle(request).await
            });
        }
        assert_eq!(load.person(Role::Reader).client.get(&load.name(0)).await.unwrap().bytes, None);
    });
}

/// Bug 1840.
#[test]
fn no_power_cut_brings_back_what_the_servers_have_called_erased() {
    tell(2, Shape::small(), async |load| {
        let (library, old, admin) = (&load.library, first_piece(load).await, load.person(Role::Admin).client);
        let purged = admin.admin().purge(load.name(0)).await.unwrap().snapshot;
        let have_all_erased = async || {
            let replies = admin.admin().erased().await.unwrap();
            replies.iter().all(|(_, reply)| reply.as_ref().is_ok_and(|it| it.up_to >= purged))
        };
        while !have_all_erased().await {
            sleep(SECOND / 2).await;
        }
        library.servers().iter().for_each(|server| inject(library, server, MachineFault::PowerLoss));
        assert_eq!(holders(load, old), 0, "the purged piece is back");
    });
}

/// Bug 1844.
#[test]
fn a_full_disk_draws_no_checkpoint_again_and_again_and_gets_it_once_it_has_room() {
    tell(1, Shape::small(), async |load| {
        let (servers, asked) = (load.library.servers(), Arc::new(Mutex::new(BTreeSet::new())));
        let (full, is_blob) = (&servers[0].drive, |name: &String| name.starts_with("checkpoint"));
        let blobs = || full.files().into_keys().filter(is_blob).count();
        let all = blobs();
        sleep(5 * SECOND).await;
        for server in &servers {
            let asked = asked.clone();
            server.misbehave(move |honest, request| {
                if let Request::GetBlob(wanted) = &request {
                    asked.lock().insert(wanted.digest);
                }
                honest.handle(request)
            });
        }
        full.ail(Some(Ailment::Full));
        full.replace(full.files().into_iter().filter(|(name, _)| !is_blob(name)).collect());
        sleep(60 * SECOND).await;
        assert_eq!(asked.lock().len(), 1, "of {all} blobs, it has gone on after the first that it could not keep");
        full.ail(None);
        sleep(30 * SECOND).await;
        assert_eq!(blobs(), all);
    });
}
