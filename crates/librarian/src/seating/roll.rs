//! Who is in one stripe. A librarian holds this for every stripe and looks into few, so it is kept packed: a map of names takes
//! about 80 bytes more for each, and seconds to build for ten million.

use std::collections::BTreeMap;

use lanternfold_protocol::catalog::Name;

use super::Place;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Roll {
    /// End to end, as they are stored.
    names: String,
    /// Where each name ends, and its place.
    places: Vec<(u32, Place)>,
}

impl Roll {
    pub fn pack(places: &BTreeMap<Name, Place>) -> Self {
        let mut roll = Self::default();
        places.iter().for_each(|(name, &place)| roll.push(name, place));
        roll.shrink();
        roll
    }

    pub fn push(&mut self, name: &Name, place: Place) {
        self.names.push_str(&name.to_stored());
        self.places.push((self.names.len() as u32, place));
    }

    pub fn shrink(&mut self) {
        self.names.shrink_to_fit();
        self.places.shrink_to_fit();
    }

    pub fn has(&self, name: &Name) -> bool {
        let name = name.to_stored();
        self.iter().any(|(other, _)| other == name)
    }

    pub fn places(&self) -> impl Iterator<Item = (Name, Place)> {
        self.iter().map(|(name, place)| (Name::stored(name).expect("it was a name"), place))
    }

    fn iter(&self) -> impl Iterator<Item = (&str, Place)> {
        self.places.iter().scan(0, |start, &(end, place)| {
            Some((&self.names[std::mem::replace(start, end as usize)..end as usize], place))
        })
    }
}
