//! What is typed as one word is matched as one. Only texts, what is typed and the results are named here, so these cases
//! hold for any layout of the index.

mod support;

use lanternfold_text::{Case, Document, EVERYBODY, Question, Scratch, Text};

use self::support::{ALL_KEYS, Index, Texts, builder};

/// What is typed, a text that has it, and one that has only its pieces or something like it.
const CASES: [[&str; 3]; 31] = [
    ["§2254(d)(1)", "Relief under 28 U. S. C. §2254(d)(1) is barred.", "See §2254(d)(2), §2254(e)(1), and part d."],
    ["§ 2244 (b) (3)", "See section 2244(b)(3)(A).", "See §2244(b)(2) and 3 others."],
    ["§1437f(o)", "A voucher under §1437f(o)(7).", "Under §1437f(c), see note o."],
    ["10b-5", "It broke Rule 10b–5.", "Rule 10b-6 has 5 parts."],
    ["12(b)(6)", "A motion under Rule 12(b)(6).", "Rule 12(b)(1) gives 6 days."],
    ["post-conviction", "He sought post-conviction relief.", "His conviction stands. See post, at 4."],
    ["Mother-in-Law", "His mother-\nin-law left.", "The mother is learned in law."],
    ["landlord/tenant", "A landlord/tenant dispute.", "The tenant sued her landlord."],
    ["AT&T", "She sued AT&T.", "At noon she didn't."],
    ["I-130", "She filed Form I-130.", "I paid 130."],
    ["$75,000", "More than $75,000 is at stake.", "It was 75 of 10,000."],
    ["$1,250.50", "The rent is $1,250.50.", "It rose from $1,250 by 50."],
    ["$2.5 million", "A fine of $2.5 million.", "Some 2.5 acres, worth a million."],
    ["3/21/2012", "Filed 3/21/2012.", "Filed 3/22/2012, 21 days late."],
    ["No. 10-209", "Lafler, No. 10–209.", "No. 10-210, page 209."],
    ["42 U.S.C. § 1983", "A suit under 42 U. S. C. §1983.", "In 1983, 42 U.S.C. § 1981 was in force."],
    ["42 usc 1988(b)", "Fees under 42 U.S.C.A. § 1988(b).", "See 42 U.S.C. § 1988(c) and 7 U.S.C. § 1988(b)."],
    ["8 C.F.R. § 1003.23(b)(1)", "See 8 CFR 1003.23(b)(1).", "See 8 C.F.R. § 1003.23(b)(4), and 1 more."],
    ["9 NYCRR 2524.2", "See 9 N.Y.C.R.R. § 2524.2.", "See 9 NYCRR 2524.3, part 2."],
    ["110 Stat. 1214", "The Act, 110 Stat. 1214.", "The Act, 110 Stat. 3009, and 1214 others."],
    ["Pub. L. 104-132", "See Pub. L. 104–132.", "See Pub. L. 104-208, at 132."],
    ["Cal. Penal Code § 187", "Murder, Cal. Penal Code §187(a).", "Cal. Penal Code § 190 and Ohio's § 187."],
    ["Fed. R. Civ. P. 56", "See Fed. R. Civ. P. 56(c).", "See Fed. R. Civ. P. 60, at 56."],
    ["U.S.S.G. §4B1.2", "See USSG §4B1.2(a).", "See USSG §4B1.1, note 2."],
    ["Rule 23(a)", "A class under Rule 23(a).", "The rule of §23(a)."],
    ["Title VII", "A Title VII claim.", "The title of Part VII."],
    ["section 1331", "It rests on §1331.", "That section has 1331 words."],
    ["Okafor's", "Okafor left.", "It's late."],
    ["违约金", "被告应支付违约金。", "金先生违反了合约。"],
    ["Orr v. Lunt, 12 F.3d 45, 47 (9th Cir. 1994)", "See 12 F. 3d 45.", "Lunt v. Orr, 13 F.3d 45 (9th Cir. 1994)."],
    ["Ash v. Elm, 502 U.S. 7 (1991)", "As Ash v. Elm held.", "Elm v. Oak was decided in 1991."],
];

struct Library<'a>(Vec<&'a str>, Index);

