//! Reads a case's name from its caption. Where it is not plain which lines make up a party's name, there is none.

use super::courts::{self, Court};
use super::lines::{Line, in_title_case, is_prose};
use super::numbers::{self, DATE};
use super::pattern;

const MOST_PARTY_LINES: usize = 12;
const MOST_PARTY_BYTES: usize = 120;
/// A line as long as this may have been broken for want of room.
const FULL_LINE_BYTES: usize = 30;

pub const ROLE: &str = r"(?i:\b(?:plaintiff|defendant|petitioner|respondent|appell(?:ant|ee)|claimant|applicant|debtor|relator|movant|intervenor)s?\b)";
pub const WITHOUT_PARTIES: &str = r"^(?i:in re\b:?|(?:in the )?matter of|in the interest of|ex parte)";
// "V." within a line is more likely somebody's initial.
const VERSUS: &str = r"(?:^|\s)(?:v\.?|(?i:vs\.?|versus|-\s?(?:vs?\.?|against)\s?-))(?:\s|$)|^(?:V\.?|(?i:against))$";
/// What ends a party's own name: its role, its description, or the parties after it.
const END: &str = r";|(?i:\bet\.? (?:al|ux|vir)\b|\b[adf]/?[bk]/?a\b|,? (?:individually|on behalf)\b|, (?:an?|as|by|in|on) |, (?:acting |former |under )?(?:personally|(?:authorized|personal) representative|chair(?:man|woman)|sheriff|warden|superintendent|secretary|director|commissioner|governor|attorney general|execut(?:or|rix)|administrat(?:or|rix))\b)";

/// The line that has the "v." of the caption.
pub fn versus(head: &[Line]) -> Option<usize> {
    (0..head.len()).find(|&at| pattern!(VERSUS).is_match(&head[at].text) && may_be_caption(head, at))
}

/// The line that begins `In re`, or the like.
pub fn matter(head: &[Line]) -> Option<usize> {
    (0..head.len()).find(|&at| pattern!(WITHOUT_PARTIES).is_match(&head[at].text) && may_be_caption(head, at))
}

fn may_be_caption(head: &[Line], at: usize) -> bool {
    let Line { text, is_apart, .. } = &head[at];
    let before = at.checked_sub(1).map_or("", |before| &head[before].text);
    let is_in_sentence = !is_apart && is_prose(before) && before.ends_with(char::is_alphabetic) && text.len() > 10;
    let is_cited = pattern!(r"^\W?(?:See|Cf|Cite|In [A-Z][a-z]+ v)\b").is_match(text) || numbers::has_citation(text);
    !(is_prose(text) || is_in_sentence || is_cited)
}

pub fn title(head: &[Line], court: Option<&Court>) -> Option<String> {
    let (versus, matter) = (versus(head), matter(head));
    // Parties that are named long after the matter are those of a case that it cites.
    let versus = versus.filter(|&versus| matter.is_none_or(|matter| versus < matter + 10));
    let at = versus.or(matter)?;
    let is_in_column = |line: &&Line| line.is_beside == head[at].is_beside;
    let below: Vec<_> = head[at + 1..].iter().filter(is_in_column).take(MOST_PARTY_LINES).collect();
    let Some(found) = versus.and_then(|at| pattern!(VERSUS).find(&head[at].text)) else {
        return party_from(&head[at], &head[at].text, &below);
    };
    let top = court.filter(|court| is_in_column(&&head[court.lines.start])).map(|court| court.lines.end);
    let top = top.filter(|&end| end <= at);
    let above: Vec<_> = head[top.unwrap_or(0)..at].iter().filter(is_in_column).collect();
    let first = first_party(&head[at], &head[at].text[..found.start()], &above, top.is_some())?;
    Some(format!("{first} v. {}", party_from(&head[at], &head[at].text[found.end()..], &below)?))
}

