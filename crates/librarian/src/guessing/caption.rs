//! Reads a case's name and its court from the heading of an opinion, or from the one line of a PDF's `Title`.

use lanternfold_protocol::catalog::Fields;

use super::lines::{self, in_title_case, is_prose};
use super::numbers::{self, CITATION, DATE};
use super::pattern;

const MOST_PARTY_LINES: usize = 8;
const MOST_PARTY_BYTES: usize = 120;

const ROLE: &str = r"(?i:\b(?:plaintiff|defendant|petitioner|respondent|appell(?:ant|ee)|claimant|applicant|debtor|relator|movant|intervenor)s?\b)";
const WITHOUT_PARTIES: &str = r"^(?i:in re\b:?|(?:in the )?matter of|in the interest of|ex parte)";

/// What the first pages say. Whatever is not plain from them is left out.
pub fn read(text: &str) -> Fields {
    let lines = lines::of(text);
    let head = lines::head(&lines);
    Fields {
        title: title(head),
        citations: numbers::citations(head, &lines),
        docket: head.iter().find_map(|line| numbers::docket(line)),
        court: court(head),
        date: numbers::date(head),
    }
}

/// What a `Title` such as `10-209 Lafler v. Cooper (03/21/2012)` says, and whether it names a case.
pub fn read_label(label: &str) -> (Fields, bool) {
    let parts = pattern!(
        r"^(?:Microsoft Word - )?(?:(?:Nos?\. )?(?<docket>\d+[-–A-Z]\d+|\d+,? Orig\b\.?)[,:]? )?(?<title>.*?)(?:,? (?<citation>",
        CITATION,
        r"))?(?: ?\((?:[^()]* )??(?<date>",
        DATE,
        r"|\d{4})\))?(?<ending>\.(?i:pdf|docx?|wpd|rtf|odt|txt|qxd|qxp|indd|dvi))?$",
    );
    let Some(parts) = parts.captures(label) else { return Default::default() };
    let (part, title) = (|name| parts.name(name).map(|part| part.as_str()), &parts["title"]);
    let names_a_case = pattern!(r"\S (?i:v\.?|vs\.?) \S|", WITHOUT_PARTIES).is_match(title)
        || part("docket").and(part("date")).is_some();
    let is_junk = is_junk(title) || part("ending").is_some() || label.starts_with("Microsoft");
    let fields = Fields {
        title: (names_a_case || !is_junk).then(|| title.into()),
        citations: part("citation").filter(|_| names_a_case).into_iter().map(String::from).collect(),
        docket: part("docket").filter(|_| names_a_case).map(|docket| docket.replace('–', "-")),
        court: None,
        date: part("date").filter(|_| names_a_case).and_then(numbers::day),
    };
    (fields, names_a_case)
}

/// What a program, a template or the first line of a page put in a `Title`, and nobody would know a document by.
fn is_junk(title: &str) -> bool {
    let left_over = pattern!(
        r"(?i)[\\_\[<{«]|^\S*$|^\PL*$|^(?:untitled|document|microsoft|scan|in the\b|case:? \d|page \d|form\b|rev\b)|",
        r"\b(?:template|letterhead|macro|pleading paper|draft|caption|coversheet)\b|",
        r"^(?:united states|state of|commonwealth of)(?: \w+){0,2}$",
    );
    left_over.is_match(title) || is_court(title) || is_seat(title) || is_aside(title)
}

/// Whether the text has any telling word of the title.
pub fn is_in(title: &str, text: &str) -> bool {
    let (title, text) = (title.to_lowercase(), text.to_lowercase());
    let is_telling = |word: &&str| word.len() > 2 && !["united", "states", "state", "the", "inc"].contains(word);
    let mut words = title.split(|c: char| !c.is_alphanumeric()).filter(is_telling).peekable();
    words.peek().is_none() || words.any(|word| text.contains(word))
}

