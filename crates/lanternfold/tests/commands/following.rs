//! An indexer that follows a library while it is restarted, and while documents are purged.
//!
//! `SEEDS=0..20 scripts/test -E 'test(following::every_search)'` tries more stories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::StreamExt;
use lanternfold_client::search::{Hit, SearchRequest, TextPage};
use lanternfold_client::{About, Client, Details, Fields, Generation, Listed, Name, Options, Profile};
use lanternfold_intake::indexer::{Error, Goal, Indexer, PURGING};
use lanternfold_protocol::catalog::WriteId;
use rand::prelude::*;

use crate::text::Small;
use crate::{Running, User, free_ports};

const VOCABULARY: usize = 80;
const PATIENCE: Duration = Duration::from_secs(240);

async fn generations(client: &Client) -> Vec<Generation> {
    client.steps().text_index().await.unwrap().generations.clone()
}

async fn search(client: &Client, text: &str) -> TextPage {
    let query = SearchRequest { text: text.into(), ..SearchRequest::default() };
    client.search_text(About::Words, query).await.unwrap()
}

/// Returns the names that a new indexer has looked at in its first update.
async fn restart(small: &Small, cache: &str) -> (Indexer, Vec<String>) {
    let names = Arc::new(Mutex::new(Vec::new()));
    let shared = names.clone();
    let mut indexer = small.indexer_ignoring(cache, PURGING, move |listed| {
        shared.lock().unwrap().push(listed.name.to_owned());
        false
    });
    indexer.update(Goal::Following).await.unwrap();
    let names = names.lock().unwrap().clone();
    (indexer, names)
}

