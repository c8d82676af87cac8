//! The layouts are those of real courts. The cases are invented.

use super::*;

fn of_pdf(title: &str, text: &str) -> Fields {
    super::of_pdf(title, text, 2026)
}

fn of_text(text: &str) -> Fields {
    super::of_text(text, 2026)
}

/// Title, docket number, court, date and citations.
fn shown(Fields { title, citations, docket, court, date, .. }: Fields) -> String {
    let parts = [title, docket, court, date.map(String::from), Some(citations.join("; "))];
    parts.map(Option::unwrap_or_default).join(" | ").trim_end_matches([' ', '|']).into()
}

const SLIP_OPINION: &str = "1\n(Slip Opinion)\nOCTOBER TERM, 2011\nSyllabus\n\
    NOTE: Where it is feasible, a syllabus (headnote) will be released, as is\n\
    See United States v. Detroit Timber & Lumber Co., 200 U. S. 321, 337.\nSUPREME COURT OF THE UNITED STATES\nSyllabus\n\
    MCALDER HOUSING, LLC, ET AL. v.\nO’REYES\nCERTIORARI TO THE UNITED STATES COURT OF APPEALS FOR\nTHE NINTH CIRCUIT\n\
    No. 10–209. Argued October 31, 2011—Decided March 21, 2012*\nRespondent was charged under state law. See\n466 U. S. 668.\n";

