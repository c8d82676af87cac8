//! What was chosen in a form, and signs from fonts that have no letters.

use super::*;

#[test]
fn a_list_of_choices_gives_the_one_that_it_shows() {
    let word = |state: &str, result: &str| {
        let list = format!(r#"<ddList>{state}<listEntry val="granted"/><listEntry val="denied &amp; void"/></ddList>"#);
        let field = format!(r#"<r><fldChar fldCharType="begin"><ffData>{list}</ffData></fldChar></r>{result}"#);
        docx(&format!(r#"<p>{field}<r><fldChar fldCharType="end"/></r></p>"#), "")
    };
    let rtf = |state| {
        let field = r"{\rtf1{\field{\*\fldinst{FORMDROPDOWN}{\*\formfield{?{\*\ffl granted}{\*\ffl denied & void}}}}}}";
        field.replace('?', state).into_bytes()
    };
    let entry = |words| format!(r#"<param name="Dropdown_ListEntry" value="{words}"/>"#);
    let entries = entry("granted") + &entry("denied &amp; void");
    for file in [
        word(r#"<result val="1"/>"#, ""),
        word(r#"<default val="1"/>"#, ""),
        word(r#"<result val="1"/>"#, r#"<r><fldChar fldCharType="separate"/><t>denied &amp; void</t></r>"#),
        rtf(r"\ffres1\ffdefres0"),
        rtf(r"\ffres25\ffdefres1"),
        odt("", &format!(r#"<p><fieldmark>{entries}<param name="Dropdown_Selected" value="1"/></fieldmark></p>"#)),
        odt("", r#"<form:combobox id="c" current-value="denied &amp; void"/><p><control control="c"/></p>"#),
        "<form><select><option>granted<option selected>denied & void</select>".into(),
        "<form><input value='denied & void'><input type=hidden value=granted>".into(),
    ] {
        assert_eq!(line(file), "denied & void");
    }
}

#[test]
fn a_sign_is_read_as_its_font_draws_it() {
    let fonts = r"{\fonttbl{\f1\fcharset2{\*\panose 05}Wingdings;}{\f2\fcharset2 Symbol;}{\f3 WP TypographicSymbols;}}";
    let signs = r#"{\field{\*\fldinst FORMCHECKBOX{\*\formfield\ffres25\ffdefres0}}}{\f1\'fe}
{\field{\*\fldinst SYMBOL 179 \\f "Symbol" \\s 12}}{\f3 '}\'a3"#;
    let word = r#"<p><r><sym font="Wingdings 2" char="F0A3"/></r><r><rPr><rFonts ascii="Wingdings"/></rPr><t>þ</t>
        <sym font="Symbol" char="F0B3"/><sym font="WP TypographicSymbols" char="0027"/><sym font="Arial" char="00A3"/></r></p>"#;
    let html = "<font face=Wingdings>oý</font><i style='font-family: Symbol, serif'>³</i>§£";
    for file in [docx(word, ""), format!(r"{{\rtf1{fonts}{signs}}}").into(), html.into()] {
        assert_eq!(line(file), "☐☒≥§£");
    }
    assert_eq!(line("<font face=Wingdings>x¨üûØà</font><font face=Symbol>£±·a</font>"), "☒☐✓✗➢→≤±•α");
}
