//! Histories drawn from a seed, in which disks are lost, go back to copies or are away for a while. `export`, `salvage` and
//! `give-up` must then save exactly what the model says that enough disks hold.
//!
//! `SEEDS=0..100 scripts/test -E 'test(lost_disks::a_pilot_with_workers)'` tries more, and `MODELLED_PROGRAM` names another build.

mod model;
mod scene;

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use self::model::{Copied, Model, Text};
use self::scene::{COLLECTION, SLOT_BYTES, Scene, until};

const NAMES: [&str; 6] = ["brief", "order", "ruling", "scan", "private-advice", "private-lease"];

#[test]
fn a_pilot_with_workers_keeps_all_that_enough_disks_hold() {
    for_each_seed(1, || Scene::new(10, true), &[Fault::Away, Fault::Empty, Fault::Old(Age::Any)]);
}

#[test]
fn a_pilot_keeps_all_that_copies_of_any_age_hold() {
    let faults = [Age::Recent, Age::BeforeAPurge, Age::BeforeCheckpoints].map(Fault::Old);
    for_each_seed(2, || Scene::new(10, false), &faults);
}

#[test]
#[ignore = "takes minutes"]
fn forty_servers_keep_all_that_enough_disks_hold() {
    for_each_seed(3, || Scene::new(40, false), &[Fault::Away, Fault::Old(Age::Any)]);
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// So many folders are away under their servers that the rest cannot rebuild anything.
    Away,
    /// As many disks are lost as can be rebuilt.
    Empty,
    /// So many go back to copies that all which came later is lost.
    Old(Age),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Age {
    Recent,
    BeforeAPurge,
    BeforeCheckpoints,
    Any,
}

struct Story {
    dice: StdRng,
    scene: Scene,
    model: Model,
    /// How many notes it takes for a checkpoint varies, so uploads are numbered without the dice.
    uploads: u64,
    copied: Option<Copied>,
    /// What the last write to a name displaced, where the log is sure to tell.
    undoable: BTreeMap<String, Text>,
}

fn for_each_seed(usual: u64, scene: impl Fn() -> Scene, faults: &[Fault]) {
    let (_turn, chosen) = (crate::turn(), std::env::var("SEEDS").unwrap_or(usual.to_string()));
    let number = |text: &str| text.parse::<u64>().expect("SEEDS is a number, or a range such as 0..100");
    for seed in chosen
        .split_once("..")
        .map_or_else(|| number(&chosen)..number(&chosen) + 1, |(from, to)| number(from)..number(to))
    {
        println!("seed {seed}");
        let (dice, (model, copied, undoable)) = (StdRng::seed_from_u64(seed), Default::default());
        let (mut story, mut faults) =
            (Story { dice, scene: scene(), uploads: 0, model, copied, undoable }, faults.to_vec());
        faults.shuffle(&mut story.dice);
        // Long documents that come together share a row.
        story.put_folder(["brief", "scan", "exhibit"].map(|name| (name.into(), 2 * SLOT_BYTES)).into());
        story.put_folder((0..8).map(|number| (format!("statute-{number}"), SLOT_BYTES * 2 / 3)).collect());
        for fault in faults {
            story.write(10);
            story.scene.until_whole();
            println!("{fault:?}");
            match fault {
                Fault::Away => story.take_folders_away(),
                Fault::Empty => story.empty_disks(),
                Fault::Old(age) => story.go_back(age),
            }
            story.check_everything();
        }
    }
}

/// The name, and its collection.
fn scoped(name: &str) -> String {
    if name.starts_with("private") {
        format!("{name} --collection {COLLECTION}")
    } else {
        format!("{name} --everybody")
    }
}

impl Story {
    fn must(&self, words: &str) -> String {
        println!("{words}");
        let output = self.scene.answered(words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn note_write(&mut self, name: &str, new: Option<Text>) {
        self.undoable.remove(name);
        self.undoable.extend(self.model.write(name, new).map(|old| (name.into(), old)));
        self.copied.iter_mut().for_each(|copied| copied.note_write(name, new));
    }

    fn new_text(&mut self, length: usize) -> Text {
        self.uploads += 1;
        Text { number: self.uploads, length }
    }

    fn put_folder(&mut self, lengths: Vec<(String, usize)>) {
        let folder = tempfile::Builder::new().prefix("upload").tempdir_in(self.scene.path("")).unwrap();
        for (name, length) in lengths {
            let text = self.new_text(length);
            fs::write(folder.path().join(&name), text.bytes()).unwrap();
            self.note_write(&name, Some(text));
        }
        self.must(&format!("put --everybody {}", folder.path().file_name().unwrap().display()));
    }

    fn put(&mut self, name: &str) {
        let length = *[100, SLOT_BYTES / 2, 2 * SLOT_BYTES, 3 * SLOT_BYTES].choose(&mut self.dice).unwrap();
        let text = self.new_text(length);
        fs::write(self.scene.path("file"), text.bytes()).unwrap();
        print!("{text:?}: ");
        self.must(&format!("put file --name {}", scoped(name)));
        self.note_write(name, Some(text));
    }

    fn restore(&mut self, name: &str, expected: Text) {
        self.must(&format!("restore {}", scoped(name)));
        self.note_write(name, Some(expected));
        // To repeat it changes nothing.
        self.undoable.remove(name);
    }

    fn write(&mut self, times: usize) {
        for _ in 0..times {
            let name = *NAMES.choose(&mut self.dice).unwrap();
            match self.dice.random_range(0..4) {
                0 if self.model.documents.contains_key(name) => {
                    self.must(&format!("rm {}", scoped(name)));
                    self.note_write(name, None);
                }
                1 | 2 if let Some(&old) = self.undoable.get(name) => self.restore(name, old),
                _ => self.put(name),
            }
        }
    }

    fn some_servers(&mut self, count: usize) -> Vec<String> {
        self.scene.servers.sample(&mut self.dice, count).cloned().collect()
    }

    fn take_folders_away(&mut self) {
        let away = self.some_servers(self.scene.servers.len() - self.scene.seats + 1);
        let (scene, has_mount_points) = (&self.scene, self.dice.random_bool(0.5));
        for data in away.iter().map(|server| scene.data(server)) {
            fs::rename(&data, data.with_extension("away")).unwrap();
            has_mount_points.then(|| fs::create_dir(data).unwrap());
        }
        // Pieces that were first missed for a worker are not logged. A manifest is, in every round.
        let has_missed_them = |server: &String| {
            let log = fs::read_to_string(scene.path(server).join("log")).unwrap();
            let is_in_a_later_round =
                log.split('"').find(|it| it.starts_with("manifest-")).is_some_and(|it| log.matches(it).count() > 1);
            log.contains("volume-") && (log.contains("piece-") || is_in_a_later_round)
        };
        until("their scrubs have missed the pieces", || away.iter().all(has_missed_them).then_some(()));
        until("giving up is refused", || {
            let refusal = scene.as_admin("give-up --yes");
            assert_eq!(String::from_utf8_lossy(&refusal.stdout), "");
            let has_doubts = String::from_utf8_lossy(&refusal.stderr).contains("do not count as lost");
            has_doubts.then(|| assert_eq!(refusal.status.code(), Some(4)))
        });
        for data in away.iter().map(|server| scene.data(server)) {
            fs::rename(data.with_extension("away"), data).unwrap();
        }
        assert_eq!(self.must("give-up --yes"), "");
    }

    fn empty_disks(&mut self) {
        let lost = self.some_servers(self.scene.servers.len() * 2 / 5);
        self.scene.kill(&lost);
        lost.iter().for_each(|server| fs::remove_dir_all(self.scene.data(server)).unwrap());
        self.scene.start(&lost);
        assert_eq!(self.must("give-up --yes"), "");
    }

    fn go_back(&mut self, age: Age) {
        let (nodes, servers, seats) = (self.scene.nodes(), self.scene.servers.len(), self.scene.seats);
        let count = self.dice.random_range(seats.max(servers - seats + 1)..servers);
        let old = self.some_servers(count);
        self.scene.kill(&nodes);
        for server in &old {
            let (data, copy) = (self.scene.data(server), self.scene.path(server).join("copy"));
            fs::create_dir(&copy).unwrap();
            self.scene
                .files(server, "")
                .iter()
                .for_each(|file| _ = fs::copy(data.join(file), copy.join(file)).unwrap());
        }
        self.scene.start(&nodes);
        self.scene.until_whole();
        self.copied = Some(Copied::of(&self.model));
        self.write(10);
        self.let_history_go(age);
        self.scene.until_whole();

        self.scene.kill(&nodes);
        self.model.assert_is(&self.salvage(&old), "salvage with copies");
        for server in &old {
            fs::remove_dir_all(self.scene.data(server)).unwrap();
            fs::rename(self.scene.path(server).join("copy"), self.scene.data(server)).unwrap();
        }
        let (mut copied, salvaged) = (self.copied.take().unwrap(), self.salvage(&[]));
        if age != Age::Recent {
            copied.allow_for_a_gap(&self.model, &salvaged);
        }
        let left = copied.left_of(&self.model);
        let before = std::mem::replace(&mut self.model, left);
        self.model.assert_is(&salvaged, "salvage");
        self.scene.start(&nodes);
        self.scene.until_started();
        // By now they have tidied their disks, and what they kept must outlast a restart.
        until("the loss is named", || Some(()).filter(|()| !self.scene.as_admin("give-up").stdout.is_empty()));
        self.check_export();
        self.scene.kill(&nodes);
        self.scene.start(&nodes);
        self.scene.until_started();
        self.give_up(&before);
    }

    fn let_history_go(&mut self, age: Age) {
        match age {
            Age::Recent => {}
            Age::BeforeAPurge => {
                let name = *NAMES.choose(&mut self.dice).unwrap();
                self.put(name);
                self.must(&format!("purge {}", scoped(name)));
                self.model.purge(name);
                self.copied.iter_mut().for_each(|copied| copied.note_purge(name));
                self.put(name);
            }
            Age::BeforeCheckpoints => {
                let newest = |scene: &Scene| {
                    let number = |name: String| name.split('-').nth(1).unwrap().parse::<u64>().unwrap();
                    scene.files(&scene.servers[0], "checkpoint-").into_iter().map(number).max()
                };
                for _ in 0..self.dice.random_range(3..=6) {
                    let last = newest(&self.scene);
                    while newest(&self.scene) == last {
                        let batch = self.uploads;
                        self.put_folder((0..140).map(|number| (format!("note-{batch}-{number}"), 20)).collect());
                    }
                }
            }
            Age::Any => {
                let age = *[Age::Recent, Age::BeforeAPurge, Age::BeforeCheckpoints].choose(&mut self.dice).unwrap();
                self.let_history_go(age);
            }
        }
    }

    /// `before` is what the library had before the loss.
    fn give_up(&mut self, before: &Model) {
        let mut fates = BTreeMap::from_iter(before.documents.keys().map(|name| (name.as_str(), "lost")));
        fates.extend(self.model.older.keys().map(|name| (name.as_str(), "older")));
        fates.retain(|name, _| !self.model.documents.contains_key(*name) && !self.model.fading.contains(*name));
        let promised =
            until("the loss is named", || Some(self.scene.as_admin("give-up").stdout).filter(|it| !it.is_empty()));
        let mut done = Vec::new();
        until("it is given up", || {
            let output = self.scene.as_admin("give-up --yes");
            done.extend(output.stdout);
            output.status.success().then_some(())
        });
        for said in [promised, done].map(|said| String::from_utf8(said).unwrap()) {
            let lines = said
                .lines()
                .map(|line| Vec::from_iter(line.split('\t')))
                .filter(|line| line[0] != "saved" && !self.model.fading.contains(line[1]));
            assert_eq!(BTreeMap::from_iter(lines.map(|line| (line[1], line[0]))), fates);
        }
        self.scene.until_whole();
        self.undoable.clear();
        for (name, text) in std::mem::take(&mut self.model.older) {
            self.restore(&name, text);
            self.model.versions.insert((name, text));
        }
    }

    fn check_everything(&self) {
        self.scene.until_whole();
        for name in NAMES.into_iter().chain(["exhibit", "statute-0"]) {
            let got = self.scene.answered(&format!("get --long=4 {}", scoped(name)));
            let text = (got.status.code() != Some(3)).then(|| Text::of(&got.stdout));
            assert_eq!(text.as_ref(), self.model.documents.get(name), "{name}");
        }
        let restorable = self.must("log").lines().filter(|line| line.contains("\trestorable")).count();
        assert_eq!(
            self.check_export(),
            restorable,
            "the versions that can be read, and those that the log calls restorable"
        );
    }

    /// Returns how many versions it has.
    fn check_export(&self) -> usize {
        let (found, versions) = self.take_output(self.scene.as_admin("export saved").status.success());
        self.model.assert_is(&found, "export");
        versions
    }

    /// From every server's folder, and from the copies of these.
    fn salvage(&self, copied: &[String]) -> Model {
        let folders = self.scene.servers.iter().map(|server| format!("{server}/data "));
        let folders = String::from_iter(folders.chain(copied.iter().map(|server| format!("{server}/copy "))));
        let words = format!("salvage {folders} --recovery tenant-recovery/1.toml tenant-recovery/2.toml -o saved");
        self.take_output(self.scene.run(&words).status.success()).0
    }

    fn take_output(&self, has_succeeded: bool) -> (Model, usize) {
        let (folder, mut found) = (self.scene.path("saved"), Model::default());
        for file in walkdir::WalkDir::new(&folder).into_iter().map(Result::unwrap) {
            let (path, name) = (file.path().strip_prefix(&folder).unwrap(), file.file_name().to_str().unwrap());
            if path.parent().is_some_and(|parent| parent.ends_with("documents")) {
                assert_eq!(path.iter().any(|part| part == "collections"), name.starts_with("private"), "{path:?}");
                let list = if path.starts_with("older") { &mut found.older } else { &mut found.documents };
                list.insert(name.into(), Text::of(&fs::read(file.path()).unwrap()));
            }
        }
        let versions = lanternfold_export::Export::versions_in(&folder);
        for version in &versions {
            let name = lanternfold_client::Name::split_stored(&version.name).1;
            found.versions.insert((name.into(), Text::of(&version.saved.read(&folder).unwrap())));
        }
        assert!(!has_succeeded || found.older.is_empty(), "an export calls itself whole");
        fs::remove_dir_all(folder).unwrap();
        (found, versions.len())
    }
}
