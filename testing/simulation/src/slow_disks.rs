//! With as many servers down as may be, every commit needs the slowest disk of the rest.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lanternfold_history::Outcome;
use lanternfold_protocol::messages::{Call, GetStatus, Request, Status};
use lanternfold_protocol::timing::{REFUSAL_DUE, REGISTER_LOOK_LIMIT, STAGING_CALL_LIMIT};
use lanternfold_protocol::trust::Role;
use tokio::time::{Instant, sleep};

use crate::attacks::holds_once;
use crate::ending::heal;
use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::status;
use crate::lateness::full_slots;
use crate::load::Load;
use crate::machine::Machine;
use crate::regressions::holds;
use crate::shape::Shape;
use crate::wide_rows::put;

const SECOND: Duration = Duration::from_secs(1);

fn shape(librarians: usize) -> Shape {
    Shape { librarians, relays: 1, ..Shape::small() }.followed()
}

/// Kills the spare servers, and returns one of the others.
fn one_that_is_needed(load: &Load) -> Arc<Machine> {
    let (servers, spare) = (load.library.servers(), load.library.shape.scheme.silent);
    servers[..spare].iter().for_each(|server| inject(&load.library, server, MachineFault::Kill));
    servers[spare].clone()
}

/// The waits of so many uploads, three a second, the shortest first. All must be acknowledged.
async fn upload(load: &Load, count: usize) -> Vec<Duration> {
    let writer = load.person(Role::Writer);
    let one = async |index: usize| {
        sleep(SECOND * index as u32 / 3).await;
        let began = Instant::now();
        let outcome = load.write(&writer, load.name(index), true).await;
        assert!(matches!(outcome, Outcome::Acknowledged { .. }), "{outcome:?}");
        began.elapsed()
    };
    let mut waits = join_all((0..count).map(one)).await;
    waits.sort();
    waits
}

#[test]
fn an_upload_waits_for_four_syncs_of_a_slow_disk() {
    for (librarians, sync) in [(1, SECOND / 5), (1, SECOND), (3, SECOND / 5), (3, SECOND)] {
        holds(shape(librarians), async |load| {
            let slow = one_that_is_needed(load);
            let usual = upload(load, 27).await;
            slow.drive.slow_down_syncs(sync);
            let waits = upload(load, 27).await;
            assert!(waits[13] <= usual[13] + 4 * sync, "{waits:?}, where {usual:?} is usual");
        });
    }
}

/// The least that a commit may carry is six of these, and thrice as many come while the disk takes one.
#[test]
fn large_uploads_do_not_pile_up_behind_a_slow_disk() {
    holds_once(Shape { librarians: 1, ..full_slots(0) }.followed(), async |load| {
        one_that_is_needed(load).drive.slow_down_syncs(SECOND);
        let writer = load.person(Role::Writer).client;
        let one = async |index: u32| {
            sleep(SECOND * index / 6).await;
            let began = Instant::now();
            put(&writer, &format!("full-{index}"), 1).await;
            began.elapsed()
        };
        let waits = join_all((0..90).map(one)).await;
        assert!(waits[60..].iter().all(|&wait| wait < 7 * SECOND), "{waits:?}");
    });
}

#[test]
fn a_disk_is_waited_for_while_its_syncs_end_and_a_power_cut_loses_nothing_that_it_acknowledged() {
    holds(shape(1), async |load| {
        let (library, slow) = (&load.library, one_that_is_needed(load));
        slow.drive.slow_down_syncs(SECOND * 5 / 2);
        upload(load, 3).await;
        library.servers().iter().for_each(|server| inject(library, server, MachineFault::PowerLoss));
        slow.drive.slow_down_syncs(Duration::ZERO);
        library.servers().iter().for_each(|server| restore(library, server));
        heal(load).await;
    });
}

/// How long an upload takes to be refused. The history would count that against the library, so it is not told.
async fn time_to_refuse(load: &Load) -> Duration {
    let (writer, began) = (load.person(Role::Writer).client, Instant::now());
    assert!(writer.put(load.name(0), "never stored").await.is_err());
    began.elapsed()
}

#[test]
fn a_disk_whose_sync_never_ends_is_not_waited_for() {
    holds_once(shape(1), async |load| {
        one_that_is_needed(load).drive.slow_down_syncs(1000 * SECOND);
        assert!(time_to_refuse(load).await <= REFUSAL_DUE);
    });
}

#[test]
fn a_server_that_only_claims_progress_holds_up_a_commit_for_a_limited_time() {
    holds_once(shape(1), async |load| {
        let liar = one_that_is_needed(load);
        let (usual, syncs) = (status(&liar), AtomicU64::default());
        liar.misbehave(move |honest, request| {
            let claim = Status { syncs: Some(syncs.fetch_add(1, Relaxed)), ..usual.clone() };
            async move {
                match request {
                    Request::GetStatus(_) => GetStatus::reply(Ok(claim)),
                    Request::Stage(_) => pending().await,
                    request => honest.handle(request).await,
                }
            }
        });
        let took = time_to_refuse(load).await;
        assert!(took <= STAGING_CALL_LIMIT + REGISTER_LOOK_LIMIT, "{took:?}");
    });
}
