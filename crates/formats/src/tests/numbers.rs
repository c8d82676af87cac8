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