/// What stands beside or around the parties in a caption.
pub fn is_aside(line: &str) -> bool {
    let aside = pattern!(
        r"^\W?(?i:syllabus|(?:amended |slip |published |majority )?opinion\b|(?:entry )?o ?r ?d ?e ?r\b|memorandum|summary order|",
        r"per curiam|judgment|decision|journal entry|notice\b|",
        r"(?:un|non-?)?p(?:ublish|recedential)|(?:not |certified |recommended )?(?:for|to be) publi|filed\b|(?:re)?argued|submitted|decided|",
        r"before\b|present:|(?:the )?hon(?:\.|orable)|(?:chief )?(?:judge|justice)\b|(?:in the|between:?)$|",
        r"on (?:appeal|petition|writ|application|motion|remand|review|bill|exception)|(?:on )?certiorari|",
        r"(?:appeal(?:ed)?|petition|writ|application|motion)s? (?:from|for|of|to)\b|",
        r"d\.c\. |(?:\w+ ){1,2}(?:term|session)\b|cite as)|\b(?i:nos?)\. ?\S*\d\S\S|, (?:C\. ?|P\. ?)?JJ?\.(?:,|$)|",
        r"(?i:(?:circuit|district|chief|presiding|associate|,) (?:judge|justice|chancellor)s?\W*$)|\b[A-Z]{2} \d{5}\b|",
        r"^\PL*$|^\S*\d{3}\S*$|^\(?\d\S*$|^[(\[](?:.*[)\]]|[^)\]]*)$|(?i:county, nos?\. \d)|",
        DATE,
    );
    let is_of_court = courts::is_court(line) || courts::is_seat(line) || courts::is_branch(line);
    aside.is_match(line) || is_of_court || numbers::docket_in(line).is_some() || numbers::has_citation(line)
}

pub fn is_role(line: &str) -> bool {
    pattern!(r"^\W*(?i:cross[- ]|counter[- ]?|third[- ]party )?", ROLE).is_match(line)
}

/// Whether this line shows the one before it to be a party.
pub fn follows_a_party(line: &str) -> bool {
    is_role(line) || pattern!(r"^(?i:-? ?(?:vs?\.?|versus|against|ex rel\.?)(?:[ -]|$))").is_match(line)
}

/// Whether the words themselves show that the lower line goes on from the upper.
fn goes_on(upper: &str, lower: &str) -> bool {
    let is_open = pattern!(r"(?i)(?:[,;&-]|\b(?:of|and|the|for|re:?|ex|rel\.|to))$");
    let is_a_rest = pattern!(
        r"^(?:\p{Ll}|&|(?i:of|and|for|et al|ex rel|inc|llc|llp|l\.l\.c|l\.p|n\.a|ltd|co|corp|company|corporation|association)\b)"
    );
    is_open.is_match(upper) || is_a_rest.is_match(lower) && !is_prose(lower)
}

fn is_in_capitals(text: &str) -> bool {
    !pattern!(WITHOUT_PARTIES, r"|\bMa?c|\b(?:et al|ex rel|and)\b").replace_all(text, "").contains(char::is_lowercase)
}

/// From the text before the "v." and the lines above it.
fn first_party(versus: &Line, before: &str, above: &[&Line], is_below_court: bool) -> Option<String> {
    let label = pattern!(r"^(?i:re:|subject:|case(?: name| title)?:|(?:nos?\. ?)?[A-Z]{0,3}\d[\w-]{4,}[.,:]?) ");
    if let Some(label) = label.find(before) {
        return shortened(&before[label.end()..]);
    }
    let is_inline = !before.is_empty() && !is_role(before);
    let mut upwards = above.iter().rev().take(2 * MOST_PARTY_LINES);
    let mut lower =
        if is_inline { versus } else { upwards.find(|line| !is_role(&line.text) && !is_aside(&line.text))? };
    let mut name = if is_inline { before } else { &lower.text }.to_owned();
    for upper in upwards {
        let text = &*upper.text;
        let is_described = pattern!(END).is_match(text) && !text.ends_with('.');
        if is_role(text) && !text.ends_with('.') {
            // There are parties of several kinds, and this is not the first.
            return None;
        } else if is_role(text) || is_aside(text) || is_prose(text) && !is_described {
            break;
        } else if !(goes_on(text, &name) || is_described || upper.is_boxed && lower.is_boxed) {
            let could_be_broken = text.len() >= FULL_LINE_BYTES;
            if lower.is_apart || is_in_capitals(text) != is_in_capitals(&name) || is_inline && !could_be_broken {
                break;
            }
            let may_be_a_forum = pattern!(r"(?i)\b(?:board|commission|bureau|tribunal|county|division|department)$");
            if !(is_below_court && could_be_broken) || may_be_a_forum.is_match(text) {
                return None;
            }
        }
        (name, lower) = (joined(text, &name), upper);
    }
    Some(shortened(&name)?).filter(|name| !pattern!(r"^(?i:and|of)\b").is_match(name))
}

