//! Documents that lie side by side in their seats: what writing them sends, and what becomes of them when servers fail.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use lanternfold_client::{Client, Name};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::encode;
use lanternfold_scheme::Settings;
use lanternfold_server::store::File;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::dice;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::losses::{give_up, lose};
use crate::shape::Shape;

fn name(number: usize) -> Name {
    Name::new(&format!("ruling-{number}")).unwrap()
}

/// Of ten servers, with four seats.
fn small(slot_bytes: usize) -> Shape {
    let scheme = Settings { slot_bytes, ..*Shape::small().scheme }.try_into().unwrap();
    Shape { scheme, librarians: 1, documents: 0, ..Shape::small() }
}

async fn import(writer: &Client, numbers: Range<usize>, bytes: usize) -> Vec<Vec<u8>> {
    let documents = Vec::from_iter(numbers.map(|number| (number, dice::bytes(dice::within(bytes / 2..=bytes)))));
    for some in documents.chunks(200) {
        try_join_all(some.iter().map(|(number, bytes)| writer.put(name(*number), bytes.clone()))).await.unwrap();
    }
    documents.into_iter().map(|(_, bytes)| bytes).collect()
}

/// Counts the bytes of every `Stage` that reaches a server from now on.
fn count_staged(load: &Load) -> Arc<AtomicUsize> {
    let total = Arc::new(AtomicUsize::new(0));
    for server in load.library.servers() {
        let total = total.clone();
        server.misbehave(move |honest, request| {
            if let Request::Stage(stage) = &request {
                total.fetch_add(encode(stage).len(), Relaxed);
            }
            honest.handle(request)
        });
    }
    total
}

#[test]
fn servers_are_sent_the_new_documents_columns_and_not_their_neighbours() {
    holds_once(Shape { documents: 0, ..real_code(256 << 10, 0) }, async |load| {
        let (writer, staged) = (load.person(Role::Writer).client, count_staged(load));
        // A write is acknowledged before the last six servers have it.
        let sent = async || {
            sleep(Duration::from_secs(5)).await;
            staged.swap(0, Relaxed)
        };
        let documents = import(&writer, 0..600, 12_000).await;
        let times = sent().await as f64 / documents.concat().len() as f64;
        assert!(times < 2.5, "the import sent {times} times its bytes");

        // The stripe's pieces have 9 MB by now. Each server gets the document's columns, the paths, the manifest, and for
        // the stripe and each volume a label of 1.3 KB.
        import(&writer, 600..601, 3000).await;
        assert!(sent().await < 40 * (3000 + 6000));
        writer.delete(name(300)).await.unwrap();
        assert!(sent().await < 40 * (12_000 + 8000));
        assert_eq!(writer.get(&name(301)).await.unwrap().bytes.unwrap(), documents[301]);
    });
}

#[test]
fn a_write_needs_no_earlier_piece_of_the_servers_that_have_just_returned() {
    holds_once(small(16 << 10), async |load| {
        let (library, servers, writer) = (&load.library, load.library.servers(), load.person(Role::Writer).client);
        servers[..2].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        let mut documents = import(&writer, 0..100, 500).await;
        servers[..2].iter().for_each(|server| restore(library, server));
        // They get no piece from anyone.
        for node in servers[2..].iter().chain([&library.machine("librarian-0")]) {
            node.misbehave(|honest, request| async move {
                match request {
                    Request::GetPiece(_) => Err(lanternfold_protocol::Refusal::Missing),
                    request => honest.handle(request).await,
                }
            });
        }
        sleep(Duration::from_secs(5)).await;
        servers[2..4].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        documents.extend(import(&writer, 100..101, 500).await);
        for number in [0, 100] {
            assert_eq!(writer.get(&name(number)).await.unwrap().bytes.unwrap(), documents[number]);
        }
    });
}

#[test]
fn tidying_takes_back_the_room_of_deleted_documents_and_keeps_the_others() {
    holds_once(small(16 << 10), async |load| {
        let [admin, writer] = [Role::Admin, Role::Writer].map(|role| load.person(role).client);
        let columns = async || -> u32 {
            admin.admin().catalog(None).await.unwrap().stripes().iter().flatten().map(|stripe| stripe.width).sum()
        };
        let (documents, before) = (import(&writer, 0..600, 2000).await, columns().await);
        for gone in [1, 2] {
            try_join_all((gone..600).step_by(3).map(|number| writer.delete(name(number)))).await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
        assert!(columns().await < before * 2 / 5, "{} of {before}", columns().await);
        for number in (0..600).step_by(3) {
            assert_eq!(admin.get(&name(number)).await.unwrap().bytes.unwrap(), documents[number]);
        }
    });
}

#[test]
fn a_lost_stripe_is_given_up_however_many_documents_it_has() {
    holds_once(small(64 << 10), async |load| {
        let [admin, writer] = [Role::Admin, Role::Writer].map(|role| load.person(role).client);
        let documents = import(&writer, 0..2400, 20).await;
        sleep(Duration::from_secs(30)).await;
        let root = admin.admin().catalog(None).await.unwrap().stripes()[0].as_ref().unwrap().root;
        lose(load, &load.library.servers()[..7], &[File::Piece(root)]).await;
        // It took no more once it had seven eighths of the names that it may have.
        assert_eq!(give_up(load).await.unwrap().len(), 1800);
        assert_eq!(admin.get(&name(2399)).await.unwrap().bytes.unwrap(), documents[2399]);
    });
}
