//! A store has no state of its own in memory, so threads here meet as processes would.

use std::fs;
use std::path::PathBuf;

use futures::executor::block_on;
use lanternfold_protocol::catalog::{Commit, Move, Part};
use lanternfold_protocol::trust::{Node, SigningKey};
use lanternfold_protocol::{Link, Membership, Network, simulate_on_this_thread};
use lanternfold_scheme::Slot;
use tempfile::{TempDir, tempdir};

use super::*;

/// A library whose snapshot n has n documents, and a folder for its readers.
struct Fixture {
    folder: TempDir,
    key: SigningKey,
    manifests: Vec<Arc<Manifest>>,
}

impl Fixture {
    fn new(snapshots: u64) -> Self {
        let mut manifests: Vec<Arc<Manifest>> = Vec::new();
        for number in 1..=snapshots {
            let key = crate::NameKey::of(&number.to_string()).short();
            let moves = vec![Move { key, from: None, to: Some(Slot(number as u32)), is_redescribed: false }];
            let parent = manifests.last().map(|parent| parent.id().manifest).unwrap_or_default();
            manifests.push(Arc::new(Manifest::new(Commit { number, parent, moves, ..Commit::default() })));
        }
        Self { folder: tempdir().unwrap(), key: SigningKey::generate(), manifests }
    }

    fn open(&self) -> State {
        simulate_on_this_thread();
        open_folder(self.folder.path(), &self.key.public()).unwrap()
    }

    fn path(&self, key: &str) -> PathBuf {
        self.folder.path().join(format!("{:.16}/{key}", self.key.public()))
    }

    fn mark(&self, number: usize) -> Mark {
        Mark { head: Head::sign(&self.key.public(), &self.manifests[number - 1], &self.key), roster: 0 }
    }

    fn checkpoint(&self, number: usize) -> Vec<u8> {
        let mut catalog = SealedListing::default();
        self.manifests[..number].iter().for_each(|manifest| catalog.apply(manifest).unwrap());
        catalog.to_bytes()
    }

    fn keep_checkpoint(&self, number: usize) {
        let section = self.checkpoint(number);
        block_on(self.open().keep_checkpoint::<SealedListing>(|| section.into())).unwrap();
    }

    fn keep_manifests(&self, from: usize, to: usize) {
        block_on(self.open().keep_manifests::<SealedListing>(&self.manifests[from..to])).unwrap();
    }

    /// The snapshot that a new process finds, having checked that it is exactly the library's.
    fn found(&self) -> Option<usize> {
        let (catalog, ..) = block_on(self.open().part::<SealedListing>())?.open::<SealedListing>()?;
        let number = catalog.id().number as usize;
        assert_eq!(catalog.to_bytes(), self.checkpoint(number));
        Some(number)
    }

    /// Stores the checkpoint of snapshot 2, the rest as changes, and a mark. Returns the path and bytes of one file, or of
    /// the only one in a folder.
    fn stored(&self, key: &str) -> (PathBuf, Vec<u8>) {
        self.keep_checkpoint(2);
        self.keep_manifests(2, self.manifests.len());
        block_on(self.open().keep_mark(&self.mark(self.manifests.len()))).unwrap();
        let path =
            fs::read_dir(self.path(key)).map_or(self.path(key), |mut files| files.next().unwrap().unwrap().path());
        (path.clone(), fs::read(path).unwrap())
    }
}

/// The file cut short at each length, and with each byte changed.
fn damaged(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..file.len()).flat_map(|at| [file[..at].to_vec(), [&file[..at], &[file[at] ^ 0x40], &file[at + 1..]].concat()])
}

#[test]
fn a_damaged_mark_is_an_error_rather_than_leave_to_go_back() {
    let fixture = Fixture::new(3);
    let (path, intact) = fixture.stored(MARKS);
    for file in damaged(&intact) {
        fs::write(&path, file).unwrap();
        assert!(block_on(fixture.open().marks()).unwrap_err().to_string().contains("remove the folder"));
    }
}

#[test]
fn a_damaged_catalog_counts_as_none() {
    let fixture = Fixture::new(3);
    let (path, intact) = fixture.stored("listing/checkpoint");
    assert_eq!(fixture.found(), Some(3));
    for file in damaged(&intact) {
        fs::write(&path, file).unwrap();
        assert_eq!(fixture.found(), None);
    }
}

#[test]
fn torn_or_damaged_changes_give_an_earlier_snapshot_and_can_be_continued() {
    let fixture = Fixture::new(5);
    for file in damaged(&fixture.stored("listing/changes").1) {
        fixture.keep_checkpoint(2);
        fs::write(fixture.path(&format!("listing/changes/{:020}-{:020}", 3, 5)), file).unwrap();
        let found = fixture.found().unwrap();
        assert!((2..5).contains(&found));
        fixture.keep_manifests(found, 5);
        assert_eq!(fixture.found(), Some(5));
    }
}

