//! A write that was decided on what a name held does not overwrite something newer.

use futures::future::join_all;
use lanternfold_client::{Cause, Details, Error, Name, Receipt};
use lanternfold_protocol::catalog::Keeping;
use lanternfold_protocol::trust::Role;

use crate::faults::{MachineFault, inject, restore};
use crate::regressions::holds;
use crate::shape::Shape;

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
