//! A receipt means a write quorum of disks now, also for a write that rests on what was stored before.

use futures::future::join_all;
use lanternfold_client::{Client, Details, EarlierDetails, Error};
use lanternfold_protocol::trust::Role;
use lanternfold_server::store::File;

use crate::attacks::holds_once;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::shape::Shape;
use crate::wide_rows::{files, name, put, read, shape, undo};

async fn put_unless_same(writer: &Client, text: &str, bytes: &[u8]) -> Result<(), Error> {
    let (bytes, earlier) = (bytes.to_vec().into(), EarlierDetails::LeaveIfSame);
    writer.put_with(name(text), bytes, Details::default(), None, earlier, async { Ok(None) }).await.map(drop)
}

async fn not_held(writer: &Client, texts: &[&str]) -> Vec<String> {
    let unheld = writer.not_held(texts.iter().map(|text| name(text)).collect(), 0).await.unwrap();
    unheld.iter().map(|name| name.as_str().into()).collect()
}

/// Too few servers are left with these files to rebuild them. The librarians run on, and remember what they wrote.
async fn lose(load: &Load, is_lost: impl Fn(File) -> bool) {
    let (library, servers) = (&load.library, &load.library.servers()[..7]);
    for server in servers {
        inject(library, server, MachineFault::Kill);
        let mut kept = server.drive.files();
        kept.retain(|name, _| !File::parse(name).is_some_and(&is_lost));
        server.drive.replace(kept);
    }
    servers.iter().for_each(|server| restore(library, server));
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
}

#[test]
fn an_unchanged_document_whose_stripe_is_lost_is_stored_anew() {
    holds_once(Shape { documents: 0, librarians: 1, ..shape() }, async |load| {
        let writer = load.person(Role::Writer).client;
        put_unless_same(&writer, "short", b"Dismissed.").await.unwrap();
        assert_eq!(not_held(&writer, &["short", "absent"]).await, ["absent"]);
        lose(load, |file| matches!(file, File::Piece(_))).await;
        assert_eq!(not_held(&writer, &["short"]).await, ["short"]);
        put_unless_same(&writer, "short", b"Dismissed.").await.unwrap();
        assert_eq!(read(&writer, "short").await.unwrap(), b"Dismissed.");
    });
}

#[test]
fn a_lost_row_is_coded_anew_from_an_upload_and_is_never_acknowledged_as_it_is() {
    for librarians in [1, 3] {
        holds_once(Shape { librarians, ..shape() }, async |load| {
            let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
            let texts = ["again", "deleted", "replaced", "unchanged"];
            let mut documents = Vec::new();
            for text in texts {
                documents.push(put(&writer, text, 3).await);
                // So that no two come to share a row.
                match text {
                    "deleted" => _ = writer.delete(name(text)).await.unwrap(),
                    "replaced" => _ = writer.put(name(text), "sound").await.unwrap(),
                    _ => {}
                }
            }
            let rows = files(load).await;
            lose(load, |file| rows.contains(&file)).await;
            assert_eq!(not_held(&writer, &["again", "replaced", "unchanged"]).await, ["again", "unchanged"]);

            assert!(undo(&admin, "replaced").await.unwrap_err().to_string().contains("too few servers hold"));
            writer.put(name("again"), documents[0].clone()).await.unwrap();
            writer.put(name("deleted"), documents[1].clone()).await.unwrap();
            put_unless_same(&writer, "unchanged", &documents[3]).await.unwrap();
            documents[2] = b"sound".into();
            for (text, document) in texts.into_iter().zip(documents) {
                assert_eq!(read(&writer, text).await, Some(document), "{text}");
            }
            assert!(not_held(&writer, &texts).await.is_empty());
        });
    }
}

#[test]
fn a_document_of_a_shared_row_that_is_lost_is_refused_and_stops_no_other_write() {
    holds_once(shape(), async |load| {
        let writer = load.person(Role::Writer).client;
        let importer = writer.importing();
        let documents = join_all(["a", "b", "c", "d"].map(|text| put(&importer, text, 3))).await;
        let rows = files(load).await;
        lose(load, |file| rows.contains(&file)).await;
        let (left, again, other) = tokio::join!(
            biased;
            put_unless_same(&writer, "a", &documents[0]),
            writer.put(name("b"), documents[1].clone()),
            writer.put(name("other"), "sound"),
        );
        assert!(left.is_err() && again.is_err() && other.is_ok(), "{left:?} {again:?} {other:?}");
    });
}
