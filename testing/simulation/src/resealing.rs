//! Documents in collections: who reads them, and what sealing afresh changes.

use std::future::ready;

use futures::future::join_all;
use futures::{StreamExt, join};
use lanternfold_client::{Class, Client, Details, EarlierDetails, Error, Fields, Undo};
use lanternfold_net::gather::read_stripe;
use lanternfold_protocol::catalog::Opened;
use lanternfold_protocol::keyring::{Keyring, Right};
use lanternfold_protocol::trust::Role;
use tokio::time::sleep;

use crate::attacks::holds_once;
use crate::collections::{A, add, create, person, remove};
use crate::dice;
use crate::shape::Shape;
use crate::wide_rows::{name, put, shape};

async fn read(client: &Client, text: &str) -> Result<Option<Vec<u8>>, Error> {
    Ok(client.get_as(&name(text), Class::SixtyFour).await?.bytes)
}

/// How many of the collection's records these keys open.
async fn opened_by(keyring: &Keyring, admin: &Client) -> usize {
    let (catalog, members) = (admin.admin().catalog(None).await.unwrap(), admin.members());
    let mut count = 0;
    for (name, entry) in catalog.iter().filter(|(name, _)| name.collection() == A) {
        let (stripe, seat) = members.roster.scheme.stripe_and_seat(entry.slot);
        let seats = read_stripe(&members, catalog.stripes()[stripe].as_ref().unwrap()).await.unwrap();
        let record = seats.get(seat, keyring.tag(&name)).unwrap().bytes;
        count += usize::from(Opened::new(keyring, admin.limits(), &name, &record).is_ok());
    }
    count
}

#[test]
fn one_name_has_a_document_in_each_collection_and_only_members_reach_it() {
    for large_from in [None, Some(0)] {
        holds_once(Shape { large_from, ..shape() }, async |load| {
            let library = &load.library;
            let [(writer, writers), (reader, readers)] = [Role::Writer, Role::Reader].map(|role| person(library, role));
            create(library).await;
            add(library, writers, Right::Write).await;
            let (public, privileged) =
                (put(&writer.everybodys(), "brief", 1).await, put(&writer.collection("A"), "brief", 20).await);
            let is_refused =
                async |title| matches!(read(&reader.collection(title), "brief").await, Err(Error::NotAuthorised(_)));
            assert!(is_refused("A").await && is_refused("").await);
            // The very retrieval that brings the keys succeeds.
            add(library, readers, Right::Read).await;
            assert_eq!(read(&reader.collection("A"), "brief").await.unwrap(), Some(privileged));
            assert_eq!(read(&reader.collection("A"), load.name(0).as_str()).await.unwrap(), None);
            remove(library, readers).await;
            assert!(is_refused("A").await);
            assert!(matches!(writer.collection("a").put(name("brief"), "Oops.").await, Err(Error::NotAuthorised(_))));
            assert_eq!(read(&reader, "brief").await.unwrap(), Some(public));
        });
    }
}

#[test]
fn sealing_afresh_under_load_shuts_out_a_removed_member_and_overwrites_no_write() {
    for librarians in [1, 3] {
        holds_once(Shape { librarians, ..shape() }, async |load| {
            let library = &load.library;
            let [(writer, writers), (leaver, leavers), (admin, _)] =
                [Role::Writer, Role::Reader, Role::Admin].map(|role| person(library, role));
            let (writer, admin) = (writer.collection("A"), admin.collection("A"));
            create(library).await;
            add(library, writers, Right::Write).await;
            add(library, leavers, Right::Read).await;
            let store = async |number: usize| Some(put(&writer, &number.to_string(), [1, 1, 3, 20][number % 4]).await);
            let mut documents = futures::stream::iter(0..24).then(&store).collect::<Vec<_>>().await;
            let titled = Details::new(&Fields { title: Some("A scan".into()), ..Fields::default() }).unwrap();
            let (scan, text) = (dice::bytes(300).into(), ready(Ok(Some("Its text.".into()))));
            writer.put_with(name("scan"), scan, titled.clone(), None, EarlierDetails::Clear, text).await.unwrap();
            leaver.refresh().await.unwrap();
            let kept = leaver.keyring();
            remove(library, leavers).await;
            assert_eq!(opened_by(&kept, &admin).await, 26);

            // These writes come after the admin has listed the collection, and race all but the first of its own.
            let begun = tokio::sync::Notify::new();
            let change = async |number: usize| {
                sleep(dice::millis(0..=500)).await;
                if number < 8 {
                    store(number).await
                } else {
                    writer.delete(name(&number.to_string())).await.map(|_| None).unwrap()
                }
            };
            let meanwhile = async {
                begun.notified().await;
                join_all((0..12).map(change)).await
            };
            let (resealed, changed) = join!(admin.admin().reseal(|_, _| begun.notify_one()), meanwhile);
            resealed.unwrap();
            documents.splice(..12, changed);

            assert_eq!((opened_by(&kept, &admin).await, opened_by(&admin.keyring(), &admin).await), (0, 22));
            for (number, document) in documents.into_iter().enumerate() {
                assert_eq!(read(&writer, &number.to_string()).await.unwrap(), document);
            }
            assert_eq!(read(&writer, "scan.txt").await.unwrap(), Some("Its text.".into()));
            let catalog = admin.admin().catalog(None).await.unwrap();
            assert!(catalog.listed(&name("scan").within(A)).unwrap().details == titled.view());
        });
    }
}

