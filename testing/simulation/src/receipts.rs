//! A write is acknowledged only if it is stored, whatever other writers and a librarian's thief do.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lanternfold_client::{Name, Testing};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::Manifest;
use lanternfold_protocol::messages::{Request, Stage};
use lanternfold_protocol::trust::Role;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::faults::{MachineFault, inject};

/// Six servers are down, so a hostile one can fail one try at a commit. Its accomplice, a writer, then deletes a name
/// that does not exist under the id that was staged. That is logged nowhere.
#[test]
fn a_write_is_not_acknowledged_because_another_writer_used_its_id() {
    holds_once(real_code(100, 0), async |load| {
        let library = &load.library;
        let (victim, accomplice) = (load.person(Role::Writer).client, load.person(Role::Writer).client);
        accomplice.delete("nothing".parse().unwrap()).await.unwrap();
        library.cells()[0][1..7].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        sleep(Duration::from_secs(10)).await;

        let (seen, noticed) = (Arc::new(Mutex::new(None)), Arc::new(Notify::new()));
        let (id, told) = (seen.clone(), noticed.clone());
        library.machine("server-0.0").misbehave(move |honest, request| match &request {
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
