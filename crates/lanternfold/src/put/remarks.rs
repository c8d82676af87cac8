//! What `put` says of files that are no failure, but that their writer should look at.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use lanternfold_client::vetting::Caution;
use lanternfold_intake::details::List;

use crate::terminal::shown;

/// Of the files that need no mending, only so many are named for one reason.
const MOST_NAMED: usize = 20;

#[derive(Default)]
pub struct Remarks {
    cautions: BTreeMap<Caution, Vec<PathBuf>>,
    litter: Vec<PathBuf>,
    /// Each with the reason.
    pub left_out: Vec<(PathBuf, &'static str)>,
}

impl Remarks {
    pub fn note(&mut self, path: &Path, caution: Caution) {
        self.cautions.entry(caution).or_default().push(path.into());
    }

    pub fn note_litter(&mut self, path: &Path) {
        self.litter.push(path.into());
    }

    pub fn print(self) {
        if !self.litter.is_empty() {
            let litter = some_of(&self.litter);
            eprintln!("lanternfold: left out as a system's or a program's own (to store one, name it): {litter}");
        }
        self.left_out.iter().for_each(|(path, why)| on_left_out(path, why));
        for (caution, mut paths) in self.cautions {
            paths.sort();
            paths.dedup();
            let named = if matches!(caution, Caution::Scan | Caution::NoText | Caution::Withheld) {
                MOST_NAMED
            } else {
                paths.len()
            };
            paths.iter().take(named).for_each(|path| eprintln!("lanternfold: {}: {caution}", shown(path)));
            if let Some(more @ 1..) = paths.len().checked_sub(named) {
                eprintln!("lanternfold: the same goes for {more} more");
            }
        }
    }
}

pub fn on_left_out(path: &Path, why: &str) {
    eprintln!("Left out {}: {why}.", shown(path));
}

/// How a list was read, what of it went unused, and which of so many `files` it does not speak of.
pub fn on_list(list: &List, unlisted: &[&Path], files: usize) {
    if let Some(encoding) = list.assumed_encoding() {
        eprintln!(
            "lanternfold: the list does not say its encoding, and is read as {encoding}. If accents come out wrong, save it \
             as \"CSV UTF-8\""
        );
    }
    for (old, new) in list.renamed() {
        eprintln!("lanternfold: {old:?} becomes {:?}, since the export has that name in two spellings", new.as_str());
    }
    if !list.unread_columns().is_empty() {
        eprintln!(
            "lanternfold: these columns of the list are not used: {:?}. Details are taken from title, citations, docket, \
             court, date, and headings such as \"Custom: Matter\"",
            list.unread_columns()
        );
    }
    if !unlisted.is_empty() {
        let (count, named) = (unlisted.len(), some_of(unlisted));
        eprintln!("lanternfold: the list of details has no entry for {count} of the {files} files: {named}");
    }
}

fn some_of(paths: &[impl AsRef<Path>]) -> String {
    let named: Vec<_> = paths.iter().take(MOST_NAMED).map(|path| shown(path.as_ref())).collect();
    match paths.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
