//! Each thing that must hold of workers, as a story.

use lanternfold_client::Options;
use lanternfold_history::Outcome;
use lanternfold_protocol::Service;
use lanternfold_protocol::messages::{Erased, GetErased, State};
use lanternfold_protocol::trust::encoding::decode;
use lanternfold_scheme::Settings;
use lanternfold_worker::messages::LEASE;
use tokio::time::timeout;

use super::*;
use crate::attacks::holds_once;
use crate::load::Load;

const SECOND: Duration = Duration::from_secs(1);

/// Ten servers, of which two may be out, and a read then needs every one of the others.
pub(super) fn shape() -> Shape {
    let settings = Settings { seats: 6, slot_bytes: 1000, ..*Shape::small().scheme };
    let scheme: lanternfold_scheme::Scheme = settings.try_into().unwrap();
    assert_eq!(scheme.fewest_answers(), scheme.write_quorum());
    Shape { scheme, has_workers: true, relays: 1, documents: 30, ..Shape::small() }
}

/// Kills two servers, and gives a third so many workers.
pub(super) async fn needed_server(load: &Load, count: usize, slices: usize) -> (Arc<Machine>, Vec<Arc<Machine>>) {
    let (library, servers) = (&load.library, load.library.servers());
    servers[8..].iter().for_each(|server| inject(library, server, MachineFault::Kill));
    let workers = hire(library, &servers[0], count);
    list(&servers[0], &workers, slices);
    soon_settled(&servers[0]).await;
    (servers[0].clone(), workers)
}

pub(super) async fn soon_settled(server: &Machine) -> Scanning {
    timeout(120 * SECOND, settled(server)).await.expect("all workers serve")
}

/// Writes and reads until `story` ends. No read may fail, or take a second.
async fn under_load(load: &Load, story: impl Future<Output = ()>) {
    let is_over = std::cell::Cell::new(false);
    let (reader, writer) = (load.person(Role::Reader), load.person(Role::Writer));
    let read = async {
        while !is_over.get() {
            let began = Instant::now();
            let outcome = load.get(&reader, load.name(dice::below(30))).await;
            assert!(matches!(outcome, Outcome::Read { .. }), "{outcome:?}");
            assert!(began.elapsed() < SECOND, "a read took {:?}", began.elapsed());
            sleep(dice::millis(0..=100)).await;
        }
    };
    let write = async {
        while !is_over.get() {
            load.write(&writer, load.name(dice::below(30)), true).await;
            sleep(dice::millis(0..=600)).await;
        }
    };
    tokio::join!(biased; read, write, async { (story.await, is_over.set(true)) });
}

pub(super) fn status(server: &Machine) -> lanternfold_protocol::messages::Status {
    let server = server.state.lock().server.clone().unwrap();
    server.status()
}

pub(super) fn held_bytes(worker: &Machine) -> usize {
    worker.state.lock().worker.as_ref().unwrap().held_bytes()
}

#[test]
fn with_a_parity_no_fault_of_a_worker_fails_a_read() {
    for fault in FAULTS {
        holds_once(shape(), async |load| {
            let (server, workers) = needed_server(load, 3, 2).await;
            under_load(load, async {
                for worker in &workers {
                    strike(&load.library, worker, fault);
                    sleep(4 * SECOND).await;
                    mend(&load.library, worker);
                    sleep(3 * SECOND).await;
                    assert_eq!(soon_settled(&server).await.spare_workers, 1, "after {fault:?}");
                }
            })
            .await;
        });
    }
}

#[test]
fn of_two_wrong_workers_and_two_honest_ones_only_the_wrong_are_left_out() {
    holds_once(shape(), async |load| {
        let (server, workers) = needed_server(load, 4, 2).await;
        [1, 2].into_iter().for_each(|at| strike(&load.library, &workers[at], WorkerFault::Wrong));
        under_load(load, sleep(15 * SECOND)).await;
        use WorkerState::{Serving, Wrong};
        assert_eq!(status(&server).scan.unwrap().workers, [Serving, Wrong, Wrong, Serving]);
    });
}

#[test]
fn a_server_goes_from_no_workers_to_many_and_back_and_fails_no_read() {
    holds_once(shape(), async |load| {
        let (server, _) = needed_server(load, 0, 0).await;
        let workers = hire(&load.library, &server, 6);
        under_load(load, async {
            for (listed, slices) in [(0..1, 1), (0..4, 3), (0..6, 3), (2..6, 4), (0..2, 2), (0..0, 0), (3..5, 1)] {
                list(&server, &workers[listed.clone()], slices);
                soon_settled(&server).await;
                for (at, worker) in workers.iter().enumerate() {
                    assert_eq!(held_bytes(worker) > 0, listed.contains(&at), "worker {at}, with {listed:?} listed");
                }
                sleep(SECOND).await;
            }
        })
        .await;
    });
}

#[test]
fn a_server_that_takes_the_scan_back_prepares_its_shard_though_nothing_is_written() {
    holds_once(shape(), async |load| {
        let (server, _) = needed_server(load, 1, 1).await;
        assert_eq!(server.state.lock().prepared_stripes, 0);
        list(&server, &[], 0);
        soon_settled(&server).await;
        sleep(SECOND).await;
        assert!(server.state.lock().prepared_stripes > 0);
    });
}

