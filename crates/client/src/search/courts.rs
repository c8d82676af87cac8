//! The filter by court. A court passes if it has the typed words, and is of the typed state or federal circuit.

use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Near;
use super::matcher::Matcher;
use super::texts::Texts;
use super::typed::Typed;
use super::words;

/// As in `District of Columbia` and `W. Va.`
const MOST_STATE_WORDS: usize = 3;
/// A state's name before one of these is another place's.
const LESSER_PLACES: [&str; 5] = ["county", "cnty", "cty", "co", "parish"];
const DISTRICTS: [&str; 7] = ["nd", "sd", "ed", "wd", "cd", "md", "d"];
const ORDINALS: [&str; 11] =
    ["first", "second", "third", "fourth", "fifth", "sixth", "seventh", "eighth", "ninth", "tenth", "eleventh"];
const WITHOUT_INITIAL: [&str; 5] = ["of", "the", "for", "and", "s"];
const CAPITAL: &str = "districtofcolumbia";

/// Some distinct courts.
#[derive(Default)]
pub struct Courts {
    pub names: Vec<String>,
    texts: Texts,
    places: Vec<Place>,
}

/// A court as it was typed.
pub struct Filter {
    place: Place,
    /// Without its state.
    rest: Typed,
}

struct Place {
    state: Option<&'static str>,
    is_federal_circuit: bool,
}

impl Courts {
    /// Returns its number.
    pub fn push(&mut self, court: &str) -> u32 {
        let words = words_of(court);
        self.names.push(court.into());
        self.places.push(Place::new(&words).0);
        self.texts.push_text(court);
        self.texts.push_text(&words.join(" "));
        // `BIA` for the Board of Immigration Appeals, and `CAVC` with or without the United States.
        let initials = words.iter().filter(|word| !WITHOUT_INITIAL.contains(&word.as_str())).map(|word| &word[..1]);
        let initials: String = initials.collect();
        for initials in [&initials, initials.trim_start_matches("us")].into_iter().filter(|it| it.len() >= 3) {
            self.texts.push_text(initials);
        }
        self.texts.finish()
    }

    /// Whether each passes.
    pub fn passing(&self, Filter { place: typed, rest }: &Filter) -> Vec<bool> {
        let matcher = Matcher::new(rest, &self.texts.vocabulary);
        let passes = |(words, own): (_, &Place)| {
            (typed.state.is_none() || typed.state == own.state)
                && typed.is_federal_circuit <= own.is_federal_circuit
                && matcher.judge(words, 0, false).is_some_and(|it| it.near <= Some(Near::Beginning))
        };
        self.texts.iter().zip(&self.places).map(passes).collect()
    }
}

/// They are few, so their names alone are kept.
impl Serialize for Courts {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.names.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Courts {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut courts = Self::default();
        Vec::<String>::deserialize(from)?.iter().for_each(|name| _ = courts.push(name));
        Ok(courts)
    }
}

impl Filter {
    /// `None` if nothing was typed.
    pub fn new(typed: Option<&str>) -> Option<Self> {
        let mut words = words_of(typed.filter(|typed| !typed.trim().is_empty())?);
        let (place, state_words) = Place::new(&words);
        words.drain(state_words);
        // What is left of `State of Ohio` asks for nothing more.
        words.retain(|word| place.state.is_none() || !["of", "the", "state"].contains(&word.as_str()));
        Some(Self { place, rest: Typed::new(&words.join(" ")) })
    }
}

impl Place {
    /// And which words name the state. The last counts, so that `N.D. Cal.` is not in North Dakota.
    fn new(words: &[String]) -> (Self, Range<usize>) {
        let ends =
            (1..=words.len()).rev().filter(|&end| words.get(end).is_none_or(|it| !LESSER_PLACES.contains(&&**it)));
        let mut runs = ends.flat_map(|end| (end.saturating_sub(MOST_STATE_WORDS)..end).map(move |start| start..end));
        let (state, run) = runs.find_map(|run| Some((state(&words[run.clone()].concat())?, run))).unzip();

        let has = |among: &[&str]| words.iter().any(|word| among.contains(&word.as_str()));
        let has_two = |wanted: [&str; 2]| words.windows(2).any(|two| two == wanted);
        let is_numbered =
            has(&ORDINALS) || words.iter().any(|word| word.starts_with(|first: char| first.is_ascii_digit()));
        let is_circuit =
            has(&["cir", "circuit"]) && (is_numbered || has(&["fed", "federal"]) || state == Some(CAPITAL));
        // Several states number their circuits too, and a court's name may lack its state.
        let is_of_state = state.is_some_and(|state| state != CAPITAL)
            || has(&["judicial", "jud", "appeal"])
            || has(&LESSER_PLACES)
            || has_two(["circuit", "court"]);
        let is_national = has(&["us"]) || has_two(["u", "s"]) || has_two(["united", "states"]);
        (Self { state, is_federal_circuit: is_circuit && (is_national || !is_of_state) }, run.unwrap_or_default())
    }
}

fn state(letters: &str) -> Option<&'static str> {
    static STATES: LazyLock<HashMap<&str, &str>> = LazyLock::new(|| {
        let lines = include_str!("states.txt").lines();
        lines.flat_map(|line| line.split(' ').zip(line.split(' ').take(1).cycle())).collect()
    });
    STATES.get(letters).copied()
}

/// With `SDNY` taken apart, and `CA9` spelled out.
fn words_of(court: &str) -> Vec<String> {
    let mut all = Vec::<String>::new();
    words::split(court, |word, _| {
        let parted = DISTRICTS.iter().find_map(|district| Some([*district, word.strip_prefix(district)?]));
        let circuit = word.parse::<usize>().ok().filter(|_| all.last().is_some_and(|it| it == "ca"));
        if let Some(ordinal) = circuit.and_then(|number| ORDINALS.get(number.checked_sub(1)?)) {
            all.splice(all.len() - 1.., [*ordinal, "circuit"].map(String::from));
        } else if let Some(two) =
            parted.filter(|[_, rest]| rest.len() == 2 && state(word).is_none() && state(rest).is_some())
        {
            all.extend(two.map(String::from));
        } else {
            all.push(word.into());
        }
    });
    all
}
