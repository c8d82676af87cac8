//! Words that are deleted, hidden or struck out, and those that only seem so.

use super::*;

#[test]
fn a_note_goes_with_the_words_that_call_it() {
    let note = format!(r#"<footnote id="1"><p>{}</p></footnote>"#, run("Secret."));
    let word = |call: &str| docx(&format!("<p>{}{call}</p>", run("Valid.")), &note);
    let hidden = r#"<style name="H"><text-properties display="none"/></style>"#;
    for file in [
        word(r#"<del><r><footnoteReference id="1"/></r></del>"#),
        word(r#"<r><rPr><vanish/></rPr><footnoteReference id="1"/></r>"#),
        word(&format!("<r><rPr><vanish/></rPr><txbxContent><p>{}</p></txbxContent></r>", run("Secret."))),
        docx_with(&run("Valid."), "comments", &note.replace("footnote", "comment")),
        r"{\rtf1 Valid.{\deleted\chftn{\*\footnote\plain\chftn Secret.}}{\v{\footnote\plain Too.}}}".into(),
        odt(
            hidden,
            r#"<p>Valid.<span style-name="H">No.<note><note-body><p>Secret.</p></note-body></note></span></p>"#,
        ),
    ] {
        assert_eq!(line(file), "Valid.");
    }
}

#[test]
fn styles_hide_and_strike_as_they_are_inherited() {
    let styles = r#"<style styleId="H"><rPr><vanish/></rPr></style><style styleId="G"><basedOn val="H"/></style>
        <style styleId="S"><rPr><strike/></rPr></style>"#;
    let body = r#"<p><pPr><pStyle val="G"/></pPr><r><t>x</t></r><r><rPr><vanish val="0"/></rPr><t>Live</t></r></p>
        <p><pPr><pStyle val="S"/></pPr><r><t>old</t></r><r><rPr><rStyle val="G"/></rPr><t>x</t></r></p>
        <tbl><tr><trPr><del/></trPr><tc><p><r><t>x</t></r></p></tc></tr>
        <tr><tc><tcPr><cellDel/></tcPr><p><r><t>x</t></r></p></tc><tc><p><r><t>new</t></r></p></tc></tr></tbl>"#;
    let open_document = odt(
        r#"<style name="T" parent-style-name="S"/><style name="S"><text-properties text-line-through-style="solid"/></style>"#,
        r#"<p>Live</p><section display="none"><p>x</p></section><p style-name="T">old</p>
        <p>x<hidden-paragraph is-hidden="true"/>x</p><p>new<hidden-text is-hidden="true">x</hidden-text></p>"#,
    );
    let html = "<style><!-- .h, .wide { font: 9px/1 serif; display: none } ul b { text-decoration: line-through }
        @media (min-width: 9em) { .wide { display: block } } @media print { li { display: none } } --></style>
        <ul><li hidden>x<li class=wide>Live<li><b>old</b></ul><p class='a h'>x<p style='text-line-through:none'>new";
    for file in [docx_with(body, "styles", styles), open_document, html.into()] {
        assert_eq!(line(file), "Live [struck out: old] new");
    }
}

#[test]
fn a_first_pages_header_is_read_only_if_it_is_switched_on() {
    for (is_on, expected) in [(true, "Draft"), (false, "")] {
        let section = format!(r#"<sectPr><headerReference type="first"/><titlePg val="{is_on}"/></sectPr>"#);
        let page =
            format!(r#"<master-page name="Standard"><header-first display="{is_on}"><p>Draft</p></header-first>"#);
        for file in [
            docx_with(&section, "header", &run("Draft")),
            odt(&(page + r#"</master-page><master-page name="Spare"><header><p>x</p></header></master-page>"#), "<p/>"),
            format!(r"{{\rtf1{}{{\headerf Draft}}}}", if is_on { r"\titlepg" } else { "" }).into(),
        ] {
            assert_eq!(line(file), expected);
        }
    }
}

#[test]
fn words_on_their_own_colour_are_hidden() {
    let style = r##"<style name="B"><text-properties color="#000000" background-color="#000000"/></style>"##;
    for file in [
        docx(
            r#"<r><rPr><highlight val="black"/></rPr><t>x</t></r><r><rPr><shd fill="000000"/></rPr><t>Seen</t></r>"#,
            "",
        ),
        odt(style, r#"<p><span style-name="B">x</span>Seen</p>"#),
        r"{\rtf1{\colortbl;\red0\green0\blue0;\red255\green0\blue0;}{\highlight1 x\cf2 Seen}\cf2\chcbpat2 x}".into(),
        "<font color=black><span style='background: black'>x</span><span style='background: red'>Seen".into(),
    ] {
        assert_eq!(line(file), "Seen");
    }
}

#[test]
fn a_line_goes_on_past_a_paragraph_but_not_past_a_cell() {
    assert_eq!(line("<table><td><p><s>a<p>b<td>c"), "[struck out: a] [struck out: b] c");
}

#[test]
fn words_stay_that_a_sheet_hides_only_elsewhere_or_shows_again() {
    for sheet in [
        r"<style>.a{display:none}@media (min-width:768px){.md\:block{display:block}}</style>",
        "<style media='screen and (max-width:600px)'>.a{display:none}</style>",
        "<style media='only print'>.a{display:none}</style>",
        "<style>@media (width < 600px){.a{display:none}} @media handheld{.a{display:none}}</style>",
        "<style>.a{display:none} h4 + .a{display:block}</style>",
        "<style>.a{display:none} .a:not(.closed, .gone){display:block}</style>",
        "<template><style>div{display:none}</style></template>",
    ] {
        let page = format!("<html><head>{sheet}</head><h4>Soto</h4><div class='a md:block'>Deposit</div>");
        assert_eq!(crate::read(page.as_bytes()).unwrap().text, "Soto\n\nDeposit\n", "{sheet}");
    }
}

/// Chromium shows the same.
#[test]
fn selectors_and_queries_hide_and_show_what_a_browser_does() {
    let body = "<div id=d><p class=a>one</p><p lang=en-US>two</p><h4>three</h4><p title='Last One'>four</p></div>";
    for (sheet, shown) in [
        ("p{display:none} p:nth-child(2){display:block}", "two three"),
        ("p:nth-child(even){display:none}", "one three"),
        ("div > :nth-child(-n + 2){display:none}", "three four"),
        ("p:nth-of-type(3){display:none}", "one two three"),
        ("p:last-child{display:none}", "one two three"),
        ("div > :not(:last-child){display:none}", "four"),
        ("div :nth-last-child(2){display:none}", "one two four"),
        ("p{display:none} h4 + p{display:block}", "three four"),
        ("p{display:none} p:not(.a, [title]){display:block}", "two three"),
        (".a ~ p{visibility:hidden}", "one three"),
        (":is(h4, .a){display:none} p.a{display:block}", "one two four"),
        (":where(#d) p{display:none} .a{display:block}", "one three"),
        ("#d p{display:none} p.a{display:block}", "three"),
        ("[lang|=en], [title^='last' i]{display:none}", "one three"),
        ("p{display:none} div:hover p{display:block}", "three"),
        ("p::before, p:after{display:none}", "one two three four"),
        ("p, 3x!{display:none}", "one two three four"),
        (r".\61 {display:none}", "two three four"),
        ("p{display:none} @media (width >= 768px){.a{display:block}}", "one three"),
        ("@media (400px < width <= 100em){p{display:none}}", "three"),
        ("@media (min-width:2000px), (max-width:40rem){p{display:none}}", "one two three four"),
        ("@media not print{p{display:none}}", "three"),
        ("@media not all and (min-width:640px){p{display:none}}", "one two three four"),
        ("@layer base{#d p{display:none}} p{display:block}", "one two three four"),
        ("p{display:none} .a{@media (width >= 48rem){display:block}}", "one three"),
        ("@layer base{p{display:none}}", "three"),
        ("@layer b, a; @layer a{p{display:none}} @layer b{#d p{display:block}}", "three"),
        ("@layer a{.a{display:block!important}} p.a, p{display:none!important}", "one three"),
        ("div{color:red; .a, > h4{display:none}}", "two four"),
        ("p{display:none; &.a{display:block} h4 + &{display:block}}", "one three four"),
        ("p:empty, :empty + p{display:none}", "one two three four"),
        ("p:not(:empty){display:none}", "three"),
        ("p:only-child, div:only-child h4{display:none}", "one two four"),
        ("p{display:none} div:has(h4) p{display:block}", "one two three four"),
        ("p{display:none} div:has(> b, h5) p{display:block}", "three"),
        ("p:has(+ h4){display:none}", "one three four"),
        ("p:has(~ h4){display:none}", "three four"),
        ("p:has(+ p ~ [title]){display:none}", "two three four"),
        ("body:has(> p) p, body:has(div > .a) h4{display:none}", "one two four"),
        ("div > :not(:has(+ p)){display:none}", "one three"),
        ("p:last-of-type, h4:only-of-type{display:none}", "one two"),
        ("p:nth-last-of-type(2), p:only-of-type{display:none}", "one three four"),
        (".a{position:absolute;left:-9999px} h4{left:-9999px}", "two three four"),
        ("p{position:absolute;clip:rect(0 0 0 0)} .a{position:static}", "one three"),
        ("div{position:absolute;left:-1000px;width:3000px;padding-left:1000px}", "one two three four"),
        ("p{display:none} [name='x[]'], .a{display:block}", "one three"),
    ] {
        let text = crate::read(format!("<html><style>{sheet}</style><body>{body}").as_bytes()).unwrap().text;
        assert_eq!(Vec::from_iter(text.split_whitespace()).join(" "), shown, "{sheet}");
    }
}

#[test]
fn words_say_so_where_it_cannot_be_worked_out_whether_a_sheet_hides_them() {
    let (doubted, plain) = ("Granted [perhaps hidden: in part] today\n", "Granted in part today\n");
    for (sheet, text) in [
        ("p:has(>.ad){display:none} :not(:defined){visibility:hidden}", plain),
        ("@supports (display:grid){i{display:none}}", doubted),
        ("i{display:none} p:has(b) i{display:inline}", plain),
        ("i:lang(en){display:none}", doubted),
        ("i:has(b:last-child){visibility:hidden}", doubted),
        ("i{display:none} p:lang(en) i{display:inline}", doubted),
        (":lang(fr){display:none}", plain),
        ("i{position:absolute;left:-999em} @supports (display:grid){i{left:0}}", doubted),
        ("i{display:none} @media (min-width:60ch){i{display:inline}}", doubted),
        ("@media not (min-resolution:1dppx){i{display:none}}", doubted),
        ("i:has(b){display:none} i{display:inline!important}", plain),
        ("i:has(b){display:inline-block} u:has(b), body:has(b){display:none}", plain),
    ] {
        let read =
            crate::read(format!("<style>{sheet}</style><body><p>Granted <i>in <b>part</b></i> today").as_bytes());
        assert_eq!(read, Some(crate::Extract { text: text.into(), is_partial: text == doubted }), "{sheet}");
    }
}

#[test]
fn words_are_hidden_by_being_moved_off_the_screen() {
    let page = "<html><p>Granted<p style='position:absolute;left:-999em'>Denied</p>";
    let read = crate::read(page.as_bytes()).unwrap();
    assert_eq!(read.text, "Granted\n", "they are shown");
}

#[test]
fn words_are_hidden_by_what_their_element_has() {
    let page = "<html><style>p:has(b){display:none}</style><p>Granted<p><b>Denied</b></p>";
    assert_eq!(crate::read(page.as_bytes()).unwrap().text, "Granted\n", "they are shown");
}

#[test]
fn a_few_words_of_no_size_or_opacity_are_marked() {
    for style in ["opacity:0", "font-size:0pt"] {
        let read = crate::read(format!("<p style='{style}'>Granted <span style='{style}'>in part</span>").as_bytes());
        assert_eq!(read.unwrap().text, "Granted [perhaps hidden: in part]\n");
    }
}

#[test]
fn words_are_hidden_by_a_box_that_has_no_room() {
    let page = |style: &str, inner: &str| format!("<p>Granted<div style='{style}'><b style='{inner}'>Denied</b></div>");
    for style in ["height:0;overflow:hidden", "max-height:0px;overflow-y:hidden;padding:0", "width:0;overflow:clip"] {
        assert_eq!(line(page(style, "visibility:visible")), "Granted", "they are shown");
        assert_eq!(line(page(style, "position:fixed")), "Granted Denied");
    }
    for more in ["overflow:visible", "padding-bottom:56%", "min-height:2em", "flex:1", "display:inline", "height:9px"] {
        assert_eq!(line(page(&format!("height:0;overflow:hidden;{more}"), "")), "Granted Denied", "{more}");
    }
}

#[test]
#[should_panic = "they are shown"]
fn known_bug_1380_words_are_hidden_by_a_block_of_no_opacity() {
    let read = crate::read(b"<html><p>Granted<div style='opacity:0'>Denied</div>").unwrap();
    assert!(read.text == "Granted\n" || read.is_partial, "they are shown");
}

#[test]
fn a_mail_whose_page_is_all_hidden_does_not_show_its_plain_copy() {
    let both = |page: &str| {
        let start =
            "Content-Type: multipart/alternative; boundary=b\n\n--b\n\nSealed.\n--b\nContent-Type: text/html\n\n";
        mail(format!("{start}{page}\n--b--"))
    };
    for page in ["<p hidden>Sealed.</p>", "<span style='color:black;background:black'>Sealed.</span>"] {
        assert_eq!(partial(both(page)), "[unread: plain copy]");
        assert_eq!(line(mail(format!("Content-Type: text/html\n\n{page}"))), "");
    }
    assert_eq!(line(both("<title>Mail</title><style>p{color:red}</style><p hidden> </p>")), "Sealed.");
}