fn is_court(line: &str) -> bool {
    let court = pattern!(
        r"^(?:[A-Z][\w.'’]* ){0,5}?(?i:(?:supreme|judicial|district|superior|circuit|bankruptcy|tax|appellate|appeals|county|",
        r"family|commonwealth|housing|civil|criminal|probate|surrogate.s|high) court|courts? of \w+|appellate panel|",
        r"board of immigration appeals)\b",
    );
    let is_another = pattern!(r"(?i)\b(?:from|to|certiorari|clerk|judges?|nos?|rules?|vs?|by)\b|\d{3}");
    court.is_match(line.trim_start_matches("In the ")) && !is_another.is_match(line) && !is_prose(line)
}

/// A line that goes on with a court's name: `FOR THE NINTH CIRCUIT`, `SOUTHERN DISTRICT OF NEW YORK`.
fn is_seat(line: &str) -> bool {
    let seat = pattern!(
        r"(?i)^(?:(?:for|of|in and for)\b|(?:\w+ )?district of |(?:\S+ ){1,3}(?:circuit|appellate district)$)"
    );
    seat.is_match(line) && !is_aside(line) && !is_prose(line)
}

fn court(head: &[String]) -> Option<String> {
    let lacks_place = |name: &str| pattern!(r"(?i)\b(?:court|appeals?|panel|of|the|for)$").is_match(name);
    let is_appealed_from =
        |at: usize| at > 0 && pattern!(r"(?i)\b(?:from|to)(?: the)?(?: united(?: states)?)?$").is_match(&head[at - 1]);
    let whole = |at: usize| {
        let mut name = head[at].clone();
        for line in head[at + 1..].iter().take(3) {
            let is_state = lacks_place(&name) && pattern!(r"(?i)^(?:the )?state of [\w ]+$").is_match(line);
            if !(is_seat(line) || is_state || pattern!(r"(?i) (?:of|the|for)$").is_match(&name)) {
                break;
            }
            name = name + " " + line;
        }
        in_title_case(&pattern!(r"(?i)^(?:in )?(?:the )?").replace(&name, ""))
            .replace(" For ", " for ")
            .replace(" Of ", " of ")
    };
    let mut named = (0..head.len()).filter(|&at| is_court(&head[at]) && !is_appealed_from(at));
    // A clerk's stamp may name the court briefly, just above the heading.
    let first = named.next()?;
    let fuller = named.next().filter(|next| next - first < 8 && lacks_place(&whole(first)));
    Some(whole(fuller.unwrap_or(first)))
}

fn title(head: &[String]) -> Option<String> {
    // "V." within a line is more likely somebody's initial.
    let versus =
        pattern!(r"(?:^|\s)(?:v\.?|(?i:vs\.?|versus|-\s?(?:vs?\.?|against)\s?-))(?:\s|$)|^(?:V\.?|(?i:against))$");
    let is_cited = pattern!(r"^\W?(?:See|Cf|Cite|In [A-Z][a-z]+ v)\b|", CITATION);
    let candidates = || head.iter().enumerate().filter(|(_, line)| !is_prose(line) && !is_cited.is_match(line));
    let parties = candidates().find_map(|(at, line)| {
        let found = versus.find(line)?;
        let first = first_party(&head[..at], &line[..found.start()])?;
        Some((at, format!("{first} v. {}", party_from(&line[found.end()..], &head[at + 1..])?)))
    });
    let matter = candidates().find(|(_, line)| pattern!(WITHOUT_PARTIES).is_match(line));
    let matter = matter.and_then(|(at, line)| Some((at, party_from(line, &head[at + 1..])?)));
    // Parties that are named long after the matter are those of a case that it cites.
    let parties = parties.filter(|(at, _)| matter.as_ref().is_none_or(|(matter, _)| *at < matter + 10));
    parties.or(matter).map(|(_, title)| title)
}

