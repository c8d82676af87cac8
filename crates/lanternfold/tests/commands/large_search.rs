//! Searching a large library, of which a device holds no listing.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternfold_client::Name;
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
