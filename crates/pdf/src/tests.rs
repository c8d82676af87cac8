use crate::{Inspection, Pages, Pdf};

/// One page, whose font `F` is Helvetica. `entries` are the page's.
fn pdf(drawn: &str, entries: &str) -> Pdf {
    let file = format!(
        "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj\n\
         2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj\n\
         3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]{entries}/Contents 4 0 R\
         /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>\
         /ExtGState<</Faint<</ca 0.3>>/Marker<</BM/Multiply>>>>>>>> endobj\n\
         4 0 obj <</Length {}>> stream\n{drawn}\nendstream endobj\ntrailer <</Root 1 0 R>>",
        drawn.len()
    );
    Pdf::new(file.into_bytes()).unwrap()
}

fn read(drawn: &str, rotate: u32) -> Vec<String> {
    Inspection::of(&pdf(drawn, &format!("/Rotate {rotate}")), 1).pages
}

fn line(x: u32, y: u32, words: &str) -> String {
    format!("BT /F 11 Tf {x} {y} Td ({words}) Tj ET ")
}

#[test]
fn words_that_are_filled_and_stroked_are_read_once() {
    for mode in 0..4 {
        let drawn =
            format!("BT /F 11 Tf 72 700 Td (He owes ) Tj {mode} Tr ($12,500 for negli) Tj (gence) Tj (.) Tj (.) Tj ET");
        assert_eq!(read(&drawn, 0), ["He owes $12,500 for negligence..\n"], "{mode}");
    }
}

#[test]
fn a_raised_mark_does_not_become_a_part_of_the_number_before_it() {
    for (style, number) in
        [("7 Tf 4 Ts", "1983¹⁴"), ("7 Tf", "198314"), ("11 Tf 2 Ts", "198314"), ("7 Tf -2 Ts", "198314")]
    {
        for rotate in [0, 90, 180, 270] {
            let drawn =
                format!("BT /F 11 Tf 72 700 Td (Section 1983) Tj /F {style} (14) Tj /F 11 Tf 0 Ts ( has 2) Tj ET");
            assert_eq!(read(&drawn, rotate), [format!("Section {number} has 2\n")], "{style}, {rotate}");
        }
    }
}

#[test]
fn lines_are_read_whichever_way_the_text_or_its_page_is_turned() {
    for matrix in ["1 0 0 1", "0 1 -1 0", "-1 0 0 -1", "0 -1 1 0", "0.8 0.6 -0.6 0.8", "1 0 0.3 1"] {
        for rotate in [0, 90, 180, 270] {
            let drawn = format!(
                "BT /F 11 Tf 14 TL {matrix} 300 400 Tm [(The land) 20 (lord) -300 (sued) -3000 (Page 2)] TJ (for rent.) ' ET"
            );
            assert_eq!(read(&drawn, rotate), ["The landlord sued\nPage 2\nfor rent.\n"], "{matrix}, {rotate}");
        }
    }
}

#[test]
fn the_marks_of_footnotes_are_raised_after_a_word_and_before_a_note() {
    let drawn = "BT /F 11 Tf 72 700 Td (is void.) Tj /F 7 Tf 4 Ts (10) Tj /F 11 Tf 0 Ts ( But) Tj \
                 0 -99 Td /F 6 Tf 3 Ts (10) Tj /F 9 Tf 0 Ts (See 28 cases.) Tj ET";
    assert_eq!(read(drawn, 0), ["is void.¹⁰ But\n¹⁰See 28 cases.\n"]);
}

#[test]
fn a_head_that_cannot_be_seen_is_not_read() {
    let (hidden, printed) = (line(250, 700, "Opinion of HOLT, J."), line(250, 700, "Opinion of the Court"));
    let body = line(72, 600, "The tenant withheld the rent.");
    for drawn in [
        format!("q 3 Tr {hidden} Q {printed}"),
        format!("{printed} q 3 Tr {hidden} Q"),
        format!("q 1 g {hidden} Q {printed}"),
        format!("{hidden} q 1 g 240 695 200 20 re f Q {printed}"),
        format!("q 0 0 9 9 re W n {hidden} Q {printed}"),
        format!("q 1 0 0 1 0 500 cm {hidden} Q {printed}"),
        format!("q 3 Tr {printed} Q {printed}"),
        format!("{printed} q 1 g 240 695 200 20 re f Q {printed}"),
    ] {
        assert_eq!(
            read(&format!("{drawn} {body}"), 0),
            ["Opinion of the Court\nThe tenant withheld the rent.\n"],
            "{drawn}"
        );
    }
}

