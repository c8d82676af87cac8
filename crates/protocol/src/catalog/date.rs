//! The date of a document, and the ways in which people write one.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::catalog::DetailsError;

const MONTHS: &str = "january february march april may june july august september october november december";
const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";

/// A day of the calendar, or only a year. It is written `2012-03-21` or `2012`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Date {
    year: u16,
    month_and_day: Option<(u8, u8)>,
}

/// What is known of a writer's habits. Without it, a date that could mean two is not read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DateHabits {
    /// Whether `5/3/2012` is in March.
    pub is_day_first: Option<bool>,
    /// The last year that two digits can stand for.
    pub last_year: Option<u16>,
}

/// Why some text is not read as a [`Date`]. Each message goes on from the text itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DateError {
    /// It is no day and no year.
    #[error("is not a date; write it as 2012-03-21, or as 2012")]
    Unreadable,
    /// Its year has two digits.
    #[error("does not say which century; write the year in full, as in 1948-05-03")]
    Century,
    /// Its day and its month could change places.
    #[error("may be {0} or {1}; write the one that is meant in that form")]
    Order(Date, Date),
}

impl Date {
    /// A date as people and spreadsheets write it: `March 21, 2012`, `21-Mar-2012`, `3/21/2012`, `21.3.2012` or
    /// `2012-03-21`. A weekday and a time of day are passed over, and a month without a day gives its year.
    pub fn as_written(text: &str, habits: DateHabits) -> Result<Self, DateError> {
        let (numbers, named_month) = parts(text).ok_or(DateError::Unreadable)?;
        let day = |year: &str, month: &str, day: &str| {
            let number: u16 = year.parse().map_err(|_| DateError::Unreadable)?;
            let year = match habits.last_year {
                _ if year.len() != 2 => number,
                Some(last) => last.saturating_sub((last % 100 + 100 - number) % 100),
                None => return Err(DateError::Century),
            };
            let month_and_day = month.parse().ok().zip(day.parse().ok()).ok_or(DateError::Unreadable)?;
            Self::new(year, Some(month_and_day)).map_err(|_| DateError::Unreadable)
        };
        let year = |year: &str| year.parse().map_err(|_| DateError::Unreadable);
        match (named_month.map(|month| month.to_string()), &numbers[..]) {
            (None, [all]) if all.len() == 8 => day(&all[..4], &all[4..6], &all[6..]),
            (_, [alone]) | (None, [alone, "0" | "00"]) => year(alone),
            (None, [whole, month] | [month, whole]) if whole.len() == 4 && day(whole, month, "1").is_ok() => {
                year(whole)
            }
            (Some(month), [first, last]) if first.len() == 4 => day(first, &month, last),
            (Some(month), [first, last]) => day(last, &month, first),
            (None, [first, month, last]) if first.len() == 4 => day(first, month, last),
            (None, [first, second, last]) => match (day(last, first, second), day(last, second, first)) {
                (Ok(one), Ok(other)) if one != other => {
                    habits.is_day_first.map(|is| if is { other } else { one }).ok_or(DateError::Order(one, other))
                }
                (one, other) => one.or(other),
            },
            _ => Err(DateError::Unreadable),
        }
    }

    /// Years run from 1000 to 9999.
    pub fn new(year: u16, month_and_day: Option<(u8, u8)>) -> Result<Self, DetailsError> {
        let is_leap = year.is_multiple_of(4) && (!year.is_multiple_of(100) || year.is_multiple_of(400));
        let days = [0, 31, 28 + u8::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
        let exists =
            |(month, day): (u8, u8)| days.get(usize::from(month)).is_some_and(|&last| (1..=last).contains(&day));
        let is_valid = (1000..=9999).contains(&year) && month_and_day.is_none_or(exists);
        is_valid.then_some(Self { year, month_and_day }).ok_or(DetailsError::Date)
    }

    /// The year, which is always known.
    pub fn year(self) -> u16 {
        self.year
    }

    /// The month and the day, each counted from 1, if they are known.
    pub fn month_and_day(self) -> Option<(u8, u8)> {
        self.month_and_day
    }
}

impl FromStr for Date {
    type Err = DetailsError;

