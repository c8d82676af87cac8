//! Which court a citation or a document's details mean. Two cases of one name and year are told apart by that.

mod place;

use serde::{Deserialize, Serialize};

pub use self::place::Place;
use self::place::{CAPITAL, DISTRICTS, ORDINALS, state};
use crate::citations::Citation;

/// A set of kinds of court.
type Kinds = u32;

// Each state has its own of these.
const HIGHEST: Kinds = 1;
const APPEALS: Kinds = 1 << 1;
/// A court of criminal appeals, or Pennsylvania's Commonwealth Court.
const OTHER_APPEALS: Kinds = 1 << 2;
/// A state has many, which are not told apart.
const TRIAL: Kinds = 1 << 3;
const DISTRICT: Kinds = 1 << 4;
const BANKRUPTCY: Kinds = 1 << 5;
// The nation has one of each of these.
const SUPREME: Kinds = 1 << 6;
const TAX: Kinds = 1 << 7;
const IMMIGRATION: Kinds = 1 << 8;
const VETERANS: Kinds = 1 << 9;
const CLAIMS: Kinds = 1 << 10;
const FEDERAL_CIRCUIT: Kinds = 1 << 11;
/// The numbered circuits follow it.
const CAPITAL_CIRCUIT: Kinds = 1 << 12;

const CIRCUITS: Kinds = (CAPITAL_CIRCUIT << (ORDINALS.len() + 1)) - FEDERAL_CIRCUIT;
const OF_A_STATE: Kinds = HIGHEST | APPEALS | OTHER_APPEALS | TRIAL;

/// Reporters that are not named for a state, without their series.
const REPORTERS: [(&str, Option<&str>, Kinds); 14] = [
    ("f", None, CIRCUITS | DISTRICT | CLAIMS),
    ("fappx usapplexis", None, CIRCUITS),
    ("usappdc", None, CAPITAL_CIRCUIT),
    ("fsupp frd usdistlexis", None, DISTRICT),
    ("br", None, DISTRICT | BANKRUPTCY),
    ("tc tcmemo tcsummaryopinion", None, TAX),
    ("indec", None, IMMIGRATION),
    ("vetapp", None, VETERANS),
    ("fedcl", None, CLAIMS),
    ("a ne nw p se so sw", None, OF_A_STATE),
    ("ad", Some("newyork"), APPEALS),
    ("misc", Some("newyork"), APPEALS | TRIAL),
    ("pasuper", Some("pennsylvania"), APPEALS),
    ("coa", Some("colorado"), APPEALS),
];
/// What follows the state in the name of any other.
const AFTER_STATE: [(&str, Kinds); 5] = [
    (" st sc", HIGHEST),
    ("app appct ctapp civapp ca", APPEALS),
    ("cr crim commw", OTHER_APPEALS),
    ("super superct supp misc", APPEALS | TRIAL),
    ("s slipop rptr dec", OF_A_STATE),
];
/// What is named for one of these states alone has the rulings of its court of appeals too.
const WITH_APPEALS: &str = "arizona hawaii idaho nevada newmexico ohio southcarolina wisconsin";
const REGIONS: [&str; 6] = ["northern", "southern", "eastern", "western", "central", "middle"];

/// All that is known of which court decided a case.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forum {
    kinds: Kinds,
    state: Option<String>,
    /// Its district or department within the state.
    division: Option<u8>,
}

impl Default for Forum {
    /// It may be any.
    fn default() -> Self {
        Self::new(Kinds::MAX, None)
    }
}