impl<'a> Library<'a> {
    /// Its blocks are so small that hardly two words share one.
    fn of(texts: impl IntoIterator<Item = &'a str>) -> Self {
        let (texts, mut index) = (Vec::from_iter(texts), Index::default());
        let mut builder = builder(Scratch::MEMORY, false);
        for (text, serial) in texts.iter().zip(0..) {
            let case = Case { name: serial.to_string(), ..Case::default() };
            let extent = Some(Text::new(text).extent().clone());
            builder.add(&mut [], &Document { case, serial, extent, ..Document::default() }).unwrap();
        }
        let layout = builder.layout(200);
        index.add_part(builder, layout, &Texts(|document: &Document| Text::new(texts[document.serial as usize])));
        Self(texts, index)
    }

    /// The matches and the near misses, best first, and the words that were left out.
    fn search_within(&self, blocks: usize, typed: &str) -> ([Vec<&'a str>; 2], Vec<String>) {
        let plan = self.1.plan(&Question::typed(typed), EVERYBODY, blocks, &ALL_KEYS).unwrap();
        let mut found = self.1.rank(&plan).unwrap().found;
        found.sort_by(|one, other| one.best_first(other));
        let those = |are_near| found.iter().filter(move |it| it.doubt.is_some() == are_near);
        ([false, true].map(|near| those(near).map(|it| self.0[it.number as usize]).collect()), plan.left_out)
    }

    fn matches(&self, typed: &str) -> Vec<&'a str> {
        self.search_within(16, typed).0[0].clone()
    }
}

fn library() -> Library<'static> {
    Library::of(CASES.iter().flat_map(|[_, whole, pieces]| [*whole, *pieces]))
}

