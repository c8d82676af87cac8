//! Finds the court that a paper comes from, as apart from the one that was appealed from.

use std::ops::Range;

use super::lines::{Line, in_title_case, is_prose};
use super::pattern;

const STATE: &str = r"(?:alabama|alaska|arizona|arkansas|california|colorado|connecticut|delaware|florida|georgia|hawai.?i|idaho|illinois|indiana|iowa|kansas|kentucky|louisiana|maine|maryland|massachusetts|michigan|minnesota|mississippi|missouri|montana|nebraska|nevada|new (?:hampshire|jersey|mexico|york)|(?:north|south) (?:carolina|dakota)|ohio|oklahoma|oregon|pennsylvania|rhode island|tennessee|texas|utah|vermont|(?:west )?virginia|washington|wisconsin|wyoming|district of columbia|puerto rico|guam|virgin islands|northern mariana islands|american samoa)";
const ORDINAL: &str = r"(?:(?:twenty-)?(?:first|second|third|fourth|fifth|sixth|seventh|eighth|ninth)|(?:ten|eleven|twelf|\w+teen|twentie)th|\d+(?:st|n?d|rd|th))";
const REGION: &str = r"(?:(?:north|south|east|west)ern|middle|central)";
/// The other words that the names of courts are made of.
const WORDS: &str = r"(?:in|and|for|of|the|states?|commonwealth|united|u\. ?s\.|d\.c\.|federal|courts?|supreme|judicial|district|superior|circuit|bankruptcy|tax|appellate|appeals?|intermediate|special|county|family|housing|civil|criminal|probate|surrogate.s|municipal|juvenile|chancery|common pleas|claims|veterans|armed forces|international trade|land|city|panel|board|immigration|division|department|term)";
const KIND: &str = r"(?i:(?:supreme|judicial|district|superior|circuit|bankruptcy|tax|appellate|appeals|county|family|commonwealth|housing|civil|criminal|probate|chancery|municipal|juvenile|land|surrogate.s|high) court|courts? of \w+|appellate panel|board of immigration appeals)";

pub struct Court {
    /// `None` if the heading does not say for sure what it is called, or whose it is.
    pub name: Option<String>,
    /// The lines that it is named in.
    pub lines: Range<usize>,
}

pub fn is_court(line: &str) -> bool {
    let court = pattern!(r"^(?:[A-Z\d][\w.'’]*,? |of ){0,5}?", KIND, r"\b");
    let is_another = pattern!(r"(?i)\b(?:from|to|certiorari|clerk|judges?|nos?|rules?|vs?|by|llc|inc)\b|\d{3}");
    court.is_match(line.trim_start_matches("In the ")) && !is_another.is_match(line) && !is_prose(line)
}

/// A court, or a body that decides cases as one does.
pub fn is_forum(line: &str) -> bool {
    is_court(line) || pattern!(r"(?i)\bappeals? board$|\bboard of (?:\w+ ){0,2}appeals|\btribunal$|^appellate (?:division|term)\b|^before the .*(?:board|commission)").is_match(line)
}

/// A line that goes on with a court's name: `FOR THE NINTH CIRCUIT`, `SOUTHERN DISTRICT OF NEW YORK`.
pub fn is_seat(line: &str) -> bool {
    let seat = pattern!(
        r"(?i)^(?:(?:for|of|in and for)\b|(?:\w+ )?district of |(?:",
        ORDINAL,
        "|",
        REGION,
        r"|federal) (?:appellate |judicial )?(?:circuit|district|department)\b)"
    );
    seat.is_match(line) && is_all_of_a_name(line)
}

/// A part of a court, or where it sits, which its name can do without.
pub fn is_branch(line: &str) -> bool {
    pattern!(r"(?i)^(?:(?:\w+ ){1,2}division|(?:division|district|department|part) \w{1,5}|at \w+(?: \w+)?)\.?$")
        .is_match(line)
}

fn is_all_of_a_name(text: &str) -> bool {
    let name = pattern!(
        r"(?i)^(?:(?:(?:[\w.'’-]+ ){1,2}(?:county|parish)|(?:county|parish|city) of [\w.'’-]+(?: \w+)?|",
        r"(?:division|district) \w{1,5}|at \w+|",
        STATE,
        "|",
        ORDINAL,
        "|",
        REGION,
        "|",
        WORDS,
        r")(?:[ ,.:—-]+|$))+$"
    );
    name.is_match(text)
}

/// Whether the line begins what a heading says of the case's earlier life.
pub fn speaks_of_court_below(head: &[Line], at: usize, own: Option<&Court>) -> bool {
    let says_so = pattern!(
        r"(?i)\bappeal(?:s|ed)? (?:\w+ ){0,2}from\b|\bon appeal\b|\b(?:review|error|certiorari) (?:of|from|to)\b|",
        r"\b(?:trial|lower|originating) (?:court|ct|tribunal|case)\b|\bcourt below\b|^reported (?:at|below)|",
        r"^(?:memorandum )?(?:opinion|decision|judgment|order) of the (?:court of|\w+ court|appellate)\b"
    );
    let kind = |at: usize| pattern!(KIND).find(&head[at].text).map(|kind| kind.as_str().to_lowercase());
    let is_another =
        is_court(&head[at].text) && own.is_none_or(|own| !own.lines.contains(&at) && kind(at) != kind(own.lines.start));
    says_so.is_match(&head[at].text) || is_another
}

