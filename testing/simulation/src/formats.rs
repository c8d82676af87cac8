//! Servers that are started on the folders of another version of the program.

use std::time::Duration;

use lanternfold_history::Outcome;
use lanternfold_protocol::trust::{Digest, Role};
use tokio::time::sleep;

use crate::disk::Files;
use crate::ending::heal;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::regressions::holds;
use crate::shape::Shape;

/// Restarts a server with the files of one `kind` changed. Returns what it was started on.
async fn restart_with(load: &Load, kind: &str, change: impl Fn(&[u8]) -> Vec<u8>) -> Files {
    let (library, server) = (&load.library, load.library.machine("server-0"));
    let outcome = load.write(&load.person(Role::Writer), load.name(0), true).await;
    assert!(matches!(outcome, Outcome::Acknowledged { .. }));
    sleep(Duration::from_secs(1)).await;
    inject(library, &server, MachineFault::Kill);
    let files = server.drive.files().into_iter().filter(|(name, _)| name.starts_with(kind));
    server.drive.install(files.map(|(name, bytes)| (name, change(&bytes).into())));
    server.drive.install([(".draft-0123".into(), "never finished".into())]);
    let before = server.drive.files();
    restore(library, &server);
    sleep(Duration::from_secs(30)).await;
    before
}

fn is_refused_untouched(kind: &str, found: &str, change: impl Fn(&[u8]) -> Vec<u8>) {
    holds(Shape::small(), async |load| {
        let (before, server) = (restart_with(load, kind, &change).await, load.library.machine("server-0"));
        assert!(server.drive.files() == before, "the folder was changed");
        let why = server.state.lock().last_words.clone().expect("the server started");
        assert!(why.contains(found) && why.contains("format 5"), "{why}");
    });
}

#[test]
fn a_folder_with_a_head_in_a_later_format_is_refused_untouched() {
    let body = b"whatever a later version keeps";
    is_refused_untouched("head-1", "format 6", |_| [&[6], &Digest::of_parts([&[6][..], body]).0[..], body].concat());
}

#[test]
fn a_folder_in_the_format_before_is_refused_untouched() {
    let in_format_4 = |file: &[u8]| [&[4], &Digest::of_parts([&[4][..], &file[33..]]).0[..], &file[33..]].concat();
    is_refused_untouched("head", "format 4", in_format_4);
}

#[test]
fn a_folder_whose_pieces_all_claim_a_later_format_is_refused_untouched() {
    holds(Shape { documents: 20, ..Shape::small() }, async |load| {
        let before = restart_with(load, "piece", |file| [&[6], &file[1..]].concat()).await;
        assert!(load.library.machine("server-0").drive.files() == before, "the folder was changed");
    });
}

#[test]
fn a_flipped_bit_in_the_format_of_both_heads_is_only_damage() {
    holds(Shape::small(), async |load| {
        restart_with(load, "head", |file| [&[file[0] ^ 1], &file[1..]].concat()).await;
        heal(load).await;
    });
}
