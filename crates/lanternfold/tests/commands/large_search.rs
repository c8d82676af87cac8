//! Searching a large library, of which a device holds no listing.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::{Arc, Once};
use std::time::{Duration, UNIX_EPOCH};

use lanternfold_client::search::SearchRequest;
use lanternfold_client::{About, Details, Fields, Name};
use lanternfold_intake::indexer::{Goal, PURGING};
use serde_json::Value;

use crate::text::Small;
use crate::{Running, User, eventually, free_ports};

#[test]
fn cases_are_found_by_parties_citation_docket_and_text_and_a_deleted_one_is_not_shown() {
    let mut user = User::new();
    let up =
        ["up", "--documents", "2000", "--case-names", "--sizes", "tiny", "--large-from", "0", "--port", &free_ports()];
    user.up = Some(Running::until_ready(&mut user.command(&up)));
    let search = |arguments: &[&str]| user.run(&[&["search"], arguments].concat());
    user.write("cases/one.txt", "A plea bargain.");
    user.write("cases/two.txt", "No plea. See 566 U. S. 156.");
    let list = "name,title,citations,docket,date,court
one.txt,Lafler v. Cooper,566 U.S. 156,10-209,2012,Supreme Court of Ohio
two.txt,United States v. Lafler,,,1999,";
    user.write("list.csv", list);
    user.run(&["put", "cases", "--details", "list.csv"]).succeeds();
    eventually("up's indexer has run", || search(&["--text", "plea"]).lines().len() == 2);

    for typed in
        ["Lafler v. Cooper", "lafler v coop", "566 US 156", "Wrong v. Name, 566 U. S. 156", "No. 10-209", "one.txt"]
    {
        assert_eq!(search(&[typed]).lines()[..1], ["one.txt"], "{typed}");
    }
    assert_eq!(search(&["U.S. v. Lafler"]).lines(), ["two.txt"]);
    assert_eq!(search(&["Lafler v. Coper", "--json"]).json()["documents"][0]["near"], "spelling");
    assert_eq!(search(&["lafler", "--year", "1990-2000"]).lines(), ["two.txt"]);
    assert_eq!(search(&["--text", "plea", "--court", "Ohio"]).lines(), ["one.txt"]);
    assert_eq!(search(&["--citing", "one.txt"]).lines(), ["two.txt"]);
    search(&["--citing", "three.txt"]).fails(3, &["no such document"]);
    user.run(&["rm", "one.txt"]).succeeds();
    assert_eq!(search(&["lafler"]).lines(), ["two.txt"]);

    // A page has twelve, says that there are more, and leads to others.
    let names =
        |page: &Value| Vec::from_iter(page["documents"].as_array().unwrap().iter().map(|it| it["name"].to_string()));
    let first = search(&["United States", "--json"]).json();
    let second = search(&["United States", "--json", "--after", first["next"].as_str().unwrap()]).json();
    assert_eq!(BTreeSet::from_iter([names(&first), names(&second)].concat()).len(), 24);
    assert_eq!(first["cut_short"], true);
    assert!((2_000_000..4_000_000).contains(&first["received_bytes"].as_u64().unwrap()), "{first}");
}

