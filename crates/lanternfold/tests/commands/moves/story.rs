//! A seeded story of puts, moves, restores and purges against a model, while the command, librarians and servers are killed.
//! Servers come back with old copies of their folders.

use std::collections::BTreeMap;

use rand::prelude::*;

use super::*;

/// Whether it is in the collection, its folder, and its file.
type Place = (bool, usize, usize);

/// Its versions, oldest first.
#[derive(Clone, Default)]
struct Document {
    versions: Vec<Vec<u8>>,
    /// Whether `restore` goes back to the last version but one.
    was_replaced: bool,
}

struct Story {
    user: User,
    dice: StdRng,
    documents: BTreeMap<Place, Document>,
    /// The versions of the documents that were deleted under each name, which a purge of it erases too.
    deleted: BTreeMap<Place, Vec<Vec<u8>>>,
    purged: BTreeSet<Vec<u8>>,
    /// The servers and the librarians that the story has started again, by their positions among the nodes.
    restarted: BTreeMap<usize, Running>,
}

fn scope(is_hers: bool) -> &'static str {
    if is_hers { "--collection A" } else { "--everybody" }
}

fn name((_, folder, file): Place) -> String {
    format!("f{folder}/{file}")
}

fn words(place: Place) -> String {
    format!("{} {}", name(place), scope(place.0))
}

fn towards(is_hers: bool) -> &'static str {
    if is_hers { "--to-collection A" } else { "--to-everybody" }
}

impl Story {
    fn place(&mut self) -> Place {
        (self.dice.random(), self.dice.random_range(0..3), self.dice.random_range(0..4))
    }

    fn taken_place(&mut self) -> Place {
        *self.documents.keys().choose(&mut self.dice).unwrap()
    }

    fn put(&mut self, place: Place) {
        let mut bytes = vec![0; *[100, 100, 2 * SLOT, 18 * SLOT].choose(&mut self.dice).unwrap()];
        self.dice.fill_bytes(&mut bytes);
        put(&self.user, "writer-A", &words(place), &bytes);
        let document = self.documents.entry(place).or_default();
        document.was_replaced = !document.versions.is_empty();
        document.versions.push(bytes);
    }

    /// Something is killed while the command first runs. Whatever became of that, a repeat of it must end as the model does.
    fn interrupted(&mut self, line: &str) -> Option<i32> {
        let mut first = Running(command(&self.user, "writer-A", line).stderr(Stdio::null()).spawn().unwrap());
        std::thread::sleep(Duration::from_millis(self.dice.random_range(0..250)));
        let librarians = self.user.nodes().into_iter().enumerate().filter(|(_, node)| node.role == "librarian");
        if let Some((at, node)) = librarians.choose(&mut self.dice).filter(|_| self.dice.random_ratio(1, 3)) {
            self.kill(at, &node);
            self.restarted.insert(at, node.start_again());
            _ = first.0.wait();
        }
        drop(first);
        let mut code = None;
        // Neither of these is a wrong answer while a librarian is starting.
        eventually("the move is decided", || {
            code = run(&self.user, "writer-A", line).0.status.code();
            !matches!(code, Some(4 | 7))
        });
        self.until_every_librarian_is_ready();
        code
    }

    fn until_every_librarian_is_ready(&self) {
        eventually("the librarians are ready", || {
            let status: Value =
                serde_json::from_slice(&self.user.run(&["status", "--json"]).0.stdout).unwrap_or_default();
            let nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.filter(|it| it["role"] == "librarian" && it["state"] == "ready").count() == 3
        });
    }

    fn kill(&mut self, at: usize, node: &Node) {
        if self.restarted.remove(&at).is_none() {
            node.kill();
        }
    }

    /// The first time it makes a copy, and from then on it goes back to that.
    fn set_a_server_back(&mut self) {
        let servers = self.user.nodes().into_iter().enumerate().filter(|(_, node)| node.role == "server").take(3);
        let (at, node) = servers.choose(&mut self.dice).unwrap();
        self.kill(at, &node);
        let copy = self.user.path(&format!("copy-{at}"));
        let [from, to] = if copy.exists() { [&copy, &node.data] } else { [&node.data, &copy] };
        _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        self.restarted.insert(at, node.start_again());
    }

