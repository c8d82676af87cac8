//! The kinds of queries, and how hard a server says that each presses on it.
//!
//! One of many relays carries too few searches to tell an overload from chance. A server sees them all.

use serde::{Deserialize, Serialize};

use crate::queries::Span;

/// Queries that take about as long as one another. Each kind has places of its own, so none can take another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A plain retrieval's.
    Documents,
    /// Those for buckets of the directory.
    LookUp,
    /// A search's, for the blocks that are not dealt.
    Blocks,
    /// A search's, by hands.
    Hands,
    /// A range over few rows, of which most of the cost is its messages.
    LightRange,
    /// A heavy range of a short class.
    ShortRange,
    /// A heavy range of any other.
    LongRange,
}

/// How one kind fares at a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strain {
    /// It gives no reason for a retrieval to be late.
    #[default]
    Easy,
    /// Queries take so long that a hedge would be no quicker.
    Slow,
    /// And more come than it can answer, but through so few doors that the others still have their share.
    Crowded,
    /// Or through many.
    Full,
}

/// What a server says of its work, or what a relay makes of all their words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burden {
    /// In the order of [`Kind::ALL`].
    pub strains: [Strain; Kind::ALL.len()],
    /// The megabytes of sums that it has lately sent each second.
    pub sending_mb: u16,
}

impl Kind {
    /// In the order of their numbers.
    pub const ALL: [Self; 7] =
        [Self::Documents, Self::LookUp, Self::Blocks, Self::Hands, Self::LightRange, Self::ShortRange, Self::LongRange];

    /// That of the queries over a span.
    pub fn of(span: Span) -> Self {
        match span {
            Span::Documents => Self::Documents,
            Span::Directory(_) => Self::LookUp,
            Span::Blocks => Self::Blocks,
            Span::Hands(_) => Self::Hands,
            Span::Range(range) if !range.is_heavy() => Self::LightRange,
            Span::Range(range) if range.is_short() => Self::ShortRange,
            Span::Range(_) => Self::LongRange,
        }
    }
}

impl Burden {
    /// What a retrieval meets that needs so many of the servers that have `said` this. To raise a strain takes more than can
    /// be done without, and more than may be `liars`, since one that has said nothing may yet answer. To move the sending takes half.
    pub fn common(said: &[Self], needed: usize, liars: usize) -> Self {
        let Some(last) = needed.min(said.len().saturating_sub(liars)).checked_sub(1) else { return Self::default() };
        let strain = |kind: Kind| nth_least(said.iter().map(|it| it.strain(kind)), last);
        Self {
            strains: Kind::ALL.map(strain),
            sending_mb: nth_least(said.iter().map(|it| it.sending_mb), last.min(said.len() / 2)),
        }
    }

    /// That of one kind.
    pub fn strain(&self, kind: Kind) -> Strain {
        self.strains[kind as usize]
    }
}

fn nth_least<T: Ord + Copy>(values: impl Iterator<Item = T>, nth: usize) -> T {
    *Vec::from_iter(values).select_nth_unstable(nth).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_that_can_be_done_without_or_may_all_be_liars_raise_nothing() {
        let mut full = Burden { sending_mb: u16::MAX, ..Burden::default() };
        full.strains[Kind::Hands as usize] = Strain::Full;
        let common =
            |easy, strained| Burden::common(&[vec![Burden::default(); easy], vec![full; strained]].concat(), 32, 4);
        assert_eq!([common(32, 8), common(30, 4), common(1, 4), common(0, 4), common(0, 0)], [Burden::default(); 5]);
        assert_eq!([common(31, 9), common(29, 5)], [Burden { sending_mb: 0, ..full }; 2]);
        assert_eq!(common(16, 18), full);
    }
}
