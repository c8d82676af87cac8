//! Collections, records, long lists, and building in little memory.

mod support;

use lanternfold_text::{
    Case, Contents, Directory, Document, EVERYBODY, Layout, Question, Scratch, SearchPlan, Text, Unreadable,
};

use self::support::{ALL_KEYS, Index, KeysUpTo, Texts, builder};

const LAYOUT: Layout =
    Layout { block_bytes: 512, score_bits: 8, list_pages: 12, directory_bytes: 200, dealt_from: usize::MAX };

/// Its record is its name and its text.
fn document(collection: u16, serial: u64, name: &str, text: &str) -> Document {
    let (case, extent) = (Case { name: name.into(), ..Case::default() }, Some(Text::new(text).extent().clone()));
    Document { collection, case, serial, extent, record: format!("{name}|{text}").into(), ..Document::default() }
}

fn halves(record: &[u8]) -> (&str, &str) {
    str::from_utf8(record).unwrap().split_once('|').unwrap()
}

fn add(index: &mut Index, memory: usize, documents: impl IntoIterator<Item = Document>, removed: &[(u16, &str)]) {
    let mut builder = builder(memory, true);
    documents.into_iter().for_each(|document| builder.add(&mut index.contents, &document).unwrap());
    removed.iter().for_each(|&(collection, name)| _ = builder.remove(&mut index.contents, collection, name).unwrap());
    index.add_part(builder, LAYOUT, &Texts(|document: &Document| Text::new(halves(&document.record).1)));
}

fn index_of(documents: impl IntoIterator<Item = Document>) -> Index {
    let mut index = Index::default();
    add(&mut index, Scratch::MEMORY, documents, &[]);
    index
}

/// The names in the records of the matches, and whether a list was cut short.
fn ask(index: &Index, question: &Question, chosen: u16, room: usize) -> (Vec<String>, bool) {
    let plan = index.plan(question, chosen, room, &ALL_KEYS).unwrap();
    assert!(plan.blocks.len() <= room);
    answer(index, &plan)
}

fn answer(index: &Index, plan: &SearchPlan) -> (Vec<String>, bool) {
    let ranking = index.rank(plan).unwrap();
    let record = |found| plan.record(found, index.block(plan.block_of_record(found).unwrap()), &ALL_KEYS).unwrap();
    let matches = ranking.found.iter().filter(|found| found.doubt.is_none());
    let mut names = Vec::from_iter(matches.map(|found| halves(&record(found)).0.to_owned()));
    names.sort();
    (names, ranking.is_cut_short)
}

fn search(index: &Index, typed: &str, chosen: u16) -> Vec<String> {
    ask(index, &Question::typed(typed), chosen, 24).0
}

#[test]
fn a_search_covers_everybodys_and_the_chosen_collection_and_small_ones_share_blocks() {
    let index = index_of((0..200).map(|collection| document(collection, 1, &format!("of {collection}"), "A lease.")));
    assert!(index.parts[0].len() < 50 && matches!(index.header.parts[0].directory, Directory::InBlocks(..)));
    assert_eq!(search(&index, "lease", EVERYBODY), ["of 0"]);
    assert_eq!(search(&index, "lease", 137), ["of 0", "of 137"]);
    assert_eq!(search(&index, "lease", 999), ["of 0"]);
    assert_eq!(index.plan(&Question::typed("lease"), 137, 24, &KeysUpTo(136)).err(), Some(Unreadable::Key));
}

#[test]
fn what_a_collection_cites_shows_on_no_other_shelf() {
    let case = |collection, title: &str| {
        let mut document = document(collection, 1, "ruling", "Affirmed.");
        (document.case.title, document.case.year) = (Some(title.into()), Some(2012));
        document.case.court = Some("Supreme Court of the United States".into());
        document
    };
    let brief = document(7, 2, "brief", "See Lafler v. Cooper, 566 U. S. 156 (2012).");
    let index = index_of([case(EVERYBODY, "Lafler v. Cooper"), case(7, "Orr v. Lunt"), brief]);
    let citing = |of, chosen| ask(&index, &Question::citing(of, "ruling", [].into_iter()), chosen, 24).0;
    assert_eq!(citing(EVERYBODY, 7), ["brief"]);
    assert!(citing(7, 7).is_empty() && citing(EVERYBODY, EVERYBODY).is_empty());
    assert!(search(&index, "566 U.S. 156", EVERYBODY).is_empty());
}

#[test]
fn with_records_a_case_is_cited_by_its_citation_though_the_reader_knows_only_its_name() {
    let mut cited = document(EVERYBODY, 1, "ruling", "Affirmed.");
    cited.case.citations.push("566 U.S. 156".into());
    let index = index_of([cited, document(EVERYBODY, 2, "brief", "See 566 U. S. 156.")]);
    assert_eq!(ask(&index, &Question::citing(EVERYBODY, "ruling", [].into_iter()), EVERYBODY, 24).0, ["brief"]);
}

