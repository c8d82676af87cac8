//! The proofs that a device which has been away asks for, and the leaves that servers keep for them.

use std::time::Duration;

use futures::FutureExt;
use lanternfold_client::{Error, Options};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Tile;
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::Role;
use tokio::time::sleep;

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::machine::Machine;
use crate::readers::tapped_with;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

fn shape() -> Shape {
    Shape { librarians: 1, relays: 2, ..Shape::small() }
}

async fn commit(load: &Load, times: u64) {
    let writer = load.person(Role::Writer).client;
    for turn in 0..times {
        writer.put(load.name(1), turn.to_le_bytes().to_vec()).await.unwrap();
        sleep(SECOND / 10).await;
    }
}

fn tile_of(server: &Machine) -> Option<(String, bytes::Bytes)> {
    server.drive.files().into_iter().find(|(name, _)| name.starts_with("tile"))
}

#[test]
fn a_device_is_served_after_a_thousand_commits_though_every_disk_has_been_replaced_or_has_rotted() {
    holds_once(shape(), async |load| {
        let (library, servers) = (&load.library, &load.library.servers());
        let devices =
            [false, true].map(|direct| library.client(Role::Reader, Options { direct, ..Options::default() }));
        sleep(SECOND).await;
        for device in &devices {
            device.get(&load.name(0)).await.unwrap();
        }
        // A checkpoint then passes the tile, so that it no longer follows from manifests.
        commit(load, Tile::LEAVES + 200).await;
        assert!(library.truth.lock().newest().checkpoint.number > Tile::LEAVES);
        let (name, tile) = tile_of(&servers[0]).expect("the tile was saved");
        for server in servers {
            inject(library, server, MachineFault::Kill);
            server.drive.replace(Default::default());
            restore(library, server);
            sleep(20 * SECOND).await;
        }
        servers[1..].iter().for_each(|server| server.drive.install([(name.clone(), vec![0; tile.len()].into())]));
        sleep(60 * SECOND).await;
        assert!(servers.iter().all(|server| tile_of(server).is_some_and(|(_, bytes)| bytes == tile)));
        for device in &devices {
            device.get(&load.name(0)).await.unwrap();
        }
    });
}

#[test]
#[should_panic(expected = "the device that was away is refused")]
fn known_bug_1176_a_device_is_served_though_every_server_has_lost_a_tile() {
    holds_once(shape(), async |load| {
        let library = &load.library;
        let device = library.client(Role::Reader, Options { follow: false, ..Options::default() });
        device.get(&load.name(0)).await.unwrap();
        commit(load, Tile::LEAVES + 300).await;
        let (tile, _) = tile_of(&library.servers()[0]).expect("the tile was saved");
        for node in library.nodes() {
            inject(library, &node, MachineFault::Kill);
            node.drive.replace(node.drive.files().into_iter().filter(|(name, _)| *name != tile).collect());
        }
        library.nodes().iter().for_each(|node| restore(library, node));
        sleep(30 * SECOND).await;
        load.person(Role::Reader).client.get(&load.name(0)).await.expect("a new device reads");
        device.get(&load.name(0)).await.expect("the device that was away is refused");
    });
}

/// It spoils the proof, says that there is none, or itself calls the history a fork.
#[test]
fn a_relay_cannot_make_a_device_report_a_fork() {
    for refusal in [None, Some(Refusal::Missing), Some(Refusal::Fork(1))] {
        holds_once(shape(), async |load| {
            let (liar, refusal) = (load.library.roster().relays[0].key, refusal.clone());
            let options = Options { home: 0, ..Options::default() };
            let device = tapped_with(load, options, move |node, request, reply| match (request, refusal.clone()) {
                _ if node.key != liar => reply,
                (Request::GetAncestry(_), Some(refusal)) => std::future::ready(Err(refusal)).boxed(),
                (Request::GetAncestry(_), None) => {
                    reply.map(|proof| proof.map(|it| [&it[..32], &[0; 32], &it[64..]].concat().into())).boxed()
                }
                _ => reply,
            });
            sleep(SECOND).await;
            for _ in 0..3 {
                device.refresh_listing().await.unwrap();
                commit(load, 2).await;
            }
        });
    }
}

#[test]
fn without_a_proof_nothing_is_read_or_listed() {
    holds_once(shape(), async |load| {
        let device = tapped_with(load, Options::default(), |_, request, reply| match request {
            Request::GetAncestry(_) => std::future::ready(Err(Refusal::Missing)).boxed(),
            _ => reply,
        });
        sleep(SECOND).await;
        let seen = device.refresh_listing().await.unwrap();
        // The index then starts from a later checkpoint, and no manifest leads back to the mark.
        while load.library.truth.lock().newest().checkpoint.number <= seen {
            commit(load, 10).await;
        }
        assert!(matches!(device.get(&load.name(0)).await, Err(Error::Refused(_))));
        assert!(matches!(device.refresh_listing().await, Err(Error::Refused(_))));
        assert_eq!(device.listing().unwrap().snapshot(), seen);
    });
}