/// A hyphen at the end of a line is taken to part a word.
fn joined(start: &str, line: &str) -> String {
    match start.strip_suffix('-') {
        Some(parted) if !is_role(line) && !parted.ends_with([' ', '-']) => [parted, line].concat(),
        _ => [start, line].join(" "),
    }
}

/// From the `start` of a party's name, which is the end of the line `first`, and the lines below that.
fn party_from(first: &Line, start: &str, below: &[&Line]) -> Option<String> {
    // The other column may have run into this one.
    let start = if first.text.len() < start.len() + " versus ".len() && is_aside(start) { "" } else { start };
    let skipped = below.iter().take_while(|line| start.is_empty() && is_aside(&line.text)).count();
    let (is_inline, below) = (!start.is_empty(), &below[skipped..]);
    let (mut upper, below) =
        if is_inline { (first, below) } else { below.split_first().map(|(top, rest)| (*top, rest))? };
    let mut name = if is_inline { start } else { &upper.text }.to_owned();
    let own = below.iter().take_while(|line| !is_role(&line.text) && !is_aside(&line.text) && !is_prose(&line.text));
    let own: Vec<_> = own.collect();
    let has_role = below.get(own.len()).is_some_and(|line| is_role(&line.text));
    let has_role = has_role || own.iter().any(|line| pattern!(ROLE).is_match(&line.text));
    // What follows the numbers may be anything.
    if skipped > 0 && !has_role && !pattern!(ROLE).is_match(&name) && !upper.is_boxed
        || is_prose(&name) && !is_cut(&name)
    {
        return None;
    }
    for lower in own {
        if is_cut(&name) {
            break;
        }
        let is_alike = !lower.is_apart && is_in_capitals(&name) == is_in_capitals(&lower.text);
        let is_broken = is_alike && upper.text.len() >= FULL_LINE_BYTES && (has_role || is_in_capitals(&name));
        if !(goes_on(&name, &lower.text) || upper.is_boxed && lower.is_boxed || is_broken) {
            let is_whole = !is_alike || name.ends_with('.') || is_inline && upper.text.len() < FULL_LINE_BYTES;
            return shortened(&name).filter(|_| is_whole && !has_role);
        }
        (name, upper) = (joined(&name, &lower.text), lower);
    }
    shortened(&name)
}

fn is_cut(party: &str) -> bool {
    pattern!(ROLE, "|", END).is_match(party)
}

/// A party's own name. `None` if anything else has got into it.
fn shortened(party: &str) -> Option<String> {
    let name = pattern!(ROLE, "|", END).split(party).next()?.trim_start_matches([' ', ',', '-', ':']);
    let name = name.trim_end_matches([' ', ',', '-', '—', '(']);
    let name = match name.len() {
        ..=MOST_PARTY_BYTES => name,
        _ => name[..name.floor_char_boundary(MOST_PARTY_BYTES)].rsplit_once(',')?.0,
    };
    // A last period stays only if it shortens a word.
    let is_shortened = pattern!(
        r"(?i)(?:\b\pL|'\pL|’\pL|\b(?:inc|co|cos|corp|ltd|jr|sr|bros|assn|assoc|dept|bd|dist|hosp|univ|ins|auth|ctr|twp))\.$"
    );
    let name = if is_shortened.is_match(name) { name } else { name.trim_end_matches('.') };
    let is_spoilt = pattern!(
        r"[<>{}\[\]\\|=_\x{fffd}]|^\(|:$|(?i:\bjudges?:)|&(?:#\w+|\p{Ll}{2,})$|(?i:\b(?:of|and|the|for|re)$)|\d\d-\d{3}|\d{5}|",
        DATE,
        "|",
        VERSUS
    );
    let is_sound = !is_spoilt.is_match(name) && name.matches('(').count() == name.matches(')').count();
    Some(in_title_case(name)).filter(|name| is_sound && name.contains(char::is_alphabetic))
}