#[test]
fn headings_are_read_in_the_layouts_of_many_courts() {
    let mut wrong = Vec::new();
    for sample in include_str!("headings.txt").split("\n=== ").skip(1) {
        let (expected, text) = sample.split_once('\n').unwrap();
        wrong.extend(
            Some(shown(of_pdf("", text))).filter(|got| got != expected).map(|got| format!("{got}\n{expected}\n")),
        );
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_title_that_names_the_case_is_preferred_and_a_junk_or_stale_one_is_not() {
    let rest = "10-209 | Supreme Court of the United States | 2012-03-21";
    for title in ["10-209 Alder v. Reyes (03/21/12)", "10-209 Alder v. Reyes (3-21-2012)", "Alder v. Reyes (2012)"] {
        assert_eq!(shown(of_pdf(title, SLIP_OPINION)), format!("Alder v. Reyes | {rest}"), "{title}");
    }
    for title in [
        "",
        "untitled",
        "Microsoft Word - 10-209 final.doc",
        r"C:\OP\10-209.wpd",
        "Slip Opinion",
        "9-1 Quagga v. Zebra",
    ] {
        assert_eq!(shown(of_pdf(title, SLIP_OPINION)), format!("McAlder Housing, LLC v. O’Reyes | {rest}"), "{title}");
    }
}

#[test]
fn a_pdf_without_a_caption_keeps_what_its_title_says() {
    assert_eq!(shown(of_pdf("Alder v. Reyes, 566 U.S. 156 (2012)", "")), "Alder v. Reyes |  |  | 2012 | 566 U.S. 156");
    assert_eq!(shown(of_pdf("141, Orig. Texas v. Ohio (3/5/18)", "")), "Texas v. Ohio | 141, Orig. |  | 2018-03-05");
    assert_eq!(shown(of_pdf("A Tenant's Guide to Eviction", "You have rights.")), "A Tenant's Guide to Eviction");
    assert_eq!(shown(of_pdf("scan0001.pdf", "")), "");
}

#[test]
fn a_title_is_cited_without_the_slips_and_remarks_of_whoever_typed_it() {
    for title in [
        "8-41 Alder v. Reyes (05/17/2010) Modified 07/06/2010",
        "8-41 Alder v. Reyes (5/17/10) (Revised)",
        "8-41 (Alder v. Reyes (05/17/2010)",
        "8-41 Alder v.Reyes (05/17/2010)",
    ] {
        assert_eq!(shown(of_pdf(title, "")), "Alder v. Reyes | 8-41 |  | 2010-05-17", "{title}");
    }
}

#[test]
fn what_a_template_left_in_a_title_is_not_offered() {
    for title in [
        "UNITED STATES COURT OF APPEALS",
        "IN THE SUPREME COURT OF THE STATE OF IDAHO",
        "FOR THE NINTH CIRCUIT",
        "NOT FOR PUBLICATION",
        "Opinion Template 2010",
        "Memorandum Opinion and Order",
        "STATE OF MINNESOTA",
        "Filed 3/21/12",
        "[Type the document title]",
        "No. 10-209",
    ] {
        assert_eq!(of_pdf(title, "").title, None, "{title}");
    }
    assert_eq!(of_pdf("Judge Alder's chambers file", "UNITED STATES DISTRICT COURT\nNo. 10-209\n").title, None);
    assert_eq!(of_pdf("Anything at all", "UNITED STATES DISTRICT COURT\nNo. 10-209\n").title, None);
}

#[test]
fn a_brief_does_not_take_the_citations_of_its_table_of_authorities() {
    let cover = "SUPREME COURT OF OHIO\nAlder v. Reyes\n12 F.3d 7 (2012)\n";
    for heading in ["TABLE OF AUTHORITIES", "\x0cIndex of Cited Authorities", "Federal Cases", "CASES CITED\tPage(s)"] {
        let brief = format!("{cover}{heading}\nQuagga v. Zebra,\n384 U.S. 436 (1966)\t7, 12\n");
        assert_eq!(of_text(&brief).citations, ["12 F.3d 7"], "{heading}");
    }
}

#[test]
fn a_table_of_authorities_is_known_by_a_numbered_or_less_usual_heading() {
    let cover = "SUPREME COURT OF OHIO\nThe Civil Rights Cases\n12 F.3d 7 (2012)\n";
    for heading in [
        "II. TABLE OF AUTHORITIES",
        "A. Cases",
        "1 TABLE OF AUTHORITIES",
        "POINTS AND AUTHORITIES",
        "Supreme Court Cases",
        "TABLE OF AUTHORITY",
        "Case Law",
    ] {
        let brief = format!("{cover}{heading}\nQuagga v. Zebra,\n384 U.S. 436 (1966)\t7, 12\n");
        assert_eq!(of_text(&brief).citations, ["12 F.3d 7"], "{heading}");
    }
}

#[test]
fn a_text_has_details_only_under_a_courts_heading() {
    assert!(of_text(SLIP_OPINION).title.is_some());
    assert_eq!(of_text("Notes on\nAlder v. Reyes\nMarch 21, 2012\n"), Fields::default());
}

proptest::proptest! {
    #[test]
    fn nothing_in_a_document_makes_details_that_are_refused(
        title in "\\PC{0,500}",
        text in "(SUPREME COURT OF |In re | v\\. |No\\. 1|Cite as 1 U\\.S\\. 1|O’|Mc|MC|É{1,200}|[0-9]{1,70}|\n|\n|(?s:.)){0,40}",
    ) {
        assert!(Details::new(&of_pdf(&title, &text)).is_ok() && Details::new(&of_text(&text)).is_ok());
    }
}

fn slip(caption: &str, rest: &str) -> String {
    let heading = "ON WRIT OF CERTIORARI TO THE DISTRICT OF COLUMBIA\nCOURT OF APPEALS\n[May 24, 2010]";
    format!("SUPREME COURT OF THE UNITED STATES\n\nNo. 08–61\n\n{caption}\n\n{heading}\n\n{rest}\n")
}

#[test]
fn a_case_is_named_as_its_own_sentences_and_running_heads_name_it() {
    for (caption, rest, title) in [
        (
            "ALDER LINES LTD. ET AL. v. REGAL-\nBRANDT CORP.",
            "The goods that Regal-Brandt sent were lost.",
            "Alder Lines Ltd. v. Regal-Brandt Corp.",
        ),
        (
            "ALDER LINES LTD. ET AL. v. RE-\nGAL CORP.",
            "The goods that they sent were lost.",
            "Alder Lines Ltd. v. Regal Corp.",
        ),
        ("HOLT v. AMI HEALTH INC.", "The records that AMI sells are private.", "Holt v. AMI Health Inc."),
        ("HOLT v. IMS HEALTH INC.", "", "Holt v. IMS Health Inc."),
        (
            "OLD ELM INN, INC., ET AL. v. REGAL-\nBRANDT CORP.",
            "\x0c2  OLD ELM INN, INC. v. REGAL-BRANDT CORP.",
            "Old Elm Inn, Inc. v. Regal-Brandt Corp.",
        ),
        ("MARIA HOLT v. JOHN SMITH", "Plaintiff MARIA HOLT is a tenant who lives there.", "Maria Holt v. John Smith"),
        (
            "JANE DOE v. CITY OF SAN JOSE",
            "It is said that the CITY OF SAN JOSE owns the house.",
            "Jane Doe v. City of San Jose",
        ),
        ("HOLT v. JOHN SMITH", "It is said that SMITH owns the house.", "Holt v. John Smith"),
        ("HOLT v. ACME HOMES INC.", "It is said that ACME HOMES owns the house.", "Holt v. Acme Homes Inc."),
        ("HOLT v. ACME HOMES INC.", "Defendant ACME is the owner of the house.", "Holt v. Acme Homes Inc."),
        ("ADA LOVELL v. ROBERT COOP", "She says that the ADA binds the Co-op as well.", "Ada Lovell v. Robert Coop"),
        ("HOLT v. DEVRIES", "The police then searched DeVries again.", "Holt v. DeVries"),
        ("HOLT v. LIU", "JUSTICE LIU took no part in deciding this case.", "Holt v. Liu"),
        ("T. HOLT v. JOHN FRANK VAN DYKE, JR.", "\x0c2    HOLT v. VAN DYKE\n", "Holt v. Van Dyke"),
        ("BANK OF OHIO v. JOHN REYES", "\x0c2    BANK OF\nOHIO v. REYES\n", "Bank of Ohio v. John Reyes"),
        ("HOLT, AUTHORIZED REPRESENTATIVE OF\nHOLT, DECEASED v. REYES", "", "Holt v. Reyes"),
    ] {
        let expected = format!("{title} | 08-61 | Supreme Court of the United States | 2010-05-24");
        assert_eq!(shown(of_text(&slip(caption, rest))), expected);
    }
}

#[test]
fn a_ruling_has_the_numbers_of_the_cases_that_it_decides_too() {
    let text =
        slip("HOLT v. OHIO", "——————\n  * Together with No. 08–62, Reyes v. Liu, on certiorari to another court.");
    for fields in [of_text(&text), of_pdf("08-61 Holt v. Ohio (05/24/2010)", &text)] {
        assert_eq!(fields.docket.unwrap(), "08-61, 08-62");
    }
}

#[test]
#[should_panic = "no detail has its name"]
fn known_bug_1123_a_ruling_has_the_name_of_a_case_that_it_decides_too() {
    let text =
        slip("HOLT v. OHIO", "——————\n  * Together with No. 08–62, Reyes v. Liu, on certiorari to another court.");
    assert!(format!("{:?}", of_text(&text)).contains("Reyes v. Liu"), "no detail has its name");
}

#[test]
fn a_guessed_title_is_not_split_by_signs_that_cannot_be_seen() {
    let title =
        |unseen| of_text(&format!("SUPREME COURT OF OHIO\n\nCasta{unseen}neda v. Partida\n\nNo. 10-209\n")).title;
    assert!(title("").is_some());
    for unseen in ["\u{ad}", "\u{200b}", "\u{200d}"] {
        assert_eq!(title(unseen), title(""));
    }
}
