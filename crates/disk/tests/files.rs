use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, thread};

use lanternfold_disk::{Disk, Folder, replace};
use tempfile::tempdir;

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[tokio::test]
async fn files_outlast_the_folder_being_closed_and_are_their_owners_alone() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("not/yet/there");
    let folder = Folder::open(&path).unwrap();
    folder.write((0..150u8).map(|at| (format!("f{at}"), vec![at; at.into()].into())).collect()).await.unwrap();
    folder.write(vec![("f1".into(), "again".into())]).await.unwrap();
    folder.remove(vec!["never there".into(), "f2".into()]).await.unwrap();
    drop(folder);

    let folder = Folder::open(&path).unwrap();
    assert_eq!(folder.list().await.unwrap().len(), 149);
    assert_eq!(folder.read("f1").await.unwrap(), b"again");
    assert_eq!(folder.read_uncached("f149").await.unwrap(), [149; 149]);
    assert_eq!(folder.read("f2").await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!((mode(&path), mode(&path.join("f1"))), (0o700, 0o600));
}

#[tokio::test]
async fn overwriting_changes_the_start_of_a_file_and_never_creates_one() {
    let path = tempdir().unwrap();
    let folder = Folder::open(path.path()).unwrap();
    assert_eq!(folder.overwrite("head", "first".into()).await.unwrap_err().kind(), ErrorKind::NotFound);
    folder.write(vec![("head".into(), "first".into())]).await.unwrap();
    folder.overwrite("head", "wo".into()).await.unwrap();
    assert_eq!(folder.read("head").await.unwrap(), b"worst");
}

#[test]
fn a_folder_has_one_holder_at_a_time() {
    let path = tempdir().unwrap();
    let first = Folder::open(path.path()).unwrap();
    assert_eq!(Folder::open(path.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    Folder::open(path.path()).unwrap();
}

#[tokio::test]
async fn a_failed_write_leaves_no_half_of_a_file() {
    let path = tempdir().unwrap();
    fs::create_dir(path.path().join("in the way")).unwrap();
    let folder = Folder::open(path.path()).unwrap();
    assert!(folder.write(vec![("in the way".into(), "x".into()), ("next".into(), "y".into())]).await.is_err());
    assert_eq!(folder.list().await.unwrap(), ["in the way"]);
}

#[tokio::test]
async fn a_file_of_absurd_length_is_not_read_into_memory() {
    let path = tempdir().unwrap();
    fs::File::create(path.path().join("piece")).unwrap().set_len(1 << 36).unwrap();
    let folder = Folder::open(path.path()).unwrap();
    assert_eq!(folder.read("piece").await.unwrap_err().kind(), ErrorKind::FileTooLarge);
}

#[test]
fn a_file_that_is_being_replaced_is_always_seen_whole() {
    let folder = tempdir().unwrap();
    let path = &folder.path().join("file");
    replace(path, &[0; 100_000]).unwrap();
    thread::scope(|scope| {
        let writers = [1, 2].map(|byte| scope.spawn(move || (0..20).try_for_each(|_| replace(path, &[byte; 100_000]))));
        while !writers.iter().all(|writer| writer.is_finished()) {
            let seen = fs::read(path).unwrap();
            assert!(seen.len() == 100_000 && seen.iter().all(|&byte| byte == seen[0]));
        }
        writers.into_iter().for_each(|writer| writer.join().unwrap().unwrap());
    });
}

/// As when a disk is unmounted. The names of files that were written there would never be synced.
#[tokio::test]
async fn nothing_is_written_into_a_folder_that_has_taken_the_place_of_ours() {
    let home = tempdir().unwrap();
    let (path, away) = (home.path().join("data"), home.path().join("away"));
    let folder = Folder::open(&path).unwrap();
    std::fs::rename(&path, &away).unwrap();
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join("head"), "theirs").unwrap();
    assert!(folder.write(vec![("piece".into(), "ours".into())]).await.is_err());
    assert!(folder.overwrite("head", "ours".into()).await.is_err());
    assert!(folder.remove(vec!["head".into()]).await.is_err());
    assert_eq!(folder.list().await.unwrap(), ["head"]);
    assert_eq!(folder.read("head").await.unwrap(), b"theirs");

    std::fs::remove_dir_all(&path).unwrap();
    std::fs::rename(&away, &path).unwrap();
    folder.write(vec![("piece".into(), "ours".into())]).await.unwrap();
}

#[tokio::test]
async fn a_file_is_not_called_absent_while_its_folder_is_away() {
    let home = tempdir().unwrap();
    let (path, away) = (home.path().join("data"), home.path().join("away"));
    let folder = Folder::open(&path).unwrap();
    let is_absent = async || {
        [folder.read("piece").await, folder.read_uncached("piece").await]
            .map(|it| it.unwrap_err().kind() == ErrorKind::NotFound)
    };
    std::fs::rename(&path, &away).unwrap();
    assert_eq!(is_absent().await, [false; 2]);
    std::fs::create_dir(&path).unwrap();
    assert_eq!(is_absent().await, [false; 2]);
    std::fs::rename(&away, &path).unwrap();
    assert_eq!(is_absent().await, [true; 2]);
}