    fn from_str(text: &str) -> Result<Self, DetailsError> {
        let (year, rest) = text.split_once('-').map_or((text, None), |(year, rest)| (year, Some(rest)));
        let month_and_day = |rest: &str| {
            let (month, day) = rest.split_once('-')?;
            month.parse().ok().zip(day.parse().ok())
        };
        let month_and_day = rest.map(|rest| month_and_day(rest).ok_or(DetailsError::Date)).transpose()?;
        Self::new(year.parse().map_err(|_| DetailsError::Date)?, month_and_day)
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.year)?;
        self.month_and_day.map_or(Ok(()), |(month, day)| write!(f, "-{month:02}-{day:02}"))
    }
}

impl TryFrom<String> for Date {
    type Error = DetailsError;

    fn try_from(text: String) -> Result<Self, DetailsError> {
        text.parse()
    }
}

impl From<Date> for String {
    fn from(date: Date) -> Self {
        date.to_string()
    }
}

impl DateHabits {
    /// What a column of dates shows: one `21/3/2012` settles the order for all, unless another speaks against it.
    pub fn shown_by<'a>(dates: impl Iterator<Item = &'a str>) -> Self {
        let mut orders = dates.filter_map(|date| match parts(date)? {
            (numbers, None) if numbers.len() == 3 && numbers[2].len() == 4 => {
                let [first, second] = [0, 1].map(|at| numbers[at].parse::<u8>().is_ok_and(|number| number > 12));
                (first != second).then_some(first)
            }
            _ => None,
        });
        Self { is_day_first: orders.next().filter(|&first| orders.all(|other| other == first)), last_year: None }
    }
}

/// Its runs of digits, and the month if that is named. `None` if it has any other word.
fn parts(text: &str) -> Option<(Vec<&str>, Option<usize>)> {
    let text = text.split_once(':').map_or(text, |(hour, _)| hour.trim_end_matches(|c: char| c.is_ascii_digit()));
    let position = |list: &str, word: &str| list.split(' ').position(|name| word.len() >= 3 && name.starts_with(word));
    let mut month = None;
    for word in text.to_lowercase().split(|c: char| !c.is_alphabetic()) {
        match position(MONTHS, word) {
            Some(at) if month.is_none() => month = Some(at + 1),
            _ if ["", "st", "nd", "rd", "th", "of", "at", "t", "z"].contains(&word) => {}
            _ => _ = position(WEEKDAYS, word)?,
        }
    }
    Some((text.split(|c: char| !c.is_ascii_digit()).filter(|digits| !digits.is_empty()).collect(), month))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, habits: DateHabits) -> Result<String, DateError> {
        Date::as_written(text, habits).map(String::from)
    }

    #[test]
    fn a_date_is_read_however_it_is_spelled() {
        let days = "1987-06-23|1987/6/23|19870623|6/23/1987|23.06.1987|23-Jun-1987|23JUN1987|June 23rd, 1987|1987 Jun 23|\
            Tuesday, 23 June 1987|1987-06-23 00:00:00|1987-06-23T23:30:00-07:00|6/23/1987 4:05 PM";
        for text in days.split('|') {
            assert_eq!(read(text, DateHabits::default()).as_deref(), Ok("1987-06-23"), "{text}");
        }
        for text in ["1987", "1987.0", "June 1987", "1987-06", "6/1987"] {
            assert_eq!(read(text, DateHabits::default()).as_deref(), Ok("1987"), "{text}");
        }
        for text in ["", "soon", "31951", "1987-23-06", "2/30/1987", "before 1987", "1987-1988", "May or June 1987"] {
            assert_eq!(read(text, DateHabits::default()), Err(DateError::Unreadable), "{text}");
        }
    }

    #[test]
    fn a_date_that_could_mean_two_is_read_only_by_known_habits() {
        let none = DateHabits::default();
        assert_eq!(
            [read("7/24/41", none), read("24-Jul-41", none)],
            [Err(DateError::Century), Err(DateError::Century)]
        );
        let until_2030 = DateHabits { last_year: Some(2030), ..none };
        assert_eq!(["7/24/31", "7/24/30"].map(|text| read(text, until_2030).unwrap()), ["1931-07-24", "2030-07-24"]);

        let beside = |others: &[&str]| read("2/9/1961", DateHabits::shown_by(others.iter().copied()));
        assert_eq!(beside(&["2/19/1961", "1961-01-30"]).unwrap(), "1961-02-09");
        assert_eq!(beside(&["19/2/1961", "3/3/1961"]).unwrap(), "1961-09-02");
        for others in [&[][..], &["2/19/1961", "19/2/1961"]] {
            assert!(beside(others).unwrap_err().to_string().starts_with("may be 1961-02-09 or 1961-09-02"));
        }
    }
}
