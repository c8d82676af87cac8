//! Who is in one stripe. A librarian holds this for every stripe and looks into few, so it is kept packed: a map of names takes
//! about 80 bytes more for each, and seconds to build for ten million.

use std::collections::BTreeMap;

use lanternfold_protocol::catalog::{Bulk, Name};
use lanternfold_protocol::keyring::CollectionId;

use super::Place;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Roll {
    /// Their texts, end to end.
    names: String,
    /// Where each text ends, and the rest of what is known of it.
    places: Vec<(u32, CollectionId, Place)>,
}

impl Roll {
    pub fn pack(places: &BTreeMap<Name, Place>) -> Self {
        let mut roll = Self::default();
        places.iter().for_each(|(name, &place)| roll.push(name.collection(), name.as_str(), place));
        roll.shrink();
        roll
    }

    pub fn push(&mut self, collection: CollectionId, name: &str, place: Place) {
        self.names.push_str(name);
        self.places.push((self.names.len() as u32, collection, place));
    }

    pub fn shrink(&mut self) {
        self.names.shrink_to_fit();
        self.places.shrink_to_fit();
    }

    pub fn has(&self, name: &Name) -> bool {
        self.iter().any(|(collection, text, _)| (collection, text) == (name.collection(), name.as_str()))
    }

    pub fn places(&self) -> impl Iterator<Item = (Name, Place)> {
        self.iter()
            .map(|(collection, text, place)| (Name::stored(text).expect("it was a name").within(collection), place))
    }

    /// Each one's seat, and what it takes there.
    pub fn bulks(&self) -> impl Iterator<Item = (usize, Bulk)> {
        self.iter().map(|(_, text, place)| (place.seat as usize, Bulk::of_text(text, place.stored as usize)))
    }

    fn iter(&self) -> impl Iterator<Item = (CollectionId, &str, Place)> {
        self.places.iter().scan(0, |start, &(end, collection, place)| {
            Some((collection, &self.names[std::mem::replace(start, end as usize)..end as usize], place))
        })
    }
}
