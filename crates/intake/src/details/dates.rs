//! Whether `5/3/2012` is in March. Only dates of the same table, and with the same signs between their numbers, can tell.

use std::collections::BTreeMap;

use lanternfold_client::DateHabits;

use super::row;
use super::table::Entry;

/// For each table's number and each sign, whether the day comes first. It is `None` once both orders have been seen.
#[derive(Default)]
pub struct DateOrders(BTreeMap<(usize, Option<char>), Option<bool>>);

impl DateOrders {
    /// Returns the entry's date if that overturns the order which was known until now.
    pub fn note<'a>(&mut self, table: usize, entry: &'a Entry) -> Option<&'a str> {
        let mut contrary = None;
        for date in row::dates(entry) {
            let Some(shown) = DateHabits::shown_by([date].into_iter()).is_day_first else { continue };
            let known = self.0.entry((table, sign_of(date))).or_insert(Some(shown));
            contrary = known.take_if(|known| *known != shown).map(|_| date).or(contrary);
        }
        contrary
    }

    /// Those by which this entry's date is to be read.
    pub fn habits(&self, table: usize, entry: &Entry) -> DateHabits {
        let is_day_first = row::dates(entry).next().and_then(|date| *self.0.get(&(table, sign_of(date)))?);
        DateHabits { is_day_first, last_year: None }
    }
}

fn sign_of(date: &str) -> Option<char> {
    date.chars().skip_while(|sign| !sign.is_ascii_digit()).find(|sign| !sign.is_ascii_digit())
}