#[tokio::test(flavor = "multi_thread")]
async fn larger_parts_are_made_anew_while_the_recent_one_goes_on() {
    let small = Small::start_with(Some(0)).await;
    let mut indexer = small.indexer("cache", PURGING);
    let generations = async || small.writer.steps().text_index().await.unwrap().generations.clone();
    indexer.update(Goal::Following).await.unwrap();
    let main = generations().await[0];

    // The indexer has yet to hear of this.
    small.writer.delete(Name::new("case 2").unwrap()).await.unwrap();
    assert_eq!(small.found("c2w5 c3w5").await, ["case 3"]);

    for numbers in Vec::from_iter(0..1001).chunks(150) {
        futures::future::join_all(numbers.iter().map(|number| small.put(format!("note {number}"), "note"))).await;
    }
    indexer.update(Goal::Following).await.unwrap();
    assert!(generations().await.iter().any(|generation| generation.blocks == 0), "no middle part is being made");
    small.put("note 7".into(), "eviction").await;
    let is_making = async || generations().await.iter().any(|generation| generation.blocks == 0);
    while indexer.update(Goal::Following).await.unwrap().is_some() || is_making().await {
        assert_eq!(small.found("c2w5 c3w5").await, ["case 3"]);
    }
    assert_eq!(small.found("eviction c2w5").await, ["note 7"]);
    assert!(matches!(generations().await[..], [first, _, _] if first == main));

    // Removed words leave with the main part.
    let mut indexer = small.indexer("other cache", Duration::ZERO);
    indexer.update(Goal::Following).await.unwrap();
    let main = generations().await[0];
    small.put("case 1".into(), "replaced").await;
    while generations().await.contains(&main) {
        indexer.update(Goal::Following).await.unwrap();
        assert_eq!(small.found("replaced c1w5 c2w5").await, ["case 1"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn documents_that_no_indexer_has_seen_count_as_unsearched() {
    let small = Small::empty(Some(0)).await;
    let unsearched = async || {
        let query = SearchRequest { text: "quashed".into(), ..SearchRequest::default() };
        let count = async |about| small.writer.search_text(about, query.clone()).await.unwrap().unsearched;
        [count(About::Words).await, count(About::Names).await]
    };
    small.put("brief".into(), "void").await;
    for round in ["first", "second"] {
        // A new indexer's blocks, and the erasing of the last one's, count for nothing.
        small.indexer(round, PURGING).update(Goal::Following).await.unwrap();
        assert_eq!(unsearched().await, [0, 0]);
        for count in 1..=2 {
            small.put(format!("{round} ruling {count}"), "quashed").await;
            assert_eq!(unsearched().await, [count, count]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn indexed_reaches_no_write_that_the_indexer_had_no_time_to_read() {
    let (small, stalling) = (Small::start_with(Some(0)).await, Once::new());
    // It is asked about each document before any is read, and so uses up that update's time.
    let mut indexer = small.indexer_ignoring("cache", PURGING, move |listed| {
        if listed.name.starts_with("new") {
            stalling.call_once(|| std::thread::sleep(Duration::from_millis(3100)));
        }
        false
    });
    let search = async || {
        let query = SearchRequest { text: "quashed".into(), ..SearchRequest::default() };
        let found = small.writer.search_text(About::Words, query).await.unwrap();
        (found.indexed.unwrap(), found.page.documents.len(), found.unsearched)
    };
    let before = indexer.update(Goal::Following).await.unwrap().unwrap().snapshot;
    futures::future::join_all((0..3).map(|number| small.put(format!("new {number}"), "quashed"))).await;
    let stored = indexer.update(Goal::Following).await.unwrap().unwrap().snapshot;
    assert_eq!(search().await, (before, 1, 2));

    while search().await.0 < stored {
        indexer.update(Goal::Following).await.unwrap().expect("it has more to read");
    }
    assert!(matches!(search().await, (_, 3, 0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_counts_as_unsearched_whatever_the_words_and_no_deletion_offsets_it() {
    // The index of the first is made whole at each change, and the second gets a recent part.
    for small in [Small::empty(Some(0)).await, Small::start_with(Some(0)).await] {
        let mut indexer = small.indexer("cache", PURGING);
        let unsearched = async |expected| {
            for text in ["void", "quashed"] {
                let query = SearchRequest { text: text.into(), ..SearchRequest::default() };
                let found = small.writer.search_text(About::Words, query).await.unwrap();
                assert_eq!((found.unsearched, found.page.cut_short), (expected, false), "{text}");
            }
        };
        let delete = async |name| small.writer.delete(Name::new(name).unwrap()).await.unwrap();
        small.put("ruling".into(), "void").await;
        small.put("brief".into(), "void").await;
        indexer.update(Goal::Following).await.unwrap();
        small.put("ruling".into(), "quashed").await;
        unsearched(1).await;
        delete("brief").await;
        small.put("order".into(), "quashed").await;
        unsearched(2).await;
        indexer.update(Goal::Following).await.unwrap();
        unsearched(0).await;

        // The indexer sees no name change.
        small.put("draft".into(), "quashed").await;
        delete("draft").await;
        indexer.update(Goal::Following).await.unwrap();
        unsearched(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_has_the_details_that_its_document_has_now_or_none() {
    let small = Small::start_with(Some(0)).await;
    let mut indexer = small.indexer("cache", PURGING);
    let call = async |title: &str| {
        let details = Details::new(&Fields { title: Some(title.into()), ..Fields::default() }).unwrap();
        small.writer.describe(Name::new("ruling").unwrap(), details).await.unwrap();
    };
    let shown = async || {
        let query = SearchRequest { text: "ruling".into(), ..SearchRequest::default() };
        let hit = small.writer.search_text(About::Names, query).await.unwrap().page.documents.remove(0);
        (hit.details.title, hit.outdated, hit.fingerprint)
    };
    // As `sha256sum` has them.
    let [of_granted, of_refused] =
        ["dd515d1975b8e5a83bab3420bea5dace", "83c874d33e8bff73caaa762c79cd1ed1"].map(|hash| Some(hash.to_owned()));

    small.put("ruling".into(), "granted").await;
    call("Roe v. Alder").await;
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(shown().await, (Some("Roe v. Alder".into()), false, of_granted.clone()));
    call("Poe v. Birch").await;
    assert_eq!(shown().await, (None, true, None));
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(shown().await, (Some("Poe v. Birch".into()), false, of_granted));

    small.put("ruling".into(), "pending").await;
    assert_eq!(shown().await, (None, true, None));
    indexer.update(Goal::Following).await.unwrap();
    // This changes neither its length nor its details.
    small.put("ruling".into(), "refused").await;
    indexer.update(Goal::Following).await.unwrap();
    assert_eq!(shown().await, (None, false, of_refused));
    assert_eq!(small.found("refused").await, ["ruling"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn all_is_made_anew_beside_a_follower_that_wins_every_race() {
    reach_beside_a_follower(Goal::Exact).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_wins_the_race_against_a_rebuilding_has_read_all_documents_again() {
    assert_eq!(reach_beside_a_follower(Goal::Rebuilt).await, 0);
}

/// Returns how many files of the follower's cache have outlasted that.
async fn reach_beside_a_follower(goal: Goal) -> usize {
    let small = Arc::new(Small::start_with(Some(0)).await);
    let mut follower = small.indexer("cache", PURGING);
    follower.update(Goal::Following).await.unwrap();
    let deleted = small.writer.delete(Name::new("case 2").unwrap()).await.unwrap().snapshot;

    let cached = || std::fs::read_dir(small.user.path("cache")).unwrap().map(|file| file.unwrap().path());
    let cached = || cached().filter(|path| path.is_file());
    assert!(
        cached().map(|path| File::open(path).unwrap().set_modified(UNIX_EPOCH)).filter(Result::is_ok).count() >= 50
    );

    // Each time that the other has begun to read, the follower has a write to switch for.
    let (shared, follower) = (small.clone(), Arc::new(tokio::sync::Mutex::new(follower)));
    let (racer, (raced, mut races)) = (follower.clone(), tokio::sync::watch::channel(0));
    let mut other = small.indexer_ignoring("other cache", PURGING, move |listed| {
        let race = async {
            shared.put(format!("note {}", shared.writer.refresh().await.unwrap()), "note").await;
            assert!(racer.lock().await.update(Goal::Following).await.unwrap().unwrap().blocks > 0);
            raced.send_modify(|count| *count += 1);
        };
        if listed.name == "case 1" {
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(race));
        }
        false
    });
    let finish_its_job = async {
        races.wait_for(|&count| count == 2).await.unwrap();
        loop {
            follower.lock().await.update(Goal::Following).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        outcome = other.reach(goal, None) => assert!(outcome.unwrap().is_none()),
        () = finish_its_job => {}
    }
    assert!(small.writer.steps().text_index().await.unwrap().is_made_since(deleted));
    assert_eq!(small.found("note").await.len(), 2);
    cached().filter(|path| path.metadata().unwrap().modified().unwrap() == UNIX_EPOCH).count()
}
