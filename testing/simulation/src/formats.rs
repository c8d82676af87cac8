//! Servers that are started on the folders of another version of the program.

use std::time::Duration;

use lanternfold_history::Outcome;
use lanternfold_protocol::trust::{Digest, Role};
use lanternfold_server::store::parse_head;
use tokio::time::sleep;

use crate::disk::Files;
use crate::ending::heal;
use crate::faults::{MachineFault, inject, restore};
use crate::load::Load;
use crate::regressions::holds;
use crate::shape::Shape;

/// Restarts a server with the files of one `kind` changed. Returns what it was started on.
async fn restart_with(load: &Load, kind: &str, change: impl Fn(&[u8]) -> Vec<u8>) -> Files {
    let (library, server) = (&load.library, load.library.machine("server-0.0"));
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
        let (before, server) = (restart_with(load, kind, &change).await, load.library.machine("server-0.0"));
        assert!(server.drive.files() == before, "the folder was changed");
        let why = server.state.lock().last_words.clone().expect("the server started");
        assert!(why.contains(found) && why.contains("format 3"), "{why}");
    });
}

#[test]
fn a_folder_with_a_head_in_a_later_format_is_refused_untouched() {
    let body = b"whatever a later version keeps";
    is_refused_untouched("head-1", "format 5", |_| [&[5], &Digest::of_parts([&[5][..], body]).0[..], body].concat());
}

/// A program that knows only format 3 may take the manifests for damaged, so it must refuse the folder by its number.
#[test]
fn a_server_reads_a_folder_in_format_3_and_writes_its_heads_in_format_4() {
    holds(Shape::small(), async |load| {
        let server = load.library.machine("server-0.0");
        let in_format_3 = |file: &[u8]| match parse_head(file) {
            Some(_) => [&[3], &Digest::of_parts([&[3][..], &file[33..]]).0[..], &file[33..]].concat(),
            None => file.to_vec(),
        };
        restart_with(load, "head", in_format_3).await;
        let before = restart_with(load, "piece", |file| [&[3], &file[1..]].concat()).await;
        let after = server.drive.files();
        assert!(server.state.lock().server.is_some(), "it did not start");
        let pieces = Vec::from_iter(after.iter().filter(|(name, _)| name.starts_with("piece")));
        assert!(!pieces.is_empty() && pieces.iter().all(|&(name, file)| before.get(name) == Some(file)));
        assert!(
            after.iter().any(|(name, file)| name.starts_with("head") && file[0] == 4),
            "no head has the new number"
        );
    });
}

#[test]
fn a_folder_whose_pieces_all_claim_a_later_format_is_refused_untouched() {
    holds(Shape { documents: 20, ..Shape::small() }, async |load| {
        let before = restart_with(load, "piece", |file| [&[5], &file[1..]].concat()).await;
        assert!(load.library.machine("server-0.0").drive.files() == before, "the folder was changed");
    });
}

#[test]
fn a_flipped_bit_in_the_format_of_both_heads_is_only_damage() {
    holds(Shape::small(), async |load| {
        restart_with(load, "head", |file| [&[file[0] ^ 1], &file[1..]].concat()).await;
        heal(load).await;
    });
}