#[test]
fn words_that_show_through_or_stand_out_are_read() {
    let words = line(72, 700, "The rent is due.");
    for drawn in [
        format!("{words} /Faint gs 60 690 200 30 re f"),
        format!("{words} /Marker gs 1 1 0 rg 60 690 200 30 re f"),
        format!("{words} 60 703 200 1 re f"),
        format!("{words} 60 690 200 30 re 61 691 198 28 re f*"),
        format!("{words} 0 0 9 9 re W n 60 690 200 30 re f"),
        format!("60 690 200 30 re f 1 g {words} 0 g {}", line(72, 600, "So the lease says, and so we hold.")),
        line(590, 700, "The rent is due."),
        // As the reading of a scan is.
        format!("3 Tr {words}"),
    ] {
        assert!(read(&drawn, 0)[0].starts_with("The rent is due.\n"), "{drawn}");
    }
}

#[test]
fn a_foot_that_is_drawn_first_is_read_last_and_a_stamp_that_is_drawn_last_is_read_first() {
    let drawn = [line(72, 740, "Head"), line(300, 40, "7"), line(72, 600, "Body"), line(72, 775, "Filed")].concat();
    assert_eq!(read(&drawn, 0), ["Filed\nHead\nBody\n7\n"]);
    let drawn = [line(72, 670, "Head"), line(72, 625, "Body"), line(72, 200, "End"), line(250, 645, "Syllabus")];
    assert_eq!(read(&drawn.concat(), 0), ["Head\nSyllabus\nBody\nEnd\n"]);
}

#[test]
fn columns_that_are_drawn_row_by_row_are_read_one_after_the_other_and_a_table_is_not() {
    let read_rows = |rows: [[&str; 2]; 3]| {
        let row = |([left, right], y): ([&str; 2], u32)| line(72, y, left) + &line(330, y, right);
        read(&rows.into_iter().zip([600, 586, 572]).map(row).collect::<String>(), 0).remove(0).replace('\n', "|")
    };
    assert_eq!(
        read_rows([
            ["It was a constructive", "Costs are to follow"],
            ["eviction of the tenant", "the event in this"],
            ["as we have held.", "court and the next."]
        ]),
        "It was a constructive|eviction of the tenant|as we have held.|Costs are to follow|the event in this|court and the next.|"
    );
    assert_eq!(read_rows([["Rent", "$900"], ["Heat", "$80"], ["Repairs", "$15"]]), "Rent|$900|Heat|$80|Repairs|$15|");
}

#[test]
fn a_field_without_an_appearance_is_read_and_left_to_the_viewer_to_write() {
    let field = |more: &str| format!("<</Subtype/Widget/Rect[200 690 500 710]{more}>>");
    let fields = [field("/Parent<</V(bedbugs in the flat)>>"), field("/V(secret)/Ff 8192"), field("/V(hidden)/F 2")];
    let pdf = pdf(&line(72, 696, "Reason:"), &format!("/Annots[{}]", fields.concat()));
    let text = Pages::of(&pdf).text(0).unwrap();
    assert_eq!(text.plain(), "Reason:\nbedbugs in the flat\n");
    assert_eq!(
        Vec::from_iter(text.undrawn.iter().map(|words| (&*words.text, words.x))),
        [("bedbugs in the flat", 202.0)]
    );
}

#[test]
fn a_row_has_its_words_from_left_to_right_with_their_places() {
    let drawn = [line(400, 680, "13"), line(100, 680, "A v. B"), line(72, 640, "It is"), line(82, 627, "so.")].concat();
    let pdf = pdf(&drawn, "");
    let rows = Pages::of(&pdf).text(0).unwrap().rows();
    let shapes = Vec::from_iter(rows.iter().map(|row| (row.x, row.y, row.indent, row.follows_blank, row.words.len())));
    assert_eq!(shapes, [(100.0, 112.0, 6, false, 4), (72.0, 152.0, 0, true, 2), (82.0, 165.0, 2, false, 1)]);
    let (number, start, end) = &rows[0].words[3];
    assert_eq!((&**number, start.round(), end.round()), ("13", 300.0, 312.0));
}

