//! Heads that reach the servers long after their commits were staged, while disks were replaced.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_client::Options;
use lanternfold_protocol::Peer;
use lanternfold_protocol::catalog::{Commit, Head, Manifest, Stripe};
use lanternfold_protocol::messages::{GetStatus, Publish, Request, Stage, State, Status};
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_server::store::File;
use tokio::time::sleep;

use crate::attacks::real_code;
use crate::declared_losses::recover;
use crate::disk::Files;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::machine::{Machine, Step};
use crate::run::run;
use crate::shape::Shape;
use crate::spoilers::network_of_node;
use crate::tenant::declare_loss;

const SECOND: Duration = Duration::from_secs(1);

/// These stories write behind the back of the history, so it is their own assertions that count.
pub fn tell(seeds: u64, shape: Shape, story: impl AsyncFn(&Load)) {
    for seed in 0..seeds {
        let story = async |load: &Load| {
            sleep(SECOND).await;
            story(load).await
        };
        let violations = run(seed, || shape, story).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:#?}");
    }
}

fn small() -> Shape {
    Shape { librarians: 1, ..Shape::small() }
}

pub fn status(machine: &Machine) -> Status {
    machine.state.lock().server.as_ref().expect("it runs").status()
}

/// How many disks have this file.
pub fn holders(load: &Load, file: File) -> usize {
    load.library.servers().iter().filter(|server| server.drive.files().contains_key(&file.to_string())).count()
}

/// The piece of the stripe that has the first documents.
pub async fn first_piece(load: &Load) -> File {
    let catalog = load.person(Role::Admin).client.admin().catalog(None).await.unwrap();
    File::Piece(catalog.stripes()[0].as_ref().unwrap().root)
}

/// The piece that the newest commit writes.
fn newest_piece(load: &Load) -> File {
    File::Piece(load.library.truth.lock().newest().stripes[0].1.as_ref().unwrap().root)
}

/// A new reader must get a document that nobody has touched, long after the last fault.
async fn assert_readable(load: &Load) {
    sleep(30 * SECOND).await;
    let read = load.library.client(Role::Reader, Options::default()).get(&load.name(1)).await;
    assert!(read.expect("reads go on").bytes.is_some());
}

/// Each is ready, and lacks nothing, before the next is touched.
async fn replace_disks_one_at_a_time(load: &Load, machines: &[Arc<Machine>], pause: Duration) {
    for machine in machines {
        inject(&load.library, machine, MachineFault::Kill);
        machine.drive.replace(Files::new());
        restore(&load.library, machine);
        sleep(pause).await;
        assert_eq!((status(machine).state, status(machine).missing_pieces), (State::Ready, 0));
    }
}

/// These lose the piece of the newest commit at one moment, as if they had been down when it was staged.
fn lose_the_newest_piece(load: &Load, machines: &[Arc<Machine>]) {
    for machine in machines {
        inject(&load.library, machine, MachineFault::Kill);
        let mut files = machine.drive.files();
        files.remove(&newest_piece(load).to_string());
        machine.drive.replace(files);
    }
    machines.iter().for_each(|machine| restore(&load.library, machine));
}

/// Has the librarian win a swap for a write, and pause before it hears so.
pub async fn write_until_swapped(load: &Load) -> Arc<Machine> {
    let (librarian, writer) = (load.library.machine("librarian-0"), load.person(Role::Writer).client);
    librarian.state.lock().trap = Some((Step::AfterSwap, 1));
    tokio::select! {
        biased;
        () = librarian.trapped.notified() => {}
        outcome = writer.put(load.name(0), vec![1]) => panic!("the write ended with {outcome:?}"),
    }
    librarian
}

/// The same for a commit that only names a checkpoint.
async fn name_a_checkpoint_until_swapped(load: &Load) -> Arc<Machine> {
    let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
    let (writer, first) = (load.person(Role::Writer).client, library.truth.lock().newest().checkpoint);
    // With the genesis these are just the changes that make a checkpoint due.
    for index in 0..127 {
        writer.put(load.name(index), vec![1]).await.unwrap();
    }
    librarian.state.lock().trap = Some((Step::AfterSwap, 1));
    librarian.trapped.notified().await;
    assert_ne!(library.truth.lock().newest().checkpoint, first);
    librarian
}

/// Hands the head of the newest commit to one server, as a call that was long on its way would.
pub async fn surface(load: &Load, server: &Machine) {
    let (library, id) = (load.person(Role::Reader).client.members().library, load.library.truth.lock().newest().id());
    let head = Head::sign_for(&library, id, 1, &load.library.machine("librarian-0").key);
    let service = server.state.lock().service.clone().unwrap();
    _ = service.handle(Publish { head, is_settled: false }.into()).await;
}

