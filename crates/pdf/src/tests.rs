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

/// A picture of two pixels by two, in grey, over the second word of [`SENTENCE`].
fn patch(pixels: &str) -> String {
    format!("q 36 0 0 12 93 697 cm BI /W 2 /H 2 /BPC 8 /CS /G /F /AHx ID {pixels}> EI Q ")
}

const SENTENCE: &str = "BT /F 11 Tf 72 700 Td (The secret) Tj 60 0 Td (is out.) Tj ET ";

fn annotated(note: &str) -> Inspection {
    Inspection::of(&pdf(SENTENCE, &format!("/Annots[<</Rect[93 697 129 709]/Subtype/{note}>>]")), 1)
}

#[test]
fn words_are_left_out_however_they_were_blacked_out() {
    let stripes = String::from_iter((697..709).map(|y| format!("93 {y} 36 1 re f ")));
    let scan =
        format!("q 612 0 0 792 -15 -1 cm BI /W 17 /H 1 /BPC 8 /CS /G /F /AHx ID ffffff00{}> EI Q", "ff".repeat(13));
    let covers = [
        "93 697 36 12 re 300 300 50 12 re f",
        "12 w 93 703 m 129 703 l S",
        "93 697 m 129 697 l 131 700 131 706 129 709 c 93 709 l 91 706 91 700 93 697 c f",
        "/Marker gs 93 697 36 12 re f",
        "93 697 36 12 re 0 0 9 9 re W n 0 0 300 750 re f",
        "36 0 0 12 93 697 cm BI /W 1 /H 1 /IM true /F /AHx ID 00> EI",
        &patch("00000000"),
        &stripes,
    ];
    let either_way = covers.iter().flat_map(|it| [format!("{SENTENCE} {it}"), format!("q {it} Q {SENTENCE}")]);
    for drawn in either_way.chain([
        format!("1 0 0 rg 93 697 36 12 re f {SENTENCE}"),
        format!("{SENTENCE} {}", patch("ffffffff")),
        format!("{scan} 3 Tr {SENTENCE}"),
        format!("{SENTENCE} {scan}"),
    ]) {
        assert_eq!(read(&drawn, 0)[0].replace('\n', " "), "The is out. ", "{drawn}");
    }
    for note in ["Square/IC[0]", "Highlight/C[0 0 0]", "Line/C[0]/L[93 703 129 703]/BS<</W 12>>"] {
        assert_eq!(annotated(note).pages, ["The\nis out.\n"], "{note}");
    }
}

/// Pages that all have this content, with these further resources. Object 5 is a stream of the given entries and data.
fn repeated(count: usize, drawn: &str, resources: &str, [entries, data]: [&str; 2]) -> Pdf {
    let numbers = 6..6 + count;
    let kids = String::from_iter(numbers.clone().map(|number| format!("{number} 0 R ")));
    let pages = numbers.map(|number| format!("{number} 0 obj <</Type/Page/Parent 2 0 R/Contents 4 0 R>> endobj\n"));
    let file = format!(
        "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj\n\
         2 0 obj <</Type/Pages/Kids[{kids}]/Count {count}/MediaBox[0 0 612 792]\
         /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>{resources}>>>> endobj\n\
         4 0 obj <</Length {}>> stream\n{drawn}\nendstream endobj\n\
         5 0 obj <<{entries}/Length {}>> stream\n{data}\nendstream endobj\n{}trailer <</Root 1 0 R>>",
        drawn.len(),
        data.len(),
        String::from_iter(pages)
    );
    Pdf::new(file.into_bytes()).unwrap()
}

fn long_scan_with_bars() -> Pdf {
    let row = ["z".repeat(385), "\0".repeat(155), "z".repeat(2010)].concat();
    let scan = ["/Subtype/Image/Width 2550/Height 3300/BitsPerComponent 8/ColorSpace/DeviceGray", &row.repeat(3300)];
    repeated(30, &format!("q 612 0 0 792 0 0 cm /S Do Q 3 Tr {SENTENCE}"), "/XObject<</S 5 0 R>>", scan)
}

#[test]
#[should_panic(expected = "the viewer reads them")]
fn known_bug_1057_a_bar_in_a_long_scan_hides_its_words_from_find() {
    let text = Pages::of(&long_scan_with_bars()).text(0).unwrap().plain();
    assert!(!text.contains("secret"), "the viewer reads them");
}

#[test]
fn a_bar_hides_its_words_on_every_page_of_a_long_scan() {
    let pdf = long_scan_with_bars();
    let (first, rest) = Inspection::part(&pdf, 99, Default::default());
    let (second, rest) = Inspection::part(&pdf, 99, rest.unwrap());
    assert!(rest.is_none());
    assert_eq!([first.pages, second.pages].concat(), ["The\nis out.\n"; 30]);
}

