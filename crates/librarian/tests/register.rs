//! What a register does with a file that it cannot read.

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
    for format in [4, 2, 1] {
        let folder = tempfile::tempdir().unwrap();
        let (path, register) = (folder.path().join("register"), FileRegister::new(folder.path()));
        fs::write(&path, line(format)).unwrap();
        let error = register.read().await.unwrap_err().to_string();
        assert!(error.contains(&format!("format {format}")) && error.contains("format 3"), "{error}");
        assert!(register.swap(None, SnapshotId::default()).await.is_err());
        assert_eq!(fs::read_to_string(&path).unwrap(), line(format));
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_format_is_damage_and_what_recovery_replaces_is_set_aside() {
    let folder = tempfile::tempdir().unwrap();
    let (register, flipped) = (FileRegister::new(folder.path()), line(3).replace("register-3", "register-4"));
    fs::write(folder.path().join("register"), &flipped).unwrap();
    assert_eq!(register.read().await.unwrap(), None);
    assert!(register.swap(None, SnapshotId::default()).await.unwrap());
    assert_eq!(fs::read_to_string(folder.path().join("register.damaged")).unwrap(), flipped);
}