    fn shift(&mut self, from: Place, to: Place) {
        let mut document = self.documents.remove(&from).unwrap();
        if let Some(overwritten) = self.documents.remove(&to) {
            self.deleted.entry(to).or_default().extend(overwritten.versions);
            document.was_replaced = false;
        }
        self.documents.insert(to, document);
    }

    fn move_one(&mut self) {
        let (from, to, overwrites) = (self.taken_place(), self.place(), self.dice.random());
        let option = if overwrites { "--overwrite" } else { "" };
        let is_refused = from == to || self.documents.contains_key(&to) && !overwrites;
        let line = format!("mv {} {} {} {option}", words(from), name(to), towards(to.0));
        assert_eq!(self.interrupted(&line), Some(if is_refused { 2 } else { 0 }), "{line}");
        if !is_refused {
            self.shift(from, to);
        }
    }

    fn move_a_folder(&mut self) {
        let ((was_hers, old, _), (is_hers, new, _)) = (self.taken_place(), self.place());
        let files = Vec::from_iter((0..4).filter(|&file| self.documents.contains_key(&(was_hers, old, file))));
        let is_refused = files.iter().any(|&file| self.documents.contains_key(&(is_hers, new, file)));
        let line = format!("mv f{old}/ f{new}/ {} {}", scope(was_hers), towards(is_hers));
        assert_eq!(self.interrupted(&line), Some(if is_refused { 2 } else { 0 }), "{line}");
        for file in files.into_iter().filter(|_| !is_refused) {
            self.shift((was_hers, old, file), (is_hers, new, file));
        }
    }

    fn restore(&mut self) {
        let replaced = self.documents.iter_mut().filter(|(_, document)| document.was_replaced);
        if let Some((&place, Document { versions, was_replaced })) = replaced.choose(&mut self.dice) {
            run(&self.user, "admin", &format!("restore {}", words(place))).succeeds();
            versions.push(versions[versions.len() - 2].clone());
            *was_replaced = false;
        }
    }

    fn purge(&mut self) {
        let place = *self.documents.iter().max_by_key(|(_, document)| document.versions.len()).unwrap().0;
        // Other documents may have had the name.
        run(&self.user, "admin", &format!("purge {} --leave-copies", words(place))).succeeds();
        self.purged.extend(self.documents.remove(&place).unwrap().versions);
        self.purged.extend(self.deleted.remove(&place).into_iter().flatten());
    }

    fn check_the_names(&self, step: usize) {
        for is_hers in [false, true] {
            let expected = self.documents.keys().filter(|place| place.0 == is_hers).map(|&place| name(place));
            let listed = run(&self.user, "reader-A", &format!("ls {}", scope(is_hers))).lines();
            assert_eq!(listed, Vec::from_iter(expected), "at step {step}");
        }
    }
}

fn tell(seed: u64) {
    let user = library(&["--collections", "A", "--librarians", "3"]);
    let (documents, deleted, purged, restarted) = Default::default();
    let mut story = Story { user, dice: StdRng::seed_from_u64(seed), documents, deleted, purged, restarted };
    for step in 0..50 {
        match story.dice.random_range(0..12) {
            _ if story.documents.len() < 6 => {
                let place = story.place();
                story.put(place);
            }
            _ if step % 25 == 24 => story.purge(),
            0..=2 => {
                let place = story.taken_place();
                story.put(place);
            }
            3..=6 => story.move_one(),
            7 | 8 => story.move_a_folder(),
            9 => story.restore(),
            _ => story.set_a_server_back(),
        }
        story.check_the_names(step);
    }
    story.purge();
    for (&place, document) in &story.documents {
        assert!(Some(&get(&story.user, &words(place))) == document.versions.last(), "{place:?}");
    }
    let left = exported(&story.user, "out");
    assert!(left.is_disjoint(&story.purged), "a purged version is left");
    let mut kept = story.documents.values().flat_map(|it| &it.versions).chain(story.deleted.values().flatten());
    assert!(kept.all(|version| left.contains(version)), "a version is lost");
}

#[test]
fn moves_restores_and_purges_end_as_their_model_does_through_kills_and_old_copies() {
    tell(std::env::var("LANTERNFOLD_SEED").map_or(74, |seed| seed.parse().unwrap()));
}
