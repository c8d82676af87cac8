//! Which reporters there are, and how each is spelled.

use std::sync::LazyLock;

use foldhash::HashMap;

/// The early reports of the Supreme Court: how many volumes each has, and how many of the U.S. Reports come before it.
const EARLY: [(&str, u32, u32); 8] = [
    ("dall", 4, 0),
    ("cranch", 9, 4),
    ("wheat", 12, 13),
    ("pet", 16, 25),
    ("how", 24, 41),
    ("black", 2, 65),
    ("wall", 23, 67),
    ("otto", 17, 90),
];
const OF_SUPREME_COURT: [&str; 6] = ["us", "sct", "led", "led2d", "uslexis", "uslw"];

/// One name for all spellings of a reporter, from its letters run together and its series, if it is a known one.
pub fn known(letters: &str, series: &str) -> Option<String> {
    static SPELLINGS: LazyLock<HashMap<&str, &str>> = LazyLock::new(|| {
        let lines = include_str!("reporters.txt").lines().skip(1);
        lines
            .flat_map(|line| line.split(' ').map(|spelling| (spelling, line.split(' ').next().unwrap_or(line))))
            .collect()
    });
    SPELLINGS.get(letters).map(|name| [name, series].concat())
}

/// The volume of the U.S. Reports that a volume of the early reports became: `1 Cranch` is `5 U.S.`
pub fn volume_of_us_reports(reporter: &str, volume: u32) -> Option<u32> {
    let (_, volumes, before) = EARLY.iter().find(|(name, ..)| *name == reporter)?;
    (1..=*volumes).contains(&volume).then(|| before + volume)
}

pub fn is_of_supreme_court(reporter: &str) -> bool {
    OF_SUPREME_COURT.contains(&reporter) || EARLY.iter().any(|(name, ..)| *name == reporter)
}

/// New York's reports list unreported decisions on pages such as `141(A)`.
pub fn has_lettered_tables(reporter: &str) -> bool {
    matches!(reporter.split(|one: char| one.is_ascii_digit()).next(), Some("misc" | "ad" | "ny"))
}
