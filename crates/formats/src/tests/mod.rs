mod choices;
mod letters;
mod numbers;
mod shown;
mod unread;
mod unseen;

use std::io::{Cursor, Write};

use zip::write::SimpleFileOptions;

use super::*;

fn zipped(parts: &[(&str, &str)]) -> Vec<u8> {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, xml) in parts {
        zip.start_file(name, SimpleFileOptions::default()).unwrap();
        zip.write_all(xml.as_bytes()).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

fn docx(body: &str, footnotes: &str) -> Vec<u8> {
    docx_with(body, "footnotes", footnotes)
}

fn docx_with(body: &str, kind: &str, other: &str) -> Vec<u8> {
    let related = |kind, to| format!(r#"<Relationships><Relationship Type="x/{kind}" Target="{to}"/></Relationships>"#);
    zipped(&[
        ("_rels/.rels", &related("officeDocument", "/word/document2.xml")),
        ("word/_rels/document2.xml.rels", &related(kind, "other.xml")),
        ("word/document2.xml", &format!("\u{feff}<w:document><w:body>{body}</w:body></w:document>")),
        ("word/other.xml", &format!("<w:{kind}>{other}</w:{kind}>")),
    ])
}

#[track_caller]
fn text(file: impl AsRef<[u8]>) -> String {
    let extract = read(file.as_ref()).unwrap();
    assert!(!extract.is_partial, "{extract:?}");
    extract.text
}

/// On one line.
#[track_caller]
fn line(file: impl AsRef<[u8]>) -> String {
    Vec::from_iter(text(file).split_whitespace()).join(" ")
}

/// Likewise, of a file that must count as partly read.
#[track_caller]
fn partial(file: impl AsRef<[u8]>) -> String {
    let extract = read(file.as_ref()).unwrap();
    assert!(extract.is_partial, "{extract:?}");
    Vec::from_iter(extract.text.split_whitespace()).join(" ")
}

fn run(words: &str) -> String {
    format!("<r><t>{words}</t></r>")
}

/// A mail with no words but those of this part, which begins with its headers.
fn mail(part: impl AsRef<[u8]>) -> Vec<u8> {
    let start = b"MIME-Version: 1.0\nContent-Type: multipart/mixed; boundary=a\n\n--a\n";
    [start, part.as_ref(), b"\n--a--\n"].concat()
}

#[test]
fn words_file_is_read_as_it_would_print_with_its_changes_accepted() {
    let body = r#"<w:p><w:pPr><w:tabs><w:tab w:pos="9"/></w:tabs></w:pPr><w:r><w:t>The writ of reple</w:t></w:r>
        <w:ins><w:r><w:t xml:space="preserve">vin is </w:t></w:r></w:ins><w:del><w:r><w:delText>not </w:delText></w:r></w:del>
        <w:r><w:rPr><w:vanish/></w:rPr><w:t>secretly </w:t></w:r><w:r><w:instrText>TA \l "x"</w:instrText></w:r>
        <w:r><w:t>denied to A&amp;P&#233;.</w:t><w:footnoteReference w:id="7"/></w:r></w:p>
        <w:tbl><w:tr><w:tc><w:p><w:r><w:t>Rent</w:t></w:r></w:p></w:tc><w:tc><w:p><w:r><w:t>$900</w:t></w:r></w:p></w:tc></w:tr></w:tbl>
        <w:p><mc:Choice><w:r><w:t>10</w:t><w:noBreakHyphen/><w:t>209</w:t></w:r></mc:Choice><mc:Fallback><w:t>again</w:t></mc:Fallback></w:p>"#;
    let notes = r#"<w:footnote w:type="separator" w:id="0"><w:p/></w:footnote>
        <w:footnote w:id="7"><w:p><w:r><w:t>See id.</w:t></w:r></w:p></w:footnote>"#;
    assert_eq!(
        text(docx(body, notes)),
        "The writ of replevin is denied to A&Pé.[1]\n\nRent\t$900\n\n10-209\n\n[1] See id.\n"
    );
}

#[test]
fn paragraphs_have_the_numbers_that_word_gives_them() {
    let lists = r#"<abstractNum abstractNumId="4"><lvl ilvl="0"><start val="48"/><numFmt val="upperRoman"/><lvlText val="%1."/></lvl>
        <lvl ilvl="1"><start val="1"/><numFmt val="lowerLetter"/><lvlText val="%1(%2)"/></lvl></abstractNum>
        <num numId="1"><abstractNumId val="4"/></num>
        <num numId="2"><abstractNumId val="4"/><lvlOverride ilvl="0"><startOverride val="1"/></lvlOverride></num>"#;
    let paragraphs = [
        (1, 0, ""),
        (1, 1, ""),
        (1, 1, "<rPr><del/></rPr>"),
        (1, 1, ""),
        (0, 0, ""),
        (1, 0, ""),
        (1, 1, ""),
        (2, 0, ""),
        (2, 0, ""),
    ];
    let body = paragraphs.map(|(list, level, more)| {
        format!(r#"<p><pPr><numPr><ilvl val="{level}"/><numId val="{list}"/></numPr>{more}</pPr></p>"#)
    });
    let labels = text(docx_with(&body.concat(), "numbering", lists)).replace("\n\n", " ");
    assert_eq!(labels, "XLVIII. XLVIII(a) XLVIII(b) XLIX. XLIX(a) I. II.\n");
}

#[test]
fn a_note_does_not_interrupt_its_sentence_in_open_document() {
    let content = "<office:document-content><office:text><text:tracked-changes><text:p>struck</text:p></text:tracked-changes>
        <text:h>Order</text:h><text:p>Constructive<text:note><text:note-citation>1</text:note-citation><text:note-body>
        <text:p>See id.</text:p></text:note-body></text:note><text:s/>evic<text:span>tion</text:span><office:annotation>
        <dc:creator>Ann</dc:creator><text:p>Sure?</text:p></office:annotation>.</text:p></office:text></office:document-content>";
    let expected = "Order\n\nConstructive[1] eviction.\n\n[1] See id.\n\nComment: Sure?\n";
    assert_eq!(text(zipped(&[("content.xml", content)])), expected);
}

const RTF: &str = r#"{\rtf1\ansi\ansicpg1252{\fonttbl{\f0 Times;}{\f1\fcharset204 Arial;}{\f2\fcharset128 Mincho;}}{\*\generator Word}
{\info{\title Old}}\pard Monta\'f1ez, Dvo\u345\'72\'e1k{\uc0\u225}, {\f1\'c4\'e0} {\f2\'93\'fa} \u-10179?\u-8704? reple{\insrsid22 vin}{\deleted  not}
{\super\chftn{\footnote{\super\chftn} See id.}}\par 731\~F.2d {\field{\*\fldinst LINK}{\fldrslt 440}}\emdash\{x\}{\pict 00ff}\par}"#;

#[test]
fn rich_text_gives_its_letters_in_every_escape_and_none_of_its_controls() {
    assert_eq!(text(RTF), "Montañez, Dvořáká, Да 日 😀 replevin[1]\n\n731 F.2d 440—{x}\n\n[1] See id.\n");
    assert!(read(&RTF.as_bytes()[..200]).unwrap().is_partial, "it is cut off");
}

const HTML: &str = "<!-- saved --><!DOCTYPE html><title>Tab</title><style>p { a: b }</style><script>if (a<b) x('</p>')</script>
    <H1>Casta&ntilde;eda v. <i>Ames</i></H1><div style='display: none'><div>menu</div>login</div><p>412&nbsp;F.3d\n907<sup>2</sup>
    (9<sup>th</sup> Cir.)<br>evic&shy;tion<table><tr><td>Rent<td>$900</table><pre>a\nb</pre>";

#[test]
fn a_web_page_gives_what_a_browser_would_show_in_any_encoding() {
    let expected = "Castañeda v. Ames\n\n412 F.3d 907² (9th Cir.)\neviction\n\nRent\t$900\n\na\nb\n";
    let page = HTML.replace("&ntilde;", "ñ");
    let utf16 = format!("\u{feff}{page}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for file in [Vec::from(HTML), encoding_rs::WINDOWS_1252.encode(&page).0.into(), utf16] {
        assert_eq!(text(file), expected);
    }
}

fn odt(styles: &str, body: &str) -> Vec<u8> {
    zipped(&[("styles.xml", styles), ("content.xml", &format!("<office:text>{body}</office:text>"))])
}

#[test]
fn words_that_are_struck_out_or_raised_are_not_read_as_ordinary_ones() {
    let word = docx_with(
        r#"<p><pPr><rPr><strike/></rPr></pPr><r><rPr><strike val="0"/></rPr><t>It is </t></r><r><rPr><strike/></rPr><t>now </t></r>
        <r><rPr><rStyle val="Gone"/></rPr><t>granted </t></r><r><t>denied under 1983</t></r>
        <r><rPr><vertAlign val="superscript"/></rPr><t>1</t></r><r><rPr><vertAlign val="superscript"/></rPr><t>2</t></r>
        <r><rPr><dstrike/></rPr><t> today</t></r></p>"#,
        "styles",
        r#"<style styleId="Gone"><rPr><strike/></rPr></style>"#,
    );
    let open_document = odt(
        r#"<styles><style name="T1"><text-properties text-line-through-style="solid"/></style>
        <style name="T2"><text-properties text-position="super 58%" text-line-through-style="none"/></style></styles>"#,
        r#"<p>It is <span style-name="T1">now <span style-name="Bold">granted </span></span>denied under
        1983<span style-name="T2">12</span><span style-name="T1"> today</span></p>"#,
    );
    let rtf =
        r"{\rtf1 It is \strike now \strike0 {\striked1 granted }denied under 1983{\super 1}{\super 2}\strike  today}";
    let html = "<p>It is <del>now <del></del><s>gran</s>ted </del>denied<B STYLE='DISPLAY: none'> not</B> under
        1983<sup>12</sup><span style='text-decoration: line-through'> today";
    for file in [word, open_document, rtf.into(), html.into()] {
        assert_eq!(text(file), "It is [struck out: now granted] denied under 1983¹² [struck out: today]\n");
    }
}

#[test]
fn a_form_shows_which_boxes_are_ticked() {
    let field = |state| {
        format!(
            r#"<r><fldChar><ffData><checkBox>{state}</checkBox></ffData></fldChar><fldChar fldCharType="end"/></r>"#
        )
    };
    let fields =
        [r#"<default val="0"/><checked/>"#, r#"<default val="1"/><checked val="0"/>"#, r#"<default val="1"/>"#];
    let symbols =
        r#"<r><sym font="Wingdings" char="F0A8"/><sym font="Wingdings" char="F0FE"/><sym font="X" char="41"/></r>"#;
    assert_eq!(partial(docx(&(fields.map(field).concat() + symbols), "")), "☒☐☒☐☒\u{fffd}");
}

#[test]
fn a_note_with_a_mark_of_its_own_takes_no_number() {
    let body = r#"<p><r><t>Brief</t><footnoteReference customMarkFollows="1" id="1"/><t>*</t></r></p>
        <p><r><t>Void.</t><footnoteReference id="2"/></r></p>"#;
    let notes = r#"<footnote id="1"><p><r><t>* By consent.</t></r></p></footnote><footnote id="2"><p><r><t>Id.</t></r></p></footnote>"#;
    assert_eq!(text(docx(body, notes)), "Brief*\n\nVoid.[1]\n\n* By consent.\n\n[1] Id.\n");
}

#[test]
fn a_complaints_paragraphs_can_count_on_across_its_headings() {
    let lists = r#"<abstractNum abstractNumId="4"><lvl ilvl="0"><start val="1"/><numFmt val="upperRoman"/><lvlText val="%1."/></lvl>
        <lvl ilvl="1"><start val="1"/><lvlRestart val="0"/><lvlText val="%2."/></lvl></abstractNum>
        <num numId="1"><abstractNumId val="4"/></num>"#;
    let body =
        [0, 1, 1, 0, 1].map(|at| format!(r#"<p><pPr><numPr><ilvl val="{at}"/><numId val="1"/></numPr></pPr></p>"#));
    assert_eq!(text(docx_with(&body.concat(), "numbering", lists)).replace("\n\n", " "), "I. 1. 2. II. 3.\n");
}

const MAIL: &str = "From: =?utf-8?Q?Ib=C3=A1=C3=B1ez?= <i@example.org>\r\nSubject: Notice\r\n of hearing\r\n\
    Content-Type: multipart/mixed; boundary=a\r\n\r\n--a\r\nContent-Type: multipart/alternative; boundary=b\r\n\r\n\
    --b\r\n\r\nUse a browser.\r\n--b\r\nContent-Type: text/html\r\nContent-Transfer-Encoding: base64\r\n\r\nPGI+TW92ZWQuPC9iPg==\r\n\
    --b--\r\n--a\r\nContent-Type: application/rtf; name=order.rtf\r\n\r\n{\\rtf1 Pe\\'f1a}\r\n--a--\r\n";

#[test]
fn mail_gives_its_headers_its_body_and_its_attachments_and_says_when_one_is_unread() {
    let expected =
        "From: Ibáñez <i@example.org>\n\nSubject: Notice of hearing\n\nMoved.\n\nAttachment: order.rtf\n\nPeña\n";
    assert_eq!(text(MAIL), expected);
    assert!(read(MAIL.replace("{\\rtf1", "\0\0\0").as_bytes()).unwrap().is_partial);
}

#[test]
fn other_files_are_not_taken_for_these() {
    for plain in
        ["From: Ann\nTo: Bo\nDate: May 1\nRe: Rent\n\nContent-Type: x", "<ann@example.org> wrote", "a <b> c", ""]
    {
        assert!(!is_known(plain.as_bytes()), "{plain}");
    }
    let related = r#"<Relationship Type="x/officeDocument" Target="xl/workbook.xml"/>"#;
    let sheets = [
        zipped(&[("_rels/.rels", related), ("xl/workbook.xml", "<workbook/>")]),
        zipped(&[("content.xml", "<spreadsheet/>")]),
    ];
    for other in sheets.into_iter().chain([zipped(&[("a.txt", "a")]), docx("<w:p>", ""), docx("&file;", "")]) {
        assert_eq!(read(&other), None);
    }
}

#[test]
fn a_small_file_that_unpacks_to_a_great_text_is_cut_and_says_so() {
    let extract = read(&docx(&format!("<w:t>{}</w:t>", "a".repeat(prose::MAX_BYTES + 1)), "")).unwrap();
    assert!(extract.is_partial && extract.text.len() == prose::MAX_BYTES + 1);
}

#[test]
fn no_edit_of_a_byte_makes_a_reader_panic() {
    for file in [RTF, HTML, MAIL].map(str::as_bytes) {
        for at in 0..file.len() {
            read(&file[..at]);
            for byte in *b"\0\n{}<>\\-9\xff" {
                read(&[&file[..at], &[byte], &file[at + 1..]].concat());
            }
        }
    }
}

#[test]
fn notes_that_start_at_seven_and_a_line_from_a_style_sheet_are_read_as_they_print() {
    let read = [r"{\rtf1\ftnstart7 Void.\chftn}", "<style>i { text-decoration: line-through }</style><i>granted</i>"];
    assert_eq!(read.map(text), ["Void.[7]\n", "[struck out: granted]\n"], "it is not as in print");
}
