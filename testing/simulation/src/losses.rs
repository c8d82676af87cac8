//! More disks fail than the code allows for, so that something is really lost.

use std::sync::Arc;
use std::time::Duration;

use lanternfold_protocol::messages::State;
use lanternfold_protocol::trust::Role;
use lanternfold_server::store::File;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::machine::Machine;

const SECOND: Duration = Duration::from_secs(1);

/// These servers come back without these files, and no librarian remembers anything.
async fn lose(load: &Load, servers: &[Arc<Machine>], files: &[File]) {
    let library = &load.library;
    let librarians = library.machines_of(&library.roster().librarians);
    servers.iter().chain(&librarians).for_each(|machine| inject(library, machine, MachineFault::Kill));
    for server in servers {
        let mut kept = server.drive.files();
        files.iter().for_each(|file| _ = kept.remove(&file.to_string()));
        server.drive.replace(kept);
    }
    servers.iter().chain(&librarians).for_each(|machine| restore(library, machine));
    sleep(10 * SECOND).await;
}

/// What the newest commit wrote: its stripes, and its volumes.
fn last_written(load: &Load) -> (Vec<File>, Vec<File>) {
    let newest = load.library.truth.lock().newest();
    let stripes = newest.stripes.iter().filter_map(|(_, stripe)| Some(File::Piece(stripe.as_ref()?.roots[0])));
    (stripes.collect(), newest.archive.written().map(|coded| File::Volume(coded.roots[0])).collect())
}

#[test]
fn a_library_that_has_lost_a_stripe_never_looks_sound() {
    holds_once(real_code(100, 1), async |load| {
        let writer = load.person(Role::Writer).client;
        writer.put("new".parse().unwrap(), vec![1; 50]).await.unwrap();
        lose(load, &load.library.cells()[0][..17], &last_written(load).0).await;
        for _ in 0..50 {
            let status = writer.status().await.unwrap();
            assert_eq!((status.serves_retrievals, status.spare_failures), (false, -11));
            assert!(status.nodes[0].trouble.as_ref().is_some_and(|trouble| trouble.contains("give-up")));
            sleep(SECOND / 30).await;
        }
    });
}

#[test]
fn a_server_that_lacks_a_volume_says_so_and_answers_all_the_same() {
    holds_once(real_code(100, 1), async |load| {
        let (writer, servers) = (load.person(Role::Writer).client, &load.library.cells()[0]);
        writer.put("new".parse().unwrap(), vec![1; 50]).await.unwrap();
        lose(load, &servers[..17], &last_written(load).1).await;
        let status = servers[0].state.lock().server.as_ref().unwrap().status();
        assert!(status.state == State::Ready && status.lacks_volumes());
        assert!(writer.get(&load.name(0)).await.unwrap().bytes.is_some());
    });
}