#[test]
fn a_page_is_drawn_on_white_and_says_when_a_picture_is_left_out() {
    let square = "0 0 1 rg 0 692 100 100 re f";
    let whole = pdf(square, "");
    let picture = Pages::of(&whole).draw(0, 0.5).unwrap();
    assert_eq!((picture.width, picture.pixels.len(), picture.has_gap), (306, 306 * 396 * 4, false));
    assert_eq!([&picture.pixels[..4], &picture.pixels[4 * 60..][..4]], [[0, 0, 255, 255], [255; 4]]);
    let damaged = pdf("99 0 0 99 0 0 cm BI /W 8 /H 8 /BPC 8 /CS /G /F /DCT ID damaged EI", "");
    assert!(Pages::of(&damaged).draw(0, 0.5).unwrap().has_gap);
}

#[test]
fn a_hyphen_that_is_not_found_in_its_font_is_left_to_the_viewer_and_not_drawn_as_a_box() {
    // A TrueType font whose one glyph, which stands in for all others, is a square.
    let tables: [(&str, Vec<u16>); 6] = [
        ("glyf", vec![1, 100, 0, 600, 500, 3, 0, 0x0101, 0x0101, 100, 0, 500, 0, 0, 500, 0, -500i16 as u16]),
        ("head", [&[1, 0, 0, 0, 0, 0, 0x5f0f, 0x3cf5, 0, 1000][..], &[0; 17]].concat()),
        ("hhea", [&[1][..], &[0; 16], &[1]].concat()),
        ("hmtx", vec![700, 100]),
        ("loca", vec![0, 17]),
        ("maxp", vec![0, 0x5000, 1]),
    ];
    let hex = |words: &[u16]| words.iter().map(|word| format!("{word:04x}")).collect::<String>();
    let (mut font, mut data) = (hex(&[1, 0, 6, 0, 0, 0]), String::new());
    for (tag, words) in &tables {
        let tag = u32::from_be_bytes(tag.as_bytes().try_into().unwrap());
        font += &format!("{tag:08x}{:08x}{:08x}{:08x}", 0, 108 + data.len() / 2, 2 * words.len());
        data += &hex(words);
    }
    let page = |shown: &str| {
        let (program, drawn) = (format!("{font}{data}>"), format!("BT /T 20 Tf 72 700 Td <{shown}> Tj ET"));
        let file = format!(
            "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj 2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj\n\
             3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 4 0 R/Resources<</Font<</T<</Subtype/TrueType\
             /BaseFont/A/Encoding/WinAnsiEncoding/FirstChar 0/LastChar 0/Widths[0]\
             /FontDescriptor<</Flags 32/FontFile2 5 0 R>>>>>>>>>> endobj\n\
             4 0 obj <</Length {}>> stream\n{drawn}\nendstream endobj\n\
             5 0 obj <</Length {}/Filter/ASCIIHexDecode>> stream\n{program}\nendstream endobj\ntrailer <</Root 1 0 R>>",
            drawn.len(),
            program.len()
        );
        let pdf = Pdf::new(file.into_bytes()).unwrap();
        let pages = Pages::of(&pdf);
        let is_inked = pages.draw(0, 1.5).unwrap().pixels.iter().any(|&value| value < 255);
        (is_inked, pages.text(0).unwrap().undrawn.into_iter().map(|words| words.text).collect::<String>())
    };
    assert_eq!([page("41"), page("ad")], [(true, "".into()), (false, "-".into())]);
}

#[test]
fn a_scan_is_one_however_wordy_its_stamps_are_and_wherever_they_stand() {
    let picture =
        |width, height| format!("q {width} 0 0 {height} 0 0 cm BI /W 8 /H 8 /BPC 8 /CS /G ID {} EI Q ", "x".repeat(64));
    let words =
        |top: u32, lines| (0..lines).map(|at| line(40, top - 12 * at, &"filed ".repeat(15))).collect::<String>();
    for (drawn, is_scan) in [
        (picture(612, 792) + &words(780, 5) + &words(60, 4), true),
        (picture(612, 792) + &words(400, 4), true),
        (picture(400, 500) + &words(780, 4), true),
        (picture(612, 792) + "3 Tr " + &words(600, 4), false),
        (picture(612, 792) + &words(600, 20), false),
        (picture(400, 400) + &words(600, 4), false),
    ] {
        assert_eq!(Pages::of(&pdf(&drawn, "")).text(0).unwrap().is_scan, is_scan, "{drawn}");
    }
}