impl Forum {
    /// Of a case with these citations, whose court has this name. That may be empty, or as short as `2d Dept`.
    pub fn of<'a>(citations: impl IntoIterator<Item = &'a Citation>, court: &str) -> Self {
        let reporters = citations.into_iter().filter_map(Self::of_reporter);
        let reported = reporters.fold(Self::default(), |all, one| all.and(&one).unwrap_or(all));
        let named = Self::named(court, reported.state.as_deref());
        // Reporters print a few rulings of other courts.
        reported.and(&named).unwrap_or(named)
    }

    /// Whether both are the same court, or `None` if too little is known to say.
    pub fn is_same(&self, other: &Self) -> Option<bool> {
        if self.and(other).is_none() {
            return Some(false);
        }
        let is_one = |it: &Self| it.kinds.is_power_of_two() && (it.kinds >= SUPREME || it.state.is_some());
        (is_one(self) && is_one(other) && self.kinds != TRIAL).then_some(true)
    }

    fn new(kinds: Kinds, state: Option<&str>) -> Self {
        Self { kinds, state: state.map(String::from), division: None }
    }

    /// What both say together, unless they contradict each other.
    fn and(&self, other: &Self) -> Option<Self> {
        fn either<T: PartialEq + Clone>(one: &Option<T>, other: &Option<T>) -> Option<Option<T>> {
            (one.is_none() || other.is_none() || one == other).then(|| one.as_ref().or(other.as_ref()).cloned())
        }
        let kinds = Some(self.kinds & other.kinds).filter(|&kinds| kinds != 0)?;
        Some(Self {
            kinds,
            state: either(&self.state, &other.state)?,
            division: either(&self.division, &other.division)?,
        })
    }

    fn of_reporter(citation: &Citation) -> Option<Self> {
        if citation.is_of_supreme_court() {
            return Some(Self::new(SUPREME, None));
        }
        let name = citation.volume.reporter.split(|one: char| one.is_ascii_digit()).next()?;
        let listed = REPORTERS.iter().find(|(names, ..)| is_among(names, name));
        listed.map(|&(_, state, kinds)| Self::new(kinds, state)).or_else(|| {
            name.char_indices().map(|(at, _)| at).chain([name.len()]).rev().find_map(|at| {
                let (state, rest) = (state(&name[..at]).or((name == "co").then_some("colorado"))?, &name[at..]);
                let &(_, kinds) = AFTER_STATE.iter().find(|(rests, _)| is_among(rests, rest))?;
                let has_appeals = rest.is_empty() && is_among(WITH_APPEALS, state) && name != "wi";
                Some(Self::new(if has_appeals { HIGHEST | APPEALS } else { kinds }, Some(state)))
            })
        })
    }

    /// A citation leaves out the state if its reporter shows that.
    fn named(court: &str, reporters_state: Option<&str>) -> Self {
        let words = Place::words_of(court);
        if words.is_empty() {
            return Self::default();
        }
        let (place, state_words) = Place::new(&words);
        let state = place.state.or(reporters_state);
        let others = [&words[..state_words.start], &words[state_words.end..]].concat();
        let has = |list: &str| others.iter().any(|word| is_among(list, word));
        let is_in = |states: &str| state.is_some_and(|state| is_among(states, state));
        let number = others.iter().find_map(|word| ordinal(word));
        // As `S.D.` is in `Bankr. S.D.N.Y.`
        let letters = words[..state_words.start].concat();
        let district = DISTRICTS.iter().position(|&it| it == letters.trim_start_matches("bankr"));
        let region = REGIONS.iter().position(|region| has(region)).or(district.filter(|&at| at < REGIONS.len()));
        let is_appellate = has("app appeal appeals appellate dca");
        let is_numbered_part = others.len() == 2 && number.is_some() && has("dept dist department district");

        let kinds = match () {
            _ if has("bankr bankruptcy bap") || words.concat().contains("bap") => BANKRUPTCY,
            _ if place.is_federal_circuit => match number.filter(|&it| usize::from(it) <= ORDINALS.len()) {
                Some(number) => CAPITAL_CIRCUIT << number,
                None if place.state == Some(CAPITAL) => CAPITAL_CIRCUIT,
                None if has("fed federal") => FEDERAL_CIRCUIT,
                None => CIRCUITS,
            },
            _ if words.concat() == "cadc" => CAPITAL_CIRCUIT,
            _ if words.concat() == "cafed" => FEDERAL_CIRCUIT,
            _ if is_among("us scotus", &words.concat()) || place.is_national && has("supreme sup") => SUPREME,
            _ if words.concat() == "bia" || has("immigration") && is_appellate => IMMIGRATION,
            _ if has("veterans vet cavc") && !has("board bd") => VETERANS,
            _ if state.is_none() && has("tax") => TAX,
            _ if state.is_none() && has("claims cl") && has("federal fed") => CLAIMS,
            _ if district.is_some() => DISTRICT,
            _ if has("district dist") && !is_appellate && place.is_national => DISTRICT,
            _ if letters.ends_with("districtof") && !has("court") => DISTRICT,
            _ if place.is_national => !OF_A_STATE,
            _ if is_appellate && has("crim criminal") => OTHER_APPEALS,
            _ if is_numbered_part || is_appellate && has("div division term") => APPEALS,
            _ if has("supreme sup") && is_in("newyork") => {
                if has("dept department") {
                    APPEALS
                } else {
                    TRIAL
                }
            }
            _ if has("supreme sup") && state.is_none() => SUPREME | HIGHEST | TRIAL,
            _ if has("supreme sup") || others.is_empty() => HIGHEST,
            _ if is_appellate && state.is_none() => CIRCUITS | HIGHEST | APPEALS,
            _ if is_appellate && (is_in("newyork") || state == Some(CAPITAL)) => HIGHEST,
            _ if has("appeals") && is_in("maryland") && !has("special") => HIGHEST,
            _ if is_appellate => APPEALS,
            _ if has("super superior") && is_in("pennsylvania") => APPEALS,
            _ if has("commw cmwlth commonwealth") && is_in("pennsylvania") && !has("pleas") => OTHER_APPEALS,
            _ if has("super superior") && is_in("newjersey") && !has("law ch chancery") => APPEALS | TRIAL,
            _ if state.is_some() && has("court ct super") => TRIAL,
            _ => Kinds::MAX,
        };
        let division = match kinds {
            DISTRICT | BANKRUPTCY => region.map(|at| at as u8),
            APPEALS => number,
            _ => None,
        };
        let is_of_nation = kinds % SUPREME == 0;
        Self { division, ..Self::new(kinds, state.filter(|_| !is_of_nation)) }
    }
}

/// Of `2d`, `9th` or `ninth`.
fn ordinal(word: &str) -> Option<u8> {
    let spelled = ORDINALS.iter().position(|&ordinal| ordinal == word).map(|at| at as u8 + 1);
    spelled.or_else(|| word.trim_end_matches(char::is_alphabetic).parse().ok()).filter(|&number| number > 0)
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}
