//! Storing long documents: which rows they get, what servers are sent and keep, and what a writer cannot bring about.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lanternfold_client::{Cause, Class, Client, Error, Testing, Undo};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::catalog::{
    Archive, Arrival, Catalog, Change, Keeping, Limits, Name, Packed, Shelved, WriteId,
};
use lanternfold_protocol::messages::Request;
use lanternfold_protocol::timing::{HOLD_LIFETIME, RETENTION, lease};
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_server::store::File;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::attacks::{holds_once, real_code};
use crate::dice;
use crate::disk::Ailment;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::losses::{give_up, lose};
use crate::regressions::holds;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);

pub fn shape() -> Shape {
    Shape { relays: 1, long_documents: true, ..Shape::small() }
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// Stores fresh bytes that nearly fill so many slots.
pub async fn put(writer: &Client, text: &str, slots: usize) -> Vec<u8> {
    let document = dice::bytes(slots * writer.limits().slot_bytes - 7);
    Testing(writer).write(WriteId(dice::array()), name(text), Some(document.clone().into())).await.unwrap();
    document
}

pub async fn read(client: &Client, text: &str) -> Option<Vec<u8>> {
    client.get_as(&name(text), Class::SixtyFour).await.unwrap().bytes
}

pub async fn catalog(load: &Load) -> Catalog {
    load.person(Role::Admin).client.admin().catalog(None).await.unwrap()
}

/// How many documents each row has that queries cover.
async fn rows(load: &Load) -> Vec<usize> {
    catalog(load)
        .await
        .wide()
        .iter()
        .filter(|(_, row)| row.kept_by.is_none())
        .map(|(_, row)| row.lodgers.len())
        .collect()
}

pub async fn files(load: &Load) -> Vec<File> {
    catalog(load).await.wide().iter().flat_map(|(_, row)| row.roots.clone()).map(File::Volume).collect()
}

fn is_on_any_disk(load: &Load, files: &[File]) -> bool {
    let mut disks = load.library.servers().into_iter().map(|server| server.drive.files());
    disks.any(|disk| files.iter().any(|file| disk.contains_key(&file.to_string())))
}

pub async fn undo(admin: &Client, text: &str) -> Result<(), Error> {
    let Undo::Restore(entry) = admin.admin().log().await?.0.undo_last(&name(text)) else { panic!("none is kept") };
    admin.admin().restore(name(text), entry).await.map(drop)
}

#[test]
fn each_class_brings_what_fits_it_with_six_servers_down() {
    holds_once(Shape { long_documents: true, ..real_code(100, 1) }, async |load| {
        let (library, writer) = (&load.library, load.person(Role::Writer).client);
        library.servers()[..6].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        let mut documents = Vec::new();
        for slots in [1, 2, 4, 5, 16, 17, 24, 25, 64, 65] {
            documents.push((slots, put(&writer, &slots.to_string(), slots).await));
        }
        for (slots, document) in documents {
            for class in [Class::Plain, Class::Four, Class::Sixteen, Class::SixtyFour] {
                match writer.get_as(&name(&slots.to_string()), class).await {
                    Err(Error::Long { .. }) => assert!(slots > class.slots()),
                    read => assert!(slots <= class.slots() && read.unwrap().bytes.as_ref() == Some(&document)),
                }
            }
        }
        assert_eq!(read(&writer, "missing").await, None);
        assert_eq!(writer.classes().unwrap().map(|(_, documents)| documents), [2, 2, 4, 1, 0]);
    });
}

#[test]
fn lone_documents_come_to_share_a_row_and_one_that_is_deleted_leaves_it() {
    holds(shape(), async |load| {
        let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        let mut documents = Vec::new();
        for (text, slots) in [("a", 3), ("b", 4), ("c", 3), ("d", 4)] {
            assert_eq!(rows(load).await, vec![1; documents.len()]);
            documents.push((text, put(&writer, text, slots).await));
        }
        assert_eq!(rows(load).await, [4]);

        writer.delete(name("b")).await.unwrap();
        assert_eq!((rows(load).await, read(&writer, "b").await), (vec![3], None));
        undo(&admin, "b").await.unwrap();
        for (text, document) in documents {
            assert_eq!(read(&writer, text).await, Some(document));
        }
    });
}

#[test]
fn earlier_long_versions_take_the_room_for_versions_until_they_are_purged() {
    let bytes = 30 * shape().scheme.slot_bytes as u64 + 2 * Archive::VERSION_WEIGHT;
    holds_once(Shape { keeping: Keeping { bytes, ..Keeping::default() }, ..shape() }, async |load| {
        let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        for (text, slots) in [("a", 16), ("a", 17), ("a", 2), ("b", 2)] {
            put(&writer, text, slots).await;
        }
        assert!(matches!(writer.delete(name("b")).await, Err(Error::Refused(Cause::ArchiveFull))));
        assert!(admin.admin().log().await.unwrap().1.weight() > bytes);
        admin.admin().purge(name("a")).await.unwrap();
        writer.delete(name("b")).await.unwrap();
    });
}

#[test]
fn an_import_codes_each_row_once() {
    holds_once(Shape { long_documents: true, ..real_code(100, 1) }, async |load| {
        let writer = load.person(Role::Writer).client.importing();
        let one = async |at: u32| {
            sleep(SECOND / 5 * at).await;
            put(&writer, &at.to_string(), if at < 24 { 2 } else { 15 }).await
        };
        let documents = join_all((0..48).map(one)).await;
        let committed = load.library.truth.lock().committed.clone();
        assert_eq!(committed.iter().flat_map(|it| it.wide.roots(Arrival::Staged)).count(), 2 + 15);
        assert_eq!(read(&writer, "40").await.as_ref(), Some(&documents[40]));
    });
}

#[test]
fn a_dropped_row_leaves_the_disks_after_its_lease_and_a_purged_one_at_once() {
    holds_once(shape(), async |load| {
        let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        join_all(["a", "b", "c"].map(|text| put(&writer, text, 4))).await;
        put(&writer, "d", 4).await;
        let shared = catalog(load).await.wide().iter().find(|(_, row)| row.is_shared()).unwrap().1.clone();
        let leaver = ["a", "b", "c"]
            .into_iter()
            .find(|it| shared.lodgers.iter().any(|one| one.key == load.library.keyring().tag(&name(it)).short()));
        let dropped = Vec::from_iter(shared.roots.iter().copied().map(File::Volume));
        writer.delete(name(leaver.unwrap())).await.unwrap();
        sleep(lease(4) - 5 * SECOND).await;
        assert!(is_on_any_disk(load, &dropped));
        sleep(2 * RETENTION).await;
        assert!(!is_on_any_disk(load, &dropped));

        let before = files(load).await;
        for _ in 0..2 {
            put(&writer, "secret", 64).await;
        }
        let secret = Vec::from_iter(files(load).await.into_iter().filter(|file| !before.contains(file)));
        admin.admin().purge(name("secret")).await.unwrap();
        sleep(2 * RETENTION).await;
        assert!(secret.len() == 32 && !is_on_any_disk(load, &secret));
    });
}

/// No chunk misses more than two of the ten servers, but every server misses some.
#[test]
fn an_upload_whose_chunks_reached_different_quorums_is_whole_on_one_before_it_is_acknowledged() {
    holds(shape(), async |load| {
        for (share, server) in load.library.servers().iter().enumerate() {
            let refused = Arc::new(Mutex::new(BTreeSet::new()));
            server.misbehave(move |honest, request| {
                let is_missed = matches!(&request, Request::Shelve(shelve)
                    if shelve.piece.label.origin().1 as usize % 5 == share / 2 && refused.lock().insert(shelve.piece.label.root()));
                async move { if is_missed { Err(Refusal::Missing) } else { honest.handle(request).await } }
            });
        }
        let writer = load.person(Role::Writer).client;
        let document = put(&writer, "read", 40).await;
        let files = Vec::from_iter(load.library.truth.lock().newest().shelved().map(File::Volume));
        let servers = load.library.servers();
        assert!(servers.iter().filter(|server| files.iter().all(|&file| server.drive.has_durably(file))).count() >= 8);
        assert_eq!((files.len(), read(&writer, "read").await), (10, Some(document)));
    });
}

/// Any three servers end a quorum's hope, and what those three lack is not all that must be mended.
#[test]
fn an_upload_is_stored_although_each_server_missed_another_chunk() {
    holds(shape(), async |load| {
        for (share, server) in load.library.servers().iter().enumerate() {
            let offers = AtomicUsize::new(0);
            server.misbehave(move |honest, request| {
                let is_missed = matches!(&request, Request::Shelve(shelve)
                    if shelve.piece.label.origin().1 as usize == share && offers.fetch_add(1, Relaxed) == 0);
                async move { if is_missed { Err(Refusal::Missing) } else { honest.handle(request).await } }
            });
        }
        for librarian in load.library.machines_of(&load.library.roster().librarians) {
            librarian.misbehave(async |honest, request| {
                let is_write = matches!(request, Request::Write(_));
                honest
                    .handle(request)
                    .await
                    .map_err(|why| if is_write { Refusal::Invalid(why.to_string()) } else { why })
            });
        }
        let writer = load.person(Role::Writer).client;
        let document = put(&writer, "read", 40).await;
        assert_eq!(read(&writer, "read").await, Some(document));
    });
}

#[test]
fn a_writer_sends_again_just_the_chunks_that_restarted_servers_have_let_go() {
    for librarians in [1, 3] {
        holds_once(Shape { librarians, ..shape() }, async |load| {
            let (library, sent) = (&load.library, Arc::new(Mutex::new(Vec::new())));
            let (go_on, may_go_on) = tokio::sync::watch::channel(false);
            for librarian in library.machines_of(&library.roster().librarians) {
                let (sent, may_go_on) = (sent.clone(), may_go_on.clone());
                librarian.misbehave(move |honest, request| {
                    let number = if let Request::StoreChunk(chunk) = &request { Some(chunk.id.number) } else { None };
                    sent.lock().extend(number);
                    let mut may_go_on = may_go_on.clone();
                    async move {
                        _ = may_go_on.wait_for(|&may| may || number < Some(4)).await;
                        honest.handle(request).await
                    }
                });
            }
            let restarts = async {
                for server in library.servers() {
                    sleep(2 * SECOND).await;
                    inject(library, &server, MachineFault::Kill);
                    restore(library, &server);
                }
                sleep(3 * RETENTION).await;
                go_on.send_replace(true);
            };
            let writer = load.person(Role::Writer).client;
            let (document, ()) = tokio::join!(biased; put(&writer, "read", 40), restarts);
            assert_eq!(BTreeSet::from_iter(sent.lock().split_off(10)), (0..4).collect());
            assert_eq!(read(&writer, "read").await, Some(document));
        });
    }
}

#[test]
fn an_upload_goes_on_through_another_librarian_and_wiped_servers_get_it_back() {
    holds(shape(), async |load| {
        let (library, chunks) = (&load.library, AtomicUsize::new(0));
        library.machine("librarian-0").misbehave(move |honest, request| {
            let is_dead = chunks.fetch_add(usize::from(matches!(request, Request::StoreChunk(_))), Relaxed) >= 5;
            async move { if is_dead { Err(Refusal::Broken) } else { honest.handle(request).await } }
        });
        let writer = load.person(Role::Writer).client;
        let (document, servers) = (put(&writer, "read", 60).await, library.servers());
        for server in &servers[..2] {
            inject(library, server, MachineFault::Kill);
            server.drive.replace(Default::default());
            restore(library, server);
        }
        sleep(10 * SECOND).await;
        servers[2..4].iter().for_each(|server| inject(library, server, MachineFault::Kill));
        assert_eq!(read(&writer, "read").await, Some(document));
    });
}

/// Has the librarians turn down the write of a long upload. Returns that document, and what the write said of its chunks.
async fn upload_in_vain(load: &Load, writer: &Client) -> (Packed, Shelved) {
    let caught = Arc::new(Mutex::new(None));
    for librarian in load.library.machines_of(&load.library.roster().librarians) {
        let caught = caught.clone();
        librarian.misbehave(move |honest, request| {
            let is_first = match &request {
                Request::Write(write) if let Change::Put(upload) = &write.change => {
                    caught.lock().replace(upload.document.clone()).is_none()
                }
                _ => false,
            };
            async move { if is_first { Err(Refusal::Invalid("no".into())) } else { honest.handle(request).await } }
        });
    }
    writer.put(name("read"), dice::bytes(2000)).await.unwrap_err();
    let packed: Packed = caught.lock().clone().unwrap();
    (packed.clone(), packed.shelved().unwrap().clone())
}

#[test]
fn a_write_can_name_no_chunks_but_its_own_and_no_other_bytes_than_theirs() {
    holds_once(shape(), async |load| {
        let writer = load.person(Role::Writer).client;
        let (packed, shelved) = upload_in_vain(load, &writer).await;
        let write = async |text, packed: Packed| {
            Testing(&writer).change(WriteId(dice::array()), name(text), Change::Put(packed.into())).await
        };
        let other = Packed::new(Limits::of(&load.library.roster()), dice::bytes(2000).into()).unwrap();
        let swapped = Shelved { labels: shelved.labels.iter().rev().cloned().collect(), ..shelved.clone() };
        for (text, forged) in [
            ("another", packed.clone()),
            ("read", other.encrypted(writer.limits()).sent_ahead(shelved)),
            ("read", packed.clone().sent_ahead(swapped)),
        ] {
            assert!(write(text, forged).await.is_err() && rows(load).await.is_empty());
        }
        // Twice, and the earlier version does not take the pieces with it.
        for _ in 0..2 {
            write("read", packed.clone()).await.unwrap();
        }
        assert_eq!(catalog(load).await.wide().iter().count(), 1);
    });
}

#[test]
fn a_writer_who_finishes_no_upload_fills_only_their_own_share_of_the_shelf() {
    /// The pieces that a server keeps of one writer's through one librarian, which are two of these uploads.
    const SHARE: usize = 512;
    holds_once(shape(), async |load| {
        let [writer, other] = [(); 2].map(|()| load.person(Role::Writer).client);
        let (_, waiting) = upload_in_vain(load, &other).await;
        let most_volumes = || {
            let disks = load.library.servers().into_iter().map(|server| server.drive.files());
            disks.map(|disk| disk.keys().filter(|file| file.starts_with("volume-")).count()).max().unwrap()
        };
        sleep(3 * RETENTION).await;
        let before = most_volumes();
        for librarian in load.library.machines_of(&load.library.roster().librarians) {
            librarian.misbehave(async |honest, request| match request {
                Request::Write(write) if write.name == name("left") => Err(Refusal::Invalid("no".into())),
                request => honest.handle(request).await,
            });
        }
        let document = dice::bytes(Limits::MOST_SLOTS * writer.limits().slot_bytes);
        for _ in 0..6 {
            let error = writer.put(name("left"), document.clone()).await.unwrap_err();
            assert!(!error.to_string().contains("too many"), "{error}");
        }
        sleep(3 * RETENTION).await;
        let (left, librarians) = (most_volumes() - before, load.library.roster().librarians.len());
        assert!((SHARE / 2..=SHARE * librarians).contains(&left), "{left} pieces are left");
        assert!(waiting.labels.iter().all(|label| is_on_any_disk(load, &[File::Volume(label.root())])));
        put(&other, "read", Limits::MOST_SLOTS).await;
        put(&writer, "later", 60).await;
    });
}

#[test]
fn an_upload_that_was_left_unfinished_is_erased_and_its_write_then_holds_up_no_other() {
    holds_once(shape(), async |load| {
        let [writer, other] = [(); 2].map(|()| load.person(Role::Writer).client);
        let (packed, shelved) = upload_in_vain(load, &writer).await;
        let roots: Vec<Digest> = shelved.labels.iter().map(|label| label.root()).collect();
        let files = Vec::from_iter(roots.into_iter().map(File::Volume));
        assert!(is_on_any_disk(load, &files));
        sleep(HOLD_LIFETIME + RETENTION).await;
        assert!(!is_on_any_disk(load, &files));
        let late = Testing(&writer).change(WriteId(dice::array()), name("read"), Change::Put(packed.into()));
        assert!(tokio::join!(biased; late, put(&other, "short", 1)).0.is_err());
    });
}

#[test]
fn status_counts_no_server_that_lacks_a_row_which_queries_cover() {
    holds_once(shape(), async |load| {
        let writer = load.person(Role::Writer).client;
        let status = async || {
            let status = writer.status().await.unwrap();
            (status.spare_failures, status.serves_retrievals, status.refuses_long_retrievals)
        };
        put(&writer, "read", 3).await;
        assert_eq!(status().await, (2, true, false));
        lose(load, &load.library.servers()[..7], &files(load).await).await;
        assert_eq!(status().await, (-5, true, true));
        writer.delete(name("read")).await.unwrap();
        assert_eq!(status().await, (2, true, false));
    });
}

/// How many pieces the servers send one another in the next half minute.
async fn pieces_sent(load: &Load) -> usize {
    let sent = Arc::new(AtomicUsize::new(0));
    for server in load.library.servers() {
        let sent = sent.clone();
        server.misbehave(move |honest, request| {
            let (sent, pieces) = (sent.clone(), usize::from(matches!(request, Request::GetPiece(_))));
            async move { honest.handle(request).await.inspect(|_| _ = sent.fetch_add(pieces, Relaxed)) }
        });
    }
    sleep(30 * SECOND).await;
    sent.load(Relaxed)
}

#[test]
fn a_full_disk_draws_next_to_no_pieces_and_is_filled_once_it_has_room() {
    holds_once(shape(), async |load| {
        let full = &load.library.servers()[0];
        put(&load.person(Role::Writer).client, "read", 60).await;
        let files = files(load).await;
        full.drive.ail(Some(Ailment::Full));
        lose(load, std::slice::from_ref(full), &files).await;
        assert!(pieces_sent(load).await <= files.len());
        full.drive.ail(None);
        sleep(3 * SECOND).await;
        assert!(files.iter().all(|file| full.drive.files().contains_key(&file.to_string())));
    });
}

#[test]
fn a_lost_stripe_draws_no_pieces_and_is_rebuilt_once_one_disk_is_back() {
    holds_once(shape(), async |load| {
        let (writer, servers) = (load.person(Role::Writer).client, load.library.servers());
        let document = put(&writer, "read", 3).await;
        let (files, disk) = (files(load).await, servers[0].drive.files());
        lose(load, &servers[..7], &files).await;
        assert_eq!(pieces_sent(load).await, 0);
        servers[0].drive.install(disk.into_iter().filter(|(name, _)| *name == files[0].to_string()));
        sleep(3 * SECOND).await;
        assert!(servers.iter().all(|server| server.drive.files().contains_key(&files[0].to_string())));
        assert_eq!(read(&writer, "read").await, Some(document));
    });
}

#[test]
fn a_lost_wide_row_stops_no_plain_read_and_costs_only_its_own_documents() {
    holds_once(shape(), async |load| {
        let writer = load.person(Role::Writer).client;
        let importer = writer.importing();
        join_all(["a", "b", "c", "d"].map(|text| put(&importer, text, 3))).await;
        let (lost, document) = (files(load).await, put(&writer, "read", 30).await);
        lose(load, &load.library.servers()[..7], &lost[1..2]).await;
        assert!(writer.get(&load.name(0)).await.is_ok() && writer.get_as(&name("read"), Class::Four).await.is_err());
        assert_eq!(give_up(load).await.unwrap(), ["a", "b", "c", "d"]);
        assert_eq!((read(&writer, "a").await, read(&writer, "read").await), (None, Some(document)));
    });
}

#[test]
fn a_shared_row_that_is_lost_at_once_is_made_again_from_the_rows_that_it_replaced() {
    holds_once(shape(), async |load| {
        let (writer, mut documents) = (load.person(Role::Writer).client, Vec::new());
        for text in ["a", "b", "c", "d"] {
            documents.push((text, put(&writer, text, 3).await));
        }
        lose(load, &load.library.servers()[..7], &files(load).await).await;
        assert_eq!(give_up(load).await.unwrap(), ["d"]);
        for (text, document) in documents.drain(..3) {
            assert_eq!(read(&writer, text).await, Some(document));
        }
    });
}

/// No librarian sees its plain bytes, so the one that is there may be a forgery that only claims to be the same.
#[test]
fn a_document_that_goes_in_chunks_is_never_left_out_as_unchanged() {
    holds_once(shape(), async |load| {
        let (writer, document) = (load.person(Role::Writer).client, bytes::Bytes::from(dice::bytes(2000)));
        for rows in 1..=2 {
            let (earlier, text) = (lanternfold_client::EarlierDetails::LeaveIfSame, std::future::ready(Ok(None)));
            writer.put_with(name("read"), document.clone(), Default::default(), None, earlier, text).await.unwrap();
            assert_eq!(catalog(load).await.wide().iter().count(), rows);
        }
    });
}

/// Bug 1841. Its first try was applied, and the second reaches the librarian only when the servers have erased the document.
#[test]
fn a_write_that_comes_again_after_a_purge_puts_no_piece_back() {
    holds_once(Shape { librarians: 1, ..shape() }, async |load| {
        let (applied, purged) = (Arc::new(tokio::sync::Notify::new()), tokio::sync::watch::Sender::new(false));
        let (tell, is_purged) = (applied.clone(), purged.subscribe());
        load.library.machine("librarian-0").misbehave(move |honest, request| {
            let (tell, mut is_purged) = (tell.clone(), is_purged.clone());
            async move {
                if let Request::Write(write) = &request
                    && matches!(write.change, Change::Put(_))
                    && !*is_purged.borrow()
                {
                    honest.clone().handle(write.clone().into()).await?;
                    tell.notify_one();
                    _ = is_purged.wait_for(|&is| is).await;
                }
                honest.handle(request).await
            }
        });
        let purge = async {
            applied.notified().await;
            let files = files(load).await;
            load.person(Role::Admin).client.admin().purge(name("read")).await.unwrap();
            while is_on_any_disk(load, &files) {
                sleep(SECOND / 10).await;
            }
            purged.send_replace(true);
            files
        };
        let writer = load.person(Role::Writer).client;
        let (_, files) = tokio::join!(biased; put(&writer, "read", 40), purge);
        assert!(!is_on_any_disk(load, &files), "the purged pieces are back");
    });
}