#[test]
fn citers_are_those_of_the_case_that_has_the_name_now_whichever_part_they_are_in() {
    let case = |serial, name, citation: &str, year| {
        let mut document = document(EVERYBODY, serial, name, "Affirmed.");
        document.case =
            Case { title: Some("Orr v. Lunt".into()), year, citations: vec![citation.into()], ..document.case };
        document
    };
    let brief = |page| document(EVERYBODY, page, &format!("of {page}"), &format!("See 12 F.3d {page}."));
    let cases = [case(5, "reused", "12 F.3d 1", None), case(6, "revised", "12 F.3d 4", Some(1990))];
    let mut index = index_of((1..5).map(brief).chain(cases));
    let later = [
        case(7, "reused", "12 F.3d 2", None),
        case(8, "new", "12 F.3d 3", Some(1990)),
        case(9, "revised", "12 F.3d 4", Some(1990)),
    ];
    add(&mut index, Scratch::MEMORY, later, &[]);
    // The main part cannot tell what cites the new one by its parties and year alone.
    for (name, citer, is_cut_short) in [("reused", "of 2", false), ("new", "of 3", true), ("revised", "of 4", false)] {
        let plan = SearchPlan::citing(index.shelves(EVERYBODY, &ALL_KEYS).unwrap(), EVERYBODY, name, &[], 24);
        assert_eq!(answer(&index, &plan), (vec![citer.into()], is_cut_short));
    }
}

/// For a brief with these words, whether it is listed among the citers of a case that its shelf does not know, and whether
/// as a match. It is the same for a newer case and for a collection's.
fn cites_a_stranger(brief: &str) -> Option<bool> {
    let [newer, of_a_collection] = [EVERYBODY, 7].map(|collection| {
        let others = (0..300).map(|at| document(EVERYBODY, 2 + at, &at.to_string(), &format!("a{at} b{at} c{at}")));
        let mut index = index_of(others.chain([document(EVERYBODY, 1, "brief", brief)]));
        let mut ruling = document(collection, 999, "ruling", "Affirmed.");
        let (citations, court) = (vec!["900 U.S. 250".into()], Some("Supreme Court of the United States".into()));
        ruling.case = Case { title: Some("Ann Vale v. Orr".into()), year: Some(1990), citations, court, ..ruling.case };
        add(&mut index, Scratch::MEMORY, [ruling], &[]);
        let plan = SearchPlan::citing(index.shelves(collection, &ALL_KEYS).unwrap(), collection, "ruling", &[], 16);
        assert!(plan.blocks.len() <= 16);
        index.rank(&plan).unwrap().found.pop().map(|found| found.doubt.is_none())
    });
    assert_eq!(newer, of_a_collection);
    newer
}

#[test]
fn a_shelf_that_does_not_know_a_case_lists_what_cites_it_by_its_parties_alone() {
    assert!(cites_a_stranger("See Vale v. Orr, 12 S. Ct. 5 (1990).").is_some());
    assert_eq!(cites_a_stranger("See Vale v. Orr, 12 S. Ct. 5 (1991)."), None);
    assert_eq!(cites_a_stranger("See Kemp v. Orr, 12 S. Ct. 5 (1990)."), None);
    assert_ne!(cites_a_stranger("See Vale v. Orr, 12 F.2d 5 (9th Cir. 1990)."), Some(true));
}

#[test]
#[should_panic = "it is no match"]
fn known_bug_1108_an_older_part_cites_a_case_by_its_parties_alone() {
    assert_eq!(cites_a_stranger("See Vale v. Orr, 12 S. Ct. 5 (1990)."), Some(true), "it is no match");
}

#[test]
fn a_shelf_that_does_not_know_a_case_doubts_what_cites_its_page_with_other_parties() {
    assert_eq!(cites_a_stranger("See Kemp v. Lusk, 900 U.S. 250 (1990)."), Some(false));
    for named in ["Vale v. Orr,", "Orr v. Lusk,", "", "Kemp v. Lusk, 900 U.S. 250 (1990); Vale v. Orr,"] {
        assert_eq!(cites_a_stranger(&format!("See {named} 900 U.S. 250 (1990).")), Some(true), "{named}");
    }
}

#[test]
fn what_cites_a_page_with_other_parties_is_no_match_however_few_blocks_are_left() {
    let others = (0..300).map(|at| document(EVERYBODY, 2 + at, &at.to_string(), &format!("a{at} b{at} c{at}")));
    let brief = document(EVERYBODY, 1, "brief", "See Kemp v. Lusk, 900 F.2d 250 (1990).");
    let (mut index, mut ruling) = (index_of(others.chain([brief])), document(EVERYBODY, 999, "ruling", "Affirmed."));
    let (title, citations) = (Some("Vale v. Orr".into()), vec!["900 F.2d 250".into()]);
    ruling.case = Case { title, year: Some(1990), citations, ..ruling.case };
    add(&mut index, Scratch::MEMORY, [ruling], &[]);
    for room in 1..=16 {
        let plan = SearchPlan::citing(index.shelves(EVERYBODY, &ALL_KEYS).unwrap(), EVERYBODY, "ruling", &[], room);
        assert_eq!(answer(&index, &plan), (Vec::new(), true), "with {room} blocks");
    }
}

