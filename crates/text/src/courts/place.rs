//! Where a court sits, from its name in full or as a citation shortens it.

use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashMap;

use crate::folding::split_name;

/// As in `District of Columbia` and `W. Va.`
const MOST_STATE_WORDS: usize = 3;
/// A state's name before one of these is another place's.
const LESSER_PLACES: [&str; 5] = ["county", "cnty", "cty", "co", "parish"];
pub const DISTRICTS: [&str; 7] = ["nd", "sd", "ed", "wd", "cd", "md", "d"];
pub const ORDINALS: [&str; 11] =
    ["first", "second", "third", "fourth", "fifth", "sixth", "seventh", "eighth", "ninth", "tenth", "eleventh"];
pub const CAPITAL: &str = "districtofcolumbia";

/// Where a court sits.
pub struct Place {
    /// Its name run together, such as `newyork`.
    pub state: Option<&'static str>,
    /// Whether it is a court of appeals of the United States.
    pub is_federal_circuit: bool,
    /// Its name says that it is of the United States.
    pub(super) is_national: bool,
}

impl Place {
    /// And which words name the state. The last counts, so that `N.D. Cal.` is not in North Dakota.
    pub fn new(words: &[String]) -> (Self, Range<usize>) {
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
        (
            Self { state, is_federal_circuit: is_circuit && (is_national || !is_of_state), is_national },
            run.unwrap_or_default(),
        )
    }

    /// The words of a court's name, with `SDNY` taken apart, and `CA9` spelled out.
    pub fn words_of(court: &str) -> Vec<String> {
        let mut all = Vec::<String>::new();
        split_name(court, |word, _| {
            let parted = DISTRICTS.iter().find_map(|district| Some([*district, word.strip_prefix(district)?]));
            let circuit = word.parse::<usize>().ok().filter(|_| all.last().is_some_and(|it| it == "ca"));
            if let Some(ordinal) = circuit.and_then(|number| ORDINALS.get(number.checked_sub(1)?)) {
                all.splice(all.len() - 1.., [*ordinal, "circuit"].map(String::from));
            } else if let Some(two) = parted
                .filter(|[_, rest]| rest.len() == 2 && state(word).is_none() && word != "dca" && state(rest).is_some())
            {
                all.extend(two.map(String::from));
            } else {
                all.push(word.into());
            }
        });
        all
    }
}

pub fn state(letters: &str) -> Option<&'static str> {
    static STATES: LazyLock<HashMap<&str, &str>> = LazyLock::new(|| {
        let lines = include_str!("states.txt").lines();
        lines.flat_map(|line| line.split(' ').zip(line.split(' ').take(1).cycle())).collect()
    });
    STATES.get(letters).copied()
}