#[test]
fn a_commit_that_is_published_after_disks_were_replaced_destroys_nothing() {
    tell(6, small(), async |load| {
        let librarian = write_until_swapped(load).await;
        inject(&load.library, &librarian, MachineFault::Kill);
        replace_disks_one_at_a_time(load, &load.library.servers(), 5 * SECOND).await;
        assert_eq!(holders(load, newest_piece(load)), 10, "a disk that is ready has what is staged");
        restore(&load.library, &librarian);
        assert_readable(load).await;
    });
}

/// No check that the librarian makes can help here: its head is already out.
#[test]
fn a_head_behind_a_partition_destroys_nothing() {
    tell(1, real_code(100, 1), async |load| {
        let (library, servers, old) = (&load.library, &load.library.servers(), first_piece(load).await);
        let librarian = write_until_swapped(load).await;
        inject(library, &librarian, MachineFault::Kill);
        inject(library, &servers[0], MachineFault::Cut);
        surface(load, &servers[0]).await;
        replace_disks_one_at_a_time(load, &servers[1..18], 5 * SECOND).await;
        restore(library, &servers[0]);
        assert_readable(load).await;
        assert_eq!((holders(load, old), holders(load, newest_piece(load))), (0, 40));
    });
}

#[test]
fn a_short_pause_after_the_swap_destroys_nothing() {
    tell(1, real_code(100, 1), async |load| {
        let librarian = write_until_swapped(load).await;
        replace_disks_one_at_a_time(load, &load.library.servers()[..17], SECOND * 13 / 10).await;
        restore(&load.library, &librarian);
        assert_readable(load).await;
    });
}

#[test]
fn a_commit_that_too_few_disks_hold_is_not_published() {
    tell(6, small(), async |load| {
        let librarian = write_until_swapped(load).await;
        let servers = &load.library.servers();
        lose_the_newest_piece(load, &servers[..7]);
        sleep(5 * SECOND).await;
        restore(&load.library, &librarian);
        sleep(30 * SECOND).await;
        assert!(servers.iter().all(|server| status(server).head.unwrap().number() == 1));
        let peer = Peer::new(librarian.node(), load.library.network_of(Role::Admin).1);
        let trouble = peer.call(GetStatus).await.unwrap().trouble.unwrap();
        assert!(trouble.contains("recover-register"), "{trouble}");

        declare_loss(&load.library).await;
        recover(&load.library).await.unwrap();
        assert_readable(load).await;
        load.person(Role::Writer).client.put(load.name(2), vec![1]).await.expect("writes go on");
    });
}

#[test]
fn what_a_lost_commit_displaces_stays_even_through_a_restart() {
    tell(6, small(), async |load| {
        let (library, servers, old) = (&load.library, &load.library.servers(), first_piece(load).await);
        let librarian = write_until_swapped(load).await;
        inject(library, &librarian, MachineFault::Kill);
        lose_the_newest_piece(load, &servers[..7]);
        sleep(5 * SECOND).await;
        surface(load, &servers[9]).await;
        sleep(30 * SECOND).await;
        assert!(servers.iter().all(|server| status(server).applied == 2));
        servers.iter().for_each(|machine| inject(library, machine, MachineFault::PowerLoss));
        servers.iter().for_each(|machine| restore(library, machine));
        sleep(30 * SECOND).await;
        assert_eq!(holders(load, old), 10, "the last sound version of the stripe stays");
    });
}

#[test]
fn a_stolen_librarians_commit_of_a_stripe_that_exists_nowhere_erases_nothing() {
    tell(6, small(), async |load| {
        let (library, thief, old) = (&load.library, load.library.machine("librarian-0"), first_piece(load).await);
        let (parent, network) = (library.truth.lock().newest(), network_of_node(load, "librarian-0"));
        let hollow = Stripe { width: 64, digest: Digest::default(), root: Digest::of(b"nowhere") };
        let manifest = Manifest::new(Commit {
            history: library.truth.lock().history_after(&[]),
            number: parent.number + 1,
            parent: parent.id().manifest,
            stripes: vec![(0, Some(hollow))],
            ..Commit::clone(&parent)
        });
        let head = Head::sign(&load.person(Role::Reader).client.members().library, &manifest, &thief.key);
        for server in library.servers().iter().map(|server| Peer::new(server.node(), network.clone())) {
            // The server refuses this for want of pieces, and keeps the manifest all the same.
            _ = server.call(Stage { manifest: manifest.bytes().clone(), pieces: Vec::new() }).await;
            _ = server.call(Publish { head, is_settled: true }).await;
        }
        sleep(60 * SECOND).await;
        assert_eq!(holders(load, old), 10, "the last sound version of the stripe stays");
    });
}