#[test]
fn a_tiled_cover_hides_words_unless_they_show_through_it() {
    for (tile, step, left) in [
        ("0 0 8 8 re f", 8, "The is out. "),
        ("1 g 0 0 8 8 re f 0 0 m 8 8 l S", 8, "The is out. "),
        ("0 0 m 8 8 l S", 8, "The secret is out. "),
        ("0 0 8 8 re f", 80, "The secret is out. "),
    ] {
        let entries =
            format!("/PatternType 1/PaintType 1/TilingType 1/BBox[0 0 8 8]/XStep {step}/YStep {step}/Resources<<>>");
        let drawn = format!("{SENTENCE} /Pattern cs /P scn 93 697 36 12 re f");
        let pdf = repeated(1, &drawn, "/Pattern<</P 5 0 R>>", [&entries, tile]);
        assert_eq!(Inspection::of(&pdf, 1).pages[0].replace('\n', " "), left, "{tile}");
    }
}

#[test]
fn words_that_are_scribbled_out_with_a_thin_pen_are_left_out_and_those_that_can_still_be_read_are_not() {
    let zigzag = |step: f32| {
        Vec::from_iter(
            (0..=(36.0 / step) as u8).map(|at| (93.0 + step * f32::from(at), 698.0 + f32::from(at % 2 * 11))),
        )
    };
    let to_and_fro = Vec::from_iter((0..9_u8).map(|at| (93.0 + f32::from(at % 2 * 36), 698.0 + 1.4 * f32::from(at))));
    for (points, pen, left) in [
        (zigzag(1.2), 1, "The is out. "),
        (zigzag(2.5), 2, "The is out. "),
        (zigzag(4.0), 3, "The is out. "),
        (to_and_fro, 2, "The is out. "),
        (zigzag(6.0), 1, "The secret is out. "),
    ] {
        let steps = String::from_iter(points.iter().map(|(x, y)| format!("{x} {y} l ")));
        let drawn = format!("{SENTENCE} 0 0 0.6 RG {pen} w {} S", steps.replacen('l', "m", 1));
        assert_eq!(read(&drawn, 0)[0].replace('\n', " "), left, "{drawn}");
        let note = format!("Ink/C[0]/BS<</W {pen}>>/InkList[[{}]]", steps.replace('l', ""));
        assert_eq!(annotated(&note).pages[0].replace('\n', " "), left, "{note}");
    }
}

#[test]
fn words_that_run_from_right_to_left_are_read_so_in_whatever_order_they_are_drawn() {
    for (seen, meant) in [
        (".ברהב 5,100 םליש )רכושה(", "(השוכר) שילם 5,100 בהרב."),
        ("The court cited 12 ףיעס in its ruling.", "The court cited סעיף 12 in its ruling."),
        ("The court heard 12 םידע in all that week.", "The court heard 12 עדים in all that week."),
        ("The tenant lives at 12 לצרה בוחר in that town.", "The tenant lives at רחוב הרצל 12 in that town."),
        ("םליש (רכושה)", "(השוכר) שילם"),
        ("They call it ןיד תיב in court.", "They call it בית דין in court."),
        ("רכושה תא Acme Inc העבת", "תבעה Acme Inc את השוכר"),
        ("\u{feaa}\u{fed8}\u{fecb} 12", "12 عقد"),
        ("2012-2010 \u{feaa}\u{fed8}\u{fecb}", "عقد 2010-2012"),
    ] {
        check_order(seen, meant);
    }
}

#[test]
#[should_panic(expected = "left == right")]
fn known_bug_1586_a_number_follows_hebrew_words_in_an_english_line() {
    check_order("The tenant lives at 12 לצרה in that town.", "The tenant lives at הרצל 12 in that town.");
}

fn check_order(seen: &str, meant: &str) {
    let letter = |(letter, x): (char, u32)| {
        format!("/Span<</ActualText<feff{:04x}>>>BDC {} EMC ", u32::from(letter), line(72 + 6 * x, 700, "0"))
    };
    let letters = Vec::from_iter(seen.chars().zip(0..).filter(|(letter, _)| *letter != ' ').map(letter));
    for drawn in [letters.concat(), letters.iter().rev().cloned().collect()] {
        assert_eq!(read(&drawn, 0), [format!("{meant}\n")]);
    }
}