/// What stands beside or around the parties in a caption.
fn is_aside(line: &str) -> bool {
    let aside = pattern!(
        r"^\W?(?i:syllabus|(?:amended |slip )?opinion\b|o ?r ?d ?e ?r\b|memorandum|summary order|per curiam|judgment|",
        r"(?:un|non-?)?p(?:ublish|recedential)|(?:not |certified |recommended )?for publication|filed\b|(?:re)?argued|submitted|decided|",
        r"before\b|present:|hon\.|judge\b|",
        r"on (?:appeal|petition|writ|application|motion|remand|review|bill|exception)|(?:on )?certiorari|",
        r"(?:appeal|petition|writ|application|motion)s? (?:from|for|of|to)\b|",
        r"d\.c\. |(?:\w+ ){1,2}term\b|\w+ division$|division \w+$|at \w+$|cite as)|\b(?i:nos?)\. ?\S*\d\S\S|, (?:C\. ?)?J\.,|",
        DATE,
    );
    aside.is_match(line) || numbers::docket(line).is_some() || pattern!(r"^\PL*$|^\(?\d\S*$|^", CITATION).is_match(line)
}

fn is_role(line: &str) -> bool {
    pattern!(r"^\W*(?i:cross-|counter-)?", ROLE).is_match(line)
}

/// From the text before the "v." and the lines above it.
fn first_party(above: &[String], before: &str) -> Option<String> {
    let below_court = above.iter().rposition(|line| is_court(line)).map_or(0, |at| at + 1);
    let above = &above[below_court + above[below_court..].iter().take_while(|line| is_seat(line)).count()..];
    let upwards = [before].into_iter().chain(above.iter().rev().map(String::as_str)).take(2 * MOST_PARTY_LINES);
    let upwards = upwards.take_while(|line| !(is_prose(line) && line.ends_with('.')));
    let upwards = upwards.skip_while(|line| is_role(line) || is_aside(line));
    let lines: Vec<_> = upwards.take_while(|line| !is_role(line) && !is_aside(line)).collect();
    shortened(&lines.into_iter().rev().fold(String::new(), joined))
}

/// A hyphen at the end of a line is taken to part a word.
fn joined(start: String, line: &str) -> String {
    match start.strip_suffix('-') {
        Some(parted) if !is_role(line) && !parted.ends_with([' ', '-']) => [parted, line].concat(),
        _ => start + " " + line,
    }
}

/// From the start of a party's name and the lines below it.
fn party_from(start: &str, below: &[String]) -> Option<String> {
    let below =
        below.iter().map(String::as_str).take(MOST_PARTY_LINES).skip_while(|line| start.is_empty() && is_aside(line));
    let mut name = start.to_owned();
    for line in below.take_while(|line| !is_aside(line) && !is_court(line)) {
        // A name in capitals ends where they do, and any name where a sentence starts.
        let changes_case = name.len() > 3
            && !name.trim_start_matches("In re").contains(char::is_lowercase)
            && line.contains(char::is_lowercase);
        if !name.is_empty() && (is_prose(line) || changes_case && !name.ends_with(':')) {
            break;
        }
        name = joined(name, line);
    }
    shortened(&name)
}

/// A party's name without its role, its description and the parties after it.
fn shortened(party: &str) -> Option<String> {
    let end = pattern!(
        ROLE,
        r"|;|(?i:\bet\.? (?:al|ux|vir)\b|\b[adf]/?[bk]/?a\b|, (?:an?|as|by|in|on) |, (?:acting |former |under )?",
        r"(?:individually|personally|warden|superintendent|secretary|director|commissioner|governor|attorney general|",
        r"execut(?:or|rix)|administrat(?:or|rix))\b)",
    );
    let name = end.split(party).next()?.trim_matches([' ', ',', '-', ':']);
    let name = match name.len() {
        ..=MOST_PARTY_BYTES => name,
        _ => name[..name.floor_char_boundary(MOST_PARTY_BYTES)].rsplit_once([',', ' '])?.0,
    };
    // A last period stays only if it shortens a word.
    let name = pattern!(r"(\pL{5})\.$").replace(name, "$1");
    Some(in_title_case(&name)).filter(|name| name.contains(char::is_alphabetic))
}
