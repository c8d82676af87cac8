//! A write that was decided on what a name held does not overwrite something newer.

use futures::future::join_all;
use lanternfold_client::{Cause, Details, EarlierDetails, Error, Name, Receipt};
use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::trust::Role;

use crate::faults::{MachineFault, inject, restore};
use crate::regressions::holds;
use crate::shape::Shape;
use crate::wide_rows::name;
use crate::{dice, wide_rows};

fn is_changed(outcome: &Result<Receipt, Error>) -> bool {
    matches!(outcome, Err(Error::Refused(Cause::Changed)))
}

#[test]
fn of_writers_who_all_found_a_name_free_one_takes_it() {
    holds(Shape { keeping: Keeping { seconds: 0, ..Keeping::default() }, ..Shape::small() }, async |load| {
        let (writers, name) = ([(); 4].map(|()| load.person(Role::Writer).client), Name::new("order").unwrap());
        let seen = writers[0].refresh().await.unwrap();
        let put = async |at: usize| writers[at].having_seen(seen).put(name.clone(), vec![at as u8]).await;
        let outcomes = join_all((0..4).map(put)).await;
        assert_eq!(outcomes.iter().filter(|outcome| is_changed(outcome)).count(), 3, "{outcomes:?}");
        let winner = outcomes.iter().position(Result::is_ok).unwrap();
        assert_eq!(writers[0].get(&name).await.unwrap().bytes.unwrap(), [winner as u8]);
    });
}

#[test]
fn a_new_librarian_knows_from_the_log_which_names_were_written_since() {
    holds(Shape { librarians: 1, ..Shape::small() }, async |load| {
        let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        let (mended, untouched) = (Name::new("mended").unwrap(), Name::new("untouched").unwrap());
        for name in [&mended, &mended, &untouched] {
            writer.put(name.clone(), "forged").await.unwrap();
        }
        let seen = admin.refresh().await.unwrap();
        writer.put(mended.clone(), "mended").await.unwrap();
        for number in 0..30 {
            writer.put(Name::new(&format!("other {number}")).unwrap(), "other").await.unwrap();
        }
        let librarian = load.library.machine("librarian-0");
        inject(&load.library, &librarian, MachineFault::Kill);
        restore(&load.library, &librarian);

        let (writer, admin) = (writer.having_seen(seen), admin.having_seen(seen));
        assert!(is_changed(&admin.admin().restore(mended.clone(), Some(2)).await));
        assert!(is_changed(&admin.admin().restore(mended.clone(), None).await));
        assert!(is_changed(&writer.put(mended.clone(), "stale").await));
        assert!(is_changed(&writer.describe(mended.clone(), Details::default()).await));
        assert!(is_changed(&writer.delete(mended.clone()).await));
        assert_eq!(writer.get(&mended).await.unwrap().bytes.unwrap(), b"mended");
        assert!(writer.delete(untouched).await.unwrap().existed);
    });
}

#[test]
fn of_writes_at_one_moment_only_the_last_ones_receipt_stands_for_the_document() {
    holds(Shape { librarians: 3, ..Shape::small() }, async |load| {
        let writers = [(); 4].map(|()| load.person(Role::Writer).client);
        writers[0].put(name("order"), vec![0]).await.unwrap();
        // The first of them may change nothing.
        let put = async |at: usize| {
            let (bytes, earlier) = (vec![at as u8].into(), EarlierDetails::LeaveIfSame);
            let stored =
                writers[at].put_with(name("order"), bytes, Details::default(), None, earlier, async { Ok(None) });
            (stored.await.unwrap().snapshot, at)
        };
        let mut receipts = join_all((0..4).map(put)).await;
        let standing = usize::from(writers[0].get(&name("order")).await.unwrap().bytes.unwrap()[0]);
        receipts.sort_by_key(|&(_, at)| at == standing);
        assert!(is_changed(&writers[0].having_seen(1 << 40).delete(name("order")).await));
        for (snapshot, at) in receipts {
            assert_eq!(is_changed(&writers[at].having_seen(snapshot).delete(name("order")).await), at != standing);
        }
    });
}

#[test]
fn a_text_that_went_with_its_pdf_counts_as_written_and_a_name_that_had_none_does_not() {
    holds(wide_rows::shape(), async |load| {
        let (writer, admin) = (load.person(Role::Writer).client, load.person(Role::Admin).client);
        for pdf in ["deleted", "replaced", "purged"] {
            let (bytes, text) = (dice::bytes(250).into(), async { Ok(Some("Its words.".into())) });
            writer.put_with(name(pdf), bytes, Details::default(), None, EarlierDetails::Clear, text).await.unwrap();
        }
        let seen = writer.put(name("short"), "first").await.unwrap().snapshot;
        writer.delete(name("deleted")).await.unwrap();
        writer.put(name("replaced"), "second").await.unwrap();
        admin.admin().purge(name("purged")).await.unwrap();
        writer.put(name("short"), "second").await.unwrap();
        for text in ["deleted.txt", "replaced.txt", "purged.txt"] {
            assert!(is_changed(&writer.having_seen(seen).put(name(text), "Its words, checked.").await), "{text}");
        }
        writer.having_seen(seen).put(name("short.txt"), "A note.").await.unwrap();
    });
}