#[test]
fn a_signatures_flourish_does_not_hide_the_name_that_it_crosses() {
    let wave = String::from_iter(
        (0..12).map(|at| 88 + 5 * at).map(|x| format!("{} 705 {} 700 {} 702.5 c ", x + 2, x + 3, x + 5)),
    );
    assert_eq!(read(&format!("{SENTENCE} 0 0 0.6 RG 3 w 88 702.5 m {wave} S"), 0), ["The secret is out.\n"]);
}

#[test]
fn a_pdf_counts_as_partly_read_if_a_pen_has_hidden_words_and_not_if_it_only_crosses_them() {
    for (step, is_partial) in [(4, true), (30, false)] {
        let strokes = String::from_iter((1..12).map(|at| format!("{} {} l ", 90 + step * at, 694 + at % 2 * 20)));
        let read = Inspection::of(&pdf(&format!("{SENTENCE} 0 0 0.6 RG 3 w 90 694 m {strokes} S"), ""), 1);
        assert_eq!([read.is_partial, !read.pages[0].contains("secret")], [is_partial; 2]);
    }
}

#[test]
#[should_panic(expected = "it is lost")]
fn known_bug_1585_a_name_is_read_under_a_signature_in_a_thick_pen() {
    let strokes = String::from_iter((1..12).map(|at| format!("{} {} l ", 90 + 4 * at, 694 + at % 2 * 20)));
    assert!(read(&format!("{SENTENCE} 0 0 0.6 RG 3 w 90 694 m {strokes} S"), 0)[0].contains("secret"), "it is lost");
}

#[test]
fn a_bar_hides_its_words_in_a_scan_in_jpeg_2000() {
    let data = String::from_iter(include_bytes!("../samples/bar.jp2").iter().map(|byte| format!("{byte:02x}"))) + ">";
    let scan = ["/Subtype/Image/Width 2550/Height 3300/Filter[/ASCIIHexDecode/JPXDecode]", &data];
    let pdf = repeated(2, &format!("q 612 0 0 792 0 0 cm /S Do Q 3 Tr {SENTENCE}"), "/XObject<</S 5 0 R>>", scan);
    assert_eq!(Inspection::of(&pdf, 2).pages, ["The\nis out.\n"; 2]);
}

#[test]
fn words_that_are_only_framed_crossed_or_marked_are_kept() {
    for drawn in [
        format!("{SENTENCE} 1.5 w 60 690 200 30 re 100 600 m 100 750 l S"),
        format!("{SENTENCE} 4 w 97 600 m 97 750 l 104 600 m 104 750 l 112 600 m 112 750 l S"),
        format!("{SENTENCE} /Marker gs 1 1 0 RG 12 w 93 703 m 129 703 l S"),
        format!("60 690 200 30 re f 1 g 62 692 196 26 re f 0 g {SENTENCE}"),
        format!("0.8 g 60 690 200 30 re f 0 g {SENTENCE}"),
        format!("{SENTENCE} 94 698 30 0.6 re f"),
        format!("{SENTENCE} {}", patch("ff8080ff")),
    ] {
        assert_eq!(read(&drawn, 0), ["The secret is out.\n"], "{drawn}");
    }
    for note in ["Square/C[0]", "Highlight/C[1 1 0]", "Square/IC[0]/CA 0.3"] {
        assert_eq!(annotated(note).pages, ["The secret is out.\n"], "{note}");
    }
}

#[test]
fn words_with_a_line_through_them_say_so() {
    let ruled = ["94 703 30 0.6 re f", "0.5 w 94 703 m 124 703 l S"].map(|rule| read(&format!("{SENTENCE}{rule}"), 0));
    for pages in ruled.into_iter().chain([annotated("StrikeOut").pages]) {
        assert_eq!(pages, ["The [struck out: secret] is out.\n"]);
    }
    let large = format!("2.5 0 0 2.5 -100 -1200 cm {SENTENCE} 94 702.5 30 1.1 re f");
    assert_eq!(read(&large, 0), ["The [struck out: secret] is out.\n"]);
}

#[test]
fn an_underline_that_passes_through_a_subscript_does_not_strike_it_out() {
    let words = "BT /F 11 Tf 72 700 Td (CO) Tj /F 7 Tf -3 Ts (2) Tj /F 11 Tf 0 Ts ( rose) Tj ET";
    for (rules, expected) in [
        ("72 698.5 16.5 0.6 re f 88.5 698.5 3.9 0.6 re f", "CO2 rose\n"),
        ("88.5 698.7 3.9 0.4 re f 92.4 698.5 24 0.6 re f", "CO2 rose\n"),
        ("88.5 698.5 3.9 0.6 re f", "CO[struck out: 2] rose\n"),
        ("72 703 16.5 0.6 re f 88.5 698.5 3.9 0.6 re f", "[struck out: CO2] rose\n"),
    ] {
        assert_eq!(read(&format!("{words} {rules}"), 0), [expected], "{rules}");
    }
}