/// It gets no further with a main part while the `gate` is locked.
fn gated(small: &Small, cache: &str, gate: &Arc<tokio::sync::Mutex<()>>) -> Indexer {
    let gate = gate.clone();
    // Only a main part has this one.
    small.indexer_ignoring(cache, PURGING, move |listed| {
        while listed.name == "case 1" && gate.try_lock().is_err() {
            std::thread::sleep(Duration::from_millis(10));
        }
        false
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_indexer_looks_only_at_what_has_changed_unless_what_it_kept_is_damaged() {
    for large_from in [None, Some(0)] {
        let (small, name) = (Small::start_with(large_from).await, |name| Name::new(name).unwrap());
        // The follower has another folder than whoever made the first index.
        small.indexer("first", PURGING).update(Goal::Exact).await.unwrap();
        let main = generations(&small.writer).await[0];
        let (mut indexer, _) = restart(&small, "cache").await;
        small.put("early".into(), "eviction").await;
        small.writer.delete(name("case 3")).await.unwrap();
        indexer.update(Goal::Following).await.unwrap();
        drop(indexer);

        small.put("case 1".into(), "replaced").await;
        small.put("late".into(), "eviction").await;
        small.writer.delete(name("case 2")).await.unwrap();
        let fields = Fields { custom: vec!["Matter: 7".into()], ..Fields::default() };
        small.writer.describe(name("case 4"), Details::new(&fields).unwrap()).await.unwrap();
        assert_eq!(restart(&small, "cache").await.1, ["case 1", "case 4", "early", "late"]);
        let check = async || {
            let page = search(&small.writer, "eviction c1w5 c2w5 c3w5 c4w5").await;
            let names = BTreeSet::from_iter(page.page.documents.iter().map(|hit| hit.name.as_str()));
            assert_eq!((names, page.page.total, page.unsearched), (["case 4", "early", "late"].into(), 3, 0));
        };
        check().await;
        let (mut indexer, names) = restart(&small, "cache").await;
        assert!(names.is_empty());
        // It lets go of the recent part before the last, once the librarian has made no commit between two updates.
        while indexer.update(Goal::Following).await.unwrap().is_some() {}
        drop(indexer);
        assert!(matches!(generations(&small.writer).await[..], [first, _] if first == main));

        let table = small.user.path(&format!("cache/parts/{}-{}/documents", main.id.begun, main.id.nonce));
        let mut bytes = fs::read(&table).unwrap();
        bytes[100] ^= 1;
        fs::write(&table, bytes).unwrap();
        assert_eq!(restart(&small, "cache").await.1.len(), 50);
        check().await;
        assert!(!table.exists() && !generations(&small.writer).await.contains(&main));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_documents_are_published_while_purges_wait_for_a_main_part_and_the_second_does_not_delay_the_first() {
    for large_from in [None, Some(0)] {
        let (small, gate) = (Small::start_with(large_from).await, Arc::new(tokio::sync::Mutex::new(())));
        let admin = small.admins_client();
        drop(restart(&small, "cache").await);
        small.writer.delete(Name::new("case 2").unwrap()).await.unwrap();
        let first = admin.admin().overtake_indexers().await.unwrap();
        let closed = gate.lock().await;
        let mut indexer = gated(&small, "cache", &gate);
        indexer.update(Goal::Following).await.unwrap();
        let job = generations(&admin).await[2];
        assert_eq!((job.blocks, search(&admin, "c2w5").await.page.total), (0, 0));

        small.writer.delete(Name::new("case 3").unwrap()).await.unwrap();
        let second = admin.admin().overtake_indexers().await.unwrap();
        small.put("new".into(), "eviction").await;
        indexer.update(Goal::Following).await.unwrap();
        assert_eq!(small.found("eviction c2w5 c3w5").await, ["new"]);

        drop(closed);
        let (mut mains, deadline) = (BTreeSet::new(), Instant::now() + PATIENCE);
        while mains.is_empty() {
            indexer.update(Goal::Following).await.unwrap();
            let index = admin.steps().text_index().await.unwrap();
            mains.extend(index.is_made_since(first).then(|| index.generations[0].id));
            assert!(Instant::now() < deadline && !index.is_made_since(second));
        }
        assert_eq!(mains, [job.id].into());
        // What it owes outlasts a restart, although the last switch is then its own.
        drop(indexer);
        let mut indexer = gated(&small, "cache", &gate);
        while !admin.steps().text_index().await.unwrap().is_made_since(second) {
            indexer.update(Goal::Following).await.unwrap();
            assert_eq!(small.found("eviction c2w5 c3w5").await, ["new"]);
            assert!(Instant::now() < deadline);
        }
        assert_eq!(fs::read_dir(small.user.path("cache/parts")).unwrap().count(), 2, "an earlier part is still kept");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_followers_with_one_main_part_one_gives_way_so_that_a_purge_ends() {
    for (large_from, is_written_to) in [(None, true), (Some(0), false)] {
        let (small, gate) = (Small::start_with(large_from).await, Arc::new(tokio::sync::Mutex::new(())));
        let admin = small.admins_client();
        let mut first = gated(&small, "first", &gate);
        first.update(Goal::Following).await.unwrap();
        let (mut second, _) = restart(&small, "second").await;
        if is_written_to {
            small.put("new".into(), "eviction").await;
        }
        let (overtaken, closed) = (admin.admin().overtake_indexers().await.unwrap(), gate.lock().await);
        first.update(Goal::Following).await.unwrap();
        let listed = generations(&admin).await;
        assert_eq!(listed.last().unwrap().blocks, 0, "a main part is being made");
        for _ in 0..3 {
            second.update(Goal::Following).await.unwrap();
            first.update(Goal::Following).await.unwrap();
            assert!(generations(&admin).await.contains(listed.last().unwrap()), "it was begun again");
        }

        drop(closed);
        let deadline = Instant::now() + PATIENCE;
        while !admin.steps().text_index().await.unwrap().is_made_since(overtaken) {
            first.update(Goal::Following).await.unwrap();
            assert!(Instant::now() < deadline);
        }
        // Both build upon that one, and a write is no reason for another.
        drop(second);
        let (mut second, _) = restart(&small, "second").await;
        small.put("late".into(), "tenancy").await;
        first.update(Goal::Following).await.unwrap();
        let listed = generations(&admin).await;
        second.update(Goal::Following).await.unwrap();
        assert!(generations(&admin).await == listed);
        assert_eq!(small.found("tenancy").await, ["late"]);
    }
}

/// Returns once the index is made since a purge would have asked for that.
async fn until_purged(admin: &Client, indexer: &mut Indexer) {
    let (since, deadline) = (admin.admin().overtake_indexers().await.unwrap(), Instant::now() + PATIENCE);
    while !admin.steps().text_index().await.unwrap().is_made_since(since) {
        indexer.update(Goal::Following).await.unwrap();
        assert!(Instant::now() < deadline);
    }
}

fn has_file_with(folder: &Path, words: &str) -> bool {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).any(|path| match fs::read(&path) {
        Ok(bytes) => String::from_utf8_lossy(&bytes).contains(words),
        Err(_) => has_file_with(&path, words),
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_waits_only_for_a_sweep_which_needs_no_text_and_the_main_part_is_built_later() {
    let (small, cache) = (Small::start_with(Some(0)).await, "cache");
    let (admin, folder) = (small.admins_client(), small.user.path(cache));
    let looked_at = Arc::new(Mutex::new(BTreeSet::new()));
    let follower = |purging| {
        let looked_at = looked_at.clone();
        let note = move |listed: &Listed| (looked_at.lock().unwrap().insert(listed.name.to_owned()), false).1;
        small.indexer_ignoring(cache, purging, note).dealing_from(1).sweeping_from(0)
    };
    let texts = || fs::read_dir(&folder).unwrap().filter(|it| it.as_ref().unwrap().file_name().len() == 64).count();
    small.put("sealed matter".into(), "juvenile record").await;
    let mut indexer = follower(PURGING);
    indexer.update(Goal::Following).await.unwrap();
    assert!(has_file_with(&folder, "sealed matter") && texts() == 51);
    looked_at.lock().unwrap().clear();

    small.writer.delete(Name::new("sealed matter").unwrap()).await.unwrap();
    small.put("case 2".into(), "replaced").await;
    until_purged(&admin, &mut indexer).await;
    assert!(!has_file_with(&folder, "sealed matter") && texts() == 50);
    assert!(small.found("juvenile c2w5").await.is_empty());
    assert_eq!([small.found("replaced").await, small.found("c3w5").await], [["case 2"], ["case 3"]]);
    assert_eq!(*looked_at.lock().unwrap(), ["case 2".into()].into());

    // With so many changes the swept part is published together with a middle one.
    drop(indexer);
    let mut indexer = follower(PURGING);
    let puts = futures::stream::iter(0..1001).map(|at| small.put(format!("note {at}"), ""));
    puts.buffer_unordered(100).count().await;
    small.writer.delete(Name::new("case 3").unwrap()).await.unwrap();
    until_purged(&admin, &mut indexer).await;
    let [main, middle, ..] = generations(&admin).await[..] else { panic!("there is no middle part") };
    small.put("late".into(), "eviction").await;
    indexer.update(Goal::Following).await.unwrap();
    assert!(generations(&admin).await[..2] == [main, middle] && !looked_at.lock().unwrap().contains("case 1"));
    assert_eq!([small.found("eviction c3w5").await, small.found("c4w5").await], [["late"], ["case 4"]]);

    drop(indexer);
    let (mut indexer, deadline) = (follower(Duration::ZERO), Instant::now() + PATIENCE);
    while generations(&admin).await[0] == main {
        indexer.update(Goal::Following).await.unwrap();
        assert!(Instant::now() < deadline);
    }
    assert!(looked_at.lock().unwrap().contains("case 1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_main_part_whose_blocks_cannot_be_swept_is_built_for_a_purge() {
    let small = Small::start_with(Some(0)).await;
    let admin = small.admins_client();
    drop(restart(&small, "cache").await);
    // The index gets blocks that do not open, and the indexer's tables are taken for theirs.
    let (index, old) = (admin.steps().text_index().await.unwrap(), generations(&admin).await[0]);
    let blocks = vec![vec![7; 100].into(); old.blocks as usize];
    let new = admin.admin().store_generation(WriteId::random(), blocks).await.unwrap();
    admin.admin().switch_text_index(WriteId::random(), &index, index.header.clone(), vec![new]).await.unwrap();
    let [from, to] = [old, new].map(|it| small.user.path(&format!("cache/parts/{}-{}", it.id.begun, it.id.nonce)));
    fs::rename(from, to).unwrap();

    small.writer.delete(Name::new("case 2").unwrap()).await.unwrap();
    let (since, deadline) = (admin.admin().overtake_indexers().await.unwrap(), Instant::now() + PATIENCE);
    let (mut indexer, mut failures) = (small.indexer("cache", PURGING).sweeping_from(0), 0);
    while !admin.steps().text_index().await.unwrap().is_made_since(since) {
        match indexer.update(Goal::Following).await {
            Err(Error::Sweep(_)) => failures += 1,
            outcome => drop(outcome.unwrap()),
        }
        assert!(Instant::now() < deadline);
    }
    assert_eq!((failures, small.found("c2w5 c3w5").await), (2, vec!["case 3".into()]));
}

/// A library of real processes, and what it should hold.
struct Story {
    indexer: Option<Running>,
    /// A purge that is under way, and a snapshot that had its document.
    purge: Option<(Running, u64)>,
    user: User,
    writer: Client,
    is_large: bool,
    /// Whether the indexer sweeps a main part of any size.
    sweeps: bool,
    dice: StdRng,
    documents: BTreeMap<String, Modelled>,
    texts: usize,
}

struct Modelled {
    /// Those that are searched for, with which its text begins.
    words: Vec<String>,
    title: Option<String>,
}

impl Story {
    async fn begin(seed: u64, is_large: bool, sweeps: bool) -> Self {
        let (mut user, size) = (User::new(), if is_large { " --large-from 0" } else { "" });
        let up = format!("--documents 0 --servers 10 --slot-bytes 8192 --settling-ms 0 --port {}{size}", free_ports());
        user.up(&Vec::from_iter(up.split(' ')));
        let writer = Client::open(&Profile::load(user.library("writer.toml")).unwrap(), Options::forgetful()).unwrap();
        let (dice, documents) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        let mut story = Self { indexer: None, purge: None, user, writer, is_large, sweeps, dice, documents, texts: 0 };
        // With fewer words the whole index would be made anew at every update.
        for _ in 0..60 {
            story.put(None).await;
        }
        story.restart_indexer();
        story
    }

    fn as_admin(&self, state: &str, words: &[&str]) -> Running {
        let own = ["--profile", &self.user.library("admin.toml"), "--state", state];
        Running(self.user.command(&[words, &own].concat()).stdout(Stdio::null()).spawn().unwrap())
    }

    fn restart_indexer(&mut self) {
        if let Some(mut old) = self.indexer.take() {
            assert!(old.0.try_wait().unwrap().is_none(), "the indexer has ended by itself");
        }
        let options: &[&str] = if self.sweeps { &["--swept-from", "0"] } else { &[] };
        self.indexer = Some(self.as_admin("indexer", &[&["index", "--follow"], options].concat()));
    }

    fn any_name(&mut self) -> String {
        self.documents.keys().choose(&mut self.dice).unwrap().clone()
    }

    async fn put(&mut self, name: Option<String>) {
        self.texts += 1;
        let name = name.unwrap_or(format!("case {}", self.texts));
        let words = Vec::from_iter((0..3).map(|_| format!("term{}", self.dice.random_range(0..VOCABULARY))));
        let text = words.join(" ") + &String::from_iter((0..900).map(|word| format!(" c{}w{word}", self.texts)));
        self.writer.put(Name::new(&name).unwrap(), text).await.unwrap();
        self.documents.insert(name.clone(), Modelled { words, title: None });
        self.describe(name).await;
    }

    async fn describe(&mut self, name: String) {
        let title = Some(format!("Matter {}", self.dice.random::<u32>()));
        let details = Details::new(&Fields { title: title.clone(), ..Fields::default() }).unwrap();
        self.writer.describe(Name::new(&name).unwrap(), details).await.unwrap();
        self.documents.get_mut(&name).unwrap().title = title;
    }

    async fn step(&mut self) {
        let name = self.any_name();
        let before = self.documents[&name].words.clone();
        match self.dice.random_range(0..10) {
            0..2 => self.put(None).await,
            2..4 => self.put(Some(name)).await,
            4 => self.describe(name).await,
            5..7 => {
                self.writer.delete(Name::new(&name).unwrap()).await.unwrap();
                self.documents.remove(&name);
            }
            _ => {
                self.restart_indexer();
                // So the next kill comes at any stage of its work.
                tokio::time::sleep(Duration::from_millis(self.dice.random_range(0..600))).await;
            }
        }
        self.compare(&before[0], false).await;
    }

    async fn begin_purge(&mut self) {
        let (name, snapshot) = (self.any_name(), self.writer.refresh().await.unwrap());
        self.purge = Some((self.as_admin("admin", &["purge", &name, "--leave-copies"]), snapshot));
        let deadline = Instant::now() + PATIENCE;
        while self.writer.get(&Name::new(&name).unwrap()).await.unwrap().bytes.is_some() {
            assert!(Instant::now() < deadline, "the purge did not begin");
        }
        for word in self.documents.remove(&name).unwrap().words {
            self.compare(&word, false).await;
        }
    }

    async fn end_purge(&mut self) {
        let (mut purge, snapshot) = self.purge.take().unwrap();
        assert!(tokio::task::block_in_place(|| purge.0.wait()).unwrap().success());
        assert!(self.writer.steps().text_index().await.unwrap().is_made_since(snapshot + 1));
    }

    /// Asks the indexer what a purge does, and returns the snapshot that did. In so small a library the command would be done first.
    async fn begin_sweep(&mut self) -> u64 {
        let name = self.any_name();
        self.writer.delete(Name::new(&name).unwrap()).await.unwrap();
        self.documents.remove(&name);
        let admin = Client::open(&Profile::load(self.user.library("admin.toml")).unwrap(), Options::forgetful());
        admin.unwrap().admin().overtake_indexers().await.unwrap()
    }

    async fn end_sweep(&self, since: u64) {
        let deadline = Instant::now() + PATIENCE;
        while !self.writer.steps().text_index().await.unwrap().is_made_since(since) {
            assert!(Instant::now() < deadline, "the sweep did not end");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Waits until the index says that it has everything, and then takes it at its word.
    async fn catch_up(&mut self) {
        let (written, deadline) = (self.writer.refresh().await.unwrap(), Instant::now() + PATIENCE);
        self.put(None).await;
        // A small library's follower would rest for a minute.
        if !self.is_large {
            self.restart_indexer();
        }
        while !matches!(search(&self.writer, "term0").await, TextPage { indexed: Some(at), unsearched: 0, .. } if at > written)
        {
            assert!(Instant::now() < deadline, "the indexer did not catch up");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        for _ in 0..8 {
            let name = self.any_name();
            let words = self.documents[&name].words.clone();
            self.compare(&words[2], true).await;
            let hits = search(&self.writer, &format!("\"{} {}\"", words[0], words[1])).await.page.documents;
            let sure = BTreeSet::from_iter(hits.iter().filter(|hit| hit.near.is_none()).map(|hit| &hit.name));
            // One in a hundred may have the words apart.
            let (least, most) = (|it: &[String]| it.windows(2).any(|run| run == &words[..2]), &words[..2]);
            assert!(self.scan(least).is_subset(&sure), "a phrase of {name} is missed");
            assert!(sure.is_subset(&self.scan(|it| most.iter().all(|word| it.contains(word)))));
        }
    }

    fn scan(&self, matches: impl Fn(&[String]) -> bool) -> BTreeSet<&String> {
        self.documents.iter().filter(|(_, document)| matches(&document.words)).map(|(name, _)| name).collect()
    }

    /// No result may be wrong, and no more may be missing than the search says.
    async fn compare(&self, word: &String, is_up_to_date: bool) {
        let TextPage { page, unsearched, .. } = search(&self.writer, word).await;
        let (found, due) =
            (BTreeSet::from_iter(page.documents.iter().map(|hit| &hit.name)), self.scan(|it| it.contains(word)));
        let told = format!("{word}: found {found:?} of {due:?}, with {unsearched} unsearched");
        assert!(found.is_subset(&due) && found.len() == page.documents.len() && page.next.is_none(), "{told}");
        assert!(due.len() - found.len() <= unsearched, "{told}");
        for Hit { name, details, .. } in &page.documents {
            assert_eq!(details.title, self.documents[name].title, "{told}");
        }
        assert!(!is_up_to_date || (unsearched, page.total, page.cut_short) == (0, due.len(), false), "{told}");
    }
}

fn seeds(usual: u64) -> impl Iterator<Item = u64> {
    let chosen = std::env::var("SEEDS").unwrap_or(usual.to_string());
    let ends = Vec::from_iter(chosen.split("..").map(|end| end.parse::<u64>().expect("SEEDS is a number, or a range")));
    (ends[0]..ends.get(1).copied().unwrap_or(ends[0] + 1)).inspect(|seed| eprintln!("seed {seed}"))
}

async fn tell(usual: u64, is_large: bool) {
    for seed in seeds(usual) {
        let mut story = Story::begin(seed, is_large, false).await;
        story.catch_up().await;
        for round in 0..4 {
            let has_purge = round % 2 == 1;
            if has_purge {
                story.begin_purge().await;
            }
            for _ in 0..12 {
                story.step().await;
            }
            if has_purge {
                story.end_purge().await;
            }
            story.catch_up().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_search_of_a_small_library_agrees_with_a_scan_through_writes_purges_and_kills() {
    tell(1, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_search_of_a_large_library_agrees_with_a_scan_through_writes_purges_and_kills() {
    tell(2, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_search_of_a_swept_index_agrees_with_a_scan_through_writes_sweeps_and_kills() {
    for seed in seeds(3) {
        let (mut story, mut sweeps) = (Story::begin(seed, true, true).await, 0);
        story.catch_up().await;
        for _ in 0..3 {
            let (old, since) = (generations(&story.writer).await[0], story.begin_sweep().await);
            for _ in 0..10 {
                story.step().await;
            }
            story.end_sweep(since).await;
            // Only its directory may take a block less.
            sweeps += usize::from((old.blocks - 1..=old.blocks).contains(&generations(&story.writer).await[0].blocks));
            story.catch_up().await;
        }
        // An indexer builds all anew if the last switch of the one that was killed arrives after it has started.
        assert!(sweeps > 0);
        story.begin_purge().await;
        story.end_purge().await;
        story.catch_up().await;
    }
}