#[test]
fn a_checkpoint_whose_naming_is_published_late_loses_no_catalog() {
    for fault in [MachineFault::Pause, MachineFault::Kill] {
        tell(2, small(), async |load| {
            let librarian = name_a_checkpoint_until_swapped(load).await;
            inject(&load.library, &librarian, fault);
            replace_disks_one_at_a_time(load, &load.library.servers(), 5 * SECOND).await;
            restore(&load.library, &librarian);
            assert_readable(load).await;
            load.person(Role::Writer).client.put(load.name(0), vec![2]).await.expect("writes go on");
        });
    }
}

#[test]
fn servers_that_start_at_a_head_whose_checkpoint_is_on_one_disk_fetch_it() {
    start_at_a_head_whose_checkpoint_is_on(1);
}

#[test]
fn servers_that_start_at_a_head_whose_checkpoint_is_on_no_disk_get_it() {
    start_at_a_head_whose_checkpoint_is_on(0);
}

/// No server has then applied anything that it could build on.
fn start_at_a_head_whose_checkpoint_is_on(disks: usize) {
    tell(2, small(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let librarian = name_a_checkpoint_until_swapped(load).await;
        inject(library, &librarian, MachineFault::Kill);
        replace_disks_one_at_a_time(load, servers, 5 * SECOND).await;
        servers.iter().for_each(|machine| inject(library, machine, MachineFault::Cut));
        futures::future::join_all(servers.iter().map(|server| surface(load, server))).await;
        servers.iter().for_each(|machine| inject(library, machine, MachineFault::Kill));
        let named = format!("checkpoint-{}-", library.truth.lock().newest().checkpoint.number);
        for (share, machine) in servers.iter().enumerate() {
            assert!(machine.drive.files().keys().any(|name| name.starts_with(&named)), "each new disk has fetched it");
            let files =
                machine.drive.files().into_iter().filter(|(name, _)| share < disks || !name.starts_with(&named));
            machine.drive.replace(files.collect());
            restore(library, machine);
        }
        // Only a librarian can seal the runs again.
        if disks == 0 {
            restore(library, &librarian);
        }
        sleep(30 * SECOND).await;
        let newest = library.truth.lock().newest().number;
        assert!(
            servers.iter().all(|server| status(server).applied == newest),
            "a server has not come by the checkpoint"
        );
        restore(library, &librarian);
        assert_readable(load).await;
    });
}

/// One server has a head `late` before the others. A device lists meanwhile, and then another reads without that server.
fn list_and_then_read_while_a_head_spreads(late: Duration) {
    tell(3, small(), async |load| {
        let (library, name) = (&load.library, lanternfold_protocol::catalog::Name::new("new").unwrap());
        let servers = &library.servers();
        inject(library, &servers[0], MachineFault::CutFrom(&[Role::Server]));
        for server in &servers[1..] {
            server.misbehave(move |honest, request| async move {
                match request {
                    Request::Publish(_) => sleep(late).await,
                    Request::Attest(_) => sleep(SECOND / 10).await,
                    _ => {}
                }
                honest.handle(request).await
            });
        }
        let (writer, before) = (load.person(Role::Writer).client, status(&servers[0]).head);
        let list_and_read = async {
            while status(&servers[0]).head == before {
                sleep(SECOND / 100).await;
            }
            let lister = load.person(Role::Reader).client;
            let listed = lister.refresh_listing().await.expect("a listing is not refused");
            assert!(listed > before.unwrap().number());
            inject(library, &servers[0], MachineFault::Pause);
            let read = load.person(Role::Reader).client.get(&name).await.unwrap();
            assert!(read.bytes.is_some(), "a read lacks what was listed before it");
        };
        _ = tokio::join!(biased; list_and_read, writer.put(name.clone(), vec![7]));
    });
}

#[test]
fn a_read_has_what_another_device_has_listed_where_writes_do_not_settle() {
    list_and_then_read_while_a_head_spreads(SECOND);
}

#[test]
fn a_read_has_what_was_listed_however_slowly_its_head_spreads() {
    list_and_then_read_while_a_head_spreads(3 * SECOND);
}