#[test]
fn a_word_is_spelled_as_it_looks_however_its_letters_are_placed() {
    for (shown, expected) in [
        ("[(A) 640 (A) (l) 200 (l) (l) 200 (l)] TJ", "All"),
        (r"[(B\302) 444 (eranger) -300 (Pen) 444 (\304) -111 (a)] TJ", "Béranger Peña"),
        ("(bene) Tj /Span<</ActualText(fi)>> BDC (X) Tj EMC (t) Tj", "benefit"),
        ("/Span<</ActualText(an office key)>> BDC (an oXce key) Tj EMC", "an office key"),
        ("(Acme) Tj /F 7 Tf 4 Ts (TM) Tj /F 11 Tf 0 Ts ( 9) Tj /F 7 Tf 4 Ts (th) Tj", "Acme TM 9th"),
        ("2 Tc (MEMORANDUM OF LAW) Tj", "MEMORANDUM OF LAW"),
        ("3 Tc [(FINAL) -300 (ORDER)] TJ", "FINAL ORDER"),
        ("[(so) -300 (I) -300 (a) -300 (.) -300 (.) -300 (.) -300 (am)] TJ", "so I a . . . am"),
    ] {
        assert_eq!(read(&format!("BT /F 11 Tf 72 700 Td {shown} ET"), 0), [format!("{expected}\n")]);
    }
}

/// A whole file. Object 5 is an appearance that shows `old`, and object 6 is an empty one.
fn whole(catalog: &str, entries: &str) -> Pdf {
    let file = String::from_utf8(pdf(SENTENCE, entries).data().as_ref().into()).unwrap();
    let forms = [(5, line(2, 4, "old")), (6, String::new())].map(|(number, drawn)| {
        format!(
            "{number} 0 obj <</Subtype/Form/BBox[0 0 99 20]/Length {}>> stream\n{drawn}\nendstream endobj\n",
            drawn.len()
        )
    });
    let file =
        file.replace("/Catalog", &format!("/Catalog{catalog}")).replace("trailer", &(forms.concat() + "trailer"));
    Pdf::new((file + "\n%%EOF\n").into_bytes()).unwrap()
}

#[test]
fn a_form_that_asks_for_new_appearances_is_read_by_its_values() {
    for (field, expected) in [
        ("/V(glazier)/AP<</N 6 0 R>>", "glazier"),
        ("/V(glazier)/AP<</N 5 0 R>>", "glazier"),
        ("/V(old)/AP<</N 5 0 R>>", "old"),
        ("/FT/Ch/V(2)/Opt[[(1)(granted)][(2)(denied)]]", "denied"),
        ("/FT/Ch/V[(rent)(heat)]", "rent, heat"),
        ("/FT/Btn/V/Yes", "☒"),
    ] {
        let pdf = whole(
            "/AcroForm<</NeedAppearances true>>",
            &format!("/Annots[<</Subtype/Widget/Rect[72 600 171 620]{field}>>]"),
        );
        assert_eq!(Inspection::of(&pdf, 1).pages, [format!("The secret is out.\n{expected}\n")], "{field}");
    }
}

#[test]
fn a_pdf_says_when_there_is_more_to_it_than_its_pages_words() {
    for (pdf, is_partial) in [
        (whole("/Names<</EmbeddedFiles<</Names[]>>>>", "/Annots[<</Subtype/Link>>]"), false),
        (whole("/AcroForm<</Fields[3 0 R]/XFA 6 0 R>>", ""), false),
        (whole("/AcroForm<</Fields[]/XFA 6 0 R>>", ""), true),
        (whole("/Names<</EmbeddedFiles<</Names[(a) 6 0 R]>>>>", ""), true),
        (whole("", "/Annots[<</Subtype/FileAttachment>>]"), true),
        (whole("", "/Annots[<</Subtype/Text/Contents(Sure?)>>]"), true),
        (pdf(SENTENCE, ""), false),
        (Pdf::new([whole("", "").data().as_ref(), b"7 0 obj <</Cut"].concat()).unwrap(), true),
    ] {
        assert_eq!(Inspection::of(&pdf, 1).is_partial, is_partial, "{}", pdf.data().as_ref().escape_ascii());
    }
    let outlines = String::from_iter((0..60).map(|at| format!("{} 600 4 7 re f ", 72 + 6 * at)));
    assert_eq!(Inspection::of(&pdf(&outlines, ""), 1).are_scans, [true]);
    assert_eq!(Inspection::of(&pdf("72 600 400 1 re f", ""), 1).are_scans, [false]);
}
