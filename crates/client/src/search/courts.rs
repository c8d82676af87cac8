//! The filter by court. A court passes if it has the typed words, and is of the typed state or federal circuit.

use lanternfold_text::Place;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Near;
use super::matcher::Matcher;
use super::texts::Texts;
use super::typed::Typed;

const WITHOUT_INITIAL: [&str; 5] = ["of", "the", "for", "and", "s"];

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

impl Courts {
    /// Returns its number.
    pub fn push(&mut self, court: &str) -> u32 {
        let words = Place::words_of(court);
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
        let mut words = Place::words_of(typed.filter(|typed| !typed.trim().is_empty())?);
        let (place, state_words) = Place::new(&words);
        words.drain(state_words);
        // What is left of `State of Ohio` asks for nothing more.
        words.retain(|word| place.state.is_none() || !["of", "the", "state"].contains(&word.as_str()));
        Some(Self { place, rest: Typed::new(&words.join(" ")) })
    }
}
