//! Builds small indexes and searches them. `cases.json` pins the format, and `UPDATE_CASES=1` writes it anew.

mod support;

use std::collections::BTreeMap;

use lanternfold_text::{
    Case, Document, Doubt, EVERYBODY, Header, Identity, Layout, Question, Scratch, SearchPlan, Text, find_citations,
    find_phrase, stems,
};
use proptest::prelude::*;
use serde_json::{Value, json};

use self::support::{ALL_KEYS, Index, Texts, builder};

const SUPREME: &str = "Supreme Court of the United States";
const LAYOUT: Layout =
    Layout { block_bytes: 98, score_bits: 8, list_pages: 1, directory_bytes: 1 << 16, dealt_from: usize::MAX };
const BLOCKS_PER_SEARCH: usize = 16;

/// A library's documents by name, each with its serial, and the last serial.
#[derive(Clone, Default)]
struct Shelf(BTreeMap<String, (Case, String, u64)>, u64);

/// A name and its score.
type Hit<'a> = (&'a str, f64, Option<Identity>);

impl Shelf {
    fn put(&mut self, name: &str, text: &str) {
        self.put_as(name, Case::default(), text);
    }

    /// A name keeps its serial, as it does in a listing if its length stays the same.
    fn put_as(&mut self, name: &str, case: Case, text: &str) {
        self.1 += 1;
        let serial = self.0.get(name).map_or(self.1, |old| old.2);
        self.0.insert(name.into(), (case, text.into(), serial));
    }

    fn put_case(&mut self, name: &str, title: &'static str, year: u16, citations: &[&'static str], text: &str) {
        let case = Case {
            title: Some(title.into()),
            court: Some(SUPREME.into()),
            year: Some(year),
            citations: citations.iter().map(|&it| it.into()).collect(),
            ..Case::default()
        };
        self.put_as(name, case, text);
    }

    fn index(&self, layout: Layout) -> Index {
        let mut index = Index::default();
        self.add_changes(&Self::default(), &mut index, layout);
        index
    }

    /// Adds a part to the index of `earlier`.
    fn add_changes(&self, earlier: &Self, index: &mut Index, layout: Layout) {
        let mut builder = builder(Scratch::MEMORY, false);
        for name in earlier.0.keys().filter(|name| !self.0.contains_key(*name)) {
            builder.remove(&mut index.contents, EVERYBODY, name).unwrap();
        }
        for (name, (case, text, serial)) in &self.0 {
            if earlier.0.get(name).is_none_or(|old| old.1 != *text) {
                let (case, extent) = (Case { name: name.clone(), ..case.clone() }, Text::new(text).extent().clone());
                let document = Document { case, serial: *serial, extent: Some(extent), ..Document::default() };
                builder.add(&mut index.contents, &document).unwrap();
            }
        }
        index.add_part(builder, layout, &Texts(|document: &Document| Text::new(&self.0[&document.case.name].1)));
    }

    /// The matches, as a device whose listing is this shelf finds them.
    fn ask(&self, index: &Index, question: &Question) -> (Vec<Hit<'_>>, SearchPlan) {
        self.ask_for(index, question, None)
    }

    fn ask_for(&self, index: &Index, question: &Question, doubt: Option<Doubt>) -> (Vec<Hit<'_>>, SearchPlan) {
        let plan = index.plan(question, EVERYBODY, BLOCKS_PER_SEARCH, &ALL_KEYS).unwrap();
        assert!(plan.blocks.len() <= BLOCKS_PER_SEARCH);
        let names: BTreeMap<u64, &str> = self.0.iter().map(|(name, document)| (document.2, &**name)).collect();
        let found = index.rank(&plan).unwrap().found.into_iter().filter(|it| it.doubt == doubt);
        let mut found: Vec<_> = found.filter_map(|it| Some((*names.get(&it.number)?, it.score, it.identity))).collect();
        found.sort_by(|one, other| other.2.cmp(&one.2).then(other.1.total_cmp(&one.1)).then(one.0.cmp(other.0)));
        (found, plan)
    }

    fn search(&self, index: &Index, typed: &str) -> Vec<&str> {
        self.ask(index, &Question::typed(typed)).0.into_iter().map(|found| found.0).collect()
    }

    fn case_of(&self, index: &Index, typed: &str) -> Option<(&str, Identity)> {
        self.ask(index, &Question::typed(typed)).0.first().and_then(|found| Some((found.0, found.2?)))
    }
}

fn opinions() -> Shelf {
    let mut shelf = Shelf::default();
    let lafler = "Cite as: 566 U. S. ____ (2012). A plea bargain, and the right to counsel in plea bargaining. \
        Strickland v. Washington, 466 U. S. 668 (1984).";
    shelf.put_case("lafler", "Lafler v. Cooper", 2012, &[], lafler);
    shelf.put_case("strickland", "Strickland v. Washington", 1984, &["466 U.S. 668"], "The right of counsel to err.");
    shelf.put_case("smith", "Smith v. United States", 2013, &[], "Cite as: 568 U. S. ____ (2013). A conspiracy.");
    shelf.put(
        "brief",
        "His plea was no bargain, and he was deported despite his right to counsel. Lafler v. Cooper, 566 U. S. 156, \
        163, 132 S. Ct. 1376 (2012); Smith v. United States, 508 U. S. 223 (1993); 466 U. S. 668.",
    );
    shelf.put("slip", "See Lafler v. Cooper, 566 U. S. ___, ___ (2012) (slip op., at 4).");
    shelf.put("scan", "");
    shelf.put("lease", "The notice of eviction.");
    shelf
}

#[test]
fn a_word_that_a_line_broke_is_mended_and_two_words_are_not_joined() {
    assert_eq!(stems("ob\u{ad}\n  tained, de-\nported"), ["obtain", "deport"]);
    assert_eq!(stems("a well-\nknown rule, known well")[1..3], ["well", "known"]);
    assert_eq!(stems("it al\nleged what he alleged")[1], "alleg");
    assert_eq!(stems("turn in\nto be in, to go into")[1..3], ["in", "to"]);
}

#[test]
fn a_phrase_is_found_whichever_way_the_ends_of_its_lines_and_its_footnote_marks_are_meant() {
    for (text, phrase) in [
        ("It survives under the rational-\nbasis test.", "rational-basis test"),
        ("He left with-\nout notice, with the lights out.", "left without notice"),
        ("They ob-\ntained self-\nincriminating state-\nments.", "obtained self-incriminating statements"),
        ("She found a\nway home, and went away.", "found a way home"),
        ("He had a right to counsel² at trial.", "right to counsel at trial"),
        ("He had a right to counsel12 at trial.", "right to counsel at trial"),
        ("It has 40 m² of floor.", "40 m² of floor"),
    ] {
        let mut shelf = opinions();
        shelf.put("paper", text);
        assert_eq!(shelf.search(&shelf.index(LAYOUT), &format!("\"{phrase}\"")), ["paper"], "{phrase}");
    }
}