#[test]
#[should_panic = "it is taken for a citer"]
fn known_bug_1109_the_parties_of_a_case_that_is_newer_than_the_index_are_compared() {
    let index = index_of([document(EVERYBODY, 1, "brief", "See Kemp v. Lusk, 900 F.2d 250 (1990).")]);
    let (title, citations) = (Some("Vale v. Orr".into()), vec!["900 F.2d 250".into()]);
    let case = Case { name: "ruling".into(), title, year: Some(1990), citations, ..Case::default() };
    let plan =
        SearchPlan::citing(index.shelves(EVERYBODY, &ALL_KEYS).unwrap(), EVERYBODY, "ruling", &case.citations, 16);
    let blocks = Vec::from_iter(plan.blocks.iter().map(|&address| index.block(address)));
    let ranking = plan.rank_citers((EVERYBODY, 2, &case), &blocks, &ALL_KEYS).unwrap();
    assert!(ranking.found.iter().all(|found| found.doubt.is_some()), "it is taken for a citer");
}

#[test]
fn later_parts_hide_what_was_replaced_or_deleted_without_a_listing() {
    let mut index =
        index_of([(0, 1, "a"), (0, 2, "b"), (0, 3, "c"), (5, 1, "a")].map(|it| document(it.0, it.1, it.2, "old")));
    add(&mut index, Scratch::MEMORY, [document(0, 4, "a", "new"), document(0, 5, "d", "new")], &[(0, "b")]);
    add(&mut index, Scratch::MEMORY, [document(0, 6, "b", "newest")], &[(0, "d")]);
    assert_eq!(search(&index, "old", EVERYBODY), ["c"]);
    assert_eq!(search(&index, "old", 5), ["a", "c"]);
    assert_eq!(search(&index, "new newest", EVERYBODY), ["a", "b"]);
    let serials =
        ["a", "b", "c", "d"].map(|name| Contents::find(&mut index.contents, 0, name).unwrap().map(|it| it.serial));
    assert_eq!(serials, [Some(4), Some(6), Some(3), None]);
}

#[test]
fn in_many_runs_nothing_is_lost_and_a_long_list_is_read_as_far_as_there_are_blocks() {
    let text = |number| format!("law {} word{number}", ["rare phrase", "phrase rare", "", "", ""][number as usize % 5]);
    let mut index = Index::default();
    add(&mut index, 4000, (0..9000).map(|number| document(0, number, &number.to_string(), &text(number))), &[]);
    for number in (0..9000).step_by(97) {
        assert_eq!(search(&index, &format!("word{number}"), EVERYBODY), [number.to_string()]);
    }
    let ask = |typed, room| ask(&index, &Question::typed(typed), EVERYBODY, room);
    assert!(matches!(ask("rare", 24), (all, false) if all.len() == 3600));
    assert!(matches!(ask("rare", 1), (some, true) if (500..=512).contains(&some.len())));
    let with_phrase = ask("\"rare phrase\"", 24).0;
    assert!((0..9000).step_by(5).all(|number| with_phrase.binary_search(&number.to_string()).is_ok()));
    assert_eq!(search(&index, "\"rare word8996\"", EVERYBODY), ["8996"]);
    assert!(search(&index, "\"phrase word8996\"", EVERYBODY).is_empty());
}

#[test]
fn documents_are_counted_until_they_have_been_read() {
    let unread = |serial, name| Document { extent: None, is_unread: true, ..document(0, serial, name, "") };
    let count = |index: &Index| index.plan(&Question::typed("lease"), EVERYBODY, 24, &ALL_KEYS).unwrap().unread();
    let mut index = index_of([unread(1, "one"), unread(2, "two"), unread(3, "three")]);
    assert_eq!(count(&index), 3);
    add(&mut index, Scratch::MEMORY, [document(0, 1, "one", "A lease.")], &[(0, "two")]);
    assert_eq!(count(&index), 1);
}

#[test]
fn the_parties_of_a_long_title_are_compared() {
    let mut index = index_of([document(EVERYBODY, 1, "brief", "See Kemp v. Lusk, 900 F.2d 250 (1990).")]);
    let mut ruling = document(EVERYBODY, 2, "ruling", "Affirmed.");
    let (title, citations) = (Some(format!("Vale v. Orr{}", ", Orr".repeat(70))), vec!["900 F.2d 250".into()]);
    ruling.case = Case { title, year: Some(1990), citations, ..ruling.case };
    add(&mut index, Scratch::MEMORY, [ruling], &[]);
    let plan = SearchPlan::citing(index.shelves(EVERYBODY, &ALL_KEYS).unwrap(), EVERYBODY, "ruling", &[], 24);
    assert!(answer(&index, &plan).0.is_empty(), "it is taken for a citer");
}
