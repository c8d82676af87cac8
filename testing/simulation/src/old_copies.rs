//! A replica that comes back whole from old copies of its disks, while the other is out of reach.

use std::time::Duration;

use lanternfold_client::Options;
use lanternfold_protocol::trust::Role;
use tokio::time::sleep;

use crate::faults::{MachineFault, inject, restore};
use crate::late_heads::tell;
use crate::load::Load;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

fn shape() -> Shape {
    Shape { replicas: 2, librarians: 1, ..Shape::small() }
}

/// Replaces a document, and then starts the first cell from copies that were made before. The second is down.
async fn come_back_from_old_copies(load: &Load, meanwhile: impl FnOnce()) {
    let (library, cells) = (&load.library, load.library.cells());
    let copies: Vec<_> = cells[0].iter().map(|server| server.drive.files()).collect();
    load.person(Role::Writer).client.put(load.name(0), vec![7]).await.unwrap();
    cells.concat().iter().for_each(|server| inject(library, server, MachineFault::Kill));
    meanwhile();
    for (server, copy) in cells[0].iter().zip(copies) {
        server.drive.replace(copy);
        restore(library, server);
    }
}

/// Devices that have never seen the library get the new bytes, or a refusal. Returns whether the last got them.
async fn assert_never_stale(load: &Load) -> bool {
    let mut was_answered = false;
    for _ in 0..10 {
        let read = load.library.client(Role::Reader, Options::default()).get(&load.name(0)).await;
        was_answered = read.is_ok();
        assert!(read.ok().is_none_or(|read| read.bytes.as_deref() == Some(&[7])), "a reader got replaced bytes");
        sleep(SECOND / 10).await;
    }
    was_answered
}

#[test]
fn a_replica_from_old_copies_answers_nothing_stale_while_a_librarian_knows_better() {
    tell(6, shape(), async |load| {
        come_back_from_old_copies(load, || {}).await;
        assert_never_stale(load).await;
        load.library.cells()[1].iter().for_each(|server| restore(&load.library, server));
        sleep(10 * SECOND).await;
        assert!(assert_never_stale(load).await, "it heals from the other replica");
    });
}

#[test]
fn a_replica_from_old_copies_stops_answering_when_a_librarian_comes_into_reach() {
    tell(6, shape(), async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        come_back_from_old_copies(load, || inject(library, &librarian, MachineFault::Cut)).await;
        sleep(10 * SECOND).await;
        restore(library, &librarian);
        sleep(5 * SECOND).await;
        assert_never_stale(load).await;
    });
}

/// To its servers this is the same as a power cut at the one site that is left, after which they must answer.
#[test]
#[should_panic(expected = "a reader got replaced bytes")]
fn known_bug_14_a_replica_from_old_copies_that_reaches_nobody_answers_nothing_stale() {
    tell(1, shape(), async |load| {
        let (library, librarian) = (&load.library, load.library.machine("librarian-0"));
        come_back_from_old_copies(load, || inject(library, &librarian, MachineFault::Kill)).await;
        sleep(10 * SECOND).await;
        assert_never_stale(load).await;
    });
}
