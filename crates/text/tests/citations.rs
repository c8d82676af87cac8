//! The parser of citations, on each form that it knows.

use lanternfold_text::{Citation, Cited, Forum, find_citations, find_dockets, find_typed_citations, split_citations};
use proptest::prelude::*;

fn keys(found: &[Cited]) -> String {
    let known = found.iter().flat_map(Cited::citations).filter(|citation| citation.is_known());
    Vec::from_iter(known.filter_map(Citation::key)).join("; ")
}

#[track_caller]
fn assert_keys(find: fn(&str) -> Vec<Cited>, cases: &[(&str, &str)]) {
    let got = cases.iter().map(|(text, wanted)| (text, keys(&find(text)), wanted));
    let wrong = Vec::from_iter(got.filter(|(_, got, wanted)| got != *wanted));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn state_neutral_and_agency_forms_are_read_in_a_text_and_when_typed() {
    let cases = [
        ("2021 IL App (2d) 200345-U, ¶ 12", "2021 ilapp2d 200345"),
        ("2014 IL 116844", "2014 il 116844"),
        ("2022 NY Slip Op 00913 [2d Dept]", "2022 nyslipop 913"),
        ("2022 N.Y. Slip Op. 50012(U)", "2022 nyslipop 50012"),
        ("2011-NMCA-007, ¶¶ 7-9", "2011 nmca 7"),
        ("2016‑Ohio‑88", "2016 ohio 88"),
        ("2019 COA 41M", "2019 coa 41"),
        ("2017 UT App 203", "2017 utapp 203"),
        ("2020 WI App 5", "2020 wiapp 5"),
        ("2015 PA Super 77", "2015 pasuper 77"),
        ("2009 S.D. 31", "2009 sd 31"),
        ("T.C. Memo. 2004-12, at *4", "2004 tcmemo 12"),
        ("T.C. Summ. Op. 2018-33", "2018 tcsummaryopinion 33"),
        ("2009-1359 (La. App. 1 Cir. 5/10/10), 39 So. 3d 806", "2009 laapp1cir 1359; 39 so3d 806"),
        ("288 Or App 14", "288 orapp 14"),
        ("12 Wn. App. 2d 88", "12 washapp2d 88"),
        ("31 NY3d 77", "31 ny3d 77"),
        ("77 Cal.App.4th Supp. 1", "77 calappsupp4th 1"),
        ("61 Pac. 2nd 9", "61 p2d 9"),
        ("24 I. & N. Dec. 493", "24 indec 493"),
        ("357 NLRB No. 184", "357 nlrbno 184"),
        ("1982 Trade Cas. (CCH) ¶ 64,689", "1982 tradecascch 64689"),
        ("2019 U.S. Dist. LEXIS 88123", "2019 usdistlexis 88123"),
        ("376 Fed. App'x 563", "376 fappx 563"),
    ];
    assert_keys(find_citations, &cases);
    assert_keys(find_typed_citations, &cases);
}

#[test]
fn both_halves_of_an_early_citation_count_and_nothing_else() {
    let cases = [
        ("17 U.S. (4 Wheat.) 316, 421", "17 us 316; 4 wheat 316"),
        ("4 Wall. 2", "4 wall 2; 71 us 2"),
        ("60 Mass. (6 Cush.) 292", "60 mass 292; 6 cush 292"),
        ("1 Ill. (Breese) 30", "1 ill 30; 1 breese 30"),
    ];
    assert_keys(find_citations, &cases);
}

#[test]
fn star_pages_and_the_numbers_of_lines_are_no_part_of_a_citation() {
    let cases = [
        ("See 88 *14 Vt. 301.", "88 vt 301"),
        ("See 88 Vt. **1402 301.", "88 vt 301"),
        ("See 412 F. [*77] Supp. 2d 9.", "412 fsupp2d 9"),
        ("See 412 F. Supp. *77 *1031 2d 9.", "412 fsupp2d 9"),
        ("See Roe, **410 U.S. 113**.", "410 us 113"),
        ("See 2012 WL 932019, at *3.", "2012 wl 932019"),
        ("7 It is so. See 412 F.\n8 Supp. 2d 9.", "412 fsupp2d 9"),
        ("7 It is so. See 412\n8\n9 P.3d 60, 64.", "412 p3d 60"),
        ("7 It is so. See 412 P.3d\n8 and others.", "412 p3d 8"),
        ("7 See 384 U.S. 436, 444, 86\n8 S. Ct. 1602.", "384 us 436; 86 sct 1602"),
        ("See 392 U.S.\n1 (1968).\n2 The end.", "392 us 1"),
    ];
    assert_keys(find_citations, &cases);
    assert_eq!(find_citations("See 412 F. [*77]\n Supp. 2d 9.")[0].written, "412 F. Supp. 2d 9");
    assert_eq!(find_citations("566 U. S. 156 and 45 Misc. 3d 1201(A).")[1].written, "45 Misc. 3d 1201(A)");
}

#[test]
fn a_pages_own_number_is_no_part_of_a_citation() {
    let cited = ["219", "Ill.", "App.", "3d", "640 (1991)."];
    for number in ["\n\n- 4 -\n\n", "\n\n4\n\n", "\r\n-112-\r\n", "\n[4]\n", "\nPage 4 of 12\n", "\n  112\n\x0c"] {
        for at in 1..cited.len() {
            let text = format!("See {}{number}{}", cited[..at].join(" "), cited[at..].join(" "));
            assert_keys(find_citations, &[(&text, "219 illapp3d 640")]);
            assert_eq!(find_citations(&text)[0].written, "219 Ill. App. 3d 640");
        }
    }
    assert_keys(find_citations, &[("392 U.S.\n\n1\n\n(1968)", "392 us 1"), ("392 U.S.\n\n- 4 -\n\nat 21", "")]);
}

#[test]
fn a_page_may_be_roman_follow_a_comma_or_have_a_tables_letter() {
    let cases = [
        ("250 Neb. xxiv (1996)", "250 neb r24"),
        ("131 U.S. cxliv", "131 us r144"),
        ("521 U. S., 507, 519 (1997)", "521 us 507"),
        ("12 Mass., 14 is in point", "12 mass 14"),
        ("521 U. S., 117 S. Ct. 2157", "117 sct 2157"),
        ("521 U. S.,\n12\nat 507", ""),
        ("3 Cal., 1999, and 2 Pa. v. Orr, and 4 Vt. civil", ""),
        ("61 Misc 3d 141(A) or 61 Misc. 3d 141[B]", "61 misc3d 141(a); 61 misc3d 141(b)"),
    ];
    assert_keys(find_citations, &cases);
    assert_keys(find_typed_citations, &cases);
}

#[test]
fn a_citation_is_of_a_court_only_if_its_reporter_or_its_parenthesis_says_so() {
    let mut wrong = Vec::new();
    for line in include_str!("courts.txt").lines().skip(1) {
        let [court, same, other, unsure] = Vec::from_iter(line.split('|'))[..] else { panic!("{line}") };
        for (citations, expected) in [(same, Some(true)), (other, Some(false)), (unsure, None)] {
            for (court, text) in itertools::iproduct!(court.split(';'), citations.split_terminator(';')) {
                let (own, cited) = (Forum::of([], court), find_citations(text).remove(0).forum);
                wrong.extend((own.is_same(&cited) != expected).then(|| format!("{court}: {own:?}, {text}: {cited:?}")));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn words_dates_statutes_and_docket_numbers_are_no_citations() {
    for text in [
        "5 or 6 days, on 12 Mar. 2020",
        "42 U.S.C. 1983, 42 U.S. Code § 1983 and 24 C.F.R. 982",
        "No. 22 Civ. 8841 and 1:19-md-2885",
        "550 U. S., at 556",
        "Exhibit 3 A 12, at 1A. 4",
        "111 S.W. 12th St.",
    ] {
        assert!(find_citations(text).is_empty(), "{text}");
    }
}

#[test]
fn an_unknown_reporter_is_said_to_be_one_and_an_unknown_form_is_not_parsed() {
    let unknown = Citation::parse("14 Quill. L. Rep. 90").unwrap();
    assert!(!unknown.is_known() && unknown.key().unwrap() == "14 quilllrep 90");
    assert!(Citation::parse("Rev. Rul. 2004-12").is_none() && Citation::parse("unreported").is_none());
}

#[test]
fn the_name_and_the_year_of_a_case_are_read_around_its_citations() {
    for (text, parties, year) in [
        ("So held. See Lafler v. Cooper, 566 U. S. 156, 162–163, and n. 2 (2012).", "Lafler v. Cooper", Some(2012)),
        (
            "In Ames Bros., Inc. v. City of Rye, 9 A.3d 1, 4, 77 Vt. 2 (Vt. 2010)",
            "Ames Bros., Inc. v. City of Rye",
            Some(2010),
        ),
        ("(People v. Orr (1999) 21 Cal.4th 7, 9 [87 Cal.Rptr.2d 1].)", "People v. Orr", Some(1999)),
        ("(Quill v Orr, 46 AD3d 90, 92 [2d Dept 2007])", "Quill v Orr", Some(2007)),
        ("See State v. Orr, 2016-Ohio-88, ¶ 4.", "State v. Orr", Some(2016)),
        ("See Rye School Dist. #1 v. al-\nAmin, 557 U. S. 364 (2009)", "Rye School Dist. #1 v. al-Amin", Some(2009)),
        ("People v Orr, 322 Mich App 12, 14; 910 NW2d 5 (2018)", "People v Orr", Some(2018)),
        ("Orr v. State, 303 Ga. 12 (810 SE2d 5) (2018)", "Orr v. State", Some(2018)),
        ("as in In re Gault, 387 U.S. 1 (1967)", "In re Gault", Some(1967)),
        ("of Strick-\nland v. *12 Washington, 466 U. S. ___, ___ (1984)", "Strickland v. Washington", Some(1984)),
        ("and in Missouri v. Frye, ante, p. ___, also decided", "Missouri v. Frye", None),
    ] {
        let found = find_citations(text);
        assert!(!found.is_empty(), "{text}");
        for cited in found {
            assert_eq!((cited.parties.map(|it| it.text).as_deref(), cited.year), (Some(parties), year), "{text}");
        }
    }
    assert!(find_citations("See the dissent, post, at 4.").is_empty());
    assert!(find_citations("Cite as: 566 U. S. ____ (2012)")[0].is_own);
}

#[test]
fn a_district_courts_number_is_the_same_in_each_spelling() {
    for text in ["3:17-cv-00452-JKL-MN", "17cv452", "17 Civ. 452 (JKL)", "17 C 452", "CV 17-452", "Civil No. 17-452"] {
        let found = find_dockets(text).into_iter().map(|it| (it.year, it.kind, it.serial));
        assert_eq!(Vec::from_iter(found), [(17, "cv", 452)], "{text}");
    }
    assert!(find_dockets("17 Md. 452, 17 M.J. 452, 17-452").is_empty());
}

#[test]
fn citations_in_one_text_are_parted() {
    let parts = split_citations("566 U.S. 156, 160, 132 S. Ct. 1376; unreported; 2012-Ohio-4, 5 U.S. (1 Cranch) 137");
    assert_eq!(parts, ["566 U.S. 156, 160", "132 S. Ct. 1376", "unreported", "2012-Ohio-4", "5 U.S. (1 Cranch) 137"]);
}

proptest! {
    #[test]
    fn any_text_gives_ranges_that_lie_in_it_in_order(
        text in r#"(É v\. B, |\n?[0-9]{1,2} |2012|U\.S\. ?|La\.|T\.C\. Memo\. |2d|cv|ante|Cranch|__|[-:/*¶()\[\], ]|\PC){0,30}"#,
    ) {
        for found in [find_citations(&text), find_typed_citations(&text)] {
            let places = found.iter().flat_map(|it| {
                let parties = it.parties.iter().map(|parties| parties.range.clone());
                parties.for_each(|range| assert!(text.get(range).is_some()));
                [it.range.start, it.range.end, it.pinned_end]
            });
            prop_assert!(places.clone().is_sorted() && places.clone().all(|at| text.is_char_boundary(at)));
        }
        find_dockets(&text).into_iter().for_each(|docket| _ = &text[docket.range]);
        split_citations(&text);
    }
}