#[test]
fn with_none_to_spare_the_others_take_over_a_lost_workers_part() {
    holds_once(shape(), async |load| {
        let (server, workers) = needed_server(load, 3, 3).await;
        workers[1..].iter().for_each(|worker| inject(&load.library, worker, MachineFault::Kill));
        sleep(SECOND).await;
        assert_eq!(status(&server).state, State::Ready);
        under_load(load, sleep(2 * SECOND)).await;
    });
}

#[test]
fn a_server_whose_workers_are_all_gone_says_so_and_counts_as_out() {
    holds_once(shape(), async |load| {
        let (server, workers) = needed_server(load, 2, 1).await;
        workers.iter().for_each(|worker| inject(&load.library, worker, MachineFault::Pause));
        let (reader, began) = (load.library.client(Role::Reader, Options::default()), Instant::now());
        assert!(reader.get(&load.name(0)).await.is_err());
        assert!(began.elapsed() < 5 * SECOND, "the refusal took {:?}", began.elapsed());
        sleep(SECOND).await;
        assert!(status(&server).trouble.unwrap().contains("2 down"));
        assert_eq!((status(&server).state, reader.status().await.unwrap().spare_failures), (State::Blocked, -1));

        mend(&load.library, &workers[1]);
        sleep(3 * SECOND).await;
        under_load(load, sleep(SECOND)).await;
    });
}

/// A server that had its shard in memory would have loaded the worker from there.
#[test]
fn a_shard_that_is_on_disk_alone_and_rots_there_is_rebuilt_from_the_peers() {
    holds_once(shape(), async |load| {
        let (library, server) = (&load.library, load.library.servers().remove(0));
        let workers = hire(library, &server, 2);
        list(&server, &workers[..1], 1);
        soon_settled(&server).await;
        sleep(3 * SECOND).await;
        let sound = server.drive.files();
        let rot = || {
            let pieces = sound.iter().filter(|(name, _)| name.starts_with("piece-"));
            server.drive.install(pieces.map(|(name, bytes)| (name.clone(), bytes.slice(..bytes.len() - 1))));
        };
        rot();
        list(&server, &workers[1..], 1);
        soon_settled(&server).await;
        sleep(SECOND).await;
        assert!(server.drive.files() == sound, "loading a worker finds the damage");
        rot();
        sleep(30 * SECOND).await;
        assert!(server.drive.files() == sound, "and so does the scrub");
    });
}

#[test]
fn nothing_counts_as_erased_while_a_worker_that_is_cut_off_may_still_hold_it() {
    holds_once(shape(), async |load| {
        let (server, workers) = needed_server(load, 2, 1).await;
        let service = server.state.lock().server.clone().unwrap();
        let erased = async || decode::<Erased>(&service.clone().handle(GetErased.into()).await.unwrap()).unwrap().up_to;
        inject(&load.library, &workers[0], MachineFault::Cut);
        load.write(&load.person(Role::Writer), load.name(0), false).await;
        sleep(LEASE / 2).await;
        assert!(held_bytes(&workers[0]) > 0 && erased().await == 0);
        sleep(LEASE).await;
        assert!(held_bytes(&workers[0]) == 0 && erased().await > 0);
    });
}

#[test]
fn nor_does_it_if_the_server_was_restarted_and_has_never_heard_from_that_worker() {
    holds_once(shape(), async |load| {
        let (library, server) = (&load.library, load.library.servers().remove(0));
        let workers = hire(library, &server, 2);
        list(&server, &workers, 1);
        soon_settled(&server).await;
        inject(library, &workers[0], MachineFault::Cut);
        inject(library, &server, MachineFault::Kill);
        mend(library, &server);
        load.write(&load.person(Role::Writer), load.name(0), false).await;
        sleep(LEASE / 2).await;
        let service = server.state.lock().server.clone().unwrap();
        let erased = async || decode::<Erased>(&service.clone().handle(GetErased.into()).await.unwrap()).unwrap().up_to;
        assert!(held_bytes(&workers[0]) > 0 && erased().await == 0);
        sleep(LEASE).await;
        assert!(held_bytes(&workers[0]) == 0 && erased().await > 0);
    });
}

#[test]
fn a_worker_lets_go_of_the_pieces_that_its_server_does() {
    holds_once(shape(), async |load| {
        let (server, workers) = needed_server(load, 2, 1).await;
        under_load(load, sleep(5 * SECOND)).await;
        let busy = held_bytes(&workers[0]);
        sleep(15 * SECOND).await;
        // One that is loaded afresh has just the newest snapshot.
        inject(&load.library, &workers[1], MachineFault::Kill);
        mend(&load.library, &workers[1]);
        sleep(SECOND).await;
        soon_settled(&server).await;
        assert!(held_bytes(&workers[0]) < busy);
        assert_eq!(held_bytes(&workers[0]), held_bytes(&workers[1]));
    });
}
