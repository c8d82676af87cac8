//! What one writer can do to the others, and to readers.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lanternfold_history::Outcome;
use lanternfold_protocol::catalog::{Packed, WriteId};
use lanternfold_protocol::trust::Role;
use lanternfold_protocol::trust::encoding::{decode, encode};
use tokio::time::sleep;

use crate::regressions::holds;
use crate::shape::Shape;

/// Each of a hog's writes changes another stripe, so that few fit a commit.
#[test]
fn a_write_waits_for_no_more_than_the_commit_under_way_however_many_others_have_queued() {
    for hogs in [1, 3] {
        holds(Shape { documents: 1000, librarians: 1, ..Shape::small() }, async |load| {
            let (honest, hogs) =
                (load.person(Role::Writer), Vec::from_iter((0..hogs).map(|_| load.person(Role::Writer))));
            let write = async |writer, index| match load.write(writer, load.name(index), true).await {
                Outcome::Acknowledged { snapshot, .. } => snapshot,
                other => panic!("{other:?}"),
            };
            let mut before = 0;
            for writer in hogs.iter().chain([&honest]) {
                before = write(writer, 999).await;
            }
            let flood =
                hogs.iter().enumerate().flat_map(|(at, hog)| (0..249).map(move |stripe| (hog, 4 * stripe + at)));
            let late = async {
                sleep(Duration::from_millis(20)).await;
                write(&honest, 999).await
            };
            let (flooded, late) = tokio::join!(biased; join_all(flood.map(|(hog, index)| write(hog, index))), late);
            let last = flooded.into_iter().max().unwrap();
            assert!(late <= before + 3 && last >= before + 8, "{late} in a flood from {before} to {last}");
        });
    }
}

/// It shows that the librarian expands what it is sent. That it then stores a frame of its own is tested beside `Packed`.
#[test]
fn a_document_that_does_not_expand_is_refused_and_never_meets_a_reader() {
    holds(Shape::small(), async |load| {
        let (length, is_compressed, parts) = (90u32, true, vec![Bytes::from_static(b"no frame")]);
        let packed: Packed = decode(&encode(&(length, is_compressed, parts))).unwrap();
        let writer = load.person(Role::Writer).client;
        let written = writer.write_packed(WriteId([1; 16]), load.name(0), Some(packed.into())).await;
        assert!(written.unwrap_err().to_string().contains("do not agree with its declared length"));
    });
}
