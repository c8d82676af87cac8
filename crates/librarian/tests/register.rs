//! What a register does with a file that it cannot read, and beside a librarian that is paused.

use std::fs;

use lanternfold_librarian::register::{FileRegister, Register};
use lanternfold_protocol::catalog::SnapshotId;
use lanternfold_protocol::trust::Digest;

fn line(format: u8) -> String {
    let value = format!("lanternfold-register-{format} 7 {}", Digest::default());
    format!("{value} {:.16}\n", Digest::of(value.as_bytes()))
}

#[tokio::test]
async fn a_register_in_another_format_is_refused_untouched_and_both_formats_are_named() {
    for format in [5, 3, 1] {
        let folder = tempfile::tempdir().unwrap();
        let (path, register) = (folder.path().join("register"), FileRegister::new(folder.path()));
        fs::write(&path, line(format)).unwrap();
        let error = register.read().await.unwrap_err().to_string();
        assert!(error.contains(&format!("format {format}")) && error.contains("format 4"), "{error}");
        assert!(register.swap(None, SnapshotId::default()).await.is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), line(format));
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_format_is_damage_and_what_recovery_replaces_is_set_aside() {
    let folder = tempfile::tempdir().unwrap();
    let (register, flipped) = (FileRegister::new(folder.path()), line(4).replace("register-4", "register-5"));
    fs::write(folder.path().join("register"), &flipped).unwrap();
    assert_eq!(register.read().await.unwrap(), None);
    assert!(register.swap(None, SnapshotId::default()).await.unwrap());
    assert_eq!(fs::read_to_string(folder.path().join("register.damaged")).unwrap(), flipped);
}

/// The first is held between its check and its rename, with the folder's lock too, while the second swaps.
#[test]
fn a_librarian_that_is_paused_in_its_swap_holds_up_nobody_and_does_not_win_afterwards() {
    let (folder, runtime) =
        (tempfile::tempdir().unwrap(), tokio::runtime::Builder::new_current_thread().build().unwrap());
    let (path, register) = (folder.path().join("register"), FileRegister::new(folder.path()));
    let _lock = lanternfold_disk::claim(folder.path()).unwrap();
    let has_won = lanternfold_disk::replace_if(&path, line(3).as_bytes(), || {
        let is_empty = !path.exists();
        assert_eq!(runtime.block_on(register.swap(None, SnapshotId::default())).unwrap(), is_empty);
        Ok(is_empty)
    });
    assert!(!has_won.unwrap());
    assert_eq!(runtime.block_on(register.read()).unwrap(), Some(SnapshotId::default()));
}

#[tokio::test]
async fn of_librarians_that_swap_at_once_exactly_one_wins() {
    let folder = tempfile::tempdir().unwrap();
    let (register, mut held) = (FileRegister::new(folder.path()), None);
    for number in 1..=20 {
        let ids = [1, 2, 3, 4].map(|byte| SnapshotId { number, manifest: Digest([byte; 32]) });
        let outcomes = futures::future::join_all(ids.map(|id| register.swap(held, id))).await;
        let winners = ids.into_iter().zip(outcomes).filter_map(|(id, won)| won.unwrap().then_some(id));
        held = register.read().await.unwrap();
        assert_eq!(Vec::from_iter(winners), [held.unwrap()]);
    }
}
