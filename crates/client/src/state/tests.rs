//! The folder is locked through a handle of each `StateFolder`'s own, so threads here contend as processes would.

use lanternfold_protocol::catalog::{Commit, Entry, Listing, Name, Part};
use lanternfold_protocol::trust::SigningKey;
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
            let entry = Entry { slot: Slot(number as u32), length: 0, is_text: false };
            let names = vec![(Name::new(&number.to_string()).unwrap(), Some(entry))];
            let parent = manifests.last().map(|parent| parent.id().manifest).unwrap_or_default();
            manifests.push(Arc::new(Manifest::new(Commit { number, parent, names, ..Commit::default() })));
        }
        Self { folder: tempdir().unwrap(), key: SigningKey::generate(), manifests }
    }

    fn open(&self) -> StateFolder {
        StateFolder::open(self.folder.path(), &self.key.public()).unwrap()
    }

    fn head(&self, number: usize) -> Head {
        Head::sign(&self.key.public(), &self.manifests[number - 1], &self.key)
    }

    fn checkpoint(&self, number: usize) -> Vec<u8> {
        let mut catalog = Listing::default();
        self.manifests[..number].iter().for_each(|manifest| catalog.apply(manifest).unwrap());
        catalog.to_bytes()
    }

    /// The snapshot that a new process finds, having checked that it is exactly the library's.
    fn found(&self) -> Option<usize> {
        let (catalog, _) = self.open().load::<Listing>()?;
        let number = catalog.snapshot() as usize;
        assert_eq!(catalog.to_bytes(), self.checkpoint(number));
        Some(number)
    }

    /// Stores the checkpoint of snapshot 2 and the rest as changes. Returns one file's path and bytes.
    fn stored(&self, file: &str) -> (PathBuf, Vec<u8>) {
        let state = self.open();
        state.keep_checkpoint::<Listing>(&self.checkpoint(2)).unwrap();
        state.keep_manifests::<Listing>(&self.manifests[2..]).unwrap();
        state.raise_head(self.head(self.manifests.len())).unwrap();
        (state.folder.join(file), fs::read(state.folder.join(file)).unwrap())
    }
}

/// The file cut short at each length, and with each byte changed.
fn damaged(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..file.len()).flat_map(|at| [file[..at].to_vec(), [&file[..at], &[file[at] ^ 0x40], &file[at + 1..]].concat()])
}

#[test]
fn the_stored_head_never_goes_down_however_many_raise_it_at_once() {
    let fixture = &Fixture::new(40);
    std::thread::scope(|scope| {
        for stride in [1, 3, 7, 39] {
            scope.spawn(move || {
                let mut newest = 0;
                for number in (0..40).map(|at| at * stride % 40 + 1) {
                    let stored = fixture.open().raise_head(fixture.head(number)).unwrap().number();
                    assert!(stored >= newest.max(number as u64));
                    newest = stored;
                }
            });
        }
    });
    assert_eq!(fixture.open().raise_head(fixture.head(1)).unwrap(), fixture.head(40));
}

#[test]
fn a_damaged_head_is_an_error_rather_than_leave_to_go_back() {
    let fixture = Fixture::new(3);
    let (path, intact) = fixture.stored("head");
    for file in damaged(&intact) {
        fs::write(&path, file).unwrap();
        let error = fixture.open().raise_head(fixture.head(1)).unwrap_err();
        assert!(error.to_string().contains("remove the folder"));
    }
}

#[test]
fn a_damaged_catalog_counts_as_none() {
    let fixture = Fixture::new(3);
    let (path, intact) = fixture.stored("listing");
    assert_eq!(fixture.found(), Some(3));
    for file in damaged(&intact) {
        fs::write(&path, file).unwrap();
        assert_eq!(fixture.found(), None);
    }
}