#[test]
fn only_the_text_that_has_the_whole_is_a_match() {
    let library = library();
    let found = CASES.map(|[typed, whole, _]| (typed, library.matches(typed), whole));
    let wrong = Vec::from_iter(found.iter().filter(|(_, found, whole)| found != &[*whole]));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_text_needs_only_one_of_two_such_words() {
    let library = library();
    for [[one, first, _], [other, second, _]] in CASES.array_windows() {
        for typed in [format!("{one}; {other}"), format!("{other}, quagga {one}")] {
            let mut found = library.matches(&typed);
            found.sort_by_key(|text| text != first);
            assert_eq!(found, [*first, *second], "{typed}");
        }
    }
}

#[test]
fn a_text_with_all_the_pieces_apart_is_a_near_miss_and_one_with_some_is_not_listed() {
    let texts = ["Post-conviction relief.", "A conviction by post.", "A conviction."];
    assert_eq!(Library::of(texts).search_within(16, "post-conviction").0, [[texts[0]], [texts[1]]]);
}

#[test]
fn pieces_that_stand_apart_do_not_put_a_text_first() {
    let texts = ["A dismissal under Rule 12(b)(6), at long last.", "Dismissal 12, dismissal b, 6.", "12 b", "6 b 12"];
    assert_eq!(Library::of(texts).matches("12(b)(6) dismissal"), texts[..2]);
}

#[test]
fn words_that_only_lack_a_space_or_stand_beside_a_number_stay_apart() {
    let library = Library::of(["eviction", "notice", "2010"]);
    for typed in ["eviction,notice", "eviction—notice", "eviction--notice", "eviction...notice", "Eviction. 2010"] {
        assert_eq!(library.matches(typed).len(), 2, "{typed}");
    }
    assert_eq!(library.matches("Eviction §8(a)"), ["eviction"]);
}

#[test]
fn with_too_few_blocks_such_a_word_is_named_as_left_out_and_matches_nothing_wrongly() {
    let (library, mut left_out) = (library(), 0);
    for ([typed, whole, _], blocks) in itertools::iproduct!(CASES, 1..4) {
        let ([matches, _], named) = library.search_within(blocks, typed);
        assert!(matches == [whole] || matches.is_empty() && !named.is_empty(), "{typed} in {blocks}: {matches:?}");
        left_out += named.len();
    }
    assert!(left_out > 0);
}

#[test]
fn sums_are_told_from_other_numbers() {
    let texts = ["A fine of $500.", "See 500 U.S. 20.", "A fine of $500,000.", "A fine of $2,500,000."];
    let library = Library::of(texts);
    assert_eq!(["$500", "$500,000"].map(|it| library.matches(it)), [[texts[0]], [texts[2]]]);
    let texts = [
        "Pay $5000.",
        "Pay $5,000.00 now.",
        "Pay $ 5,000.3 Nobody did.",
        "Pay $5,000.30.",
        "Pay $5 million.",
        "Pay $5.",
    ];
    let library = Library::of(texts);
    assert_eq!(["$5,000", "$5", "$5 million"].map(|it| library.matches(it).len()), [3, 1, 1]);
}

#[test]
fn neither_what_is_beside_such_a_word_nor_a_part_of_it_decides() {
    for [typed, whole, other] in [
        ["No. 20-1199", "Nos. 20–1199 and 21–707.", "No. 20-1198, at 1199."],
        ["42 U.S.C. § 12101 et seq.", "See 42 U.S.C. § 12101.", "See 29 U.S.C. § 701 et seq."],
        ["$1,250", "Rent $1,250.00", "Rent $1,250.50\nDeposit $9"],
        ["$2.5 million", "A $2.5-million award.", "A $2.5-billion award."],
        ["$1.5M", "It cost $1.5M.", "It cost $1."],
        ["$500/month", "She paid $500/month.", "Last month she left."],
        ["\"$500\"", "A fine of $500.", "See 500 U.S. 20."],
    ] {
        assert_eq!(Library::of([whole, other]).matches(typed), [whole], "{typed}");
    }
}

#[test]
fn a_number_is_matched_with_its_sign_on_either_side_and_in_either_notation() {
    let table: [(&str, &[&str], &[&str]); 20] = [
        ("9/11", &["After 9/11."], &["See at 9–11.", "Notes 9, 11"]),
        ("3.5 10:30", &["Some 3.5 acres", "By 3.5%", "At 10:30"], &["See at 3, 5.", "Page 3. 5 more", "Pages 10-30"]),
        (
            "5%",
            &["It rose 5%.", "By 5 % a year.", "By 5.0%", "By 3-5%"],
            &["See 5", "By 2.5%", "By 15%", "By 1/5%", "$5"],
        ),
        ("2.5%", &["It is 2.5%.", "Es sind 2,5 %."], &["Part 2.5", "It is 12.5%.", "It is 1.2.5%"]),
        ("100%", &["Table 12 100%"], &["By 1,100%"]),
        (".5%", &["By 0.5%", "By .50%"], &["By 5%", "It rose.5%"]),
        ("¶12", &["Compl. ¶ 12.", "See ¶¶12-14"], &["See page 12", "See §12", "See ¶ 120", "See ¶ 12.3 there"]),
        ("¶ 1.10", &["See ¶1.10 there"], &["See ¶1.1 there"]),
        (
            "500€",
            &["Pay 500 €.", "Pay €500.", "Pay 500€ 12 times"],
            &["Pay 1 500 €", "Pay 1.500€", "500,50 €", "500 €600", "$500"],
        ),
        ("€12", &["Pay 12,00 €"], &["Pay 500€ 12 times"]),
        (
            "€1.000,50",
            &["Pay 1\u{a0}000,50 €", "Pay €1,000.50 now", "€ 1.000,5"],
            &["Pay €1.", "Pay €1.000", "1,000.50"],
        ),
        ("€1,000", &["Pay €1.000 now", "Pay 1000€"], &["Pay €1 now"]),
        ("$.50", &["Pay $0.50 each", "Pay $.50 each"], &["Pay $50 each", "Pay 50", "Pay $1.50 each"]),
        ("$2019", &["Pay 2019$."], &["In 2019 $ 500", "In 2019 $.50"]),
        ("50¢ ₹70 90°", &["Pay 50¢.", "Pay ₹ 70.", "Turn 90°."], &["50, 70 and 90"]),
        ("10b—5", &["Rule 10b—5", "Rule 10b-5"], &["Rule 10b", "Part 5"]),
        ("$500/month", &["Pay $500/month"], &["Pay $1,500/month", "Some 500/month"]),
        ("US$500 5-10%", &["Pay US$500", "By 5–10%"], &["Tell us", "Pay $500", "Pages 5-10", "By 5"]),
        ("\"fine of $500\"", &["A fine of $500."], &["A fine of $500,000.", "A fine of 500 marks."]),
        ("\"5% of it\"", &["Pay 5% of it."], &["Pay 2.5% of it.", "Page 5 of it."]),
    ];
    for (typed, matches, others) in table {
        let mut found = Library::of(matches.iter().chain(others).copied()).matches(typed);
        found.sort_by_key(|text| matches.iter().position(|other| other == text));
        assert_eq!(found, matches, "{typed}");
    }
}