fn missed<'a>(texts_and_phrases: &[(&str, &'a str)]) -> Vec<&'a str> {
    let is_missed = |(text, phrase): &&(&str, &str)| {
        let mut shelf = opinions();
        shelf.put("paper", text);
        let is_missed = shelf.search(&shelf.index(LAYOUT), &format!("\"{phrase}\"")) != ["paper"];
        assert_eq!(find_phrase(text, phrase).is_empty(), is_missed, "the index and the text disagree on {phrase}");
        is_missed
    };
    texts_and_phrases.iter().filter(is_missed).map(|(_, phrase)| *phrase).collect()
}

#[test]
fn a_phrase_is_found_across_a_break_before_a_capital_a_form_feed_and_a_mark_after_punctuation() {
    let missed = missed(&[
        ("IT IS UNCONSTITU-\nTIONAL AS APPLIED.", "unconstitutional as applied"),
        ("See Mc-\nDonald against Chicago.", "McDonald against Chicago"),
        ("See Mc\u{ad}\nDonald against Boston.", "McDonald against Boston"),
        ("A non-\nIndian ob-\ntained land.", "non-Indian obtained land"),
        ("The guilty ver-\x0cdict stands.", "guilty verdict"),
        ("He had counsel,2 but waived trial.", "counsel, but waived"),
        ("It was “harmless.”12 Nobody ob-\njected.", "harmless. Nobody objected"),
        ("Under the rational-\nbasis test of Art.3 courts defer.", "rational-basis test of Art.3 courts"),
    ]);
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn a_phrase_is_found_across_a_running_head_and_a_mark_that_looks_like_a_decimal() {
    let missed = missed(&[
        ("The guilty ver-\n\x0c2 SMITH v. JONES\ndict stands.", "guilty verdict"),
        ("A Wisconsin-\n\x0cCite as: 571 U. S. ____ (2014)\n3\nOpinion\n\nbased pilot.", "Wisconsin-based pilot"),
        ("A breach of\n——————\n1 See\nthe\nnote\nabove.\n\x0cDissent\nthe warranty.", "breach of the warranty"),
        ("It was un\u{ad}\n1See\nthe\nnote\nabove.\n\x0cDissent\nlawful entry.", "unlawful entry"),
        ("The heating\n- 7 -\n\x0cfailed.", "heating failed"),
        ("It ended in 1984.2 Nobody objected.", "1984. Nobody objected"),
        ("It ended in 1984,112 but nobody objected.", "1984, but nobody objected"),
        ("The Acme™ boiler failed.", "Acme boiler"),
        ("被告Veltrano应支付违约金五万元。", "违约金"),
        ("原告Quillon公司", "Quillon"),
        ("賃貸借契約をガイドに従って解除した。", "ガイド"),
        ("It showed reckless [iv] indifference.", "reckless indifference"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

#[test]
fn a_phrase_is_found_across_the_numbers_of_lines() {
    let missed = missed(&[
        ("11   He was denied effective\n12   assistance at trial.", "effective assistance"),
        ("11\nHe was denied a\n12\nhearing.", "denied a hearing"),
        ("1 He paid the se-\n2\n3 curity deposit of\n4 5 dollars.", "security deposit of 5 dollars"),
        ("It has\n2 rooms and\n3 doors.", "2 rooms and 3 doors"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

#[test]
fn a_phrase_is_found_across_a_mark_after_two_numbers() {
    let missed = missed(&[
        ("It rests on (Rules 12,13)4 alone.", "Rules 12,13 alone"),
        ("See note,4 10.2 Payment.", "note, 10.2 Payment"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

#[test]
fn a_phrase_is_found_across_a_lines_number_whatever_stands_beside_it() {
    let missed = missed(&[
        ("12 The privilege of\n13 “qualified immunity” fails.", "privilege of qualified immunity"),
        ("12 He sues under section\n13 § 1983 of the code.", "section 1983"),
        ("12 Plaintiff Acme Widgets\n13 (Acme) sued.", "Widgets Acme sued"),
        ("12 The jury awarded\n13 $500 in damages.", "awarded 500"),
        ("12 He moves under Rule 12(b)(6) seeking\n13 dismissal now.", "Rule 12(b)(6) seeking dismissal"),
        ("12 He arrived at 10:30 wearing\n13 gloves.", "10:30 wearing gloves"),
        ("12 It was unconsti-\n13 tutional conduct.", "unconstitutional conduct"),
        ("12 It was wanton\r\n13 negligence indeed.", "wanton negligence"),
        ("0012\n 1   Q.  Did you see the yellow\n 2   truck that day?\n 3   A.  Yes.", "yellow truck"),
        ("A cottage,4 having\n2 bedrooms and\n3 porches.", "cottage having 2 bedrooms"),
        ("12 | It was reckless\n13 | driving.", "reckless driving"),
        ("12 He came at 9:17\n13 carrying hats.", "9:17 carrying hats"),
        ("A chalet,4 with\n2 saunas and\n3 porches.", "chalet with 2 saunas"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

fn is_found_by(text: &str, citation: &str) -> bool {
    let mut shelf = opinions();
    shelf.put("paper", text);
    shelf.search(&shelf.index(LAYOUT), citation).contains(&"paper")
}

#[test]
fn a_citations_page_or_volume_is_not_taken_for_a_lines_number() {
    for terry in [
        "1 See Terry v. Ohio, 392 U.S.\n1 (1968).\n2 The State does not dispute this.",
        "1 See Terry v. Ohio, 392 U.S. 1\n(1968).\n2 The State does not dispute this.",
        "See Terry v. Ohio, 392 U.S.\n1, 21 (1968).\n\x0c2\nThe State does not dispute this.",
        "See Terry v. Ohio, 392 U.S.\n1 (1968). The State does not dispute this, and the\n\x0c2\ncourt agreed.",
        "See Terry v. Ohio, 392 U.S.\n1 (1968). The State does not dispute this, and the\n\x0c5\ncourt agreed.",
    ] {
        assert!(is_found_by(terry, "392 U.S. 1") && !is_found_by(terry, "392 U.S. 1968"), "{terry}");
    }
    for title in [18, 28] {
        let harris = format!("See Harris v. Forklift, 510 U.S.\n17 (1993). The statute is\n{title} U.S.C. § 1001.");
        assert!(is_found_by(&harris, "510 U.S. 17") && is_found_by(&harris, "\"510 U.S. 17\""), "{harris}");
        assert!(!is_found_by(&harris, "510 U.S. 1993"), "{harris}");
    }
    let list = "12 U.S. 5, 9\n13 U.S. 7";
    assert!(is_found_by(list, "12 U.S. 5") && is_found_by(list, "13 U.S. 7"));
}

#[test]
fn a_citation_is_found_across_a_pages_end_and_before_a_raised_mark() {
    let notes = "\n——————\n3 The State gave up its other claims, as we said at 45.\n";
    let heads = ["12 ALDER v. REYES\nOpinion of the Court\n", "Cite as: 556 U. S. ____ (2009) 13\n", "12\n"];
    let cited = ["Wilkie v.", "Robbins,", "551", "U.", "S.", "537,", "550", "(2007)."];
    for (foot, head, at) in itertools::iproduct!(["\n", notes], heads, 1..cited.len()) {
        let text =
            format!("We said so in {}{foot}\x0c{head}{} That decides.", cited[..at].join(" "), cited[at..].join(" "));
        let mut shelf = Shelf::default();
        shelf.put("citing", &text);
        shelf.put_case("wilkie", "Wilkie v. Robbins", 2007, &[], "The judgment is reversed.");
        let index = shelf.index(LAYOUT);
        assert!(shelf.search(&index, "551 U.S. 537").contains(&"citing"), "{text}");
        assert_eq!(shelf.ask(&index, &Question::citing(EVERYBODY, "wilkie", std::iter::empty())).0.len(), 1, "{text}");
        assert!(!is_found_by(&text, "45 U.S. 537"), "{text}");
        assert!(foot != notes || !is_found_by(&text, "551 U.S. 12"), "{text}");
    }
    assert!(is_found_by("Miranda, 384 U.S. 436⁴ forbids it.", "384 U.S. 436"));
}

#[test]
fn a_phrase_is_found_from_the_first_word_of_a_footnote() {
    let cases = [
        ("The court agreed.\n13Paternoster found otherwise.", "Paternoster found"),
        ("The court agreed.\n2In Frye we held so.", "in Frye"),
        ("Look at Rule\n10b before suing.", "Rule 10b"),
        ("1\nHe fell ill and sued\n2\n3M Company at once.\n3\nIt paid.", "sued 3M Company"),
        ("The Chapter\n93A claims² fail.", "Chapter 93A claims"),
    ];
    assert_eq!(missed(&cases), [""; 0]);
}

#[test]
fn a_phrase_is_found_across_markup_and_a_star_page() {
    let missed = missed(&[
        ("<p>See <i>Miranda</i> v. <em>Arizona</em>.</p>", "Miranda v. Arizona"),
        ("It was a custodial *445 interrogation.", "custodial interrogation"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

#[test]
fn a_lines_number_is_not_taken_for_a_citations_page() {
    let pleading = "12 See Quagga v. Zebra, 384 U.S.\n13 436 (1966).";
    assert!(is_found_by(pleading, "384 U.S. 436") && !is_found_by(pleading, "384 U.S. 13"), "the citation is misread");
}

#[test]
fn a_lines_number_is_not_taken_for_a_citations_volume() {
    assert!(is_found_by("12 See Quagga v. Zebra, 384\n13 U.S. 436 (1966).", "384 U.S. 436"), "the citation is missed");
}

#[test]
fn no_phrase_is_made_of_a_part_of_a_number_of_a_broken_word_or_of_distant_lines() {
    let cases = [
        ("He owns 1.5 acres.", "1 acres"),
        ("He paid 1,000 dollars.", "1 dollars"),
        ("The lieu\u{ad}\ntenant left.", "tenant left"),
        ("The heating\nworked\nand\nnever\nonce\x0cfailed.", "heating failed"),
        ("The heating\n\x0cHead\nworked well through most winters but never\nfailed.", "heating failed"),
        ("See Dale against the State,\n556 U. S. 1.\nSo\nwe\nhold the\x0claw void.", "State law"),
    ];
    assert_eq!(missed(&cases).len(), cases.len());
}

#[test]
fn a_phrase_is_found_across_a_mark_after_a_space_and_in_a_footnote_that_goes_on() {
    let missed = missed(&[
        ("He had counsel 2 at trial.\n2 See the docket.", "counsel at trial"),
        ("He had a lawyer [3] at trial.", "lawyer at trial"),
        (
            "We\nagree.\n——————\n1 On the hearsay\n\x0cSo\nthe\nbody\ngoes\non\nhere.\n——————\nrule, see above.",
            "hearsay rule",
        ),
        ("We\nagree.\n1 On the hearsay\n\x0cSo\nthe\nbody\ngoes\non\nhere.\nrule, see above.", "hearsay rule"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

#[test]
#[should_panic = "it is no match"]
fn known_bug_400_a_phrase_is_found_across_a_mark_whose_note_is_not_there() {
    assert!(missed(&[("He had counsel 2 at trial.", "counsel at trial")]).is_empty(), "it is no match");
}

#[test]
fn a_phrase_that_no_reading_has_in_a_row_is_a_near_miss_and_is_not_denied() {
    for (text, phrase) in [
        ("He had counsel 2 at trial.", "\"counsel at trial\""),
        ("We\nagree.\n1 On the hearsay\n\x0cSo\nthe\nbody\ngoes\non\nhere\nrule, see above.", "\"hearsay rule\""),
    ] {
        let mut shelf = opinions();
        shelf.put("paper", text);
        let (near, _) = shelf.ask_for(&shelf.index(LAYOUT), &Question::typed(phrase), Some(Doubt::Apart));
        assert_eq!(Vec::from_iter(near.iter().map(|hit| hit.0)), ["paper"], "{phrase}");
    }
}

#[test]
fn a_word_is_found_that_touches_a_struck_one() {
    let missed = missed(&[
        ("Then [struck out: he]Okafor shall pay.", "Okafor shall pay"),
        ("It is due to Ms. Wu[struck out: Smith] today.", "due to Ms. Wu"),
        ("Then [struck out: [t]hey or I]Ng signs, and [r]etaliates.", "Ng signs and retaliates"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}

#[test]
fn a_word_is_found_with_or_without_its_brackets_its_foreign_letters_and_its_apostrophe() {
    for (written, plain) in [
        ("[r]etaliatory eviction offends policy", "retaliatory eviction offends policy"),
        ("[t]he [l]essor impose[s] strict penalt[ies]", "the lessor imposes strict penalties"),
        ("[the d]efendant judg[]ment", "defendant judgment"),
        ("Herr Weiß of Große Straße", "Herr Weiss of Grosse Strasse"),
        ("Søren Łukasz Đặng Þór Æbelø Işık", "Soren Lukasz Dang Thor Aebelo Isik"),
        ("land in Hawaiʻi escheats", "land in Hawaii escheats"),
        ("land in Hawaiʻi escheats", "land in Hawai'i escheats"),
        ("Mr. O’Brien testified", "Mr. OBrien testified"),
        ("Иванов testified", "Ivanov testified"),
    ] {
        assert_eq!(missed(&[(written, plain), (&format!("the {plain}"), written)]), [""; 0]);
    }
    assert_eq!(
        missed(&[
            ("A “[w]ell-\nknown rule”", "well-known rule"),
            ("[c]ounsel12 erred", "counsel erred"),
            ("de l’homme libre", "homme libre")
        ]),
        [""; 0]
    );
    let others = [("an [un]lawful entry", "lawful entry"), ("we'll drill", "well drill"), ("北京 court", "背景 court")];
    assert_eq!(missed(&others).len(), others.len());
}

#[test]
fn a_statute_is_found_however_its_code_is_spelled() {
    let spellings = [
        [
            "15 U.S.C. § 1692g",
            "15 USC 1692g",
            "15 U. S. C. A. §1692g",
            "15 U.S. Code Section 1692g",
            "15 USCS sec. 1692g",
        ],
        [
            "8 C.F.R. § 1003.23",
            "8 CFR 1003.23",
            "8 C. F. R. §§ 1003.23",
            "8 cfr §1003.23",
            "8 Code of Federal Regulations 1003.23",
        ],
        [
            "9 N.Y.C.R.R. § 2524.2",
            "9 NYCRR 2524.2",
            "9 N. Y. C. R. R. 2524.2",
            "9 n.y.c.r.r. 2524.2",
            "9 NYCRR §2524.2",
        ],
    ];
    for (text, typed) in spellings.iter().flat_map(|all| itertools::iproduct!(all, all)) {
        assert_eq!(missed(&[(&format!("It arises under {text}, as we said."), typed)]), [""; 0], "{text}");
    }
    assert_eq!(missed(&[("See 15 U.S.C. § 1692g and 8 C.F.R. § 12.", "8 USC 1692g")]).len(), 1);
}

#[test]
fn a_phrase_is_placed_in_its_text_without_the_footnote_and_the_head_that_it_crosses() {
    let text = "Plea offers lapse. He is owed effective assis-\n——————\n2 See below.\n\x0c4 ORR v. LUNT\ntance of counsel.³ No plea offer came.";
    let pieces = |phrase| {
        let found = find_phrase(text, phrase).into_iter();
        Vec::from_iter(found.map(|ranges| Vec::from_iter(ranges.into_iter().map(|range| &text[range])).join("|")))
    };
    assert_eq!(pieces("effective assistance of counsel. No"), ["effective assis|tance of counsel|No"]);
    assert_eq!(pieces("plea offered"), ["Plea offers", "plea offer"]);
    assert!(pieces("offers plea").is_empty() && pieces("…").is_empty());
}

#[test]
fn scores_are_those_of_bm25() {
    let mut shelf = Shelf::default();
    shelf.put("a", "plea plea court");
    shelf.put("b", "pleas court court court court court");
    shelf.put("c", "court court court");
    let rarity = (1.0_f64 + 1.5 / 2.5).ln();
    let expected = [("a", 2.0 / (2.0 + 1.2 * (0.25 + 0.75 * 0.75))), ("b", 1.0 / (1.0 + 1.2 * (0.25 + 0.75 * 1.5)))];
    let (found, _) = shelf.ask(&shelf.index(LAYOUT), &Question::typed("Plea"));
    assert_eq!(found.len(), 2);
    for ((name, score, _), (expected_name, factor)) in found.into_iter().zip(expected) {
        assert!(name == expected_name && (score - rarity * factor).abs() < 0.002, "{name} {score}");
    }
}

#[test]
fn a_phrase_needs_its_words_in_order() {
    let shelf = opinions();
    let index = shelf.index(LAYOUT);
    assert_eq!(shelf.search(&index, "plea bargain"), ["lafler", "brief"]);
    assert_eq!(shelf.search(&index, "\"plea bargain\""), ["lafler"]);
    assert!(shelf.search(&index, "\"plea bargains\"").is_empty());
    assert_eq!(shelf.ask_for(&index, &Question::typed("\"plea bargains\""), Some(Doubt::Apart)).0[0].0, "lafler");
    assert_eq!(shelf.search(&index, "\"right of counsel\""), ["strickland"]);
    assert!(shelf.search(&index, "\"bargain plea\"").is_empty());
}

fn near_misses<'a>(shelf: &'a Shelf, index: &Index, typed: &str) -> Vec<&'a str> {
    shelf.ask_for(index, &Question::typed(typed), Some(Doubt::Apart)).0.into_iter().map(|hit| hit.0).collect()
}

#[test]
fn a_match_has_all_of_a_phrase_and_a_document_with_only_its_pieces_is_a_near_miss() {
    for (phrase, pieces) in [
        ("with prejudice", "Dismissed with costs, and without prejudice."),
        ("not guilty", "He is guilty, is he not?"),
        ("at will", "At noon he will go, at willing pace."),
        ("subject to", "The subject went to court."),
        ("no probable cause", "No probable heir had probable cause."),
        ("to be or not to be", "To be or not to go, or not to do, be it so."),
        ("the court of appeals", "The court of claims is no court of appeals."),
        ("§ 1983 claim", "His 1983 claim fails under § 7."),
    ] {
        let mut shelf = Shelf::default();
        shelf.put("whole", &format!("It says {phrase} here."));
        shelf.put("pieces", pieces);
        let (index, typed) = (shelf.index(LAYOUT), format!("\"{phrase}\""));
        assert_eq!([shelf.search(&index, &typed), near_misses(&shelf, &index, &typed)], [["whole"], ["pieces"]]);
    }
}

#[test]
fn a_section_is_found_however_it_is_named_and_its_number_alone_is_a_near_miss() {
    let sections = ["§1983", "Section 1983", "42 USC 1983", "§§ 1981(a), 1983 and 1985", "1 under §\n2 1983 it fails"];
    let mut shelf = Shelf::default();
    sections.iter().for_each(|text| shelf.put(text, text));
    shelf.put("year", "Restatement §§ 4, 5 (1983). See § 6, 1983 edition.");
    let index = shelf.index(LAYOUT);
    for typed in ["§1983", "§ 1983", "\"§1983\""] {
        assert_eq!((shelf.search(&index, typed).len(), near_misses(&shelf, &index, typed)), (5, vec!["year"]));
    }
}

#[test]
fn a_citation_finds_its_case_only_where_all_that_is_known_agrees() {
    let mut shelf = opinions();
    let index = shelf.index(LAYOUT);
    assert_eq!(shelf.case_of(&index, "566 U.S. 156"), Some(("lafler", Identity::Inferred)));
    assert_eq!(shelf.case_of(&index, "132 s ct 1376"), Some(("lafler", Identity::Inferred)));
    assert_eq!(shelf.case_of(&index, "466 U.S. 668"), Some(("strickland", Identity::Given)));
    assert_eq!(shelf.case_of(&index, "508 U.S. 223"), None, "the Smith of 1993 is not that of 2013");

    shelf.put("other volume", "Smith v. United States, 569 U. S. 1 (2013).");
    shelf.put("other court", "Smith v. United States, 700 F. 3d 1 (CA9 2013).");
    shelf.put("a tie", "Lafler v. Cooper, 566 U. S. 999 (2012).");
    let index = shelf.index(LAYOUT);
    for typed in ["569 U.S. 1", "700 F.3d 1", "566 U.S. 999", "566 U.S. 156"] {
        assert_eq!(shelf.case_of(&index, typed), None, "{typed}");
    }
}

#[test]
fn a_case_is_cited_by_its_parties_or_by_its_citation() {
    let shelf = opinions();
    let index = shelf.index(LAYOUT);
    let citing = |name, citations: &[&str]| {
        let (found, _) = shelf.ask(&index, &Question::citing(EVERYBODY, name, citations.iter().copied()));
        found.into_iter().map(|found| found.0).collect::<std::collections::BTreeSet<_>>()
    };
    assert_eq!(citing("lafler", &[]), ["brief", "slip"].into());
    assert_eq!(citing("strickland", &["466 U.S. 668"]), ["brief", "lafler"].into());
    assert_eq!(citing("smith", &[]), [].into());
}

fn citing<'a>(shelf: &'a Shelf, name: &str, doubt: Option<Doubt>) -> Vec<&'a str> {
    let question = Question::citing(EVERYBODY, name, shelf.0[name].0.citations.iter().map(String::as_str));
    shelf.ask_for(&shelf.index(LAYOUT), &question, doubt).0.into_iter().map(|hit| hit.0).collect()
}

#[test]
fn a_slip_opinion_is_cited_by_its_docket_number_and_any_across_a_mails_quoted_line() {
    for (cited, is_match) in [
        ("Alder v. Reyes, No. 08-1 (U.S. Mar. 31, 2010).", true),
        ("“So.” Alder v. Reyes, No. 08-1, slip op. at 7–8 n.6 (U.S. Mar. 31, 2010) [page 1]", true),
        ("> It is that of Alder v. Reyes, 559\n> U.S. 356 (2010), which binds.", true),
        ("> It is that of Alder v.\n> Reyes, 559 U.S. 356\n> (2010), which binds.", true),
        ("Alder v. Reyes, No. 09-7 (U.S. 2010).", false),
        ("Alder v. Reyes, No. 09-7 (U.S. Oct. 4, 2010).", false),
        ("Alder v. Reyes, No. 07-55 (9th Cir. Jan. 4, 2010).", false),
        ("Alder v. Reyes, No. 08-1 (U.S. Mar. 31, 2009).", false),
    ] {
        let mut shelf = Shelf::default();
        let (title, court) = (Some("Alder v. Reyes".into()), Some(SUPREME.into()));
        shelf.put_as(
            "ruling",
            Case { title, court, year: Some(2010), day: Some((3, 31)), ..Case::default() },
            "Affirmed.",
        );
        shelf.put("brief", cited);
        assert_eq!(citing(&shelf, "ruling", None) == ["brief"], is_match, "{cited}");
    }
}

#[test]
fn each_copy_of_a_ruling_is_cited_and_two_rulings_of_one_name_are_only_near_misses() {
    let case = |docket, day| Case {
        title: Some("Orr v. Lunt".into()),
        court: Some(SUPREME.into()),
        year: Some(2014),
        docket,
        day,
        ..Case::default()
    };
    for (other, text, are_copies) in [
        (case(Some("No. 12-77".into()), Some((5, 27))), "Reversed, as revised.", true),
        (case(None, None), "Reversed.", true),
        (case(None, None), "Affirmed.", false),
        (case(Some("12-78".into()), Some((5, 27))), "Affirmed.", false),
        (case(Some("12-77".into()), Some((10, 6))), "The decree is entered.", false),
    ] {
        let mut shelf = Shelf::default();
        shelf.put_as("one", case(Some("12-77".into()), Some((5, 27))), "Reversed.");
        shelf.put_as("other", other, text);
        shelf.put("brief", "See Orr v. Lunt, 572 U. S. 701 (2014).");
        for name in ["one", "other"] {
            assert_eq!(citing(&shelf, name, (!are_copies).then_some(Doubt::Namesake)), ["brief"], "{text}");
        }
        assert_eq!(shelf.search(&shelf.index(LAYOUT), "572 U.S. 701").len(), if are_copies { 3 } else { 1 }, "{text}");
    }
}

#[test]
fn a_namesake_of_another_court_is_not_this_case_and_one_of_an_unknown_court_is_a_near_miss() {
    for (court, own, cited, expected) in [
        ("Supreme Court of Ohio", "2019-Ohio-77", "155 Ohio St.3d 10 (2019)", Some(true)),
        ("Supreme Court of Ohio", "2019-Ohio-77", "120 N.E.3d 5, 2019-Ohio-77", Some(true)),
        ("Supreme Court of Ohio", "2019-Ohio-77", "310 Kan. 44 (2019)", Some(false)),
        ("Supreme Court of Ohio", "2019-Ohio-77", "440 P.3d 1, 310 Kan. 44 (2019)", Some(false)),
        ("Supreme Court of Ohio", "2019-Ohio-77", "155 Ohio St.3d 10, 2019-Ohio-900", Some(false)),
        ("Supreme Court of Ohio", "2019-Ohio-77", "120 N.E.3d 5 (2019)", None),
        ("2d Cir.", "900 F.3d 12", "312 F. Supp. 3d 400 (S.D.N.Y. 2019)", Some(false)),
        ("2d Cir.", "900 F.3d 12", "2019 WL 44 (2d Cir. Jan. 10, 2019)", Some(true)),
        ("2d Cir.", "900 F.3d 12", "2019 WL 44 (2d Cir. Oct. 2, 2019)", None),
        ("", "2019 IL 118441", "63 Cal. 4th 200 (2019)", Some(false)),
        ("", "unreported", "63 Cal. 4th 200 (2019)", None),
    ] {
        let (title, court, year, day) = (Some("State v. Marrow"), Some(court), Some(2019), Some((1, 10)));
        let mut shelf = Shelf::default();
        shelf.put_as(
            "ruling",
            Case {
                title: title.map(Into::into),
                court: court.map(Into::into),
                year,
                day,
                citations: vec![own.into()],
                ..Case::default()
            },
            "Affirmed.",
        );
        shelf.put("brief", &format!("See State v. Marrow, {cited}."));
        let listed = [None, Some(Doubt::Namesake)].map(|doubt| citing(&shelf, "ruling", doubt) == ["brief"]);
        assert_eq!(listed, [expected == Some(true), expected.is_none()], "{cited}");
        let inferred = shelf.case_of(&shelf.index(LAYOUT), &find_citations(cited)[0].written);
        assert_eq!(inferred, (expected == Some(true)).then_some(("ruling", Identity::Inferred)), "{cited}");
    }
}

#[test]
fn a_page_of_a_table_means_a_case_only_with_its_parties() {
    for (own, text, expected) in [
        ("61 Misc. 3d 141(A)", "Vale v Orr, 61 Misc 3d 141[A]", Some(true)),
        ("61 Misc. 3d 141(A)", "Kemp v. Lusk, 61 Misc 3d 141(A), 2018 NY Slip Op 51702(U)", None),
        ("61 Misc. 3d 141(A)", "Kemp v. Lusk, 61 Misc 3d 141[B]", Some(false)),
        ("61 Misc. 3d 141", "Kemp v. Lusk, 61 Misc 3d 141(A)", Some(false)),
        ("2018 NY Slip Op 51702(U)", "61 Misc 3d 141(A), 2018 NY Slip Op 51702(U)", Some(true)),
        ("900 F.2d 250 (Table)", "Kemp v. Lusk, 900 F.2d 250 (4th Cir. 1990)", None),
        ("900 F.2d 250", "Kemp v. Lusk, 900 F.2d 250, 1990 WL 4 (4th Cir. 1990) (unpublished table decision)", None),
        ("900 F.2d 250", "Vale v. Orr, 900 F.2d 250 (4th Cir. 1990) (table)", Some(true)),
        ("900 F.2d 250", "900 F.2d 250 (4th Cir. 1990) (reading the table of fees)", Some(true)),
    ] {
        let mut shelf = Shelf::default();
        shelf.put_as(
            "ruling",
            Case { title: Some("Vale v. Orr".into()), citations: vec![own.into()], ..Case::default() },
            "Affirmed.",
        );
        shelf.put("brief", &format!("See {text}."));
        let listed = [None, Some(Doubt::Namesake)].map(|doubt| citing(&shelf, "ruling", doubt) == ["brief"]);
        assert_eq!(listed, [expected == Some(true), expected.is_none()], "{text}");
    }
}

#[test]
fn a_page_of_a_table_that_nothing_marks_means_a_case_only_with_its_parties() {
    let mut shelf = Shelf::default();
    let case = Case { title: Some("Vale v. Orr".into()), citations: vec!["900 F.2d 250".into()], ..Case::default() };
    shelf.put_as("ruling", case, "Affirmed.");
    shelf.put("brief", "See Kemp v. Lusk, 900 F.2d 250 (4th Cir. 1990).");
    assert!(citing(&shelf, "ruling", None).is_empty(), "it was taken for another case on its page");
}

#[test]
fn a_macintosh_text_with_one_accent_is_read_or_called_garbled() {
    let decoded = lanternfold_text::decode(b"Mart\x92n v. Ash\r").unwrap();
    assert!(decoded.text.contains("Martín") || decoded.garbled_word().is_some(), "it was misread in silence");
}

#[test]
fn a_macintosh_accent_does_not_pass_for_the_end_of_a_quote_that_never_began() {
    let is_garbled = |file: &[u8]| lanternfold_text::decode(file).unwrap().garbled_word().is_some();
    assert!(is_garbled(b"Firme aqu\x92\r") && is_garbled(b"Vive all\x92.\r"));
    assert!(is_garbled(b"Firme as\x92\r") && is_garbled(b"S\x92, lo recib\x92.\r") && is_garbled(b"Yo lo ped\x92\r"));
    assert!(!is_garbled(b"He said \x92good\x92.\r") && !is_garbled(b"Goin\x92 to Tver\x92 for Rios\x92 ol\x92 car\r"));
    assert!(is_garbled(b"El \x92ndice, aqu\x92\r") && !is_garbled(b"Kovac\x92 lease with Acme Inc\x92\r"));
    assert!(!is_garbled(b"He said \x91that is all\x92.\r") && !is_garbled(b"The tenants\x92 rent\r"));
}

#[test]
fn a_macintosh_accent_does_not_pass_for_a_possessive_after_a_spanish_word() {
    let is_garbled = |file: &[u8]| lanternfold_text::decode(file).unwrap().garbled_word().is_some();
    assert!(is_garbled(b"Vive en Par\x92s\r") && is_garbled(b"Sale del pa\x92s.\r"), "it was misread in silence");
    assert!(!is_garbled(b"It is Sol\x92s, or my pa\x92s\r") && !is_garbled(b"Juan de Soto\x92s en McDonald\x92s\r"));
}

#[test]
#[should_panic = "it was misread in silence"]
fn known_bug_1118_a_macintosh_accent_passes_for_an_apostrophe() {
    let decoded = lanternfold_text::decode(b"We met Sol\x92s\r").unwrap();
    assert!(decoded.text.contains("Solís") || decoded.garbled_word().is_some(), "it was misread in silence");
}

#[test]
fn signs_of_no_width_split_no_word_and_lose_none() {
    for unseen in ["\u{ad}", "\u{200b}", "\u{200c}", "\u{200d}", "\u{2060}", "\u{feff}", "\u{200e}", "\u{ad}\u{200b}"] {
        let (clean, text) = ("wrongful eviction of 1983", "wrong|ful e|vic|tion of 19|83".replace('|', unseen));
        let mut shelf = Shelf::default();
        shelf.put("clean", clean);
        shelf.put("pasted", &text);
        let index = shelf.index(LAYOUT);
        for typed in [clean, &text] {
            assert_eq!(shelf.search(&index, &format!("\"{typed}\"")), ["clean", "pasted"], "{unseen:?}");
            assert_eq!(find_phrase(&text, typed).len(), 1);
        }
        let mut name = Vec::new();
        lanternfold_text::split_name(&format!("Casta{unseen}ñeda"), |word, _| name.push(word.to_owned()));
        assert_eq!(name, ["castaneda"], "{unseen:?}");
        shelf.put_case("ruling", "Castañeda v. Partida", 2011, &[], "Reversed.");
        shelf.put("brief", &format!("See Casta{unseen}ñeda v. Par{unseen}tida, 565 U. S. 1 (2011)."));
        assert_eq!(citing(&shelf, "ruling", None), ["brief"], "{unseen:?}");
    }
    let mut shelf = Shelf::default();
    shelf.put("parted", "Smith\u{200b}Jones ผม\u{200b}มา\u{200b}จาก\u{200b}ไทย\u{200b}เอง");
    for typed in ["Jones", "\"Smith Jones\"", "มา", "\"มา\u{200b}จาก\u{200b}ไทย\u{200b}เอง\""]
    {
        assert_eq!(shelf.search(&shelf.index(LAYOUT), typed), ["parted"], "{typed}");
    }
}

fn is_a_citer(text: &str) -> bool {
    let mut shelf = Shelf::default();
    shelf.put_case("ruling", "Cavazos v. Whitmore", 2011, &[], "Reversed.");
    shelf.put("brief", text);
    citing(&shelf, "ruling", None) == ["brief"]
}

#[test]
#[should_panic = "it is not listed"]
fn known_bug_1107_a_name_is_broken_without_a_hyphen() {
    assert!(is_a_citer("See Cavazos v. Whit-\nmore, 565 U. S. 1 (2011)."));
    assert!(is_a_citer("See Cavazos v. Whit\nmore, 565 U. S. 1 (2011)."), "it is not listed");
}

#[test]
#[should_panic = "it is not listed"]
fn known_bug_1107_a_dash_stands_for_a_blank_page() {
    assert!(is_a_citer("See Cavazos v. Whitmore, 565 U. S. ___ (2011)."));
    assert!(is_a_citer("See Cavazos v. Whitmore, 565 U. S. — (2011)."), "it is not listed");
}

#[test]
fn a_title_with_first_names_or_an_agency_written_out_is_cited_by_its_short_form() {
    for (title, cited, other) in [
        ("Federal Communications Commission v. Fox Television", "FCC v. Fox Television", "FTC v. Fox Television"),
        (
            "Hosanna School v. Equal Employment Opportunity Commission",
            "Hosanna School v. EEOC",
            "Hosanna School v. EPA",
        ),
        ("Javier Cavazos v. Shirley Ree Smith", "Cavazos v. Smith", "Cavazos v. Ree"),
        ("David Bobby v. Robert J. Van Hook", "Bobby v. Van Hook", "Bobby v. Bies"),
        ("Burlington Northern Railway Co. v. Orr", "Burlington N. R. Co. v. Orr", "Norfolk S. R. Co. v. Orr"),
    ] {
        let mut shelf = Shelf::default();
        shelf.put_case("ruling", title, 2011, &[], "Reversed.");
        shelf.put("brief", &format!("See {cited}, 565 U. S. 1 (2011)."));
        shelf.put("other", &format!("See {other}, 565 U. S. 70 (2011)."));
        assert_eq!(citing(&shelf, "ruling", None), ["brief"], "{title}");
    }
}

#[test]
fn a_companion_case_and_a_blank_page_mean_the_ruling_of_that_volume() {
    let mut shelf = Shelf::default();
    shelf.put_case(
        "opinion",
        "Orr v. Lunt",
        2015,
        &[],
        "Cite as: 574 U. S. ____ (2015). See Pike v. Dunn, post, p. ___.",
    );
    shelf.put_case("decree", "Orr v. Lunt", 2015, &[], "Cite as: 575 U. S. ____ (2015).");
    shelf.put_case("pike", "Pike v. Dunn", 2015, &[], "Cite as: 574 U. S. ____ (2015). See Orr v. Lunt, ante, at 4.");
    shelf.put_case(
        "later",
        "Ames v. Roe",
        2015,
        &[],
        "Cite as: 576 U. S. ____. Orr v. Lunt, 574 U. S. ___, ___ (2015).",
    );
    let mut of_opinion = citing(&shelf, "opinion", None);
    of_opinion.sort();
    assert_eq!(of_opinion, ["later", "pike"]);
    assert_eq!(citing(&shelf, "pike", None), ["opinion"]);
    assert!(citing(&shelf, "decree", None).is_empty());
}

#[test]
fn a_case_is_cited_in_any_spelling_of_its_citation_and_an_unknown_one_is_said_to_be() {
    for (stored, written, is_understood) in [
        ("44 Wash. App. 7", "44 Wn. App. 7, 9", true),
        ("2012-NMCA-008", "2012 NMCA 8, ¶ 3", true),
        ("140 Haw. 71", "140 Hawaiʻi 71", true),
        ("135 Nev. Adv. Op. 41", "135 Nev., Adv. Op. 41", true),
        ("512 F. App'x 33", "512 F. App`x 33", true),
        ("640 F.3d 118", "640 \u{200b}F.3d \u{200b}118", true),
        ("83 Ill. 154", "80 Ill. 423; Barge v. Pier, 83 id. 154", true),
        ("17 U.S. 316", "4 Wheat. 316", true),
        ("7 Quill. Rep. 12", "7 Quill.Rep. *3 12", false),
    ] {
        let mut shelf = Shelf::default();
        shelf.put_as("cited", Case { citations: vec![stored.into()], ..Case::default() }, "Affirmed.");
        shelf.put("brief", &format!("See {written}."));
        let (found, plan) =
            shelf.ask(&shelf.index(LAYOUT), &Question::citing(EVERYBODY, "cited", [stored].into_iter()));
        assert_eq!((found.len(), plan.not_understood.is_empty()), (1, is_understood), "{stored}");
    }
}

fn numbered(numbers: impl IntoIterator<Item = u32>) -> Shelf {
    let mut shelf = Shelf::default();
    for number in numbers {
        // Serials have gaps, and outgrow 32 bits.
        shelf.1 = u64::from(u32::MAX) - 900 + 3 * u64::from(number);
        shelf.put(&format!("case {number}"), &format!("word{number} law"));
    }
    shelf
}

#[test]
fn deletions_and_imports_hide_no_other_document_and_give_no_wrong_one() {
    let index = numbered(0..3000).index(Layout { block_bytes: 1 << 14, ..LAYOUT });
    for (gone, new) in [(0, 0), (20, 20), (0, 3000), (1500, 1500)] {
        let later = numbered(gone..3000 + new);
        assert_eq!(later.search(&index, "law").len(), 3000 - gone as usize);
        let last_serial = later.ask(&index, &Question::typed("")).1.last_serial(EVERYBODY);
        assert_eq!(later.0.values().filter(|document| document.2 > last_serial).count(), new as usize);
        for number in (0..3000).step_by(37) {
            let expected = Vec::from_iter((number >= gone).then(|| format!("case {number}")));
            assert_eq!(later.search(&index, &format!("word{number}")), expected);
        }
    }
}

#[test]
fn a_name_that_is_used_again_is_not_found_by_the_words_that_it_had() {
    let mut shelf = opinions();
    let index = shelf.index(LAYOUT);
    shelf.0.remove("lease");
    shelf.put("lease", "Something else.");
    assert!(shelf.search(&index, "eviction").is_empty());
}

#[test]
fn the_recent_part_has_what_was_added_or_replaced_and_the_main_part_keeps_the_rest() {
    let mut index = numbered(0..60).index(LAYOUT);
    let mut later = numbered(20..90);
    later.put("case 30", "replaced");
    later.add_changes(&numbered(0..60), &mut index, LAYOUT);
    for number in 0..90 {
        let expected = Vec::from_iter((number >= 20 && number != 30).then(|| format!("case {number}")));
        assert_eq!(later.search(&index, &format!("word{number}")), expected);
    }
    assert_eq!(later.search(&index, "replaced"), ["case 30"]);
}

proptest! {
    #[test]
    fn no_text_makes_the_indexer_or_a_question_panic(text in r#"(v\. |566 |U\. S\. |___ |\(2012\) |Cite as: |a-\n|"|\PC){0,40}"#) {
        let mut shelf = opinions();
        shelf.put("hostile", &text);
        shelf.search(&shelf.index(LAYOUT), &text);
    }

    #[test]
    fn no_damage_to_an_index_makes_a_search_panic(damage in prop::collection::vec(any::<(usize, usize, u8)>(), 1..200)) {
        let shelf = opinions();
        let mut index = shelf.index(LAYOUT);
        let mut header = index.header.seal(&ALL_KEYS).unwrap();
        let (_, at, byte) = damage[0];
        let at = at % header.len();
        header[at] = byte;
        index.header = Header::open(&header, &ALL_KEYS).unwrap_or(index.header);
        for (block, at, byte) in damage {
            let block = block % index.parts[0].len();
            let block = &mut index.parts[0][block];
            // The seal is spared, as a hostile indexer would spare it.
            let at = at % (block.len() - 2);
            block[at] = byte;
        }
        let question = Question::typed("\"plea bargain\" counsel 566 U.S. 156");
        _ = index.plan(&question, EVERYBODY, BLOCKS_PER_SEARCH, &ALL_KEYS).and_then(|plan| index.rank(&plan));
    }
}

#[test]
fn the_shared_cases_hold() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/cases.json");
    let recorded: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let mut cases = recorded.clone();
    for case in cases["words"].as_array_mut().unwrap() {
        case["stems"] = json!(stems(case["text"].as_str().unwrap()).join(" "));
    }
    for case in cases["citations"].as_array_mut().unwrap() {
        case["citations"] = json!(Vec::from_iter(
            find_citations(case["text"].as_str().unwrap()).into_iter().filter_map(|it| it.citation?.key())
        ));
    }

    // The list of `the` is cut short. There is a recent part, and the listing has moved on since that too.
    let mut shelf = opinions();
    (0..250).for_each(|number| {
        shelf.put(&format!("filler {number}"), &("the ".repeat(1 + number % 5) + &number.to_string()))
    });
    let (mut index, earlier) = (shelf.index(LAYOUT), shelf.clone());
    shelf.put("lease", "The tenant had the notice.");
    shelf.put("motion", "A plea bargain after an eviction.");
    shelf.0.remove("filler 3");
    shelf.add_changes(&earlier, &mut index, LAYOUT);
    shelf.0.remove("filler 4");
    shelf.put("newer", "plea");
    let parts: Vec<Vec<_>> = index.parts.iter().map(|part| part.iter().map(hex::encode).collect()).collect();
    cases["index"] = json!({"header": hex::encode(index.header.seal(&ALL_KEYS).unwrap()), "parts": parts});

    for case in cases["searches"].as_array_mut().unwrap() {
        let question = match case["citing"].as_str() {
            Some(name) => Question::citing(
                EVERYBODY,
                name,
                case["citations"].as_array().into_iter().flatten().flat_map(Value::as_str),
            ),
            None => Question::typed(case["text"].as_str().unwrap()),
        };
        let (found, plan) = shelf.ask(&index, &question);
        let mark = |identity| if identity == Some(Identity::Inferred) { " inferred" } else { "" };
        let first = found.iter().take(5).map(|(name, score, identity)| format!("{name} {score:.4}{}", mark(*identity)));
        let blocks: Vec<_> = plan.blocks.iter().map(|at| format!("{}.{}", at.part, at.block)).collect();
        case["answer"] = json!({
            "blocks": blocks.join(" "), "leftOut": plan.left_out.join(" "), "total": found.len(),
            "first": first.collect::<Vec<_>>().join(", "),
        });
    }
    if std::env::var_os("UPDATE_CASES").is_some() {
        return std::fs::write(path, serde_json::to_string_pretty(&cases).unwrap() + "\n").unwrap();
    }
    assert_eq!(cases, recorded);
}

#[test]
fn a_word_that_goes_on_over_many_lines_is_cut_as_one_on_a_single_line_is() {
    assert_eq!(stems(&["bcd"; 1000].join("-\n")), stems(&"bcd".repeat(1000)));
}

#[test]
fn a_phrase_is_found_across_a_soft_hyphen_at_a_pages_end_and_two_marks() {
    let missed = missed(&[
        ("These are well\u{ad}\x0cknown facts.", "well-known facts"),
        ("A self\u{ad}\nhelp remedy is no help to his self.", "self-help remedy"),
        ("He had counsel,2,3 but waived trial.", "counsel, but waived"),
    ]);
    assert!(missed.is_empty(), "missed {missed:?}");
}
