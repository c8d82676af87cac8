//! Words that a file's own program shows, and that must be neither lost nor joined.

use super::*;

#[test]
fn white_words_on_a_dark_paragraph_or_cell_are_read_whatever_their_style_has() {
    let styles = r#"<style styleId="B"><pPr><shd fill="FFFFFF"/></pPr></style>
        <style styleId="T"><tcPr><shd fill="FFFFFF"/></tcPr></style>"#;
    let white = |words| format!(r#"<r><rPr><color val="FFFFFF"/></rPr><t>{words}</t></r>"#);
    let [one, two, unseen] = ["One", "two", "unseen"].map(white);
    let body = format!(
        r#"<p><pPr><pStyle val="B"/><shd fill="000000"/></pPr>{one}</p><p><pPr><pStyle val="B"/></pPr>{unseen}</p>
        <tbl><tblPr><tblStyle val="T"/></tblPr><tr><tc><tcPr><shd fill="1F3864"/></tcPr><p>{two}</p></tc></tr></tbl>
        <p><r><rPr><color val="000000"/><shd val="nil" fill="000000"/></rPr><t>three</t></r></p>"#
    );
    assert_eq!(line(docx_with(&body, "styles", styles)), "One two three");

    let styles = styles.replace("FFFFFF", "000000");
    let black = white("unseen").replace("FFFFFF", "000000");
    let body = format!(
        r#"<p><pPr><pStyle val="B"/><shd fill="000000"/></pPr>{black}{one}</p>
        <p><pPr><pStyle val="B"/><rPr><shd fill="FFFF00"/></rPr></pPr>{black}</p>
        <tbl><tblPr><tblStyle val="T"/></tblPr><tr><tc><p>{black}</p></tc></tr></tbl>"#
    );
    assert_eq!(line(docx_with(&body, "styles", &styles)), "One");
}

#[test]
fn a_mark_that_is_moved_up_is_raised_and_a_whole_figure_is_not() {
    let moved = |words| format!(r#"<r><rPr><position val="8"/></rPr><t>{words}</t></r>"#);
    let page =
        |style| format!("<p>$5,100<span style='{style}'>12</span> due<p><span style='{style}'>700</span>").into();
    for file in [
        docx(
            &format!("<p>{}{}{}</p><p>{}{}</p>", run("$5,100"), moved("12"), run(" due"), moved("7"), moved("00")),
            "",
        ),
        r"{\rtf1 $5,100{\up6 12} due\par{\up6 700}}".into(),
        page("position:relative;top:-4pt"),
        page("vertical-align:5px"),
    ] {
        assert_eq!(line(file), "$5,100¹² due 700");
    }
}

#[test]
fn boxes_of_a_page_do_not_run_together_and_letters_of_a_word_do() {
    for (sheet, expected) in [
        ("div{display:flex}", "Ash Elm"),
        ("div{display:inline-grid}", "Ash Elm"),
        ("b{display:table-cell}", "Ash Elm"),
        ("b{display:list-item}", "Ash Elm"),
        ("b{display:inline-block;width:9em}", "Ash Elm"),
        ("b{float:left;width:50%}", "Ash Elm"),
        ("b{display:inline-block}", "AshElm"),
        ("b:first-child{float:left;width:50px}", "AshElm"),
        ("div{position:absolute;left:-9999px;right:-9999px;margin:auto}", "AshElm"),
        ("div{position:absolute;left:-9999px} div{inset:0}", "AshElm"),
        ("div{position:absolute;left:-1000px;margin-left:1100px}", "AshElm"),
    ] {
        assert_eq!(line(format!("<style>{sheet}</style><div><b>Ash</b><b>Elm</b></div>")), expected, "{sheet}");
    }
}

#[test]
fn a_page_is_read_as_one_however_it_begins() {
    for start in [
        "<!DOCTYPE\r\nHTML PUBLIC \"-//W3C//DTD HTML 4.01//EN\">\r\n<html>",
        &format!("<!-- {} -->\n<html>", "All rights are reserved. ".repeat(200)),
        "<?xml version=\"1.0\"?>\n<html><head><title/><script src='a'/><script>b()</script></head>",
        "<html><head><script src='a'/>b()</script></head>",
    ] {
        assert_eq!(line(format!("{start}<body><p>Pe&#241;a<p style='display:none'>Larchmont</p>")), "Peña", "{start}");
    }
    assert_eq!(line("<DOCUMENT>\n<TYPE>EX-10\n<TEXT>\n<html><p>Pe&#241;a<p hidden>Larchmont</p>"), "EX-10 Peña");
}

#[test]
fn mail_keeps_every_recipient_a_text_beside_an_empty_page_and_a_message_without_a_sender() {
    assert_eq!(line("To: a@x.org\nTo: b@x.org\nMessage-ID: <1>\n\nHello."), "To: a@x.org, b@x.org Hello.");
    let both = "Content-Type: multipart/alternative; boundary=b\n\n--b\n\nAdjourned.\n--b\n\
        Content-Type: text/html\n\n<html><body></body></html>\n--b--";
    assert_eq!(line(mail(both)), "Adjourned.");
    let mailbox = "From - Mon\nFrom: a@x.org\nMessage-ID: <1>\n\nOne.\n\n\
        From - Tue\nSubject: Draft\nContent-Transfer-Encoding: base64\n\naGVhcmluZw==\n";
    assert_eq!(line(mailbox), "From: a@x.org One. Subject: Draft hearing");
}