#[test]
fn readers_that_share_a_folder_always_find_a_true_snapshot_in_it() {
    let fixture = &Fixture::new(60);
    fixture.keep_checkpoint(0);
    std::thread::scope(|scope| {
        for step in 1..=4 {
            scope.spawn(move || {
                for turn in 0..30 {
                    let found = fixture.found().unwrap();
                    fixture.keep_manifests(found, (found + step).min(60));
                    if turn % 7 == step {
                        fixture.keep_checkpoint(found);
                    }
                }
            });
        }
    });
    fixture.keep_manifests(fixture.found().unwrap(), 60);
    assert_eq!(fixture.found(), Some(60));
}

#[test]
fn libraries_keep_their_states_apart() {
    let fixture = Fixture::new(3);
    fixture.stored(MARKS);
    let other = open_folder(fixture.folder.path(), &SigningKey::generate().public()).unwrap();
    assert!(block_on(other.part::<SealedListing>()).is_none() && block_on(other.marks()).unwrap().is_empty());
}

#[test]
fn the_format_of_a_record_stays_as_it_is() {
    assert_eq!(record(b"123456789"), b"\x09\0\0\0\x26\x39\xf4\xcb123456789");
}

#[test]
fn a_folder_in_another_format_is_refused_untouched_and_both_formats_are_named() {
    // The first format had no mark.
    for (mark, found) in [("format-9", "format 9"), ("format-2", "format 2"), ("head", "format 1")] {
        let fixture = Fixture::new(3);
        fixture.stored(MARKS);
        fs::rename(fixture.path("format-4"), fixture.path(mark)).unwrap();
        let names = || Vec::from_iter(fs::read_dir(fixture.path("")).unwrap().map(|entry| entry.unwrap().file_name()));
        let before = names();
        let error = open_folder(fixture.folder.path(), &fixture.key.public()).err().expect("it was opened").to_string();
        assert!(error.contains(found) && error.contains("format 4"), "{error}");
        assert_eq!(names(), before);
    }
}

#[test]
fn the_heads_in_a_folder_of_the_format_before_become_marks_and_its_catalog_goes() {
    let fixture = Fixture::new(3);
    fs::create_dir_all(fixture.path("index.download")).unwrap();
    let [head, shown] = [2, 3].map(|number| note(&fixture.mark(number).head));
    for (name, bytes) in [("format-3", Bytes::new()), ("head", head), ("shown", shown), ("listing", "old".into())] {
        fs::write(fixture.path(name), bytes).unwrap();
    }
    for _ in 0..2 {
        assert_eq!(block_on(fixture.open().marks()).unwrap(), [fixture.mark(2), fixture.mark(3)]);
    }
    assert!(!fixture.path("index.download").exists());
    fixture.keep_checkpoint(2);
    assert_eq!(fixture.found(), Some(2));
}

struct Nowhere;

impl Network for Nowhere {
    fn link(&self, _: &Node) -> Arc<dyn Link> {
        unreachable!("nothing is sent")
    }
}

/// One process has heard of the tenant's new root key, and another is then given a thief's roster.
#[test]
fn a_stored_roster_is_not_replaced_by_an_earlier_one() {
    let known: serde_json::Value = serde_json::from_str(include_str!("../../../../docs/vectors/roots.json")).unwrap();
    let is_wanted = |case: &&serde_json::Value| case["about"] == "the next root key's, after a thief's highest";
    let case = known["cases"].as_array().unwrap().iter().find(is_wanted).unwrap();
    let [thiefs, tenants] = ["held", "offered"].map(|name| hex::decode(case[name].as_str().unwrap()).unwrap());
    let (state, library) = (State::in_memory(), known["library"].as_str().unwrap().parse().unwrap());
    let mut stored = Vec::new();
    for roster in [&thiefs, &tenants, &thiefs] {
        let membership = Membership::new(library, decode(roster).unwrap(), Arc::new(Nowhere), |_| Ok(())).unwrap();
        block_on(state.keep_roster(&membership.members())).unwrap();
        stored.push(Vec::from_iter(block_on(state.rosters()).iter().map(encode)));
    }
    assert!(stored[1] == [tenants.clone()] && stored[2].last() == Some(&tenants));
}

/// A store whose power is cut after each write.
#[derive(Debug, Default)]
struct Unsteady(MemoryStore);

#[async_trait::async_trait]
impl Store for Unsteady {
    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        self.0.get(key).await
    }

    async fn get_all(&self, prefix: &str) -> io::Result<Vec<Bytes>> {
        self.0.get_all(prefix).await
    }

    async fn put(&self, key: &str, _: Bytes) -> io::Result<()> {
        self.0.put(key, Bytes::new()).await
    }

    async fn put_durably(&self, key: &str, value: Bytes) -> io::Result<()> {
        self.0.put(key, value).await
    }

    async fn remove_all(&self, prefix: &str) -> io::Result<()> {
        self.0.remove_all(prefix).await
    }
}

/// Bug 1940.
#[test]
fn a_keyring_outlasts_a_power_cut() {
    let (state, owner) = (State::new(Arc::new(Unsteady::default())), SigningKey::generate());
    block_on(state.keep_keyring(&Keyring::from_seed([1; 32], &[]), &owner));
    assert!(block_on(state.keyring(&owner)).is_some());
}
