use std::collections::BTreeMap;

use proptest::collection::btree_map;
use serde::Deserialize;

use super::*;
use crate::{Catalog, Details, Entry, Fields, Name};

fn listing(documents: impl IntoIterator<Item = (String, Fields)>) -> Arc<Listing> {
    let entry = Entry { slot: lanternfold_scheme::Slot(0), length: 1, is_text: false };
    let row = |(name, fields): (String, _)| (Name::new(&name).unwrap(), (entry, Details::new(&fields).unwrap()));
    Arc::new(Catalog::founding(documents.into_iter().map(row).collect(), Vec::new()).listing().clone())
}

fn titled(titles: &BTreeMap<String, String>) -> Arc<Listing> {
    listing(titles.clone().into_iter().map(|(name, title)| (name, Fields { title: Some(title), ..Fields::default() })))
}

fn names(page: &Page) -> Vec<String> {
    page.documents.iter().map(|hit| hit.name.clone()).collect()
}

#[test]
fn paging_through_near_misses_goes_on_when_a_full_match_is_added() {
    let mut library: BTreeMap<_, _> = (1..=6).map(|at| (format!("filing-{at}"), "Reyes Alder".to_owned())).collect();
    let filings: Vec<_> = library.keys().cloned().collect();
    let mut query = SearchRequest { text: "reyes alder eviction".into(), limit: 2, ..SearchRequest::default() };
    let mut paged = Vec::new();
    loop {
        let page = NameSearch::new(titled(&library)).search(&query);
        paged.extend(names(&page));
        let Some(next) = page.next else { break };
        query.after = Some(next.to_string().parse().unwrap());
        library.insert("full".into(), "Reyes Alder eviction".into());
    }
    assert_eq!(paged, filings);
}

