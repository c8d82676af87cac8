use super::*;

const IQBAL: &str = "Ashcroft-v-Iqbal_2009_No-07-1015.txt";
const NAMES: [&str; 11] = [
    "ATandT-Mobility-LLC-v-Concepcion_2011_No-09-893.pdf",
    IQBAL,
    "Ashcroft-v-al-Kidd_2011_No-10-98.txt",
    "DeShaney v. Winnebago County, No. 87-154.pdf",
    "Doe-v-Roe_2015_No-1015-07.txt",
    "Smith-v-United-States_1993_No-91-8674.txt",
    "Smithson-v-Ohio_1999_No-98-12.txt",
    "Smyth-v-Ames_1898_No-49.txt",
    "United-States-v-Smith_1991_No-89-1646.txt",
    "Wal-Mart-Stores-Inc-v-Dukes_2011_No-10-277.pdf",
    "housing/O’Brien v. Peña (1:19-cv-01234).pdf",
];

fn hits<const N: usize>(positions: [usize; N]) -> Vec<Hit<'static>> {
    positions.map(|position| Hit { position, name: NAMES[position] }).into()
}

#[track_caller]
fn assert_first(typed: &str, part_of_name: &str) {
    let index = Index::new(NAMES);
    let found = index.search(typed, 5);
    assert!(!found.partial && found.hits.first().is_some_and(|hit| hit.name.contains(part_of_name)), "{found:?}");
}

#[test]
fn word_order_case_and_punctuation_do_not_matter() {
    for typed in ["iqbal ashcroft", "Ashcroft v. Iqbal", "ASHCROFT vs IQBAL", "(2009) iqbal,", IQBAL] {
        assert_first(typed, IQBAL);
    }
}

#[test]
fn small_typos_are_forgiven() {
    for typed in ["ashcorft iqbal", "ashcrof ikbal", "iqbl", "iqball", "aschrofft iqbal", "iqbal ashcor"] {
        assert_first(typed, IQBAL);
    }
}

#[test]
fn a_docket_number_is_found_however_it_is_written() {
    for typed in ["07-1015", "No. 07–1015", "07 1015", "071015", "07-1051", "07-101"] {
        assert_first(typed, IQBAL);
    }
    assert_first("1:19-cv-1234", "Peña");
    assert_first("19cv01234", "Peña");
}

#[test]
fn accents_apostrophes_and_spaces_inside_a_name_are_forgiven() {
    assert_first("obrien pena", "Peña");
    assert_first("o brien", "Peña");
    assert_first("Concepción", "Concepcion");
    assert_first("AT&T", "ATandT");
    assert_first("walmart", "Wal-Mart");
    assert_first("de shaney", "DeShaney");
}

#[test]
fn the_order_typed_tells_two_cases_apart() {
    assert_first("smith v united states", "Smith-v-United");
    assert_first("united states v smith", "States-v-Smith");
}

#[test]
fn whole_words_come_before_beginnings_and_those_before_typos() {
    let index = Index::new(NAMES);
    assert_eq!(index.search("smith", 9).hits, hits([5, 8, 6, 7]));
}

#[test]
fn one_wrong_word_among_several_gives_results_marked_partial() {
    let index = Index::new(NAMES);
    assert_eq!(index.search("ashcroft iqbal pleading", 9), Found { hits: hits([1]), total: 1, partial: true });
    assert_eq!(index.search("ashcroft pleading", 9), Found::default());
    assert_eq!(index.search("zebra v quagga", 9), Found::default());
}

#[test]
fn the_limit_cuts_the_names_and_not_the_total() {
    let index = Index::new(NAMES);
    assert_eq!(index.search("smith", 1), Found { hits: hits([5]), total: 4, partial: false });
    assert_eq!(index.search(" . ", 2), Found { hits: hits([0, 1]), total: NAMES.len(), partial: false });
}

proptest::proptest! {
    #[test]
    fn an_updated_index_answers_like_a_new_one(
        before in proptest::collection::btree_set("[ab1 ]{1,6}", 0..20),
        after in proptest::collection::btree_set("[ab1 ]{1,6}", 0..20),
        typed in "[ab1 ]{0,6}",
    ) {
        let mut updated = Index::new(&before);
        updated.update(&after);
        assert_eq!(updated.search(&typed, 20), Index::new(&after).search(&typed, 20));
    }

    #[test]
    fn a_short_list_is_the_beginning_of_the_long_one(
        names in proptest::collection::btree_set("[ab1 ]{1,12}", 0..40),
        typed in "[ab1 ]{0,8}",
        limit in 0..6usize,
    ) {
        let index = Index::new(&names);
        let mut all = index.search(&typed, names.len());
        all.hits.truncate(limit);
        assert_eq!(index.search(&typed, limit), all);
    }

    #[test]
    fn any_name_finds_itself(name in "\\PC{1,80}") {
        assert_eq!(Index::new([&name]).search(&name, 1).hits, [Hit { position: 0, name: &name }]);
    }
}