/// `versus` is the line that has the "v." of the caption.
pub fn own(head: &[Line], versus: Option<usize>) -> Option<Court> {
    let is_appealed_from = |at: usize| {
        let before = head[..at].iter().rfind(|line| line.is_beside == head[at].is_beside);
        before.is_some_and(|line| {
            pattern!(r"(?i)\b(?:from|to|of)(?: the)?(?: united(?: states)?)?:?$").is_match(&line.text)
        })
    };
    // Reporters name the court after the parties, and so do those courts that name only the one below.
    let is_appeal =
        head.iter().any(|line| !is_prose(&line.text) && pattern!(r"(?i)\bappell(?:ant|ee)").is_match(&line.text));
    let may_follow_parties = |at: usize| {
        let text = &head[at].text;
        let is_after_appeal = (at.saturating_sub(3)..at).any(|before| speaks_of_court_below(head, before, None));
        pattern!(r"(?i)^in the\b").is_match(text) && !is_after_appeal
            || (is_higher(text) || text.to_lowercase().starts_with("united states"))
                && !(is_appeal && is_trials(text) || is_after_appeal)
    };
    let is_own = |&at: &usize| {
        is_court(&head[at].text)
            && !is_appealed_from(at)
            && (versus.is_none_or(|versus| at < versus) || may_follow_parties(at))
    };
    let mut named = (0..head.len()).filter(is_own).map(|at| named_at(head, at));
    let first = named.next()?;
    // A clerk's stamp may name the court briefly, just above the heading, and so may a note of the trial court.
    let is_brief = first.name.as_ref().is_none_or(|name| pattern!(r"(?i)\b(?:court|appeals?|panel)$").is_match(name));
    let is_better = |next: &Court| {
        let [first_line, next_line] = [&first, next].map(|court| &*head[court.lines.start].text);
        let is_same = !speaks_of_court_below(head, next.lines.start, Some(&first));
        let is_above = is_trials(first_line) && !is_trials(next_line) && is_higher(next_line);
        is_brief && is_same && next.name.is_some() || is_above && versus.is_none_or(|at| next.lines.start < at)
    };
    Some(named.next().filter(|next| next.lines.start - first.lines.start < 8 && is_better(next)).unwrap_or(first))
}

fn is_trials(court: &str) -> bool {
    pattern!(r"(?i)\b(?:county|parish)\b|(?:district|circuit) court\b(?: ?[^ o]|$)").is_match(court)
}

fn is_higher(court: &str) -> bool {
    pattern!(r"(?i)supreme|appeal|appellate").is_match(court)
}

fn named_at(head: &[Line], at: usize) -> Court {
    let state_in = |line: &Line| {
        let alone = pattern!(r"(?i)^(?:(?:the )?(?:state|commonwealth) of )?(", STATE, r")\.?$");
        alone.captures(&line.text).map(|found| in_title_case(&found[1]))
    };
    let (mut name, mut end, mut state) = (head[at].text.clone(), at + 1, None);
    let column: Vec<_> =
        (at + 1..head.len()).filter(|&next| head[next].is_beside == head[at].is_beside).take(6).collect();
    for (number, &next) in column.iter().enumerate() {
        let (line, after) = (&head[next], column.get(number + 1).map(|&after| &*head[after].text));
        let is_party = after.is_some_and(super::parties::follows_a_party);
        let is_place = pattern!(r"(?i)^(?:(?:state|commonwealth) of|\w+ county, ", STATE, ")$").is_match(&line.text);
        // Without this it would be the trial court.
        let is_appellate = pattern!(r"(?i)^appellate (?:division|term|department)\b").is_match(&line.text);
        if is_appellate {
            name = format!("{}, {}", name.trim_end_matches(','), line.text);
        } else if is_seat(&line.text) || is_place && !is_party || pattern!(r"(?i) (?:of|the|for)$").is_match(&name) {
            name = name + " " + &line.text;
        } else if state.is_none() && !is_party && state_in(line).is_some() {
            state = state_in(line);
        } else if !is_branch(&line.text) {
            break;
        }
        end = next + 1;
    }
    let state = state.or_else(|| head[at.saturating_sub(2)..at].iter().find_map(state_in));
    Court { name: whole_name(&name, state), lines: at..end }
}

/// Without its state, a court would pass for a federal one, or for another state's.
fn whole_name(name: &str, state: Option<String>) -> Option<String> {
    let name = pattern!(r"(?i)^(?:(?:in|before) )?(?:the |this )?(?:honorable )?").replace(name, "");
    // Such as a town or a nation, in `Navajo Supreme Court`.
    let has_own_place = name.split_once(' ').is_some_and(|(first, rest)| {
        first.len() > 3 && !is_all_of_a_name(first) && pattern!("^", KIND).is_match(rest) && is_all_of_a_name(rest)
    });
    if !(has_own_place || is_all_of_a_name(&name)) {
        return None;
    }
    let name = in_title_case(name.trim_end_matches([',', '.', ':'])).replace(" For ", " for ").replace(" Of ", " of ");
    let is_federal =
        pattern!(r"(?i)united states|^u\. ?s\.|immigration|^court of appeals for the \w+ circuit$").is_match(&name);
    if is_federal && state.is_none() || name.starts_with("United States") {
        return Some(name);
    }
    let name =
        pattern!(r"(?i),? (?:(?:for|of) the )?", ORDINAL, " circuit,?|^", ORDINAL, " circuit ").replace(&name, "");
    match state.filter(|state| !name.contains(state)) {
        Some(state) if pattern!(r"(?:Court|Appeals?)$").is_match(&name) => Some(format!("{name} of {state}")),
        Some(state) => Some(format!("{name}, {state}")),
        None => {
            (has_own_place || pattern!(r"(?i)\b(?:", STATE, r"|county|parish)\b").is_match(&name)).then(|| name.into())
        }
    }
}
