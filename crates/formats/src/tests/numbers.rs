//! The numbers of paragraphs and notes.

use super::*;

const LISTS: &str = r#"<abstractNum abstractNumId="0"><styleLink val="Pleading"/>
    <lvl ilvl="0"><start val="1"/><lvlText val="%1."/></lvl>
    <lvl ilvl="1"><start val="1"/><numFmt val="lowerLetter"/><lvlText val="(%2)"/></lvl></abstractNum>
    <abstractNum abstractNumId="1"><numStyleLink val="Pleading"/></abstractNum>
    <num numId="1"><abstractNumId val="0"/></num><num numId="2"><abstractNumId val="1"/></num>
    <num numId="3"><lvlOverride ilvl="0"><startOverride val="1"/></lvlOverride>
    <lvlOverride ilvl="1"><startOverride val="1"/></lvlOverride></num>
    <num numId="4"><lvl ilvl="0"><numFmt val="ordinalText"/><lvlText val="%1 COUNT"/></lvl></num>
    <num numId="5"><lvl ilvl="0"><numFmt val="thaiCounting"/><lvlText val="%1"/></lvl></num>"#;

fn item(list: u32, level: u32, mark: &str, words: &str) -> String {
    format!(r#"<p><pPr><ilvl val="{level}"/><numId val="{list}"/><rPr>{mark}</rPr></pPr>{words}</p>"#)
}

#[test]
fn words_lists_share_their_count_whatever_each_restarts_or_defines() {
    let items = [(1, 0), (2, 0), (3, 1), (3, 1), (3, 0), (4, 0)].map(|(list, level)| item(list, level, "", ""));
    let joined = item(1, 0, "<del/>", &run("cellar ")) + &item(1, 0, "", &run("stairs")) + &item(1, 0, "", "");
    let file = docx_with(&(items.concat() + &joined), "numbering", LISTS);
    assert_eq!(line(file), "1. 2. (a) (b) 3. Fourth COUNT 5. cellar stairs 6.");
    assert_eq!(partial(docx_with(&item(5, 0, "", &run("Rent")), "numbering", LISTS)), "[unread: number] Rent");
}

#[test]
fn numbers_are_written_in_words() {
    let spelled = |format| [1, 12, 20, 23, 111].map(|number| numerals::spelled(number, format).unwrap()).join(", ");
    assert_eq!(spelled("ordinalText"), "First, Twelfth, Twentieth, Twenty-third, One hundred eleventh");
    assert_eq!(spelled("ordinal"), "1st, 12th, 20th, 23rd, 111th");
}

#[test]
fn the_lists_of_open_document_and_web_pages_have_their_numbers() {
    let style = r#"<list-style name="L"><list-level-style-number level="1" num-format="1" num-suffix="." start-value="4"/>
        <list-level-style-number level="2" num-format="a" num-suffix="."/></list-style>"#;
    let body = r#"<list style-name="L"><list-item><p>Rent</p><list><list-item><p>May</p></list-item></list></list-item></list>
        <list style-name="L" continue-numbering="true"><list-item><p>Heat</p></list-item>
        <list-item start-value="9"><p>Costs</p></list-item></list>"#;
    let html = "<ol start=4><li><p>Rent<ol type=a><li>May</ol><li hidden>x<li>Heat<li value=9>Costs</ol>";
    for file in [odt(style, body), html.into()] {
        assert_eq!(text(file), "4. Rent\n\na. May\n\n5. Heat\n\n9. Costs\n");
    }
}

#[test]
fn notes_count_as_their_section_says() {
    let call = |kind, id| format!(r#"<r><{kind}noteReference id="{id}"/></r>"#);
    let section = |rule| format!("<sectPr><footnotePr>{rule}</footnotePr></sectPr>");
    let first = format!("<p><pPr>{}</pPr>{}{}</p>", section(r#"<numStart val="7"/>"#), call("foot", 1), call("end", 1));
    let second = call("foot", 2) + &section(r#"<numFmt val="chicago"/><numRestart val="eachSect"/>"#);
    let rtf = r"{\rtf1\ftnstart7\chftn{\footnote}\chftn{\footnote\ftnalt}\sect\sftnrestart\sftnstart1\sftnnchi\chftn}";
    for file in [docx(&(first + &second), ""), rtf.into()] {
        assert_eq!(line(file), "[7] [i] [*]");
    }
}

#[test]
fn numbers_that_a_style_sheet_makes_are_read() {
    let items = "<ol><li>Rent<ol><li>May<li>June</ol><li><p>Heat</ol>";
    for (sheet, body, expected) in [
        (
            r#"ol{list-style:none;counter-reset:n} li{counter-increment:n} li:before{content:"" counters(n,".") ") "}"#,
            items,
            "1) Rent 1.1) May 1.2) June 2) Heat",
        ),
        (
            r#"li::marker{content:"(" counter(list-item,lower-roman) ")"}"#,
            items,
            "(i) Rent (i) May (ii) June (ii) Heat",
        ),
        ("ol{counter-reset:list-item 6}", "<ol><li>Rent</ol>", "7. Rent"),
        ("ul{list-style:upper-alpha}", "<ul><li>Rent<li>Heat</ul>", "A. Rent B. Heat"),
        ("p{display:list-item;list-style:decimal}", "<div><p>Rent<p>Heat</div>", "1. Rent 2. Heat"),
        (
            r"body{counter-reset:p 11} p::before{counter-increment:p;content:'\b6  ' counter(p)}",
            "<p>5 days<p hidden>x<p>Heat",
            "¶ 12 5 days ¶ 13 Heat",
        ),
        ("i::after{counter-increment:n;content:counter(n);vertical-align:super}", "1983<i></i>.", "1983¹."),
        ("p::before{content:attr(data-n) '.'} b::before{content:'$'}", "<p data-n=4>Pay <b>5</b>", "4. Pay $5"),
        (r"li::before{content:'\25cf  '} p::after{content:''} i:before{content:'\f101'}", "<ul><li><p><i>A</ul>", "A"),
        ("p::after{content:'Tip';opacity:0} p::before{content:'wide';display:none}", "<p>Rent", "Rent"),
    ] {
        assert_eq!(line(format!("<style>{sheet}</style><body>{body}")), expected, "{sheet}");
    }
    for sheet in ["p::before{content:counter(n,hebrew)}", "@supports (a:b) {p::before{content:counter(n)}}"] {
        assert_eq!(partial(format!("<style>{sheet}</style><p>Rent")), "[unread: number] Rent");
    }
}

#[test]
fn rich_text_has_its_numbers_whether_or_not_it_writes_them_out() {
    let file = |body: &str| {
        r"{\rtf1{\*\listtable{\list{\listlevel\levelnfc0\levelstartat7{\leveltext\'02\'00.;}{\levelnumbers\'01;}}
        {\listlevel\levelnfc4{\leveltext\'04\'00(\'01);}}\listid5}{\list{\listlevel\levelnfc23{\leveltext\'01\u-3913 ?;}}\listid6}}
        {\*\listoverridetable{\listoverride\listid5\ls1}{\listoverride\listid6\ls2}
        {\listoverride\listid5{\lfolevel\listoverridestartat\levelstartat1}\ls3}}"
            .to_owned()
            + body
            + "}"
    };
    let body = r"\pard\ls1 Rent{\footnote\pard Id.\par} due\par\ilvl1 May\par June\par\pard Also\par
        \pard\ls1\ldblquote Heat\par\pard\ls2 Dot\par\pard\ls3 Anew\par";
    assert_eq!(line(file(body)), "7. Rent due 7(a) May 7(b) June Also 8. “Heat • Dot 1. Anew Id.");
    for group in [r"\listtext", r"\*\listtext", r"\pntext"] {
        assert_eq!(line(file(&format!(r"{{{group} 7.\tab}}\pard\ls1 Rent\par"))), "7. Rent");
    }
    assert_eq!(partial(file(r"{\*\pn\pnlvlbody\pndec}Rent\par\pard Heat")), "[unread: number] Rent Heat");
    assert_eq!(line(file(r"{\*\pn\pnlvlblt{\pntxtb\'b7}}Rent\par")), "Rent");
}

#[test]
fn a_rule_that_perhaps_applies_and_gives_no_room_opens_no_box() {
    for rule in ["padding:0", "min-height:0px", "animation:none", "height:0", "overflow:hidden", "overflow-y:clip"] {
        let sheet = format!("p{{height:0;overflow:hidden}} @supports (display:grid){{p{{{rule}}}}}");
        let read = crate::read(format!("<html><style>{sheet}</style>Granted<p>Denied</p>").as_bytes()).unwrap();
        assert!(!read.text.contains("Denied") || read.is_partial, "{rule}: they are shown");
    }
}

#[test]
fn a_sheet_adds_no_number_or_word_that_a_browser_does_not_show_and_loses_none_in_silence() {
    let list = "<ol><li>Rent<details open><summary>Dates</summary></details><li>Heat</ol>";
    assert_eq!(line(format!("<style>summary{{display:list-item}}</style>{list}")), "1. Rent Dates 2. Heat");
    let marker = "<style>li::marker{content:var(--n)}</style>";
    assert_eq!(partial(format!("{marker}<ol><li>Rent</ol>")), "[unread: number] Rent");
    assert_eq!(line(format!("{marker}<ul><li>Rent</ul>")), "Rent");
    let icon = "<style>i{font-family:'Material Icons'} i::before{content:'home'}</style><p>The <i></i> tenant";
    assert_eq!(line(icon), "The tenant");
    let sheet = "body{font-family:Arial,'Segoe UI Symbol'} i::before{content:'Not '}";
    assert_eq!(line(format!("<style>{sheet}</style><p>It is <i>granted</i>")), "It is Not granted");
    for opening in ["height:auto", "overflow:visible", "min-height:2em"] {
        let sheet = format!("p{{height:0;overflow:hidden}} @supports (display:grid){{p{{{opening}}}}}");
        assert_eq!(line(format!("<style>{sheet}</style><p>Rent</p>")), "Rent", "{opening}");
    }
}