#[test]
fn a_torn_or_damaged_log_gives_an_earlier_snapshot_and_can_be_continued() {
    let fixture = Fixture::new(5);
    let (path, intact) = fixture.stored("listing.changes");
    for file in damaged(&intact) {
        fs::write(&path, file).unwrap();
        let found = fixture.found().unwrap();
        assert!((2..5).contains(&found));
        fixture.open().keep_manifests::<Listing>(&fixture.manifests[found..]).unwrap();
        assert_eq!(fixture.found(), Some(5));
    }
}

#[test]
fn readers_that_share_a_folder_always_find_a_true_snapshot_in_it() {
    let fixture = &Fixture::new(60);
    fixture.open().keep_checkpoint::<Listing>(&fixture.checkpoint(0)).unwrap();
    std::thread::scope(|scope| {
        for step in 1..=4 {
            scope.spawn(move || {
                for turn in 0..30 {
                    let (state, found) = (fixture.open(), fixture.found().unwrap());
                    state.keep_manifests::<Listing>(&fixture.manifests[found..(found + step).min(60)]).unwrap();
                    if turn % 7 == step {
                        state.keep_checkpoint::<Listing>(&fixture.checkpoint(found)).unwrap();
                    }
                }
            });
        }
    });
    fixture.open().keep_manifests::<Listing>(&fixture.manifests[fixture.found().unwrap()..]).unwrap();
    assert_eq!(fixture.found(), Some(60));
}

#[test]
fn libraries_keep_their_states_apart() {
    let fixture = Fixture::new(3);
    fixture.stored("head");
    let other = StateFolder::open(fixture.folder.path(), &SigningKey::generate().public()).unwrap();
    assert!(other.load::<Listing>().is_none());
    assert_eq!(other.raise_head(fixture.head(1)).unwrap().number(), 1);
}

#[test]
fn the_format_of_a_record_stays_as_it_is() {
    assert_eq!(record(b"123456789"), b"\x09\0\0\0\x26\x39\xf4\xcb123456789");
}

#[test]
fn a_folder_in_another_format_is_refused_untouched_and_both_formats_are_named() {
    // The first format had no mark.
    for (mark, found) in [(Some("format-9"), "format 9"), (Some("format-2"), "format 2"), (None, "format 1")] {
        let fixture = Fixture::new(3);
        let folder = fixture.stored("head").0.with_file_name("");
        _ = fs::remove_file(folder.join("format-3"));
        mark.inspect(|mark| fs::write(folder.join(mark), "").unwrap());
        let names = || fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().file_name()).collect::<Vec<_>>();
        let before = names();
        let error =
            StateFolder::open(fixture.folder.path(), &fixture.key.public()).err().expect("it was opened").to_string();
        assert!(error.contains(found) && error.contains("format 3"), "{error}");
        assert_eq!(names(), before);
    }
}

#[test]
fn the_unreadable_end_of_a_log_is_set_aside_until_it_has_been_fetched_again() {
    let fixture = Fixture::new(5);
    let (path, mut file) = fixture.stored("listing.changes");
    file[4] ^= 1;
    fs::write(&path, &file).unwrap();
    assert_eq!(fixture.found(), Some(2));
    assert_eq!(fs::read(path.with_added_extension("damaged")).unwrap(), file);
    fixture.open().keep_manifests::<Listing>(&fixture.manifests[2..]).unwrap();
    assert!(!path.with_added_extension("damaged").exists());
}

#[test]
fn a_process_that_has_not_heard_of_a_revocation_stores_no_catalog_over_that_of_one_that_has() {
    let library = Fixture::new(9);
    let (unaware, aware) = (library.open(), library.open());
    aware.forget_catalog(3).unwrap();
    aware.keep_checkpoint::<Listing>(&library.checkpoint(2)).unwrap();

    _ = unaware.keep_manifests::<Listing>(&library.manifests[2..4]);
    assert_eq!(library.found(), Some(2));
    _ = unaware.keep_checkpoint::<Listing>(&library.checkpoint(9));
    assert_eq!(library.found(), Some(2));

    unaware.forget_catalog(3).unwrap();
    unaware.keep_checkpoint::<Listing>(&library.checkpoint(5)).unwrap();
    assert_eq!(library.found(), Some(5));
}

