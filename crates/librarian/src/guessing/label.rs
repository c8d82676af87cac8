//! Reads the one line of a PDF's `Title`.

use lanternfold_protocol::catalog::Fields;

use super::numbers::{self, DATE};
use super::parties::{WITHOUT_PARTIES, is_aside};
use super::pattern;

/// What a `Title` such as `10-209 Lafler v. Cooper (03/21/2012)` says, and whether it names a case.
pub fn read(label: &str, this_year: u16) -> (Fields, bool) {
    let parts = pattern!(
        r"^(?:Microsoft Word - )?(?:(?:Nos?\. )?(?<docket>\d+[-–A-Z]\d+|\d+,? Orig\b\.?)[,:]? )?(?<title>.*?)",
        r"(?: ?\((?:[^()]* )??(?<date>",
        DATE,
        r"|\d{4})\))?(?:[ ,;(\[-]+(?i:modified|revised|corrected|amended|reissued|rev\.)(?:[ :]+(?i:on )?",
        DATE,
        r")?[)\]]?)?(?<ending>\.(?i:pdf|docx?|wpd|rtf|odt|txt|qxd|qxp|indd|dvi))?$",
    );
    let Some(parts) = parts.captures(label) else { return Default::default() };
    let (part, title) = (|name| parts.name(name).map(|part| part.as_str()), &parts["title"]);
    let cited: Vec<_> = numbers::citations_in(title).collect();
    let title = tidied(&title[..cited.first().map_or(title.len(), |first| first.range.start)]);
    let names_a_case = pattern!(r"\S (?i:v\.?|vs\.?) \S|", WITHOUT_PARTIES).is_match(&title)
        || part("docket").and(part("date")).is_some();
    if !names_a_case {
        let is_junk = is_junk(label) || part("ending").is_some();
        return (Fields { title: (!is_junk).then(|| label.into()), ..Fields::default() }, false);
    }
    let fields = Fields {
        // Then it has more in it than the case's name.
        title: Some(title).filter(|title| !pattern!(DATE, r"|[\\_]").is_match(title)),
        citations: cited.into_iter().map(|cited| cited.written).collect(),
        docket: part("docket").map(|docket| docket.replace('–', "-")),
        court: None,
        date: part("date").and_then(|date| numbers::day(date, this_year)),
        custom: Vec::new(),
    };
    (fields, true)
}

/// Without the slips of whoever typed it.
fn tidied(title: &str) -> String {
    let title = pattern!(r"(?: v|( )vs)(?:\. ?| )(\p{Lu})").replace(title, " v. $2").replace(" Ex Rel. ", " ex rel. ");
    let (opened, closed) = (title.matches('(').count(), title.matches(')').count());
    let is_stray = |c: char| " ,-–".contains(c) || c == '(' && opened > closed || c == ')' && closed > opened;
    title.trim_matches(is_stray).into()
}

/// What a program, a template or the first line of a page put in a `Title`, and nobody would know a document by.
fn is_junk(title: &str) -> bool {
    let left_over = pattern!(
        r"(?i)[\\_\[<{«]|^\S*$|^\PL*$|^(?:untitled|document|microsoft|scan|in the\b|case:? \d|page \d|form\b|rev\b)|",
        r"\b(?:template|letterhead|macro|pleading paper|draft|caption|coversheet)\b|",
        r"^(?:united states|state of|commonwealth of)(?: \w+){0,2}$",
    );
    left_over.is_match(title) || is_aside(title)
}

/// Whether the text has any telling word of the title.
pub fn is_in(title: &str, text: &str) -> bool {
    let (title, text) = (title.to_lowercase(), text.to_lowercase());
    let is_telling = |word: &&str| word.len() > 2 && !["united", "states", "state", "the", "inc"].contains(word);
    let mut words = title.split(|c: char| !c.is_alphanumeric()).filter(is_telling).peekable();
    words.peek().is_none() || words.any(|word| text.contains(word))
}
