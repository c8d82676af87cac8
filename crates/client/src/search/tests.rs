use std::collections::BTreeMap;

use proptest::collection::btree_map;
use serde::Deserialize;

use super::*;
use crate::{Catalog, Details, Entry, Fields, Name};

fn listing(documents: impl IntoIterator<Item = (String, Fields)>) -> Arc<Listing> {
    let entry = Entry { slot: lanternfold_scheme::Slot(0), stored: 0, length: 1, slots: 1, is_text: false };
    let row = |(name, fields): (String, _)| (Name::new(&name).unwrap(), (entry, Details::new(&fields).unwrap()));
    Arc::new(
        Catalog::founding(Default::default(), documents.into_iter().map(row).collect(), Vec::new()).listing().clone(),
    )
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

#[test]
fn a_citation_of_an_unusual_form_counts_as_any_other() {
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

/// How the one document of a library is marked when `text` is typed, or `None` if it is not listed.
fn marks(fields: Fields, text: &str, court: Option<&str>) -> Option<(Option<Near>, bool)> {
    let query = SearchRequest { text: text.into(), court: court.map(Into::into), ..SearchRequest::default() };
    let hits = NameSearch::new(listing([("a.pdf".into(), fields)])).search(&query).documents;
    hits.first().map(|hit| (hit.near, hit.unconfirmed))
}

const EXACT: Option<(Option<Near>, bool)> = Some((None, false));
const UNCONFIRMED: Option<(Option<Near>, bool)> = Some((None, true));

#[test]
fn a_citation_is_found_in_each_courts_style_and_whatever_it_points_at() {
    for (stored, typed, wanted) in [
        ("", "Oakes v Lunt, 88 AD3d 412, 413-414 [2d Dept 2011]", UNCONFIRMED),
        ("", "Oakes v Lunt, 88 AD3d 412 [2d Dept 1999]", Some((Some(Near::Details), true))),
        ("88 App. Div. 3d 412", "(Oakes v Lunt, 88 AD3d 412, 413 [2011], lv denied 18 NY3d 805)", EXACT),
        ("52 Cal. 4th 9", "Oakes v. Lunt (2011) 52 Cal.4th 9, 14, fn. 3 [126 Cal.Rptr.3d 1]", EXACT),
        ("14 Wn. App. 2d 77", "14 Wash.App.2d 77", EXACT),
        ("350 Or. 12", "350 Or 12, 19 n 4", EXACT),
        ("2011 WI App 40", "Oakes v. Lunt, 2011 WI App 40, ¶¶ 3, 7 & n.2", EXACT),
        ("2011-NMSC-009", "2011 nmsc 9, para. 4", EXACT),
        ("2011 WL 55012", "2011 WL 55012, at *2-3", EXACT),
        ("T.C. Memo. 2011-8", "TC Memo 2011-8, at 12", EXACT),
        ("T.C. Memo. 2011-8", "T.C. Memo. 2011-9", None),
        ("2011 IL 100200", "2011 IL 100200-B", EXACT),
        ("2011 IL 100200", "2011 IL App (1st) 100200", None),
        ("12 Wheat. 419", "25 U.S. 419", EXACT),
        ("565 U.S. ___", "Oakes v. Lunt, 564 U. S. ___ (2011)", Some((Some(Near::Details), true))),
        ("565 U.S. ___", "Oakes v. Lunt, 565 U. S. 20 (2011)", UNCONFIRMED),
        ("7 Quill. Rep. 12", "7 Quill.Rep. 12, 14", EXACT),
        ("7 Quill. (3 Marl) 12", "7 Quill. 3", Some((Some(Near::Details), true))),
        ("Order 7 of term 3", "order 3 7", UNCONFIRMED),
    ] {
        let (title, date) = (Some("Oakes v. Lunt".into()), Some("2011".parse().unwrap()));
        let citations = Vec::from_iter((!stored.is_empty()).then(|| stored.into()));
        assert_eq!(marks(Fields { title, date, citations, ..Fields::default() }, typed, None), wanted, "{typed}");
    }
}

#[test]
fn a_citation_of_an_unknown_reporter_is_said_not_to_be_understood() {
    let index = NameSearch::new(listing([]));
    let said = |text: &str| index.search(&SearchRequest { text: text.into(), ..Default::default() }).not_understood;
    assert_eq!(said("Oakes v. Lunt, 7 Quill. Rep. 12, 14, 9 P.3d 1"), ["7 Quill. Rep. 12"]);
    assert!(said("42 U.S.C. § 1983, No. 2019-CA-12").is_empty());
}

#[test]
fn a_district_courts_number_is_found_with_or_without_its_office_and_judges() {
    for (stored, typed, wanted) in [
        ("14-cr-310", "4:14-cr-00310-KL-2", EXACT),
        ("4:14-cv-00310-KL", "No. 14 Civ. 310 (KL)", EXACT),
        ("14 C 310", "1:14-cv-00310", EXACT),
        ("4:14-cv-00310-KL", "14-310", EXACT),
        ("14 Civ. 310", "No. 14-00310", EXACT),
        ("4:14-cv-00310", "4:14-310", EXACT),
        ("4:14-cv-00310", "14-3100", None),
        ("CV 14-310 KL", "2:14cv310", EXACT),
        ("14 Cr. 310", "14-CR-0310", EXACT),
        ("4:14-cv-00310", "3:14-cv-00310", None),
        ("4:14-cv-00310", "14 Cr. 310", None),
        ("14-cv-310", "1:14-cv-3100", None),
        ("2014-CA-000310-MR", "2014-CA-310", EXACT),
        ("2014-SC-0310-DG", "2014-SC-000310", EXACT),
    ] {
        assert_eq!(marks(Fields { docket: Some(stored.into()), ..Fields::default() }, typed, None), wanted, "{typed}");
    }
}

#[test]
fn the_court_filter_tells_states_apart_and_state_circuits_from_federal_ones() {
    for (court, passing, failing) in [
        ("Trademark Trial and Appeal Board", "TTAB|T.T.A.B.", "PTAB"),
        ("United States Court of Appeals for Veterans Claims", "CAVC|Vet. App.", "Vt."),
        ("United States Tax Court", "T.C.|Tax Ct.", "Tex."),
        ("Supreme Court of Appeals of West Virginia", "W. Va.|WV|West Virginia", "Virginia|Va."),
        ("United States District Court for the Western District of Virginia", "W.D. Va.|WDVA|Va.", "W. Va.|E.D. Va."),
        ("S.D. W. Va.", "Southern District of West Virginia", "Va.|S.D.|N.D.W. Va."),
        ("United States District Court for the Northern District of Ohio", "N.D. Ohio|Ohio", "N.D.|S.D. Ohio"),
        ("United States District Court for the District of Columbia", "D.D.C.|DDC", "D.C. Cir.|Wash."),
        ("Supreme Court of Missouri", "Mo.|Missouri Supreme Court|Misso", "Miss."),
        ("Supreme Court of Alaska", "Alaska", "Ala."),
        ("Supreme Court of Montana", "Mont.", "Mo."),
        ("Court of Common Pleas of Ohio, Delaware County", "Ohio|Delaware County", "Del."),
        ("Circuit Court of the Ninth Judicial Circuit", "Ninth Judicial Circuit", "9th Cir."),
        ("Court of Appeal, Third Circuit", "Court of Appeal, Third Circuit", "3d Cir.|Third Circuit"),
        ("Court of Appeal of Louisiana, Second Circuit", "La. App. 2d Cir.|La. Ct. App.", "2d Cir.|CA2"),
        ("United States Court of Appeals for the Second Circuit", "2nd Cir.|CA2", "La. App. 2d Cir."),
        ("Fourth Circuit", "4th Cir.", "5th Cir."),
        ("United States Court of Appeals for the District of Columbia Circuit", "D.C. Cir.", "Fed. Cir."),
        ("United States Court of Appeals for the Federal Circuit", "Fed. Cir.|CAFC", "D.C. Cir."),
    ] {
        let passes =
            |typed| marks(Fields { court: Some(court.into()), ..Fields::default() }, "", Some(typed)).is_some();
        passing.split('|').for_each(|typed| assert!(passes(typed), "{typed} does not pass {court}"));
        failing.split('|').for_each(|typed| assert!(!passes(typed), "{typed} passes {court}"));
    }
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
    fn any_name_finds_itself(name in "a\\PC{0,80}|(v|No|U|S|d|cv|Civ|T\\.C\\. Memo|Or|Cranch|at|[0-9]{1,4}|2012|[-:.,()*_ ]){1,14}") {
        let index = NameSearch::new(listing([(name.clone(), Fields::default())]));
        let page = index.search(&SearchRequest { text: name.clone(), ..SearchRequest::default() });
        assert_eq!(names(&page), [Name::new(&name).unwrap().as_str()]);
    }
}

#[test]
fn an_index_that_was_kept_as_bytes_answers_for_a_later_listing_as_a_new_one_does() {
    let ruling = |name: &str, court: &str| {
        (
            name.to_owned(),
            Fields { title: Some("Reyes v. Alder".into()), court: Some(court.into()), ..Fields::default() },
        )
    };
    let earlier = NameSearch::without_texts(listing([ruling("a", "Ohio Ct. App."), ruling("b", "Ohio Ct. App.")]));
    let later = listing([ruling("b", "Ohio Ct. App."), ruling("c", "Ohio"), ruling("d", "Texas")]);
    let kept = NameSearch::from_bytes(&earlier.to_bytes()).unwrap();
    let updated = kept.updated(later.clone());
    let query = SearchRequest { text: "reyes".into(), court: Some("ohio".into()), ..SearchRequest::default() };
    assert_eq!(names(&updated.search(&query)), ["b", "c"]);
    assert!(updated.search(&query) == NameSearch::new(later).search(&query));
    assert!(updated.is_based_on(&kept) && !updated.is_based_on(&earlier));
    assert_eq!(Vec::from_iter(updated.courts()), ["Ohio", "Ohio Ct. App.", "Texas"]);
}

#[test]
fn a_name_is_found_by_the_spelling_that_it_was_uploaded_under() {
    // Normal form C puts these two marks in the other order.
    let typed = "a\u{f71}\u{16ff0}એ".to_owned();
    let index = NameSearch::new(listing([(typed.clone(), Fields::default())]));
    assert_eq!(index.search(&SearchRequest { text: typed, ..SearchRequest::default() }).found, 1);
}

#[test]
fn an_update_misses_none_of_many_changes_although_one_name_changed_in_two_collections() {
    let named = |names: Vec<String>| listing(names.into_iter().map(|name| (name, Fields::default())));
    let many = (0..MOST_CHANGES).map(|at| format!("note-{at}")).chain(["cover".into(), "zebra".into()]);
    let both = named(vec!["cover".into()]).among(&named(many.collect()));
    let updated = NameSearch::new(named(vec!["zebra-crossing".into()])).updated(both.into());
    assert_eq!(names(&updated.search(&SearchRequest { text: "zebra".into(), ..SearchRequest::default() })), ["zebra"]);
}