/// One process has heard of the tenant's new root key, and another is then given a thief's roster.
#[test]
fn a_stored_roster_is_not_replaced_by_an_earlier_one() {
    let known: serde_json::Value = serde_json::from_str(include_str!("../../../../docs/vectors/roots.json")).unwrap();
    let is_wanted = |case: &&serde_json::Value| case["about"] == "the next root key's, after a thief's highest";
    let case = known["cases"].as_array().unwrap().iter().find(is_wanted).unwrap();
    let [thiefs, tenants] = ["held", "offered"].map(|name| hex::decode(case[name].as_str().unwrap()).unwrap());
    let (folder, library) = (tempdir().unwrap(), known["library"].as_str().unwrap().parse().unwrap());
    let open = || StateFolder::open(folder.path(), &library).unwrap();
    for roster in [&thiefs, &tenants, &thiefs] {
        open().keep_roster(&decode(roster).unwrap()).unwrap();
    }
    assert!(encode(&open().roster().unwrap()) == tenants);
}

#[test]
fn storing_a_roster_gives_up_while_another_process_keeps_the_folder() {
    let fixture = Fixture::new(0);
    let state = fixture.open();
    let _kept = lanternfold_disk::claim(&state.folder).unwrap();
    // Its contents do not matter before its turn: no bytes, and a signature of zeros.
    let roster = decode(&[0; 65]).unwrap();
    assert_eq!(state.keep_roster(&roster).unwrap_err().kind(), ErrorKind::ResourceBusy);
}

#[test]
fn the_first_and_the_last_replaced_heads_are_kept_also_after_a_torn_record() {
    let fixture = Fixture::new(3 * REPLACED_KEPT as u64);
    let (state, ids) = (fixture.open(), fixture.manifests.iter().map(|manifest| manifest.id()).collect::<Vec<_>>());
    state.note_replaced(ids[0]).unwrap();
    File::options().append(true).open(state.folder.join(REPLACED)).unwrap().write_all(b"torn").unwrap();
    state.note_replaced(ids[1]).unwrap();
    assert_eq!(state.replaced(), (ids[..2].to_vec(), true));

    ids[2..].iter().for_each(|&id| state.note_replaced(id).unwrap());
    let (kept, _) = state.replaced();
    assert!(kept.len() <= 2 * REPLACED_KEPT && kept[0] == ids[0] && kept.ends_with(&ids[2 * REPLACED_KEPT..]));
    state.check_history::<Index>(&fixture.manifests[..2]).unwrap();
    assert_eq!(state.replaced().0, kept);
}

fn next_by(parent: &Commit, author: u64) -> Manifest {
    Manifest::new(Commit { number: parent.number + 1, terms: parent.terms_of_next(author), ..Commit::default() })
}

/// The cut undoes whatever was written into the file in place. One that replaces it has been synced.
#[test]
fn a_fork_behind_a_checkpoint_is_found_after_a_power_cut_just_after_the_lost_write() {
    let (fixture, backup) = (Fixture::new(0), next_by(&Commit::default(), 1));
    let state = fixture.open();
    state.follow_terms(&backup).unwrap();
    let on_disk = fs::read(state.folder.join(TERM)).unwrap();
    let mut synced = File::options().write(true).open(state.folder.join(TERM)).unwrap();
    state.follow_terms(&next_by(&backup, 1)).unwrap();
    synced.write_all(&on_disk).unwrap();
    assert_eq!(fixture.open().follow_terms(&next_by(&next_by(&backup, 2), 2)), Err(Fork(2)));
}

#[test]
fn a_note_from_before_they_had_authors_still_counts() {
    let (fixture, backup) = (Fixture::new(0), next_by(&Commit::default(), 1));
    let state = fixture.open();
    state.note(TERM, &(2_u64, 1_u64, 1_u32)).unwrap();
    assert_eq!(state.follow_terms(&next_by(&next_by(&backup, 2), 2)), Err(Fork(2)));
    state.follow_terms(&next_by(&next_by(&backup, 1), 2)).unwrap();
}