#[test]
fn sealing_afresh_brings_back_no_deleted_text_and_is_not_the_change_to_undo() {
    holds_once(Shape { librarians: 3, ..shape() }, async |load| {
        let library = &load.library;
        let [(writer, _), (_, leavers), (admin, _)] =
            [Role::Writer, Role::Reader, Role::Admin].map(|role| person(library, role));
        create(library).await;
        add(library, leavers, Right::Read).await;
        let first = put(&writer, "scan", 3).await;
        let (scan, text) = (dice::bytes(300).into(), ready(Ok(Some("Its text.".into()))));
        writer.put_with(name("scan"), scan, Details::default(), None, EarlierDetails::Clear, text).await.unwrap();
        remove(library, leavers).await;

        // It stands still between listing the collection and its first long document.
        let begun = tokio::sync::Notify::new();
        let mut resealing = std::pin::pin!(admin.admin().reseal(|_, _| begun.notify_one()));
        tokio::select! {
            biased;
            () = begun.notified() => assert!(writer.delete(name("scan.txt")).await.unwrap().existed),
            outcome = &mut resealing => panic!("it ended with {outcome:?}"),
        }
        resealing.await.unwrap();
        assert_eq!(read(&writer, "scan.txt").await.unwrap(), None);

        let Undo::Restore(entry) = admin.admin().log().await.unwrap().0.undo_last(&name("scan")) else { panic!() };
        admin.admin().restore(name("scan"), entry).await.unwrap();
        assert_eq!(read(&writer, "scan").await.unwrap(), Some(first));
    });
}

#[test]
fn a_write_that_names_no_collection_is_refused_from_joining_one_until_leaving_it() {
    holds_once(shape(), async |load| {
        let library = &load.library;
        let (writer, key) = person(library, Role::Writer);
        create(library).await;
        put(&writer, "form", 1).await;
        add(library, key, Right::Read).await;
        // Her device has not heard of it.
        sleep(lanternfold_protocol::timing::WATCH_PAUSE).await;
        let refused = writer.put(name("memo"), "Settle.").await;
        assert!(matches!(refused, Err(Error::Input(lanternfold_client::Mistake::NoDestination))), "{refused:?}");
        remove(library, key).await;
        assert!(!writer.put(name("memo"), "A notice.").await.unwrap().existed);
    });
}

#[test]
fn joining_a_collection_stops_the_very_next_write_of_an_import_that_names_none() {
    for (librarians, is_the_first_collection) in [(1, false), (1, true), (3, false), (3, true)] {
        holds_once(Shape { librarians, ..shape() }, async |load| {
            let library = &load.library;
            let (writer, key) = person(library, Role::Writer);
            if !is_the_first_collection {
                create(library).await;
            }
            let import = writer.provisional();
            import.put(name("form"), "A form.").await.unwrap();
            if is_the_first_collection {
                create(library).await;
            }
            add(library, key, Right::Read).await;
            let outcomes = join!(import.put(name("memo"), "Settle."), import.delete(name("form")));
            for refused in [outcomes.0, outcomes.1].map(Result::unwrap_err) {
                assert!(refused.to_string().contains("must name a collection"), "{refused:?}");
            }
            writer.everybodys().put(name("notice"), "A notice.").await.unwrap();
            assert_eq!(read(&writer, "memo").await.unwrap(), None);
            assert!(read(&writer, "form").await.unwrap().is_some());
        });
    }
}