/// `cases.json` is for every implementation of `docs/search.md`.
#[test]
fn each_recorded_search_gives_its_results_in_order_and_with_their_marks() {
    #[derive(Deserialize)]
    struct Cases {
        documents: Vec<Document>,
        searches: BTreeMap<String, Vec<Search>>,
    }
    #[derive(Deserialize)]
    struct Document {
        name: String,
        #[serde(flatten)]
        fields: Fields,
    }
    #[derive(Deserialize)]
    struct Search {
        #[serde(flatten)]
        query: SearchRequest,
        results: Vec<(String, Option<Near>)>,
        #[serde(default)]
        unconfirmed: Vec<String>,
    }
    let Cases { documents, searches } = serde_json::from_str(include_str!("cases.json")).unwrap();
    let index = NameSearch::new(listing(documents.into_iter().map(|Document { name, fields }| (name, fields))));
    let mut wrong = Vec::new();
    for (behaviour, searches) in searches {
        for Search { query, results, unconfirmed } in searches {
            let hits = index.search(&query).documents;
            let marked: Vec<_> = hits.iter().filter(|hit| hit.unconfirmed).map(|hit| hit.name.clone()).collect();
            wrong.extend((marked != unconfirmed).then(|| format!("{behaviour}: {:?} doubts {marked:?}", query.text)));
            let got: Vec<_> = hits.into_iter().map(|hit| (hit.name, hit.near)).collect();
            wrong.extend((got != results).then(|| format!("{behaviour}: {:?} gave {got:?}", query.text)));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Bug 721, which is open for these.
#[test]
#[should_panic(expected = "4 are not found as they should be")]
fn known_bug_721_a_citation_of_an_unusual_form_counts_as_any_other() {
    let cases = [
        ("Marbury v. Madison", Some("1 Cranch 137"), "1 Cranch 137, 177-78", Some((None, false))),
        ("Marbury v. Madison", None, "Marbury v. Madison, 5 U.S. (1 Cranch) 137", Some((None, true))),
        ("Marbury v. Madison, 5 U.S. (1 Cranch) 137", None, "5 U.S. 137", Some((None, false))),
        ("Marbury v. Madison, 5 U.S. (1 Cranch) 137", None, "5 U.S. 1", None),
    ];
    let wrong = cases.iter().filter(|(title, citation, text, marks)| {
        let citations = citation.iter().map(|&one| one.into()).collect();
        let fields = Fields { title: Some((*title).into()), citations, ..Fields::default() };
        let query = SearchRequest { text: (*text).into(), limit: 1, ..SearchRequest::default() };
        let hits = NameSearch::new(listing([("a.pdf".into(), fields)])).search(&query).documents;
        hits.first().map(|hit| (hit.near, hit.unconfirmed)) != *marks
    });
    let wrong: Vec<_> = wrong.collect();
    assert!(wrong.is_empty(), "{} are not found as they should be: {wrong:?}", wrong.len());
}

#[test]
fn years_that_are_no_years_or_run_backwards_are_refused() {
    for text in ["12", "soon", "2014-2010", "2010-2012-2014"] {
        assert_eq!(text.parse::<Years>(), Err(QueryError::Years), "{text}");
    }
}

proptest::proptest! {
    #[test]
    fn an_index_answers_the_same_however_it_was_built(
        libraries in proptest::collection::vec(btree_map("[ab1]{1,2}", "(a|b|a 1)", 0..6), 1..5),
        text in "[ab1 ]{0,4}",
        threads in 1..4usize,
    ) {
        let query = SearchRequest { text, limit: 3, ..SearchRequest::default() };
        let mut index = NameSearch::with_threads(titled(&libraries[0]), threads);
        for library in &libraries {
            index = index.updated(titled(library));
            assert!(index.search(&query) == NameSearch::new(titled(library)).search(&query));
            assert_eq!(index.documents(), library.len());
        }
    }

    #[test]
    fn pages_by_offset_or_by_cursor_add_up_to_the_whole_list(
        library in btree_map("[ab1]{1,4}", "[ab1 ]{0,8}", 0..40),
        text in "[ab1 ]{0,5}",
        limit in 1..6usize,
    ) {
        let (index, query) = (NameSearch::with_threads(titled(&library), 3), SearchRequest { text, limit, ..SearchRequest::default() });
        let whole = index.search(&SearchRequest { limit: usize::MAX, ..query.clone() });
        let (mut paged, mut after) = (Vec::new(), None);
        loop {
            let page = index.search(&SearchRequest { after, ..query.clone() });
            assert!(page == index.search(&SearchRequest { offset: paged.len(), ..query.clone() }));
            paged.extend(names(&page));
            let Some(next) = page.next else { break };
            after = Some(next.to_string().parse().unwrap());
        }
        assert_eq!((paged.len(), paged), (whole.total, names(&whole)));
    }

    #[test]
    fn paging_by_cursor_lists_once_each_document_that_stays_while_others_come_and_go(
        staying in btree_map("[a-c]{1,3}", "a [ab ]{0,4}", 0..12),
        passing in proptest::collection::vec(btree_map("[a-c]{1,3}x", "a [ab ]{0,4}", 0..4), 1..5),
    ) {
        let (mut query, mut paged) = (SearchRequest { text: "a".into(), limit: 2, ..SearchRequest::default() }, Vec::new());
        for others in passing.iter().cycle() {
            let page = NameSearch::new(titled(&staying.clone().into_iter().chain(others.clone()).collect())).search(&query);
            paged.extend(names(&page).into_iter().filter(|name| staying.contains_key(name)));
            let Some(next) = page.next else { break };
            query.after = Some(next);
        }
        paged.sort();
        assert!(paged.iter().eq(staying.keys()));
    }

    #[test]
    fn any_name_finds_itself(name in "a\\PC{0,80}|(v|No|U|S|d|cv|at|[0-9]{1,4}|2012|[-:.,() ]){1,14}") {
        let index = NameSearch::new(listing([(name.clone(), Fields::default())]));
        let page = index.search(&SearchRequest { text: name.clone(), ..SearchRequest::default() });
        assert_eq!(names(&page), [Name::new(&name).unwrap().as_str()]);
    }
}
